//! Handovers that have stalled other protocols.

use std::cell::Cell;
use std::rc::Rc;

use attestlog_consensus::rules::{Rank, VoteRecord};
use attestlog_consensus::{
    HandoverCertificate, Input, Message, Proposal, TimeoutSet, TimeoutSignature, TipReport,
};
use attestlog_types::Hash;
use attestlog_types::record::Record;
use attestlog_types::{NodeIndex, Phase, Vote};
use borsh::BorshDeserialize;

use crate::cluster::{Cluster, MS, SECOND};

/// Lets the current sequencer form a lock that only `holder` sees, and then stops that sequencer. Until the
/// filter is replaced, `isolated` verifiers can send nothing.
fn create_hidden_lock(cluster: &mut Cluster, holder: NodeIndex, isolated: Option<NodeIndex>) -> Vote {
    let lock = Rc::new(Cell::new(None));
    let recorded_lock = lock.clone();
    cluster.filter = Box::new(move |from, to, message| match message {
        _ if Some(from) == isolated || Some(to) == isolated => false,
        Message::Certificate(certificate) if certificate.vote.phase == Phase::Attest => {
            recorded_lock.set(Some(certificate.vote));
            to == holder
        }
        Message::Block(_) => false,
        Message::Proposal { .. } => to < 4,
        _ => from != holder || recorded_lock.get().is_none(),
    });
    cluster.wait_until(3 * SECOND, |_| lock.get().is_some());
    let lock = lock.get().unwrap();
    cluster.run_for(MS);
    cluster.kill_node(cluster.committee.get_view_sequencer(lock.view));
    // With these empty reports, the next sequencer builds a rival instead of carrying the block over.
    let view = lock.view + 1;
    for from in cluster.committee.get_verifiers() {
        let message = Message::Tips { view, report: TipReport::default() };
        cluster.apply_input(cluster.committee.get_view_sequencer(view), Input::Message { from, message });
    }
    lock
}

#[test]
fn verifiers_locked_on_rival_blocks_converge_without_the_faulty_one() {
    let mut cluster = Cluster::start_without_mesh(4);
    cluster.run_for(310 * MS);
    let first_lock = create_hidden_lock(&mut cluster, 0, None);
    let second_lock = create_hidden_lock(&mut cluster, 1, Some(0));
    assert!(first_lock.height == second_lock.height && first_lock.block_hash != second_lock.block_hash);

    cluster.kill_node(3);
    cluster.filter = Box::new(|_, _, _| true);
    cluster.wait_until_healthy(2 * SECOND);
    assert_eq!(cluster.final_headers[second_lock.height as usize].compute_hash(), second_lock.block_hash);
}

#[test]
fn thousands_of_failed_views_keep_the_timer_capped() {
    let mut cluster = Cluster::start_default(4);
    cluster.load_interval_us = None;
    cluster.filter = Box::new(|_, _, message| !matches!(message, Message::Vote { .. }));
    let (start_us, last_view) = (cluster.now_us, cluster.get_view() + 2_000);
    cluster.wait_until(2_000 * 4 * SECOND, |cluster| cluster.get_view() >= last_view);
    // One view in five has the longest timeout, and the others have the base timeout.
    let expected_us = 400 * 2 * SECOND + 1_600 * 500 * MS;
    assert!(cluster.now_us - start_us >= expected_us, "views must not speed up");
    cluster.filter = Box::new(|_, _, _| true);
    cluster.wait_until_healthy(5 * SECOND);
}

#[test]
fn log_continues_near_the_largest_view() {
    let mut cluster = Cluster::start_default(4);
    let view = attestlog_types::VIEWS_PER_EPOCH - 100;
    let sign_timeout = |verifier| {
        let key = &cluster.keys.node_keys[usize::from(verifier)];
        TimeoutSignature::sign(&cluster.committee, verifier, key, view, Rank::default())
    };
    let timeouts = TimeoutSet { view, signatures: (0..3).map(sign_timeout).collect() };
    // A signer would take its own unrecorded timeout as proof of amnesia, so their vote records are advanced.
    for verifier in 0..3 {
        cluster.kill_node(verifier);
        let disk = &mut cluster.get_node(verifier).disk;
        let record = VoteRecord::<Hash>::deserialize(&mut &disk.read_safety()[&0][..]).unwrap();
        let value =
            borsh::to_vec(&(VoteRecord { timeout_view: view, ..record }, Vec::<Proposal>::new())).unwrap();
        disk.append_and_sync([Record::Safety { key: 0, value: value.into() }]);
        cluster.start_node(verifier);
    }
    let message = Message::Handover(HandoverCertificate { timeouts, lock: None });
    cluster.apply_input(cluster.get_sequencer(0), Input::Message { from: 0, message });
    cluster.run_for(5 * SECOND);
    cluster.wait_until_healthy(SECOND);
    assert!(cluster.get_view() > view + 2);
}

#[test]
fn cluster_resumes_when_everyone_restarts_just_after_a_handover_certificate() {
    // Some delays end before a verifier has seen the certificate, and some after it has voted.
    for delay_us in (0..4 * MS).step_by(250) {
        let mut cluster = Cluster::start_default(4);
        let view = cluster.get_view();
        cluster.kill_node(cluster.get_sequencer(0));
        cluster.wait_until(SECOND, |cluster| cluster.get_view() > view);
        cluster.run_for(delay_us);
        cluster.list_running_nodes().into_iter().for_each(|node| cluster.kill_node(node));
        cluster.committee.get_nodes().for_each(|node| cluster.start_node(node));
        cluster.wait_until_healthy(400 * MS);
    }
}

#[test]
fn only_remaining_sequencer_takes_over_from_far_behind() {
    for lag in [1, 2, 1_000] {
        let mut cluster = Cluster::start_default(4);
        let successor = cluster.get_sequencer(1);
        let height = cluster.get_status(successor).final_height + lag;
        cluster.filter = Box::new(move |from, to, _| from != successor && to != successor);
        cluster.wait_until(300 * SECOND, |cluster| cluster.get_height() >= height);
        cluster
            .genesis
            .get_first_committee()
            .get_sequencers()
            .filter(|node| *node != successor)
            .for_each(|node| cluster.kill_node(node));
        cluster.filter = Box::new(|_, _, _| true);
        cluster.wait_until(5 * SECOND, |cluster| cluster.get_height() > height + 10);
    }
}

#[test]
fn rotation_survives_lost_handovers_and_end_term_messages() {
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(500 * MS);
    cluster.load_interval_us = Some(MS);
    // Sequencers then learn the last lock only from retransmitted timeouts, and verifiers learn of the new
    // view only by asking.
    cluster.filter = Box::new(|_, to, message| match message {
        Message::EndTerm { .. } => to < 4,
        Message::Handover(_) => false,
        _ => true,
    });
    let (view, start_us) = (cluster.get_view(), cluster.now_us);
    cluster.run_for(9 * SECOND);
    assert!(cluster.get_view() >= view + 3);
    assert!(cluster.get_longest_gap_us(start_us) < 400 * MS);
}
