//! Disaster recoveries. Each starts an **incarnation** of the log, whose id every later signature of a node covers.
//! `docs/protocol.md` has the rules.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::genesis::MAX_NODES;
use crate::{Certificate, Committee, Domain, Hash, Header, NodeIndex, Signature, SigningKey, VerifyError};

const INCARNATION_DOMAIN: Domain = Domain::new("attestlog/4/incarnation");
const APPROVAL_DOMAIN: Domain = Domain::new("attestlog/4/recovery-approval");

/// The most blocks that a recovery keeps above its base. Consensus holds no longer chain of unfinalized blocks.
pub const MAX_LOCKED_BLOCKS: usize = 64;
/// Replies to an older freshness round prove no incarnation. No verifier is restored and votes again in this time.
pub const MAX_ROUND_US: u64 = 2_000_000;

/// The hash of the proposal that started an incarnation.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct IncarnationId(pub [u8; 32]);

impl IncarnationId {
    /// The incarnation that the genesis starts. It adds no bytes to a digest, a certificate or a checkpoint.
    pub const INITIAL: Self = Self([0; 32]);

    pub fn is_initial(&self) -> bool {
        *self == Self::INITIAL
    }
}

crate::codec::impl_hex_text!(IncarnationId, 32);

/// A random value on a verifier's disk, which each approval and each restore removes.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct DiskNonce(pub [u8; 16]);

crate::codec::impl_hex_text!(DiskNonce, 16);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryProposal {
    /// The incarnation whose log the new one continues.
    pub parent: IncarnationId,
    /// The highest block that is known to be final.
    pub base: Header,
    /// The finality certificate of `base` itself. `None` for the genesis header.
    pub certificate: Option<Certificate>,
    /// The blocks above `base` up to the highest lock, in ascending order. Clients may have receipts for them, so the
    /// new incarnation begins with the last one as its lock.
    #[borsh(deserialize_with = "crate::bounded::read_list::<MAX_LOCKED_BLOCKS, _>")]
    pub locked_hashes: Vec<Hash>,
    /// No block above those of `locked_hashes` is dated earlier, in microseconds since the Unix epoch.
    pub start_us: u64,
    /// The verifiers that may approve.
    #[borsh(deserialize_with = "crate::bounded::read_list::<MAX_NODES, _>")]
    pub disk_nonces: Vec<(NodeIndex, DiskNonce)>,
}

impl RecoveryProposal {
    pub fn compute_id(&self) -> IncarnationId {
        IncarnationId(INCARNATION_DOMAIN.hash_value(self).0)
    }

    /// Returns the epoch whose verifiers approve, and in which the new incarnation begins.
    pub fn get_epoch(&self) -> u64 {
        self.base.get_child_epoch()
    }

    /// Returns the height of the highest block that the recovery keeps.
    pub fn get_last_height(&self) -> u64 {
        self.base.height.saturating_add(self.locked_hashes.len() as u64)
    }

    /// Returns the hash of the highest block that the recovery keeps.
    pub fn compute_last_hash(&self) -> Hash {
        self.locked_hashes.last().copied().unwrap_or_else(|| self.base.compute_hash())
    }

    /// Returns the hash at `height`, if that is the height of the base or of a locked block.
    pub fn find_block_hash(&self, height: u64) -> Option<Hash> {
        match height.checked_sub(self.base.height)? {
            0 => Some(self.base.compute_hash()),
            offset => self.locked_hashes.get(usize::try_from(offset - 1).ok()?).copied(),
        }
    }

    pub fn find_disk_nonce(&self, verifier: NodeIndex) -> Option<DiskNonce> {
        self.disk_nonces.iter().find(|(node, _)| *node == verifier).map(|(_, nonce)| *nonce)
    }

    /// The block is final in the parent incarnation. So is the base, and so a lower block is its ancestor.
    fn keeps_block(&self, height: u64, block_hash: &Hash) -> bool {
        height < self.base.height || self.find_block_hash(height) == Some(*block_hash)
    }
}

/// A verifier's signature of a proposal. Only the signing rules may permit one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryApproval {
    pub verifier: NodeIndex,
    pub signature: Signature,
}

impl RecoveryApproval {
    /// `committee` is that of the proposal's epoch in its parent incarnation, and `id` is the proposal's.
    pub fn sign(committee: &Committee, verifier: NodeIndex, key: &SigningKey, id: IncarnationId) -> Self {
        Self { verifier, signature: committee.sign_value(key, &APPROVAL_DOMAIN, &id) }
    }

    pub fn verify(&self, committee: &Committee, id: IncarnationId) -> Result<(), VerifyError> {
        if !committee.is_verifier(self.verifier) {
            return Err(VerifyError::NotVerifier(self.verifier));
        }
        committee.verify_value(self.verifier, &APPROVAL_DOMAIN, &id, &self.signature)
    }
}

