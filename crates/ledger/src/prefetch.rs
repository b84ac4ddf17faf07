//! Starts the memory loads of many operations before the rules need them, so that their cache misses overlap.
//! Nothing here affects a result.

use attestlog_types::tables::{Hold, LINKS_PER_CELL, TableId};
use attestlog_types::{Operation, OperationKind};

use crate::account_index::AccountIndex;
use crate::memory::prefetch;
use crate::rules::get_key_fingerprint;
use crate::state::State;
use crate::store::{CellReader, NO_HINT, SlotHints, StateStore};

/// Operations whose misses in the index overlap.
const LOOKUP_BATCH_SIZE: usize = 64;

fn is_release(operation: &Operation) -> bool {
    matches!(operation.kind, OperationKind::Capture | OperationKind::Void | OperationKind::ExpireHold)
}

/// Sets `hints[i]` to the first candidate slots of `operations[i]`.
pub(crate) fn find_account_hints(index: &AccountIndex, operations: &[Operation], hints: &mut [SlotHints]) {
    for (operations, hints) in operations.chunks(LOOKUP_BATCH_SIZE).zip(hints.chunks_mut(LOOKUP_BATCH_SIZE)) {
        for (operation, tags) in operations.iter().zip(&mut *hints) {
            *tags = prefetch_accounts(index, [operation.debit, operation.credit]);
        }
        hints.iter_mut().for_each(|tags| *tags = find_first_candidates(index, *tags));
    }
}

/// Returns the tags of `ids`.
#[inline(always)]
fn prefetch_accounts(index: &AccountIndex, ids: [u64; 2]) -> [u32; 2] {
    let tags = [index.compute_tag(ids[0]), index.compute_tag(ids[1])];
    tags.iter().for_each(|&tag| index.prefetch_tag(tag));
    tags
}

#[inline(always)]
fn find_first_candidates(index: &AccountIndex, [debit, credit]: [u32; 2]) -> SlotHints {
    [
        index.find_candidates(debit).next().unwrap_or(NO_HINT),
        index.find_candidates(credit).next().unwrap_or(NO_HINT),
    ]
}

impl State {
    /// Gives each operation that releases a hold the hints of that hold's accounts.
    pub fn find_release_hints(&self, operations: &[Operation], hints: &mut [SlotHints]) {
        if self.tables.get_table(TableId::Holds).is_none() {
            return;
        }
        let hold_ids =
            operations.iter().filter(|operation| is_release(operation)).map(|release| &release.argument);
        let find_slot = |id| self.side_index.find_hold_candidates(id).next();
        hold_ids.clone().for_each(|id| self.side_index.prefetch_hold(id));
        for slot in hold_ids.filter_map(find_slot) {
            prefetch(self.tables.get_cells(TableId::Holds), 2 * slot as usize, 2);
        }
        let index = self.account_index.read();
        for (release, tags) in operations.iter().zip(&mut *hints).filter(|it| is_release(it.0)) {
            if let Some(hold) = find_slot(&release.argument).map(|slot| self.read_record::<Hold>(slot)) {
                *tags = prefetch_accounts(&index, [hold.debit, hold.credit]);
            }
        }
        for (_, tags) in operations.iter().zip(hints).filter(|it| is_release(it.0)) {
            *tags = find_first_candidates(&index, *tags);
        }
    }

    /// Starts loading the records at `hints`, their links, and the filter's cells for the keys of `operations`.
    pub fn prefetch_records(&self, operations: &[Operation], hints: &[SlotHints]) {
        if self.key_range.end > 0 {
            operations.iter().filter_map(get_key_fingerprint).for_each(|key| self.keys.prefetch_filter(&key));
        }
        let slots = hints.as_flattened().iter().map(|hint| *hint as usize);
        slots.clone().for_each(|slot| self.tables.accounts.prefetch_cell(slot));
        if self.has_terms() {
            slots.for_each(|slot| prefetch(self.tables.get_cells(TableId::Links), slot / LINKS_PER_CELL, 1));
        }
    }

    /// Starts loading the keys of `operations` and the terms at `hints`. Call it a while after `prefetch_records`.
    pub fn prefetch_keys_and_terms(&self, operations: &[Operation], hints: &[SlotHints]) {
        if let Some(table) = self.tables.get_table(TableId::Terms) {
            let slots = hints.as_flattened().iter().filter_map(|hint| self.find_terms_slot(*hint));
            slots.for_each(|slot| table.prefetch_cell(slot as usize));
            let holds = operations.iter().filter(|operation| operation.kind == OperationKind::Hold);
            holds.for_each(|hold| self.side_index.prefetch_hold(hold.id.as_bytes()));
        }
        if self.key_range.end > 0 {
            operations
                .iter()
                .filter_map(get_key_fingerprint)
                .for_each(|key| self.keys.prefetch_pages(&key, &self.key_range));
        }
    }
}
