//! Reads quarantined segments again while the log lacks their blocks, because a read error may have been transient.

use std::time::Duration;

use attestlog_types::EncodedBlock;
use attestlog_types::holdings::has_overlap;

use super::Context;
use super::import::{store_history, verify_history};
use crate::catalog::{HeldRange, list_uncovered_heights};
use crate::error::{Result, StorageError};
use crate::file_system::OpenMode;
use crate::segment::SegmentFile;

pub(crate) const QUARANTINE_SUFFIX: &str = ".damaged";
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct QuarantineReader {
    /// The files that the current pass has not opened yet, ascending.
    remaining_ranges: Vec<HeldRange>,
    /// The open file and the count of its unread spans.
    open_file: Option<(HeldRange, SegmentFile, usize)>,
    /// Every span of that file so far has been imported.
    is_file_imported: bool,
    /// The first failure of the current pass.
    failure: Option<String>,
    retry_delay: Duration,
}

impl QuarantineReader {
    /// Imports one span, newest first like a backfill, and returns the delay until the next step.
    pub fn run_step(&mut self, context: &Context, sealing_range: Option<HeldRange>) -> Result<Duration> {
        let (range, result) = if let Some((range, file, span_count)) = self.open_file.take() {
            let result = import_span(context, sealing_range, &file, span_count - 1);
            self.is_file_imported &= result.is_ok();
            if self.is_file_imported && span_count == 1 && is_in_log(context, range, &file) {
                // The log holds the same blocks again. After a long outage, the copies would double its size.
                context.log.segment_directory.remove_file(&format_file_name(range))?;
            }
            self.open_file = (span_count > 1).then_some((range, file, span_count - 1));
            (range, result)
        } else if let Some(range) = self.remaining_ranges.pop() {
            let (name, cluster_id) = (format_file_name(range), context.log.genesis.get_cluster_id());
            self.is_file_imported = true;
            let opened = SegmentFile::open_named(
                &context.log.segment_directory,
                &name,
                range,
                OpenMode::ReadDirect,
                cluster_id,
            );
            let opened = opened.map(|file| (file.get_span_count(), file));
            (range, opened.map(|(span_count, file)| self.open_file = Some((range, file, span_count))))
        } else {
            return self.plan_pass(context);
        };
        if let Err(error) = result
            && !context.reader.is_permanent_absence(&error)
        {
            let (first_height, last_height) = range.get_heights().into_inner();
            self.failure.get_or_insert(format!(
                "a file may hold heights {first_height} to {last_height}, but {error}"
            ));
        }
        Ok(Duration::ZERO)
    }

    fn plan_pass(&mut self, context: &Context) -> Result<Duration> {
        let missing_ranges = context.reader.list_missing_ranges();
        if !missing_ranges.is_empty() {
            let names = context.log.segment_directory.list_files()?;
            let ranges = names
                .iter()
                .filter_map(|name| HeldRange::parse_file_name(name.strip_suffix(QUARANTINE_SUFFIX)?));
            self.remaining_ranges =
                ranges.filter(|range| has_overlap(&missing_ranges, &range.get_heights())).collect();
        }
        context.log.state.write().policy.quarantined_ranges =
            self.remaining_ranges.iter().map(HeldRange::get_heights).collect();
        let failure = self.failure.take().filter(|_| !self.remaining_ranges.is_empty());
        let delay = if failure.is_some() { 2 * self.retry_delay } else { Duration::ZERO };
        self.retry_delay = delay.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        context.reader.set_maintenance_problem("reading a quarantined segment", failure);
        Ok(self.retry_delay)
    }
}

fn format_file_name(range: HeldRange) -> String {
    format!("{}{QUARANTINE_SUFFIX}", range.format_file_name())
}

fn is_in_log(context: &Context, range: HeldRange, file: &SegmentFile) -> bool {
    let span = file.read_headers(file.get_span_count() - 1);
    let own = context.reader.read_header(range.last_height);
    list_uncovered_heights(range.get_heights(), &context.reader.get_ranges()).is_empty()
        && span.ok().zip(own.ok()).is_some_and(|(span, own)| span.headers.last() == Some(&own))
}

fn import_span(
    context: &Context,
    sealing_range: Option<HeldRange>,
    file: &SegmentFile,
    index: usize,
) -> Result<()> {
    let heights = file.get_span_range(index).get_heights();
    if !has_overlap(&context.reader.list_missing_ranges(), &heights) {
        return Ok(());
    }
    let span = file.read_headers(index)?;
    let decode =
        |(height, bytes)| Ok::<_, StorageError>(EncodedBlock::from(&file.decode_block(height, bytes)?));
    let blocks: Vec<_> =
        heights.clone().zip(file.read_bodies(index, &span)?).map(decode).collect::<Result<_>>()?;
    let certificates: Vec<_> = heights.filter_map(|height| span.find_certificate(height).cloned()).collect();
    // Only a hash links the blocks to this log. A certificate may be that of a replaced one.
    verify_history(&context.reader, &blocks, &[])?;
    store_history(context, sealing_range, &blocks, &certificates, None)
}
