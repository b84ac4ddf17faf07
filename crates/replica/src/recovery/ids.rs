//! Reads the ids of the id window from the log.

use std::ops::{Range, RangeInclusive};

use attestlog_ledger::{Ledger, LoggedOutcome, iter_outcomes};
use attestlog_storage::{LogReader, StorageError, compute_window_start_us};
use attestlog_types::{Genesis, Header};
use rayon::ThreadPool;

use super::{RecoveryError, read_in_order};

/// The entries that one thread reads at a time.
const PART_ENTRY_COUNT: u64 = 1 << 15;

/// Refills the ids of a state that came from chunks. It skips the heights in `restored_ranges`, whose
/// blocks went to `Ledger::restore_ids`.
pub fn restore_id_window(
    ledger: &mut Ledger,
    reader: &LogReader,
    pool: Option<&ThreadPool>,
    restored_ranges: &[RangeInclusive<u64>],
) -> Result<(), RecoveryError> {
    let heights = find_window_heights(ledger.get_genesis(), reader, &ledger.get_tip())?;
    let heights =
        Vec::from_iter(heights.filter(|height| !restored_ranges.iter().any(|it| it.contains(height))));
    let gaps = heights.chunk_by(|lower, upper| lower + 1 == *upper).map(|run| run[0]..run[run.len() - 1] + 1);
    let gaps = gaps.map(|heights| find_positions(reader, heights)).collect::<Result<_, _>>()?;
    read_outcomes(reader, gaps, pool, |outcomes| ledger.restore_outcomes(outcomes))
}

/// Returns the blocks up to `tip` with ids that later blocks may repeat, or that no sealed segment indexes yet. The log must
/// hold the whole window.
pub(super) fn find_window_heights(
    genesis: &Genesis,
    reader: &LogReader,
    tip: &Header,
) -> Result<Range<u64>, RecoveryError> {
    if tip.height == 0 {
        return Ok(0..0);
    }
    let start_us = compute_window_start_us(genesis, tip);
    // Timestamps strictly increase, so a range that begins at or before `start_us` holds the whole window.
    let range = (reader.get_ranges().into_iter())
        .find(|range| range.get_heights().contains(&tip.height))
        .filter(|range| range.first_height == 1 || range.first_timestamp_us <= start_us)
        .ok_or(RecoveryError::IncompleteIdWindow { start_us })?;
    let window_height = reader.find_height_by_time(start_us)?.unwrap_or(range.first_height);
    let first_height = window_height.min(reader.get_sealed_until().height + 1).max(range.first_height);
    Ok(first_height..tip.height + 1)
}

pub(super) fn find_positions(reader: &LogReader, heights: Range<u64>) -> Result<Range<u64>, StorageError> {
    if heights.is_empty() {
        return Ok(0..0);
    }
    Ok(reader.read_header(heights.start)?.first_position
        ..reader.read_header(heights.end - 1)?.get_end_position())
}

/// Passes the outcomes at the positions of `ranges` to `consume`.
pub(super) fn read_outcomes(
    reader: &LogReader,
    ranges: Vec<Range<u64>>,
    pool: Option<&ThreadPool>,
    mut consume: impl FnMut(&[LoggedOutcome]) + Send,
) -> Result<(), RecoveryError> {
    let split_range = |range: Range<u64>| {
        let end = range.end;
        range.step_by(PART_ENTRY_COUNT as usize).map(move |start| start..end.min(start + PART_ENTRY_COUNT))
    };
    read_in_order(
        ranges.into_iter().flat_map(split_range),
        pool,
        |part| read_part(reader, part),
        |outcomes| {
            consume(&outcomes);
            Ok(())
        },
    )
}

/// Frames cost a fraction of their blocks, which would be encoded and hashed. Their checksums are verified.
fn read_part(reader: &LogReader, positions: Range<u64>) -> Result<Vec<LoggedOutcome>, StorageError> {
    let (mut outcomes, mut start) = (Vec::with_capacity(positions.clone().count()), positions.start);
    while start < positions.end {
        let is_needed = move |(_, position): &LoggedOutcome| (start..positions.end).contains(position);
        if let Some(frame) = reader.read_frame(start)? {
            let entries = frame.entries.iter().zip(frame.get_positions());
            let entries = entries.filter(|(entry, _)| entry.result.is_outcome());
            outcomes
                .extend(entries.map(|(entry, position)| (entry.operation.id, position)).filter(is_needed));
            start = frame.get_positions().end;
        } else {
            let create_error = || StorageError::NotHeld { height: reader.get_final_height() + 1 };
            let block =
                reader.read_block(reader.find_height_by_position(start)?.ok_or_else(create_error)?)?;
            outcomes.extend(iter_outcomes(&block).filter(is_needed));
            start = block.get_header().get_end_position();
        }
    }
    Ok(outcomes)
}
