//! Submission of operations. This file is the handle; `task` runs the `engine` behind it.

mod backlog;
mod connection;
mod engine;
mod event;
mod groups;
pub(crate) mod keyed;
mod old_operations;
mod partition;
pub(crate) mod pool;
mod recovery;
mod round_trip;
mod router;
mod signers;
mod submission;
mod task;
pub(crate) mod trace;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use attestlog_types::operation::check_currencies;
use attestlog_types::{
    Envelope, MAX_ENVELOPE_OPERATIONS, NodeIndex, Operation, Signer, SignerIndex, SigningKey,
};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;

use crate::{Outcome, ReadError, Reader, SubmitError};
pub use connection::REMOVAL_GRACE;
use engine::submitters::{SharedState, SubmitterId, SubmitterState};
pub use engine::{Engine, Now};
pub use event::{Event, EventDecoder};
pub(crate) use groups::{is_attempt_expired, reconcile_group, reconcile_ids};
use pool::EngineHandle;
pub use recovery::{LookupReport, LookupRequest};
use signers::SignerCache;
use submission::{Content, Submission, split_groups};
use task::{Command, start_engine};

/// Bounds the queries that one origin's flood of retried idempotency keys has in progress.
const MAX_FIRST_ATTEMPT_READS: usize = 256;

#[derive(Clone, Copy, Debug)]
pub struct SubmitterConfig {
    /// The least time between two envelopes that are not full. While a busy submitter's envelopes queue in the
    /// cluster, the time grows, up to 48 times this value.
    pub linger: Duration,
    /// The most operations in one envelope. A larger linked group gets an envelope of its own.
    pub max_envelope_operations: usize,
    /// The most operations in unfinished submissions. Beyond it, a call returns `Overloaded`.
    pub max_in_flight_operations: u32,
    /// How long a submission is retried before its unresolved operations are reported as pending.
    pub timeout: Duration,
    /// Whether a new account may have a currency outside ISO 4217.
    pub allow_currency: bool,
    /// Whether the receipts of sampled envelopes have a [`ClientTrace`](crate::ClientTrace). Turn it on to find where the
    /// latency arises. It is off because it makes the engine read the clock. See `journal/payment-trace.md`.
    pub traces_envelopes: bool,
}

impl Default for SubmitterConfig {
    fn default() -> Self {
        Self {
            linger: Duration::from_millis(1),
            max_envelope_operations: 2048,
            max_in_flight_operations: 500_000,
            timeout: Duration::from_secs(10),
            allow_currency: false,
            traces_envelopes: false,
        }
    }
}

/// Totals since the submitter started, and the state of the connections, which other submitters may share.
#[derive(Clone, Debug, Default)]
pub struct SubmitterStatistics {
    pub envelope_count: u64,
    /// Operations in those envelopes.
    pub operation_count: u64,
    /// Operations that a sequencer refused, once for each refusal.
    pub refused_count: u64,
    /// Operations sent after the first time, once for each further send.
    pub resent_count: u64,
    /// Ids looked up, once for each lookup.
    pub lookup_count: u64,
    /// Envelopes whose verified receipt arrived within 5 s of their first send.
    pub receipt_count: u64,
    pub has_accepting_sequencer: bool,
    /// Those that claim to accept envelopes.
    pub accepting_sequencers: BTreeSet<NodeIndex>,
    /// For each sequencer, the send times of the oldest and the newest envelope that it has not answered.
    pub unanswered_times: BTreeMap<NodeIndex, (Instant, Instant)>,
    pub last_connection_error: Option<String>,
}

/// Signs operations with one key and gets them into the log exactly once.
///
/// Clones share one batch. When the last clone is dropped, all unresolved operations are reported as pending.
///
/// The submitters of one [`Reader`], runtime and `linger` share up to one task for each worker thread, and that task's
/// connections. Each has its own envelopes, and an equal share of the connections' credit.
#[derive(Clone)]
pub struct Submitter {
    shared: Arc<Shared>,
    resolves_keys: bool,
    relay_origin: u64,
    deadline: Option<Instant>,
}

