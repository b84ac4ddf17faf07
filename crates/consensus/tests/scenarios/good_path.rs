//! No faults.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use attestlog_consensus::{CoreConfig, Input, Message};
use attestlog_types::testing::{TestCluster, derive_test_key};
use attestlog_types::{GenesisNode, Header, Phase, Role, Vote};

use crate::cluster::{Cluster, MS, SECOND, create_rotating_config};

#[test]
fn rotation_loses_no_transfer_and_adds_little_latency() {
    let mut cluster = Cluster::start_default(7);
    cluster.run_for(300 * MS);
    cluster.load_interval_us = Some(MS);
    let (first_amount, first_view) = (cluster.get_next_amount(), cluster.get_view());
    cluster.run_for(9 * SECOND);
    let end_amount = cluster.get_next_amount();
    cluster.run_for(50 * MS);

    assert_eq!(cluster.get_view(), first_view + 4);
    let mut latencies_us: Vec<_> =
        (first_amount..end_amount).map(|amount| cluster.latencies_us[&amount]).collect();
    latencies_us.sort_unstable();
    let get_percentile = |per_mille: usize| latencies_us[(latencies_us.len() - 1) * per_mille / 1000];
    assert!(get_percentile(990) < 8 * MS && get_percentile(1000) < 12 * MS);
    assert!(cluster.nodes.iter().all(|node| node.reports.is_empty()));
}

#[test]
fn good_path_needs_no_recovery_message_and_two_syncs_for_each_block() {
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(500 * MS);
    let unexpected_messages = Rc::new(RefCell::new(Vec::new()));
    let recorded_messages = unexpected_messages.clone();
    cluster.filter = Box::new(move |_, _, message| {
        match message {
            Message::Proposal { block: Some(_), .. } | Message::Vote { .. } | Message::Certificate(_) => {}
            Message::TermEnding { .. }
            | Message::EndTerm { .. }
            | Message::Timeout(_)
            | Message::Handover(_) => {}
            Message::Heartbeat { .. } | Message::Ping { .. } | Message::Pong { .. } => {}
            Message::Probe { .. }
            | Message::ProbeReply { .. }
            | Message::RotationRequest { .. }
            | Message::Idle { .. } => {}
            _ => recorded_messages.borrow_mut().push(message.clone()),
        }
        true
    });
    let (height, view, sync_count) =
        (cluster.get_height(), cluster.get_view(), cluster.nodes[0].sync_count as u64);
    cluster.run_for(5 * SECOND);

    assert_eq!(*unexpected_messages.borrow(), []);
    let expected_sync_count = 2 * (cluster.get_height() - height + 1) + (cluster.get_view() - view);
    assert!(cluster.nodes[0].sync_count as u64 - sync_count <= expected_sync_count);
    assert!(cluster.nodes[4..].iter().all(|sequencer| sequencer.sync_count == 0));
    let sequencer = cluster.get_sequencer(0);
    let vote_heights = cluster.get_process(sequencer).core.get_last_vote_heights()[..4].to_vec();
    assert!(vote_heights.iter().all(|vote_height| vote_height + 1 >= cluster.get_height()));
}

#[test]
fn idle_cluster_cuts_a_block_every_200_ms() {
    let mut cluster = Cluster::start_default(4);
    cluster.load_interval_us = None;
    cluster.run_for(SECOND);
    let (start_us, height) = (cluster.now_us, cluster.get_height());
    cluster.run_for(10 * SECOND);
    assert!((49..=51).contains(&(cluster.get_height() - height)));
    assert!(cluster.get_longest_gap_us(start_us) < 210 * MS);
}

#[test]
fn fixed_cadence_holds_across_handovers() {
    let keys = TestCluster::with_changes(&[1; 4], 4, 1, |genesis| genesis.block_interval_ms = Some(200));
    let mut cluster = Cluster::start_with(keys, create_rotating_config(), 0);
    let (height, view) = (cluster.get_height() as usize, cluster.get_view());
    cluster.run_for(10 * SECOND);
    assert!(cluster.get_view() >= view + 4);
    for pair in cluster.final_headers[height + 1..].windows(2) {
        let spacing_us = pair[1].timestamp_us - pair[0].timestamp_us;
        assert!(spacing_us.abs_diff(200 * MS) < 5 * MS, "height {}: spacing {spacing_us} us", pair[1].height);
    }
}

#[test]
fn small_and_uneven_clusters_with_an_observer_make_progress() {
    for (stakes, sequencer_count) in [(&[1][..], 1), (&[1, 1], 2), (&[9, 1, 1, 1], 1), (&[5, 3, 1, 1, 1], 3)]
    {
        let keys = TestCluster::with_changes(stakes, sequencer_count, 1, |genesis| {
            let public_key = derive_test_key("observer-0").get_public_key();
            genesis.nodes.push(GenesisNode {
                name: "observer-0".into(),
                role: Role::Observer,
                stake: 0,
                public_key,
            });
        });
        let mut cluster = Cluster::start_with(keys, create_rotating_config(), 0);
        let start_us = cluster.now_us;
        cluster.run_for(5 * SECOND);
        cluster.wait_until_healthy(100 * MS);
        assert!(cluster.get_longest_gap_us(start_us) < 30 * MS, "stakes {stakes:?}");
    }
}

#[test]
fn clean_shutdown_hands_over_at_once() {
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(SECOND);
    let (sequencer, start_us) = (cluster.get_sequencer(0), cluster.now_us);
    cluster.apply_input(sequencer, Input::EndTerm);
    cluster.wait_until(10 * MS, |cluster| !cluster.get_status(sequencer).leading);
    cluster.run_for(9 * SECOND);
    assert!(!cluster.get_status(sequencer).leading);
    assert!(cluster.get_longest_gap_us(start_us) < 30 * MS);
}

