//! State sync and backfill with a state of several chunks.

use attestlog_consensus::{StallReason, StateSyncThreshold};
use attestlog_ledger::ExecutionFault;
use attestlog_simulator::{
    Behavior, DelayCatchUp, DiskLoss, LinkFaults, MILLISECOND, Nondeterminism, SECOND, Setup, Simulation,
};
use attestlog_storage::CrashMode;
use attestlog_types::NodeIndex;
use attestlog_types::state::CHUNK_ACCOUNTS;

use crate::{RESUME_TIMEOUT_US, start_cluster};

const NODE: NodeIndex = 0;
const TIMEOUT_US: u64 = 30 * SECOND;

fn create_setup(seed: u64, stakes: &[u64], account_count: usize) -> Setup {
    let mut setup = Setup::new(seed, stakes, 2);
    setup.account_count = account_count as u64;
    setup.id_window_after_ms = 600;
    setup.snapshot_interval_entries = u64::MAX;
    setup.submission_interval_us = 200 * MILLISECOND;
    setup.core.state_sync_threshold = Some(StateSyncThreshold { cost_per_block: 1, fixed_cost: 10 });
    setup
}

fn is_syncing(simulation: &Simulation) -> bool {
    simulation.get_status(NODE).is_some_and(|it| matches!(it.stall_reason, Some(StallReason::StateSync(_))))
}

fn begin_state_sync(setup: Setup) -> Simulation {
    let mut simulation = start_cluster(setup);
    simulation.run_for(3 * SECOND).unwrap();
    simulation.lose_disk(NODE, DiskLoss::Empty);
    simulation.start_node(NODE, 0);
    simulation.run_until(TIMEOUT_US, "the state sync to begin", is_syncing).unwrap();
    simulation
}

fn require_recovery(mut simulation: Simulation) {
    simulation.wait_for_honest_nodes(TIMEOUT_US).unwrap();
    simulation.wait_for_backfill(TIMEOUT_US).unwrap();
}

#[test]
fn state_sync_survives_lying_stalling_and_silent_servers() {
    let mut setup = create_setup(1, &[1, 1, 1, 1, 5, 5], 3 * CHUNK_ACCOUNTS);
    setup.adversaries.extend([
        (1, Behavior::LyingServer),
        (2, Behavior::StallingServer),
        (3, Behavior::Silent),
    ]);
    require_recovery(begin_state_sync(setup));
}

#[test]
fn state_sync_survives_servers_that_restart_at_any_time() {
    for delay_ms in (0..12).step_by(2) {
        let mut simulation = begin_state_sync(create_setup(delay_ms, &[1; 4], CHUNK_ACCOUNTS + 1));
        simulation.run_for(delay_ms * MILLISECOND).unwrap();
        for server in simulation.get_genesis().get_first_committee().get_nodes().skip(1) {
            simulation.crash_node(server, CrashMode::DropUnsynced);
            simulation.start_node(server, 100 * MILLISECOND);
        }
        require_recovery(simulation);
    }
}

#[test]
fn state_sync_survives_a_crash_at_each_disk_operation() {
    for success_count in 0.. {
        let mut simulation = begin_state_sync(create_setup(success_count, &[1; 4], 12));
        simulation.fail_disk(NODE, success_count);
        let end_us = simulation.get_now_us() + 100 * MILLISECOND;
        simulation
            .run_until(SECOND, "the state sync to end or stall", |it| {
                !is_syncing(it) || it.get_now_us() > end_us
            })
            .unwrap();
        let has_finished = simulation.get_status(NODE).is_some() && !is_syncing(&simulation);
        simulation.crash_node(NODE, CrashMode::TearUnsynced);
        simulation.start_node(NODE, 0);
        require_recovery(simulation);
        if has_finished {
            return assert!(success_count > 8, "a state sync took {success_count} disk operations");
        }
    }
}

/// Found by random seeds: a lost request to the only source was repeated only after 15 s.
#[test]
fn state_sync_resumes_soon_after_its_requests_were_lost() {
    for delay_ms in 0..15 {
        let mut simulation = begin_state_sync(create_setup(1, &[1; 4], 12));
        simulation.run_for(delay_ms * MILLISECOND).unwrap();
        simulation.isolate_nodes(&[NODE]);
        simulation.run_for(2 * SECOND).unwrap();
        simulation.heal_partitions();
        simulation.wait_for_honest_nodes(RESUME_TIMEOUT_US).unwrap();
    }
}

