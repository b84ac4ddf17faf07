//! Evidence that an account does not exist. The state tree is in slot order, so no Merkle proof can show that.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Committee, Domain, NodeIndex, Signature, SigningKey, VerifyError};

const DOMAIN: Domain = Domain::new("attestlog/2/account-denial");

/// What a caller asks verifiers to sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DenialRequest {
    pub account: u64,
    /// Random, so that a server cannot replay denials from before the account was opened.
    pub nonce: [u8; 16],
}

/// One verifier's statement that an account did not exist at the final `height`. It counts only together with
/// those of a blocking set.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountDenial {
    pub verifier: NodeIndex,
    pub height: u64,
    pub signature: Signature,
}

impl AccountDenial {
    pub fn sign(
        committee: &Committee,
        verifier: NodeIndex,
        key: &SigningKey,
        request: &DenialRequest,
        height: u64,
    ) -> Self {
        Self { verifier, height, signature: committee.sign_value(key, &DOMAIN, &(request, height)) }
    }

    pub fn verify(&self, committee: &Committee, request: &DenialRequest) -> Result<(), VerifyError> {
        if !committee.is_verifier(self.verifier) {
            return Err(VerifyError::NotVerifier(self.verifier));
        }
        committee.verify_value(self.verifier, &DOMAIN, &(request, self.height), &self.signature)
    }
}
