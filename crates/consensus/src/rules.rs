//! The signing rules: the only code that decides whether a verifier may sign.
//!
//! The module has no cryptography, I/O or time, and is generic over the hash type, so a model
//! checker can enumerate its states. The caller has two obligations:
//!
//! - It passes only verified certificates to the `observe_*` methods.
//! - It syncs the [`VoteRecord`], the lock, the epoch's proof and the signed blocks before a signature leaves
//!   (A5, C3).
//!
//! A view names its epoch, so ranks, the fence and the vote record all order by `(epoch, view)`.

mod incarnation;

use attestlog_types::{VIEWS_PER_EPOCH, get_view_epoch};
use borsh::{BorshDeserialize, BorshSerialize};

pub use self::incarnation::{ApprovalRefusal, IncarnationRecord};

/// The order of locks and votes: by `view`, then by `height`. The default value ranks genesis.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Rank {
    pub view: u64,
    pub height: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct BlockId<H> {
    pub height: u64,
    pub hash: H,
}

/// A block together with the view in which it was attested or locked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ViewBlock<H> {
    pub view: u64,
    pub block: BlockId<H>,
}

impl<H> ViewBlock<H> {
    pub fn get_rank(&self) -> Rank {
        Rank { view: self.view, height: self.block.height }
    }
}

/// The fields of a header that concern epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockEpoch {
    pub epoch: u64,
    /// The block is the last of its epoch, so its children are of the next one.
    pub is_boundary: bool,
}

/// What the rules need to know about the verifier's blocks.
pub trait Chain<H> {
    fn get_final_block(&self) -> BlockId<H>;
    /// Whether `block` is known to equal or descend from `ancestor`.
    fn is_descendant(&self, block: BlockId<H>, ancestor: BlockId<H>) -> bool;
    /// Whether this node's own execution reproduced `block` and its ancestors (A4, C2).
    fn is_reproduced(&self, block: BlockId<H>) -> bool;

    /// Returns `None` if the block's header is unknown.
    fn find_epoch(&self, block: BlockId<H>) -> Option<BlockEpoch>;
}

/// The durable high-water marks of a verifier's own signatures.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct VoteRecord<H> {
    pub last_attested: Option<ViewBlock<H>>,
    pub last_committed: Rank,
    pub timeout_view: u64,
    /// The verifier lost its vote record and has not rejoined.
    pub is_amnesiac: bool,
    /// Views up to this one can contain signatures that the marks above do not cover.
    pub forgotten_view: u64,
}

impl<H> Default for VoteRecord<H> {
    fn default() -> Self {
        Self {
            last_attested: None,
            last_committed: Rank::default(),
            timeout_view: 0,
            is_amnesiac: false,
            forgotten_view: 0,
        }
    }
}

/// A signature of this verifier that was found in a certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OwnSignature {
    Attest(Rank),
    Commit(Rank),
    Timeout { view: u64 },
}

/// The rule that forbids a signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Refusal {
    /// A1, C1: the vote is not for the current view.
    WrongView,
    /// A1, C1: the verifier has timed out of the view.
    TimedOut,
    /// The restart handshake is incomplete, or the view is at or below the restart fence.
    Fenced,
    /// A2: the block does not descend from the view's base.
    OutsideBase,
    /// A3: the block does not descend from the last attested block or from the final block.
    Conflicting,
    /// A4, C2: local execution has not reproduced the block.
    NotReproduced,
    /// E1: the block is not of the view's epoch.
    WrongEpoch,
    /// An amnesiac cannot report a trustworthy lock.
    Amnesiac,
}

/// A safety rule that the `fault-injection` feature can disable, to show that a check detects its absence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Rule {
    A2,
    A3,
    A4,
    C1,
    C3,
    SyncBeforeVote,
    RestartFence,
    E1,
    /// Only a model can disable it, because `EpochChain` verifies the certificate.
    E2,
    E3,
    /// A lock on a boundary neither ends amnesia nor lets a handshake count in the next epoch.
    BoundaryAmnesia,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SigningRules<H> {
    view: u64,
    /// The base that the handover certificate of `view - 1` names.
    handover_base: BlockId<H>,
    /// The highest certificate observed. A finality certificate proves a lock of the same rank.
    lock: ViewBlock<H>,
    record: VoteRecord<H>,
    /// The highest view in which voting is forbidden, or `None` during the restart handshake.
    fence: Option<u64>,
    /// The locked block when the handshake completed, until the epoch of that handshake ends.
    handshake_block: Option<BlockId<H>>,
    #[cfg(feature = "fault-injection")]
    disabled_rule: Option<Rule>,
}

impl<H: Copy + Eq> SigningRules<H> {
    /// Starts in view 1. The caller then observes its stored certificates and runs the handshake.
    pub fn new(genesis_hash: H, record: VoteRecord<H>) -> Self {
        let genesis = BlockId { height: 0, hash: genesis_hash };
        Self {
            view: 1,
            handover_base: genesis,
            lock: ViewBlock { view: 0, block: genesis },
            record,
            fence: None,
            handshake_block: None,
            #[cfg(feature = "fault-injection")]
            disabled_rule: None,
        }
    }

