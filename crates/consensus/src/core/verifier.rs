//! A verifier's attestations, commits and timeouts. `rules` decides what is safe; this decides when.

use std::collections::{BTreeMap, BTreeSet};

use attestlog_types::record::Record;
use attestlog_types::{Hash, NodeIndex, Phase, Role, Signature, Vote};

use super::block_time::poll_timestamp;
use super::collectors::list_vote_recipients;
use super::slow_syncs::is_sync_slow;
use super::{Context, Core, LeaderMonitor, ProtocolState};
use crate::block_tree::{BlockId, BlockTree, MAX_ATTESTED_DEPTH, Verdict, get_block_id};
use crate::rules::{BlockEpoch, Chain, Refusal, Rule, SigningRules, ViewBlock};
use crate::safety_store::{SafetyWriter, StoredVotes};
use crate::{
    ComplaintReason, MAX_REPORTED_TIPS, Message, Proposal, Recipients, Timeout, TimeoutSet, TimeoutSignature,
    TipReport,
};

/// How many full blocks may await finality in a short term. Executing them takes about a fifth of one.
const MAX_SHORT_TERM_DEPTH: usize = 3;
/// How long a leader may overrun a short term, and the most that a busy pipeline adds to that. Each liar can use both,
/// so the 5 s bound does not let them grow with the cluster.
const SHORT_TERM_GRACE_US: u64 = 200_000;
const MAX_DRAIN_US: u64 = 100_000;

#[derive(Debug)]
pub(super) struct VerifierState {
    writer: SafetyWriter,
    /// The chain tips that this verifier attested, oldest first.
    tips: Vec<Proposal>,
    /// The locks of the current view whose blocks await execution.
    pending_commits: BTreeSet<ViewBlock<Hash>>,
    /// The votes of the current view, for retransmission.
    sent_votes: BTreeMap<Vote, Signature>,
    sent_timeout: Option<Box<Timeout>>,
    has_blocking_timeouts: bool,
    /// The view whose sequencer awaits a report. The request can overtake the certificate that opens the view.
    requested_report_view: Option<u64>,
    /// The sequence and the start of one sync that is running.
    timed_sync: Option<(u64, u64)>,
    sync_end_us: u64,
    last_sync_duration_us: u64,
    /// The same without the wait for an earlier sync.
    last_disk_duration_us: u64,
    /// Halves with each shorter sync.
    longest_sync_duration_us: u64,
    /// This verifier times out of the earlier views at once.
    first_usable_view: u64,
}

impl VerifierState {
    pub fn new(writer: SafetyWriter, tips: Vec<Proposal>) -> Self {
        Self {
            writer,
            tips,
            pending_commits: BTreeSet::new(),
            sent_votes: BTreeMap::new(),
            sent_timeout: None,
            has_blocking_timeouts: false,
            requested_report_view: None,
            timed_sync: None,
            sync_end_us: 0,
            last_sync_duration_us: 0,
            last_disk_duration_us: 0,
            longest_sync_duration_us: 0,
            first_usable_view: 0,
        }
    }

    pub fn get_tips(&self) -> &[Proposal] {
        &self.tips
    }

    pub fn reset_epoch(&mut self, first_usable_view: u64) {
        self.first_usable_view = first_usable_view;
        self.reset_view();
        self.tips.clear();
    }

    pub fn reset_view(&mut self) {
        self.pending_commits.clear();
        self.sent_votes.clear();
        self.sent_timeout = None;
        self.has_blocking_timeouts = false;
    }

    pub fn record_sync(&mut self, sequence: u64, now_us: u64) {
        let previous_end_us = std::mem::replace(&mut self.sync_end_us, now_us);
        if let Some((_, start_us)) =
            self.timed_sync.take_if(|(timed_sequence, _)| *timed_sequence <= sequence)
        {
            self.last_sync_duration_us = now_us - start_us;
            self.last_disk_duration_us = now_us - start_us.max(previous_end_us);
            self.longest_sync_duration_us = self.last_sync_duration_us.max(self.longest_sync_duration_us / 2);
        }
    }

