//! The second stage: runs the rules on the cells in place, and copies what the hashes need.

use std::sync::Arc;

use attestlog_types::tables::Cell;
use attestlog_types::{BlockBody, IndexedEffect, ResultCode};

use super::{BlockTicket, PreparedBlock};
use crate::prefetch::Prefetcher;
use crate::registry::Registry;
use crate::rules::{BlockContext, Interpreter, iter_batches, list_expiries};
use crate::state::{Extent, State, UnsealedBlock};
use crate::store::NO_HINT;
use crate::table::ChangedLeaves;
use crate::undo::{ByTable, OldCells};
use crate::{ExecutionError, ExecutionPath, Ledger, ReadError, Stage};

/// Operations whose cache misses overlap.
const BATCH_SIZE: usize = 64;

/// A block whose writes are in the cells. Pass it to `Ledger::seal_block` or `Ledger::seal_body`.
#[must_use]
pub struct AppliedBlock {
    pub(super) ticket: BlockTicket,
    pub(super) path: ExecutionPath,
    pub(super) context: BlockContext,
    /// Its ancestry is outdated.
    pub(super) registry: Registry,
    pub(super) results: Vec<ResultCode>,
    pub(super) effects: Vec<IndexedEffect>,
    pub(super) extent: Extent,
    pub(super) old_cells: Arc<OldCells>,
    pub(super) leaves: ByTable<ChangedLeaves>,
    pub(super) added_keys: Vec<Cell>,
}

impl AppliedBlock {
    pub fn get_height(&self) -> u64 {
        self.ticket.height
    }
}

impl Ledger {
    /// Checks the expiries of `body`, which is that of `prepared`, and applies it.
    pub fn apply_block(
        &self,
        prepared: PreparedBlock,
        body: &BlockBody,
    ) -> Result<AppliedBlock, ExecutionError> {
        let path = prepared.path;
        self.apply_body(prepared, body, |state| state.take_sorted_writes(path))
    }

    pub(crate) fn apply_body(
        &self,
        prepared: PreparedBlock,
        body: &BlockBody,
        take_writes: impl FnOnce(&mut State) -> (OldCells, ByTable<ChangedLeaves>),
    ) -> Result<AppliedBlock, ExecutionError> {
        let PreparedBlock {
            ticket,
            path,
            context,
            expiry_clock,
            registry,
            authorities,
            lookups,
            mut results,
        } = prepared;
        let mut hints = lookups.finish_parts(&self.account_index);
        hints.resize(results.len(), [NO_HINT; 2]);
        let (state, height) = (&mut *self.state.write(), ticket.height);
        let sealed_height = self.get_tip().height;
        state.unsealed_blocks.retain(|block| block.height > sealed_height);
        if ticket.branch != self.branch || height != sealed_height + state.unsealed_blocks.len() as u64 + 1 {
            return Err(ExecutionError::Discarded { height });
        }
        let expiries = list_expiries(state, &expiry_clock);
        if expiries != body.get_expiries() {
            let (declared_count, computed_count) = (body.get_expiries().len(), expiries.len());
            return Err(ExecutionError::ExpiryMismatch { height, declared_count, computed_count });
        }
        state.keys.trim_tail();
        let (parent_extent, operations) = (state.get_extent(), body.get_operations());
        let mut interpreter =
            Interpreter::begin_block(state, registry, context, (&self.genesis, body), &self.config, path);
        let mut prefetcher = Prefetcher::default();
        for batch in iter_batches(operations, 0..operations.len(), BATCH_SIZE) {
            if path == ExecutionPath::Tuned {
                prefetcher.advance_to(batch.end, interpreter.store, operations, &mut hints);
            }
            interpreter.apply_operations(operations, batch, &authorities, |index| hints[index], &mut results);
        }
        let Interpreter { registry, effects, .. } = interpreter;
        for (id, table) in state.tables.iter_mut().skip(1) {
            table.trim_zero_cells(parent_extent.cell_counts[id as usize]);
        }
        self.config.report_stage(Stage::Apply);

        let (old_cells, leaves) = take_writes(state);
        let (old_cells, added_keys) =
            (Arc::new(old_cells), state.keys.copy_keys_from(parent_extent.keys.end));
        state.unsealed_blocks.push(UnsealedBlock { height, old_cells: old_cells.clone(), parent_extent });
        self.config.report_stage(Stage::WriteSet);
        state.check_keys_intact(height - 1)?;
        self.check_ids_intact()?;
        let extent = state.get_extent();
        Ok(AppliedBlock {
            ticket,
            path,
            context,
            registry,
            results,
            effects,
            extent,
            old_cells,
            leaves,
            added_keys,
        })
    }
}

impl State {
    /// Fails once a part of the keys has been unreadable or damaged. The error names `height`.
    pub fn check_keys_intact(&self, height: u64) -> Result<(), ReadError> {
        let damage = ReadError::DamagedState { height, part: "keys", slot: 0 };
        if self.keys.is_damaged() { Err(damage) } else { Ok(()) }
    }
}
