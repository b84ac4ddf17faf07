//! Follows the cluster's time through the gateways, so that new ids do not depend on this machine's wall clock.

use std::future::ready;
use std::sync::{Arc, Weak};
use std::time::Duration;

use attestlog_clock::MachineTime;
use attestlog_types::Hash;
use attestlog_types::wire::{BlockSelector, Query};
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use serde::Deserialize;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::server::Server;
use super::{Client, Shared};
use crate::peer::send_query;

/// Also the largest error of an estimate, since a reply may have been made at any time during its round.
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);
/// The cluster's time slews by at most 100 ms in this interval.
const ROUND_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A gateway's time may be this far ahead of both the wall clock and the log. It could keep an envelope with ids of a
/// much later time, and submit it once the idempotency key is due.
const MAX_UNPROVEN_LEAD_US: i64 = 60_000_000;
/// The head may need the proofs of every epoch.
const PROOF_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Deserialize)]
struct TimeReply {
    cluster_id: Hash,
    time_us: u64,
}

impl Client {
    /// Makes [`generate_id`](crate::generate_id) follow the cluster's time while this client or a clone exists. The
    /// first call waits up to 1 s for the gateways, and 2 s more if the wall clock is over a minute behind. The first
    /// submission also starts it.
    pub async fn synchronize_clock(&self) {
        if let Some(task) = self.start_clock_synchronization() {
            let _ = task.await;
        }
    }

    /// The first measurement has a task of its own, so that it outlasts a caller's timeout.
    pub(super) fn start_clock_synchronization(&self) -> Option<JoinHandle<()>> {
        let shared = (!self.shared.clock_start.initialized()).then(|| self.shared.clone())?;
        Some(tokio::spawn(async move {
            let start_following = async || {
                let is_measured = shared.measure_time().await;
                tokio::spawn(follow_time(Arc::downgrade(&shared), is_measured));
            };
            shared.clock_start.get_or_init(start_following).await;
        }))
    }
}

async fn follow_time(shared: Weak<Shared>, mut is_measured: bool) {
    loop {
        sleep(if is_measured { ROUND_INTERVAL } else { RETRY_INTERVAL }).await;
        let Some(shared) = shared.upgrade() else { return };
        is_measured = shared.measure_time().await;
    }
}

impl Shared {
    /// Takes the median of the gateways. Keeps the previous estimate, and returns false, without a credible time.
    async fn measure_time(&self) -> bool {
        let wall_offset_us = MachineTime::read().get_wall_offset_us();
        let requests = self.gateways.servers.iter().map(|server| server.measure_offset(wall_offset_us));
        let mut offsets_us = Vec::from_iter(join_all(requests).await.into_iter().flatten());
        offsets_us.sort_unstable();
        let Some(&upper_us) = offsets_us.get(offsets_us.len() / 2) else { return false };
        // The wall clock breaks a tie, so one faulty gateway of two cannot move a correct clock.
        let offset_us = wall_offset_us.clamp(offsets_us[(offsets_us.len() - 1) / 2], upper_us);
        let is_credible = offset_us.saturating_sub(wall_offset_us) <= MAX_UNPROVEN_LEAD_US
            || self.has_log_reached(offset_us - MAX_UNPROVEN_LEAD_US).await;
        if is_credible {
            self.reader.get_clock().set_offset(offset_us);
        }
        is_credible
    }

    /// Returns whether a gateway proves a final block whose time is at least `offset_us` after the boot clock.
    async fn has_log_reached(&self, offset_us: i64) -> bool {
        let min_time_us = MachineTime::read_boot_us().saturating_add_signed(offset_us);
        let heads = self.gateways.servers.iter().map(|server| async move {
            let reply = send_query(&**server, 0, Query::Finality(BlockSelector::Latest)).await?;
            self.settings.verifier.verify_selected_header(BlockSelector::Latest, 0, reply.answer)
        });
        let has_proof = FuturesUnordered::from_iter(heads)
            .any(|head| ready(head.is_ok_and(|head| head.header.timestamp_us >= min_time_us)));
        timeout(PROOF_TIMEOUT, has_proof).await.unwrap_or(false)
    }
}

impl Server {
    /// Returns the offset from the boot clock that agrees with the reply and is nearest to `wall_offset_us`.
    async fn measure_offset(&self, wall_offset_us: i64) -> Option<i64> {
        let sent_us = MachineTime::read_boot_us();
        let body = timeout(ROUND_TIMEOUT, self.fetch_body("/v1/time")).await.ok()?.ok()?;
        let reply: TimeReply = serde_json::from_slice(&body).ok()?;
        let [min_us, max_us] = [MachineTime::read_boot_us(), sent_us]
            .map(|boot_us| MachineTime { boot_us, wall_us: reply.time_us }.get_wall_offset_us());
        (reply.cluster_id == self.settings.verifier.get_genesis().get_cluster_id())
            .then(|| wall_offset_us.clamp(min_us, max_us))
    }
}
