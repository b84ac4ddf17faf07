//! A proposed configuration, and the signatures that authorize it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{EpochConfig, EpochError, Member};
use crate::{Domain, Hash, PublicKey, Signature, SigningKey};

const PROPOSAL_DOMAIN: Domain = Domain::new("attestlog/2/epoch-proposal");

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochProposal {
    pub cluster_id: Hash,
    /// How many changes the current epoch has cancelled, so that a cancellation voids all earlier approvals.
    pub cancel_count: u64,
    pub config: EpochConfig,
}

/// An approval if `public_key` is a current verifier's, and a proof of possession if it is new.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeySignature {
    pub public_key: PublicKey,
    pub signature: Signature,
}

/// The attachment of a `schedule_epoch` operation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedProposal {
    pub proposal: EpochProposal,
    pub signatures: Vec<KeySignature>,
}

impl EpochProposal {
    pub fn compute_digest(&self) -> Hash {
        PROPOSAL_DOMAIN.hash_value(self)
    }

    pub fn sign(&self, key: &SigningKey) -> KeySignature {
        KeySignature { public_key: key.get_public_key(), signature: key.sign_digest(&self.compute_digest()) }
    }
}

impl SignedProposal {
    /// Checks that a quorum of the stake of `current` has signed, and every new key. Other signatures are ignored.
    pub fn check_signatures(&self, current: &EpochConfig) -> Result<(), EpochError> {
        let digest = self.proposal.compute_digest();
        let find_signature = |node: &Member| {
            let signed = self.signatures.iter().find(|signed| signed.public_key == node.public_key);
            signed.map(|signed| node.public_key.verify_digest(&digest, &signed.signature))
        };
        let create_error = |message| Err(EpochError::MissingApproval(message));
        let (mut stake, mut missing_names) = (0, Vec::new());
        for verifier in current.nodes.iter().filter(|node| node.stake > 0) {
            match find_signature(verifier) {
                Some(Ok(())) => stake += u128::from(verifier.stake),
                Some(Err(_)) => {
                    return create_error(format!("{} signed another proposal than this one", verifier.name));
                }
                None => missing_names.push(verifier.name.as_str()),
            }
        }
        let total_stake = current.sum_stake();
        if 3 * stake <= 2 * total_stake {
            return create_error(format!(
                "verifiers with stake {stake} of {total_stake} approved, which is not more than two thirds; \
                 these have not: {}",
                missing_names.join(", ")
            ));
        }
        match self.proposal.config.iter_new_keys(current).find(|node| find_signature(node) != Some(Ok(()))) {
            Some(node) => create_error(format!(
                "the new key of {} has not signed this proposal, which is its proof of possession",
                node.name
            )),
            None => Ok(()),
        }
    }
}
