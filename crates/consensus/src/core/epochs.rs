//! Enters the epochs that the driver has verified, and follows the nodes that join or leave.

use std::sync::Arc;

use attestlog_types::epoch::EpochProof;
use attestlog_types::membership::TRANSITION_US;
use attestlog_types::record::Record;
use attestlog_types::{Header, Membership};

use super::{Core, complaints, view};
use crate::Recipients;
use crate::block_tree::BlockId;
use crate::handover::get_view_block;
use crate::proposal_store::ProposalStore;

impl Core {
    /// Returns the final block's header if it is a boundary whose proof the core has not been given.
    pub fn find_unproven_boundary(&self) -> Option<&Header> {
        Some(self.tree.get_final_header())
            .filter(|header| header.is_boundary() && header.epoch == self.committee.epoch)
    }

    pub(super) fn is_boundary(&self, id: BlockId) -> bool {
        self.tree
            .find_header(id)
            .is_some_and(|header| header.is_boundary() && header.epoch == self.committee.epoch)
    }

    /// No block can have been attested in this epoch before this view, so there is nothing to carry over.
    pub(super) fn follows_boundary(&self) -> bool {
        self.committee.epoch > 0 && self.rules.get_view() == self.committee.get_base_view() + 1
    }

    /// Returns the epoch that removed this node, once the other nodes may have disconnected it.
    pub(super) fn find_retirement(&self) -> Option<u64> {
        let removal = self.membership.find_removal()?;
        let end_us = removal.get_base_header().timestamp_us.saturating_add(TRANSITION_US);
        (self.clock.now.wall_us >= end_us).then_some(removal.epoch)
    }

    pub(super) fn handle_membership(&mut self, membership: Arc<Membership>) {
        let previous = std::mem::replace(&mut self.committee, membership.committee.clone());
        let proofs = membership.epochs.get_proofs(previous.epoch).to_vec();
        (self.role, self.key) = (self.committee.get_node(self.node).role, membership.key.clone());
        self.membership = membership;
        self.peers.reserve_ids(self.committee.get_id_limit());
        self.votes.reserve_ids(self.committee.get_id_limit());
        for peer in previous.get_nodes().filter(|peer| !self.committee.is_member(*peer)) {
            self.peers.record_disconnection(peer);
            self.replay.cancel_request(peer);
        }
        if proofs.is_empty() {
            return;
        }
        // Every signature waits for the syncs before it, so none of the new epoch precedes its proof.
        self.outbox.sync_records(proofs.iter().cloned().map(Record::Epoch).collect());
        proofs.iter().for_each(|proof| self.adopt_boundary(proof));
        if self.rules.get_fence().is_none() {
            self.restart_handshake();
        }
        self.config.rescale_timers(previous.get_verifiers().len(), self.committee.get_verifiers().len());
        self.reset_epoch_state();
    }

    /// `proof` ends the epoch that the rules are in.
    pub(super) fn adopt_boundary(&mut self, proof: &EpochProof) {
        let (certificate, height) = (&proof.certificate, proof.boundary.height);
        let highest = self.get_highest_finality().map(|known| known.vote);
        if highest.is_some_and(|vote| vote.height > height && vote.get_epoch() <= proof.boundary.epoch) {
            self.tree.record_fork(height);
        }
        self.tree.insert_certificate(certificate);
        self.rules.observe_boundary(get_view_block(&certificate.vote));
        // Without a lock, a certificate of the new epoch has the boundary as its base.
        (self.certificates.highest.lock, self.certificates.highest.handover) = (None, None);
        if height > self.get_certified_height() {
            self.certificates.highest.finality = Some(certificate.clone());
        }
    }

    /// Replaces every part that counts views or stakes. The blocks, the executor and the peers continue (E4).
    fn reset_epoch_state(&mut self) {
        self.view = view::ViewState::new(self.clock.get_now_us());
        self.record_lock_progress();
        self.verifier.reset_view();
        self.verifier.tips.clear();
        self.proposals = ProposalStore::default();
        self.heartbeats = Default::default();
        self.timeouts = Default::default();
        self.skips = Default::default();
        self.overdue = Default::default();
        self.equivocation = Default::default();
        self.monitor = complaints::LeaderMonitor::new(&self.config, self.committee.get_sequencers().len());
        self.start_monitoring_view();
        self.sequencer.term = None;
        self.votes.reset_view(self.rules.get_view());
        self.site_verifiers.retain(|verifier| self.committee.is_verifier(*verifier));
        if self.get_view_sequencer() == self.node {
            // The old leader sends no certificate if another collector's proof reached it first.
            self.send_certificates(Recipients::Verifiers);
            self.replace_term();
        }
    }
}
