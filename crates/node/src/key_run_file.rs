//! Keeps the ledger's full runs of idempotency keys in one unnamed file of the data directory.
//!
//! The file ends with the process, and is never synced: a start loads the keys from a snapshot and the log.

use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use attestlog_ledger::{RunBytes, RunStore};
use attestlog_types::state::StateChunk;
use parking_lot::Mutex;

/// Holds the longest run. The file is sparse, so a slot takes only what its run needs.
const SLOT_BYTES: u64 = (StateChunk::MAX_ENCODED_BYTES as u64).next_multiple_of(4096);

pub struct KeyRunFile(Arc<SlottedFile>);

struct SlottedFile {
    file: File,
    slots: Mutex<Slots>,
}

#[derive(Default)]
struct Slots {
    count: u64,
    free: Vec<u64>,
}

struct StoredRun {
    file: Arc<SlottedFile>,
    slot: u64,
}

impl KeyRunFile {
    pub fn create(directory: &Path) -> io::Result<Self> {
        Ok(Self(Arc::new(SlottedFile { file: tempfile::tempfile_in(directory)?, slots: Mutex::default() })))
    }
}

impl RunStore for KeyRunFile {
    fn store_run(&self, bytes: &[u8]) -> Option<Box<dyn RunBytes>> {
        let mut slots = self.0.slots.lock();
        let slot = slots.free.pop().unwrap_or(slots.count);
        slots.count = slots.count.max(slot + 1);
        drop(slots);
        let run = StoredRun { file: self.0.clone(), slot };
        let written = self.0.file.write_all_at(bytes, run.get_offset(0));
        written
            .inspect_err(|error| tracing::error!(%error, "cannot write a run of keys, so it stays in memory"))
            .ok()?;
        Some(Box::new(run))
    }
}

impl StoredRun {
    fn get_offset(&self, offset: usize) -> u64 {
        self.slot * SLOT_BYTES + offset as u64
    }
}

impl RunBytes for StoredRun {
    fn read_range(&self, range: Range<usize>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; range.len()];
        let read = self.file.file.read_exact_at(&mut bytes, self.get_offset(range.start));
        read.inspect_err(|error| tracing::error!(%error, "cannot read a run of keys")).map(|()| bytes)
    }

    #[cfg(target_os = "linux")]
    fn prefetch_range(&self, range: Range<usize>) {
        let (offset, length) = (self.get_offset(range.start), NonZeroU64::new(range.len() as u64));
        // The advice only affects speed.
        let _ = rustix::fs::fadvise(&self.file.file, offset, length, rustix::fs::Advice::WillNeed);
    }
}

impl Drop for StoredRun {
    fn drop(&mut self) {
        self.file.slots.lock().free.push(self.slot);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_are_read_back_and_a_dropped_run_frees_its_slot() {
        let directory = tempfile::tempdir().unwrap();
        let store = KeyRunFile::create(directory.path()).unwrap();
        let [first, second] =
            [1, 2].map(|byte| store.store_run(&vec![byte; StateChunk::MAX_ENCODED_BYTES]).unwrap());
        drop(first);
        let third = store.store_run(&[3, 4, 5]).unwrap();
        assert_eq!(
            (second.read_range(0..2).unwrap(), third.read_range(1..3).unwrap()),
            (vec![2, 2], vec![4, 5])
        );
        assert_eq!(store.0.slots.lock().count, 2);
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}
