//! Retention: removes the expired segments that no snapshot needs, and that the node has read back from its archives.

use std::time::Duration;

use attestlog_types::holdings::subtract_ranges;

use super::Context;
use crate::catalog::Segment;
use crate::error::Result;
use crate::manifest::Manifest;
use crate::snapshot::compute_window_start_us;

const SEARCH_INTERVAL: Duration = Duration::from_secs(1);

/// Removes one segment, and returns the delay until the next step.
pub(super) fn prune_segment(context: &mut Context) -> Result<Duration> {
    let discarded_height = context.log.state.read().find_discarded_height();
    if let Some(pruned_height) = discarded_height.filter(|height| *height > context.manifest.pruned_height) {
        context.write_manifest(Manifest { pruned_height, ..context.manifest.clone() })?;
        context.log.state.write().pruned_height = pruned_height;
    }
    let Some(segment) = select_segment(context)? else { return Ok(SEARCH_INTERVAL) };
    remove_segment(context, segment).map(|()| Duration::ZERO)
}

fn select_segment(context: &Context) -> Result<Option<Segment>> {
    let state = context.log.state.read();
    let (Some(expiry_us), None) = (state.compute_expiry_us(), state.fork_height) else { return Ok(None) };
    let (sealed_height, durable_height) = (state.chain.get_sealed().header.height, state.durable_height);
    let is_prunable = |segment: &Segment| {
        state.retention.is_some_and(|retention| !retention.has_archives)
            || subtract_ranges([segment.range.get_heights()], state.archived.prunable.clone()).is_empty()
    };
    let mut expired = (state.catalog.get_segments().windows(2).map(|pair| (pair[0], pair[1])))
        .take_while(|(it, _)| it.range.last_timestamp_us < expiry_us && it.range.last_height <= sealed_height)
        .peekable();
    if expired.peek().is_none() {
        return Ok(None);
    }
    let candidate = expired.find(|(segment, _)| is_prunable(segment));
    drop(state);
    // Recovery falls back to the oldest snapshot. It needs the blocks above it and its id window.
    let oldest_height =
        context.snapshots.list_heights()?.first().copied().filter(|height| *height <= durable_height);
    let snapshot = oldest_height.map(|height| context.snapshots.open_latest(height)).transpose()?.flatten();
    let window_start_us = snapshot.map(|it| compute_window_start_us(&context.log.genesis, it.get_header()));
    let window_start_us = window_start_us.unwrap_or(0);
    context.log.state.write().window_start_us = window_start_us;
    // Only a block at or before the window's start proves to recovery that the window is whole.
    Ok(candidate
        .filter(|(_, next)| next.range.first_timestamp_us <= window_start_us)
        .map(|(segment, _)| segment))
}

fn remove_segment(context: &mut Context, segment: Segment) -> Result<()> {
    let pruned_height = context.manifest.pruned_height.max(segment.range.last_height);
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
