//! Links and disks that are far slower than the recommended ones cost time, but stop nothing.

use attestlog_consensus::StateSyncThreshold;
use attestlog_network::DisseminationMethod;
use attestlog_simulator::{
    Behavior, CostModel, MILLISECOND, Payment, SECOND, Setup, Simulation, Traffic, Uplink, ViolationKind,
    create_overload_setup,
};
use attestlog_storage::CrashMode;
use attestlog_types::protocol_version::get_latest_version;
use attestlog_types::testing::GENESIS_TIMESTAMP_US;
use attestlog_types::{MAX_ENVELOPE_OPERATIONS, NodeIndex, Operation, TransferId};

use crate::RESUME_TIMEOUT_US;

fn create_link(megabits_per_second: u64) -> Uplink {
    Uplink {
        bytes_per_second: Some(megabits_per_second * 125_000),
        max_control_queueing_us: Some(50 * MILLISECOND),
        ..Uplink::default()
    }
}

/// Offers 60,000 transfers a second for 3 s, and one more after `drain_us`.
/// Only the sequencers' links are slow unless `limits_verifiers`.
fn check_burst(verifier_count: NodeIndex, megabits_per_second: u64, limits_verifiers: bool, drain_us: u64) {
    for version in [None, Some(get_latest_version())] {
        check_burst_at_version(version, verifier_count, megabits_per_second, limits_verifiers, drain_us);
    }
}

fn check_burst_at_version(
    protocol_version: Option<u16>,
    verifier_count: NodeIndex,
    megabits_per_second: u64,
    limits_verifiers: bool,
    drain_us: u64,
) {
    let mut setup = Setup {
        traffic: Some(Traffic { transfers_per_second: 60_000, max_envelope_operations: 2048 }),
        submitter_count: 3,
        snapshot_interval_entries: u64::MAX,
        protocol_version,
        ..Setup::new(1, &vec![1; verifier_count.into()], 4)
    };
    setup.tuning.dissemination.method = DisseminationMethod::Stripes;
    let mut simulation = Simulation::new(setup);
    simulation.set_submitting(false);
    simulation.run_for(SECOND).unwrap();
    let uplink = create_link(megabits_per_second);
    let first_node = if limits_verifiers { 0 } else { verifier_count };
    (first_node..verifier_count + 4).for_each(|node| simulation.set_uplink(node, uplink));
    simulation.set_submitting(true);
    simulation.run_for(3 * SECOND).unwrap();
    simulation.set_submitting(false);
    simulation.run_for(drain_us).unwrap();
    let id = TransferId::new((GENESIS_TIMESTAMP_US + simulation.get_now_us()) / 1000, 1);
    let index = simulation.submit_operations(vec![Operation::new_transfer(id, 1, 2, 1)]);
    simulation.run_until(RESUME_TIMEOUT_US, "a later payment", |it| it.has_receipt(index)).unwrap();
}

#[test]
fn log_resumes_after_a_burst_on_a_slow_network() {
    check_burst(4, 20, true, 15 * SECOND);
}

#[test]
fn reports_to_many_verifiers_do_not_fill_the_links_of_the_sequencers() {
    check_burst(16, 50, false, 5 * SECOND);
}

fn create_relaying_setup(seed: u64, stakes: &[u64]) -> Setup {
    let mut setup = Setup {
        snapshot_interval_entries: u64::MAX,
        submission_interval_us: 30 * MILLISECOND,
        ..Setup::new(seed, stakes, 4)
    };
    setup.tuning.dissemination.method = DisseminationMethod::Stripes;
    // It only selects the storage's production file sizes.
    setup.traffic = Some(Traffic { transfers_per_second: 1, max_envelope_operations: 1 });
    setup
}

