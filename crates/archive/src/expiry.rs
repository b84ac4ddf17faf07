//! Deletes the oldest part of an archive. What remains begins with a snapshot and its id window, so it still restores and
//! replays. Links are never deleted.

use std::collections::BTreeSet;

use attestlog_storage::compute_window_start_us;
use attestlog_types::{Header, IncarnationId};

use crate::archive::Archive;
use crate::error::{ArchiveError, Result};
use crate::name::{DayPrefix, LOGS_PREFIX, ObjectName, format_blocks_prefix, format_object_prefix};
use crate::reader::ArchiveReader;
use crate::snapshot::{SnapshotName, format_chunk_path};
use crate::store::map_concurrently;

/// Holds the empty objects `HEIGHT`, and `HEIGHT.running` until that expiry has finished.
const MARKER_PREFIX: &str = "expired";
const RUNNING_SUFFIX: &str = ".running";

fn format_marker_path(height: u64) -> String {
    format!("{MARKER_PREFIX}/{height:012}")
}

/// Where an archive can be cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expiry {
    /// The oldest snapshot that stays.
    pub snapshot: Header,
    /// The blocks up to this height go.
    pub expired_height: u64,
    /// The time of the first block that stays.
    pub first_timestamp_us: u64,
    pub first_position: u64,
}

impl ArchiveReader<'_> {
    /// Returns the latest cut that keeps every block from `before_us` on, and those that keyed retries still need. It has
    /// verified the snapshot and its id window. `None` means that nothing can expire.
    pub fn plan_expiry(&self, before_us: u64) -> Result<Option<Expiry>> {
        let head = self.read_finality(self.catalog.find_last_height()?)?.header;
        let key_period_us =
            1_000_000 * u64::from(self.epochs.get_latest().get_config().limits.key_period_seconds);
        let before_us = before_us.min(head.timestamp_us.saturating_sub(key_period_us));
        let names = self.list_snapshots()?.into_iter().filter(|name| name.timestamp_us <= before_us);
        let Some(state) = self.iter_snapshots(names).next().transpose()? else { return Ok(None) };
        let snapshot = state.finality.header;
        let start_us = compute_window_start_us(self.epochs.get_genesis(), &snapshot);
        // Only a block at or before `start_us` shows that the id window is whole.
        let mut height = self.find_height_by_time(start_us + 1)?.unwrap_or(1).saturating_sub(1);
        let first_ranges = self.list_objects(height..=height)?.into_iter().map(|name| name.range);
        let Some(first) =
            first_ranges.max_by_key(|range| range.first_height).filter(|it| it.first_height > 1)
        else {
            return Ok(None);
        };
        state.verify_chunks()?;
        while height <= snapshot.height {
            let spans = self.read_batch(height..=snapshot.height).map_err(|unreadable| *unreadable.error)?;
            height = spans.last().map_or(u64::MAX, |span| span.certificate.vote.height + 1);
        }
        Ok(Some(Expiry {
            snapshot,
            expired_height: first.first_height - 1,
            first_timestamp_us: first.first_timestamp_us,
            first_position: first.first_position,
        }))
    }
}

impl Archive {
    /// Returns the height up to which an expiry has begun to delete, or 0. No writer adds blocks there. Whoever can write the
    /// archive can set it, so it excuses no loss.
    pub fn read_expired_height(&self) -> Result<u64> {
        let names = self.store.list_names(MARKER_PREFIX)?.objects;
        Ok(names
            .iter()
            .filter_map(|name| name.parse().ok())
            .filter(|height| *height < u64::MAX)
            .max()
            .unwrap_or(0))
    }

    pub(crate) fn write_expiry_marker(&self, height: u64) -> Result<()> {
        self.store.write_object(&format_marker_path(height), Vec::new())
    }

    /// An expiry lists the manifests after it has written its marker, and a writer calls this after it has written its
    /// manifest. So the expiry spares the writer's chunks, or has deleted them before the writer reads them back.
    pub(crate) fn check_no_expiry_runs(&self) -> Result<()> {
        if self.store.list_names(MARKER_PREFIX)?.objects.iter().any(|name| name.ends_with(RUNNING_SUFFIX)) {
            let reason =
                "an expiry is running; if it was interrupted, repeat `attestlog archive expire`".into();
            return Err(ArchiveError::Unavailable {
                action: "confirm a snapshot in",
                url: self.format_url(),
                reason,
            });
        }
        Ok(())
    }

