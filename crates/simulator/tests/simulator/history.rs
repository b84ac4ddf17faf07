//! Wipes that follow each other as soon as the last node is ready, and the gate that makes them safe.

use attestlog_consensus::{StallReason, StateSyncThreshold};
use attestlog_simulator::{
    Behavior, DiskLoss, MILLISECOND, SECOND, Setup, Simulation, Violation, ViolationKind,
};
use attestlog_storage::CrashMode;
use attestlog_types::NodeIndex;

use crate::{RESUME_TIMEOUT_US, start_cluster};

const TIMEOUT_US: u64 = 30 * SECOND;
const CRASH_MODES: [CrashMode; 3] =
    [CrashMode::KeepUnsynced, CrashMode::DropUnsynced, CrashMode::TearUnsynced];

/// Every wiped node downloads a state, which skips all but the last 750 ms of the log.
fn create_setup(seed: u64, stakes: &[u64]) -> Setup {
    let mut setup = Setup::new(seed, stakes, 2);
    setup.observer_count = 1;
    setup.backfill_delay_us = 8 * SECOND;
    setup.id_window_after_ms = 600;
    // A wiped verifier waits for two changes of view.
    (setup.core.term_us, setup.core.long_term_us) = (200 * MILLISECOND, 200 * MILLISECOND);
    setup.core.state_sync_threshold = Some(StateSyncThreshold { cost_per_block: 1, fixed_cost: 10 });
    setup
}

fn start_with_history(setup: Setup) -> Simulation {
    let mut simulation = start_cluster(setup);
    simulation.grow_log().unwrap();
    simulation
}

fn wipe_groups<'a>(
    simulation: &mut Simulation,
    groups: impl IntoIterator<Item = &'a [NodeIndex]>,
) -> Result<(), Violation> {
    for group in groups {
        assert!(simulation.wipe_and_wait(group, TIMEOUT_US)?, "nodes {group:?} are not ready");
    }
    Ok(())
}

fn require_recovery(mut simulation: Simulation) {
    simulation.wait_for_honest_nodes(TIMEOUT_US).unwrap();
    let verifiers = simulation.get_genesis().get_first_committee().get_verifiers();
    let holder_count = verifiers.clone().filter(|node| simulation.count_missing_blocks(*node) == 0).count();
    assert!(2 * holder_count > verifiers.len(), "{holder_count} verifiers hold the log");
}

fn is_gated(simulation: &Simulation, node: NodeIndex) -> bool {
    simulation
        .get_status(node)
        .is_some_and(|status| status.stall_reason == Some(StallReason::AwaitingHistory))
}

#[test]
fn wiping_every_node_singly_or_in_groups_loses_blocks_only_without_the_gate() {
    let nodes: Vec<NodeIndex> = (0..10).collect();
    for group_size in [1, 2] {
        let mut setup = create_setup(group_size as u64, &[1; 7]);
        let mut simulation = start_with_history(setup.clone());
        wipe_groups(&mut simulation, nodes.chunks(group_size).chain(nodes.rchunks(group_size))).unwrap();
        require_recovery(simulation);

        setup.core.has_history_gate = false;
        let violation = wipe_groups(&mut start_with_history(setup), nodes.chunks(group_size)).unwrap_err();
        assert_eq!(violation.kind, ViolationKind::LostHistory, "{violation}");
    }
}

#[test]
fn lying_minority_neither_opens_nor_blocks_the_gate() {
    for (seed, behavior) in (0..8).zip([Behavior::LyingServer, Behavior::StallingServer].into_iter().cycle())
    {
        // The liar and one wiped verifier hold just under a third of the stake.
        let mut setup = create_setup(seed, &[3, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1]);
        setup.adversaries.insert(0, behavior);
        let mut simulation = start_with_history(setup);
        let honest_nodes: Vec<_> =
            simulation.get_genesis().get_first_committee().get_nodes().skip(1).rev().collect();
        wipe_groups(&mut simulation, honest_nodes.chunks(1)).unwrap();
        simulation.wait_for_honest_nodes(TIMEOUT_US).unwrap();
    }
}

#[test]
fn wiped_verifiers_vote_before_their_backfill_and_restart_without_the_gate() {
    let mut simulation = start_with_history(create_setup(1, &[1; 7]));
    wipe_groups(&mut simulation, [&[0, 1][..], &[2, 7, 8]]).unwrap();
    assert!([0, 1, 2, 7, 8].into_iter().all(|node| simulation.count_missing_blocks(node) > 0));

    // Two holders remain, so a node that checked again would wait, and the quorum needs all three.
    for node in [3, 4, 9, 0, 1, 2, 7, 8] {
        simulation.crash_node(node, CrashMode::DropUnsynced);
    }
    [0, 1, 2, 7, 8].into_iter().for_each(|node| simulation.start_node(node, 0));
    let height = simulation.get_certifiable_height();
    let has_advanced = |it: &Simulation| {
        assert!(!it.get_genesis().get_first_committee().get_nodes().any(|node| is_gated(it, node)));
        it.get_published_height() > height + 2
    };
    simulation.run_until(RESUME_TIMEOUT_US, "new final blocks", has_advanced).unwrap();
}

