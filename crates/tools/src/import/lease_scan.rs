//! Reads the part of the log in which a lease was open. That finds what it paid without the file that it came from.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use attestlog_client::Reader;
use attestlog_types::wire::{BlockSelector, LoggedEntry, MAX_WAIT_MS};
use attestlog_types::{Action, Block, Entry, Hash, OperationKind, ResultCode};

use super::batch::Lease;
use super::record::closes_lease;

/// A lease's record is usually in a block this close to the lease's time. Its id window is far wider.
const USUAL_LEAD_US: u64 = 50_000;
const USUAL_DELAY_US: u64 = 1_000_000;
/// Most leases are open for a few blocks, so the requests begin small.
const MIN_REQUEST_BYTES: u32 = 16 << 10;
pub const MAX_REQUEST_BYTES: u32 = 4 << 20;

/// Passes `visit` every outcome of a transfer that has the lease's time and lies between the lease's record and its
/// end. That includes all of its rows, and may include transfers of others. Waits for a lease that is still open.
pub async fn scan_lease(reader: &Reader, lease: Lease, mut visit: impl FnMut(LoggedEntry)) -> Result<()> {
    let (window_us, time_us) = (lease.get_window_us(reader.get_genesis()), lease.time_ms * 1000);
    let head_us = reader.get_floor_header().map_or(0, |header| header.timestamp_us);
    let usual_start_us = time_us.saturating_sub(USUAL_LEAD_US);
    if usual_start_us < head_us
        && scan_range(reader, lease, usual_start_us, time_us + USUAL_DELAY_US, &mut visit).await?
    {
        return Ok(());
    }
    let start_us = window_us.start().saturating_sub(1);
    let is_found = scan_range(reader, lease, start_us, *window_us.end(), &mut visit).await?;
    is_found.then_some(()).with_context(|| format!("the log lacks the batch record {}", lease.index))
}

/// Returns the height of the first block whose timestamp is above `time_us`.
pub async fn find_height_after(reader: &Reader, time_us: u64) -> Result<u64> {
    if time_us < reader.get_genesis().timestamp_us {
        return Ok(1);
    }
    Ok(reader.read_finality(BlockSelector::TimeUs(time_us)).await?.header.height + 1)
}

/// The hash of the last block of a scan. Each reply has its own certificate, so one from a node that kept a replaced
/// log could otherwise hide paid rows.
#[derive(Default)]
pub struct ChainCheck(Option<Hash>);

impl ChainCheck {
    pub fn append_block(&mut self, block: &Block) -> Result<()> {
        ensure!(
            self.0.replace(block.get_hash()).is_none_or(|hash| hash == block.get_header().parent_hash),
            "the block at height {} does not extend the one before, so a node serves a replaced log; run the same command again",
            block.get_height()
        );
        Ok(())
    }
}

/// Returns false, having visited nothing, unless the lease's record is between `start_us` and `max_record_us`.
async fn scan_range(
    reader: &Reader,
    lease: Lease,
    start_us: u64,
    max_record_us: u64,
    visit: &mut impl FnMut(LoggedEntry),
) -> Result<bool> {
    let mut height = find_height_after(reader, start_us).await?;
    let end_us = *lease.get_window_us(reader.get_genesis()).end();
    let (mut is_open, mut request_bytes, mut is_waiting) = (false, MIN_REQUEST_BYTES, false);
    let mut chain = ChainCheck::default();
    loop {
        let batch =
            reader.read_blocks(height, request_bytes, Duration::from_millis(MAX_WAIT_MS.into())).await?;
        for block in batch.context("the log has stalled; run the same command again")?.blocks {
            chain.append_block(&block)?;
            let timestamp_us = block.get_header().timestamp_us;
            if timestamp_us > if is_open { end_us } else { max_record_us } {
                return Ok(is_open);
            }
            for logged in block.iter_logged_entries() {
                let Entry { operation, result, .. } = logged.entry;
                if operation.kind == OperationKind::Transfer {
                    if is_open && operation.id.get_time_ms() == lease.time_ms && result.is_outcome() {
                        visit(logged);
                    }
                } else if let (Action::RecordBatch { index, content, code, .. }, ResultCode::Committed) =
                    (operation.get_action(), result)
                {
                    if closes_lease(code, content, lease) {
                        return Ok(is_open);
                    }
                    is_open |= index == lease.index;
                }
            }
            let remaining = Duration::from_micros(end_us.saturating_sub(timestamp_us));
            if block.get_height() >= reader.get_floor_height() && !std::mem::replace(&mut is_waiting, true) {
                tracing::info!("waiting up to {remaining:.0?} for the unfinished import of {lease}");
            }
            height += 1;
        }
        request_bytes = MAX_REQUEST_BYTES.min(request_bytes * 2);
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::{TestCluster, build_unexecuted_block};

    use super::*;

    #[test]
    fn block_of_a_replaced_log_does_not_continue_a_scan() {
        let genesis = *TestCluster::new(&[1], 1, 1).genesis.get_header();
        let [first, replaced] =
            [1, 2].map(|delay_us| build_unexecuted_block(&genesis, genesis.timestamp_us + delay_us, &[]));
        for (parent, is_linked) in [(&first, true), (&replaced, false)] {
            let mut chain = ChainCheck::default();
            chain.append_block(&first).unwrap();
            let second = build_unexecuted_block(parent.get_header(), genesis.timestamp_us + 3, &[]);
            assert_eq!(chain.append_block(&second).is_ok(), is_linked);
        }
    }
}
