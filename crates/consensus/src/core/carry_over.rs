//! A new sequencer chooses which of the blocks above the base to propose again.
//!
//! No block above the base can be final, but a block that some verifiers signed must keep its height. So every
//! reason to pass over a block is evidence that no quorum would attest it. Elapsed time and lost views are none.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use attestlog_types::NodeIndex;

use super::Core;
use super::term::Stage;
use crate::block_tree::{BlockId, MAX_ATTESTED_DEPTH, TreeNode, Verdict, get_block_id};
use crate::rules::Rank;
use crate::{Evidence, MAX_REPORTED_TIPS, Message, Proposal, Recipients, TipReport};

/// A faulty verifier can claim that a block failed its execution, so this many views must have failed too.
const MAX_FAILED_VIEWS: u32 = 2;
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
}

impl Core {
    fn get_carry_over(&self) -> Option<&CarryOver> {
        match self.sequencer.get_stage()? {
            Stage::Preparing(carry_over) => Some(carry_over),
            _ => None,
        }
    }

    /// Whether the last sequencer before `view` ended its term on schedule, with a lock on each of its blocks. If so,
    /// the reports beyond a quorum can name no block above `base`.
    pub(super) fn has_previous_term_completed(&self, view: u64, base: BlockId) -> bool {
        let previous_view = self.protocol.find_previous_led_view(view);
        self.protocol.is_ending_on_schedule(&self.context, previous_view)
            && self.protocol.has_sequencer_ended(&self.context, previous_view)
            && !self
                .protocol
                .proposals
                .iter_all()
                .any(|it| it.view >= previous_view && it.height > base.height)
    }

    pub(super) fn get_carry_over_target(&self) -> Option<BlockId> {
        self.get_carry_over().map(|carry_over| carry_over.target)
    }

    /// Iterates over the reported tips, each with the verifiers that hold it.
    pub(super) fn iter_carry_over_tips(&self) -> impl Iterator<Item = (BlockId, &BTreeSet<NodeIndex>)> {
        let tips = self.get_carry_over().into_iter().flat_map(|carry_over| carry_over.tips.values());
        tips.map(|tip| (tip.proposal.get_block(), &tip.reporters))
    }

    pub(super) fn request_missing_reports(&mut self) {
        let view = self.protocol.rules.get_view();
        let reporters: BTreeSet<_> = self.timeouts.iter_reports(view).map(|(verifier, _)| verifier).collect();
        for verifier in
            self.context.committee.get_verifiers().filter(|verifier| !reporters.contains(verifier))
        {
            self.context.outbox.send(Recipients::Node(verifier), Message::TipsRequest { view });
        }
    }

    /// Returns the block to build on, once the choice is complete and the executor has applied it.
    pub(super) fn advance_carry_over(&mut self, carry_over: &mut CarryOver) -> Option<BlockId> {
        self.examine_reports(carry_over);
        carry_over.target = self.choose_target(carry_over);
        let reporters = &carry_over.examined_reporters;
        if !self.context.committee.is_quorum(self.context.sum_stake(reporters.iter().copied()))
            && !self.protocol.follows_boundary(&self.context)
        {
            return None;
        }
        let quorum_us = *carry_over.quorum_us.get_or_insert(self.context.clock.get_now_us());
        let expects_reports = !carry_over.follows_scheduled_handover
            && (self.context.committee.get_verifiers())
                .any(|verifier| self.context.peers.is_connected(verifier) && !reporters.contains(&verifier));
        if expects_reports
            && !self.context.clock.poll_deadline(quorum_us + self.context.config.report_wait_us)
        {
            return None;
        }
        if !self.poll_missing_tips(carry_over, quorum_us) {
            return None;
        }
        let path = self.protocol.tree.get_path(carry_over.base, carry_over.target)?;
        let is_checked = |node: &&TreeNode| {
            let id = get_block_id(&node.block);
            self.protocol.tree.is_certified(id)
                || self.protocol.executor.find_link(id).is_some_and(|link| link.checks_signatures)
        };
        // A blocking set has reproduced a block that fails here. Its finality starts the repair of this node.
        let has_failed = path.iter().any(|node| node.verdict == Verdict::Failed);
        (has_failed || (self.protocol.is_applied(carry_over.target) && path.iter().all(is_checked)))
            .then_some(carry_over.target)
    }

