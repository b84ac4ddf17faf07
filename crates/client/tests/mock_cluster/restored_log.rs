//! Clients that outlive a restore of the whole cluster from an older backup.

use std::sync::Arc;
use std::time::Duration;

use attestlog_client::{
    BlockCursor, BlockStream, LogChange, ReadError, SubmitError, Submitter, SubmitterConfig, get_unix_time_us,
};
use attestlog_types::NodeIndex;
use attestlog_types::epoch::EpochConfig;
use attestlog_types::holdings::Holdings;
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryError, QueryReply};

use crate::chain::Chain;
use crate::cluster::*;
use crate::timers::stop_timers;

const ORIGINAL_HEIGHT: u64 = 5;
const REPLACED_AGE_US: u64 = 60_000_000;

fn append_blocks(cluster: &MockCluster, height: u64) {
    while cluster.lock_chain().get_height() < height {
        cluster.commit_operations(vec![create_transfer(1)]);
    }
}

/// Replaces the log by another of `height` blocks, and closes every connection.
fn restore_cluster(cluster: &MockCluster, height: u64) {
    *cluster.lock_chain() = Chain::new(cluster.keys.clone());
    append_blocks(cluster, height);
    cluster.keys.committee.get_nodes().for_each(|node| cluster.restart_node(node));
    cluster.set_accepting(FIRST_SEQUENCER, true);
}

async fn follow_to_head(cluster: &MockCluster) -> BlockStream {
    append_blocks(cluster, ORIGINAL_HEIGHT);
    let mut stream = cluster.create_reader().stream_blocks(1);
    while stream.get_next_height() <= ORIGINAL_HEIGHT {
        stream.read_batch().await.unwrap();
    }
    stream
}

fn assert_log_changed<T: std::fmt::Debug>(result: Result<T, ReadError>) {
    assert!(matches!(result, Err(ReadError::LogChanged(_))), "{result:?}");
}

#[tokio::test]
async fn running_stream_stops_whatever_the_length_of_the_restored_log() {
    let check_height = async |height| {
        let cluster = MockCluster::start();
        let mut stream = follow_to_head(&cluster).await;
        restore_cluster(&cluster, height);
        assert_log_changed(stream.read_batch().await);
        assert_log_changed(stream.read_batch().await);
        assert_eq!(stream.get_next_height(), ORIGINAL_HEIGHT + 1);
    };
    futures_util::future::join_all([1, 3, ORIGINAL_HEIGHT, 9].map(check_height)).await;
}

#[tokio::test]
async fn stored_cursor_resumes_only_the_log_that_contains_it() {
    let cluster = MockCluster::start();
    let cursor = follow_to_head(&cluster).await.get_cursor().unwrap();
    assert_eq!(cluster.create_reader().check_cursor(cursor).await, Ok(()));
    append_blocks(&cluster, ORIGINAL_HEIGHT + 1);
    let batch = cluster.create_reader().resume_blocks(cursor).read_batch().await.unwrap();
    assert_eq!(batch.blocks[0].get_header().parent_hash, cursor.hash);

    let replaced = LogChange::Replaced { height: ORIGINAL_HEIGHT };
    let shortened = LogChange::Shortened { height: ORIGINAL_HEIGHT, log_height: 3 };
    for (height, expected) in [(3, shortened), (ORIGINAL_HEIGHT, replaced), (9, replaced)] {
        restore_cluster(&cluster, height);
        let result = cluster.create_reader().resume_blocks(cursor).read_batch().await;
        assert_eq!(result.err(), Some(expected.into()));
        assert_eq!(cluster.create_reader().check_cursor(cursor).await, Err(expected.into()));
    }
    let genesis_cursor = BlockCursor::from_header(cluster.keys.genesis.get_header());
    assert_eq!(cluster.create_reader().resume_blocks(genesis_cursor).read_batch().await.err(), None);
}

#[tokio::test]
async fn idle_reader_never_serves_the_restored_log() {
    for height in [3, ORIGINAL_HEIGHT, 9] {
        for min_height in [None, Some(0)] {
            let cluster = MockCluster::start();
            append_blocks(&cluster, ORIGINAL_HEIGHT);
            let reader = cluster.create_reader();
            let reader = min_height.map_or(reader.clone(), |height| reader.with_min_height(height));
            assert_eq!(reader.read_account(1).await.unwrap().height, ORIGINAL_HEIGHT);
            restore_cluster(&cluster, height);
            let result = reader.read_account(1).await;
            if height < ORIGINAL_HEIGHT && min_height.is_some() {
                assert!(result.is_err(), "{result:?}");
            } else {
                assert_log_changed(result);
            }
        }
    }
}

