//! A new sequencer chooses which of the blocks above the base to propose again.
//!
//! No block above the base can be final, but a block that some verifiers signed must keep its height. So every
//! reason to pass over a block is evidence that no quorum would attest it. Elapsed time and lost views are none.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use attestlog_types::budget::get_max_transit_us;
use attestlog_types::{Block, NodeIndex};

use super::block_time::precedes_incarnation;
use super::term::Stage;
use super::{Context, ProtocolState, SequencerState, TimeoutCollector};
use crate::block_tree::{BlockId, MAX_ATTESTED_DEPTH, TreeNode, Verdict, get_block_id};
use crate::rules::Rank;
use crate::{Evidence, MAX_REPORTED_TIPS, Proposal, TipReport};

/// After a verifier has not served a tip that it reported, its other tips are not awaited for this long.
const MISSING_TIP_PENALTY_US: u64 = 600_000_000;

#[derive(Debug)]
struct ReportedTip {
    proposal: Proposal,
    reporters: BTreeSet<NodeIndex>,
}

#[derive(Debug)]
pub(super) struct CarryOver {
    base: BlockId,
    follows_scheduled_handover: bool,
    examined_reporters: BTreeSet<NodeIndex>,
    /// Tips with a valid sequencer signature, highest rank first.
    tips: BTreeMap<(Reverse<Rank>, BlockId), ReportedTip>,
    /// When a quorum of reports was complete.
    quorum_us: Option<u64>,
    /// The best block to build on so far, which the executor should reach.
    target: BlockId,
}

impl CarryOver {
    pub fn new(base: BlockId, follows_scheduled_handover: bool) -> Self {
        Self {
            base,
            follows_scheduled_handover,
            examined_reporters: BTreeSet::new(),
            tips: BTreeMap::new(),
            quorum_us: None,
            target: base,
        }
    }

    /// Returns the block to build on, once the choice is complete and the executor has applied it.
    pub fn advance(
        &mut self,
        context: &mut Context,
        protocol: &ProtocolState,
        timeouts: &TimeoutCollector,
        missing_times_us: &mut BTreeMap<NodeIndex, u64>,
    ) -> Option<BlockId> {
        self.target = self.choose_target(context, protocol, timeouts);
        let reporters = &self.examined_reporters;
        if !context.committee.is_quorum(context.sum_stake(reporters.iter().copied()))
            && !protocol.follows_boundary(context)
        {
            return None;
        }
        let quorum_us = *self.quorum_us.get_or_insert(context.clock.get_now_us());
        let expects_reports = !self.follows_scheduled_handover
            && (context.committee.get_verifiers())
                .any(|verifier| context.peers.is_connected(verifier) && !reporters.contains(&verifier));
        if expects_reports && !context.clock.poll_deadline(quorum_us + context.config.report_wait_us) {
            return None;
        }
        if !self.poll_missing_tips(context, protocol, quorum_us, missing_times_us) {
            return None;
        }
        let path = protocol.tree.get_path(self.base, self.target)?;
        let is_checked = |node: &&TreeNode| {
            let id = get_block_id(&node.block);
            protocol.tree.is_certified(id)
                || protocol.executor.find_link(id).is_some_and(|link| link.checks_signatures)
        };
        // A blocking set has reproduced a block that fails here. Its finality starts the repair of this node.
        let has_failed = path.iter().any(|node| node.verdict == Verdict::Failed);
        (has_failed || (protocol.is_applied(self.target) && path.iter().all(is_checked)))
            .then_some(self.target)
    }

    /// Returns whether the wait for the reported blocks that this node lacks is over. A faulty sequencer can sign tips
    /// that do not exist, and a faulty verifier can report them. But a blocking set of reporters includes one that
    /// serves its block, so only the end of the view ends that wait.
    fn poll_missing_tips(
        &self,
        context: &mut Context,
        protocol: &ProtocolState,
        quorum_us: u64,
        missing_times_us: &mut BTreeMap<NodeIndex, u64>,
    ) -> bool {
        let is_missing = |tip: &&ReportedTip| {
            let missing_block = protocol.tree.find_missing_ancestor(tip.proposal.get_block());
            missing_block.is_some_and(|id| id.height > self.base.height)
        };
        let missing_tips: Vec<&ReportedTip> = self.tips.values().filter(is_missing).collect();
        if context.committee.is_blocking(sum_reporter_stake(context, missing_tips.iter().copied())) {
            return false;
        }
        let now_us = context.clock.get_now_us();
        missing_times_us.retain(|_, time_us| now_us < *time_us + MISSING_TIP_PENALTY_US);
        // A term that ended on schedule has built on every older block that can still become final.
        let min_view = if self.follows_scheduled_handover { protocol.rules.get_lock().view } else { 0 };
        let reporters: Vec<NodeIndex> = (missing_tips.iter().filter(|tip| tip.proposal.view >= min_view))
            .flat_map(|tip| &tip.reporters)
            .filter(|verifier| !missing_times_us.contains_key(verifier))
            .copied()
            .collect();
        if !reporters.is_empty()
            && !context.clock.poll_deadline(quorum_us + context.config.carry_over_timeout_us)
        {
            return false;
        }
        missing_times_us.extend(reporters.into_iter().map(|verifier| (verifier, now_us)));
        true
    }

