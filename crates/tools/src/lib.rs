//! The command-line tools of the backend, fraud, audit and settlement teams. `docs/guides` shows their use.
//!
//! Each tool verifies what it reads against the genesis, and stays off the voting path.

mod accept_loss;
mod account_scan;
mod audit;
mod backend;
mod chain;
mod compare;
mod connection;
mod cutoff;
mod entry_row;
mod export;
mod feed;
mod follow;
mod genesis_currencies;
mod holdings;
mod import;
mod output;
mod proof_document;
mod renew;
mod sink;
mod source;
mod state;
mod stored_log;
mod table;
#[cfg(test)]
mod test_log;
mod trust_store;
mod verify;

use anyhow::Result;
use clap::Subcommand;

pub use connection::create_runtime;
pub use cutoff::{format_time, parse_time_us};
pub use output::Progress;
pub use source::{LocalLogs, LocationArgument, LogFormat, connect_store};
pub use stored_log::StoredLog;

#[derive(Debug, Subcommand)]
pub enum ToolCommand {
    #[command(flatten)]
    Backend(backend::BackendCommand),
    /// Submit the transfers or accounts of a CSV file. Running it again pays nobody twice.
    Import(import::ImportArguments),
    /// Stream verified log entries, rejections included, as JSON lines.
    Feed(feed::FeedArguments),
    /// Verify the hash chain, blocks and certificates, from the genesis or from an earlier audit on.
    Audit(audit::AuditArguments),
    /// Verify a receipt, a balance proof, a statement or evidence of equivocation, offline.
    Verify(verify::VerifyArguments),
    /// Make stored receipts or balance proofs valid again after a change of the verifiers' keys or stakes.
    Renew(renew::RenewArguments),
    /// Compare the chain heads and state roots of all nodes, and check that enough of them hold every block.
    Compare(compare::CompareArguments),
    /// Let this machine's nodes go on without final blocks that no node or backup holds any more.
    AcceptLoss(accept_loss::AcceptLossArguments),
    /// Map a cut-off time to a certified height.
    Cutoff(cutoff::CutoffArguments),
    /// Export transfers, balances or a statement as CSV or Parquet.
    #[command(subcommand)]
    Export(export::ExportCommand),
    /// Copy every log entry into a PostgreSQL table, exactly once.
    Sink(sink::SinkArguments),
}

pub fn run_tool_command(command: &ToolCommand) -> Result<()> {
    match command {
        ToolCommand::Backend(command) => create_runtime()?.block_on(backend::run_backend_command(command)),
        ToolCommand::Import(arguments) => create_runtime()?.block_on(import::run_import(arguments)),
        ToolCommand::Feed(arguments) => create_runtime()?.block_on(feed::run_feed(arguments)),
        ToolCommand::Audit(arguments) => audit::run_audit(arguments),
        ToolCommand::Verify(arguments) => verify::run_verify(arguments),
        ToolCommand::Renew(arguments) => renew::run_renew(arguments),
        ToolCommand::Compare(arguments) => create_runtime()?.block_on(compare::run_compare(arguments)),
        ToolCommand::AcceptLoss(arguments) => {
            create_runtime()?.block_on(accept_loss::run_accept_loss(arguments))
        }
        ToolCommand::Cutoff(arguments) => cutoff::run_cutoff(arguments),
        ToolCommand::Export(command) => export::run_export(command),
        ToolCommand::Sink(arguments) => create_runtime()?.block_on(sink::run_sink(arguments)),
    }
}