struct Shared {
    reader: Reader,
    config: SubmitterConfig,
    signer: SignerIndex,
    engine: Arc<EngineHandle>,
    id: SubmitterId,
    state: Arc<SharedState>,
    in_flight: Arc<Semaphore>,
    signers: Arc<SignerCache>,
    runtime: Handle,
    /// By origin.
    first_attempt_reads: Mutex<BTreeMap<u64, Weak<Semaphore>>>,
}

impl Submitter {
    /// Asks for the cluster's time for up to 1 s, starts connecting to the sequencers and returns. Only a `key`
    /// that is not in the genesis needs the cluster to be reachable.
    pub async fn start(
        reader: &Reader,
        key: SigningKey,
        config: SubmitterConfig,
    ) -> Result<Self, SubmitError> {
        let start = || start_engine(reader, config.linger);
        Self::start_with_engine(reader, key, config, || {
            reader.get_engines().select_engine(config.linger, start)
        })
        .await
    }

    /// Like [`start`](Self::start), with a task and connections that no other submitter shares. It costs the sequencers
    /// as much as a submitter in a process of its own.
    pub async fn start_isolated(
        reader: &Reader,
        key: SigningKey,
        config: SubmitterConfig,
    ) -> Result<Self, SubmitError> {
        Self::start_with_engine(reader, key, config, || start_engine(reader, config.linger)).await
    }

    async fn start_with_engine(
        reader: &Reader,
        key: SigningKey,
        config: SubmitterConfig,
        get_engine: impl FnOnce() -> Arc<EngineHandle>,
    ) -> Result<Self, SubmitError> {
        let public_key = key.get_public_key();
        let signer = match reader.get_genesis().find_signer(&public_key) {
            Some(index) => index,
            None => match reader.find_signer(public_key).await? {
                Some((index, signer)) if !signer.revoked => index,
                Some(_) => return Err(SubmitError::RevokedSigner(public_key.to_string())),
                None => return Err(SubmitError::UnknownSigner(public_key.to_string())),
            },
        };
        reader.synchronize_clock().await;
        let (engine, signers) = (get_engine(), Arc::new(SignerCache::new(reader.clone())));
        let id = engine.next_submitter_id.fetch_add(1, Ordering::Relaxed);
        let state = SubmitterState::new((signer, key), config);
        let shared = Shared {
            reader: reader.clone(),
            config,
            signer,
            engine,
            id,
            state: state.shared.clone(),
            in_flight: Arc::new(Semaphore::new(config.max_in_flight_operations as usize)),
            signers,
            runtime: Handle::current(),
            first_attempt_reads: Mutex::default(),
        };
        shared.send_command(Command::AddSubmitter(id, state, shared.signers.clone()));
        Ok(Self { shared: Arc::new(shared), resolves_keys: true, relay_origin: 0, deadline: None })
    }

    /// Returns a handle that reports a keyed group's own outcomes, `DuplicateKey` and `Expired` included. It is for a
    /// relay whose caller needs the proof of each step, and takes the next one itself.
    pub fn without_key_resolution(&self) -> Self {
        Self { resolves_keys: false, ..self.clone() }
    }

    /// Returns a handle whose submissions end by `deadline`, if that precedes the configured timeout.
    pub fn with_deadline(&self, deadline: Instant) -> Self {
        Self { deadline: Some(deadline), ..self.clone() }
    }

    /// Returns a handle that queues envelopes signed elsewhere under `origin`, and logs it in their key lookups.
    pub fn with_relay_origin(&self, origin: u64) -> Self {
        Self { relay_origin: origin, ..self.clone() }
    }

    /// Returns the outcomes of `operations`, in order. Dropping the future does not withdraw them.
    ///
    /// A linked group whose first member has an `idempotency_key` takes effect once for that key, whatever its
    /// ids. A retry returns the first attempt's outcomes, whose receipts have that attempt's ids, or `Conflict` if
    /// its content differs. The group is never `Expired`: ids that cannot enter the log are replaced within about
    /// 12 hours of their time. Later it is `Unknown` unless the ledger holds the key.
    pub async fn submit(&self, operations: Vec<Operation>) -> Result<Vec<Outcome>, SubmitError> {
        self.shared.reader.wait_for_time_step(&operations).await;
        collect_outcomes(operations.len(), |on_outcome| self.submit_with_callback(operations, on_outcome))
            .await
    }

