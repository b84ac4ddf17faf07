//! Nodes that fall behind.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use attestlog_consensus::{
    Announcement, Certificates, CoreConfig, Input, Message, StateSyncReason, StateSyncThreshold, TrafficClass,
};
use attestlog_types::epoch::EpochChain;
use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::testing::{TestCluster, build_unexecuted_block};
use attestlog_types::{BlockBody, FinalityProof, Membership, Phase};

use crate::cluster::{Cluster, MS, SECOND, create_rotating_config};

/// Returns a cluster in which verifier 0 is down and `block_count` blocks behind.
fn start_with_lagging_verifier(config: CoreConfig, block_count: u64) -> Cluster {
    let mut cluster = Cluster::start_with(TestCluster::new(&[1; 4], 2, 1), config, 0);
    cluster.kill_node(0);
    cluster.load_interval_us = Some(4 * MS);
    let height = cluster.get_height() + block_count;
    cluster.wait_until(60 * SECOND, |cluster| cluster.get_height() >= height);
    cluster
}

#[test]
fn replay_uses_many_peers_and_tolerates_sparse_certificates_and_a_silent_peer() {
    let mut cluster = start_with_lagging_verifier(create_rotating_config(), 1_000);
    for peer in 1..6 {
        let log = &mut cluster.get_process(peer).log.0;
        log.range_mut(..900).filter(|(height, _)| *height % 300 != 0).for_each(|(_, entry)| entry.1 = None);
    }
    let serving_peers = Rc::new(RefCell::new(BTreeSet::new()));
    let recorded_peers = serving_peers.clone();
    cluster.filter = Box::new(move |from, _, message| match message {
        Message::FinalBlocks { .. } => {
            recorded_peers.borrow_mut().insert(from);
            from != 2
        }
        _ => true,
    });
    cluster.start_node(0);
    cluster.wait_until_healthy(2 * SECOND);
    assert!(serving_peers.borrow().len() >= 4);
    assert_eq!(cluster.nodes[0].state_syncs, []);
    assert_eq!(cluster.get_process(0).log.0.len() as u64, cluster.get_status(0).final_height);
}

#[test]
fn state_sync_replaces_an_expensive_replay() {
    let threshold = StateSyncThreshold { cost_per_block: 1, fixed_cost: 201 };
    let config = CoreConfig { state_sync_threshold: Some(threshold), ..create_rotating_config() };
    let mut cluster = start_with_lagging_verifier(config, 400);
    cluster.execution_us_per_entry = MS;
    cluster.start_node(0);
    cluster.wait_until(100 * MS, |cluster| !cluster.nodes[0].state_syncs.is_empty());
    let certified_height = cluster.get_status(0).certified_height;
    cluster.run_for(100 * MS);
    assert!(!cluster.get_status(0).ready && cluster.get_status(0).certified_height > certified_height);
    cluster.wait_until_healthy(SECOND);
    assert_eq!(cluster.nodes[0].state_syncs, [StateSyncReason::Behind]);
}

#[test]
fn state_sync_starts_before_the_replay_when_the_log_is_stalled() {
    // The backlog exceeds the replay window of 4,096 blocks, and only its entries exceed the threshold.
    let threshold = StateSyncThreshold { cost_per_block: 0, fixed_cost: 4_500 };
    let config = CoreConfig { state_sync_threshold: Some(threshold), ..create_rotating_config() };
    let mut cluster = start_with_lagging_verifier(config, 5_000);
    assert!(cluster.final_headers.last().unwrap().get_end_position() > 4_600);
    cluster.kill_node(1);
    cluster.run_for(SECOND);
    cluster.filter = Box::new(|_, to, message| to != 0 || !matches!(message, Message::Proposal { .. }));
    let start_height = cluster.get_height();
    cluster.start_node(0);
    cluster.wait_until(SECOND, |cluster| !cluster.nodes[0].state_syncs.is_empty());
    assert_eq!(cluster.get_height(), start_height);
    assert!(cluster.get_status(0).final_height < 100);
    cluster.filter = Box::new(|_, _, _| true);
    cluster.wait_until(5 * SECOND, |cluster| cluster.get_height() > start_height);
    assert_eq!(cluster.nodes[0].state_syncs, [StateSyncReason::Behind]);
}

