//! Prints the latency that each fault of one sequencer causes, and each lie of three.

use attestlog_simulator::{
    Behavior, MILLISECOND, SECOND, SequencerFault, Setup, Uplink, run_sequencer_fault,
};
use clap::Parser;
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about = "Simulates 400 payments a second from 4 submitters while sequencers are slow or lie")]
struct Arguments {
    /// Run only the faults whose descriptions contain one of these
    filters: Vec<String>,
    #[arg(long, default_value_t = 7)]
    verifiers: usize,
    /// Sites are 30 ms apart
    #[arg(long, default_value_t = 1)]
    sites: u16,
    #[arg(long, default_value_t = 70)]
    seconds: u64,
    /// The length of every term
    #[arg(long)]
    term_ms: Option<u64>,
    #[arg(long)]
    block_interval_ms: Option<u32>,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

fn list_faults(verifier_count: u64) -> Vec<SequencerFault> {
    let delayed =
        [20, 100, 300].map(|delay_ms| Uplink { delay_us: delay_ms * MILLISECOND, ..Uplink::default() });
    // About a quarter of what a leader sends, as 100 Mbit/s is at 25,000 transfers/s.
    let throttled = Uplink {
        bytes_per_second: Some(verifier_count * (60_000 + 4_000 * verifier_count)),
        ..Uplink::default()
    };
    let lossy = Uplink { loss_probability: 0.05, ..Uplink::default() };
    let mut faults =
        vec![SequencerFault::None, SequencerFault::Kill, SequencerFault::Pause, SequencerFault::Stalls];
    faults.extend([100, 300].map(|max_pause_ms| SequencerFault::Hiccups { max_pause_ms }));
    faults.extend(delayed.into_iter().chain([throttled, lossy]).map(SequencerFault::Link));
    faults.extend(Behavior::OF_SEQUENCERS.iter().copied().map(SequencerFault::OneLiar));
    faults.extend(Behavior::OF_SEQUENCERS.iter().copied().map(SequencerFault::ThreeLiars));
    faults
}

fn create_setup(arguments: &Arguments) -> Setup {
    let mut setup = Setup {
        submitter_count: 4,
        payment_interval_us: 10 * MILLISECOND,
        site_count: arguments.sites,
        site_delay_us: 15 * MILLISECOND,
        block_interval_ms: arguments.block_interval_ms,
        ..Setup::new(arguments.seed, &vec![1; arguments.verifiers], 4)
    };
    if let Some(term_ms) = arguments.term_ms {
        (setup.core.term_us, setup.core.long_term_us) = (term_ms * MILLISECOND, term_ms * MILLISECOND);
    }
    setup
}

fn main() {
    let arguments = Arguments::parse();
    let (mut faults, filters) = (list_faults(arguments.verifiers as u64), &arguments.filters);
    faults.retain(|fault| {
        filters.is_empty() || filters.iter().any(|filter| format!("{fault:?}").contains(filter))
    });
    let measure_fault = |fault: &SequencerFault| {
        let outcome = match run_sequencer_fault(create_setup(&arguments), *fault, arguments.seconds * SECOND)
        {
            Ok(outcome) => outcome,
            Err(violation) => return format!("{fault:?}: {violation}"),
        };
        let columns = [outcome.p50_us, outcome.p99_us, outcome.max_us, outcome.gap_us];
        let columns = columns.map(|time_us| format!("{:8.1}", time_us as f64 / 1000.0)).concat();
        let warning = if outcome.skips_honest_sequencer { ", and an honest sequencer" } else { "" };
        format!("{columns}{:8}  {fault:?}; skipped: {:?}{warning}", outcome.view_count, outcome.skip_reason)
    };
    println!("     p50     p99     max     gap   views  (ms; p50 and p99 from 10 s after the fault starts)");
    faults.par_iter().map(measure_fault).collect::<Vec<_>>().iter().for_each(|row| println!("{row}"));
}
