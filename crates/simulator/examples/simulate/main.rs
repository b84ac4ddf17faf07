//! Runs a range of seeds, replays one with a trace, or searches for an attack.

mod attack;

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Instant;

use attestlog_consensus::rules::Rule;
use attestlog_simulator::{RunOptions, RunSummary, Usage, run_seed, times_liars};
use clap::{Parser, Subcommand};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The bound is 5 s. Seeds that come close are far more frequent than those that exceed it, and have the same causes.
const NEAR_MISS_MS: u64 = 4_000;
const RULES: [Rule; 9] = [
    Rule::A2,
    Rule::A3,
    Rule::A4,
    Rule::C1,
    Rule::C3,
    Rule::SyncBeforeVote,
    Rule::RestartFence,
    Rule::E1,
    Rule::BoundaryAmnesia,
];

#[derive(Parser)]
#[command(about = "Simulates attestlog clusters under random faults")]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Remove a safety rule: A2, A3, A4, C1, C3, SyncBeforeVote, RestartFence, E1 or BoundaryAmnesia
    #[arg(long, global = true, value_parser = parse_rule)]
    disable_rule: Option<Rule>,
    /// Remove the check that a wiped node makes before it is ready
    #[arg(long, global = true)]
    disable_history_gate: bool,
    /// Change the members, keys and stakes during the faults
    #[arg(long, global = true)]
    epochs: bool,
    /// Take the cluster and the faults from this seed, and vary only the load and the delays
    #[arg(long, global = true)]
    variants_of: Option<u64>,
    /// Start at the initial protocol version, and not at that of a new cluster
    #[arg(long, global = true)]
    initial_protocol: bool,
    /// Use Ed25519 and the wire encoding, which is slower
    #[arg(long, global = true)]
    real_signatures: bool,
    /// Default: one for each core
    #[arg(long, global = true)]
    threads: Option<usize>,
}

#[derive(Subcommand)]
enum Command {
    /// Run COUNT seeds from FIRST_SEED, and print each failure and the totals
    Run {
        first_seed: u64,
        count: u64,
        /// Only those that have a lying sequencer and time each payment
        #[arg(long)]
        timed_liars: bool,
    },
    /// Run one seed, and print every fault, input, action and status change
    Replay { seed: u64 },
    /// Run a coalition with one strategy, or search for its best one
    Attack(attack::AttackArguments),
}

fn parse_rule(name: &str) -> Result<Rule, String> {
    let rule = RULES.into_iter().find(|rule| format!("{rule:?}").eq_ignore_ascii_case(name));
    rule.ok_or_else(|| format!("expected one of {RULES:?}"))
}

fn print_totals(summaries: &[RunSummary]) {
    let sum = |get_value: fn(&RunSummary) -> u64| summaries.iter().map(get_value).sum::<u64>();
    println!("{:>12} events", sum(|summary| summary.event_count));
    println!("{:>12} seconds of virtual time", sum(|summary| summary.duration_us) / 1_000_000);
    println!("{:>12} final blocks", sum(|summary| summary.final_height));
    let mut coverage = BTreeMap::<&str, u64>::new();
    for (path, count) in summaries.iter().flat_map(|summary| &summary.coverage) {
        *coverage.entry(path).or_default() += count;
    }
    coverage.iter().for_each(|(path, count)| println!("{count:>12} {path}"));
    println!("peak {:?}", summaries.iter().map(|summary| summary.usage).fold(Usage::default(), Usage::merge));
    let mut resume_ms: Vec<_> = summaries.iter().map(|summary| summary.resume_us / 1000).collect();
    resume_ms.sort_unstable();
    if let Some(max_ms) = resume_ms.last() {
        let [median_ms, p99_ms] = [50, 99].map(|percent| resume_ms[resume_ms.len() * percent / 100]);
        println!("a new block after the faults: median {median_ms} ms, p99 {p99_ms} ms, maximum {max_ms} ms");
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(arguments.threads.unwrap_or(0));
    pool.build_global().expect("threads can start");
    let is_filtered = matches!(arguments.command, Command::Run { timed_liars: true, .. });
    let (seeds, prints_trace) = match arguments.command {
        Command::Run { first_seed, count, .. } => (first_seed..first_seed.saturating_add(count), false),
        Command::Replay { seed } => (seed..seed.saturating_add(1), true),
        Command::Attack(arguments) => {
            let result = attack::run_attack(arguments).inspect_err(|violation| println!("{violation}"));
            return if result.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE };
        }
    };
    let options = RunOptions {
        disabled_rule: arguments.disable_rule,
        disables_history_gate: arguments.disable_history_gate,
        changes_epochs: arguments.epochs,
        scenario_seed: arguments.variants_of,
        uses_initial_protocol: arguments.initial_protocol,
        uses_real_signatures: arguments.real_signatures,
        prints_trace,
    };
    if prints_trace {
        tracing_subscriber::fmt().without_time().with_ansi(false).init();
    }

    let start = Instant::now();
    let run_and_report = |seed| {
        let summary = run_seed(seed, options).inspect_err(|error| println!("seed {seed}: {error}")).ok()?;
        let delay_ms = summary.resume_us.max(summary.slowest_payment_us) / 1000;
        if delay_ms > NEAR_MISS_MS {
            println!("near miss: seed {seed} waited {delay_ms} ms");
        }
        Some(summary)
    };
    let selected: Vec<_> = seeds.clone().filter(|seed| !is_filtered || times_liars(*seed)).collect();
    let summaries: Vec<_> = selected.par_iter().copied().filter_map(run_and_report).collect();
    print_totals(&summaries);
    let failure_count = selected.len() - summaries.len();
    println!(
        "seeds {seeds:?}: {} passed, {failure_count} failed, in {:.0?}",
        summaries.len(),
        start.elapsed()
    );
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