#[tokio::test]
async fn submitter_sends_nothing_to_the_restored_log() {
    let cluster = MockCluster::start();
    append_blocks(&cluster, ORIGINAL_HEIGHT);
    let (reader, key) = (cluster.create_reader(), cluster.keys.signer_key.clone());
    let submitter = Submitter::start(&reader, key, SubmitterConfig::default()).await.unwrap();
    submitter.submit(vec![create_transfer(1)]).await.unwrap();
    restore_cluster(&cluster, 9);
    wait_until(|| reader.check_log_unchanged().is_err()).await;
    let error = submitter.submit(vec![create_transfer(1)]).await.unwrap_err();
    assert_eq!(error, SubmitError::Read(LogChange::Replaced { height: ORIGINAL_HEIGHT + 1 }.into()));
    assert_eq!(cluster.lock_chain().get_height(), 9);
}

#[tokio::test]
async fn reader_reports_a_restore_that_undoes_a_replacement_of_the_verifiers() {
    let cluster = MockCluster::start();
    cluster.lock_chain().end_epoch(|config| config.nodes.retain(|node| !MAJORITY.contains(&node.id)));
    let reader = cluster.create_reader();
    reader.confirm_fresh_height().await.unwrap();
    assert_eq!(reader.get_committee().epoch, 1);
    cluster.set_query_handler(cluster.iter_untrusted_nodes(), |_, _, _| Some(Err(QueryError::NotReady)));
    restore_cluster(&cluster, 9);
    let reader = reader.with_timeout(Duration::from_millis(100));
    let wait_for_change =
        async { while !matches!(reader.read_account(1).await, Err(ReadError::LogChanged(_))) {} };
    tokio::time::timeout(LONG_TIMEOUT, wait_for_change).await.unwrap();
}

/// Restores the cluster to a log of `height` blocks. The observer keeps a replaced one, which is a minute older.
fn start_with_stale_observer(height: u64, is_lying: bool) -> MockCluster {
    let cluster = MockCluster::start();
    let mut replaced_log = Chain::new(cluster.keys.clone());
    while replaced_log.get_height() < ORIGINAL_HEIGHT {
        replaced_log.append_block_at(get_unix_time_us() - REPLACED_AGE_US, &[]);
    }
    append_blocks(&cluster, height);
    let replaced_log = Arc::new(replaced_log);
    cluster.set_query_handler([OBSERVER], move |chain, node, query| {
        let is_disguised = is_lying && matches!(query, Query::Finality(_));
        let log: &Chain = if is_disguised { chain } else { &replaced_log };
        Some(log.answer_query(node, query))
    });
    cluster
}

#[tokio::test]
async fn node_that_missed_a_restore_stops_no_reader() {
    let cluster = start_with_stale_observer(3, false);
    let reader = cluster.create_reader();
    reader.confirm_fresh_height().await.unwrap();
    let pinned_reader = reader.with_pinned_node(OBSERVER).with_min_height(0);
    assert!(pinned_reader.read_finality(BlockSelector::Latest).await.is_err());
    assert_eq!(reader.read_account(1).await.unwrap().height, 3);
}

/// Returns whether a new reader accepts the observer's block at height 2.
async fn is_replaced_block_read(cluster: &MockCluster) -> bool {
    let reader = cluster.create_reader().with_pinned_node(OBSERVER);
    reader.read_blocks(2, 1, Duration::ZERO).await.is_ok()
}

#[tokio::test]
async fn new_reader_refuses_the_blocks_of_a_node_that_missed_a_restore() {
    let _timers = stop_timers();
    for height in [3, 9] {
        assert!(!is_replaced_block_read(&start_with_stale_observer(height, false)).await);
    }
}

#[tokio::test]
async fn new_reader_refuses_a_replaced_head_before_the_first_new_block() {
    let (_timers, cluster) = (stop_timers(), start_with_stale_observer(1, false));
    let reader = cluster.create_reader();
    let error = reader.query_node(OBSERVER, Query::Finality(BlockSelector::Latest)).await.unwrap_err();
    assert!(error.to_string().contains("a quorum of verifiers has not reached"), "{error}");
}

/// Makes `nodes` state that the log pauses around the replaced blocks. If `is_pruned`, they have no old headers.
fn state_pause(cluster: &MockCluster, nodes: impl IntoIterator<Item = NodeIndex>, is_pruned: bool) {
    let replaced_times_us = vec![get_unix_time_us() - 2 * REPLACED_AGE_US..=get_unix_time_us() - 1_000_000];
    let holdings = Holdings { replaced_times_us, ..Holdings::default() };
    cluster.set_query_handler(nodes, move |chain, node, query| {
        let answer = match query {
            Query::Holdings => Answer::Holdings(holdings.clone().into()),
            Query::Finality(BlockSelector::Height(_)) if is_pruned => {
                return Some(Err(QueryError::Pruned("pruned".into())));
            }
            _ => return Some(chain.answer_query(node, query)),
        };
        Some(Ok(QueryReply { height: chain.get_height(), answer }))
    });
}

#[tokio::test]
async fn new_reader_refuses_a_replaced_block_from_a_node_that_shows_the_current_head() {
    let (_timers, cluster) = (stop_timers(), start_with_stale_observer(9, true));
    state_pause(&cluster, MAJORITY, false);
    assert!(!is_replaced_block_read(&cluster).await, "a replaced block was read");
}

