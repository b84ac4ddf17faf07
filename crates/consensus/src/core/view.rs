//! View entry, the progress timers, heartbeats and retransmission.

use std::collections::{BTreeMap, BTreeSet};

use attestlog_types::{Certificate, Hash, NodeIndex, Role};

use super::{Context, Core, ProtocolState};
use crate::handover::get_lock_rank;
use crate::rules::{Rank, SigningRules};
use crate::{Message, Recipients};

#[derive(Debug)]
pub(super) struct ViewState {
    pub entered_us: u64,
    /// The height of the base at that time.
    pub opening_height: u64,
    /// A block has become final in this view.
    pub has_finality: bool,
    /// The time of view entry or of the last finality in the view.
    pub progress_us: u64,
    /// The time of the last sign that the view is slow and not dead: a proposal, an execution or a lock.
    pub activity_us: u64,
    /// The consecutive views that ended without finality.
    pub failed_view_count: u64,
    /// By sequencer, the highest view in which it stopped cutting on schedule.
    ending_views: BTreeMap<NodeIndex, u64>,
    /// By sequencer, the highest view that it ended or declined. This can arrive before the view opens.
    ended_views: BTreeMap<NodeIndex, u64>,
    /// The sequencers whose latest score says that they yield.
    yielding_sequencers: BTreeSet<NodeIndex>,
    /// The rank of the lock in the latest `Message::EndTerm`, which is addressed to every node.
    pub announced_lock_rank: Rank,
    resend_us: u64,
}

impl ViewState {
    pub fn new(now_us: u64) -> Self {
        Self {
            entered_us: now_us,
            opening_height: 0,
            has_finality: false,
            progress_us: now_us,
            activity_us: now_us,
            failed_view_count: 0,
            ending_views: BTreeMap::new(),
            ended_views: BTreeMap::new(),
            yielding_sequencers: BTreeSet::new(),
            announced_lock_rank: Rank::default(),
            resend_us: now_us,
        }
    }
}

impl ProtocolState {
    pub fn record_lock_progress(&mut self, context: &Context) {
        self.view.activity_us = context.clock.get_now_us();
        self.view.resend_us = self.view.activity_us + context.config.resend_interval_us;
    }

    pub fn record_finality_progress(&mut self, context: &Context, certificate_view: u64) {
        // Faulty sequencers can hoard the certificates of earlier views, and release them one at a time.
        if certificate_view == self.rules.get_view() {
            self.record_lock_progress(context);
            self.view.progress_us = context.clock.get_now_us();
            self.view.failed_view_count = 0;
            self.view.has_finality = true;
            self.discard_transient_complaints(context);
        }
    }

    /// Returns how often every sequencer has had a view without finality, since the last view with it.
    pub fn count_failed_cycles(&self, context: &Context) -> u64 {
        self.view.failed_view_count / context.get_cycle_length()
    }

    /// Doubles `base_timeout_us` for each failed cycle but the first, which liars and one skip can cause. It does so only
    /// in one view of `cycle length + 1`, which visits every sequencer. So a slow cluster still moves, and faulty
    /// sequencers cannot each stall it for the longest timeout.
    pub fn apply_backoff(&self, context: &Context, base_timeout_us: u64) -> u64 {
        let is_long_view = self.rules.get_view().is_multiple_of(context.get_cycle_length() + 1);
        let doubling_count =
            if is_long_view { self.count_failed_cycles(context).saturating_sub(1).min(16) } else { 0 };
        (base_timeout_us.saturating_mul(1 << doubling_count))
            .min(context.config.max_progress_timeout_us.max(base_timeout_us))
    }

    /// Only the highest view of each sequencer's statements is kept. One about a distant view would displace
    /// all later ones, even after the sequencer is repaired. A node that lags this far gets them resent.
    pub fn is_view_distant(&self, context: &Context, view: u64) -> bool {
        view.saturating_sub(self.rules.get_view()) > context.get_cycle_length()
    }

    pub fn handle_term_ending(&mut self, context: &Context, from: NodeIndex, view: u64) {
        if from == context.committee.get_view_sequencer(view) && !self.is_view_distant(context, view) {
            let ending_view = self.view.ending_views.entry(from).or_default();
            *ending_view = view.max(*ending_view);
        }
    }

    /// `sequencer` leads `view`.
    pub fn record_term_end(&mut self, context: &Context, sequencer: NodeIndex, view: u64) {
        if !self.is_view_distant(context, view) {
            let ended_view = self.view.ended_views.entry(sequencer).or_default();
            *ended_view = view.max(*ended_view);
        }
    }

    pub fn is_ending_on_schedule(&self, context: &Context, view: u64) -> bool {
        self.view.ending_views.get(&context.committee.get_view_sequencer(view)) == Some(&view)
    }

    pub fn has_sequencer_ended(&self, context: &Context, view: u64) -> bool {
        self.view.ended_views.get(&context.committee.get_view_sequencer(view)) == Some(&view)
    }

    pub fn set_yielding(&mut self, sequencer: NodeIndex, is_yielding: bool) {
        match is_yielding {
            true => self.view.yielding_sequencers.insert(sequencer),
            false => self.view.yielding_sequencers.remove(&sequencer),
        };
    }

