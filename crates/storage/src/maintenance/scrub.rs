//! Reads every segment slowly, so that damage is found while peers still have a good copy.

use std::time::Duration;

use super::{Context, DAMAGE_PAUSE, compute_delay, compute_listing_interval};
use crate::catalog::Segment;
use crate::error::Result;
use crate::segment::SectionCursor;

#[derive(Default)]
pub(super) struct Scrubber {
    /// The current pass has covered this height. `None` before the first pass.
    covered_height: Option<u64>,
    open_segment: Option<(Segment, SectionCursor)>,
}

impl Scrubber {
    /// Verifies one section, and returns the delay until the next step.
    pub fn run_step(&mut self, context: &Context) -> Result<Duration> {
        let log = &context.log;
        let (segment, cursor) = match self.open_segment.take() {
            Some((segment, cursor)) => (segment, Some(cursor)),
            None => match self.select_segment(context) {
                Some(segment) => (segment, None),
                None => return Ok(context.config.scrub_interval),
            },
        };
        let open =
            || SectionCursor::open(&log.segment_directory, segment.range, log.genesis.get_cluster_id(), None);
        let advance = || {
            let mut cursor = cursor.map_or_else(open, Ok)?;
            Ok(cursor.advance()?.map(|byte_count| (byte_count, cursor)))
        };
        match log.try_segment(segment, advance).map(Option::flatten) {
            Ok(Some((byte_count, cursor))) => {
                self.open_segment = Some((segment, cursor));
                Ok(compute_delay(byte_count, context.config.scrub_bytes_per_second))
            }
            Err(error) if !error.is_damage() => Err(error),
            Err(_) => Ok(DAMAGE_PAUSE),
            Ok(None) => Ok(Duration::ZERO),
        }
    }

    /// Returns the next segment, or `None` at the end of a pass.
    fn select_segment(&mut self, context: &Context) -> Option<Segment> {
        let state = context.log.state.read();
        // The first pass starts at a random height. Otherwise a node that restarts more often than a
        // pass takes would never reach the later segments.
        let random_height = context.config.seed[1] % (state.durable_height + 1);
        let covered_height = self.covered_height.unwrap_or(random_height);
        let segment =
            state.catalog.get_segments_from(|range| range.last_height > covered_height).first().copied();
        self.covered_height = Some(segment.map_or(0, |segment| segment.range.last_height));
        segment
    }
}

/// Marks the segments whose files have disappeared as damaged, long before a pass would reach them. Returns the delay
/// until the next call.
pub(super) fn check_segment_files(context: &Context) -> Result<Duration> {
    let log = &context.log;
    let segments = log.state.read().catalog.get_segments().to_vec();
    let names = log.segment_directory.list_files()?;
    for &segment in segments.iter().filter(|it| names.binary_search(&it.range.format_file_name()).is_err()) {
        let open =
            || SectionCursor::open(&log.segment_directory, segment.range, log.genesis.get_cluster_id(), None);
        // The log records the damage.
        let _ = log.try_segment(segment, open);
    }
    Ok(compute_listing_interval(names.len()))
}
