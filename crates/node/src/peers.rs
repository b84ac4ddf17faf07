//! Carries consensus messages over the peer mesh.

use std::sync::Arc;

use attestlog_catchup::SyncMessage;
use attestlog_consensus::{Input, Message, Recipients, TrafficClass};
use attestlog_network::{Lane, PeerHandler, PeerNetwork};
use attestlog_types::NodeIndex;
use bytes::Bytes;
use tokio::sync::Semaphore;

use crate::catch_up::CatchUpEvent;
use crate::catch_up_server::ServerJob;
use crate::metrics::Stage;
use crate::shared::{Event, Shared};

/// Frames beyond this many bytes for one lane are dropped while the core is busy.
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// What a small frame counts for.
const MIN_FRAME_COST_BYTES: usize = 4 << 10;
/// A smaller block delays a vote by less than a second connection's wake-ups would.
const MAX_CONTROL_BLOCK_BYTES: usize = 64 << 10;

pub struct PeerReceiver {
    shared: Arc<Shared>,
    queue_budgets: [Arc<Semaphore>; Lane::ALL.len()],
}

impl PeerReceiver {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, queue_budgets: Lane::ALL.map(|_| Arc::new(Semaphore::new(MAX_QUEUED_BYTES))) }
    }
}

impl PeerHandler for PeerReceiver {
    fn handle_frame(&self, from: NodeIndex, lane: Lane, frame: Bytes) {
        let cost = frame.len().max(MIN_FRAME_COST_BYTES) as u32;
        let Ok(permit) = self.queue_budgets[lane as usize].clone().try_acquire_many_owned(cost) else {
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
        let start = std::time::Instant::now();
        match Message::decode(&frame) {
            Ok(message) => {
                if matches!(message, Message::Proposal { .. }) {
                    self.shared.metrics.record_stage(Stage::Decode, start.elapsed());
                }
                self.shared.liveness.record_message(from, &message, self.shared.get_monotonic_us());
                self.shared.send_event(Event::PeerInput(Input::Message { from, message }, permit));
            }
            Err(error) => {
                tracing::warn!(peer = self.shared.replica.genesis.get_node(from).name, %error, "dropped a frame")
            }
        }
    }

    fn handle_connected(&self, peer: NodeIndex) {
        self.shared.send_event(Event::Input(Input::PeerConnected(peer)));
    }

    fn handle_disconnected(&self, peer: NodeIndex) {
        self.shared.send_event(Event::Input(Input::PeerDisconnected(peer)));
        self.shared.send_catch_up_event(CatchUpEvent::Disconnected(peer));
    }
}

#[derive(Clone)]
pub struct PeerSender {
    shared: Arc<Shared>,
    network: PeerNetwork,
}

impl PeerSender {
    pub fn new(shared: Arc<Shared>, network: PeerNetwork) -> Self {
        Self { shared, network }
    }

    pub fn get_network(&self) -> &PeerNetwork {
        &self.network
    }

    pub fn send_message(&self, to: Recipients, message: &Message) {
        let frame = message.encode();
        let lane = match message.get_traffic_class() {
            TrafficClass::Bulk if frame.len() > MAX_CONTROL_BLOCK_BYTES => Lane::Bulk,
            TrafficClass::Control | TrafficClass::Bulk => Lane::Control,
            TrafficClass::Sync => Lane::Sync,
        };
        let replica = &self.shared.replica;
        for peer in to.get_nodes(&replica.genesis).filter(|peer| *peer != replica.node) {
            self.network.send(peer, lane, frame.clone());
        }
    }
}
