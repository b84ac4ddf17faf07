//! Admits proposed blocks to the tree, and bounds its size.

use std::collections::BTreeSet;
use std::sync::Arc;

use attestlog_types::Block;

use super::Core;
use crate::block_tree::{BlockId, MAX_ATTESTED_DEPTH, RETAINED_DEPTH, get_block_id};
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
        if let Some(block) = block.filter(|_| is_stored || self.is_block_expected(id)) {
            self.tree.insert_block(block);
        }
    }

    /// Returns whether the store holds `proposal` afterwards.
    fn store_proposal(&mut self, proposal: Proposal) -> bool {
        match self.proposals.find_proposal(proposal.view, proposal.height) {
            Some(known) if known.block_hash == proposal.block_hash => return true,
            Some(known) if self.rules.is_enforced(Rule::A3) => {
                self.handle_evidence(Evidence::Proposals([*known, proposal]));
                return false;
            }
            _ => {}
        }
        if self.is_view_distant(proposal.view) || proposal.verify(&self.committee).is_err() {
            return false;
        }
        if proposal.view == self.rules.get_view() {
            self.view.activity_us = self.clock.get_now_us();
            self.time_proposal(proposal.get_block());
            self.collect_as_standby(proposal);
            if proposal.get_view_block().get_rank() > self.rules.get_lock().get_rank() {
                self.monitor.latency.record_proposal(proposal.get_block(), self.view.activity_us);
            }
        }
        self.proposals.insert_proposal(&self.committee, proposal)
    }

    /// Iterates in ascending order over the current view's proposals that are worth executing.
    pub(super) fn iter_current_proposals(&self) -> impl DoubleEndedIterator<Item = &Proposal> {
        let max_height = (self.get_certified_height() + MAX_ATTESTED_DEPTH).max(self.rules.get_base().height);
        let proposals = self.proposals.iter_view(self.rules.get_view(), self.tree.get_final_height());
        proposals.filter(move |proposal| proposal.height <= max_height)
    }

    pub(super) fn collect_garbage(&mut self) {
        let get_size = |core: &Self| core.tree.get_block_count() + core.tree.get_certificate_count();
        self.collection_threshold = self.collection_threshold.min(get_size(self) + COLLECTION_SLACK);
        if get_size(self) < self.collection_threshold {
            return;
        }
        let chain_tips = [self.rules.get_base(), self.rules.get_lock().block]
            .into_iter()
            .chain(self.iter_current_proposals().next_back().map(Proposal::get_block))
            .chain(self.verifier.tips.iter().map(Proposal::get_block))
            .chain(self.iter_carry_over_tips().map(|(id, _)| id));
        let retained_ids: BTreeSet<BlockId> = chain_tips
            .flat_map(|tip| self.tree.iter_ancestors(tip).take(RETAINED_DEPTH as usize))
            .map(|node| get_block_id(&node.block))
            .chain(self.executor.iter_chain())
            .chain(self.proposals.iter_all().map(Proposal::get_block))
            .collect();
        // Replies to requests made below the replay limit must still fit.
        self.tree.collect_garbage(&retained_ids, self.config.max_replay_buffer_entries.saturating_mul(3));
        self.collection_threshold = get_size(self) + COLLECTION_SLACK;
    }
}
