//! What a copy of the log holds, and what it may lack.

use std::ops::RangeInclusive;
use std::path::Path;

use attestlog_types::holdings::subtract_ranges;
use attestlog_types::{Genesis, Header};

use super::executable::find_executable_heights;
use crate::catalog::{HeldRange, list_uncovered_heights};
use crate::error::{Result, StorageError, format_heights};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BackupSummary {
    /// Above 1 if retention has pruned the source.
    pub first_height: u64,
    pub final_height: u64,
    pub snapshot_height: Option<u64>,
    /// Empty if [`Completeness::Whole`] was given.
    pub missing_ranges: Vec<RangeInclusive<u64>>,
    /// Whether a node can rebuild the state of `final_height` from this copy alone.
    pub has_state: bool,
    /// The source's final height, if the copy ends below it.
    pub source_height: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Completeness<'a> {
    /// Every final block that retention has not pruned, and a state from which a node can start.
    Whole,
    /// For a log whose missing or damaged blocks no node holds any more.
    AllowGaps,
    /// Like `Whole`, except for the heights whose loss the operator has accepted.
    ExceptLosses(&'a [RangeInclusive<u64>]),
    /// Like `AllowGaps`. If blocks above the snapshot are lost, the copy ends before them, so that a cluster can start.
    Executable,
    /// Like `AllowGaps`, and the copy ends at the last certified block up to this height.
    UpTo(u64),
}

impl Completeness<'_> {
    pub fn allows_gaps(self) -> bool {
        matches!(self, Self::AllowGaps | Self::Executable | Self::UpTo(_))
    }

    /// Returns whether the copy continues without the data that `error` affects.
    pub fn skips_error(self, error: &StorageError) -> bool {
        self.allows_gaps() && error.is_damage()
    }
}

impl BackupSummary {
    /// Describes a copy of `heights` that holds `ranges`, which ascend by first height, and the state of `snapshot`.
    pub fn new(
        genesis: &Genesis,
        heights: RangeInclusive<u64>,
        ranges: &[HeldRange],
        snapshot: Option<&Header>,
    ) -> Self {
        Self {
            first_height: *heights.start(),
            final_height: *heights.end(),
            snapshot_height: snapshot.map(|header| header.height),
            has_state: find_executable_heights(genesis, ranges, snapshot).contains(heights.end()),
            missing_ranges: list_uncovered_heights(heights, ranges),
            source_height: None,
        }
    }

    /// Fails with [`StorageError::Incomplete`] if the copy of the log at `path` does not meet `completeness`.
    pub fn check(&self, path: &Path, completeness: Completeness) -> Result<()> {
        let create_error = |reason| Err(StorageError::Incomplete { path: path.into(), reason });
        self.find_defect(completeness).map_or(Ok(()), create_error)
    }

    fn find_defect(&self, completeness: Completeness) -> Option<String> {
        let lost_ranges = match completeness {
            Completeness::Whole => &[],
            Completeness::ExceptLosses(ranges) => ranges,
            Completeness::AllowGaps | Completeness::Executable | Completeness::UpTo(_) => return None,
        };
        let missing_ranges = subtract_ranges(self.missing_ranges.clone(), lost_ranges.to_vec());
        if self.final_height == 0 {
            Some("it holds no final block".into())
        } else if !missing_ranges.is_empty() {
            Some(format!("it lacks {}", format_heights(&missing_ranges)))
        } else if self.first_height > 1
            && self.snapshot_height.is_none_or(|height| height < self.first_height)
        {
            Some(format!("it begins at height {} and has no readable snapshot above that", self.first_height))
        } else {
            (!self.has_state).then(|| "it has no snapshot whose id window and later blocks are whole".into())
        }
    }
}