    pub fn get_view(&self) -> u64 {
        self.view
    }

    pub fn get_epoch(&self) -> u64 {
        get_view_epoch(self.view)
    }

    pub fn get_lock(&self) -> ViewBlock<H> {
        self.lock
    }

    pub fn get_record(&self) -> &VoteRecord<H> {
        &self.record
    }

    pub fn get_fence(&self) -> Option<u64> {
        self.fence
    }

    /// The lower bound of A2: the highest lock of this view, or else the handover certificate's lock.
    pub fn get_base(&self) -> BlockId<H> {
        if self.lock.view == self.view { self.lock.block } else { self.handover_base }
    }

    pub fn is_fenced(&self) -> bool {
        self.fence.is_none_or(|fence| self.view <= fence)
    }

    pub fn has_timed_out(&self) -> bool {
        self.record.timeout_view >= self.view
    }

    /// Applies `HandoverCertificate(ended_view)`, whose lock is `base`. One view can have several such
    /// certificates with different bases. Each is a valid lower bound, and the latest one applies.
    pub fn observe_handover(&mut self, ended_view: u64, base: ViewBlock<H>) {
        self.observe_lock(base);
        let next_view = ended_view.saturating_add(1);
        if next_view >= self.view && get_view_epoch(next_view) == self.get_epoch() {
            self.view = next_view;
            self.handover_base = base.block;
        }
    }

    /// Applies a lock or finality certificate, unless it is of a later epoch. The lock never decreases (C3).
    pub fn observe_lock(&mut self, lock: ViewBlock<H>) {
        if lock.get_rank() > self.lock.get_rank() && get_view_epoch(lock.view) <= self.get_epoch() {
            self.lock = lock;
            self.view = self.view.max(lock.view);
        }
    }

    /// Applies the finality certificate of the current epoch's boundary, which alone opens the next epoch (E2).
    /// The rules start anew in its first view, with the boundary as their genesis (E3). Every mark in the vote
    /// record is then below every view.
    pub fn observe_boundary(&mut self, finality: ViewBlock<H>) {
        if get_view_epoch(finality.view) != self.get_epoch() {
            return;
        }
        let continued_view = if self.is_enforced(Rule::E3) { 0 } else { finality.view % VIEWS_PER_EPOCH };
        let base_view = (self.get_epoch() + 1) * VIEWS_PER_EPOCH + continued_view;
        (self.view, self.handover_base) = (base_view + 1, finality.block);
        self.lock = ViewBlock { view: base_view, block: finality.block };
        if self.is_handshake_at(finality.block) {
            self.fence = None;
        } else if self.fence.is_some() {
            // The boundary was not final when this process started, so no earlier one has signed in the new epoch.
            self.record.is_amnesiac = false;
        }
        self.handshake_block = None;
    }

    /// Applies the recovery that started this incarnation in the current epoch, before any certificate of that
    /// incarnation. The rules start anew in the epoch's first view, with the last block that it keeps as their genesis.
    pub fn observe_recovery(&mut self, block: BlockId<H>) {
        let base_view = self.get_epoch() * VIEWS_PER_EPOCH;
        (self.view, self.handover_base) = (base_view + 1, block);
        self.lock = ViewBlock { view: base_view, block };
    }

    /// Whether the handshake found a lock on `block`. If that is a boundary, the next epoch may have begun before
    /// this process started, and needs a handshake of its own.
    pub fn is_handshake_at(&self, block: BlockId<H>) -> bool {
        self.handshake_block == Some(block) && self.is_enforced(Rule::BoundaryAmnesia)
    }

    /// Ends amnesia if the lock is from after the forgotten views, and so at least as high as every forgotten lock.
    /// A boundary can be locked again after the next epoch has begun, so its lock proves nothing.
    pub fn end_amnesia(&mut self, chain: &impl Chain<H>) {
        let is_inside_epoch = |it: BlockEpoch| !it.is_boundary || !self.is_enforced(Rule::BoundaryAmnesia);
        if self.record.is_amnesiac
            && self.fence.is_some()
            && self.lock.view > self.record.forgotten_view
            && chain.find_epoch(self.lock.block).is_some_and(is_inside_epoch)
        {
            self.record.is_amnesiac = false;
        }
    }

