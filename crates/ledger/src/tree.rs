//! The Merkle tree over the cells of one table, one dense array for each level. `types::state` defines its shape.

use std::io;
use std::ops::Range;

use attestlog_types::state::{
    CHUNK_LEVELS, LEAF_ACCOUNTS, LEAF_BYTES, NODE_ARITY, NODE_BYTES, get_tree_depth,
};
use attestlog_types::tables::Cell;
use attestlog_types::{Domain, Hash};
use rayon::prelude::*;

use crate::memory::MappedArray;
use crate::tree_update::update_levels;
use crate::undo::{OldNodes, OldValues};
use crate::{ExecutionPath, LedgerConfig, MAX_ACCOUNTS};

/// The leaves and the node levels of a tree with `MAX_ACCOUNTS` slots.
pub(crate) const MAX_LEVEL_COUNT: usize = (MAX_ACCOUNTS / LEAF_ACCOUNTS - 1).ilog(NODE_ARITY) as usize + 2;

/// Returns how many nodes `level` has in a tree over `cell_count` cells.
pub(crate) fn get_level_length(level: usize, cell_count: usize) -> usize {
    cell_count.div_ceil(LEAF_ACCOUNTS * NODE_ARITY.pow(level as u32))
}

pub(crate) struct StateTree {
    /// From the leaves up. Levels above the root are empty.
    levels: Vec<MappedArray<Hash>>,
    depth: usize,
}

impl StateTree {
    pub fn new(max_cell_count: usize) -> io::Result<Self> {
        let allocate_level = |level| MappedArray::with_capacity(get_level_length(level, max_cell_count));
        let levels = (0..MAX_LEVEL_COUNT).map(allocate_level).collect::<io::Result<_>>()?;
        Ok(Self { levels, depth: get_tree_depth(0) })
    }

    pub fn get_level(&self, level: usize) -> &[Hash] {
        &self.levels[level]
    }

    /// Returns the root, which is zero without cells.
    pub fn get_root(&self) -> Hash {
        self.levels[self.depth].first().copied().unwrap_or_default()
    }

    /// Adjusts the levels to `cell_count`. New nodes are zero until they are hashed.
    pub fn resize(&mut self, cell_count: usize, pool: Option<&rayon::ThreadPool>) {
        self.depth = get_tree_depth(cell_count as u64);
        for (level, nodes) in self.levels.iter_mut().enumerate() {
            let length = if level <= self.depth { get_level_length(level, cell_count) } else { 0 };
            nodes.resize_and_prefault(length, pool);
        }
    }

    /// Hashes every node from the cells.
    pub fn rebuild(&mut self, cells: &MappedArray<Cell>, config: &LedgerConfig) {
        self.resize(cells.len(), None);
        for level in 0..=self.depth {
            self.hash_range(cells, level, 0..self.levels[level].len(), config);
        }
    }

    /// Hashes the subtree of one chunk and returns its root.
    pub fn rebuild_chunk(&mut self, cells: &MappedArray<Cell>, chunk: usize, config: &LedgerConfig) -> Hash {
        for level in 0..=CHUNK_LEVELS {
            let width = NODE_ARITY.pow((CHUNK_LEVELS - level) as u32);
            let end = self.levels[level].len().min((chunk + 1) * width);
            self.hash_range(cells, level, chunk * width..end, config);
        }
        self.levels[CHUNK_LEVELS][chunk]
    }

    /// Hashes the levels above the chunk roots.
    pub fn rebuild_upper_levels(&mut self, cells: &MappedArray<Cell>, config: &LedgerConfig) {
        for level in CHUNK_LEVELS + 1..=self.depth {
            self.hash_range(cells, level, 0..self.levels[level].len(), config);
        }
    }

    fn hash_range(
        &mut self,
        cells: &MappedArray<Cell>,
        level: usize,
        range: Range<usize>,
        config: &LedgerConfig,
    ) {
        let (lower, upper) = self.levels.split_at_mut(level);
        let nodes = &mut upper[0][range.clone()];
        match lower.last() {
            None => {
                hash_all::<LEAF_BYTES>(&Domain::STATE_LEAF, &cells.as_padded_groups()[range], nodes, config)
            }
            Some(children) => hash_all::<NODE_BYTES>(
                &Domain::STATE_NODE,
                &children.as_padded_groups()[range],
                nodes,
                config,
            ),
        }
    }

    /// Rehashes the ancestors of the cells at the ascending `indexes`, and saves the old nodes in `old_nodes`.
    pub fn update(
        &mut self,
        cells: &MappedArray<Cell>,
        indexes: &[u32],
        old_nodes: &mut OldNodes,
        config: &LedgerConfig,
        path: ExecutionPath,
    ) {
        self.resize(cells.len(), None);
        let (used_undos, unused_undos) = old_nodes.split_at_mut(self.depth + 1);
        unused_undos.iter_mut().for_each(OldValues::clear);
        update_levels(cells, indexes, &mut self.levels, used_undos, config, path);
    }

    /// Reverts `update`. The block's parent had `cell_count` cells.
    pub fn restore_nodes(&mut self, old_nodes: &OldNodes, cell_count: usize) {
        self.resize(cell_count, None);
        self.levels.iter_mut().zip(old_nodes).for_each(|(nodes, old_nodes)| old_nodes.restore_all(0, nodes));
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
