//! A sequencer dies while a block is partly signed.

use std::cell::Cell;
use std::rc::Rc;

use attestlog_consensus::Message;
use attestlog_types::{Hash, NodeIndex, Phase};

use crate::block_time::advance_clocks;
use crate::cluster::{Cluster, MS, SECOND};

const VERIFIER_COUNT: NodeIndex = 7;

#[derive(Clone, Copy, Debug, PartialEq)]
enum LastMessage {
    Proposal,
    Certificate(Phase),
}

/// Kills the sequencer once `last_message` of its next block has reached `recipient_count` verifiers and no
/// other node. Returns the block's height and hash.
fn kill_during_block(
    cluster: &mut Cluster,
    last_message: LastMessage,
    recipient_count: NodeIndex,
) -> (usize, Hash) {
    cluster.run_for(310 * MS);
    let (sequencer, height) = (cluster.get_sequencer(0), cluster.get_height() + 1);
    let (block_hash, is_last_sent) = (Rc::new(Cell::new(Hash::ZERO)), Rc::new(Cell::new(false)));
    let (recorded_hash, recorded_send) = (block_hash.clone(), is_last_sent.clone());
    cluster.filter = Box::new(move |from, to, message| {
        let kind = match message {
            _ if from != sequencer => return true,
            Message::Proposal { proposal, .. } if proposal.height == height => {
                recorded_hash.set(proposal.block_hash);
                LastMessage::Proposal
            }
            Message::Certificate(certificate) => LastMessage::Certificate(certificate.vote.phase),
            _ => return true,
        };
        recorded_send.set(recorded_send.get() || kind == last_message);
        kind != last_message || to < recipient_count
    });
    cluster.wait_until(SECOND, |_| is_last_sent.get());
    cluster.pause_node(sequencer);
    cluster.run_for(5 * MS);
    cluster.kill_node(sequencer);
    (height as usize, block_hash.get())
}

#[test]
fn signed_block_keeps_its_height_for_every_signer_count() {
    let last_messages = [
        LastMessage::Proposal,
        LastMessage::Certificate(Phase::Attest),
        LastMessage::Certificate(Phase::Commit),
    ];
    for last_message in last_messages {
        for recipient_count in 0..=VERIFIER_COUNT {
            let mut cluster = Cluster::start_default(VERIFIER_COUNT.into());
            let (height, block_hash) = kill_during_block(&mut cluster, last_message, recipient_count);
            cluster.run_for(50 * MS);
            cluster.wait_until_healthy(100 * MS);
            let is_signed = last_message != LastMessage::Proposal || recipient_count > 0;
            let is_kept = cluster.final_headers[height].compute_hash() == block_hash;
            assert_eq!(is_kept, is_signed, "{last_message:?} reached {recipient_count} verifiers");
        }
    }
}

#[test]
fn block_that_one_isolated_verifier_finalized_survives() {
    let mut cluster = Cluster::start_default(VERIFIER_COUNT.into());
    let (height, block_hash) = kill_during_block(&mut cluster, LastMessage::Certificate(Phase::Commit), 1);
    assert_eq!(cluster.get_status(0).final_height, height as u64);
    cluster.kill_node(0);
    cluster.wait_until_healthy(SECOND);
    assert_eq!(cluster.get_process(1).log.0[&(height as u64)].0.get_hash(), block_hash);
}

#[test]
fn withheld_block_is_passed_over() {
    let mut cluster = Cluster::start_default(VERIFIER_COUNT.into());
    let (height, block_hash) = kill_during_block(&mut cluster, LastMessage::Proposal, 1);
    let view = cluster.get_view();
    cluster.filter = Box::new(|_, _, message| !matches!(message, Message::Block(_)));
    cluster.wait_until_healthy(300 * MS);
    assert_ne!(cluster.final_headers[height].compute_hash(), block_hash);
    assert_eq!(cluster.get_view(), view + 1);
}

#[test]
fn old_block_is_passed_over_unless_it_is_the_base() {
    for (last_message, is_kept) in
        [(LastMessage::Proposal, false), (LastMessage::Certificate(Phase::Attest), true)]
    {
        let mut cluster = Cluster::start_default(VERIFIER_COUNT.into());
        let (height, block_hash) = kill_during_block(&mut cluster, last_message, 3);
        let (view, nodes) = (cluster.get_view(), cluster.committee.get_nodes());
        advance_clocks(&mut cluster, nodes, 30 * SECOND);
        cluster.wait_until_healthy(300 * MS);
        assert_eq!(cluster.final_headers[height].compute_hash() == block_hash, is_kept);
        assert_eq!(cluster.get_view(), view + 1);
    }
}

#[test]
fn postdated_blocks_cost_only_their_own_view() {
    let mut cluster = Cluster::start_default(4);
    let (sequencer, start_us) = (cluster.get_sequencer(1), cluster.now_us);
    cluster.get_node(sequencer).clock_offset_us = 3600 * SECOND;
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_longest_gap_us(start_us) < 800 * MS);
    assert!(cluster.final_headers.last().unwrap().timestamp_us <= cluster.get_time(0).wall_us);
}

#[test]
fn lagging_successor_declines_its_term() {
    let mut cluster = Cluster::start_default(4);
    let successor = cluster.get_sequencer(1);
    cluster.filter = Box::new(move |_, to, message| {
        to != successor
            || !matches!(message, Message::Proposal { .. } | Message::Block(_) | Message::FinalBlocks { .. })
    });
    let (start_us, view) = (cluster.now_us, cluster.get_view());
    cluster.run_for(3 * SECOND);
    assert!(cluster.get_view() >= view + 2);
    assert!(cluster.get_longest_gap_us(start_us) < 300 * MS);
}

#[cfg(feature = "fault-injection")]
#[test]
fn crash_point_stops_exactly_one_sequencer() {
    use attestlog_consensus::CoreConfig;
    use attestlog_consensus::faults::{CrashPoint, CrashStage};
    use attestlog_types::testing::TestCluster;

    for stage in [CrashStage::Proposal, CrashStage::LockCertificate, CrashStage::FinalityCertificate] {
        for recipient_count in [0, 1, 4] {
            let mut config = CoreConfig::default();
            config.faults.crash_point = Some(CrashPoint { height: 20, stage, recipient_count });
            let mut cluster = Cluster::start_with(TestCluster::new(&[1; 4], 4, 1), config, 0);
            cluster.wait_until(SECOND, |cluster| cluster.get_height() > 30);
            assert_eq!(cluster.list_running_nodes().len(), 7, "{stage:?} to {recipient_count} verifiers");
        }
    }
}
