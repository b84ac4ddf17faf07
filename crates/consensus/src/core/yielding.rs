//! A sequencer that is clearly slower than another gives up its turns and its clients. See `docs/sequencers.md`.
//!
//! This needs no agreement, because a sequencer may always decline a view.

use std::collections::BTreeMap;

use attestlog_types::{Committee, NodeIndex, Role};

use super::{Context, Core, ProtocolState};
use crate::reputation::{RecentMinimum, Scoreboard, StallProbe};
use crate::{Message, Recipients, Score};

/// The interval while blocks flow. It grows to the heartbeat interval while none do.
const MIN_PROBE_INTERVAL_US: u64 = 5_000;
/// For this long, a failed view, or the verifiers' statements that its leader was slow, outweigh that leader's score.
const EVIDENCE_LIFETIME_US: u64 = 10_000_000;

#[derive(Debug)]
pub(super) struct YieldState {
    pub probe: StallProbe,
    scores: Scoreboard,
    /// `None` before the first round.
    probe_due_us: Option<u64>,
    /// When the others' scores for the time of the last own stall have arrived. A pause of the whole network moves no role.
    comparison_us: u64,
    /// From a proposal to its finality, which is two voting rounds. It follows a rise of the load within a second.
    finality_latency: RecentMinimum<20>,
    /// By verifier, the leader that it last called slow, and when.
    slow_statements: BTreeMap<NodeIndex, (NodeIndex, u64)>,
    /// By sequencer, when its turn was last skipped or ended without finality. One that cannot lead is idle, and so has the best score.
    failure_times_us: BTreeMap<NodeIndex, u64>,
}

impl YieldState {
    pub fn new(committee: &Committee, node: NodeIndex) -> Self {
        // The offset keeps the sequencers from probing the same verifiers.
        let mut verifiers = Vec::from_iter(committee.get_verifiers());
        let position = committee.get_sequencers().position(|sequencer| sequencer == node).unwrap_or(0);
        let offset = verifiers.len() * position / committee.get_sequencers().len();
        verifiers.rotate_left(offset);
        Self {
            probe: StallProbe::new(verifiers),
            scores: Scoreboard::default(),
            probe_due_us: None,
            comparison_us: 0,
            finality_latency: RecentMinimum::default(),
            slow_statements: BTreeMap::new(),
            failure_times_us: BTreeMap::new(),
        }
    }

    pub fn get_own_score(&self) -> Score {
        self.scores.own
    }

    pub fn record_finality_latency(&mut self, latency_us: u64, now_us: u64) {
        self.finality_latency.update(latency_us, now_us);
    }

    pub fn record_score(
        &mut self,
        context: &Context,
        protocol: &mut ProtocolState,
        from: NodeIndex,
        score: Score,
    ) {
        if context.committee.is_sequencer(from) {
            self.scores.record_score(from, score, context.clock.get_now_us());
            protocol.set_yielding(from, score.is_yielding);
        }
    }

    pub fn record_slow_statement(&mut self, context: &Context, verifier: NodeIndex, view: u64) {
        let leader = context.committee.get_view_sequencer(view);
        self.slow_statements.insert(verifier, (leader, context.clock.get_now_us()));
    }

    /// Call it before the state of the ended `view` is reset.
    pub fn record_ended_view(&mut self, context: &Context, protocol: &ProtocolState, view: u64) {
        let leader = context.committee.get_view_sequencer(view);
        let has_declined = protocol.is_yielding(leader) || protocol.has_sequencer_ended(context, view);
        if !protocol.view.has_finality && !has_declined && context.is_sequencer_live(leader) {
            self.failure_times_us.insert(leader, context.clock.get_now_us());
        }
        if protocol.view.has_finality && protocol.is_yielding(leader) {
            self.scores.record_yielded_term();
        }
    }

    fn get_round_us(&self) -> u64 {
        self.finality_latency.get_value_us() / 2
    }

