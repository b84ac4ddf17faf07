//! Runs one block body against the tip state, in place.

use std::sync::Arc;

use attestlog_types::state::compute_state_root;
use attestlog_types::{BlockBody, Hash, Permissions, ResultCode};

use crate::delta::DeltaHasher;
use crate::rules::{Interpreter, NO_HINT, SlotHints, find_group_end};
use crate::undo::BlockUndo;
use crate::{ExecutionError, ExecutionPath, Ledger, SignerTable, Stage};

/// Operations whose cache misses overlap. A batch is extended to the end of its last linked group.
const BATCH_SIZE: usize = 64;

/// Buffers that are reused from block to block.
#[derive(Default)]
pub(crate) struct Scratch {
    /// The results of the latest `apply_body`.
    pub results: Vec<ResultCode>,
    permissions: Vec<Permissions>,
    hints: Vec<SlotHints>,
    delta_bytes: Vec<u8>,
}

/// The hashes of an applied body, and the means to revert it.
pub(crate) struct Commitment {
    pub delta_hash: Hash,
    pub state_root: Hash,
    pub undo: BlockUndo,
}

impl Ledger {
    /// Applies `body` to the records and the id window, and returns the resulting signers. An error changes nothing.
    pub(crate) fn apply_body(
        &mut self,
        body: &BlockBody,
        timestamp_us: u64,
        path: ExecutionPath,
    ) -> Result<Arc<SignerTable>, ExecutionError> {
        self.config.report_stage(Stage::Prepare);
        let parent = self.history.get_tip();
        let Scratch { results, permissions, hints, .. } = &mut self.scratch;
        parent.signers.list_permissions(body, permissions)?;
        results.clear();
        let operations = body.get_operations();
        let admitted_times = self.genesis.get_admitted_id_times(timestamp_us);
        hints.clear();
        hints.resize(operations.len(), [NO_HINT; 2]);
        if path == ExecutionPath::Tuned {
            self.accounts.find_hints(operations, hints, self.config.get_pool());
        }
        let mut interpreter =
            Interpreter::new(&mut self.accounts, parent.signers.clone(), &self.config, path);
        while results.len() < operations.len() {
            let start = results.len();
            let end = find_group_end(operations, operations.len().min(start + BATCH_SIZE) - 1);
            let batch = &operations[start..end];
            if path == ExecutionPath::Tuned {
                interpreter.accounts.prefetch_records(&hints[start..end]);
            }
            let position = parent.header.get_end_position() + start as u64;
            self.ids.admit_ids(batch, position, &admitted_times, path, results);
            interpreter.apply_operations(
                batch,
                &permissions[start..],
                |index| hints[start + index],
                &mut results[start..],
            );
        }
        self.config.report_stage(Stage::Apply);
        Ok(interpreter.signers)
    }

    /// Reverts `apply_body`.
    pub(crate) fn revert_body(&mut self) {
        let parent = self.history.get_tip();
        self.accounts.revert_writes(parent.account_count);
        self.ids.truncate(parent.header.get_end_position());
    }

    /// Hashes the write set of `apply_body` and updates the tree.
    pub(crate) fn commit_body(&mut self, signers: &SignerTable, path: ExecutionPath) -> Commitment {
        let mut undo = self.history.allocate_undo();
        undo.records.clear();
        let mut delta = DeltaHasher::new(&mut self.scratch.delta_bytes, path);
        self.accounts.drain_sorted_writes(path, |slot, old, new| {
            undo.records.push(slot, *old);
            delta.add_account(slot, new);
        });
        let delta_hash = delta.finish(&self.history.get_tip().signers, signers);
        self.config.report_stage(Stage::WriteSet);

        self.tree.update(&self.accounts.records, &mut undo, &self.config, path);
        let state_root = self.compute_state_root(signers);
        self.config.report_stage(Stage::Tree);
        Commitment { delta_hash, state_root, undo }
    }

    /// Reverts the records and the tree to the tip of the history.
    pub(crate) fn apply_undo(&mut self, undo: BlockUndo) {
        let account_count = self.history.get_tip().account_count;
        self.accounts.restore_records(&undo.records, account_count);
        self.tree.restore_nodes(&undo, account_count);
        self.history.recycle_undo(undo);
    }

    pub(crate) fn compute_state_root(&self, signers: &SignerTable) -> Hash {
        compute_state_root(self.accounts.records.len() as u64, &self.tree.get_root(), &signers.get_hash())
    }
}
