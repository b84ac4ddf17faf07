use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use attestlog_catchup::{CatchUpConfig, SyncReply, SyncRequest};
use attestlog_ledger::LedgerConfig;
use attestlog_storage::{CrashMode, Fault};
use attestlog_types::state::StateChunk;
use attestlog_types::wire::QueryError;
use bytes::Bytes;

use crate::cluster::{CHUNK_COUNT, Cluster, SECOND_US, is_blocks_request, is_chunk_request};

fn count_targets(cluster: &Cluster) -> usize {
    let heights = cluster.sent_requests.iter().filter_map(|(_, request)| match request {
        SyncRequest::Manifest { height } => Some(height),
        _ => None,
    });
    heights.collect::<BTreeSet<_>>().len()
}

#[test]
fn state_comes_from_every_verifier_and_survives_a_power_loss() {
    let mut cluster = Cluster::new(5, 100);
    assert!(cluster.sync_state() < SECOND_US / 2);
    assert_eq!(Vec::from_iter(cluster.count_requests(is_chunk_request).into_keys()), [1, 2, 3]);
    assert!(!cluster.is_log_complete());
    cluster.restart_node(0, CrashMode::DropUnsynced);
    cluster.produce_block();
    cluster.replay_blocks();
}

#[test]
fn node_without_a_ledger_syncs_with_a_thread_pool() {
    let mut cluster = Cluster::new(0, 100);
    cluster.nodes[0].replica.take_ledger();
    let thread_pool = Some(Arc::new(rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap()));
    let ledger_config = LedgerConfig { thread_pool, ..LedgerConfig::default() };
    cluster.catch_up = cluster.nodes[0].create_catch_up(CatchUpConfig::default(), ledger_config);
    cluster.sync_state();
    cluster.run_until(Cluster::is_log_complete);
    cluster.check_log();
}

#[test]
fn unchanged_chunks_are_not_downloaded() {
    let mut cluster = Cluster::new(5, 0);
    cluster.active_chunk_count = 1;
    (0..50).for_each(|_| cluster.produce_block());
    cluster.sync_state();
    assert_eq!(cluster.count_requests(is_chunk_request).values().sum::<usize>(), 1);
    cluster.restart_node(0, CrashMode::DropUnsynced);
}

#[test]
fn repair_at_the_final_height_of_a_stopped_log_needs_no_block() {
    let mut cluster = Cluster::new(50, 0);
    cluster.active_chunk_count = 0;
    cluster.nodes[0].replica.take_ledger();
    cluster.sync_state();
    assert_eq!(cluster.get_height(), 50);
    assert!(cluster.is_log_complete() && cluster.count_requests(is_blocks_request).is_empty());
    cluster.active_chunk_count = CHUNK_COUNT;
    cluster.produce_block();
    cluster.replay_blocks();
}

#[test]
fn no_logged_id_is_ever_reported_absent() {
    let mut cluster = Cluster::new(30, 100);
    let check_lookups = |cluster: &Cluster| {
        let answers = (1..=130).map(|height| cluster.look_up_id(cluster.get_first_operation(height).id));
        for answer in answers.filter(|answer| !matches!(answer, Err(QueryError::NotReady))) {
            let answer = answer.unwrap();
            assert!(answer.absence.is_none() && answer.receipts.len() + answer.unavailable.len() == 1);
        }
    };
    cluster.start_state_sync();
    cluster.run_until(|cluster| {
        check_lookups(cluster);
        cluster.is_state_installed
    });
    assert_eq!(cluster.look_up_id(cluster.get_first_operation(60).id).unwrap().unavailable.len(), 1);
    cluster.restart_node(0, CrashMode::DropUnsynced);
    check_lookups(&cluster);
    cluster.run_until(Cluster::is_log_complete);
    assert_eq!(cluster.look_up_id(cluster.get_first_operation(60).id).unwrap().receipts.len(), 1);
}

