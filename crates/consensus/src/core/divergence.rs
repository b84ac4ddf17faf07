//! Dissent: a verifier signs it, and each sequencer compares it with its own trace of the block.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use attestlog_types::{Block, Hash, NodeIndex, Role};

use super::{Context, EquivocationDetector, ProtocolState};
use crate::block_tree::{BlockId, get_block_id, get_parent_id};
use crate::{
    Action, DifferingEntry, Dissent, DivergenceCause, DivergenceReport, ExecutionRequest, ExecutionRoots,
    ExecutionTrace, Message, Recipients, Report, ResultSupport,
};

const MAX_QUARANTINED_ENVELOPES: usize = 1024;
/// A trace runs on the plain path, so a faulty verifier must not be able to cause one for every block.
const MINORITY_INVESTIGATION_INTERVAL_US: u64 = 1_000_000;
/// Gathers the dissent of several verifiers into one report.
const REPORT_DELAY_US: u64 = 100_000;

#[derive(Debug)]
enum TraceState {
    AwaitingParent,
    Requested,
    /// `None` if the executor could not trace the block.
    Finished(Option<ExecutionTrace>),
}

#[derive(Debug)]
struct Investigation {
    block: Arc<Block>,
    is_built_locally: bool,
    started_us: u64,
    trace: TraceState,
    reported_stake: u64,
    report_us: u64,
    quarantined_envelope: Option<Hash>,
}

/// Quarantines after which only empty blocks have become final.
#[derive(Clone, Copy, Debug)]
struct QuarantineStreak {
    first_us: u64,
    last_us: u64,
    /// The height and the dissenting stake of the last one.
    divergence: (u64, u64),
}

#[derive(Debug, Default)]
pub(super) struct DivergenceState {
    /// On a verifier: its latest dissent, and the view in which it was last sent.
    own_dissent: Option<(Box<Dissent>, u64)>,
    /// The latest block that local execution did not reproduce.
    last_mismatch: Option<BlockId>,
    last_mismatch_us: Option<u64>,
    /// On a sequencer: the latest dissent of each verifier.
    dissents: BTreeMap<NodeIndex, Dissent>,
    /// The epoch in which the dissents were signed.
    epoch: u64,
    /// The dissents on the investigated block that a later one has replaced. Its report still needs them.
    replaced_dissents: BTreeMap<NodeIndex, Dissent>,
    investigation: Option<Investigation>,
    /// Envelope hashes with their expiry times, oldest first.
    quarantine: VecDeque<(Hash, u64)>,
    quarantine_streak: Option<QuarantineStreak>,
    has_tuned_path_fault: bool,
}

fn get_dissented_block(dissent: &Dissent) -> BlockId {
    BlockId { height: dissent.height, hash: dissent.block_hash }
}

impl DivergenceState {
    pub fn has_tuned_path_fault(&self) -> bool {
        self.has_tuned_path_fault
    }

    pub fn list_quarantined_envelopes(&mut self, now_us: u64) -> Vec<Hash> {
        while self.quarantine.pop_front_if(|(_, expiry_us)| *expiry_us <= now_us).is_some() {}
        self.quarantine.iter().map(|(envelope, _)| *envelope).collect()
    }

    pub fn count_quarantined_envelopes(&self, now_us: u64) -> usize {
        self.quarantine.len() - self.quarantine.partition_point(|(_, expiry_us)| *expiry_us <= now_us)
    }

    pub fn record_final_block(&mut self, block: &Block) {
        self.quarantine_streak
            .take_if(|streak| block.get_height() >= streak.divergence.0 && !block.get_results().is_empty());
    }

    pub fn record_trace(&mut self, id: BlockId, trace: Option<ExecutionTrace>) {
        if let Some(investigation) =
            self.investigation.as_mut().filter(|current| get_block_id(&current.block) == id)
        {
            investigation.trace = TraceState::Finished(trace);
        }
    }

    /// Under the next epoch's stakes, a past minority could count as a blocking set.
    fn discard_earlier_epoch(&mut self, context: &Context) {
        if std::mem::replace(&mut self.epoch, context.committee.epoch) != context.committee.epoch {
            self.dissents.clear();
            self.replaced_dissents.clear();
            self.investigation = None;
        }
    }

