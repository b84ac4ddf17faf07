//! The index from the sparse id of an account or hold to its slot in the dense record array.
//!
//! A cell holds the id's 32-bit keyed hash (its tag) and the slot. The id itself is only in the record, so a tag
//! match is a candidate that the caller confirms. Cells are ordered by tag, which lets the index grow incrementally:
//! tags below a moving boundary are in the new table and the others are in the old one.

use std::io;

use rayon::ThreadPool;
use rayon::prelude::*;

use crate::index_table::IndexTable;
use crate::keyed_hash::{KeyedHasher, get_next_cell, scale_hash};
use crate::memory::prefetch;

const EMPTY_CELL: u64 = 0;
const MIN_CAPACITY: usize = 64;
const INITIAL_LOAD_PERCENT: usize = 68;
const MAX_LOAD_PERCENT: usize = 82;
/// Each insertion migrates this many cells, so the old table's load rises by at most 1/16 during growth.
const MIGRATED_CELLS_PER_INSERT: u64 = 16;
/// `guess_slot` compares this many cells at once. About 97% of the ids are that near their home.
const WINDOW_CELL_COUNT: usize = 8;
const TAG_COUNT: u64 = 1 << 32;
const BUILD_BATCH_SIZE: usize = 1024;
/// Every build thread scans all records, so more threads add memory traffic and little speed.
const MAX_BUILD_THREADS: usize = 8;

fn encode_cell(tag: u32, slot: u32) -> u64 {
    u64::from(tag) << 32 | u64::from(slot + 1)
}

fn get_tag(cell: u64) -> u32 {
    (cell >> 32) as u32
}

fn get_slot(cell: u64) -> u32 {
    (cell as u32).wrapping_sub(1)
}

fn get_initial_capacity(len: usize) -> usize {
    (len * 100 / INITIAL_LOAD_PERCENT).max(MIN_CAPACITY)
}

pub(crate) struct AccountIndex {
    hasher: KeyedHasher,
    table: IndexTable,
    /// The larger table, while the index grows.
    next_table: Option<IndexTable>,
    /// Tags below this value are in `next_table`.
    migrated_tag_count: u64,
    len: usize,
    /// Set when cells were moved out of a damaged line, after which a probe may not reach that line.
    is_damaged: bool,
}

impl AccountIndex {
    /// Returns an empty index that takes `len` ids without growing.
    pub fn with_capacity(len: usize, hasher: KeyedHasher) -> io::Result<Self> {
        let table = IndexTable::allocate(get_initial_capacity(len))?;
        Ok(Self { hasher, table, next_table: None, migrated_tag_count: 0, len: 0, is_damaged: false })
    }

    /// Indexes the slots `0..len`. Also returns an id that occurs in two slots, if there is one.
    pub fn build(
        len: usize,
        get_id: impl Fn(usize) -> u64 + Sync,
        hasher: KeyedHasher,
        pool: Option<&ThreadPool>,
    ) -> io::Result<(Self, Option<u64>)> {
        let mut index = Self { len, ..Self::with_capacity(len, hasher)? };
        let (capacity, pool) = (index.table.len(), pool.filter(|_| len > BUILD_BATCH_SIZE));
        let fill = |first_cell: usize, cells: &mut [u64]| {
            fill_region(cells, first_cell, capacity, len, |slot| Self::hash_id(&hasher, get_id(slot)))
        };
        let deferred_cells: Vec<u64> = index.table.fill_cells(pool, |table| match pool {
            None => fill(0, table),
            Some(pool) => pool.install(|| {
                let region_size = capacity.div_ceil(pool.current_num_threads().min(MAX_BUILD_THREADS));
                let regions = table.par_chunks_mut(region_size).enumerate();
                regions.flat_map_iter(|(region, cells)| fill(region * region_size, cells)).collect()
            }),
        });
        Ok(index.insert_deferred_cells(&deferred_cells, get_id))
    }

