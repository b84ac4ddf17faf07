//! Clients that outlive a restore of the whole cluster from an older backup.

use std::time::Duration;

use attestlog_client::{
    BlockCursor, BlockStream, LogChange, ReadError, SubmitError, Submitter, SubmitterConfig,
};
use attestlog_types::wire::QueryError;

use crate::chain::Chain;
use crate::cluster::*;

const ORIGINAL_HEIGHT: u64 = 5;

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
