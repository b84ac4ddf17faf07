//! Sequencers turn complaints into skip certificates, and every node learns which views are skipped.

use std::collections::BTreeMap;

use attestlog_types::NodeIndex;

use super::{Context, Core, ProtocolState};
use crate::rotation::REQUEST_LIFETIME_US;
use crate::tally::Tally;
use crate::{Complaint, ComplaintReason, Message, Recipients, SkipCertificate};

/// Both maps are keyed by view, and cover about one cycle on either side of the current view.
#[derive(Debug, Default)]
pub(super) struct SkippedViews {
    tallies: BTreeMap<u64, Tally<Complaint>>,
    certificates: BTreeMap<u64, SkipCertificate>,
    /// The period of `REQUEST_LIFETIME_US` whose complaints about an overrun the current view's tally holds.
    overrun_period: u64,
}

impl SkippedViews {
    pub fn contains(&self, view: u64) -> bool {
        self.certificates.contains_key(&view)
    }

    pub fn remove_old_views(&mut self, view: u64, cycle_length: u64) {
        self.tallies = self.tallies.split_off(&view);
        self.certificates = self.certificates.split_off(&view.saturating_sub(cycle_length));
    }
}

impl ProtocolState {
    fn can_skip(&self, context: &Context, view: u64) -> bool {
        view >= self.rules.get_view() && !self.is_view_distant(context, view) && !self.skips.contains(view)
    }

    pub fn handle_complaint(&mut self, context: &mut Context, from: NodeIndex, complaint: Complaint) {
        if !self.can_skip(context, complaint.view) {
            return;
        }
        let (committee, view) = (&context.committee, complaint.view);
        let tally = self.skips.tallies.entry(view).or_default();
        tally.add_signature(committee, from, complaint);
        if committee.is_quorum(tally.get_stake()) {
            tally.remove_invalid_signatures(committee, |verifier, it, batch| {
                it.add_to_batch(committee, verifier, batch)
            });
        }
        if !committee.is_quorum(tally.get_stake()) {
            return;
        }
        let mut stakes = BTreeMap::<ComplaintReason, u64>::new();
        for (verifier, complaint) in tally.iter_signatures() {
            *stakes.entry(complaint.reason).or_default() += committee.get_stake(verifier);
        }
        let reason =
            stakes.into_iter().max_by_key(|(_, stake)| *stake).map_or(complaint.reason, |(reason, _)| reason);
        let signatures = tally.iter_signatures().map(|(verifier, it)| (verifier, it.signature)).collect();
        let certificate = SkipCertificate { view, reason, signatures };
        context.outbox.send(Recipients::All, Message::Skip(certificate.clone()));
        self.skips.certificates.insert(view, certificate);
    }

    pub fn handle_skip_certificate(&mut self, context: &Context, certificate: SkipCertificate) {
        if self.can_skip(context, certificate.view) && certificate.verify(&context.committee).is_ok() {
            self.skips.certificates.insert(certificate.view, certificate);
        }
    }

    pub fn resend_skip_certificate(&self, context: &mut Context) {
        if let Some(certificate) = self.skips.certificates.get(&self.rules.get_view()) {
            context.outbox.send(Recipients::All, Message::Skip(certificate.clone()));
        }
    }

    /// Returns the last view before `view` that was not passed over before it had a lock.
    pub fn find_previous_led_view(&self, context: &Context, view: u64) -> u64 {
        let is_led =
            |view: &u64| *view <= self.rules.get_lock().view || !self.is_view_passed_over(context, *view);
        (0..view).rev().find(is_led).unwrap_or(0)
    }

    /// A silent leader is an ordinary failover, after which it keeps its turns.
    pub fn iter_skipped_sequencers(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = (NodeIndex, ComplaintReason)> {
        let first_view = self.rules.get_view().saturating_sub(context.get_cycle_length() - 1);
        let certificates = self
            .skips
            .certificates
            .range(first_view..)
            .filter(|(_, certificate)| certificate.reason != ComplaintReason::Silent);
        certificates
            .map(|(view, certificate)| (context.committee.get_view_sequencer(*view), certificate.reason))
    }

    /// A verifier whose own machine stalls finds the leader silent or slow too. Over a long term, such complaints would
    /// add up to a quorum. Those about an overrun are repeated while their cause lasts.
    pub fn discard_transient_complaints(&mut self, context: &Context) {
        let period = context.clock.get_now_us() / REQUEST_LIFETIME_US;
        let is_new_period = std::mem::replace(&mut self.skips.overrun_period, period) != period;
        let Some(tally) = self.skips.tallies.get_mut(&self.rules.get_view()) else { return };
        for (verifier, complaint) in std::mem::take(tally).iter_signatures() {
            let is_expired = is_new_period && complaint.reason == ComplaintReason::Overrun;
            if complaint.reason != ComplaintReason::Silent && !is_expired {
                tally.add_signature(&context.committee, verifier, complaint);
            }
        }
    }
}

impl Core {
    /// Returns the sequencers whose last or next turn is skipped on the complaints of a quorum.
    pub fn list_skipped_sequencers(&self) -> BTreeMap<NodeIndex, ComplaintReason> {
        self.protocol.iter_skipped_sequencers(&self.context).collect()
    }
}
