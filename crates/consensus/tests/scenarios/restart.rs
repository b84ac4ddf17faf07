//! Restarts with current, old and empty disks.

use attestlog_consensus::{Report, StallReason};
use attestlog_types::NodeIndex;
use attestlog_types::record::DiskCondition;
use attestlog_types::testing::TestCluster;

use crate::cluster::{Cluster, MS, SECOND, create_rotating_config};
use crate::node::Disk;
use crate::recovery::recover_cluster;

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

    recover_cluster(&mut cluster, 0..3);
    cluster.wait_until_healthy(5 * SECOND);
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