    fn insert_dissent(&mut self, verifier: NodeIndex, dissent: Dissent) {
        let investigated = self.investigation.as_ref().map(|current| get_block_id(&current.block));
        let is_investigated = |dissent: &Dissent| Some(get_dissented_block(dissent)) == investigated;
        if is_investigated(&dissent) {
            self.replaced_dissents.remove(&verifier);
        }
        let replaced = self.dissents.insert(verifier, dissent).filter(is_investigated);
        self.replaced_dissents.extend(replaced.map(|dissent| (verifier, dissent)));
    }

    fn iter_traces(&self, id: BlockId) -> impl Iterator<Item = (NodeIndex, &ExecutionTrace)> {
        let dissents = self.dissents.iter().chain(&self.replaced_dissents);
        let dissents = dissents.filter(move |(_, dissent)| get_dissented_block(dissent) == id);
        dissents.map(|(verifier, dissent)| (*verifier, &dissent.trace))
    }

    pub fn report_tuned_path_fault(
        &mut self,
        context: &mut Context,
        protocol: &ProtocolState,
        equivocation: &EquivocationDetector,
        block: &Block,
        tuned: &ExecutionTrace,
        plain: &ExecutionTrace,
    ) {
        self.has_tuned_path_fault = true;
        let results = [(context.node, tuned.roots)];
        let report = create_report(
            context,
            protocol,
            equivocation,
            DivergenceCause::TunedPath,
            block,
            plain.find_first_difference(tuned),
            results,
        );
        context.emit_report(Report::Divergence(report));
    }

    pub fn handle_mismatch(
        &mut self,
        context: &mut Context,
        protocol: &ProtocolState,
        equivocation: &EquivocationDetector,
        block: &Block,
        is_final: bool,
        trace: ExecutionTrace,
    ) {
        let id = get_block_id(block);
        let cause =
            if is_final { DivergenceCause::FinalBlockMismatch } else { DivergenceCause::LocalMismatch };
        context.emit_report(Report::Divergence(create_report(
            context,
            protocol,
            equivocation,
            cause,
            block,
            None,
            [(context.node, trace.roots)],
        )));
        self.last_mismatch_us = Some(context.clock.get_now_us());
        let is_repeated = self.last_mismatch.replace(id) == Some(id);
        if context.role == Role::Verifier && !is_repeated {
            let dissent =
                Box::new(Dissent::sign(&context.committee, &context.key, id.height, id.hash, trace));
            context.outbox.send(Recipients::Sequencers, Message::Dissent(dissent.clone()));
            self.own_dissent = Some((dissent, protocol.rules.get_view()));
        }
    }

    /// Whether this node's dissent can be the cause of a quarantine that still lasts.
    pub fn has_recent_mismatch(&self, context: &Context) -> bool {
        let age_us = self.last_mismatch_us.map(|time_us| context.clock.get_now_us() - time_us);
        age_us.is_some_and(|age_us| age_us < context.config.quarantine_us)
    }

    /// A sequencer that proposes the block again has missed the dissent.
    pub fn repeat_dissent_for_view(&mut self, context: &mut Context, protocol: &ProtocolState) {
        let view = protocol.rules.get_view();
        if let Some((dissent, sent_view)) = &mut self.own_dissent
            && *sent_view < view
            && protocol
                .proposals
                .find_proposal(view, dissent.height)
                .is_some_and(|it| it.block_hash == dissent.block_hash)
        {
            *sent_view = view;
            context.outbox.send(Recipients::Sequencers, Message::Dissent(dissent.clone()));
        }
    }

    pub fn resend_dissent(&self, context: &mut Context, protocol: &ProtocolState, sequencer: NodeIndex) {
        if let Some((dissent, _)) = &self.own_dissent
            && dissent.height > protocol.tree.get_final_height()
        {
            context.outbox.send(Recipients::Node(sequencer), Message::Dissent(dissent.clone()));
        }
    }

    fn sum_dissenting_stake(&self, context: &Context, id: BlockId) -> u64 {
        context.sum_stake(self.iter_traces(id).map(|(verifier, _)| verifier))
    }

    /// Returns the height and the known dissenting stake of a divergence that no final block has passed.
    pub fn find_open_divergence(&self, context: &Context, protocol: &ProtocolState) -> Option<(u64, u64)> {
        let investigated = self.investigation.as_ref().map(|current| get_block_id(&current.block));
        let mut ids = investigated.into_iter().chain(self.last_mismatch);
        let id = ids.find(|id| id.height > protocol.tree.get_final_height())?;
        Some((id.height, self.sum_dissenting_stake(context, id) + context.committee.get_stake(context.node)))
    }

