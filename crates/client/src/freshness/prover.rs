//! Runs freshness rounds with signed replies, for callers that do not trust this process.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use attestlog_types::freshness_proof::{CommitStatement, FreshnessProof, MAX_NONCES};
use attestlog_types::wire::MAX_WAIT_MS;
use attestlog_types::{Committee, Hash, IncarnationId, NodeIndex};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep};

use super::{
    FreshnessRounds, QueryOrder, RETRY_INTERVAL, RoundTransport, create_query_order, get_round_spacing,
};
use crate::{FreshnessError, NodeError};

const PROOF_TIMEOUT: Duration = Duration::from_millis(MAX_WAIT_MS as u64);
/// Without a quorum, each batch repeats its round until its timeout.
const MAX_CONCURRENT_BATCHES: usize = 4;

pub trait StatementTransport: RoundTransport {
    /// Returns the timestamp of the latest block that is known to be final.
    fn get_final_time_us(&self) -> u64;

    /// Returns the **unverified** answer of `verifier`.
    fn query_commit_statement(
        &self,
        verifier: NodeIndex,
        challenge: Hash,
    ) -> impl Future<Output = Result<CommitStatement, NodeError>> + Send;
}

/// Concurrent callers share one challenge, so the verifiers' signatures do not grow with their number.
pub struct FreshnessProver<T> {
    transport: T,
    query_order: Arc<QueryOrder>,
    /// `Some` while a task is starting its batches.
    queue: Mutex<Option<VecDeque<Request>>>,
    batch_slots: Arc<Semaphore>,
}

struct Request {
    nonce: [u8; 16],
    deadline: Instant,
    reply: oneshot::Sender<Result<FreshnessProof, FreshnessError>>,
}

impl<T: StatementTransport> FreshnessProver<T> {
    pub fn new(transport: T) -> Arc<Self> {
        Arc::new(Self {
            query_order: create_query_order(),
            transport,
            queue: Mutex::default(),
            batch_slots: Arc::new(Semaphore::new(MAX_CONCURRENT_BATCHES)),
        })
    }

    /// Returns a proof for `nonce` whose height is final, within 5 s.
    pub async fn prove_freshness(
        self: &Arc<Self>,
        nonce: [u8; 16],
    ) -> Result<FreshnessProof, FreshnessError> {
        let (reply, receiver) = oneshot::channel();
        let create_queue = || {
            tokio::spawn(self.clone().start_batches());
            VecDeque::new()
        };
        let request = Request { nonce, deadline: Instant::now() + PROOF_TIMEOUT, reply };
        self.queue.lock().get_or_insert_with(create_queue).push_back(request);
        // The sender is dropped only with the runtime that ran the batch.
        let total_stake = self.transport.get_committee().get_total_stake();
        receiver.await.unwrap_or(Err(FreshnessError::NoQuorum { replied_stake: 0, total_stake }))
    }

    async fn start_batches(self: Arc<Self>) {
        while let Ok(slot) = self.batch_slots.clone().acquire_owned().await
            && let Some(batch) = self.take_batch()
        {
            let prover = self.clone();
            tokio::spawn(async move {
                let nonces = batch.iter().map(|request| request.nonce).collect();
                let result = prover.collect_proof(nonces, batch[0].deadline).await;
                batch.into_iter().for_each(|request| drop(request.reply.send(result.clone())));
                drop(slot);
            });
            sleep(get_round_spacing(&self.transport.get_committee())).await;
        }
    }

    fn take_batch(&self) -> Option<Vec<Request>> {
        let mut queue = self.queue.lock();
        queue.take_if(|requests| requests.is_empty());
        queue.as_mut().map(|requests| requests.drain(..requests.len().min(MAX_NONCES)).collect())
    }

    async fn collect_proof(
        self: Arc<Self>,
        nonces: Vec<[u8; 16]>,
        deadline: Instant,
    ) -> Result<FreshnessProof, FreshnessError> {
        let challenge = FreshnessProof::compute_challenge(&nonces);
        let recorder = StatementRecorder { prover: self.clone(), challenge, statements: Mutex::default() };
        let rounds = FreshnessRounds::with_query_order(recorder, self.query_order.clone());
        loop {
            rounds
                .confirm_height(deadline.saturating_duration_since(Instant::now()).max(RETRY_INTERVAL))
                .await?;
            let committee = self.transport.get_committee();
            // Without one, the epoch has just ended.
            if let Some(statements) = rounds.transport.select_lowest_quorum(&committee) {
                return Ok(FreshnessProof { epoch: committee.epoch, nonces, statements });
            }
        }
    }
}

/// Gives an ordinary round the heights of verified statements, and keeps those.
struct StatementRecorder<T> {
    prover: Arc<FreshnessProver<T>>,
    challenge: Hash,
    /// The lowest statement, by incarnation, epoch and verifier.
    statements: Mutex<BTreeMap<(IncarnationId, u64, NodeIndex), CommitStatement>>,
}

impl<T> StatementRecorder<T> {
    /// No height in it is above that of a confirmed round, so none is falsely high.
    fn select_lowest_quorum(&self, committee: &Committee) -> Option<Vec<CommitStatement>> {
        let (incarnation, epoch) = (committee.get_incarnation(), committee.epoch);
        let verifiers = (incarnation, epoch, 0)..=(incarnation, epoch, NodeIndex::MAX);
        let mut statements = Vec::from_iter(self.statements.lock().range(verifiers).map(|(_, it)| *it));
        statements.sort_by_key(|statement| statement.bound.height);
        let mut stake = 0;
        let last_index = statements.iter().position(|statement| {
            stake += committee.get_stake(statement.verifier);
            committee.is_quorum(stake)
        })?;
        statements.truncate(last_index + 1);
        statements.sort_by_key(|statement| statement.verifier);
        Some(statements)
    }
}

impl<T: StatementTransport> RoundTransport for StatementRecorder<T> {
    fn get_committee(&self) -> Arc<Committee> {
        self.prover.transport.get_committee()
    }

    async fn query_commit_height(&self, verifier: NodeIndex) -> Result<u64, NodeError> {
        let statement = self.prover.transport.query_commit_statement(verifier, self.challenge).await?;
        let committee = self.get_committee();
        if statement.verifier != verifier || !committee.is_verifier(verifier) {
            return Err(NodeError::InvalidReply(format!("the statement is not that of verifier {verifier}")));
        }
        statement.verify(&committee, &self.challenge)?;
        // No answer could reach a false time.
        let is_time_reached = || statement.bound.timestamp_us <= self.prover.transport.get_final_time_us();
        if !is_time_reached() {
            self.wait_for_final_height(statement.bound.height).await;
            if !is_time_reached() {
                return Err(NodeError::InvalidReply("the statement's time is after its height".into()));
            }
        }
        let mut statements = self.statements.lock();
        let lowest =
            statements.entry((committee.get_incarnation(), committee.epoch, verifier)).or_insert(statement);
        if statement.bound.height < lowest.bound.height {
            *lowest = statement;
        }
        Ok(statement.bound.height)
    }

    async fn wait_for_final_height(&self, height: u64) {
        self.prover.transport.wait_for_final_height(height).await
    }

    fn prefetch_finality(&self) {
        self.prover.transport.prefetch_finality();
    }
}
