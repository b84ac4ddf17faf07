//! Follows the epoch proofs and recovery proofs from the genesis, and picks the committee for each signed claim.

mod recoveries;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::recoveries::ChainLink;
use super::state::compute_next_epoch_hash;
use super::{Checkpoint, EpochConfig, EpochError, Member, NODE_NAME_RULE, is_valid_node_name};
use crate::statement::Claim;
use crate::{Certificate, Committee, FinalityProof, Genesis, Hash, Header, NodeIndex, VerifyError};

const MAX_PAGE_BYTES: usize = 1 << 20;

/// Proves that the committee of `boundary.epoch` handed over to `next_config`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochProof {
    pub boundary: Header,
    /// The finality certificate of `boundary` itself.
    pub certificate: Certificate,
    pub next_config: Arc<EpochConfig>,
}

impl EpochProof {
    /// Returns whether no log can hold both the boundary and the final `header`. Heights and timestamps rise together,
    /// so this also detects a log that has resumed from a backup and is still below the boundary's height.
    pub fn contradicts_header(&self, header: &Header) -> bool {
        let is_before = |first: &Header, second: &Header| {
            first.height < second.height
                && first.timestamp_us < second.timestamp_us
                && first.get_child_epoch() <= second.epoch
        };
        !(self.boundary == *header || is_before(&self.boundary, header) || is_before(header, &self.boundary))
    }
}

/// What a signature asserts, as far as that decides whose keys may make it.
#[derive(Clone, Copy)]
pub enum SignedClaim<'a> {
    /// That the header is final: the basis of receipts, blocks and Merkle proofs.
    Header(&'a Header),
    /// A statement about the state after a block.
    State(&'a Claim),
    /// A claim that names only its epoch, such as evidence of equivocation.
    Epoch(u64),
    /// An absence, a denial or a confirmation, which names no block.
    Undated,
}

impl<'a> From<&'a Header> for SignedClaim<'a> {
    fn from(header: &'a Header) -> Self {
        Self::Header(header)
    }
}

/// The verified epochs from 0 to the latest that its owner knows, in the log of one incarnation. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct EpochChain {
    genesis: Arc<Genesis>,
    /// By epoch.
    committees: Arc<Vec<Arc<Committee>>>,
    /// By the epoch that each ends.
    proofs: Arc<Vec<Arc<EpochProof>>>,
    /// The first epoch since which the verifiers' keys and stakes are those of the latest one.
    first_current_epoch: u64,
    /// The highest required one. Nothing is final until the chain reaches it.
    checkpoint: Option<Checkpoint>,
}

impl EpochChain {
    pub fn new(genesis: Arc<Genesis>) -> Self {
        let committees = Arc::new(vec![genesis.get_first_committee().clone()]);
        Self { genesis, committees, proofs: Arc::default(), first_current_epoch: 0, checkpoint: None }
    }

    pub fn get_genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    pub fn get_latest(&self) -> &Arc<Committee> {
        self.committees.last().expect("a chain holds epoch 0")
    }

    pub fn get_committee(&self, epoch: u64) -> Option<&Arc<Committee>> {
        self.committees.get(usize::try_from(epoch).ok()?)
    }

    pub fn get_committees(&self) -> &[Arc<Committee>] {
        &self.committees
    }

    /// Returns `node` as of the last epoch that has it.
    pub fn find_member(&self, node: NodeIndex) -> Option<&Member> {
        self.committees.iter().rev().find_map(|committee| committee.find_member(node))
    }

    /// Returns the node `name` as of the last epoch that has it.
    pub fn find_member_by_name(&self, name: &str) -> Option<&Member> {
        self.committees.iter().rev().find_map(|committee| committee.get_config().find_member_by_name(name))
    }

    /// Returns the proofs that end `from_epoch` and each later epoch.
    pub fn get_proofs(&self, from_epoch: u64) -> &[Arc<EpochProof>] {
        &self.proofs[from_epoch.min(self.proofs.len() as u64) as usize..]
    }

    /// Like `get_proofs`, as many as fit into one reply and at least one.
    pub fn get_proof_page(&self, from_epoch: u64) -> Vec<Arc<EpochProof>> {
        let mut byte_count = 0;
        let has_capacity = |proof: &&Arc<EpochProof>| {
            let is_full = byte_count >= MAX_PAGE_BYTES;
            byte_count += borsh::object_length(proof).unwrap_or(MAX_PAGE_BYTES);
            !is_full
        };
        self.get_proofs(from_epoch).iter().take_while(has_capacity).cloned().collect()
    }

