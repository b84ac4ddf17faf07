//! Verifier 0 holds certified blocks that the log of the other nodes lacks.

use std::ops::RangeInclusive;
use std::sync::Arc;

use attestlog_catchup::{SyncReply, SyncRequest, answer_request};
use attestlog_ledger::{ExecutionPath, Ledger, LedgerConfig};
use attestlog_storage::CrashMode;
use attestlog_types::epoch::EpochChain;
use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::state::generate_accounts;
use attestlog_types::{Block, Certificate, NodeIndex, Operation, TransferId};

use crate::backfill::{create_cluster_with_gap, lose_heights};
use crate::cluster::{Cluster, ReplyFilter, SECOND_US};

/// Returns the blocks at `heights` of a log that has the cluster's blocks below them.
fn build_replaced_blocks(cluster: &Cluster, heights: RangeInclusive<u64>) -> Vec<(Arc<Block>, Certificate)> {
    let genesis = &cluster.keys.genesis;
    let accounts = generate_accounts(genesis.account_count);
    let mut ledger = Ledger::from_accounts(genesis.clone(), LedgerConfig::default(), accounts).unwrap();
    for (block, _) in &cluster.blocks[..*heights.start() as usize - 1] {
        ledger.replay_block(block).unwrap();
    }
    let build_block = |_| {
        let (parent_hash, timestamp_us) =
            (ledger.get_tip().compute_hash(), ledger.get_tip().timestamp_us + 100_000);
        let transfer = Operation::new_transfer(TransferId::new(timestamp_us / 1000, 777), 1, 2, 7);
        let envelopes = [cluster.keys.sign_envelope(vec![transfer])];
        let block = ledger.build_block(parent_hash, timestamp_us, &envelopes, ExecutionPath::Tuned).unwrap();
        let certificate = cluster.keys.certify_header(block.get_header());
        (Arc::new(block), certificate)
    };
    heights.map(build_block).collect()
}

fn import_replaced_blocks(cluster: &Cluster, heights: RangeInclusive<u64>) {
    let blocks = build_replaced_blocks(cluster, 6..=*heights.end()).split_off(*heights.start() as usize - 6);
    let (blocks, certificates): (Vec<_>, Vec<_>) =
        blocks.into_iter().map(|(block, certificate)| (block.as_ref().into(), certificate)).unzip();
    cluster.nodes[0].store.maintenance.import_history(&blocks, &certificates, None).unwrap();
}

/// Only the sequencer, which has no stake, serves the blocks up to `last_height`.
fn create_single_holder_filter(last_height: u64) -> ReplyFilter {
    let mut filter = lose_heights(1..=last_height);
    Box::new(move |peer, request, reply| if peer == 4 { Some(reply) } else { filter(peer, request, reply) })
}

fn count_files(cluster: &Cluster, suffix: &str) -> usize {
    let files = cluster.nodes[0].disk.list_all_files().into_iter();
    files.filter(|(path, _)| path.to_str().unwrap().ends_with(suffix)).count()
}

fn finalize_replaced_blocks(cluster: &mut Cluster, heights: RangeInclusive<u64>) {
    for (block, certificate) in build_replaced_blocks(cluster, heights) {
        cluster.nodes[0].apply_block(&block, &certificate);
    }
}

/// Every node but verifier 0 enters an incarnation whose base is their head, and then finalizes `block_count` blocks.
fn recover_peers(cluster: &mut Cluster, block_count: usize) -> EpochChain {
    let (mut epochs, base) =
        (EpochChain::new(cluster.keys.genesis.clone()), cluster.nodes[1].replica.chain.get_head());
    let proof = TestKeys::new(&cluster.keys).prove_recovery(&epochs, base, Vec::new(), base.timestamp_us + 1);
    epochs.append_link(proof).unwrap();
    (1..cluster.nodes.len()).for_each(|index| enter_incarnation(cluster, index as NodeIndex, &epochs));
    (0..block_count).for_each(|_| cluster.produce_block());
    epochs
}

fn enter_incarnation(cluster: &mut Cluster, index: NodeIndex, epochs: &EpochChain) {
    cluster.nodes[usize::from(index)].store.maintenance.replace_epochs(epochs).unwrap();
    cluster.restart_node(index, CrashMode::DropUnsynced);
}

/// Both logs have blocks at the same times, and no peer holds a hash that tells them apart.
#[test]
fn node_whose_head_was_replaced_enters_no_incarnation_and_serves_nothing_after_a_restart() {
    let mut cluster = Cluster::new(5, 0);
    finalize_replaced_blocks(&mut cluster, 6..=8);
    let final_header = cluster.nodes[0].store.reader.get_final_header();
    let epochs = recover_peers(&mut cluster, 100);
    cluster.filter = lose_heights(1..=50);
    assert!(cluster.nodes[0].store.maintenance.replace_epochs(&epochs).is_err());
    cluster.nodes[0].store.maintenance.store_fork(8).unwrap();

    cluster.restart_node(0, CrashMode::DropUnsynced);
    cluster.start_state_sync();
    cluster.run_for(3 * SECOND_US);
    assert_eq!((cluster.fork_height, cluster.is_state_installed), (Some(8), false));
    assert_eq!(*cluster.nodes[0].store.reader.read_block(8).unwrap().get_header(), final_header);
    let answer = |request| answer_request(&cluster.nodes[0].replica, 1, &request, 0);
    let SyncReply::Holdings(statement) = answer(SyncRequest::Holdings { nonce: [0; 32] }) else { panic!() };
    assert_eq!(statement.holdings.held_ranges, []);
    let request = SyncRequest::Blocks { first_height: 8, last_height: 8, is_backfill: false };
    assert_eq!([answer(request), answer(SyncRequest::Head)], [const { SyncReply::Unavailable }; 2]);
}

