//! A verifier shortens the term on any report. It checks those that blame the leader, relays one envelope of each
//! origin, and times it.

use std::collections::{BTreeMap, BTreeSet};

use attestlog_types::{Envelope, NodeIndex};

use super::starvation::StarvationTimer;
use super::{CheckedEnvelope, check_envelope, get_report_pause_us, get_starvation_memory_us};
use crate::block_tree::BlockId;
use crate::core::{Context, DivergenceState, LeaderMonitor, OverdueState, ProtocolState};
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
    /// The same for every report of old ids, even of an envelope that is final here.
    claim_ends_us: BTreeMap<NodeIndex, u64>,
    starvation_timers: BTreeMap<NodeIndex, StarvationTimer>,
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

fn send_to_leader(context: &mut Context, protocol: &ProtocolState, envelope: Envelope) {
    let message = Message::Overdue { view: protocol.rules.get_view(), envelope };
    context.outbox.send(Recipients::Node(protocol.get_view_sequencer(context)), message);
}

fn is_sequencer_majority(context: &Context, count: usize) -> bool {
    2 * count as u64 > context.get_cycle_length()
}

impl OverdueState {
    pub fn handle_report(
        &mut self,
        context: &mut Context,
        protocol: &mut ProtocolState,
        origin: NodeIndex,
        reported_view: u64,
        envelope: Envelope,
    ) {
        let (now_us, view) = (context.clock.get_now_us(), protocol.rules.get_view());
        let next_us =
            now_us + context.config.min_overdue_timeout_us / 4 + get_report_pause_us(context, &envelope) / 2;
        let report_us = self.reports.report_times_us.entry(origin).or_default();
        if now_us < *report_us {
            return;
        }
        *report_us = next_us;
        let is_from_leader = origin == protocol.get_view_sequencer(context);
        if !is_from_leader && !self.has_overdue_envelope() {
            self.overdue_us = Some(now_us);
            send_to_leader(context, protocol, envelope.clone());
        }
        let reports = &self.reports.view;
        let is_useful =
            !reports.relayed.contains_key(&origin) || reports.proposal_count >= CONCLUSIVE_PROPOSALS;
        let blames_leader = reported_view == view && !is_from_leader && is_useful;
        let timer = self.reports.starvation_timers.entry(origin).or_default();
        let claims_starvation = timer.is_starved(context, &envelope) || timer.would_start(context, &envelope);
        if claims_starvation {
            self.reports.claim_ends_us.insert(origin, now_us + get_starvation_memory_us(context));
        }
        if blames_leader || claims_starvation {
            check_envelope(
                context,
                protocol,
                EnvelopeCheck { view, sender: origin, blames_leader },
                envelope,
            );
        }
    }

    pub fn has_starved_stream(&self, context: &Context, origin: NodeIndex) -> bool {
        context.clock.get_now_us() < self.get_starvation_end_us(origin)
    }

    /// Whether the leader may expect a longer term than it gets, because it had not seen its envelope become final.
    pub fn has_unconfirmed_starvation(&self, context: &Context, protocol: &ProtocolState) -> bool {
        let claim_end_us = self.reports.claim_ends_us.get(&protocol.get_view_sequencer(context));
        claim_end_us.is_some_and(|end_us| protocol.view.entered_us < *end_us)
            && self.get_extension_us(context, protocol) == 0
    }

    pub(super) fn get_starvation_end_us(&self, origin: NodeIndex) -> u64 {
        self.reports.starvation_ends_us.get(&origin).copied().unwrap_or(0)
    }

    /// Such a check names this verifier as its sender.
    pub fn recheck_relayed_envelopes(&mut self, context: &mut Context, protocol: &mut ProtocolState) {
        let is_executed = |id| protocol.executor.is_applied(id) || protocol.tree.is_final(id);
        let is_due =
            |relayed: &&mut RelayedEnvelope| matches!(relayed.stage, Stage::Proposed(id) if is_executed(id));
        if let Some(relayed) = self.reports.view.relayed.values_mut().find(is_due) {
            relayed.stage = Stage::Rechecking;
            let envelope = relayed.envelope.clone();
            let check =
                EnvelopeCheck { view: protocol.rules.get_view(), sender: context.node, blames_leader: true };
            check_envelope(context, protocol, check, envelope);
        }
    }