    pub fn has_voted(&self, vote: &Vote) -> bool {
        self.sent_votes.contains_key(vote)
    }

    pub fn queue_commit(&mut self, lock: ViewBlock<Hash>) {
        self.pending_commits.insert(lock);
        if self.pending_commits.len() as u64 > MAX_ATTESTED_DEPTH {
            self.pending_commits.pop_first();
        }
    }

    /// A verifier outside the committee signs nothing, but its disk must say whether it is amnesiac.
    pub fn advance_as_guest(
        &mut self,
        context: &mut Context,
        protocol: &mut ProtocolState,
        monitor: &mut LeaderMonitor,
    ) {
        protocol.rules.end_amnesia(&LocalChain::new(&protocol.tree, &protocol.rules));
        if !self.writer.is_record_written(protocol.rules.get_record()) {
            self.sync_and_send(context, protocol, monitor, SignedBatch::default());
        }
    }

    fn attest_proposals(
        &mut self,
        context: &mut Context,
        protocol: &mut ProtocolState,
        monitor: &LeaderMonitor,
        is_term_short: bool,
        batch: &mut SignedBatch,
    ) {
        let lock_rank = protocol.rules.get_lock().get_rank();
        let is_needed = |proposal: &&Proposal| {
            let target = proposal.get_view_block();
            target.get_rank() > lock_rank
                && !self.sent_votes.contains_key(&create_vote(Phase::Attest, target))
        };
        let proposals: Vec<Proposal> = protocol.iter_current_proposals().filter(is_needed).copied().collect();
        for proposal in proposals {
            let target = proposal.get_view_block();
            // A verifier that skipped the last block within the limit could not vote with those that stop there.
            let may_exceed_limit = !is_term_short && self.is_parent_attested(protocol, target);
            if !poll_timestamp(context, protocol, target.block)
                || (!may_exceed_limit && is_pipeline_full(context, protocol, target.block))
            {
                continue;
            }
            let chain = LocalChain::new(&protocol.tree, &protocol.rules);
            if protocol.rules.record_attest(target, &chain).is_ok() {
                self.record_tip(protocol, proposal);
                self.sign_vote(context, protocol, monitor, Phase::Attest, target, batch);
            }
        }
    }

    fn is_parent_attested(&self, protocol: &ProtocolState, target: ViewBlock<Hash>) -> bool {
        protocol.tree.iter_ancestors(target.block).nth(1).is_some_and(|parent| {
            let parent = ViewBlock { block: get_block_id(&parent.block), ..target };
            parent == protocol.rules.get_lock() || self.has_voted(&create_vote(Phase::Attest, parent))
        })
    }

    fn record_tip(&mut self, protocol: &ProtocolState, proposal: Proposal) {
        let tips = &mut self.tips;
        tips.retain(|tip| {
            !protocol.tree.is_obsolete(tip.get_block())
                && !protocol.tree.is_descendant(proposal.get_block(), tip.get_block())
        });
        tips.push(proposal);
        tips.drain(..tips.len().saturating_sub(MAX_REPORTED_TIPS));
    }

    /// Omits the tips whose blocks this verifier cannot serve, because the next leader would wait for them. A restart
    /// drops the blocks that conflict with a final one, and `is_obsolete` then no longer recognizes their tips.
    fn create_tip_report(&self, context: &Context, protocol: &ProtocolState) -> TipReport {
        let is_servable =
            |id| !protocol.tree.is_obsolete(id) && protocol.tree.find_missing_ancestor(id).is_none();
        let tips = self.tips.iter().filter(|tip| is_servable(tip.get_block()));
        TipReport {
            tips: tips.copied().collect(),
            failed_hashes: protocol
                .tree
                .iter_failed_blocks()
                .take(MAX_REPORTED_TIPS)
                .map(|id| id.hash)
                .collect(),
            time_us: context.clock.now.wall_us,
        }
    }

