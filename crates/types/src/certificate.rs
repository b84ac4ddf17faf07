//! Votes, stake-weighted certificates and proofs of finality.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bls::{self, CompressedSignature};
use crate::genesis::MAX_NODES;
use crate::{
    Domain, Genesis, Hash, Header, NodeIndex, SignatureBatch, SigningKey, VerifyError, VoteSignature,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    /// The first round. A quorum makes a lock certificate.
    Attest,
    /// The second round. A quorum makes a finality certificate.
    Commit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub phase: Phase,
    pub view: u64,
    pub height: u64,
    pub block_hash: Hash,
}

impl Vote {
    pub fn compute_digest(&self, genesis: &Genesis) -> Hash {
        genesis.compute_value_digest(&Domain::VOTE, self)
    }

    pub fn sign(&self, genesis: &Genesis, key: &SigningKey) -> VoteSignature {
        bls::sign_digest(key, &self.compute_digest(genesis))
    }

    pub fn verify(
        &self,
        genesis: &Genesis,
        verifier: NodeIndex,
        signature: &VoteSignature,
    ) -> Result<(), VerifyError> {
        let keys = [genesis.get_vote_key(verifier)?];
        bls::verify_aggregate(&keys, &self.compute_digest(genesis), &bls::aggregate_signatures(&[*signature]))
    }
}

/// The aggregate signature of a quorum over one vote. Decoding does not verify it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub vote: Vote,
    /// Bit `i % 8` of byte `i / 8` is set if verifier `i` signed. The last byte is not zero.
    signer_bitmap: Vec<u8>,
    aggregate: CompressedSignature,
}

impl Certificate {
    pub fn new(vote: Vote, signatures: impl IntoIterator<Item = (NodeIndex, VoteSignature)>) -> Self {
        let (signers, signatures): (Vec<_>, Vec<_>) = signatures.into_iter().unzip();
        let mut signer_bitmap = vec![0; signers.iter().max().map_or(0, |last| usize::from(last / 8) + 1)];
        for signer in signers {
            signer_bitmap[usize::from(signer / 8)] |= 1 << (signer % 8);
        }
        Self { vote, signer_bitmap, aggregate: bls::aggregate_signatures(&signatures) }
    }

    pub fn iter_signers(&self) -> impl Iterator<Item = NodeIndex> + '_ {
        let bit_count = (8 * self.signer_bitmap.len()).min(MAX_NODES) as NodeIndex;
        (0..bit_count).filter(|signer| self.signer_bitmap[usize::from(signer / 8)] & (1 << (signer % 8)) != 0)
    }

    /// Checks that verifiers with more than two thirds of the stake signed, and the aggregate signature.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        if self.signer_bitmap.len() > MAX_NODES / 8 || self.signer_bitmap.last() == Some(&0) {
            return Err(VerifyError::InvalidSignature);
        }
        genesis.check_quorum(self.iter_signers())?;
        let keys: Result<Vec<_>, _> =
            self.iter_signers().map(|signer| genesis.get_vote_key(signer)).collect();
        bls::verify_aggregate(&keys?, &self.vote.compute_digest(genesis), &self.aggregate)
    }

    /// Verifies at once, because an aggregate cannot join an Ed25519 batch.
    pub fn add_to_batch(&self, genesis: &Genesis, _: &mut SignatureBatch) -> Result<(), VerifyError> {
        self.verify(genesis)
    }

    /// Checks, without the signatures, that this is a finality certificate for `header`.
    pub fn check_finalizes(&self, header: &Header) -> Result<(), VerifyError> {
        if self.vote.phase != Phase::Commit {
            return Err(VerifyError::NotFinal);
        }
        if self.vote.height != header.height || self.vote.block_hash != header.compute_hash() {
            return Err(VerifyError::WrongBlock { height: header.height });
        }
        Ok(())
    }
}

/// Proves that `header` is final: by its own certificate, or by a descendant's and the linking headers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalityProof {
    pub header: Header,
    /// Consecutive headers above `header`, ending with the certified one. Empty if `header` is certified.
    pub descendants: Vec<Header>,
    /// `None` only for the genesis header.
    pub certificate: Option<Certificate>,
}

impl FinalityProof {
    pub fn new_genesis(genesis: &Genesis) -> Self {
        Self { header: *genesis.get_header(), descendants: Vec::new(), certificate: None }
    }

    pub fn get_certified_header(&self) -> &Header {
        self.descendants.last().unwrap_or(&self.header)
    }

    pub fn verify(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        self.check_links(genesis)?;
        self.certificate.as_ref().map_or(Ok(()), |certificate| certificate.verify(genesis))
    }

    /// Checks everything but `Certificate::verify`, for callers that cache verified certificates.
    pub fn check_links(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        let expected = genesis.get_cluster_id();
        if self.header.cluster_id != expected {
            return Err(VerifyError::WrongCluster { expected, actual: self.header.cluster_id });
        }
        let mut parent = &self.header;
        for header in &self.descendants {
            header.check_parent(parent, &parent.compute_hash())?;
            parent = header;
        }
        match &self.certificate {
            Some(certificate) => certificate.check_finalizes(parent),
            None if parent == genesis.get_header() => Ok(()),
            None => Err(VerifyError::WrongBlock { height: parent.height }),
        }
    }
}
