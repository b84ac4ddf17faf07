//! Which blocks the log holds, lacks and has given up on purpose.

use std::ops::RangeInclusive;

use attestlog_types::holdings::{
    Holdings, LogStart, MAX_HOLDING_RANGES, PERMANENT_LIFETIME_MS, count_heights, subtract_ranges,
};
use attestlog_types::{Genesis, Hash};

use crate::catalog::HeldRange;
use crate::error::StorageError;
use crate::log::LogState;
use crate::reader::LogReader;

/// What the node's configuration and its operator say about old blocks.
#[derive(Default)]
pub(crate) struct HistoryPolicy {
    pub accepted_losses: Vec<RangeInclusive<u64>>,
    /// See [`LogReader::record_discarded_height`].
    pub discarded_height: Option<u64>,
    /// See [`LogReader::set_unobtainable_ranges`].
    unobtainable_ranges: Vec<RangeInclusive<u64>>,
    /// The heights of the segments that were renamed after a read error.
    pub quarantined_ranges: Vec<RangeInclusive<u64>>,
}

impl LogState {
    fn find_lifetime_ms(&self) -> Option<u64> {
        let retention = self.retention.filter(|retention| !retention.has_archives)?;
        Some(retention.max_age.as_millis().min((PERMANENT_LIFETIME_MS - 1).into()) as u64)
    }

    pub fn list_damaged_ranges(&self) -> Vec<RangeInclusive<u64>> {
        self.damage.iter().map(|(first_height, mark)| *first_height..=mark.last_height).collect()
    }

    fn list_awaited_ranges(&self, genesis: &Genesis) -> Vec<RangeInclusive<u64>> {
        let stored = self.policy.quarantined_ranges.clone();
        let lost = subtract_ranges(self.policy.unobtainable_ranges.clone(), stored);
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
    /// With retention, this reads the headers of one frame.
    pub fn read_holdings(&self) -> Holdings {
        // One state gives every list. Otherwise a concurrent repair leaves a gap that is not awaited.
        let state = self.log.state.read();
        let (damaged_ranges, awaited_ranges) =
            (state.list_damaged_ranges(), state.list_awaited_ranges(&self.log.genesis));
        let (ranges, expiry_us) = (state.compute_ranges(), state.compute_expiry_us());
        let excluded = damaged_ranges.iter().cloned().chain([state.durable_height + 1..=u64::MAX]);
        let mut holdings = Holdings {
            durable_height: state.durable_height,
            final_timestamp_us: state.chain.get_tip().header.timestamp_us,
            held_ranges: limit_ranges(subtract_ranges(ranges.iter().map(HeldRange::get_heights), excluded)),
            archived_ranges: limit_ranges(state.archived.stored.clone()),
            accepted_losses: limit_ranges(state.policy.accepted_losses.clone()),
            has_retention: expiry_us.is_some(),
            expired_height: state.pruned_height,
            lifetime_ms: state.find_lifetime_ms(),
            unreadable_ranges: Vec::new(),
            awaited_ranges: limit_ranges(awaited_ranges),
            log_start: None,
            peer_log_starts: Vec::new(),
        };
        let first_range =
            ranges.first().filter(|range| Some(range.first_height) == holdings.find_start_height());
        holdings.log_start = first_range.map(|range| LogStart {
            height: range.first_height,
            first_position: range.first_position,
            timestamp_us: range.first_timestamp_us,
        });
        let policy = &state.policy;
        let file_ranges = [&damaged_ranges, &policy.quarantined_ranges, &Vec::new()];
        let settled = [&holdings.held_ranges, &holdings.archived_ranges, &policy.accepted_losses];
        let flatten = |lists: [&Vec<_>; 3]| lists.into_iter().flatten().cloned().collect::<Vec<_>>();
        holdings.unreadable_ranges = limit_ranges(subtract_ranges(flatten(file_ranges), flatten(settled)));
        if state.fork_height.is_some() {
            holdings.withdraw_copies();
        }
        drop(state);
        if let Some(height) = expiry_us.and_then(|expiry_us| self.find_expired_height(&ranges, expiry_us)) {
            holdings.expired_height = holdings.expired_height.max(height);
        }
        holdings
    }

    /// Returns the highest held height before `expiry_us`. The times of the blocks in a gap are unknown.
    fn find_expired_height(&self, ranges: &[HeldRange], expiry_us: u64) -> Option<u64> {
        let range = ranges.iter().rfind(|range| range.first_timestamp_us < expiry_us)?;
        Some(range.last_height.min(self.find_height_by_time(expiry_us).ok()?? - 1))
    }

    /// Records that the other nodes have discarded the blocks up to `height` on purpose, and that no copy exists.
    /// Maintenance then counts them as pruned. Call it only with retention.
    pub fn record_discarded_height(&self, height: u64) {
        self.log.state.write().policy.discarded_height = Some(height);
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

    /// Replaces the heights that no member stores, by their own statements.
    pub fn set_unobtainable_ranges(&self, ranges: Vec<RangeInclusive<u64>>) {
        self.log.state.write().policy.unobtainable_ranges = ranges;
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
