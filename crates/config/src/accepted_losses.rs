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
    #[serde(default)]
    losses: Vec<Loss>,
}

#[derive(Clone, Copy, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct Loss {
    first_height: u64,
    last_height: u64,
    /// A time by which the log had reached `last_height`. Later blocks at these heights follow a restore.
    final_timestamp_us: Option<u64>,
    /// The node has recorded it, and not the operator.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_automatic: bool,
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
        self.add_loss(name, heights, final_timestamp_us, false)
    }

    /// Like [`Self::add_accepted_loss`], for a loss that [`Self::withdraw_automatic_losses`] may end.
    pub fn add_automatic_loss(
        &self,
        name: &str,
        heights: RangeInclusive<u64>,
        final_timestamp_us: u64,
    ) -> Result<()> {
        self.add_loss(name, heights, final_timestamp_us, true)
    }

    fn add_loss(
        &self,
        name: &str,
        heights: RangeInclusive<u64>,
        timestamp_us: u64,
        is_automatic: bool,
    ) -> Result<()> {
        let (mut file, (first_height, last_height)) = (self.read_loss_file(name)?, heights.into_inner());
        file.losses.retain(|loss| {
            loss.first_height < first_height
                || loss.last_height > last_height
                || (is_automatic && !loss.is_automatic)
        });
        file.losses.push(Loss {
            first_height,
            last_height,
            final_timestamp_us: Some(timestamp_us),
            is_automatic,
        });
        files::write_toml(&self.get_accepted_losses_path(name), &file)
    }

    /// Durably removes `found_ranges` from the losses that the node has recorded itself.
    pub fn withdraw_automatic_losses(&self, name: &str, found_ranges: &[RangeInclusive<u64>]) -> Result<()> {
        let file = self.read_loss_file(name)?;
        let split_loss = |loss: Loss| {
            let excluded = found_ranges.iter().filter(|_| loss.is_automatic).cloned();
            let ranges = subtract_ranges([loss.first_height..=loss.last_height], excluded).into_iter();
            ranges.map(move |heights| Loss {
                first_height: *heights.start(),
                last_height: *heights.end(),
                ..loss
            })
        };
        let losses = Vec::from_iter(file.losses.iter().copied().flat_map(split_loss));
        if losses == file.losses {
            return Ok(());
        }
        files::write_toml(&self.get_accepted_losses_path(name), &LossFile { losses })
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
