//! The results file: one row for each input row. A result that it holds is never lost.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use attestlog_config::csv_input::{ColumnArguments, CsvReader};
use attestlog_config::files::PathLock;
use attestlog_types::TransferId;

use super::batch::PaymentKey;
use super::progress::Progress;
use crate::table::{Column, ColumnType, TableWriter, Value};

const RESULT_COLUMNS: [Column; 11] = [
    ("row", ColumnType::Unsigned),
    ("line", ColumnType::Unsigned),
    ("id", ColumnType::Text),
    ("debit", ColumnType::Unsigned),
    ("credit", ColumnType::Unsigned),
    ("amount", ColumnType::Unsigned),
    ("status", ColumnType::Label),
    ("reason", ColumnType::Label),
    ("position", ColumnType::Unsigned),
    ("height", ColumnType::Unsigned),
    ("attempt", ColumnType::Unsigned),
];

/// A row of an existing results file that has an id.
pub struct StoredResult {
    pub id: TransferId,
    pub key: PaymentKey,
    pub has_outcome: bool,
}

/// Visits nothing unless release 0.1.0 wrote the file.
pub fn visit_released_results(path: &Path, visit: impl FnMut(StoredResult)) -> Result<()> {
    let reader = open_results(path)?;
    if reader.has_column("attempt") { Ok(()) } else { visit_results(reader, visit) }
}

fn open_results(path: &Path) -> Result<CsvReader> {
    CsvReader::open(path, &["row", "id", "status"])
}

fn visit_results(mut reader: CsvReader, mut visit: impl FnMut(StoredResult)) -> Result<()> {
    let [_, _, id, debit, credit, amount, _, _, position, ..] =
        reader.find_columns(RESULT_COLUMNS.map(|(name, _)| name), &ColumnArguments::default())?;
    while let Some(row) = reader.read_row()? {
        if let Ok(id) = row.get_text(id)?.parse() {
            let key = (row.parse_u64(debit)?, row.parse_u64(credit)?, row.parse_u64(amount)?);
            let has_outcome = row.parse_optional_u64(position)?.is_some();
            visit(StoredResult { id, key, has_outcome });
        }
    }
    Ok(())
}

/// Fails if `write_results` could not create `path`. It writes nothing.
pub fn check_writable(path: &Path) -> Result<()> {
    TableWriter::create(path, &RESULT_COLUMNS).map(drop)
}

/// Returns the path written. If `path` holds a result that `progress` lacks, a finished import first copies it
/// to a numbered path, and an unfinished one leaves it and writes to the numbered path.
pub fn write_results(path: &Path, progress: &Progress, is_finished: bool) -> Result<PathBuf> {
    // Another import must not replace the file between the check and the write. Not every file system has locks.
    let _lock = PathLock::acquire(path).ok();
    if !path.try_exists()? || are_results_included(path, progress) {
        return write_table(path, progress).map(|()| path.to_owned());
    }
    let extension = path.extension().unwrap_or_default().to_string_lossy();
    let mut numbered_paths = (1..).map(|number| path.with_extension(format!("{number}.{extension}")));
    let numbered_path = numbered_paths.find(|path| !path.exists()).expect("the numbers are unbounded");
    if !is_finished {
        return write_table(&numbered_path, progress).map(|()| numbered_path);
    }
    (fs::copy(path, &numbered_path).and_then(|_| fs::File::open(&numbered_path)?.sync_all()))
        .with_context(|| format!("cannot copy the earlier results to {}", numbered_path.display()))?;
    write_table(path, progress)?;
    // A Parquet file is not parsed, so only now is a repeated run recognized.
    if fs::read(path)? == fs::read(&numbered_path)? {
        fs::remove_file(&numbered_path)?;
    } else {
        tracing::info!("the earlier results are now in {}", numbered_path.display());
    }
    Ok(path.to_owned())
}

fn are_results_included(path: &Path, progress: &Progress) -> bool {
    let states: HashMap<_, _> = progress.states.iter().filter_map(|state| Some((state.id?, state))).collect();
    let mut is_included = true;
    let visit = |result: StoredResult| {
        is_included &=
            !result.has_outcome || states.get(&result.id).is_some_and(|state| state.outcome.is_some());
    };
    open_results(path).and_then(|reader| visit_results(reader, visit)).is_ok() && is_included
}

fn write_table(path: &Path, progress: &Progress) -> Result<()> {
    let mut table = TableWriter::create(path, &RESULT_COLUMNS)?;
    for (index, (row, state)) in progress.rows.iter().zip(&progress.states).enumerate() {
        let outcome = state.outcome;
        table.write_row(&[
            Value::Unsigned(index as u64),
            Value::Unsigned(row.line),
            state.id.map_or(Value::Null, Value::Id),
            Value::Unsigned(row.operation.debit),
            Value::Unsigned(row.operation.credit),
            Value::Unsigned(row.operation.amount),
            Value::from_label(state.get_status()),
            outcome.and_then(|outcome| outcome.result.get_reason()).map_or(Value::Null, Value::from_label),
            outcome.map_or(Value::Null, |outcome| Value::Unsigned(outcome.position)),
            outcome.map_or(Value::Null, |outcome| Value::Unsigned(outcome.height)),
            Value::Unsigned(state.attempt.into()),
        ])?;
    }
    table.finish(serde_json::to_string(&progress.count_statuses())?).map(drop)
}
