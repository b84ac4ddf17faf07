//! Sequencers lose their turns for being slow, and for nothing that others can cause.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use attestlog_consensus::{Complaint, ComplaintReason, CoreConfig, Input, Message, SkipCertificate};
use attestlog_types::testing::TestCluster;
use attestlog_types::{NodeIndex, Operation, TransferId};

use crate::cluster::{Cluster, MS, SECOND, create_rotating_config};

const PENALTY_US: u64 = 10 * SECOND;

/// Returns a cluster in which every sequencer has had a term.
pub fn start_warm_cluster(verifier_count: usize) -> Cluster {
    let config = CoreConfig { penalty_us: PENALTY_US, ..create_rotating_config() };
    let mut cluster = Cluster::start_with(TestCluster::new(&vec![1; verifier_count], 4, 1), config, 0);
    cluster.load_interval_us = Some(50 * MS);
    cluster.run_for(7 * SECOND);
    cluster
}

/// Returns when `sequencer` began each of its terms within `duration_us`, and how long each lasted.
pub fn record_terms(cluster: &mut Cluster, sequencer: NodeIndex, duration_us: u64) -> Vec<(u64, u64)> {
    let (end_us, mut terms) = (cluster.now_us + duration_us, Vec::new());
    while cluster.now_us < end_us {
        cluster
            .wait_until(duration_us + SECOND, |it| it.get_status(sequencer).leading || it.now_us >= end_us);
        let start_us = cluster.now_us;
        cluster.wait_until(3 * SECOND, |cluster| !cluster.get_status(sequencer).leading);
        terms.extend((cluster.now_us > start_us).then_some((start_us, cluster.now_us - start_us)));
    }
    terms
}

pub fn find_skip_reason(cluster: &mut Cluster, sequencer: NodeIndex) -> Option<ComplaintReason> {
    cluster.get_process(0).core.list_skipped_sequencers().get(&sequencer).copied()
}

/// Returns the verifiers that complain from now on.
fn record_complainers(cluster: &mut Cluster) -> Rc<RefCell<BTreeSet<NodeIndex>>> {
    let complainers = Rc::new(RefCell::new(BTreeSet::new()));
    let recorded = complainers.clone();
    cluster.filter = Box::new(move |from, _, message| {
        recorded.borrow_mut().extend(matches!(message, Message::Complaint(_)).then_some(from));
        true
    });
    complainers
}

pub fn delay_locks(cluster: &mut Cluster, sequencer: NodeIndex, delay_us: u64) {
    cluster.get_extra_delay_us = Box::new(move |from, _, message| {
        u64::from(from == sequencer && matches!(message, Message::Certificate(_))) * delay_us
    });
}

#[test]
fn delayed_sequencer_gets_no_turn_until_its_link_is_repaired() {
    let mut cluster = start_warm_cluster(4);
    let sequencer = cluster.get_sequencer(3);
    cluster.get_extra_delay_us = Box::new(move |from, _, _| u64::from(from == sequencer) * 20 * MS);
    let start_us = cluster.now_us;
    assert_eq!(record_terms(&mut cluster, sequencer, 25 * SECOND), []);
    assert_eq!(find_skip_reason(&mut cluster, sequencer), Some(ComplaintReason::Distant));
    assert!(cluster.get_longest_gap_us(start_us) < 60 * MS);

    cluster.get_extra_delay_us = Box::new(|_, _, _| 0);
    assert!(record_terms(&mut cluster, sequencer, 9 * SECOND)[0].1 >= 2 * SECOND);
    assert_eq!(find_skip_reason(&mut cluster, sequencer), None);
}

#[test]
fn slow_leader_gets_short_probations_at_growing_intervals_until_it_is_repaired() {
    let mut cluster = start_warm_cluster(4);
    let sequencer = cluster.get_sequencer(1);
    delay_locks(&mut cluster, sequencer, 40 * MS);
    let terms = record_terms(&mut cluster, sequencer, 55 * SECOND);
    let [first, second, third] = terms[..] else { panic!("terms: {terms:?}") };
    assert!(second.0 - first.0 > PENALTY_US && third.0 - second.0 > 2 * PENALTY_US);
    assert!(second.1.max(third.1) < 250 * MS, "terms: {terms:?}");
    assert_eq!(find_skip_reason(&mut cluster, sequencer), Some(ComplaintReason::Slow));

    delay_locks(&mut cluster, sequencer, 0);
    let terms = record_terms(&mut cluster, sequencer, 55 * SECOND);
    assert!(terms.len() >= 2 && terms.iter().all(|term| term.1 >= 2 * SECOND), "terms: {terms:?}");
}

