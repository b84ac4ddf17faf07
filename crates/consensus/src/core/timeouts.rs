//! Every sequencer turns timeouts into a handover certificate, and keeps the reports that come with them.

use std::collections::{BTreeMap, BTreeSet};

use attestlog_types::NodeIndex;

use super::{Context, Core, ProtocolState};
use crate::tally::Tally;
use crate::{
    Evidence, HandoverCertificate, Message, Recipients, Timeout, TimeoutSet, TimeoutSignature, TipReport,
};

#[derive(Debug, Default)]
pub(super) struct TimeoutCollector {
    /// The timeouts of the current view.
    tally: Tally<TimeoutSignature>,
    /// Timeouts of the current view that name a higher lock than this node has.
    unproven: BTreeMap<NodeIndex, TimeoutSignature>,
    /// By verifier, its latest report, and the view below which the report is complete.
    reports: BTreeMap<NodeIndex, (u64, TipReport)>,
}

impl TimeoutCollector {
    pub fn get_tally(&self) -> &Tally<TimeoutSignature> {
        &self.tally
    }

    pub fn reset_view(&mut self) {
        self.tally = Tally::default();
        self.unproven.clear();
    }

    /// Iterates over the reports that cover every view below `view`. Their signatures are not verified.
    pub fn iter_reports(&self, view: u64) -> impl Iterator<Item = (NodeIndex, &TipReport)> {
        let reports = self.reports.iter().filter(move |(_, (report_view, _))| *report_view >= view);
        reports.map(|(verifier, (_, report))| (*verifier, report))
    }

    pub fn request_missing_reports(&self, context: &mut Context, protocol: &ProtocolState) {
        let view = protocol.rules.get_view();
        let reporters: BTreeSet<_> = self.iter_reports(view).map(|(verifier, _)| verifier).collect();
        for verifier in context.committee.get_verifiers().filter(|verifier| !reporters.contains(verifier)) {
            context.outbox.send(Recipients::Node(verifier), Message::TipsRequest { view });
        }
    }

    pub fn relay_blocking_timeouts(&mut self, context: &mut Context, protocol: &ProtocolState) {
        let committee = context.committee.clone();
        if let Some(set) = self.collect_timeouts(context, protocol, |stake| committee.is_blocking(stake)) {
            context.outbox.send(Recipients::Verifiers, Message::BlockingTimeouts(set));
        }
    }

    /// Returns the valid timeouts of the current view, if their stake satisfies `is_enough`.
    fn collect_timeouts(
        &mut self,
        context: &Context,
        protocol: &ProtocolState,
        is_enough: impl Fn(u64) -> bool,
    ) -> Option<TimeoutSet> {
        let (committee, view, tally) = (&context.committee, protocol.rules.get_view(), &mut self.tally);
        if is_enough(tally.get_stake()) {
            tally.remove_invalid_signatures(committee, |_, signature, batch| {
                signature.add_to_batch(committee, view, batch)
            });
        }
        is_enough(tally.get_stake()).then(|| TimeoutSet {
            view,
            signatures: tally.iter_signatures().map(|(_, signature)| signature).collect(),
        })
    }
}

impl Core {
    pub(super) fn handle_timeout(&mut self, from: NodeIndex, timeout: Timeout) {
        let Timeout { view, signature, lock, handover, report } = timeout;
        if signature.verifier != from {
            return;
        }
        if let Some(handover) = handover {
            self.accept_handover(from, handover);
        }
        if let Some(lock) = lock {
            self.accept_certificate(&lock);
        }
        if view > self.protocol.rules.get_view() {
            return;
        }
        self.record_report(from, view.saturating_add(1), report);
        if view < self.protocol.rules.get_view() {
            // Right after a handover, the timeouts beyond the quorum are late and not stale.
            if self.context.clock.get_now_us()
                >= self.protocol.view.entered_us + self.context.config.resend_interval_us
            {
                self.protocol.send_certificates(&mut self.context, Recipients::Node(from));
            }
        } else if signature.lock_rank <= self.protocol.rules.get_lock().get_rank() {
            // The handover certificate carries this node's lock, so a lower claim needs no proof of its own.
            self.timeouts.tally.add_signature(&self.context.committee, from, signature);
            self.assemble_handover();
        } else if self.timeouts.unproven.insert(from, signature).is_none()
            && self
                .context
                .committee
                .is_blocking(self.context.sum_stake(self.timeouts.unproven.keys().copied()))
        {
            // The leader announced its last lock to the verifiers alone, so their timeouts omit it.
            self.context.outbox.send(Recipients::Node(from), Message::CertificatesRequest);
        }
    }

    /// Counts the timeouts whose locks have arrived since.
    pub(super) fn admit_unproven_timeouts(&mut self) {
        let lock_rank = self.protocol.rules.get_lock().get_rank();
        let count = self.timeouts.unproven.len();
        for (verifier, signature) in self.timeouts.unproven.extract_if(.., |_, it| it.lock_rank <= lock_rank)
        {
            self.timeouts.tally.add_signature(&self.context.committee, verifier, signature);
        }
        if self.timeouts.unproven.len() < count {
            self.assemble_handover();
        }
    }

    fn assemble_handover(&mut self) {
        let committee = self.context.committee.clone();
        let Some(timeouts) =
            self.timeouts.collect_timeouts(&self.context, &self.protocol, |stake| committee.is_quorum(stake))
        else {
            return;
        };
        let handover =
            HandoverCertificate { timeouts, lock: self.protocol.certificates.highest.lock.clone() };
        // The next view's sequencer broadcasts the certificate when its term starts, and copies would only
        // delay that one. If it withholds the certificate, this node's heartbeats make the others ask for it, which
        // would add 100 ms to each liar's term.
        let successor = committee.get_view_sequencer(handover.get_next_view());
        if successor != self.context.node {
            let to = if self.protocol.is_view_usable(&self.context, handover.get_next_view())
                && !self.overdue.suspects_leaders(&self.context)
            {
                Recipients::Sequencers
            } else {
                Recipients::All
            };
            self.context.outbox.send(to, Message::Handover(handover.clone()));
        }
        self.adopt_handover(handover);
    }

    /// `report` is complete for the views below `view`.
    pub(super) fn record_report(&mut self, from: NodeIndex, view: u64, report: TipReport) {
        let is_newer = self.timeouts.reports.get(&from).is_none_or(|(known_view, _)| view > *known_view);
        if !is_newer || view > self.protocol.rules.get_view().saturating_add(1) {
            return;
        }
        for tip in &report.tips {
            if let Some(known) = self.protocol.proposals.find_proposal(tip.view, tip.height)
                && known.block_hash != tip.block_hash
            {
                self.handle_evidence(Evidence::Proposals([*known, *tip]));
            }
        }
        self.timeouts.reports.insert(from, (view, report));
    }
}
