//! `attestlog import`: submits the rows of a CSV file in order, each exactly once however often it runs.

mod input;
mod journal;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use attestlog_client::{Outcome, Submitter};
use attestlog_types::{Operation, ResultCode};
use clap::Args;
use serde_json::json;

use crate::connection::SubmitArguments;
use crate::output::{OutputArguments, create_progress_bar};
use crate::table::{Column, ColumnType, TableWriter, Value};
use input::{BATCH_ROW_COUNT, ImportKind, InputRow, compute_rows_digest, read_rows};
use journal::{Heading, Journal};

/// Fresh ids expire again only if this machine's clock is far behind, or the cluster stalls repeatedly.
const MAX_ID_ATTEMPTS: usize = 3;

const RESULT_COLUMNS: [Column; 10] = [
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
];

#[derive(Args, Debug)]
pub struct ImportArguments {
    kind: ImportKind,
    /// The CSV file. Amounts are integers in minor units.
    file: PathBuf,
    /// Where to write the result of each row [default: FILE.results.csv].
    #[arg(long = "output", value_name = "FILE")]
    results_path: Option<PathBuf>,
    /// The record of the ids sent, which a repeated run needs [default: FILE.journal].
    #[arg(long = "journal", value_name = "FILE")]
    journal_path: Option<PathBuf>,
    #[command(flatten)]
    submit: SubmitArguments,
    #[command(flatten)]
    output: OutputArguments,
}

/// Where a row's outcome is in the log.
#[derive(Clone, Copy)]
struct RowOutcome {
    result: ResultCode,
    position: u64,
    height: u64,
}

struct Import {
    rows: Vec<InputRow>,
    /// By row index.
    outcomes: Vec<Option<RowOutcome>>,
    journal: Journal,
}

pub async fn run_import(arguments: &ImportArguments) -> Result<()> {
    let file = &arguments.file;
    let results_path =
        arguments.results_path.clone().unwrap_or_else(|| file.with_added_extension("results.csv"));
    let journal_path = arguments.journal_path.clone().unwrap_or_else(|| file.with_added_extension("journal"));
    let rows = read_rows(file, arguments.kind)?;
    check_distinct_paths([file, &results_path, &journal_path])?;
    let results_table = TableWriter::create(&results_path, &RESULT_COLUMNS)?;
    let reader = arguments.submit.cluster.create_reader()?;
    let submitter = arguments.submit.start_submitter(&reader).await?;
    let cluster_id = reader.get_genesis().get_cluster_id();
    let heading = Heading { cluster_id, rows_digest: compute_rows_digest(&rows), row_count: rows.len() };
    let journal = Journal::open(&journal_path, heading)?;
    let resumed_count = (0..rows.len()).filter_map(|index| journal.get_id(index)).count();
    let mut import = Import { outcomes: vec![None; rows.len()], rows, journal };
    let result = import.submit_rows(&submitter).await;
    let status_counts = import.write_results(results_table)?;
    arguments.output.print_report(&json!({
        "row_count": import.rows.len(),
        "resumed_count": resumed_count,
        "statuses": status_counts,
        "results": results_path.display().to_string(),
    }))?;
    result
        .map_err(|error| error.context("the import is unfinished; run the same command again to continue"))?;
    match status_counts.get("rejected") {
        Some(count) => {
            bail!("{count} of {} rows were rejected; see {}", import.rows.len(), results_path.display())
        }
        None => Ok(()),
    }
}

fn check_distinct_paths(paths: [&Path; 3]) -> Result<()> {
    let [input, results, journal] = paths.map(|path| path.canonicalize().unwrap_or_else(|_| path.to_owned()));
    ensure!(
        input != results && input != journal && results != journal,
        "the input, --output and --journal must be three different files"
    );
    Ok(())
}

