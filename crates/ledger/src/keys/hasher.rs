//! Hashes the keys of sealed blocks, and encodes their runs.

use std::ops::Range;
use std::sync::Arc;

use attestlog_types::manifest::{KeyRange, RUN_KEYS, hash_key_runs};
use attestlog_types::state::{CHUNK_LEVELS, LEAF_ACCOUNTS, LEAF_BYTES, NODE_ARITY, NODE_BYTES, hash_nodes};
use attestlog_types::tables::Cell;
use attestlog_types::{Domain, Hash};
use parking_lot::RwLock;
use zerocopy::IntoBytes;

use super::{FullRuns, KeyQueue, KeyVersion, RunEncoder, get_full_runs};

pub(crate) struct KeyHasher {
    full_runs: Arc<RwLock<FullRuns>>,
    /// Both have the keys after the last full run.
    encoder: RunEncoder,
    tree: RunTree,
    /// The numbers of the full runs that were hashed last, and their hash.
    full_runs_hash: Option<(Range<u64>, Hash)>,
}

impl KeyHasher {
    /// Every key of `queue` belongs to a sealed block.
    pub fn new(queue: &KeyQueue) -> Self {
        let cells = queue.copy_keys_from(queue.full_runs.read().get_end() * RUN_KEYS);
        let (encoder, tree) = Default::default();
        let mut hasher = Self { full_runs: queue.full_runs.clone(), encoder, tree, full_runs_hash: None };
        hasher.append_keys(&cells);
        hasher
    }

    fn append_keys(&mut self, mut cells: &[Cell]) {
        while !cells.is_empty() {
            let run_cells;
            (run_cells, cells) = cells.split_at(cells.len().min(self.encoder.get_room()));
            self.encoder.append_cells(run_cells);
            self.tree.append_cells(run_cells);
            if self.encoder.get_room() == 0 {
                let (root, run) = (std::mem::take(&mut self.tree).get_root(), self.encoder.take_run());
                self.full_runs.write().push_run(root, run);
            }
        }
    }

    /// Ends a block with `added_keys`, after which the queue has `range`. Returns its version and `keys_hash`.
    pub fn commit_keys(&mut self, added_keys: &[Cell], range: KeyRange) -> (KeyVersion, Hash) {
        if range.end == 0 {
            return Default::default();
        }
        self.append_keys(added_keys);
        let version = KeyVersion { range, partial_run_root: self.tree.get_root() };
        let full_runs = get_full_runs(&range);
        let full_runs_hash = match &self.full_runs_hash {
            Some((runs, hash)) if *runs == full_runs => *hash,
            _ => hash_key_runs(&self.full_runs.read().list_roots(full_runs.clone())),
        };
        self.full_runs_hash = Some((full_runs, full_runs_hash));
        (version, range.compute_hash(&full_runs_hash, &version.partial_run_root))
    }
}

/// The tree of one run, which is extended as its keys arrive.
#[derive(Default)]
struct RunTree {
    /// From the leaves up.
    levels: [Vec<Hash>; CHUNK_LEVELS + 1],
    full_leaf_count: usize,
    /// The cells after the last full leaf.
    leaf_cells: Vec<Cell>,
}

impl RunTree {
    fn append_cells(&mut self, cells: &[Cell]) {
        let hash_leaves = |cells: &[Cell]| hash_nodes::<LEAF_BYTES>(&Domain::STATE_LEAF, cells.as_bytes());
        let (mut first_index, leaf_cells) = (self.full_leaf_count, &mut self.leaf_cells);
        leaf_cells.extend_from_slice(cells);
        let (mut hashes, full_leaf_count) = (hash_leaves(leaf_cells), leaf_cells.len() / LEAF_ACCOUNTS);
        leaf_cells.drain(..full_leaf_count * LEAF_ACCOUNTS);
        self.full_leaf_count += full_leaf_count;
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
    }

    /// Returns the chunk root, or zero without cells.
    fn get_root(&self) -> Hash {
        self.levels[CHUNK_LEVELS].first().copied().unwrap_or_default()
    }
}
