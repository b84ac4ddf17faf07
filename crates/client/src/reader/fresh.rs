//! Runs freshness rounds over the client port.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use attestlog_types::freshness_proof::{CommitStatement, FreshnessProof};
use attestlog_types::wire::{Answer, BlockSelector, Query};
use attestlog_types::{Committee, Hash, NodeIndex, NodeList};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use super::{Connections, DEFAULT_TIMEOUT, Reader, make_mismatch_error};
use crate::cluster::Cluster;
use crate::freshness::{Round, RoundTransport, StatementTransport};
use crate::{FreshnessError, LogChange, NodeError, ReadError};

/// How long a round waits for a certificate before more nodes are polled. Each further hedge waits twice as long.
const HEDGE_DELAY: Duration = Duration::from_millis(4);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(320);

/// A round that a read has joined.
pub(super) struct JoinedRound {
    pub round: Arc<Round>,
    /// The highest height that was verified before the round started.
    verified_height: u64,
}

impl Reader {
    /// Runs a freshness round, whatever this reader's `min_height`. Returns a height that covers every receipt
    /// that any client had before the call, and raises the floor height to at least that.
    pub async fn confirm_fresh_height(&self) -> Result<u64, ReadError> {
        self.wait_for_round(&self.join_round()).await
    }

    /// Like `confirm_fresh_height`, with signatures for whoever drew `nonce`. It takes at most 5 s.
    pub async fn prove_freshness(&self, nonce: [u8; 16]) -> Result<FreshnessProof, ReadError> {
        self.check_log_unchanged()?;
        let verified_height = self.get_cluster().get_verified_height();
        let result = self.shared.prover.prove_freshness(nonce).await;
        let get_height = |proof: &FreshnessProof| proof.compute_bound(&self.get_committee()).height;
        self.check_round_result(verified_height, result, get_height)
    }

    /// Runs a freshness round unless the caller has set `min_height`.
    pub(super) async fn ensure_fresh(&self) -> Result<(), ReadError> {
        if self.is_fresh() {
            self.confirm_fresh_height().await?;
        }
        Ok(())
    }

    /// For data that never changes once it is final: only the answer that it is missing can be stale.
    pub(super) async fn read_immutable<T, F: Future<Output = Result<T, ReadError>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T, ReadError> {
        match read().await {
            Err(ReadError::NotFound(_) | ReadError::Unconfirmed) if self.is_fresh() => {
                self.confirm_fresh_height().await?;
                read().await
            }
            result => result,
        }
    }

    pub(super) fn join_round(&self) -> JoinedRound {
        let verified_height = self.get_cluster().get_verified_height();
        JoinedRound { round: self.shared.rounds.join_round(), verified_height }
    }

    pub(super) async fn wait_for_round(&self, joined: &JoinedRound) -> Result<u64, ReadError> {
        self.check_log_unchanged()?;
        let result = self.shared.rounds.wait_for_round(&joined.round, self.timeout).await;
        self.check_round_result(joined.verified_height, result, |height| *height)
    }

    /// `verified_height` is from before the round.
    fn check_round_result<T>(
        &self,
        verified_height: u64,
        result: Result<T, FreshnessError>,
        get_height: impl Fn(&T) -> u64,
    ) -> Result<T, ReadError> {
        self.check_log_unchanged()?;
        match result {
            // In one log, every quorum has a member that reports at least the height of each final block.
            Ok(value) if get_height(&value) < verified_height => {
                Err(LogChange::Shortened { height: verified_height, log_height: get_height(&value) }.into())
            }
            Ok(value) => Ok(value),
            Err(FreshnessError::Rejected { node, error }) => Err(self.make_node_error(node, error)),
            Err(error) => {
                // A restore may have undone the change that made them verifiers.
                if matches!(error, FreshnessError::NoQuorum { .. }) {
                    self.get_cluster().start_epoch_check();
                }
                Err(ReadError::NotFresh(error))
            }
        }
    }
}

#[derive(Clone)]
pub(super) struct ClientTransport(Arc<FinalityPoller>);

/// Long-polls nodes for the next finality certificate, with at most one poll at each node.
struct FinalityPoller {
    cluster: Arc<Cluster>,
    connections: Arc<Connections>,
    /// The nodes with a poll in progress, and whether another one follows it.
    polled_nodes: Mutex<HashMap<NodeIndex, bool>>,
    /// The sequencer or observer that was last the first to prove a height. Verifiers learn of finality up to 15 ms later.
    preferred_node: AtomicU16,
}

