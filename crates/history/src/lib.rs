//! An observer's index from an account to the heights of the blocks that name it.
//!
//! The index is a set of immutable sorted files (runs), each for one range of heights, and a buffer for
//! the newest blocks. A run's file name states its range, so no separate cursor can disagree with the
//! data. Heights that no run covers are indexed from the log, whatever the cause: a restart, a backfill
//! or a damaged run. Entries always come from the log. `journal/account-history.md` has the measurements.

mod error;
mod index;
mod merge;
mod page;
mod query;
mod run;

use std::ops::Range;
use std::sync::Arc;

use attestlog_types::{Block, Header};

pub use error::{HistoryError, Result};
pub use index::{HistoryConfig, HistoryIndex};
pub use query::{HistoryPage, HistoryQuery};

/// The final blocks that a node has published.
pub trait FinalLog: Send + Sync {
    fn get_head(&self) -> Header;

    /// Returns the heights that `read_block` can read, in ascending order.
    fn list_held_ranges(&self) -> Vec<Range<u64>>;

    /// Returns the highest height that retention has removed, or 0.
    fn get_pruned_height(&self) -> u64;

    fn read_block(&self, height: u64) -> Result<Arc<Block>>;

    fn read_header(&self, height: u64) -> Result<Header> {
        Ok(*self.read_block(height)?.get_header())
    }

    /// Rises whenever the log replaces blocks that `read_block` could read.
    fn get_generation(&self) -> u64 {
        0
    }

    /// Returns the first height whose timestamp is at least `time_us`, which is at most the head's.
    /// Fails if a gap in the log hides the answer.
    fn find_height_by_time(&self, time_us: u64) -> Result<u64>;

    /// Returns the height of the block that holds `position`, which is below the head's end position.
    fn find_height_by_position(&self, position: u64) -> Result<u64>;
}
