//! Reads every snapshot slowly and removes the damaged ones, which would otherwise take the place of a
//! usable snapshot and fail every audit of the directory.

use std::time::Duration;

use super::{Context, compute_delay};
use crate::error::Result;
use crate::snapshot::Snapshot;

#[derive(Default)]
pub(super) struct SnapshotScrubber {
    /// The snapshot that the current pass has reached.
    height: Option<u64>,
    /// That snapshot and its remaining chunk indexes, until its last chunk is verified.
    open_snapshot: Option<(Snapshot, std::vec::IntoIter<u32>)>,
}

impl SnapshotScrubber {
    /// Verifies one chunk, and returns the delay until the next step.
    pub fn run_step(&mut self, context: &Context) -> Result<Duration> {
        if self.open_snapshot.is_none() {
            let heights = context.snapshots.list_heights()?;
            self.height = heights.into_iter().find(|height| Some(*height) > self.height);
        }
        let Some(height) = self.height else { return Ok(context.config.scrub_interval) };
        match self.verify_chunk(context, height) {
            Ok(byte_count) => Ok(compute_delay(byte_count, context.config.scrub_bytes_per_second)),
            Err(error) if error.is_damage() => {
                tracing::error!("removing a snapshot: {error}");
                context.snapshots.remove(height)?;
                Ok(Duration::ZERO)
            }
            Err(error) => Err(error),
        }
    }

    /// Returns the number of bytes read.
    fn verify_chunk(&mut self, context: &Context, height: u64) -> Result<u64> {
        let open_snapshot = match self.open_snapshot.take() {
            None => context.snapshots.open(height)?.map(|snapshot| {
                let indexes = snapshot.get_manifest().list_chunk_indexes().into_iter();
                (snapshot, indexes)
            }),
            open_snapshot => open_snapshot,
        };
        let Some((snapshot, mut indexes)) = open_snapshot else { return Ok(0) };
        let Some(index) = indexes.next() else { return Ok(0) };
        let byte_count = snapshot.read_chunk_bytes(index)?.len();
        self.open_snapshot = Some((snapshot, indexes));
        Ok(byte_count as u64)
    }
}
