//! Runs freshness rounds over the peer mesh, for HTTP callers that reach only this node.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use attestlog_client::{NodeError, RoundTransport, StatementTransport};
use attestlog_driver::{CommitHeightMessage, PeerFrame};
use attestlog_network::PeerNetwork;
use attestlog_types::freshness_proof::CommitStatement;
use attestlog_types::wire::QueryError;
use attestlog_types::{Committee, Hash, NodeIndex};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::host::send_frame;
use crate::shared::Shared;

/// By verifier and request id.
type OpenRequests<T> = Mutex<HashMap<(NodeIndex, u64), oneshot::Sender<Option<T>>>>;

/// Matches the verifiers' replies to this node's requests, and sends its own replies.
pub struct CommitHeightExchange {
    /// Unset until the peer network has started.
    network: OnceLock<PeerNetwork>,
    /// Starts at random, so that a reply that was queued for an earlier process matches no request.
    next_request_id: AtomicU64,
    requests: OpenRequests<u64>,
    statement_requests: OpenRequests<CommitStatement>,
}

impl CommitHeightExchange {
    pub fn new() -> Self {
        let next_request_id = AtomicU64::new(rand::random());
        Self {
            network: OnceLock::new(),
            next_request_id,
            requests: Mutex::default(),
            statement_requests: Mutex::default(),
        }
    }

    pub fn set_network(&self, network: PeerNetwork) {
        self.network.get_or_init(|| network);
    }

    /// A message that is lost is replaced by that of a later round.
    pub fn send_message(&self, peer: NodeIndex, message: CommitHeightMessage) {
        if let Some(network) = self.network.get() {
            send_frame(network, [peer], &PeerFrame::CommitHeight(message));
        }
    }

    pub fn handle_reply(&self, verifier: NodeIndex, request_id: u64, height: Option<u64>) {
        complete_request(&self.requests, (verifier, request_id), height);
    }

    pub fn handle_statement(&self, verifier: NodeIndex, request_id: u64, statement: Option<CommitStatement>) {
        complete_request(&self.statement_requests, (verifier, request_id), statement);
    }

    async fn query_verifier<T>(
        &self,
        verifier: NodeIndex,
        requests: &OpenRequests<T>,
        create_message: impl FnOnce(u64) -> CommitHeightMessage,
    ) -> Option<T> {
        let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let (sender, receiver) = oneshot::channel();
        requests.lock().insert((verifier, request_id), sender);
        let _cleanup = scopeguard::guard((), |()| drop(requests.lock().remove(&(verifier, request_id))));
        self.send_message(verifier, create_message(request_id));
        receiver.await.ok().flatten()
    }
}

fn complete_request<T>(requests: &OpenRequests<T>, key: (NodeIndex, u64), reply: Option<T>) {
    if let Some(sender) = requests.lock().remove(&key) {
        // The round may have ended.
        let _ = sender.send(reply);
    }
}

pub struct PeerTransport(pub Arc<Shared>);

impl RoundTransport for PeerTransport {
    fn get_committee(&self) -> Arc<Committee> {
        self.0.replica.get_committee()
    }

    async fn query_commit_height(&self, verifier: NodeIndex) -> Result<u64, NodeError> {
        let (exchange, create_message) =
            (&self.0.commit_heights, |request_id| CommitHeightMessage::Request { request_id });
        let height = match verifier == self.0.replica.node {
            true => self.0.replica.get_commit_height(),
            false => exchange.query_verifier(verifier, &exchange.requests, create_message).await,
        };
        Ok(height.ok_or(QueryError::NotReady)?)
    }

    async fn wait_for_final_height(&self, height: u64) {
        let mut heights = self.0.readable_height.subscribe();
        // The sender lives in `Shared`.
        let _ = heights.wait_for(|readable_height| *readable_height >= Some(height)).await;
        let epoch = self.0.replica.chain.get_head().get_child_epoch();
        let _ =
            self.0.membership.subscribe().wait_for(|membership| membership.committee.epoch >= epoch).await;
    }
}

impl StatementTransport for PeerTransport {
    fn get_final_time_us(&self) -> u64 {
        self.0.replica.chain.get_head().timestamp_us
    }

    async fn query_commit_statement(
        &self,
        verifier: NodeIndex,
        challenge: Hash,
    ) -> Result<CommitStatement, NodeError> {
        let exchange = &self.0.commit_heights;
        let create_message = |request_id| CommitHeightMessage::StatementRequest { request_id, challenge };
        let statement = match verifier == self.0.replica.node {
            true => self.0.replica.sign_commit_height(&challenge),
            false => exchange.query_verifier(verifier, &exchange.statement_requests, create_message).await,
        };
        Ok(statement.ok_or(QueryError::NotReady)?)
    }
}
