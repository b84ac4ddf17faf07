//! Runs the core's execution requests against the ledger.

use std::sync::Arc;

use attestlog_consensus::{
    BuildParent, ExecutionOutcome, ExecutionRequest, ExecutionResult, ExecutionRoots, ExecutionTrace,
    OverdueSearch,
};
use attestlog_ledger::{
    ExecutionError, ExecutionPath, Ledger, ReadError, run_concurrently, verify_block_signatures,
};
use attestlog_types::entry_tree::compute_entries_root;
use attestlog_types::{Block, Hash, Role};
use rayon::ThreadPool;

use crate::Replica;
use crate::admission::{check_envelope, find_admission_fault};
use crate::builder::BlockRequest;
use crate::duplicate_filter::DuplicateFilter;

/// States stay readable this long after they are final, so that peers can agree on one to download and a
/// late dissent can still be traced.
const RETAINED_STATE_US: u64 = 1_000_000;
/// Undo logs of large blocks are released sooner, down to a few blocks.
const MAX_RETAINED_ENTRIES: u64 = 1 << 18;

pub struct Executor {
    pub(crate) replica: Arc<Replica>,
    pub(crate) thread_pool: Option<Arc<ThreadPool>>,
    /// Becomes `Plain` for good once the tuned path has been wrong.
    pub(crate) path: ExecutionPath,
    pub(crate) duplicate_filter: DuplicateFilter,
    /// Gives the reviews between two searches their time and their quarantine.
    pub(crate) last_search: Option<OverdueSearch>,
    last_built_hash: Option<Hash>,
}

impl Executor {
    pub fn new(replica: Arc<Replica>, thread_pool: Option<Arc<ThreadPool>>) -> Self {
        Self {
            replica,
            thread_pool,
            path: ExecutionPath::Tuned,
            duplicate_filter: DuplicateFilter::new(),
            last_search: None,
            last_built_hash: None,
        }
    }

    pub fn handle_request(&mut self, request: ExecutionRequest) -> ExecutionResult {
        match request {
            ExecutionRequest::Execute { block, check_signatures, check_admission } => {
                let outcome = match check_admission.then(|| self.find_admission_fault(&block)).flatten() {
                    Some(reason) => ExecutionOutcome::Invalid { reason },
                    None => self
                        .execute_block(&block, check_signatures)
                        .inspect_err(|error| self.record_damage(error))
                        .unwrap_or_else(classify_error),
                };
                if self.replica.role == Role::Sequencer
                    && matches!(
                        outcome,
                        ExecutionOutcome::Matched | ExecutionOutcome::MatchedOnPlainPath { .. }
                    )
                {
                    self.replica.record_executed_block(block);
                }
                ExecutionResult::Executed(outcome)
            }
            ExecutionRequest::Load { height, block_hash } => {
                let block = self.replica.chain.get_reader().read_unfinalized_block(height, block_hash);
                let block = block
                    .inspect_err(|error| tracing::warn!(%error, height, "cannot read an attested block"));
                ExecutionResult::Loaded(block.ok().flatten())
            }
            ExecutionRequest::Build {
                parent,
                timestamp_us,
                max_operations,
                quarantined_envelopes,
                required_envelopes,
                use_plain_path,
            } => {
                if use_plain_path {
                    self.path = ExecutionPath::Plain;
                }
                let parent_hash = match (parent, self.last_built_hash.take()) {
                    (BuildParent::Block(hash), _) | (BuildParent::PreviousBuild, Some(hash)) => hash,
                    (BuildParent::PreviousBuild, None) => return ExecutionResult::Built(None),
                };
                let request = BlockRequest {
                    parent_hash,
                    timestamp_us,
                    max_operations,
                    quarantined_envelopes,
                    required_envelopes,
                };
                let block = self.build_block(&request);
                self.last_built_hash = block.as_ref().map(|block| block.get_hash());
                ExecutionResult::Built(block)
            }
            ExecutionRequest::CheckEnvelope { envelope, timestamps_us } => {
                let state = check_envelope(&self.replica, &envelope, &timestamps_us);
                ExecutionResult::Checked(envelope, state)
            }
            ExecutionRequest::FindOverdueEnvelope(search) => {
                ExecutionResult::FoundOverdue(self.find_overdue_envelope(search))
            }
            ExecutionRequest::Trace { block } => {
                let ledger = self.replica.ledger.read();
                ExecutionResult::Traced(
                    ledger.as_ref().and_then(|ledger| trace_block(ledger, &block, ExecutionPath::Plain).ok()),
                )
            }
        }
    }

