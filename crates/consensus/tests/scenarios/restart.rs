//! Restarts with current, old and empty disks.

use attestlog_consensus::{Input, Message, Report, StallReason, create_recovery_records};
use attestlog_types::record::DiskCondition;
use attestlog_types::testing::{TestCluster, derive_test_key};
use attestlog_types::{Certificate, GenesisNode, NodeIndex, Phase, Role, Vote};

use crate::cluster::{Cluster, MS, SECOND, create_rotating_config};
use crate::node::Disk;

pub fn wipe_node(cluster: &mut Cluster, node: NodeIndex) {
    cluster.kill_node(node);
    cluster.get_node(node).disk = Disk::new(DiskCondition::Empty);
    cluster.start_node(node);
}

#[test]
fn nodes_may_start_seconds_apart_in_either_order() {
    for order in [[0, 1, 2, 3, 4, 5, 6, 7], [7, 6, 5, 4, 3, 2, 1, 0]] {
        let mut cluster = Cluster::new(TestCluster::new(&[1; 4], 4, 1), create_rotating_config(), 0);
        for node in order {
            cluster.run_for(2 * SECOND);
            cluster.start_node(node);
        }
        cluster.wait_until_healthy(400 * MS);
    }
}

#[test]
fn whole_cluster_survives_repeated_power_loss() {
    let mut cluster = Cluster::start_default(4);
    for round in 0..40 {
        cluster.run_for(round * 700);
        cluster.committee.get_nodes().for_each(|node| cluster.kill_node(node));
        cluster.committee.get_nodes().for_each(|node| cluster.start_node(node));
        cluster.wait_until_healthy(400 * MS);
    }
    assert!(cluster.nodes.iter().all(|node| node.reports.is_empty()));
}

#[test]
fn rolling_restart_of_verifiers_does_not_stall_the_log() {
    let mut cluster = Cluster::start_default(4);
    let start_us = cluster.now_us;
    for verifier in (0..4).cycle().take(16) {
        cluster.kill_node(verifier);
        cluster.run_for(250 * MS);
        cluster.start_node(verifier);
        cluster.run_for(250 * MS);
        assert!(cluster.get_status(verifier).voting);
    }
    assert!(cluster.get_longest_gap_us(start_us) < 50 * MS);
}

#[test]
fn restarted_sequencer_never_equivocates() {
    let mut cluster = Cluster::start_with(TestCluster::new(&[1; 4], 1, 1), create_rotating_config(), 0);
    for round in 0..30 {
        cluster.run_for(round * 900);
        let view = cluster.get_view();
        cluster.kill_node(4);
        cluster.start_node(4);
        cluster.wait_until_healthy(400 * MS);
        cluster.wait_until(400 * MS, |cluster| cluster.get_status(4).leading);
        assert!(cluster.get_view() > view);
    }
    assert!(cluster.nodes.iter().all(|node| node.reports.is_empty()));
}

#[test]
fn wiped_verifier_rejoins_and_its_vote_can_be_essential() {
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(SECOND);
    let view = cluster.get_view();
    wipe_node(&mut cluster, 0);
    cluster.run_for(100 * MS);
    // Amnesia outlasts a restart, although the disk is no longer empty.
    cluster.kill_node(0);
    cluster.start_node(0);
    assert!(cluster.get_status(0).amnesiac);
    cluster.wait_until_healthy(5 * SECOND);
    assert!(cluster.get_view() > view + 1);

    cluster.kill_node(1);
    let start_us = cluster.now_us;
    cluster.run_for(3 * SECOND);
    assert!(cluster.get_longest_gap_us(start_us) < 50 * MS);
}

#[test]
fn own_signature_in_a_certificate_exposes_an_old_disk() {
    let mut cluster =
        Cluster::start_with(TestCluster::new(&[3, 2, 2, 2, 2], 4, 1), create_rotating_config(), 0);
    let old_disk = cluster.get_node(0).disk.clone();
    // Without verifier 1, every quorum includes verifier 0.
    cluster.pause_node(1);
    cluster.run_for(SECOND);
    cluster.resume_node(1);
    cluster.kill_node(0);
    cluster.get_node(0).disk = old_disk;
    cluster.start_node(0);
    cluster.wait_until(SECOND, |cluster| cluster.get_status(0).amnesiac);
    assert!(matches!(cluster.nodes[0].reports[..], [Report::Amnesia { .. }]));
    cluster.wait_until_healthy(5 * SECOND);
}

#[test]
fn log_stops_while_a_third_is_amnesiac_until_operators_recover_it() {
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(SECOND);
    wipe_node(&mut cluster, 0);
    wipe_node(&mut cluster, 1);
    cluster.run_for(100 * MS);
    let (height, view) = (cluster.get_height(), cluster.get_view());
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_height(), height);
    let expected_reason = StallReason::AwaitingHandshake { replied_stake: 2, total_stake: 4 };
    assert_eq!(cluster.get_status(0).stall_reason, Some(expected_reason));
    assert_eq!(cluster.get_status(2).stall_reason, Some(StallReason::NoQuorum { view }));

    for verifier in [0, 1] {
        recover_verifier(&mut cluster, verifier, view + 3, None);
    }
    cluster.wait_until_healthy(SECOND);
    assert!(cluster.get_view() > view + 3);
}

fn recover_verifier(cluster: &mut Cluster, verifier: NodeIndex, last_view: u64, lock: Option<&Certificate>) {
    cluster.kill_node(verifier);
    let disk = &mut cluster.get_node(verifier).disk;
    disk.records.extend(create_recovery_records(&disk.read_safety(), last_view, lock));
    disk.mark_synced(disk.records.len());
    cluster.start_node(verifier);
}

