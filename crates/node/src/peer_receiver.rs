//! Decodes the frames of peers, and passes each to the thread that handles it.

use std::sync::Arc;
use std::time::Instant;

use attestlog_catchup::SyncMessage;
use attestlog_consensus::{Input, Message};
use attestlog_network::{Lane, PeerHandler};
use attestlog_replica::ForwardedBatch;
use attestlog_types::NodeIndex;
use bytes::Bytes;
use tokio::sync::Semaphore;

use crate::catch_up::CatchUpEvent;
use crate::catch_up_server::ServerJob;
use crate::forwarding::receive_batch;
use crate::metrics::Stage;
use crate::shared::Shared;

/// Frames beyond this many bytes from one peer on one lane are dropped while the core is busy. A limit shared
/// by all peers would let a faulty one cause the loss of honest frames.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// What a small frame counts for.
const MIN_FRAME_COST_BYTES: usize = 4 << 10;

pub struct PeerReceiver {
    shared: Arc<Shared>,
    /// By node index and lane.
    queue_budgets: Vec<[Arc<Semaphore>; Lane::ALL.len()]>,
}

impl PeerReceiver {
    pub fn new(shared: Arc<Shared>) -> Self {
        let create_budgets = |_| Lane::ALL.map(|_| Arc::new(Semaphore::new(MAX_QUEUED_BYTES)));
        Self { queue_budgets: shared.replica.genesis.get_nodes().map(create_budgets).collect(), shared }
    }
}

impl PeerHandler for PeerReceiver {
    fn handle_frame(&self, from: NodeIndex, lane: Lane, frame: Bytes) {
        let cost = frame.len().max(MIN_FRAME_COST_BYTES) as u32;
        let budget = &self.queue_budgets[usize::from(from)][lane as usize];
        let Ok(permit) = budget.clone().try_acquire_many_owned(cost) else {
            return;
        };
        // A frame that fails here is reported below, because it is no consensus message either.
        match SyncMessage::decode(&frame) {
            Some(SyncMessage::Request(request)) => {
                return self.shared.catch_up_server.push_job(from, ServerJob::Sync(request));
            }
            Some(SyncMessage::Reply(request, reply)) => {
                return self.shared.send_catch_up_event(CatchUpEvent::Reply {
                    from,
                    request,
                    reply,
                    _permit: permit,
                });
            }
            None => {}
        }
        if let Some(batch) = ForwardedBatch::decode(&frame) {
            return receive_batch(&self.shared, from, batch);
        }
        let start = Instant::now();
        match Message::decode(&frame) {
            Ok(message) => {
                if matches!(message, Message::Proposal { .. }) {
                    self.shared.metrics.record_stage(Stage::Decode, start.elapsed());
                }
                self.shared.liveness.record_message(from, &message, self.shared.get_monotonic_us());
                self.shared.send_peer_input(from, Input::Message { from, message }, Some(permit));
            }
            Err(error) => {
                tracing::warn!(peer = self.shared.replica.genesis.get_node(from).name, %error, "dropped a frame")
            }
        }
    }

    fn handle_connected(&self, peer: NodeIndex) {
        self.shared.send_peer_input(peer, Input::PeerConnected(peer), None);
    }

    fn handle_disconnected(&self, peer: NodeIndex) {
        self.shared.send_peer_input(peer, Input::PeerDisconnected(peer), None);
        self.shared.send_catch_up_event(CatchUpEvent::Disconnected(peer));
        self.shared.replica.submissions.lock().handle_disconnect(peer);
    }
}
