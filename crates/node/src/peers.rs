//! Carries consensus messages over the peer mesh.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_catchup::SyncMessage;
use attestlog_consensus::{Input, Message, Recipients, TrafficClass};
use attestlog_network::{Lane, PeerHandler, PeerNetwork};
use attestlog_replica::ForwardedBatch;
use attestlog_types::{NodeIndex, Phase};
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
/// A smaller block delays a vote by less than a second connection's wake-ups would.
const MAX_CONTROL_BLOCK_BYTES: usize = 64 << 10;
/// How long a finality certificate for verifiers waits for another broadcast to share a packet with. Half of
/// the finality spacing applies if that is longer.
const MIN_FINALITY_DELAY: Duration = Duration::from_millis(6);
/// A certificate's size and its recipients both grow with the verifiers: 4 MB in all for 301 of them.
const FINALITY_SPACING_PER_VERIFIER: Duration = Duration::from_micros(300);
const MAX_FINALITY_SPACING: Duration = Duration::from_millis(100);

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

pub struct PeerSender {
    shared: Arc<Shared>,
    network: PeerNetwork,
    /// A finality certificate that verifiers have yet to get, and when it is due at the latest.
    deferred_finality: Option<(Bytes, Instant)>,
    /// The earliest time at which verifiers get another finality certificate.
    next_finality_time: Instant,
    finality_spacing: Duration,
}

impl PeerSender {
    pub fn new(shared: Arc<Shared>, network: PeerNetwork) -> Self {
        let verifier_count = u32::from(shared.replica.genesis.get_verifiers().end);
        let finality_spacing = (FINALITY_SPACING_PER_VERIFIER * verifier_count).min(MAX_FINALITY_SPACING);
        Self {
            shared,
            network,
            finality_spacing,
            deferred_finality: None,
            next_finality_time: Instant::now(),
        }
    }

    pub fn get_network(&self) -> &PeerNetwork {
        &self.network
    }

    pub fn send_message(&mut self, to: Recipients, message: &Message) {
        let (frame, genesis) = (message.encode(), &self.shared.replica.genesis);
        let mut recipients = to.get_nodes(genesis);
        let is_finality =
            matches!(message, Message::Certificate(certificate) if certificate.vote.phase == Phase::Commit);
        if to == Recipients::All && is_finality {
            // No vote or receipt waits for a verifier to learn of finality, so the certificate shares the
            // packet of the next broadcast, and receipts do not queue behind it. It covers an earlier one.
            recipients.start = genesis.get_verifiers().end;
            let earliest = self.next_finality_time.max(Instant::now());
            let deadline =
                self.get_deadline().unwrap_or(earliest + MIN_FINALITY_DELAY.max(self.finality_spacing / 2));
            self.deferred_finality = Some((frame.clone(), deadline));
        } else if matches!(to, Recipients::All | Recipients::Verifiers) {
            self.flush_finality_if_due();
        }
        self.send_frame(recipients, select_lane(message, &frame), &frame, message.into());
    }

    pub fn disseminate_message(&mut self, message: &Message) {
        let payload = message.encode();
        if self.network.uses_control_lane(payload.len()) {
            self.flush_finality_if_due();
        }
        self.network.disseminate(payload);
    }

    /// Returns when `flush_finality_if_due` must be called.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.deferred_finality.as_ref().map(|(_, deadline)| *deadline)
    }

    pub fn flush_finality_if_due(&mut self) {
        let now = Instant::now();
        if let Some((frame, _)) = self.deferred_finality.take_if(|_| now >= self.next_finality_time) {
            let verifiers = self.shared.replica.genesis.get_verifiers();
            self.next_finality_time = now + self.finality_spacing;
            self.send_frame(verifiers, Lane::Control, &frame, "deferred_finality");
        }
    }

    fn send_frame(&self, recipients: Range<NodeIndex>, lane: Lane, frame: &Bytes, kind: &'static str) {
        let sent_bytes = self.shared.metrics.consensus_sent_bytes.get_or_create_owned(&[("kind", kind)]);
        // Descending order serves the sequencers first, so that they hold a lock before verifiers refer to it.
        for peer in recipients.rev().filter(|peer| *peer != self.shared.replica.node) {
            sent_bytes.inc_by(frame.len() as u64);
            self.network.send(peer, lane, frame.clone());
        }
    }
}

fn select_lane(message: &Message, frame: &Bytes) -> Lane {
    match message.get_traffic_class() {
        TrafficClass::Bulk if frame.len() > MAX_CONTROL_BLOCK_BYTES => Lane::Bulk,
        TrafficClass::Control | TrafficClass::Bulk => Lane::Control,
        TrafficClass::Sync => Lane::Sync,
    }
}
