//! Rewrites a damaged segment without its damaged spans. That leaves an ordinary gap to backfill,
//! and rebuilds a damaged id index without any peer.

use super::Context;
use super::merge::copy_span;
use super::quarantine::QUARANTINE_SUFFIX;
use crate::catalog::Segment;
use crate::error::Result;
use crate::segment::SegmentWriter;

pub(super) fn salvage_damaged_segments(context: &Context) -> Result<()> {
    let segments = context.log.state.read().damaged_segments.clone();
    segments.into_iter().try_for_each(|segment| salvage_segment(context, segment))
}

/// A crash leaves the original, which supersedes its pieces, or the pieces alone.
fn salvage_segment(context: &Context, segment: Segment) -> Result<()> {
    let mut writer = context.create_segment_writer("repair");
    copy_intact_spans(context, segment, &mut writer)?;
    writer.finish_segment()?;
    let pieces = writer.take_finished_ranges();
    let is_repaired = pieces == [segment.range];
    if !is_repaired {
        // Before the gap appears, so that it never counts as lost.
        context.log.state.write().policy.quarantined_ranges.push(segment.range.get_heights());
    }
    context.log.replace_segments(&[segment], &pieces);
    if is_repaired {
        return Ok(());
    }
    // The file is kept, in case that no peer has the lost blocks any more. `quarantine` reads it again.
    let (directory, name) = (&context.log.segment_directory, segment.range.format_file_name());
    match directory.rename_file(&name, &format!("{name}{QUARANTINE_SUFFIX}")) {
        Err(error) if error.is_file_missing() => Ok(()),
        result => result.and_then(|()| directory.sync()),
    }
}

fn copy_intact_spans(context: &Context, segment: Segment, writer: &mut SegmentWriter) -> Result<()> {
    let file = match context.log.open_segment(segment) {
        Err(error) if error.is_damage() || error.is_file_missing() => return Ok(()),
        result => result?,
    };
    for span_index in 0..file.get_span_count() {
        match copy_span(&file, span_index, writer) {
            Err(error) if error.is_damage() => context.log.state.write().mark_damage(&error),
            result => drop(result?),
        }
    }
    Ok(())
}
