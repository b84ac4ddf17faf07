//! Long terms, and sequencers that find themselves slow.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use attestlog_consensus::{
    ComplaintReason, CoreConfig, Input, Message, OverdueEnvelope, RotationCause, TermEnd,
};
use attestlog_types::testing::TestCluster;
use attestlog_types::{NodeIndex, Operation, TransferId};

use crate::cluster::{Cluster, MS, SECOND};
use crate::reputation::{delay_locks, find_skip_reason};
use crate::restart::wipe_node;

/// Returns a cluster at the start of its first long term.
fn start_long_terms(load_interval_us: u64) -> Cluster {
    start_long_terms_with(4, load_interval_us)
}

fn start_long_terms_with(sequencer_count: usize, load_interval_us: u64) -> Cluster {
    let mut cluster =
        Cluster::start_with(TestCluster::new(&[1; 4], sequencer_count, 1), CoreConfig::default(), 0);
    cluster.load_interval_us = None;
    let first_view = cluster.get_view();
    cluster.wait_until(15 * SECOND, |cluster| cluster.get_view() >= first_view + sequencer_count as u64);
    cluster.load_interval_us = Some(load_interval_us);
    cluster.run_for(300 * MS);
    cluster
}

/// Pauses `nodes` for 20 ms in each 30 ms, and returns the sequencers that led at the end of a pause.
fn stall_nodes(cluster: &mut Cluster, nodes: &[NodeIndex], stall_count: usize) -> BTreeSet<NodeIndex> {
    let stall_once = |_| {
        nodes.iter().for_each(|node| cluster.pause_node(*node));
        cluster.run_for(20 * MS);
        let leader = cluster.get_sequencer(0);
        nodes.iter().for_each(|node| cluster.resume_node(*node));
        cluster.run_for(10 * MS);
        leader
    };
    (0..stall_count).map(stall_once).collect()
}

fn list_yielding_sequencers(cluster: &Cluster) -> Vec<NodeIndex> {
    cluster.committee.get_sequencers().filter(|node| cluster.get_status(*node).is_yielding).collect()
}

#[test]
fn calm_sequencers_take_turns_of_forty_seconds() {
    let mut cluster = start_long_terms(200 * MS);
    for _ in 0..4 {
        let (view, start_us) = (cluster.get_view(), cluster.now_us);
        cluster.wait_until(41 * SECOND, |cluster| cluster.get_view() > view);
        assert!(cluster.now_us - start_us > 39 * SECOND);
        cluster.run_for(300 * MS);
        assert_eq!(cluster.get_view(), view + 1);
    }
}

#[test]
fn stalling_leader_and_successor_yield_within_two_stalls_and_return_within_ten_seconds() {
    let mut cluster = start_long_terms(2 * MS);
    let mut victims = [0, 1].map(|offset| cluster.get_sequencer(offset));
    let calm_sequencer = cluster.get_sequencer(2);
    victims.sort_unstable();
    stall_nodes(&mut cluster, &victims, 2);
    assert_eq!(stall_nodes(&mut cluster, &victims, 30), [calm_sequencer].into());
    assert_eq!(list_yielding_sequencers(&cluster), victims);
    let scores = cluster.get_process(0).core.list_sequencer_scores();
    assert!(scores[&victims[0]].delay_us > MS && scores[&calm_sequencer].delay_us == 0, "{scores:?}");
    assert!(victims.iter().all(|victim| find_skip_reason(&mut cluster, *victim).is_none()));
    cluster.load_interval_us = None;
    cluster.wait_until(10 * SECOND, |cluster| list_yielding_sequencers(cluster).is_empty());
}

#[test]
fn roles_return_within_three_stalls_when_the_other_sequencers_become_the_slow_ones() {
    let mut cluster = start_long_terms(2 * MS);
    let (first, second) = ([4, 5], [6, 7]);
    stall_nodes(&mut cluster, &first, 30);
    stall_nodes(&mut cluster, &second, 3);
    assert!(stall_nodes(&mut cluster, &second, 10).is_subset(&first.into()));
    assert_eq!(list_yielding_sequencers(&cluster), second);
}