#[test]
fn invalid_replies_suspend_only_their_sender() {
    let corruptions: [fn(&mut SyncReply); 9] = [
        |reply| {
            if let SyncReply::Head { header, .. } = reply {
                header.height = u64::MAX
            }
        },
        |reply| {
            if let SyncReply::Manifest(manifest) = reply {
                manifest.chunk_roots.swap(0, 1)
            }
        },
        |reply| {
            if let SyncReply::Manifest(manifest) = reply {
                manifest.account_count = u64::MAX
            }
        },
        |reply| {
            if let SyncReply::Chunk(bytes) = reply {
                bytes.truncate(100)
            }
        },
        |reply| {
            if let SyncReply::Chunk(bytes) = reply {
                *bytes = raise_first_balance(bytes)
            }
        },
        |reply| {
            if let SyncReply::Blocks { blocks, .. } = reply {
                blocks.clear()
            }
        },
        |reply| {
            if let SyncReply::Blocks { blocks, .. } = reply {
                blocks.swap(0, 1)
            }
        },
        |reply| {
            if let SyncReply::Blocks { blocks, .. } = reply {
                blocks[0].truncate(240)
            }
        },
        |reply| {
            if let SyncReply::Blocks { certificates, .. } = reply {
                certificates[0].vote.view += 1
            }
        },
    ];
    for (index, corrupt_reply) in corruptions.into_iter().enumerate() {
        let mut cluster = Cluster::new(0, 100);
        // The first peer to send a reply of the affected kind lies from then on.
        let liar = Rc::new(Cell::new(None));
        let recorded_liar = liar.clone();
        cluster.filter = Box::new(move |peer, _, mut reply| {
            let original = reply.clone();
            if recorded_liar.get().is_none_or(|liar| liar == peer) {
                corrupt_reply(&mut reply);
            }
            if reply != original {
                recorded_liar.set(Some(peer));
            }
            Some(reply)
        });
        assert!(cluster.sync_state() < SECOND_US, "corruption {index}");
        assert_eq!(count_targets(&cluster), 1, "corruption {index}");
        cluster.sent_requests.clear();
        cluster.sync_state();
        let expected_peers = (1..4).filter(|peer| *peer != liar.get().unwrap());
        assert!(cluster.count_requests(|_| true).into_keys().eq(expected_peers), "corruption {index}");
    }
}

fn raise_first_balance(bytes: &[u8]) -> Bytes {
    let mut chunk = StateChunk::decode(bytes).unwrap();
    chunk.cells[0].0[0] ^= 1;
    chunk.encode()
}

#[test]
fn stale_certified_head_is_not_chosen() {
    let mut cluster = Cluster::new(0, 100);
    let (block, certificate) = cluster.blocks[9].clone();
    let stale_head = SyncReply::Head { header: Box::new(*block.get_header()), certificate };
    cluster.filter = Box::new(move |peer, request, reply| {
        Some(if peer == 3 && request == SyncRequest::Head { stale_head.clone() } else { reply })
    });
    cluster.sync_state();
    assert_eq!(cluster.nodes[0].store.snapshots.list_heights().unwrap(), [100]);
}

#[test]
fn peer_that_stalls_at_any_reply_costs_less_than_two_seconds() {
    for (stalled_peer, mut reply_count) in (1..4).flat_map(|peer| (0..5).map(move |count| (peer, count))) {
        let mut cluster = Cluster::new(0, 40);
        cluster.filter = Box::new(move |peer, _, reply| {
            reply_count -= i32::from(peer == stalled_peer);
            (peer != stalled_peer || reply_count >= 0).then_some(reply)
        });
        assert!(cluster.sync_state() < 2 * SECOND_US);
        assert_eq!(count_targets(&cluster), 1);
    }
}

#[test]
fn state_released_halfway_leads_to_a_new_height_from_the_same_peers() {
    let mut cluster = Cluster::new(0, 100);
    cluster.filter = Box::new(|_, request, reply| match request {
        SyncRequest::Chunk { height: 100, index: 2.. } => Some(SyncReply::Unavailable),
        _ => Some(reply),
    });
    assert!(cluster.sync_state() < SECOND_US);
    assert_eq!(count_targets(&cluster), 2);
    let counts = cluster.count_requests(|request| matches!(request, SyncRequest::Manifest { height: 101.. }));
    assert_eq!(Vec::from_iter(counts.into_keys()), [1, 2, 3, 4]);
}

#[test]
fn sole_source_that_stalls_is_abandoned() {
    let mut cluster = Cluster::new(0, 100);
    cluster.filter = Box::new(|peer, request, reply| match request {
        SyncRequest::Manifest { height: 100 } if peer != 1 => Some(SyncReply::Unavailable),
        SyncRequest::Chunk { height: 100, index: 1.. } => None,
        _ => Some(reply),
    });
    assert!(cluster.sync_state() < 15 * SECOND_US);
    assert_eq!(count_targets(&cluster), 2);
}

