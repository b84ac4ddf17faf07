//! The recoveries among the links of an [`EpochChain`], and the checks before a process changes its incarnation.

use std::io::{Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Checkpoint, EpochChain, EpochProof, MAX_PAGE_BYTES};
use crate::recovery::{IncarnationId, Lineage, MAX_LOCKED_BLOCKS, RecoveryProof, RecoveryProposal};
use crate::{Certificate, FinalityProof, Header, SignatureBatch, VerifyError};

/// No header has this format, so no epoch proof begins with it.
const RECOVERY_TAG: u8 = 0xff;

/// One step from the genesis to the latest epoch and incarnation. An epoch proof encodes as it does alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChainLink {
    Epoch(Arc<EpochProof>),
    Recovery(Arc<RecoveryProof>),
}

impl From<Arc<EpochProof>> for ChainLink {
    fn from(proof: Arc<EpochProof>) -> Self {
        Self::Epoch(proof)
    }
}

impl From<Arc<RecoveryProof>> for ChainLink {
    fn from(proof: Arc<RecoveryProof>) -> Self {
        Self::Recovery(proof)
    }
}

impl BorshSerialize for ChainLink {
    fn serialize<W: Write>(&self, writer: &mut W) -> std::io::Result<()> {
        match self {
            Self::Epoch(proof) => proof.serialize(writer),
            Self::Recovery(proof) => (RECOVERY_TAG, proof).serialize(writer),
        }
    }
}

impl BorshDeserialize for ChainLink {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            RECOVERY_TAG => Arc::deserialize_reader(reader).map(Self::Recovery),
            version => Arc::deserialize_reader(&mut [version].as_slice().chain(reader)).map(Self::Epoch),
        }
    }
}

impl EpochChain {
    pub fn get_lineage(&self) -> &Lineage {
        self.get_latest().get_lineage()
    }

    pub fn get_incarnation(&self) -> IncarnationId {
        self.get_latest().get_incarnation()
    }

    pub fn get_recoveries(&self) -> &[Arc<RecoveryProof>] {
        self.get_lineage().get_proofs()
    }

    /// Returns in order the recoveries in `from_epoch`, the proof that ends it, and all later links.
    pub fn get_links(&self, from_epoch: u64) -> Vec<ChainLink> {
        self.iter_links(from_epoch).collect()
    }

    /// Like `get_links`, as many as fit into one reply. A page that is not the last ends at least one epoch.
    pub fn get_link_page(&self, from_epoch: u64) -> Vec<ChainLink> {
        let (mut byte_count, mut is_full) = (0, false);
        let has_capacity = |link: &ChainLink| {
            let has_capacity = !is_full;
            byte_count += borsh::object_length(link).unwrap_or(MAX_PAGE_BYTES);
            is_full = byte_count >= MAX_PAGE_BYTES && matches!(link, ChainLink::Epoch(_));
            has_capacity
        };
        self.iter_links(from_epoch).take_while(has_capacity).collect()
    }