    fn send_probes(&mut self, context: &mut Context, protocol: &ProtocolState) {
        let now_us = context.clock.get_now_us();
        let due_us = *self.probe_due_us.get_or_insert(now_us);
        if !context.clock.poll_deadline(due_us) {
            return;
        }
        // A stall of this node is no idleness, and the first input after it need not be a proposal.
        let idle_us = due_us.saturating_sub(protocol.view.activity_us);
        let next_due_us =
            now_us + idle_us.min(context.config.heartbeat_interval_us).max(MIN_PROBE_INTERVAL_US);
        context.clock.poll_deadline(*self.probe_due_us.insert(next_due_us));
        self.scores.advance_time(self.get_round_us(), now_us);
        for verifier in
            self.probe.start_round(|verifier| context.peers.is_connected(verifier), due_us, now_us)
        {
            context.outbox.send(Recipients::Node(verifier), Message::Probe { sent_us: now_us });
        }
    }

    /// A score can be false, so the verifiers' view of the sequencer's terms decides too.
    fn has_faster_sequencer(&self, context: &Context, protocol: &ProtocolState) -> bool {
        let now_us = context.clock.get_now_us();
        let is_called_slow = |sequencer| {
            let statements = self.slow_statements.iter().filter(|(_, (leader, time_us))| {
                *leader == sequencer && now_us < time_us + EVIDENCE_LIFETIME_US
            });
            context.committee.is_blocking(context.sum_stake(statements.map(|(verifier, _)| *verifier)))
        };
        let is_listed =
            |sequencer| protocol.iter_skipped_sequencers(context).any(|(other, _)| other == sequencer);
        let min_arrival_us = now_us.saturating_sub(3 * context.config.heartbeat_interval_us);
        self.scores.iter_faster_sequencers(min_arrival_us).any(|sequencer| {
            context.is_sequencer_live(sequencer)
                && self
                    .failure_times_us
                    .get(&sequencer)
                    .is_none_or(|time_us| now_us >= time_us + EVIDENCE_LIFETIME_US)
                && !is_listed(sequencer)
                && !is_called_slow(sequencer)
        })
    }
}

impl Core {
    /// Returns the latest score of each live sequencer.
    pub fn list_sequencer_scores(&self) -> BTreeMap<NodeIndex, Score> {
        let own =
            (self.context.role == Role::Sequencer).then_some((self.context.node, self.yielding.scores.own));
        let scores = self.yielding.scores.iter_scores().chain(own);
        scores.filter(|(sequencer, _)| self.context.is_sequencer_live(*sequencer)).collect()
    }

    pub(super) fn advance_yielding(&mut self) {
        let Self { context, protocol, yielding, .. } = self;
        let previous = yielding.scores.own;
        // This precedes the handover by a round, so the verifiers learn in time that the next view is not declined.
        if protocol.skips.contains(protocol.rules.get_view()) {
            yielding
                .failure_times_us
                .insert(protocol.get_view_sequencer(context), context.clock.get_now_us());
        }
        yielding.send_probes(context, protocol);
        if let Some(stall_us) = yielding.probe.take_stall_us(context.clock.get_now_us()) {
            #[cfg(feature = "fault-injection")]
            let stall_us = if context.config.faults.hides_stalls { 0 } else { stall_us };
            yielding.scores.record_own_stall(stall_us);
            if yielding.scores.own.stall_cost != previous.stall_cost {
                yielding.comparison_us = context.clock.get_now_us() + yielding.get_round_us();
            }
        }
        // In the first two cases, this sequencer may be the only honest one.
        let is_yielding = !self.overdue.suspects_leaders(context)
            && protocol.count_failed_cycles(context) == 0
            && yielding.has_faster_sequencer(context, protocol)
            && (previous.is_yielding || context.clock.poll_deadline(yielding.comparison_us));
        let can_lead = protocol.is_ready(context) && !self.sequencer.is_shutting_down();
        let score = Score { is_yielding, can_lead, ..yielding.scores.own };
        yielding.scores.own = score;
        protocol.set_yielding(context.node, is_yielding);
        if is_yielding != previous.is_yielding {
            context.outbox.send(Recipients::All, Message::Score(score));
        } else if score.stall_cost != previous.stall_cost {
            context.outbox.send(Recipients::Sequencers, Message::Score(score));
        }
    }
}
