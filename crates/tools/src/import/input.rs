//! Parses a whole import file into operations, so that a bad row is found before anything is sent.

use std::ops::Range;
use std::path::Path;

use anyhow::{Error, Result, anyhow, ensure};
use attestlog_config::accounts_file::{
    COLUMN_NAMES, CurrencyArguments, parse_account_kind, parse_currency, parse_frozen, parse_limits,
};
use attestlog_config::csv_input::{Column, ColumnArguments, CsvReader, Row};
use attestlog_types::{
    AccountKind, Currency, Domain, Hash, MAX_ENVELOPE_OPERATIONS, Operation, TransferId, parse_reference,
};

use super::totals::Expectations;

/// Rows are held in memory with their results.
const MAX_ROW_COUNT: usize = 10_000_000;
/// An envelope ends at the first group boundary after this many rows.
pub const ENVELOPE_ROW_COUNT: usize = 2048;
const MAX_GROUP_ROW_COUNT: usize = MAX_ENVELOPE_OPERATIONS - ENVELOPE_ROW_COUNT;
const TRANSFER_COLUMNS: [&str; 7] = ["debit", "credit", "amount", "currency", "linked", "code", "reference"];

#[derive(Clone, Copy)]
pub struct InputRow {
    pub line: u64,
    /// Its id is a placeholder.
    pub operation: Operation,
    pub currency: Option<Currency>,
    /// Distinguishes the rows with the same debit, credit and amount.
    pub occurrence: u32,
}

impl InputRow {
    pub fn new(line: u64, operation: Operation) -> Self {
        Self { line, operation, currency: None, occurrence: 0 }
    }
}

/// Accepts a value that may be truncated or split only if `expectations` would expose that.
/// Also returns the error of the first ambiguous value, which must not stop a batch that has begun with it.
pub fn read_transfers(
    path: &Path,
    arguments: &ColumnArguments,
    expectations: &Expectations,
) -> Result<(Vec<InputRow>, Option<Error>)> {
    let mut reader = CsvReader::open(path, &TRANSFER_COLUMNS[..3])?;
    ensure!(
        !["id", "status", "position"].iter().all(|name| reader.has_column(name)),
        "{}: this is a results file or an export, whose rows were already sent; \
         to send the rejected rows again, import the original file with --retry-rejected",
        path.display()
    );
    let columns = reader.find_columns(TRANSFER_COLUMNS, arguments).map_err(|error| {
        if reader.has_column("id") { anyhow!("{error}. An import assigns its own ids") } else { error }
    })?;
    let mut ambiguity = None;
    let rows = collect_rows(path, reader, |row| {
        ambiguity = ambiguity.take().or_else(|| check_unambiguous(row, columns, expectations).err());
        parse_transfer(row, columns, expectations)
    })?;
    for group in list_groups(&rows) {
        let (path, first_line, last) = (path.display(), rows[group.start].line, &rows[group.end - 1]);
        ensure!(!last.operation.linked, "{path}: line {}: the row is linked, but no row follows", last.line);
        ensure!(
            group.len() <= MAX_GROUP_ROW_COUNT,
            "{path}: line {first_line}: the linked group exceeds {MAX_GROUP_ROW_COUNT} rows"
        );
    }
    Ok((rows, ambiguity))
}

pub fn read_accounts(
    path: &Path,
    arguments: &ColumnArguments,
    currencies: &CurrencyArguments,
) -> Result<Vec<InputRow>> {
    let mut reader = CsvReader::open(path, &["id", "currency"])?;
    let columns = reader.find_columns(COLUMN_NAMES, arguments)?;
    collect_rows(path, reader, |row| parse_account(row, columns, currencies))
}

/// Returns the row indexes of each linked group. An unlinked row is a group of one.
pub fn list_groups(rows: &[InputRow]) -> Vec<Range<usize>> {
    let mut end = 0;
    let groups = rows.split_inclusive(|row| !row.operation.linked).map(|group| {
        end += group.len();
        end - group.len()..end
    });
    groups.collect()
}

/// Identifies the operations in a journal, whatever the file's separator, encoding or column order.
pub fn compute_rows_digest(rows: &[InputRow]) -> Hash {
    let mut hasher = Domain::new("attestlog/1/import").create_hasher();
    for row in rows {
        borsh::to_writer(&mut hasher, &row.operation).expect("a hasher accepts every write");
    }
    Hash(hasher.finalize().into())
}

