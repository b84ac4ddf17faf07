//! Starts the memory loads of many operations before the rules need them, so that their cache misses overlap.
//! Nothing here affects a result.

use attestlog_types::tables::{Hold, LINKS_PER_CELL, TableId};
use attestlog_types::{Operation, OperationKind};
use rayon::ThreadPool;

use crate::concurrency::share_tasks;
use crate::memory::prefetch;
use crate::rules::get_key_fingerprint;
use crate::state::State;
use crate::store::{CellReader, NO_HINT, SlotHints, StateStore};

/// Operations whose misses in the index overlap.
const LOOKUP_BATCH_SIZE: usize = 64;
const LOOKUP_TASK_SIZE: usize = 512;
/// Smaller blocks use one thread, because waking others costs more than they save.
const MIN_PARALLEL_LOOKUP_COUNT: usize = 8192;

fn is_release(operation: &Operation) -> bool {
    matches!(operation.kind, OperationKind::Capture | OperationKind::Void | OperationKind::ExpireHold)
}

impl State {
    /// Sets `hints[i]` to the first candidate slots of `operations[i]`. It only reads, so threads can share it.
    pub fn find_hints(&self, operations: &[Operation], hints: &mut [SlotHints], pool: Option<&ThreadPool>) {
        let Some(pool) = pool.filter(|_| operations.len() >= MIN_PARALLEL_LOOKUP_COUNT) else {
            let batches = operations.chunks(LOOKUP_BATCH_SIZE).zip(hints.chunks_mut(LOOKUP_BATCH_SIZE));
            return batches.for_each(|(operations, hints)| self.find_batch_hints(operations, hints));
        };
        let tasks = operations.chunks(LOOKUP_TASK_SIZE).zip(hints.chunks_mut(LOOKUP_TASK_SIZE)).collect();
        share_tasks(pool, tasks, |(operations, hints)| self.find_hints(operations, hints, None));
    }

    fn find_batch_hints(&self, operations: &[Operation], hints: &mut [SlotHints]) {
        let index = &self.account_index;
        for (operation, tags) in operations.iter().zip(&mut *hints) {
            *tags = [index.compute_tag(operation.debit), index.compute_tag(operation.credit)];
            tags.iter().for_each(|&tag| index.prefetch_tag(tag));
        }
        if self.tables.get_table(TableId::Holds).is_some() {
            self.replace_release_tags(operations, hints);
        }
        for hint in hints.as_flattened_mut() {
            *hint = index.find_candidates(*hint).next().unwrap_or(NO_HINT);
        }
    }

    /// Gives each operation that releases a hold the tags of that hold's accounts.
    fn replace_release_tags(&self, operations: &[Operation], tags: &mut [SlotHints]) {
        let hold_ids =
            operations.iter().filter(|operation| is_release(operation)).map(|release| &release.argument);
        let find_slot = |id| self.side_index.find_hold_candidates(id).next();
        hold_ids.clone().for_each(|id| self.side_index.prefetch_hold(id));
        for slot in hold_ids.filter_map(find_slot) {
            prefetch(self.tables.get_cells(TableId::Holds), 2 * slot as usize, 2);
        }
        for (release, tags) in operations.iter().zip(tags).filter(|(operation, _)| is_release(operation)) {
            if let Some(hold) = find_slot(&release.argument).map(|slot| self.read_record::<Hold>(slot)) {
                *tags = [hold.debit, hold.credit].map(|id| self.account_index.compute_tag(id));
                tags.iter().for_each(|&tag| self.account_index.prefetch_tag(tag));
            }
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
