//! Moves the full runs from memory, or from an older file, to a snapshot's copy of them.

use attestlog_types::chunk::ChunkId;
use attestlog_types::state::StateManifest;

use super::{RunBytes, get_full_runs};
use crate::Ledger;

/// The lock of the runs is released after this many.
const BATCH_SIZE: usize = 256;

impl Ledger {
    /// Reads each full run of `manifest` that this ledger has from what `open_chunk` returns for its chunk index. A run
    /// takes 16 bytes of memory a key until then, so call it after each snapshot.
    pub fn attach_runs(
        &self,
        manifest: &StateManifest,
        mut open_chunk: impl FnMut(u32) -> Option<Box<dyn RunBytes>>,
    ) {
        let runs = get_full_runs(&manifest.tables.keys).zip(&manifest.tables.key_run_roots);
        let open_run =
            |(number, root)| Some((number, root, open_chunk(ChunkId::KeyRun(number).get_index())?));
        let mut stored_runs = runs.filter_map(open_run).peekable();
        while stored_runs.peek().is_some() {
            let batch = Vec::from_iter(stored_runs.by_ref().take(BATCH_SIZE));
            let mut full_runs = self.key_runs.write();
            let attach_run =
                |(number, root, bytes)| Some(full_runs.find_run_mut(number, root)?.attach_bytes(bytes));
            let old_copies = Vec::from_iter(batch.into_iter().map(attach_run));
            drop(full_runs);
            drop(old_copies);
        }
    }
}
