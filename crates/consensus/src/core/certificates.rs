//! Verifies and adopts certificates, which are the only way to enter a view or raise a lock.

use std::collections::VecDeque;

use attestlog_types::{Certificate, NodeIndex, Phase, Role};

use super::term::get_age_us;
use super::{Context, Core, ProtocolState};
use crate::handover::get_view_block;
use crate::rules::Rank;
use crate::{Certificates, HandoverCertificate, Message, Recipients};

const MAX_CACHED_CERTIFICATES: usize = 32;
/// With the sequencer's window, this stays within `MAX_ATTESTED_DEPTH`.
const MAX_DEFERRED_HEIGHTS: u64 = 8;

#[derive(Debug, Default)]
pub(super) struct CertificateStore {
    pub highest: Certificates,
    /// Recently verified certificates, so that none is verified twice.
    verified: VecDeque<Certificate>,
    /// The latest finality certificate from the view's sequencer, not yet verified.
    deferred_finality: Option<Certificate>,
    next_finality_us: u64,
}

impl CertificateStore {
    fn remember_verified(&mut self, certificate: &Certificate) {
        if self.verified.len() == MAX_CACHED_CERTIFICATES {
            self.verified.pop_front();
        }
        self.verified.push_back(certificate.clone());
    }
}

impl ProtocolState {
    /// Returns the certificate that opened the current view, unless the lock already proves that.
    pub fn get_opening_handover(&self) -> Option<&HandoverCertificate> {
        let is_needed = self.rules.get_lock().view < self.rules.get_view();
        self.certificates.highest.handover.as_ref().filter(|_| is_needed)
    }

    pub fn get_highest_certificates(&self) -> Certificates {
        let Certificates { lock, finality, .. } = &self.certificates.highest;
        Certificates {
            handover: self.get_opening_handover().cloned(),
            lock: lock.clone(),
            finality: finality.clone(),
        }
    }

    pub fn send_certificates(&self, context: &mut Context, to: Recipients) {
        context.outbox.send(to, Message::Certificates(Box::new(self.get_highest_certificates())));
    }

    /// Returns a verified certificate of the same vote. It can be an earlier one, so the caller must not
    /// store or relay the argument.
    pub fn verify_certificate(
        &mut self,
        context: &mut Context,
        certificate: &Certificate,
    ) -> Option<Certificate> {
        let store = &mut self.certificates;
        let mut known = store.highest.lock.iter().chain(store.verified.iter().rev());
        if let Some(known) =
            known.find(|known| (known.vote, known.incarnation) == (certificate.vote, certificate.incarnation))
        {
            return Some(known.clone());
        }
        context.membership.epochs.verify_certificate(certificate).ok()?;
        store.remember_verified(certificate);
        Some(certificate.clone())
    }
}

impl Core {
    /// Returns the view, the lock's rank and the certified height. Only a quorum's signatures can change them.
    pub fn get_progress(&self) -> (u64, Rank, u64) {
        (
            self.protocol.rules.get_view(),
            self.protocol.rules.get_lock().get_rank(),
            self.protocol.get_certified_height(),
        )
    }

    pub(super) fn accept_certificates(&mut self, from: NodeIndex, certificates: Certificates) {
        if let Some(handover) = certificates.handover {
            self.accept_handover(from, handover);
        }
        for certificate in certificates.finality.iter().chain(&certificates.lock) {
            self.accept_certificate(certificate);
        }
    }

    pub(super) fn handle_certificate(&mut self, from: NodeIndex, certificate: Certificate) {
        // Only the view's sequencer can displace a deferred certificate, and only its own view suffers.
        let is_deferrable = self.context.role == Role::Verifier
            && certificate.vote.phase == Phase::Commit
            && certificate.vote.view == self.protocol.rules.get_view()
            && from == self.protocol.get_view_sequencer(&self.context)
            && !self.protocol.is_boundary(&self.context, get_view_block(&certificate.vote).block);
        if is_deferrable {
            self.protocol.certificates.deferred_finality = Some(certificate);
        } else if self.context.role == Role::Sequencer
            && self.context.is_own_incarnation(&certificate)
            && self.votes.is_open(&certificate.vote)
        {
            self.protocol
                .verify_certificate(&mut self.context, &certificate)
                .into_iter()
                .for_each(|verified| self.complete_tally(verified));
        } else {
            self.accept_certificate(&certificate);
        }
    }

    pub(super) fn accept_deferred_finality(&mut self) {
        let Some(vote) =
            self.protocol.certificates.deferred_finality.as_ref().map(|certificate| certificate.vote)
        else {
            return;
        };
        let is_due = vote.height >= self.protocol.get_certified_height() + MAX_DEFERRED_HEIGHTS
            || self.context.clock.poll_deadline(self.protocol.certificates.next_finality_us);
        if let Some(certificate) = self.protocol.certificates.deferred_finality.take_if(|_| is_due) {
            self.protocol.certificates.next_finality_us =
                self.context.clock.get_now_us() + self.context.config.verifier_finality_spacing_us;
            self.accept_certificate(&certificate);
        }
    }