    /// Returns the proof that ends `epoch`.
    pub fn get_proof(&self, epoch: u64) -> Option<&Arc<EpochProof>> {
        self.get_proofs(epoch).first()
    }

    /// Returns the epoch of the block at `height`, or the latest known one.
    pub fn find_epoch(&self, height: u64) -> u64 {
        self.proofs.partition_point(|proof| proof.boundary.height < height) as u64
    }

    /// Returns the checkpoint of the latest epoch and the current incarnation.
    pub fn get_checkpoint(&self) -> Checkpoint {
        Checkpoint::from_committee(&self.committees[self.first_current_epoch as usize])
    }

    /// Returns the block that gave the verifiers of `epoch` their keys and stakes. A later boundary would exclude no
    /// further keys, and the epoch proofs that were stored with a receipt would not reach it.
    pub fn find_checkpoint(&self, epoch: u64) -> Result<Checkpoint, VerifyError> {
        let committee = self.find_committee(epoch)?;
        let earlier_committees = self.committees[..epoch as usize].iter().rev();
        let first_committee = earlier_committees.take_while(|it| it.has_same_verifiers(committee)).last();
        Ok(Checkpoint::from_committee(first_committee.unwrap_or(committee)))
    }

    /// Makes this chain refuse every history that does not contain `checkpoint`.
    pub fn require_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<(), VerifyError> {
        if self.remove_outdated_links(checkpoint) {
            self.checkpoint.take_if(|previous| previous.incarnation.is_initial());
        }
        if let Some(committee) = self.get_committee(checkpoint.epoch) {
            check_checkpoint(checkpoint, committee.get_base_header())?;
        }
        let get_rank = |checkpoint: Checkpoint| (checkpoint.epoch, !checkpoint.incarnation.is_initial());
        if self.checkpoint.is_none_or(|previous| get_rank(previous) <= get_rank(checkpoint)) {
            self.checkpoint = Some(checkpoint);
        }
        Ok(())
    }

    pub fn get_required_checkpoint(&self) -> Option<Checkpoint> {
        self.checkpoint
    }

    /// Fails while the latest epoch is below that of a required checkpoint, or the lineage lacks its incarnation.
    pub fn check_checkpoint_reached(&self) -> Result<(), VerifyError> {
        self.checkpoint.map_or(Ok(()), |checkpoint| {
            self.get_lineage().find_later_proofs(checkpoint.incarnation)?;
            self.find_committee(checkpoint.epoch).map(drop)
        })
    }

    /// Verifies `proof`, which never changes the incarnation. Returns false if the chain holds it already.
    pub fn append_proof(&mut self, proof: impl Into<Arc<EpochProof>>) -> Result<bool, VerifyError> {
        let proof = proof.into();
        let EpochProof { boundary, certificate, next_config } = &*proof;
        let (epoch, known_proof) = (boundary.epoch, self.get_proof(boundary.epoch));
        if known_proof.is_some_and(|known| known.boundary == *boundary) {
            return Ok(false);
        }
        certificate.check_survival(self.get_lineage())?;
        let committee = self.find_committee(epoch)?;
        certificate.check_finalizes(boundary)?;
        certificate.verify(committee)?;
        let base_header = committee.get_base_header();
        let previous_boundary_hash = if epoch == 0 { Hash::ZERO } else { base_header.compute_hash() };
        let next_epoch_hash = compute_next_epoch_hash(next_config, &previous_boundary_hash);
        let is_valid = boundary.next_epoch_hash == Some(next_epoch_hash)
            && boundary.height > base_header.height
            && next_config.epoch == epoch + 1
            && next_config.validate(self.genesis.get_document()).is_ok();
        if !is_valid {
            return Err(VerifyError::InvalidEpochProof { epoch });
        }
        if known_proof.is_some() {
            return Err(VerifyError::ConflictingBoundaries { epoch });
        }
        if let Some(checkpoint) = self.checkpoint.filter(|it| it.epoch == epoch + 1) {
            check_checkpoint(checkpoint, boundary)?;
        }
        let next_committee =
            Committee::new(next_config.clone(), *boundary).with_lineage(self.get_lineage().clone());
        if !next_committee.has_same_verifiers(committee) {
            self.first_current_epoch = next_committee.epoch;
        }
        Arc::make_mut(&mut self.committees).push(Arc::new(next_committee));
        Arc::make_mut(&mut self.proofs).push(proof);
        Ok(true)
    }

