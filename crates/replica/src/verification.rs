//! The stages of `ExecutionRequest::Execute`, and the search for the cause when a block does not match.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use attestlog_consensus::{ExecutionOutcome, ExecutionRoots, ExecutionTrace};
use attestlog_ledger::{ExecutionError, ExecutionPath, Ledger, SignerTable, verify_block_signatures};
use attestlog_types::entry_tree::compute_entries_root;
use attestlog_types::{Block, Role};

use crate::admission::find_admission_fault;
use crate::executor::{Progress, StageContext};
use crate::{Executor, Replica};

/// Executing fewer operations takes less time than waking a thread.
const MIN_CONCURRENT_OPERATIONS: usize = 128;

/// The signature checks of one block, which run beside its stages.
pub(crate) type SignatureJob = Box<dyn FnOnce() + Send>;

type Verdict = Result<(), ExecutionError>;

pub(crate) struct StagedExecution {
    pub block: Arc<Block>,
    path: ExecutionPath,
    admission_fault: Option<String>,
    signature_verdict: Option<Receiver<Verdict>>,
}

impl Executor {
    pub(crate) fn prepare_execution(
        &self,
        block: Arc<Block>,
        (check_signatures, check_admission): (bool, bool),
        wait_until_idle: impl Fn(),
    ) -> Option<(StagedExecution, Progress)> {
        let header = *block.get_header();
        let ledger =
            self.replica.read_ledger_if(|ledger| ledger.can_prepare_block(&header)).or_else(|| {
                wait_until_idle();
                self.replica.read_ledger_at(header.parent_hash)
            })?;
        let path = self.context.get_path();
        let admission_fault = check_admission.then(|| find_admission_fault(&ledger, &block)).flatten();
        let mut execution = StagedExecution { block, path, admission_fault, signature_verdict: None };
        if execution.admission_fault.is_some() {
            return Some((execution, Progress::Failed(ExecutionError::Discarded { height: header.height })));
        }
        if check_signatures {
            execution.signature_verdict =
                Some(self.start_signature_checks(&execution.block, ledger.get_signers()));
        }
        let progress = ledger
            .prepare_block(&execution.block, path)
            .map(Box::new)
            .map_or_else(Progress::Failed, Progress::Prepared);
        Some((execution, progress))
    }

    fn start_signature_checks(&self, block: &Arc<Block>, signers: Arc<SignerTable>) -> Receiver<Verdict> {
        let is_large = block.get_results().len() >= MIN_CONCURRENT_OPERATIONS;
        let (genesis, block, pool) = (self.replica.genesis.clone(), block.clone(), self.thread_pool.clone());
        let (sender, receiver) = channel();
        let job =
            move || drop(sender.send(verify_block_signatures(&genesis, &signers, &block, pool.as_deref())));
        match self.signature_jobs.as_ref().filter(|_| is_large) {
            Some(jobs) => {
                Sender::send(jobs, Box::new(job)).expect("the signature thread outlives the executor")
            }
            None => job(),
        }
        receiver
    }
}

impl StagedExecution {
    pub fn seal_block(self, progress: Progress, context: &StageContext) -> ExecutionOutcome {
        let (replica, block) = (&*context.replica, &self.block);
        let verdict = progress.seal_with(replica, |ledger, applied| ledger.seal_block(applied, block));
        let signature_verdict = (self.signature_verdict.as_ref())
            .map_or(Ok(()), |receiver| receiver.recv().expect("a signature job sends its verdict"));
        let outcome = match verdict.is_ok() && signature_verdict.is_ok() {
            true => ExecutionOutcome::Matched,
            false => self
                .diagnose_failure(context, signature_verdict, verdict)
                .inspect_err(|error| replica.record_execution_damage(error))
                .unwrap_or_else(classify_error),
        };
        if replica.role == Role::Sequencer
            && matches!(outcome, ExecutionOutcome::Matched | ExecutionOutcome::MatchedOnPlainPath { .. })
        {
            replica.record_executed_block(self.block);
        }
        outcome
    }

    /// Takes the whole ledger, and discards the later blocks that are under way. Those then come here too, and are
    /// executed in series.
    fn diagnose_failure(
        &self,
        context: &StageContext,
        signature_verdict: Verdict,
        verdict: Verdict,
    ) -> Result<ExecutionOutcome, ExecutionError> {
        let (block, mut ledger) = (&self.block, context.replica.ledger.write());
        let Some(ledger) = ledger.as_mut() else { return Ok(ExecutionOutcome::ParentUnavailable) };
        ledger.rollback_to(block.get_header().parent_hash)?;
        if let Some(reason) = self.admission_fault.clone() {
            return Ok(ExecutionOutcome::Invalid { reason });
        }
        signature_verdict?;
        let (path, verdict) = match verdict {
            Err(ExecutionError::Discarded { .. }) => {
                let path = context.get_path();
                (path, ledger.execute_block(block, path))
            }
            verdict => (self.path, verdict),
        };
        if has_matched(verdict)? {
            return Ok(ExecutionOutcome::Matched);
        }
        let plain_trace = trace_block(ledger, block, ExecutionPath::Plain)?;
        if path == ExecutionPath::Plain {
            return Ok(ExecutionOutcome::Mismatched(plain_trace));
        }
        let tuned_trace = trace_block(ledger, block, ExecutionPath::Tuned)?;
        if !has_matched(ledger.execute_block(block, ExecutionPath::Plain))? {
            return Ok(ExecutionOutcome::Mismatched(plain_trace));
        }
        context.switch_to_plain_path();
        Ok(ExecutionOutcome::MatchedOnPlainPath { tuned_trace, plain_trace })
    }
}

/// Returns whether execution matched the header of a valid block.
fn has_matched(verdict: Verdict) -> Result<bool, ExecutionError> {
    match verdict {
        Err(error) if error.is_divergence() => Ok(false),
        verdict => verdict.map(|()| true),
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

impl Replica {
    /// Answers `ExecutionRequest::Trace`.
    pub(crate) fn trace_on_plain_path(&self, block: &Block) -> Option<ExecutionTrace> {
        trace_block(self.ledger.read().as_ref()?, block, ExecutionPath::Plain).ok()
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
