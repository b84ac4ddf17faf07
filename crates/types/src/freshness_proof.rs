//! A signed freshness round, for a caller that reaches the verifiers only through a server that it does not trust.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Committee, Domain, Hash, Header, NodeIndex, Signature, SignatureBatch, SigningKey, VerifyError};

const CHALLENGE_DOMAIN: Domain = Domain::new("attestlog/3/freshness-challenge");
const STATEMENT_DOMAIN: Domain = Domain::new("attestlog/3/commit-statement");

/// The most callers that share one round.
pub const MAX_NONCES: usize = 256;

/// What a fresh answer's header must reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FreshBound {
    pub height: u64,
    /// A log that a recovery by release 0.3.0 has replaced may be longer, but its blocks are older.
    pub timestamp_us: u64,
}

impl FreshBound {
    /// For a verifier whose final block is `head`.
    pub fn new(commit_height: u64, head: &Header) -> Self {
        Self { height: commit_height.max(head.height), timestamp_us: head.timestamp_us }
    }

    pub fn is_reached_by(&self, header: &Header) -> bool {
        header.height >= self.height && header.timestamp_us >= self.timestamp_us
    }
}

/// A verifier's commit height and the time of its head, after it received a challenge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitStatement {
    pub verifier: NodeIndex,
    pub bound: FreshBound,
    pub signature: Signature,
}

impl CommitStatement {
    pub fn sign(
        committee: &Committee,
        verifier: NodeIndex,
        key: &SigningKey,
        challenge: &Hash,
        bound: FreshBound,
    ) -> Self {
        Self { verifier, bound, signature: committee.sign_value(key, &STATEMENT_DOMAIN, &(challenge, bound)) }
    }

    pub fn verify(&self, committee: &Committee, challenge: &Hash) -> Result<(), VerifyError> {
        committee.verify_value(self.verifier, &STATEMENT_DOMAIN, &(challenge, self.bound), &self.signature)
    }
}

/// The statements of a quorum of `epoch`, in ascending order of verifier, about the challenge of `nonces`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FreshnessProof {
    pub epoch: u64,
    #[borsh(deserialize_with = "crate::bounded::read_list::<MAX_NONCES, _>")]
    pub nonces: Vec<[u8; 16]>,
    pub statements: Vec<CommitStatement>,
}

impl FreshnessProof {
    pub fn compute_challenge(nonces: &[[u8; 16]]) -> Hash {
        CHALLENGE_DOMAIN.hash_value(nonces)
    }

    /// Returns a bound that covers every block of `committee`'s epoch that was final before the caller drew `nonce`.
    /// That covers the whole log only if a final block that reaches it leaves `committee` in office.
    pub fn verify(&self, committee: &Committee, nonce: &[u8; 16]) -> Result<FreshBound, VerifyError> {
        if self.epoch != committee.epoch {
            return Err(VerifyError::WrongEpoch { expected: committee.epoch, actual: self.epoch });
        }
        if !self.nonces.contains(nonce) {
            return Err(VerifyError::InvalidSignature);
        }
        committee.check_quorum(self.statements.iter().map(|statement| statement.verifier))?;
        let (challenge, mut batch) = (Self::compute_challenge(&self.nonces), SignatureBatch::default());
        for &CommitStatement { verifier, bound, signature } in &self.statements {
            let digest = committee.compute_value_digest(&STATEMENT_DOMAIN, &(challenge, bound));
            batch.add_decompressed(committee.get_node_key(verifier), digest, signature);
        }
        batch.verify().map(|()| self.compute_bound(committee))
    }

    /// Verifies nothing.
    pub fn compute_bound(&self, committee: &Committee) -> FreshBound {
        // The previous committee signed the boundary, so a quorum of this one may report less.
        let base = FreshBound::new(0, committee.get_base_header());
        self.statements.iter().fold(base, |highest, CommitStatement { bound, .. }| FreshBound {
            height: highest.height.max(bound.height),
            timestamp_us: highest.timestamp_us.max(bound.timestamp_us),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestCluster;

    #[test]
    fn proof_needs_a_quorum_that_signed_the_nonce_and_its_heights() {
        let cluster = TestCluster::new(&[1, 1, 1, 3, 4], 1, 1);
        let (committee, nonces) = (cluster.genesis.get_first_committee(), vec![[1; 16], [2; 16]]);
        let challenge = FreshnessProof::compute_challenge(&nonces);
        let build_proof = |verifiers: &[NodeIndex]| {
            let sign = |&verifier: &NodeIndex| {
                let key = &cluster.node_keys[usize::from(verifier)];
                CommitStatement::sign(
                    committee,
                    verifier,
                    key,
                    &challenge,
                    FreshBound { height: 10 - u64::from(verifier), timestamp_us: u64::MAX },
                )
            };
            FreshnessProof {
                epoch: 0,
                nonces: nonces.clone(),
                statements: verifiers.iter().map(sign).collect(),
            }
        };
        assert_eq!(
            build_proof(&[3, 4]).verify(committee, &[2; 16]),
            Ok(FreshBound { height: 7, timestamp_us: u64::MAX })
        );
        assert!(build_proof(&[3, 4]).verify(committee, &[3; 16]).is_err());
        for verifiers in [&[0, 1, 2, 3][..], &[4, 4], &[4, 5]] {
            assert!(build_proof(verifiers).verify(committee, &[2; 16]).is_err(), "{verifiers:?}");
        }
        let (mut lowered, mut replayed) = (build_proof(&[3, 4]), build_proof(&[3, 4]));
        lowered.statements[0].bound.height = 1;
        replayed.nonces.push([3; 16]);
        assert!(
            lowered.verify(committee, &[2; 16]).is_err() && replayed.verify(committee, &[3; 16]).is_err()
        );
    }
}
