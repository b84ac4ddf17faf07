//! The errors of this crate. Each `url` is a location or an object in it.

use attestlog_storage::StorageError;
use attestlog_types::{Hash, IncarnationId, VerifyError};

pub type Result<T, E = ArchiveError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    /// The location or an `AWS_*` variable is invalid.
    #[error("{0}")]
    InvalidSettings(String),

    /// The storage did not answer, or refused the request. This says nothing about the data.
    #[error("cannot {action} {url}: {reason}")]
    Unavailable { action: &'static str, url: String, reason: String },

    #[error("{url} holds no archive")]
    NoArchive { url: String },

    #[error(
        "{url} no longer holds its archive; mount its volume, or delete {} to begin a new archive there",
        record_path.display()
    )]
    Vanished { url: String, record_path: std::path::PathBuf },

    /// A node has not tried the archive, because of an earlier failure.
    #[error("{0}")]
    Unusable(String),

    #[error("{url} is neither empty nor an archive")]
    NotEmpty { url: String },

    #[error("{url} has format version {actual}, but this program reads version {expected}")]
    UnsupportedVersion { url: String, actual: u32, expected: u32 },

    #[error("{url} belongs to another cluster: its cluster id is {actual}, expected {expected}")]
    WrongCluster { url: String, actual: Hash, expected: Hash },

    #[error("{url} does not exist")]
    MissingObject { url: String },

    /// No object's name includes the height.
    #[error("the archive {url} has no block at height {height}")]
    MissingBlock { url: String, height: u64 },

    #[error("{url} is damaged: {reason}")]
    Damaged { url: String, reason: String },

    #[error("{url} is not of the verified log: {error}")]
    InvalidProof { url: String, error: VerifyError },

    #[error("the archive {url} lacks the proofs that lead to epoch {epoch} of incarnation {incarnation}")]
    MissingLinks { url: String, epoch: u64, incarnation: IncarnationId },

    #[error("the archive {url} has objects of incarnation {incarnation}, but no valid recovery proof for it")]
    UnprovenIncarnation { url: String, incarnation: IncarnationId },

    #[error(
        "the archive {url} holds the unrelated incarnations {incarnations:?}; write the checkpoint of one to the file `checkpoint` beside the genesis"
    )]
    AmbiguousIncarnation { url: String, incarnations: Vec<IncarnationId> },

    #[error("cannot read the log to archive: {0}")]
    Source(#[from] StorageError),

    /// The source's blocks do not fit an object.
    #[error("cannot archive height {height}: {reason}")]
    InvalidSource { height: u64, reason: String },
}

impl ArchiveError {
    /// Returns whether stored objects are missing or wrong, so that another attempt would fail too.
    pub fn is_damage(&self) -> bool {
        matches!(
            self,
            Self::MissingObject { .. }
                | Self::MissingBlock { .. }
                | Self::Damaged { .. }
                | Self::InvalidProof { .. }
                | Self::WrongCluster { .. }
        )
    }

    pub(crate) fn new_unavailable(action: &'static str, url: impl ToString, reason: impl ToString) -> Self {
        Self::Unavailable { action, url: url.to_string(), reason: reason.to_string() }
    }
}
