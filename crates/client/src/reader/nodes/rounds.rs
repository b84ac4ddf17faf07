//! Runs freshness rounds over the client port.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use attestlog_types::freshness_proof::CommitStatement;
use attestlog_types::wire::{Answer, BlockSelector, Query};
use attestlog_types::{Committee, Hash, NodeIndex, NodeList};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use super::Connections;
use crate::NodeError;
use crate::freshness::{RoundTransport, StatementTransport};
use crate::reader::DEFAULT_TIMEOUT;
use crate::verifier::{ProofVerifier, make_mismatch_error};

/// How long a round waits for a certificate before more nodes are polled. Each further hedge waits twice as long.
const HEDGE_DELAY: Duration = Duration::from_millis(4);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(320);

#[derive(Clone)]
pub(super) struct ClientTransport(Arc<FinalityPoller>);

/// Long-polls nodes for the next finality certificate, with at most one poll at each node.
struct FinalityPoller {
    verifier: Arc<ProofVerifier>,
    connections: Arc<Connections>,
    /// The nodes with a poll in progress, and whether another one follows it.
    polled_nodes: Mutex<HashMap<NodeIndex, bool>>,
    /// The sequencer or observer that was last the first to prove a height. Verifiers learn of finality up to 15 ms later.
    preferred_node: AtomicU16,
}

impl ClientTransport {
    pub fn new(connections: Arc<Connections>) -> Self {
        let verifier = connections.cluster.verifier.clone();
        let preferred_node = choose_node(verifier.get_committee().get_sequencers()).into();
        Self(Arc::new(FinalityPoller {
            verifier,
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
        self.0.verifier.get_committee()
    }

    async fn query_commit_height(&self, verifier: NodeIndex) -> Result<u64, NodeError> {
        match self.0.connections.send_query(verifier, 0, Query::CommitHeight).await?.answer {
            Answer::CommitHeight(height) => Ok(height),
            _ => Err(make_mismatch_error()),
        }
    }

    async fn wait_for_final_height(&self, height: u64) {
        let poller = &self.0;
        let mut finality = poller.verifier.subscribe_to_head();
        let (mut hedge_delay, mut hedge_time) = (HEDGE_DELAY, Instant::now() + HEDGE_DELAY);
        while poller.verifier.get_verified_height() < height {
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
        let verifier = &self.0.verifier;
        verifier.get_head().map_or(verifier.get_genesis().timestamp_us, |proof| proof.header.timestamp_us)
    }

    async fn query_commit_statement(
        &self,
        verifier: NodeIndex,
        challenge: Hash,
    ) -> Result<CommitStatement, NodeError> {
        match self.0.connections.send_query(verifier, 0, Query::CommitStatement { challenge }).await?.answer {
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
            if result == Ok(Ok(true)) && !self.verifier.get_committee().is_verifier(node) {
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
            (self.verifier.get_verified_height() + 1, Query::Finality(BlockSelector::Latest));
        let reply = self.connections.send_query(node, min_height, query).await?;
        let Answer::Finality(mut proof) = reply.answer else { return Err(make_mismatch_error()) };
        let is_new = proof.header.height > self.verifier.get_verified_height();
        self.verifier.verify_finality(&mut proof)?;
        Ok(is_new)
    }
}
