//! The production submitter's latency while one of its paths to the leader is faulty.

use attestlog_simulator::{Behavior, MILLISECOND, SECOND, Setup, Simulation, Uplink};
use attestlog_types::NodeIndex;

const VERIFIER_COUNT: NodeIndex = 4;
/// The first to lead after the restart fence. Its term outlasts these tests.
const LEADER: NodeIndex = VERIFIER_COUNT + 3;
const STANDBY: NodeIndex = VERIFIER_COUNT;

fn create_setup() -> Setup {
    let mut setup = Setup::new(1, &[1; VERIFIER_COUNT as usize], 4);
    (setup.submitter_count, setup.max_network_delay_us) = (8, 4 * MILLISECOND);
    setup.core.term_us = 3600 * SECOND;
    setup
}

/// Returns the p99 from 10 s after the fault, and the highest latency from the fault on.
fn measure_latencies_us(setup: Setup, inject_fault: impl FnOnce(&mut Simulation)) -> (u64, u64) {
    let mut simulation = Simulation::new(setup);
    simulation.run_for(2 * SECOND).unwrap();
    assert_eq!(simulation.get_status(0).unwrap().sequencer, LEADER);
    inject_fault(&mut simulation);
    simulation.run_for(25 * SECOND).unwrap();
    simulation.set_submitting(false);
    simulation.run_for(2 * SECOND).unwrap();
    let settled = simulation.list_payment_latencies_us(12 * SECOND);
    assert!(settled.len() > 2000, "{} payments", settled.len());
    let result = (
        settled[settled.len() * 99 / 100],
        *simulation.list_payment_latencies_us(2 * SECOND).last().unwrap(),
    );
    println!("p99 and maximum: {result:?} us");
    result
}

fn require_bounds(faulty_setup: Setup, inject_fault: impl FnOnce(&mut Simulation), max_p99_percent: u64) {
    let healthy_setup = Setup { adversaries: Default::default(), ..faulty_setup.clone() };
    let (healthy_p99_us, _) = measure_latencies_us(healthy_setup, |_| {});
    let (p99_us, max_us) = measure_latencies_us(faulty_setup, inject_fault);
    assert!(p99_us * 100 <= healthy_p99_us * max_p99_percent, "p99 {p99_us} us, healthy {healthy_p99_us} us");
    assert!(max_us < SECOND, "the slowest payment took {max_us} us");
}

#[test]
fn standby_that_grants_credit_and_drops_everything_is_avoided() {
    let mut setup = create_setup();
    setup.adversaries.insert(STANDBY, Behavior::Censor);
    require_bounds(setup, |_| {}, 150);
}

#[test]
fn slow_standby_is_avoided() {
    for delay_ms in [20, 100, 300] {
        let uplink = Uplink { delay_us: delay_ms * MILLISECOND, ..Uplink::default() };
        require_bounds(create_setup(), |simulation| simulation.set_uplink(STANDBY, uplink), 150);
    }
}

#[test]
fn leader_that_no_submitter_reaches_is_reached_through_standbys() {
    require_bounds(create_setup(), |simulation| simulation.cut_off_from_submitters(LEADER), 150);
}

/// The tests above need one leader throughout.
#[test]
fn first_leader_does_not_yield_for_the_jitter_of_the_network() {
    for seed in 1..=4 {
        let mut simulation = Simulation::new(Setup { seed, ..create_setup() });
        simulation.run_for(2 * SECOND).unwrap();
        let view = simulation.get_status(0).unwrap().view;
        simulation.run_for(20 * SECOND).unwrap();
        assert_eq!(simulation.get_status(0).unwrap().view, view, "seed {seed}");
    }
}
