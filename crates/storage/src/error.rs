//! The errors of this crate.

use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use attestlog_types::Hash;

pub type Result<T, E = StorageError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot {action} {}: {error}", path.display())]
    Io { action: &'static str, path: PathBuf, error: io::Error },

    /// The block is above the final height, in a gap that is not backfilled yet, or pruned.
    #[error("the log holds no final block at height {height}")]
    NotHeld { height: u64 },

    /// Stored data of heights `height..=last_height` failed a check.
    #[error("the log is damaged at height {height} (heights {height} to {last_height} are affected): {}: {reason}", path.display())]
    Damaged { height: u64, last_height: u64, path: PathBuf, reason: String },

    /// A snapshot or the manifest failed a check.
    #[error("{} is damaged: {reason}", path.display())]
    DamagedFile { path: PathBuf, reason: String },

    #[error("{} belongs to another cluster: its cluster id is {actual}, expected {expected}", path.display())]
    WrongCluster { path: PathBuf, actual: Hash, expected: Hash },

    #[error("{} has format version {actual}, but this program reads versions 1 to {expected}", path.display())]
    UnsupportedVersion { path: PathBuf, actual: u32, expected: u32 },

    #[error("{} is locked by another running process", path.display())]
    Locked { path: PathBuf },

    #[error("{} already holds a log; expected an empty directory", path.display())]
    NotEmpty { path: PathBuf },

    #[error("{} holds no log", path.display())]
    NoLog { path: PathBuf },

    /// The source of a backup or a restore is not whole.
    #[error("the log in {} is incomplete: {reason}", path.display())]
    Incomplete { path: PathBuf, reason: String },

    #[error("the journal accepts no more records after a failed write or sync; restart the node")]
    Poisoned,

    /// The caller broke the documented contract of a method.
    #[error("{0}")]
    InvalidArgument(String),

    /// A read of a block that the log lacks has failed in the node's archives too. A retry may succeed.
    #[error("{0}")]
    Archive(String),
}

impl StorageError {
    pub(crate) fn is_file_missing(&self) -> bool {
        matches!(self, Self::Io { error, .. } if error.kind() == io::ErrorKind::NotFound)
    }

    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::Io { error, .. } if error.kind() == io::ErrorKind::StorageFull)
    }

    /// Whether stored bytes are wrong or unreadable, as opposed to a failure such as a full disk.
    pub fn is_damage(&self) -> bool {
        match self {
            Self::Damaged { .. } | Self::DamagedFile { .. } => true,
            Self::Io { action, error, .. } => *action == "read" && error.raw_os_error() == Some(libc::EIO),
            _ => false,
        }
    }

    pub(crate) fn new_damaged_file(path: &Path, reason: impl ToString) -> Self {
        Self::DamagedFile { path: path.to_owned(), reason: reason.to_string() }
    }

    /// Attributes damage in a file to the heights that it affects. Other errors pass through.
    pub(crate) fn with_heights(self, height: u64, last_height: u64) -> Self {
        let is_damage = self.is_damage();
        match self {
            Self::DamagedFile { path, reason } => Self::Damaged { height, last_height, path, reason },
            Self::Io { path, error, .. } if is_damage => {
                Self::Damaged { height, last_height, path, reason: error.to_string() }
            }
            other => other,
        }
    }
}

/// Formats the first few of `ranges` for a message.
pub fn format_heights(ranges: &[RangeInclusive<u64>]) -> String {
    const MAX_RANGE_COUNT: usize = 4;
    let listed =
        ranges.iter().take(MAX_RANGE_COUNT).map(|range| format!("{} to {}", range.start(), range.end()));
    let rest = (ranges.len() > MAX_RANGE_COUNT)
        .then(|| format!("and {} more ranges", ranges.len() - MAX_RANGE_COUNT));
    format!("heights {}", listed.chain(rest).collect::<Vec<_>>().join(", "))
}

pub(crate) trait IoContext<T> {
    fn with_path(self, action: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn with_path(self, action: &'static str, path: &Path) -> Result<T> {
        self.map_err(|error| StorageError::Io { action, path: path.to_owned(), error })
    }
}