impl Import {
    /// Keeps one envelope in flight, because a row may spend what an earlier row paid in.
    async fn submit_rows(&mut self, submitter: &Submitter) -> Result<()> {
        let progress = create_progress_bar(self.rows.len() as u64, "rows");
        let mut start = 0;
        while start < self.rows.len() {
            let mut end = self.rows.len().min(start + BATCH_ROW_COUNT);
            while self.rows[end - 1].operation.linked {
                end += 1;
            }
            self.submit_batch(submitter, start..end).await?;
            progress.set_position(end as u64);
            start = end;
        }
        Ok(())
    }

    async fn submit_batch(&mut self, submitter: &Submitter, batch: Range<usize>) -> Result<()> {
        let mut indexes: Vec<usize> = batch.collect();
        let unassigned: Vec<_> =
            indexes.iter().copied().filter(|index| self.journal.get_id(*index).is_none()).collect();
        if !unassigned.is_empty() {
            self.journal.assign_ids(&unassigned)?;
        }
        for attempt in 0..MAX_ID_ATTEMPTS {
            if attempt > 0 {
                self.journal.assign_ids(&indexes)?;
            }
            indexes = self.resolve_rows(submitter, &indexes).await?;
            if indexes.is_empty() {
                return Ok(());
            }
        }
        bail!(
            "line {}: {MAX_ID_ATTEMPTS} ids in a row expired; check this machine's clock",
            self.rows[indexes[0]].line
        )
    }

    /// Gets the outcome of each row under its current id, and returns the rows whose ids are proven expired.
    /// An id that an earlier run sent returns its first outcome, at any age.
    async fn resolve_rows(&mut self, submitter: &Submitter, indexes: &[usize]) -> Result<Vec<usize>> {
        let build_operation = |index: &usize| Operation {
            id: self.journal.get_id(*index).expect("the row has an id"),
            ..self.rows[*index].operation
        };
        let outcomes = submitter.submit(indexes.iter().map(build_operation).collect()).await?;
        let (mut expired_indexes, mut problem) = (Vec::new(), None);
        for (&index, outcome) in indexes.iter().zip(outcomes) {
            let line = self.rows[index].line;
            match outcome {
                Outcome::Committed(receipt) | Outcome::Rejected { receipt, .. } => {
                    let (result, position) = (receipt.get_entry().result, receipt.get_position());
                    self.outcomes[index] =
                        Some(RowOutcome { result, position, height: receipt.get_height() });
                }
                Outcome::Expired => expired_indexes.push(index),
                Outcome::Conflict(_) => {
                    bail!("line {line}: its id belongs to an operation with other content")
                }
                Outcome::Pending(cause) => problem = problem.or(Some((line, cause))),
            }
        }
        match problem {
            Some((line, cause)) => bail!("line {line} is pending: {cause}"),
            None => Ok(expired_indexes),
        }
    }

    /// Returns the number of rows with each status.
    fn write_results(&self, mut table: TableWriter) -> Result<BTreeMap<&'static str, u64>> {
        let mut status_counts = BTreeMap::new();
        for (index, (InputRow { line, operation }, outcome)) in
            self.rows.iter().zip(&self.outcomes).enumerate()
        {
            let id = self.journal.get_id(index);
            let unresolved_status = if id.is_some() { "pending" } else { "not_sent" };
            let status = outcome.map_or(unresolved_status, |outcome| outcome.result.get_status());
            *status_counts.entry(status).or_default() += 1;
            table.write_row(&[
                Value::Unsigned(index as u64),
                Value::Unsigned(*line),
                id.map_or(Value::Null, Value::Id),
                Value::Unsigned(operation.debit),
                Value::Unsigned(operation.credit),
                Value::Unsigned(operation.amount),
                Value::from_label(status),
                outcome
                    .and_then(|outcome| outcome.result.get_reason())
                    .map_or(Value::Null, Value::from_label),
                outcome.map_or(Value::Null, |outcome| Value::Unsigned(outcome.position)),
                outcome.map_or(Value::Null, |outcome| Value::Unsigned(outcome.height)),
            ])?;
        }
        table.finish(serde_json::to_string(&status_counts)?)?;
        Ok(status_counts)
    }
}
