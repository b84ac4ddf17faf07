use std::ops::RangeInclusive;
use std::sync::Arc;

use attestlog_catchup::{CatchUpConfig, Shortage, SyncReply, SyncRequest};
use attestlog_types::Membership;
use attestlog_types::epoch::EpochChain;
use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::testing::build_unexecuted_block;

use crate::cluster::{Cluster, ReplyFilter, SECOND_US, is_blocks_request};

/// Returns a cluster whose log has stopped, and in which verifier 0 lacks most of `block_count` blocks.
pub fn create_cluster_with_gap(block_count: usize) -> Cluster {
    let mut cluster = Cluster::new(5, block_count);
    cluster.nodes[1].store.maintenance.seal_all().unwrap();
    cluster.sync_state();
    cluster.active_chunk_count = 0;
    cluster.sent_requests.clear();
    cluster
}

#[test]
fn backfill_completes_the_log_despite_a_liar_and_a_silent_peer() {
    let mut cluster = create_cluster_with_gap(1_500);
    cluster.filter = Box::new(|peer, _, mut reply| {
        if let (2, SyncReply::Blocks { blocks, .. }) = (peer, &mut reply) {
            blocks.reverse();
        }
        (peer != 3).then_some(reply)
    });
    cluster.run_until(Cluster::is_log_complete);
    cluster.check_log();
    assert!(cluster.count_requests(is_blocks_request).len() >= 3);
}

#[test]
fn short_replies_leave_no_hole() {
    let mut cluster = create_cluster_with_gap(300);
    cluster.filter = Box::new(|peer, _, reply| match reply {
        SyncReply::Blocks { mut blocks, .. } => {
            blocks.drain(..blocks.len().saturating_sub(3 * usize::from(peer)));
            Some(SyncReply::Blocks { blocks, certificates: Vec::new() })
        }
        reply => Some(reply),
    });
    cluster.run_until(Cluster::is_log_complete);
    cluster.check_log();
}

#[test]
fn backfill_keeps_to_its_rate_and_reports_progress() {
    let mut cluster = create_cluster_with_gap(1_500);
    let byte_count: usize = cluster.blocks.iter().map(|(block, _)| block.as_bytes().len()).sum();
    let config = CatchUpConfig { backfill_bytes_per_second: byte_count as u64 / 10 };
    cluster.restart_catch_up(config);
    cluster.run_for(5 * SECOND_US);
    let progress = cluster.catch_up.compute_progress(cluster.now_us).unwrap();
    assert_eq!(progress.phase, "backfill");
    assert!((1..progress.total).contains(&progress.completed) && progress.remaining_seconds > Some(0));
    cluster.run_for(6 * SECOND_US);
    assert!(cluster.is_log_complete());
    assert_eq!(cluster.catch_up.compute_progress(cluster.now_us), None);
}

#[test]
fn pruned_range_is_given_up_until_some_peer_has_it() {
    let mut cluster = create_cluster_with_gap(300);
    let create_filter = |archiving_peer| {
        Box::new(move |peer, request, reply| match (request, reply) {
            (_, reply) if Some(peer) == archiving_peer => Some(reply),
            (
                SyncRequest::Blocks { last_height: last_height @ 101.., .. },
                SyncReply::Blocks { mut blocks, mut certificates },
            ) => {
                blocks.drain(..blocks.len().saturating_sub(last_height as usize - 100));
                certificates.retain(|certificate| certificate.vote.height > 100);
                Some(SyncReply::Blocks { blocks, certificates })
            }
            _ => Some(SyncReply::Unavailable),
        })
    };
    cluster.filter = create_filter(None);
    cluster.run_for(5 * SECOND_US);
    assert_eq!(cluster.nodes[0].store.reader.list_missing_ranges(), [6..=100]);
    assert_eq!(cluster.catch_up.compute_progress(cluster.now_us), None);
    cluster.sent_requests.clear();
    cluster.run_for(50 * SECOND_US);
    assert!(cluster.sent_requests.len() <= 30, "{} requests", cluster.sent_requests.len());

    cluster.filter = create_filter(Some(4));
    cluster.run_until(Cluster::is_log_complete);
    cluster.check_log();
}

