//! The state as the rules see it. The ledger's own state and a trace's overlay implement it.

use attestlog_types::Account;
use attestlog_types::tables::{
    Cell, Hold, KeyFingerprint, KeyRecord, LINKS_PER_CELL, Links, Resource, TableId, TableRecord, Terms,
};

/// The probable slots of an operation's debit and credit accounts. A wrong hint costs time only.
pub(crate) type SlotHints = [u32; 2];
pub(crate) const NO_HINT: u32 = u32::MAX;

/// Reads records by slot.
pub(crate) trait CellReader {
    /// Returns a zero cell past the end of `table`.
    fn read_cell(&self, table: TableId, index: u32) -> Cell;

    #[inline(always)]
    fn read_record<T: TableRecord>(&self, slot: u32) -> T {
        T::read_from_cells(slot, |index| self.read_cell(T::TABLE, index))
    }

    /// Returns `None` if the account at `account_slot` has the default terms.
    #[inline(always)]
    fn find_terms_slot(&self, account_slot: u32) -> Option<u32> {
        let links: Links = self.read_record(account_slot / LINKS_PER_CELL as u32);
        links[account_slot as usize % LINKS_PER_CELL].checked_sub(1)
    }

    #[inline(always)]
    fn read_terms(&self, account_slot: u32) -> Terms {
        self.find_terms_slot(account_slot).map_or_else(Terms::default, |slot| self.read_record(slot))
    }
}

pub(crate) trait StateStore: CellReader {
    fn find_slot(&self, id: u64) -> Option<u32>;
    fn get_account_count(&self) -> usize;
    fn get_account(&self, slot: u32) -> Account;
    /// Returns the record for writing, after saving what the block needs to undo the write.
    fn edit_account(&mut self, slot: u32) -> &mut Account;
    fn push_account(&mut self, account: Account);
    fn pop_account(&mut self);

    /// Returns whether any account may have other than the default terms.
    fn has_terms(&self) -> bool;
    /// Writes a cell of a side table, and returns its previous content.
    fn replace_cell(&mut self, table: TableId, index: u32, cell: Cell) -> Cell;
    /// Adds `count` to one counter of the `Usage` at `slot`. It is `replace_cell` without the copies.
    fn add_usage(&mut self, slot: u32, resource: Resource, count: i64);
    /// Returns the lowest slot of `Holds` or `Terms` whose record is all zero.
    fn find_free_slot(&mut self, table: TableId) -> u32;
    /// Returns the slots that may have the hold `id`.
    fn find_hold_candidates(&self, id: &[u8; 16]) -> impl Iterator<Item = u32>;
    /// Returns the slots of the first `max_count` holds whose deadline is at most `time_ms`, in the order of expiry.
    fn list_due_holds(&self, time_ms: u64, max_count: usize) -> Vec<u32>;

    /// Returns the key in the queue with `fingerprint` whose deadline is after `time_ms`.
    fn find_key(&self, fingerprint: &KeyFingerprint, time_ms: u64) -> Option<KeyRecord>;
    fn push_key(&mut self, key: KeyRecord);
    /// Removes up to `max_count` keys from the front of the queue, while their deadline is at most `time_ms`. It
    /// precedes every `push_key` of its block.
    fn take_due_keys(&mut self, time_ms: u64, max_count: usize) -> Vec<KeyRecord>;

    /// Returns the slot and record of account `id`, trying the slot `hint` first.
    #[inline(always)]
    fn find_account(&self, id: u64, hint: u32) -> Option<(u32, Account)> {
        let is_hint_correct = (hint as usize) < self.get_account_count() && self.get_account(hint).id == id;
        let slot = if is_hint_correct { hint } else { self.find_slot(id)? };
        Some((slot, self.get_account(slot)))
    }

    fn find_hold(&self, id: &[u8; 16]) -> Option<(u32, Hold)> {
        self.find_hold_candidates(id)
            .map(|slot| (slot, self.read_record::<Hold>(slot)))
            .find(|(_, hold)| hold.id == *id)
    }
}
