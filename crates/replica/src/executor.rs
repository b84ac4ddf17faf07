//! Runs the core's execution requests against the ledger, in three stages: prepare, apply and seal.
//!
//! `Executor::handle_request` runs them in series. `ExecutionPipeline` overlaps those of consecutive requests, and
//! gives the same results.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Sender;

use attestlog_consensus::{BuildParent, ExecutionOutcome, ExecutionRequest, ExecutionResult, OverdueSearch};
use attestlog_ledger::{
    AppliedBlock, BlockTicket, ExecutionError, ExecutionPath, Ledger, PreparedBlock, ReadError,
};
use attestlog_types::{BlockBody, Hash};
use parking_lot::{MappedRwLockReadGuard, RwLockReadGuard, RwLockWriteGuard};
use rayon::ThreadPool;

use crate::Replica;
use crate::admission::check_envelope;
use crate::builder::{BlockRequest, StagedBuild};
use crate::duplicate_filter::DuplicateFilter;
use crate::verification::{SignatureJob, StagedExecution};

/// States stay readable this long after they are final, so that peers can agree on one to download and a
/// late dissent can still be traced.
const RETAINED_STATE_US: u64 = 1_000_000;
/// Undo logs of large blocks are released sooner, down to a few blocks.
const MAX_RETAINED_ENTRIES: u64 = 1 << 18;

pub struct Executor {
    pub(crate) replica: Arc<Replica>,
    /// Verifies signatures. If the ledger shared it, hashing would queue behind the signatures of later blocks.
    pub(crate) thread_pool: Option<Arc<ThreadPool>>,
    pub(crate) context: Arc<StageContext>,
    /// Without it, signatures are verified during the preparation.
    pub(crate) signature_jobs: Option<Sender<SignatureJob>>,
    /// The block of `BuildParent::PreviousBuild`.
    pub(crate) last_build: Option<BlockTicket>,
    pub(crate) duplicate_filter: DuplicateFilter,
    /// Gives the reviews between two searches their time and their quarantine.
    pub(crate) last_search: Option<OverdueSearch>,
    finality_observer: Option<FinalityObserver>,
}

/// Runs after the ledger's final height has risen, while the heights since the last call can still be pinned.
pub type FinalityObserver = Box<dyn FnMut(&Ledger) + Send + Sync>;

/// What the stages share.
pub(crate) struct StageContext {
    pub replica: Arc<Replica>,
    /// Set for good once the tuned path has been wrong.
    uses_plain_path: AtomicBool,
}

impl StageContext {
    pub fn get_path(&self) -> ExecutionPath {
        if self.uses_plain_path.load(Ordering::Relaxed) { ExecutionPath::Plain } else { ExecutionPath::Tuned }
    }

    pub fn switch_to_plain_path(&self) {
        self.uses_plain_path.store(true, Ordering::Relaxed);
    }
}

/// The last stage that a block has passed.
pub(crate) enum Progress {
    Prepared(Box<PreparedBlock>),
    Applied(Box<AppliedBlock>),
    Failed(ExecutionError),
}

impl Progress {
    fn apply_block(self, replica: &Replica, body: &BlockBody) -> Self {
        let Self::Prepared(prepared) = self else { return self };
        let height = prepared.get_ticket().get_height();
        let applied = replica.run_stage(height, |ledger| ledger.apply_block(*prepared, body));
        applied.map(Box::new).map_or_else(Self::Failed, Self::Applied)
    }

    pub fn seal_with<T>(
        self,
        replica: &Replica,
        seal: impl FnOnce(&Ledger, AppliedBlock) -> Result<T, ExecutionError>,
    ) -> Result<T, ExecutionError> {
        match self {
            Self::Prepared(_) => panic!("`StagedRequest::apply_block` must precede `seal_block`"),
            Self::Applied(applied) => {
                replica.run_stage(applied.get_height(), |ledger| seal(ledger, *applied))
            }
            Self::Failed(error) => Err(error),
        }
    }
}

enum Work {
    Execute(StagedExecution, Progress),
    Build(StagedBuild, Progress),
    Done(ExecutionResult),
}

/// A request between two stages. Requests must pass each stage in the order in which they were prepared.
pub(crate) struct StagedRequest {
    context: Arc<StageContext>,
    work: Work,
}

impl StagedRequest {
    pub fn count_entries(&self) -> usize {
        match &self.work {
            Work::Execute(execution, _) => execution.block.get_results().len(),
            Work::Build(build, _) => build.body.get_operations().len(),
            Work::Done(_) => 0,
        }
    }

    pub fn apply_block(self) -> Self {
        let replica = &self.context.replica;
        let work = match self.work {
            Work::Execute(execution, progress) => {
                let progress = progress.apply_block(replica, execution.block.get_body());
                Work::Execute(execution, progress)
            }
            Work::Build(build, progress) => {
                let progress = progress.apply_block(replica, &build.body);
                Work::Build(build, progress)
            }
            work @ Work::Done(_) => work,
        };
        Self { work, ..self }
    }

    pub fn seal_block(self) -> ExecutionResult {
        match self.work {
            Work::Execute(execution, progress) => {
                ExecutionResult::Executed(execution.seal_block(progress, &self.context))
            }
            Work::Build(build, progress) => {
                ExecutionResult::Built(build.seal_block(progress, &self.context.replica))
            }
            Work::Done(result) => result,
        }
    }
}

