//! A new sequencer chooses which of the blocks above the base to propose again.
//!
//! Safety needs none of this: no block above the base can be final. It keeps a block that some verifiers
//! signed at its height, and saves its clients from sending again.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use attestlog_types::NodeIndex;

use super::Core;
use super::term::Stage;
use crate::block_tree::{BlockId, MAX_ATTESTED_DEPTH, TreeNode, Verdict, get_block_id};
use crate::rules::Rank;
use crate::{Evidence, MAX_REPORTED_TIPS, Message, Proposal, Recipients};

/// One failure can be the network's. A block that failed twice under live sequencers is itself suspect.
const MAX_FAILED_VIEWS: u32 = 2;
/// After one tip of a sequencer could not be fetched, its other tips are not awaited for this long.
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

    pub(super) fn get_carry_over_target(&self) -> Option<BlockId> {
        self.get_carry_over().map(|carry_over| carry_over.target)
    }

    /// Iterates over the reported tips, each with the verifiers that hold it.
    pub(super) fn iter_carry_over_tips(&self) -> impl Iterator<Item = (BlockId, &BTreeSet<NodeIndex>)> {
        let tips = self.get_carry_over().into_iter().flat_map(|carry_over| carry_over.tips.values());
        tips.map(|tip| (tip.proposal.get_block(), &tip.reporters))
    }

    pub(super) fn request_missing_reports(&mut self) {
        let view = self.rules.get_view();
        let reporters: BTreeSet<_> = self.timeouts.iter_reports(view).map(|(verifier, _)| verifier).collect();
        for verifier in self.committee.get_verifiers().filter(|verifier| !reporters.contains(verifier)) {
            self.outbox.send(Recipients::Node(verifier), Message::TipsRequest { view });
        }
    }

    /// Returns the block to build on, once the choice is complete and the executor has applied it.
    pub(super) fn advance_carry_over(&mut self, carry_over: &mut CarryOver) -> Option<BlockId> {
        self.examine_reports(carry_over);
        carry_over.target = self.choose_target(carry_over);
        let reporters = &carry_over.examined_reporters;
        if !self.committee.is_quorum(self.sum_stake(reporters.iter().copied())) && !self.follows_boundary() {
            return None;
        }
        let quorum_us = *carry_over.quorum_us.get_or_insert(self.clock.get_now_us());
        let expects_reports = !carry_over.follows_scheduled_handover
            && (self.committee.get_verifiers())
                .any(|verifier| self.peers.is_connected(verifier) && !reporters.contains(&verifier));
        if expects_reports && !self.clock.poll_deadline(quorum_us + self.config.report_wait_us) {
            return None;
        }
        let awaited_tips = carry_over.tips.values().filter(|tip| self.is_tip_awaited(tip, carry_over.base));
        let awaited_views: Vec<u64> = awaited_tips.map(|tip| tip.proposal.view).collect();
        if !awaited_views.is_empty()
            && !self.clock.poll_deadline(quorum_us + self.config.carry_over_timeout_us)
        {
            return None;
        }
        for view in awaited_views {
            self.sequencer
                .missing_tip_times_us
                .insert(self.committee.get_view_sequencer(view), self.clock.get_now_us());
        }
        let path = self.tree.get_path(carry_over.base, carry_over.target)?;
        let is_checked = |node: &&TreeNode| {
            let id = get_block_id(&node.block);
            self.tree.is_certified(id)
                || self.executor.find_link(id).is_some_and(|link| link.checks_signatures)
        };
        (self.is_applied(carry_over.target) && path.iter().all(is_checked)).then_some(carry_over.target)
    }

    /// A faulty sequencer can sign any number of tips that do not exist, and one faulty verifier can report them.
    /// The reports of a blocking set prove that a tip exists.
    fn is_tip_awaited(&self, tip: &ReportedTip, base: BlockId) -> bool {
        let Proposal { view, .. } = tip.proposal;
        let missing_us = self.sequencer.missing_tip_times_us.get(&self.committee.get_view_sequencer(view));
        let is_plausible = view >= self.rules.get_lock().view
            && missing_us.is_none_or(|time_us| self.clock.get_now_us() >= time_us + MISSING_TIP_PENALTY_US);
        self.tree.find_missing_ancestor(tip.proposal.get_block()).is_some_and(|id| id.height > base.height)
            && (is_plausible || self.committee.is_blocking(self.sum_stake(tip.reporters.iter().copied())))
    }

    /// Without the sequencer's signature on each tip, one faulty verifier could invent a rival block.
    fn examine_reports(&mut self, carry_over: &mut CarryOver) {
        let view = self.rules.get_view();
        let new_reports = (self.timeouts.iter_reports(view))
            .filter(|(verifier, _)| carry_over.examined_reporters.insert(*verifier));
        let new_tips: Vec<(NodeIndex, Proposal)> = new_reports
            .flat_map(|(verifier, tips)| tips.iter().map(move |tip| (verifier, *tip)))
            .filter(|(_, tip)| tip.height > carry_over.base.height && tip.view < view)
            .collect();
        for (verifier, proposal) in new_tips {
            let rank = proposal.get_view_block().get_rank();
            let key = (Reverse(rank), proposal.get_block());
            if let Some(tip) = carry_over.tips.get_mut(&key) {
                tip.reporters.insert(verifier);
            } else if proposal.verify(&self.committee).is_ok() {
                if let Some((_, rival)) = carry_over.tips.iter().find(|((other, _), _)| other.0 == rank) {
                    self.handle_evidence(Evidence::Proposals([rival.proposal, proposal]));
                }
                carry_over.tips.insert(key, ReportedTip { proposal, reporters: [verifier].into() });
                if carry_over.tips.len() > MAX_REPORTED_TIPS {
                    carry_over.tips.pop_last();
                }
            }
        }
    }

    /// Takes the usable tip of the highest view, and extends it with the longest reported descendant.
    fn choose_target(&self, carry_over: &CarryOver) -> BlockId {
        let usable_tips: Vec<BlockId> = (carry_over.tips.values())
            .filter_map(|tip| self.tree.get_path(carry_over.base, tip.proposal.get_block()))
            .filter_map(|path| path.into_iter().take_while(|node| self.can_carry_over(node)).last())
            .map(|node| get_block_id(&node.block))
            .collect();
        let Some(&first_tip) = usable_tips.first() else { return carry_over.base };
        let descendants = usable_tips.into_iter().filter(|tip| self.tree.is_descendant(*tip, first_tip));
        descendants.min_by_key(|tip| Reverse(tip.height)).unwrap_or(first_tip)
    }

    fn can_carry_over(&self, node: &TreeNode) -> bool {
        let failures = self.failed_blocks.get_failures(get_block_id(&node.block));
        node.verdict != Verdict::Failed
            && node.block.get_header().epoch == self.committee.epoch
            && !failures.has_blocking_dissent
            && failures.failed_view_count < MAX_FAILED_VIEWS
            && node.block.get_height() <= self.get_certified_height() + MAX_ATTESTED_DEPTH
            && self.is_timestamp_current(node)
    }

    /// Counts a failure against each block of `ended_view`, if that view's sequencer is up and got no lock.
    pub(super) fn count_failed_proposals(&mut self, ended_view: u64) {
        if self.rules.get_lock().view >= ended_view
            || !self.is_sequencer_live(self.committee.get_view_sequencer(ended_view))
        {
            return;
        }
        for proposal in self.proposals.iter_view(ended_view, 0) {
            self.failed_blocks
                .record_failure(proposal.get_block(), |failures| failures.failed_view_count += 1);
        }
    }
}
