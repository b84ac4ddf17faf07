//! Envelopes that the leader has not finalized in time.
//!
//! A standby reports one that it forwarded to the verifiers. Each checks it, passes it to the leader, and shortens the
//! term. A leader that still leaves it out is censoring. Only that is first-hand evidence: the standby may never have
//! forwarded the envelope, so one standby's word can shorten a term and no more. See `journal/censorship.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use attestlog_types::{Block, Envelope, MAX_BLOCK_BODY_BYTES, NodeIndex, Role};

use super::Core;
use crate::block_tree::BlockId;
use crate::{
    Action, ComplaintReason, EnvelopeState, ExecutionRequest, MAX_BLOCK_ENVELOPES, Message, Recipients,
};

/// Limits the bandwidth and the signature checks that reports can take.
const REPORT_BYTES_PER_US: u64 = 40;

#[derive(Debug)]
enum Stage {
    Checking,
    /// The leader has had the envelope since `since_us`, and has proposed `proposal_count` blocks.
    Relayed {
        since_us: u64,
        proposal_count: u64,
        late_block: Option<BlockId>,
    },
    /// Checking whether a block that was proposed after the timeout lacks the envelope.
    Rechecking {
        since_us: u64,
        proposal_count: u64,
    },
    Closed,
}

#[derive(Debug, Default)]
struct ViewEnvelopes {
    /// On a verifier: by standby, its report.
    reports: BTreeMap<NodeIndex, (Envelope, Stage)>,
    /// On a verifier: the proposals since its first relay.
    proposal_count: u64,
    /// On a verifier: the standbys that still had an overdue envelope after the leader had cut further blocks.
    witnesses: BTreeSet<NodeIndex>,
    /// On a verifier: an overdue envelope is so old that its client has tried every sequencer. A standby can hold
    /// back a younger one, in order to report it.
    has_aged_envelope: bool,
    /// On a verifier: the leader was paused or out of capacity at some time.
    has_excuse: bool,
    /// When this node learned that an envelope is overdue.
    overdue_us: Option<u64>,
    /// On the leader: by verifier, how many envelopes it has relayed.
    relay_counts: BTreeMap<NodeIndex, u64>,
    /// On the leader: the distinct relayed envelopes, and those that the next blocks must hold.
    relayed_envelopes: Vec<Envelope>,
    required_envelopes: VecDeque<Envelope>,
    /// The height and the arrival time of one proposal that is not final.
    timed_proposal: Option<(u64, u64)>,
}

#[derive(Debug, Default)]
pub(super) struct OverdueState {
    view: ViewEnvelopes,
    /// A moving average of the time from a proposal to its finality certificate.
    finality_latency_us: u64,
    full_block_us: Option<u64>,
    /// By standby, the earliest time of its next report.
    report_times_us: BTreeMap<NodeIndex, u64>,
    search_us: u64,
}

impl OverdueState {
    pub fn reset_view(&mut self) {
        self.view = ViewEnvelopes::default();
    }

    pub fn has_required_envelopes(&self) -> bool {
        !self.view.required_envelopes.is_empty()
    }

    /// Takes the required envelopes that fit into one block, and at least one.
    pub fn take_required_envelopes(&mut self, max_operations: usize) -> Vec<Envelope> {
        let (mut operation_count, mut byte_count) = (0, 0);
        let fitting = self.view.required_envelopes.iter().take(MAX_BLOCK_ENVELOPES).take_while(|envelope| {
            operation_count += envelope.get_operations().len();
            byte_count += envelope.as_bytes().len();
            operation_count <= max_operations && byte_count <= MAX_BLOCK_BODY_BYTES
        });
        let count = fitting.count().max(usize::from(self.has_required_envelopes()));
        self.view.required_envelopes.drain(..count).collect()
    }

    pub fn record_finality(&mut self, height: u64, now_us: u64) {
        if let Some((_, arrival_us)) =
            self.view.timed_proposal.take_if(|(timed_height, _)| *timed_height <= height)
        {
            self.finality_latency_us = (7 * self.finality_latency_us + now_us - arrival_us) / 8;
        }
    }