    fn commit_locks(
        &mut self,
        context: &Context,
        protocol: &mut ProtocolState,
        monitor: &LeaderMonitor,
        batch: &mut SignedBatch,
    ) {
        for lock in std::mem::take(&mut self.pending_commits) {
            let chain = LocalChain::new(&protocol.tree, &protocol.rules);
            match protocol.rules.record_commit(lock, &chain) {
                Ok(()) => self.sign_vote(context, protocol, monitor, Phase::Commit, lock, batch),
                Err(Refusal::NotReproduced) if lock.block.height > protocol.tree.get_final_height() => {
                    self.pending_commits.insert(lock);
                }
                Err(_) => {}
            }
        }
    }

    fn sign_vote(
        &mut self,
        context: &Context,
        protocol: &mut ProtocolState,
        monitor: &LeaderMonitor,
        phase: Phase,
        target: ViewBlock<Hash>,
        batch: &mut SignedBatch,
    ) {
        let vote = create_vote(phase, target);
        let signature = vote.sign(&context.committee, &context.key);
        let final_height = protocol.tree.get_final_height();
        self.sent_votes.retain(|vote, _| vote.height >= final_height);
        self.sent_votes.insert(vote, signature);
        protocol.tree.persist_chain(target.block, &mut batch.records);
        let recipients = list_vote_recipients(context, protocol, monitor, phase);
        batch.messages.extend(recipients.map(|to| (to, Message::Vote { vote, signature })));
    }

    /// What a block may take longer because of this verifier's own disk.
    fn get_disk_allowance_us(&self) -> u64 {
        3 * self.last_sync_duration_us
    }

    pub fn get_sync_duration_us(&self) -> u64 {
        self.longest_sync_duration_us
    }

    /// Includes the running sync, or a verifier whose disk hangs would count towards a quorum with fast disks.
    /// After two failed views a view lasts 1.5 progress timeouts. A disk whose two syncs do not fit into that, with time
    /// for the network, counts as slow even if no sync has waited for another.
    pub fn get_stated_sync_duration_us(&self, context: &Context) -> u64 {
        let running_us = self.timed_sync.map_or(0, |(_, start_us)| context.clock.get_now_us() - start_us);
        let weighted_us = (self.last_disk_duration_us * 3 / 2).min(context.config.progress_timeout_us + 1);
        self.longest_sync_duration_us.max(running_us).max(weighted_us)
    }

    /// A faulty leader gives this verifier nothing to sync, and would get a long view after the disk has recovered.
    fn measure_slow_disk(&mut self, context: &Context) {
        if self.timed_sync.is_none() && is_sync_slow(context, self.get_stated_sync_duration_us(context)) {
            self.writer.force_next_write();
        }
    }

    /// Activity without finality extends the deadline, so that overload slows the log down instead of
    /// ending views. The extension is bounded, because a faulty sequencer can cause activity. After two failed
    /// views, only this verifier's own work earns all of it.
    fn get_progress_deadline_us(
        &self,
        context: &Context,
        protocol: &ProtocolState,
        monitor: &LeaderMonitor,
        timeout_us: u64,
    ) -> u64 {
        let latest_start_us = protocol.view.progress_us + 2 * context.config.progress_timeout_us;
        let is_executing = protocol.executor.get_request_count() > 0;
        if is_executing {
            return latest_start_us + timeout_us;
        }
        let deadline_us = protocol.view.activity_us.min(latest_start_us) + timeout_us;
        if protocol.view.failed_view_count < 2 {
            return deadline_us;
        }
        let work_us = self.get_disk_allowance_us().max(3 * monitor.latency.get_last_local_us());
        deadline_us.min(
            protocol.view.progress_us + timeout_us.max(context.config.progress_timeout_us * 3 / 2) + work_us,
        )
    }

