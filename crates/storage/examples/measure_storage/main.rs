//! Measures the figures in `docs/storage.md`, in a temporary directory that it removes.

mod history;
mod syncs;
mod workload;

use std::path::PathBuf;
use std::time::Duration;

use clap::{Parser, Subcommand};

#[derive(Parser)]
struct Arguments {
    /// A directory on the disk to measure.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    /// The length of the log, in seconds of block time.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[command(flatten)]
    shape: workload::Shape,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Size on disk, and the speed of sealing, starting, reading and finding ids.
    History {
        /// Keeps the log in this directory, with its `genesis.json`.
        #[arg(long)]
        output_directory: Option<PathBuf>,
    },
    /// Latency of the syncs of several stores that share the disk, in real time and with maintenance.
    Syncs {
        #[arg(long, default_value_t = 35)]
        stores: usize,
    },
}

fn main() -> anyhow::Result<()> {
    let Arguments { directory, seconds, shape, command } = Arguments::parse();
    let directory = tempfile::tempdir_in(directory)?;
    match command {
        Command::History { output_directory } => {
            history::measure_history(output_directory.as_deref().unwrap_or(directory.path()), shape, seconds)
        }
        Command::Syncs { stores } => syncs::measure_syncs(directory.path(), shape, seconds, stores),
    }
}

fn format_percentiles(mut samples: Vec<Duration>) -> String {
    samples.sort_unstable();
    let [p50, p99, p999] = [500, 990, 999].map(|per_mille| samples[samples.len() * per_mille / 1000]);
    format!("p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}")
}
