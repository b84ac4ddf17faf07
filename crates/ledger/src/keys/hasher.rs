//! Hashes the keys of sealed blocks, and stores each run when it is full.

use std::ops::Range;
use std::sync::Arc;

use attestlog_types::manifest::{KeyRange, RUN_KEYS, hash_key_runs};
use attestlog_types::state::{
    CHUNK_ACCOUNTS, CHUNK_LEVELS, LEAF_ACCOUNTS, LEAF_BYTES, NODE_ARITY, NODE_BYTES, hash_nodes,
};
use attestlog_types::tables::Cell;
use attestlog_types::{Domain, Hash};
use parking_lot::RwLock;
use zerocopy::IntoBytes;

use super::{FullRuns, KeyQueue, KeyVersion, Run, RunStore, get_full_runs};
use crate::LedgerConfig;

pub(crate) struct KeyHasher {
    full_runs: Arc<RwLock<FullRuns>>,
    store: Option<Arc<dyn RunStore>>,
    partial_run: PartialRun,
    /// The numbers of the full runs that were hashed last, and their hash.
    full_runs_hash: Option<(Range<u64>, Hash)>,
}

impl KeyHasher {
    /// Every key of `queue` belongs to a sealed block.
    pub fn new(queue: &KeyQueue, config: &LedgerConfig) -> Self {
        let cells = queue.copy_keys_from(queue.full_runs.read().get_end() * RUN_KEYS);
        Self {
            full_runs: queue.full_runs.clone(),
            store: config.run_store.clone(),
            partial_run: PartialRun { cells, ..PartialRun::default() },
            full_runs_hash: None,
        }
    }

    /// Ends a block with `added_keys`, after which the queue has `range`. Returns its version and `keys_hash`.
    pub fn commit_keys(&mut self, added_keys: &[Cell], range: KeyRange) -> (KeyVersion, Hash) {
        if range.end == 0 {
            return Default::default();
        }
        self.partial_run.cells.extend_from_slice(added_keys);
        while let Some((cells, root)) = self.partial_run.take_full_run() {
            let run = Run::new(&cells, root, self.store.as_deref());
            self.full_runs.write().runs.push_back(run);
        }
        let version = KeyVersion { range, partial_run_root: self.partial_run.compute_root() };
        let full_runs = get_full_runs(&range);
        let full_runs_hash = match &self.full_runs_hash {
            Some((runs, hash)) if *runs == full_runs => *hash,
            _ => hash_key_runs(&self.full_runs.read().list_roots(full_runs.clone())),
        };
        self.full_runs_hash = Some((full_runs, full_runs_hash));
        (version, range.compute_hash(&full_runs_hash, &version.partial_run_root))
    }
}

/// The keys after the last full run, with a tree that is extended as they arrive.
#[derive(Default)]
struct PartialRun {
    /// May exceed one run during a block.
    cells: Vec<Cell>,
    /// The tree over the first run, from the leaves. It is right for the first `hashed_count` cells.
    levels: [Vec<Hash>; CHUNK_LEVELS + 1],
    hashed_count: usize,
}

impl PartialRun {
    /// Returns the chunk root of the first run, or zero without cells.
    fn compute_root(&mut self) -> Hash {
        let cells = &self.cells[..self.cells.len().min(CHUNK_ACCOUNTS)];
        let mut first_index = self.hashed_count / LEAF_ACCOUNTS;
        let mut hashes =
            hash_nodes::<LEAF_BYTES>(&Domain::STATE_LEAF, cells[first_index * LEAF_ACCOUNTS..].as_bytes());
        for (level, nodes) in self.levels.iter_mut().enumerate() {
            nodes.truncate(first_index);
            nodes.append(&mut hashes);
            first_index /= NODE_ARITY;
            if level < CHUNK_LEVELS {
                hashes = hash_nodes::<NODE_BYTES>(
                    &Domain::STATE_NODE,
                    nodes[first_index * NODE_ARITY..].as_bytes(),
                );
            }
        }
        self.hashed_count = cells.len();
        self.levels[CHUNK_LEVELS].first().copied().unwrap_or_default()
    }

    /// Removes the first run if it is full, and returns its cells and root.
    fn take_full_run(&mut self) -> Option<(Vec<Cell>, Hash)> {
        let root = (self.cells.len() >= CHUNK_ACCOUNTS).then(|| self.compute_root())?;
        self.hashed_count = 0;
        Some((self.cells.drain(..CHUNK_ACCOUNTS).collect(), root))
    }
}