    /// If every envelope diverges, each is quarantined and empty blocks keep the height rising. Returns the
    /// height and the dissenting stake once that has lasted `min_duration_us`.
    pub fn find_lasting_quarantine(&self, context: &Context, min_duration_us: u64) -> Option<(u64, u64)> {
        let streak = self.quarantine_streak?;
        let times_us = streak.first_us + min_duration_us..streak.last_us + context.config.quarantine_us;
        times_us.contains(&context.clock.get_now_us()).then_some(streak.divergence)
    }

    pub fn handle_dissent(
        &mut self,
        context: &Context,
        protocol: &mut ProtocolState,
        from: NodeIndex,
        dissent: Dissent,
    ) {
        self.discard_earlier_epoch(context);
        let id = get_dissented_block(&dissent);
        let is_known = self.dissents.get(&from).is_some_and(|known| get_dissented_block(known) == id);
        if !is_known && dissent.verify(&context.committee, from).is_err() {
            return;
        }
        if !is_known {
            self.insert_dissent(from, dissent);
        }
        let is_blocking = context.committee.is_blocking(self.sum_dissenting_stake(context, id));
        if is_blocking {
            protocol.failed_blocks.insert(id);
        }
        let now_us = context.clock.get_now_us();
        let can_start = self.investigation.as_ref().is_none_or(|current| {
            get_block_id(&current.block) != id
                && (is_blocking || now_us >= current.started_us + MINORITY_INVESTIGATION_INTERVAL_US)
        });
        if can_start && let Some(block) = protocol.tree.find_block(id) {
            self.replaced_dissents.clear();
            self.investigation = Some(Investigation {
                block: block.clone(),
                is_built_locally: protocol.tree.get_node(id).is_some_and(|node| node.is_built_locally),
                started_us: now_us,
                trace: TraceState::AwaitingParent,
                reported_stake: 0,
                report_us: now_us + REPORT_DELAY_US,
                quarantined_envelope: None,
            });
        }
    }

    pub fn advance_investigation(
        &mut self,
        context: &mut Context,
        protocol: &mut ProtocolState,
        equivocation: &EquivocationDetector,
    ) {
        self.discard_earlier_epoch(context);
        let Some(mut investigation) = self.investigation.take() else { return };
        let (id, parent) = (get_block_id(&investigation.block), get_parent_id(&investigation.block));
        match investigation.trace {
            TraceState::AwaitingParent if protocol.is_applied(parent) || protocol.tree.is_final(parent) => {
                if protocol.state_sync.is_none() {
                    investigation.trace = TraceState::Requested;
                    protocol.executor.push_trace(id);
                    let request = ExecutionRequest::Trace { block: investigation.block.clone() };
                    context.outbox.actions.push(Action::Execute(request));
                }
            }
            TraceState::AwaitingParent | TraceState::Requested => {}
            TraceState::Finished(_) => {
                self.evaluate_dissent(context, protocol, equivocation, &mut investigation)
            }
        }
        self.investigation = Some(investigation);
    }

    /// Quarantines and reports when dissent becomes blocking, and reports further dissent after a delay.
    fn evaluate_dissent(
        &mut self,
        context: &mut Context,
        protocol: &ProtocolState,
        equivocation: &EquivocationDetector,
        investigation: &mut Investigation,
    ) {
        let TraceState::Finished(own_trace) = &investigation.trace else { return };
        let (block, id) = (&investigation.block, get_block_id(&investigation.block));
        let stake = self.sum_dissenting_stake(context, id);
        let is_blocking = context.committee.is_blocking(stake);
        let is_urgent = is_blocking && investigation.quarantined_envelope.is_none();
        if stake <= investigation.reported_stake
            || !(is_urgent || context.clock.poll_deadline(investigation.report_us))
        {
            return;
        }
        let differences =
            own_trace.as_ref().map(|trace| self.list_first_differences(id, trace)).unwrap_or_default();
        let blocking_index = find_blocking_difference(context, &differences);
        if is_urgent && let Some(entry) = blocking_index.and_then(|index| DifferingEntry::new(block, index)) {
            investigation.quarantined_envelope = Some(entry.envelope_hash);
            self.quarantine_envelope(context, entry.envelope_hash, (id.height, stake));
        }
        let own_roots = own_trace.as_ref().map(|trace| trace.roots);
        self.has_tuned_path_fault |= investigation.is_built_locally
            && own_roots.is_some_and(|roots| roots != block.get_header().into());

        let cause =
            if is_blocking { DivergenceCause::BlockingDissent } else { DivergenceCause::MinorityDissent };
        let first_index = blocking_index.or(differences.first().map(|(index, _)| *index));
        let dissents = self.iter_traces(id).map(|(verifier, trace)| (verifier, trace.roots));
        let results = dissents.chain(own_roots.map(|roots| (context.node, roots)));
        let mut report = create_report(context, protocol, equivocation, cause, block, first_index, results);
        report.quarantined_envelope = investigation.quarantined_envelope;
        context.emit_report(Report::Divergence(report));
        investigation.reported_stake = stake;
        investigation.report_us = context.clock.get_now_us() + REPORT_DELAY_US;
    }