#[test]
fn flipped_bits_in_segments_are_repaired() {
    let mut cluster = Cluster::new(100, 0);
    cluster.active_chunk_count = 0;
    let node = &cluster.nodes[0];
    node.store.maintenance.seal_all().unwrap();
    let files = node.disk.list_all_files().into_iter();
    for (path, _) in
        files.filter(|(path, _)| path.extension().is_some_and(|extension| extension == "segment")).step_by(3)
    {
        node.disk.flip_bit(&path, 800).unwrap();
    }
    assert!(node.store.reader.verify_checksums().is_err());
    for _ in 0..300 {
        cluster.run_for(cluster.nodes[0].store.maintenance.run_step().unwrap().as_micros() as u64);
    }
    cluster.run_until(Cluster::is_log_complete);
    cluster.check_log();
    cluster.nodes[0].store.reader.verify_checksums().unwrap();
    assert!(!cluster.count_requests(is_blocks_request).is_empty());
}

/// Makes every peer lack `lost_heights`, although each states that it holds them.
pub fn lose_heights(lost_heights: RangeInclusive<u64>) -> ReplyFilter {
    Box::new(move |_, request, reply| match (request, reply) {
        (SyncRequest::Blocks { last_height, .. }, _) if lost_heights.contains(&last_height) => {
            Some(SyncReply::Unavailable)
        }
        (SyncRequest::Blocks { last_height, .. }, SyncReply::Blocks { mut blocks, .. })
            if last_height > *lost_heights.end() =>
        {
            blocks.drain(..blocks.len().saturating_sub((last_height - lost_heights.end()) as usize));
            Some(SyncReply::Blocks { blocks, certificates: Vec::new() })
        }
        (_, reply) => Some(reply),
    })
}

#[test]
fn blocks_below_a_lost_range_are_backfilled_despite_an_anchor_without_its_block() {
    let mut cluster = create_cluster_with_gap(300);
    let (block, certificate) = cluster.blocks[99].clone();
    let honest_anchor = SyncReply::Head { header: Box::new(*block.get_header()), certificate };
    let mut filter = lose_heights(101..=200);
    // Peer 2 keeps its anchor, which lies in the lost range.
    cluster.filter = Box::new(move |peer, request, reply| match request {
        SyncRequest::Anchor { .. } if peer != 2 => Some(honest_anchor.clone()),
        _ => filter(peer, request, reply),
    });
    cluster.run_until(|cluster| cluster.nodes[0].store.reader.list_missing_ranges() == [101..=200]);
    cluster.nodes[0]
        .store
        .reader
        .read_finality_proof(50)
        .unwrap()
        .verify(cluster.keys.genesis.get_first_committee())
        .unwrap();

    cluster.filter = Box::new(|_, _, reply| Some(reply));
    cluster.run_until(Cluster::is_log_complete);
    cluster.check_log();
}

/// Ends the epoch after the last block, and gives verifier 1 `stake` in the next.
fn end_epoch(cluster: &Cluster, stake: u64) {
    let mut epochs = EpochChain::new(cluster.keys.genesis.clone());
    let mut next_config = cluster.keys.committee.get_config().create_successor();
    next_config.nodes[1].stake = stake;
    let last_header = cluster.blocks.last().unwrap().0.get_header();
    epochs
        .append_proof(TestKeys::new(&cluster.keys).prove_boundary(&epochs, last_header, next_config))
        .unwrap();
    for node in &cluster.nodes {
        let Membership { own, key, .. } = &*node.replica.get_membership();
        let membership = Membership::new(epochs.clone(), None, false, own.clone(), key.clone());
        node.replica.set_membership(Arc::new(membership));
    }
}