    /// Makes `height` irreversible and frees what no reader needs. Call it after `Replica::publish_blocks`,
    /// in order with the execution requests.
    pub fn finalize_height(&mut self, height: u64) {
        let sealed_until_us = self.replica.chain.get_reader().get_sealed_until().timestamp_us;
        let mut ledger = self.replica.ledger.write();
        let Some(ledger) = ledger.as_mut() else { return };
        ledger.finalize(height);
        ledger.release_history(find_oldest_needed_height(ledger));
        // An id is in the index of a sealed segment once every block that could hold it is sealed.
        ledger.release_ids(*self.replica.genesis.get_admitted_id_times(sealed_until_us).start());
    }

    /// Starts a repair if execution could not read the state.
    pub(crate) fn record_damage(&self, error: &ExecutionError) {
        if let ExecutionError::Unreadable(error @ ReadError::DamagedState { .. }) = error {
            self.replica.record_damage(error);
        }
    }

    /// Leaves it to the execution to report a missing parent.
    fn find_admission_fault(&self, block: &Block) -> Option<String> {
        let mut ledger = self.replica.ledger.write();
        let ledger = ledger.as_mut()?;
        ledger.rollback_to(block.get_header().parent_hash).ok()?;
        find_admission_fault(ledger, block)
    }

    fn execute_block(
        &mut self,
        block: &Block,
        check_signatures: bool,
    ) -> Result<ExecutionOutcome, ExecutionError> {
        let Replica { genesis, ledger, .. } = &*self.replica;
        let parent_hash = block.get_header().parent_hash;
        let signers = ledger.read().as_ref().map(|ledger| ledger.get_parent_signers(parent_hash));
        let Some(signers) = signers.transpose()? else { return Ok(ExecutionOutcome::ParentUnavailable) };
        let execute = || ledger.write().as_mut().map(|ledger| try_execution(ledger, block, self.path));
        let verify = || verify_block_signatures(genesis, &signers, block, self.thread_pool.as_deref());
        let (has_matched, signature_verdict) = if check_signatures {
            run_concurrently(self.thread_pool.as_deref(), block.get_results().len(), execute, verify)
        } else {
            (execute(), Ok(()))
        };
        if has_matched == Some(Ok(true)) && signature_verdict.is_ok() {
            return Ok(ExecutionOutcome::Matched);
        }

        let mut ledger = ledger.write();
        let Some((ledger, has_matched)) = ledger.as_mut().zip(has_matched) else {
            return Ok(ExecutionOutcome::ParentUnavailable);
        };
        ledger.rollback_to(parent_hash)?;
        signature_verdict.and(has_matched)?;
        let plain_trace = trace_block(ledger, block, ExecutionPath::Plain)?;
        if self.path == ExecutionPath::Plain {
            return Ok(ExecutionOutcome::Mismatched(plain_trace));
        }
        let tuned_trace = trace_block(ledger, block, ExecutionPath::Tuned)?;
        if !try_execution(ledger, block, ExecutionPath::Plain)? {
            return Ok(ExecutionOutcome::Mismatched(plain_trace));
        }
        self.path = ExecutionPath::Plain;
        Ok(ExecutionOutcome::MatchedOnPlainPath { tuned_trace, plain_trace })
    }
}

/// Returns whether execution matched the header of a valid block.
fn try_execution(ledger: &mut Ledger, block: &Block, path: ExecutionPath) -> Result<bool, ExecutionError> {
    match ledger.execute_block(block, path) {
        Err(error) if error.is_divergence() => Ok(false),
        result => result.map(|()| true),
    }
}

fn classify_error(error: ExecutionError) -> ExecutionOutcome {
    match error {
        ExecutionError::UnknownParent { .. } | ExecutionError::Unreadable(_) => {
            ExecutionOutcome::ParentUnavailable
        }
        error => ExecutionOutcome::Invalid { reason: error.to_string() },
    }
}

fn trace_block(
    ledger: &Ledger,
    block: &Block,
    path: ExecutionPath,
) -> Result<ExecutionTrace, ExecutionError> {
    let trace = ledger.trace_block(block, path)?;
    let entries = block.get_body().iter_entries(&trace.results, &trace.effects, 0..trace.results.len());
    let roots = ExecutionRoots {
        entries_root: compute_entries_root(entries),
        delta_hash: trace.delta_hash,
        state_root: trace.state_root,
    };
    Ok(ExecutionTrace { roots, entry_digests: trace.entry_digests })
}

fn find_oldest_needed_height(ledger: &Ledger) -> u64 {
    let final_height = ledger.get_final_height();
    let Some(head) = ledger.get_header(final_height) else { return final_height };
    let is_needed = |height: &u64| {
        ledger.get_header(*height).is_some_and(|header| {
            head.timestamp_us - header.timestamp_us <= RETAINED_STATE_US
                && head.first_position - header.first_position <= MAX_RETAINED_ENTRIES
        })
    };
    // The parent of the final block stays, because a trace of that block starts from it.
    (ledger.get_oldest_height()..final_height).find(is_needed).unwrap_or(final_height.saturating_sub(1))
}