#[test]
fn state_sync_outlasts_a_partition() {
    let mut cluster = Cluster::new(0, 40);
    cluster.start_state_sync();
    cluster.run_until(|cluster| !cluster.count_requests(is_chunk_request).is_empty());
    cluster.filter = Box::new(|_, _, _| None);
    cluster.run_for(25 * SECOND_US);
    assert!(!cluster.is_state_installed);
    cluster.filter = Box::new(|_, _, reply| Some(reply));
    assert!(cluster.finish_state_sync() < 10 * SECOND_US);
}

/// Calls `check` after starting a state sync whose disk fails at one operation, once for each operation.
fn fail_each_disk_operation(fault: Fault, mut check: impl FnMut(&mut Cluster, u64)) {
    let mut cluster = Cluster::new(5, 60);
    cluster.active_chunk_count = 0;
    let original_disk = cluster.nodes[0].disk.copy_disk();
    cluster.replace_disk(0, original_disk.copy_disk());
    let initial_count = cluster.nodes[0].disk.get_operation_count();
    cluster.sync_state();
    for success_count in 0..cluster.nodes[0].disk.get_operation_count() - initial_count {
        cluster.replace_disk(0, original_disk.copy_disk());
        cluster.nodes[0].disk.plan_fault(success_count, fault);
        cluster.start_state_sync();
        cluster.run_for(SECOND_US / 4);
        check(&mut cluster, success_count);
        assert_eq!(cluster.look_up_id(cluster.get_first_operation(55).id).unwrap().receipts.len(), 1);
    }
}

#[test]
fn crash_at_each_disk_operation_costs_only_time() {
    let mut resumed_count = 0;
    for mode in [CrashMode::KeepUnsynced, CrashMode::DropUnsynced, CrashMode::TearUnsynced] {
        fail_each_disk_operation(Fault::FailUntilCrash, |cluster, success_count| {
            assert!(!cluster.is_state_installed);
            cluster.restart_node(0, mode);
            assert!([5, 65].contains(&cluster.get_height()), "{mode:?} after {success_count} operations");
            cluster.sent_requests.clear();
            let is_behind = cluster.get_height() == 5;
            cluster.sync_state();
            let is_download = |request: &_| is_chunk_request(request) || is_blocks_request(request);
            resumed_count += usize::from(is_behind && cluster.count_requests(is_download).is_empty());
        });
    }
    assert!(resumed_count > 0, "no attempt reused the snapshot and the blocks of the previous one");
}

#[test]
fn failed_write_is_retried() {
    let mut retried_count = 0;
    fail_each_disk_operation(Fault::FailOnce, |cluster, _| {
        cluster.run_for(SECOND_US);
        retried_count += usize::from(cluster.is_state_installed);
        if !cluster.is_state_installed {
            // A failure of the journal stops the node.
            assert!(cluster.nodes[0].store.writer.sync().is_err());
            cluster.restart_node(0, CrashMode::KeepUnsynced);
            cluster.sync_state();
        }
    });
    assert!(retried_count > 0);
}

/// The log has stopped, and only verifier 1 knows that its last block is final.
#[test]
fn peer_that_alone_has_the_highest_head_cannot_hold_the_sync() {
    let mut cluster = Cluster::new(0, 30);
    let other_nodes = cluster.nodes.split_off(2);
    cluster.produce_block();
    cluster.nodes.extend(other_nodes);
    cluster.active_chunk_count = 0;
    cluster.filter = Box::new(|peer, request, reply| {
        (peer != 1 || !matches!(request, SyncRequest::Chunk { .. })).then_some(reply)
    });
    let duration_us = cluster.sync_state();
    assert!(duration_us < 4 * SECOND_US, "the sync took {duration_us} us");
}

/// Verifier 2 is silent, so the old head of verifier 1 is the highest that a blocking set has reached.
#[test]
fn common_head_without_a_state_costs_one_attempt() {
    let mut cluster = Cluster::new(0, 30);
    let (block, certificate) = cluster.blocks[9].clone();
    let old_head = SyncReply::Head { header: Box::new(*block.get_header()), certificate };
    cluster.filter = Box::new(move |peer, request, reply| match (peer, request) {
        (2, _) => None,
        (1, SyncRequest::Head) => Some(old_head.clone()),
        (_, SyncRequest::Manifest { height: 10 }) => Some(SyncReply::Unavailable),
        _ => Some(reply),
    });
    let duration_us = cluster.sync_state();
    assert!(duration_us < 3 * SECOND_US, "the sync took {duration_us} us");
    assert_eq!(count_targets(&cluster), 2);
}
