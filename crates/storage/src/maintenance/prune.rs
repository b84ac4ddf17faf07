//! Retention: removes the oldest segments, after copying them to the archive directory if there is one.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use attestlog_types::Header;
use attestlog_types::holdings::subtract_ranges;

use super::archive_directory::ArchiveDirectory;
use super::{Context, compute_delay};
use crate::catalog::{HeldRange, Segment};
use crate::error::{Result, StorageError, format_heights};
use crate::manifest::{Condition, Manifest};
use crate::segment::SectionCursor;
use crate::snapshot::compute_window_start_us;

const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// The backfill of an archive's hole is retried during `max_age` divided by this, because a holder may return.
const GRACE_DIVISOR: u32 = 10;
/// A segment is archived this share of `max_age` before its first block expires. Nodes with the same `retention` may
/// then prune that block, which would leave it in one data directory.
const EARLY_ARCHIVING_DIVISOR: u32 = 10;
/// Twice the files that one import writes.
const MAX_DRAINED_SEGMENTS: usize = 8;

#[derive(Default)]
pub(super) struct Pruner {
    pub archive: Option<ArchiveDirectory>,
    /// See [`super::Maintenance::delay_archiving`].
    pub min_final_height: u64,
    has_run: bool,
    /// Archives only what it can remove.
    is_disk_full: bool,
    /// With whether the segment stays in the log.
    copy: Option<(Segment, bool, SectionCursor)>,
    /// Heights that the backfill could not get from any peer, with the log's time at the first failure.
    unavailable_heights: BTreeMap<u64, u64>,
}

impl Pruner {
    pub fn new(context: &mut Context) -> Result<Self> {
        let path =
            context.config.retention.as_ref().and_then(|retention| retention.archive_directory.as_ref());
        let archive = path.map(|path| ArchiveDirectory::open(context, path)).transpose()?;
        // The pruned height may be that of a backup's source, whose blocks never reached this archive.
        if let Some(complete_height) = archive.as_ref().map(ArchiveDirectory::get_complete_height)
            && complete_height < context.manifest.pruned_height
            && (complete_height > 0 || context.manifest.initial_condition == Condition::Restored)
        {
            context.manifest.pruned_height = complete_height;
            context.log.state.write().pruned_height = complete_height;
        }
        Ok(Self { archive, ..Self::default() })
    }

    pub fn record_unavailable_height(&mut self, context: &Context, height: u64) {
        self.unavailable_heights.entry(height).or_insert(context.reader.get_final_header().timestamp_us);
    }

    /// Makes the backfill fetch what the archive has lost. It follows `new`, when the accepted losses are not loaded yet.
    fn plan_refill(&self, context: &mut Context) {
        if let Some(lost) =
            self.archive.as_ref().and_then(|it| it.list_lost_heights(context).first().cloned())
        {
            context.manifest.pruned_height = context.manifest.pruned_height.min(lost.start() - 1);
            let mut state = context.log.state.write();
            state.pruned_height = state.pruned_height.min(context.manifest.pruned_height);
        }
    }

    /// Copies one section or removes one segment, and returns the delay until the next step.
    pub fn run_step(&mut self, context: &mut Context) -> Result<Duration> {
        if !std::mem::replace(&mut self.has_run, true) {
            self.plan_refill(context);
        }
        let discarded_height = context.log.state.write().policy.discarded_height.take();
        if let Some(pruned_height) =
            discarded_height.filter(|height| *height > context.manifest.pruned_height)
        {
            context.write_manifest(Manifest { pruned_height, ..context.manifest.clone() })?;
            context.log.state.write().pruned_height = pruned_height;
        }
        let (segment, is_early, cursor) = if let Some((segment, is_early, cursor)) = self.copy.take() {
            (segment, is_early, Some(cursor))
        } else if let Some(segment) = self.select_segment(context)? {
            (segment, false, None)
        } else if let Some(segment) = self.select_early_segment(context)? {
            (segment, true, None)
        } else {
            return Ok(SEARCH_INTERVAL);
        };
        if !context.log.state.read().catalog.contains(&segment) {
            return Ok(Duration::ZERO);
        }
        let is_above_hole =
            self.list_holes(context).first().is_some_and(|hole| *hole.start() < segment.range.first_height);
        let mut pruned_height = if is_above_hole { 0 } else { segment.range.last_height };
        if let Some(archive) = &mut self.archive {
            match context.log.try_segment(segment, || copy_section(context, archive, segment, cursor)) {
                Ok(Some(Ok(Some((byte_count, cursor))))) => {
                    self.copy = Some((segment, is_early, cursor));
                    return Ok(compute_delay(byte_count, context.config.background_bytes_per_second));
                }
                Ok(Some(result)) => result.and_then(|_| archive.add_segment(context, segment.range))?,
                Err(error) if !error.is_damage() => return Err(error),
                _ => return Ok(SEARCH_INTERVAL),
            }
            let archived_height = find_archived_end(context, archive, segment.range.last_height);
            let certified_height = archive.extend_to_certificate(context, archived_height)?;
            // The removal copies it again, which verifies both files.
            if is_early {
                // No tool opens an archive without a manifest, which must not end above a gap.
                if !is_above_hole && archive.list_runs().len() == 1 {
                    archive.seal_up_to(certified_height)?;
                }
                return Ok(Duration::ZERO);
            }
            if !is_above_hole {
                pruned_height = archived_height;
                archive.seal_up_to(certified_height)?;
            }
        }
        remove_segment(context, segment, pruned_height)?;
        Ok(Duration::ZERO)
    }

