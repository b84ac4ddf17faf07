//! View entry, the progress timers, heartbeats and retransmission.

use std::collections::BTreeMap;

use attestlog_types::{Certificate, Hash, NodeIndex, Role};

use super::Core;
use crate::handover::get_lock_rank;
use crate::rules::{Rank, SigningRules};
use crate::{Message, Recipients};

/// A heartbeat that was ahead of this node when it arrived.
#[derive(Clone, Copy, Debug)]
struct LeadingHeartbeat {
    view: u64,
    certified_height: u64,
    arrival_us: u64,
}

#[derive(Debug)]
pub(super) struct ViewState {
    pub entered_us: u64,
    pub first_finality_us: Option<u64>,
    /// The time of view entry or of the last rise of the certified height.
    pub progress_us: u64,
    /// The time of the last sign that the view is slow and not dead: a proposal, an execution or a lock.
    pub activity_us: u64,
    /// The consecutive views that ended without finality.
    pub failed_view_count: u64,
    /// By sequencer, the highest view in which it stopped cutting on schedule.
    ending_views: BTreeMap<NodeIndex, u64>,
    /// By sequencer, the highest view that it ended or declined. This can arrive before the view opens.
    ended_views: BTreeMap<NodeIndex, u64>,
    /// The rank of the lock in the latest `Message::EndTerm`, which is addressed to every node.
    pub announced_lock_rank: Rank,
    /// By sequencer, the oldest heartbeat that this node has not caught up with.
    leading_heartbeats: BTreeMap<NodeIndex, LeadingHeartbeat>,
    resend_us: u64,
    heartbeat_us: u64,
}

impl ViewState {
    pub fn new(now_us: u64) -> Self {
        Self {
            entered_us: now_us,
            first_finality_us: None,
            progress_us: now_us,
            activity_us: now_us,
            failed_view_count: 0,
            ending_views: BTreeMap::new(),
            ended_views: BTreeMap::new(),
            announced_lock_rank: Rank::default(),
            leading_heartbeats: BTreeMap::new(),
            resend_us: now_us,
            heartbeat_us: now_us,
        }
    }
}

impl Core {
    /// Applies an observation, which may open a later view.
    pub(super) fn change_rules(&mut self, observe: impl FnOnce(&mut SigningRules<Hash>)) {
        let previous_view = self.rules.get_view();
        observe(&mut self.rules);
        if self.rules.get_view() > previous_view {
            self.enter_view(previous_view);
        }
    }

    fn enter_view(&mut self, previous_view: u64) {
        let has_failed = self.view.first_finality_us.take().is_none();
        self.view.failed_view_count = if has_failed { self.view.failed_view_count + 1 } else { 0 };
        self.view.entered_us = self.clock.get_now_us();
        self.view.progress_us = self.view.entered_us;
        self.record_lock_progress();
        self.verifier.reset_view();
        if self.role == Role::Sequencer {
            self.timeouts.reset_view();
            self.count_failed_proposals(previous_view);
            self.replace_term();
        }
    }

    pub(super) fn record_lock_progress(&mut self) {
        self.view.activity_us = self.clock.get_now_us();
        self.view.resend_us = self.view.activity_us + self.config.resend_interval_us;
    }

    pub(super) fn record_finality_progress(&mut self, certificate_view: u64) {
        self.record_lock_progress();
        self.view.progress_us = self.clock.get_now_us();
        self.view.failed_view_count = 0;
        if certificate_view == self.rules.get_view() {
            self.view.first_finality_us.get_or_insert(self.view.progress_us);
        }
    }

    /// Only the highest view of each sequencer's statements is kept. One about a distant view would displace
    /// all later ones, even after the sequencer is repaired. A node that lags this far gets them resent.
    pub(super) fn is_view_distant(&self, view: u64) -> bool {
        view.saturating_sub(self.rules.get_view()) > self.genesis.get_sequencers().len() as u64
    }

    pub(super) fn handle_term_ending(&mut self, from: NodeIndex, view: u64) {
        if from == self.genesis.get_view_sequencer(view) && !self.is_view_distant(view) {
            let ending_view = self.view.ending_views.entry(from).or_default();
            *ending_view = view.max(*ending_view);
        }
    }

    pub(super) fn handle_end_term(&mut self, from: NodeIndex, view: u64, lock: Option<Certificate>) {
        if from != self.genesis.get_view_sequencer(view) {
            return;
        }
        if let Some(lock) = lock {
            self.accept_certificate(&lock);
            self.view.announced_lock_rank = get_lock_rank(Some(&lock));
        }
        if !self.is_view_distant(view) {
            let ended_view = self.view.ended_views.entry(from).or_default();
            *ended_view = view.max(*ended_view);
        }
    }