#[test]
fn backlog_of_a_state_sync_does_not_start_another() {
    let threshold = StateSyncThreshold { cost_per_block: 1, fixed_cost: 20 };
    let config = CoreConfig { state_sync_threshold: Some(threshold), ..create_rotating_config() };
    let mut cluster = start_with_lagging_verifier(config, 100);
    cluster.start_node(0);
    cluster.wait_until_healthy(2 * SECOND);
    assert_eq!(cluster.nodes[0].state_syncs, [StateSyncReason::Behind]);
}

#[test]
fn state_sync_starts_only_when_every_peer_has_pruned() {
    for (pruning_peers, expected_syncs) in [(1..5, &[][..]), (1..6, &[StateSyncReason::Behind])] {
        let mut cluster = start_with_lagging_verifier(create_rotating_config(), 100);
        pruning_peers.for_each(|peer| cluster.get_process(peer).log.0.retain(|height, _| *height > 50));
        cluster.start_node(0);
        cluster.wait_until_healthy(SECOND);
        assert_eq!(cluster.nodes[0].state_syncs, expected_syncs);
    }
}

#[test]
fn uncertified_blocks_and_false_heights_are_ignored() {
    let mut cluster = start_with_lagging_verifier(create_rotating_config(), 100);
    cluster.start_node(0);
    let parent = cluster.final_headers[cluster.get_status(0).final_height as usize];
    let block = Arc::new(build_unexecuted_block(&parent, parent.timestamp_us + 1, &[]));
    let minority_certificate =
        cluster.keys.sign_certificate(cluster.keys.certify_header(block.get_header()).vote, [1]);
    let other_certificate = cluster.keys.certify_header(&cluster.final_headers[parent.height as usize + 1]);
    for certificate in [None, Some(minority_certificate), Some(other_certificate)] {
        let proof =
            Box::new(FinalityProof { header: *block.get_header(), descendants: Vec::new(), certificate });
        let message = Message::FinalBlocks { blocks: vec![block.clone()], proof };
        cluster.apply_input(0, Input::Message { from: 1, message });
    }
    let message =
        Message::Heartbeat { view: u64::MAX, certified_height: u64::MAX, score: Default::default() };
    cluster.apply_input(0, Input::Message { from: 4, message });
    cluster.wait_until_healthy(SECOND);
    assert_eq!(cluster.nodes[0].state_syncs, []);
}

#[test]
fn verifier_follows_the_log_when_sequencers_withhold_every_block() {
    let mut cluster = Cluster::start_default(4);
    cluster.filter = Box::new(|from, to, message| {
        to != 0
            || from < 4
            || !matches!(message, Message::Proposal { .. } | Message::Block(_) | Message::FinalBlocks { .. })
    });
    cluster.run_for(3 * SECOND);
    assert!(cluster.get_status(0).final_height + 20 > cluster.get_height());
}

