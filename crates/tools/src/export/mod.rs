//! `attestlog export`: reproducible tables of verified data, with control totals and the chain head.

mod balances;
mod currencies;
mod lines;
mod period_start;
#[cfg(test)]
mod tests;
mod transfers;

use std::collections::BTreeSet;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use attestlog_config::files::AtomicFile;
use attestlog_types::{Hash, Header};
use clap::{Args, Subcommand};
use serde::{Serialize, Serializer};

use crate::cutoff::{Cutoff, parse_time_us, resolve_cutoff};
use crate::output::{ChainPoint, OutputArguments};
use crate::source::{Source, SourceArguments};
use crate::table::{Column, TableWriter, Value};
pub use balances::{export_balances, export_statement};
pub use period_start::PeriodStart;
pub use transfers::export_transfers;

#[derive(Debug, Subcommand)]
pub enum ExportCommand {
    /// Export log entries: by default, everything that is final when it starts.
    Transfers {
        #[command(flatten)]
        period: PeriodArguments,
        #[command(flatten)]
        common: ExportArguments,
    },
    /// Export the balance of every account, at the latest or a past height.
    Balances {
        /// The height [default: the latest].
        #[arg(long)]
        height: Option<u64>,
        /// A cut-off time with a UTC offset, such as 2027-01-31T23:59:59+03:00.
        #[arg(long, value_name = "TIME", value_parser = parse_time_us, conflicts_with = "height")]
        at: Option<u64>,
        #[command(flatten)]
        common: ExportArguments,
    },
    /// Export each account's opening balance, debits, credits and closing balance between two cut-offs.
    Statement {
        /// Export the movements of one --account instead, each with the balance after it.
        #[arg(long, requires = "accounts")]
        lines: bool,
        #[command(flatten)]
        period: PeriodArguments,
        #[command(flatten)]
        common: ExportArguments,
    },
}

#[derive(Args, Debug)]
pub struct PeriodArguments {
    /// The opening cut-off, exclusive: a height such as 17 or height:17, or a time such as 2027-01-31T23:59:59+03:00.
    #[arg(long, value_name = "CUTOFF", default_value = "0")]
    from: Cutoff,
    /// The closing cut-off, inclusive [default: the latest height].
    #[arg(long, value_name = "CUTOFF")]
    to: Option<Cutoff>,
}

impl PeriodArguments {
    fn resolve_end(&self, source: &Source, start_height: u64) -> Result<Header> {
        let end = resolve_cutoff(source, self.to)?;
        ensure!(start_height <= end.height, "--from is height {start_height}, above --to at {}", end.height);
        Ok(end)
    }
}

#[derive(Args, Debug)]
pub struct ExportArguments {
    #[command(flatten)]
    target: ExportTarget,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    source: SourceArguments,
}

#[derive(Args, Debug)]
pub struct ExportTarget {
    /// The file to write: .csv or .parquet. Its totals go to FILE.json.
    #[arg(long = "output", value_name = "FILE")]
    pub path: PathBuf,
    /// Export only these accounts, separated by commas.
    #[arg(long = "account", value_name = "ID", value_delimiter = ',')]
    pub accounts: Vec<u64>,
}

/// Describes an export. It names no source and no wall-clock time, so that it is reproducible too.
#[derive(Debug, Serialize)]
pub struct ExportSummary {
    cluster_id: Hash,
    #[serde(flatten)]
    end: ChainPoint,
    /// The opening cut-off of a period.
    #[serde(skip_serializing_if = "Option::is_none")]
    from: Option<PeriodStart>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    accounts: Vec<String>,
    row_count: u64,
    totals: serde_json::Value,
    /// Of the table file, so the copy inside a Parquet file lacks it.
    #[serde(skip_serializing_if = "Option::is_none")]
    sha256: Option<String>,
}

/// An export in progress.
struct Export {
    summary_file: AtomicFile,
    /// Empty selects every account.
    accounts: BTreeSet<u64>,
    table: TableWriter,
    row_count: u64,
}

impl Export {
    fn create(target: &ExportTarget, columns: &[Column]) -> Result<Self> {
        let table = TableWriter::create(&target.path, columns)?;
        Ok(Self {
            summary_file: AtomicFile::create_private(&target.path.with_added_extension("json"))?,
            accounts: target.accounts.iter().copied().collect(),
            table,
            row_count: 0,
        })
    }

    fn includes_account(&self, id: u64) -> bool {
        self.accounts.is_empty() || self.accounts.contains(&id)
    }

    fn write_row(&mut self, row: &[Value]) -> Result<()> {
        self.row_count += 1;
        self.table.write_row(row)
    }

    /// Publishes the table, then its summary.
    fn finish(
        mut self,
        start: Option<PeriodStart>,
        end: &Header,
        totals: impl Serialize,
    ) -> Result<ExportSummary> {
        let mut summary = ExportSummary {
            cluster_id: end.cluster_id,
            end: end.into(),
            from: start,
            accounts: self.accounts.iter().map(u64::to_string).collect(),
            row_count: self.row_count,
            totals: serde_json::to_value(totals)?,
            sha256: None,
        };
        let (table_file, sha256) = self.table.into_file(serde_json::to_string(&summary)?)?;
        summary.sha256 = Some(sha256);
        writeln!(self.summary_file, "{}", serde_json::to_string_pretty(&summary)?)?;
        table_file.commit_with_summary(self.summary_file)?;
        Ok(summary)
    }
}

/// Sums exceed the integers that JSON parsers keep exact.
fn serialize_decimal<S: Serializer>(value: &i128, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(value)
}

pub fn run_export(command: &ExportCommand) -> Result<()> {
    let (ExportCommand::Transfers { common, .. }
    | ExportCommand::Balances { common, .. }
    | ExportCommand::Statement { common, .. }) = command;
    let mut source = common.source.open_source()?;
    source.access.make_first_round_optional();
    let (source, target) = (&source, &common.target);
    let summary = match command {
        ExportCommand::Transfers { period, .. } => {
            let start = PeriodStart::resolve(source, period.from)?;
            export_transfers(source, start, &period.resolve_end(source, start.get_height())?, target)
        }
        ExportCommand::Balances { height, at, .. } => {
            let cutoff = height.map(Cutoff::Height).or(at.map(Cutoff::TimeUs));
            export_balances(source, &resolve_cutoff(source, cutoff)?, target)
        }
        ExportCommand::Statement { lines, period, .. } => {
            let start = resolve_cutoff(source, Some(period.from))?;
            let export_period = if *lines { lines::export_lines } else { export_statement };
            export_period(source, &start, &period.resolve_end(source, start.height)?, target)
        }
    }?;
    common.output.print_report(&summary)
}