/// Returns whether verifier 0 gets the blocks below an accepted loss from the sequencer, which alone holds them.
fn is_backfilled_after_epoch_change(stake: u64) -> bool {
    let mut cluster = create_cluster_with_gap(300);
    end_epoch(&cluster, stake);
    cluster.nodes[0].store.reader.set_accepted_losses(vec![101..=200]);
    let (block, certificate) = cluster.blocks[99].clone();
    let anchor = SyncReply::Head { header: Box::new(*block.get_header()), certificate };
    let (mut holder_filter, mut filter) = (lose_heights(101..=200), lose_heights(1..=200));
    cluster.filter = Box::new(move |peer, request, reply| match request {
        SyncRequest::Anchor { .. } => Some(anchor.clone()),
        _ if peer == 4 => holder_filter(peer, request, reply),
        _ => filter(peer, request, reply),
    });
    cluster.run_for(20 * SECOND_US);
    cluster.nodes[0].store.reader.read_header(50).is_ok()
}

#[test]
fn blocks_of_an_ended_epoch_are_backfilled_below_an_accepted_loss_unless_the_verifiers_have_changed() {
    assert_eq!([1, 2].map(is_backfilled_after_epoch_change), [true, false]);
}

#[test]
fn retired_keys_cannot_anchor_a_forged_block_in_a_lost_range() {
    let mut cluster = create_cluster_with_gap(300);
    end_epoch(&cluster, 1);
    let parent = cluster.blocks[148].0.get_header();
    let forged = build_unexecuted_block(parent, parent.timestamp_us + 1, &[]);
    let [forged_anchor, honest_anchor] = [&forged, &*cluster.blocks[99].0].map(|block| SyncReply::Head {
        header: Box::new(*block.get_header()),
        certificate: cluster.keys.certify_header(block.get_header()),
    });
    let mut filter = lose_heights(101..=200);
    cluster.filter = Box::new(move |peer, request, reply| match (peer, request) {
        (2, SyncRequest::Anchor { .. }) => Some(forged_anchor.clone()),
        (2, SyncRequest::Blocks { last_height: 150, .. }) => {
            Some(SyncReply::Blocks { blocks: vec![forged.as_bytes().clone()], certificates: Vec::new() })
        }
        (_, SyncRequest::Anchor { .. }) => Some(honest_anchor.clone()),
        _ => filter(peer, request, reply),
    });
    cluster.run_until(|cluster| cluster.nodes[0].store.reader.read_header(50).is_ok());
    assert_eq!(cluster.nodes[0].store.reader.list_missing_ranges(), [101..=200]);
}

#[test]
fn backfill_exceeds_its_rate_only_while_too_few_hold_the_gap() {
    let mut cluster = create_cluster_with_gap(1_500);
    cluster.restart_catch_up(CatchUpConfig { backfill_bytes_per_second: 1 });
    cluster.run_for(10 * SECOND_US);
    assert!(!cluster.is_log_complete());
    assert_eq!(cluster.catch_up.get_ranges_at_risk(), Some(&[][..]));

    cluster.filter = Box::new(|peer, _, reply| (peer != 3).then_some(reply));
    cluster.run_until(|cluster| cluster.catch_up.get_ranges_at_risk() != Some(&[]));
    let range = &cluster.catch_up.get_ranges_at_risk().unwrap()[0];
    assert_eq!(
        (*range.heights.start(), range.shortage),
        (6, Shortage::Minority { holding_stake: 2, total_stake: 4 })
    );
    cluster.run_until(Cluster::is_log_complete);
    cluster.run_until(|cluster| cluster.catch_up.get_ranges_at_risk() == Some(&[]));
}

/// Found by random seeds: a disconnection excluded the only source until the silent peers had timed out.
#[test]
fn source_that_reconnects_is_asked_again_while_the_others_are_silent() {
    let mut cluster = create_cluster_with_gap(100);
    cluster.restart_catch_up(CatchUpConfig::default());
    cluster.filter = Box::new(|peer, _, reply| (peer == 1).then_some(reply));
    cluster.catch_up.handle_disconnection(1, cluster.now_us);
    cluster.run_for(5 * SECOND_US);
    assert!(cluster.is_log_complete());
}
