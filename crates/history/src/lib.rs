//! The index from an account to the positions of the entries that name it, with the change of its balance at each.
//!
//! The index is a set of immutable sorted runs, each for one range of positions. A run's name states its range, so no
//! separate cursor can disagree with the data. Positions that no run covers are indexed from the log, whatever the cause: a
//! restart, a backfill or a damaged run. Entries always come from the log, and a past balance is the current one minus the
//! later changes. `journal/history-by-position.md` has the measurements.

mod archiving;
mod error;
mod index;
mod merge;
mod posting;
mod query;
mod run;
mod tree;

use std::ops::Range;

use attestlog_types::wire::LoggedEntry;
use attestlog_types::{Account, Entry, Header};

pub use error::{HistoryError, Result};
pub use index::{HistoryConfig, HistoryIndex};
pub use run::RunId;

/// The final blocks that a node has published. With an archive, reads fall through to it, and may then be slow.
///
/// A read of blocks that nothing will supply any more fails with [`HistoryError::Pruned`].
pub trait FinalLog {
    fn get_head(&self) -> Header;

    /// Returns a head, and the account there.
    fn read_account(&self, id: u64) -> Result<(Header, Option<Account>)>;

    /// Returns the positions on the node's own disk, in ascending order.
    fn list_held_ranges(&self) -> Vec<Range<u64>>;

    /// Returns the positions that neither a backfill nor the archive will supply, in ascending order.
    fn list_lost_ranges(&self) -> Result<Vec<LostRange>>;

    /// Returns the position below which retention has removed the blocks, or 0.
    fn get_pruned_position(&self) -> u64;

    /// Passes the position and the entry of each of `positions` to `visit`, in order.
    fn visit_entries(&self, positions: Range<u64>, visit: &mut dyn FnMut(u64, &Entry)) -> Result<()>;

    /// `positions` ascend.
    fn read_entries(&self, positions: &[u64]) -> Result<Vec<LoggedEntry>>;

    /// Returns the header of the block that holds `position`.
    fn read_header_at(&self, position: u64) -> Result<Header>;

    /// Returns the last header with a timestamp up to `time_us`, which is below the head's, or `None` before the genesis.
    fn find_header_by_time(&self, time_us: u64) -> Result<Option<Header>>;

    /// Rises whenever the log replaces blocks that could be read.
    fn get_generation(&self) -> u64 {
        0
    }

    fn get_archive(&self) -> Option<&dyn RunArchive> {
        None
    }
}

#[derive(Clone, Debug)]
pub struct LostRange {
    pub positions: Range<u64>,
    /// The timestamps of the blocks before and after the range.
    pub times_us: Range<u64>,
}

/// The copies of whole runs in a node's archives. They are not trusted.
pub trait RunArchive: Sync {
    /// Returns `bytes` of the run from an archive whose copy `is_valid` accepts, or `None` if every archive has answered
    /// and none has one.
    fn read_run(
        &self,
        id: &RunId,
        bytes: Range<u64>,
        is_valid: &dyn Fn(&[u8]) -> bool,
    ) -> Result<Option<Vec<u8>>>;

    /// Writes what the archives that this node writes lack of the run. `read` returns its bytes.
    fn write_run(&self, id: &RunId, read: &dyn Fn(Range<u64>) -> Result<Vec<u8>>) -> Result<()>;

    /// Returns whether every archive has exactly the bytes that `read` returns. A writer repairs its archives first.
    fn read_back_run(&self, id: &RunId, read: &dyn Fn(Range<u64>) -> Result<Vec<u8>>) -> Result<bool>;
}
