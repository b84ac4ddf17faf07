//! Refuses the proofs of a node that has missed a restore and reaches no peer. Its certificates stay valid, and an
//! old block conflicts with no header that the client knows. But its head is stale, and another server contradicts it.

use std::sync::Arc;
use std::time::Duration;

use attestlog_types::Header;
use attestlog_types::wire::{Answer, BlockSelector, Query};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::error::ServerError;
use super::server::Server;
use crate::block_checks::is_recent;
use crate::cluster::describe_replaced_log;
use crate::get_cluster_time_us;

/// The other servers may be down, so a call goes on without their verdict after this time.
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// No connection shows that a server has restarted.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// When a server was last checked, and the height of its head if that is replaced.
pub(super) type HeadCheck = Mutex<Option<(Instant, Option<u64>)>>;

impl Server {
    /// Call it before accepting a proof of `header` from this server.
    pub(super) async fn check_head(&self, header: &Header) -> Result<(), ServerError> {
        // A gateway checks its nodes itself.
        if self.is_gateway || is_recent(header, get_cluster_time_us()) {
            return Ok(());
        }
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
        let mut replies = FuturesUnordered::from_iter(servers.iter().map(|it| it.prove_replacement(&head)));
        while replies.next().await?.is_none() {}
        Some(head.height)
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