#[test]
fn end_of_term_carries_the_last_lock_and_its_sequencer_still_finalizes_it() {
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(300 * MS);
    // On this network some block always lacks its lock.
    (cluster.max_delay_us, cluster.load_interval_us) = (10 * MS, Some(MS));
    let sequencer = cluster.get_sequencer(0);
    let (last_lock, last_finality) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(None)));
    let (recorded_lock, recorded_finality) = (last_lock.clone(), last_finality.clone());
    cluster.filter = Box::new(move |from, _, message| {
        match message {
            Message::EndTerm { lock: Some(lock), .. } if from == sequencer => {
                recorded_lock.set(Some(lock.vote))
            }
            Message::Certificate(certificate) if from == sequencer => {
                recorded_finality.set(Some(certificate.vote))
            }
            _ => {}
        }
        true
    });
    cluster.wait_until(2 * SECOND, |_| last_lock.get().is_some());
    let expected_finality = Some(Vote { phase: Phase::Commit, ..last_lock.get().unwrap() });
    assert_ne!(last_finality.get(), expected_finality);
    cluster.wait_until(100 * MS, |_| last_finality.get() == expected_finality);
}

#[test]
fn overload_slows_the_log_instead_of_failing_views() {
    // A full block takes 100, 300 or 600 ms to execute, and the offered load is at least the capacity.
    for entry_ms in [1, 3, 6] {
        let config = CoreConfig { max_block_operations: 100, ..create_rotating_config() };
        let mut cluster = Cluster::start_with(TestCluster::new(&[1; 4], 4, 1), config, 0);
        cluster.run_for(300 * MS);
        (cluster.execution_us_per_entry, cluster.load_interval_us) = (entry_ms * MS, Some(MS));
        let (view, final_count) = (cluster.get_view(), cluster.latencies_us.len());
        cluster.run_for(20 * SECOND);
        let utilization_percent = (cluster.latencies_us.len() - final_count) as u64 * entry_ms / 200;
        assert!(utilization_percent >= 70, "{entry_ms} ms an entry: {utilization_percent}%");
        assert!(cluster.get_view() <= view + 14);
    }
}

#[test]
fn rotation_sends_each_verifier_one_handover_and_gets_no_lock_back() {
    let mut cluster = Cluster::start_default(4);
    cluster.run_for(500 * MS);
    cluster.load_interval_us = Some(MS);
    let (handover_count, lock_count) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
    let (recorded_handovers, recorded_locks) = (handover_count.clone(), lock_count.clone());
    cluster.filter = Box::new(move |_, to, message| {
        match message {
            Message::Handover(_) if to == 0 => recorded_handovers.update(|count| count + 1),
            Message::Timeout(timeout) if timeout.lock.is_some() => recorded_locks.update(|count| count + 1),
            _ => {}
        }
        true
    });
    let view = cluster.get_view();
    cluster.run_for(9 * SECOND);
    assert_eq!((cluster.get_view() - view, handover_count.get(), lock_count.get()), (4, 4, 0));
}

#[test]
fn heartbeat_that_overtakes_a_certificate_causes_a_request_only_after_a_delay() {
    let mut cluster = Cluster::start_default(4);
    cluster.load_interval_us = None;
    cluster.run_for(500 * MS);
    let height = cluster.get_height();
    cluster.wait_until(SECOND, |cluster| cluster.get_height() > height);
    cluster.run_for(80 * MS);
    let request_count = Rc::new(Cell::new(0));
    let recorded_count = request_count.clone();
    cluster.filter = Box::new(move |_, _, message| {
        recorded_count.update(|count| count + u32::from(*message == Message::CertificatesRequest));
        true
    });
    let heartbeat = Message::Heartbeat {
        view: cluster.get_view(),
        certified_height: height + 2,
        score: Default::default(),
    };
    cluster.apply_input(0, Input::Message { from: cluster.get_sequencer(1), message: heartbeat });
    cluster.run_for(40 * MS);
    assert_eq!(request_count.get(), 0);
    cluster.run_for(20 * MS);
    assert_eq!(request_count.get(), 1);
}

/// Returns a cluster whose blocks are full with 32 transfers, and take 16 ms to build.
fn start_small_block_cluster() -> Cluster {
    let config = CoreConfig { max_block_operations: 32, backlog_operations: 16, ..CoreConfig::default() };
    let mut cluster = Cluster::start_with(TestCluster::new(&[1; 4], 4, 0), config, 0);
    (cluster.load_interval_us, cluster.execution_us_per_entry) = (Some(10 * MS), 500);
    // Terms are long after the first cycle of views.
    cluster.run_for(15 * SECOND);
    cluster
}

#[test]
fn backlog_is_cut_before_the_running_build_ends_and_keeps_the_term() {
    let mut cluster = start_small_block_cluster();
    let (height, view) = (cluster.get_height(), cluster.get_view());
    (0..320).for_each(|_| cluster.submit_transfer());
    let end_amount = cluster.get_next_amount();
    cluster.run_for(3 * SECOND);

    assert!((0..end_amount).all(|amount| cluster.latencies_us.contains_key(&amount)));
    let overlaps =
        |pair: &[Header]| pair[0].entry_count == 32 && pair[1].timestamp_us < pair[0].timestamp_us + 16 * MS;
    assert!(cluster.final_headers[height as usize..].windows(2).any(overlaps));
    assert_eq!(cluster.get_view(), view);
}

#[test]
fn lasting_overload_rotates_the_leader() {
    let mut cluster = start_small_block_cluster();
    let view = cluster.get_view();
    (cluster.load_interval_us, cluster.execution_us_per_entry) = (Some(MS), 1100);
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_view() >= view + 2);
}