    /// Without the sequencer's signature on each tip, one faulty verifier could invent a rival block.
    /// Returns the evidence of equivocation among the tips.
    pub fn examine_reports(
        &mut self,
        context: &Context,
        protocol: &ProtocolState,
        timeouts: &TimeoutCollector,
    ) -> Vec<Evidence> {
        let mut evidence = Vec::new();
        let view = protocol.rules.get_view();
        let new_reports =
            (timeouts.iter_reports(view)).filter(|(verifier, _)| self.examined_reporters.insert(*verifier));
        let new_tips: Vec<(NodeIndex, Proposal)> = new_reports
            .flat_map(|(verifier, report)| report.tips.iter().map(move |tip| (verifier, *tip)))
            .filter(|(_, tip)| tip.height > self.base.height && tip.view < view)
            .collect();
        for (verifier, proposal) in new_tips {
            let rank = proposal.get_view_block().get_rank();
            let key = (Reverse(rank), proposal.get_block());
            if let Some(tip) = self.tips.get_mut(&key) {
                tip.reporters.insert(verifier);
            } else if proposal.verify(&context.committee).is_ok() {
                if let Some((_, rival)) = self.tips.iter().find(|((other, _), _)| other.0 == rank) {
                    evidence.push(Evidence::Proposals([rival.proposal, proposal]));
                }
                self.tips.insert(key, ReportedTip { proposal, reporters: [verifier].into() });
                if self.tips.len() > MAX_REPORTED_TIPS {
                    self.remove_least_reported_tip(context);
                }
            }
        }
        evidence
    }

    /// Removing the tip of the lowest rank would let one faulty verifier displace a block that all others signed.
    fn remove_least_reported_tip(&mut self, context: &Context) {
        let count_tips =
            |verifier: &NodeIndex| self.tips.values().filter(|tip| tip.reporters.contains(verifier)).count();
        // Each verifier's stake is divided among its tips.
        let compute_support = |tip: &ReportedTip| -> u128 {
            let compute_share = |it: &NodeIndex| {
                (u128::from(context.committee.get_stake(*it)) << 32) / count_tips(it) as u128
            };
            tip.reporters.iter().map(compute_share).sum()
        };
        let least_key =
            self.tips.iter().rev().min_by_key(|(_, tip)| compute_support(tip)).map(|(key, _)| *key);
        self.tips.retain(|key, _| Some(*key) != least_key);
    }

    /// Keeps the blocks that a blocking set has signed, because a faulty sequencer and one faulty verifier suffice
    /// for a rival tip of a later view. Above them, any reported block counts.
    fn choose_target(
        &self,
        context: &Context,
        protocol: &ProtocolState,
        timeouts: &TimeoutCollector,
    ) -> BlockId {
        let is_usable = |node: &&TreeNode| self.can_carry_over(context, protocol, timeouts, node);
        let paths: Vec<Vec<BlockId>> = (self.tips.values())
            .filter_map(|tip| protocol.tree.get_path(self.base, tip.proposal.get_block()))
            .map(|path| path.into_iter().take_while(is_usable).map(|it| get_block_id(&it.block)).collect())
            .collect();
        let has_blocking_signers =
            |id: &BlockId| context.committee.is_blocking(self.sum_signing_stake(context, protocol, *id));
        let prefixes = paths.iter().map(|path| &path[..path.partition_point(has_blocking_signers)]);
        let path = extend_path(extend_path(&[], prefixes), paths.iter().map(Vec::as_slice));
        let tip = path.last().copied().unwrap_or(self.base);
        // A block that outlasted its view on a slow link has arrived since, and a new one would be as late.
        let own_nodes = list_own_descendants(context, protocol, tip).into_iter().take_while(is_usable);
        let last_large_node = own_nodes.filter(|node| is_large(context, &node.block)).last();
        last_large_node.map_or(tip, |node| get_block_id(&node.block))
    }

    fn sum_signing_stake(&self, context: &Context, protocol: &ProtocolState, id: BlockId) -> u64 {
        let tips = self.tips.values().filter(|tip| protocol.tree.is_descendant(tip.proposal.get_block(), id));
        sum_reporter_stake(context, tips)
    }

    fn can_carry_over(
        &self,
        context: &Context,
        protocol: &ProtocolState,
        timeouts: &TimeoutCollector,
        node: &TreeNode,
    ) -> bool {
        let (id, header) = (get_block_id(&node.block), node.block.get_header());
        header.epoch == context.committee.epoch
            && id.height <= self.base.height + MAX_ATTESTED_DEPTH
            && !precedes_incarnation(context, header)
            && !is_postdated(context, protocol, timeouts, header.timestamp_us)
            && !self.is_irreproducible(context, protocol, timeouts, node)
    }

