//! A verifier shortens the term on any report. It checks those that blame the leader, relays one envelope of each
//! origin, and times it.

use std::collections::{BTreeMap, BTreeSet};

use attestlog_types::{Envelope, NodeIndex};

use crate::block_tree::BlockId;
use crate::core::Core;
use crate::executor_queue::EnvelopeCheck;
use crate::{ComplaintReason, EnvelopeState, Message, Recipients};

/// The leader's first block can have been under construction all the time, but its second takes what is required.
const CONCLUSIVE_PROPOSALS: u64 = 2;

#[derive(Clone, Copy, Debug)]
enum Stage {
    /// No block has been proposed since the timeout.
    Waiting,
    /// This block was proposed after the timeout, and awaits execution.
    Proposed(BlockId),
    /// Checking whether the envelope is still missing.
    Rechecking,
    Closed,
}

#[derive(Debug)]
struct RelayedEnvelope {
    envelope: Envelope,
    /// The leader was not waiting for votes, which keeps it from cutting.
    could_cut: bool,
    since_us: u64,
    proposal_count: u64,
    stage: Stage,
}

#[derive(Debug, Default)]
struct ViewReports {
    /// By the origin that reported it.
    relayed: BTreeMap<NodeIndex, RelayedEnvelope>,
    /// The proposals since the first relay.
    proposal_count: u64,
    /// The origins that still had an overdue envelope after `CONCLUSIVE_PROPOSALS`.
    repeating_origins: BTreeSet<NodeIndex>,
    was_leader_paused: bool,
}

#[derive(Debug, Default)]
pub(in crate::core) struct Reports {
    view: ViewReports,
    /// By origin, the earliest time of its next report.
    report_times_us: BTreeMap<NodeIndex, u64>,
    /// By origin, until when its stream counts as starved.
    starvation_ends_us: BTreeMap<NodeIndex, u64>,
}

impl Reports {
    pub fn reset_view(&mut self) {
        self.view = ViewReports::default();
    }

    /// An honest leader that was paused gets the whole timeout again.
    pub fn restart_timers(&mut self, now_us: u64) {
        (self.view.proposal_count, self.view.was_leader_paused) = (0, true);
        for relayed in self.view.relayed.values_mut().filter(|it| !matches!(it.stage, Stage::Closed)) {
            (relayed.since_us, relayed.proposal_count, relayed.stage) = (now_us, 0, Stage::Waiting);
        }
    }

    pub fn record_proposal(&mut self, id: BlockId, timeout_us: u64, now_us: u64) {
        self.view.proposal_count += 1;
        for relayed in self.view.relayed.values_mut().filter(|it| matches!(it.stage, Stage::Waiting)) {
            relayed.proposal_count += 1;
            if now_us >= relayed.since_us + timeout_us {
                relayed.stage = Stage::Proposed(id);
            }
        }
    }
}

impl Core {
    pub(super) fn handle_report(&mut self, origin: NodeIndex, reported_view: u64, envelope: Envelope) {
        let (now_us, view) = (self.context.clock.get_now_us(), self.protocol.rules.get_view());
        let next_us =
            now_us + self.context.config.min_overdue_timeout_us / 4 + self.get_report_pause_us(&envelope) / 2;
        let report_us = self.overdue.reports.report_times_us.entry(origin).or_default();
        if now_us < *report_us {
            return;
        }
        *report_us = next_us;
        let is_from_leader = origin == self.protocol.get_view_sequencer(&self.context);
        if !is_from_leader && !self.has_overdue_envelope() {
            self.overdue.overdue_us = Some(now_us);
            self.send_to_leader(envelope.clone());
        }
        let reports = &self.overdue.reports.view;
        let is_useful =
            !reports.relayed.contains_key(&origin) || reports.proposal_count >= CONCLUSIVE_PROPOSALS;
        let blames_leader = reported_view == view && !is_from_leader && is_useful;
        if blames_leader || self.is_starved(&envelope) {
            self.check_envelope(EnvelopeCheck { view, sender: origin, blames_leader }, envelope);
        }
    }

    fn send_to_leader(&mut self, envelope: Envelope) {
        let message = Message::Overdue { view: self.protocol.rules.get_view(), envelope };
        self.context.outbox.send(Recipients::Node(self.protocol.get_view_sequencer(&self.context)), message);
    }

    /// An origin cannot hold back a client's envelope for this long, because the client copies it to the others.
    fn is_starved(&self, envelope: &Envelope) -> bool {
        let max_time_ms =
            self.context.clock.now.wall_us.saturating_sub(self.context.config.starvation_us) / 1000;
        envelope.get_operations().iter().all(|operation| operation.id.get_time_ms() <= max_time_ms)
    }

    pub(in crate::core) fn has_starved_stream(&self, origin: NodeIndex) -> bool {
        self.overdue
            .reports
            .starvation_ends_us
            .get(&origin)
            .is_some_and(|end_us| self.context.clock.get_now_us() < *end_us)
    }

