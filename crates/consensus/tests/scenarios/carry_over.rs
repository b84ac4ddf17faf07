//! A sequencer dies while a block is partly signed.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use attestlog_consensus::{Input, MAX_REPORTED_TIPS, Message, TipReport};
use attestlog_types::{BlockBody, Hash, NodeIndex, Phase};

use crate::block_time::advance_clocks;
use crate::cluster::{Cluster, MS, SECOND};
use crate::executor::ExecutionFault;
use crate::lying_sequencers::sign_proposal;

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

/// Requires that the next view finalizes `block` at its height.
#[track_caller]
fn require_carry_over(cluster: &mut Cluster, (height, block_hash): (usize, Hash), timeout_us: u64) {
    cluster.wait_until(timeout_us, |cluster| cluster.get_height() > height as u64);
    assert_eq!(cluster.final_headers[height].compute_hash(), block_hash, "the signed block was replaced");
}

#[test]
fn old_block_keeps_its_height_and_causes_no_complaint() {
    let mut cluster = Cluster::start_default(VERIFIER_COUNT.into());
    let block = kill_during_block(&mut cluster, LastMessage::Proposal, 1);
    let (view, nodes) = (cluster.get_view(), cluster.committee.get_nodes());
    advance_clocks(&mut cluster, nodes, 30 * SECOND);
    require_carry_over(&mut cluster, block, 300 * MS);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_view(), view + 1);
}

#[test]
fn successor_whose_time_is_behind_keeps_the_block() {
    let mut cluster = Cluster::start_default(VERIFIER_COUNT.into());
    let successor = cluster.get_sequencer(1);
    let other_nodes = cluster.committee.get_nodes().filter(|node| *node != successor);
    advance_clocks(&mut cluster, other_nodes, 2 * SECOND);
    let block = kill_during_block(&mut cluster, LastMessage::Proposal, 1);
    require_carry_over(&mut cluster, block, 300 * MS);
}

#[test]
fn successor_whose_execution_differs_keeps_a_block_that_a_blocking_set_signed() {
    let mut cluster = Cluster::start_default(VERIFIER_COUNT.into());
    let successor = cluster.get_sequencer(1);
    let block = kill_during_block(&mut cluster, LastMessage::Proposal, 3);
    let amount = cluster.get_next_amount() - 1;
    cluster.get_process(successor).executor.fault =
        Some(ExecutionFault { amount, salt: 1, affects_plain_path: true });
    require_carry_over(&mut cluster, block, 3 * SECOND);
    assert!(!cluster.get_node(successor).state_syncs.is_empty());
}

#[test]
fn block_keeps_its_height_after_many_views_without_a_lock() {
    for recipient_count in [1, VERIFIER_COUNT] {
        let mut cluster = Cluster::start_default(VERIFIER_COUNT.into());
        let block = kill_during_block(&mut cluster, LastMessage::Proposal, recipient_count);
        let view = cluster.get_view();
        cluster.filter = Box::new(|_, _, message| !matches!(message, Message::Vote { .. }));
        cluster.wait_until(20 * SECOND, |cluster| cluster.get_view() > view + 6);
        cluster.filter = Box::new(|_, _, _| true);
        require_carry_over(&mut cluster, block, 3 * SECOND);
    }
}

#[test]
fn block_that_a_blocking_set_signed_is_awaited_beyond_the_fetch_timeout() {
    let mut cluster = Cluster::start_default(VERIFIER_COUNT.into());
    let block = kill_during_block(&mut cluster, LastMessage::Proposal, 3);
    cluster.filter = Box::new(|_, _, message| !matches!(message, Message::Block(_)));
    cluster.run_for(3 * SECOND);
    cluster.filter = Box::new(|_, _, _| true);
    require_carry_over(&mut cluster, block, 3 * SECOND);
}

#[test]
fn block_is_awaited_although_another_verifier_withheld_one_of_the_same_sequencer() {
    let mut cluster = Cluster::start_default(VERIFIER_COUNT.into());
    let sequencer = cluster.get_sequencer(0);
    kill_during_block(&mut cluster, LastMessage::Proposal, 1);
    cluster.filter = Box::new(|_, _, message| !matches!(message, Message::Block(_)));
    cluster.wait_until_healthy(300 * MS);
    cluster.start_node(sequencer);
    cluster.wait_until(20 * SECOND, |cluster| cluster.get_status(sequencer).leading);
    let height = cluster.get_height();
    cluster.wait_until(SECOND, |cluster| cluster.get_height() > height + 2);
    let block = kill_during_block(&mut cluster, LastMessage::Proposal, 2);
    cluster.get_extra_delay_us =
        Box::new(|_, _, message| if matches!(message, Message::Block(_)) { 50 * MS } else { 0 });
    require_carry_over(&mut cluster, block, SECOND);
}

