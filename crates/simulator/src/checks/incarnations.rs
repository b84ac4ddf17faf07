//! Each incarnation has a checker of its own, whose final chain begins with the blocks that its recovery keeps.

use std::collections::BTreeSet;
use std::sync::Arc;

use attestlog_types::recovery::RecoveryProof;
use attestlog_types::{Hash, IncarnationId, ResultCode, TransferId};

use super::Checker;

impl Checker {
    pub fn get_incarnation(&self) -> IncarnationId {
        self.epochs.get_incarnation()
    }

    /// Returns the checker of the incarnation that `proof` starts from this one.
    pub fn create_child(&self, proof: &Arc<RecoveryProof>) -> Self {
        let mut child = Self::new(self.cluster.clone(), self.byzantine_nodes.clone());
        child.now_us = self.now_us;
        child.keys = self.keys.clone();
        child.chain = self.chain.fork_at(proof.proposal.compute_last_hash());
        child.epochs = self.epochs.clone();
        child.epochs.truncate_epochs(proof.proposal.get_epoch());
        child.epochs.append_link(proof.clone()).expect("a quorum has approved a valid proposal");
        // A verifier without an approval enters as an amnesiac.
        for verifier in child.get_committee().clone().get_verifiers() {
            if !proof.signatures.iter().any(|(signer, _)| *signer == verifier) {
                child.record_lost_disk(verifier, false);
            }
        }
        child
    }

    /// Returns the ids of the committed operations of the final chain up to `last_height`.
    pub fn list_committed_ids(&self, last_height: u64) -> BTreeSet<TransferId> {
        let blocks =
            (1..=last_height).map_while(|height| self.chain.find_final_block(height)?.block.as_ref());
        let entries = blocks.flat_map(|it| it.iter_logged_entries());
        let committed = entries.filter(|it| it.entry.result == ResultCode::Committed);
        committed.map(|it| it.entry.operation.id).collect()
    }

    /// Only the blocks that a recovery keeps may be dated before its start.
    pub(super) fn check_start_time(&self, hash: Hash) -> Result<(), String> {
        let header = self.chain.find_block(hash).map(|known| known.get_header());
        match header.zip(self.epochs.get_lineage().find_last_proposal()) {
            Some((header, proposal))
                if header.height > proposal.get_last_height() && header.timestamp_us < proposal.start_us =>
            {
                Err(format!("{header:?} precedes the recovery's start at {} us", proposal.start_us))
            }
            _ => Ok(()),
        }
    }
}