    /// Ends at the first segment that cannot be removed.
    pub fn prune_all(&mut self, context: &mut Context) -> Result<()> {
        self.is_disk_full = true;
        while self.run_step(context)?.is_zero() || self.copy.is_some() {}
        Ok(())
    }

    pub fn is_due_for_archive(&self, context: &Context, header: &Header) -> bool {
        self.archive.is_some() && Some(header.timestamp_us) < context.log.state.read().compute_expiry_us()
    }

    /// Archives expired segments above `height` without pacing. A backfill of older blocks calls it first, so that it
    /// cannot outrun the archive and fill the data disk.
    pub fn drain_segments_above(&mut self, context: &mut Context, height: u64) -> Result<()> {
        for _ in 0..MAX_DRAINED_SEGMENTS {
            if self.archive.is_none()
                || self.select_segment(context)?.is_none_or(|it| it.range.first_height <= height)
            {
                break;
            }
            while self.run_step(context).map(|_| self.copy.is_some())? {}
        }
        Ok(())
    }

    fn is_suspended(&self, context: &Context) -> bool {
        let is_delayed = self.archive.is_some() && context.reader.get_final_height() < self.min_final_height;
        is_delayed || context.reader.get_fork_height().is_some()
    }

    /// Returns an unexpired segment that is due for the archive.
    fn select_early_segment(&self, context: &Context) -> Result<Option<Segment>> {
        let archive = self.archive.as_ref().filter(|_| !self.is_disk_full && !self.is_suspended(context));
        let Some((archive, retention)) = archive.zip(context.config.retention.as_ref()) else {
            return Ok(None);
        };
        let (max_age, runs) = (retention.max_age, archive.list_runs());
        let [expiry_us, due_us] =
            [max_age, max_age - max_age / EARLY_ARCHIVING_DIVISOR].map(|age| compute_cutoff_us(context, age));
        let is_unarchived = |range: HeldRange| {
            runs.iter()
                .all(|run| run.first_height > range.first_height || run.last_height < range.last_height)
        };
        let mut due = list_unneeded_segments(context, |range| range.first_timestamp_us < due_us)?.into_iter();
        Ok(due.find(|it| it.range.last_timestamp_us >= expiry_us && is_unarchived(it.range)))
    }

    /// Returns the segment to remove next. The one above a hole stays, because the backfill verifies by its hash.
    fn select_segment(&mut self, context: &Context) -> Result<Option<Segment>> {
        let Some(retention) = &context.config.retention else { return Ok(None) };
        if self.is_suspended(context) {
            return Ok(None);
        }
        self.unavailable_heights.retain(|height, _| {
            *height > context.manifest.pruned_height && !context.log.state.read().holds_block(*height)
        });
        let expiry_us = compute_cutoff_us(context, retention.max_age);
        let expired = list_unneeded_segments(context, |range| range.last_timestamp_us < expiry_us)?;
        let mut holes = self.list_holes(context);
        holes.retain(|hole| expired.last().is_some_and(|segment| *hole.end() < segment.range.first_height));
        let cause = self.archive.as_ref().filter(|_| !holes.is_empty()).map(|archive| {
            let (path, heights) = (archive.directory.path.display(), format_heights(&holes));
            format!("neither this node nor the archive {path} holds {heights}; waiting for the backfill")
        });
        context.reader.set_maintenance_problem("archiving", cause);
        Ok(expired
            .into_iter()
            .find(|segment| holes.iter().all(|hole| hole.end() + 1 != segment.range.first_height)))
    }

