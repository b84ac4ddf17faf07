//! Executes a block on a private overlay of its parent's state, to locate a divergence.

use std::collections::BTreeSet;

use attestlog_types::manifest::{TableRoot, TableRoots};
use attestlog_types::state::compute_state_root;
use attestlog_types::tables::TableId;
use attestlog_types::{Block, Domain, Hash, IndexedEffect, Operation, ResultCode};
use zerocopy::IntoBytes;

use crate::delta::DeltaHasher;
use crate::overlay::Overlay;
use crate::rules::{BlockContext, ExpiryClock, Interpreter, find_group_end, list_expiries};
use crate::store::{CellReader, NO_HINT, StateStore};
use crate::view::StateView;
use crate::{AdmittedTimes, ExecutionError, ExecutionPath, Ledger, ReadError};

const TRACE_DOMAIN: Domain = Domain::new("attestlog/1/trace");

/// What this ledger computes for a block, whatever its header says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExecutionTrace {
    pub results: Vec<ResultCode>,
    pub effects: Vec<IndexedEffect>,
    /// For each entry, a digest of its result and of its accounts' records at the end of its linked group.
    pub entry_digests: Vec<u64>,
    pub delta_hash: Hash,
    pub state_root: Hash,
}

impl ExecutionTrace {
    /// Returns whether the results, the effects and both hashes equal those of `block`.
    pub fn matches_block(&self, block: &Block) -> bool {
        let header = block.get_header();
        self.results == block.get_results()
            && self.effects == block.get_effects()
            && self.delta_hash == header.delta_hash
            && self.state_root == header.state_root
    }

    /// Returns one hash of the results, the effects, `delta_hash` and `state_root`.
    pub fn compute_digest(&self) -> Hash {
        TRACE_DOMAIN.hash_value(&(self.delta_hash, self.state_root, self.results.as_bytes(), &self.effects))
    }
}

impl Ledger {
    /// Executes `block` without changing the ledger. Its parent may be below the tip or the final
    /// height; see `PROVABLE_FINAL_HEIGHTS`.
    ///
    /// A trace uses no prefetch, threads or vector hashing. `path` only selects which injected faults apply.
    pub fn trace_block(&self, block: &Block, path: ExecutionPath) -> Result<ExecutionTrace, ExecutionError> {
        let view = self.open_parent_view(block)?;
        let (parent, header, body) = (view.get_version(), block.get_header(), block.get_body());
        let mut authorities = Vec::new();
        parent.registry.signers.list_authorities(body, &mut authorities)?;
        let context = BlockContext::new(parent, header.version, header.timestamp_us);
        let (operations, mut results) =
            (body.get_operations(), self.classify_ids(block, context.protocol_version));
        let mut overlay =
            Overlay::new(&view).map_err(|_| ReadError::HeightNotRetained { height: parent.header.height })?;
        let clock = ExpiryClock {
            parent_hash: parent.hash,
            parent_timestamp_us: parent.header.timestamp_us,
            timestamp_us: header.timestamp_us,
        };
        let due_expiries = list_expiries(&overlay, &clock);
        let mut interpreter = Interpreter::begin_block(
            &mut overlay,
            parent.registry.clone(),
            context,
            (&self.genesis, body),
            &self.config,
            path,
        );
        let mut entry_digests = Vec::with_capacity(operations.len());
        while entry_digests.len() < operations.len() {
            let range = entry_digests.len()..find_group_end(operations, entry_digests.len());
            interpreter.apply_operations(
                operations,
                range.clone(),
                &authorities,
                |_| [NO_HINT; 2],
                &mut results,
            );
            entry_digests.extend(
                range.map(|index| digest_entry(interpreter.store, &operations[index], results[index])),
            );
        }
        let Interpreter { registry, effects, .. } = interpreter;

        let mut delta = DeltaHasher::new(ExecutionPath::Plain);
        overlay
            .iter_changes(TableId::Accounts)
            .for_each(|(slot, cell)| delta.add_account(slot, cell.as_bytes()));
        let roots = TableRoots {
            side_tables: TableId::SIDE.map(|table| overlay.compute_root(table)),
            keys_hash: overlay.compute_keys_hash(),
            membership_hash: registry.get_membership_hash(),
        };
        let mut delta_hash = delta.finish(parent, &registry.signers, &roots);
        if due_expiries != body.get_expiries() {
            // The block must not match, and ledgers that expect the same expiries must agree.
            let due_ids: Vec<_> = due_expiries.iter().map(|expiry| expiry.id).collect();
            delta_hash = TRACE_DOMAIN.hash_value(&(delta_hash, due_ids));
        }
        let TableRoot { cell_count, root } = overlay.compute_root(TableId::Accounts);
        let state_root =
            compute_state_root(cell_count, &root, &registry.signers.get_hash(), &roots.compute_hash());
        view.state.check_keys_intact(parent.header.height)?;
        Ok(ExecutionTrace { results, effects, entry_digests, delta_hash, state_root })
    }

    fn open_parent_view(&self, block: &Block) -> Result<StateView<'_>, ExecutionError> {
        let header = block.get_header();
        let view =
            self.open_view(header.height.checked_sub(1).ok_or(ReadError::HeightNotRetained { height: 0 })?)?;
        view.check_provable()?;
        let parent = view.get_version();
        if parent.hash != header.parent_hash {
            return Err(ExecutionError::UnknownParent {
                hash: header.parent_hash,
                final_height: view.history.get_final_height(),
            });
        }
        header.check_parent(&parent.header, &parent.hash)?;
        Ok(view)
    }

    /// Returns what `IdWindow::admit_groups` would, if the block's parent were the tip.
    fn classify_ids(&self, block: &Block, protocol_version: u16) -> Vec<ResultCode> {
        let header = block.get_header();
        let admitted_times = AdmittedTimes::new(&self.genesis, protocol_version, header.timestamp_us);
        let mut block_ids = BTreeSet::new();
        let classify = |id| {
            let Some(id) = id else { return ResultCode::OutOfWindow };
            let is_logged = self.find_id(id).is_some_and(|position| position < header.first_position);
            if is_logged || !block_ids.insert(id) { ResultCode::Duplicate } else { ResultCode::Committed }
        };
        admitted_times.iter_admitted_ids(block.get_body().get_operations()).map(classify).collect()
    }
}

fn digest_entry(overlay: &Overlay, operation: &Operation, result: ResultCode) -> u64 {
    let read_account = |id| {
        overlay.find_account(id, NO_HINT).map(|(slot, account)| (slot, account, overlay.read_terms(slot)))
    };
    let accounts: Vec<_> = operation.iter_accounts().map(read_account).collect();
    let digest = TRACE_DOMAIN.hash_value(&(result, accounts));
    u64::from_le_bytes(*digest.0.first_chunk().expect("a hash has 32 bytes"))
}
