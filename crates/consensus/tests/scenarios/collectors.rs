//! Every sequencer collects commits, and across sites attestations too.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use attestlog_consensus::Message;
use attestlog_types::{NodeIndex, Phase};

use crate::cluster::{Cluster, MS, SECOND};
use crate::reputation::start_warm_cluster;

/// Site `n` holds verifier `n` and sequencer `4 + n`.
fn start_sites(delay_us: u64) -> Cluster {
    let mut cluster = start_warm_cluster(4);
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
fn standbys_send_locks_to_their_own_sites_only_if_there_are_several() {
    for delay_us in [0, 15 * MS] {
        let mut cluster = start_sites(delay_us);
        let leader = cluster.get_sequencer(0);
        let standbys = (4..8).filter(|sequencer| *sequencer != leader && delay_us > 0);
        let expected = (0..4).map(|verifier| (leader, verifier)).chain(standbys.map(|it| (it, it - 4)));
        assert_eq!(record_locks(&mut cluster, |_, _| true), expected.collect());
    }
}

#[test]
fn standby_finalizes_blocks_without_any_certificate_from_another_node() {
    let mut cluster = start_sites(0);
    let (standby, height) = (cluster.get_sequencer(1), cluster.get_height());
    record_locks(&mut cluster, move |to, message| {
        to != standby || !matches!(message, Message::Certificate(_) | Message::Certificates(_))
    });
    let final_height = cluster.get_process(standby).core.get_status().final_height;
    assert!(final_height > height + 2 && final_height + 1 >= cluster.get_height(), "{height} {final_height}");
}

#[test]
fn verifier_that_did_not_vote_returns_a_collectors_lock_to_the_leader() {
    let mut cluster = start_sites(15 * MS);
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
