//! Admits proposed blocks to the tree, and bounds its size.

use std::collections::BTreeSet;
use std::sync::Arc;

use attestlog_types::Block;

use super::Core;
use crate::block_tree::{BlockId, RETAINED_DEPTH, get_block_id};
use crate::rules::Rule;
use crate::{Evidence, Proposal};

/// How much the tree may grow between two garbage collections.
const COLLECTION_SLACK: usize = 16;

impl Core {
    pub(super) fn handle_proposal(&mut self, proposal: Proposal, block: Option<Arc<Block>>) {
        let id = proposal.get_block();
        if block.as_ref().is_some_and(|block| get_block_id(block) != id) {
            return;
        }
        let is_stored = self.store_proposal(proposal);
        // On a slow link, a proposal of a later view can have named the block meanwhile.
        let is_proposed = || self.protocol.proposals.iter_all().any(|it| it.get_block() == id);
        if let Some(block) =
            block.filter(|_| is_stored || is_proposed() || self.fetcher.is_block_expected(&self.protocol, id))
        {
            self.protocol.tree.insert_block(block);
        }
    }

    /// Returns whether the store holds `proposal` afterwards.
    fn store_proposal(&mut self, proposal: Proposal) -> bool {
        match self.protocol.proposals.find_proposal(proposal.view, proposal.height) {
            Some(known) if known.block_hash == proposal.block_hash => return true,
            Some(known) if self.protocol.rules.is_enforced(Rule::A3) => {
                self.handle_evidence(Evidence::Proposals([*known, proposal]));
                return false;
            }
            _ => {}
        }
        if self.protocol.is_view_distant(&self.context, proposal.view)
            || proposal.verify(&self.context.committee).is_err()
        {
            return false;
        }
        if proposal.view == self.protocol.rules.get_view() {
            self.protocol.view.activity_us = self.context.clock.get_now_us();
            self.overdue.time_proposal(&self.context, &self.protocol, proposal.get_block());
            self.collect_votes(proposal);
            if proposal.get_view_block().get_rank() > self.protocol.rules.get_lock().get_rank() {
                self.monitor.latency.record_proposal(proposal.get_block(), self.protocol.view.activity_us);
            }
        }
        self.protocol.proposals.insert_proposal(&self.context.committee, proposal)
    }

    pub(super) fn collect_garbage(&mut self) {
        let get_size =
            |core: &Self| core.protocol.tree.get_block_count() + core.protocol.tree.get_certificate_count();
        self.protocol.collection_threshold =
            self.protocol.collection_threshold.min(get_size(self) + COLLECTION_SLACK);
        if get_size(self) < self.protocol.collection_threshold {
            return;
        }
        let chain_tips = [self.protocol.rules.get_base(), self.protocol.rules.get_lock().block]
            .into_iter()
            .chain(self.protocol.iter_current_proposals().next_back().map(Proposal::get_block))
            .chain(self.verifier.get_tips().iter().map(Proposal::get_block))
            .chain(self.sequencer.iter_carry_over_tips().map(|(id, _)| id));
        let retained_ids: BTreeSet<BlockId> = chain_tips
            .flat_map(|tip| self.protocol.tree.iter_ancestors(tip).take(RETAINED_DEPTH as usize))
            .map(|node| get_block_id(&node.block))
            .filter(|id| id.height <= self.protocol.get_max_speculative_height())
            .chain(self.protocol.executor.iter_chain())
            .chain(self.protocol.proposals.iter_all().map(Proposal::get_block))
            .collect();
        // Replies to requests made below the replay limit must still fit.
        self.protocol
            .tree
            .collect_garbage(&retained_ids, self.context.config.max_replay_buffer_entries.saturating_mul(3));
        self.protocol.collection_threshold = get_size(self) + COLLECTION_SLACK;
    }
}
