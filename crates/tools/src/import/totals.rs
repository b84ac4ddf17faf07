//! The currency of each row, and the control totals.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use attestlog_types::{Currency, Hash};
use clap::Args;
use serde_json::{Value, json};

use super::input::InputRow;
use super::progress::Progress;
use super::queries::AccountTable;

#[derive(Args, Debug)]
#[command(next_help_heading = "Control totals, checked before anything is sent")]
pub struct Expectations {
    /// The number of rows.
    #[arg(long = "expect-rows", value_name = "COUNT")]
    pub row_count: Option<usize>,
    /// The sum of the amounts in minor units, such as KES=2715. Repeat it for each currency in the file.
    #[arg(long = "expect-total", value_name = "CURRENCY=AMOUNT", value_parser = parse_total)]
    pub totals: Vec<(Currency, u128)>,
    /// The checksum that --dry-run printed. Unlike a total, it also covers the accounts.
    #[arg(long = "expect-checksum", value_name = "HEX")]
    pub checksum: Option<Hash>,
}

#[derive(Default)]
struct CurrencyTotals {
    row_count: u64,
    amount: u128,
    committed_amount: u128,
    rejected_amount: u128,
}

impl Expectations {
    /// Returns whether a truncated or split amount, or a lost last row, would fail the check.
    pub fn detects_truncation(&self) -> bool {
        !self.totals.is_empty() || self.checksum.is_some()
    }

    pub fn check_rows(&self, progress: &Progress, checksum: Hash) -> Result<()> {
        let row_count = progress.rows.len();
        if let Some(expected) = self.row_count {
            ensure!(row_count == expected, "the file has {row_count} rows, but --expect-rows is {expected}");
        }
        let expected_totals = BTreeMap::from_iter(self.totals.iter().copied());
        ensure!(expected_totals.len() == self.totals.len(), "--expect-total repeats a currency");
        if !expected_totals.is_empty() {
            let totals = compute_totals(progress);
            for currency in totals.keys().flatten().chain(expected_totals.keys()) {
                let amount = totals.get(&Some(*currency)).map_or(0, |total| total.amount);
                let expected = expected_totals.get(currency).copied().unwrap_or(0);
                ensure!(
                    amount == expected,
                    "the file's total is {currency}={amount}, but --expect-total is {currency}={expected}"
                );
            }
        }
        if let Some(expected) = self.checksum {
            ensure!(
                checksum == expected,
                "the file's checksum is {checksum}, but --expect-checksum is {expected}"
            );
        }
        Ok(())
    }
}

/// Checks the `currency` column against both accounts, and fills it where it is absent. Returns the number of rows
/// that name an unknown account.
pub fn resolve_currencies(accounts: &AccountTable, path: &Path, rows: &mut [InputRow]) -> Result<usize> {
    let (mut unknown_count, mut problems) = (0, Vec::new());
    for row in rows {
        let (stated_currency, mut is_known) = (row.currency, true);
        for account in row.operation.iter_accounts() {
            let currency = accounts.find_state(account).map(|state| state.account.currency);
            if let Some((stated, actual)) =
                stated_currency.zip(currency).filter(|(stated, actual)| stated != actual)
            {
                problems.push(format!(
                    "{}: line {}, column currency: value \"{stated}\" differs from {actual}, the currency of account {account}",
                    path.display(),
                    row.line
                ));
                break;
            }
            row.currency = row.currency.or(currency);
            is_known &= currency.is_some();
        }
        unknown_count += usize::from(!is_known);
    }
    ensure!(problems.is_empty(), problems.join("\n"));
    Ok(unknown_count)
}

/// Rows with two unknown accounts may have no currency.
pub fn describe_totals(progress: &Progress, has_states: bool) -> Value {
    let format_part = |amount: u128| has_states.then(|| amount.to_string());
    let describe_total = |(currency, total): (Option<Currency>, CurrencyTotals)| {
        json!({
            "currency": currency.map_or("unknown".to_owned(), |currency| currency.to_string()),
            "row_count": total.row_count,
            "amount": total.amount.to_string(),
            "committed_amount": format_part(total.committed_amount),
            "rejected_amount": format_part(total.rejected_amount),
            "outstanding_amount": format_part(total.amount - total.committed_amount - total.rejected_amount),
        })
    };
    compute_totals(progress).into_iter().map(describe_total).collect()
}

fn compute_totals(progress: &Progress) -> BTreeMap<Option<Currency>, CurrencyTotals> {
    let mut totals = BTreeMap::<_, CurrencyTotals>::new();
    for (row, state) in progress.rows.iter().zip(&progress.states) {
        let (total, amount) = (totals.entry(row.currency).or_default(), u128::from(row.operation.amount));
        total.row_count += 1;
        total.amount += amount;
        if state.is_rejected() {
            total.rejected_amount += amount;
        } else if state.outcome.is_some() {
            total.committed_amount += amount;
        }
    }
    totals
}

fn parse_total(text: &str) -> Result<(Currency, u128)> {
    let total = text
        .split_once('=')
        .and_then(|(currency, amount)| Some((currency.parse().ok()?, amount.parse().ok()?)));
    total.context("expected a currency code and an integer in minor units, such as KES=2715")
}
