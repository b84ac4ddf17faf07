//! Renewals: the signatures of a current quorum on a header that retired keys certified. `docs/stored-proofs.md`
//! specifies them.

use std::io::{Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::epoch::{EpochChain, HeaderPath};
use crate::genesis::MAX_NODES;
use crate::{
    Committee, DecodeError, Domain, Header, IncarnationId, NodeIndex, Signature, SigningKey, VerifyError,
};

const DOMAIN: Domain = Domain::new("attestlog/2/renewal");
/// In the encoded epoch: the id of an incarnation follows the signatures.
const HAS_INCARNATION: u64 = 1 << 63;

/// Says that a header is final. Decoding does not verify it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Renewal {
    /// That of the signers.
    pub epoch: u64,
    pub incarnation: IncarnationId,
    /// In ascending order of verifier.
    pub signatures: Vec<(NodeIndex, Signature)>,
}

impl BorshSerialize for Renewal {
    fn serialize<W: Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let incarnation = Some(self.incarnation).filter(|id| !id.is_initial());
        (self.epoch | incarnation.map_or(0, |_| HAS_INCARNATION), &self.signatures).serialize(writer)?;
        incarnation.map_or(Ok(()), |id| id.serialize(writer))
    }
}

impl BorshDeserialize for Renewal {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        let tagged_epoch = u64::deserialize_reader(reader)?;
        let signatures = crate::bounded::read_list::<MAX_NODES, _>(reader)?;
        let incarnation = (tagged_epoch & HAS_INCARNATION != 0)
            .then(|| IncarnationId::deserialize_reader(reader))
            .transpose()?;
        if incarnation.is_some_and(|id| id.is_initial()) {
            return Err(DecodeError::new("the renewal encodes the initial incarnation").into());
        }
        let (epoch, incarnation) = (tagged_epoch & !HAS_INCARNATION, incarnation.unwrap_or_default());
        Ok(Self { epoch, incarnation, signatures })
    }
}

impl Renewal {
    pub fn new(committee: &Committee, signatures: Vec<(NodeIndex, Signature)>) -> Self {
        Self { epoch: committee.epoch, incarnation: committee.get_incarnation(), signatures }
    }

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

    /// Checks that a quorum with the latest keys and stakes has signed `header`, and that no later recovery has replaced it.
    pub fn verify_header(&self, epochs: &EpochChain, header: &Header) -> Result<(), VerifyError> {
        let block_hash = header.compute_hash();
        epochs.get_lineage().check_survival(self.incarnation, header.height, &block_hash)?;
        epochs.check_signing_epoch(self.incarnation, self.epoch)?;
        let committee = epochs.find_committee(self.epoch)?;
        let digest = committee.compute_value_digest_in(self.incarnation, &DOMAIN, &block_hash);
        committee.verify_quorum_digest(&self.signatures, digest)?;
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