    fn insert_deferred_cells(mut self, cells: &[u64], get_id: impl Fn(usize) -> u64) -> (Self, Option<u64>) {
        for &cell in cells {
            let id = get_id(get_slot(cell) as usize);
            if self.find_candidates(get_tag(cell)).any(|slot| get_id(slot as usize) == id) {
                return (self, Some(id));
            }
            insert_cell(&mut self.table, cell);
        }
        (self, None)
    }

    pub fn get_hasher(&self) -> KeyedHasher {
        self.hasher
    }

    /// Returns the tag of `id` in an index with `hasher`.
    #[inline(always)]
    pub fn hash_id(hasher: &KeyedHasher, id: u64) -> u32 {
        hasher.hash_words(id, 0)
    }

    #[inline(always)]
    pub fn compute_tag(&self, id: u64) -> u32 {
        Self::hash_id(&self.hasher, id)
    }

    #[inline(always)]
    pub fn prefetch_tag(&self, tag: u32) {
        let table = self.get_table(tag);
        let home = scale_hash(tag, table.len());
        prefetch(table, home, 1);
        prefetch(table, home + WINDOW_CELL_COUNT - 1, 1);
    }

    /// Like `prefetch_tag` for each of `tags`.
    pub fn prefetch_tags(&self, tags: &[u32]) {
        if self.next_table.is_some() {
            return tags.iter().for_each(|tag| self.prefetch_tag(*tag));
        }
        let cells = &self.table[..];
        for home in tags.iter().map(|tag| scale_hash(*tag, cells.len())) {
            prefetch(cells, home, 1);
            prefetch(cells, home.wrapping_add(WINDOW_CELL_COUNT - 1), 1);
        }
    }

    /// Returns the slot of an id with this `tag`, or `u32::MAX`. The length of a probe is unpredictable, so the usual
    /// case has no branch.
    #[inline(always)]
    pub fn guess_slot(&self, tag: u32) -> u32 {
        let table = self.get_table(tag);
        let window = table[scale_hash(tag, table.len())..].first_chunk::<WINDOW_CELL_COUNT>();
        // Only a cell with the tag becomes less than 2^32.
        let nearest = window.and_then(|cells| cells.iter().map(|cell| cell ^ u64::from(tag) << 32).min());
        match nearest.filter(|cell| get_tag(*cell) == 0) {
            Some(cell) => get_slot(cell),
            None => self.find_candidates(tag).next().unwrap_or(u32::MAX),
        }
    }

    /// Returns the slots whose id has this `tag`.
    #[inline(always)]
    pub fn find_candidates(&self, tag: u32) -> impl Iterator<Item = u32> {
        let table = self.get_table(tag);
        let mut position = scale_hash(tag, table.len());
        std::iter::from_fn(move || {
            loop {
                let cell = table[position];
                if cell == EMPTY_CELL {
                    return None;
                }
                position = get_next_cell(position, table.len());
                if get_tag(cell) == tag {
                    return Some(get_slot(cell));
                }
            }
        })
    }

    /// Returns whether `find_candidates(tag)` is complete.
    pub fn is_probe_intact(&self, tag: u32) -> bool {
        let table = self.get_table(tag);
        let home = scale_hash(tag, table.len());
        let is_empty = |position: &usize| table[position % table.len()] == EMPTY_CELL;
        let end = (home..home + table.len()).find(is_empty);
        !self.is_damaged && end.is_some_and(|end| table.are_cells_intact(home..=end))
    }

    /// Edits the cell of `id` as a memory error would, and returns whether there is one.
    #[cfg(any(test, feature = "fault-injection"))]
    pub fn corrupt_entry(&mut self, id: u64, corrupt: impl FnOnce(&mut u64)) -> bool {
        let tag = self.compute_tag(id);
        let table = self.get_table_mut(tag);
        let position = table.iter().position(|cell| *cell != EMPTY_CELL && get_tag(*cell) == tag);
        position.map(|position| table.corrupt_cell(position, corrupt)).is_some()
    }

