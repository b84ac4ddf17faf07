//! Starts the memory loads of many operations before the rules need them, so that their cache misses overlap.
//! Nothing here affects a result.

use attestlog_types::tables::{Hold, LINKS_PER_CELL, TableId};
use attestlog_types::{Operation, OperationKind};

use crate::memory::{prefetch, prefetch_all};
use crate::rules::get_key_fingerprint;
use crate::state::State;
use crate::store::{CellReader, SlotHints, StateStore};

/// How many operations the first step of `Prefetcher` is ahead of the second.
const STEP_DISTANCE: usize = 64;

fn is_release(operation: &Operation) -> bool {
    matches!(operation.kind, OperationKind::Capture | OperationKind::Void | OperationKind::ExpireHold)
}

/// Runs ahead of the rules in two steps, because the second needs what the first has loaded.
#[derive(Default)]
pub(crate) struct Prefetcher {
    /// How many operations have passed each step.
    counts: [usize; 2],
}

impl Prefetcher {
    /// Call it before the rules run up to the index `end`.
    pub fn advance_to(
        &mut self,
        end: usize,
        state: &State,
        operations: &[Operation],
        hints: &mut [SlotHints],
    ) {
        let [first, second] = [0, 1].map(|step| {
            let count = operations.len().min(end + (1 - step) * STEP_DISTANCE);
            std::mem::replace(&mut self.counts[step], count)..count
        });
        state.find_release_hints(&operations[first.clone()], &mut hints[first.clone()]);
        state.prefetch_records(&operations[first.clone()], &hints[first]);
        state.prefetch_keys_and_terms(&operations[second.clone()], &hints[second]);
    }
}

impl State {
    /// Gives each operation that releases a hold the hints of that hold's accounts.
    fn find_release_hints(&self, operations: &[Operation], hints: &mut [SlotHints]) {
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
                *tags = [hold.debit, hold.credit].map(|id| index.compute_tag(id));
                tags.iter().for_each(|tag| index.prefetch_tag(*tag));
            }
        }
        for (_, tags) in operations.iter().zip(hints).filter(|it| is_release(it.0)) {
            *tags = tags.map(|tag| index.guess_slot(tag));
        }
    }

    /// Starts loading the records at `hints`, their links, and the filter's cells for the keys of `operations`.
    fn prefetch_records(&self, operations: &[Operation], hints: &[SlotHints]) {
        if self.key_range.end > 0 {
            self.keys.prefetch_filter(operations.iter().filter_map(get_key_fingerprint));
        }
        let slots = hints.as_flattened().iter().map(|hint| *hint as usize);
        prefetch_all(&self.tables.accounts.cells, slots.clone());
        if self.has_terms() {
            prefetch_all(self.tables.get_cells(TableId::Links), slots.map(|slot| slot / LINKS_PER_CELL));
        }
    }

    /// Starts loading the keys of `operations` and the terms at `hints`. Call it a while after `prefetch_records`.
    fn prefetch_keys_and_terms(&self, operations: &[Operation], hints: &[SlotHints]) {
        if let Some(table) = self.tables.get_table(TableId::Terms) {
            let slots = hints.as_flattened().iter().filter_map(|hint| self.find_terms_slot(*hint));
            slots.for_each(|slot| prefetch(&table.cells, slot as usize, 1));
            let holds = operations.iter().filter(|operation| operation.kind == OperationKind::Hold);
            holds.for_each(|hold| self.side_index.prefetch_hold(hold.id.as_bytes()));
        }
        if self.key_range.end > 0 {
            operations
                .iter()
                .filter_map(get_key_fingerprint)
                .for_each(|key| self.keys.prefetch_key(&key, &self.key_range));
        }
    }
}