    /// Deletes what `expiry` cuts off, also in replaced incarnations, and returns the number of those objects. It is safe to
    /// kill and to repeat.
    pub fn expire_objects(&self, expiry: &Expiry, report_progress: impl Fn(u64, u64)) -> Result<u64> {
        let marker = format_marker_path(expiry.expired_height);
        self.store.write_object(&format!("{marker}{RUNNING_SUFFIX}"), Vec::new())?;
        self.write_expiry_marker(expiry.expired_height)?;
        let (mut block_paths, mut snapshots) = (self.list_expired_runs(expiry.first_position)?, Vec::new());
        for incarnation in
            self.store.list_names(LOGS_PREFIX)?.prefixes.iter().filter_map(|name| name.parse().ok())
        {
            block_paths.extend(self.list_expired_blocks(incarnation, expiry)?);
            snapshots.extend(self.list_snapshots(incarnation)?);
        }
        let (expired, kept): (Vec<_>, Vec<_>) =
            snapshots.into_iter().partition(|name| name.timestamp_us < expiry.snapshot.timestamp_us);
        let chunk_paths = self.list_unshared_chunks(&expired, &kept)?;
        // The manifests go last, since only they name the chunks that a repeated expiry must delete.
        let stages = [block_paths, chunk_paths, expired.iter().map(SnapshotName::format_path).collect()];
        let (total_count, mut deleted_count) = (stages.iter().map(|paths| paths.len() as u64).sum(), 0);
        for paths in stages.iter().flat_map(|paths| paths.chunks(256)) {
            map_concurrently(paths, |path| self.store.delete_object(path))
                .into_iter()
                .collect::<Result<()>>()?;
            deleted_count += paths.len() as u64;
            report_progress(deleted_count, total_count);
        }
        let names = self.store.list_names(MARKER_PREFIX)?.objects;
        let is_finished = |name: &&String| {
            name.strip_suffix(RUNNING_SUFFIX)
                .and_then(|it| it.parse().ok())
                .is_some_and(|it: u64| it <= expiry.expired_height)
        };
        (names.iter().filter(is_finished))
            .try_for_each(|name| self.store.delete_object(&format!("{MARKER_PREFIX}/{name}")))?;
        Ok(total_count)
    }

    fn list_expired_blocks(&self, incarnation: IncarnationId, expiry: &Expiry) -> Result<Vec<String>> {
        let days = self.store.list_names(&format_blocks_prefix(incarnation))?.prefixes;
        let days = days
            .iter()
            .filter_map(|name| DayPrefix::parse(name))
            .filter(|day| day.first_height <= expiry.expired_height);
        let mut paths = Vec::new();
        for day in days.map(Some).chain([None]) {
            let file_names = self.store.list_names(&format_object_prefix(incarnation, day))?.objects;
            let names =
                file_names.iter().filter_map(|file_name| ObjectName::parse(incarnation, day, file_name));
            let is_expired = |name: &ObjectName| {
                name.next_height <= expiry.expired_height + 1
                    && name.range.first_timestamp_us < expiry.first_timestamp_us
            };
            paths.extend(names.filter(is_expired).map(|name| name.format_path()));
        }
        Ok(paths)
    }

    /// Returns the chunks that only `expired` name.
    fn list_unshared_chunks(&self, expired: &[SnapshotName], kept: &[SnapshotName]) -> Result<Vec<String>> {
        let list_chunks = |name: &SnapshotName| match self.read_manifest(name) {
            // No reader finds the chunks of such a snapshot.
            Err(error) if error.is_damage() => Ok(Vec::new()),
            result => result.map(|(_, manifest)| {
                manifest
                    .list_chunk_indexes()
                    .into_iter()
                    .map(|index| format_chunk_path(&manifest, index))
                    .collect()
            }),
        };
        let mut paths = BTreeSet::new();
        for name in expired {
            paths.extend(list_chunks(name)?);
        }
        for name in kept.iter().take(if paths.is_empty() { 0 } else { kept.len() }) {
            list_chunks(name)?.iter().for_each(|path| _ = paths.remove(path));
        }
        Ok(paths.into_iter().collect())
    }
}
