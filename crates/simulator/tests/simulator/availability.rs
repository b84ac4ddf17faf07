//! The log keeps certifying with the most faults that it tolerates, and stops and resumes beyond them.

use attestlog_consensus::StallReason;
use attestlog_simulator::{Behavior, SECOND, Setup, Simulation};
use attestlog_storage::CrashMode;

use crate::{RESUME_TIMEOUT_US, start_cluster};

/// Verifiers 0 and 1 hold 33 of the 100 units of stake.
const STAKES: [u64; 6] = [20, 13, 30, 20, 16, 1];

fn require_progress(simulation: &mut Simulation, duration_us: u64) {
    let end_us = simulation.get_now_us() + duration_us;
    while simulation.get_now_us() < end_us {
        simulation.wait_for_new_receipt(RESUME_TIMEOUT_US).unwrap();
    }
    assert!(simulation.compute_max_latency_us() <= RESUME_TIMEOUT_US);
}

#[test]
fn log_continues_with_three_dead_sequencers_and_just_under_a_third_byzantine() {
    for (seed, &behavior) in (0..).zip(Behavior::OF_VERIFIERS) {
        for (survivor_offset, mode) in [(1, CrashMode::KeepUnsynced), (3, CrashMode::DropUnsynced)] {
            let mut setup = Setup::new(seed, &STAKES, 4);
            setup.adversaries.extend([(0, behavior), (1, behavior)]);
            let mut simulation = start_cluster(setup);
            let genesis = simulation.get_genesis();
            let survivor = genesis
                .get_first_committee()
                .get_view_sequencer(simulation.get_status(2).unwrap().view + survivor_offset);
            genesis
                .get_first_committee()
                .get_sequencers()
                .filter(|node| *node != survivor)
                .for_each(|node| simulation.crash_node(node, mode));
            require_progress(&mut simulation, 8 * SECOND);
        }
    }
}

#[test]
fn one_byzantine_sequencer_delays_no_transfer_by_more_than_five_seconds() {
    for (seed, &behavior) in (0..).zip(Behavior::OF_SEQUENCERS) {
        let mut setup = Setup::new(seed, &[1; 4], 4);
        setup.adversaries.insert(4, behavior);
        let mut simulation = start_cluster(setup);
        simulation.run_for(20 * SECOND).unwrap();
        let latency_us = simulation.compute_max_latency_us();
        assert!(latency_us <= RESUME_TIMEOUT_US, "{behavior:?} delayed a transfer by {latency_us} us");
        assert!(behavior != Behavior::Censor || latency_us > SECOND / 5, "the censor had no term");
    }
}

#[test]
fn nothing_is_certified_while_a_third_is_cut_off_and_writes_resume_after_an_hour() {
    // The second cut leaves a sequencer on each side.
    for isolated_nodes in [&[0, 1, 5][..], &[0, 1, 5, 6]] {
        let mut simulation =
            start_cluster(Setup { submission_interval_us: SECOND / 2, ..Setup::new(1, &STAKES, 2) });
        simulation.set_submitting(false);
        simulation.isolate_nodes(isolated_nodes);
        simulation.run_for(SECOND / 10).unwrap();
        let height = simulation.get_certifiable_height();
        simulation.run_for(3_600 * SECOND).unwrap();
        assert_eq!(simulation.get_certifiable_height(), height);
        assert!(matches!(simulation.get_status(2).unwrap().stall_reason, Some(StallReason::NoQuorum { .. })));

        simulation.heal_partitions();
        simulation.set_submitting(true);
        simulation.wait_for_new_receipt(RESUME_TIMEOUT_US).unwrap();
    }
}

/// Found by random seeds: a proposal for view `u64::MAX` made verifiers ignore all later ones of its sequencer.
#[test]
fn repaired_sequencer_leads_again_whatever_it_signed_before() {
    let mut setup = Setup::new(1, &[1; 4], 1);
    setup.adversaries.insert(4, Behavior::ExtremeValues);
    let mut simulation = Simulation::new(setup);
    simulation.run_for(10 * SECOND).unwrap();
    simulation.replace_with_honest_node(4);
    simulation.wait_for_new_receipt(RESUME_TIMEOUT_US).unwrap();
}