#[test]
fn nobody_yields_when_all_sequencers_or_a_third_of_the_verifiers_stall() {
    for victims in [&[4, 5, 6, 7][..], &[0]] {
        let mut cluster = start_long_terms(2 * MS);
        let view = cluster.get_view();
        stall_nodes(&mut cluster, victims, 1);
        cluster.run_for(SECOND);
        stall_nodes(&mut cluster, victims, 1);
        assert_eq!((cluster.get_view(), list_yielding_sequencers(&cluster)), (view, vec![]), "{victims:?}");
    }
}

#[test]
fn yielding_sequencer_leads_when_the_others_are_killed() {
    let mut cluster = start_long_terms(2 * MS);
    let victim = cluster.get_sequencer(0);
    stall_nodes(&mut cluster, &[victim], 10);
    assert_eq!(list_yielding_sequencers(&cluster), [victim]);
    let start_us = cluster.now_us;
    (4..8).filter(|node| *node != victim).for_each(|node| cluster.kill_node(node));
    cluster.run_for(SECOND);
    assert!(cluster.get_status(victim).leading && cluster.get_longest_gap_us(start_us) < 50 * MS);
}

#[test]
fn slow_sequencers_take_turns_when_the_one_with_the_best_score_leads_slowly() {
    let mut cluster = start_long_terms(10 * MS);
    let liar = cluster.get_sequencer(0);
    let others = Vec::from_iter((4..8).filter(|node| *node != liar));
    delay_locks(&mut cluster, liar, 60 * MS);
    assert_eq!(stall_nodes(&mut cluster, &others, 20), [liar].into());
    assert_eq!(list_yielding_sequencers(&cluster), others);
    stall_nodes(&mut cluster, &others, 80);
    assert!(!stall_nodes(&mut cluster, &others, 50).contains(&liar));
}

#[test]
fn leader_that_becomes_slow_in_a_long_term_loses_it_within_three_seconds() {
    let mut cluster = start_long_terms(50 * MS);
    cluster.run_for(5 * SECOND);
    let (leader, view) = (cluster.get_sequencer(0), cluster.get_view());
    delay_locks(&mut cluster, leader, 40 * MS);
    cluster.wait_until(3 * SECOND, |cluster| cluster.get_view() > view);
}

#[test]
fn sequencer_that_is_silent_in_each_of_its_long_terms_loses_its_turns() {
    let mut cluster = start_long_terms(200 * MS);
    let liar = cluster.get_sequencer(1);
    cluster.filter =
        Box::new(move |from, _, message| from != liar || !matches!(message, Message::Proposal { .. }));
    // The first term causes a warning, the second a penalty that ends within the cycle, and the third a longer one.
    cluster.run_for(370 * SECOND);
    assert_eq!(find_skip_reason(&mut cluster, liar), Some(ComplaintReason::Stalled));
}

#[test]
fn paused_leader_under_load_costs_under_two_heartbeat_intervals() {
    let mut cluster = start_long_terms(2 * MS);
    let (leader, start_us) = (cluster.get_sequencer(0), cluster.now_us);
    cluster.pause_node(leader);
    cluster.run_for(SECOND);
    assert!(cluster.get_longest_gap_us(start_us) < 80 * MS, "{} us", cluster.get_longest_gap_us(start_us));
}