    /// Sets the restart fence. The caller has observed the certificates of the handshake replies of a quorum of
    /// the current epoch, so the current view is `W`. A node without stake in the epoch has signed nothing in it.
    pub fn complete_handshake(&mut self, has_stake: bool) {
        if !self.is_enforced(Rule::RestartFence) {
            self.record.is_amnesiac = false;
            self.fence = Some(0);
            return;
        }
        if self.record.is_amnesiac {
            // Entering view v needs a quorum in v - 1, so no forgotten signature is above W + 1.
            let view =
                if has_stake { self.view.saturating_add(1) } else { self.get_epoch() * VIEWS_PER_EPOCH };
            self.record.forgotten_view = self.record.forgotten_view.max(view);
        }
        self.fence = Some(self.view.max(self.record.forgotten_view));
        self.handshake_block = Some(self.lock.block);
    }

    /// Whether `signature` is above the vote record, which proves that the disk is out of date.
    pub fn is_unrecorded(&self, signature: OwnSignature) -> bool {
        let record = &self.record;
        let (view, is_above_record) = match signature {
            OwnSignature::Attest(rank) => {
                (rank.view, record.last_attested.is_none_or(|last| rank > last.get_rank()))
            }
            OwnSignature::Commit(rank) => (rank.view, rank > record.last_committed),
            OwnSignature::Timeout { view } => (view, view > record.timeout_view),
        };
        let is_already_handled = record.is_amnesiac && self.fence.is_none();
        is_above_record
            && view > record.forgotten_view
            && !is_already_handled
            && self.is_enforced(Rule::RestartFence)
    }

    /// Forbids every signature until another handshake, with a new nonce, has completed.
    pub fn declare_amnesia(&mut self) {
        self.record.is_amnesiac = true;
        (self.fence, self.handshake_block) = (None, None);
    }

    /// Permits and records `Attest(view, block)`. Repeating the last attestation is permitted.
    pub fn record_attest(&mut self, vote: ViewBlock<H>, chain: &impl Chain<H>) -> Result<(), Refusal> {
        self.check_view(vote.view)?;
        if self.has_timed_out() {
            return Err(Refusal::TimedOut);
        }
        if self.is_enforced(Rule::A2) && !chain.is_descendant(vote.block, self.get_base()) {
            return Err(Refusal::OutsideBase);
        }
        if self.is_enforced(Rule::A3) && !self.extends_own_chain(vote, chain) {
            return Err(Refusal::Conflicting);
        }
        if !chain.is_reproduced(vote.block) {
            return Err(Refusal::NotReproduced);
        }
        let block_epoch = chain.find_epoch(vote.block).map(|it| it.epoch);
        if self.is_enforced(Rule::E1) && block_epoch != Some(self.get_epoch()) {
            return Err(Refusal::WrongEpoch);
        }
        if self.record.last_attested.is_none_or(|last| vote.get_rank() >= last.get_rank()) {
            self.record.last_attested = Some(vote);
        }
        Ok(())
    }

    /// Permits and records `Commit` for the verified lock certificate `lock`.
    pub fn record_commit(&mut self, lock: ViewBlock<H>, chain: &impl Chain<H>) -> Result<(), Refusal> {
        self.observe_lock(lock);
        self.check_view(lock.view)?;
        if self.is_enforced(Rule::C1) && self.has_timed_out() {
            return Err(Refusal::TimedOut);
        }
        if !chain.is_reproduced(lock.block) {
            return Err(Refusal::NotReproduced);
        }
        self.record.last_committed = self.record.last_committed.max(lock.get_rank());
        Ok(())
    }

    /// Permits and records `Timeout` for the current view, and returns the rank of the lock that it names.
    /// The fence does not apply, so that a quorum of restarted verifiers can leave view `W`.
    pub fn record_timeout(&mut self) -> Result<Rank, Refusal> {
        if self.fence.is_none() {
            return Err(Refusal::Fenced);
        }
        if self.record.is_amnesiac {
            return Err(Refusal::Amnesiac);
        }
        self.record.timeout_view = self.record.timeout_view.max(self.view);
        Ok(if self.is_enforced(Rule::C3) { self.lock.get_rank() } else { Rank::default() })
    }

    fn check_view(&self, view: u64) -> Result<(), Refusal> {
        if view != self.view {
            Err(Refusal::WrongView)
        } else if self.is_fenced() {
            Err(Refusal::Fenced)
        } else {
            Ok(())
        }
    }

    fn extends_own_chain(&self, vote: ViewBlock<H>, chain: &impl Chain<H>) -> bool {
        let extends_last_attested = self.record.last_attested.is_none_or(|last| {
            last.view < vote.view || (last.view == vote.view && chain.is_descendant(vote.block, last.block))
        });
        extends_last_attested && chain.is_descendant(vote.block, chain.get_final_block())
    }

    #[cfg(feature = "fault-injection")]
    pub fn disable_rule(&mut self, rule: Option<Rule>) {
        self.disabled_rule = rule;
    }

    #[cfg(feature = "fault-injection")]
    pub(crate) fn is_enforced(&self, rule: Rule) -> bool {
        self.disabled_rule != Some(rule)
    }

    #[cfg(not(feature = "fault-injection"))]
    pub(crate) fn is_enforced(&self, _rule: Rule) -> bool {
        true
    }
}
