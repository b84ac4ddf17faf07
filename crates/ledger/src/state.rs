//! The state after the last applied block: the tables, the key queue, and the indexes that follow from them.

use std::sync::Arc;

use attestlog_types::Account;
use attestlog_types::manifest::KeyRange;
use attestlog_types::tables::{Cell, KeyFingerprint, KeyRecord, Resource, TableId, Usage};
use parking_lot::RwLock;

use crate::account_index::AccountIndex;
use crate::keyed_hash::KeyedHasher;
use crate::keys::KeyQueue;
use crate::side_index::{ExpiryKey, SideIndex};
use crate::store::{CellReader, StateStore};
use crate::table::{ChangedLeaves, Tables};
use crate::undo::{ByTable, OldCells};
use crate::{ExecutionPath, LedgerConfig, StateError, run_concurrently};

/// The sizes of a state.
#[derive(Clone, Copy)]
pub(crate) struct Extent {
    pub cell_counts: ByTable<usize>,
    pub keys: KeyRange,
}

/// Takes the cells back to the parent of an applied block, until the history has its undo log.
pub(crate) struct UnsealedBlock {
    pub height: u64,
    pub old_cells: Arc<OldCells>,
    pub parent_extent: Extent,
}

pub(crate) struct State {
    pub tables: Tables,
    /// The preparation of later blocks reads it without the lock of the state.
    pub account_index: Arc<RwLock<AccountIndex>>,
    pub side_index: SideIndex,
    pub keys: KeyQueue,
    pub key_range: KeyRange,
    /// By ascending height. The first ones may have been sealed since the last block was applied.
    pub unsealed_blocks: Vec<UnsealedBlock>,
}

impl State {
    pub fn new(
        tables: Tables,
        keys: KeyQueue,
        key_range: KeyRange,
        config: &LedgerConfig,
    ) -> Result<Self, StateError> {
        let hasher = KeyedHasher::new(config.hash_seed);
        let accounts: &[Account] = zerocopy::transmute_ref!(&tables.accounts.cells[..]);
        let (account_index, side_index) = run_concurrently(
            config.get_pool(),
            tables.get_cells(TableId::Holds).len(),
            || AccountIndex::build(accounts.len(), |slot| accounts[slot].id, hasher, config.get_pool()),
            || SideIndex::build(&tables, hasher),
        );
        let (account_index, duplicate_id) = account_index?;
        if let Some(id) = duplicate_id {
            return Err(StateError::DuplicateAccount { id });
        }
        let (account_index, side_index) = (Arc::new(RwLock::new(account_index)), side_index?);
        Ok(Self { side_index, tables, account_index, keys, key_range, unsealed_blocks: Vec::new() })
    }

    #[inline(always)]
    pub fn get_accounts(&self) -> &[Account] {
        zerocopy::transmute_ref!(&self.tables.accounts.cells[..])
    }

    pub fn get_extent(&self) -> Extent {
        Extent { cell_counts: TableId::ALL.map(|id| self.tables.get_cells(id).len()), keys: self.key_range }
    }

    /// Ends the block without sorting, and returns the old content of the written cells.
    pub fn take_writes(&mut self) -> OldCells {
        let mut writes = OldCells::default();
        self.tables.iter_mut().for_each(|(id, table)| writes[id as usize] = table.take_writes());
        writes
    }

    /// Ends the block with `Table::take_sorted_writes`.
    pub fn take_sorted_writes(&mut self, path: ExecutionPath) -> (OldCells, ByTable<ChangedLeaves>) {
        let (mut old_cells, mut leaves): (OldCells, ByTable<_>) = Default::default();
        for (id, table) in self.tables.iter_mut() {
            (old_cells[id as usize], leaves[id as usize]) = table.take_sorted_writes(path);
        }
        (old_cells, leaves)
    }