    /// Returns, in ascending order, the index at which each dissenter first differs from `own_trace`.
    fn list_first_differences(&self, id: BlockId, own_trace: &ExecutionTrace) -> Vec<(usize, NodeIndex)> {
        let mut differences: Vec<_> = (self.iter_traces(id))
            .filter_map(|(verifier, trace)| Some((own_trace.find_first_difference(trace)?, verifier)))
            .collect();
        differences.sort_unstable();
        differences
    }

    fn quarantine_envelope(&mut self, context: &Context, envelope_hash: Hash, divergence: (u64, u64)) {
        let last_us = context.clock.get_now_us();
        let first_us = self.quarantine_streak.map_or(last_us, |streak| streak.first_us);
        self.quarantine_streak = Some(QuarantineStreak { first_us, last_us, divergence });
        let quarantine = &mut self.quarantine;
        if quarantine.len() == MAX_QUARANTINED_ENVELOPES {
            quarantine.pop_front();
        }
        quarantine.push_back((envelope_hash, context.clock.get_now_us() + context.config.quarantine_us));
    }
}

/// Returns the first index by which a blocking set differs, so that faulty stake alone names none.
fn find_blocking_difference(context: &Context, differences: &[(usize, NodeIndex)]) -> Option<usize> {
    let mut stake = 0;
    differences.iter().find_map(|(index, verifier)| {
        stake += context.committee.get_stake(*verifier);
        context.committee.is_blocking(stake).then_some(*index)
    })
}

/// Groups `node_results` by result. Signers of a certificate for `block` support the header's result.
fn create_report(
    context: &Context,
    protocol: &ProtocolState,
    equivocation: &EquivocationDetector,
    cause: DivergenceCause,
    block: &Block,
    first_index: Option<usize>,
    node_results: impl IntoIterator<Item = (NodeIndex, ExecutionRoots)>,
) -> Box<DivergenceReport> {
    let (id, header_roots) = (get_block_id(block), ExecutionRoots::from(block.get_header()));
    let signers =
        list_attesters(protocol, equivocation, id).into_iter().map(|verifier| (verifier, header_roots));
    let mut results = vec![ResultSupport { roots: header_roots, nodes: Vec::new(), stake: 0 }];
    for (node, roots) in BTreeMap::from_iter(signers.chain(node_results)) {
        let index = results.iter().position(|result| result.roots == roots).unwrap_or_else(|| {
            results.push(ResultSupport { roots, nodes: Vec::new(), stake: 0 });
            results.len() - 1
        });
        results[index].nodes.push(node);
        results[index].stake += context.committee.get_stake(node);
    }
    Box::new(DivergenceReport {
        cause,
        height: id.height,
        block_hash: id.hash,
        first_difference: first_index.and_then(|index| DifferingEntry::new(block, index)),
        results,
        total_stake: context.committee.get_total_stake(),
        quarantined_envelope: None,
    })
}

/// Returns the verifiers known to have reproduced `id`: the signers of the highest lock if it covers
/// `id`, and on the view's sequencer those whose attestation has arrived.
fn list_attesters(
    protocol: &ProtocolState,
    equivocation: &EquivocationDetector,
    id: BlockId,
) -> Vec<NodeIndex> {
    let is_locked =
        protocol.tree.is_final(id) || protocol.tree.is_descendant(protocol.rules.get_lock().block, id);
    match &protocol.certificates.highest.lock {
        Some(lock) if is_locked => lock.iter_signers().collect(),
        _ => equivocation.list_recent_voters(id.hash),
    }
}