    /// Appends `proofs` in order. An error keeps those before the invalid one.
    pub fn append_proofs(
        &mut self,
        proofs: impl IntoIterator<Item = impl Into<Arc<EpochProof>>>,
    ) -> Result<(), VerifyError> {
        proofs.into_iter().try_for_each(|proof| self.append_proof(proof).map(drop))
    }

    /// Removes the epochs above `last_epoch`, and the recoveries in them.
    pub fn truncate_epochs(&mut self, last_epoch: u64) {
        if let Ok(checkpoint) = self.find_checkpoint(last_epoch) {
            self.first_current_epoch = checkpoint.epoch;
            Arc::make_mut(&mut self.committees).truncate(last_epoch as usize + 1);
            Arc::make_mut(&mut self.proofs).truncate(last_epoch as usize);
            let mut lineage = self.get_lineage().clone();
            lineage.truncate_epochs(last_epoch);
            self.set_lineage(&lineage);
        }
    }

    /// Checks what the ledger's state cannot show about the next epoch's `config`. Every member does so before it
    /// states its readiness. Unlike a rule of the ledger, this does not change how stored blocks replay.
    pub fn check_successor(&self, config: &EpochConfig) -> Result<(), EpochError> {
        let create_error = |message| Err(EpochError::InvalidConfig(message));
        let current = self.get_latest().get_config();
        for node @ Member { name, .. } in config.iter_new_keys(current) {
            let mut earlier_nodes = self.committees.iter().flat_map(|it| &it.get_config().nodes);
            if let Some(owner) = earlier_nodes.find(|earlier| earlier.public_key == node.public_key) {
                return create_error(format!("duplicate key: {name} has a retired key of {}", owner.name));
            }
            match self.find_member_by_name(name) {
                Some(earlier) if earlier.id != node.id => {
                    return create_error(format!("{name} is the name of a node that has left"));
                }
                None if !is_valid_node_name(name) => {
                    return create_error(format!("the name {name:?} {NODE_NAME_RULE}"));
                }
                _ => {}
            }
        }
        config.check_distinct_addresses(|node| node.addresses.as_ref())
    }

    /// Verifies `certificate` against the committee of its epoch.
    pub fn verify_certificate(&self, certificate: &Certificate) -> Result<(), VerifyError> {
        certificate.check_survival(self.get_lineage())?;
        certificate.verify(self.find_committee(certificate.vote.get_epoch())?)
    }

    /// Verifies `proof` against the committee of its epoch, **even if that epoch has ended**. This suffices for
    /// a caller that follows the hash chain up to the boundary. Others need `verify_anchored_finality`.
    pub fn verify_finality(&self, proof: &FinalityProof) -> Result<(), VerifyError> {
        proof.verify(self.select_proof_committee(proof)?)
    }

    /// The incarnation comes first, because the epochs of another one may be unknown or have other bounds.
    pub fn select_proof_committee(&self, proof: &FinalityProof) -> Result<&Arc<Committee>, VerifyError> {
        proof
            .certificate
            .iter()
            .try_for_each(|certificate| certificate.check_survival(self.get_lineage()))?;
        self.select_committee(proof.get_certified_header())
    }

    /// Like `verify_finality`, and also accepts skip links, which nodes never send to each other.
    pub fn verify_linked_finality(&self, proof: &FinalityProof) -> Result<(), VerifyError> {
        let committee = self.select_proof_committee(proof)?;
        proof.check_skip_links(committee)?;
        proof.certificate.as_ref().map_or(Ok(()), |certificate| certificate.verify(committee))
    }

    /// Like `verify_linked_finality`, and trusts no retired key. Only an otherwise valid proof is `RetiredEpoch`.
    pub fn verify_anchored_finality(&self, proof: &FinalityProof) -> Result<(), VerifyError> {
        self.verify_linked_finality(proof)?;
        self.check_certifying_keys(proof.get_certified_header())
    }

    /// Checks that `header` is of the latest epoch, is a known boundary, or is the genesis header.
    pub fn check_anchor(&self, header: &Header) -> Result<(), VerifyError> {
        let (epoch, height) = (header.epoch, header.height);
        match self.get_proof(epoch) {
            Some(proof) if proof.boundary != *header && header != self.genesis.get_header() => {
                Err(VerifyError::RetiredEpoch { epoch, height })
            }
            _ => Ok(()),
        }
    }

