//! Which final blocks a node stores, as it tells its peers and clients.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::NodeIndex;

/// The most ranges in each list of [`Holdings`].
pub const MAX_HOLDING_RANGES: usize = 256;

/// Each list ascends, and its ranges are disjoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    /// The final height that a crash cannot lower.
    pub durable_height: u64,
    /// The timestamp of the node's final block.
    pub final_timestamp_us: u64,
    /// The heights up to `durable_height` whose blocks are in the log, without known damage.
    pub held_ranges: Vec<RangeInclusive<u64>>,
    /// The held heights that the node has not read back from each of its archives, or without a retention, that none lists.
    /// Empty without archives.
    pub unarchived_ranges: Vec<RangeInclusive<u64>>,
    /// The heights whose loss the node's operator has accepted, by `accept-loss` or by a retention without archives.
    pub accepted_losses: Vec<RangeInclusive<u64>>,
    /// The heights whose files in the log are damaged or unverified, which may pass.
    pub unreadable_ranges: Vec<RangeInclusive<u64>>,
    /// The heights that the node lacks, and expects to get by a backfill or a repair.
    pub awaited_ranges: Vec<RangeInclusive<u64>>,
    /// The block of [`Self::find_start_height`], unless the node has archives, or an older block that awaits a repair.
    pub log_start: Option<LogStart>,
    /// The `log_start` that each peer has last stated, for a client that cannot reach that peer. Peers get none.
    pub peer_log_starts: Vec<(NodeIndex, LogStart)>,
    /// The heights that the node's archives list, for the operator's tools. Peers get none.
    pub archived_ranges: Vec<RangeInclusive<u64>>,
    /// `archived_ranges` lacks an archive that the node could not list.
    pub has_unlisted_archive: bool,
}

/// The oldest block of a node that will not get an older one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogStart {
    pub height: u64,
    pub first_position: u64,
    pub timestamp_us: u64,
}

impl Holdings {
    /// Returns the oldest held height, unless that is 1 or the node expects older blocks.
    pub fn find_start_height(&self) -> Option<u64> {
        let height = self.held_ranges.first().map(|range| *range.start()).filter(|height| *height > 1)?;
        self.awaited_ranges.first().is_none_or(|range| *range.start() >= height).then_some(height)
    }

    /// Also ensures that the height after each range does not overflow.
    pub fn is_well_formed(&self) -> bool {
        let is_list_well_formed = |ranges: &Vec<RangeInclusive<u64>>| {
            ranges.len() <= MAX_HOLDING_RANGES
                && ranges.iter().all(|range| !range.is_empty() && *range.end() < u64::MAX)
                && ranges.windows(2).all(|pair| pair[0].end() < pair[1].start())
        };
        self.durable_height < u64::MAX
            && [&self.held_ranges, &self.unarchived_ranges, &self.accepted_losses]
                .into_iter()
                .chain([&self.unreadable_ranges, &self.awaited_ranges, &self.archived_ranges])
                .all(is_list_well_formed)
    }
}

/// Returns the heights of `ranges` that are not in `excluded`, as ascending disjoint ranges.
pub fn subtract_ranges(
    ranges: impl IntoIterator<Item = RangeInclusive<u64>>,
    excluded: impl IntoIterator<Item = RangeInclusive<u64>>,
) -> Vec<RangeInclusive<u64>> {
    let mut heights: rangemap::RangeInclusiveSet<u64> =
        ranges.into_iter().filter(|range| !range.is_empty()).collect();
    excluded.into_iter().filter(|range| !range.is_empty()).for_each(|range| heights.remove(range));
    heights.into_iter().collect()
}

pub fn has_overlap(ranges: &[RangeInclusive<u64>], heights: &RangeInclusive<u64>) -> bool {
    ranges.iter().any(|range| range.start().max(heights.start()) <= range.end().min(heights.end()))
}

pub fn count_heights(ranges: &[RangeInclusive<u64>]) -> u64 {
    ranges.iter().map(|range| range.end() + 1 - range.start()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_unordered_and_unbounded_ranges_are_malformed() {
        let is_well_formed = |held_ranges| Holdings { held_ranges, ..Holdings::default() }.is_well_formed();
        assert!(is_well_formed(vec![1..=5, 7..=9]));
        let too_many = (0..=MAX_HOLDING_RANGES as u64).map(|index| 2 * index..=2 * index).collect();
        for ranges in [vec![1..=5, 5..=9], vec![7..=9, 1..=5], vec![1..=u64::MAX], too_many] {
            assert!(!is_well_formed(ranges));
        }
    }
}
