//! The writes of one block over a read-only state. It is plain and slow, and serves only traces.

use std::collections::BTreeMap;
use std::io;

use attestlog_types::manifest::{KeyRange, TableRoot};
use attestlog_types::state::{NODE_ARITY, get_tree_depth};
use attestlog_types::tables::{Cell, KeyFingerprint, KeyRecord, Resource, TableId, Usage};
use attestlog_types::terms_proof::TreeReader;
use attestlog_types::{Account, Domain, Hash};
use zerocopy::IntoBytes;

use crate::keyed_hash::KeyedHasher;
use crate::side_index::{ExpiryKey, SideIndex};
use crate::store::{CellReader, StateStore};
use crate::table::list_added_leaves;
use crate::view::StateView;

pub(crate) struct Overlay<'a> {
    view: &'a StateView<'a>,
    /// By table, the cells that may differ from the tip's. The tip's indexes are right for all others.
    cells: [BTreeMap<u32, Cell>; TableId::COUNT],
    /// Covers `cells`.
    side_index: SideIndex,
    /// By table, a slot below which every free slot of the tip is in `cells`.
    free_slot_cursors: [u32; TableId::COUNT],
    opened_slots: BTreeMap<u64, u32>,
    account_count: usize,
    /// Excludes `added_keys`.
    key_range: KeyRange,
    added_keys: Vec<KeyRecord>,
    added_key_indexes: BTreeMap<KeyFingerprint, usize>,
}

impl<'a> Overlay<'a> {
    pub fn new(view: &'a StateView<'a>) -> io::Result<Self> {
        let version = view.get_version();
        let mut overlay = Self {
            view,
            cells: Default::default(),
            side_index: SideIndex::new_partial(KeyedHasher::new(view.ledger.config.hash_seed))?,
            free_slot_cursors: Default::default(),
            opened_slots: BTreeMap::new(),
            account_count: version.account_count,
            key_range: version.keys.range,
            added_keys: Vec::new(),
            added_key_indexes: BTreeMap::new(),
        };
        for table in [TableId::Terms, TableId::Holds] {
            for (index, cell) in view.iter_old_cells(table).flat_map(|old_cells| old_cells.iter()) {
                overlay.replace_cell(table, index, *cell);
            }
        }
        Ok(overlay)
    }

    /// Returns the cells that differ from the view's, in ascending order.
    pub fn iter_changes(&self, table: TableId) -> impl Iterator<Item = (u32, Cell)> {
        let cells = self.cells[table as usize].iter().map(|(index, cell)| (*index, *cell));
        cells.filter(move |(index, cell)| *cell != self.view.read_cell(table, *index))
    }

    pub fn compute_root(&self, table: TableId) -> TableRoot {
        let parent_count = self.view.get_version().get_cell_count(table);
        let cell_count =
            self.iter_changes(table).map(|(index, _)| index as usize + 1).fold(parent_count, usize::max);
        let added_cells = list_added_leaves(parent_count, cell_count).map(|index| (index, Cell::ZERO));
        let cells = added_cells.chain(self.iter_changes(table)).map(|(index, cell)| (index as usize, cell));
        let mut nodes = hash_parents(&Domain::STATE_LEAF, cells, |index| self.view.read_leaf(table, index));
        let depth = get_tree_depth(cell_count as u64);
        for level in 0..depth {
            let read_children = |index| self.view.read_children(table, level, index);
            nodes = hash_parents::<_, NODE_ARITY>(&Domain::STATE_NODE, nodes.into_iter(), read_children);
        }
        let root =
            nodes.first().map_or_else(|| self.view.read_nodes::<1>(table, depth, 0)[0], |(_, root)| *root);
        TableRoot { cell_count: cell_count as u64, root }
    }

    pub fn compute_keys_hash(&self) -> Hash {
        let range = KeyRange { end: self.key_range.end + self.added_keys.len() as u64, ..self.key_range };
        self.view.state.keys.compute_overlay_hash(&range, &self.added_keys)
    }

    fn is_overlaid(&self, table: TableId, index: u32) -> bool {
        self.cells[table as usize].contains_key(&index)
    }
}

/// Returns the index and hash of every parent of the `changed_children`. A later child replaces an earlier one.
fn hash_parents<T: IntoBytes + zerocopy::Immutable, const ARITY: usize>(
    domain: &Domain,
    changed_children: impl Iterator<Item = (usize, T)>,
    read_children: impl Fn(usize) -> [T; ARITY],
) -> Vec<(usize, Hash)> {
    let mut parents = BTreeMap::new();
    for (index, child) in changed_children {
        parents.entry(index / ARITY).or_insert_with(|| read_children(index / ARITY))[index % ARITY] = child;
    }
    parents.into_iter().map(|(index, children)| (index, domain.hash_bytes(children.as_bytes()))).collect()
}

