//! The ledger's errors.

use attestlog_types::{DecodeError, Hash, ResultCode, SignerIndex, VerifyError};

use crate::MAX_ACCOUNTS;

/// Why a block was not applied. The state of its parent is unchanged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExecutionError {
    #[error("block {hash} is not on this ledger's chain at or above its final height {final_height}")]
    UnknownParent { hash: Hash, final_height: u64 },
    #[error("the block at height {height} follows a block that failed or was rolled back")]
    Discarded { height: u64 },
    #[error(transparent)]
    InvalidHeader(#[from] VerifyError),
    #[error(transparent)]
    InvalidBody(#[from] DecodeError),
    #[error("envelope {envelope_index} names signer {signer}, which is unknown or revoked")]
    InactiveSigner { envelope_index: usize, signer: SignerIndex },
    #[error("envelope {envelope_index} has an invalid signature for signer {signer}")]
    InvalidSignature { envelope_index: usize, signer: SignerIndex },
    #[error(
        "entry {entry_index} at height {height} has result {}, but execution gives {}",
        .declared.get_name(),
        .computed.get_name()
    )]
    ResultMismatch { height: u64, entry_index: usize, declared: ResultCode, computed: ResultCode },
    #[error("the effect of entry {entry_index} at height {height} differs from that of execution")]
    EffectMismatch { height: u64, entry_index: u32 },
    #[error("the {declared_count} expiries at height {height} are not the {computed_count} that are due")]
    ExpiryMismatch { height: u64, declared_count: usize, computed_count: usize },
    #[error("{field} at height {height} is {declared}, but execution gives {computed}")]
    HashMismatch { height: u64, field: &'static str, declared: Hash, computed: Hash },
    #[error(transparent)]
    Unreadable(#[from] ReadError),
}

impl ExecutionError {
    /// Returns whether the block is well formed, but this ledger's execution differs from its header.
    pub fn is_divergence(&self) -> bool {
        matches!(
            self,
            Self::ResultMismatch { .. }
                | Self::EffectMismatch { .. }
                | Self::ExpiryMismatch { .. }
                | Self::HashMismatch { .. }
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("the state at height {height} is not retained")]
    HeightNotRetained { height: u64 },
    #[error("height {height} is above the final height {final_height}")]
    NotFinal { height: u64, final_height: u64 },
    #[error("the state at height {height} was replayed, and its root has not been verified")]
    Unverified { height: u64 },
    #[error("the state at height {height} has no chunk {chunk_index}")]
    UnknownChunk { height: u64, chunk_index: u32 },
    /// The node must stop answering and repair its state.
    #[error("the state at height {height} does not match its hashes, at or after slot {slot} of the {part}")]
    DamagedState { height: u64, part: &'static str, slot: u64 },
}

/// Memory or a stored run that does not match its checksum, or cannot be read. It becomes `ReadError::DamagedState`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ChecksumError;

impl ChecksumError {
    #[inline(always)]
    pub fn require(is_intact: bool) -> Result<(), Self> {
        if is_intact { Ok(()) } else { Err(Self) }
    }
}

/// Why a state could not be built.
#[derive(Debug, thiserror::Error)]
pub enum StateError {
    #[error(
        "out of memory or address space ({0}). The ledger reserves over 128 GiB of address space, of which it uses \
         only what its state needs, so remove `ulimit -v` and `ulimit -d` (LimitAS and LimitDATA in systemd) and \
         leave vm.overcommit_memory at 0 or 1"
    )]
    Memory(#[from] std::io::Error),
    #[error(transparent)]
    Malformed(#[from] attestlog_types::DecodeError),
    #[error("{0} accounts exceed the limit of {MAX_ACCOUNTS}")]
    TooManyAccounts(u64),
    #[error("the accounts do not number {expected}, the genesis account_count")]
    WrongAccountCount { expected: u64 },
    #[error("account {id} is invalid: {reason}")]
    InvalidAccount { id: u64, reason: &'static str },
    #[error("account {id} occurs more than once")]
    DuplicateAccount { id: u64 },
    #[error(
        "a manifest with {account_count} accounts, {chunk_count} chunks and {signer_count} signers is malformed"
    )]
    InvalidManifest { account_count: u64, chunk_count: usize, signer_count: usize },
    #[error("chunk {index} does not match the manifest")]
    InvalidChunk { index: u32 },
    #[error("{count} chunks are missing, from chunk {first_index}")]
    MissingChunks { count: usize, first_index: u32 },
    #[error("the state has root {computed}, but the header at height {height} has state_root {declared}")]
    RootMismatch { height: u64, declared: Hash, computed: Hash },
    #[error(transparent)]
    InvalidHeader(#[from] VerifyError),
}
