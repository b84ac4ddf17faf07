//! `lookup` and `history` on an archive, a backup or a data directory.

use std::ops::Range;

use anyhow::{Result, ensure};
use attestlog_api::IdState;
use attestlog_client::HistoryPage;
use attestlog_types::receipt::UnknownReason;
use attestlog_types::wire::BlockSelector;
use attestlog_types::{Header, RangeReceipt, TransferId};

use crate::chain::scan_chain;
use crate::cutoff::{Cutoff, format_time, resolve_cutoff};
use crate::source::Source;

/// A page's first scan covers this many blocks, and each further one twice as many.
const FIRST_SCAN_BLOCK_COUNT: u64 = 256;

/// An index finds the id, and only the verified blocks of its whole window show that it is absent.
pub fn look_up_id(source: &Source, id: TransferId) -> Result<IdState> {
    let create_state = |receipt| IdState::Logged {
        receipt: std::sync::Arc::new(anchor_receipt(source, receipt).into()),
        index: 0,
    };
    if let Some(receipt) = source.find_receipt(&id)? {
        source.verify_finality(&receipt.finality)?;
        return Ok(create_state(receipt));
    }
    let (head, window_us) = (source.read_head()?, source.genesis.get_id_window_us(&id));
    let start = find_last_header_before(source, *window_us.start(), &head)?;
    let mut found = None;
    scan_chain(source, &start, &find_last_header_before(source, window_us.end() + 1, &head)?, |batch| {
        for block in batch.blocks {
            let index =
                block.iter_entries().position(|entry| entry.operation.id == id && entry.result.is_outcome());
            found = found.take().or(index.map(|index| (block, index)));
        }
        Ok(())
    })?;
    if let Some((block, index)) = found {
        let finality = source.read_finality(BlockSelector::Height(block.get_height()))?;
        let receipt = RangeReceipt::new(&block, index..index + 1, finality);
        ensure!(
            source.verify_finality(&receipt.finality)? == *block.get_header(),
            "{} returned another header",
            source.name
        );
        return Ok(create_state(receipt));
    }
    ensure!(
        head.timestamp_us > *window_us.end(),
        "id {id} is not in {}, which ends at {}, and may have been paid up to {}; ask the cluster",
        source.name,
        format_time(head.timestamp_us),
        format_time(*window_us.end())
    );
    Ok(UnknownReason::for_absent_id(&source.genesis, &id).map_or(IdState::Expired, IdState::Unknown))
}

/// Replaces a proof that rests on retired keys, if the source reaches the boundary of its epoch.
fn anchor_receipt(source: &Source, receipt: RangeReceipt) -> RangeReceipt {
    let (epochs, header) = (source.get_epochs(), receipt.finality.header);
    let Err(retirement) = epochs.verify_anchored_finality(&receipt.finality) else { return receipt };
    let link = source.renew_finality(&epochs, header.height).map(|link| link.proof);
    match link.ok().filter(|link| link.header == header && epochs.verify_anchored_finality(link).is_ok()) {
        Some(finality) => RangeReceipt { finality, ..receipt },
        None => {
            tracing::warn!("{} has no link from the receipt to the current keys: {retirement}", source.name);
            receipt
        }
    }
}

/// Returns the genesis if no block precedes `time_us`.
fn find_last_header_before(source: &Source, time_us: u64, head: &Header) -> Result<Header> {
    match time_us {
        _ if time_us > head.timestamp_us => Ok(*head),
        _ if time_us <= source.genesis.timestamp_us => source.read_header(0),
        _ => resolve_cutoff(source, Some(Cutoff::TimeUs(time_us - 1))),
    }
}

/// Reads the blocks of `times_us` until the page is full, so it omits no entry.
pub fn read_history(
    source: &Source,
    account: u64,
    times_us: Range<u64>,
    from_position: u64,
    limit: usize,
) -> Result<HistoryPage> {
    let head = source.read_head()?;
    let end = find_last_header_before(source, times_us.end, &head)?;
    let mut start = match from_position {
        0 => source.read_header(0)?,
        _ if from_position >= end.get_end_position() => end,
        _ => {
            let first =
                source.verify_finality(&source.read_finality(BlockSelector::Position(from_position))?)?;
            ensure!(first.first_position <= from_position, "{} lacks position {from_position}", source.name);
            source.read_header(first.height.saturating_sub(1))?
        }
    };
    if start.timestamp_us < times_us.start {
        start = find_last_header_before(source, times_us.start, &head)?;
    }
    let (mut entries, mut block_count) = (Vec::new(), FIRST_SCAN_BLOCK_COUNT);
    while start.height < end.height && entries.len() <= limit {
        let scan_end = source.read_header(end.height.min(start.height.saturating_add(block_count)))?;
        scan_chain(source, &start, &scan_end, |batch| {
            let selected = (batch.blocks.iter().flat_map(|block| block.iter_logged_entries())).filter(|it| {
                it.position >= from_position && it.entry.iter_accounts().any(|id| id == account)
            });
            entries.extend(selected.take(limit + 1 - entries.len()));
            Ok(())
        })?;
        (start, block_count) = (scan_end, block_count.saturating_mul(2));
    }
    let next_position = entries.drain(limit.min(entries.len())..).next().map(|next| next.position);
    Ok(HistoryPage { height: head.height, entries, balances: None, next_position })
}
