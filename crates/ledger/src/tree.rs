//! The Merkle tree over the record array, one dense array for each level. `types::state` defines its shape.

use std::io;
use std::ops::Range;

use attestlog_types::hash::VectorWidth;
use attestlog_types::state::{
    CHUNK_LEVELS, LEAF_ACCOUNTS, LEAF_BYTES, NODE_ARITY, NODE_BYTES, get_tree_depth,
};
use attestlog_types::{Account, Domain, Hash};
use rayon::prelude::*;

use crate::memory::{MappedArray, prefetch};
use crate::undo::{BlockUndo, OldValues};
use crate::{ExecutionPath, LedgerConfig, MAX_ACCOUNTS};

/// The leaves and the node levels of a tree with `MAX_ACCOUNTS` slots.
pub(crate) const MAX_LEVEL_COUNT: usize = (MAX_ACCOUNTS / LEAF_ACCOUNTS - 1).ilog(NODE_ARITY) as usize + 2;

/// The lanes of the widest vector unit.
const HASH_BATCH_SIZE: usize = 16;
/// Blocks that change fewer records use one thread, because waking others costs more than they save.
/// See `journal/state-commitment.md`.
const MIN_PARALLEL_RECORD_COUNT: usize = 4096;
/// A thread hashes at most this many nodes as one task.
const TASK_NODE_COUNT: usize = 1024;

/// Returns how many nodes `level` has in a tree over `account_count` accounts.
pub(crate) fn get_level_length(level: usize, account_count: usize) -> usize {
    account_count.div_ceil(LEAF_ACCOUNTS * NODE_ARITY.pow(level as u32))
}

pub(crate) struct StateTree {
    /// From the leaves up. Levels above the root are empty.
    levels: Vec<MappedArray<Hash>>,
    depth: usize,
}

impl StateTree {
    pub fn new() -> io::Result<Self> {
        let allocate_level = |level| MappedArray::with_capacity(get_level_length(level, MAX_ACCOUNTS));
        let levels = (0..MAX_LEVEL_COUNT).map(allocate_level).collect::<io::Result<_>>()?;
        Ok(Self { levels, depth: get_tree_depth(0) })
    }

    pub fn get_level(&self, level: usize) -> &[Hash] {
        &self.levels[level]
    }

    /// Returns the root, which is zero without accounts.
    pub fn get_root(&self) -> Hash {
        self.levels[self.depth].first().copied().unwrap_or_default()
    }

    /// Adjusts the levels to `account_count`. New nodes are zero until they are hashed.
    pub fn resize(&mut self, account_count: usize, pool: Option<&rayon::ThreadPool>) {
        self.depth = get_tree_depth(account_count as u64);
        for (level, nodes) in self.levels.iter_mut().enumerate() {
            let length = if level <= self.depth { get_level_length(level, account_count) } else { 0 };
            nodes.resize_and_prefault(length, pool);
        }
    }

    /// Hashes every node from the records.
    pub fn rebuild(&mut self, records: &MappedArray<Account>, config: &LedgerConfig) {
        self.resize(records.len(), None);
        for level in 0..=self.depth {
            self.hash_range(records, level, 0..self.levels[level].len(), config);
        }
    }

    /// Hashes the subtree of one chunk and returns its root.
    pub fn rebuild_chunk(
        &mut self,
        records: &MappedArray<Account>,
        chunk: usize,
        config: &LedgerConfig,
    ) -> Hash {
        for level in 0..=CHUNK_LEVELS {
            let width = NODE_ARITY.pow((CHUNK_LEVELS - level) as u32);
            let end = self.levels[level].len().min((chunk + 1) * width);
            self.hash_range(records, level, chunk * width..end, config);
        }
        self.levels[CHUNK_LEVELS][chunk]
    }

