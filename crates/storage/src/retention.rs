//! Which absent blocks the log should get again, given its retention and the node's archives.

use std::ops::RangeInclusive;

use attestlog_types::Genesis;
use attestlog_types::holdings::subtract_ranges;
use attestlog_types::record::DiskCondition;

use crate::config::RetentionConfig;
use crate::log::LogState;
use crate::reader::LogReader;

/// What the node has found in its own archives. Each list ascends.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ArchivedHeights {
    /// The settings name an archive, with or without a retention.
    pub has_archives: bool,
    /// In the latest listing of at least one archive, without known damage. Empty until an archive has been listed.
    pub stored: Vec<RangeInclusive<u64>>,
    /// Every archive has been listed, so a height outside `stored` is in none.
    pub is_complete: bool,
    /// Read back from every archive. Pruning removes no other block.
    pub prunable: Vec<RangeInclusive<u64>>,
    /// The backfill of expired blocks waits while more than this many bytes of them await the archives or pruning.
    pub backfill_limit_bytes: Option<u64>,
}

impl LogState {
    /// The stored `pruned_height` is the result of an earlier retention, or that of a backup's source. This
    /// resets it if `retention` keeps more, so that the pruned blocks count as missing and are backfilled.
    pub fn apply_retention(&mut self, retention: Option<RetentionConfig>, disk: DiskCondition) {
        self.retention = retention;
        let keeps_more = self.compute_expiry_us().is_none_or(|expiry_us| {
            let first_range = self.compute_ranges().first().copied();
            disk == DiskCondition::Restored
                && first_range.is_none_or(|range| range.first_timestamp_us > expiry_us)
        });
        if keeps_more {
            self.pruned_height = 0;
        }
    }

    /// Returns the timestamp before which blocks have expired, or `None` without retention.
    pub fn compute_expiry_us(&self) -> Option<u64> {
        let max_age_us = u64::try_from(self.retention?.max_age.as_micros()).unwrap_or(u64::MAX);
        Some(self.chain.get_tip().header.timestamp_us.saturating_sub(max_age_us))
    }

    /// See [`LogReader::get_expired_height`].
    pub fn compute_expired_height(&self) -> u64 {
        let (ranges, expiry_us) = (self.compute_ranges(), self.compute_expiry_us().unwrap_or(0));
        let expired_range = ranges.iter().rfind(|range| range.first_timestamp_us < expiry_us);
        self.pruned_height.max(expired_range.map_or(0, |range| range.first_height.saturating_sub(1)))
    }

    /// Returns the expired heights, except those that the archives lack or may lack, and whose loss is not accepted.
    fn list_retired_ranges(&self) -> Vec<RangeInclusive<u64>> {
        let expired_height = self.compute_expired_height();
        let mut unarchived = self.policy.gaps.disputed_ranges.clone();
        if self.archived.is_complete && self.retention.is_some_and(|it| it.has_archives) {
            unarchived.extend(subtract_ranges([1..=expired_height], self.archived.stored.clone()));
        }
        subtract_ranges(
            [0..=expired_height],
            subtract_ranges(unarchived, self.policy.accepted_losses.clone()),
        )
    }

    /// Returns the height up to which a log that discards blocks has given them up. It includes the oldest gap once the
    /// other nodes have discarded that too: after a wipe and a raised retention, no held block shows that it has expired.
    pub fn find_discarded_height(&self) -> Option<u64> {
        self.retention.filter(|retention| !retention.has_archives)?;
        let given_up = subtract_ranges(self.list_abandoned_ranges(), self.policy.accepted_losses.clone());
        let first_range = given_up.first().filter(|range| *range.start() == 0);
        Some(first_range.map_or(0, |range| *range.end()).max(self.compute_expired_height()))
    }

    /// Returns the heights that the log does not expect to get again.
    pub fn list_abandoned_ranges(&self) -> Vec<RangeInclusive<u64>> {
        let settled = subtract_ranges(self.policy.gaps.settled_ranges.clone(), self.list_unreadable_ranges());
        subtract_ranges(
            [&self.policy.accepted_losses[..], &settled, &self.list_retired_ranges()].concat(),
            [],
        )
    }

    pub fn list_missing_ranges(&self, genesis: &Genesis) -> Vec<RangeInclusive<u64>> {
        let gaps = self.compute_gaps(genesis).into_iter().map(|(heights, _)| heights);
        subtract_ranges(gaps, self.list_retired_ranges())
    }
}

impl LogReader {
    pub fn get_archived_heights(&self) -> ArchivedHeights {
        self.log.state.read().archived.clone()
    }

    /// The log does not store them, so a node sets them after each start.
    pub fn set_archived_heights(&self, heights: ArchivedHeights) {
        self.log.state.write().archived = heights;
    }

    /// Returns the heights that the log does not expect to get again.
    pub fn list_abandoned_ranges(&self) -> Vec<RangeInclusive<u64>> {
        self.log.state.read().list_abandoned_ranges()
    }

    pub fn get_accepted_losses(&self) -> Vec<RangeInclusive<u64>> {
        self.log.state.read().policy.accepted_losses.clone()
    }

    /// Returns the height up to which every gap is older than the retention, or 0. The times of the blocks in a gap are
    /// unknown, so it follows from the pruned height and the held blocks.
    pub fn get_expired_height(&self) -> u64 {
        self.log.state.read().compute_expired_height()
    }

    /// Returns whether the node has a retention and, on purpose, no archive.
    pub fn discards_expired_blocks(&self) -> bool {
        self.log.state.read().retention.is_some_and(|retention| !retention.has_archives)
    }

    /// Returns the final heights that are not held, and either have not expired or are known to be in no archive.
    pub fn list_missing_ranges(&self) -> Vec<RangeInclusive<u64>> {
        self.log.state.read().list_missing_ranges(&self.log.genesis)
    }

    /// Returns the missing heights that the backfill should fetch now.
    pub fn list_backfill_ranges(&self) -> Vec<RangeInclusive<u64>> {
        let (ranges, limit_bytes) =
            (self.list_missing_ranges(), self.log.state.read().archived.backfill_limit_bytes);
        let is_paused = ranges
            .last()
            .zip(limit_bytes)
            .is_some_and(|(gap, limit)| self.estimate_prunable_bytes(gap.end() + 1) > limit);
        subtract_ranges(ranges, is_paused.then(|| 0..=self.get_expired_height()))
    }

    /// Returns about how many bytes the segments from `first_height` on take, of those that only wait for the archives or
    /// for pruning. The first one does not count, because it stays while the gap below it does.
    fn estimate_prunable_bytes(&self, first_height: u64) -> u64 {
        let state = self.log.state.read();
        let end_us = state.compute_expiry_us().unwrap_or(0).min(state.window_start_us);
        let segments = state.catalog.get_segments_from(|range| range.first_height > first_height).windows(2);
        let unneeded = segments.take_while(|pair| pair[1].range.first_timestamp_us <= end_us);
        unneeded.map(|pair| pair[0].range.estimate_sealed_bytes()).sum()
    }

    /// Returns the last height in the node's archives, or 0. After a restore, that block may be above the final one.
    pub fn get_archive_height(&self) -> u64 {
        self.log.state.read().archived.stored.last().map_or(0, |heights| *heights.end())
    }
}
