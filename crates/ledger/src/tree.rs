//! The Merkle tree over the record array, one dense array for each level. `types::state` defines its shape.

use std::io;
use std::ops::Range;

use attestlog_types::state::{
    CHUNK_LEVELS, LEAF_ACCOUNTS, LEAF_BYTES, NODE_ARITY, NODE_BYTES, get_tree_depth,
};
use attestlog_types::{Account, Domain, Hash};
use rayon::prelude::*;

use crate::memory::MappedArray;
use crate::tree_update::update_levels;
use crate::undo::{BlockUndo, OldValues};
use crate::{ExecutionPath, LedgerConfig, MAX_ACCOUNTS};

/// The leaves and the node levels of a tree with `MAX_ACCOUNTS` slots.
pub(crate) const MAX_LEVEL_COUNT: usize = (MAX_ACCOUNTS / LEAF_ACCOUNTS - 1).ilog(NODE_ARITY) as usize + 2;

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
        let (used_undos, unused_undos) = undo.nodes.split_at_mut(self.depth + 1);
        unused_undos.iter_mut().for_each(OldValues::clear);
        update_levels(records, &undo.records.indexes, &mut self.levels, used_undos, config, path);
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
