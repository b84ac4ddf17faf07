//! Decides when a node leaves its incarnation. The host fetches the chains, sends the challenges and acts on the verdict.
//!
//! A recovery proof does not show that its incarnation runs: it may have been abandoned or ended. Only a freshness round
//! does, except to a verifier that has stopped for that very proof.

use std::collections::BTreeSet;

use attestlog_consensus::recovery::{StoredIncarnation, read_incarnation};
use attestlog_replica::Replica;
use attestlog_types::epoch::EpochChain;
use attestlog_types::freshness_proof::{CommitStatement, FreshnessProof};
use attestlog_types::record::RecoveredState;
use attestlog_types::recovery::MAX_ROUND_US;
use attestlog_types::{Hash, Header, IncarnationId, NodeIndex, VerifyError};
use borsh::{BorshDeserialize, BorshSerialize};

/// A node's answer to a challenge from a node of any incarnation.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct IncarnationReply {
    /// Unverified, like `epoch`.
    pub incarnation: IncarnationId,
    pub epoch: u64,
    /// Only a verifier that may vote has one.
    pub statement: Option<CommitStatement>,
}

impl IncarnationReply {
    pub fn new(replica: &Replica, challenge: &Hash) -> Self {
        let (committee, statement) = (replica.get_committee(), replica.sign_commit_height(challenge));
        Self { incarnation: committee.get_incarnation(), epoch: committee.epoch, statement }
    }
}

/// Collects the evidence that the incarnation of `candidate` runs. Every time is monotonic.
#[derive(Debug)]
pub struct IncarnationRound {
    candidate: EpochChain,
    challenge: Hash,
    deadline_us: u64,
    verifiers: BTreeSet<NodeIndex>,
}

impl IncarnationRound {
    /// `candidate` is from `EpochChain::create_candidate`. `nonce` must be unpredictable and never reused.
    pub fn new(candidate: EpochChain, nonce: [u8; 16], now_us: u64) -> Self {
        let challenge = FreshnessProof::compute_challenge(&[nonce]);
        Self { candidate, challenge, deadline_us: now_us + MAX_ROUND_US, verifiers: BTreeSet::new() }
    }

    pub fn get_challenge(&self) -> Hash {
        self.challenge
    }

    pub fn get_candidate(&self) -> &EpochChain {
        &self.candidate
    }

    /// `reply` may be from anybody.
    pub fn record_reply(&mut self, reply: &IncarnationReply, now_us: u64) {
        let is_valid = |it: &CommitStatement| it.verify(self.candidate.get_latest(), &self.challenge).is_ok();
        let statement = reply.statement.filter(|_| now_us <= self.deadline_us).filter(is_valid);
        self.verifiers.extend(statement.map(|statement| statement.verifier));
    }

