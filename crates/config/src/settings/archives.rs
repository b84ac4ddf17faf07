//! The settings that name a node's archives. Nothing here touches an archive, whose volume may hang.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::{NodeConfig, check_duration};
use crate::check_local_path;

const DEFAULT_SNAPSHOT_INTERVAL: Duration = Duration::from_hours(24);
const S3_SCHEME: &str = "s3:";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchiveConfig {
    /// A directory, or `s3://BUCKET/PREFIX`.
    pub location: String,
    pub is_written: bool,
}

impl NodeConfig {
    /// Returns `archives`, and then `archive_directory`.
    pub fn list_archives(&self) -> Vec<ArchiveConfig> {
        let listed = self.archives.iter().map(|location| (location.clone(), self.writes_archives));
        let own = self.archive_directory.iter().map(|path| (path.to_string_lossy().into(), true));
        listed.chain(own).map(|(location, is_written)| ArchiveConfig { location, is_written }).collect()
    }

    pub fn get_archive_snapshot_interval(&self) -> Duration {
        self.archive_snapshot_interval.unwrap_or(DEFAULT_SNAPSHOT_INTERVAL)
    }

    pub(super) fn resolve_archives(&mut self, root: &Path) -> Result<()> {
        for (index, location) in self.archives.iter_mut().enumerate() {
            if location.get(..S3_SCHEME.len()).is_some_and(|scheme| scheme.eq_ignore_ascii_case(S3_SCHEME)) {
                location.replace_range(..S3_SCHEME.len(), S3_SCHEME);
                // No later message may quote a password.
                ensure!(
                    !location.contains('@'),
                    "archives[{index}] has credentials; set the AWS_* variables"
                );
                continue;
            }
            ensure!(
                !location.trim().is_empty() && check_local_path("archives", location.as_ref()).is_ok(),
                "archives[{index}] must be a directory or s3://BUCKET/PREFIX"
            );
            *location = root.join(&location).to_string_lossy().into();
        }
        Ok(())
    }

    pub(super) fn validate_archives(&self, data_directory: &Path) -> Result<()> {
        let interval_range = Duration::from_secs(1)..=366 * DEFAULT_SNAPSHOT_INTERVAL;
        check_duration("archive_snapshot_interval", self.archive_snapshot_interval, interval_range)?;
        ensure!(
            !self.writes_archives || !self.archives.is_empty(),
            "writes_archives is true, but archives is empty"
        );
        let archives = self.list_archives();
        let paths = Vec::from_iter(archives.iter().map(|archive| Path::new(&archive.location)));
        for (index, path) in paths.iter().enumerate() {
            ensure!(
                !path.starts_with(data_directory),
                "the archive {path:?} must lie outside data_directory {data_directory:?}"
            );
            for other in &paths[..index] {
                ensure!(other != path, "the archive {path:?} is named twice");
                ensure!(
                    !other.starts_with(path) && !path.starts_with(other),
                    "the archives {other:?} and {path:?} must not lie one inside the other"
                );
            }
        }
        let count = archives.len();
        let min_count =
            self.min_archive_count.unwrap_or(if self.archive_directory.is_some() { 1 } else { 2 });
        let consequence = if count == 0 { "to delete expired blocks for good" } else { "to rely on fewer" };
        ensure!(
            self.retention.is_none() || count >= min_count,
            "retention needs {min_count} archives, but this node has {count}: set archives = [\"LOCATION\", ...], or \
             min_archive_count = {count} {consequence}"
        );
        Ok(())
    }
}