#[test]
fn verifiers_that_miss_the_leader_at_different_times_skip_no_view() {
    let mut cluster = start_long_terms(2 * MS);
    let (leader, view) = (cluster.get_sequencer(0), cluster.get_view());
    let complaint_count = Rc::new(Cell::new(0));
    let count = complaint_count.clone();
    cluster.filter = Box::new(move |_, to, message| {
        count.set(count.get() + usize::from(to == leader && matches!(message, Message::Complaint(_))));
        true
    });
    for verifier in 0..4 {
        let end_us = cluster.now_us + 60 * MS;
        while cluster.now_us < end_us {
            let delay_us = end_us - cluster.now_us;
            cluster.get_extra_delay_us = Box::new(move |_, to, _| u64::from(to == verifier) * delay_us);
            cluster.run_for(MS);
        }
        cluster.get_extra_delay_us = Box::new(|_, _, _| 0);
        cluster.run_for(300 * MS);
    }
    assert_eq!((complaint_count.get(), cluster.get_view()), (4, view));
}

#[test]
fn restarted_verifier_ends_one_term() {
    let mut cluster = start_long_terms(50 * MS);
    let (leader, view) = (cluster.get_sequencer(0), cluster.get_view());
    cluster.kill_node(0);
    cluster.start_node(0);
    cluster.wait_until(500 * MS, |cluster| cluster.get_status(0).voting);
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.get_view(), view + 1);
    assert_eq!(cluster.get_status(leader).last_term_end, Some((view, TermEnd::Timeout)));
}

#[test]
fn wiped_verifier_ends_two_terms() {
    let mut cluster = start_long_terms(50 * MS);
    let (leader, view) = (cluster.get_sequencer(0), cluster.get_view());
    wipe_node(&mut cluster, 0);
    cluster.wait_until(5 * SECOND, |cluster| cluster.get_status(0).voting);
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.get_view(), view + 2);
    assert_eq!(cluster.get_status(leader).last_term_end, Some((view, TermEnd::Fence)));
}

/// Delays the locks of every leader, as `verifier` sees them, for `duration_us`.
fn delay_locks_to_verifier(cluster: &mut Cluster, verifier: NodeIndex, duration_us: u64) {
    cluster.get_extra_delay_us = Box::new(move |_, to, message| {
        u64::from(to == verifier && matches!(message, Message::Certificate(_))) * 40 * MS
    });
    cluster.run_for(duration_us);
    cluster.get_extra_delay_us = Box::new(|_, _, _| 0);
}

#[test]
fn verifiers_that_find_the_leader_slow_at_different_times_end_no_term() {
    let mut cluster = start_long_terms(50 * MS);
    let view = cluster.get_view();
    let requesters = Rc::new(RefCell::new(BTreeSet::new()));
    let recorded = requesters.clone();
    cluster.filter = Box::new(move |from, _, message| {
        if matches!(message, Message::RotationRequest { cause: RotationCause::Slow, .. }) {
            recorded.borrow_mut().insert(from);
        }
        true
    });
    for verifier in 0..4 {
        delay_locks_to_verifier(&mut cluster, verifier, 4 * SECOND);
        cluster.run_for(4 * SECOND);
    }
    assert_eq!((requesters.borrow().len(), cluster.get_view()), (4, view));
}

#[test]
fn slow_leader_that_ignores_the_requests_loses_its_term_within_four_seconds() {
    let mut cluster = start_long_terms(50 * MS);
    cluster.run_for(5 * SECOND);
    let (leader, view) = (cluster.get_sequencer(0), cluster.get_view());
    cluster.filter =
        Box::new(move |_, to, message| to != leader || !matches!(message, Message::RotationRequest { .. }));
    delay_locks(&mut cluster, leader, 40 * MS);
    cluster.wait_until(4 * SECOND, |cluster| cluster.get_view() > view);
}

/// Stalls the leader for 8 s. It may yield once, in the first 2 s.
fn require_stalling_leader_keeps_its_view(cluster: &mut Cluster) {
    let leader = cluster.get_sequencer(0);
    stall_nodes(cluster, &[leader], 70);
    let (view, start_us) = (cluster.get_view(), cluster.now_us);
    stall_nodes(cluster, &[leader], 200);
    assert_eq!(cluster.get_view(), view);
    assert!(cluster.get_longest_gap_us(start_us) < 50 * MS, "{} us", cluster.get_longest_gap_us(start_us));
}