    fn sign_timeout(&mut self, context: &Context, protocol: &mut ProtocolState, batch: &mut SignedBatch) {
        let Ok(lock_rank) = protocol.rules.record_timeout() else { return };
        let view = protocol.rules.get_view();
        let mut timeout = Box::new(Timeout {
            view,
            signature: TimeoutSignature::sign(
                &context.committee,
                context.node,
                &context.key,
                view,
                lock_rank,
            ),
            lock: protocol.certificates.highest.lock.clone().filter(|_| protocol.rules.is_enforced(Rule::C3)),
            handover: protocol.get_opening_handover().cloned(),
            report: self.create_tip_report(context, protocol),
        });
        self.sent_timeout = Some(timeout.clone());
        // The next sequencer would receive a copy of this lock from every verifier. Retransmissions carry it.
        timeout.lock.take_if(|_| lock_rank == protocol.view.announced_lock_rank);
        batch.messages.push((Recipients::Sequencers, Message::Timeout(timeout)));
    }

    /// A5 and C3: the blocks, the certificates and the vote record are durable before a signature leaves.
    fn sync_and_send(
        &mut self,
        context: &mut Context,
        protocol: &ProtocolState,
        monitor: &mut LeaderMonitor,
        mut batch: SignedBatch,
    ) {
        let stored = StoredVotes { record: protocol.rules.get_record().clone(), tips: self.tips.clone() };
        let highest = &protocol.certificates.highest;
        self.writer.append_changes(
            stored,
            highest.lock.as_ref(),
            highest.handover.as_ref(),
            &mut batch.records,
        );
        if !protocol.rules.is_enforced(Rule::SyncBeforeVote) {
            context.outbox.append_records(batch.records);
        } else if !batch.records.is_empty() {
            let sequence = context.outbox.sync_records(batch.records);
            self.timed_sync.get_or_insert((sequence, context.clock.get_now_us()));
            if let Some(attested) =
                protocol.rules.get_record().last_attested.filter(|it| it.view == protocol.rules.get_view())
            {
                monitor.latency.record_attestations(attested.block.height, sequence);
            }
        }
        for (to, message) in batch.messages {
            context.outbox.send_after_sync(to, message);
        }
    }

    /// `to` names one sequencer or all of them.
    pub fn resend_signatures(&self, context: &mut Context, protocol: &ProtocolState, to: Recipients) {
        let (sequencer, certified_height) =
            (protocol.get_view_sequencer(context), protocol.get_certified_height());
        if to.get_nodes(&context.committee).contains(&sequencer) {
            for (&vote, &signature) in &self.sent_votes {
                // An attestation at the certified height answers a sequencer that missed that finality.
                if vote.height > certified_height || !protocol.view.has_finality {
                    context
                        .outbox
                        .send_after_sync(Recipients::Node(sequencer), Message::Vote { vote, signature });
                }
            }
        }
        if let Some(timeout) = &self.sent_timeout {
            context.outbox.send_after_sync(to, Message::Timeout(timeout.clone()));
        }
    }

    pub fn handle_blocking_timeouts(
        &mut self,
        context: &Context,
        protocol: &ProtocolState,
        timeouts: &TimeoutSet,
    ) {
        self.has_blocking_timeouts |= context.role == Role::Verifier
            && timeouts.view == protocol.rules.get_view()
            && !protocol.rules.has_timed_out()
            && timeouts.verify(&context.committee).is_ok_and(|stake| context.committee.is_blocking(stake));
    }

    pub fn handle_tips_request(
        &mut self,
        context: &Context,
        protocol: &ProtocolState,
        from: NodeIndex,
        view: u64,
    ) {
        let is_relevant = view >= protocol.rules.get_view() && !protocol.is_view_distant(context, view);
        if context.role == Role::Verifier && is_relevant && from == context.committee.get_view_sequencer(view)
        {
            self.requested_report_view = Some(view);
        }
    }

