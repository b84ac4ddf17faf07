//! A data directory while a restore fills it. No node or tool opens it before the commit.

use std::path::Path;
use std::sync::Arc;

use attestlog_types::epoch::EpochChain;
use attestlog_types::{Block, Certificate, Genesis};

use super::{BackupSummary, CACHE_BYTES, Completeness, CopyOrigin, commit_copy, write_incomplete_manifest};
use crate::catalog::{SEGMENT_DIRECTORY, list_segments};
use crate::chain::Chain;
use crate::config::StorageConfig;
use crate::epochs::EPOCH_DIRECTORY;
use crate::error::Result;
use crate::file_system::{Directory, DirectoryLock, FileSystem};
use crate::log::{Log, LogState};
use crate::manifest::{Condition, MANIFEST_NAME, Manifest};
use crate::reader::LogReader;
use crate::segment::SegmentWriter;
use crate::snapshot::{SNAPSHOT_DIRECTORY, SnapshotStore};
use crate::store::{
    INCOMPLETE_MANIFEST_NAME, check_directory_is_empty, find_last_certified_header, is_incomplete_copy,
};

pub struct RestoredLog {
    pub(super) directory: Directory,
    genesis: Arc<Genesis>,
    writer: SegmentWriter,
    config: Arc<StorageConfig>,
    _lock: DirectoryLock,
}

impl RestoredLog {
    /// The directory at `path` is new, empty, or that of an interrupted restore, whose finished segments stay.
    pub fn lock(file_system: Arc<dyn FileSystem>, path: &Path, genesis: Arc<Genesis>) -> Result<Self> {
        let directory = Directory::new(file_system, path);
        directory.create()?;
        let lock = directory.lock()?;
        if !is_incomplete_copy(&directory)? {
            check_directory_is_empty(&directory)?;
        }
        let config = Arc::new(StorageConfig::default());
        let writer = SegmentWriter::new(directory.join(SEGMENT_DIRECTORY), "restore", config.clone());
        let log = Self { directory, genesis, writer, config, _lock: lock };
        log.empty_directory(EPOCH_DIRECTORY)?;
        log.empty_directory(SNAPSHOT_DIRECTORY).map(|()| log)
    }

    /// Precedes the first write. A node would take log files without any manifest for a damaged disk, and start from them.
    pub fn begin(&self) -> Result<()> {
        write_incomplete_manifest(&self.directory, &self.genesis, &Manifest::new(Condition::Restored))?;
        [SEGMENT_DIRECTORY, SNAPSHOT_DIRECTORY].iter().try_for_each(|name| self.directory.join(name).create())
    }

    /// Returns the finished segments as a log that ends at their last certificate.
    pub fn open_blocks(&self) -> Result<LogReader> {
        let segments = self.directory.join(SEGMENT_DIRECTORY);
        let chain = Chain::new(&self.genesis, find_last_certified_header(&segments, &self.genesis)?);
        let state =
            LogState::new(chain, &list_segments(&segments)?.current, &Manifest::new(Condition::Restored));
        Ok(LogReader {
            log: Arc::new(Log::new(self.genesis.clone(), self.directory.clone(), None, state, CACHE_BYTES)),
        })
    }

    /// Removes any snapshot, and returns the store for the next.
    pub fn reset_snapshots(&self) -> Result<SnapshotStore> {
        self.empty_directory(SNAPSHOT_DIRECTORY)?;
        Ok(SnapshotStore::new(self.open_blocks()?.log, usize::MAX))
    }

    /// Adds verified consecutive `blocks`. `certificate` is that of the last.
    pub fn add_blocks(&mut self, blocks: &[Arc<Block>], certificate: &Certificate) -> Result<()> {
        for block in blocks {
            let is_certified = block.get_height() == certificate.vote.height;
            self.writer.add_block(block.as_ref().into(), is_certified.then(|| certificate.clone()))?;
        }
        let is_full = |range: crate::HeldRange| range.estimate_sealed_bytes() >= self.config.segment_bytes;
        if self.writer.get_open_range().is_some_and(is_full) { self.finish_segment() } else { Ok(()) }
    }

    pub fn finish_segment(&mut self) -> Result<()> {
        self.writer.finish_segment()
    }

    /// Lets a node start from the finished segments and the snapshot. `epochs` have verified them.
    pub fn commit(
        &self,
        origin: &CopyOrigin,
        epochs: &EpochChain,
        completeness: Completeness,
    ) -> Result<BackupSummary> {
        let blocks = self.open_blocks()?;
        *blocks.log.epochs.write() = epochs.clone();
        commit_copy(&blocks, &self.directory, origin, epochs, completeness)
    }

    pub fn remove_blocks(&self) -> Result<()> {
        self.empty_directory(SEGMENT_DIRECTORY)
    }

    /// Removes everything that a restore has written.
    pub fn remove_files(&self) -> Result<()> {
        match self.directory.rename_file(MANIFEST_NAME, INCOMPLETE_MANIFEST_NAME) {
            Err(error) if error.is_file_missing() => {}
            result => result?,
        }
        self.directory.sync()?;
        [SEGMENT_DIRECTORY, SNAPSHOT_DIRECTORY, EPOCH_DIRECTORY]
            .iter()
            .try_for_each(|name| self.empty_directory(name))?;
        self.directory.remove_file(INCOMPLETE_MANIFEST_NAME)
    }

    fn empty_directory(&self, name: &str) -> Result<()> {
        let directory = self.directory.join(name);
        let names = directory.list_files()?;
        names.iter().try_for_each(|name| directory.remove_file(name))?;
        if names.is_empty() { Ok(()) } else { directory.sync() }
    }
}