#[test]
fn sequencer_that_never_ends_its_term_loses_its_turns() {
    let mut cluster = start_warm_cluster(4);
    let sequencer = cluster.get_sequencer(2);
    cluster.kill_node(sequencer);
    cluster.config.term_us = 3_600 * SECOND;
    cluster.start_node(sequencer);
    cluster.run_for(20 * SECOND);
    assert_eq!(find_skip_reason(&mut cluster, sequencer), Some(ComplaintReason::Overrun));
}

#[test]
fn four_sites_cause_no_complaint() {
    let mut cluster = start_warm_cluster(8);
    let complainers = record_complainers(&mut cluster);
    cluster.get_extra_delay_us = Box::new(|from, to, _| u64::from(from % 4 != to % 4) * 15 * MS);
    cluster.run_for(20 * SECOND);
    assert_eq!(*complainers.borrow(), BTreeSet::new());
}

#[test]
fn overload_and_its_end_cause_no_complaint() {
    // A full block takes 20, 100 or 300 ms to execute.
    for entry_us in [200, MS, 3 * MS] {
        let config = CoreConfig { max_block_operations: 100, ..create_rotating_config() };
        let mut cluster = Cluster::start_with(TestCluster::new(&[1; 4], 4, 1), config, 0);
        cluster.run_for(7 * SECOND);
        let complainers = record_complainers(&mut cluster);
        cluster.execution_us_per_entry = entry_us;
        (0..3 * SECOND / entry_us).for_each(|_| cluster.submit_transfer());
        cluster.run_for(12 * SECOND);
        assert_eq!(*complainers.borrow(), BTreeSet::new(), "{entry_us} us for each entry");
    }
}

#[test]
fn verifiers_with_bad_links_complain_and_keep_voting() {
    let mut cluster = start_warm_cluster(4);
    let sequencer = cluster.get_sequencer(3);
    let complainers = record_complainers(&mut cluster);
    cluster.get_extra_delay_us =
        Box::new(move |from, to, _| u64::from(from == sequencer && to < 2) * 10 * MS);
    let terms = record_terms(&mut cluster, sequencer, 20 * SECOND);
    assert_eq!(*complainers.borrow(), [0, 1].into());
    assert!(terms.len() >= 2 && terms.iter().all(|term| term.1 >= 2 * SECOND), "terms: {terms:?}");
}

#[test]
fn skip_certificate_needs_a_quorum_of_valid_complaints_about_its_view() {
    let mut cluster = Cluster::start_default(4);
    let (view, reason) = (cluster.get_view(), ComplaintReason::Lying);
    let cases = [
        (vec![(1, view), (2, view)], false),
        (vec![(1, view), (1, view), (2, view)], false),
        (vec![(1, view), (2, view), (4, view)], false),
        (vec![(1, view), (2, view), (3, view + 4)], false),
        (vec![(1, view), (2, view), (3, view)], true),
    ];
    for (claims, is_valid) in cases {
        let sign_complaint = |&(signer, view): &(NodeIndex, u64)| {
            let key = &cluster.keys.node_keys[usize::from(signer)];
            (signer, Complaint::sign(&cluster.committee, key, view, reason).signature)
        };
        let signatures = claims.iter().map(sign_complaint).collect();
        cluster.apply_input(
            0,
            Input::Message { from: 4, message: Message::Skip(SkipCertificate { view, reason, signatures }) },
        );
        let sequencer = cluster.committee.get_view_sequencer(view);
        assert_eq!(find_skip_reason(&mut cluster, sequencer).is_some(), is_valid, "claims {claims:?}");
    }
}

/// In each view, `standby` reports a different envelope to each verifier, none of which it gave to the leader.
fn run_with_false_reports(cluster: &mut Cluster, standby: NodeIndex, duration_us: u64) {
    let end_us = cluster.now_us + duration_us;
    while cluster.now_us < end_us {
        cluster.run_for(30 * MS);
        let view = cluster.get_view();
        for verifier in cluster.committee.get_verifiers() {
            let amount = cluster.reserve_amount();
            let envelope = cluster.keys.sign_envelope(vec![Operation::new_transfer(
                TransferId::new(0, amount.into()),
                1,
                2,
                amount,
            )]);
            cluster.apply_input(
                verifier,
                Input::Message { from: standby, message: Message::Overdue { view, envelope } },
            );
        }
        cluster.wait_until(3 * SECOND, |cluster| cluster.get_view() > view);
    }
}

