//! Looks up the accounts of a block, between its preparation and its application.
//!
//! The pool starts on the lookups at once. The applying thread does those that are left, so it never waits for a busy pool.

use std::sync::Arc;

use attestlog_types::Operation;
use parking_lot::{Mutex, RwLock};

use crate::Ledger;
use crate::account_index::AccountIndex;
use crate::store::SlotHints;

/// A part of this many operations repays waking a thread.
pub(super) const PART_SIZE: usize = 4096;
/// The cache misses of this many operations overlap. The index is unlocked after them, for the opening of accounts.
const BATCH_SIZE: usize = 128;

struct Part {
    /// The tags of the accounts, and then their probable slots.
    values: Vec<SlotHints>,
    has_slots: bool,
}

impl Part {
    fn find_slots(&mut self, index: &RwLock<AccountIndex>) {
        if std::mem::replace(&mut self.has_slots, true) {
            return;
        }
        for batch in self.values.chunks_mut(BATCH_SIZE) {
            let (index, values) = (index.read(), batch.as_flattened_mut());
            index.prefetch_tags(values);
            values.iter_mut().for_each(|value| *value = index.guess_slot(*value));
        }
    }
}

#[derive(Default)]
pub(super) struct AccountLookups(Vec<Arc<Mutex<Part>>>);

impl AccountLookups {
    /// Appends the next `operations` of the block.
    pub fn start_part(&mut self, operations: &[Operation], ledger: &Ledger) {
        let hasher = ledger.account_index.read().get_hasher();
        let compute_tags =
            |it: &Operation| [it.debit, it.credit].map(|id| AccountIndex::hash_id(&hasher, id));
        let values = operations.iter().map(compute_tags).collect();
        let part = Arc::new(Mutex::new(Part { values, has_slots: false }));
        if let Some(pool) = ledger.config.get_pool().filter(|_| operations.len() >= PART_SIZE) {
            let (part, index) = (part.clone(), ledger.account_index.clone());
            pool.spawn(move || part.try_lock().into_iter().for_each(|mut part| part.find_slots(&index)));
        }
        self.0.push(part);
    }

    /// Returns the hints of all parts.
    pub fn finish_parts(self, index: &RwLock<AccountIndex>) -> Vec<SlotHints> {
        // The pool begins with the first parts.
        self.0.iter().rev().filter_map(|part| part.try_lock()).for_each(|mut part| part.find_slots(index));
        let mut hints = Vec::new();
        for part in self.0 {
            let mut part = part.lock();
            part.find_slots(index);
            hints.append(&mut part.values);
        }
        hints
    }
}