    /// An honest leader that was paused or out of capacity gets the whole timeout again.
    pub fn restart_timers(&mut self, now_us: u64) {
        (self.view.proposal_count, self.view.has_excuse) = (0, true);
        for (_, stage) in self.view.reports.values_mut() {
            if matches!(stage, Stage::Relayed { .. } | Stage::Rechecking { .. }) {
                *stage = Stage::Relayed { since_us: now_us, proposal_count: 0, late_block: None };
            }
        }
    }
}

impl Core {
    /// Follows the measured latency. A faulty leader can raise that, but only up to the progress timeout.
    fn get_relay_timeout_us(&self) -> u64 {
        let timeout_us = (3 * self.overdue.finality_latency_us).min(self.config.progress_timeout_us);
        timeout_us.max(self.config.min_overdue_timeout_us)
    }

    fn get_block_interval_us(&self) -> u64 {
        u64::from(self.genesis.block_interval_ms.unwrap_or(0)) * 1000
    }

    pub(super) fn get_overdue_timeout_us(&self) -> u64 {
        self.get_relay_timeout_us() + self.get_block_interval_us()
    }

    /// Whether the leader is cutting full blocks, at least one in `spacing_us`. The timeout would not do as the
    /// spacing: a faulty leader could raise it, and gather ordinary load into full blocks.
    fn is_leader_saturated(&self, spacing_us: u64) -> bool {
        let spacing_us = spacing_us + self.get_block_interval_us();
        self.overdue.full_block_us.is_some_and(|time_us| self.clock.get_now_us() < time_us + spacing_us)
    }

    pub(super) fn has_aged_envelope(&self) -> bool {
        self.overdue.view.has_aged_envelope
    }

    pub(super) fn has_overdue_envelope(&self) -> bool {
        self.overdue.view.overdue_us.is_some()
    }

    /// Returns when the leader must stop cutting, because an envelope is overdue.
    pub(super) fn find_short_term_end_us(&self) -> Option<u64> {
        let term_us = self.apply_backoff(self.config.short_term_us);
        Some(self.overdue.view.overdue_us?.max(self.view.entered_us + term_us))
    }

    pub(super) fn has_recent_full_block(&self) -> bool {
        let window_us = self.config.term_us.saturating_add(self.config.term_grace_us);
        self.overdue.full_block_us.is_some_and(|time_us| self.clock.get_now_us() - time_us < window_us)
    }

    /// `id` is a new proposal of the current view.
    pub(super) fn time_proposal(&mut self, id: BlockId) {
        let (now_us, timeout_us) = (self.clock.get_now_us(), self.get_relay_timeout_us());
        if id.height > self.get_certified_height() {
            self.overdue.view.timed_proposal.get_or_insert((id.height, now_us));
        }
        self.overdue.view.proposal_count += u64::from(self.has_overdue_envelope());
        for (_, stage) in self.overdue.view.reports.values_mut() {
            if let Stage::Relayed { since_us, proposal_count, late_block: late_block @ None } = stage {
                *proposal_count += 1;
                *late_block = (now_us >= *since_us + timeout_us).then_some(id);
            }
        }
    }

    /// Envelopes wait behind a full block for a good reason. Call it only for a valid block, which a sequencer cannot
    /// pad with envelopes of its own.
    pub(super) fn record_block_size(&mut self, block: &Block) {
        if block.get_results().len() >= self.config.max_block_operations / 2
            || block.get_body().get_envelopes().len() >= MAX_BLOCK_ENVELOPES
        {
            self.overdue.full_block_us = Some(self.clock.get_now_us());
            self.overdue.restart_timers(self.clock.get_now_us());
        }
    }

