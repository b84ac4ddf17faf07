//! Marks a log whose final blocks are not those of the cluster. It then serves, counts and archives none of them.

use attestlog_types::{Hash, VerifyError};
use borsh::{BorshDeserialize, BorshSerialize};

use super::Log;
use crate::container::{ContainerReader, ContainerWriter, Footer};
use crate::error::{Result, StorageError};
use crate::file_system::OpenMode;
use crate::reader::LogReader;

/// In the segment directory, so that it is removed together with the blocks that it describes.
const FILE_NAME: &str = "unconfirmed";
/// Release 0.3.0 wrote this file once it knew of a recovery.
const RELEASED_RECOVERY_FILE_NAME: &str = "replaced-times";

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct ForkRecord {
    /// Only from release 0.3.0: the blocks below a gap that no peer had confirmed yet, by height, hash and finality.
    unconfirmed_blocks: Vec<(u64, Hash, bool)>,
    fork_height: Option<u64>,
}

impl Footer for ForkRecord {
    const MAGIC: [u8; 8] = *b"ATLGUNCO";
}

impl Log {
    pub(super) fn load_fork_height(&self) {
        let replaced_height = match self.check_head_survival(&self.epochs.read()) {
            Err(VerifyError::ReplacedBlock { height }) => Some(height),
            _ => None,
        };
        // The peers prove a fork again, if its record is unreadable.
        let stored_height = self.read_fork_record().ok().and_then(|record| record.fork_height);
        self.state.write().fork_height = stored_height.or(replaced_height);
    }

    fn read_fork_record(&self) -> Result<ForkRecord> {
        match ContainerReader::open(
            &self.segment_directory,
            FILE_NAME,
            OpenMode::Read,
            self.genesis.get_cluster_id(),
        ) {
            Err(error) if error.is_file_missing() => Ok(ForkRecord::default()),
            result => Ok(result?.1),
        }
    }

    pub fn store_fork(&self, height: u64) -> Result<()> {
        self.state.write().fork_height.get_or_insert(height);
        let record = ForkRecord { fork_height: Some(height), ..ForkRecord::default() };
        ContainerWriter::create(&self.segment_directory, FILE_NAME, self.genesis.get_cluster_id())?
            .commit(FILE_NAME, &record)
    }

    /// A recovery by release 0.3.0 started no incarnation, so nothing tells whether it has replaced unconfirmed blocks.
    pub fn check_released_recovery(&self) -> Result<()> {
        let record = self.read_fork_record().unwrap_or_default();
        let Some((height, ..)) = record.unconfirmed_blocks.last() else { return Ok(()) };
        if !self.segment_directory.list_files()?.iter().any(|name| name == RELEASED_RECOVERY_FILE_NAME) {
            return Ok(());
        }
        Err(StorageError::InvalidArgument(format!(
            "a recovery by release 0.3.0 may have replaced the blocks up to height {height} in {}; move that directory \
             aside, and start the node with an empty one",
            self.directory.path.display()
        )))
    }
}

impl LogReader {
    /// Returns the height at which the cluster's log differs from this one, if that is known.
    pub fn get_fork_height(&self) -> Option<u64> {
        self.log.state.read().fork_height
    }

    /// Records a fork in memory. A restart ends it.
    pub fn record_fork(&self, height: u64) {
        self.log.state.write().fork_height.get_or_insert(height);
    }
}
