//! The query connections to all nodes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use attestlog_types::wire::{Answer, BlockSelector, Query, QueryError, QueryReply};
use attestlog_types::{FinalityProof, Header, NodeIndex};
use futures_util::future::BoxFuture;
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::RwLock;
use tokio::time::{Instant, sleep, timeout_at};

use super::connection::NodeConnection;
use crate::NodeError;
use crate::cluster::Cluster;
use crate::peer::{self, Peer};
use crate::verifier::ProofVerifier;

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
const OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct Connections {
    pub cluster: Arc<Cluster>,
    table: RwLock<HashMap<NodeIndex, Arc<NodeConnection>>>,
}

impl Connections {
    pub fn new(cluster: Arc<Cluster>) -> Arc<Self> {
        Arc::new(Self { cluster, table: RwLock::default() })
    }

    /// Replaces a connection that another key than the latest committee's has authenticated.
    pub(super) fn get_connection(&self, node: NodeIndex) -> Arc<NodeConnection> {
        let key = self.cluster.verifier.get_committee().find_member(node).map(|member| member.public_key);
        if let Some(connection) = self.table.read().get(&node).filter(|connection| connection.key == key) {
            return connection.clone();
        }
        let (mut table, committee) = (self.table.write(), self.cluster.verifier.get_committee());
        let find_key = |node| committee.find_member(node).map(|member| member.public_key);
        table.retain(|node, connection| connection.key == find_key(*node));
        let create_connection = || Arc::new(NodeConnection::new(self.cluster.clone(), node, find_key(node)));
        table.entry(node).or_insert_with(create_connection).clone()
    }

    /// Returns the node's reply, which is unverified but for proofs of other epochs. It has no timeout.
    pub async fn send_query(
        &self,
        node: NodeIndex,
        min_height: u64,
        query: Query,
    ) -> Result<QueryReply, NodeError> {
        peer::send_query(&(self, node), min_height, query).await
    }

    /// Repeats `query` while `node` is overloaded.
    pub async fn send_query_until_admitted(
        &self,
        node: NodeIndex,
        min_height: u64,
        query: Query,
    ) -> Result<QueryReply, NodeError> {
        loop {
            match self.send_query(node, min_height, query.clone()).await {
                Err(NodeError::Query(QueryError::Overloaded)) => sleep(OVERLOAD_RETRY_DELAY).await,
                result => return result,
            }
        }
    }

    /// Fetches from `node` what `Cluster::verify_finality` needs for `proof`.
    pub async fn anchor_finality(&self, node: NodeIndex, proof: &mut FinalityProof) -> Result<(), NodeError> {
        peer::anchor_proofs(&(self, node), vec![proof]).await
    }
}

impl Peer for (&Connections, NodeIndex) {
    fn get_verifier(&self) -> &ProofVerifier {
        &self.0.cluster.verifier
    }

    async fn send_request(&self, min_height: u64, query: Query) -> Result<QueryReply, NodeError> {
        self.0.get_connection(self.1).send_request(min_height, query).await
    }

    fn confirm_header<'a>(&'a self, header: &'a Header) -> BoxFuture<'a, bool> {
        Box::pin(async move {
            let committee = &self.get_verifier().get_committee();
            let query_verifier = |verifier| async move {
                let query = Query::Finality(BlockSelector::Height(header.height));
                let reply = (self.0, verifier).send_request(header.height, query).await;
                let is_match =
                    matches!(reply.map(|it| it.answer), Ok(Answer::Finality(it)) if it.header == *header);
                committee.get_stake(verifier) * u64::from(is_match)
            };
            let mut stakes: FuturesUnordered<_> = committee.get_verifiers().map(query_verifier).collect();
            let (mut total_stake, deadline) = (0, Instant::now() + CONFIRMATION_TIMEOUT);
            while !committee.is_blocking(total_stake)
                && let Ok(Some(stake)) = timeout_at(deadline, stakes.next()).await
            {
                total_stake += stake;
            }
            committee.is_blocking(total_stake)
        })
    }
}