/// A verifier's first journal record makes its disk look intact, long before it has passed the gate.
#[test]
fn crash_during_the_catch_up_does_not_skip_the_gate() {
    const NODE: NodeIndex = 1;
    let is_ready = |it: &Simulation| it.get_status(NODE).is_some_and(|status| status.ready);
    for success_count in (0..1_000).step_by(3) {
        let mut simulation = start_with_history(create_setup(success_count, &[1; 4]));
        wipe_groups(&mut simulation, [&[0][..]]).unwrap();
        simulation.lose_disk(NODE, DiskLoss::Empty);
        simulation.fail_disk(NODE, success_count);
        simulation.start_node(NODE, 0);
        let end_us = simulation.get_now_us() + 2 * SECOND;
        simulation.run_for(1).unwrap();
        let has_ended =
            |it: &Simulation| is_ready(it) || it.get_status(NODE).is_none() || it.get_now_us() > end_us;
        simulation.run_until(TIMEOUT_US, "the wiped verifier to be ready or to crash", has_ended).unwrap();
        let has_finished = is_ready(&simulation);
        simulation.crash_node(NODE, CRASH_MODES[success_count as usize / 3 % 3]);
        simulation.start_node(NODE, 0);
        simulation.run_until(TIMEOUT_US, "the wiped verifier to be ready", is_ready).unwrap();
        let has_third_holder = [0, NODE].into_iter().any(|node| simulation.count_missing_blocks(node) == 0);
        assert!(has_third_holder, "the gate opened after a crash at disk operation {success_count}");
        if has_finished {
            return assert!(success_count > 20, "the catch-up took {success_count} disk operations");
        }
    }
    panic!("the wiped verifier was never ready before its disk failed");
}

/// Without the gate a node writes no record of it, like release 0.1.0.
#[test]
fn upgrade_stops_no_verifier_that_lacks_blocks_and_gates_the_next_wipe() {
    let mut setup = create_setup(1, &[1; 4]);
    setup.core.has_history_gate = false;
    let mut simulation = start_with_history(setup);
    wipe_groups(&mut simulation, [0, 1, 2].chunks(1)).unwrap();
    // Until the end of its amnesia is on its disk, the last verifier is a wiped one.
    simulation.run_for(100 * MILLISECOND).unwrap();
    let count_holders = |it: &Simulation| (0..4).filter(|node| it.count_missing_blocks(*node) == 0).count();
    assert_eq!(count_holders(&simulation), 1);

    simulation.enable_history_gate();
    for node in simulation.get_genesis().get_first_committee().get_nodes() {
        simulation.crash_node(node, CrashMode::KeepUnsynced);
        simulation.start_node(node, 0);
    }
    let are_ready = |it: &Simulation| {
        assert!(!(0..4).any(|node| is_gated(it, node)));
        (0..4).all(|node| it.get_status(node).is_some_and(|status| status.ready))
    };
    simulation.run_until(RESUME_TIMEOUT_US, "the verifiers to be ready", are_ready).unwrap();
    simulation.run_until(TIMEOUT_US, "the delayed backfill", |it| count_holders(it) >= 3).unwrap();
    wipe_groups(&mut simulation, [3, 2, 1, 0].chunks(1)).unwrap();
    require_recovery(simulation);
}

#[test]
fn wiped_verifier_is_not_ready_while_it_is_amnesiac() {
    let mut simulation = start_with_history(create_setup(1, &[1; 4]));
    wipe_groups(&mut simulation, [&[0][..]]).unwrap();
    assert!(!simulation.get_status(0).unwrap().amnesiac);
}

#[test]
fn restored_verifier_waits_like_a_wiped_one() {
    let mut simulation = start_with_history(create_setup(1, &[1; 4]));
    simulation.lose_disk(1, DiskLoss::Restored);
    let backup = simulation.copy_disk(1);
    simulation.start_node(1, 0);
    simulation.wait_for_honest_nodes(TIMEOUT_US).unwrap();
    simulation.run_for(20 * SECOND).unwrap();
    wipe_groups(&mut simulation, [&[0][..]]).unwrap();

    simulation.lose_disk(1, DiskLoss::Old(backup));
    simulation.start_node(1, 0);
    simulation.run_until(TIMEOUT_US, "the restored verifier to wait", |it| is_gated(it, 1)).unwrap();
    assert!(simulation.count_missing_blocks(1) > 0);
    simulation.run_until(TIMEOUT_US, "its vote", |it| it.get_status(1).is_some_and(|it| it.voting)).unwrap();
    assert_eq!(simulation.count_missing_blocks(1), 0);
}
