//! Fills a data directory from an archive: a snapshot, and the blocks that the node keeps.

use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use attestlog_storage::{
    BackupSummary, Completeness, CopyOrigin, RestoredLog, StorageError, compute_window_start_us,
};
use attestlog_types::Header;
use attestlog_types::holdings::{count_heights, subtract_ranges};

use crate::batches::UnreadableBlocks;
use crate::copier::ReportProgress;
use crate::error::{ArchiveError, Result};
use crate::object::CertifiedBlocks;
use crate::reader::ArchiveReader;
use crate::snapshot::ArchivedState;
use crate::store::map_concurrently;

/// Chunks that are in memory at once.
const CHUNK_BATCH_LENGTH: usize = 32;

/// Restores the log of `reader`, verified. With `retention`, it omits the earlier blocks that the snapshot does not need.
///
/// After a kill or an outage, the next call keeps the finished segments. Any other failure removes the files.
pub fn restore_log(
    reader: &ArchiveReader,
    mut destination: RestoredLog,
    completeness: Completeness,
    retention: Option<Duration>,
    report_progress: ReportProgress,
) -> Result<BackupSummary> {
    let heights = reader.read_expected_heights()?;
    let result =
        Restore { reader, destination: &mut destination, completeness, heights, retention, report_progress }
            .run();
    if result.as_ref().is_err_and(|error| !matches!(error, ArchiveError::Unavailable { .. })) {
        _ = destination.remove_files();
    }
    result
}

struct Restore<'a> {
    reader: &'a ArchiveReader<'a>,
    destination: &'a mut RestoredLog,
    completeness: Completeness<'a>,
    /// Those of a whole archive.
    heights: RangeInclusive<u64>,
    retention: Option<Duration>,
    report_progress: ReportProgress<'a>,
}

impl Restore<'_> {
    fn run(&mut self) -> Result<BackupSummary> {
        let (reader, url) = (self.reader, self.reader.archive.format_url());
        let max_height = match self.completeness {
            Completeness::UpTo(height) => height.min(*self.heights.end()),
            _ => *self.heights.end(),
        };
        let mut names = reader.list_snapshots()?;
        names.retain(|name| name.height <= max_height);
        let has_snapshots = !names.is_empty();
        self.destination.begin()?;
        let mut states = reader.iter_snapshots(names);
        loop {
            let state = states.next().transpose()?;
            match self.replace_snapshot(state.as_ref()) {
                Err(error) if error.is_damage() => {
                    tracing::error!("skipping a snapshot: {error}");
                    continue;
                }
                result => result?,
            }
            let snapshot = state.map(|state| state.finality.header);
            let heights = self.find_first_height(snapshot.as_ref())?..=*self.heights.end();
            let (path, genesis) = (Path::new(&url), reader.epochs.get_genesis());
            BackupSummary::new(
                genesis,
                heights.clone(),
                &reader.list_ranges(heights.clone())?,
                snapshot.as_ref(),
            )
            .check(path, self.completeness)?;
            self.remove_foreign_blocks(&heights)?;
            self.copy_blocks(&heights)?;
            let blocks = self.destination.open_blocks()?;
            let is_usable = |header: &Header| {
                header.height <= blocks.get_final_height()
                    && !blocks.read_header(header.height).is_ok_and(|it| it != *header)
            };
            if snapshot.as_ref().is_none_or(is_usable) {
                let origin = CopyOrigin { path, heights, snapshot, has_snapshots };
                return Ok(self.destination.commit(&origin, &reader.epochs, self.completeness)?);
            }
        }
    }

    fn replace_snapshot(&self, state: Option<&ArchivedState>) -> Result<()> {
        let snapshots = self.destination.reset_snapshots()?;
        let Some(state) = state else { return Ok(()) };
        let mut writer = snapshots.begin(state.finality.header, state.manifest.clone())?;
        for indexes in state.manifest.list_chunk_indexes().chunks(CHUNK_BATCH_LENGTH) {
            let chunks = map_concurrently(indexes, |index| Ok((*index, state.read_chunk(*index)?.encode())));
            writer.add_verified_chunks(&chunks.into_iter().collect::<Result<Vec<_>>>()?)?;
        }
        Ok(writer.commit()?)
    }

    fn find_first_height(&self, snapshot: Option<&Header>) -> Result<u64> {
        let (reader, first_height) = (self.reader, *self.heights.start());
        let Some((snapshot, retention)) = snapshot.zip(self.retention) else { return Ok(first_height) };
        let last_time_us =
            reader.list_ranges(snapshot.height..=u64::MAX)?.last().map_or(0, |it| it.last_timestamp_us);
        let start_us = compute_window_start_us(reader.epochs.get_genesis(), snapshot)
            .min(last_time_us.saturating_sub(u64::try_from(retention.as_micros()).unwrap_or(u64::MAX)));
        // Only a block at or before `start_us` shows that the id window is whole.
        let height = match reader.find_height_by_time(start_us) {
            Err(error) if error.is_damage() => None,
            result => result?,
        };
        Ok(first_height.max(height.map_or(0, |height| height - 1)))
    }

    /// An interrupted restore may have had another input, or another first height.
    fn remove_foreign_blocks(&self, heights: &RangeInclusive<u64>) -> Result<()> {
        let blocks = self.destination.open_blocks()?;
        let mut is_foreign = blocks.get_stored_height() != blocks.get_final_height();
        for range in blocks.get_ranges() {
            let archived_header = match self.reader.read_finality(range.last_height) {
                Err(error) if error.is_damage() => None,
                result => Some(result?.header),
            };
            is_foreign |= range.first_height < *heights.start()
                || archived_header
                    .is_none_or(|header| blocks.read_header(header.height).ok() != Some(header));
        }
        if is_foreign { Ok(self.destination.remove_blocks()?) } else { Ok(()) }
    }

    fn copy_blocks(&mut self, heights: &RangeInclusive<u64>) -> Result<()> {
        let blocks = self.destination.open_blocks()?;
        let ranges =
            subtract_ranges([heights.clone()], blocks.get_ranges().iter().map(|range| range.get_heights()));
        let (total_count, mut copied_count) = (count_heights(&ranges), 0);
        for (mut height, last_height) in ranges.into_iter().map(RangeInclusive::into_inner) {
            let mut parent = blocks.read_header(height - 1).ok();
            let (reader, completeness, mut spans) = (self.reader, self.completeness, Vec::new());
            while height <= last_height || !spans.is_empty() {
                // The next batch is read while this one is written.
                let (write_result, read_result) = rayon::join(
                    || write_spans(self.destination, &spans, &mut parent, last_height),
                    || read_spans(reader, height..=last_height, completeness),
                );
                write_result?;
                copied_count += spans.iter().map(|span| span.blocks.len() as u64).sum::<u64>();
                (self.report_progress)(copied_count.min(total_count), total_count);
                (spans, height) = read_result?;
            }
            self.destination.finish_segment()?;
        }
        Ok(())
    }
}

