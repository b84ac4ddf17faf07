//! Runs queries for the HTTP API and the client port: waits for heights and keeps slow reads off async threads.

use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_api::{QueryService, async_trait};
use attestlog_client::{FreshnessRounds, ReadError};
use attestlog_history::{HistoryIndex, HistoryQuery};
use attestlog_types::Certificate;
use attestlog_types::wire::{Answer, BlockSelector, MAX_WAIT_MS, Query, QueryError, QueryReply};
use tokio::sync::Semaphore;

use crate::fresh_reads::PeerTransport;
use crate::history::read_history;
use crate::shared::Shared;

/// Slow reads use at most this many threads, so that they leave cores for execution.
const MAX_RUNNING_READS: usize = 2;
const MAX_QUEUED_READS: usize = 4096;
/// A larger batch is a slow read. On the async threads, a queue of them would delay every submission and receipt.
pub const MAX_INLINE_ACCOUNT_IDS: usize = 64;
/// Checking this many signatures takes about half a millisecond.
const MAX_INLINE_SIGNATURES: usize = 32;

pub struct NodeService {
    shared: Arc<Shared>,
    /// A sequencer has none.
    history: Option<Arc<HistoryIndex>>,
    rounds: Arc<FreshnessRounds<PeerTransport>>,
    queued_reads: Semaphore,
    running_reads: Arc<Semaphore>,
}

impl NodeService {
    pub fn new(shared: Arc<Shared>, history: Option<Arc<HistoryIndex>>) -> Self {
        Self {
            rounds: FreshnessRounds::new(shared.replica.genesis.clone(), PeerTransport(shared.clone())),
            shared,
            history,
            queued_reads: Semaphore::new(MAX_QUEUED_READS),
            running_reads: Arc::new(Semaphore::new(MAX_RUNNING_READS)),
        }
    }

    async fn wait_for_height(&self, min_height: u64, timeout_ms: u32) -> Result<(), QueryError> {
        let is_decided = |height: &Option<u64>| height.is_none_or(|height| height >= min_height);
        if !is_decided(&self.shared.readable_height.borrow()) {
            let timeout = Duration::from_millis(timeout_ms.min(MAX_WAIT_MS).into());
            let mut heights = self.shared.readable_height.subscribe();
            let _ = tokio::time::timeout(timeout, heights.wait_for(is_decided)).await;
        }
        match *self.shared.readable_height.borrow() {
            None => Err(QueryError::NotReady),
            Some(height) if height < min_height => Err(QueryError::HeightNotReached { min_height, height }),
            Some(_) => Ok(()),
        }
    }

    /// A sequencer leads while its history gate is closed, and a client submits to it only after it has shown
    /// the client's latest header.
    fn is_gated_sequencer(&self) -> bool {
        let (shared, replica) = (&self.shared, &self.shared.replica);
        replica.genesis.is_sequencer(replica.node)
            && shared.readable_height.borrow().is_none()
            && shared.status.lock().core.is_some_and(|core| core.follows_log)
    }