fn collect_rows(
    path: &Path,
    mut reader: CsvReader,
    mut parse_row: impl FnMut(&Row) -> Result<InputRow>,
) -> Result<Vec<InputRow>> {
    let mut rows = Vec::new();
    while let Some(row) = reader.read_row()? {
        let line = row.get_line();
        ensure!(rows.len() < MAX_ROW_COUNT, "line {line}: the file exceeds {MAX_ROW_COUNT} rows; split it");
        rows.push(parse_row(&row)?);
    }
    ensure!(!rows.is_empty(), "{}: there are no rows below the header", path.display());
    Ok(rows)
}

fn check_unambiguous(row: &Row, columns: [Column; 7], expectations: &Expectations) -> Result<()> {
    let [_, _, amount, _, _, code, reference] = columns;
    if !expectations.detects_truncation() {
        row.check_unsplit(amount).map_err(|error| anyhow!("{error}, or pass --expect-total"))?;
    }
    if expectations.checksum.is_none() {
        row.check_terminated(&[code, reference])?;
    }
    row.check_unrounded(reference)
}

fn parse_transfer(row: &Row, columns: [Column; 7], expectations: &Expectations) -> Result<InputRow> {
    let [debit, credit, amount, currency, linked, code, reference] = columns;
    row.check_terminated(&[debit, credit])?;
    if !expectations.detects_truncation() {
        // A truncated `linked` of 1 would pay part of a group.
        let checked_columns =
            if row.get_text(linked)?.is_empty() { &[amount, linked][..] } else { &[amount] };
        row.check_terminated(checked_columns).map_err(|error| anyhow!("{error}, or pass --expect-total"))?;
    }
    let (debit, credit, amount) = (row.parse_u64(debit)?, row.parse_u64(credit)?, row.parse_u64(amount)?);
    let code_value = row.parse_optional_u64(code)?.unwrap_or(0);
    let operation = Operation {
        linked: row.parse_bool(linked)?,
        code: code_value.try_into().map_err(|_| row.make_error(code, "exceeds the maximum, 65535"))?,
        reference: parse_reference(row.get_text(reference)?)
            .map_err(|cause| row.make_error(reference, cause))?,
        ..Operation::new_transfer(TransferId::new(0, 0), debit, credit, amount)
    };
    let currency = currency.is_present().then(|| parse_currency(row, currency)).transpose()?;
    Ok(InputRow { currency, ..InputRow::new(row.get_line(), operation) })
}

fn parse_account(row: &Row, columns: [Column; 10], currencies: &CurrencyArguments) -> Result<InputRow> {
    let [id, currency, balance, kind, frozen, min_balance, max_balance, frozen_direction, held, available] =
        columns;
    row.check_terminated(&[id])?;
    for column in [balance, held, available] {
        if !row.get_text(column)?.is_empty() && row.parse_i128(column)? != 0 {
            return Err(
                row.make_error(column, "is not 0; open the account empty and fund it with a transfer")
            );
        }
    }
    for column in [frozen, frozen_direction] {
        if parse_frozen(row, column)? != (false, false) {
            return Err(
                row.make_error(column, "is not false; open the account and then run `attestlog freeze`")
            );
        }
    }
    let kind = if row.get_text(kind)?.is_empty() {
        row.check_terminated(&[kind])?;
        AccountKind::Wallet
    } else {
        parse_account_kind(row, kind)?
    };
    let (minimum, maximum) = parse_limits(row, min_balance, max_balance)?;
    let has_default_minimum = minimum.is_none_or(|minimum| minimum == 0 && kind == AccountKind::Wallet);
    if let Some(column) = (!has_default_minimum).then_some(min_balance).or(maximum.map(|_| max_balance)) {
        return Err(row
            .make_error(column, "is not the default; open the account and then run `attestlog set-limits`"));
    }
    let (id, currency) = (row.parse_u64(id)?, currencies.parse_currency(row, currency)?);
    Ok(InputRow::new(row.get_line(), Operation::new_open_account(TransferId::new(0, 0), id, currency, kind)))
}
