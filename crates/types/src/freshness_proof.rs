//! A signed freshness round, for a caller that reaches the verifiers only through a server that it does not trust.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Committee, Domain, Hash, NodeIndex, Signature, SignatureBatch, SigningKey, VerifyError};

const CHALLENGE_DOMAIN: Domain = Domain::new("attestlog/3/freshness-challenge");
const STATEMENT_DOMAIN: Domain = Domain::new("attestlog/3/commit-statement");

/// The most callers that share one round.
pub const MAX_NONCES: usize = 256;

/// A verifier's commit height after it received a challenge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitStatement {
    pub verifier: NodeIndex,
    pub height: u64,
    pub signature: Signature,
}

impl CommitStatement {
    pub fn sign(
        committee: &Committee,
        verifier: NodeIndex,
        key: &SigningKey,
        challenge: &Hash,
        height: u64,
    ) -> Self {
        Self {
            verifier,
            height,
            signature: committee.sign_value(key, &STATEMENT_DOMAIN, &(challenge, height)),
        }
    }

    pub fn verify(&self, committee: &Committee, challenge: &Hash) -> Result<(), VerifyError> {
        committee.verify_value(self.verifier, &STATEMENT_DOMAIN, &(challenge, self.height), &self.signature)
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
    /// In an earlier epoch, a node may run a release that has no such statements.
    pub fn is_supported(committee: &Committee) -> bool {
        committee.get_config().protocol_version >= crate::protocol_version::SIGNED_FRESHNESS_VERSION
    }

    pub fn compute_challenge(nonces: &[[u8; 16]]) -> Hash {
        CHALLENGE_DOMAIN.hash_value(nonces)
    }

    /// Returns a height that covers every block of `committee`'s epoch that was final before the caller drew `nonce`.
    /// That covers the whole log only if a final block at or above that height leaves `committee` in office.
    pub fn verify(&self, committee: &Committee, nonce: &[u8; 16]) -> Result<u64, VerifyError> {
        if self.epoch != committee.epoch {
            return Err(VerifyError::WrongEpoch { expected: committee.epoch, actual: self.epoch });
        }
        if !self.nonces.contains(nonce) {
            return Err(VerifyError::InvalidSignature);
        }
        committee.check_quorum(self.statements.iter().map(|statement| statement.verifier))?;
        let (challenge, mut batch) = (Self::compute_challenge(&self.nonces), SignatureBatch::default());
        // The previous committee signed the boundary, so a quorum of this one may report less.
        let mut fresh_height = committee.get_base_header().height;
        for &CommitStatement { verifier, height, signature } in &self.statements {
            let digest = committee.compute_value_digest(&STATEMENT_DOMAIN, &(challenge, height));
            batch.add_decompressed(committee.get_node_key(verifier), digest, signature);
            fresh_height = fresh_height.max(height);
        }
        batch.verify().map(|()| fresh_height)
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
                CommitStatement::sign(committee, verifier, key, &challenge, 10 - u64::from(verifier))
            };
            FreshnessProof {
                epoch: 0,
                nonces: nonces.clone(),
                statements: verifiers.iter().map(sign).collect(),
            }
        };
        assert_eq!(build_proof(&[3, 4]).verify(committee, &[2; 16]), Ok(7));
        assert!(build_proof(&[3, 4]).verify(committee, &[3; 16]).is_err());
        for verifiers in [&[0, 1, 2, 3][..], &[4, 4], &[4, 5]] {
            assert!(build_proof(verifiers).verify(committee, &[2; 16]).is_err(), "{verifiers:?}");
        }
        let (mut lowered, mut replayed) = (build_proof(&[3, 4]), build_proof(&[3, 4]));
        lowered.statements[0].height = 1;
        replayed.nonces.push([3; 16]);
        assert!(
            lowered.verify(committee, &[2; 16]).is_err() && replayed.verify(committee, &[3; 16]).is_err()
        );
    }
}
