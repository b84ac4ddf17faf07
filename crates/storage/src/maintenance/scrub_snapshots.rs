//! Reads every snapshot slowly. A damaged one would take the place of a usable snapshot and fail every audit of
//! the directory. It is removed only if it fails before and after another is verified,
//! because the disk may be failing every read.

use std::collections::BTreeMap;
use std::time::Duration;

use attestlog_types::holdings::has_overlap;

use super::{Context, compute_delay};
use crate::error::{Result, StorageError};
use crate::snapshot::Snapshot;

/// The longest pause between passes while a snapshot is unreadable.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct SnapshotScrubber {
    /// The snapshot that the current pass has reached.
    height: Option<u64>,
    /// That snapshot and its remaining chunk indexes, until its last chunk is verified.
    open_snapshot: Option<(Snapshot, std::vec::IntoIter<u32>)>,
    /// The chunk at which the removal of a snapshot interrupted its scrub. The next one continues there, because under
    /// load no snapshot lasts for a whole pass, and they share their keys.
    resume_index: u32,
    /// By height, why the latest scrub of a snapshot failed.
    failures: BTreeMap<u64, String>,
    /// The snapshot that was verified last, if none has failed since.
    verified_height: Option<u64>,
}

impl SnapshotScrubber {
    /// Verifies one chunk, and returns the delay until the next step.
    pub fn run_step(&mut self, context: &Context) -> Result<Duration> {
        let heights = context.snapshots.list_heights()?;
        // A removed snapshot takes disk space for as long as it is open.
        let removed = self.open_snapshot.take_if(|(it, _)| !heights.contains(&it.get_header().height));
        if let Some((_, mut indexes)) = removed {
            self.resume_index = indexes.next().unwrap_or_default();
        }
        if self.open_snapshot.is_none() {
            self.failures.retain(|height, _| heights.contains(height));
            self.height = heights.into_iter().find(|height| Some(*height) > self.height);
        }
        context.reader.set_maintenance_problem("reading a snapshot", self.failures.values().last().cloned());
        let Some(height) = self.height else {
            let max_pause = if self.failures.is_empty() { Duration::MAX } else { RETRY_INTERVAL };
            return Ok(context.config.scrub_interval.min(max_pause));
        };
        match self.verify_chunk(context, height) {
            Ok(byte_count) => Ok(compute_delay(byte_count, context.config.scrub_bytes_per_second)),
            Err(error) if error.is_damage() => {
                context.snapshots.set_readable(height, false);
                let has_failed_before = self.failures.insert(height, error.to_string()).is_some();
                if let Some(verified_height) = self.verified_height.take()
                    && has_failed_before
                    // A read error may pass, so it takes a newer snapshot.
                    && (verified_height > height || !matches!(error, StorageError::Io { .. }))
                    && can_restart_from(context, verified_height)?
                {
                    tracing::error!("removing a snapshot: {error}");
                    context.snapshots.remove(height)?;
                }
                Ok(Duration::ZERO)
            }
            Err(error) => Err(error),
        }
    }

    /// Returns the number of bytes read.
    fn verify_chunk(&mut self, context: &Context, height: u64) -> Result<u64> {
        let open_snapshot = match self.open_snapshot.take() {
            None => context.snapshots.open(height)?.map(|snapshot| {
                let mut indexes = snapshot.get_manifest().list_chunk_indexes();
                let resume_index = std::mem::take(&mut self.resume_index);
                let skipped_count = indexes.iter().take_while(|index| **index < resume_index).count();
                indexes.rotate_left(skipped_count);
                (snapshot, indexes.into_iter())
            }),
            open_snapshot => open_snapshot,
        };
        let Some((snapshot, mut indexes)) = open_snapshot else { return Ok(0) };
        let Some(index) = indexes.next() else {
            self.failures.remove(&height);
            self.verified_height = Some(height);
            context.snapshots.set_readable(height, true);
            return Ok(0);
        };
        let byte_count = snapshot.read_chunk_bytes(index)?.len();
        self.open_snapshot = Some((snapshot, indexes));
        Ok(byte_count as u64)
    }
}

fn can_restart_from(context: &Context, height: u64) -> Result<bool> {
    let durable_height = context.log.state.read().durable_height;
    Ok(height <= durable_height
        && !has_overlap(&context.reader.list_missing_ranges(), &(height + 1..=durable_height))
        && context.snapshots.open_latest(height)?.is_some_and(|latest| latest.get_header().height == height))
}
