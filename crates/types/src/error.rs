//! Errors for untrusted input.

use crate::epoch::Checkpoint;
use crate::{Hash, IncarnationId, NodeIndex};

/// Bytes or text that are not a canonical encoding.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct DecodeError(pub String);

impl DecodeError {
    #[cold]
    pub fn new(message: impl Into<String>) -> Self {
        Self(message.into())
    }
}

impl From<DecodeError> for std::io::Error {
    fn from(error: DecodeError) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}

/// A well-formed value whose signatures or hashes do not hold.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    #[error("a signature is invalid for this cluster")]
    InvalidSignature,
    #[error("node {0} is not a verifier")]
    NotVerifier(NodeIndex),
    #[error("certificate signers are repeated or not in ascending order")]
    UnorderedSigners,
    #[error("signers hold stake {stake} of {total_stake}, which is not more than two thirds")]
    NoQuorum { stake: u64, total_stake: u64 },
    #[error("the signatures are of epoch {actual}, expected epoch {expected}")]
    WrongEpoch { expected: u64, actual: u64 },
    #[error("the epoch proofs end at epoch {latest_epoch}, and epoch {epoch} is needed")]
    UnknownEpoch { epoch: u64, latest_epoch: u64 },
    #[error("the block at height {height} lies outside the bounds of its epoch {epoch}")]
    OutsideEpoch { epoch: u64, height: u64 },
    #[error(
        "only the retired keys of epoch {epoch} certify height {height}, with no link to the epoch's boundary"
    )]
    RetiredEpoch { epoch: u64, height: u64 },
    #[error("the verifiers' keys or stakes have changed since it was signed in epoch {epoch}")]
    RetiredKeys { epoch: u64 },
    #[error(
        "it was signed in epoch {epoch}, and the epoch proofs end before the checkpoint's epoch {checkpoint_epoch}"
    )]
    BeforeCheckpoint { epoch: u64, checkpoint_epoch: u64 },
    #[error("the boundary of epoch {epoch} does not commit to the configuration in its proof")]
    InvalidEpochProof { epoch: u64 },
    #[error(
        "two different boundaries of epoch {epoch} are certified, so its keys have signed a second history"
    )]
    ConflictingBoundaries { epoch: u64 },
    #[error("the signatures are of incarnation {0}, to which the known recoveries do not lead")]
    UnknownIncarnation(IncarnationId),
    #[error("the signatures are of incarnation {0}, which a recovery has ended")]
    EndedIncarnation(IncarnationId),
    #[error("a recovery has replaced the block at height {height}")]
    ReplacedBlock { height: u64 },
    #[error("the recovery proposal does not continue this log: {field} is wrong")]
    InvalidRecovery { field: &'static str },
    #[error("the epoch proofs do not lead to the checkpoint {0}")]
    WrongCheckpoint(Checkpoint),
    #[error("the header at height {height} is not a known boundary, and has no renewal")]
    NotBoundary { height: u64 },
    #[error("the log has another block at height {height}, so the proof is forged or of another history")]
    NotInLog { height: u64 },
    #[error("a lock certificate does not prove finality")]
    NotFinal,
    #[error("header belongs to cluster {actual}, expected {expected}")]
    WrongCluster { expected: Hash, actual: Hash },
    #[error("header at height {height} does not follow from its parent: {field} is wrong")]
    BrokenChain { height: u64, field: &'static str },
    #[error("the certificate is not for the header at height {height}")]
    WrongBlock { height: u64 },
    #[error("the Merkle proof does not lead to the {root} of height {height}")]
    InvalidProof { height: u64, root: &'static str },
}

impl VerifyError {
    /// Returns whether the proof may be true, but retired keys could have forged it.
    pub fn is_unconfirmed(&self) -> bool {
        matches!(self, Self::RetiredEpoch { .. } | Self::RetiredKeys { .. } | Self::BeforeCheckpoint { .. })
    }
}
