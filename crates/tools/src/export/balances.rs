//! Exports one row for each account, in order of creation: balances, and statements.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use attestlog_config::files::get_parent;
use attestlog_types::{AccountState, Currency, FreezeDirection, Header};
use serde::Serialize;

use super::{Export, ExportSummary, ExportTarget, serialize_decimal};
use crate::output::Progress;
use crate::source::Source;
use crate::state::{ChunkFile, StateFile, Turnover};
use crate::table::{Column, ColumnType, Value};

const BALANCE_COLUMNS: [Column; 10] = [
    ("id", ColumnType::Unsigned),
    ("currency", ColumnType::Label),
    ("balance", ColumnType::Decimal),
    ("kind", ColumnType::Label),
    ("frozen", ColumnType::Boolean),
    ("frozen_direction", ColumnType::Label),
    ("held", ColumnType::Decimal),
    ("available", ColumnType::Decimal),
    ("min_balance", ColumnType::Decimal),
    ("max_balance", ColumnType::Decimal),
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
pub(super) struct StatementTotals {
    #[serde(serialize_with = "serialize_decimal")]
    pub opening_balance: i128,
    #[serde(serialize_with = "serialize_decimal")]
    pub debits: i128,
    #[serde(serialize_with = "serialize_decimal")]
    pub credits: i128,
    #[serde(serialize_with = "serialize_decimal")]
    pub closing_balance: i128,
}

pub fn export_balances(source: &Source, header: &Header, target: &ExportTarget) -> Result<ExportSummary> {
    let mut export = Export::create(target, &BALANCE_COLUMNS)?;
    let state = StateFile::build(source, header, get_parent(&target.path))?;
    let mut totals = BTreeMap::<Currency, BalanceTotals>::new();
    visit_accounts(&mut export, &state, None, |export, state @ AccountState { account, terms }, _| {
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
            Value::from_direction(match (account.is_frozen_for_debits(), account.is_frozen_for_credits()) {
                (true, true) => Some(FreezeDirection::Both),
                (true, false) => Some(FreezeDirection::Debit),
                (false, true) => Some(FreezeDirection::Credit),
                (false, false) => None,
            }),
            Value::Decimal(terms.held.into()),
            Value::Decimal(state.get_available()),
            Value::from_amount(state.get_min_balance()),
            Value::from_amount(state.get_max_balance()),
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
    let turnovers = ChunkFile::create(get_parent(&target.path))?;
    state.move_to(source, end, Some(&turnovers))?;
    let mut totals = BTreeMap::<Currency, StatementTotals>::new();
    visit_accounts(
        &mut export,
        &state,
        Some(&turnovers),
        |export, AccountState { account, .. }, turnover| {
            let opening_balance = account.balance - turnover.get_net_amount();
            let total = totals.entry(account.currency).or_default();
            total.opening_balance += opening_balance;
            total.debits += turnover.debits;
            total.credits += turnover.credits;
            total.closing_balance += account.balance;
            export.write_row(&[
                Value::Unsigned(account.id),
                Value::Text(&account.currency.0),
                Value::Decimal(opening_balance),
                Value::Decimal(turnover.debits),
                Value::Decimal(turnover.credits),
                Value::Decimal(account.balance),
            ])
        },
    )?;
    export.finish(Some(start.into()), end, totals)
}

/// Calls `visit` for each selected account. Fails if an account that was asked for does not exist.
fn visit_accounts(
    export: &mut Export,
    state: &StateFile,
    turnovers: Option<&ChunkFile<Turnover>>,
    mut visit: impl FnMut(&mut Export, &AccountState, Turnover) -> Result<()>,
) -> Result<()> {
    let mut missing_ids = export.accounts.clone();
    let progress = Progress::new("exported", state.get_account_count(), "accounts");
    for index in 0..state.get_chunk_count() {
        let accounts = state.read_states(index)?;
        let turnovers =
            turnovers.map(|file| file.read_chunk(index, state.get_account_count())).transpose()?;
        for (offset, account_state @ AccountState { account, .. }) in accounts.iter().enumerate() {
            if export.includes_account(account.id) {
                missing_ids.remove(&account.id);
                let turnover = turnovers.as_ref().map_or_else(Turnover::default, |chunk| chunk[offset]);
                visit(export, account_state, turnover)?;
            }
        }
        progress.advance(accounts.len() as u64);
    }
    match missing_ids.first() {
        Some(id) => bail!("account {id} does not exist at height {}", state.get_height()),
        None => Ok(()),
    }
}
