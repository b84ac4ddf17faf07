//! Verifier 0 holds certified blocks that a restore of the other nodes has replaced.

use std::ops::RangeInclusive;
use std::sync::Arc;

use attestlog_catchup::{HoldingStatement, Shortage, SyncReply, SyncRequest, answer_request};
use attestlog_ledger::{ExecutionPath, Ledger, LedgerConfig};
use attestlog_storage::CrashMode;
use attestlog_types::holdings::{Holdings, subtract_ranges};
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

/// Verifier 0 has finalized replaced blocks at heights 6 to 8. Also returns an id that only those hold.
fn create_forked_cluster(missed_count: usize) -> (Cluster, TransferId) {
    let mut cluster = Cluster::new(5, missed_count);
    let blocks = build_replaced_blocks(&cluster, 6..=8);
    blocks.iter().for_each(|(block, certificate)| cluster.nodes[0].apply_block(block, certificate));
    (cluster, blocks[0].0.get_body().get_operations()[0].id)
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

fn assert_hides_old_blocks(cluster: &Cluster, id: TransferId) {
    let reader = &cluster.nodes[0].store.reader;
    assert!((1..=8).all(|height| reader.read_block(height).is_err() && reader.read_header(height).is_err()));
    assert!(*reader.read_holdings().held_ranges[0].start() > 8);
    assert_eq!(*reader.list_missing_ranges()[0].start(), 1);
    let answer = cluster.look_up_id(id).unwrap();
    assert!(answer.receipts.is_empty() && answer.absence.is_none() && answer.unavailable == [id]);
}

#[test]
fn state_sync_of_a_replaced_log_reports_a_fork_that_survives_a_restart() {
    // The target is at the final height, directly above it, within the id window, and beyond that.
    for missed_count in [3, 4, 15, 100] {
        let (mut cluster, _) = create_forked_cluster(missed_count);
        cluster.active_chunk_count = 0;
        let final_header = cluster.nodes[0].store.reader.get_final_header();
        cluster.start_state_sync();
        cluster.run_for(3 * SECOND_US);
        assert_eq!((cluster.fork_height, cluster.is_state_installed), (Some(8), false));

        cluster.filter = Box::new(|_, _, _| None);
        cluster.restart_node(0, CrashMode::DropUnsynced);
        cluster.run_for(SECOND_US);
        assert_eq!(cluster.fork_height, Some(8));
        assert_eq!(*cluster.nodes[0].store.reader.read_block(8).unwrap().get_header(), final_header);
        let answer = |request| answer_request(&cluster.nodes[0].replica, 1, &request, 0);
        let SyncReply::Holdings(statement) = answer(SyncRequest::Holdings { nonce: [0; 32] }) else {
            panic!()
        };
        assert_eq!(statement.holdings.held_ranges, []);
        let request = SyncRequest::Blocks { first_height: 8, last_height: 8, is_backfill: false };
        assert_eq!([answer(request), answer(SyncRequest::Head)], [const { SyncReply::Unavailable }; 2]);
    }
}

#[test]
fn id_window_reports_a_fork_without_any_verifier() {
    let (mut cluster, _) = create_forked_cluster(10);
    (cluster.active_chunk_count, cluster.filter) = (0, lose_heights(1..=8));
    cluster.start_state_sync();
    cluster.run_for(3 * SECOND_US);
    assert_eq!((cluster.fork_height, cluster.is_state_installed), (Some(8), false));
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
fn unconfirmed_blocks_stay_hidden_until_the_backfill_proves_the_fork() {
    let (mut cluster, id) = create_forked_cluster(100);
    cluster.filter = lose_heights(1..=50);
    cluster.sync_state();
    for _ in 0..2 {
        cluster.run_for(5 * SECOND_US);
        assert_hides_old_blocks(&cluster, id);
        cluster.restart_node(0, CrashMode::DropUnsynced);
        assert_hides_old_blocks(&cluster, id);
        cluster.nodes[0].store.maintenance.seal_all().unwrap();
    }
    assert_eq!(cluster.fork_height, None);

    cluster.filter = create_single_holder_filter(50);
    cluster.run_until(|cluster| cluster.fork_height == Some(8));
    cluster.restart_node(0, CrashMode::DropUnsynced);
    assert_eq!(cluster.nodes[0].store.reader.get_fork_height(), Some(8));
    assert!(cluster.nodes[0].store.reader.read_block(8).is_err());
}

#[test]
fn damaged_list_of_unconfirmed_blocks_still_hides_them() {
    let (mut cluster, id) = create_forked_cluster(100);
    cluster.filter = lose_heights(1..=50);
    cluster.sync_state();
    cluster.nodes[0].store.maintenance.seal_all().unwrap();
    cluster.nodes[0].disk.flip_bit("/data/segments/unconfirmed".as_ref(), 40).unwrap();
    cluster.restart_node(0, CrashMode::DropUnsynced);
    assert_hides_old_blocks(&cluster, id);
}

#[test]
fn old_blocks_are_confirmed_by_a_link_a_blocking_set_or_an_accepted_loss() {
    let confirmations: [fn(&mut Cluster); 3] = [
        |cluster| cluster.filter = create_single_holder_filter(50),
        |cluster| cluster.filter = lose_heights(9..=50),
        |cluster| cluster.nodes[0].store.reader.set_accepted_losses(vec![9..=50]),
    ];
    for enable_confirmation in confirmations {
        let mut cluster = Cluster::new(8, 100);
        cluster.filter = lose_heights(1..=50);
        cluster.sync_state();
        cluster.run_for(5 * SECOND_US);
        let id = cluster.get_first_operation(6).id;
        assert_hides_old_blocks(&cluster, id);

        enable_confirmation(&mut cluster);
        cluster.run_until(|cluster| cluster.nodes[0].store.reader.read_block(1).is_ok());
        cluster.restart_node(0, CrashMode::DropUnsynced);
        assert_eq!(cluster.look_up_id(id).unwrap().receipts.len(), 1);
    }
}

/// Like `lose_heights` from height 1, and the peers' statements admit it.
fn create_pruned_filter(cluster: &Cluster, last_height: u64) -> ReplyFilter {
    create_statement_filter(cluster, last_height, |_, _| {})
}

/// Like `create_pruned_filter`, and `edit` changes each statement.
fn create_statement_filter(
    cluster: &Cluster,
    last_height: u64,
    edit: impl Fn(NodeIndex, &mut Holdings) + 'static,
) -> ReplyFilter {
    let (committee, keys) = (cluster.keys.committee.clone(), cluster.keys.node_keys.clone());
    let mut filter = lose_heights(1..=last_height);
    Box::new(move |peer, request, reply| match (request, reply) {
        (SyncRequest::Holdings { nonce }, SyncReply::Holdings(statement)) => {
            let mut holdings = statement.holdings;
            holdings.held_ranges = subtract_ranges(holdings.held_ranges, [1..=last_height]);
            edit(peer, &mut holdings);
            let statement = HoldingStatement::sign(&committee, &keys[usize::from(peer)], nonce, holdings);
            Some(SyncReply::Holdings(Box::new(statement)))
        }
        (_, reply) => filter(peer, request, reply),
    })
}

fn get_time_us(cluster: &Cluster, height: usize) -> u64 {
    cluster.blocks[height - 1].0.get_header().timestamp_us
}

/// Verifier 0 has synced the state, and hides heights 1 to 8. Each of `peers` states `times_us` as replaced.
fn create_cluster_with_statement(
    peers: &'static [NodeIndex],
    times_us: impl Fn(&Cluster) -> RangeInclusive<u64>,
) -> Cluster {
    let mut cluster = Cluster::with_protocol_version(8, 100, Some(3));
    let times_us = times_us(&cluster);
    cluster.filter = create_statement_filter(&cluster, 50, move |peer, stated| {
        stated.replaced_times_us.extend(peers.contains(&peer).then(|| times_us.clone()));
    });
    cluster.sync_state();
    cluster.run_for(10 * SECOND_US);
    cluster
}

#[test]
fn replaced_times_of_one_peer_are_not_stored_and_end_with_its_statement() {
    let mut cluster = create_cluster_with_statement(&[1], |cluster| 1..=get_time_us(cluster, 9));
    assert_hides_old_blocks(&cluster, cluster.get_first_operation(6).id);
    let reader = cluster.nodes[0].store.reader.clone();
    assert!(reader.list_maintenance_problems()[0].contains("verifier-1 states that a recovery has replaced"));
    assert_eq!(reader.list_replaced_times(), []);
    let mut filter = create_pruned_filter(&cluster, 50);
    cluster.filter = Box::new(move |peer, request, reply| filter(peer, request, reply).filter(|_| peer != 1));
    cluster.run_until(|_| reader.read_block(1).is_ok());
}

/// Known limit: an honest node that alone has kept its disk since a recovery makes the same statement.
#[test]
#[should_panic(expected = "the liar hides the blocks")]
fn running_liar_does_not_keep_blocks_below_a_gap_hidden() {
    let cluster = create_cluster_with_statement(&[1], |cluster| 1..=get_time_us(cluster, 9));
    assert!(cluster.nodes[0].store.reader.read_block(1).is_ok(), "the liar hides the blocks");
}

/// Only that node has pruned the blocks around a recovery by release 0.2.0 after its upgrade.
#[test]
fn replaced_blocks_stay_hidden_after_the_only_node_that_knows_of_the_recovery_has_stopped() {
    let (mut cluster, _) = create_forked_cluster(100);
    let replaced_us = cluster.nodes[0].store.reader.get_final_header().timestamp_us;
    cluster.nodes[1].store.maintenance.add_replaced_times([replaced_us..=replaced_us]).unwrap();
    cluster.filter = create_pruned_filter(&cluster, 50);
    cluster.sync_state();
    cluster.run_for(5 * SECOND_US);
    let mut filter = create_pruned_filter(&cluster, 50);
    cluster.filter = Box::new(move |peer, request, reply| filter(peer, request, reply).filter(|_| peer != 1));
    cluster.restart_node(0, CrashMode::DropUnsynced);
    cluster.nodes[0].store.reader.set_accepted_losses(vec![9..=50]);
    cluster.run_for(5 * SECOND_US);
    assert!(cluster.nodes[0].store.reader.read_block(8).is_err(), "the replaced block is served");
}

/// Verifier 0 hides heights 1 to 8, and the sequencer is silent. The verifiers know of a recovery after `kept_height`.
fn create_cluster_with_silent_member(kept_height: usize) -> Cluster {
    let mut cluster = Cluster::with_protocol_version(8, 100, Some(3));
    let pause_us = get_time_us(&cluster, kept_height) + 1..=get_time_us(&cluster, kept_height + 1) - 1;
    let mut filter = create_statement_filter(&cluster, 50, move |_, stated| {
        stated.replaced_times_us = vec![pause_us.clone()];
    });
    cluster.filter = Box::new(move |peer, request, reply| filter(peer, request, reply).filter(|_| peer != 4));
    cluster.sync_state();
    cluster.run_for(10 * SECOND_US);
    cluster
}

/// In the later recovery the verifiers may have lost their disks, and with them the times of an earlier one.
#[test]
fn blocks_before_a_recovery_stay_hidden_until_every_member_has_answered() {
    let mut cluster = create_cluster_with_silent_member(40);
    assert_hides_old_blocks(&cluster, cluster.get_first_operation(6).id);
    let reader = cluster.nodes[0].store.reader.clone();
    let problems = reader.list_maintenance_problems();
    assert!(problems[0].contains("sequencer-0 does not answer"), "{problems:?}");
    cluster.filter = create_pruned_filter(&cluster, 50);
    cluster.run_until(|_| reader.read_block(1).is_ok());
}

#[test]
fn blocks_after_the_last_recovery_are_confirmed_although_a_member_is_silent() {
    assert!(create_cluster_with_silent_member(3).nodes[0].store.reader.read_block(1).is_ok());
}

/// Known limit: the times of one peer are not stored, because it may lie. A statement with a proof would decide.
#[test]
#[should_panic(expected = "the replaced block is served")]
fn replaced_blocks_stay_hidden_after_the_only_node_that_knew_of_the_recovery_has_lost_its_disk() {
    let (mut cluster, _) = create_forked_cluster(100);
    let replaced_us = cluster.nodes[0].store.reader.get_final_header().timestamp_us;
    cluster.filter = create_statement_filter(&cluster, 50, move |peer, stated| {
        stated.replaced_times_us.extend((peer == 1).then_some(replaced_us..=replaced_us));
    });
    cluster.sync_state();
    cluster.run_for(5 * SECOND_US);
    cluster.filter = create_pruned_filter(&cluster, 50);
    cluster.nodes[0].store.reader.set_accepted_losses(vec![9..=50]);
    cluster.run_for(5 * SECOND_US);
    assert!(cluster.nodes[0].store.reader.read_block(8).is_err(), "the replaced block is served");
}

#[test]
fn replaced_blocks_stay_hidden_if_the_new_log_began_before_the_last_of_them() {
    let cluster = create_cluster_with_statement(&[1, 2], |cluster| {
        get_time_us(cluster, 5) + 1..=get_time_us(cluster, 7) - 1
    });
    assert_hides_old_blocks(&cluster, cluster.get_first_operation(6).id);
}

/// Known limit: both logs then have blocks at all the same times, and no node holds a hash that tells them apart.
#[test]
#[should_panic(expected = "the replaced block is served")]
fn replaced_blocks_stay_hidden_if_the_new_log_began_before_the_first_of_them() {
    let mut cluster = Cluster::with_protocol_version(5, 100, Some(3));
    for (block, certificate) in build_replaced_blocks(&cluster, 6..=8) {
        cluster.nodes[0].apply_block(&block, &certificate);
    }
    let kept_us = get_time_us(&cluster, 5);
    for node in &cluster.nodes[1..] {
        node.store.maintenance.record_recovery(kept_us, kept_us - 1).unwrap();
        node.store.maintenance.run_step().unwrap();
    }
    cluster.filter = create_pruned_filter(&cluster, 50);
    cluster.sync_state();
    cluster.run_for(10 * SECOND_US);
    assert!(cluster.nodes[0].store.reader.read_block(6).is_err(), "the replaced block is served");
}

#[test]
fn own_log_decides_which_of_the_times_of_one_peer_are_stored() {
    let mut cluster = Cluster::new(30, 0);
    cluster.active_chunk_count = 0;
    let times_us = [5, 6, 20].map(|height| get_time_us(&cluster, height));
    cluster.nodes[4].store.maintenance.add_replaced_times([times_us[0] + 7..=times_us[2]]).unwrap();
    cluster.run_for(5 * SECOND_US);
    assert_eq!(cluster.nodes[0].store.reader.list_replaced_times(), [times_us[0] + 1..=times_us[1] - 1]);
}

#[test]
fn holdings_of_a_peer_on_a_replaced_log_do_not_count() {
    for is_replaced in [false, true] {
        let mut cluster = create_cluster_with_gap(300);
        let pause_us = get_time_us(&cluster, 250) + 1..=get_time_us(&cluster, 251) - 1;
        let final_timestamp_us = *pause_us.start() - u64::from(!is_replaced);
        cluster.nodes[0].store.maintenance.add_replaced_times([pause_us]).unwrap();
        cluster.filter = create_statement_filter(&cluster, 200, move |peer, stated| {
            if peer == 4 {
                (stated.held_ranges, stated.final_timestamp_us) = (vec![1..=250], final_timestamp_us);
            }
        });
        cluster.run_for(5 * SECOND_US);
        let ranges = cluster.catch_up.get_ranges_at_risk().unwrap();
        assert_eq!(ranges.iter().any(|it| it.shortage == Shortage::NoCopy), is_replaced, "{ranges:?}");
    }
}

#[test]
fn old_blocks_that_all_peers_have_pruned_are_confirmed_if_no_recovery_followed_them() {
    let mut cluster = Cluster::with_protocol_version(8, 100, Some(3));
    let earlier_us = cluster.blocks[2].0.get_header().timestamp_us;
    cluster.nodes[1].store.maintenance.add_replaced_times([earlier_us + 1..=earlier_us + 9]).unwrap();
    cluster.filter = create_pruned_filter(&cluster, 50);
    cluster.sync_state();
    cluster.run_until(|cluster| cluster.nodes[0].store.reader.read_block(1).is_ok());
    assert_eq!(cluster.look_up_id(cluster.get_first_operation(6).id).unwrap().receipts.len(), 1);
}

#[test]
fn blocks_that_an_earlier_release_could_have_replaced_are_not_confirmed_by_themselves() {
    let (mut cluster, id) = create_forked_cluster(100);
    cluster.filter = create_pruned_filter(&cluster, 50);
    cluster.sync_state();
    cluster.run_for(10 * SECOND_US);
    assert_hides_old_blocks(&cluster, id);
}

#[test]
fn blocks_of_protocol_version_2_are_confirmed_only_with_an_accepted_loss() {
    let mut cluster = Cluster::new(8, 100);
    cluster.filter = lose_heights(1..=50);
    cluster.sync_state();
    cluster.run_for(5 * SECOND_US);
    assert_hides_old_blocks(&cluster, cluster.get_first_operation(6).id);
    cluster.nodes[0].store.reader.set_accepted_losses(vec![9..=50]);
    cluster.run_until(|cluster| cluster.nodes[0].store.reader.read_block(1).is_ok());
}

#[test]
fn accepted_loss_confirms_no_block_that_a_recovery_has_replaced() {
    let (mut cluster, id) = create_forked_cluster(100);
    let replaced_us = cluster.nodes[0].store.reader.get_final_header().timestamp_us;
    cluster.filter = create_statement_filter(&cluster, 50, move |peer, stated| {
        stated.replaced_times_us.extend((peer < 3).then_some(replaced_us..=replaced_us + 1));
    });
    cluster.sync_state();
    cluster.run_for(5 * SECOND_US);
    let range = &cluster.catch_up.get_ranges_at_risk().unwrap()[0];
    assert_eq!((range.heights.clone(), range.shortage), (1..=8, Shortage::UnconfirmedCopy));

    // Verifier 0 has adopted the times, and needs the statements no longer.
    cluster.filter = create_pruned_filter(&cluster, 50);
    cluster.restart_node(0, CrashMode::DropUnsynced);
    cluster.nodes[0].store.reader.set_accepted_losses(vec![9..=50]);
    cluster.run_for(5 * SECOND_US);
    assert_hides_old_blocks(&cluster, id);
    let problems = cluster.nodes[0].store.reader.list_maintenance_problems();
    assert!(problems[0].contains("a recovery has replaced the stored block at height 8"), "{problems:?}");
}

#[test]
fn imports_of_an_interrupted_state_sync_of_a_replaced_log_are_set_aside() {
    // Below the new id window, within it, and around the new target.
    for heights in [20..=40, 80..=95, 95..=115] {
        let mut cluster = Cluster::new(5, 100);
        import_replaced_blocks(&cluster, heights);
        let imported_count = count_files(&cluster, ".segment");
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
fn one_peer_cannot_anchor_a_replaced_block_in_a_lost_range() {
    let mut cluster = create_cluster_with_gap(300);
    let (block, certificate) = build_replaced_blocks(&cluster, 150..=150).remove(0);
    let mut filter = lose_heights(101..=200);
    cluster.filter = Box::new(move |peer, request, reply| match (peer, request) {
        (2, SyncRequest::Anchor { .. }) => {
            Some(SyncReply::Head { header: Box::new(*block.get_header()), certificate: certificate.clone() })
        }
        (2, SyncRequest::Blocks { last_height: 150, .. }) => {
            Some(SyncReply::Blocks { blocks: vec![block.as_bytes().clone()], certificates: Vec::new() })
        }
        _ => filter(peer, request, reply),
    });
    cluster.run_for(20 * SECOND_US);
    assert!(cluster.nodes[0].store.reader.read_header(150).is_err());
}

#[test]
fn accepted_loss_anchors_no_block_whose_time_a_recovery_has_replaced() {
    for is_replaced in [false, true] {
        let mut cluster = create_cluster_with_gap(300);
        let get_time_us = |index: usize| cluster.blocks[index].0.get_header().timestamp_us;
        let times_us = is_replaced.then(|| get_time_us(20)..=get_time_us(99));
        cluster.nodes[0].store.maintenance.add_replaced_times(times_us).unwrap();
        cluster.nodes[0].store.reader.set_accepted_losses(vec![101..=200]);
        let (block, certificate) = cluster.blocks[99].clone();
        let anchor = SyncReply::Head { header: Box::new(*block.get_header()), certificate };
        let (mut lost, mut single) = (lose_heights(101..=200), create_single_holder_filter(100));
        cluster.filter = Box::new(move |peer, request, reply| match request {
            SyncRequest::Anchor { .. } => Some(anchor.clone()),
            _ => single(peer, request, lost(peer, request, reply)?),
        });
        cluster.run_for(20 * SECOND_US);
        assert_eq!(cluster.nodes[0].store.reader.read_header(50).is_err(), is_replaced);
    }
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
