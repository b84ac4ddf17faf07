//! `attestlog import`: submits the rows of a CSV file in order, each exactly once however often it runs.

mod accounts;
mod batch;
mod correction;
mod input;
mod journal;
mod lease_scan;
mod local_evidence;
mod name;
mod overlap;
mod preview;
mod progress;
mod queries;
mod record;
mod released_scan;
mod repeats;
mod results;
mod totals;
mod transfers;

use std::path::PathBuf;

use anyhow::{Context, Error, Result, bail, ensure};
use attestlog_client::Reader;
use attestlog_config::accounts_file::CurrencyArguments;
use attestlog_config::csv_input::ColumnArguments;
use attestlog_types::{Hash, ResultCode};
use clap::{Args, ValueEnum};
use serde_json::{Value, json};

use crate::connection::SubmitArguments;
use crate::output::OutputArguments;
use batch::{Batch, identify_rows};
use input::{InputRow, compute_rows_digest, read_accounts, read_transfers};
use journal::{Heading, Journal, read_journal};
use local_evidence::{ImportPaths, LocalEvidence};
use name::NameArgument;
use progress::Progress;
use queries::{AccountTable, is_outage};
use record::BatchStore;
use repeats::{Refusal, RepeatCheck};
use totals::Expectations;
use transfers::Payment;

const NEW_BATCH_ADVICE: &str = "To pay every row as a new batch, pass a new --batch NAME";
/// The rejected lines that a dry run repeats in its error. The report has all.
const MAX_NAMED_LINES: usize = 10;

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
    /// The batch's name, such as 2027-01. Only a new name pays the same rows again.
    #[arg(long, value_name = "NAME", value_parser = NameArgument::parse)]
    batch: Option<NameArgument>,
    /// Also pay rows that another batch has paid in the last 5 days, or since this one began.
    #[arg(long, requires = "batch")]
    pay_again: bool,
    /// Print the control totals, and the rows that would be rejected or repeated. Nothing is sent or written.
    #[arg(long)]
    dry_run: bool,
    /// Send the batch's rejected rows again, as its next attempt. With --batch, they may have been corrected.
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
    import_file(arguments).await.map_err(add_retry_advice)
}

