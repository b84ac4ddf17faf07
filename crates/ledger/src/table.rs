//! One array of cells, and the log of what the current block overwrote.

use std::{io, mem};

use attestlog_types::state::{LEAF_ACCOUNTS, LEAF_BYTES};
use attestlog_types::tables::{Cell, TableId};
use rayon::ThreadPool;

use crate::ExecutionPath;
use crate::memory::{MappedArray, prefetch_all};
use crate::sort::sort_by_slot;
use crate::undo::IndexedValues;

/// The size of `Table::recent_writes`, which stays in the second-level cache.
const RECENT_WRITE_COUNT: usize = 8192;
const NO_INDEX: u32 = u32::MAX;
/// The writes whose cache misses overlap in `take_sorted_writes`.
const PREFETCH_BATCH_SIZE: usize = 96;

/// Copies of the leaves with a changed cell, by ascending index. They are hashed while later blocks change the table.
pub(crate) type ChangedLeaves = IndexedValues<[u8; LEAF_BYTES]>;

impl ChangedLeaves {
    /// Returns the bytes of the cells at the ascending `indexes`, which lie in exactly these leaves.
    pub fn iter_cells(&self, indexes: &[u32]) -> impl Iterator<Item = (u32, &[u8])> {
        let mut offset = 0;
        indexes.iter().map(move |&index| {
            offset += usize::from(self.indexes[offset] != index / LEAF_ACCOUNTS as u32);
            let cells = self.values[offset].as_chunks::<{ size_of::<Cell>() }>().0;
            (index, &cells[index as usize % LEAF_ACCOUNTS][..])
        })
    }
}

pub(crate) struct Table {
    pub cells: MappedArray<Cell>,
    /// By the low bits of a cell's index, the last such index in `writes`. It keeps most repeats out of `writes`, and
    /// unlike a bit for each cell it causes no cache miss.
    recent_writes: Box<[u32; RECENT_WRITE_COUNT]>,
    /// The content of cells before a write of the current block, in order. The first element for a cell counts.
    writes: IndexedValues<Cell>,
    sort_keys: Vec<u64>,
    sort_scratch: Vec<u64>,
}

impl Table {
    /// Reserves address space for the largest table `id`.
    pub fn new(id: TableId) -> io::Result<Self> {
        Ok(Self {
            cells: MappedArray::with_capacity(id.get_max_cell_count())?,
            recent_writes: Box::new([NO_INDEX; RECENT_WRITE_COUNT]),
            writes: IndexedValues::default(),
            sort_keys: Vec::new(),
            sort_scratch: Vec::new(),
        })
    }

    /// Sets the number of cells. New cells are zero.
    pub fn resize(&mut self, cell_count: usize, pool: Option<&ThreadPool>) {
        self.cells.resize_and_prefault(cell_count, pool);
    }

    /// Returns an existing cell for writing, after saving what the block needs to undo the write.
    #[inline(always)]
    pub fn edit_cell(&mut self, index: u32) -> &mut Cell {
        let cell = &mut self.cells[index as usize];
        if mem::replace(&mut self.recent_writes[index as usize % RECENT_WRITE_COUNT], index) != index {
            self.writes.push(index, *cell);
        }
        cell
    }

    /// Like `edit_cell`, and extends the table to `index` if necessary.
    #[inline(always)]
    pub fn open_cell(&mut self, index: u32) -> &mut Cell {
        if index as usize >= self.cells.len() {
            self.resize(index as usize + 1, None);
        }
        self.edit_cell(index)
    }

    /// Removes the zero cells at the end that the current block added to the `parent_count` cells before it.
    pub fn trim_zero_cells(&mut self, parent_count: usize) {
        if self.cells.len() > parent_count {
            let written = self.writes.indexes.iter().map(|index| *index as usize);
            let last_used =
                written.filter(|index| self.cells.get(*index).is_some_and(|cell| *cell != Cell::ZERO)).max();
            self.cells.truncate_zeros(last_used.map_or(0, |index| index + 1).max(parent_count));
        }
    }

