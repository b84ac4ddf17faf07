//! Undo logs: the values that a block overwrote.

use attestlog_types::Hash;
use attestlog_types::state::CHUNK_LEVELS;
use attestlog_types::tables::{Cell, TableId};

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

/// By tree level, from the leaves.
pub(crate) type OldNodes = [OldValues<Hash>; MAX_LEVEL_COUNT];

/// Takes one table back to its state before a block. Every list has ascending indexes.
#[derive(Clone, Default)]
pub(crate) struct TableUndo {
    pub cells: OldValues<Cell>,
    pub nodes: OldNodes,
}

/// Takes the state after a block back to the state of its parent.
#[derive(Clone, Default)]
pub(crate) struct BlockUndo {
    /// By `TableId`. `None` until the table exists.
    tables: [Option<Box<TableUndo>>; TableId::COUNT],
}

impl BlockUndo {
    pub fn get_table(&self, id: TableId) -> Option<&TableUndo> {
        self.tables[id as usize].as_deref()
    }

    pub fn open_table(&mut self, id: TableId) -> &mut TableUndo {
        self.tables[id as usize].get_or_insert_default()
    }

    pub fn iter_tables_mut(&mut self) -> impl Iterator<Item = &mut TableUndo> {
        self.tables.iter_mut().flatten().map(Box::as_mut)
    }

    /// Returns the overwritten cells by `TableId`.
    pub fn list_old_cells(&self) -> [&OldValues<Cell>; TableId::COUNT] {
        static NO_CELLS: OldValues<Cell> = OldValues { indexes: Vec::new(), values: Vec::new() };
        TableId::ALL.map(|id| self.get_table(id).map_or(&NO_CELLS, |undo| &undo.cells))
    }

    /// Returns whether the buffers were last grown for a far larger block.
    pub fn is_oversized(&self) -> bool {
        let is_oversized = |length: usize, capacity: usize| capacity > 8 * length + 256;
        self.tables.iter().flatten().any(|undo| {
            is_oversized(undo.cells.values.len(), undo.cells.values.capacity())
                || is_oversized(undo.nodes[0].values.len(), undo.nodes[0].values.capacity())
        })
    }

    /// Returns a copy without spare capacity and without the tree levels below the chunk roots.
    pub fn create_compact_copy(&self) -> Self {
        let copy_table = |undo: &TableUndo| {
            let copy_level = |level: usize| {
                if level < CHUNK_LEVELS { OldValues::default() } else { undo.nodes[level].clone() }
            };
            Box::new(TableUndo { cells: undo.cells.clone(), nodes: std::array::from_fn(copy_level) })
        };
        Self { tables: TableId::ALL.map(|id| self.get_table(id).map(copy_table)) }
    }

    pub fn get_allocated_bytes(&self) -> usize {
        let get_table_bytes = |undo: &TableUndo| {
            let node_bytes: usize = undo.nodes.iter().map(OldValues::get_allocated_bytes).sum();
            size_of::<TableUndo>() + undo.cells.get_allocated_bytes() + node_bytes
        };
        self.tables.iter().flatten().map(|undo| get_table_bytes(undo)).sum()
    }
}
