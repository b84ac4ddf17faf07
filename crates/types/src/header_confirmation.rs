//! Evidence that a block of an ended epoch is final, where no link to its boundary exists.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Committee, Domain, Header, NodeIndex, Signature, SigningKey, VerifyError};

const DOMAIN: Domain = Domain::new("attestlog/2/header-confirmation");

/// A current verifier's statement that its log holds a header. It counts only together with those of a blocking set.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeaderConfirmation {
    pub verifier: NodeIndex,
    pub signature: Signature,
}

impl HeaderConfirmation {
    pub fn sign(committee: &Committee, verifier: NodeIndex, key: &SigningKey, header: &Header) -> Self {
        Self { verifier, signature: committee.sign_value(key, &DOMAIN, &header.compute_hash()) }
    }

    pub fn verify(&self, committee: &Committee, header: &Header) -> Result<(), VerifyError> {
        if !committee.is_verifier(self.verifier) {
            return Err(VerifyError::NotVerifier(self.verifier));
        }
        committee.verify_value(self.verifier, &DOMAIN, &header.compute_hash(), &self.signature)
    }
}