#[test]
fn retired_keys_cannot_finalize_a_block_below_a_known_boundary() {
    for has_separate_certificate in [false, true] {
        let mut cluster = start_with_lagging_verifier(create_rotating_config(), 100);
        (1..6).for_each(|peer| cluster.kill_node(peer));
        cluster.load_interval_us = None;
        cluster.start_node(0);
        cluster.run_for(100 * MS);
        let (keys, mut epochs) = (TestKeys::new(&cluster.keys), EpochChain::new(cluster.genesis.clone()));
        let next_config = cluster.committee.get_config().create_successor();
        let proof = keys.prove_boundary(&epochs, cluster.final_headers.last().unwrap(), next_config);
        epochs.append_proof(proof).unwrap();
        let (own, key) = (cluster.committee.get_node(0).clone(), cluster.keys.node_keys[0].clone());
        let membership = Arc::new(Membership::new(epochs, None, false, own, key));
        cluster.apply_input(0, Input::MembershipChanged(membership));

        let final_height = cluster.get_status(0).final_height;
        let parent = cluster.final_headers[final_height as usize];
        let body = BlockBody::from_envelopes(&[]).unwrap();
        let executor = &mut cluster.get_process(0).executor;
        let forged = Arc::new(executor.compute_block(&parent, parent.timestamp_us + 1, body, true).0);
        let proof = Box::new(keys.prove_header(&cluster.committee, *forged.get_header()));
        if has_separate_certificate {
            let certificates = Certificates { finality: proof.certificate.clone(), ..Default::default() };
            let message = Message::Certificates(Box::new(certificates));
            cluster.apply_input(0, Input::Message { from: 1, message });
        }
        let message = Message::FinalBlocks { blocks: vec![forged], proof };
        cluster.apply_input(0, Input::Message { from: 1, message });
        cluster.run_for(SECOND);
        assert_eq!(cluster.get_status(0).final_height, final_height);
    }
}

/// Relays can deliver the proposals and the locks to a verifier that is cut off from the sequencers.
#[cfg(feature = "fault-injection")]
#[test]
fn verifier_without_finality_certificates_retains_a_bounded_number_of_blocks() {
    let mut cluster = Cluster::start_with(TestCluster::new(&[1; 4], 2, 1), create_rotating_config(), 0);
    cluster.filter = Box::new(|from, to, message| match message {
        Message::Proposal { .. } => true,
        Message::Certificate(lock) if lock.vote.phase == Phase::Attest => true,
        _ => from != 0 && to != 0,
    });
    let height = cluster.get_height() + 500;
    let mut max_block_count = 0;
    while cluster.get_height() < height {
        let next_height = cluster.get_height() + 1;
        cluster.wait_until(SECOND, |cluster| cluster.get_height() >= next_height);
        max_block_count = max_block_count.max(cluster.get_process(0).core.count_uncertified_blocks());
    }
    // 64 above the certified height, 32 proposals of each sequencer, and 16 between two garbage collections.
    assert!((64..=144).contains(&max_block_count), "verifier 0 retained {max_block_count} blocks");

    cluster.filter = Box::new(|_, _, _| true);
    cluster.wait_until(SECOND, |cluster| cluster.get_status(0).final_height > height);
    cluster.wait_until_healthy(5 * SECOND);
}

/// Only verifiers 2 and 3 keep a finality certificate within 64 heights of the lock, and the quorum needs verifier 0.
#[test]
fn sequencer_and_verifier_with_locks_far_above_their_finality_certificates_resume_the_log() {
    for restarted_nodes in [&[][..], &[2, 3], &[0, 5], &[0, 2, 3, 5]] {
        for height_count in [40, 64, 65, 90, 200] {
            let mut cluster =
                Cluster::start_with(TestCluster::new(&[1; 4], 2, 0), create_rotating_config(), 0);
            cluster.load_interval_us = Some(4 * MS);
            cluster.filter = Box::new(|from, to, message| match message {
                Message::Proposal { .. } => from != 5,
                Message::Certificate(lock) if lock.vote.phase == Phase::Attest => true,
                _ => ![from, to].iter().any(|node| [0, 5].contains(node)),
            });
            cluster.run_for(10 * MS);
            let (_, _, certified_height) = cluster.get_process(0).core.get_progress();
            while cluster.get_process(0).core.get_progress().1.height < certified_height + height_count {
                let next_height = cluster.get_height() + 1;
                cluster.wait_until(5 * SECOND, |cluster| cluster.get_height() >= next_height);
            }
            assert_eq!(cluster.get_status(0).certified_height, certified_height);
            assert!(cluster.get_status(5).certified_height <= certified_height + 8);

            [1, 4].into_iter().for_each(|node| cluster.kill_node(node));
            restarted_nodes.iter().for_each(|node| cluster.kill_node(*node));
            restarted_nodes.iter().for_each(|node| cluster.start_node(*node));
            cluster.filter = Box::new(|_, _, _| true);
            let height = cluster.get_height() + 25;
            cluster.wait_until(2 * SECOND, |cluster| cluster.get_height() >= height);
            cluster.wait_until_healthy(SECOND);
        }
    }
}