    pub(super) fn is_ending_on_schedule(&self, view: u64) -> bool {
        self.view.ending_views.get(&self.genesis.get_view_sequencer(view)) == Some(&view)
    }

    pub(super) fn has_sequencer_ended(&self, view: u64) -> bool {
        self.view.ended_views.get(&self.genesis.get_view_sequencer(view)) == Some(&view)
    }

    pub(super) fn is_sequencer_live(&self, sequencer: NodeIndex) -> bool {
        sequencer == self.node || self.peers.is_live(sequencer, self.clock.get_now_us())
    }

    pub(super) fn has_live_sequencer(&self) -> bool {
        self.genesis.get_sequencers().any(|sequencer| self.is_sequencer_live(sequencer))
    }

    pub(super) fn send_heartbeat(&mut self) {
        if self.clock.poll_periodic(&mut self.view.heartbeat_us, self.config.heartbeat_interval_us) {
            let heartbeat = Message::Heartbeat {
                view: self.rules.get_view(),
                certified_height: self.get_certified_height(),
            };
            self.outbox.send(Recipients::All, heartbeat);
        }
    }

    /// A broadcast certificate of the current view tells every node as much as a heartbeat would.
    pub(super) fn postpone_heartbeat(&mut self, certificate_view: u64) {
        if certificate_view == self.rules.get_view() {
            self.view.heartbeat_us = self.clock.get_now_us() + self.config.heartbeat_interval_us;
        }
    }

    pub(super) fn handle_heartbeat(&mut self, from: NodeIndex, view: u64, certified_height: u64) {
        if self.genesis.is_sequencer(from) {
            let heartbeat = LeadingHeartbeat { view, certified_height, arrival_us: self.clock.get_now_us() };
            self.view.leading_heartbeats.entry(from).or_insert(heartbeat);
        }
    }

    /// A heartbeat that is ahead has usually only overtaken the next certificate. If every node asked at once,
    /// the answers would cost a sequencer more than its blocks do. See `journal/large-clusters.md`.
    pub(super) fn request_missed_certificates(&mut self) {
        let (view, certified_height) = (self.rules.get_view(), self.get_certified_height());
        let (progress_us, delay_us) = (self.view.progress_us, self.config.resend_interval_us / 2);
        self.view.leading_heartbeats.retain(|sequencer, heartbeat| {
            let is_ahead = heartbeat.view > view || heartbeat.certified_height > certified_height;
            let is_due =
                is_ahead && self.clock.poll_deadline(heartbeat.arrival_us.max(progress_us) + delay_us);
            if is_due {
                self.outbox.send(Recipients::Node(*sequencer), Message::CertificatesRequest);
            }
            is_ahead && !is_due
        });
    }

    pub(super) fn handle_connection(&mut self, peer: NodeIndex) {
        self.peers.record_connection(peer, self.clock.get_now_us());
        self.request_handshake(peer);
        if self.role == Role::Sequencer {
            self.send_certificates(Recipients::Node(peer));
            self.resend_term(Recipients::Node(peer));
        } else if self.role == Role::Verifier && self.genesis.is_sequencer(peer) {
            self.resend_signatures(Recipients::Node(peer));
            self.resend_dissent(peer);
        }
    }

    /// Every lock and finality certificate postpones this, so it never runs on the good path.
    pub(super) fn resend_when_stalled(&mut self) {
        let min_interval_us = self.config.resend_interval_us;
        let stall_us = self.clock.get_now_us() - self.view.progress_us;
        let interval_us = (stall_us / 8).clamp(min_interval_us, 4 * min_interval_us);
        if !self.clock.poll_periodic(&mut self.view.resend_us, interval_us) {
            return;
        }
        match self.role {
            Role::Verifier => self.resend_signatures(Recipients::Sequencers),
            Role::Sequencer => {
                self.resend_term(Recipients::Verifiers);
                self.relay_blocking_timeouts();
                // Timeouts carry only locks. With no other sequencer alive, only verifiers can tell a
                // sequencer that was cut off which blocks are final, and replay needs that.
                if self.rules.get_lock().block.height > self.get_certified_height() {
                    self.outbox.send(Recipients::Verifiers, Message::CertificatesRequest);
                }
            }
            Role::Observer => {}
        }
    }
}
