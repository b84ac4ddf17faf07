//! The scenarios of `docs/simulator.md`. The safety checks run after every event of each of them.

mod attacks;
mod availability;
mod carry_over;
mod catch_up;
mod client_paths;
mod clocks;
mod delayed_catch_up;
mod divergence;
mod epochs;
mod history;
mod known_delays;
mod outages;
mod overload;
mod random;
mod recovery;
mod restart;
mod sequencer_faults;
mod slow_links;

use attestlog_simulator::{SECOND, Setup, Simulation};

/// The promised bound on every gap and delay.
const RESUME_TIMEOUT_US: u64 = 5 * SECOND;

/// Returns a cluster that has finalized its first transfer.
fn start_cluster(setup: Setup) -> Simulation {
    let mut simulation = Simulation::new(setup);
    simulation.wait_for_new_receipt(RESUME_TIMEOUT_US).unwrap();
    simulation
}
