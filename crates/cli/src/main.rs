//! The `attestlog` binary.

mod accept_clock;
mod archive;
mod backup;
mod cluster;
mod demo;
mod epoch;
mod log_limit;
mod logging;
mod node;
mod output;
mod path_arguments;
mod recover;
mod runtime;
mod setup;
mod token;

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

use logging::LogFormat;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// How long a server's exit waits for standard error. Other commands wait as long as their reader takes.
const SERVER_FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

const VERSION: &str = if cfg!(feature = "fault-injection") {
    concat!(env!("CARGO_PKG_VERSION"), " (fault-injection)")
} else {
    env!("CARGO_PKG_VERSION")
};

/// A Byzantine-fault-tolerant payment log.
#[derive(Parser)]
#[command(name = "attestlog", version = VERSION)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The format of log lines on standard error. RUST_LOG selects their level.
    #[arg(long, global = true, env = "ATTESTLOG_LOG_FORMAT", default_value = "text", display_order = 1000)]
    log_format: LogFormat,
}

#[derive(Subcommand)]
enum Command {
    /// Start a small cluster, send load, kill the active sequencer, audit the log and stop.
    Demo(demo::DemoArguments),
    /// Run a cluster of background processes on this machine.
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Change the members, keys, stakes, limits or protocol version, with the approval of separate operators.
    #[command(subcommand)]
    Epoch(epoch::EpochCommand),
    /// Write the genesis, keys and configuration for a list of hosts.
    Init(setup::InitArguments),
    /// Create a private key and print its public key.
    Keygen(setup::KeygenArguments),
    /// Prepare the data directory of a node whose key came from `keygen`.
    InitNode(setup::InitNodeArguments),
    /// Run one sequencer, verifier or observer in the foreground.
    Node(node::NodeArguments),
    /// Send open-loop load, verify every receipt and report rates and latencies.
    Bench(Box<attestlog_bench::BenchArguments>),
    /// Write synthetic input files.
    #[command(subcommand)]
    Generate(attestlog_bench::GenerateCommand),
    /// Run the HTTP gateway for wallet backends in the foreground.
    Gateway(attestlog_gateway::GatewayArguments),
    /// Add a node's new blocks and latest snapshot to a backup, while the node runs or not.
    Backup(backup::BackupArguments),
    /// Fill the empty data directory of a stopped node from a backup or an archive.
    Restore(backup::RestoreArguments),
    /// Import an archive of an earlier release, or delete the oldest part of an archive.
    #[command(subcommand)]
    Archive(archive::ArchiveCommand),
    /// Resume the log after a third or more of the stake has lost or restored its disks.
    Recover(recover::RecoverArguments),
    /// Let the cluster's time follow a large forward step of this machine's clock.
    AcceptClock(accept_clock::AcceptClockArguments),
    /// Manage API tokens.
    #[command(subcommand)]
    Token(token::TokenCommand),
    #[command(flatten)]
    Tool(Box<attestlog_tools::ToolCommand>),
}

impl Command {
    fn is_server(&self) -> bool {
        matches!(self, Self::Node(_) | Self::Gateway(_))
    }
}

fn run_command(command: Command) -> Result<()> {
    if command.is_server() {
        runtime::disable_terminating_signals()?;
    }
    match command {
        Command::Demo(arguments) => demo::run_demo(&arguments),
        Command::Cluster(command) => cluster::run_cluster_command(command),
        Command::Epoch(command) => epoch::run_epoch_command(&command),
        Command::Init(arguments) => setup::run_init(&arguments),
        Command::Keygen(arguments) => setup::run_keygen(&arguments),
        Command::InitNode(arguments) => setup::run_init_node(&arguments),
        Command::Node(arguments) => node::run_node(&arguments),
        Command::Bench(arguments) => attestlog_bench::run_bench(&arguments),
        Command::Generate(command) => attestlog_bench::run_generate(command),
        Command::Gateway(arguments) => attestlog_gateway::run_gateway(&arguments),
        Command::Backup(arguments) => backup::run_backup(&arguments),
        Command::Restore(arguments) => backup::run_restore(&arguments),
        Command::Archive(command) => archive::run_archive_command(&command),
        Command::Recover(arguments) => recover::run_recover(&arguments),
        Command::AcceptClock(arguments) => accept_clock::run_accept_clock(&arguments),
        Command::Token(command) => token::run_token_command(command),
        Command::Tool(command) => attestlog_tools::run_tool_command(&command),
    }
}

fn main() -> ExitCode {
    let mut definition = Arguments::command();
    let matches = definition.get_matches_mut();
    let Arguments { command, log_format } =
        Arguments::from_arg_matches(&matches).unwrap_or_else(|error| error.format(&mut definition).exit());
    runtime::set_purge_delay(runtime::DEFAULT_PURGE_DELAY);
    runtime::abort_on_panic();
    logging::initialize_logging(log_format);
    runtime::raise_open_file_limit();
    let flush_timeout = if command.is_server() { SERVER_FLUSH_TIMEOUT } else { Duration::MAX };
    let result =
        path_arguments::check_path_arguments(&definition, &matches).and_then(|()| run_command(command));
    match (&result, log_format) {
        (Ok(()), _) => {}
        (Err(error), LogFormat::Text) => logging::queue_line(format!("error: {error:#}\n").as_bytes()),
        (Err(error), LogFormat::Json) => tracing::error!("{error:#}"),
    }
    logging::flush_log(flush_timeout);
    if result.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn argument_definitions_are_consistent() {
        super::Arguments::command().debug_assert();
    }
}