async fn import_file(arguments: &ImportArguments) -> Result<()> {
    let paths = arguments.resolve_paths()?;
    let results_path = paths.results.clone();
    let (mut rows, ambiguity) = arguments.read_rows()?;
    let checksum = identify_rows(&mut rows);
    let reader = arguments.submit.cluster.create_reader()?;
    let mut report = json!({"row_count": rows.len(), "checksum": checksum});
    if arguments.kind == ImportKind::Transfers {
        let accounts = AccountTable::read(&reader, &rows).await?;
        report["unknown_account_row_count"] =
            totals::resolve_currencies(&accounts, &arguments.file, &mut rows)?.into();
    }
    let mut progress = Progress::new(rows);
    arguments.expectations.check_rows(&progress, checksum).context("nothing was sent")?;
    if !arguments.dry_run {
        results::check_writable(&results_path)?;
    }

    let result = arguments.submit_rows(&reader, paths, checksum, ambiguity, &mut progress).await;
    // After a refusal or a failed lookup the rows' states are unknown, so none is reported.
    let has_states = progress.sent_count > 0
        || !progress.are_results_pruned
            && result.as_ref().err().is_none_or(|error| arguments.dry_run && error.is::<Refusal>());
    if arguments.kind == ImportKind::Transfers {
        report["totals"] = totals::describe_totals(&progress, has_states);
        let is_compared = result.as_ref().err().is_none_or(|error| error.is::<Refusal>());
        let lines = progress.repeated_lines.as_ref().filter(|_| is_compared);
        report["repeated_row_count"] = json!(lines.map(Vec::len));
        report["repeated_lines"] = json!(lines.filter(|lines| arguments.dry_run && !lines.is_empty()));
    }
    let mut rejections = Vec::new();
    if has_states && arguments.dry_run {
        // Read after the outcomes, so that the balances include them.
        let accounts = AccountTable::read(&reader, &progress.rows).await?;
        let permissions = arguments.submit.read_permissions(&reader).await?;
        rejections = preview::predict_rejections(&progress, accounts, permissions);
        let describe =
            |(line, reason): &(u64, ResultCode)| json!({"line": line, "reason": reason.get_name()});
        report["rejections"] = rejections.iter().map(describe).collect();
    }
    report["sent_count"] = progress.sent_count.into();
    // The report says what was paid, so it is printed also if the results cannot be written.
    let mut write_result = Ok(());
    if has_states {
        report["resumed_count"] = progress.resumed_count.into();
        report["attempt"] = progress.attempt.into();
        report["statuses"] = json!(progress.count_statuses());
        if !arguments.dry_run {
            write_result = results::write_results(&results_path, &progress, result.is_ok())
                .map(|path| report["results"] = path.display().to_string().into());
        }
    }
    report["notice"] = result.as_ref().map_or(Value::Null, |notice| json!(notice));
    arguments.output.print_report(&report)?;
    if let Some(notice) = result?.filter(|_| !arguments.dry_run) {
        tracing::warn!("{notice}");
    }
    write_result
        .context("the import is finished, but its results are not written; run the same command again")?;
    if !rejections.is_empty() {
        let describe = |(line, reason): &(u64, ResultCode)| format!("line {line} ({})", reason.get_name());
        bail!(
            "{} of {} rows would be rejected: {}{}",
            rejections.len(),
            progress.rows.len(),
            Vec::from_iter(rejections.iter().take(MAX_NAMED_LINES).map(describe)).join(", "),
            if rejections.len() > MAX_NAMED_LINES { ", and the others in the report" } else { "" }
        );
    }
    let rejected_count = progress.states.iter().filter(|state| state.is_rejected()).count();
    ensure!(
        rejected_count == 0,
        "{rejected_count} of {} rows were rejected; see {}{}",
        progress.rows.len(),
        results_path.display(),
        match (arguments.kind, &arguments.batch) {
            (ImportKind::Accounts, _) => "",
            (_, Some(_)) =>
                ". --retry-rejected sends only those again, also after you correct them in the file",
            (_, None) =>
                ". --retry-rejected sends only those again. Put corrected rows in a file of their own",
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

    fn read_rows(&self) -> Result<(Vec<InputRow>, Option<Error>)> {
        if self.kind == ImportKind::Transfers {
            return read_transfers(&self.file, &self.columns, &self.expectations);
        }
        ensure!(
            self.batch.is_none() && self.expectations.totals.is_empty(),
            "--batch and --expect-total apply only to transfers"
        );
        read_accounts(&self.file, &self.columns, &self.currencies).map(|rows| (rows, None))
    }

    /// Returns a notice if nothing was sent.
    async fn submit_rows(
        &self,
        reader: &Reader,
        paths: ImportPaths,
        content_hash: Hash,
        ambiguity: Option<Error>,
        progress: &mut Progress,
    ) -> Result<Option<String>> {
        let submitter = if self.dry_run { None } else { Some(self.submit.start_submitter(reader).await?) };
        let heading = Heading {
            cluster_id: reader.get_genesis().get_cluster_id(),
            rows_digest: compute_rows_digest(&progress.rows),
            row_count: progress.rows.len(),
            has_batch_record: Some(self.kind == ImportKind::Transfers),
        };
        let dry_run_notice = self.dry_run.then(|| "dry run: nothing was sent".to_owned());
        if self.kind == ImportKind::Accounts {
            if let Some(submitter) = &submitter {
                accounts::open_accounts(progress, reader, submitter, Journal::open(&paths.journal, heading)?)
                    .await?;
            } else if paths.journal.try_exists()? {
                let ids = read_journal(&std::fs::File::open(&paths.journal)?, heading)?.ids;
                accounts::resume_accounts(progress, reader, None, &ids).await?;
            }
            return Ok(dry_run_notice);
        }
        let evidence = LocalEvidence::read(paths, heading, self.batch.is_some());
        let store = BatchStore::new(reader.clone());
        let batch = match &self.batch {
            Some(name) => Batch { name: store.resolve_name(name).await?, content_hash, journal_hash: None },
            None => evidence.identify_batch(content_hash),
        };
        if let Some(error) = ambiguity.filter(|_| evidence.released_ids.is_none()) {
            ensure!(!store.load_history(&batch).await?.leases.is_empty(), error);
        }
        let (store, batch, evidence) = (&store, &batch, &evidence);
        let repeats = RepeatCheck::new(store, batch, evidence, self.pay_again, self.dry_run);
        let mut payment =
            Payment { store, submitter: submitter.as_ref(), batch, evidence, repeats, progress };
        let first_lease = payment.pay_batch(self.retry_rejected).await?;
        let results = if progress.are_results_pruned {
            "every row was committed. Its blocks are pruned, so no results are written"
        } else if progress.sent_count > 0 || !progress.list_unresolved_groups().is_empty() {
            return Ok(dry_run_notice);
        } else {
            "these are its results"
        };
        let time = first_lease.map_or(String::new(), |lease| format!(" at {lease}"));
        Ok(Some(format!(
            "nothing was sent: this batch was already imported{time}, and {results}. {NEW_BATCH_ADVICE}"
        )))
    }
}

/// Any of an import's reads can fail while the log is stopped.
fn add_retry_advice(error: Error) -> Error {
    if is_outage(&error) {
        error.context("the import is unfinished; run the same command again")
    } else {
        error
    }
}
