//! The Merkle trees over the cells of the tables, with one dense array for each level. `types::state` defines its shape.

use std::io;
use std::ops::Range;

use attestlog_types::state::{
    CHUNK_LEVELS, LEAF_ACCOUNTS, LEAF_BYTES, NODE_ARITY, NODE_BYTES, get_tree_depth,
};
use attestlog_types::tables::{Cell, TableId};
use attestlog_types::{Domain, Hash};
use rayon::prelude::*;

use crate::memory::{MappedArray, prefetch};
use crate::state::Extent;
use crate::table::Tables;
use crate::undo::{ByTable, NodeValues};
use crate::{LedgerConfig, MAX_ACCOUNTS};

/// How many nodes ahead `swap_nodes` prefetches.
const PREFETCH_DISTANCE: usize = 64;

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

    /// Returns the nodes of `level` by parent, padded with zeros.
    pub fn get_sibling_groups(&self, level: usize) -> &[[u8; NODE_BYTES]] {
        self.levels[level].as_padded_groups()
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

    /// Adjusts the levels to `cell_count`, and exchanges `nodes` with those that the tree then has at their indexes.
    fn swap_nodes(&mut self, nodes: &mut NodeValues, cell_count: usize) {
        self.resize(cell_count, None);
        for (level, nodes) in self.levels.iter_mut().zip(nodes) {
            let level = &mut level[..];
            for (offset, (index, node)) in nodes.indexes.iter().zip(&mut nodes.values).enumerate() {
                if let Some(later_index) = nodes.indexes.get(offset + PREFETCH_DISTANCE) {
                    prefetch(level, *later_index as usize, 1);
                }
                if let Some(own_node) = level.get_mut(*index as usize) {
                    std::mem::swap(own_node, node);
                }
            }
        }
    }
}

/// A tree reserves its address space when its table is first written, so that a process can hold many small ledgers.
#[derive(Default)]
pub(crate) struct Trees(ByTable<Option<StateTree>>);

impl Trees {
    pub fn get_tree(&self, id: TableId) -> Option<&StateTree> {
        self.0[id as usize].as_ref()
    }

    /// Returns the tree, and creates it if it does not exist.
    ///
    /// # Panics
    /// If the address space is exhausted, which `check_address_space` rules out at start-up.
    pub fn open_tree(&mut self, id: TableId) -> &mut StateTree {
        self.0[id as usize].get_or_insert_with(|| {
            StateTree::new(id.get_max_cell_count())
                .unwrap_or_else(|error| panic!("cannot reserve address space for the tree {id:?}: {error}"))
        })
    }

    pub fn get_level(&self, id: TableId, level: usize) -> &[Hash] {
        self.get_tree(id).map_or(&[], |tree| tree.get_level(level))
    }

    pub fn get_root(&self, id: TableId) -> Hash {
        self.get_tree(id).map_or(Hash::ZERO, StateTree::get_root)
    }

    /// Hashes every node from the cells.
    pub fn rebuild(&mut self, tables: &Tables, config: &LedgerConfig) {
        tables.iter().for_each(|(id, table)| self.open_tree(id).rebuild(&table.cells, config));
    }

    /// Moves the trees to a state with `extent`. `nodes` holds the nodes that differ in it, and receives the replaced
    /// ones.
    pub fn swap_nodes(&mut self, nodes: &mut ByTable<Option<Box<NodeValues>>>, extent: &Extent) {
        for (id, nodes) in TableId::ALL.into_iter().zip(nodes) {
            if let Some(nodes) = nodes {
                self.open_tree(id).swap_nodes(nodes, extent.cell_counts[id as usize]);
            }
        }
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