    fn send_requested_report(&mut self, context: &mut Context, protocol: &ProtocolState) {
        // In an earlier view the verifier could still attest a block that the report would lack.
        if let Some(view) = self.requested_report_view.take_if(|view| *view <= protocol.rules.get_view()) {
            let to = Recipients::Node(context.committee.get_view_sequencer(view));
            context
                .outbox
                .send(to, Message::Tips { view, report: self.create_tip_report(context, protocol) });
        }
    }
}

/// What one input made the verifier sign. It costs one sync.
#[derive(Default)]
struct SignedBatch {
    records: Vec<Record>,
    messages: Vec<(Recipients, Message)>,
}

struct LocalChain<'a> {
    tree: &'a BlockTree,
    requires_match: bool,
}

impl<'a> LocalChain<'a> {
    fn new(tree: &'a BlockTree, rules: &SigningRules<Hash>) -> Self {
        Self { tree, requires_match: rules.is_enforced(Rule::A4) }
    }
}

impl Chain<Hash> for LocalChain<'_> {
    fn get_final_block(&self) -> BlockId {
        self.tree.get_final_block()
    }

    fn is_descendant(&self, block: BlockId, ancestor: BlockId) -> bool {
        self.tree.is_descendant(block, ancestor)
    }

    fn find_epoch(&self, block: BlockId) -> Option<BlockEpoch> {
        let header = self.tree.find_header(block)?;
        Some(BlockEpoch { epoch: header.epoch, is_boundary: header.is_boundary() })
    }

    fn is_reproduced(&self, block: BlockId) -> bool {
        let is_accepted =
            |verdict| verdict == Verdict::Matched || (verdict == Verdict::Failed && !self.requires_match);
        let path = self.tree.get_path(self.tree.get_final_block(), block);
        path.map_or_else(
            || self.tree.is_final(block),
            |path| path.iter().all(|node| is_accepted(node.verdict)),
        )
    }
}

/// A leader can hide its unfinalized blocks from the next one, which must then execute them within its own short term.
fn is_pipeline_full(context: &Context, protocol: &ProtocolState, id: BlockId) -> bool {
    let is_base_inherited = protocol.rules.get_lock().view < protocol.rules.get_view();
    let inherited_height =
        if is_base_inherited { protocol.rules.get_base().height } else { protocol.view.opening_height };
    let known_height = protocol.get_certified_height().max(inherited_height);
    let ancestors =
        protocol.tree.iter_ancestors(id).take(id.height.saturating_sub(known_height) as usize).skip(1);
    let full_weight = context.config.max_block_operations;
    let weight: usize = ancestors.map(|node| node.block.get_weight().min(full_weight)).sum();
    // A block interval doubles the default size of a block.
    weight
        >= MAX_SHORT_TERM_DEPTH * full_weight
            / if context.committee.block_interval_ms.is_some() { 2 } else { 1 }
}

fn create_vote(phase: Phase, target: ViewBlock<Hash>) -> Vote {
    Vote { phase, view: target.view, height: target.block.height, block_hash: target.block.hash }
}

/// No message extends this. It leaves a view as long for its first finality as the progress timer can.
fn get_term_deadline_us(context: &Context, protocol: &ProtocolState, progress_timeout_us: u64) -> u64 {
    let term_us = context.config.long_term_us.max(context.config.term_us);
    let term_limit_us = term_us.saturating_add(context.config.term_grace_us);
    let first_finality_limit_us = 2 * context.config.progress_timeout_us + progress_timeout_us;
    protocol.view.entered_us.saturating_add(term_limit_us.max(first_finality_limit_us))
}