#[test]
fn node_that_finalizes_a_replaced_block_while_it_enters_reports_a_fork() {
    let mut cluster = Cluster::new(5, 0);
    let epochs = recover_peers(&mut cluster, 0);
    cluster.nodes[0].store.maintenance.replace_epochs(&epochs).unwrap();
    finalize_replaced_blocks(&mut cluster, 6..=6);
    cluster.restart_node(0, CrashMode::DropUnsynced);
    cluster.run_for(SECOND_US);
    assert_eq!(cluster.fork_height, Some(6));
}

#[test]
fn surviving_blocks_below_a_gap_are_served_without_any_peer() {
    let mut cluster = Cluster::new(8, 2);
    let epochs = recover_peers(&mut cluster, 100);
    enter_incarnation(&mut cluster, 0, &epochs);
    cluster.filter = lose_heights(1..=50);
    cluster.sync_state();
    assert_eq!(cluster.nodes[0].store.reader.read_holdings().held_ranges[0], 1..=8);
    assert_eq!(cluster.look_up_id(cluster.get_first_operation(6).id).unwrap().receipts.len(), 1);

    cluster.filter = create_single_holder_filter(50);
    cluster.run_until(Cluster::is_log_complete);
    cluster.check_log();
}

#[test]
fn state_sync_that_contradicts_the_final_block_reports_a_fork() {
    // The target is at the final height, directly above it, and within the id window.
    for missed_count in [3, 4, 15] {
        let mut cluster = Cluster::new(5, missed_count);
        finalize_replaced_blocks(&mut cluster, 6..=8);
        cluster.active_chunk_count = 0;
        cluster.start_state_sync();
        cluster.run_for(3 * SECOND_US);
        assert_eq!((cluster.fork_height, cluster.is_state_installed), (Some(8), false));
    }
}

/// Known limit: such a recovery started no incarnation, and no peer holds a hash that tells the two logs apart.
#[test]
#[should_panic(expected = "the replaced block is served")]
fn disk_that_missed_a_recovery_by_an_earlier_release_serves_no_replaced_block() {
    let mut cluster = Cluster::new(5, 100);
    finalize_replaced_blocks(&mut cluster, 6..=8);
    cluster.filter = lose_heights(1..=50);
    cluster.sync_state();
    assert!(cluster.nodes[0].store.reader.read_block(8).is_err(), "the replaced block is served");
}

#[test]
fn fork_that_no_quorum_proves_ends_with_a_restart() {
    let mut cluster = Cluster::new(8, 0);
    cluster.nodes[0].store.reader.record_fork(8);
    cluster.run_for(3 * SECOND_US);
    cluster.restart_node(0, CrashMode::DropUnsynced);
    cluster.run_for(SECOND_US);
    assert_eq!(cluster.fork_height, None);
}

#[test]
fn imports_of_an_interrupted_state_sync_of_a_replaced_log_are_set_aside() {
    // Below the new id window, within it, and around the new target.
    for heights in [20..=40, 80..=95, 95..=115] {
        let mut cluster = Cluster::new(5, 0);
        import_replaced_blocks(&cluster, heights);
        let imported_count = count_files(&cluster, ".segment");
        let epochs = recover_peers(&mut cluster, 100);
        enter_incarnation(&mut cluster, 0, &epochs);
        assert_eq!(count_files(&cluster, ".segment"), 0);
        cluster.sync_state();
        cluster.run_until(Cluster::is_log_complete);
        (0..20).for_each(|_| cluster.produce_block());
        cluster.replay_blocks();
        cluster.nodes[0].store.maintenance.seal_all().unwrap();
        cluster.check_log();
        assert_eq!((cluster.fork_height, count_files(&cluster, ".replaced")), (None, imported_count));
    }
}

#[test]
fn replay_replaces_the_imports_of_a_replaced_log() {
    let mut cluster = Cluster::new(5, 50);
    import_replaced_blocks(&cluster, 20..=40);
    cluster.replay_blocks();
    cluster.nodes[0].store.maintenance.seal_all().unwrap();
    cluster.check_log();
}

#[test]
fn replaced_block_anchors_no_backfill_below_a_lost_range() {
    let mut cluster = Cluster::new(0, 149);
    let (block, certificate) = build_replaced_blocks(&cluster, 150..=150).remove(0);
    let epochs = recover_peers(&mut cluster, 150);
    enter_incarnation(&mut cluster, 0, &epochs);
    let mut filter = lose_heights(101..=200);
    cluster.filter = Box::new(move |peer, request, reply| match request {
        SyncRequest::Anchor { .. } if peer == 2 => {
            Some(SyncReply::Head { header: Box::new(*block.get_header()), certificate: certificate.clone() })
        }
        SyncRequest::Blocks { last_height: 150, .. } if peer == 2 => {
            Some(SyncReply::Blocks { blocks: vec![block.as_bytes().clone()], certificates: Vec::new() })
        }
        _ => filter(peer, request, reply),
    });
    cluster.sync_state();
    cluster.nodes[0].store.reader.set_accepted_losses(vec![101..=200]);
    cluster.run_for(20 * SECOND_US);
    let reader = &cluster.nodes[0].store.reader;
    assert!(reader.read_header(150).is_err() && reader.read_header(201).is_ok());
}

#[test]
fn backfilled_blocks_of_a_replaced_log_are_fetched_again_without_a_fork() {
    let mut cluster = create_cluster_with_gap(300);
    import_replaced_blocks(&cluster, 50..=100);
    cluster.filter = create_single_holder_filter(200);
    cluster.run_until(Cluster::is_log_complete);
    cluster.check_log();
    assert_eq!(cluster.fork_height, None);
}
