//! Carries forwarded envelopes between sequencers, and decides when this one offers to forward.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use attestlog_config::TuningConfig;
use attestlog_consensus::CoreStatus;
use attestlog_network::{Lane, PeerNetwork};
use attestlog_replica::ForwardedBatch;
use attestlog_types::NodeIndex;
use tokio::runtime::Handle;
use tokio::time::sleep;

use crate::shared::{Event, Shared};

/// Fewer clients send few packets, because each batches, so the extra hop would only add latency.
const DEFAULT_MIN_CONNECTIONS: usize = 64;
/// The pause after each batch. Tokio's timer adds up to 1 ms.
const BATCH_INTERVAL: Duration = Duration::from_millis(1);
const OFFER_INTERVAL: Duration = Duration::from_millis(100);
/// A forwarded envelope is forgotten after one to two of these. Its client has resent it long before.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// A standby that trails by more blocks would send its receipts late.
const MAX_LAG_BLOCKS: u64 = 32;

/// Starts the tasks of a sequencer on `runtime`.
pub fn start_forwarding(
    shared: &Arc<Shared>,
    network: &PeerNetwork,
    tuning: &TuningConfig,
    runtime: &Handle,
) {
    if !shared.replica.genesis.is_sequencer(shared.replica.node) {
        return;
    }
    let min_connections = tuning.forwarding_min_connections.unwrap_or(DEFAULT_MIN_CONNECTIONS);
    runtime.spawn(send_batches(shared.clone(), network.clone()));
    runtime.spawn(update_offer(shared.clone(), min_connections));
    runtime.spawn(expire_envelopes(shared.clone()));
}

pub fn receive_batch(shared: &Shared, from: NodeIndex, batch: ForwardedBatch) {
    let genesis = &shared.replica.genesis;
    if !genesis.is_sequencer(from) || !genesis.is_sequencer(shared.replica.node) {
        return tracing::warn!(
            peer = genesis.get_node(from).name,
            "dropped a batch: only sequencers forward"
        );
    }
    #[cfg(feature = "fault-injection")]
    let batch = crate::faults::censor_batch(batch);
    shared.metrics.forwarded_envelopes.inc_by(batch.envelopes.len() as u64);
    let admission = shared.replica.submissions.lock().admit_batch(from, batch);
    shared.metrics.refusals.inc_by(admission.overloaded_count);
    if admission.has_pool_grown {
        shared.send_event(Event::PoolGrew);
    }
}

async fn send_batches(shared: Arc<Shared>, network: PeerNetwork) {
    loop {
        for (peer, batch) in poll_fn(|context| shared.replica.submissions.lock().poll_batches(context)).await
        {
            // The recipient's consensus thread would have to decode a frame of the Control lane.
            network.send(peer, Lane::Bulk, batch.encode());
        }
        sleep(BATCH_INTERVAL).await;
    }
}

async fn update_offer(shared: Arc<Shared>, min_connections: usize) {
    let mut offers_forwarding = false;
    loop {
        sleep(OFFER_INTERVAL).await;
        let is_caught_up = shared.status.lock().core.as_ref().is_some_and(is_caught_up);
        // Every change is a message to every client, so an offer lasts until half of them have left.
        let required_count = if offers_forwarding { min_connections.div_ceil(2) } else { min_connections };
        let mut submissions = shared.replica.submissions.lock();
        offers_forwarding = is_caught_up && submissions.get_client_count() >= required_count;
        submissions.set_forwarding_offer(offers_forwarding);
    }
}

fn is_caught_up(status: &CoreStatus) -> bool {
    status.ready && status.certified_height <= status.final_height + MAX_LAG_BLOCKS
}

async fn expire_envelopes(shared: Arc<Shared>) {
    loop {
        sleep(EXPIRY_INTERVAL).await;
        shared.replica.submissions.lock().expire_forwarded();
    }
}