#[test]
fn refusals_of_a_hedged_request_cause_a_bounded_number_of_requests() {
    let mut cluster = Cluster::start_default(4);
    cluster.load_interval_us = Some(4 * MS);
    cluster.run_for(5 * SECOND);
    cluster.filter = Box::new(|_, to, _| to != 0);
    cluster.run_for(50 * MS);
    let request_count = Rc::new(RefCell::new(0));
    let recorded_count = request_count.clone();
    cluster.filter = Box::new(move |from, to, message| {
        let is_request = from == 0 && matches!(message, Message::FinalBlocksRequest { .. });
        *recorded_count.borrow_mut() += usize::from(is_request);
        to != 0 || !matches!(message, Message::Block(_) | Message::FinalBlocks { .. })
    });
    cluster.run_for(100 * MS);
    // The quorum now needs verifier 0, so it hedges its requests to the leader.
    cluster.kill_node(1);
    for _ in 0..200 {
        cluster.run_for(10 * MS);
        let status = cluster.get_status(0);
        for _ in 0..50 {
            let message =
                Message::BlocksUnavailable { from_height: status.final_height + 1, final_height: 0 };
            cluster.apply_input(0, Input::Message { from: status.sequencer, message });
        }
    }
    assert!((10..500).contains(&*request_count.borrow()), "{request_count:?}");
}

/// Known issue: the replies are lost with the senders' lanes, and no connection of the needed verifier closes.
#[test]
#[should_panic(expected = "the lost replies hold the replay")]
fn needed_verifier_replays_soon_after_a_cut_between_the_verifiers_has_lost_announced_replies() {
    let mut cluster = start_with_lagging_verifier(create_rotating_config(), 100);
    cluster.kill_node(3);
    cluster.run_for(100 * MS);
    cluster.filter =
        Box::new(|_, to, message| to != 0 || message.get_traffic_class() == TrafficClass::Control);
    cluster.start_node(0);
    cluster.run_for(100 * MS);
    let height = cluster.get_height();
    let announcement = Announcement { first_height: 1, last_height: height, byte_count: 1 << 20 };
    for from in 1..3 {
        cluster.apply_input(0, Input::Message { from, message: Message::Announcement(announcement) });
    }
    cluster.filter = Box::new(|_, _, _| true);
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_height() > height, "the lost replies hold the replay");
}

#[test]
fn busy_verifiers_refuse_most_ranges_and_the_replay_still_ends() {
    for (execution_us_per_entry, is_busy) in [(0, false), (25 * MS, true)] {
        let mut cluster = start_with_lagging_verifier(create_rotating_config(), 300);
        (cluster.execution_us_per_entry, cluster.load_interval_us) = (execution_us_per_entry, Some(50 * MS));
        cluster.run_for(SECOND);
        let refusal_count = Rc::new(RefCell::new(0));
        let recorded_count = refusal_count.clone();
        cluster.filter = Box::new(move |_, _, message| {
            let is_refusal = matches!(message, Message::BlocksUnavailable { final_height: 0, .. });
            *recorded_count.borrow_mut() += u32::from(is_refusal);
            true
        });
        cluster.start_node(0);
        cluster.wait_until(60 * SECOND, |cluster| cluster.get_status(0).voting);
        assert_eq!(*refusal_count.borrow() > 0, is_busy, "{} refusals", refusal_count.borrow());
        assert_eq!(cluster.nodes[0].state_syncs, []);
    }
}