/// Returns the next batch of `heights`, and the height at which to continue.
fn read_spans(
    reader: &ArchiveReader,
    heights: RangeInclusive<u64>,
    completeness: Completeness,
) -> Result<(Vec<CertifiedBlocks>, u64)> {
    match reader.read_batch(heights.clone()) {
        Ok(spans) => {
            let next_height = spans.last().map_or(u64::MAX, |span| span.certificate.vote.height + 1);
            Ok((spans, next_height))
        }
        Err(UnreadableBlocks { error, .. }) if !error.is_damage() => Err(*error),
        Err(UnreadableBlocks { error, .. }) if completeness.allows_gaps() => {
            tracing::error!("copying only the intact blocks: {error}");
            reader.salvage_batch(*heights.start())
        }
        Err(UnreadableBlocks { heights, error }) => {
            let reason = format!("heights {} to {} are unreadable: {error}", heights.start(), heights.end());
            Err(StorageError::Incomplete { path: reader.archive.format_url().into(), reason }.into())
        }
    }
}

/// `parent` is the last written header. The blocks above `last_height` are stored already.
fn write_spans(
    destination: &mut RestoredLog,
    spans: &[CertifiedBlocks],
    parent: &mut Option<Header>,
    last_height: u64,
) -> Result<()> {
    for CertifiedBlocks { blocks, certificate } in spans {
        let first = blocks[0].get_header();
        if let Some(parent) = parent.filter(|parent| parent.height + 1 == first.height) {
            let create_error = |error| ArchiveError::InvalidProof {
                url: format!("the block at height {}", first.height),
                error,
            };
            first.check_parent(&parent, &parent.compute_hash()).map_err(create_error)?;
        }
        *parent = blocks.last().map(|block| *block.get_header());
        destination.add_blocks(
            &blocks[..blocks.partition_point(|it| it.get_height() <= last_height)],
            certificate,
        )?;
    }
    Ok(())
}
