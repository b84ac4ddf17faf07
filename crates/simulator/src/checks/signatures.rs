//! Checks what honest nodes sign, and every certificate that anybody could assemble from it.

use std::collections::{BTreeMap, BTreeSet};

use attestlog_consensus::rules::Rank;
use attestlog_consensus::{HandoverCertificate, Message, Proposal, TimeoutSet, TimeoutSignature};
use attestlog_types::{Certificate, Hash, NodeIndex, Phase, Vote};

use super::{Checker, ViolationKind};

fn get_rank(vote: &Vote) -> Rank {
    Rank { view: vote.view, height: vote.height }
}

impl Checker {
    /// Takes each message as it leaves `from`, even if the network then loses it.
    pub fn observe_message(&mut self, from: NodeIndex, message: &Message) {
        if let Message::Proposal { block: Some(block), .. } = message {
            self.chain.insert_block(block);
            let header = block.get_header();
            self.last_boundary_epoch =
                self.last_boundary_epoch.max(header.is_boundary().then_some(header.epoch));
        }
        match message {
            _ if self.is_byzantine(from) => {}
            Message::Proposal { proposal, .. } => self.observe_proposal(from, proposal),
            Message::Vote { vote, .. } => self.observe_vote(from, *vote),
            Message::Timeout(timeout) => {
                self.record_signed_view(from, timeout.view);
                let timeouts = self.timeouts.entry(timeout.view).or_default();
                timeouts.extend(Some(timeout.signature).filter(|signature| !timeouts.contains(signature)));
            }
            _ => {}
        }
    }

    fn observe_proposal(&mut self, from: NodeIndex, proposal: &Proposal) {
        let Proposal { view, height, block_hash, .. } = *proposal;
        if self.proposals.insert((view, height), block_hash).is_some_and(|known| known != block_hash) {
            let detail = format!("sequencer {from} proposed two blocks at view {view} and height {height}");
            self.report_violation(ViolationKind::Equivocation, detail);
        }
    }

    fn record_signed_view(&mut self, from: NodeIndex, view: u64) {
        let last_view = self.last_signed_views.entry(from).or_default();
        *last_view = view.max(*last_view);
    }

    fn observe_vote(&mut self, from: NodeIndex, vote: Vote) {
        if !self.voters.entry(vote).or_default().insert(from) {
            return;
        }
        self.record_signed_view(from, vote.view);
        self.check_equivocation(from, vote);
        if !self.diverging_nodes.contains(&from)
            && let Err(reason) = self.chain.compute_state(vote.block_hash)
        {
            let detail = format!("verifier {from} signed {vote:?}, but {reason}");
            self.report_violation(ViolationKind::InvalidBlock, detail);
        }
        if vote.phase == Phase::Commit {
            self.committed_heights.insert(from, vote.height);
            self.lost_records.retain(|node, lost| *node != from || vote.view <= lost.last_signed_view);
        }
        if self.chain.find_block(vote.block_hash).is_some_and(|it| it.get_header().epoch != vote.get_epoch())
        {
            let detail = format!("verifier {from} signed {vote:?}, whose block is of another epoch");
            return self.report_violation(ViolationKind::InvalidBlock, detail);
        }
        let committee = self.get_view_committee(vote.view);
        let stake = self.iter_possible_signers(vote).map(|signer| committee.get_stake(signer)).sum();
        if committee.is_quorum(stake) && self.certified_votes.insert(vote) {
            self.check_certified_vote(vote);
        }
    }

    fn check_equivocation(&mut self, from: NodeIndex, vote: Vote) {
        if self
            .lost_records
            .get(&from)
            .is_some_and(|lost| lost.is_hidden && vote.view <= lost.last_signed_view)
        {
            return;
        }
        let first_of_view = Vote { height: 0, block_hash: Hash::ZERO, ..vote };
        let votes = self.voters.range(first_of_view..Vote { view: vote.view + 1, ..first_of_view });
        // The earlier votes are on one chain, so the highest one stands for all of them.
        let highest = votes.rev().find(|(other, voters)| **other != vote && voters.contains(&from));
        if let Some((other, _)) = highest
            && !self.chain.are_on_one_chain(vote.block_hash, other.block_hash)
        {
            let detail = format!("verifier {from} signed {other:?} and {vote:?}");
            self.report_violation(ViolationKind::Equivocation, detail);
        }
    }

