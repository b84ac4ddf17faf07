//! The epochs of the reference chain, and the fault budget that each committee allows.

use std::sync::Arc;

use attestlog_types::epoch::{EpochConfig, EpochProof};
use attestlog_types::{Committee, NodeIndex, SigningKey, Vote, get_view_epoch};

use super::Checker;

pub fn is_blocking(config: &EpochConfig, is_faulty: impl Fn(NodeIndex) -> bool) -> bool {
    let faulty_stake: u64 = config.nodes.iter().filter(|it| is_faulty(it.id)).map(|it| it.stake).sum();
    3 * u128::from(faulty_stake) >= config.sum_stake()
}

impl Checker {
    /// Returns the latest committee that a certificate could open. No node may know it yet.
    pub fn get_committee(&self) -> &Arc<Committee> {
        self.epochs.get_latest()
    }

    /// Returns the latest committee for a view that an adversary has made up.
    pub(super) fn get_view_committee(&self, view: u64) -> &Committee {
        self.epochs.get_committee(get_view_epoch(view)).unwrap_or(self.get_committee())
    }

    pub fn get_key(&self, committee: &Committee, node: NodeIndex) -> &SigningKey {
        self.keys.get_key(&committee.get_node(node).public_key)
    }

    /// Iterates over the configurations that can still sign: the previous one may have to repeat its boundary.
    pub fn iter_active_configs(&self) -> impl Iterator<Item = &Arc<EpochConfig>> {
        let committees = self.epochs.get_committees().iter().rev().take(2);
        committees.map(|committee| committee.get_config()).chain(&self.planned_config)
    }

    /// `vote` has finalized its block.
    pub(super) fn follow_boundary(&mut self, vote: Vote) {
        let boundary = *self.chain.get_head().get_header();
        if boundary.is_boundary()
            && boundary.epoch == self.get_committee().epoch
            && boundary.height == vote.height
        {
            let state = self.chain.get_final_state(boundary.height).expect("a final block is valid");
            let next_config = state.get_epoch_state(&self.cluster.genesis).current;
            let proof = EpochProof { boundary, certificate: self.assemble_certificate(vote), next_config };
            self.epochs.append_proof(proof).expect("a certified boundary has a valid proof");
        }
    }
}
