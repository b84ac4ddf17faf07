//! The heights whose loss a node's operator has accepted. The file lies outside the data directory, so that it
//! outlasts a wipe.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use attestlog_types::holdings::subtract_ranges;
use serde::{Deserialize, Serialize};

use crate::{ClusterDirectory, files};

#[derive(Default, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct LossFile {
    losses: Vec<Loss>,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct Loss {
    first_height: u64,
    last_height: u64,
}

impl ClusterDirectory {
    fn get_accepted_losses_path(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join("accepted-losses.toml")
    }

    pub fn load_accepted_losses(&self, name: &str) -> Result<Vec<RangeInclusive<u64>>> {
        let path = self.get_accepted_losses_path(name);
        let convert_loss = |Loss { first_height, last_height }| {
            ensure!(
                (1..=last_height).contains(&first_height),
                "{}: first_height is {first_height}, expected 1 to last_height {last_height}",
                path.display()
            );
            Ok(first_height..=last_height)
        };
        files::read_optional_toml::<LossFile>(&path)?.losses.into_iter().map(convert_loss).collect()
    }

    pub fn add_accepted_loss(&self, name: &str, heights: RangeInclusive<u64>) -> Result<()> {
        let ranges = subtract_ranges(self.load_accepted_losses(name)?.into_iter().chain([heights]), []);
        let losses =
            ranges.iter().map(|range| Loss { first_height: *range.start(), last_height: *range.end() });
        files::write_toml(&self.get_accepted_losses_path(name), &LossFile { losses: losses.collect() })
    }
}
