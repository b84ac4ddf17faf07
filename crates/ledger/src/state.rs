//! The state at the tip: the tables, the key queue, and the indexes that follow from them.

use attestlog_types::Account;
use attestlog_types::manifest::KeyRange;
use attestlog_types::tables::{Cell, KeyFingerprint, KeyRecord, Resource, TableId, Usage};

use crate::account_index::AccountIndex;
use crate::history::Version;
use crate::keyed_hash::KeyedHasher;
use crate::keys::KeyQueue;
use crate::side_index::{ExpiryKey, SideIndex};
use crate::store::{CellReader, StateStore};
use crate::table::Tables;
use crate::undo::OldValues;
use crate::{LedgerConfig, StateError, run_concurrently};

pub(crate) struct State {
    pub tables: Tables,
    pub account_index: AccountIndex,
    pub side_index: SideIndex,
    pub keys: KeyQueue,
    pub key_range: KeyRange,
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
        Ok(Self { side_index: side_index?, tables, account_index, keys, key_range })
    }

    #[inline(always)]
    pub fn get_accounts(&self) -> &[Account] {
        zerocopy::transmute_ref!(&self.tables.accounts.cells[..])
    }

    /// Ends the block without sorting, and returns the old content of every written cell, by table.
    pub fn take_writes(&mut self) -> [OldValues<Cell>; TableId::COUNT] {
        let mut writes: [OldValues<Cell>; TableId::COUNT] = Default::default();
        self.tables.iter_mut().for_each(|(id, table)| writes[id as usize] = table.take_writes());
        writes
    }

    /// Takes everything but the trees back to `parent`. `old_cells` has the cells that its child overwrote, by table.
    pub fn restore_cells(&mut self, old_cells: [&OldValues<Cell>; TableId::COUNT], parent: &Version) {
        while self.get_account_count() > parent.get_cell_count(TableId::Accounts) {
            self.pop_account();
        }
        for (id, table) in self.tables.iter_mut() {
            for (index, old) in old_cells[id as usize].iter() {
                if let Some(cell) = table.cells.get_mut(index as usize) {
                    self.side_index.update_cell(id, index, std::mem::replace(cell, *old), *old);
                }
            }
            table.cells.truncate_zeros(parent.get_cell_count(id));
        }
        self.key_range = parent.keys.range;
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
        self.account_index.find_candidates(self.account_index.compute_tag(id)).find(has_id)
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
        self.account_index.insert(account.id, slot);
        *self.tables.accounts.open_cell(slot) = account.into();
    }

    fn pop_account(&mut self) {
        let slot = self.get_account_count() - 1;
        self.account_index.remove(self.get_account(slot as u32).id, slot as u32);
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

    fn find_key(&self, fingerprint: &KeyFingerprint, time_ms: u64) -> Option<KeyRecord> {
        self.keys.find_key(fingerprint, &self.key_range, time_ms)
    }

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
