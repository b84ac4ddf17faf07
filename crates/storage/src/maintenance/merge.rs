//! Joins small adjacent segments, so that a year of log is tens of thousands of files, not millions.

use std::time::Duration;

use super::{Context, compute_delay};
use crate::catalog::Segment;
use crate::error::Result;
use crate::segment::{SegmentFile, SegmentWriter};

const SEARCH_INTERVAL: Duration = Duration::from_secs(5);
const MIN_INPUT_COUNT: usize = 8;
const MAX_INPUT_COUNT: usize = 64;
/// A merge multiplies the size of its largest input by at least this, which bounds the rewrites of a block.
const MIN_GROWTH: u64 = 3;

#[derive(Default)]
pub(super) struct Merger {
    job: Option<MergeJob>,
}

struct MergeJob {
    inputs: Vec<Segment>,
    input_index: usize,
    span_index: usize,
    writer: SegmentWriter,
}

impl Merger {
    /// Copies one span, and returns the delay until the next step.
    pub fn run_step(&mut self, context: &Context) -> Result<Duration> {
        let Some(mut job) = self.job.take().or_else(|| plan_job(context)) else { return Ok(SEARCH_INTERVAL) };
        let state = context.log.state.read();
        if !job.inputs.iter().all(|input| state.catalog.contains(input)) {
            return Ok(Duration::ZERO);
        }
        drop(state);
        let Some(&input) = job.inputs.get(job.input_index) else {
            job.commit(context)?;
            return Ok(Duration::ZERO);
        };
        match context.log.try_segment(input, || job.copy_next_span(context, input)) {
            Ok(Some(byte_count)) => {
                self.job = Some(job);
                Ok(compute_delay(byte_count, context.config.background_bytes_per_second))
            }
            Err(error) if !error.is_damage() => Err(error),
            _ => Ok(SEARCH_INTERVAL),
        }
    }
}

impl MergeJob {
    fn copy_next_span(&mut self, context: &Context, input: Segment) -> Result<u64> {
        let file = context.log.open_segment(input)?;
        let byte_count = copy_span(&file, self.span_index, &mut self.writer)?;
        self.span_index += 1;
        if self.span_index == file.get_span_count() {
            (self.input_index, self.span_index) = (self.input_index + 1, 0);
        }
        Ok(byte_count)
    }

    /// A crash leaves either the inputs alone, or the output, which supersedes them.
    fn commit(mut self, context: &Context) -> Result<()> {
        self.writer.finish_segment()?;
        context.log.replace_segments(&self.inputs, &self.writer.take_finished_ranges());
        let directory = &context.log.segment_directory;
        self.inputs.iter().try_for_each(|input| directory.remove_file(&input.range.format_file_name()))?;
        directory.sync()
    }
}

/// Adds the blocks of one span to `writer`, and returns their size. A damaged span adds nothing.
pub(super) fn copy_span(file: &SegmentFile, span_index: usize, writer: &mut SegmentWriter) -> Result<u64> {
    let headers = file.read_headers(span_index)?;
    let encoded = file.read_bodies(span_index, &headers)?;
    let byte_count = encoded.iter().map(|bytes| bytes.len() as u64).sum();
    let blocks =
        headers.headers.iter().zip(encoded).map(|(header, bytes)| file.decode_block(header.height, bytes));
    for block in blocks.collect::<Result<Vec<_>>>()? {
        let certificate = headers.find_certificate(block.get_height()).cloned();
        writer.add_block((&block).into(), certificate)?;
    }
    Ok(byte_count)
}

fn plan_job(context: &Context) -> Option<MergeJob> {
    let segments = context.log.state.read().catalog.get_segments().to_vec();
    let target_bytes = context.config.segment_bytes;
    let inputs = (0..segments.len()).find_map(|start| select_inputs(&segments[start..], target_bytes))?;
    let writer = context.create_segment_writer("merge");
    Some(MergeJob { inputs: inputs.to_vec(), input_index: 0, span_index: 0, writer })
}

/// Returns the prefix of `segments` that is worth merging, if there is one.
fn select_inputs(segments: &[Segment], target_bytes: u64) -> Option<&[Segment]> {
    let (mut count, mut total_bytes, mut largest_bytes) = (0, 0, 0);
    for segment in segments.iter().take(MAX_INPUT_COUNT) {
        let byte_count = segment.range.estimate_sealed_bytes();
        let is_adjacent =
            count == 0 || segments[count - 1].range.last_height + 1 == segment.range.first_height;
        if !is_adjacent || byte_count >= target_bytes / 2 {
            break;
        }
        (count, total_bytes, largest_bytes) =
            (count + 1, total_bytes + byte_count, largest_bytes.max(byte_count));
        if total_bytes >= target_bytes / 4 * 3 {
            return Some(&segments[..count]);
        }
    }
    (count >= MIN_INPUT_COUNT && total_bytes >= MIN_GROWTH * largest_bytes).then(|| &segments[..count])
}