    pub fn evaluate_reported_envelope(
        &mut self,
        context: &mut Context,
        protocol: &ProtocolState,
        monitor: &mut LeaderMonitor,
        divergence: &DivergenceState,
        CheckedEnvelope { check, envelope, state }: CheckedEnvelope,
    ) {
        let is_admissible = state == EnvelopeState::Admissible;
        // A leader can include each reported envelope at once, so that it is not missing when it is checked.
        if check.sender != context.node
            && state != EnvelopeState::Inadmissible
            && self.reports.starvation_timers.entry(check.sender).or_default().record_report(
                context,
                &envelope,
                is_admissible,
            )
        {
            let end_us = context.clock.get_now_us() + get_starvation_memory_us(context);
            self.reports.starvation_ends_us.insert(check.sender, end_us);
        }
        if check.view != protocol.rules.get_view() || !check.blames_leader {
            return;
        }
        if check.sender == context.node {
            self.evaluate_omission(context, protocol, monitor, divergence, &envelope, is_admissible);
        } else if is_admissible && self.reports.view.relayed.contains_key(&check.sender) {
            self.record_repeated_report(context, protocol, monitor, divergence, check.sender);
        } else if is_admissible {
            self.relay_envelope(context, protocol, monitor, check.sender, envelope);
        }
    }

    fn relay_envelope(
        &mut self,
        context: &mut Context,
        protocol: &ProtocolState,
        monitor: &LeaderMonitor,
        origin: NodeIndex,
        envelope: Envelope,
    ) {
        let since_us = context.clock.get_now_us();
        send_to_leader(context, protocol, envelope.clone());
        let unlocked_us = monitor.latency.find_oldest_unlocked_us().unwrap_or(since_us);
        let could_cut = since_us < unlocked_us + self.get_relay_timeout_us(context) / 2;
        let relayed =
            RelayedEnvelope { envelope, could_cut, since_us, proposal_count: 0, stage: Stage::Waiting };
        self.reports.view.relayed.insert(origin, relayed);
    }

    /// Returns why to suspect the leader of the view that has just ended, if most sequencers blamed it. A censor can
    /// end its term before it has cut the blocks that would prove more.
    pub fn find_blame(
        &self,
        context: &Context,
        monitor: &LeaderMonitor,
        divergence: &DivergenceState,
    ) -> Option<ComplaintReason> {
        let reports = &self.reports.view;
        let blame_count = reports.relayed.values().filter(|relayed| relayed.could_cut).count();
        monitor
            .explain_omission(context, divergence)
            .filter(|_| !reports.was_leader_paused && is_sequencer_majority(context, blame_count))
    }

    fn evaluate_omission(
        &mut self,
        context: &Context,
        protocol: &ProtocolState,
        monitor: &mut LeaderMonitor,
        divergence: &DivergenceState,
        envelope: &Envelope,
        is_missing: bool,
    ) {
        let reason = monitor.explain_omission(context, divergence).filter(|_| is_missing);
        let mut relayed = self.reports.view.relayed.values_mut();
        let Some(relayed) =
            relayed.find(|it| matches!(it.stage, Stage::Rechecking) && it.envelope == *envelope)
        else {
            return;
        };
        relayed.stage = Stage::Closed;
        match reason {
            Some(reason) if relayed.proposal_count < CONCLUSIVE_PROPOSALS => {
                relayed.stage = Stage::Waiting;
                monitor.record_suspicion(context, protocol, reason);
            }
            Some(reason) => {
                monitor.record_offence(context, protocol, protocol.get_view_sequencer(context), reason)
            }
            None => {}
        }
    }

    /// Catches a leader that includes only what the verifiers relay. It takes the word of most sequencers, and the
    /// view runs on, because they may all be lying.
    fn record_repeated_report(
        &mut self,
        context: &Context,
        protocol: &ProtocolState,
        monitor: &mut LeaderMonitor,
        divergence: &DivergenceState,
        origin: NodeIndex,
    ) {
        let reports = &mut self.reports.view;
        reports.repeating_origins.extend((reports.proposal_count >= CONCLUSIVE_PROPOSALS).then_some(origin));
        let origin_count = reports.repeating_origins.len();
        if let Some(reason) = monitor
            .explain_omission(context, divergence)
            .filter(|_| is_sequencer_majority(context, origin_count))
        {
            monitor.list_sequencer(context, protocol.get_view_sequencer(context), reason);
        }
    }
}