/// `node` follows the log by replay, and each fetch delay leaves it a backlog above the tiny threshold.
fn check_node_without_proposals(node: NodeIndex) {
    let is_syncing = |it: &Simulation| {
        it.get_status(node).is_some_and(|it| matches!(it.stall_reason, Some(StallReason::StateSync(_))))
    };
    let mut setup = create_setup(1, &[1; 4], 12);
    (setup.submitter_count, setup.payment_interval_us) = (2, 10 * MILLISECOND);
    (setup.observer_count, setup.core.term_us) = (1, 3_600 * SECOND);
    let mut simulation = start_cluster(setup);
    let leader = simulation.get_status(node).unwrap().sequencer;
    simulation.block_link(leader, node);
    simulation.pause_node(node, 2 * SECOND);
    simulation.run_until(TIMEOUT_US, "the state sync to begin", is_syncing).unwrap();
    simulation.run_for(3 * SECOND).unwrap();
    for _ in 0..300 {
        simulation.run_for(10 * MILLISECOND).unwrap();
        assert!(!is_syncing(&simulation));
    }
    assert!(simulation.get_status(node).unwrap().final_height + 200 > simulation.get_published_height());
}

#[test]
fn observer_that_gets_no_proposals_does_not_repeat_its_state_sync() {
    check_node_without_proposals(6);
}

#[test]
fn verifier_that_gets_no_proposals_does_not_repeat_its_state_sync() {
    check_node_without_proposals(NODE);
}

/// Found by seed 26073350.
#[test]
fn node_that_always_diverges_backs_off_and_rejoins_after_the_fault() {
    let mut setup = Setup::new(1, &[1; 4], 2);
    (setup.submitter_count, setup.payment_interval_us) = (1, 10 * MILLISECOND);
    let mut simulation = start_cluster(setup);
    let measure_repair_us = |simulation: &mut Simulation| {
        simulation.run_until(TIMEOUT_US, "the repair to begin", is_syncing).unwrap();
        let (start_us, height) = (simulation.get_now_us(), simulation.get_status(NODE).unwrap().final_height);
        let is_installed = |it: &Simulation| it.get_status(NODE).unwrap().final_height > height;
        simulation.run_until(2 * SECOND, "the repair to end", is_installed).unwrap();
        simulation.get_now_us() - start_us
    };
    let fault = ExecutionFault { affects_plain_path: true, ..Nondeterminism::ClockRead.create_fault(0) };
    // The second incident shows that the backoff is reset.
    for _ in 0..2 {
        simulation.set_execution_fault(NODE, Some(fault.clone()));
        let durations_us: Vec<_> = (0..10).map(|_| measure_repair_us(&mut simulation)).collect();
        assert!(durations_us[0] < SECOND / 2 && durations_us[9] > SECOND * 9 / 10, "{durations_us:?}");
        simulation.set_execution_fault(NODE, None);
        simulation.wait_for_honest_nodes(RESUME_TIMEOUT_US).unwrap();
        simulation.run_for(3 * SECOND).unwrap();
    }
}

/// Found by a random seed. Of the verifiers, only a stalling one offers a state. The sequencers have it too.
#[test]
fn stalling_server_cannot_hold_a_state_sync_once_a_sequencer_is_reachable() {
    for (seed, outage_us) in (0..24).zip([0, SECOND, 3 * SECOND, 40 * SECOND].into_iter().cycle()) {
        let mut setup = create_setup(seed, &[1; 4], 12);
        setup.adversaries.insert(1, Behavior::StallingServer);
        let mut simulation = begin_state_sync(setup);
        (2..4).for_each(|verifier| simulation.crash_node(verifier, CrashMode::KeepUnsynced));
        (4..6).for_each(|sequencer| simulation.block_link(NODE, sequencer));
        simulation.run_for(outage_us).unwrap();
        simulation.heal_partitions();
        let start_us = simulation.get_now_us();
        simulation.run_until(TIMEOUT_US, "the state sync to end", |it| !is_syncing(it)).unwrap();
        let duration_us = simulation.get_now_us() - start_us;
        println!("seed {seed}, outage of {outage_us} us: {duration_us} us");
        assert!(duration_us < RESUME_TIMEOUT_US - SECOND);
    }
}

/// Found by seed 30018108. The silent source has the oldest requests, for chunks that other peers have since sent.
#[test]
fn silent_source_cannot_prevent_the_retransmission_of_lost_requests() {
    let measure_recovery_us = |seed| {
        let mut setup = create_setup(seed, &[1; 4], 12);
        setup.adversaries.insert(1, Behavior::DelayCatchUp(DelayCatchUp::default()));
        let mut simulation = begin_state_sync(setup);
        simulation.set_link_faults(LinkFaults { loss_probability: 0.4, ..LinkFaults::default() });
        simulation.run_for(4 * SECOND).unwrap();
        simulation.set_link_faults(LinkFaults::default());
        let start_us = simulation.get_now_us();
        simulation.run_until(TIMEOUT_US, "the state sync to end", |it| !is_syncing(it)).unwrap();
        simulation.get_now_us() - start_us
    };
    let durations_us: Vec<_> = (0..48).map(measure_recovery_us).collect();
    println!("{durations_us:?}");
    assert!(durations_us.iter().all(|duration_us| *duration_us < RESUME_TIMEOUT_US - SECOND));
}