    /// Hashes the levels above the chunk roots.
    pub fn rebuild_upper_levels(&mut self, records: &MappedArray<Account>, config: &LedgerConfig) {
        for level in CHUNK_LEVELS + 1..=self.depth {
            self.hash_range(records, level, 0..self.levels[level].len(), config);
        }
    }

    fn hash_range(
        &mut self,
        records: &MappedArray<Account>,
        level: usize,
        range: Range<usize>,
        config: &LedgerConfig,
    ) {
        let (lower, upper) = self.levels.split_at_mut(level);
        let nodes = &mut upper[0][range.clone()];
        match lower.last() {
            None => {
                hash_all::<LEAF_BYTES>(&Domain::STATE_LEAF, &records.as_padded_groups()[range], nodes, config)
            }
            Some(children) => hash_all::<NODE_BYTES>(
                &Domain::STATE_NODE,
                &children.as_padded_groups()[range],
                nodes,
                config,
            ),
        }
    }

    /// Rehashes the ancestors of the slots in `undo.records`, and saves the old nodes in `undo.nodes`.
    pub fn update(
        &mut self,
        records: &MappedArray<Account>,
        undo: &mut BlockUndo,
        config: &LedgerConfig,
        path: ExecutionPath,
    ) {
        self.resize(records.len(), None);
        let is_large = undo.records.indexes.len() >= MIN_PARALLEL_RECORD_COUNT;
        let method = HashMethod { path, width: config.vector_width, is_parallel: false };
        match config.get_pool().filter(|pool| is_large && pool.current_num_threads() > 1) {
            Some(pool) if path == ExecutionPath::Tuned => {
                pool.install(|| self.update_levels(records, undo, HashMethod { is_parallel: true, ..method }))
            }
            _ => self.update_levels(records, undo, method),
        }
    }

    fn update_levels(&mut self, records: &MappedArray<Account>, undo: &mut BlockUndo, method: HashMethod) {
        let [leaf_undo, node_undos @ ..] = &mut undo.nodes;
        list_parents::<{ LEAF_ACCOUNTS as u32 }>(&undo.records.indexes, leaf_undo);
        let leaves = LevelUpdate::<LEAF_BYTES> {
            domain: &Domain::STATE_LEAF,
            inputs: records.as_padded_groups(),
            method,
        };
        leaves.hash_nodes(&mut self.levels[0], 0, &leaf_undo.indexes, &mut leaf_undo.values);

        let mut child_indexes = &leaf_undo.indexes[..];
        for (level, node_undo) in (1..).zip(node_undos) {
            if level > self.depth {
                node_undo.clear();
                continue;
            }
            list_parents::<{ NODE_ARITY as u32 }>(child_indexes, node_undo);
            let (lower, upper) = self.levels.split_at_mut(level);
            let inputs = lower[level - 1].as_padded_groups();
            let update = LevelUpdate::<NODE_BYTES> { domain: &Domain::STATE_NODE, inputs, method };
            update.hash_nodes(&mut upper[0], 0, &node_undo.indexes, &mut node_undo.values);
            child_indexes = &node_undo.indexes;
        }
    }

    /// Reverts `update`. The block's parent had `account_count` accounts.
    pub fn restore_nodes(&mut self, undo: &BlockUndo, account_count: usize) {
        self.resize(account_count, None);
        self.levels
            .iter_mut()
            .zip(&undo.nodes)
            .for_each(|(nodes, old_nodes)| old_nodes.restore_all(0, nodes));
    }
}

fn hash_all<const N: usize>(
    domain: &Domain,
    inputs: &[[u8; N]],
    outputs: &mut [Hash],
    config: &LedgerConfig,
) {
    const TASK_SIZE: usize = 8192;
    let hash_task = |(inputs, outputs): (&[[u8; N]], &mut [Hash])| {
        config.vector_width.hash_contiguous::<N>(domain, inputs.as_flattened(), outputs)
    };
    match config.get_pool().filter(|_| inputs.len() > TASK_SIZE) {
        Some(pool) => pool.install(|| {
            inputs.par_chunks(TASK_SIZE).zip(outputs.par_chunks_mut(TASK_SIZE)).for_each(hash_task)
        }),
        None => hash_task((inputs, outputs)),
    }
}

