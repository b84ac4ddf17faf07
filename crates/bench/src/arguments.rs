//! The command line of `attestlog bench`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use attestlog_config::csv_input::ColumnArguments;
use attestlog_types::MAX_ENVELOPE_OPERATIONS;
use clap::{Args, Subcommand, value_parser};
use humantime::parse_duration;

use crate::workload::{MixOptions, Shard};

/// The longest schedule. It bounds the per-millisecond record of gaps.
pub(crate) const MAX_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(Debug, Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct BenchArguments {
    #[command(subcommand)]
    pub command: Option<BenchCommand>,
    /// The cluster directory. Only genesis.json, addresses.toml and client/ are needed, and for --rate
    /// also genesis-accounts.bin if it exists.
    #[arg(long, required = true)]
    pub dir: Option<PathBuf>,
    /// Print one JSON object.
    #[arg(long, global = true)]
    pub json: bool,
    #[command(flatten)]
    pub options: LoadOptions,
}

#[derive(Debug, Subcommand)]
pub enum BenchCommand {
    /// Combine the --histogram files of runs that several hosts made at the same time.
    Merge {
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
}

/// What load to send. Set either `rate` or `trace`.
#[derive(Clone, Debug, Args)]
pub struct LoadOptions {
    /// Generate this many transfers per second.
    #[arg(long, required_unless_present = "trace", value_parser = value_parser!(u64).range(1..=100_000_000))]
    pub rate: Option<u64>,
    /// How long to generate transfers, including --warmup.
    #[arg(long, default_value = "30s", value_parser = parse_limited_duration, conflicts_with = "trace")]
    pub duration: Duration,
    /// Send the transfers of this CSV file: at_us,client,debit,credit,amount,linked,retry_of.
    #[arg(long, conflicts_with = "rate")]
    pub trace: Option<PathBuf>,
    /// Send only the clients of --trace and --reads with `client mod N = I`, so that N hosts share the files.
    #[arg(long, value_name = "I/N", requires = "trace", conflicts_with = "rate")]
    pub trace_shard: Option<Shard>,
    /// Also send the balance reads of this CSV file: at_us,client,account.
    #[arg(long)]
    pub reads: Option<PathBuf>,
    #[command(flatten)]
    pub columns: ColumnArguments,
    /// The number of submitters, each batching and signing by itself [default: 8, or one for each
    /// client of the trace].
    #[arg(long, value_parser = value_parser!(u32).range(1..=i64::from(crate::workload::MAX_CLIENTS)))]
    pub clients: Option<u32>,
    /// The index of the first client's submitter key, so that several hosts sign with distinct keys.
    #[arg(long, default_value_t = 0, conflicts_with = "gateway")]
    pub first_submitter: u16,
    /// Write a CSV row for each transfer: row,id,sent_us,finished_us,status,reason,position,height.
    #[arg(long)]
    pub history: Option<PathBuf>,

    /// Send a wallet's real traffic: 400 clients, payments of 1 to 5 linked transfers, and 2 balance reads for
    /// each transfer. --clients and --reads-per-payment override their parts.
    #[arg(long, conflicts_with = "trace", help_heading = "Generated traffic")]
    pub real_traffic: bool,
    /// Make the generated traffic repeatable. Transfer ids are new in every run.
    #[arg(long, conflicts_with = "trace", help_heading = "Generated traffic")]
    pub seed: Option<u64>,
    /// Send a payment and its fee as separate transfers instead of a linked group.
    #[arg(long, conflicts_with = "trace", help_heading = "Generated traffic")]
    pub unlinked: bool,
    /// The share of payments, from 0 to 1, that repeat the ids of a recent payment.
    #[arg(long, default_value = "0", value_parser = parse_number::<1>, conflicts_with = "trace")]
    #[arg(help_heading = "Generated traffic")]
    pub retry_share: f64,
    /// Balance reads for each payment [default: 0].
    #[arg(long, value_parser = parse_number::<1000>)]
    #[arg(conflicts_with_all = ["trace", "reads"], help_heading = "Generated traffic")]
    pub reads_per_payment: Option<f64>,
    /// Status lookups for each payment. Each asks for a transfer that recently got its receipt.
    #[arg(long, default_value = "0", value_parser = parse_number::<1000>, conflicts_with = "trace")]
    #[arg(help_heading = "Generated traffic")]
    pub lookups_per_payment: f64,
    /// The first N clients send --large-share of the payments, and the report has the other clients' latencies too.
    #[arg(long, value_name = "N", conflicts_with_all = ["trace", "gateway"], help_heading = "Generated traffic")]
    pub large_clients: Option<usize>,
    /// The share of payments, from 0 to 1, that the --large-clients send together.
    #[arg(long, default_value = "0.8", value_parser = parse_number::<1>, requires = "large_clients")]
    #[arg(help_heading = "Generated traffic")]
    pub large_share: f64,
    /// Draw every account uniformly: no busy wallets, merchants or fee account.
    #[arg(long, conflicts_with = "trace", help_heading = "Generated traffic")]
    pub uniform_accounts: bool,
    /// Send transfers at twice --rate from this time on, for --surge-duration. Reads keep their rate.
    #[arg(long, value_parser = parse_limited_duration, conflicts_with = "trace", help_heading = "Generated traffic")]
    pub surge_start: Option<Duration>,
    /// How long the rate is doubled.
    #[arg(long, default_value = "5s", value_parser = parse_limited_duration, requires = "surge_start")]
    #[arg(help_heading = "Generated traffic")]
    pub surge_duration: Duration,

    /// The most transfers under one signature. A linked group is never split.
    #[arg(long, default_value_t = 2048, value_parser = value_parser!(u32).range(1..=MAX_ENVELOPE_OPERATIONS as i64))]
    #[arg(conflicts_with = "gateway", help_heading = "Sending")]
    pub envelope_size: u32,
    /// How long a busy submitter collects transfers for one envelope. Up to 48 times this while receipts are slow.
    #[arg(long, default_value = "1ms", value_parser = parse_limited_duration)]
    #[arg(conflicts_with = "gateway", help_heading = "Sending")]
    pub linger: Duration,
    /// Give each client its own connections, as if it ran in a process of its own. By default, the clients share them.
    #[arg(long, conflicts_with = "gateway", help_heading = "Sending")]
    pub isolated_clients: bool,
    /// Send transfers and reads through the gateway's JSON API.
    #[arg(long, help_heading = "Sending")]
    pub gateway: bool,
    /// The gateway's base URL [default: its address in addresses.toml, with https if --gateway-ca is set or
    /// gateway.toml enables TLS].
    #[arg(long, requires = "gateway", help_heading = "Sending")]
    pub gateway_url: Option<String>,
    /// A PEM certificate to trust for an https gateway.
    #[arg(long, requires = "gateway", help_heading = "Sending")]
    pub gateway_ca: Option<PathBuf>,
    /// A file with an API token that has the scopes submit and read [default: client/token in --dir].
    #[arg(long, requires = "gateway", value_name = "FILE", help_heading = "Sending")]
    pub gateway_token_file: Option<PathBuf>,
    /// The most concurrent HTTP requests for transfers.
    #[arg(long, default_value_t = 256, value_parser = value_parser!(u32).range(1..=16_384), help_heading = "Sending")]
    pub gateway_connections: u32,
    /// The most concurrent HTTP requests for reads. Beyond it sending waits, and the wait counts as latency.
    #[arg(long, default_value_t = 2048, value_parser = value_parser!(u32).range(1..=16_384), help_heading = "Sending")]
    pub gateway_read_connections: u32,
    /// The most concurrent balance reads, and as many lookups. Beyond it sending waits, and the wait counts as latency.
    #[arg(long, default_value_t = 16_384, value_parser = value_parser!(u32).range(1..=1 << 24))]
    #[arg(conflicts_with = "gateway", help_heading = "Sending")]
    pub max_reads_in_flight: u32,
    /// The most unresolved transfers. Beyond it sending waits, and the wait counts as latency.
    #[arg(long, default_value_t = 2_000_000, value_parser = value_parser!(u32).range(1..=1 << 30))]
    #[arg(help_heading = "Sending")]
    pub max_in_flight: u32,
    /// How long after the last scheduled transfer to keep waiting for outcomes.
    #[arg(long, default_value = "30s", value_parser = parse_limited_duration, help_heading = "Sending")]
    pub drain_timeout: Duration,
    /// Worker threads [default: the number of cores, at most 8].
    #[arg(long, help_heading = "Sending")]
    pub threads: Option<NonZeroUsize>,
    /// Start at this time, in Unix seconds or RFC 3339 UTC, so that several hosts start together.
    #[arg(long, value_parser = parse_time, help_heading = "Sending")]
    pub start_at: Option<SystemTime>,

    /// Leave transfers and reads scheduled in this first period out of the figures.
    #[arg(long, default_value = "0s", value_parser = parse_limited_duration, help_heading = "Output")]
    pub warmup: Duration,
    /// Also report the rate and p99 of each second.
    #[arg(long, help_heading = "Output")]
    pub series: bool,
    /// Do not ask the nodes where sampled transfers spent their time.
    #[arg(long, help_heading = "Output")]
    pub no_stages: bool,
    /// Write the counts and HDR histograms to this file, for `attestlog bench merge`.
    #[arg(long, help_heading = "Output")]
    pub histogram: Option<PathBuf>,

    #[command(flatten)]
    pub mix: MixOptions,
}

pub(crate) fn parse_number<const MAX: u32>(text: &str) -> Result<f64> {
    let number = text.parse()?;
    ensure!((0.0..=MAX.into()).contains(&number), "expected a number from 0 to {MAX}");
    Ok(number)
}

fn parse_limited_duration(text: &str) -> Result<Duration> {
    let duration = parse_duration(text)?;
    ensure!(duration <= MAX_DURATION, "expected at most {}", humantime::format_duration(MAX_DURATION));
    Ok(duration)
}

pub(crate) fn parse_time(text: &str) -> Result<SystemTime> {
    match text.parse::<f64>() {
        Ok(seconds) => UNIX_EPOCH
            .checked_add(Duration::try_from_secs_f64(seconds)?)
            .ok_or_else(|| anyhow::anyhow!("the time is out of range")),
        Err(_) => Ok(humantime::parse_rfc3339_weak(text)?),
    }
}
