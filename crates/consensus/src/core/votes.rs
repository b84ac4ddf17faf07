//! Turns votes into lock and finality certificates.

use std::collections::{BTreeMap, BTreeSet};

use attestlog_types::{Certificate, Committee, NodeIndex, Phase, Signature, Vote};

use super::Core;
use crate::tally::Tally;
use crate::{Message, Proposal, Recipients};

#[derive(Debug)]
pub(super) struct VoteCollector {
    /// Only a proposal opens tallies, so voters cannot make this grow. Commit tallies outlive their
    /// view, because the last block of a term becomes final during the handover.
    tallies: BTreeMap<Vote, Tally<Signature>>,
    /// Verifiers that sent an invalid signature in this term. Each could otherwise make every batch fail.
    ignored_verifiers: BTreeSet<NodeIndex>,
    last_vote_heights: Vec<u64>,
}

impl VoteCollector {
    pub fn new(committee: &Committee) -> Self {
        Self {
            tallies: BTreeMap::new(),
            ignored_verifiers: BTreeSet::new(),
            last_vote_heights: vec![0; committee.get_id_limit()],
        }
    }

    pub fn reserve_ids(&mut self, id_limit: usize) {
        self.last_vote_heights.resize(self.last_vote_heights.len().max(id_limit), 0);
    }

    /// Opens both phases at once, because commits can follow another collector's lock.
    pub fn open_tallies(&mut self, proposal: Proposal) {
        for phase in [Phase::Attest, Phase::Commit] {
            self.open_proposal_tally(proposal, phase);
        }
    }

    /// Returns the vote that the tally counts.
    pub fn open_proposal_tally(&mut self, proposal: Proposal, phase: Phase) -> Vote {
        let Proposal { view, height, block_hash, .. } = proposal;
        let vote = Vote { phase, view, height, block_hash };
        self.open_tally(vote);
        vote
    }

    fn open_tally(&mut self, vote: Vote) {
        self.tallies.entry(vote).or_default();
    }

    pub fn is_open(&self, vote: &Vote) -> bool {
        self.tallies.contains_key(vote)
    }

    /// Returns how many stay open.
    pub fn close_final_tallies(&mut self, certified_height: u64) -> usize {
        self.tallies.retain(|vote, _| vote.height > certified_height);
        self.tallies.len()
    }

    pub fn reset_view(&mut self, min_commit_view: u64) {
        self.tallies.retain(|vote, _| vote.phase == Phase::Commit && vote.view >= min_commit_view);
        self.ignored_verifiers.clear();
    }

    /// Returns a certificate once `vote` has a quorum of valid signatures.
    fn add_vote(
        &mut self,
        committee: &Committee,
        from: NodeIndex,
        vote: Vote,
        signature: Signature,
    ) -> Option<Certificate> {
        let tally = self.tallies.get_mut(&vote).filter(|_| !self.ignored_verifiers.contains(&from))?;
        tally.add_signature(committee, from, signature);
        if !committee.is_quorum(tally.get_stake()) {
            return None;
        }
        let digest = vote.compute_digest(committee);
        self.ignored_verifiers.extend(tally.remove_invalid_signatures(
            committee,
            |verifier, signature, batch| {
                batch.add_decompressed(committee.get_node_key(verifier), digest, *signature);
            },
        ));
        committee
            .is_quorum(tally.get_stake())
            .then(|| Certificate::from_committee(committee, vote, tally.iter_signatures()))
    }
}

impl Core {
    /// Returns by verifier the height of its last vote to this node. The heights come from
    /// authenticated links, but late votes are not verified, so they serve monitoring only.
    pub fn get_last_vote_heights(&self) -> &[u64] {
        &self.votes.last_vote_heights
    }

    pub(super) fn handle_vote(&mut self, from: NodeIndex, vote: Vote, signature: Signature) {
        self.votes.last_vote_heights[usize::from(from)] = vote.height;
        self.detect_vote_equivocation(from, vote, signature);
        self.count_vote(from, vote, signature);
    }

    pub(super) fn count_vote(&mut self, from: NodeIndex, vote: Vote, signature: Signature) {
        if let Some(certificate) = self.votes.add_vote(&self.context.committee, from, vote, signature) {
            self.complete_tally(certificate);
        }
    }

    /// `certificate` is verified, and its tally is open.
    pub(super) fn complete_tally(&mut self, certificate: Certificate) {
        let vote = certificate.vote;
        // A certificate covers the ancestors of its block.
        self.votes.tallies.retain(|open, _| open.phase != vote.phase || open.height > vote.height);
        let is_own_view = self.context.committee.get_view_sequencer(vote.view) == self.context.node;
        self.adopt_own_certificate(&certificate);
        match (vote.phase, is_own_view) {
            (Phase::Attest, true) => {
                self.sequencer.record_own_lock(&self.context, &self.protocol, certificate)
            }
            (Phase::Commit, true) => {
                self.context.outbox.send(Recipients::All, Message::Certificate(certificate))
            }
            (Phase::Attest, false) => self.site_verifiers.send_lock(&mut self.context, &certificate),
            (Phase::Commit, false) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::Hash;
    use attestlog_types::record::{DiskCondition, RecoveredState};
    use attestlog_types::testing::TestCluster;

    use super::*;
    use crate::{CoreConfig, Time};

    const VOTE: Vote = Vote { phase: Phase::Attest, view: 2, height: 1, block_hash: Hash::ZERO };

    #[test]
    fn repeated_and_corrupt_copies_do_not_displace_a_vote() {
        let TestCluster { committee, node_keys, .. } = TestCluster::new(&[1; 4], 1, 0);
        let sign_vote =
            |verifier: NodeIndex| (verifier, VOTE.sign(&committee, &node_keys[usize::from(verifier)]));
        let mut collector = VoteCollector::new(&committee);
        collector.open_tally(VOTE);
        for (from, signature) in [sign_vote(0), sign_vote(0), (0, Signature([7; 64])), sign_vote(1)] {
            assert_eq!(collector.add_vote(&committee, from, VOTE, signature), None);
        }
        let certificate = collector.add_vote(&committee, 2, VOTE, sign_vote(2).1).unwrap();
        assert_eq!(certificate.verify(&committee), Ok(()));
    }

    #[test]
    fn votes_for_distant_views_are_not_retained() {
        let TestCluster { genesis, committee, node_keys, .. } = TestCluster::new(&[1; 4], 1, 0);
        let recovered = RecoveredState {
            disk: DiskCondition::Intact,
            safety: BTreeMap::new(),
            final_header: *committee.get_base_header(),
            final_certificate: None,
            unfinalized_blocks: Vec::new(),
        };
        let (key, now) = (node_keys[4].clone(), Time::default());
        let mut core = Core::new(
            CoreConfig::default(),
            attestlog_types::Membership::from_genesis(genesis, 4, key),
            recovered,
            [0; 32],
            now,
        );
        for view in 1_000..2_000 {
            let vote = Vote { view, ..VOTE };
            core.handle_vote(0, vote, vote.sign(&committee, &node_keys[0]));
        }
        assert!(core.votes.tallies.is_empty());
        // The debug form stands in for the retained bytes.
        assert_eq!(format!("{:?}", core.equivocation).matches("Attest").count(), 16);
    }
}
