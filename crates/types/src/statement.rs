//! Statements about the state at a final block. Unlike a Merkle proof, a statement discloses no other record, and
//! can say that its subject does not exist. `docs/statements.md` specifies them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::epoch::{EpochChain, SignedClaim};
use crate::{
    AccountState, BatchRecord, Committee, Domain, Hash, Hold, KeyHash, NodeIndex, Signature, SigningKey,
    TransferId, VerifyError,
};

const DOMAIN: Domain = Domain::new("attestlog/2/statement");
/// 256 KiB.
pub const MAX_FACT_BATCH_RECORDS: usize = 4096;

/// What a caller asks about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    Account(u64),
    Hold(TransferId),
    BatchRecords { first_index: u64 },
    Key(KeyHash),
}

/// The answer for the `Subject` variant of the same name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fact {
    /// `state` is `None` if the account does not exist.
    Account { id: u64, state: Option<AccountState> },
    /// `hold` is `None` unless the hold is open.
    Hold { id: TransferId, hold: Option<Hold> },
    /// `MAX_FACT_BATCH_RECORDS` records, or all from `first_index` on.
    BatchRecords { first_index: u64, records: Vec<BatchRecord> },
    /// `position` is that of the group that has bound the idempotency key, or `None` while the key is free.
    Key { key: KeyHash, position: Option<u64> },
}

impl Fact {
    pub fn get_subject(&self) -> Subject {
        match *self {
            Self::Account { id, .. } => Subject::Account(id),
            Self::Hold { id, .. } => Subject::Hold(id),
            Self::BatchRecords { first_index, .. } => Subject::BatchRecords { first_index },
            Self::Key { key, .. } => Subject::Key(key),
        }
    }
}

/// Says that a block is final, and that `fact` holds in the state after it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    pub epoch: u64,
    pub height: u64,
    pub block_hash: Hash,
    pub timestamp_us: u64,
    pub fact: Fact,
}

impl Claim {
    pub fn sign(&self, committee: &Committee, key: &SigningKey) -> Signature {
        committee.sign_value(key, &DOMAIN, self)
    }

    pub fn verify_signature(
        &self,
        committee: &Committee,
        signer: NodeIndex,
        signature: &Signature,
    ) -> Result<(), VerifyError> {
        committee.verify_value(signer, &DOMAIN, self, signature)
    }
}

/// A claim with the signatures of a quorum of its epoch. Decoding does not verify it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    pub claim: Claim,
    /// In ascending order of verifier.
    pub signatures: Vec<(NodeIndex, Signature)>,
}

impl Statement {
    pub fn verify(&self, committee: &Committee) -> Result<&Claim, VerifyError> {
        if self.claim.epoch != committee.epoch {
            return Err(VerifyError::WrongEpoch { expected: committee.epoch, actual: self.claim.epoch });
        }
        // A statement does not name its incarnation. Any of the lineage may have signed it.
        let (lineage, Claim { height, block_hash, .. }) = (committee.get_lineage(), &self.claim);
        for incarnation in lineage.iter_incarnations() {
            let digest = committee.compute_value_digest_in(incarnation, &DOMAIN, &self.claim);
            match committee.verify_quorum_digest(&self.signatures, digest) {
                Ok(()) => {
                    return lineage.check_survival(incarnation, *height, block_hash).map(|()| &self.claim);
                }
                Err(VerifyError::InvalidSignature) => {}
                Err(error) => return Err(error),
            }
        }
        Err(VerifyError::InvalidSignature)
    }

    /// Like [`Self::verify`], under the committee of its epoch, whose keys must not have retired.
    pub fn verify_in_chain(&self, epochs: &EpochChain) -> Result<(), VerifyError> {
        self.verify(epochs.find_committee(self.claim.epoch)?)?;
        epochs.check_stored_epoch(self.claim.epoch)?;
        epochs.select_committee(SignedClaim::State(&self.claim)).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestCluster;

    #[test]
    fn statement_needs_a_quorum_over_its_exact_claim() {
        let cluster = TestCluster::new(&[1; 4], 1, 2);
        let committee = cluster.genesis.get_first_committee();
        let fact = Fact::Account { id: 7, state: None };
        let claim = Claim { epoch: 0, height: 9, block_hash: Hash([1; 32]), timestamp_us: 5, fact };
        let create_statement = |signers: &[NodeIndex]| {
            let sign =
                |node: &NodeIndex| (*node, claim.sign(committee, &cluster.node_keys[usize::from(*node)]));
            Statement { claim: claim.clone(), signatures: signers.iter().map(sign).collect() }
        };
        assert_eq!(create_statement(&[0, 1, 3]).verify(committee), Ok(&claim));
        for signers in [&[0, 1][..], &[0, 1, 1], &[0, 1, 4]] {
            assert!(create_statement(signers).verify(committee).is_err(), "{signers:?}");
        }
        let bytes = borsh::to_vec(&create_statement(&[0, 1, 3])).unwrap();
        for index in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[index] ^= 1;
            let decoded = borsh::from_slice::<Statement>(&altered);
            assert!(!decoded.is_ok_and(|statement| statement.verify(committee).is_ok()), "byte {index}");
        }
        let other_cluster = TestCluster::new(&[1; 4], 1, 3);
        assert!(create_statement(&[0, 1, 3]).verify(other_cluster.genesis.get_first_committee()).is_err());
    }
}