#[test]
fn sequencer_that_reaches_no_verifier_is_yielded_to_again_only_after_ten_seconds() {
    let mut cluster = start_long_terms_with(2, 10 * MS);
    let (leader, standby) = (cluster.get_sequencer(0), cluster.get_sequencer(1));
    cluster.filter = Box::new(move |from, to, _| from.max(to) != standby || from.min(to) >= 4);
    (0..4).for_each(|verifier| cluster.apply_input(standby, Input::PeerDisconnected(verifier)));
    require_stalling_leader_keeps_its_view(&mut cluster);

    cluster.filter = Box::new(|_, _, _| true);
    (0..4).for_each(|verifier| cluster.apply_input(standby, Input::PeerConnected(verifier)));
    cluster.load_interval_us = None;
    cluster.run_for(10 * SECOND);
    cluster.load_interval_us = Some(10 * MS);
    stall_nodes(&mut cluster, &[leader], 30);
    assert_eq!(list_yielding_sequencers(&cluster), [leader]);
}

#[test]
fn stalling_leader_does_not_keep_yielding_to_a_sequencer_whose_clock_is_ahead() {
    let mut cluster = start_long_terms_with(2, 10 * MS);
    let standby = cluster.get_sequencer(1);
    cluster.get_node(standby).clock_offset_us = 30 * SECOND;
    require_stalling_leader_keeps_its_view(&mut cluster);
}

/// A skip certificate counts for a whole cycle of views, so the status keeps naming a sequencer that is repaired.
#[test]
#[should_panic(expected = "the repaired sequencer is still reported")]
fn sequencer_that_is_skipped_once_is_reported_for_under_a_minute() {
    let mut cluster = start_long_terms(200 * MS);
    let victim = cluster.get_sequencer(1);
    for _ in 0..12 {
        cluster.pause_node(victim);
        cluster.run_for(200 * MS);
        cluster.resume_node(victim);
        cluster.run_for(120 * MS);
    }
    assert_eq!(find_skip_reason(&mut cluster, victim), Some(ComplaintReason::Lossy));
    cluster.run_for(60 * SECOND);
    assert_eq!(find_skip_reason(&mut cluster, victim), None, "the repaired sequencer is still reported");
}

#[test]
fn paused_leader_costs_under_two_heartbeat_intervals_while_all_standbys_yield() {
    let mut cluster = start_long_terms(2 * MS);
    let standbys = [1, 2, 3].map(|offset| cluster.get_sequencer(offset));
    stall_nodes(&mut cluster, &standbys, 10);
    assert_eq!(list_yielding_sequencers(&cluster).len(), 3);
    let start_us = cluster.now_us;
    cluster.pause_node(cluster.get_sequencer(0));
    cluster.run_for(SECOND);
    let gap_us = cluster.get_longest_gap_us(start_us);
    assert!(gap_us < 80 * MS, "the failover is late: {gap_us} us");
}

/// An envelope that became final during the pause looks overdue until then.
#[test]
fn resumed_successor_does_not_lead_before_it_has_caught_up() {
    let mut cluster = start_long_terms(2 * MS);
    let successor = cluster.get_sequencer(1);
    cluster.execution_us_per_entry = 200;
    cluster.pause_node(successor);
    cluster.run_for(4 * SECOND);
    let transfer = Operation::new_transfer(TransferId::new(0, 5), 1, 2, 5);
    let envelope = cluster.keys.sign_envelope(vec![transfer]);
    cluster.get_process(successor).executor.overdue =
        Some(OverdueEnvelope { envelope, blames_leader: false });
    let start_us = cluster.now_us;
    cluster.resume_node(successor);
    cluster.run_for(2 * SECOND);
    let gap_us = cluster.get_longest_gap_us(start_us);
    assert!(gap_us < 100 * MS, "the log waits for the resumed sequencer: {gap_us} us");
}