    pub(super) fn search_overdue_envelope(&mut self) {
        let (leader, now_us) = (self.get_view_sequencer(), self.clock.get_now_us());
        let interval_us = self.config.min_overdue_timeout_us / 2;
        let can_search = leader != self.node && self.is_ready() && !self.executor.is_searching();
        if !can_search || !self.clock.poll_periodic(&mut self.overdue.search_us, interval_us) {
            return;
        }
        // The search dates an envelope when it first sees it, which is up to one interval late.
        let max_time_us = (now_us + interval_us).saturating_sub(self.get_overdue_timeout_us());
        let is_leader_accountable = self.view.entered_us + interval_us <= max_time_us
            && !self.is_leader_saturated(self.config.min_overdue_timeout_us);
        self.executor.push_search(self.rules.get_view());
        self.outbox.actions.push(Action::Execute(ExecutionRequest::FindOverdueEnvelope {
            leader: is_leader_accountable.then_some(leader),
            now_us,
            max_time_us,
            selector: self.sampler.draw_secret(),
            quarantined_envelopes: self.divergence.list_quarantined_envelopes(now_us),
        }));
    }

    fn get_report_pause_us(&self, envelope: &Envelope) -> u64 {
        envelope.as_bytes().len() as u64 * self.genesis.get_verifiers().len() as u64 / REPORT_BYTES_PER_US
    }

    pub(super) fn report_overdue_envelope(&mut self, view: u64, envelope: Envelope) {
        self.overdue.search_us += self.get_report_pause_us(&envelope);
        self.outbox.send(Recipients::Verifiers, Message::Overdue { view, envelope });
    }

    pub(super) fn handle_overdue_envelope(&mut self, from: NodeIndex, view: u64, envelope: Envelope) {
        let leader = self.get_view_sequencer();
        if view != self.rules.get_view() || !self.is_ready() {
            return;
        }
        if self.role == Role::Verifier && self.genesis.is_sequencer(from) && from != leader {
            self.handle_report(from, envelope);
        } else if self.node == leader && self.genesis.is_verifier(from) {
            self.handle_relay(from, envelope);
        }
    }

    fn handle_report(&mut self, standby: NodeIndex, envelope: Envelope) {
        let now_us = self.clock.get_now_us();
        let next_us =
            now_us + self.config.min_overdue_timeout_us / 4 + self.get_report_pause_us(&envelope) / 2;
        // Only verifiers know how long a full block takes them.
        if self.is_leader_saturated(2 * self.judge.pace.get_last_local_us()) {
            return;
        }
        let report_us = self.overdue.report_times_us.entry(standby).or_default();
        let view = &mut self.overdue.view;
        let is_useful = view.reports.get(&standby).is_none_or(|(first_envelope, _)| {
            let can_witness = view.proposal_count >= 2 && !view.witnesses.contains(&standby);
            *first_envelope != envelope && (can_witness || !view.has_aged_envelope)
        });
        if now_us >= *report_us && is_useful {
            *report_us = next_us;
            view.reports.entry(standby).or_insert_with(|| (envelope.clone(), Stage::Checking));
            self.check_envelope(standby, envelope);
        }
    }

    /// On a congested link, the blocks that arrive now were cut long ago.
    fn explain_omission(&self) -> ComplaintReason {
        if self.judge.pace.was_last_block_slow() { ComplaintReason::Slow } else { ComplaintReason::Censoring }
    }

    fn is_sequencer_majority(&self, count: usize) -> bool {
        2 * count as u64 > self.get_cycle_length()
    }

    /// Catches a leader that includes only what the verifiers relay. It takes the word of most sequencers, and the
    /// view runs on, because they may all be lying.
    fn record_witness(&mut self, standby: NodeIndex) {
        self.overdue.view.witnesses.insert(standby);
        if self.is_sequencer_majority(self.overdue.view.witnesses.len()) && !self.has_recent_mismatch() {
            self.list_sequencer(self.get_view_sequencer(), self.explain_omission());
        }
    }

    /// A standby can give each verifier a different envelope, so even one that a single verifier relays is required.
    fn handle_relay(&mut self, verifier: NodeIndex, envelope: Envelope) {
        let standby_count = self.get_cycle_length() - 1;
        let relay_count = self.overdue.view.relay_counts.entry(verifier).or_default();
        *relay_count += 1;
        if *relay_count <= standby_count && !self.overdue.view.relayed_envelopes.contains(&envelope) {
            self.overdue.view.relayed_envelopes.push(envelope.clone());
            self.check_envelope(verifier, envelope);
        }
        if self.genesis.is_blocking(self.sum_stake(self.overdue.view.relay_counts.keys().copied())) {
            self.overdue.view.overdue_us.get_or_insert(self.clock.get_now_us());
        }
    }

