//! Receipts and balance proofs as their holders store them, with or without a renewal.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::epoch::EpochChain;
use crate::renewal::{Renewal, RenewedHeader};
use crate::state::BalanceProof;
use crate::{FinalityProof, RangeReceipt, VerifyError};

/// Data with a Merkle proof against one final header.
pub trait InclusionProof: BorshSerialize + BorshDeserialize {
    fn get_finality(&self) -> &FinalityProof;
    fn set_finality(&mut self, finality: FinalityProof);
    /// Checks the data against the header, but not the header's finality.
    fn check_data(&self) -> Result<(), VerifyError>;
}

impl InclusionProof for FinalityProof {
    fn get_finality(&self) -> &FinalityProof {
        self
    }

    fn set_finality(&mut self, finality: FinalityProof) {
        *self = finality;
    }

    fn check_data(&self) -> Result<(), VerifyError> {
        Ok(())
    }
}

impl InclusionProof for RangeReceipt {
    fn get_finality(&self) -> &FinalityProof {
        &self.finality
    }

    fn set_finality(&mut self, finality: FinalityProof) {
        self.finality = finality;
    }

    fn check_data(&self) -> Result<(), VerifyError> {
        self.check_inclusion()
    }
}

impl InclusionProof for BalanceProof {
    fn get_finality(&self) -> &FinalityProof {
        &self.finality
    }

    fn set_finality(&mut self, finality: FinalityProof) {
        self.finality = finality;
    }

    fn check_data(&self) -> Result<(), VerifyError> {
        self.check_inclusion().map(drop)
    }
}

/// Its encoding is that of `proof`, followed by that of the renewal if there is one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredProof<T> {
    pub proof: T,
    /// Replaces the certificate and the descendants of the finality proof.
    pub renewal: Option<Renewal>,
}

impl From<RenewedHeader> for StoredProof<FinalityProof> {
    fn from(RenewedHeader { header, renewal }: RenewedHeader) -> Self {
        let proof = FinalityProof { header, descendants: Vec::new(), certificate: None };
        Self { proof, renewal: Some(renewal) }
    }
}

impl<T: InclusionProof> StoredProof<T> {
    pub fn without_renewal(proof: T) -> Self {
        Self { proof, renewal: None }
    }

    pub fn decode(mut bytes: &[u8]) -> std::io::Result<Self> {
        let proof = T::deserialize(&mut bytes)?;
        let FinalityProof { descendants, certificate, .. } = proof.get_finality();
        if bytes.is_empty() || certificate.is_some() || !descendants.is_empty() {
            return borsh::from_slice(bytes).map(|()| Self::without_renewal(proof));
        }
        Ok(Self { proof, renewal: Some(borsh::from_slice(bytes)?) })
    }

    pub fn encode(&self) -> Vec<u8> {
        let encoded = match &self.renewal {
            Some(renewal) => borsh::to_vec(&(&self.proof, renewal)),
            None => borsh::to_vec(&self.proof),
        };
        encoded.expect("a vector accepts every write")
    }

    pub fn get_height(&self) -> u64 {
        self.proof.get_finality().header.height
    }

    /// Trusts no retired key. The error [is unconfirmed](VerifyError::is_unconfirmed) only if all else holds.
    pub fn verify(&self, epochs: &EpochChain) -> Result<&T, VerifyError> {
        self.proof.check_data()?;
        let finality = self.proof.get_finality();
        if let Some(renewal) = &self.renewal {
            renewal.verify_header(epochs, &finality.header)?;
        } else {
            epochs.verify_stored_finality(finality)?;
        }
        Ok(&self.proof)
    }

    /// Returns whether the proof is unconfirmed, and fails if it is invalid.
    pub fn needs_renewal(&self, epochs: &EpochChain) -> Result<bool, VerifyError> {
        match self.verify(epochs) {
            Err(error) if error.is_unconfirmed() => Ok(true),
            result => result.map(|_| false),
        }
    }

    /// `finality` is a verified proof of the log's header at this proof's height. Fails if this proof has another.
    pub fn replace_finality(mut self, finality: StoredProof<FinalityProof>) -> Result<Self, VerifyError> {
        if finality.proof.header != self.proof.get_finality().header {
            return Err(VerifyError::NotInLog { height: self.get_height() });
        }
        self.proof.set_finality(finality.proof);
        Ok(Self { renewal: finality.renewal, ..self })
    }
}