impl ClientTransport {
    pub fn new(connections: Arc<Connections>) -> Self {
        let cluster = connections.cluster.clone();
        let preferred_node = choose_node(cluster.get_committee().get_sequencers()).into();
        Self(Arc::new(FinalityPoller {
            cluster,
            connections,
            polled_nodes: Mutex::default(),
            preferred_node,
        }))
    }
}

fn choose_node(nodes: NodeList) -> NodeIndex {
    nodes.as_slice()[rand::random_range(0..nodes.len())]
}

impl RoundTransport for ClientTransport {
    fn get_committee(&self) -> Arc<Committee> {
        self.0.cluster.get_committee()
    }

    async fn query_commit_height(&self, verifier: NodeIndex) -> Result<u64, NodeError> {
        match self.0.connections.send_query(verifier, 0, Query::CommitHeight).await?.answer {
            Answer::CommitHeight(height) => Ok(height),
            _ => Err(make_mismatch_error()),
        }
    }

    async fn wait_for_final_height(&self, height: u64) {
        let poller = &self.0;
        let mut finality = poller.cluster.subscribe_to_finality();
        let (mut hedge_delay, mut hedge_time) = (HEDGE_DELAY, Instant::now() + HEDGE_DELAY);
        // After a log change no height is verified again, and `wait_for_round` discards the result.
        while poller.cluster.get_verified_height() < height && poller.cluster.check_log_unchanged().is_ok() {
            self.prefetch_finality();
            if timeout_at(hedge_time, finality.changed()).await.is_err() {
                let committee = self.get_committee();
                let non_verifiers = committee.get_sequencers().chain(committee.get_observers());
                let verifier = choose_node(committee.get_verifiers());
                non_verifiers.chain([verifier]).for_each(|node| poller.request_poll(node));
                hedge_delay = (hedge_delay * 2).min(MAX_HEDGE_DELAY);
                hedge_time = Instant::now() + hedge_delay;
            }
        }
    }

    fn prefetch_finality(&self) {
        let (committee, node) = (self.get_committee(), self.0.preferred_node.load(Ordering::Relaxed));
        self.0.request_poll(if committee.is_member(node) {
            node
        } else {
            choose_node(committee.get_sequencers())
        });
    }
}

impl StatementTransport for ClientTransport {
    fn get_final_time_us(&self) -> u64 {
        let cluster = &self.0.cluster;
        cluster.get_latest_finality().map_or(cluster.genesis.timestamp_us, |proof| proof.header.timestamp_us)
    }

    async fn query_commit_statement(
        &self,
        verifier: NodeIndex,
        challenge: Hash,
    ) -> Result<CommitStatement, NodeError> {
        let connection = self.0.connections.get_connection(verifier);
        match connection.send_request(0, Query::CommitStatement { challenge }).await?.answer {
            Answer::CommitStatement(statement) => Ok(statement),
            _ => Err(make_mismatch_error()),
        }
    }
}

impl FinalityPoller {
    /// A poll in progress may be for a lower height than the caller needs, so another one follows it.
    fn request_poll(self: &Arc<Self>, node: NodeIndex) {
        if !*self.polled_nodes.lock().entry(node).and_modify(|is_repeated| *is_repeated = true).or_default() {
            tokio::spawn(self.clone().run_polls(node));
        }
    }

    async fn run_polls(self: Arc<Self>, node: NodeIndex) {
        loop {
            let result = timeout(DEFAULT_TIMEOUT, self.poll_node(node)).await;
            if result == Ok(Ok(true)) && !self.cluster.get_committee().is_verifier(node) {
                self.preferred_node.store(node, Ordering::Relaxed);
            }
            let mut polled_nodes = self.polled_nodes.lock();
            if polled_nodes.remove(&node) != Some(true) {
                return;
            }
            polled_nodes.insert(node, false);
        }
    }

    /// Returns whether `node` was the first to prove a height to this process.
    async fn poll_node(&self, node: NodeIndex) -> Result<bool, NodeError> {
        let (min_height, query) =
            (self.cluster.get_verified_height() + 1, Query::Finality(BlockSelector::Latest));
        let reply = self.connections.send_query(node, min_height, query).await?;
        let Answer::Finality(mut proof) = reply.answer else { return Err(make_mismatch_error()) };
        let is_new = proof.header.height > self.cluster.get_verified_height();
        self.cluster.verify_finality(&mut proof)?;
        Ok(is_new)
    }
}