/// Shows that a quorum has approved `proposal`, but not that its incarnation has ever run. Decoding does not verify it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryProof {
    pub proposal: RecoveryProposal,
    /// In ascending order of verifier.
    #[borsh(deserialize_with = "crate::bounded::read_list::<MAX_NODES, _>")]
    pub signatures: Vec<(NodeIndex, Signature)>,
}

impl RecoveryProof {
    pub fn new(proposal: RecoveryProposal, approvals: impl IntoIterator<Item = RecoveryApproval>) -> Self {
        let mut signatures: Vec<_> = approvals.into_iter().map(|it| (it.verifier, it.signature)).collect();
        signatures.sort_unstable_by_key(|(verifier, _)| *verifier);
        Self { proposal, signatures }
    }

    pub(crate) fn verify_signatures(&self, committee: &Committee) -> Result<(), VerifyError> {
        committee.verify_quorum_value(&self.signatures, &APPROVAL_DOMAIN, &self.proposal.compute_id())
    }
}

/// The recoveries that lead from the genesis to one incarnation, oldest first. Cloning is cheap.
#[derive(Clone, Debug, Default)]
pub struct Lineage {
    ids: Arc<Vec<IncarnationId>>,
    proofs: Arc<Vec<Arc<RecoveryProof>>>,
}

impl Lineage {
    pub fn get_incarnation(&self) -> IncarnationId {
        self.ids.last().copied().unwrap_or_default()
    }

    pub fn get_proofs(&self) -> &[Arc<RecoveryProof>] {
        &self.proofs
    }

    /// Returns the proposal that started the current incarnation.
    pub fn find_last_proposal(&self) -> Option<&RecoveryProposal> {
        self.proofs.last().map(|proof| &proof.proposal)
    }

    /// Returns the start time of the incarnation that made the block at `height`, or 0. The block is not dated earlier.
    pub fn get_min_timestamp_us(&self, height: u64) -> u64 {
        let proof = self.proofs.iter().rfind(|proof| proof.proposal.get_last_height() < height);
        proof.map_or(0, |proof| proof.proposal.start_us)
    }

    /// Yields the current incarnation, and then its ancestors.
    pub fn iter_incarnations(&self) -> impl Iterator<Item = IncarnationId> + '_ {
        self.ids.iter().rev().copied().chain([IncarnationId::INITIAL])
    }

    /// Returns the recoveries since `incarnation`. Fails unless that is the current one or an ancestor.
    pub fn find_later_proofs(
        &self,
        incarnation: IncarnationId,
    ) -> Result<&[Arc<RecoveryProof>], VerifyError> {
        let count = self.iter_incarnations().position(|id| id == incarnation);
        let count = count.ok_or(VerifyError::UnknownIncarnation(incarnation))?;
        Ok(&self.proofs[self.proofs.len() - count..])
    }

    /// Checks that a block that became final in `incarnation` belongs to the log of the current one.
    pub fn check_survival(
        &self,
        incarnation: IncarnationId,
        height: u64,
        block_hash: &Hash,
    ) -> Result<(), VerifyError> {
        check_kept(self.find_later_proofs(incarnation)?, height, block_hash)
    }

    /// Checks that `head`, a final block in the log of `previous`, belongs to this log too.
    pub fn check_head_survival(&self, previous: &Self, head: &Header) -> Result<(), VerifyError> {
        let common_count = self.ids.iter().zip(previous.ids.iter()).take_while(|(a, b)| a == b).count();
        let (proofs, height, block_hash) = (&self.proofs[common_count..], head.height, head.compute_hash());
        // Above the base of a recovery that this lineage lacks, a height alone identifies no block.
        let is_common = previous.proofs.get(common_count).is_none_or(|it| height <= it.proposal.base.height);
        let is_named = proofs.first().is_some_and(|it| it.proposal.find_block_hash(height).is_some());
        if !(is_common || is_named) {
            return Err(VerifyError::ReplacedBlock { height });
        }
        check_kept(proofs, height, &block_hash)
    }

    pub(crate) fn push_proof(&mut self, proof: Arc<RecoveryProof>) {
        Arc::make_mut(&mut self.ids).push(proof.proposal.compute_id());
        Arc::make_mut(&mut self.proofs).push(proof);
    }

    /// Removes the recoveries of the epochs above `last_epoch`.
    pub(crate) fn truncate_epochs(&mut self, last_epoch: u64) {
        let count = self.proofs.partition_point(|proof| proof.proposal.get_epoch() <= last_epoch);
        Arc::make_mut(&mut self.ids).truncate(count);
        Arc::make_mut(&mut self.proofs).truncate(count);
    }
}

fn check_kept(proofs: &[Arc<RecoveryProof>], height: u64, block_hash: &Hash) -> Result<(), VerifyError> {
    let is_kept = proofs.iter().all(|proof| proof.proposal.keeps_block(height, block_hash));
    is_kept.then_some(()).ok_or(VerifyError::ReplacedBlock { height })
}