    /// Only a state that the ledger has finalized can be served, and the executor does that shortly after
    /// the block is published. Waits for `height`, or for the published head if that is lower.
    async fn wait_for_final_state(&self, height: u64) {
        let replica = &self.shared.replica;
        let height = height.min(replica.chain.get_head().height);
        let is_final = || {
            let ledger = replica.ledger.try_read();
            ledger.is_some_and(|ledger| {
                ledger.as_ref().is_none_or(|ledger| ledger.get_final_height() >= height)
            })
        };
        let deadline = Instant::now() + Duration::from_millis(MAX_WAIT_MS.into());
        while !is_final() && Instant::now() < deadline {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    async fn read_final_state(&self, height: u64, query: Query) -> Result<QueryReply, QueryError> {
        self.wait_for_final_state(height).await;
        self.run_slow_read(query).await
    }

    /// A few balances take microseconds, unless a block is executing.
    async fn read_balances(&self, query: Query) -> Result<QueryReply, QueryError> {
        let replica = &self.shared.replica;
        let is_slow = |certificate: &Certificate| {
            certificate.get_signatures().len() > MAX_INLINE_SIGNATURES
                && replica.needs_verification(certificate)
        };
        let is_large = matches!(&query, Query::Accounts { ids, certificate }
            if ids.len() > MAX_INLINE_ACCOUNT_IDS || certificate.as_deref().is_some_and(is_slow));
        if is_large || replica.ledger.is_locked_exclusive() {
            return self.run_slow_read(query).await;
        }
        replica.answer_query(&query, self.shared.get_monotonic_us())
    }

    /// Verifiers learn of finality milliseconds after the submitter does, but nearly all of them have
    /// executed the block by then. Only one that has not waits for `known_height`.
    async fn read_known_block(&self, known_height: u64, query: Query) -> Result<QueryReply, QueryError> {
        self.wait_for_height(0, 0).await?;
        match self.read_balances(query.clone()).await {
            Err(QueryError::HeightNotReached { .. }) => {
                self.wait_for_height(known_height, MAX_WAIT_MS).await?
            }
            reply => return reply,
        }
        self.read_balances(query).await
    }

    async fn run_slow_read(&self, query: Query) -> Result<QueryReply, QueryError> {
        let _queue_permit = self.queued_reads.try_acquire().map_err(|_| QueryError::Overloaded)?;
        let run_permit = self.running_reads.clone().acquire_owned().await;
        let (shared, history) = (self.shared.clone(), self.history.clone());
        let read = tokio::task::spawn_blocking(move || {
            let _run_permit = run_permit;
            match (query, history) {
                (Query::AccountHistory { account, from_us, to_us, from_position, limit }, Some(history)) => {
                    let (times_us, limit) = (from_us..to_us, limit as usize);
                    read_history(&history, &HistoryQuery { account, times_us, from_position, limit })
                }
                (Query::Holdings, _) => {
                    let holdings = shared.replica.chain.get_reader().read_holdings();
                    Ok(QueryReply {
                        height: holdings.durable_height,
                        answer: Answer::Holdings(Box::new(holdings)),
                    })
                }
                (query, _) => shared.replica.answer_query(&query, shared.get_monotonic_us()),
            }
        });
        read.await.unwrap_or(Err(QueryError::NotReady))
    }
}

#[async_trait]
impl QueryService for NodeService {
    async fn run_query(&self, min_height: u64, query: Query) -> Result<QueryReply, QueryError> {
        let shared = &self.shared;
        let build_reply =
            |answer| QueryReply { height: shared.readable_height.borrow().unwrap_or(0), answer };
        match query {
            Query::Status => {
                let status = shared.build_status();
                let height = status.head.map_or(0, |head| head.height);
                return Ok(QueryReply { height, answer: Answer::Status(Box::new(status)) });
            }
            Query::Holdings => return self.run_slow_read(query).await,
            // Reports matter most when the node is not ready.
            Query::Reports => return Ok(build_reply(Answer::Reports(shared.reports.list_reports()))),
            Query::CommitHeight => return shared.replica.answer_query(&query, shared.get_monotonic_us()),
            Query::Accounts { certificate: Some(ref certificate), .. }
                if certificate.vote.height >= min_height =>
            {
                return self.read_known_block(certificate.vote.height, query).await;
            }
            Query::Finality(_) if self.is_gated_sequencer() => {
                let height = shared.replica.chain.get_head().height;
                if height < min_height {
                    return Err(QueryError::HeightNotReached { min_height, height });
                }
            }
            _ => self.wait_for_height(min_height, MAX_WAIT_MS).await?,
        }
        match query {
            Query::Blocks { from_height, wait_ms, .. } => {
                match self.wait_for_height(from_height, wait_ms).await {
                    Ok(()) | Err(QueryError::HeightNotReached { .. }) => self.run_slow_read(query).await,
                    Err(error) => Err(error),
                }
            }
            Query::StateManifest { height: None } => self.read_final_state(u64::MAX, query).await,
            Query::StateManifest { height: Some(height) } | Query::StateChunk { height, .. } => {
                self.read_final_state(height, query).await
            }
            Query::Account { .. } | Query::Accounts { .. } => self.read_balances(query).await,
            // The head's proof is in memory, and fresh reads wait for it.
            Query::Finality(BlockSelector::Latest) => {
                shared.replica.answer_query(&query, shared.get_monotonic_us())
            }
            _ => self.run_slow_read(query).await,
        }
    }

    async fn confirm_fresh_height(&self) -> Result<u64, QueryError> {
        self.wait_for_height(0, 0).await?;
        let height = self.rounds.confirm_height(Duration::from_millis(MAX_WAIT_MS.into())).await;
        Ok(height.map_err(ReadError::NotFresh)?)
    }

    fn encode_metrics(&self) -> String {
        self.shared.refresh_gauges();
        self.shared.metrics.encode_text()
    }
}
