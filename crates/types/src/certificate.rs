//! Votes, stake-weighted certificates and proofs of finality.

use std::io::{Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::genesis::MAX_NODES;
use crate::recovery::Lineage;
use crate::{
    Committee, DecodeError, Domain, Genesis, Hash, Header, IncarnationId, NodeIndex, Signature,
    SignatureBatch, SigningKey, VerifyError, get_view_epoch,
};

/// In the first byte of a certificate, beside the phase: the id of an incarnation follows the signatures.
const HAS_INCARNATION: u8 = 0x80;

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
    pub fn get_epoch(&self) -> u64 {
        get_view_epoch(self.view)
    }

    pub fn compute_digest(&self, committee: &Committee) -> Hash {
        committee.compute_value_digest(&Domain::VOTE, self)
    }

    pub fn sign(&self, committee: &Committee, key: &SigningKey) -> Signature {
        key.sign_digest(&self.compute_digest(committee))
    }
}

/// Signatures of a quorum over one vote. Decoding does not verify it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    pub vote: Vote,
    /// The incarnation in which the verifiers signed.
    pub incarnation: IncarnationId,
    /// In ascending order of verifier.
    signatures: Vec<(NodeIndex, Signature)>,
}

impl Certificate {
    /// For signatures of the initial incarnation.
    pub fn new(vote: Vote, signatures: impl IntoIterator<Item = (NodeIndex, Signature)>) -> Self {
        let mut signatures: Vec<_> = signatures.into_iter().collect();
        signatures.sort_unstable_by_key(|(verifier, _)| *verifier);
        Self { vote, incarnation: IncarnationId::INITIAL, signatures }
    }

    /// For signatures of the incarnation of `committee`.
    pub fn from_committee(
        committee: &Committee,
        vote: Vote,
        signatures: impl IntoIterator<Item = (NodeIndex, Signature)>,
    ) -> Self {
        Self { incarnation: committee.get_incarnation(), ..Self::new(vote, signatures) }
    }

    pub fn iter_signers(&self) -> impl Iterator<Item = NodeIndex> + '_ {
        self.signatures.iter().map(|(verifier, _)| *verifier)
    }

    pub fn get_signatures(&self) -> &[(NodeIndex, Signature)] {
        &self.signatures
    }

    /// Checks that distinct verifiers with more than two thirds of the stake signed, and every signature.
    /// Of an earlier incarnation, only the finality certificate of a surviving block is valid.
    pub fn verify(&self, committee: &Committee) -> Result<(), VerifyError> {
        let mut batch = SignatureBatch::default();
        self.add_to_batch(committee, &mut batch)?;
        batch.verify()
    }

    /// Checks the signers and leaves the signatures to `batch`.
    pub fn add_to_batch(&self, committee: &Committee, batch: &mut SignatureBatch) -> Result<(), VerifyError> {
        self.check_survival(committee.get_lineage())?;
        self.add_signatures(committee, batch)
    }

    /// Like `add_to_batch`, whether or not the block survives.
    pub(crate) fn add_signatures(
        &self,
        committee: &Committee,
        batch: &mut SignatureBatch,
    ) -> Result<(), VerifyError> {
        committee.check_view(self.vote.view)?;
        committee.check_quorum(self.iter_signers())?;
        let digest = committee.compute_value_digest_in(self.incarnation, &Domain::VOTE, &self.vote);
        for (verifier, signature) in &self.signatures {
            batch.add_decompressed(committee.get_node_key(*verifier), digest, *signature);
        }
        Ok(())
    }

    /// Checks, without the signatures, that this certificate counts in the log of `lineage`.
    pub fn check_survival(&self, lineage: &Lineage) -> Result<(), VerifyError> {
        lineage.check_survival(self.incarnation, self.vote.height, &self.vote.block_hash)?;
        let is_counted = self.vote.phase == Phase::Commit || self.incarnation == lineage.get_incarnation();
        is_counted.then_some(()).ok_or(VerifyError::EndedIncarnation(self.incarnation))
    }

    /// Checks, without the signatures, that this is a finality certificate for `header`.
    pub fn check_finalizes(&self, header: &Header) -> Result<(), VerifyError> {
        if self.vote.phase != Phase::Commit {
            return Err(VerifyError::NotFinal);
        }
        let Vote { height, block_hash, .. } = self.vote;
        if (self.vote.get_epoch(), height, block_hash) != (header.epoch, header.height, header.compute_hash())
        {
            return Err(VerifyError::WrongBlock { height: header.height });
        }
        Ok(())
    }
}