    /// Checks that a certificate for `header` depends on no retired key.
    pub fn check_certifying_keys(&self, header: &Header) -> Result<(), VerifyError> {
        self.check_current_keys(header.epoch).or_else(|_| self.check_anchor(header))
    }

    /// Checks that no verifier's key or stake has changed since `epoch`. An added verifier is such a change, because
    /// a quorum of `epoch` may then hold less than a third of the stake.
    pub fn check_current_keys(&self, epoch: u64) -> Result<(), VerifyError> {
        (epoch >= self.first_current_epoch).then_some(()).ok_or(VerifyError::RetiredKeys { epoch })
    }

    /// For a stored proof of `epoch`. Fails with `BeforeCheckpoint` if the epoch proofs reach `epoch` but not the
    /// checkpoint, so that they cannot show whether its keys have retired.
    pub fn check_stored_epoch(&self, epoch: u64) -> Result<(), VerifyError> {
        self.find_committee(epoch)?;
        let unreached = self.checkpoint.filter(|checkpoint| checkpoint.epoch > self.get_latest().epoch);
        unreached
            .map_or(Ok(()), |it| Err(VerifyError::BeforeCheckpoint { epoch, checkpoint_epoch: it.epoch }))
    }

    /// Like `check_stored_epoch`. Only a `proof` with a valid certificate is `BeforeCheckpoint`.
    pub fn check_stored_finality_epoch(&self, proof: &FinalityProof) -> Result<(), VerifyError> {
        self.check_stored_epoch(proof.get_certified_header().epoch).or_else(|error| {
            Self { checkpoint: None, ..self.clone() }.verify_linked_finality(proof).and(Err(error))
        })
    }

    /// Returns the committee whose signatures count for `claim`. Every check of a signed claim starts here.
    pub fn select_committee<'a>(
        &self,
        claim: impl Into<SignedClaim<'a>>,
    ) -> Result<&Arc<Committee>, VerifyError> {
        self.check_checkpoint_reached()?;
        match claim.into() {
            SignedClaim::Header(header @ &Header { epoch, height, timestamp_us, .. }) => {
                self.find_block_committee(epoch, (height, timestamp_us), |boundary| boundary == header)
            }
            SignedClaim::State(&Claim { epoch, height, timestamp_us, block_hash, .. }) => {
                let committee = self.find_block_committee(epoch, (height, timestamp_us), |boundary| {
                    (boundary.height, boundary.timestamp_us, boundary.compute_hash())
                        == (height, timestamp_us, block_hash)
                })?;
                self.check_current_keys(epoch).map(|()| committee)
            }
            // Such a claim is attributed to single keys, and asserts nothing on behalf of a quorum.
            SignedClaim::Epoch(epoch) => {
                self.checkpoint.map_or(Ok(()), |_| self.check_current_keys(epoch))?;
                self.find_committee(epoch)
            }
            SignedClaim::Undated => Ok(self.get_latest()),
        }
    }

    /// Fails unless the block follows the one that opened `epoch`, and precedes or is its boundary.
    fn find_block_committee(
        &self,
        epoch: u64,
        (height, timestamp_us): (u64, u64),
        is_block: impl Fn(&Header) -> bool,
    ) -> Result<&Arc<Committee>, VerifyError> {
        let committee = self.find_committee(epoch)?;
        let base = committee.get_base_header();
        let is_after_base = epoch == 0 || (height > base.height && timestamp_us > base.timestamp_us);
        let is_within_boundary = self.get_proof(epoch).map(|proof| &proof.boundary).is_none_or(|boundary| {
            (height < boundary.height && timestamp_us < boundary.timestamp_us) || is_block(boundary)
        });
        (is_after_base && is_within_boundary)
            .then_some(committee)
            .ok_or(VerifyError::OutsideEpoch { epoch, height })
    }

    /// Like `get_committee`, with an error that asks for the missing proofs.
    pub fn find_committee(&self, epoch: u64) -> Result<&Arc<Committee>, VerifyError> {
        self.get_committee(epoch)
            .ok_or(VerifyError::UnknownEpoch { epoch, latest_epoch: self.get_latest().epoch })
    }
}

fn check_checkpoint(expected: Checkpoint, base_header: &Header) -> Result<(), VerifyError> {
    let is_match =
        Checkpoint { incarnation: expected.incarnation, ..Checkpoint::from_base_header(base_header) }
            == expected;
    is_match.then_some(()).ok_or(VerifyError::WrongCheckpoint(expected))
}
