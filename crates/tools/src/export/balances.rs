//! Exports one row for each account, in order of creation: balances, and statements.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use attestlog_config::files::get_parent;
use attestlog_types::{Account, Currency, Header};
use serde::Serialize;

use super::{Export, ExportSummary, ExportTarget, serialize_decimal};
use crate::import::is_import_marker;
use crate::output::create_progress_bar;
use crate::source::Source;
use crate::state::{ChunkFile, Movement, StateFile};
use crate::table::{Column, ColumnType, Value};

const BALANCE_COLUMNS: [Column; 5] = [
    ("id", ColumnType::Unsigned),
    ("currency", ColumnType::Label),
    ("balance", ColumnType::Decimal),
    ("kind", ColumnType::Label),
    ("frozen", ColumnType::Boolean),
];

const STATEMENT_COLUMNS: [Column; 6] = [
    ("id", ColumnType::Unsigned),
    ("currency", ColumnType::Label),
    ("opening_balance", ColumnType::Decimal),
    ("debits", ColumnType::Decimal),
    ("credits", ColumnType::Decimal),
    ("closing_balance", ColumnType::Decimal),
];

#[derive(Default, Serialize)]
struct BalanceTotals {
    account_count: u64,
    #[serde(serialize_with = "serialize_decimal")]
    balance: i128,
    /// What the operator owes its customers, to compare with the safeguarding account.
    #[serde(serialize_with = "serialize_decimal")]
    wallet_balance: i128,
}

#[derive(Default, Serialize)]
struct StatementTotals {
    #[serde(serialize_with = "serialize_decimal")]
    opening_balance: i128,
    #[serde(serialize_with = "serialize_decimal")]
    debits: i128,
    #[serde(serialize_with = "serialize_decimal")]
    credits: i128,
    #[serde(serialize_with = "serialize_decimal")]
    closing_balance: i128,
}

pub fn export_balances(source: &Source, header: &Header, target: &ExportTarget) -> Result<ExportSummary> {
    let mut export = Export::create(target, &BALANCE_COLUMNS)?;
    let state = StateFile::build(source, header, get_parent(&target.path))?;
    let mut totals = BTreeMap::<Currency, BalanceTotals>::new();
    visit_accounts(&mut export, &state, None, |export, account, _| {
        let total = totals.entry(account.currency).or_default();
        total.account_count += 1;
        total.balance += account.balance;
        total.wallet_balance += if account.is_issuer() { 0 } else { account.balance };
        export.write_row(&[
            Value::Unsigned(account.id),
            Value::Text(&account.currency.0),
            Value::Decimal(account.balance),
            Value::from_label(account.get_kind().get_name()),
            Value::Boolean(account.is_frozen()),
        ])
    })?;
    export.finish(None, header, totals)
}

/// Both the opening and the closing balances are checked against their state roots.
pub fn export_statement(
    source: &Source,
    start: &Header,
    end: &Header,
    target: &ExportTarget,
) -> Result<ExportSummary> {
    let mut export = Export::create(target, &STATEMENT_COLUMNS)?;
    let mut state = StateFile::build(source, start, get_parent(&target.path))?;
    let movements = ChunkFile::create(get_parent(&target.path))?;
    state.move_to(source, end, Some(&movements))?;
    let mut totals = BTreeMap::<Currency, StatementTotals>::new();
    visit_accounts(&mut export, &state, Some(&movements), |export, account, movement| {
        let opening_balance = account.balance - movement.get_net_amount();
        let total = totals.entry(account.currency).or_default();
        total.opening_balance += opening_balance;
        total.debits += movement.debits;
        total.credits += movement.credits;
        total.closing_balance += account.balance;
        export.write_row(&[
            Value::Unsigned(account.id),
            Value::Text(&account.currency.0),
            Value::Decimal(opening_balance),
            Value::Decimal(movement.debits),
            Value::Decimal(movement.credits),
            Value::Decimal(account.balance),
        ])
    })?;
    export.finish(Some(start), end, totals)
}

/// Calls `visit` for each selected account. Fails if an account that was asked for does not exist.
fn visit_accounts(
    export: &mut Export,
    state: &StateFile,
    movements: Option<&ChunkFile<Movement>>,
    mut visit: impl FnMut(&mut Export, &Account, Movement) -> Result<()>,
) -> Result<()> {
    let mut missing_ids = export.accounts.clone();
    let progress = create_progress_bar(state.get_account_count(), "accounts");
    for index in 0..state.get_chunk_count() {
        let accounts = state.read_chunk(index)?;
        let movements =
            movements.map(|file| file.read_chunk(index, state.get_account_count())).transpose()?;
        for (offset, account) in accounts.iter().enumerate() {
            if export.includes_account(account.id) && !is_import_marker(account) {
                missing_ids.remove(&account.id);
                let movement = movements.as_ref().map_or_else(Movement::default, |chunk| chunk[offset]);
                visit(export, account, movement)?;
            }
        }
        progress.inc(accounts.len() as u64);
    }
    match missing_ids.first() {
        Some(id) => bail!("account {id} does not exist at height {}", state.get_height()),
        None => Ok(()),
    }
}