    /// Adds `id`, which must be absent.
    pub fn insert(&mut self, id: u64, slot: u32) {
        self.len += 1;
        if self.next_table.is_none() && self.len * 100 > self.table.len() * MAX_LOAD_PERCENT {
            let capacity = self.table.len() * 2;
            let table = IndexTable::allocate(capacity)
                .unwrap_or_else(|error| panic!("cannot allocate an index of {capacity} cells: {error}"));
            self.next_table = Some(table);
        }
        self.migrate_cells();
        let tag = self.compute_tag(id);
        insert_cell(self.get_table_mut(tag), encode_cell(tag, slot));
    }

    /// Removes the cell that `insert(id, slot)` added, by backward shifting.
    pub fn remove(&mut self, id: u64, slot: u32) {
        self.len -= 1;
        let tag = self.compute_tag(id);
        let table = self.get_table_mut(tag);
        let capacity = table.len();
        let get_distance = |from: usize, to: usize| (to + capacity - from) % capacity;
        let mut gap = None;
        let first_position = scale_hash(tag, capacity);
        let mut position = first_position;
        while table[position] != EMPTY_CELL {
            let cell = table[position];
            let home = scale_hash(get_tag(cell), capacity);
            match gap {
                None if cell == encode_cell(tag, slot) => gap = Some(position),
                Some(target) if get_distance(home, position) >= get_distance(target, position) => {
                    table.set_cell(target, cell);
                    gap = Some(position);
                }
                _ => {}
            }
            position = get_next_cell(position, capacity);
        }
        if let Some(gap) = gap {
            table.set_cell(gap, EMPTY_CELL);
        }
        let end = if position < first_position { position + capacity } else { position };
        self.is_damaged |= !table.are_cells_intact(first_position..=end);
    }

    #[inline(always)]
    fn get_table(&self, tag: u32) -> &IndexTable {
        match &self.next_table {
            Some(next_table) if u64::from(tag) < self.migrated_tag_count => next_table,
            _ => &self.table,
        }
    }

    fn get_table_mut(&mut self, tag: u32) -> &mut IndexTable {
        match &mut self.next_table {
            Some(next_table) if u64::from(tag) < self.migrated_tag_count => next_table,
            _ => &mut self.table,
        }
    }

    /// Copies the next range of tags. Their old cells stay behind, because no lookup reads them again.
    fn migrate_cells(&mut self) {
        let Some(next_table) = &mut self.next_table else { return };
        let capacity = self.table.len();
        let step = (MIGRATED_CELLS_PER_INSERT * TAG_COUNT).div_ceil(capacity as u64);
        let tags = self.migrated_tag_count..(self.migrated_tag_count + step).min(TAG_COUNT);
        let first_home = scale_hash(tags.start as u32, capacity);
        let last_home = scale_hash((tags.end - 1) as u32, capacity);
        for position in first_home..first_home + capacity {
            let cell = self.table[position % capacity];
            if cell == EMPTY_CELL && position >= last_home {
                self.is_damaged |= !self.table.are_cells_intact(first_home..=position);
                break;
            }
            if cell != EMPTY_CELL && tags.contains(&u64::from(get_tag(cell))) {
                insert_cell(next_table, cell);
            }
        }
        self.migrated_tag_count = tags.end;
        if let Some(next_table) = self.next_table.take_if(|_| tags.end == TAG_COUNT) {
            self.table = next_table;
            self.migrated_tag_count = 0;
        }
    }
}

fn insert_cell(table: &mut IndexTable, cell: u64) {
    let mut position = scale_hash(get_tag(cell), table.len());
    while table[position] != EMPTY_CELL {
        position = get_next_cell(position, table.len());
    }
    table.set_cell(position, cell);
}

