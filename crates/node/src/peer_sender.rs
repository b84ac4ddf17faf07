//! Sends consensus messages over the peer mesh in as few packets as it can.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_consensus::{Certificates, Message, Recipients, TrafficClass};
use attestlog_network::{Lane, PeerNetwork, Route};
use attestlog_types::{Certificate, NodeIndex, Phase};
use bytes::Bytes;

use crate::shared::Shared;

/// A smaller block delays a vote by less than a second connection's wake-ups would.
const MAX_CONTROL_BLOCK_BYTES: usize = 64 << 10;
/// How long a finality certificate for verifiers waits for another broadcast to share a packet with. Half of
/// the finality spacing applies if that is longer.
const MIN_FINALITY_DELAY: Duration = Duration::from_millis(6);
/// A certificate's size and its recipients both grow with the verifiers: 4 MB in all for 301 of them.
const FINALITY_SPACING_PER_VERIFIER: Duration = Duration::from_micros(300);
const MAX_FINALITY_SPACING: Duration = Duration::from_millis(100);

pub struct PeerSender {
    shared: Arc<Shared>,
    network: PeerNetwork,
    /// A finality certificate that verifiers have yet to get, and when it is due at the latest.
    deferred_finality: Option<(Certificate, Instant)>,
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
        let recipients = to.get_nodes(genesis);
        let non_verifiers = genesis.get_verifiers().end..recipients.end;
        let is_broadcast = matches!(to, Recipients::All | Recipients::Verifiers);
        let is_relayed = is_broadcast && self.network.select_route(frame.len()) == Route::Relayed;
        match message {
            Message::Certificate(finality)
                if to == Recipients::All && finality.vote.phase == Phase::Commit =>
            {
                self.defer_finality(finality.clone());
                self.send_frame(non_verifiers, message, &frame);
            }
            Message::Certificate(lock) if is_relayed => {
                let (lock, finality) = (Some(lock.clone()), self.take_due_finality());
                let certificates = Certificates { handover: None, lock, finality };
                self.network.disseminate(Message::Certificates(Box::new(certificates)).encode());
            }
            Message::EndTerm { .. } | Message::Handover(_) if is_relayed => {
                self.send_frame(non_verifiers, message, &frame);
                self.network.disseminate(frame);
            }
            // This includes every retransmission, which must not depend on relays.
            _ => {
                if is_broadcast {
                    self.flush_finality_if_due();
                }
                self.send_frame(recipients, message, &frame);
            }
        }
    }

    pub fn disseminate_message(&mut self, message: &Message) {
        let payload = message.encode();
        if self.network.select_route(payload.len()) == Route::Direct(Lane::Control) {
            self.flush_finality_if_due();
        }
        self.network.disseminate(payload);
    }

    /// Returns when `flush_finality_if_due` must be called.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.deferred_finality.as_ref().map(|(_, deadline)| *deadline)
    }

    pub fn flush_finality_if_due(&mut self) {
        let Some(message) = self.take_due_finality().map(Message::Certificate) else { return };
        let frame = message.encode();
        match self.network.select_route(frame.len()) {
            Route::Relayed => self.network.disseminate(frame),
            Route::Direct(_) => {
                self.send_frame(self.shared.replica.genesis.get_verifiers(), &message, &frame)
            }
        }
    }

    /// No vote or receipt waits for a verifier to learn of finality, so the certificate shares the packet of a
    /// later broadcast, and receipts do not queue behind it. It covers an earlier one.
    fn defer_finality(&mut self, certificate: Certificate) {
        let earliest = self.next_finality_time.max(Instant::now());
        let delay = MIN_FINALITY_DELAY.max(self.finality_spacing / 2);
        self.deferred_finality = Some((certificate, self.get_deadline().unwrap_or(earliest + delay)));
    }

    fn take_due_finality(&mut self) -> Option<Certificate> {
        let now = Instant::now();
        let (certificate, _) = self.deferred_finality.take_if(|_| now >= self.next_finality_time)?;
        self.next_finality_time = now + self.finality_spacing;
        Some(certificate)
    }

    /// `frame` is the encoding of `message`.
    fn send_frame(&self, recipients: Range<NodeIndex>, message: &Message, frame: &Bytes) {
        let lane = select_lane(message, frame);
        let sent_bytes =
            self.shared.metrics.consensus_sent_bytes.get_or_create_owned(&[("kind", message.into())]);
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
