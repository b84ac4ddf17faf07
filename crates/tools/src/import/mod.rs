//! `attestlog import`: submits the rows of a CSV file in order, each exactly once however often it runs.

mod accounts;
mod batch;
mod input;
mod journal;
mod local_evidence;
mod overlap;
mod progress;
mod queries;
mod record;
mod results;
mod totals;
mod transfers;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use attestlog_client::Reader;
use attestlog_config::accounts_file::CurrencyArguments;
use attestlog_config::csv_input::ColumnArguments;
use attestlog_types::Hash;
use clap::{Args, ValueEnum};
use serde_json::{Value, json};

use crate::connection::SubmitArguments;
use crate::output::OutputArguments;
use batch::{Batch, BatchName, identify_rows};
use input::{InputRow, compute_rows_digest, read_accounts, read_transfers};
use journal::{Heading, Journal};
use local_evidence::{ImportPaths, LocalEvidence};
use progress::Progress;
use record::BatchStore;
use totals::Expectations;
use transfers::Payment;

const NEW_BATCH_ADVICE: &str = "To pay every row as a new batch, pass a new --batch NAME";

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum ImportKind {
    /// Columns debit, credit and amount; optionally currency, linked, code and reference.
    Transfers,
    /// Columns id and currency; optionally kind.
    Accounts,
}

#[derive(Args, Debug)]
pub struct ImportArguments {
    kind: ImportKind,
    /// The CSV file. Amounts are integers in minor units.
    file: PathBuf,
    /// The batch's name, such as 2027-01. A new name pays the same rows again; nothing else does.
    #[arg(long, value_name = "NAME", value_parser = BatchName::parse, conflicts_with = "journal_path")]
    batch: Option<BatchName>,
    /// Check the file and print its control totals. Nothing is sent or written.
    #[arg(long)]
    dry_run: bool,
    /// Send the batch's rejected rows again, as its next attempt.
    #[arg(long)]
    retry_rejected: bool,
    /// Where to write the result of each row [default: FILE.results.csv].
    #[arg(long = "output", value_name = "FILE")]
    results_path: Option<PathBuf>,
    /// The local record of the ids sent without --batch [default: FILE.journal].
    #[arg(long = "journal", value_name = "FILE")]
    journal_path: Option<PathBuf>,
    #[command(flatten)]
    columns: ColumnArguments,
    #[command(flatten)]
    currencies: CurrencyArguments,
    #[command(flatten)]
    submit: SubmitArguments,
    #[command(flatten)]
    expectations: Expectations,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run_import(arguments: &ImportArguments) -> Result<()> {
    let paths = arguments.resolve_paths()?;
    let results_path = paths.results.clone();
    let mut rows = arguments.read_rows()?;
    let checksum = identify_rows(&mut rows);
    let reader = arguments.submit.cluster.create_reader()?;
    let mut report = json!({"row_count": rows.len(), "checksum": checksum});
    if arguments.kind == ImportKind::Transfers {
        report["unknown_account_row_count"] =
            totals::resolve_currencies(&reader, &arguments.file, &mut rows).await?.into();
    }
    let mut progress = Progress::new(rows);
    arguments.expectations.check_rows(&progress, checksum).context("nothing was sent")?;
    if !arguments.dry_run {
        results::check_writable(&results_path)?;
    }

    let result = arguments.submit_rows(&reader, paths, checksum, &mut progress).await;
    // After a refusal or a failed lookup the rows' states are unknown, so none is reported.
    let has_states = result.is_ok() || progress.sent_count > 0;
    if arguments.kind == ImportKind::Transfers {
        report["totals"] = totals::describe_totals(&progress, has_states);
    }
    report["sent_count"] = progress.sent_count.into();
    if has_states {
        report["resumed_count"] = progress.resumed_count.into();
        report["attempt"] = progress.attempt.into();
        report["statuses"] = json!(progress.count_statuses());
        if !arguments.dry_run {
            report["results"] = results::write_results(&results_path, &progress, result.is_ok())?
                .display()
                .to_string()
                .into();
        }
    }
    report["notice"] = result.as_ref().map_or(Value::Null, |notice| json!(notice));
    arguments.output.print_report(&report)?;
    if let Some(notice) = result?.filter(|_| !arguments.dry_run) {
        tracing::warn!("{notice}");
    }
    let rejected_count = progress.states.iter().filter(|state| state.is_rejected()).count();
    ensure!(
        rejected_count == 0 || arguments.dry_run,
        "{rejected_count} of {} rows were rejected; see {}{}",
        progress.rows.len(),
        results_path.display(),
        if arguments.kind == ImportKind::Transfers {
            ". --retry-rejected sends only those again"
        } else {
            ""
        }
    );
    Ok(())
}

impl ImportArguments {
    fn resolve_paths(&self) -> Result<ImportPaths> {
        let paths = ImportPaths {
            input: self.file.clone(),
            results: self
                .results_path
                .clone()
                .unwrap_or_else(|| self.file.with_added_extension("results.csv")),
            journal: self.journal_path.clone().unwrap_or_else(|| self.file.with_added_extension("journal")),
        };
        let [input, results, journal] = [&paths.input, &paths.results, &paths.journal]
            .map(|path| path.canonicalize().unwrap_or_else(|_| path.clone()));
        ensure!(
            input != results && input != journal && results != journal,
            "the input, --output and --journal must be three different files"
        );
        Ok(paths)
    }