    /// Ends the block. Returns the old content of each cell that differs, in ascending order, and the leaves.
    pub fn take_sorted_writes(&mut self, path: ExecutionPath) -> (IndexedValues<Cell>, ChangedLeaves) {
        self.clear_recent_writes();
        let keys = &mut self.sort_keys;
        keys.clear();
        keys.extend(
            self.writes.indexes.iter().zip(0..).map(|(&index, write)| u64::from(index) << 32 | write),
        );
        let cells = &self.cells[..];
        // A cell is out of bounds if a failed group added it.
        keys.retain(|key| (key >> 32) < cells.len() as u64);
        match path {
            ExecutionPath::Tuned => sort_by_slot(keys, &mut self.sort_scratch, cells.len()),
            ExecutionPath::Plain => keys.sort_unstable(),
        }
        keys.dedup_by_key(|key| *key >> 32);
        let all_leaves = self.cells.as_padded_groups();
        let (mut old_cells, mut leaves) =
            (IndexedValues::with_capacity(keys.len()), ChangedLeaves::with_capacity(keys.len()));
        let split_key = |key: u64| ((key >> 32) as usize, key as u32 as usize);
        for (key_index, &key) in keys.iter().enumerate() {
            if path == ExecutionPath::Tuned && key_index.is_multiple_of(PREFETCH_BATCH_SIZE) {
                let batch = keys[key_index..keys.len().min(key_index + PREFETCH_BATCH_SIZE)].iter();
                prefetch_all(all_leaves, batch.clone().map(|key| split_key(*key).0 / LEAF_ACCOUNTS));
                prefetch_all(&self.writes.values, batch.map(|key| split_key(*key).1));
            }
            let (index, write) = split_key(key);
            let old = &self.writes.values[write];
            if cells[index] != *old {
                old_cells.push(index as u32, *old);
                let leaf_index = index / LEAF_ACCOUNTS;
                if leaves.indexes.last() != Some(&(leaf_index as u32)) {
                    leaves.push(leaf_index as u32, all_leaves[leaf_index]);
                }
            }
        }
        self.writes.clear();
        (old_cells, leaves)
    }

    /// Ends the block without sorting, and returns `writes`.
    pub fn take_writes(&mut self) -> IndexedValues<Cell> {
        self.clear_recent_writes();
        mem::take(&mut self.writes)
    }

    fn clear_recent_writes(&mut self) {
        for index in &self.writes.indexes {
            self.recent_writes[*index as usize % RECENT_WRITE_COUNT] = NO_INDEX;
        }
    }
}

/// Returns one cell index in each leaf that a table gains when it grows from `parent_count` to `cell_count` cells.
/// Such a leaf needs a hash even if it is all zero.
pub(crate) fn list_added_leaves(parent_count: usize, cell_count: usize) -> impl Iterator<Item = u32> {
    let indexes = parent_count as u32..cell_count as u32;
    indexes.clone().step_by(LEAF_ACCOUNTS).chain(indexes.last())
}

/// The tables of a state. A side table reserves its address space when it is first written, so that a process can
/// hold many small ledgers.
pub(crate) struct Tables {
    pub accounts: Table,
    side_tables: [Option<Table>; TableId::SIDE.len()],
}

impl Tables {
    pub fn new() -> io::Result<Self> {
        Ok(Self { accounts: Table::new(TableId::Accounts)?, side_tables: Default::default() })
    }

    #[inline(always)]
    pub fn get_table(&self, id: TableId) -> Option<&Table> {
        (id as usize).checked_sub(1).map_or(Some(&self.accounts), |index| self.side_tables[index].as_ref())
    }

    #[inline(always)]
    pub fn get_cells(&self, id: TableId) -> &[Cell] {
        self.get_table(id).map_or(&[], |table| &table.cells)
    }

    /// Returns a zero cell past the end.
    #[inline(always)]
    pub fn read_cell(&self, id: TableId, index: u32) -> Cell {
        self.get_cells(id).get(index as usize).copied().unwrap_or_default()
    }

    /// Returns the table, and creates it if it does not exist.
    ///
    /// # Panics
    /// If the address space is exhausted, which `check_address_space` rules out at start-up.
    #[inline(always)]
    pub fn open_table(&mut self, id: TableId) -> &mut Table {
        let Some(index) = (id as usize).checked_sub(1) else { return &mut self.accounts };
        self.side_tables[index].get_or_insert_with(|| create_side_table(id))
    }

    /// Returns the tables that exist.
    pub fn iter(&self) -> impl Iterator<Item = (TableId, &Table)> {
        TableId::ALL.into_iter().filter_map(|id| Some((id, self.get_table(id)?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (TableId, &mut Table)> {
        let side_tables = TableId::SIDE.into_iter().zip(&mut self.side_tables);
        let side_tables = side_tables.filter_map(|(id, table)| Some((id, table.as_mut()?)));
        [(TableId::Accounts, &mut self.accounts)].into_iter().chain(side_tables)
    }
}

#[cold]
fn create_side_table(id: TableId) -> Table {
    Table::new(id)
        .unwrap_or_else(|error| panic!("cannot reserve address space for the table {id:?}: {error}"))
}