    fn check_certified_vote(&mut self, vote: Vote) {
        if let Err(reason) = self.check_block(vote.block_hash) {
            return self.report_violation(
                ViolationKind::InvalidBlock,
                format!("a quorum signed {vote:?}, but {reason}"),
            );
        }
        if vote.phase == Phase::Commit {
            if let Err(height) = self.chain.finalize_block(vote.block_hash) {
                let detail =
                    format!("a quorum signed {vote:?}, which replaces the final block at height {height}");
                self.report_violation(ViolationKind::Fork, detail);
            }
            self.follow_boundary(vote);
            self.check_absent_ids();
        }
    }

    fn check_block(&self, hash: Hash) -> Result<(), String> {
        self.chain.compute_state(hash)?;
        self.check_start_time(hash)?;
        self.check_block_time(hash)
    }

    /// Iterates over the votes that honest verifiers sent, each with its signers.
    pub fn iter_votes(&self) -> impl Iterator<Item = (&Vote, &BTreeSet<NodeIndex>)> {
        self.voters.iter()
    }

    /// Returns whether an honest verifier has timed out of the view before `view`.
    pub fn has_view_begun(&self, view: u64) -> bool {
        self.timeouts.contains_key(&view.saturating_sub(1))
    }

    pub fn has_committed_above(&self, verifier: NodeIndex, height: u64) -> bool {
        self.committed_heights.get(&verifier).is_some_and(|committed| *committed > height)
    }

    fn iter_byzantine_verifiers(&self, view: u64) -> impl Iterator<Item = NodeIndex> {
        self.byzantine_nodes
            .iter()
            .copied()
            .filter(move |node| self.get_view_committee(view).is_verifier(*node))
    }

    fn iter_possible_signers(&self, vote: Vote) -> impl Iterator<Item = NodeIndex> {
        self.voters.get(&vote).into_iter().flatten().copied().chain(self.iter_byzantine_verifiers(vote.view))
    }

    /// Iterates in descending order of rank over the certificates of `phase` that could be assembled.
    pub fn iter_certified_votes(&self, phase: Phase) -> impl Iterator<Item = Vote> {
        self.certified_votes.iter().rev().filter(move |vote| vote.phase == phase).copied()
    }

    /// Returns the certificate for `vote` with every signature that an adversary could have.
    pub fn assemble_certificate(&self, vote: Vote) -> Certificate {
        let committee = self.get_view_committee(vote.view);
        let sign_vote = |signer| (signer, vote.sign(committee, self.get_key(committee, signer)));
        Certificate::from_committee(committee, vote, self.iter_possible_signers(vote).map(sign_vote))
    }

    /// Returns the handover certificate of the highest view that an adversary could end, with the lowest base.
    pub fn assemble_lowest_handover(&self) -> Option<HandoverCertificate> {
        let timeouts = self.timeouts.keys().rev().find_map(|view| self.assemble_lowest_timeouts(*view))?;
        let min_rank = timeouts.signatures.iter().map(|signature| signature.lock_rank).max()?;
        let lock = self.iter_certified_votes(Phase::Attest).find(|vote| get_rank(vote) == min_rank);
        Some(HandoverCertificate { timeouts, lock: lock.map(|vote| self.assemble_certificate(vote)) })
    }

    fn assemble_lowest_timeouts(&self, view: u64) -> Option<TimeoutSet> {
        let committee = self.get_view_committee(view);
        let sign_timeout = |verifier: NodeIndex| {
            let key = self.get_key(committee, verifier);
            TimeoutSignature::sign(committee, verifier, key, view, Rank::default())
        };
        let mut candidates: Vec<_> = self.iter_byzantine_verifiers(view).map(sign_timeout).collect();
        candidates.extend(&self.timeouts[&view]);
        candidates.sort_by_key(|signature| signature.lock_rank);
        let mut signatures = BTreeMap::new();
        for candidate in candidates {
            signatures.entry(candidate.verifier).or_insert(candidate);
            if committee.is_quorum(signatures.keys().map(|verifier| committee.get_stake(*verifier)).sum()) {
                return Some(TimeoutSet { view, signatures: signatures.into_values().collect() });
            }
        }
        None
    }
}