#[test]
fn interrupted_recovery_leaves_a_verifier_amnesiac() {
    let (mut cluster, last_view) = restore_all_but_observer(SECOND);
    let lock = cluster.get_process(OBSERVER).core.get_highest_finality().cloned();
    let records = create_recovery_records(&Default::default(), last_view, lock.as_ref());
    for record_count in 1..=records.len() {
        cluster.kill_node(0);
        let disk = &mut cluster.get_node(0).disk;
        *disk = Disk::new(DiskCondition::Empty);
        disk.records.extend_from_slice(&records[..record_count]);
        disk.mark_synced(record_count);
        cluster.start_node(0);
        assert_eq!(cluster.get_status(0).amnesiac, record_count < records.len(), "{record_count} records");
    }
}

const OBSERVER: NodeIndex = 8;

/// Returns a cluster in which every node but the observer has lost `lost_us` of the log, and its last view.
fn restore_all_but_observer(lost_us: u64) -> (Cluster, u64) {
    let keys = TestCluster::with_changes(&[1; 4], 4, 1, |document| {
        let public_key = derive_test_key("observer").get_public_key();
        document.nodes.push(GenesisNode {
            name: "observer-0".into(),
            role: Role::Observer,
            stake: 0,
            public_key,
        });
    });
    let mut cluster = Cluster::start_with(keys, create_rotating_config(), 0);
    cluster.run_for(SECOND);
    let mut backup = cluster.get_node(OBSERVER).disk.clone();
    backup.condition = DiskCondition::Restored;
    backup.synced_count = backup.records.len();
    cluster.run_for(lost_us);
    let (height, view) = (cluster.get_height(), cluster.get_view());
    cluster.wait_until(SECOND, |cluster| cluster.get_status(OBSERVER).final_height >= height);
    (0..OBSERVER).for_each(|node| cluster.kill_node(node));
    cluster.run_for(100 * MS);
    for node in 0..OBSERVER {
        cluster.get_node(node).disk = backup.clone();
        cluster.get_node(node).served_height = 0;
        cluster.start_node(node);
    }
    (cluster, view + 10)
}

/// The event loop checks that no final block is replaced.
#[test]
fn recovered_cluster_fetches_the_blocks_of_its_lock_from_an_observer() {
    for lost_us in [100 * MS, 30 * SECOND] {
        let (mut cluster, last_view) = restore_all_but_observer(lost_us);
        cluster.filter =
            Box::new(|from, _, message| from != OBSERVER || !matches!(message, Message::Certificates(_)));
        let lock = cluster.get_process(OBSERVER).core.get_highest_finality().cloned();
        (0..3).for_each(|verifier| recover_verifier(&mut cluster, verifier, last_view, lock.as_ref()));
        cluster.wait_until_healthy(5 * SECOND);
    }
}

#[test]
fn observer_that_returns_before_the_recovered_cluster_resumes_keeps_its_blocks() {
    let (mut cluster, last_view) = restore_all_but_observer(10 * SECOND);
    cluster.pause_node(OBSERVER);
    (0..2).for_each(|verifier| recover_verifier(&mut cluster, verifier, last_view, None));
    cluster.run_for(SECOND);
    cluster.resume_node(OBSERVER);
    recover_verifier(&mut cluster, 2, last_view, None);
    cluster.wait_until_healthy(5 * SECOND);
}

/// Known limit: a certificate holds nothing that tells two logs apart, and a liar can announce any final header.
#[test]
#[should_panic(expected = "the liar has stopped the log")]
fn liar_with_a_certificate_of_a_replaced_log_does_not_stop_the_recovered_cluster() {
    let (mut cluster, last_view) = restore_all_but_observer(100 * MS);
    let lock = cluster.get_process(OBSERVER).core.get_highest_finality().cloned();
    (0..3).for_each(|verifier| recover_verifier(&mut cluster, verifier, last_view, lock.as_ref()));
    cluster.wait_until_healthy(5 * SECOND);
    let (view, height) = (cluster.get_view() + 100, cluster.get_height() + 10_000);
    let vote =
        Vote { phase: Phase::Attest, view, height, block_hash: cluster.genesis.get_header().compute_hash() };
    let message = Message::Certificate(cluster.keys.sign_certificate(vote, 0..4));
    (0..4).for_each(|node| cluster.apply_input(node, Input::Message { from: 4, message: message.clone() }));
    cluster.run_for(SECOND);
    let height = cluster.get_height();
    cluster.run_for(10 * SECOND);
    assert!(cluster.get_height() > height, "the liar has stopped the log");
}

#[test]
fn observer_far_ahead_of_a_recovered_cluster_reports_the_fork() {
    let (mut cluster, last_view) = restore_all_but_observer(30 * SECOND);
    let block_hash = cluster.genesis.get_header().compute_hash();
    let vote = Vote { phase: Phase::Commit, view: last_view + 1, height: 100, block_hash };
    let message = Message::Certificate(cluster.keys.sign_certificate(vote, 0..3));
    cluster.apply_input(OBSERVER, Input::Message { from: 4, message });
    assert_eq!(cluster.get_status(OBSERVER).stall_reason, Some(StallReason::Fork { height: 100 }));
}

#[test]
fn writes_resume_soon_after_a_long_loss_of_quorum() {
    let mut cluster = Cluster::start_default(4);
    cluster.load_interval_us = None;
    cluster.filter = Box::new(|from, to, _| from > 1 && to > 1);
    cluster.run_for(100 * MS);
    let height = cluster.get_height();
    cluster.run_for(600 * SECOND);
    assert_eq!(cluster.get_height(), height);
    cluster.filter = Box::new(|_, _, _| true);
    cluster.wait_until_healthy(SECOND);
}
