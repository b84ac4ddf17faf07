//! Prints what a cluster whose work costs processor time does at each offered rate.

use std::time::Instant;

use attestlog_simulator::{CostModel, MILLISECOND, SECOND, Setup, create_overload_setup, run_overload};
use clap::{Parser, value_parser};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about = "Simulates an open-loop load from 40 submitters, and charges processor time for it")]
struct Arguments {
    /// Offered rates, in simulated transfers a second
    #[arg(required = true, value_parser = value_parser!(u64).range(1..=1_000_000))]
    rates: Vec<u64>,
    /// How many real transfers a simulated one represents
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u64).range(11..=1000))]
    scale: u64,
    /// Sign every transfer separately
    #[arg(long)]
    single_signatures: bool,
    /// Pause all verifiers for 1.2 s at the start of the measurement
    #[arg(long)]
    pause: bool,
    /// Of each node
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u64).range(1..))]
    cores: u64,
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u64).range(2..))]
    seconds: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Print every input and action
    #[arg(long)]
    trace: bool,
}

fn measure_rate(arguments: &Arguments, rate: u64) -> String {
    let envelope_scale = if arguments.single_signatures { arguments.scale } else { 10 };
    let model = CostModel { core_count: arguments.cores, ..CostModel::new(arguments.scale, envelope_scale) };
    let (setup, start) = (create_overload_setup(arguments.seed, model, rate), Instant::now());
    match run_overload(
        Setup { prints_trace: arguments.trace, ..setup },
        arguments.seconds * SECOND,
        arguments.pause,
    ) {
        Ok(outcome) => format!(
            "{:8}{:8}{:8.2}{:8}{:11}{:8}{:8}{:>12}{:8.1}",
            outcome.offered_rate,
            outcome.final_rate,
            outcome.resend_ratio,
            outcome.p99_us / MILLISECOND,
            outcome.small_submitter_p99_us / MILLISECOND,
            outcome.listed_sequencer_count,
            outcome.view_count,
            outcome.recovery_us.map_or("never".into(), |time_us| (time_us / MILLISECOND).to_string()),
            start.elapsed().as_secs_f64(),
        ),
        Err(violation) => format!("{rate:8}  {violation}"),
    }
}

fn main() {
    let arguments = Arguments::parse();
    println!(" offered   final  resent  p99 ms  small p99  listed   views recovery ms  wall s");
    let rows: Vec<_> = arguments.rates.par_iter().map(|rate| measure_rate(&arguments, *rate)).collect();
    rows.iter().for_each(|row| println!("{row}"));
}
