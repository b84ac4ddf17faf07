//! One account's past from verified blocks and states, for a source without a trusted account index.

use std::collections::VecDeque;
use std::ops::Range;

use anyhow::{Result, ensure};
use attestlog_types::history::{HistoryOrder, HistoryPage, HistoryQuery, PastBalance};
use attestlog_types::wire::{BlockSelector, LoggedEntry};
use attestlog_types::{Entry, Header};

use crate::chain::{InvalidLog, scan_chain};
use crate::cutoff::find_last_header_before;
use crate::source::Source;
use crate::state::StateFile;

/// A page's first scan covers this many blocks, and each further one twice as many.
const FIRST_SCAN_BLOCK_COUNT: u64 = 256;

/// An entry, and the balance after it relative to that at some block.
type Row = (LoggedEntry, i128);

pub fn get_balance_change(entry: &Entry, account: u64) -> i128 {
    entry.get_movement().map_or(0, |movement| movement.get_change(account))
}

/// Rebuilds the state at `header` in the temporary directory.
pub fn rebuild_balance(source: &Source, account: u64, header: &Header) -> Result<PastBalance> {
    let account = StateFile::build(source, header, &std::env::temp_dir())?.find_account(account)?;
    let balance = account.map(|account| (account.balance, account.currency));
    Ok(PastBalance { height: header.height, timestamp_us: header.timestamp_us, balance })
}

/// Reads the blocks that `query` selects until the page is full, so it omits no entry. The page has no balances if the
/// source has no state that its blocks lead to.
pub fn scan_history(source: &Source, query: &HistoryQuery) -> Result<HistoryPage> {
    let head = source.read_head()?;
    let (start, end) = resolve_bounds(source, query, &head)?;
    let (mut rows, anchor) = scan_rows(source, query, start, end)?;
    let next_position = rows.get(query.limit as usize).map(|(next, _)| next.position);
    rows.truncate(query.limit as usize);
    let anchor_balance = match rows.is_empty() {
        true => Some(0),
        false => match rebuild_balance(source, query.account, &anchor) {
            Ok(past) => Some(past.balance.map_or(0, |(balance, _)| balance)),
            Err(error) if error.is::<InvalidLog>() => return Err(error),
            Err(error) => {
                tracing::warn!("the page has no balances: {error:#}");
                None
            }
        },
    };
    let balances = anchor_balance.map(|balance| rows.iter().map(|(_, offset)| balance + offset).collect());
    let entries = rows.into_iter().map(|(logged, _)| logged).collect();
    Ok(HistoryPage { height: head.height, entries, balances, next_position })
}

/// Returns the block before those that `query` selects, and the last of them.
fn resolve_bounds(source: &Source, query: &HistoryQuery, head: &Header) -> Result<(Header, Header)> {
    let (position, mut end) = (query.from_position, find_last_header_before(source, query.to_us, head)?);
    let find_block = || -> Result<Header> {
        let header = source.verify_finality(&source.read_finality(BlockSelector::Position(position))?)?;
        let positions = header.first_position..header.get_end_position();
        ensure!(positions.contains(&position), "{} lacks position {position}", source.name);
        Ok(header)
    };
    let mut start = source.read_header(0)?;
    match (query.order, position < end.get_end_position()) {
        (HistoryOrder::Ascending, _) if position == 0 => {}
        (HistoryOrder::Ascending, true) => start = source.read_header(find_block()?.height - 1)?,
        (HistoryOrder::Ascending, false) => start = end,
        (HistoryOrder::Descending, true) => end = find_block()?,
        (HistoryOrder::Descending, false) => {}
    }
    if start.timestamp_us < query.from_us {
        start = find_last_header_before(source, query.from_us, head)?;
    }
    Ok((start, end))
}

/// Returns up to one row more than the page holds, in its order, and the block that their balances are relative to.
fn scan_rows(
    source: &Source,
    query: &HistoryQuery,
    mut start: Header,
    mut end: Header,
) -> Result<(Vec<Row>, Header)> {
    let (mut rows, max_count) = (Vec::new(), query.limit as usize + 1);
    // The change of the balance over the scanned blocks, of which `anchor` is the last.
    let (mut scanned_change, mut anchor, mut block_count) = (0, end, FIRST_SCAN_BLOCK_COUNT);
    while start.height < end.height && rows.len() < max_count {
        let free_count = max_count - rows.len();
        if query.order == HistoryOrder::Ascending {
            anchor = source.read_header(end.height.min(start.height.saturating_add(block_count)))?;
            let (new_rows, change) = scan_blocks(source, query, &start..&anchor, free_count)?;
            rows.extend(new_rows.into_iter().map(|(logged, offset)| (logged, offset + scanned_change)));
            (start, scanned_change) = (anchor, scanned_change + change);
        } else {
            let parent = source.read_header(start.height.max(end.height.saturating_sub(block_count)))?;
            let (new_rows, change) = scan_blocks(source, query, &parent..&end, free_count)?;
            (end, scanned_change) = (parent, scanned_change + change);
            rows.extend(new_rows.into_iter().rev().map(|(logged, offset)| (logged, offset - scanned_change)));
        }
        block_count = block_count.saturating_mul(2);
    }
    if query.order == HistoryOrder::Ascending {
        rows.iter_mut().for_each(|(_, offset)| *offset -= scanned_change);
    }
    Ok((rows, anchor))
}

/// Scans the blocks after `headers.start` up to `headers.end`. Returns the `max_count` rows that come first in the query's
/// order, by ascending position and relative to `headers.start`, and the change of the balance over all blocks.
fn scan_blocks(
    source: &Source,
    query: &HistoryQuery,
    headers: Range<&Header>,
    max_count: usize,
) -> Result<(VecDeque<Row>, i128)> {
    let (mut rows, mut change) = (VecDeque::new(), 0);
    scan_chain(source, headers.start, headers.end, |batch| {
        for logged in batch.blocks.iter().flat_map(|block| block.iter_logged_entries()) {
            change += get_balance_change(&logged.entry, query.account);
            if query.selects_entry(&logged) {
                rows.push_back((logged, change));
            }
            if rows.len() > max_count {
                match query.order {
                    HistoryOrder::Ascending => rows.pop_back(),
                    HistoryOrder::Descending => rows.pop_front(),
                };
            }
        }
        Ok(())
    })?;
    Ok((rows, change))
}
