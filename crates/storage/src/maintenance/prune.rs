//! Retention: removes the oldest segments, after copying them to the archive directory if there is one.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::time::Duration;

use attestlog_types::TransferId;

use super::{Context, compute_delay};
use crate::catalog::{SEGMENT_DIRECTORY, Segment, list_segments, list_uncovered_heights};
use crate::config::RetentionConfig;
use crate::epochs::{read_epochs, write_proof};
use crate::error::{Result, StorageError, format_heights};
use crate::file_system::{Directory, DirectoryLock};
use crate::manifest::{CertifiedHeader, Condition, Manifest};
use crate::segment::SectionCursor;

const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// Pruning waits for unavailable blocks during `max_age` divided by this, because a peer that holds them may return.
const GRACE_DIVISOR: u32 = 10;

#[derive(Default)]
pub(super) struct Pruner {
    copy: Option<(Segment, SectionCursor)>,
    /// Heights that the backfill could not get from any peer.
    unavailable_heights: BTreeSet<u64>,
    _archive_lock: Option<DirectoryLock>,
}

impl Pruner {
    /// Refuses an archive directory that is in use, is a data directory, or belongs to another cluster.
    pub fn new(context: &Context) -> Result<Self> {
        let path =
            context.config.retention.as_ref().and_then(|retention| retention.archive_directory.as_ref());
        let Some(archive) = path.map(|path| context.log.directory.with_path(path)) else {
            return Ok(Self::default());
        };
        archive.join(SEGMENT_DIRECTORY).create()?;
        let lock = archive.lock()?;
        match Manifest::read(&archive, context.log.genesis.get_cluster_id()) {
            Err(error) if !error.is_damage() => Err(error),
            Ok(Some(manifest)) if manifest.durable_sequence > 0 => {
                Err(StorageError::NotEmpty { path: archive.path })
            }
            _ => {
                let archived = list_segments(&archive.join(SEGMENT_DIRECTORY))?;
                context.log.state.write().policy.add_archived_ranges(&archived.current);
                Ok(Self { _archive_lock: Some(lock), ..Self::default() })
            }
        }
    }

    pub fn record_unavailable_height(&mut self, height: u64) {
        self.unavailable_heights.insert(height);
    }

    /// Copies one section or removes one segment, and returns the delay until the next step.
    pub fn run_step(&mut self, context: &mut Context) -> Result<Duration> {
        let Some(retention) = context.config.retention.clone() else { return Ok(Duration::MAX) };
        let (segment, cursor) = match self.copy.take() {
            Some((segment, cursor)) => (segment, Some(cursor)),
            None => match self.select_segment(context, &retention)? {
                Some(segment) => (segment, None),
                None => return Ok(SEARCH_INTERVAL),
            },
        };
        if !context.log.state.read().catalog.contains(&segment) {
            return Ok(Duration::ZERO);
        }
        if let Some(path) = &retention.archive_directory {
            let archive = context.log.directory.with_path(path);
            match context.log.try_segment(segment, || copy_section(context, &archive, segment, cursor)) {
                Ok(Some(Some((byte_count, cursor)))) => {
                    self.copy = Some((segment, cursor));
                    return Ok(compute_delay(byte_count, context.config.background_bytes_per_second));
                }
                Ok(Some(None)) => extend_archive(context, &archive, segment)?,
                Err(error) if !error.is_damage() => return Err(error),
                _ => return Ok(SEARCH_INTERVAL),
            }
            context.log.state.write().policy.add_archived_ranges(&[segment.range]);
        }
        remove_segment(context, segment)?;
        Ok(Duration::ZERO)
    }

    /// Returns the segment to remove next. Removing it ends the backfill of all lower heights, so it waits
    /// for those that the archive lacks, for as long as a peer may provide them.
    fn select_segment(&mut self, context: &Context, retention: &RetentionConfig) -> Result<Option<Segment>> {
        let expired = find_expired_segment(context, retention)?;
        let first_height = context.manifest.pruned_height + 1;
        self.unavailable_heights
            .retain(|height| *height >= first_height && !context.log.state.read().holds_block(*height));
        let mut waiting_cause = None;
        if let (Some((segment, age)), Some(path)) = (expired, &retention.archive_directory)
            && segment.range.first_height > first_height
        {
            let archived = list_segments(&context.log.directory.with_path(path).join(SEGMENT_DIRECTORY))?;
            let last_height = segment.range.first_height - 1;
            let holes = list_uncovered_heights(first_height..=last_height, &archived.current);
            let cause = format!(
                "neither this node nor the archive {} holds {}",
                path.display(),
                format_heights(&holes)
            );
            let is_abandoned = self.unavailable_heights.contains(&last_height)
                && age > retention.max_age.saturating_add(retention.max_age / GRACE_DIVISOR);
            match (holes.is_empty(), is_abandoned) {
                (true, _) => {}
                (false, true) => {
                    tracing::warn!("{cause}, and no peer provides them; pruning continues above them")
                }
                (false, false) => waiting_cause = Some(format!("{cause}; waiting for the backfill")),
            }
        }
        let selected = expired.filter(|_| waiting_cause.is_none()).map(|(segment, _)| segment);
        context.reader.set_maintenance_problem("archiving", waiting_cause);
        Ok(selected)
    }
}

