//! The heights whose loss a node's operator has accepted. The file lies outside the data directory, so that it
//! outlasts a wipe.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{ClusterDirectory, files};

#[derive(Default, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct LossFile {
    #[serde(default)]
    losses: Vec<Loss>,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct Loss {
    first_height: u64,
    last_height: u64,
    /// A time by which the log had reached `last_height`. Later blocks at these heights follow a restore.
    final_timestamp_us: Option<u64>,
}

impl ClusterDirectory {
    fn get_accepted_losses_path(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join("accepted-losses.toml")
    }

    fn read_loss_file(&self, name: &str) -> Result<LossFile> {
        let path = self.get_accepted_losses_path(name);
        let file = files::read_optional_toml::<LossFile>(&path)?;
        for Loss { first_height, last_height, .. } in &file.losses {
            ensure!(
                (1..=*last_height).contains(first_height),
                "{}: first_height is {first_height}, expected 1 to last_height {last_height}",
                path.display()
            );
        }
        Ok(file)
    }

    /// Returns the accepted heights, after durably revoking those that a restore has given to new blocks.
    ///
    /// `find_last_common_height` maps the `last_height` and `final_timestamp_us` of a loss to its last valid height.
    pub fn load_accepted_losses(
        &self,
        name: &str,
        find_last_common_height: impl Fn(u64, u64) -> u64,
    ) -> Result<Vec<RangeInclusive<u64>>> {
        let (mut file, mut has_changed) = (self.read_loss_file(name)?, false);
        for loss in &mut file.losses {
            if let Some(timestamp_us) = loss.final_timestamp_us {
                let last_height = find_last_common_height(loss.last_height, timestamp_us);
                has_changed |= std::mem::replace(&mut loss.last_height, last_height) != last_height;
            }
        }
        file.losses.retain(|loss| loss.first_height <= loss.last_height);
        if has_changed {
            files::write_toml(&self.get_accepted_losses_path(name), &file)?;
        }
        Ok(file.losses.iter().map(|loss| loss.first_height..=loss.last_height).collect())
    }

    pub fn add_accepted_loss(
        &self,
        name: &str,
        heights: RangeInclusive<u64>,
        final_timestamp_us: u64,
    ) -> Result<()> {
        let (mut file, (first_height, last_height)) = (self.read_loss_file(name)?, heights.into_inner());
        file.losses.retain(|loss| loss.first_height < first_height || loss.last_height > last_height);
        file.losses.push(Loss { first_height, last_height, final_timestamp_us: Some(final_timestamp_us) });
        files::write_toml(&self.get_accepted_losses_path(name), &file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_whose_last_entry_was_removed_accepts_no_loss() {
        assert!(toml::from_str::<LossFile>("\n").unwrap().losses.is_empty());
    }
}
