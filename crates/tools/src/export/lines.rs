//! Exports one account's statement with its lines: each movement, and the balance after it.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use attestlog_types::history::{HistoryOrder, HistoryQuery, MAX_PAGE_ENTRIES};
use attestlog_types::wire::LoggedEntry;
use attestlog_types::{Action, Currency, Header, ResultCode};

use super::balances::StatementTotals;
use super::{Export, ExportSummary, ExportTarget};
use crate::account_scan::rebuild_balance;
use crate::chain::scan_chain;
use crate::source::Source;
use crate::table::{Column, ColumnType, Value};

const LINE_COLUMNS: [Column; 12] = [
    ("position", ColumnType::Unsigned),
    ("height", ColumnType::Unsigned),
    ("timestamp", ColumnType::Time),
    ("id", ColumnType::Text),
    ("kind", ColumnType::Label),
    ("account", ColumnType::Unsigned),
    ("counterparty", ColumnType::Unsigned),
    ("currency", ColumnType::Label),
    ("amount", ColumnType::Decimal),
    ("balance_after", ColumnType::Decimal),
    ("code", ColumnType::Unsigned),
    ("reference", ColumnType::Label),
];

struct LineWriter {
    export: Export,
    account: u64,
    /// `None` until the account is opened.
    currency: Option<Currency>,
    totals: StatementTotals,
}

impl LineWriter {
    fn add_entry(&mut self, logged: &LoggedEntry) -> Result<()> {
        let (entry, operation) = (&logged.entry, &logged.entry.operation);
        if entry.result == ResultCode::Committed
            && let Action::OpenAccount { account, currency, .. } = operation.get_action()
            && account == self.account
        {
            self.currency = Some(currency);
        }
        let Some(movement) = entry.get_movement().filter(|it| [it.debit, it.credit].contains(&self.account))
        else {
            return Ok(());
        };
        let (change, totals) = (movement.get_change(self.account), &mut self.totals);
        let (counterparty, turnover) = match movement.debit == self.account {
            true => (movement.credit, &mut totals.debits),
            false => (movement.debit, &mut totals.credits),
        };
        *turnover += change.abs();
        totals.closing_balance += change;
        self.export.write_row(&[
            Value::Unsigned(logged.position),
            Value::Unsigned(logged.height),
            Value::Time(logged.timestamp_us),
            Value::Id(operation.id),
            Value::from_label(operation.kind.get_name()),
            Value::Unsigned(self.account),
            Value::Unsigned(counterparty),
            Value::from_currency(&self.currency),
            Value::Decimal(change),
            Value::Decimal(totals.closing_balance),
            Value::Unsigned(operation.code.into()),
            Value::Hex(operation.reference),
        ])
    }
}

/// Covers the blocks after `start`, up to and including `end`.
pub fn export_lines(
    source: &Source,
    start: &Header,
    end: &Header,
    target: &ExportTarget,
) -> Result<ExportSummary> {
    let [account] = target.accounts[..] else {
        bail!("--lines needs exactly one --account, got {}", target.accounts.len());
    };
    let export = Export::create(target, &LINE_COLUMNS)?;
    let opening = match source.read_agreed_balance(account, start.timestamp_us) {
        Some(opening) => opening,
        None => rebuild_balance(source, account, start)?,
    };
    let (opening_balance, currency) =
        opening.balance.map_or((0, None), |(balance, code)| (balance, Some(code)));
    let totals = StatementTotals { opening_balance, closing_balance: opening_balance, ..Default::default() };
    let mut writer = LineWriter { export, account, currency, totals };
    visit_entries(source, account, start, end, |logged| writer.add_entry(logged))?;
    let currency = writer
        .currency
        .with_context(|| format!("account {account} does not exist at height {}", end.height))?;
    writer.export.finish(Some(start.into()), end, BTreeMap::from([(currency, writer.totals)]))
}

/// Visits the entries that name `account`: from the verifiers' index while it answers, and then from blocks.
fn visit_entries(
    source: &Source,
    account: u64,
    start: &Header,
    end: &Header,
    mut visit: impl FnMut(&LoggedEntry) -> Result<()>,
) -> Result<()> {
    let mut query = HistoryQuery::new(account, HistoryOrder::Ascending, MAX_PAGE_ENTRIES as u32)
        .with_times(start.timestamp_us + 1..end.timestamp_us + 1);
    while let Some(page) = source.read_agreed_page(query).filter(|page| page.height >= end.height) {
        page.entries.iter().try_for_each(&mut visit)?;
        let Some(next_position) = page.next_position else { return Ok(()) };
        query.from_position = next_position;
    }
    scan_chain(source, start, end, |batch| {
        let entries = batch.blocks.iter().flat_map(|block| block.iter_logged_entries());
        entries.filter(|logged| query.selects_entry(logged)).try_for_each(|logged| visit(&logged))
    })
}