/// Submits `count` envelopes of the largest size, about 0.4 MB each, and returns their indexes.
fn submit_large_envelopes(simulation: &mut Simulation, count: u64) -> Vec<usize> {
    let (time_ms, length) =
        ((GENESIS_TIMESTAMP_US + simulation.get_now_us()) / 1000, MAX_ENVELOPE_OPERATIONS as u64);
    let create_transfer = |index: u64| {
        Operation::new_transfer(TransferId::new(time_ms, index.into()), (1 << 62) + index, 1 << 61, 1 << 60)
    };
    let create_operations = |index| (index * length..(index + 1) * length).map(create_transfer).collect();
    (0..count).map(|index| simulation.submit_operations(create_operations(index))).collect()
}

fn wait_for_receipts(simulation: &mut Simulation, indexes: &[usize], timeout_us: u64) {
    let has_receipts = |it: &Simulation| indexes.iter().all(|index| it.has_receipt(*index));
    simulation.run_until(timeout_us, "the receipts of the large envelopes", has_receipts).unwrap();
}

/// Its block outlasts every view. Small payments continue meanwhile.
#[test]
fn largest_envelope_commits_although_every_sequencer_has_a_slow_link() {
    for seed in 1..=7 {
        let mut simulation = crate::start_cluster(create_relaying_setup(seed, &[17, 16, 17, 13, 13, 12, 12]));
        (7..11).for_each(|node| simulation.set_uplink(node, create_link(4)));
        simulation.run_for(seed * 230 * MILLISECOND).unwrap();
        let indexes = submit_large_envelopes(&mut simulation, 1);
        wait_for_receipts(&mut simulation, &indexes, 25 * SECOND);
        simulation.wait_for_new_receipt(RESUME_TIMEOUT_US).unwrap();
    }
}

/// The 6 MB take 5 s on those links.
#[test]
fn burst_commits_although_verifiers_that_the_quorum_needs_receive_slowly() {
    let mut simulation = crate::start_cluster(create_relaying_setup(1, &[30, 25, 25, 20]));
    (2..4).for_each(|node| simulation.set_downlink(node, create_link(10)));
    let indexes = submit_large_envelopes(&mut simulation, 16);
    wait_for_receipts(&mut simulation, &indexes, 25 * SECOND);
}

/// A verifier misses 6 MB, which take 12 s on its link, and is then needed for a quorum.
fn check_slow_catch_up(threshold: Option<StateSyncThreshold>, timeout_us: u64) {
    let mut setup = create_relaying_setup(1, &[30, 25, 25, 20]);
    setup.core.state_sync_threshold = threshold;
    let mut simulation = crate::start_cluster(setup);
    simulation.crash_node(3, CrashMode::KeepUnsynced);
    for _ in 0..16 {
        let indexes = submit_large_envelopes(&mut simulation, 1);
        simulation.run_until(RESUME_TIMEOUT_US, "a receipt", |it| it.has_receipt(indexes[0])).unwrap();
    }
    simulation.crash_node(2, CrashMode::KeepUnsynced);
    simulation.set_downlink(3, create_link(4));
    simulation.start_node(3, 0);
    simulation.wait_for_new_receipt(timeout_us).unwrap();
}

#[test]
fn needed_verifier_on_a_slow_link_fetches_few_blocks_twice() {
    check_slow_catch_up(None, 30 * SECOND);
}

#[test]
fn needed_verifier_on_a_slow_link_completes_a_state_sync() {
    check_slow_catch_up(Some(StateSyncThreshold { cost_per_block: 1, fixed_cost: 10_000 }), 45 * SECOND);
}

/// Returns `setup`, and a copy whose terms all last 2 s. Each handover also waits for a sync.
fn vary_terms(setup: Setup) -> [Setup; 2] {
    let mut rotating_setup = setup.clone();
    rotating_setup.core.long_term_us = setup.core.term_us;
    [setup, rotating_setup]
}

#[test]
fn rate_is_kept_when_the_disks_slow_down_after_the_start() {
    for setup in vary_terms(create_overload_setup(0, CostModel::new(50, 50), 200)) {
        let mut simulation = Simulation::new(setup);
        simulation.run_for(10 * SECOND).unwrap();
        simulation.set_max_sync_delay(110 * MILLISECOND);
        simulation.run_for(20 * SECOND).unwrap();
        let (index, end_us) = (simulation.get_payments().len(), simulation.get_now_us() + 10 * SECOND);
        simulation.check_payment_delays(index, end_us, RESUME_TIMEOUT_US).unwrap();
    }
}