#[tokio::test]
async fn new_reader_refuses_a_replaced_block_whose_height_the_verifiers_have_pruned() {
    let (_timers, cluster) = (stop_timers(), start_with_stale_observer(9, true));
    state_pause(&cluster, MINORITY.into_iter().chain(MAJORITY), true);
    assert!(!is_replaced_block_read(&cluster).await, "a replaced block was read");
}

#[tokio::test]
async fn minority_that_states_a_false_pause_hides_no_block() {
    let (_timers, cluster) = (stop_timers(), MockCluster::start());
    cluster.lock_chain().append_block_at(get_unix_time_us() - REPLACED_AGE_US, &[]);
    state_pause(&cluster, MINORITY, false);
    cluster.set_query_handler(MAJORITY, |_, _, _| Some(Err(QueryError::NotReady)));
    cluster.lock_chain().append_block(&[]);
    let reader = cluster.create_reader().with_pinned_node(OBSERVER);
    assert!(reader.read_finality(BlockSelector::Height(2)).await.is_ok());
}

/// A known issue: release 0.2.0 recovered the log, or the replaced log was dated ahead.
#[tokio::test]
#[should_panic(expected = "a replaced block was read")]
async fn new_reader_refuses_a_replaced_block_from_a_liar_although_no_pause_is_stated() {
    let (_timers, cluster) = (stop_timers(), start_with_stale_observer(9, true));
    assert!(!is_replaced_block_read(&cluster).await, "a replaced block was read");
}

/// A known issue: to this reader, the case equals a stopped log, for which a minimum height must still be answered.
#[tokio::test]
#[should_panic(expected = "a replaced block was read")]
async fn new_reader_refuses_a_replaced_block_while_the_verifiers_are_silent() {
    let cluster = start_with_stale_observer(9, false);
    cluster.set_query_handler(MINORITY.into_iter().chain(MAJORITY), |_, _, _| None);
    assert!(!is_replaced_block_read(&cluster).await, "a replaced block was read");
}

/// Restores the cluster to a log of `height` blocks. The observer keeps the lost epoch, which `change` has configured.
fn start_with_dropped_epoch(height: u64, change: fn(&mut EpochConfig)) -> MockCluster {
    let cluster = MockCluster::start();
    let mut replaced_log = cluster.lock_chain().copy_log();
    replaced_log.end_epoch_at(get_unix_time_us() - REPLACED_AGE_US, change);
    let replaced_log = Arc::new(replaced_log);
    cluster.set_query_handler([OBSERVER], move |_, node, query| Some(replaced_log.answer_query(node, query)));
    append_blocks(&cluster, height);
    cluster
}

#[tokio::test]
async fn new_reader_adopts_no_dropped_epoch() {
    let _timers = stop_timers();
    let changes: [fn(&mut EpochConfig); 2] = [
        |config| config.nodes[0].stake += 1,
        |config| config.nodes.retain(|node| !MAJORITY.contains(&node.id)),
    ];
    for (height, change) in [1, 2, 9].into_iter().flat_map(|height| changes.map(|change| (height, change))) {
        let cluster = start_with_dropped_epoch(height, change);
        let reader = cluster.create_reader().with_min_height(0).with_pinned_node(MAJORITY[0]);
        assert_eq!(reader.search_epochs().await.get_latest().epoch, 0, "height {height}");
        assert_eq!(reader.read_finality(BlockSelector::Height(height)).await.unwrap().header.height, height);
    }
}

/// The reader cannot tell this restore from a second history of retired keys, so it must read neither log.
#[tokio::test]
async fn new_reader_stops_if_only_retired_keys_contradict_an_epoch() {
    let _timers = stop_timers();
    let cluster =
        start_with_dropped_epoch(9, |config| config.nodes.retain(|node| !MAJORITY.contains(&node.id)));
    cluster.set_query_handler(MINORITY, |_, _, _| Some(Err(QueryError::NotReady)));
    let reader = cluster.create_reader().with_min_height(0);
    assert_eq!(reader.search_epochs().await.get_latest().epoch, 0);
    assert_log_changed(reader.with_pinned_node(OBSERVER).read_finality(BlockSelector::Latest).await);
}

#[tokio::test]
async fn reader_reports_a_restore_if_its_lost_block_was_dated_ahead() {
    let cluster = MockCluster::start();
    cluster.lock_chain().append_block_at(get_unix_time_us() + 3_600_000_000, &[]);
    let reader = cluster.create_reader();
    reader.confirm_fresh_height().await.unwrap();
    restore_cluster(&cluster, 9);
    let reader = reader.with_timeout(Duration::from_millis(500));
    // The verifiers are asked in the background, and no read may succeed meanwhile.
    let wait_for_change =
        async { while !matches!(reader.read_account(1).await.unwrap_err(), ReadError::LogChanged(_)) {} };
    tokio::time::timeout(LONG_TIMEOUT, wait_for_change).await.unwrap();
}