    fn iter_links(&self, from_epoch: u64) -> impl Iterator<Item = ChainLink> + '_ {
        (from_epoch..=self.get_latest().epoch).flat_map(move |epoch| {
            let recoveries = self.get_recoveries().iter().filter(move |it| it.proposal.get_epoch() == epoch);
            recoveries
                .cloned()
                .map(ChainLink::from)
                .chain(self.get_proof(epoch).cloned().map(ChainLink::from))
        })
    }

    /// Verifies `link`. Returns false if the chain holds it already.
    ///
    /// A recovery proof does not show that its incarnation runs, so `link` must be from the owner's own storage,
    /// or this chain must be a [candidate](Self::create_candidate).
    pub fn append_link(&mut self, link: impl Into<ChainLink>) -> Result<bool, VerifyError> {
        let proof = match link.into() {
            ChainLink::Epoch(proof) => return self.append_proof(proof),
            ChainLink::Recovery(proof) => proof,
        };
        if self.get_lineage().find_later_proofs(proof.proposal.compute_id()).is_ok() {
            return Ok(false);
        }
        self.check_proposal(&proof.proposal)?;
        proof.verify_signatures(self.get_latest())?;
        let mut lineage = self.get_lineage().clone();
        lineage.push_proof(proof);
        self.set_lineage(&lineage);
        Ok(true)
    }

    /// Calls `append_link` in order. An error keeps the links before the invalid one.
    pub fn append_links(
        &mut self,
        links: impl IntoIterator<Item = impl Into<ChainLink>>,
    ) -> Result<(), VerifyError> {
        links.into_iter().try_for_each(|link| self.append_link(link).map(drop))
    }

    /// Appends the `links` of a file or a document, which may be older or newer than this chain. Those that a known recovery
    /// has dropped are ignored. If their recovery has dropped known links, they replace this chain, unless it has retired
    /// their keys.
    pub fn merge_links(&mut self, links: Vec<ChainLink>) -> Result<(), VerifyError> {
        let mut result = match self.append_links(links.iter().cloned()) {
            Err(VerifyError::ReplacedBlock { .. } | VerifyError::EndedIncarnation(_)) => Ok(()),
            result => result,
        };
        let mut candidate = self.create_candidate();
        if result.is_err()
            && candidate.append_links(links).is_ok()
            && self.get_lineage().find_later_proofs(candidate.get_incarnation()).is_err()
        {
            result = self.check_switch(&candidate, self.genesis.get_header()).map(|()| *self = candidate);
        }
        if self.checkpoint.is_some_and(|checkpoint| self.remove_outdated_links(checkpoint)) {
            Ok(())
        } else {
            result
        }
    }

    /// Removes every link, and returns true, if they do not lead to the incarnation of `checkpoint`. Its recovery may have
    /// dropped some of them.
    pub(super) fn remove_outdated_links(&mut self, checkpoint: Checkpoint) -> bool {
        let is_outdated = self.get_lineage().find_later_proofs(checkpoint.incarnation).is_err();
        if is_outdated {
            *self = self.create_candidate();
        }
        is_outdated
    }

    /// Fails if a recovery has dropped `epoch` of `incarnation`. A later epoch may have the same number.
    pub(crate) fn check_signing_epoch(
        &self,
        incarnation: IncarnationId,
        epoch: u64,
    ) -> Result<(), VerifyError> {
        let later_proofs = self.get_lineage().find_later_proofs(incarnation)?;
        let is_kept = later_proofs.iter().all(|proof| epoch <= proof.proposal.get_epoch());
        is_kept.then_some(()).ok_or(VerifyError::RetiredKeys { epoch })
    }

    pub(super) fn set_lineage(&mut self, lineage: &Lineage) {
        let committees = self.committees.iter().map(|it| Arc::new(it.with_lineage(lineage.clone())));
        self.committees = Arc::new(committees.collect());
    }

    /// Checks that `proposal` continues this chain's incarnation and latest epoch from a final block.
    pub fn check_proposal(&self, proposal: &RecoveryProposal) -> Result<(), VerifyError> {
        let RecoveryProposal { parent, base, certificate, locked_hashes, start_us, .. } = proposal;
        let min_height = self.get_lineage().find_last_proposal().map_or(0, |previous| previous.base.height);
        let checks = [
            ("parent", *parent == self.get_incarnation()),
            ("epoch", proposal.get_epoch() == self.get_latest().epoch),
            ("base", base.height >= min_height),
            ("locked_hashes", locked_hashes.len() <= MAX_LOCKED_BLOCKS),
            ("start_us", *start_us > base.timestamp_us),
        ];
        if let Some((field, _)) = checks.into_iter().find(|(_, holds)| !holds) {
            return Err(VerifyError::InvalidRecovery { field });
        }
        let committee =
            self.find_block_committee(base.epoch, (base.height, base.timestamp_us), |it| it == base)?;
        FinalityProof { header: *base, descendants: Vec::new(), certificate: certificate.clone() }
            .verify(committee)
    }

    /// Like `verify_anchored_finality`, for a proof whose holder has stored it. Only its header must survive: a recovery
    /// may have replaced the descendant that has the certificate.
    pub fn verify_stored_finality(&self, proof: &FinalityProof) -> Result<(), VerifyError> {
        let (header, lineage) = (&proof.header, self.get_lineage());
        let is_replaced =
            |it: &&Certificate| matches!(it.check_survival(lineage), Err(VerifyError::ReplacedBlock { .. }));
        let Some(certificate) = proof.certificate.as_ref().filter(is_replaced) else {
            self.check_stored_finality_epoch(proof)?;
            return self.verify_anchored_finality(proof);
        };
        lineage.check_survival(certificate.incarnation, header.height, &header.compute_hash())?;
        let (committee, mut batch) = (self.select_committee(header)?, SignatureBatch::default());
        proof.check_skip_links(committee)?;
        certificate.add_signatures(committee, &mut batch)?;
        batch.verify()?;
        self.check_current_keys(committee.epoch)
    }

    /// Returns a chain without links that requires the same checkpoint. It takes the links of another incarnation.
    pub fn create_candidate(&self) -> Self {
        Self { checkpoint: self.checkpoint, ..Self::new(self.genesis.clone()) }
    }

    /// Checks that the owner of this chain, whose highest verified block is `head`, may replace it with `candidate`.
    /// The owner also needs a freshness round of `candidate.get_latest()`, and must never have left that incarnation.
    ///
    /// `ReplacedBlock` means that the round, if it succeeds, proves the loss of `head`. After any other error a round
    /// proves nothing.
    pub fn check_switch(&self, candidate: &Self, head: &Header) -> Result<(), VerifyError> {
        candidate.check_checkpoint_reached()?;
        if !self.get_latest().overlaps_quorums_of(candidate.get_latest()) {
            let proofs = self.proofs.iter().zip(candidate.proofs.iter());
            let last_common_epoch = proofs.take_while(|(own, other)| own.boundary == other.boundary).count();
            self.check_current_keys(last_common_epoch as u64)?;
        }
        candidate.get_lineage().check_head_survival(self.get_lineage(), head)
    }
}