#[test]
fn late_report_is_awaited_if_the_sequencer_died_after_announcing_the_end_of_its_term() {
    let mut cluster = Cluster::start_default(VERIFIER_COUNT.into());
    let (sequencer, successor, view) =
        (cluster.get_sequencer(0), cluster.get_sequencer(1), cluster.get_view());
    cluster.apply_input(successor, Input::Message { from: sequencer, message: Message::TermEnding { view } });
    let block = kill_during_block(&mut cluster, LastMessage::Proposal, 1);
    cluster.get_extra_delay_us = Box::new(|from, _, _| if from == 0 { 10 * MS } else { 0 });
    require_carry_over(&mut cluster, block, SECOND);
}

#[test]
fn tips_that_do_not_exist_displace_no_signed_block() {
    let mut cluster = Cluster::start_default(VERIFIER_COUNT.into());
    let (liar, successor, view) = (VERIFIER_COUNT - 1, cluster.get_sequencer(1), cluster.get_view());
    cluster.pause_node(liar);
    let block = kill_during_block(&mut cluster, LastMessage::Proposal, 1);
    let heights = (block.0 as u64 + 1..).take(MAX_REPORTED_TIPS);
    let tips = heights.map(|height| sign_proposal(&cluster, view, height, Hash::ZERO)).collect();
    let message = Message::Tips { view: view + 1, report: TipReport { tips, ..TipReport::default() } };
    cluster.apply_input(successor, Input::Message { from: liar, message });
    require_carry_over(&mut cluster, block, SECOND);
}

/// The dissent of one verifier is not blocking, but two others are down, so no quorum attests the block meanwhile.
#[test]
fn minority_that_reports_a_failed_execution_displaces_no_signed_block() {
    let mut cluster = Cluster::start_default(VERIFIER_COUNT.into());
    cluster.load_interval_us = None;
    cluster.run_for(310 * MS);
    (0..2).for_each(|verifier| cluster.kill_node(verifier));
    let (amount, height, view) = (cluster.get_next_amount(), cluster.get_height(), cluster.get_view());
    cluster.get_process(2).executor.fault =
        Some(ExecutionFault { amount, salt: 1, affects_plain_path: true });
    cluster.submit_transfer();
    cluster.wait_until(20 * SECOND, |cluster| cluster.get_view() > view + 6);
    assert_eq!(cluster.get_height(), height);
    cluster.start_node(0);
    cluster.wait_until(3 * SECOND, |cluster| cluster.get_height() > height + 2);
    assert!(cluster.latencies_us.contains_key(&amount));
}

/// The leader of the next view signs a rival, and one faulty verifier reports it as the tip of the highest view.
#[test]
fn rival_of_a_minority_displaces_no_block_that_a_blocking_set_signed() {
    let (mut cluster, block) = propose_rival_in_next_view(VERIFIER_COUNT - 1..VERIFIER_COUNT);
    require_carry_over(&mut cluster, block, 3 * SECOND);
}

/// Known issue: verifiers do not check that a leader has carried over the reported blocks.
#[test]
#[should_panic(expected = "the signed block was replaced")]
fn faulty_successor_displaces_no_block_that_a_blocking_set_signed() {
    let (mut cluster, block) = propose_rival_in_next_view(0..VERIFIER_COUNT);
    require_carry_over(&mut cluster, block, 3 * SECOND);
}

/// Three verifiers sign the returned block. The next leader sends `recipients` a rival, and dies too.
fn propose_rival_in_next_view(recipients: Range<NodeIndex>) -> (Cluster, (usize, Hash)) {
    let mut cluster = Cluster::start_default(VERIFIER_COUNT.into());
    let (liar, view) = (cluster.get_sequencer(1), cluster.get_view() + 1);
    let block = kill_during_block(&mut cluster, LastMessage::Proposal, 3);
    cluster.filter = Box::new(move |from, to, message| match message {
        Message::Proposal { .. } => from != liar,
        Message::Vote { .. } | Message::Block(_) => to != liar,
        _ => true,
    });
    cluster
        .wait_until(SECOND, |cluster| (0..VERIFIER_COUNT).all(|node| cluster.get_status(node).view == view));
    let parent = cluster.final_headers[block.0 - 1];
    let body = BlockBody::from_envelopes(&[]).unwrap();
    let executor = &mut cluster.get_process(VERIFIER_COUNT - 1).executor;
    let rival = Arc::new(executor.compute_block(&parent, parent.timestamp_us + 1, body, true).0);
    let proposal = sign_proposal(&cluster, view, rival.get_height(), rival.get_hash());
    for verifier in recipients {
        let message = Message::Proposal { proposal, block: Some(rival.clone()) };
        cluster.apply_input(verifier, Input::Message { from: liar, message });
    }
    cluster.run_for(10 * MS);
    cluster.kill_node(liar);
    (cluster, block)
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