    fn check_envelope(&mut self, sender: NodeIndex, envelope: Envelope) {
        self.executor.push_check(self.rules.get_view(), sender);
        self.outbox.actions.push(Action::Execute(ExecutionRequest::CheckEnvelope(envelope)));
    }

    pub(super) fn recheck_relayed_envelopes(&mut self) {
        let is_due = |(_, stage): &(Envelope, Stage)| {
            matches!(stage, Stage::Relayed { late_block: Some(id), .. }
                if self.executor.is_applied(*id) || self.tree.is_final(*id))
        };
        let Some((&standby, report)) =
            self.overdue.view.reports.iter_mut().find(|(_, report)| is_due(report))
        else {
            return;
        };
        if let Stage::Relayed { since_us, proposal_count, .. } = report.1 {
            report.1 = Stage::Rechecking { since_us, proposal_count };
            let envelope = report.0.clone();
            self.check_envelope(standby, envelope);
        }
    }

    /// `sender` sent `envelope` in the current view.
    pub(super) fn handle_envelope_state(
        &mut self,
        sender: NodeIndex,
        envelope: Envelope,
        state: EnvelopeState,
    ) {
        let is_admissible = state == EnvelopeState::Admissible;
        if self.role == Role::Sequencer {
            return self.overdue.view.required_envelopes.extend(is_admissible.then_some(envelope));
        }
        let is_finality_late = (self.overdue.view.timed_proposal).is_some_and(|(_, arrival_us)| {
            self.clock.get_now_us() >= arrival_us + self.get_relay_timeout_us() / 2
        });
        let is_overdue = is_admissible || (state == EnvelopeState::Unfinalized && is_finality_late);
        let max_time_ms =
            self.clock.now.wall_us.saturating_sub(2 * self.config.min_overdue_timeout_us) / 1000;
        self.overdue.view.has_aged_envelope |= is_overdue
            && envelope.get_operations().iter().all(|operation| operation.id.get_time_ms() <= max_time_ms);
        let is_first = |_: &NodeIndex, report: &mut (Envelope, Stage)| report.0 == envelope;
        let Some((_, (_, stage))) = self.overdue.view.reports.extract_if(sender..=sender, is_first).next()
        else {
            if is_admissible && self.overdue.view.proposal_count >= 2 {
                self.record_witness(sender);
            }
            return;
        };
        let (view, leader, now_us) =
            (self.rules.get_view(), self.get_view_sequencer(), self.clock.get_now_us());
        let stage = match stage {
            Stage::Checking if is_overdue => {
                self.overdue.view.overdue_us.get_or_insert(now_us);
                self.outbox
                    .send(Recipients::Node(leader), Message::Overdue { view, envelope: envelope.clone() });
                Stage::Relayed { since_us: now_us, proposal_count: 0, late_block: None }
            }
            Stage::Checking => return,
            // The leader may have quarantined the envelope.
            Stage::Rechecking { .. } if !is_admissible || self.has_recent_mismatch() => Stage::Closed,
            // One block can have been under construction all the time.
            Stage::Rechecking { since_us, proposal_count: 1 } => {
                self.record_suspicion(self.explain_omission());
                Stage::Relayed { since_us, proposal_count: 1, late_block: None }
            }
            Stage::Rechecking { .. } => {
                self.record_offence(leader, self.explain_omission());
                Stage::Closed
            }
            stage => stage,
        };
        self.overdue.view.reports.insert(sender, (envelope, stage));
        // The leader can end its term before it has cut the blocks that would prove more.
        let relayed =
            self.overdue.view.reports.values().filter(|(_, stage)| !matches!(stage, Stage::Checking));
        if self.is_sequencer_majority(relayed.count())
            && !self.overdue.view.has_excuse
            && !self.has_recent_mismatch()
        {
            self.record_suspicion(self.explain_omission());
        }
    }
}