    fn read_rows(&self) -> Result<Vec<InputRow>> {
        if self.kind == ImportKind::Transfers {
            return read_transfers(&self.file, &self.columns, self.expectations.detects_truncation());
        }
        ensure!(
            self.batch.is_none() && !self.retry_rejected && self.expectations.totals.is_empty(),
            "--batch, --retry-rejected and --expect-total apply only to transfers"
        );
        read_accounts(&self.file, &self.columns, &self.currencies)
    }

    /// Returns a notice if nothing was sent.
    async fn submit_rows(
        &self,
        reader: &Reader,
        paths: ImportPaths,
        content_hash: Hash,
        progress: &mut Progress,
    ) -> Result<Option<String>> {
        let submitter = if self.dry_run { None } else { Some(self.submit.start_submitter(reader).await?) };
        let heading = Heading {
            cluster_id: reader.get_genesis().get_cluster_id(),
            rows_digest: compute_rows_digest(&progress.rows),
            row_count: progress.rows.len(),
            has_batch_record: self.kind == ImportKind::Transfers,
        };
        let dry_run_notice = self.dry_run.then(|| "dry run: nothing was sent".to_owned());
        if self.kind == ImportKind::Accounts {
            if let Some(submitter) = &submitter {
                accounts::open_accounts(progress, reader, submitter, Journal::open(&paths.journal, heading)?)
                    .await?;
            }
            return Ok(dry_run_notice);
        }
        let (batch, evidence) = match self.batch.clone() {
            Some(name) => (Batch { name, content_hash, journal_hash: None }, LocalEvidence::default()),
            None => {
                let evidence = LocalEvidence::read(paths, heading);
                (evidence.identify_batch(content_hash), evidence)
            }
        };
        let store = BatchStore::new(reader.clone());
        let mut payment = Payment { store, submitter: submitter.as_ref(), batch, evidence, progress };
        let first_lease = payment.pay_batch(self.retry_rejected).await?;
        if progress.sent_count > 0 || !progress.list_unresolved_groups().is_empty() {
            return Ok(dry_run_notice);
        }
        let time =
            first_lease.map_or(String::new(), |lease| format!(" at {}", overlap::describe_time(lease)));
        Ok(Some(format!(
            "nothing was sent: this batch was already imported{time}, and these are its results. {NEW_BATCH_ADVICE}"
        )))
    }
}
