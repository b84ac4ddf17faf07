//! Refuses the proofs of a node that has missed a restore and reaches no peer. Its certificates stay valid, and an
//! old block conflicts with no header that the client knows. But its head is stale, and another server contradicts it.
//! If it lies about its head, the time of the block shows which server to ask.

use std::sync::Arc;
use std::time::Duration;

use attestlog_types::Header;
use attestlog_types::holdings::Holdings;
use attestlog_types::wire::{Answer, BlockSelector, Query};
use futures_util::future::try_join;
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use super::Trust;
use super::error::ServerError;
use super::server::Server;
use crate::block_checks::is_recent;
use crate::cluster::describe_replaced_log;
use crate::get_cluster_time_us;

/// The other servers may be down, so a call goes on without their verdict after this time.
pub(super) const CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// Shorter, because reads of a live log wait for it too.
const HOLDINGS_TIMEOUT: Duration = Duration::from_millis(400);
/// No connection shows that a server has restarted.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// When a server was last checked, and the height of its head if that is replaced.
pub(super) type HeadCheck = Mutex<Option<(Instant, Option<u64>)>>;

impl Trust {
    /// Ends once over half of the nodes have answered, not counting those that are known to be silent.
    async fn collect_pauses(self: Arc<Self>) {
        let (servers, deadline) = (self.epoch_confirmer.list_servers(), Instant::now() + HOLDINGS_TIMEOUT);
        let nodes = servers.iter().filter(|server| !server.is_gateway && !server.is_silent());
        let mut replies =
            FuturesUnordered::from_iter(nodes.map(|node| async move { (node, node.fetch_holdings().await) }));
        let mut missing_count = replies.len() / 2 + 1;
        while missing_count > 0
            && let Ok(Some((node, reply))) = timeout_at(deadline, replies.next()).await
        {
            if let Some(holdings) = reply {
                missing_count -= 1;
                self.stated_pauses.record_holdings(node.url.clone(), holdings);
            }
        }
    }
}

impl Server {
    /// Call it before accepting a proof of `header` from this server.
    pub(super) async fn check_not_replaced(&self, header: &Header) -> Result<(), ServerError> {
        // A gateway checks its nodes itself, and a restore takes longer than a header is recent.
        if !self.is_gateway && !is_recent(header, get_cluster_time_us()) {
            Box::pin(try_join(self.check_head(), self.check_stated_pauses(header))).await?;
        }
        Ok(())
    }

    /// A stated pause is one node's word, so that node must also prove another block at the height of `header`.
    async fn check_stated_pauses(&self, header: &Header) -> Result<(), ServerError> {
        let (pauses, mut nodes) = (&self.trust.stated_pauses, self.trust.epoch_confirmer.list_servers());
        nodes.retain(|server| !server.is_gateway && server.url != self.url);
        if nodes.is_empty() {
            return Ok(());
        }
        pauses.ensure_recent(|| self.trust.clone().collect_pauses()).await;
        let urls = pauses.list_sources(header);
        nodes.retain(|node| urls.contains(&node.url));
        if let Ok(Some(())) = timeout(CHECK_TIMEOUT, find_replacement(&nodes, header)).await {
            return Err(describe_replaced_log(header.height).into());
        }
        // Otherwise a false pause would delay the check of every block.
        nodes.iter().for_each(|node| pauses.remove_source(&node.url));
        Ok(())
    }

    async fn fetch_holdings(&self) -> Option<Holdings> {
        let Answer::Holdings(holdings) = self.send_query(0, false, Query::Holdings).await.ok()? else {
            return None;
        };
        Some(*holdings).filter(Holdings::is_well_formed)
    }

    async fn check_head(&self) -> Result<(), ServerError> {
        let (own, others): (Vec<_>, Vec<_>) =
            self.trust.epoch_confirmer.list_servers().into_iter().partition(|server| server.url == self.url);
        let Some(server) = own.into_iter().next().filter(|_| !others.is_empty()) else { return Ok(()) };
        // A task, so that calls with a shorter timeout do not cancel it every time.
        let check = tokio::spawn(async move {
            let mut last_check = server.head_check.lock().await;
            if last_check.is_none_or(|(time, _)| time.elapsed() >= CHECK_INTERVAL) {
                let height = timeout(CHECK_TIMEOUT, server.find_replaced_head(&others)).await.ok().flatten();
                *last_check = Some((Instant::now(), height));
            }
            last_check.and_then(|(_, height)| height)
        });
        match check.await.map_err(|error| ServerError::new_unavailable(error.to_string()))? {
            Some(height) => Err(describe_replaced_log(height).into()),
            None => Ok(()),
        }
    }

    async fn find_replaced_head(&self, servers: &[Arc<Server>]) -> Option<u64> {
        let Answer::Status(status) = self.send_query(0, false, Query::Status).await.ok()? else {
            return None;
        };
        let head = status.head.filter(|head| !is_recent(head, status.clock_us))?;
        find_replacement(servers, &head).await.map(|()| head.height)
    }

    /// Succeeds if this server has a certified block that is newer than `header` and not above it.
    async fn prove_replacement(&self, header: &Header) -> Option<()> {
        let fetch_proof = async |selector| match self.send_query(0, false, Query::Finality(selector)).await {
            Ok(Answer::Finality(proof)) => Some(proof),
            _ => None,
        };
        let mut proof = fetch_proof(BlockSelector::Latest).await?;
        if proof.header.height > header.height {
            proof = fetch_proof(BlockSelector::Height(header.height)).await?;
        }
        (proof.header.height <= header.height && proof.header.timestamp_us > header.timestamp_us)
            .then_some(())?;
        self.verify_in_known_epochs(&mut proof).await.ok()
    }
}

/// Succeeds once one of `servers` proves that `header` is replaced.
async fn find_replacement(servers: &[Arc<Server>], header: &Header) -> Option<()> {
    let mut replies = FuturesUnordered::from_iter(servers.iter().map(|it| it.prove_replacement(header)));
    while replies.next().await?.is_none() {}
    Some(())
}
