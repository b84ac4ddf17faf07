//! Renewals: the signatures of a current quorum on a header that retired keys certified. `docs/stored-proofs.md`
//! specifies them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::epoch::{EpochChain, HeaderPath};
use crate::genesis::MAX_NODES;
use crate::{Committee, Domain, Header, NodeIndex, Signature, SigningKey, VerifyError};

const DOMAIN: Domain = Domain::new("attestlog/2/renewal");

/// Says that a header is final. Decoding does not verify it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Renewal {
    /// That of the signers.
    pub epoch: u64,
    /// In ascending order of verifier.
    #[borsh(deserialize_with = "crate::bounded::read_list::<MAX_NODES, _>")]
    pub signatures: Vec<(NodeIndex, Signature)>,
}

impl Renewal {
    pub fn sign_header(committee: &Committee, key: &SigningKey, header: &Header) -> Signature {
        committee.sign_value(key, &DOMAIN, &header.compute_hash())
    }

    pub fn verify_signature(
        committee: &Committee,
        signer: NodeIndex,
        header: &Header,
        signature: &Signature,
    ) -> Result<(), VerifyError> {
        committee.verify_value(signer, &DOMAIN, &header.compute_hash(), signature)
    }

    /// Checks that a quorum with the latest keys and stakes has signed `header`.
    pub fn verify_header(&self, epochs: &EpochChain, header: &Header) -> Result<(), VerifyError> {
        let committee = epochs.find_committee(self.epoch)?;
        committee.verify_quorum_value(&self.signatures, &DOMAIN, &header.compute_hash())?;
        epochs.check_stored_epoch(self.epoch)?;
        epochs.select_committee(header)?;
        epochs.check_current_keys(self.epoch)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RenewedHeader {
    pub header: Header,
    pub renewal: Renewal,
}

/// Proves a header to a verifier that has pruned it, without any retired key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AncestorProof {
    pub path: HeaderPath,
    /// Of the last header of `path`. `None` if that is a boundary.
    pub renewal: Option<Renewal>,
}

impl AncestorProof {
    /// Returns the first header of `path`, which is final.
    pub fn verify_ancestor(&self, epochs: &EpochChain) -> Result<Header, VerifyError> {
        let last = self.path.get_last_header();
        match &self.renewal {
            Some(renewal) => renewal.verify_header(epochs, last)?,
            None if epochs.get_proof(last.epoch).is_some_and(|proof| proof.boundary == *last) => {}
            None => return Err(VerifyError::NotBoundary { height: last.height }),
        }
        self.path.check_links().map(|()| self.path.header)
    }
}