    /// Such a check names this verifier as its sender.
    pub(in crate::core) fn recheck_relayed_envelopes(&mut self) {
        let is_due = |relayed: &&mut RelayedEnvelope| matches!(relayed.stage, Stage::Proposed(id) if self.protocol.executor.is_applied(id) || self.protocol.tree.is_final(id));
        if let Some(relayed) = self.overdue.reports.view.relayed.values_mut().find(is_due) {
            relayed.stage = Stage::Rechecking;
            let envelope = relayed.envelope.clone();
            let check = EnvelopeCheck {
                view: self.protocol.rules.get_view(),
                sender: self.context.node,
                blames_leader: true,
            };
            self.check_envelope(check, envelope);
        }
    }

    pub(super) fn evaluate_reported_envelope(
        &mut self,
        check: EnvelopeCheck,
        envelope: Envelope,
        state: EnvelopeState,
    ) {
        let is_admissible = state == EnvelopeState::Admissible;
        // A leader can include each reported envelope at once, so that it is not missing when it is checked.
        if check.sender != self.context.node
            && state != EnvelopeState::Inadmissible
            && self.is_starved(&envelope)
        {
            let end_us = self.context.clock.get_now_us() + self.get_starvation_memory_us();
            self.overdue.reports.starvation_ends_us.insert(check.sender, end_us);
        }
        if check.view != self.protocol.rules.get_view() || !check.blames_leader {
            return;
        }
        if check.sender == self.context.node {
            self.evaluate_omission(&envelope, is_admissible);
        } else if is_admissible && self.overdue.reports.view.relayed.contains_key(&check.sender) {
            self.record_repeated_report(check.sender);
        } else if is_admissible {
            self.relay_envelope(check.sender, envelope);
        }
    }

    fn relay_envelope(&mut self, origin: NodeIndex, envelope: Envelope) {
        let since_us = self.context.clock.get_now_us();
        self.send_to_leader(envelope.clone());
        let unlocked_us = self.monitor.latency.find_oldest_unlocked_us().unwrap_or(since_us);
        let could_cut = since_us < unlocked_us + self.get_relay_timeout_us() / 2;
        let relayed =
            RelayedEnvelope { envelope, could_cut, since_us, proposal_count: 0, stage: Stage::Waiting };
        self.overdue.reports.view.relayed.insert(origin, relayed);
    }

    /// Returns why to suspect the leader of the view that has just ended, if most sequencers blamed it. A censor can
    /// end its term before it has cut the blocks that would prove more.
    pub(in crate::core) fn find_blame(&self) -> Option<ComplaintReason> {
        let reports = &self.overdue.reports.view;
        let blame_count = reports.relayed.values().filter(|relayed| relayed.could_cut).count();
        self.explain_omission()
            .filter(|_| !reports.was_leader_paused && self.is_sequencer_majority(blame_count))
    }

    fn evaluate_omission(&mut self, envelope: &Envelope, is_missing: bool) {
        let reason = self.explain_omission().filter(|_| is_missing);
        let mut relayed = self.overdue.reports.view.relayed.values_mut();
        let Some(relayed) =
            relayed.find(|it| matches!(it.stage, Stage::Rechecking) && it.envelope == *envelope)
        else {
            return;
        };
        relayed.stage = Stage::Closed;
        match reason {
            Some(reason) if relayed.proposal_count < CONCLUSIVE_PROPOSALS => {
                relayed.stage = Stage::Waiting;
                self.record_suspicion(reason);
            }
            Some(reason) => self.record_offence(self.protocol.get_view_sequencer(&self.context), reason),
            None => {}
        }
    }

    /// Catches a leader that includes only what the verifiers relay. It takes the word of most sequencers, and the
    /// view runs on, because they may all be lying.
    fn record_repeated_report(&mut self, origin: NodeIndex) {
        let reports = &mut self.overdue.reports.view;
        reports.repeating_origins.extend((reports.proposal_count >= CONCLUSIVE_PROPOSALS).then_some(origin));
        let origin_count = reports.repeating_origins.len();
        if let Some(reason) = self.explain_omission().filter(|_| self.is_sequencer_majority(origin_count)) {
            self.list_sequencer(self.protocol.get_view_sequencer(&self.context), reason);
        }
    }

    /// Returns `None` if the leader may have quarantined the envelope.
    pub(in crate::core) fn explain_omission(&self) -> Option<ComplaintReason> {
        // On a congested link, the blocks that arrive now were cut long ago.
        let is_slow = self.monitor.latency.was_last_block_slow();
        (!self.has_recent_mismatch()).then_some(if is_slow {
            ComplaintReason::Slow
        } else {
            ComplaintReason::Censoring
        })
    }

    fn is_sequencer_majority(&self, count: usize) -> bool {
        2 * count as u64 > self.context.get_cycle_length()
    }
}