    /// Whether too many executions of the block have failed for a quorum to attest it.
    fn is_irreproducible(
        &self,
        context: &Context,
        protocol: &ProtocolState,
        timeouts: &TimeoutCollector,
        node: &TreeNode,
    ) -> bool {
        let id = get_block_id(&node.block);
        let reports_failure = |report: &TipReport| report.failed_hashes.contains(&id.hash);
        protocol.failed_blocks.contains(id)
            || context.committee.is_blocking(sum_stake_of_reports(
                context,
                protocol,
                timeouts,
                reports_failure,
            ))
            || (node.verdict == Verdict::Failed
                && !context.committee.is_blocking(self.sum_signing_stake(context, protocol, id)))
    }
}

/// Whether sending `block` to every node can take a whole view on the slowest supported link.
pub(super) fn is_large(context: &Context, block: &Block) -> bool {
    get_max_transit_us(block.as_bytes().len() * context.committee.get_nodes().len())
        > context.config.progress_timeout_us
}

/// Returns the blocks above `ancestor` that this node proposed in its previous term, in ascending order.
fn list_own_descendants<'a>(
    context: &Context,
    protocol: &'a ProtocolState,
    ancestor: BlockId,
) -> Vec<&'a TreeNode> {
    let is_own = |it: &&Proposal| context.committee.get_view_sequencer(it.view) == context.node;
    let own_tip = protocol.proposals.iter_all().filter(is_own).last();
    own_tip.and_then(|tip| protocol.tree.get_path(ancestor, tip.get_block())).unwrap_or_default()
}

/// Takes the first of `paths`, which descend in rank, that continues `prefix`, and returns its longest continuation.
fn extend_path<'a>(prefix: &'a [BlockId], paths: impl Iterator<Item = &'a [BlockId]>) -> &'a [BlockId] {
    let mut paths = paths.filter(|path| path.len() > prefix.len() && path.starts_with(prefix)).peekable();
    let first = paths.peek().copied().unwrap_or(prefix);
    paths.filter(|path| path.starts_with(first)).min_by_key(|path| Reverse(path.len())).unwrap_or(prefix)
}

/// Whether the last sequencer before `view` ended its term on schedule, with a lock on each of its blocks. If so,
/// the reports beyond a quorum can name no block above `base`.
pub(super) fn has_previous_term_completed(
    context: &Context,
    protocol: &ProtocolState,
    view: u64,
    base: BlockId,
) -> bool {
    let previous_view = protocol.find_previous_led_view(context, view);
    protocol.is_ending_on_schedule(context, previous_view)
        && protocol.has_sequencer_ended(context, previous_view)
        && !protocol.proposals.iter_all().any(|it| it.view >= previous_view && it.height > base.height)
}

/// This node's own time is behind after a pause of its virtual machine, so the reporters' time counts too.
fn is_postdated(
    context: &Context,
    protocol: &ProtocolState,
    timeouts: &TimeoutCollector,
    timestamp_us: u64,
) -> bool {
    let min_time_us = timestamp_us.saturating_sub(context.get_max_clock_skew_us());
    context.clock.now.wall_us < min_time_us
        && !context.committee.is_blocking(sum_stake_of_reports(context, protocol, timeouts, |report| {
            report.time_us >= min_time_us
        }))
}

fn sum_reporter_stake<'a>(context: &Context, tips: impl Iterator<Item = &'a ReportedTip>) -> u64 {
    context.sum_stake(BTreeSet::from_iter(tips.flat_map(|tip| &tip.reporters).copied()))
}

fn sum_stake_of_reports(
    context: &Context,
    protocol: &ProtocolState,
    timeouts: &TimeoutCollector,
    is_counted: impl Fn(&TipReport) -> bool,
) -> u64 {
    let reports = timeouts.iter_reports(protocol.rules.get_view());
    context.sum_stake(reports.filter(|(_, report)| is_counted(report)).map(|(verifier, _)| verifier))
}

impl SequencerState {
    fn get_carry_over(&self) -> Option<&CarryOver> {
        match self.get_stage()? {
            Stage::Preparing(carry_over) => Some(carry_over),
            _ => None,
        }
    }

    pub fn get_carry_over_target(&self) -> Option<BlockId> {
        self.get_carry_over().map(|carry_over| carry_over.target)
    }

    /// Iterates over the reported tips, each with the verifiers that hold it.
    pub fn iter_carry_over_tips(&self) -> impl Iterator<Item = (BlockId, &BTreeSet<NodeIndex>)> {
        let tips = self.get_carry_over().into_iter().flat_map(|carry_over| carry_over.tips.values());
        tips.map(|tip| (tip.proposal.get_block(), &tip.reporters))
    }
}
