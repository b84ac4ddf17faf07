//! Prints the p99 of each second after a third of the stake has failed under a national payment system's load.

use attestlog_simulator::{MILLISECOND, create_national_setup, run_national_load};
use clap::Parser;
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about = "Simulates 250,000 transfers/s across four sites, while the quorum needs a slow verifier")]
struct Arguments {
    /// The slow verifier's processor time for any work, in percent of the others'
    #[arg(required = true)]
    cost_percents: Vec<u64>,
    /// The share of the time for which it stalls
    #[arg(long, default_value_t = 20)]
    stall_percent: u64,
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

fn main() {
    let Arguments { cost_percents, stall_percent, seconds, seed } = Arguments::parse();
    let measure_cost = |cost_percent: &u64| match run_national_load(
        create_national_setup(seed, *cost_percent),
        stall_percent,
        seconds,
    ) {
        Ok(outcome) => format!(
            "{cost_percent:4}{:7}{:8.2}{:12}  {:?}",
            outcome.view_count,
            outcome.resend_ratio,
            outcome.max_latency_us / MILLISECOND,
            Vec::from_iter(outcome.p99s_us.iter().map(|p99_us| p99_us / MILLISECOND)),
        ),
        Err(violation) => format!("{cost_percent:4}  {violation}"),
    };
    println!("cost  views  resent  slowest ms  p99 of each second");
    cost_percents.par_iter().map(measure_cost).collect::<Vec<_>>().iter().for_each(|row| println!("{row}"));
}
