//! Lets the ledger read its full runs of keys from the files of the snapshots, so that the disk holds each run once.

use std::io;
use std::ops::Range;

use attestlog_ledger::{Ledger, RunBytes};
use attestlog_storage::{SnapshotStore, StorageError, StoredChunk};

struct StoredRun(StoredChunk);

impl RunBytes for StoredRun {
    fn read_range(&self, range: Range<usize>) -> io::Result<Vec<u8>> {
        let bytes = self.0.read_range(range);
        bytes
            .inspect_err(|error| tracing::error!(%error, "cannot read a run of keys"))
            .map_err(io::Error::other)
    }

    fn prefetch_range(&self, range: Range<usize>) {
        self.0.prefetch_range(range);
    }
}

/// Converts the result of an `open_chunk`. After an error the ledger keeps the copy that it has.
pub fn convert_stored_run(chunk: Result<StoredChunk, StorageError>) -> Option<Box<dyn RunBytes>> {
    let chunk = chunk.inspect_err(|error| tracing::debug!(%error, "cannot open a run of keys")).ok()?;
    Some(Box::new(StoredRun(chunk)))
}

/// Attaches all full runs of the snapshot at `height`, which frees their memory or the older files that held them.
pub fn attach_snapshot_runs(ledger: &Ledger, store: &SnapshotStore, height: u64) {
    match store.open(height) {
        Ok(Some(snapshot)) => ledger
            .attach_runs(snapshot.get_manifest(), |index| convert_stored_run(snapshot.open_chunk(index))),
        Ok(None) => {}
        Err(error) => {
            tracing::warn!(height, %error, "new runs of keys stay in memory until the next snapshot")
        }
    }
}
