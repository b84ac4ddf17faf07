//! Undo logs: the values that a block overwrote.

use std::sync::Arc;

use attestlog_types::Hash;
use attestlog_types::state::CHUNK_LEVELS;
use attestlog_types::tables::{Cell, TableId};

use crate::tree::MAX_LEVEL_COUNT;

/// Some elements of an array.
#[derive(Clone)]
pub(crate) struct IndexedValues<T> {
    pub indexes: Vec<u32>,
    pub values: Vec<T>,
}

impl<T> Default for IndexedValues<T> {
    fn default() -> Self {
        Self { indexes: Vec::new(), values: Vec::new() }
    }
}

impl<T: Copy> IndexedValues<T> {
    pub fn with_capacity(capacity: usize) -> Self {
        Self { indexes: Vec::with_capacity(capacity), values: Vec::with_capacity(capacity) }
    }

    #[inline(always)]
    pub fn push(&mut self, index: u32, value: T) {
        self.indexes.push(index);
        self.values.push(value);
    }

    pub fn clear(&mut self) {
        self.indexes.clear();
        self.values.clear();
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (u32, &T)> {
        self.indexes.iter().copied().zip(&self.values)
    }

    /// Restores the elements within `target`, the part of the array that starts at `first_index`. Scans every value.
    pub fn restore_all(&self, first_index: usize, target: &mut [T]) {
        for (index, value) in self.iter() {
            if let Some(element) = target.get_mut((index as usize).wrapping_sub(first_index)) {
                *element = *value;
            }
        }
    }

    /// Like `restore_all`, by binary search. The indexes must be ascending.
    pub fn restore_range(&self, first_index: usize, target: &mut [T]) {
        let start = self.indexes.partition_point(|&index| (index as usize) < first_index);
        for (&index, value) in self.indexes[start..].iter().zip(&self.values[start..]) {
            let Some(element) = target.get_mut(index as usize - first_index) else { break };
            *element = *value;
        }
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.indexes.capacity() * size_of::<u32>() + self.values.capacity() * size_of::<T>()
    }
}

/// By `TableId`.
pub(crate) type ByTable<T> = [T; TableId::COUNT];

/// The cells that a block overwrote. In a replayed block an index can recur, and its first element counts.
pub(crate) type OldCells = ByTable<IndexedValues<Cell>>;

/// Some nodes of a tree, by level from the leaves, with ascending indexes.
pub(crate) type NodeValues = [IndexedValues<Hash>; MAX_LEVEL_COUNT];

/// Takes the state after a block back to the state of its parent. Every list has ascending indexes.
pub(crate) struct BlockUndo {
    pub cells: Arc<OldCells>,
    /// `None` if the block left the tree unchanged.
    pub nodes: ByTable<Option<Box<NodeValues>>>,
}

impl BlockUndo {
    /// Frees the tree levels below the chunk roots.
    pub fn remove_lower_levels(&mut self) {
        self.nodes.iter_mut().flatten().for_each(|nodes| nodes[..CHUNK_LEVELS].fill_with(Default::default));
    }

    pub fn get_allocated_bytes(&self) -> usize {
        let get_tree_bytes = |nodes: &NodeValues| {
            size_of::<NodeValues>() + nodes.iter().map(IndexedValues::get_allocated_bytes).sum::<usize>()
        };
        let cell_bytes: usize = self.cells.iter().map(IndexedValues::get_allocated_bytes).sum();
        let node_bytes: usize = self.nodes.iter().flatten().map(|nodes| get_tree_bytes(nodes)).sum();
        size_of::<OldCells>() + cell_bytes + node_bytes
    }
}
