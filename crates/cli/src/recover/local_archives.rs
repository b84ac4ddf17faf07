//! How far the archives reach that the settings on this machine name.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow};
use attestlog_archive::{ArchiveError, ArchiveReader, Location};
use attestlog_config::ClusterDirectory;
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
    /// A running node reports its archives itself, so they need not exist on this machine.
    pub fn find_last_height(&mut self, name: &str, is_running: bool) -> Result<u64> {
        list_node_archives(self.directory, name)?.iter().try_fold(0, |max_height, location| {
            let entry = self.last_heights.entry(location.to_string());
            match entry.or_insert_with(|| read_last_height(location, self.known_epochs)) {
                Ok(None) if !is_running => Err(anyhow!(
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