#[test]
fn log_advances_although_every_sync_outlasts_the_longest_progress_timeout() {
    let mut simulation = crate::start_cluster(Setup::new(1, &[1; 4], 4));
    simulation.set_submitting(false);
    simulation.set_max_sync_delay(5 * SECOND);
    for _ in 0..3 {
        simulation.run_for(5 * SECOND).unwrap();
        let height = simulation.get_published_height();
        simulation.run_until(300 * SECOND, "another block", |it| it.get_published_height() > height).unwrap();
    }
}

/// Requires a receipt within 12 syncs for each of 5 payments, while the `slow_verifiers` need `sync_us` for a sync.
fn check_slow_syncs(slow_verifiers: &[NodeIndex], crashed_nodes: &[NodeIndex], sync_us: u64) {
    for setup in vary_terms(Setup::new(1, &[30, 25, 25, 20], 4)) {
        let mut simulation = crate::start_cluster(setup);
        crashed_nodes.iter().for_each(|node| simulation.crash_node(*node, CrashMode::DropUnsynced));
        slow_verifiers.iter().for_each(|node| simulation.delay_syncs(*node, sync_us));
        for _ in 0..5 {
            simulation.wait_for_new_receipt(12 * sync_us).unwrap();
        }
    }
}

#[test]
fn payments_commit_while_every_sync_is_slow() {
    for sync_us in [400 * MILLISECOND, SECOND, 2 * SECOND, 4 * SECOND] {
        check_slow_syncs(&[0, 1, 2, 3], &[], sync_us);
    }
}

#[test]
fn payments_commit_while_the_fast_verifiers_are_a_blocking_set_but_no_quorum() {
    for sync_us in [400 * MILLISECOND, SECOND, 2 * SECOND, 4 * SECOND] {
        check_slow_syncs(&[2, 3], &[], sync_us);
        check_slow_syncs(&[3], &[2, 5], sync_us);
    }
}

/// Requires a receipt within 30 s for each of 5 payments, while each of `sync_delays_us` applies to its verifier.
fn require_receipts(setup: Setup, sync_delays_us: &[(NodeIndex, u64)]) {
    let mut simulation = crate::start_cluster(setup);
    sync_delays_us.iter().for_each(|(node, delay_us)| simulation.delay_syncs(*node, *delay_us));
    for _ in 0..5 {
        let result = simulation.wait_for_new_receipt(30 * SECOND);
        assert!(!result.as_ref().is_err_and(|it| it.kind == ViolationKind::NoProgress), "the log stops");
        result.unwrap();
    }
}

#[test]
fn payments_commit_while_one_disk_hangs_and_that_of_a_needed_verifier_is_slow() {
    for sync_us in [SECOND, 1_500 * MILLISECOND, 2 * SECOND] {
        for setup in vary_terms(Setup::new(1, &[3, 3, 2, 2], 2)) {
            require_receipts(setup, &[(0, 3600 * SECOND), (3, sync_us)]);
        }
    }
}

/// Known issue: a verifier believes the lowest statement, so the fast ones end each view before the slow ones have synced.
#[test]
#[should_panic(expected = "the log stops")]
fn payments_commit_although_a_sequencer_hides_the_slow_syncs_of_needed_verifiers() {
    let mut setup = Setup::new(1, &[30, 25, 25, 20], 4);
    setup.adversaries.insert(4, Behavior::HideSlowSyncs);
    require_receipts(setup, &[(2, 2 * SECOND), (3, 2 * SECOND)]);
}

/// Known issue: the liar answers pings, so the sequencers count it towards a quorum with fast disks.
#[test]
#[should_panic(expected = "the log stops")]
fn payments_commit_although_a_verifier_withholds_its_votes_beside_a_slow_disk() {
    let mut setup = Setup::new(1, &[3, 3, 2, 2], 2);
    setup.adversaries.insert(0, Behavior::Coalition);
    setup.strategy = "vote_delay=never".parse().unwrap();
    // This strategy stops the log only without a mesh.
    setup.core.max_mesh_verifiers = 0;
    require_receipts(setup, &[(3, 2 * SECOND)]);
}