    fn has_quorum(&self) -> bool {
        let committee = self.candidate.get_latest();
        committee.is_quorum(self.verifiers.iter().map(|verifier| committee.get_stake(*verifier)).sum())
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum IncarnationVerdict {
    /// The round needs more replies.
    Undecided,
    /// No round can prove this candidate. The node reports that, and continues.
    Unprovable(VerifyError),
    /// The node stores the candidate as its chain, and starts again.
    Enter,
    /// The running log lacks this node's final block at `height`. The node reports that, and stops.
    Replaced { height: u64 },
}

/// It is constant while a process runs.
#[derive(Clone, Debug)]
pub struct IncarnationFollower(StoredIncarnation);

impl IncarnationFollower {
    /// `incarnation` is that of the stored chain.
    pub fn new(recovered: &RecoveredState, incarnation: IncarnationId) -> Self {
        Self(read_incarnation(recovered, incarnation))
    }

    /// Returns whether to fetch the chain of a peer that claims `incarnation`.
    pub fn is_candidate(&self, incarnation: IncarnationId) -> bool {
        self.0.awaits_proof(incarnation) || self.0.may_follow(incarnation)
    }

    /// The host calls it for a new `round`, and after each reply. `own` and `head` are the node's current ones.
    pub fn judge_round(
        &self,
        own: &EpochChain,
        head: &Header,
        round: &IncarnationRound,
    ) -> IncarnationVerdict {
        let id = round.candidate.get_incarnation();
        let is_proven = self.0.awaits_proof(id) || round.has_quorum();
        match own.check_switch(&round.candidate, head) {
            _ if !self.is_candidate(id) => IncarnationVerdict::Unprovable(VerifyError::EndedIncarnation(id)),
            Ok(()) if is_proven => IncarnationVerdict::Enter,
            Err(VerifyError::ReplacedBlock { height }) if is_proven => {
                IncarnationVerdict::Replaced { height }
            }
            Ok(()) | Err(VerifyError::ReplacedBlock { .. }) => IncarnationVerdict::Undecided,
            Err(error) => IncarnationVerdict::Unprovable(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use attestlog_consensus::recovery::prepare_disk_nonce;
    use attestlog_types::epoch::testing::TestKeys;
    use attestlog_types::freshness_proof::FreshBound;
    use attestlog_types::record::DiskCondition;
    use attestlog_types::recovery::DiskNonce;
    use attestlog_types::testing::{TestCluster, build_unexecuted_block};

    use super::*;

    #[test]
    fn only_a_timely_quorum_of_an_incarnation_that_the_node_has_not_left_moves_it() {
        let cluster = TestCluster::new(&[1; 4], 1, 1);
        let (initial, base) = (EpochChain::new(cluster.genesis.clone()), *cluster.genesis.get_header());
        let mut recovered = initial.create_candidate();
        recovered
            .append_link(TestKeys::new(&cluster).prove_recovery(&initial, base, Vec::new(), u64::MAX))
            .unwrap();
        let mut state = RecoveredState {
            disk: DiskCondition::Intact,
            safety: Default::default(),
            final_header: base,
            final_certificate: None,
            unfinalized_blocks: Vec::new(),
        };
        let run_round = |candidate: &EpochChain, signer: &EpochChain, verifiers: &[NodeIndex], now_us| {
            let mut round = IncarnationRound::new(candidate.clone(), [7; 16], 0);
            for &verifier in verifiers {
                let (key, bound) = (&cluster.node_keys[usize::from(verifier)], FreshBound::new(0, &base));
                let statement =
                    CommitStatement::sign(signer.get_latest(), verifier, key, &round.challenge, bound);
                let incarnation = candidate.get_incarnation();
                round.record_reply(
                    &IncarnationReply { incarnation, epoch: 0, statement: Some(statement) },
                    now_us,
                );
            }
            round
        };
        let follower = IncarnationFollower::new(&state, IncarnationId::INITIAL);
        for round in [
            run_round(&recovered, &recovered, &[0, 1, 1, 4], 0),
            run_round(&recovered, &initial, &[0, 1, 2], 0),
            run_round(&recovered, &recovered, &[0, 1, 2], MAX_ROUND_US + 1),
        ] {
            assert_eq!(follower.judge_round(&initial, &base, &round), IncarnationVerdict::Undecided);
        }
        let round = run_round(&recovered, &recovered, &[0, 1, 2], MAX_ROUND_US);
        assert_eq!(follower.judge_round(&initial, &base, &round), IncarnationVerdict::Enter);
        let head = *build_unexecuted_block(&base, base.timestamp_us + 1, &[]).get_header();
        assert_eq!(follower.judge_round(&initial, &head, &round), IncarnationVerdict::Replaced { height: 1 });

        prepare_disk_nonce(&mut state, recovered.get_incarnation(), DiskNonce([0; 16]));
        let follower = IncarnationFollower::new(&state, recovered.get_incarnation());
        assert_eq!(
            follower.judge_round(&recovered, &base, &run_round(&initial, &initial, &[0, 1, 2], 0)),
            IncarnationVerdict::Unprovable(VerifyError::EndedIncarnation(IncarnationId::INITIAL))
        );
    }
}