    /// Goes back to the state with the extent `parent`, whose child overwrote `old_cells`.
    pub fn restore_cells(&mut self, old_cells: &OldCells, parent: &Extent) {
        while self.get_account_count() > parent.cell_counts[TableId::Accounts as usize] {
            self.pop_account();
        }
        for (id, table) in self.tables.iter_mut() {
            for (index, old) in old_cells[id as usize].iter().rev() {
                if let Some(cell) = table.cells.get_mut(index as usize) {
                    self.side_index.update_cell(id, index, std::mem::replace(cell, *old), *old);
                }
            }
            table.cells.truncate_zeros(parent.cell_counts[id as usize]);
        }
        self.key_range = parent.keys;
        self.keys.truncate(self.key_range.end);
    }
}

impl CellReader for State {
    #[inline(always)]
    fn read_cell(&self, table: TableId, index: u32) -> Cell {
        self.tables.read_cell(table, index)
    }
}

impl StateStore for State {
    fn find_slot(&self, id: u64) -> Option<u32> {
        let has_id =
            |slot: &u32| self.get_accounts().get(*slot as usize).is_some_and(|record| record.id == id);
        let index = self.account_index.read();
        index.find_candidates(index.compute_tag(id)).find(has_id)
    }

    #[inline(always)]
    fn get_account_count(&self) -> usize {
        self.tables.accounts.cells.len()
    }

    #[inline(always)]
    fn get_account(&self, slot: u32) -> Account {
        zerocopy::transmute!(self.tables.accounts.cells[slot as usize])
    }

    #[inline(always)]
    fn edit_account(&mut self, slot: u32) -> &mut Account {
        zerocopy::transmute_mut!(self.tables.accounts.edit_cell(slot))
    }

    fn push_account(&mut self, account: Account) {
        let slot = self.get_account_count() as u32;
        self.account_index.write().insert(account.id, slot);
        *self.tables.accounts.open_cell(slot) = account.into();
    }

    fn pop_account(&mut self) {
        let slot = self.get_account_count() - 1;
        self.account_index.write().remove(self.get_account(slot as u32).id, slot as u32);
        self.tables.accounts.cells.resize(slot);
    }

    #[inline(always)]
    fn has_terms(&self) -> bool {
        self.tables.get_table(TableId::Links).is_some()
    }

    #[inline(always)]
    fn replace_cell(&mut self, table: TableId, index: u32, cell: Cell) -> Cell {
        let old = std::mem::replace(self.tables.open_table(table).open_cell(index), cell);
        self.side_index.update_cell(table, index, old, cell);
        old
    }

    #[inline(always)]
    fn add_usage(&mut self, slot: u32, resource: Resource, count: i64) {
        Usage::add_to_cell(self.tables.open_table(TableId::Usage).open_cell(slot), resource, count);
    }

    fn find_free_slot(&mut self, table: TableId) -> u32 {
        self.side_index.get_free_slots(table).iter_from(0).next().expect("a table has fewer than 2^32 slots")
    }

    fn find_hold_candidates(&self, id: &[u8; 16]) -> impl Iterator<Item = u32> {
        self.side_index.find_hold_candidates(id)
    }

    fn list_due_holds(&self, time_ms: u64, max_count: usize) -> Vec<u32> {
        self.side_index.iter_due_holds(time_ms).take(max_count).map(ExpiryKey::get_slot).collect()
    }

    #[inline(always)]
    fn find_key(&self, fingerprint: &KeyFingerprint, time_ms: u64) -> Option<KeyRecord> {
        self.keys.find_key(fingerprint, &self.key_range, time_ms)
    }

    #[inline(always)]
    fn push_key(&mut self, key: KeyRecord) {
        self.keys.push_key(key);
        self.key_range.end += 1;
    }

    fn take_due_keys(&mut self, time_ms: u64, max_count: usize) -> Vec<KeyRecord> {
        let due_keys = self.keys.list_due_keys(&self.key_range, time_ms, max_count);
        self.key_range.first += due_keys.len() as u64;
        due_keys
    }
}
