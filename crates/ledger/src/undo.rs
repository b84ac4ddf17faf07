//! Undo logs: the values that a block overwrote.

use attestlog_types::state::CHUNK_LEVELS;
use attestlog_types::{Account, Hash};

use crate::tree::MAX_LEVEL_COUNT;

/// Old elements of an array. Each index occurs once.
#[derive(Clone, Default)]
pub(crate) struct OldValues<T> {
    pub indexes: Vec<u32>,
    pub values: Vec<T>,
}

impl<T: Copy> OldValues<T> {
    #[inline(always)]
    pub fn push(&mut self, index: u32, value: T) {
        self.indexes.push(index);
        self.values.push(value);
    }

    pub fn clear(&mut self) {
        self.indexes.clear();
        self.values.clear();
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, &T)> {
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

/// Takes the state after a block back to the state of its parent. Every list has ascending indexes.
#[derive(Clone, Default)]
pub(crate) struct BlockUndo {
    pub records: OldValues<Account>,
    /// By tree level, from the leaves.
    pub nodes: [OldValues<Hash>; MAX_LEVEL_COUNT],
}

impl BlockUndo {
    /// Returns whether the buffers were last grown for a far larger block.
    pub fn is_oversized(&self) -> bool {
        self.records.values.capacity() > 8 * self.records.values.len() + 256
    }

    /// Returns a copy without spare capacity and without the tree levels below the chunk roots.
    pub fn create_compact_copy(&self) -> Self {
        let copy_level = |level: usize| {
            if level < CHUNK_LEVELS { OldValues::default() } else { self.nodes[level].clone() }
        };
        Self { records: self.records.clone(), nodes: std::array::from_fn(copy_level) }
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.records.get_allocated_bytes()
            + self.nodes.iter().map(OldValues::get_allocated_bytes).sum::<usize>()
    }
}
