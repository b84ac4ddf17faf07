//! Reads the blocks of release 0.1.0. It kept no batch records, so any of its transfers may be a row of an import.

use std::time::Duration;

use anyhow::{Context, Result};
use attestlog_client::{ReadError, Reader};
use attestlog_types::epoch::INITIAL_PROTOCOL_VERSION;
use attestlog_types::wire::{BlockSelector, LoggedEntry};
use attestlog_types::{FORMAT_1, OperationKind, ResultCode};

use super::lease_scan::{ChainCheck, MAX_REQUEST_BYTES, find_height_after};
use crate::follow::read_oldest_header;
use crate::output::create_progress_bar;

/// Passes `visit` each committed transfer in the blocks of format 1 after `min_time_ms`. Fails if only some of those
/// blocks are pruned. Once all are, nothing shows that the log ever had any.
pub async fn scan_released_blocks(
    reader: &Reader,
    min_time_ms: u64,
    mut visit: impl FnMut(LoggedEntry),
) -> Result<()> {
    // A log of release 0.1.0 begins with the initial version.
    if reader.get_epochs().find_committee(0)?.get_config().protocol_version > INITIAL_PROTOCOL_VERSION {
        return Ok(());
    }
    let head_height = reader.confirm_fresh_height().await?;
    if head_height == 0 {
        return Ok(());
    }
    let oldest_header = match reader.read_finality(BlockSelector::Height(1)).await {
        Err(error @ ReadError::Pruned { is_permanent, .. }) => {
            let header = read_oldest_header(reader).await?;
            if !is_permanent && header.timestamp_us > min_time_ms * 1000 {
                return Err(error.into());
            }
            header
        }
        result => result?.header,
    };
    if oldest_header.version != FORMAT_1 {
        return Ok(());
    }
    let mut height = find_height_after(reader, min_time_ms * 1000).await?;
    let progress_bar = create_progress_bar(head_height.saturating_sub(height), "blocks");
    let mut chain = ChainCheck::default();
    while height <= head_height {
        let batch = reader.read_blocks(height, MAX_REQUEST_BYTES, Duration::ZERO).await?;
        for block in batch.with_context(|| format!("no node returned height {height}"))?.blocks {
            chain.append_block(&block)?;
            if block.get_header().version != FORMAT_1 {
                return Ok(());
            }
            let is_payment = |logged: &LoggedEntry| {
                (logged.entry.operation.kind, logged.entry.result)
                    == (OperationKind::Transfer, ResultCode::Committed)
            };
            block.iter_logged_entries().filter(is_payment).for_each(&mut visit);
            progress_bar.inc(1);
            height += 1;
        }
    }
    Ok(())
}
