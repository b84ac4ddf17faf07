//! Exports the entries between two cut-offs.

use std::collections::BTreeMap;

use anyhow::Result;
use attestlog_types::{Currency, Entry, Header, OperationKind};
use serde::Serialize;

use super::currencies::CurrencyResolver;
use super::period_start::PeriodStart;
use super::{Export, ExportSummary, ExportTarget, serialize_decimal};
use crate::entry_row::{ENTRY_COLUMNS, build_entry_row};
use crate::output::Progress;
use crate::source::Source;

/// Control totals over one currency's transfers and captures that were committed or rejected.
#[derive(Default, Serialize)]
struct TransferTotals {
    committed_count: u64,
    #[serde(serialize_with = "serialize_decimal")]
    committed_amount: i128,
    rejected_count: u64,
    #[serde(serialize_with = "serialize_decimal")]
    rejected_amount: i128,
}

/// By currency. Rejected transfers without one are only counted, since their amounts have no common unit.
#[derive(Default, Serialize)]
struct Totals {
    #[serde(flatten)]
    currencies: BTreeMap<Currency, TransferTotals>,
    #[serde(skip_serializing_if = "Option::is_none")]
    unknown: Option<UnknownTotals>,
}

#[derive(Default, Serialize)]
struct UnknownTotals {
    rejected_count: u64,
}

impl Totals {
    fn add_entry(&mut self, entry: &Entry, currency: Option<Currency>) {
        let is_payment = matches!(entry.operation.kind, OperationKind::Transfer | OperationKind::Capture);
        let movement = entry.get_movement();
        if movement.is_none() && !(is_payment && entry.result.get_reason().is_some()) {
            return;
        }
        let Some(currency) = currency else {
            return self.unknown.get_or_insert_default().rejected_count += 1;
        };
        let totals = self.currencies.entry(currency).or_default();
        let (count, amount) = match movement {
            Some(_) => (&mut totals.committed_count, &mut totals.committed_amount),
            None => (&mut totals.rejected_count, &mut totals.rejected_amount),
        };
        *count += 1;
        *amount += i128::from(movement.map_or(entry.operation.amount, |movement| movement.amount));
    }
}

/// Exports the entries of the blocks after `start`, up to and including `end`.
pub fn export_transfers(
    source: &Source,
    start: impl Into<PeriodStart>,
    end: &Header,
    target: &ExportTarget,
) -> Result<ExportSummary> {
    let start = start.into();
    let mut export = Export::create(target, &ENTRY_COLUMNS)?;
    let (mut totals, mut resolver) = (Totals::default(), CurrencyResolver::new(source, end));
    let progress = Progress::new("exported", end.height - start.get_height(), "blocks");
    start.scan_blocks(source, end, |batch| {
        let (mut entries, mut sources) = (Vec::new(), Vec::new());
        for block in &batch.blocks {
            for (index, logged) in block.iter_logged_entries().enumerate() {
                let mut accounts = logged.entry.iter_accounts();
                if export.accounts.is_empty() || accounts.any(|id| export.includes_account(id)) {
                    entries.push(logged);
                    sources.push(block.get_currency_source(index));
                }
            }
        }
        for (logged, currency) in entries.iter().zip(resolver.resolve_sources(&sources)?) {
            totals.add_entry(&logged.entry, currency);
            export.write_row(&build_entry_row(logged, &currency))?;
        }
        progress.advance(batch.blocks.len() as u64);
        Ok(())
    })?;
    export.finish(Some(start), end, totals)
}