impl CellReader for Overlay<'_> {
    fn read_cell(&self, table: TableId, index: u32) -> Cell {
        self.cells[table as usize].get(&index).copied().unwrap_or_else(|| self.view.read_cell(table, index))
    }
}

impl StateStore for Overlay<'_> {
    fn find_slot(&self, id: u64) -> Option<u32> {
        let mut slots = self.view.find_candidates(id);
        slots.find(|&slot| self.get_account(slot).id == id).or_else(|| self.opened_slots.get(&id).copied())
    }

    fn get_account_count(&self) -> usize {
        self.account_count
    }

    fn get_account(&self, slot: u32) -> Account {
        zerocopy::transmute!(self.read_cell(TableId::Accounts, slot))
    }

    fn edit_account(&mut self, slot: u32) -> &mut Account {
        let cell = self.cells[TableId::Accounts as usize].entry(slot);
        zerocopy::transmute_mut!(cell.or_insert_with(|| self.view.read_cell(TableId::Accounts, slot)))
    }

    fn push_account(&mut self, account: Account) {
        self.opened_slots.insert(account.id, self.account_count as u32);
        *self.edit_account(self.account_count as u32) = account;
        self.account_count += 1;
    }

    fn pop_account(&mut self) {
        self.account_count -= 1;
        let account = std::mem::take(self.edit_account(self.account_count as u32));
        self.opened_slots.remove(&account.id);
    }

    fn has_terms(&self) -> bool {
        true
    }

    fn replace_cell(&mut self, table: TableId, index: u32, cell: Cell) -> Cell {
        let old = self.cells[table as usize].insert(index, cell);
        self.side_index.update_cell(table, index, old.unwrap_or_default(), cell);
        old.unwrap_or_else(|| self.view.read_cell(table, index))
    }

    fn add_usage(&mut self, slot: u32, resource: Resource, count: i64) {
        let mut cell = self.read_cell(TableId::Usage, slot);
        Usage::add_to_cell(&mut cell, resource, count);
        self.replace_cell(TableId::Usage, slot, cell);
    }

    fn find_free_slot(&mut self, table: TableId) -> u32 {
        let mut tip_slots = self
            .view
            .state
            .side_index
            .get_free_slots(table)
            .iter_from(self.free_slot_cursors[table as usize]);
        let tip_slot =
            tip_slots.find(|slot| !self.is_overlaid(table, slot * table.get_record_cell_count() as u32));
        let tip_slot = tip_slot.expect("a table has fewer than 2^32 slots");
        self.free_slot_cursors[table as usize] = tip_slot;
        self.side_index.get_free_slots(table).iter_from(0).take(1).fold(tip_slot, u32::min)
    }

    fn find_hold_candidates(&self, id: &[u8; 16]) -> impl Iterator<Item = u32> {
        self.side_index.find_hold_candidates(id).chain(self.view.state.side_index.find_hold_candidates(id))
    }

    fn list_due_holds(&self, time_ms: u64, max_count: usize) -> Vec<u32> {
        let tip_holds = self.view.state.side_index.iter_due_holds(time_ms);
        let tip_holds =
            tip_holds.filter(|key| !self.is_overlaid(TableId::Holds, 2 * key.get_slot() + 1)).take(max_count);
        let mut holds: Vec<_> = tip_holds.chain(self.side_index.iter_due_holds(time_ms)).collect();
        holds.sort_unstable();
        holds.into_iter().take(max_count).map(ExpiryKey::get_slot).collect()
    }

    fn find_key(&self, fingerprint: &KeyFingerprint, time_ms: u64) -> Option<KeyRecord> {
        let added_key = self.added_key_indexes.get(fingerprint).map(|index| self.added_keys[*index]);
        added_key.or_else(|| self.view.state.keys.find_key(fingerprint, &self.key_range, time_ms))
    }

    fn push_key(&mut self, key: KeyRecord) {
        self.added_key_indexes.insert(key.fingerprint, self.added_keys.len());
        self.added_keys.push(key);
    }

    fn take_due_keys(&mut self, time_ms: u64, max_count: usize) -> Vec<KeyRecord> {
        let due_keys = self.view.state.keys.list_due_keys(&self.key_range, time_ms, max_count);
        self.key_range.first += due_keys.len() as u64;
        due_keys
    }
}
