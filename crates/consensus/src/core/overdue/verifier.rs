//! A verifier checks the standbys' reports, relays one envelope of each to the leader, and times it.

use std::collections::{BTreeMap, BTreeSet};

use attestlog_types::{Envelope, NodeIndex};

use crate::block_tree::BlockId;
use crate::core::Core;
use crate::executor_queue::EnvelopeCheck;
use crate::{ComplaintReason, EnvelopeState, Message, Recipients};

/// The leader's first block can have been under construction all the time, but its second drains the pool.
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
    blames_leader: bool,
    since_us: u64,
    proposal_count: u64,
    stage: Stage,
}

#[derive(Debug, Default)]
struct ViewReports {
    /// By the standby that reported it.
    relayed: BTreeMap<NodeIndex, RelayedEnvelope>,
    /// The proposals since the first relay.
    proposal_count: u64,
    /// The standbys that still had an overdue envelope after `CONCLUSIVE_PROPOSALS`.
    witnesses: BTreeSet<NodeIndex>,
    /// The leader was paused or out of capacity at some time.
    has_excuse: bool,
}

#[derive(Debug, Default)]
pub(in crate::core) struct Reports {
    view: ViewReports,
    /// By standby, the earliest time of its next report.
    report_times_us: BTreeMap<NodeIndex, u64>,
}

impl Reports {
    pub fn reset_view(&mut self) {
        self.view = ViewReports::default();
    }

    /// An honest leader that was paused or out of capacity gets the whole timeout again.
    pub fn restart_timers(&mut self, now_us: u64) {
        (self.view.proposal_count, self.view.has_excuse) = (0, true);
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
    pub(super) fn handle_report(&mut self, standby: NodeIndex, view: u64, envelope: Envelope) {
        let now_us = self.clock.get_now_us();
        let next_us =
            now_us + self.config.min_overdue_timeout_us / 4 + self.get_report_pause_us(&envelope) / 2;
        // Only verifiers know how long a full block takes them.
        let blames_leader = view == self.rules.get_view()
            && !self.is_leader_saturated(2 * self.judge.pace.get_last_local_us());
        let is_useful = standby != self.get_view_sequencer() && (blames_leader || self.is_starved(&envelope));
        let report_us = self.overdue.reports.report_times_us.entry(standby).or_default();
        if is_useful && now_us >= *report_us {
            *report_us = next_us;
            let can_witness = self.overdue.reports.view.proposal_count >= CONCLUSIVE_PROPOSALS;
            let is_first = !self.overdue.reports.view.relayed.contains_key(&standby);
            self.check_envelope(standby, blames_leader && (is_first || can_witness), envelope);
        }
    }

    /// Such a check names this verifier as its sender.
    pub(in crate::core) fn recheck_relayed_envelopes(&mut self) {
        let is_due = |relayed: &&mut RelayedEnvelope| matches!(relayed.stage, Stage::Proposed(id) if self.executor.is_applied(id) || self.tree.is_final(id));
        if let Some(relayed) = self.overdue.reports.view.relayed.values_mut().find(is_due) {
            relayed.stage = Stage::Rechecking;
            let envelope = relayed.envelope.clone();
            self.check_envelope(self.node, true, envelope);
        }
    }

    pub(super) fn judge_reported_envelope(
        &mut self,
        check: EnvelopeCheck,
        envelope: Envelope,
        state: EnvelopeState,
    ) {
        let (now_us, is_admissible) = (self.clock.get_now_us(), state == EnvelopeState::Admissible);
        if state != EnvelopeState::Inadmissible && self.is_starved(&envelope) {
            self.record_starvation(envelope.clone());
        }
        // Under overload envelopes wait whoever leads.
        if check.view != self.rules.get_view() || self.judge.utilization.is_high() {
            return;
        }
        let is_finality_late =
            self.find_finality_deadline_us().is_some_and(|deadline_us| now_us >= deadline_us);
        if check.sender == self.node {
            self.judge_omission(&envelope, is_admissible);
        } else if self.overdue.reports.view.relayed.contains_key(&check.sender) {
            if is_admissible && check.blames_leader {
                self.record_witness(check.sender);
            }
        } else if is_admissible || (state == EnvelopeState::Unfinalized && is_finality_late) {
            self.relay_envelope(
                EnvelopeCheck { blames_leader: check.blames_leader && is_admissible, ..check },
                envelope,
            );
        }
    }

    fn relay_envelope(&mut self, check: EnvelopeCheck, envelope: Envelope) {
        let (since_us, EnvelopeCheck { view, sender, blames_leader }) = (self.clock.get_now_us(), check);
        self.overdue.overdue_us.get_or_insert(since_us);
        let message = Message::Overdue { view, envelope: envelope.clone() };
        self.outbox.send(Recipients::Node(self.get_view_sequencer()), message);
        // A leader that waits for votes cannot cut.
        let unlocked_us = self.judge.pace.find_oldest_unlocked_us().unwrap_or(since_us);
        let blames_leader = blames_leader && since_us < unlocked_us + self.get_relay_timeout_us() / 2;
        let reports = &mut self.overdue.reports.view;
        let relayed =
            RelayedEnvelope { envelope, blames_leader, since_us, proposal_count: 0, stage: Stage::Waiting };
        reports.relayed.insert(sender, relayed);
    }

    /// Returns why to suspect the leader of the view that has just ended, if most sequencers blamed it. A censor can
    /// end its term before it has cut the blocks that would prove more.
    pub(in crate::core) fn find_blame(&self) -> Option<ComplaintReason> {
        let reports = &self.overdue.reports.view;
        let blame_count = reports.relayed.values().filter(|relayed| relayed.blames_leader).count();
        self.explain_omission().filter(|_| !reports.has_excuse && self.is_sequencer_majority(blame_count))
    }

    fn judge_omission(&mut self, envelope: &Envelope, is_missing: bool) {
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
            Some(reason) => self.record_offence(self.get_view_sequencer(), reason),
            None => {}
        }
    }

    /// Catches a leader that includes only what the verifiers relay. It takes the word of most sequencers, and the
    /// view runs on, because they may all be lying.
    fn record_witness(&mut self, standby: NodeIndex) {
        let reports = &mut self.overdue.reports.view;
        reports.witnesses.extend((reports.proposal_count >= CONCLUSIVE_PROPOSALS).then_some(standby));
        let witness_count = reports.witnesses.len();
        if let Some(reason) = self.explain_omission().filter(|_| self.is_sequencer_majority(witness_count)) {
            self.list_sequencer(self.get_view_sequencer(), reason);
        }
    }

    /// Returns `None` if the leader may have quarantined the envelope.
    pub(in crate::core) fn explain_omission(&self) -> Option<ComplaintReason> {
        // On a congested link, the blocks that arrive now were cut long ago.
        let is_slow = self.judge.pace.was_last_block_slow();
        (!self.has_recent_mismatch()).then_some(if is_slow {
            ComplaintReason::Slow
        } else {
            ComplaintReason::Censoring
        })
    }

    fn is_sequencer_majority(&self, count: usize) -> bool {
        2 * count as u64 > self.get_cycle_length()
    }
}
