//! The state that every role keeps: the view, the certificates, the blocks and their execution.

use attestlog_types::{Certificate, Hash, Header, IncarnationId, NodeIndex};

use super::Context;
use super::certificates::CertificateStore;
use super::skips::SkippedViews;
use super::view::ViewState;
use crate::block_tree::{BlockId, BlockTree, MAX_ATTESTED_DEPTH, RETAINED_DEPTH};
use crate::executor_queue::ExecutorQueue;
use crate::failed_blocks::FailedBlocks;
use crate::proposal_store::ProposalStore;
use crate::rules::SigningRules;
use crate::{Proposal, StateSyncReason};

pub(super) struct ProtocolState {
    /// Tracks the view, its base and the restart fence for every role. Only verifiers sign through it.
    pub rules: SigningRules<Hash>,
    pub certificates: CertificateStore,
    pub view: ViewState,
    pub skips: SkippedViews,
    pub tree: BlockTree,
    pub proposals: ProposalStore,
    pub failed_blocks: FailedBlocks,
    pub executor: ExecutorQueue,
    pub state_sync: Option<StateSyncReason>,
    /// The node has started without loading its state, and no state sync has begun.
    pub is_state_missing: bool,
    /// The height of the lock adopted by the completed handshake. Reads are served from this height on.
    pub ready_height: Option<u64>,
    /// The size of `tree` at which to collect garbage next.
    pub collection_threshold: usize,
    pub last_finalized_us: u64,
    /// This verifier has approved that recovery, so it takes no further part in this incarnation.
    pub approved_incarnation: Option<IncarnationId>,
}

impl ProtocolState {
    pub fn new(context: &Context, final_header: Header) -> Self {
        let now_us = context.clock.get_now_us();
        Self {
            rules: SigningRules::new(context.genesis.get_header().compute_hash(), Default::default()),
            certificates: CertificateStore::default(),
            view: ViewState::new(now_us),
            skips: SkippedViews::default(),
            tree: BlockTree::new(final_header),
            proposals: ProposalStore::default(),
            failed_blocks: FailedBlocks::default(),
            executor: ExecutorQueue::default(),
            state_sync: None,
            is_state_missing: false,
            ready_height: None,
            collection_threshold: 0,
            last_finalized_us: now_us,
            approved_incarnation: None,
        }
    }

    /// Following either side of a fork would hide it, and state sync would overwrite the evidence. After an approval, a
    /// further block would not survive.
    pub fn is_stopped(&self) -> bool {
        self.tree.get_fork_height().is_some() || self.approved_incarnation.is_some()
    }

    pub fn is_handshake_complete(&self) -> bool {
        self.ready_height.is_some()
    }

    /// Iterates in ascending order over the current view's proposals that are worth executing.
    pub fn iter_current_proposals(&self) -> impl DoubleEndedIterator<Item = &Proposal> {
        let max_height = (self.get_certified_height() + MAX_ATTESTED_DEPTH).max(self.rules.get_base().height);
        let proposals = self.proposals.iter_view(self.rules.get_view(), self.tree.get_final_height());
        proposals.filter(move |proposal| proposal.height <= max_height)
    }

    pub fn get_highest_finality(&self) -> Option<&Certificate> {
        self.certificates.highest.finality.as_ref()
    }

    pub fn get_certified_height(&self) -> u64 {
        self.get_highest_finality().map_or(0, |certificate| certificate.vote.height)
    }

    pub fn find_unproven_boundary(&self, context: &Context) -> Option<&Header> {
        Some(self.tree.get_final_header())
            .filter(|header| header.is_boundary() && header.epoch == context.committee.epoch)
    }

    pub fn is_boundary(&self, context: &Context, id: BlockId) -> bool {
        self.tree
            .find_header(id)
            .is_some_and(|header| header.is_boundary() && header.epoch == context.committee.epoch)
    }

    /// No block can have been attested in this epoch before this view, so there is nothing to carry over.
    pub fn follows_boundary(&self, context: &Context) -> bool {
        context.committee.epoch > 0 && self.rules.get_view() == context.committee.get_base_view() + 1
    }

    pub fn is_applied(&self, id: BlockId) -> bool {
        self.state_sync.is_none() && (id == self.tree.get_final_block() || self.executor.is_applied(id))
    }

    pub fn get_view_sequencer(&self, context: &Context) -> NodeIndex {
        context.committee.get_view_sequencer(self.rules.get_view())
    }

    /// A chain above this height proves that this node has missed finality certificates. Until one arrives, executing
    /// and retaining the chain would take memory without bound. Replay fetches it afterwards.
    pub fn get_max_speculative_height(&self) -> u64 {
        self.get_certified_height() + RETAINED_DEPTH
    }

    pub fn has_long_backlog(&self) -> bool {
        self.get_certified_height() > self.tree.get_final_height() + RETAINED_DEPTH
    }

    /// Whether this node is too far behind to vote or to relay blocks promptly.
    pub fn is_replaying(&self) -> bool {
        self.state_sync.is_some() || self.has_long_backlog()
    }

    /// A new view is of no use to a verifier that still replays blocks, and may begin anyway before it has finished. An
    /// amnesiac needs two.
    pub fn needs_view_after_fence(&self) -> bool {
        self.rules.is_fenced() && (!self.is_replaying() || self.rules.get_record().is_amnesiac)
    }

    pub fn is_ready(&self, context: &Context) -> bool {
        self.state_sync.is_none()
            && self.tree.get_fork_height().is_none()
            && !self.may_have_missed_epoch(context)
            && context.find_retirement().is_none()
            && self.ready_height.is_some_and(|height| self.tree.get_final_height() >= height)
    }

    /// The next epoch may have final blocks, and an earlier process may have answered reads from them.
    fn may_have_missed_epoch(&self, context: &Context) -> bool {
        self.find_unproven_boundary(context).is_some()
            && self.rules.is_handshake_at(self.tree.get_final_block())
    }
}