    /// Like [`submit`](Self::submit) for an envelope signed elsewhere, by any signer.
    pub async fn submit_envelope(&self, envelope: Envelope) -> Result<Vec<Outcome>, SubmitError> {
        self.shared.reader.wait_for_time_step(envelope.get_operations()).await;
        // Calls read the signer table in turn, so one can wait for two reads.
        let time_left =
            self.deadline.map_or(self.shared.config.timeout, |deadline| deadline - Instant::now());
        let signer = tokio::time::timeout(time_left, self.resolve_signer(&envelope)).await;
        let signer = signer.map_err(|_| ReadError::Timeout(time_left))??;
        let (digest, signature) = envelope.get_signed_digest(self.shared.reader.get_genesis());
        signer.public_key.verify_digest(&digest, &signature).map_err(|_| SubmitError::InvalidSignature)?;
        envelope.check_added_signers(signer.permissions).map_err(|error| SubmitError::Invalid(error.0))?;
        let operation_count = envelope.get_operations().len();
        collect_outcomes(operation_count, |on_outcome| {
            self.queue_submission(Content::Signed(envelope, self.relay_origin), on_outcome)
        })
        .await
    }

    /// Queues `operations` and returns; any thread may call it. Unless it fails, `on_outcome` is called
    /// exactly once with each index and its outcome, in any order. It runs on a task that
    /// submitters share, so it must not block.
    pub fn submit_with_callback(
        &self,
        operations: Vec<Operation>,
        on_outcome: impl FnMut(usize, Outcome) + Send + 'static,
    ) -> Result<(), SubmitError> {
        check_operations(&operations)?;
        self.queue_submission(Content::Unsigned(operations.into()), on_outcome)
    }

    /// Waits until a sequencer accepts envelopes. Submitting does not require it.
    pub async fn wait_until_accepting(&self) {
        // The sender lives as long as this handle, unless the runtime shuts down.
        let _ = self.shared.engine.is_accepting.clone().wait_for(|is_accepting| *is_accepting).await;
    }

    /// Stops signing, relaying and resending for `origins`, also what is queued. That is reported as pending.
    pub fn set_revoked_origins(&self, origins: BTreeSet<u64>) {
        let mut current = self.shared.state.revoked_origins.lock();
        if *current != origins {
            *current = origins;
            self.shared.send_command(Command::WithdrawRevoked(self.shared.id));
        }
    }

    pub fn get_reader(&self) -> &Reader {
        &self.shared.reader
    }

    pub fn get_signer_index(&self) -> SignerIndex {
        self.shared.signer
    }

    pub fn get_in_flight_count(&self) -> usize {
        self.shared.config.max_in_flight_operations as usize - self.shared.in_flight.available_permits()
    }

    pub fn get_config(&self) -> &SubmitterConfig {
        &self.shared.config
    }

    pub fn get_statistics(&self) -> SubmitterStatistics {
        let connections = self.shared.engine.statistics.lock().clone();
        SubmitterStatistics {
            has_accepting_sequencer: connections.has_accepting_sequencer,
            accepting_sequencers: connections.accepting_sequencers,
            unanswered_times: connections.unanswered_times,
            last_connection_error: connections.last_connection_error,
            ..*self.shared.state.statistics.lock()
        }
    }

    fn queue_submission(
        &self,
        content: Content,
        on_outcome: impl FnMut(usize, Outcome) + Send + 'static,
    ) -> Result<(), SubmitError> {
        if !self.shared.config.allow_currency {
            check_currencies(content.get_operations(), &[], "set allow_currency in SubmitterConfig")
                .map_err(|error| SubmitError::Invalid(error.0))?;
        }
        self.shared.reader.check_log_unchanged().map_err(ReadError::LogChanged)?;
        let permit = self.shared.reserve_capacity(content.get_operations().len())?;
        let deadline = Instant::now() + self.shared.config.timeout;
        let deadline = self.deadline.map_or(deadline, |own| own.min(deadline));
        if self.resolves_keys
            && content.get_operations().iter().any(|operation| operation.idempotency_key.is_some())
        {
            keyed::queue_keyed_content(&self.shared, content, deadline, Box::new(on_outcome), permit);
        } else {
            self.shared.queue_content(content, deadline, Box::new(on_outcome), Some(permit));
        }
        Ok(())
    }

