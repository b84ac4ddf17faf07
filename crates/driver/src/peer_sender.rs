//! Sends consensus messages in as few packets as it can.

use std::sync::Arc;

use attestlog_consensus::{Certificates, CoreConfig, Message, Recipients};
use attestlog_network::{Lane, Route};
use attestlog_types::{Certificate, Committee, NodeIndex, Phase};

use crate::{Host, PeerFrame};

/// How long a finality certificate for verifiers waits for another broadcast to share a packet with. Half of
/// the finality spacing applies if that is longer.
const MIN_FINALITY_DELAY_US: u64 = 6_000;
/// Likewise for a lock, while the verifiers assemble their own. It is what a block loses if they cannot.
const MESH_LOCK_DELAY_US: u64 = 8_000;
/// A certificate's size and its recipients both grow with the verifiers: 4 MB in all for 301 of them.
const FINALITY_SPACING_PER_VERIFIER_US: u64 = 300;
const MAX_FINALITY_SPACING_US: u64 = 100_000;

/// Every time is monotonic.
pub(crate) struct PeerSender {
    config: CoreConfig,
    committee: Arc<Committee>,
    node: NodeIndex,
    /// Locks that verifiers have yet to get, and when each is due at the latest.
    deferred_locks: Vec<(Certificate, u64)>,
    /// A finality certificate that verifiers have yet to get, and when it is due at the latest.
    deferred_finality: Option<(Certificate, u64)>,
    /// The earliest time at which verifiers get another finality certificate.
    next_finality_us: u64,
}

impl PeerSender {
    pub fn new(config: CoreConfig, committee: Arc<Committee>, node: NodeIndex) -> Self {
        Self {
            config,
            committee,
            node,
            deferred_locks: Vec::new(),
            deferred_finality: None,
            next_finality_us: 0,
        }
    }

    pub fn set_committee(&mut self, committee: Arc<Committee>) {
        self.committee = committee;
    }

    fn get_finality_spacing_us(&self) -> u64 {
        (FINALITY_SPACING_PER_VERIFIER_US * self.committee.get_verifiers().len() as u64)
            .min(MAX_FINALITY_SPACING_US)
    }

    /// Sends the deferred certificates at once.
    pub fn flush_certificates(&mut self, host: &mut impl Host, now_us: u64) {
        self.next_finality_us = 0;
        self.flush_due_certificates(host, now_us);
    }

    pub fn send_message(&mut self, host: &mut impl Host, now_us: u64, to: Recipients, message: Message) {
        let recipients = to.get_nodes(&self.committee);
        let committee = self.committee.clone();
        let non_verifiers = recipients.clone().filter(|node| !committee.is_verifier(*node));
        let is_broadcast = matches!(to, Recipients::All | Recipients::Verifiers);
        let frame = PeerFrame::Consensus(message);
        let is_relayed = is_broadcast && host.select_route(frame.compute_length()) == Route::Relayed;
        match &frame {
            PeerFrame::Consensus(Message::Certificate(finality))
                if to == Recipients::All && finality.vote.phase == Phase::Commit =>
            {
                self.defer_finality(now_us, finality.clone());
                self.send_frame(host, non_verifiers, &frame);
            }
            PeerFrame::Consensus(Message::Certificate(lock))
                if to == Recipients::Verifiers && self.config.uses_mesh(&committee) =>
            {
                self.deferred_locks.push((lock.clone(), now_us + MESH_LOCK_DELAY_US));
            }
            PeerFrame::Consensus(Message::Certificate(lock)) if is_relayed => {
                let (lock, finality) = (Some(lock.clone()), self.take_due_finality(now_us));
                let certificates = Certificates { handover: None, lock, finality };
                host.disseminate_frame(&PeerFrame::Consensus(Message::Certificates(Box::new(certificates))));
            }
            PeerFrame::Consensus(Message::EndTerm { .. } | Message::Handover(_)) if is_relayed => {
                self.send_frame(host, non_verifiers, &frame);
                host.disseminate_frame(&frame);
            }
            // This includes every retransmission, which must not depend on relays.
            _ => {
                if is_broadcast {
                    self.flush_due_certificates(host, now_us);
                }
                self.send_frame(host, recipients, &frame);
            }
        }
    }

    pub fn disseminate_message(&mut self, host: &mut impl Host, now_us: u64, message: Message) {
        let frame = PeerFrame::Consensus(message);
        if host.select_route(frame.compute_length()) == Route::Direct(Lane::Control) {
            self.flush_due_certificates(host, now_us);
        }
        host.disseminate_frame(&frame);
    }

    /// Returns when `flush_due_certificates` must be called.
    pub fn get_deadline_us(&self) -> Option<u64> {
        self.deferred_finality.iter().chain(&self.deferred_locks).map(|(_, deadline_us)| *deadline_us).min()
    }

    pub fn flush_due_certificates(&mut self, host: &mut impl Host, now_us: u64) {
        for (lock, _) in std::mem::take(&mut self.deferred_locks) {
            self.send_frame(
                host,
                self.committee.get_verifiers(),
                &PeerFrame::Consensus(Message::Certificate(lock)),
            );
        }
        let Some(certificate) = self.take_due_finality(now_us) else { return };
        let frame = PeerFrame::Consensus(Message::Certificate(certificate));
        match host.select_route(frame.compute_length()) {
            Route::Relayed => host.disseminate_frame(&frame),
            Route::Direct(_) => self.send_frame(host, self.committee.get_verifiers(), &frame),
        }
    }

    /// No vote or receipt waits for a verifier to learn of finality, so the certificate shares the packet of a
    /// later broadcast, and receipts do not queue behind it. `certificate` replaces `deferred_finality`.
    fn defer_finality(&mut self, now_us: u64, certificate: Certificate) {
        let earliest_us = self.next_finality_us.max(now_us);
        let delay_us = MIN_FINALITY_DELAY_US.max(self.get_finality_spacing_us() / 2);
        let deadline_us = self.deferred_finality.take().map_or(earliest_us + delay_us, |(_, it)| it);
        self.deferred_finality = Some((certificate, deadline_us));
    }

    fn take_due_finality(&mut self, now_us: u64) -> Option<Certificate> {
        let (certificate, _) = self.deferred_finality.take_if(|_| now_us >= self.next_finality_us)?;
        self.next_finality_us = now_us + self.get_finality_spacing_us();
        Some(certificate)
    }

    fn send_frame(
        &self,
        host: &mut impl Host,
        recipients: impl DoubleEndedIterator<Item = NodeIndex> + Clone,
        frame: &PeerFrame,
    ) {
        // The sequencers come first, so that they hold a lock before verifiers refer to it.
        let others = recipients.clone().rev().filter(|peer| !self.committee.is_verifier(*peer));
        let verifiers = recipients.rev().filter(|peer| self.committee.is_verifier(*peer));
        host.send_frame(others.chain(verifiers).filter(|peer| *peer != self.node), frame);
    }
}
