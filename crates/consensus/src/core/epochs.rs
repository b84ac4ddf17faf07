//! Enters the epochs that the driver has verified, and follows the nodes that join or leave.

use std::sync::Arc;

use attestlog_types::epoch::EpochProof;
use attestlog_types::record::Record;
use attestlog_types::{Membership, NodeIndex};

use super::{Core, LeaderMonitor, ProtocolState, YieldState, view};
use crate::Recipients;
use crate::handover::get_view_block;
use crate::proposal_store::ProposalStore;

impl ProtocolState {
    /// `proof` ends the epoch that the rules are in.
    pub fn adopt_boundary(&mut self, proof: &EpochProof) {
        let (certificate, height) = (&proof.certificate, proof.boundary.height);
        let highest = self.get_highest_finality().map(|known| known.vote);
        let head = self.tree.get_final_header();
        if highest.is_some_and(|vote| vote.height > height && vote.get_epoch() <= proof.boundary.epoch)
            || (head.height > height && head.epoch <= proof.boundary.epoch)
        {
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
}

impl Core {
    pub(super) fn handle_membership(&mut self, membership: Arc<Membership>) {
        let previous = std::mem::replace(&mut self.context.committee, membership.committee.clone());
        let proofs = membership.epochs.get_proofs(previous.epoch).to_vec();
        (self.context.role, self.context.key) =
            (self.context.committee.get_node(self.context.node).role, membership.key.clone());
        self.context.membership = membership;
        self.context.peers.reserve_ids(self.context.committee.get_id_limit());
        self.votes.reserve_ids(self.context.committee.get_id_limit());
        for peer in previous.get_nodes().filter(|peer| !self.context.committee.is_member(*peer)) {
            self.context.peers.record_disconnection(peer);
            self.replay.cancel_request(peer);
        }
        if proofs.is_empty() {
            return;
        }
        let mut records = Vec::new();
        for proof in &proofs {
            // If only this disk survives, a recovery needs the blocks up to each boundary that it proves.
            self.protocol.tree.persist_chain(get_view_block(&proof.certificate.vote).block, &mut records);
            records.push(Record::Epoch(proof.clone()));
        }
        // Every signature waits for the syncs before it, so none of the new epoch precedes its proof.
        self.context.outbox.sync_records(records);
        let last_leader = previous.get_view_sequencer(self.protocol.rules.get_view());
        proofs.iter().for_each(|proof| self.protocol.adopt_boundary(proof));
        if self.protocol.rules.get_fence().is_none() {
            self.handshake.restart(&mut self.protocol);
        }
        self.context
            .config
            .rescale_timers(previous.get_verifiers().len(), self.context.committee.get_verifiers().len());
        self.reset_epoch_state(last_leader);
    }

    /// Every epoch starts at the same sequencer, so liars could lead twice in a row. While a stream is starved, the
    /// rotation therefore continues at `last_leader`. Returns its first view then.
    fn find_resumed_view(&self, last_leader: NodeIndex) -> Option<u64> {
        let committee = &self.context.committee;
        committee.get_sequencers().find(|origin| self.overdue.has_starved_stream(&self.context, *origin))?;
        let mut views = (self.protocol.rules.get_view()..).take(committee.get_sequencers().len());
        views.find(|view| committee.get_view_sequencer(*view) == last_leader)
    }

    /// Replaces every part that counts views or stakes. The blocks, the executor and the peers continue (E4).
    fn reset_epoch_state(&mut self, last_leader: NodeIndex) {
        self.protocol.view = view::ViewState::new(self.context.clock.get_now_us());
        self.protocol.record_lock_progress(&self.context);
        self.verifier.reset_epoch(self.find_resumed_view(last_leader).unwrap_or(0));
        self.protocol.proposals = ProposalStore::default();
        self.heartbeats = Default::default();
        self.timeouts = Default::default();
        self.protocol.skips = Default::default();
        self.overdue = Default::default();
        self.equivocation = Default::default();
        self.monitor =
            LeaderMonitor::new(&self.context.config, self.context.committee.get_sequencers().len());
        self.monitor.start_view(&self.context, &self.protocol);
        self.sequencer.discard_term();
        self.yielding = YieldState::new(&self.context.committee, self.context.node);
        self.votes.reset_view(self.protocol.rules.get_view());
        self.site_verifiers.remove_former_verifiers(&self.context.committee);
        if self.protocol.get_view_sequencer(&self.context) == self.context.node {
            // The old leader sends no certificate if another collector's proof reached it first.
            self.protocol.send_certificates(&mut self.context, Recipients::Verifiers);
            self.replace_term();
        }
    }
}