    /// Returns whether the wait for the reported blocks that this node lacks is over. A faulty sequencer can sign tips
    /// that do not exist, and a faulty verifier can report them. But a blocking set of reporters includes one that
    /// serves its block, so only the end of the view ends that wait.
    fn poll_missing_tips(&mut self, carry_over: &CarryOver, quorum_us: u64) -> bool {
        let is_missing = |tip: &&ReportedTip| {
            let missing_block = self.protocol.tree.find_missing_ancestor(tip.proposal.get_block());
            missing_block.is_some_and(|id| id.height > carry_over.base.height)
        };
        let missing_tips: Vec<&ReportedTip> = carry_over.tips.values().filter(is_missing).collect();
        if self.context.committee.is_blocking(self.sum_reporter_stake(missing_tips.iter().copied())) {
            return false;
        }
        let (missing_times_us, now_us) =
            (&mut self.sequencer.missing_tip_times_us, self.context.clock.get_now_us());
        missing_times_us.retain(|_, time_us| now_us < *time_us + MISSING_TIP_PENALTY_US);
        // A term that ended on schedule has built on every older block that can still become final.
        let min_view =
            if carry_over.follows_scheduled_handover { self.protocol.rules.get_lock().view } else { 0 };
        let reporters: Vec<NodeIndex> = (missing_tips.iter().filter(|tip| tip.proposal.view >= min_view))
            .flat_map(|tip| &tip.reporters)
            .filter(|verifier| !missing_times_us.contains_key(verifier))
            .copied()
            .collect();
        if !reporters.is_empty()
            && !self.context.clock.poll_deadline(quorum_us + self.context.config.carry_over_timeout_us)
        {
            return false;
        }
        missing_times_us.extend(reporters.into_iter().map(|verifier| (verifier, now_us)));
        true
    }

    /// Without the sequencer's signature on each tip, one faulty verifier could invent a rival block.
    fn examine_reports(&mut self, carry_over: &mut CarryOver) {
        let view = self.protocol.rules.get_view();
        let new_reports = (self.timeouts.iter_reports(view))
            .filter(|(verifier, _)| carry_over.examined_reporters.insert(*verifier));
        let new_tips: Vec<(NodeIndex, Proposal)> = new_reports
            .flat_map(|(verifier, report)| report.tips.iter().map(move |tip| (verifier, *tip)))
            .filter(|(_, tip)| tip.height > carry_over.base.height && tip.view < view)
            .collect();
        for (verifier, proposal) in new_tips {
            let rank = proposal.get_view_block().get_rank();
            let key = (Reverse(rank), proposal.get_block());
            if let Some(tip) = carry_over.tips.get_mut(&key) {
                tip.reporters.insert(verifier);
            } else if proposal.verify(&self.context.committee).is_ok() {
                if let Some((_, rival)) = carry_over.tips.iter().find(|((other, _), _)| other.0 == rank) {
                    self.handle_evidence(Evidence::Proposals([rival.proposal, proposal]));
                }
                carry_over.tips.insert(key, ReportedTip { proposal, reporters: [verifier].into() });
                if carry_over.tips.len() > MAX_REPORTED_TIPS {
                    self.remove_least_reported_tip(carry_over);
                }
            }
        }
    }

    /// Removing the tip of the lowest rank would let one faulty verifier displace a block that all others signed.
    fn remove_least_reported_tip(&self, carry_over: &mut CarryOver) {
        let count_tips = |verifier: &NodeIndex| {
            carry_over.tips.values().filter(|tip| tip.reporters.contains(verifier)).count()
        };
        // Each verifier's stake is divided among its tips.
        let compute_support = |tip: &ReportedTip| -> u128 {
            let compute_share = |it: &NodeIndex| {
                (u128::from(self.context.committee.get_stake(*it)) << 32) / count_tips(it) as u128
            };
            tip.reporters.iter().map(compute_share).sum()
        };
        let least_key =
            carry_over.tips.iter().rev().min_by_key(|(_, tip)| compute_support(tip)).map(|(key, _)| *key);
        carry_over.tips.retain(|key, _| Some(*key) != least_key);
    }