    /// Returns the unpruned heights that the log and the archive both lack, for as long as a peer may provide them.
    fn list_holes(&self, context: &Context) -> Vec<RangeInclusive<u64>> {
        let (Some(archive), Some(retention)) = (&self.archive, &context.config.retention) else {
            return Vec::new();
        };
        let now_us = context.reader.get_final_header().timestamp_us;
        let accepted_losses = context.log.state.read().policy.accepted_losses.clone();
        let excluded = archive.list_runs().into_iter().map(|run| run.get_heights()).chain(accepted_losses);
        let mut holes = subtract_ranges(context.reader.list_missing_ranges(), excluded);
        holes.retain(|hole| {
            let waited_us =
                self.unavailable_heights.get(hole.end()).map(|time_us| now_us.saturating_sub(*time_us));
            waited_us
                .is_none_or(|waited_us| Duration::from_micros(waited_us) < retention.max_age / GRACE_DIVISOR)
        });
        holes
    }
}

/// Returns the timestamp before which a block is older than `age`.
fn compute_cutoff_us(context: &Context, age: Duration) -> u64 {
    let age_us = u64::try_from(age.as_micros()).unwrap_or(u64::MAX);
    context.reader.get_final_header().timestamp_us.saturating_sub(age_us)
}

/// Returns the oldest segments that satisfy `is_due` and that no snapshot needs, in ascending order.
fn list_unneeded_segments(context: &Context, is_due: impl Fn(&HeldRange) -> bool) -> Result<Vec<Segment>> {
    let state = context.log.state.read();
    let (sealed_height, durable_height) = (state.chain.get_sealed().header.height, state.durable_height);
    let pairs = state.catalog.get_segments().windows(2).map(|pair| (pair[0], pair[1]));
    let pairs: Vec<_> = pairs
        .take_while(|(segment, _)| is_due(&segment.range) && segment.range.last_height <= sealed_height)
        .collect();
    drop(state);
    if pairs.is_empty() {
        return Ok(Vec::new());
    }
    // Recovery falls back to the oldest snapshot. It needs the blocks above it and its id window.
    let oldest_height =
        context.snapshots.list_heights()?.first().copied().filter(|height| *height <= durable_height);
    let Some(snapshot) =
        oldest_height.map(|height| context.snapshots.open_latest(height)).transpose()?.flatten()
    else {
        return Ok(Vec::new());
    };
    let window_start_us = compute_window_start_us(&context.log.genesis, snapshot.get_header());
    // Only a block at or before the window's start proves to recovery that the window is whole.
    let unneeded = pairs.into_iter().take_while(|(_, next)| next.range.first_timestamp_us <= window_start_us);
    Ok(unneeded.map(|(segment, _)| segment).collect())
}

/// Returns the section's length and the cursor, or `None` once the copy is durable. The inner error is the archive's,
/// which is no damage to `segment`.
fn copy_section(
    context: &Context,
    archive: &ArchiveDirectory,
    segment: Segment,
    cursor: Option<SectionCursor>,
) -> Result<Result<Option<(u64, SectionCursor)>>> {
    if cursor.is_none()
        && let Err(error) = archive.prepare_copy(context, segment.range.last_height)
    {
        return Ok(Err(error));
    }
    let (source, destination) = (&context.log.segment_directory, &archive.segments.directory);
    let open = || {
        SectionCursor::open(source, segment.range, context.log.genesis.get_cluster_id(), Some(destination))
    };
    let advance = |mut cursor: SectionCursor| Ok(cursor.advance()?.map(|byte_count| (byte_count, cursor)));
    let result = cursor.map_or_else(open, Ok).and_then(advance);
    match &result {
        Err(StorageError::Io { path, .. }) if path.starts_with(&destination.path) => Ok(result),
        _ => result.map(Ok),
    }
}

/// Returns the last of the heights from `height` on that only the archive holds.
fn find_archived_end(context: &Context, archive: &ArchiveDirectory, height: u64) -> u64 {
    let run = archive.list_runs().into_iter().find(|run| run.get_heights().contains(&height));
    let state = context.log.state.read();
    let next = state.catalog.get_segments_from(|range| range.last_height > height).first();
    run.zip(next).map_or(height, |(run, next)| run.last_height.min(next.range.first_height - 1).max(height))
}

fn remove_segment(context: &mut Context, segment: Segment, pruned_height: u64) -> Result<()> {
    let pruned_height = context.manifest.pruned_height.max(pruned_height);
    let manifest = Manifest { pruned_height, ..context.manifest.clone() };
    // The manifest comes first, or a crash would make the backfill fetch the segment again. On a full disk
    // it has no room before the removal.
    let is_disk_full = match context.write_manifest(manifest.clone()) {
        Err(error) if error.is_disk_full() => true,
        result => result.map(|()| false)?,
    };
    context.manifest.pruned_height = pruned_height;
    context.log.state.write().pruned_height = pruned_height;
    context.log.replace_segments(&[segment], &[]);
    context.log.segment_directory.remove_file(&segment.range.format_file_name())?;
    context.log.segment_directory.sync()?;
    if is_disk_full { context.write_manifest(manifest) } else { Ok(()) }
}
