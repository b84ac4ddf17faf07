//! Exports the entries between two cut-offs.

use anyhow::Result;
use attestlog_types::{Entry, Header, OperationKind, ResultCode};
use serde::Serialize;

use super::{Export, ExportSummary, ExportTarget, serialize_decimal};
use crate::chain::scan_chain;
use crate::entry_row::{ENTRY_COLUMNS, build_entry_row};
use crate::output::create_progress_bar;
use crate::source::Source;

/// Control totals over the rows of kind `transfer`. An entry names no currency, so amounts add across them.
#[derive(Default, Serialize)]
struct TransferTotals {
    committed_count: u64,
    #[serde(serialize_with = "serialize_decimal")]
    committed_amount: i128,
    rejected_count: u64,
    #[serde(serialize_with = "serialize_decimal")]
    rejected_amount: i128,
}

impl TransferTotals {
    fn add_entry(&mut self, Entry { operation, result, .. }: &Entry) {
        let (count, amount) = match result {
            _ if operation.kind != OperationKind::Transfer || !result.is_outcome() => return,
            ResultCode::Committed => (&mut self.committed_count, &mut self.committed_amount),
            _ => (&mut self.rejected_count, &mut self.rejected_amount),
        };
        *count += 1;
        *amount += i128::from(operation.amount);
    }
}

/// Exports the entries of the blocks after `start`, up to and including `end`.
pub fn export_transfers(
    source: &Source,
    start: &Header,
    end: &Header,
    target: &ExportTarget,
) -> Result<ExportSummary> {
    let mut export = Export::create(target, &ENTRY_COLUMNS)?;
    let mut totals = TransferTotals::default();
    let progress = create_progress_bar(end.height - start.height, "blocks");
    scan_chain(source, start, end, |batch| {
        for logged in batch.iter_entries() {
            let mut accounts = logged.entry.operation.iter_accounts();
            if export.accounts.is_empty() || accounts.any(|id| export.includes_account(id)) {
                totals.add_entry(&logged.entry);
                export.write_row(&build_entry_row(&logged))?;
            }
        }
        progress.inc(batch.blocks.len() as u64);
        Ok(())
    })?;
    export.finish(Some(start), end, totals)
}
