//! Which blocks the log holds, lacks and has given up on purpose.

use std::ops::RangeInclusive;

use attestlog_types::holdings::{Holdings, LogStart, MAX_HOLDING_RANGES, count_heights, subtract_ranges};
use attestlog_types::{Genesis, Hash};

use crate::catalog::HeldRange;
use crate::error::StorageError;
use crate::log::LogState;
use crate::reader::LogReader;

/// What the peers' statements show about the heights that the log lacks.
#[derive(Clone, Debug, Default)]
pub struct GapAssessment {
    /// No member holds them.
    pub unobtainable_ranges: Vec<RangeInclusive<u64>>,
    /// No member holds them, and they are archived, or their loss is accepted.
    pub settled_ranges: Vec<RangeInclusive<u64>>,
    /// The peers have not read them back from their archives. They count as missing, even if expired and listed.
    pub disputed_ranges: Vec<RangeInclusive<u64>>,
}

/// What the node's operator and its peers say about old blocks.
#[derive(Default)]
pub(crate) struct HistoryPolicy {
    pub accepted_losses: Vec<RangeInclusive<u64>>,
    pub gaps: GapAssessment,
    /// The heights of the segments that were renamed after a read error.
    pub quarantined_ranges: Vec<RangeInclusive<u64>>,
}

impl LogState {
    /// Returns the heights whose blocks may be on the disk, and cannot be read for now.
    pub fn list_unreadable_ranges(&self) -> Vec<RangeInclusive<u64>> {
        [&self.list_damaged_ranges()[..], &self.policy.quarantined_ranges].concat()
    }

    pub fn list_damaged_ranges(&self) -> Vec<RangeInclusive<u64>> {
        self.damage.iter().map(|(first_height, mark)| *first_height..=mark.last_height).collect()
    }

    fn list_awaited_ranges(&self, genesis: &Genesis) -> Vec<RangeInclusive<u64>> {
        let stored = self.policy.quarantined_ranges.clone();
        let lost = subtract_ranges(self.policy.gaps.unobtainable_ranges.clone(), stored);
        subtract_ranges(
            self.list_missing_ranges(genesis),
            lost.into_iter().chain(self.list_abandoned_ranges()),
        )
    }
}

/// Keeps the longest ranges. An omitted range only makes a node claim less.
fn limit_ranges(mut ranges: Vec<RangeInclusive<u64>>) -> Vec<RangeInclusive<u64>> {
    ranges.sort_by_key(|range| std::cmp::Reverse(range.end() - range.start()));
    ranges.truncate(MAX_HOLDING_RANGES);
    ranges.sort_by_key(|range| *range.start());
    ranges
}

impl LogReader {
    /// Omits what only clients get. On a node that discards blocks, it reads the headers of one span.
    pub fn read_holdings(&self) -> Holdings {
        // One state gives every list. Otherwise a concurrent repair leaves a gap that is not awaited.
        let state = self.log.state.read();
        let (ranges, accepted_losses) = (state.compute_ranges(), state.policy.accepted_losses.clone());
        let excluded = state.list_damaged_ranges().into_iter().chain([state.durable_height + 1..=u64::MAX]);
        let held_ranges = subtract_ranges(ranges.iter().map(HeldRange::get_heights), excluded);
        let settled = held_ranges.iter().chain(&accepted_losses).cloned();
        let mut holdings = Holdings {
            durable_height: state.durable_height,
            final_timestamp_us: state.chain.get_tip().header.timestamp_us,
            unreadable_ranges: limit_ranges(subtract_ranges(state.list_unreadable_ranges(), settled)),
            awaited_ranges: limit_ranges(state.list_awaited_ranges(&self.log.genesis)),
            // The blocks of a log that has forked may be replaced ones.
            held_ranges: if state.fork_height.is_some() { Vec::new() } else { limit_ranges(held_ranges) },
            ..Holdings::default()
        };
        if state.archived.has_archives {
            // Without a retention, the node reads nothing back.
            let trusted =
                if state.retention.is_some() { &state.archived.prunable } else { &state.archived.stored };
            let unarchived = subtract_ranges(holdings.held_ranges.clone(), trusted.clone());
            holdings.unarchived_ranges = limit_ranges(unarchived);
        } else if let Some(range) =
            ranges.first().filter(|it| Some(it.first_height) == holdings.find_start_height())
        {
            let HeldRange { first_height: height, first_position, first_timestamp_us: timestamp_us, .. } =
                *range;
            holdings.log_start = Some(LogStart { height, first_position, timestamp_us });
        }
        let discarding = state.compute_expiry_us().zip(state.find_discarded_height());
        drop(state);
        let discarded = discarding.map(|(expiry_us, height)| {
            1..=height.max(self.find_expired_height(&ranges, expiry_us).unwrap_or(0))
        });
        holdings.accepted_losses =
            limit_ranges(subtract_ranges(accepted_losses.into_iter().chain(discarded), []));
        holdings
    }