impl BorshSerialize for Certificate {
    fn serialize<W: Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let Vote { phase, view, height, block_hash } = self.vote;
        let incarnation = Some(self.incarnation).filter(|id| !id.is_initial());
        let tag = phase as u8 | incarnation.map_or(0, |_| HAS_INCARNATION);
        (tag, view, height, block_hash, &self.signatures).serialize(writer)?;
        incarnation.map_or(Ok(()), |id| id.serialize(writer))
    }
}

impl BorshDeserialize for Certificate {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        let tag = u8::deserialize_reader(reader)?;
        let phase = borsh::from_slice(&[tag & !HAS_INCARNATION])?;
        let (view, height, block_hash) = BorshDeserialize::deserialize_reader(reader)?;
        let signatures = crate::bounded::read_list::<MAX_NODES, _>(reader)?;
        let incarnation =
            (tag & HAS_INCARNATION != 0).then(|| IncarnationId::deserialize_reader(reader)).transpose()?;
        if incarnation.is_some_and(|id| id.is_initial()) {
            return Err(DecodeError::new("the certificate encodes the initial incarnation").into());
        }
        let vote = Vote { phase, view, height, block_hash };
        Ok(Self { vote, incarnation: incarnation.unwrap_or_default(), signatures })
    }
}

/// Proves that `header` is final: by its own certificate, or by a descendant's and the linking headers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalityProof {
    pub header: Header,
    /// Consecutive headers above `header`, ending with the certified one. Empty if `header` is certified.
    /// A client's link to a boundary may skip heights.
    pub descendants: Vec<Header>,
    /// `None` only for the genesis header.
    pub certificate: Option<Certificate>,
}

impl FinalityProof {
    pub fn new_genesis(genesis: &Genesis) -> Self {
        Self::new_omitted(*genesis.get_header())
    }

    /// Stands in a reply for the proof of a `header` that the caller has verified. It proves nothing.
    pub fn new_omitted(header: Header) -> Self {
        Self { header, descendants: Vec::new(), certificate: None }
    }

    pub fn get_certified_header(&self) -> &Header {
        self.descendants.last().unwrap_or(&self.header)
    }

    pub fn verify(&self, committee: &Committee) -> Result<(), VerifyError> {
        self.check_links(committee)?;
        self.certificate.as_ref().map_or(Ok(()), |certificate| certificate.verify(committee))
    }

    /// Checks everything but `Certificate::verify`, for callers that cache verified certificates.
    pub fn check_links(&self, committee: &Committee) -> Result<(), VerifyError> {
        self.check_chain(committee, false)
    }

    /// Like `check_links`, and a descendant may also name the header before it by its `skip_hash`.
    pub fn check_skip_links(&self, committee: &Committee) -> Result<(), VerifyError> {
        self.check_chain(committee, true)
    }

    fn check_chain(&self, committee: &Committee, may_skip: bool) -> Result<(), VerifyError> {
        let expected = committee.get_cluster_id();
        if self.header.cluster_id != expected {
            return Err(VerifyError::WrongCluster { expected, actual: self.header.cluster_id });
        }
        let mut parent = &self.header;
        for header in &self.descendants {
            let parent_hash = parent.compute_hash();
            if !(may_skip && header.skip_hash == Some(parent_hash)) {
                header.check_parent(parent, &parent_hash)?;
            }
            parent = header;
        }
        match &self.certificate {
            Some(certificate) => certificate.check_finalizes(parent),
            None if parent.height == 0 && parent == committee.get_base_header() => Ok(()),
            None => Err(VerifyError::WrongBlock { height: parent.height }),
        }
    }
}
