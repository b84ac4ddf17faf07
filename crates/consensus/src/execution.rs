//! The contract between the core and the executor.

use std::ops::RangeInclusive;
use std::sync::Arc;

use attestlog_types::{Block, Envelope, Hash, Header};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

/// Bounds the signature verification that one block can require of a verifier, to about 40 ms of CPU with AVX2.
pub const MAX_BLOCK_ENVELOPES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BuildParent {
    Block(Hash),
    /// The block of the last `Build`, which is unanswered. If that build fails, so does this one.
    PreviousBuild,
}

/// `Execute` and `Build` first roll the executor back to the named parent, and on success leave it at the
/// new block. The parent is the final block or a block of an earlier request, which may have failed.
#[derive(Clone, Debug)]
pub enum ExecutionRequest {
    /// Answered by `ExecutionResult::Executed`. After a mismatch on the tuned path, the executor retries on
    /// the plain path, and keeps using that path if it matches.
    Execute {
        block: Arc<Block>,
        check_signatures: bool,
        /// Makes a block invalid if no honest builder would cut it. Never set for a locked block.
        check_admission: bool,
    },
    /// Builds a block from the streams, empty if need be. Answered by `ExecutionResult::Built`.
    Build {
        parent: BuildParent,
        timestamp_us: u64,
        /// The first envelope is taken even if it alone exceeds this.
        max_operations: usize,
        /// `Envelope::compute_hash` of the envelopes to leave out. Usually empty.
        quarantined_envelopes: Vec<Hash>,
        /// Envelopes that verifiers are timing, which go before the streams'. They fit into one block.
        required_envelopes: Vec<Envelope>,
        /// Set once the plain path has contradicted a block that this node built.
        use_plain_path: bool,
    },
    /// Executes `block` on the plain path over the state of its parent, which may be final, and changes
    /// nothing. Answered by `ExecutionResult::Traced`.
    Trace { block: Arc<Block> },
    /// Reads an unfinalized block of an earlier `Action::Persist`. Answered by `ExecutionResult::Loaded`.
    Load { height: u64, block_hash: Hash },
    /// Checks an envelope against the executor's latest block, at its time clamped to `timestamps_us`.
    /// Answered by `ExecutionResult::Checked`.
    CheckEnvelope { envelope: Envelope, timestamps_us: RangeInclusive<u64> },
    /// Answered by `ExecutionResult::FoundOverdue`.
    FindOverdueEnvelope(OverdueSearch),
}

/// Has the executor refuse the envelopes of this sequencer's stream that no leader will take, and return one that has
/// waited too long. Times are monotonic.
#[derive(Clone, Debug)]
pub struct OverdueSearch {
    pub now_us: u64,
    /// As in `ExecutionRequest::CheckEnvelope`.
    pub timestamps_us: RangeInclusive<u64>,
    /// An envelope may wait for both of these together.
    pub timeout_us: u64,
    pub block_interval_us: u64,
    /// `CoreConfig::starvation_us`. A lag is reported by then, because a short id window may end soon after.
    pub starvation_us: u64,
    /// The leader is not to blame for the wait before this time.
    pub view_start_us: u64,
    pub sequencer_count: usize,
    pub quarantined_envelopes: Vec<Hash>,
}

#[derive(Clone, Debug)]
pub struct OverdueEnvelope {
    pub envelope: Envelope,
    /// The leader has cut a block that should have held the envelope.
    pub blames_leader: bool,
}

#[derive(Clone, Debug)]
pub enum ExecutionResult {
    Executed(ExecutionOutcome),
    /// `None` if the parent is unavailable or the build failed.
    Built(Option<Arc<Block>>),
    /// `None` if the parent's state is unavailable or the block is invalid.
    Traced(Option<ExecutionTrace>),
    /// `None` if the block is unreadable or not written yet.
    Loaded(Option<Arc<Block>>),
    Checked(Envelope, EnvelopeState),
    FoundOverdue(Option<OverdueEnvelope>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EnvelopeState {
    /// An honest sequencer would put it into its next block.
    Admissible,
    /// It has no new id, and one of its ids is in a block that is not final.
    Unfinalized,
    Inadmissible,
}

#[derive(Clone, Debug)]
pub enum ExecutionOutcome {
    Matched,
    /// The tuned path differed from the header, and the plain path matched it.
    MatchedOnPlainPath {
        tuned_trace: ExecutionTrace,
        plain_trace: ExecutionTrace,
    },
    /// Both paths differed from the header. Holds the plain path's trace.
    Mismatched(ExecutionTrace),
    /// The header does not follow from its parent, an envelope's signer or signature is invalid, or
    /// the admission check failed.
    Invalid {
        reason: String,
    },
    /// The parent is not on the executor's chain, because an earlier request failed.
    ParentUnavailable,
}

/// The header fields that execution determines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ExecutionRoots {
    pub entries_root: Hash,
    pub delta_hash: Hash,
    pub state_root: Hash,
}

impl From<&Header> for ExecutionRoots {
    fn from(header: &Header) -> Self {
        Self {
            entries_root: header.entries_root,
            delta_hash: header.delta_hash,
            state_root: header.state_root,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExecutionTrace {
    pub roots: ExecutionRoots,
    /// For each entry, a digest of its result and of the account records that it left.
    pub entry_digests: Vec<u64>,
}

impl ExecutionTrace {
    /// Returns the index of the first entry whose digest in `other` is different or missing.
    pub fn find_first_difference(&self, other: &Self) -> Option<usize> {
        let is_different =
            |index: &usize| other.entry_digests.get(*index) != Some(&self.entry_digests[*index]);
        (0..self.entry_digests.len()).find(is_different)
    }
}