impl Core {
    pub(super) fn advance_verifier(&mut self) {
        self.protocol.rules.end_amnesia(&LocalChain::new(&self.protocol.tree, &self.protocol.rules));
        self.verifier.send_requested_report(&mut self.context, &self.protocol);
        let mut batch = SignedBatch::default();
        // During replay no proposal is executed yet, and checking each one would walk the whole backlog.
        if self.protocol.state_sync.is_none()
            && self.history_gate.is_open()
            && !self.protocol.rules.is_fenced()
            && !self.protocol.has_long_backlog()
        {
            self.verifier.attest_proposals(
                &mut self.context,
                &mut self.protocol,
                &self.monitor,
                self.overdue.has_overdue_envelope(),
                &mut batch,
            );
            self.verifier.commit_locks(&self.context, &mut self.protocol, &self.monitor, &mut batch);
            self.divergence.repeat_dissent_for_view(&mut self.context, &self.protocol);
        }
        if self.verifier.sent_timeout.is_none() && self.is_timeout_due() {
            self.verifier.sign_timeout(&self.context, &mut self.protocol, &mut batch);
        }
        if !batch.messages.is_empty()
            || !self.verifier.writer.is_record_written(self.protocol.rules.get_record())
        {
            self.verifier.sync_and_send(&mut self.context, &self.protocol, &mut self.monitor, batch);
        }
    }

    fn is_timeout_due(&mut self) -> bool {
        let Self { context, protocol, .. } = self;
        let (view, sequencer) = (protocol.rules.get_view(), protocol.get_view_sequencer(context));
        // The complaints of a skip certificate can precede a starvation, and so can a decline.
        let is_skipped = protocol.is_view_passed_over(context, view)
            && (self.monitor.has_certain_objection() || !self.overdue.has_starved_stream(context, sequencer));
        let is_view_hopeless = protocol.needs_view_after_fence()
            || protocol.rules.has_timed_out()
            || self.verifier.has_blocking_timeouts
            || protocol.has_sequencer_ended(context, view)
            || is_skipped
            || view < self.verifier.first_usable_view
            || self.equivocation.has_equivocated(sequencer, view)
            // After a partition, the connection to the leader is often not the first to open.
            || (!context.is_sequencer_live(sequencer) && context.has_live_sequencer() && !protocol.is_replaying());
        if is_view_hopeless {
            // Views must not spin at the speed of the disk while every sequencer declines.
            let delay_us = if protocol.count_failed_cycles(context) >= 3 {
                context.config.resend_interval_us / 2
            } else {
                0
            };
            return context.clock.poll_deadline(protocol.view.entered_us + delay_us);
        }
        let min_view_us = self.slow_syncs.get_min_view_us(context, self.verifier.get_sync_duration_us());
        if !context.clock.poll_deadline(protocol.view.entered_us + min_view_us) {
            if context.clock.poll_deadline(protocol.view.progress_us + context.config.progress_timeout_us) {
                self.verifier.measure_slow_disk(context);
            }
            return false;
        }
        let timeout_us = protocol.apply_backoff(context, context.config.progress_timeout_us);
        let deadline_us =
            self.verifier.get_progress_deadline_us(context, protocol, &self.monitor, timeout_us);
        if context.clock.poll_deadline(deadline_us + self.overdue.get_extension_us(context, protocol)) {
            self.monitor.record_suspicion(context, protocol, ComplaintReason::Stalled);
            return true;
        }
        // An overloaded cluster needs longer to drain the leader's pipeline, but a leader can choose heavy blocks.
        let drain_us = (3 * self.monitor.latency.get_last_local_us()).min(MAX_DRAIN_US);
        let grace_us = SHORT_TERM_GRACE_US + drain_us.max(self.verifier.get_disk_allowance_us());
        let short_limit_us =
            self.overdue.find_short_term_end_us(context, protocol).map(|end_us| end_us + grace_us);
        let has_overrun = context.clock.poll_deadline(
            get_term_deadline_us(context, protocol, timeout_us).min(short_limit_us.unwrap_or(u64::MAX)),
        );
        let is_excused =
            short_limit_us.is_some() && self.overdue.has_unconfirmed_starvation(context, protocol);
        if has_overrun && !is_excused {
            let omission = self
                .monitor
                .explain_omission(context, &self.divergence)
                .filter(|_| self.overdue.has_overdue_envelope());
            self.monitor.record_suspicion(context, protocol, omission.unwrap_or(ComplaintReason::Overrun));
        }
        has_overrun
    }
}
