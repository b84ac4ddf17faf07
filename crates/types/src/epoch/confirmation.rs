//! Evidence that an epoch has not ended. Without it, a server that withholds later epoch proofs would need only a
//! third of one past epoch's keys to forge an absence or a denial.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Committee, Domain, NodeIndex, Signature, SigningKey, VerifyError};

const DOMAIN: Domain = Domain::new("attestlog/2/epoch-confirmation");

/// A verifier's statement that it knew no later epoch when it received a caller's nonce. It counts only together
/// with those of a quorum.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochConfirmation {
    pub verifier: NodeIndex,
    pub signature: Signature,
}

impl EpochConfirmation {
    pub fn sign(committee: &Committee, verifier: NodeIndex, key: &SigningKey, nonce: &[u8; 16]) -> Self {
        Self { verifier, signature: committee.sign_value(key, &DOMAIN, nonce) }
    }

    pub fn verify(&self, committee: &Committee, nonce: &[u8; 16]) -> Result<(), VerifyError> {
        if !committee.is_verifier(self.verifier) {
            return Err(VerifyError::NotVerifier(self.verifier));
        }
        committee.verify_value(self.verifier, &DOMAIN, nonce, &self.signature)
    }
}
