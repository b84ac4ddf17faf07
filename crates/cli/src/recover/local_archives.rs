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
    last_heights: BTreeMap<String, Result<u64>>,
}

impl<'a> LocalArchives<'a> {
    pub fn new(directory: &'a ClusterDirectory, known_epochs: &'a EpochChain) -> Self {
        Self { directory, known_epochs, last_heights: BTreeMap::new() }
    }

    /// Returns the highest block in the archives of the node `name` that no known recovery has replaced, or 0.
    pub fn find_last_height(&mut self, name: &str) -> Result<u64> {
        list_node_archives(self.directory, name)?.iter().try_fold(0, |max_height, location| {
            let entry = self.last_heights.entry(location.to_string());
            match entry.or_insert_with(|| read_last_height(location, self.known_epochs)) {
                Ok(height) => Ok(max_height.max(*height)),
                Err(error) => Err(anyhow!(
                    "cannot read its archive, whose blocks --without-archives gives up: {error:#}"
                )),
            }
        })
    }
}

fn read_last_height(location: &Location, known_epochs: &EpochChain) -> Result<u64> {
    let genesis = known_epochs.get_genesis();
    match LogFormat::detect(location, genesis.get_cluster_id(), true) {
        Ok(LogFormat::Segments(path)) => {
            Ok(ignore_absent_log(open_archive(&path, genesis.clone()))?
                .map_or(0, |log| log.get_stored_height()))
        }
        Ok(LogFormat::Objects(archive)) => {
            Ok(ArchiveReader::new(&archive, archive.read_epochs(known_epochs)?)?.find_last_height()?)
        }
        Err(ArchiveError::NoArchive { .. }) => Ok(0),
        Err(error) => Err(error.into()),
    }
}