/// The liars withhold their votes, so the slow verifier is needed, and they get long views until its disk recovers.
#[test]
fn false_statements_of_slow_syncs_prolong_no_view_once_the_honest_disks_are_fast() {
    let mut setup = Setup::new(1, &[30, 25, 25, 20], 4);
    setup.adversaries.extend([0, 4, 5, 6].map(|node| (node, Behavior::FalseSlowSyncs)));
    let mut simulation = Simulation::new(setup);
    simulation.wait_for_new_receipt(4 * RESUME_TIMEOUT_US).unwrap();
    for slow_us in (3..12).map(|seconds| seconds * SECOND) {
        simulation.delay_syncs(3, SECOND);
        simulation.run_for(slow_us).unwrap();
        simulation.delay_syncs(3, 0);
        simulation.wait_for_new_receipt(RESUME_TIMEOUT_US).unwrap();
    }
}

/// An envelope needs over 1 s to reach a block, and ids expire before the submitters' timeout.
#[test]
fn submitters_keep_getting_receipts_while_their_backlog_outlasts_the_id_window() {
    let mut setup = Setup {
        traffic: Some(Traffic { transfers_per_second: 8_000, max_envelope_operations: 2048 }),
        submitter_count: 3,
        id_window_after_ms: 8_000,
        max_sync_delay_us: 250 * MILLISECOND,
        ..Setup::new(1, &[1; 4], 4)
    };
    setup.core.max_block_operations = 64;
    let mut simulation = Simulation::new(setup);
    simulation.run_for(40 * SECOND).unwrap();
    let is_counted = |it: &&Payment| it.submitter > 0 && it.receipt_us > Some(10 * SECOND);
    let receipt_count = simulation.get_payments().iter().filter(is_counted).count();
    assert!(receipt_count >= 3_000, "{receipt_count} receipts in 30 s");
}

/// Returns the time until the receipt of a payment of 80 kB, in four sites that are 30 ms apart.
fn measure_large_payment_us(max_direct_egress_bytes: usize) -> u64 {
    let mut setup =
        Setup { site_count: 4, site_delay_us: 15 * MILLISECOND, ..create_relaying_setup(1, &[1; 24]) };
    setup.tuning.dissemination.max_direct_egress_bytes = max_direct_egress_bytes;
    let mut simulation = crate::start_cluster(setup);
    simulation.set_submitting(false);
    simulation.run_for(SECOND).unwrap();
    let start_us = simulation.get_now_us();
    let create_id = |index: u64| TransferId::new((GENESIS_TIMESTAMP_US + start_us) / 1000, index.into());
    let operations =
        (0..1700).map(|index| Operation::new_transfer(create_id(index), (1 << 62) + index, 1 << 61, 1 << 60));
    let index = simulation.submit_operations(operations.collect());
    wait_for_receipts(&mut simulation, &[index], SECOND);
    simulation.get_now_us() - start_us
}

#[test]
fn relays_in_each_site_save_a_hop_between_sites() {
    let [by_site_us, by_committee_us] = [1 << 20, 1 << 16].map(measure_large_payment_us);
    assert!(by_site_us + 10 * MILLISECOND <= by_committee_us, "{by_site_us} and {by_committee_us}");
}

#[test]
fn payments_commit_while_two_syncs_of_a_needed_verifier_outlast_the_shortest_view() {
    let is_stalled = |seed: &u64| {
        let mut simulation = crate::start_cluster(Setup::new(*seed, &[30, 25, 25, 20], 4));
        [2, 5].into_iter().for_each(|node| simulation.crash_node(node, CrashMode::DropUnsynced));
        simulation.delay_syncs(3, 400 * MILLISECOND);
        (0..5).any(|_| simulation.wait_for_new_receipt(12 * 400 * MILLISECOND).is_err())
    };
    assert_eq!(Vec::from_iter((0..24).filter(is_stalled)), [0; 0]);
}