#[test]
fn false_reports_of_censorship_only_shorten_terms() {
    let mut cluster = start_warm_cluster(4);
    let (complainers, view, start_us) =
        (record_complainers(&mut cluster), cluster.get_view(), cluster.now_us);
    run_with_false_reports(&mut cluster, 4, 14 * SECOND);
    assert_eq!(*complainers.borrow(), BTreeSet::new());
    // A cycle has three terms of 0.4 s and the reporter's own of 2 s.
    assert!((17..=20).contains(&(cluster.get_view() - view)), "{} views", cluster.get_view() - view);
    assert!(cluster.get_longest_gap_us(start_us) < 60 * MS);
}

#[test]
fn listed_sequencer_gets_its_turns_while_envelopes_are_overdue_under_the_others() {
    let mut cluster = start_warm_cluster(4);
    let sequencer = cluster.get_sequencer(3);
    cluster.get_extra_delay_us = Box::new(move |from, _, _| u64::from(from == sequencer) * 20 * MS);
    assert_eq!(record_terms(&mut cluster, sequencer, 10 * SECOND), []);
    let has_led = Rc::new(RefCell::new(false));
    let recorded = has_led.clone();
    cluster.filter = Box::new(move |from, _, message| {
        *recorded.borrow_mut() |= from == sequencer && matches!(message, Message::Certificate(_));
        true
    });
    run_with_false_reports(&mut cluster, sequencer, 4 * SECOND);
    assert!(*has_led.borrow());
}

/// Each report has another envelope, which is valid and `lead_us` ahead of the time.
#[test]
fn listed_sequencer_gets_its_turn_soon_only_if_the_ids_that_it_reports_cannot_show_their_wait() {
    for (lead_us, expects_turn) in [(0, false), (3_900 * MS, true)] {
        let mut cluster = start_warm_cluster(4);
        let sequencer = cluster.get_sequencer(3);
        cluster.get_extra_delay_us = Box::new(move |from, _, _| u64::from(from == sequencer) * 20 * MS);
        assert_eq!(record_terms(&mut cluster, sequencer, 10 * SECOND), []);
        let mut has_led = false;
        for _ in 0..50 {
            let (amount, time_ms) =
                (cluster.reserve_amount(), (cluster.get_time(0).wall_us + lead_us) / 1000);
            let transfer = Operation::new_transfer(TransferId::new(time_ms, amount.into()), 1, 2, amount);
            let envelope = cluster.keys.sign_envelope(vec![transfer]);
            cluster.get_process(sequencer).executor.overdue =
                Some(attestlog_consensus::OverdueEnvelope { envelope, blames_leader: false });
            cluster.run_for(60 * MS);
            has_led |= cluster.get_status(0).sequencer == sequencer && cluster.get_status(sequencer).leading;
        }
        assert_eq!(has_led, expects_turn, "ids are {lead_us} us ahead");
    }
}

#[test]
fn only_live_sequencer_leads_although_it_is_listed() {
    let mut cluster = start_warm_cluster(4);
    let sequencer = cluster.get_sequencer(1);
    delay_locks(&mut cluster, sequencer, 40 * MS);
    cluster.run_for(10 * SECOND);
    assert_eq!(find_skip_reason(&mut cluster, sequencer), Some(ComplaintReason::Slow));
    let start_us = cluster.now_us;
    cluster
        .genesis
        .get_first_committee()
        .get_sequencers()
        .filter(|node| *node != sequencer)
        .for_each(|node| cluster.kill_node(node));
    cluster.run_for(10 * SECOND);
    assert!(cluster.get_longest_gap_us(start_us) < 250 * MS);
}

#[test]
fn leader_whose_old_envelope_was_already_final_is_not_listed_for_its_longer_term() {
    let mut cluster = start_warm_cluster(4);
    let (leader, standby) = (cluster.get_sequencer(1), cluster.get_sequencer(2));
    for _ in 0..3 {
        cluster.wait_until(20 * SECOND, |it| it.get_status(leader).leading);
        for (origin, time_ms) in [(leader, 0), (standby, cluster.get_time(0).wall_us / 1000)] {
            let transfer = Operation::new_transfer(TransferId::new(time_ms, 5), 1, 2, 5);
            let envelope = cluster.keys.sign_envelope(vec![transfer]);
            cluster.get_process(origin).executor.overdue =
                Some(attestlog_consensus::OverdueEnvelope { envelope, blames_leader: false });
            cluster.run_for(20 * MS);
        }
        cluster.run_for(5 * SECOND);
        assert_eq!(find_skip_reason(&mut cluster, leader), None);
    }
}
