//! Timeouts and the certificate that ends a view.

use attestlog_types::{
    Certificate, Committee, Domain, Hash, NodeIndex, Signature, SignatureBatch, SigningKey, VerifyError, Vote,
};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::Proposal;
use crate::rules::{BlockId, Rank, ViewBlock};

pub(crate) fn get_view_block(vote: &Vote) -> ViewBlock<Hash> {
    ViewBlock { view: vote.view, block: BlockId { height: vote.height, hash: vote.block_hash } }
}

pub(crate) fn get_lock_rank(lock: Option<&Certificate>) -> Rank {
    lock.map_or_else(Rank::default, |lock| get_view_block(&lock.vote).get_rank())
}

/// A verifier's signature over a view that it leaves and the rank of its lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeoutSignature {
    pub verifier: NodeIndex,
    pub lock_rank: Rank,
    pub signature: Signature,
}

impl TimeoutSignature {
    const DOMAIN: Domain = Domain::new("attestlog/1/timeout");

    pub fn sign(
        committee: &Committee,
        verifier: NodeIndex,
        key: &SigningKey,
        view: u64,
        lock_rank: Rank,
    ) -> Self {
        Self { verifier, lock_rank, signature: committee.sign_value(key, &Self::DOMAIN, &(view, lock_rank)) }
    }

    /// `self.verifier` must name a node.
    pub(crate) fn add_to_batch(&self, committee: &Committee, view: u64, batch: &mut SignatureBatch) {
        let digest = committee.compute_value_digest(&Self::DOMAIN, &(view, self.lock_rank));
        batch.add_decompressed(committee.get_node_key(self.verifier), digest, self.signature);
    }
}

/// Timeouts of one view, in ascending order of verifier.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeoutSet {
    pub view: u64,
    pub signatures: Vec<TimeoutSignature>,
}

impl TimeoutSet {
    /// Checks every signature, and returns the stake of the signers.
    pub fn verify(&self, committee: &Committee) -> Result<u64, VerifyError> {
        committee.check_view(self.view)?;
        if !self.signatures.is_sorted_by(|first, second| first.verifier < second.verifier) {
            return Err(VerifyError::UnorderedSigners);
        }
        let mut batch = SignatureBatch::default();
        for signature in &self.signatures {
            if !committee.is_verifier(signature.verifier) {
                return Err(VerifyError::NotVerifier(signature.verifier));
            }
            signature.add_to_batch(committee, self.view, &mut batch);
        }
        batch.verify()?;
        Ok(self.signatures.iter().map(|signature| committee.get_stake(signature.verifier)).sum())
    }
}

/// A quorum of timeouts, which opens view `timeouts.view + 1`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HandoverCertificate {
    pub timeouts: TimeoutSet,
    /// The next view's base: a certificate of either phase that ranks at least as high as every lock that
    /// the timeouts name. `None` stands for the base of the first view.
    pub lock: Option<Certificate>,
}

impl HandoverCertificate {
    /// Checks everything but the signatures of `lock`, which the caller may have verified already.
    pub fn has_valid_timeouts(&self, committee: &Committee) -> bool {
        let lock_rank = self.get_base(committee).get_rank();
        let is_in_epoch = |view| committee.check_view(view).is_ok();
        self.lock.as_ref().is_none_or(|lock| lock.incarnation == committee.get_incarnation())
            && is_in_epoch(lock_rank.view)
            && is_in_epoch(self.get_next_view())
            && lock_rank.view <= self.timeouts.view
            && self.timeouts.signatures.iter().all(|signature| signature.lock_rank <= lock_rank)
            && self.timeouts.verify(committee).is_ok_and(|stake| committee.is_quorum(stake))
    }

    pub fn get_next_view(&self) -> u64 {
        self.timeouts.view.saturating_add(1)
    }

    pub(crate) fn get_base(&self, committee: &Committee) -> ViewBlock<Hash> {
        let get_default = || ViewBlock { view: committee.get_base_view(), block: get_first_base(committee) };
        self.lock.as_ref().map_or_else(get_default, |lock| get_view_block(&lock.vote))
    }
}

/// Returns the base of the first view: the last block that a recovery in this epoch keeps, or the epoch's base.
pub(crate) fn get_first_base(committee: &Committee) -> BlockId<Hash> {
    let header = committee.get_base_header();
    match committee.find_recovery() {
        Some(recovery) => BlockId { height: recovery.get_last_height(), hash: recovery.compute_last_hash() },
        None => BlockId { height: header.height, hash: header.compute_hash() },
    }
}

/// A node's highest certificates.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificates {
    pub handover: Option<HandoverCertificate>,
    /// The highest-ranking certificate of either phase.
    pub lock: Option<Certificate>,
    pub finality: Option<Certificate>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timeout {
    pub view: u64,
    pub signature: TimeoutSignature,
    /// Proves `signature.lock_rank`. The first copy omits a lock that `Message::EndTerm` carried.
    pub lock: Option<Certificate>,
    /// The certificate that opened `view`. Omitted when `lock` is of `view`.
    pub handover: Option<HandoverCertificate>,
    pub report: TipReport,
}

/// What a verifier tells the next sequencer about the unfinalized blocks. It is not signed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TipReport {
    /// The chain tips that the verifier attested, in any view.
    pub tips: Vec<Proposal>,
    /// The blocks that the verifier's execution did not reproduce.
    pub failed_hashes: Vec<Hash>,
    /// The verifier's cluster time.
    pub time_us: u64,
}

impl TipReport {
    pub(crate) fn count_longest_list(&self) -> usize {
        self.tips.len().max(self.failed_hashes.len())
    }
}
