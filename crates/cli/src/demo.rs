//! `attestlog demo`: a small cluster under load survives the loss of its active sequencer.

use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use attestlog_config::ClusterDirectory;
use clap::Args;
use rustix::process::Signal;
use serde::Deserialize;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::cluster::{
    Condition, Lifetime, LocalCluster, POLL_INTERVAL, TopologyArguments, create_local_cluster,
};
use crate::output::print_line;
use crate::setup::GenesisArguments;

const SEQUENCER_COUNT: u16 = 4;
const VERIFIER_COUNT: u16 = 4;
const ACCOUNT_COUNT: u64 = 10_000;
const START_TIMEOUT: Duration = Duration::from_secs(120);
const OBSERVED_VERIFIER: &str = "verifier-0";

#[derive(Args)]
pub struct DemoArguments {
    /// Transfers per second.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How long to send load. The active sequencer is killed halfway.
    #[arg(long, default_value = "10s", value_parser = attestlog_config::parse_timeout)]
    duration: Duration,
    /// The first loopback port to use [default: a free range].
    #[arg(long)]
    base_port: Option<u16>,
}

/// The fields of `attestlog bench --json` that the summary shows.
#[derive(Deserialize)]
struct BenchReport {
    offered_per_second: f64,
    final_per_second: f64,
    p50_ms: f64,
    p99_ms: f64,
    longest_gap_ms: f64,
    unresolved_count: u64,
}

pub fn run_demo(arguments: &DemoArguments) -> Result<()> {
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, Arc::clone(&is_interrupted))?;
    }
    let temporary_directory = tempfile::Builder::new().prefix("attestlog-demo-").tempdir()?;
    let directory = ClusterDirectory::new(temporary_directory.path())?;
    let topology = TopologyArguments {
        sequencers: Some(SEQUENCER_COUNT),
        verifiers: Some(VERIFIER_COUNT),
        base_port: arguments.base_port,
        ..TopologyArguments::default()
    };
    let genesis = GenesisArguments { accounts: Some(ACCOUNT_COUNT), ..GenesisArguments::default() };
    create_local_cluster(&directory, &topology, &genesis)?;

    let cluster =
        LocalCluster { lifetime: Lifetime::BoundToParent, is_interrupted, ..LocalCluster::open(directory)? };
    let result = run_scenario(&cluster, arguments);
    cluster.stop_members(&cluster.list_members(), Duration::ZERO)?;
    temporary_directory.close()?;
    result?;
    print_line(
        "Stopped the cluster and deleted its files. `attestlog cluster up --dir DIR` starts one that stays up.",
    )
}

fn run_scenario(cluster: &LocalCluster, arguments: &DemoArguments) -> Result<()> {
    print_line(format!(
        "Starting {SEQUENCER_COUNT} sequencers, {VERIFIER_COUNT} verifiers and a gateway with {ACCOUNT_COUNT} accounts"
    ))?;
    cluster.start_members(&cluster.list_members(), Condition::Ready, START_TIMEOUT)?;

    let (rate, duration) =
        (arguments.rate.to_string(), humantime::format_duration(arguments.duration).to_string());
    print_line(format!("Sending {rate} transfers/s for {duration} and verifying every receipt"))?;
    let kill_time = Instant::now() + arguments.duration / 2;
    let mut has_killed = false;
    let bench_output = run_subcommand(cluster, &["bench", "--rate", &rate, "--duration", &duration], || {
        if !has_killed && Instant::now() >= kill_time {
            has_killed = kill_active_sequencer(cluster)?;
        }
        Ok(())
    })?;
    let report: BenchReport =
        serde_json::from_str(&bench_output).context("cannot parse the output of `bench`")?;
    ensure!(has_killed, "{OBSERVED_VERIFIER} named no active sequencer before the load ended");

    print_line(
        "Auditing the log: checking the hash chain and certificates, and executing every block again",
    )?;
    run_subcommand(cluster, &["audit", "--node", OBSERVED_VERIFIER, "--replay"], || Ok(()))?;
    print_summary(&report)?;
    ensure!(report.unresolved_count == 0, "{} transfers have no final outcome", report.unresolved_count);
    Ok(())
}

/// Returns false if the active sequencer is not known at the moment.
fn kill_active_sequencer(cluster: &LocalCluster) -> Result<bool> {
    let status = cluster.fetch_status(cluster.get_member(OBSERVED_VERIFIER)?)?;
    let Some(name) = status.and_then(|status| status.sequencer) else { return Ok(false) };
    cluster.get_member(&name)?.process.send_signal(Signal::KILL)?;
    print_line(format!("Killed the active sequencer, {name}, with SIGKILL"))?;
    Ok(true)
}

/// Runs this executable with `arguments` on the cluster and returns its JSON output. Calls `poll`
/// repeatedly until it exits.
fn run_subcommand(
    cluster: &LocalCluster,
    arguments: &[&str],
    mut poll: impl FnMut() -> Result<()>,
) -> Result<String> {
    let directory = cluster.directory.get_path();
    let output_path = directory.join(format!("{}.json", arguments[0]));
    let mut command = Command::new(std::env::current_exe()?);
    command.args(arguments).arg("--json").arg("--dir").arg(directory);
    let mut child = command.stdin(Stdio::null()).stdout(std::fs::File::create(&output_path)?).spawn()?;
    let mut wait_for_exit = || loop {
        ensure!(!cluster.is_interrupted.load(Ordering::Relaxed), "interrupted by a signal");
        if let Some(exit_status) = child.try_wait()? {
            return Ok(exit_status);
        }
        poll()?;
        sleep(POLL_INTERVAL);
    };
    let exit_status = wait_for_exit();
    if exit_status.is_err() {
        child.kill()?;
        child.wait()?;
    }
    let (exit_status, output) = (exit_status?, std::fs::read_to_string(&output_path)?);
    ensure!(exit_status.success(), "`attestlog {}` failed ({exit_status}) {output}", arguments.join(" "));
    Ok(output)
}

fn print_summary(report: &BenchReport) -> Result<()> {
    print_line(format!(
        "
  Transfers                  {:.0}/s sent, {:.0}/s final
  Send to verified receipt   p50 {:.1} ms, p99 {:.1} ms (failover included)
  Longest gap in receipts    {:.0} ms
  Without a final outcome    {}
  Audit                      passed
",
        report.offered_per_second,
        report.final_per_second,
        report.p50_ms,
        report.p99_ms,
        report.longest_gap_ms,
        report.unresolved_count,
    ))
}
