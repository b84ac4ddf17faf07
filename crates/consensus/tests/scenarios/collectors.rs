//! Other nodes than the leader collect votes: every sequencer, and the verifiers of a mesh.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use attestlog_consensus::{CoreConfig, Message};
use attestlog_types::testing::TestCluster;
use attestlog_types::{NodeIndex, Phase};

use crate::cluster::{Cluster, MS, SECOND, create_rotating_config};

const WITH_MESH: usize = 4;
const WITHOUT_MESH: usize = 3;

/// Site `n` holds verifier `n` and sequencer `4 + n`.
fn start_sites(delay_us: u64, max_mesh_verifiers: usize) -> Cluster {
    let config = CoreConfig { max_mesh_verifiers, ..create_rotating_config() };
    let mut cluster = Cluster::start_with(TestCluster::new(&[1; 4], 4, 1), config, 0);
    cluster.load_interval_us = Some(50 * MS);
    cluster.run_for(7 * SECOND);
    cluster.get_extra_delay_us = Box::new(move |from, to, _| u64::from(from % 4 != to % 4) * delay_us);
    cluster.run_for(8 * SECOND);
    let view = cluster.get_view();
    cluster.wait_until(3 * SECOND, |cluster| cluster.get_view() > view);
    cluster.run_for(200 * MS);
    cluster
}

/// Runs for a part of the term, and returns the senders and the recipients of locks.
fn record_locks(
    cluster: &mut Cluster,
    is_delivered: impl Fn(NodeIndex, &Message) -> bool + 'static,
) -> BTreeSet<(NodeIndex, NodeIndex)> {
    let locks = Rc::new(RefCell::new(BTreeSet::new()));
    let recorded = locks.clone();
    cluster.filter = Box::new(move |from, to, message| {
        if matches!(message, Message::Certificate(certificate) if certificate.vote.phase == Phase::Attest) {
            recorded.borrow_mut().insert((from, to));
        }
        is_delivered(to, message)
    });
    cluster.run_for(500 * MS);
    locks.take()
}

#[test]
fn standbys_send_locks_to_their_own_sites_only_if_there_are_several_and_no_mesh() {
    for (delay_us, max_mesh_verifiers) in [(0, WITHOUT_MESH), (15 * MS, WITHOUT_MESH), (15 * MS, WITH_MESH)] {
        let mut cluster = start_sites(delay_us, max_mesh_verifiers);
        let leader = cluster.get_sequencer(0);
        let has_collectors = delay_us > 0 && max_mesh_verifiers == WITHOUT_MESH;
        let standbys = (4..8).filter(|sequencer| *sequencer != leader && has_collectors);
        let expected = (0..4).map(|verifier| (leader, verifier)).chain(standbys.map(|it| (it, it - 4)));
        assert_eq!(record_locks(&mut cluster, |_, _| true), expected.collect());
    }
}

/// Asserts that a standby finalizes blocks throughout a part of the term.
fn assert_progress(cluster: &mut Cluster, is_delivered: impl Fn(NodeIndex, &Message) -> bool + 'static) {
    let (standby, view, height) = (cluster.get_sequencer(1), cluster.get_view(), cluster.get_height());
    cluster.filter = Box::new(move |_, to, message| is_delivered(to, message));
    cluster.load_interval_us = Some(10 * MS);
    // After 200 ms without a lock from the leader, the verifiers would end its view.
    cluster.run_for(120 * MS);
    let final_height = cluster.get_status(standby).final_height;
    assert!(final_height >= height + 5, "height {height}, then {final_height}");
    assert_eq!(cluster.get_view(), view);
}

#[test]
fn standby_finalizes_blocks_although_no_certificate_is_delivered() {
    let mut cluster = start_sites(0, WITH_MESH);
    // Without a spare verifier, each must count its own attestation.
    cluster.kill_node(3);
    assert_progress(&mut cluster, |_, message| {
        !matches!(message, Message::Certificate(_) | Message::Certificates(_))
    });
}

#[test]
fn leaders_lock_replaces_a_mesh_that_delivers_nothing() {
    let mut cluster = start_sites(0, WITH_MESH);
    assert_progress(&mut cluster, |to, message| to >= 4 || !matches!(message, Message::Vote { .. }));
}

#[test]
fn verifier_that_did_not_vote_returns_a_collectors_lock_to_the_leader() {
    let mut cluster = start_sites(15 * MS, WITHOUT_MESH);
    let (leader, verifier) = (cluster.get_sequencer(0), cluster.get_sequencer(1) - 4);
    let is_delivered = move |to, message: &Message| match message {
        Message::Vote { .. } => to != leader,
        Message::Proposal { .. } => to != verifier,
        _ => true,
    };
    record_locks(&mut cluster, is_delivered);
    let locks = record_locks(&mut cluster, is_delivered);
    assert!(locks.contains(&(verifier, leader)) && locks.contains(&(leader, verifier)), "{locks:?}");
}

#[test]
fn verifier_that_did_not_vote_returns_the_lock_of_the_mesh_to_the_leader() {
    let mut cluster = start_sites(0, WITH_MESH);
    let leader = cluster.get_sequencer(0);
    // The other attestations reach verifier 0 before the proposal, so it has the lock before it can vote.
    cluster.get_extra_delay_us = Box::new(|_, to, message| {
        u64::from(to == 0 && matches!(message, Message::Proposal { .. })) * 10 * MS
    });
    let locks =
        record_locks(&mut cluster, move |to, message| to < 4 || !matches!(message, Message::Vote { .. }));
    assert!(locks.contains(&(0, leader)) && locks.contains(&(leader, 1)), "{locks:?}");
}