/// Returns the oldest segment and its age, if it has expired and no snapshot needs it.
fn find_expired_segment(
    context: &Context,
    retention: &RetentionConfig,
) -> Result<Option<(Segment, Duration)>> {
    let state = context.log.state.read();
    let &[segment, next_segment, ..] = state.catalog.get_segments() else { return Ok(None) };
    let (tip, durable_height) = (state.chain.get_tip().header, state.durable_height);
    let age = Duration::from_micros(tip.timestamp_us.saturating_sub(segment.range.last_timestamp_us));
    let is_sealed = segment.range.last_height <= state.chain.get_sealed().header.height;
    drop(state);
    if age <= retention.max_age || !is_sealed {
        return Ok(None);
    }
    // Recovery falls back to the oldest snapshot. It needs the blocks above it and its id window.
    let oldest_height =
        context.snapshots.list_heights()?.first().copied().filter(|height| *height <= durable_height);
    let Some(snapshot) =
        oldest_height.map(|height| context.snapshots.open_latest(height)).transpose()?.flatten()
    else {
        return Ok(None);
    };
    let genesis = &context.log.genesis;
    let oldest_id_ms = *genesis.get_admitted_id_times(snapshot.get_header().timestamp_us).start();
    let window_start_us = *genesis.get_id_window_us(&TransferId::new(oldest_id_ms, 0)).start();
    // Only a block at or before the window's start proves to recovery that the window is whole.
    Ok((next_segment.range.first_timestamp_us <= window_start_us).then_some((segment, age)))
}

/// Returns the section's length and the cursor, or `None` once the copy is durable.
fn copy_section(
    context: &Context,
    archive: &Directory,
    segment: Segment,
    cursor: Option<SectionCursor>,
) -> Result<Option<(u64, SectionCursor)>> {
    let open = || {
        let cluster_id = context.log.genesis.get_cluster_id();
        let destination = archive.join(SEGMENT_DIRECTORY);
        SectionCursor::open(&context.log.segment_directory, segment.range, cluster_id, Some(&destination))
    };
    let mut cursor = cursor.map_or_else(open, Ok)?;
    Ok(cursor.advance()?.map(|byte_count| (byte_count, cursor)))
}

/// Moves the archive's final height to the end of `segment`, if a certificate is there to end it.
fn extend_archive(context: &Context, archive: &Directory, segment: Segment) -> Result<()> {
    let height = segment.range.last_height;
    let Some(certificate) = context.reader.read_certificate(height)? else { return Ok(()) };
    let cluster_id = context.log.genesis.get_cluster_id();
    let archived_epoch = read_epochs(archive, context.log.genesis.clone()).get_latest().epoch;
    context
        .reader
        .get_epochs()
        .get_proofs(archived_epoch)
        .iter()
        .try_for_each(|proof| write_proof(archive, proof))?;
    let archived = Manifest::read(archive, cluster_id).ok().flatten().and_then(|manifest| manifest.sealed);
    if archived.is_some_and(|archived| archived.header.height >= height) {
        return Ok(());
    }
    let sealed = Some(CertifiedHeader { header: context.reader.read_header(height)?, certificate });
    Manifest { sealed, ..Manifest::new(Condition::Restored) }.write(archive, cluster_id)
}

fn remove_segment(context: &mut Context, segment: Segment) -> Result<()> {
    let pruned_height = context.manifest.pruned_height.max(segment.range.last_height);
    let manifest = Manifest { pruned_height, ..context.manifest.clone() };
    // The manifest comes first, or a crash would make the backfill fetch the segment again. On a full disk
    // it has no room before the removal.
    let is_disk_full = match context.write_manifest(manifest.clone()) {
        Err(StorageError::Io { error, .. }) if error.kind() == ErrorKind::StorageFull => true,
        result => result.map(|()| false)?,
    };
    context.manifest.pruned_height = pruned_height;
    context.log.state.write().pruned_height = pruned_height;
    context.log.replace_segments(&[segment], &[]);
    context.log.segment_directory.remove_file(&segment.range.format_file_name())?;
    context.log.segment_directory.sync()?;
    if is_disk_full { context.write_manifest(manifest) } else { Ok(()) }
}