    pub fn is_yielding(&self, sequencer: NodeIndex) -> bool {
        self.view.yielding_sequencers.contains(&sequencer)
    }

    /// Whether the sequencer of `view` has declined it in advance. A term that has begun ends in the usual way.
    pub fn is_view_declined(&self, context: &Context, view: u64) -> bool {
        self.is_yielding(context.committee.get_view_sequencer(view))
            && self.count_failed_cycles(context) == 0
            && self.rules.get_lock().view < view
            && self.proposals.iter_view(view, 0).next().is_none()
    }

    /// Whether `view` ends as soon as it begins, although its sequencer may be live.
    pub fn is_view_passed_over(&self, context: &Context, view: u64) -> bool {
        self.skips.contains(view) || self.is_view_declined(context, view)
    }

    /// Whether the sequencer of `view` can be expected to lead it.
    pub fn is_view_usable(&self, context: &Context, view: u64) -> bool {
        context.is_sequencer_live(context.committee.get_view_sequencer(view))
            && !self.is_view_passed_over(context, view)
    }
}

impl Core {
    /// Applies an observation, which may open a later view.
    pub(super) fn change_rules(&mut self, observe: impl FnOnce(&mut SigningRules<Hash>)) {
        let previous_view = self.protocol.rules.get_view();
        observe(&mut self.protocol.rules);
        if self.protocol.rules.get_view() > previous_view {
            self.enter_view(previous_view);
        }
    }

    fn enter_view(&mut self, previous_view: u64) {
        self.monitor.evaluate_ended_view(
            &self.context,
            &self.protocol,
            &self.overdue,
            &self.divergence,
            previous_view,
        );
        self.yielding.record_ended_view(&self.context, &self.protocol, previous_view);
        let has_failed = !std::mem::take(&mut self.protocol.view.has_finality);
        self.protocol.view.failed_view_count =
            if has_failed { self.protocol.view.failed_view_count + 1 } else { 0 };
        self.protocol.view.entered_us = self.context.clock.get_now_us();
        self.protocol.view.progress_us = self.protocol.view.entered_us;
        self.protocol.view.opening_height = self.protocol.rules.get_base().height;
        self.protocol.record_lock_progress(&self.context);
        self.verifier.reset_view();
        self.overdue.reset_view(&self.context, &self.protocol);
        self.protocol.skips.remove_old_views(self.protocol.rules.get_view(), self.context.get_cycle_length());
        self.monitor.start_view(&self.context, &self.protocol);
        if self.context.role == Role::Sequencer {
            self.timeouts.reset_view();
            self.replace_term();
        } else {
            self.votes.reset_view(u64::MAX);
        }
    }

    pub(super) fn handle_end_term(&mut self, from: NodeIndex, view: u64, lock: Option<Certificate>) {
        if from != self.context.committee.get_view_sequencer(view) {
            return;
        }
        if let Some(lock) = lock {
            self.accept_certificate(&lock);
            self.protocol.view.announced_lock_rank = get_lock_rank(Some(&lock));
        }
        self.protocol.record_term_end(&self.context, from, view);
    }

    pub(super) fn handle_connection(&mut self, peer: NodeIndex) {
        let Self { context, protocol, .. } = self;
        context.peers.record_connection(peer, context.clock.get_now_us());
        self.handshake.send_request(context, protocol, peer);
        self.served_blocks.forget_peer(peer);
        context.transfers.forget_peer(peer);
        if context.role == Role::Sequencer {
            self.overdue.forget_reports(peer);
            protocol.send_certificates(context, Recipients::Node(peer));
            self.sequencer.resend_term(context, protocol, &self.timeouts, Recipients::Node(peer));
        } else if context.role == Role::Verifier && context.committee.is_sequencer(peer) {
            self.verifier.resend_signatures(context, protocol, Recipients::Node(peer));
            self.divergence.resend_dissent(context, protocol, peer);
        }
    }

    /// Every lock and finality certificate postpones this, so it never runs on the good path.
    pub(super) fn resend_when_stalled(&mut self) {
        let Self { context, protocol, .. } = self;
        let min_interval_us = context.config.resend_interval_us;
        let stall_us = context.clock.get_now_us() - protocol.view.progress_us;
        let interval_us = (stall_us / 8).clamp(min_interval_us, 4 * min_interval_us);
        if !context.clock.poll_periodic(&mut protocol.view.resend_us, interval_us) {
            return;
        }
        match context.role {
            Role::Verifier => {
                self.verifier.resend_signatures(context, protocol, Recipients::Sequencers);
                self.monitor.resend_complaints(context, protocol);
            }
            Role::Sequencer => {
                self.sequencer.resend_term(context, protocol, &self.timeouts, Recipients::Verifiers);
                self.timeouts.relay_blocking_timeouts(context, protocol);
                protocol.resend_skip_certificate(context);
                // Timeouts carry only locks. With no other sequencer alive, only verifiers can tell a
                // sequencer that was cut off which blocks are final, and replay needs that.
                if protocol.rules.get_lock().block.height > protocol.get_certified_height() {
                    context.outbox.send(Recipients::Verifiers, Message::CertificatesRequest);
                }
            }
            Role::Observer => {}
        }
    }
}
