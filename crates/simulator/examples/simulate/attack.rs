//! The `attack` subcommand.

use attestlog_simulator::{Attack, Goal, Parameter, SECOND, Setup, Strategy, Violation, search_attacks};
use rayon::prelude::*;

#[derive(clap::Args)]
pub struct AttackArguments {
    /// Such as "term=never envelope_delay=never". A search starts from it
    #[arg(default_value = "")]
    strategy: Strategy,
    /// Search for the strategy that maximizes: slowest, p99, deposed, views, blocks, queue, entries, signatures or bytes
    #[arg(long)]
    maximize: Option<Goal>,
    /// Each has 24 runs
    #[arg(long, default_value_t = 12)]
    generations: usize,
    /// Parameters that the search leaves honest
    #[arg(long, value_delimiter = ',')]
    without: Vec<Parameter>,
    /// How many of the four sequencers are faulty
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(..4))]
    sequencers: u16,
    /// Otherwise two of the seven verifiers are faulty
    #[arg(long)]
    honest_verifiers: bool,
    /// Four sites with a round trip of 30 ms
    #[arg(long)]
    sites: bool,
    /// More payments, and executors that work most of the time
    #[arg(long)]
    busy: bool,
    /// Charge processor time, as on nodes of four cores at 25,000 transfers a second
    #[arg(long, conflicts_with = "busy")]
    costs: bool,
    /// The last faulty sequencer ends an epoch, which restarts the rotation
    #[arg(long)]
    epoch: bool,
    /// In milliseconds
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=200))]
    block_interval: Option<u32>,
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(11..=3600))]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Print every input and action of the last run
    #[arg(long)]
    trace: bool,
    /// Print every run of the search
    #[arg(long)]
    verbose: bool,
}

pub fn run_attack(arguments: AttackArguments) -> Result<(), Violation> {
    let mut attack = Attack {
        seed: arguments.seed,
        faulty_sequencer_count: arguments.sequencers,
        has_faulty_verifiers: !arguments.honest_verifiers,
        has_sites: arguments.sites,
        changes_epoch: arguments.epoch,
        block_interval_ms: arguments.block_interval,
        is_busy: arguments.busy,
        has_costs: arguments.costs,
        duration_us: arguments.seconds * SECOND,
        strategy: arguments.strategy,
    };
    if let Some(goal) = arguments.maximize {
        let run_attacks = |attacks: Vec<Attack>| {
            let run_attack = |attack: &Attack| {
                let outcome = attack.run();
                if arguments.verbose {
                    println!("{:?}: {outcome:?}", attack.strategy);
                }
                outcome
            };
            attacks.par_iter().map(run_attack).collect()
        };
        attack.strategy =
            search_attacks(attack, goal, arguments.generations, &arguments.without, run_attacks);
    }
    println!("{:?}", attack.strategy);
    println!(
        "{:?}",
        attack.run_with_setup(Setup { prints_trace: arguments.trace, ..attack.create_setup() })?
    );
    Ok(())
}
