//! Everything that waits for an archive, so that a slow one delays neither indexing nor merging.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use crate::error::{HistoryError, Result};
use crate::index::{HistoryIndex, is_in_log};
use crate::run::{PendingRun, Run};
use crate::{FinalLog, RunArchive};

/// A wrong copy may stay for long, and comparing it downloads gigabytes. The pause is this many times the wasted time.
const READ_BACK_PAUSE_FACTOR: u32 = 100;

impl HistoryIndex {
    /// Confirms the runs of pruned blocks, indexes archived blocks, and moves whole runs to the archives. Returns whether
    /// more work is waiting.
    pub fn follow_archive(&self, log: &dyn FinalLog) -> Result<bool> {
        let Some(archive) = log.get_archive() else { return Ok(false) };
        if self.confirm_run(log)? || self.index_archived_entries(log)? {
            return Ok(true);
        }
        self.archive_runs(log, archive).map(|()| false)
    }

    fn confirm_run(&self, log: &dyn FinalLog) -> Result<bool> {
        let Some(run) = self.unconfirmed_runs.lock().last().cloned() else { return Ok(false) };
        match is_in_log(log, &run) {
            Ok(true) => self.insert_run(run)?,
            Ok(false) | Err(HistoryError::Pruned { .. }) => run.remove_file(&self.directory)?,
            Err(error) => return Err(error),
        }
        Ok(self.unconfirmed_runs.lock().pop().is_some())
    }

    /// Fills the gaps above the lowest run, and those that a query has missed. A new node must not download the whole archive.
    fn index_archived_entries(&self, log: &dyn FinalLog) -> Result<bool> {
        let lowest_position = self.get_runs().first().map_or(u64::MAX, |run| run.id.positions.start);
        let start = self.requested_position.load(Ordering::Relaxed).min(lowest_position);
        // The backfill supplies the later positions, unless they are archived and expire.
        let mut end = log.get_pruned_position();
        if start >= end || self.list_gaps(start..end).is_empty() {
            return Ok(false);
        }
        let mut excluded_ranges = log.list_held_ranges();
        excluded_ranges.extend(log.list_lost_ranges()?.into_iter().map(|lost| lost.positions));
        excluded_ranges.sort_by_key(|range| range.start);
        for excluded in excluded_ranges.into_iter().rev().chain(std::iter::once(0..0)) {
            if let Some(gap) = self.find_newest_gap(start..end, std::slice::from_ref(&(excluded.end..end))) {
                return self.index_gap(log, gap).map(|()| true);
            }
            end = end.min(excluded.start);
        }
        Ok(false)
    }

    /// Writes each whole run, and deletes the file of one whose blocks are pruned once every archive has the same bytes.
    fn archive_runs(&self, log: &dyn FinalLog, archive: &dyn RunArchive) -> Result<()> {
        let is_whole_file =
            |run: &&Arc<Run>| run.count_entries() == self.config.whole_run_entries && !run.is_archived();
        let is_read_back_due = Instant::now() >= *self.next_read_back_time.lock();
        let (pruned_position, mut wasted_time) = (log.get_pruned_position(), Duration::ZERO);
        for run in self.get_runs().iter().filter(is_whole_file) {
            // A damaged file must not reach an archive, or be compared with a copy that has the same damage.
            let is_verified = std::cell::Cell::new(false);
            let read_bytes = |range| {
                if !is_verified.get() {
                    run.iter_pages().try_for_each(|page| page.map(drop))?;
                    is_verified.set(true);
                }
                run.read_bytes(range)
            };
            if !self.written_runs.lock().contains(&run.id) {
                archive.write_run(&run.id, &read_bytes)?;
                self.written_runs.lock().push(run.id.clone());
            }
            if !is_read_back_due || run.id.positions.end > pruned_position {
                continue;
            }
            let start = Instant::now();
            if archive.read_back_run(&run.id, &read_bytes)? {
                self.replace_runs(
                    std::slice::from_ref(run),
                    PendingRun::create_archived(&self.directory, run)?,
                )?;
                // Unlike a run of held blocks, this record is expensive to rebuild.
                File::open(&self.directory)?.sync_all()?;
                self.written_runs.lock().retain(|id| *id != run.id);
            } else {
                wasted_time += start.elapsed();
                *self.next_read_back_time.lock() = Instant::now() + READ_BACK_PAUSE_FACTOR * wasted_time;
            }
        }
        Ok(())
    }
}
