//! A sequencer turns votes into lock and finality certificates.

use std::collections::{BTreeMap, BTreeSet};

use attestlog_types::{Certificate, Genesis, NodeIndex, Phase, Signature, Vote};

use super::Core;
use crate::tally::Tally;
use crate::{Message, Recipients};

#[derive(Debug)]
pub(super) struct VoteCollector {
    /// Only the sequencer opens tallies, so voters cannot make this grow. Commit tallies outlive their
    /// view, because the last block of a term becomes final during the handover.
    tallies: BTreeMap<Vote, Tally<Signature>>,
    /// Verifiers that sent an invalid signature in this term. Each could otherwise make every batch fail.
    ignored_verifiers: BTreeSet<NodeIndex>,
    last_vote_heights: Vec<u64>,
}

impl VoteCollector {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            tallies: BTreeMap::new(),
            ignored_verifiers: BTreeSet::new(),
            last_vote_heights: vec![0; genesis.get_verifiers().len()],
        }
    }

    pub fn open_tally(&mut self, vote: Vote) {
        self.tallies.entry(vote).or_default();
    }

    pub fn reset_view(&mut self, min_commit_view: u64) {
        self.tallies.retain(|vote, _| vote.phase == Phase::Commit && vote.view >= min_commit_view);
        self.ignored_verifiers.clear();
    }

    /// Returns a certificate once `vote` has a quorum of valid signatures.
    fn add_vote(
        &mut self,
        genesis: &Genesis,
        from: NodeIndex,
        vote: Vote,
        signature: Signature,
    ) -> Option<Certificate> {
        let tally = self.tallies.get_mut(&vote).filter(|_| !self.ignored_verifiers.contains(&from))?;
        tally.add_signature(genesis, from, signature);
        if !genesis.is_quorum(tally.get_stake()) {
            return None;
        }
        let digest = vote.compute_digest(genesis);
        self.ignored_verifiers.extend(tally.remove_invalid_signatures(
            genesis,
            |verifier, signature, batch| {
                batch.add_decompressed(genesis.get_node_key(verifier), digest, *signature);
            },
        ));
        if !genesis.is_quorum(tally.get_stake()) {
            return None;
        }
        let certificate = Certificate::new(vote, tally.iter_signatures());
        // A certificate covers the ancestors of its block.
        self.tallies.retain(|open, _| open.phase != vote.phase || open.height > vote.height);
        Some(certificate)
    }
}

impl Core {
    /// On a sequencer, returns by verifier the height of its last vote to this node. The heights come from
    /// authenticated links, but late votes are not verified, so they serve monitoring only.
    pub fn get_last_vote_heights(&self) -> &[u64] {
        &self.votes.last_vote_heights
    }

    pub(super) fn handle_vote(&mut self, from: NodeIndex, vote: Vote, signature: Signature) {
        self.votes.last_vote_heights[usize::from(from)] = vote.height;
        self.detect_vote_equivocation(from, vote, signature);
        let Some(certificate) = self.votes.add_vote(&self.genesis, from, vote, signature) else { return };
        self.adopt_own_certificate(&certificate);
        match vote.phase {
            Phase::Attest => {
                self.votes.open_tally(Vote { phase: Phase::Commit, ..vote });
                self.record_own_lock(certificate);
            }
            Phase::Commit => self.outbox.send(Recipients::All, Message::Certificate(certificate)),
        }
    }
}