    /// Verifies `certificate` only if it would raise the lock or the certified height.
    pub(super) fn accept_certificate(&mut self, certificate: &Certificate) {
        self.detect_amnesia_in_certificate(certificate);
        let vote = &certificate.vote;
        let is_news = self.raises_lock(certificate)
            || (vote.phase == Phase::Commit && vote.height > self.protocol.get_certified_height());
        if is_news && let Some(verified) = self.protocol.verify_certificate(&mut self.context, certificate) {
            self.adopt_certificate(&verified);
        }
    }

    /// The views of an earlier incarnation say nothing about this one.
    fn raises_lock(&self, certificate: &Certificate) -> bool {
        self.context.is_own_incarnation(certificate)
            && get_view_block(&certificate.vote).get_rank() > self.protocol.rules.get_lock().get_rank()
    }

    /// Adopts a certificate that this node assembled from verified votes.
    pub(super) fn adopt_own_certificate(&mut self, certificate: &Certificate) {
        self.protocol.certificates.remember_verified(certificate);
        self.adopt_certificate(certificate);
    }

    /// `certificate` is verified, or comes from the local disk.
    pub(super) fn adopt_certificate(&mut self, certificate: &Certificate) {
        let lock = get_view_block(&certificate.vote);
        let phase = certificate.vote.phase;
        if self.raises_lock(certificate) {
            self.protocol.certificates.highest.lock = Some(certificate.clone());
            self.change_rules(|rules| rules.observe_lock(lock));
            self.protocol.record_lock_progress(&self.context);
            if self.context.role == Role::Verifier
                && phase == Phase::Attest
                && lock.view == self.protocol.rules.get_view()
            {
                self.verifier.queue_commit(lock);
            }
        }
        if phase == Phase::Commit {
            // Retired keys can certify anything, so a block of an ended epoch needs a hash link to its boundary.
            let is_epoch_ended =
                self.context.membership.epochs.get_proof(certificate.vote.get_epoch()).is_some();
            if is_epoch_ended && !self.protocol.tree.is_certified(lock.block) {
                return;
            }
            // By A2, no later view certifies a height below a final one. Hashes are kept only for recent heights.
            if let Some(Certificate { vote: known, incarnation, .. }) = self.protocol.get_highest_finality()
                && *incarnation == certificate.incarnation
                && self.context.is_own_incarnation(certificate)
                && known.view != lock.view
                && known.height != lock.block.height
                && (known.view < lock.view) != (known.height < lock.block.height)
            {
                self.protocol.tree.record_fork(known.height.min(lock.block.height));
            }
            self.protocol.tree.insert_certificate(certificate);
            if lock.block.height > self.protocol.get_certified_height() {
                self.protocol.certificates.highest.finality = Some(certificate.clone());
                if self.context.is_own_incarnation(certificate) {
                    self.protocol.record_finality_progress(&self.context, lock.view);
                }
                let now_us = self.context.clock.get_now_us();
                // A leader receives no proposals to time.
                let own_node = self.protocol.tree.get_node(lock.block).filter(|node| node.is_built_locally);
                let own_latency_us = own_node.map(|node| get_age_us(&node.block, self.context.clock.now));
                if let Some(latency_us) =
                    self.overdue.record_finality(lock.block.height, now_us).or(own_latency_us)
                {
                    self.yielding.record_finality_latency(latency_us, now_us);
                }
            }
        }
    }

    pub(super) fn accept_handover(&mut self, from: NodeIndex, mut handover: HandoverCertificate) {
        self.detect_amnesia_in_handover(&handover);
        let view = self.protocol.rules.get_view();
        // Sequencers may gather different quorums with different bases. The view's own sequencer builds on
        // the base of its certificate, so that one replaces any other.
        let changes_base = handover.get_next_view() == view
            && from == self.protocol.get_view_sequencer(&self.context)
            && self.protocol.rules.get_lock().view < view
            && handover.get_base(&self.context.committee).block != self.protocol.rules.get_base();
        if !(handover.get_next_view() > view || changes_base)
            || !handover.has_valid_timeouts(&self.context.committee)
        {
            return;
        }
        if let Some(lock) = &handover.lock {
            let Some(verified) = self.protocol.verify_certificate(&mut self.context, lock) else { return };
            handover.lock = Some(verified);
        }
        self.adopt_handover(handover);
    }

    /// `handover` is verified, or comes from the local disk.
    pub(super) fn adopt_handover(&mut self, handover: HandoverCertificate) {
        if let Some(lock) = &handover.lock {
            self.adopt_certificate(lock);
        }
        if handover.get_next_view() >= self.protocol.rules.get_view() {
            let (ended_view, base) = (handover.timeouts.view, handover.get_base(&self.context.committee));
            self.protocol.certificates.highest.handover = Some(handover);
            self.change_rules(|rules| rules.observe_handover(ended_view, base));
        }
    }
}