/// Sets `parents.indexes` to the distinct parents of the ascending `children`, and sizes `parents.values` to match.
fn list_parents<const ARITY: u32>(children: &[u32], parents: &mut OldValues<Hash>) {
    parents.indexes.resize(children.len(), 0);
    let (mut count, mut previous) = (0, u32::MAX);
    for parent in children.iter().map(|child| child / ARITY) {
        // Branch-free, because whether two children share a parent is unpredictable.
        parents.indexes[count] = parent;
        count += usize::from(parent != previous);
        previous = parent;
    }
    parents.indexes.truncate(count);
    parents.values.resize(count, Hash::ZERO);
}

#[derive(Clone, Copy)]
struct HashMethod {
    path: ExecutionPath,
    width: VectorWidth,
    is_parallel: bool,
}

/// Rehashes nodes of one level, where node `i` is the hash of `inputs[i]`.
struct LevelUpdate<'a, const N: usize> {
    domain: &'a Domain,
    inputs: &'a [[u8; N]],
    method: HashMethod,
}

impl<const N: usize> LevelUpdate<'_, N> {
    /// Rehashes the nodes at `indexes` and moves their old values to `old_nodes`. `nodes` starts at `first_index`.
    fn hash_nodes(&self, nodes: &mut [Hash], first_index: usize, indexes: &[u32], old_nodes: &mut [Hash]) {
        if self.method.is_parallel && indexes.len() > TASK_NODE_COUNT {
            let middle = (indexes.len() / 2).next_multiple_of(HASH_BATCH_SIZE);
            let split_index = indexes[middle] as usize;
            let (left_nodes, right_nodes) = nodes.split_at_mut(split_index - first_index);
            let (left_old_nodes, right_old_nodes) = old_nodes.split_at_mut(middle);
            rayon::join(
                || self.hash_nodes(left_nodes, first_index, &indexes[..middle], left_old_nodes),
                || self.hash_nodes(right_nodes, split_index, &indexes[middle..], right_old_nodes),
            );
        } else if self.method.path == ExecutionPath::Tuned {
            self.hash_batches(nodes, first_index, indexes, old_nodes);
        } else {
            for (&index, old_node) in indexes.iter().zip(old_nodes) {
                let hash = self.domain.hash_bytes(&self.inputs[index as usize]);
                *old_node = std::mem::replace(&mut nodes[index as usize - first_index], hash);
            }
        }
    }

    fn hash_batches(&self, nodes: &mut [Hash], first_index: usize, indexes: &[u32], old_nodes: &mut [Hash]) {
        let mut later_batches = indexes.chunks(HASH_BATCH_SIZE);
        let mut prefetch_next_batch = |nodes: &[Hash]| {
            for &index in later_batches.next().unwrap_or_default() {
                prefetch(self.inputs, index as usize, 1);
                prefetch(nodes, index as usize - first_index, 1);
            }
        };
        prefetch_next_batch(nodes);
        let mut hashes = [Hash::ZERO; HASH_BATCH_SIZE];
        for (batch, old_nodes) in indexes.chunks(HASH_BATCH_SIZE).zip(old_nodes.chunks_mut(HASH_BATCH_SIZE)) {
            prefetch_next_batch(nodes);
            let mut inputs = [&self.inputs[0]; HASH_BATCH_SIZE];
            inputs.iter_mut().zip(batch).for_each(|(input, &index)| *input = &self.inputs[index as usize]);
            self.method.width.hash_many(self.domain, &inputs[..batch.len()], &mut hashes[..batch.len()]);
            for ((&index, old_node), hash) in batch.iter().zip(old_nodes).zip(&hashes) {
                *old_node = std::mem::replace(&mut nodes[index as usize - first_index], *hash);
            }
        }
    }
}
