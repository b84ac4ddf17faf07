//! Carries forwarded envelopes to the other sequencers.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use attestlog_driver::{BATCH_INTERVAL_US, poll_forwarded_frames};
use attestlog_network::PeerNetwork;
use attestlog_types::Role;
use tokio::runtime::Handle;
use tokio::time::sleep;

use crate::host::send_frame;
use crate::shared::Shared;

/// Starts a sequencer's task on `runtime`.
pub fn start_forwarding(shared: &Arc<Shared>, network: &PeerNetwork, runtime: &Handle) {
    let (replica, network) = (shared.replica.clone(), network.clone());
    if replica.role != Role::Sequencer {
        return;
    }
    runtime.spawn(async move {
        loop {
            for (peer, frame) in poll_fn(|context| poll_forwarded_frames(&replica, context)).await {
                send_frame(&network, [peer], &frame);
            }
            // Tokio's timer adds up to 1 ms.
            sleep(Duration::from_micros(BATCH_INTERVAL_US)).await;
        }
    });
}