/// Inserts every slot whose home is in `cells`, the region of the table that starts at `first_cell`. Returns the cells
/// that need the whole table: those that overflow the region, and those whose tag is present (a possible duplicate).
fn fill_region(
    cells: &mut [u64],
    first_cell: usize,
    capacity: usize,
    slot_count: usize,
    compute_tag: impl Fn(usize) -> u32,
) -> Vec<u64> {
    let get_home = |tag: u32| scale_hash(tag, capacity).wrapping_sub(first_cell);
    let mut deferred_cells = Vec::new();
    let mut batch = [EMPTY_CELL; BUILD_BATCH_SIZE];
    for first_slot in (0..slot_count).step_by(BUILD_BATCH_SIZE) {
        let mut batch_length = 0;
        for slot in first_slot..slot_count.min(first_slot + BUILD_BATCH_SIZE) {
            let tag = compute_tag(slot);
            batch[batch_length] = encode_cell(tag, slot as u32);
            batch_length += usize::from(get_home(tag) < cells.len());
        }
        let batch = &batch[..batch_length];
        batch.iter().for_each(|&cell| prefetch(cells, get_home(get_tag(cell)), 1));
        for &cell in batch {
            let tag = get_tag(cell);
            match cells[get_home(tag)..]
                .iter_mut()
                .find(|other| **other == EMPTY_CELL || get_tag(**other) == tag)
            {
                Some(target) if *target == EMPTY_CELL => *target = cell,
                _ => deferred_cells.push(cell),
            }
        }
    }
    deferred_cells
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_id(slot: usize) -> u64 {
        254_700_000_000 + slot as u64 * 7
    }

    fn contains_slot(index: &AccountIndex, slot: usize) -> bool {
        index.find_candidates(index.compute_tag(get_id(slot))).any(|candidate| candidate as usize == slot)
    }

    fn is_slot_intact(index: &AccountIndex, slot: usize) -> bool {
        index.is_probe_intact(index.compute_tag(get_id(slot)))
    }

    #[test]
    fn damage_stays_detectable_through_removals_and_growth() {
        for seed in 0..520 {
            let len = 40 + seed as usize % 30;
            let (mut index, _) = AccountIndex::build(len, get_id, KeyedHasher::new([seed; 4]), None).unwrap();
            // Half of the seeds clear the cell, which also hides the cells after it.
            let corrupt =
                |cell: &mut u64| *cell = if seed % 2 == 0 { 0 } else { *cell ^ 1 << (seed / 2 % 64) };
            assert!(index.corrupt_entry(get_id(len - 1), corrupt));
            let (removal_count, mut slots) = (if seed % 3 == 0 { 0 } else { len - 1 }, 0..len);
            while slots.end < 4 * len {
                for slot in slots.clone() {
                    let is_denied = !contains_slot(&index, slot) && is_slot_intact(&index, slot);
                    assert!(!is_denied, "seed {seed}, slots {slots:?}, slot {slot}");
                }
                if slots.start < removal_count {
                    index.remove(get_id(slots.start), slots.start as u32);
                    slots.start += 1;
                } else {
                    index.insert(get_id(slots.end), slots.end as u32);
                    slots.end += 1;
                }
            }
        }
    }

    #[test]
    fn insertions_and_removals_are_visible_at_every_stage_of_growth() {
        for seed in 0..8 {
            let (mut index, _) = AccountIndex::build(0, get_id, KeyedHasher::new([seed; 4]), None).unwrap();
            let mut len = 0;
            while len < 1500 {
                (len..len + 5).for_each(|slot| index.insert(get_id(slot), slot as u32));
                (len + 2..len + 5).rev().for_each(|slot| index.remove(get_id(slot), slot as u32));
                len += 2;
                for slot in 0..len + 3 {
                    assert_eq!(
                        contains_slot(&index, slot),
                        slot < len,
                        "seed {seed}, len {len}, slot {slot}"
                    );
                    assert!(is_slot_intact(&index, slot), "seed {seed}, len {len}, slot {slot}");
                }
            }
        }
    }

    #[test]
    fn parallel_build_indexes_every_slot_and_reports_a_duplicate_id() {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(3).build().unwrap();
        let hasher = KeyedHasher::new([0; 4]);
        // About 10 pairs of these ids share a tag.
        let (index, duplicate_id) = AccountIndex::build(300_000, get_id, hasher, Some(&pool)).unwrap();
        assert_eq!(duplicate_id, None);
        assert!((0..300_000).all(|slot| contains_slot(&index, slot) && is_slot_intact(&index, slot)));

        let (_, duplicate_id) =
            AccountIndex::build(5001, |slot| get_id(slot % 5000), hasher, Some(&pool)).unwrap();
        assert_eq!(duplicate_id, Some(get_id(0)));
    }
}