impl Executor {
    pub fn new(replica: Arc<Replica>, thread_pool: Option<Arc<ThreadPool>>) -> Self {
        Self {
            context: Arc::new(StageContext { replica: replica.clone(), uses_plain_path: false.into() }),
            replica,
            thread_pool,
            signature_jobs: None,
            last_build: None,
            duplicate_filter: DuplicateFilter::new(),
            last_search: None,
            finality_observer: None,
        }
    }

    pub fn with_finality_observer(self, finality_observer: Option<FinalityObserver>) -> Self {
        Self { finality_observer, ..self }
    }

    pub fn handle_request(&mut self, request: ExecutionRequest) -> ExecutionResult {
        self.prepare_request(request, || ()).apply_block().seal_block()
    }

    /// `wait_until_idle` returns once every earlier request is sealed.
    pub(crate) fn prepare_request(
        &mut self,
        request: ExecutionRequest,
        wait_until_idle: impl Fn(),
    ) -> StagedRequest {
        let work = match request {
            ExecutionRequest::Execute { block, check_signatures, check_admission } => {
                match self.prepare_execution(block, (check_signatures, check_admission), wait_until_idle) {
                    Some((execution, progress)) => Work::Execute(execution, progress),
                    None => Work::Done(ExecutionResult::Executed(ExecutionOutcome::ParentUnavailable)),
                }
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
                    self.context.switch_to_plain_path();
                }
                let request = BlockRequest {
                    parent_hash: if let BuildParent::Block(hash) = parent { Some(hash) } else { None },
                    timestamp_us,
                    max_operations,
                    quarantined_envelopes,
                    required_envelopes,
                };
                match self.prepare_build(&request, wait_until_idle) {
                    Some((build, progress)) => Work::Build(build, progress),
                    None => Work::Done(ExecutionResult::Built(None)),
                }
            }
            ExecutionRequest::Load { height, block_hash } => {
                let block = self.replica.chain.get_reader().read_unfinalized_block(height, block_hash);
                let block = block
                    .inspect_err(|error| tracing::warn!(%error, height, "cannot read an attested block"));
                Work::Done(ExecutionResult::Loaded(block.ok().flatten()))
            }
            ExecutionRequest::CheckEnvelope { envelope, timestamps_us } => {
                let state = check_envelope(&self.replica, &envelope, &timestamps_us);
                Work::Done(ExecutionResult::Checked(envelope, state))
            }
            ExecutionRequest::FindOverdueEnvelope(search) => {
                Work::Done(ExecutionResult::FoundOverdue(self.find_overdue_envelope(search)))
            }
            ExecutionRequest::Trace { block } => {
                wait_until_idle();
                Work::Done(ExecutionResult::Traced(self.replica.trace_on_plain_path(&block)))
            }
        };
        StagedRequest { context: self.context.clone(), work }
    }

    /// Makes `height` irreversible and frees what no reader needs. Call it after `Replica::publish_blocks`, for a
    /// block whose result has been returned.
    pub fn finalize_height(&mut self, height: u64) {
        let sealed_until_us = self.replica.chain.get_reader().get_sealed_until().timestamp_us;
        let ledger = self.replica.ledger.read();
        let Some(ledger) = ledger.as_ref() else { return };
        ledger.finalize(height);
        self.finality_observer.iter_mut().for_each(|observe| observe(ledger));
        ledger.release_history(find_oldest_needed_height(ledger));
        // An id is in the index of a sealed segment once every block that could hold it is sealed.
        ledger.release_ids(*self.replica.genesis.get_admitted_id_times(sealed_until_us).start());
    }
}

impl Replica {
    pub(crate) fn read_ledger_if(
        &self,
        condition: impl FnOnce(&Ledger) -> bool,
    ) -> Option<MappedRwLockReadGuard<'_, Ledger>> {
        RwLockReadGuard::try_map(self.ledger.read(), |ledger| ledger.as_ref().filter(|it| condition(it))).ok()
    }

    /// Rolls the ledger back to the block `hash`. No request may be under way.
    pub(crate) fn read_ledger_at(&self, hash: Hash) -> Option<MappedRwLockReadGuard<'_, Ledger>> {
        self.read_ledger_if(|ledger| ledger.is_idle_at(hash)).or_else(|| {
            let mut ledger = self.ledger.write();
            ledger.as_mut()?.rollback_to(hash).ok()?;
            RwLockReadGuard::try_map(RwLockWriteGuard::downgrade(ledger), Option::as_ref).ok()
        })
    }

    /// A state sync can take the ledger between two stages of the block at `height`.
    fn run_stage<T>(
        &self,
        height: u64,
        stage: impl FnOnce(&Ledger) -> Result<T, ExecutionError>,
    ) -> Result<T, ExecutionError> {
        self.ledger.read().as_ref().map_or(Err(ExecutionError::Discarded { height }), stage)
    }

    /// Starts a repair if execution could not read the state.
    pub(crate) fn record_execution_damage(&self, error: &ExecutionError) {
        if let ExecutionError::Unreadable(error @ ReadError::DamagedState { .. }) = error {
            self.record_damage(error);
        }
    }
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