    /// Checking the signer before sending gives a definite error. A sequencer's refusal cannot, since
    /// that sequencer may lie and include the envelope.
    async fn resolve_signer(&self, envelope: &Envelope) -> Result<Signer, SubmitError> {
        let index = envelope.get_signer();
        let is_permitted = |signer: &Signer| envelope.check_added_signers(signer.permissions).is_ok();
        let signer = self.shared.signers.read_signer(index, is_permitted).await?;
        signer.ok_or_else(|| SubmitError::UnknownSigner(index.to_string()))
    }
}

type OutcomeCallback = Box<dyn FnMut(usize, Outcome) + Send>;

impl Drop for Shared {
    fn drop(&mut self) {
        self.send_command(Command::RemoveSubmitter(self.id));
    }
}

impl Shared {
    fn send_command(&self, command: Command) {
        // If the runtime has shut down, dropping a submission reports it as pending.
        let _ = self.engine.commands.send(command);
    }

    fn get_first_attempt_slots(&self, origin: u64) -> Arc<Semaphore> {
        let mut semaphores = self.first_attempt_reads.lock();
        semaphores.get(&origin).and_then(Weak::upgrade).unwrap_or_else(|| {
            let semaphore = Arc::new(Semaphore::new(MAX_FIRST_ATTEMPT_READS));
            semaphores.retain(|_, other| other.strong_count() > 0);
            semaphores.insert(origin, Arc::downgrade(&semaphore));
            semaphore
        })
    }

    fn reserve_capacity(&self, operation_count: usize) -> Result<OwnedSemaphorePermit, SubmitError> {
        let limit = self.config.max_in_flight_operations;
        if operation_count > limit as usize {
            let message = format!("{operation_count} operations exceed max_in_flight_operations of {limit}");
            return Err(SubmitError::Invalid(message));
        }
        let permit = self.in_flight.clone().try_acquire_many_owned(operation_count as u32);
        permit.map_err(|_| SubmitError::Overloaded { limit })
    }

    /// Without `permit`, the caller holds the capacity for `content` until `deadline` or its outcomes.
    fn queue_content(
        &self,
        content: Content,
        deadline: Instant,
        on_outcome: OutcomeCallback,
        permit: Option<OwnedSemaphorePermit>,
    ) {
        if !content.get_operations().is_empty() {
            self.send_command(Command::Submit(Submission::new(
                self.id, content, deadline, on_outcome, permit,
            )));
        }
    }
}

/// Passes a callback to `queue`, and returns the `operation_count` outcomes that it gets, in order.
async fn collect_outcomes(
    operation_count: usize,
    queue: impl FnOnce(OutcomeCallback) -> Result<(), SubmitError>,
) -> Result<Vec<Outcome>, SubmitError> {
    let (sender, receiver) = oneshot::channel();
    let mut sender = Some(sender);
    let mut outcomes = Vec::with_capacity(operation_count);
    queue(Box::new(move |index, outcome| {
        outcomes.push((index, outcome));
        if let Some(sender) = sender.take_if(|_| outcomes.len() == operation_count) {
            let _ = sender.send(std::mem::take(&mut outcomes));
        }
    }))?;
    // The sender is dropped unused only if there are no operations.
    let mut outcomes = receiver.await.unwrap_or_default();
    outcomes.sort_unstable_by_key(|(index, _)| *index);
    Ok(outcomes.into_iter().map(|(_, outcome)| outcome).collect())
}

/// Refuses what could not be signed, so that it never shares an envelope with another submission.
pub(crate) fn check_operations(operations: &[Operation]) -> Result<(), SubmitError> {
    attestlog_types::operation::check_groups(operations).map_err(|error| SubmitError::Invalid(error.0))?;
    if let Some(group) = split_groups(operations).find(|group| group.len() > MAX_ENVELOPE_OPERATIONS) {
        let message =
            format!("a linked group has {} operations, over {MAX_ENVELOPE_OPERATIONS}", group.len());
        return Err(SubmitError::Invalid(message));
    }
    if let Some(operation) = operations.iter().find(|operation| operation.kind.has_attachment()) {
        let name = operation.kind.get_name();
        return Err(SubmitError::Invalid(format!(
            "a {name} operation requires the command `attestlog epoch`"
        )));
    }
    operations.iter().try_for_each(Operation::check_fields).map_err(|error| SubmitError::Invalid(error.0))
}