    /// Adds what the node has found in its archives to the result of [`Self::read_holdings`].
    pub fn read_holdings_with_archives(&self) -> Holdings {
        let archived = self.get_archived_heights();
        Holdings {
            archived_ranges: limit_ranges(archived.stored),
            has_unlisted_archive: archived.has_archives && !archived.is_complete,
            ..self.read_holdings()
        }
    }

    /// Returns the timestamp before which blocks have expired, or `None` without retention.
    pub fn get_expiry_us(&self) -> Option<u64> {
        self.log.state.read().compute_expiry_us()
    }

    /// Returns the highest held height before `expiry_us`. The times of the blocks in a gap are unknown.
    fn find_expired_height(&self, ranges: &[HeldRange], expiry_us: u64) -> Option<u64> {
        let range = ranges.iter().rfind(|range| range.first_timestamp_us < expiry_us)?;
        Some(range.last_height.min(self.find_height_by_time(expiry_us).ok()?? - 1))
    }

    /// Returns the highest height up to `last_height` that may belong to a log which had reached `last_height` by
    /// `timestamp_us`. It is lower only if this log has a later block at or below `last_height`, and so is another one.
    pub fn find_last_common_height(&self, last_height: u64, timestamp_us: u64) -> Result<u64, StorageError> {
        let later_height = self.find_height_by_time(timestamp_us.saturating_add(1))?;
        let Some(later_height) = later_height.filter(|height| *height <= last_height) else {
            return Ok(last_height);
        };
        let range = self.get_ranges().into_iter().rfind(|range| range.first_height < later_height);
        Ok(range.map_or(0, |range| range.last_height.min(later_height - 1)))
    }

    pub fn get_gap_assessment(&self) -> GapAssessment {
        self.log.state.read().policy.gaps.clone()
    }

    pub fn set_gap_assessment(&self, gaps: GapAssessment) {
        self.log.state.write().policy.gaps = gaps;
    }

    /// Returns the missing heights that may still become readable, so that their absence is no final answer.
    pub fn list_awaited_ranges(&self) -> Vec<RangeInclusive<u64>> {
        self.log.state.read().list_awaited_ranges(&self.log.genesis)
    }

    /// Returns the hash of the final block at `height` from its header, or from its child.
    pub fn read_block_hash(&self, height: u64) -> crate::Result<Hash> {
        self.read_header(height)
            .map(|header| header.compute_hash())
            .or_else(|_| Ok(self.read_header(height.saturating_add(1))?.parent_hash))
    }

    /// Counts the final blocks that are missing or damaged, except those of `is_permanent_absence`.
    pub fn count_missing_blocks(&self) -> u64 {
        let ranges = self.list_missing_ranges().into_iter().chain(self.list_damaged_ranges());
        count_heights(&subtract_ranges(ranges, self.log.state.read().list_abandoned_ranges()))
    }

    /// Returns whether each block of `error` was pruned, has expired or was accepted as lost, so that no retry will
    /// succeed.
    pub fn is_permanent_absence(&self, error: &StorageError) -> bool {
        let heights = match *error {
            StorageError::NotHeld { height } => height..=height,
            StorageError::Damaged { height, last_height, .. } => height..=last_height,
            _ => return false,
        };
        subtract_ranges([heights], self.log.state.read().list_abandoned_ranges()).is_empty()
    }

    /// Replaces the heights whose loss the operator has accepted. The log does not store them, because they
    /// must outlast its disk.
    pub fn set_accepted_losses(&self, ranges: Vec<RangeInclusive<u64>>) {
        self.log.state.write().policy.accepted_losses = subtract_ranges(ranges, [u64::MAX..=u64::MAX]);
    }
}
