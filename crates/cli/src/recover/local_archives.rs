//! How far the archives reach that the settings on this machine name.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow, ensure};
use attestlog_archive::{ArchiveError, ArchiveReader, Location};
use attestlog_config::ClusterDirectory;
use attestlog_recovery::NodeReport;
use attestlog_storage::open_archive;
use attestlog_tools::LogFormat;
use attestlog_types::epoch::EpochChain;

use super::reports::ignore_absent_log;
use crate::archive::list_node_archives;

pub struct LocalArchives<'a> {
    directory: &'a ClusterDirectory,
    known_epochs: &'a EpochChain,
    /// By location, since the nodes share their archives.
    last_heights: BTreeMap<String, Result<Option<u64>>>,
}

impl<'a> LocalArchives<'a> {
    pub fn new(directory: &'a ClusterDirectory, known_epochs: &'a EpochChain) -> Self {
        Self { directory, known_epochs, last_heights: BTreeMap::new() }
    }

    /// Returns the highest block in the archives of the node `name` that no known recovery has replaced, or 0.
    /// If the `running_report` covers them all, they need not exist on this machine.
    pub fn find_last_height(&mut self, name: &str, running_report: Option<&NodeReport>) -> Result<u64> {
        let is_reported = running_report.is_some_and(|report| !report.has_unlisted_archive);
        let locations = list_node_archives(self.directory, name)?;
        ensure!(
            is_reported || running_report.is_none() || !locations.is_empty(),
            "it cannot list an archive, which its status names; repair that, or give up its blocks with --without-archives"
        );
        locations.iter().try_fold(running_report.map_or(0, |report| report.archive_height), |max_height, location| {
            let entry = self.last_heights.entry(location.to_string());
            match entry.or_insert_with(|| read_last_height(location, self.known_epochs)) {
                Ok(None) if !is_reported => Err(anyhow!(
                    "{location} holds no archive; mount it or correct the location, or give up its blocks with --without-archives"
                )),
                Ok(height) => Ok(max_height.max(height.unwrap_or(0))),
                Err(error) => Err(anyhow!(
                    "cannot read its archive, whose blocks --without-archives gives up: {error:#}"
                )),
            }
        })
    }
}

/// Returns `None` if `location` holds no archive.
fn read_last_height(location: &Location, known_epochs: &EpochChain) -> Result<Option<u64>> {
    let genesis = known_epochs.get_genesis();
    match LogFormat::detect(location, genesis.get_cluster_id(), true) {
        Ok(LogFormat::Segments(path)) if path.join("segments").exists() => Ok(Some(
            ignore_absent_log(open_archive(&path, genesis.clone()))?.map_or(0, |log| log.get_stored_height()),
        )),
        Ok(LogFormat::Objects(archive)) => {
            Ok(Some(ArchiveReader::new(&archive, archive.read_epochs(known_epochs)?)?.find_last_height()?))
        }
        Ok(LogFormat::Segments(_)) | Err(ArchiveError::NoArchive { .. }) => Ok(None),
        Err(error) => Err(error.into()),
    }
}
