//! Finds the rows that another import has paid, so that neither an edited copy nor a new name repeats them unnoticed.

use std::collections::HashMap;
use std::fmt;

use anyhow::{Error, Result};
use attestlog_client::Reader;
use attestlog_types::ResultCode;
use futures_util::stream::{self, StreamExt};

use super::batch::{Batch, BatchName, Lease, PaymentKey, get_payment_key};
use super::input::InputRow;
use super::lease_scan::scan_lease;
use super::queries::is_outage;
use super::record::BatchHistory;
use crate::output::create_progress_bar;

/// For this long, a new name needs `--pay-again` to repeat a row. It spans a long weekend, and less than the week
/// between two payrolls.
const RECENT_DAYS: u64 = 5;
const MAX_CONCURRENT_LEASES: usize = 8;

/// The rows that are about to be sent, compared with what other imports paid.
pub struct Overlap<'a> {
    rows: &'a [&'a InputRow],
    /// For the key of each of `rows`, how often other imports paid it.
    paid_counts: HashMap<PaymentKey, usize>,
    /// The first import that paid a row.
    source: Option<String>,
    /// Why the comparison is incomplete.
    failure: Option<Error>,
}

/// Rows that another import paid, or may have paid.
pub struct RepeatedRows {
    pub lines: Vec<u64>,
    row_count: usize,
    source: Option<String>,
    failure: Option<Error>,
}

impl RepeatedRows {
    /// Returns whether `lines` has every repeated row.
    pub fn is_complete(&self) -> bool {
        self.failure.is_none()
    }

    /// Returns whether only nodes that did not answer caused the refusal.
    pub fn is_due_to_outage(&self) -> bool {
        self.lines.is_empty() && self.failure.as_ref().is_some_and(is_outage)
    }
}

impl fmt::Display for RepeatedRows {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let paid = self.source.as_ref().zip(self.lines.first()).map(|(source, line)| {
            format!(
                "{source} already paid {} of these {} rows (the same debit, credit and amount), the first on line {line}",
                self.lines.len(),
                self.row_count
            )
        });
        let failure = self.failure.as_ref().map(|error| format!("{error:#}"));
        formatter.write_str(&Vec::from_iter(paid.into_iter().chain(failure)).join("; "))
    }
}

impl<'a> Overlap<'a> {
    pub fn new(rows: &'a [&'a InputRow]) -> Self {
        let paid_counts = rows.iter().map(|row| (get_payment_key(&row.operation), 0)).collect();
        Self { rows, paid_counts, source: None, failure: None }
    }

    pub fn has_key(&self, key: &PaymentKey) -> bool {
        self.paid_counts.contains_key(key)
    }

    pub fn add_payment(&mut self, key: PaymentKey, describe_source: impl FnOnce() -> String) {
        if let Some(count) = self.paid_counts.get_mut(&key) {
            *count += 1;
            self.source.get_or_insert_with(describe_source);
        }
    }

    /// Records that `source` may have paid rows, because of `error`.
    pub fn add_failure(&mut self, source: &str, error: Error) {
        self.failure
            .get_or_insert_with(|| error.context(format!("cannot establish which rows {source} paid")));
    }

    /// Adds the payments of `leases`, once each has ended.
    pub async fn add_leases(&mut self, reader: &Reader, leases: &[Lease]) {
        let progress_bar = create_progress_bar(leases.len() as u64, "earlier imports");
        let read_payments = async |lease: &Lease| {
            let mut keys = Vec::new();
            let result = scan_lease(reader, *lease, |logged| {
                let key = get_payment_key(&logged.entry.operation);
                keys.extend(
                    (logged.entry.result == ResultCode::Committed && self.has_key(&key)).then_some(key),
                );
            });
            (*lease, result.await.map(|()| keys))
        };
        // The newest first, since retention has removed the oldest.
        let mut scans = stream::iter(leases.iter().rev()).map(read_payments).buffered(MAX_CONCURRENT_LEASES);
        let mut results = Vec::new();
        while results.last().is_none_or(|(_, result): &(_, Result<_>)| result.is_ok())
            && let Some(result) = scans.next().await
        {
            results.push(result);
            progress_bar.inc(1);
        }
        drop(scans);
        for (lease, result) in results {
            let source = format!("the import of {lease}");
            match result {
                Ok(keys) => keys.into_iter().for_each(|key| self.add_payment(key, || source.clone())),
                Err(error) => self.add_failure(&source, error),
            }
        }
    }

    /// Fails unless it is established that no other import paid any of the rows.
    pub fn check_unpaid(mut self) -> Result<(), RepeatedRows> {
        let mut lines = Vec::new();
        for row in self.rows {
            if let Some(count @ 1..) = self.paid_counts.get_mut(&get_payment_key(&row.operation)) {
                *count -= 1;
                lines.push(row.line);
            }
        }
        if lines.is_empty() && self.failure.is_none() {
            return Ok(());
        }
        Err(RepeatedRows { lines, row_count: self.rows.len(), source: self.source, failure: self.failure })
    }
}

/// Returns the earliest time, in milliseconds, of a payment that `batch` must not repeat.
pub fn compute_min_time_ms(batch: &Batch, now_ms: u64) -> u64 {
    match batch.name {
        BatchName::Named(_) => now_ms.saturating_sub(RECENT_DAYS * 86_400_000),
        BatchName::Unnamed | BatchName::Journal(_) => 0,
    }
}

/// Returns the leases of other batches with which the rows of a batch have to be compared.
pub fn select_leases(history: &BatchHistory, min_time_ms: u64) -> Vec<Lease> {
    // Once these rows have a lease, they have passed the comparison with all before it.
    let are_rows_new = history.leases.is_empty();
    let is_selected = |lease: &&Lease| {
        history.concurrent_leases.binary_search_by_key(&lease.index, |other| other.index).is_ok()
            || are_rows_new
                && (lease.time_ms >= min_time_ms || history.unfinished_copy_leases.contains(lease))
    };
    history.other_leases.iter().filter(is_selected).copied().collect()
}
