//! The node's log as the account history index reads it.

use std::ops::Range;

use attestlog_history::{FinalLog, HistoryError, HistoryIndex, LostRange, Result, RunArchive};
use attestlog_replica::{LogView, Replica};
use attestlog_storage::{HeldRange, StorageError};
use attestlog_types::wire::LoggedEntry;
use attestlog_types::{Account, Entry, Header};

use crate::archive_access::ArchiveAccess;

pub struct PublishedLog<'a> {
    replica: &'a Replica,
    log: LogView<'a>,
    access: &'a ArchiveAccess<'a>,
}

/// Final blocks that the node's disk lacks.
struct Gap {
    heights: Range<u64>,
    bounds: LostRange,
}

impl<'a> PublishedLog<'a> {
    pub fn new(access: &'a ArchiveAccess<'a>) -> Self {
        Self { replica: &access.shared.replica, log: access.get_log(), access }
    }

    /// Returns the number of final blocks above the pruned ones with entries that `index` lacks.
    pub fn count_unindexed_blocks(&self, index: &HistoryIndex) -> u64 {
        let find_heights = |position| match self.replica.chain.find_height_by_position(position) {
            Ok(Some(height)) => height..height + 1,
            _ => self
                .list_gaps()
                .into_iter()
                .find(|gap| gap.bounds.positions.contains(&position))
                .map_or(0..0, |gap| gap.heights),
        };
        let gaps = index.list_gaps(self.get_pruned_position()..self.get_head().get_end_position());
        gaps.iter()
            .map(|gap| find_heights(gap.end - 1).end.saturating_sub(find_heights(gap.start).start))
            .sum()
    }

    fn list_gaps(&self) -> Vec<Gap> {
        let reader = self.replica.chain.get_reader();
        let head = reader.get_final_header();
        let (first_height, first_position) = (head.height + 1, head.get_end_position());
        let end = HeldRange {
            first_height,
            first_position,
            first_timestamp_us: head.timestamp_us + 1,
            ..HeldRange::from_header(&head)
        };
        let mut previous = HeldRange::from_header(self.replica.genesis.get_header());
        let gaps = reader.get_ranges_up_to(&head).into_iter().chain([end]).map(|next| {
            let previous = std::mem::replace(&mut previous, next);
            let positions = previous.end_position..next.first_position;
            let bounds =
                LostRange { positions, times_us: previous.last_timestamp_us..next.first_timestamp_us };
            Gap { heights: previous.last_height + 1..next.first_height, bounds }
        });
        gaps.filter(|gap| !gap.heights.is_empty()).collect()
    }

    /// The bounds of a loss next to archived blocks come from their headers.
    fn list_lost_gaps(&self) -> Result<Vec<Gap>> {
        let read_header =
            |height| self.log.read_header(height).map_err(|error| HistoryError::Log(error.to_string()));
        let mut lost_gaps = Vec::new();
        for gap in self.list_gaps() {
            for lost in self.log.select_lost_heights(&(gap.heights.start..=gap.heights.end - 1)) {
                let (heights, mut bounds) = (*lost.start()..lost.end() + 1, gap.bounds.clone());
                if heights.start > gap.heights.start {
                    // Blocks that await their backfill show no bound.
                    let Some(before) = self
                        .is_archived(heights.start - 1)
                        .then(|| read_header(heights.start - 1))
                        .transpose()?
                    else {
                        continue;
                    };
                    (bounds.positions.start, bounds.times_us.start) =
                        (before.get_end_position(), before.timestamp_us);
                }
                if heights.end < gap.heights.end {
                    let Some(after) =
                        self.is_archived(heights.end).then(|| read_header(heights.end)).transpose()?
                    else {
                        continue;
                    };
                    (bounds.positions.end, bounds.times_us.end) = (after.first_position, after.timestamp_us);
                }
                lost_gaps.push(Gap { heights, bounds });
            }
        }
        Ok(lost_gaps)
    }

    fn is_archived(&self, height: u64) -> bool {
        self.log
            .chain
            .get_reader()
            .get_archived_heights()
            .stored
            .iter()
            .any(|stored| stored.contains(&height))
    }

    fn convert_error(&self, error: StorageError) -> HistoryError {
        let lost_gap = match error {
            StorageError::NotHeld { height } => {
                self.list_lost_gaps().into_iter().flatten().find(|gap| gap.heights.contains(&height))
            }
            _ => None,
        };
        lost_gap.map_or_else(|| HistoryError::Log(error.to_string()), |gap| HistoryError::from(&gap.bounds))
    }

    /// `subject` names what `height` was searched by.
    fn read_header(
        &self,
        height: std::result::Result<Option<u64>, StorageError>,
        subject: impl Fn() -> String,
    ) -> Result<Header> {
        let height = height.map_err(|error| self.convert_error(error))?;
        let height =
            height.ok_or_else(|| HistoryError::Log(format!("this node does not hold {}", subject())))?;
        self.log.read_header(height).map_err(|error| self.convert_error(error))
    }
}

impl FinalLog for PublishedLog<'_> {
    fn get_head(&self) -> Header {
        self.replica.chain.get_head()
    }

    fn read_account(&self, id: u64) -> Result<(Header, Option<Account>)> {
        self.replica.read_head_account(id).map_err(|error| HistoryError::Log(error.to_string()))
    }

    fn list_held_ranges(&self) -> Vec<Range<u64>> {
        let reader = self.replica.chain.get_reader();
        let discarded_height = if self.log.archive.is_some() { 0 } else { reader.get_pruned_height() };
        let retained = reader.get_ranges().into_iter().filter(|range| range.last_height > discarded_height);
        retained.map(|range| range.first_position..range.end_position).collect()
    }

    fn list_lost_ranges(&self) -> Result<Vec<LostRange>> {
        Ok(self.list_lost_gaps()?.into_iter().map(|gap| gap.bounds).collect())
    }

    fn get_pruned_position(&self) -> u64 {
        let reader = self.replica.chain.get_reader();
        let height =
            if self.log.archive.is_some() { reader.get_expired_height() } else { reader.get_pruned_height() };
        let oldest = reader.get_ranges().into_iter().find(|range| range.last_height > height);
        oldest.filter(|_| height > 0).map_or(0, |oldest| oldest.first_position)
    }

    fn visit_entries(&self, positions: Range<u64>, visit: &mut dyn FnMut(u64, &Entry)) -> Result<()> {
        self.log.visit_entries(positions, visit).map_err(|error| self.convert_error(error))
    }

    fn read_entries(&self, positions: &[u64]) -> Result<Vec<LoggedEntry>> {
        self.log.read_entries(positions).map_err(|error| self.convert_error(error))
    }

    fn read_header_at(&self, position: u64) -> Result<Header> {
        self.read_header(self.log.find_height_by_position(position), || format!("position {position}"))
    }

    fn find_header_by_time(&self, time_us: u64) -> Result<Option<Header>> {
        let read_header =
            || self.read_header(self.log.find_height_by_time(time_us), || format!("time {time_us} us"));
        (time_us >= self.replica.genesis.timestamp_us).then(read_header).transpose()
    }

    fn get_archive(&self) -> Option<&dyn RunArchive> {
        self.log.archive.map(|_| self.access as _)
    }

    fn get_generation(&self) -> u64 {
        self.replica.chain.get_reader().get_replaced_segment_count()
    }
}