    /// Takes the usable tip of the highest view, and extends it with the longest reported descendant.
    fn choose_target(&self, carry_over: &CarryOver) -> BlockId {
        let usable_tips: Vec<BlockId> = (carry_over.tips.values())
            .filter_map(|tip| self.protocol.tree.get_path(carry_over.base, tip.proposal.get_block()))
            .filter_map(|path| {
                path.into_iter().take_while(|node| self.can_carry_over(carry_over, node)).last()
            })
            .map(|node| get_block_id(&node.block))
            .collect();
        let Some(&first_tip) = usable_tips.first() else { return carry_over.base };
        let descendants =
            usable_tips.into_iter().filter(|tip| self.protocol.tree.is_descendant(*tip, first_tip));
        descendants.min_by_key(|tip| Reverse(tip.height)).unwrap_or(first_tip)
    }

    fn can_carry_over(&self, carry_over: &CarryOver, node: &TreeNode) -> bool {
        let (id, header) = (get_block_id(&node.block), node.block.get_header());
        header.epoch == self.context.committee.epoch
            && id.height <= carry_over.base.height + MAX_ATTESTED_DEPTH
            && !self.is_postdated(header.timestamp_us)
            && !self.is_irreproducible(carry_over, node)
    }

    /// This node's own time is behind after a pause of its virtual machine, so the reporters' time counts too.
    fn is_postdated(&self, timestamp_us: u64) -> bool {
        let min_time_us = timestamp_us.saturating_sub(self.context.get_max_clock_skew_us());
        self.context.clock.now.wall_us < min_time_us
            && !self
                .context
                .committee
                .is_blocking(self.sum_stake_of_reports(|report| report.time_us >= min_time_us))
    }

    /// Whether too many executions of the block have failed for a quorum to attest it.
    fn is_irreproducible(&self, carry_over: &CarryOver, node: &TreeNode) -> bool {
        let id = get_block_id(&node.block);
        let sum_signing_stake = || {
            let tips = carry_over
                .tips
                .values()
                .filter(|tip| self.protocol.tree.is_descendant(tip.proposal.get_block(), id));
            self.sum_reporter_stake(tips)
        };
        let failures = self.protocol.failed_blocks.get_failures(id);
        failures.has_blocking_dissent
            || (node.verdict == Verdict::Failed && !self.context.committee.is_blocking(sum_signing_stake()))
            // A minority that fails can deny the quorum while other verifiers are down.
            || (failures.failed_view_count >= MAX_FAILED_VIEWS
                && self.sum_stake_of_reports(|report| report.failed_hashes.contains(&id.hash)) > 0
                && !self.context.committee.is_quorum(sum_signing_stake()))
    }

    fn sum_reporter_stake<'a>(&self, tips: impl Iterator<Item = &'a ReportedTip>) -> u64 {
        self.context.sum_stake(BTreeSet::from_iter(tips.flat_map(|tip| &tip.reporters).copied()))
    }

    fn sum_stake_of_reports(&self, is_counted: impl Fn(&TipReport) -> bool) -> u64 {
        let reports = self.timeouts.iter_reports(self.protocol.rules.get_view());
        self.context.sum_stake(reports.filter(|(_, report)| is_counted(report)).map(|(verifier, _)| verifier))
    }

    /// Counts a failure against each block of `ended_view`, if that view's sequencer is up and got no lock.
    pub(super) fn count_failed_proposals(&mut self, ended_view: u64) {
        if self.protocol.rules.get_lock().view >= ended_view
            || !self.context.is_sequencer_live(self.context.committee.get_view_sequencer(ended_view))
        {
            return;
        }
        for proposal in self.protocol.proposals.iter_view(ended_view, 0) {
            self.protocol
                .failed_blocks
                .record_failure(proposal.get_block(), |failures| failures.failed_view_count += 1);
        }
    }
}
