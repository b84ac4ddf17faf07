//! Reports on standard output, and progress on standard error.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use attestlog_api::json::{Time, encode_epoch_proofs};
use attestlog_types::epoch::EpochChain;
use attestlog_types::{Hash, Header};
use clap::Args;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;
use serde_json::Value;

#[derive(Args, Clone, Copy, Debug)]
#[command(next_help_heading = None)]
pub struct OutputArguments {
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

impl OutputArguments {
    pub const JSON: Self = Self { json: true };

    pub fn is_json(self) -> bool {
        self.json
    }

    /// Like `print_report`. As JSON, it adds the epoch proofs that `attestlog verify` needs for the report's proof.
    pub fn print_proof(self, report: &impl Serialize, epochs: &EpochChain) -> Result<()> {
        let mut report = serde_json::to_value(report)?;
        if let Some(proofs) = encode_epoch_proofs(epochs, 0).filter(|_| self.json) {
            report["epoch_proofs"] = serde_json::to_value(proofs)?;
        }
        self.print_report(&report)
    }

    /// Prints `report` as JSON, or as one `name: value` line for each field.
    pub fn print_report(self, report: &impl Serialize) -> Result<()> {
        let (report, mut output) = (serde_json::to_value(report)?, io::stdout().lock());
        match report {
            Value::Object(fields) if !self.json => {
                for (name, value) in fields.iter().filter(|(_, value)| !value.is_null()) {
                    writeln!(output, "{name}: {}", format_value(value))?;
                }
            }
            _ => writeln!(output, "{report}")?,
        }
        Ok(())
    }
}

fn format_value(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Array(items) => items.iter().map(|item| format!("\n  {}", format_value(item))).collect(),
        Value::Object(fields) => {
            let fields = fields.iter().filter(|(_, value)| !value.is_null());
            fields
                .map(|(name, value)| format!("{name}={}", format_value(value)))
                .collect::<Vec<_>>()
                .join(" ")
        }
        _ => value.to_string(),
    }
}

/// A certified point of the log, as reports show it.
#[derive(Debug, Serialize)]
pub struct ChainPoint {
    pub height: u64,
    pub timestamp: Time,
    /// The number of entries up to and including this height.
    pub end_position: u64,
    pub chain_head: Hash,
    pub state_root: Hash,
}

impl From<&Header> for ChainPoint {
    fn from(header: &Header) -> Self {
        Self {
            height: header.height,
            timestamp: Time(header.timestamp_us),
            end_position: header.get_end_position(),
            chain_head: header.compute_hash(),
            state_root: header.state_root,
        }
    }
}

/// Returns a progress bar, which is drawn only if standard error is a terminal.
pub fn create_progress_bar(length: u64, unit: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} {msg}, {eta} left")
        .expect("the template is valid");
    ProgressBar::new(length).with_style(style).with_message(unit).with_finish(ProgressFinish::AndClear)
}

/// Draws a bar on a terminal, and otherwise logs a line now and then.
pub struct Progress {
    bar: ProgressBar,
    verb: &'static str,
    logged_count: AtomicU64,
}

impl Progress {
    const LOG_INTERVAL_SECONDS: u64 = 10;

    pub fn new(verb: &'static str, total: u64, unit: &'static str) -> Self {
        Self { bar: create_progress_bar(total, unit), verb, logged_count: 0.into() }
    }

    pub fn advance(&self, count: u64) {
        self.bar.inc(count);
        let (bar, due_count) = (&self.bar, self.bar.elapsed().as_secs() / Self::LOG_INTERVAL_SECONDS);
        if bar.is_hidden() && self.logged_count.fetch_max(due_count, Ordering::Relaxed) < due_count {
            tracing::info!(
                "{} {} of {} {}",
                self.verb,
                bar.position(),
                bar.length().unwrap_or(0),
                bar.message()
            );
        }
    }

    pub fn set_counts(&self, finished_count: u64, total: u64) {
        self.bar.set_length(total);
        self.bar.set_position(finished_count);
        self.advance(0);
    }
}
