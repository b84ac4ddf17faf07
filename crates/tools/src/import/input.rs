//! Parses a whole import file into operations, so that a bad row is found before anything is sent.

use std::path::Path;

use anyhow::{Result, ensure};
use attestlog_config::accounts_file::{parse_account_kind, parse_currency};
use attestlog_config::csv_input::{Column, CsvReader, Row};
use attestlog_types::{AccountKind, Domain, Hash, MAX_ENVELOPE_OPERATIONS, Operation, TransferId};
use clap::ValueEnum;

use crate::backend::parse_reference;

/// Rows are held in memory, about 130 bytes each with their results.
const MAX_ROW_COUNT: usize = 10_000_000;
/// An envelope ends at the first group boundary after this many rows.
pub const BATCH_ROW_COUNT: usize = 2048;
const MAX_GROUP_ROW_COUNT: usize = MAX_ENVELOPE_OPERATIONS - BATCH_ROW_COUNT;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum ImportKind {
    /// Columns debit, credit and amount; optionally linked, code and reference.
    Transfers,
    /// Columns id and currency; optionally kind.
    Accounts,
}

pub struct InputRow {
    pub line: u64,
    /// Its id is a placeholder until the journal assigns one.
    pub operation: Operation,
}

pub fn read_rows(path: &Path, kind: ImportKind) -> Result<Vec<InputRow>> {
    let rows = match kind {
        ImportKind::Transfers => {
            let reader = CsvReader::open(path, &["debit", "credit", "amount"])?;
            let columns =
                reader.find_columns(["debit", "credit", "amount", "linked", "code", "reference", "id"])?;
            collect_rows(reader, |row| parse_transfer(row, columns))
        }
        ImportKind::Accounts => {
            let reader = CsvReader::open(path, &["id", "currency"])?;
            let columns = reader.find_columns(["id", "currency", "kind", "balance"])?;
            collect_rows(reader, |row| parse_account(row, columns))
        }
    }?;
    ensure!(!rows.is_empty(), "{}: there are no rows below the header", path.display());
    for group in rows.split_inclusive(|row| !row.operation.linked) {
        let (path, first_line, last) = (path.display(), group[0].line, &group[group.len() - 1]);
        ensure!(!last.operation.linked, "{path}: line {}: the row is linked, but no row follows", last.line);
        ensure!(
            group.len() <= MAX_GROUP_ROW_COUNT,
            "{path}: line {first_line}: the linked group exceeds {MAX_GROUP_ROW_COUNT} rows"
        );
    }
    Ok(rows)
}

/// Identifies the operations, whatever the file's separator, encoding or column order.
pub fn compute_rows_digest(rows: &[InputRow]) -> Hash {
    let mut hasher = Domain::new("attestlog/1/import").create_hasher();
    for row in rows {
        borsh::to_writer(&mut hasher, &row.operation).expect("a hasher accepts every write");
    }
    Hash(hasher.finalize().into())
}

fn collect_rows(
    mut reader: CsvReader,
    parse_row: impl Fn(&Row) -> Result<Operation>,
) -> Result<Vec<InputRow>> {
    let mut rows = Vec::new();
    while let Some(row) = reader.read_row()? {
        let line = row.get_line();
        ensure!(rows.len() < MAX_ROW_COUNT, "line {line}: the file exceeds {MAX_ROW_COUNT} rows; split it");
        rows.push(InputRow { line, operation: parse_row(&row)? });
    }
    Ok(rows)
}

fn parse_transfer(row: &Row, columns: [Column; 7]) -> Result<Operation> {
    let [debit, credit, amount, linked, code, reference, id] = columns;
    // Ignoring such a column would silently lose the deduplication that its author expects.
    if row.get_text(id).is_ok_and(|text| text.parse::<TransferId>().is_ok()) {
        return Err(row.make_error(id, "is a transfer id, but an import assigns its own; remove the column"));
    }
    let (debit, credit, amount) = (row.parse_u64(debit)?, row.parse_u64(credit)?, row.parse_u64(amount)?);
    let code_value = row.parse_optional_u64(code)?.unwrap_or(0);
    Ok(Operation {
        linked: row.parse_bool(linked)?,
        code: code_value.try_into().map_err(|_| row.make_error(code, "exceeds the maximum, 65535"))?,
        reference: parse_reference(row.get_text(reference)?)
            .map_err(|cause| row.make_error(reference, cause))?,
        ..Operation::new_transfer(TransferId::new(0, 0), debit, credit, amount)
    })
}

fn parse_account(row: &Row, [id, currency, kind, balance]: [Column; 4]) -> Result<Operation> {
    if !row.get_text(balance)?.is_empty() && row.parse_i128(balance)? != 0 {
        return Err(row.make_error(balance, "is not 0; open the account empty and fund it with a transfer"));
    }
    let kind =
        if row.get_text(kind)?.is_empty() { AccountKind::Wallet } else { parse_account_kind(row, kind)? };
    Ok(Operation::new_open_account(
        TransferId::new(0, 0),
        row.parse_u64(id)?,
        parse_currency(row, currency)?,
        kind,
    ))
}
