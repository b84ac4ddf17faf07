//! Clients that outlive a recovery of the whole cluster, and nodes that have missed one.

use std::sync::Arc;
use std::time::Duration;

use attestlog_client::http::ProofVerifier;
use attestlog_client::{
    BlockCursor, BlockStream, LogChange, ReadError, Reader, SubmitError, Submitter, SubmitterConfig,
    get_unix_time_us, renew_receipt,
};
use attestlog_types::epoch::EpochConfig;
use attestlog_types::stored_proof::StoredProof;
use attestlog_types::wire::{BlockSelector, Query, QueryError, encode_frame};
use attestlog_types::{NodeIndex, VerifyError};

use crate::chain::Chain;
use crate::cluster::*;
use crate::timers::discount_stalls;

const ORIGINAL_HEIGHT: u64 = 5;
const SHORT_TIMEOUT: Duration = Duration::from_secs(1);
const ALL_NODES: std::ops::RangeInclusive<NodeIndex> = 0..=OBSERVER;

fn append_blocks(chain: &mut Chain, height: u64) {
    while chain.get_height() < height {
        chain.append_block(&[chain.keys.sign_envelope(vec![create_transfer(1)])]);
    }
}

fn start_cluster() -> MockCluster {
    let cluster = MockCluster::start();
    append_blocks(&mut cluster.lock_chain(), ORIGINAL_HEIGHT);
    cluster
}

/// Returns a log of `height` blocks in a new incarnation, which keeps those up to `base_height`.
fn create_recovered_log(cluster: &MockCluster, base_height: u64, height: u64) -> Chain {
    let mut chain = cluster.lock_chain().copy_prefix(base_height);
    chain.recover_log();
    append_blocks(&mut chain, height);
    chain
}

async fn recover_cluster(cluster: &MockCluster, base_height: u64, height: u64) {
    cluster.restart_with_log(create_recovered_log(cluster, base_height, height), ALL_NODES).await;
}

async fn follow_to_head(cluster: &MockCluster) -> BlockStream {
    let mut stream = cluster.create_reader().stream_blocks(1);
    while stream.get_next_height() <= ORIGINAL_HEIGHT {
        stream.read_batch().await.unwrap();
    }
    stream
}

fn assert_log_changed<T: std::fmt::Debug>(result: Result<T, ReadError>) {
    assert!(matches!(result, Err(ReadError::LogChanged(_))), "{result:?}");
}

async fn wait_for_log_change(reader: &Reader) {
    let reader = reader.with_timeout(Duration::from_millis(100));
    let read_until_changed =
        async { while !matches!(reader.read_account(1).await.unwrap_err(), ReadError::LogChanged(_)) {} };
    tokio::time::timeout(LONG_TIMEOUT, read_until_changed).await.unwrap();
}

#[tokio::test]
async fn reader_stream_and_submitter_continue_if_their_head_survives() {
    let cluster = start_cluster();
    let (mut stream, reader) = (follow_to_head(&cluster).await, cluster.create_reader());
    let config = SubmitterConfig { timeout: LONG_TIMEOUT, ..SubmitterConfig::default() };
    let submitter = Submitter::start(&reader, cluster.keys.signer_key.clone(), config).await.unwrap();
    for _ in 0..2 {
        let height = cluster.lock_chain().get_height();
        recover_cluster(&cluster, height, height).await;
        assert_eq!(
            describe_outcomes(&submitter.submit(vec![create_transfer(1)]).await.unwrap()),
            ["committed"]
        );
        assert_eq!(reader.read_account(1).await.unwrap().height, height + 1);
        assert_eq!(stream.read_batch().await.unwrap().finality.header.height, height + 1);
        assert_eq!(reader.get_epochs().get_checkpoint(), cluster.lock_chain().epochs.get_checkpoint());
    }
}

#[tokio::test]
async fn running_stream_stops_whatever_the_length_of_the_restored_log() {
    let check_height = async |height| {
        let cluster = start_cluster();
        let mut stream = follow_to_head(&cluster).await;
        recover_cluster(&cluster, 1, height).await;
        assert_log_changed(stream.read_batch().await);
        assert_log_changed(stream.read_batch().await);
        assert_eq!(stream.get_next_height(), ORIGINAL_HEIGHT + 1);
    };
    futures_util::future::join_all([1, 3, ORIGINAL_HEIGHT, 9].map(check_height)).await;
}

#[tokio::test]
async fn stored_cursor_resumes_only_the_log_that_contains_it() {
    let cluster = start_cluster();
    let cursor = follow_to_head(&cluster).await.get_cursor().unwrap();
    assert_eq!(cluster.create_reader().check_cursor(cursor).await, Ok(()));
    recover_cluster(&cluster, ORIGINAL_HEIGHT, ORIGINAL_HEIGHT + 1).await;
    let batch = cluster.create_reader().resume_blocks(cursor).read_batch().await.unwrap();
    assert_eq!(batch.blocks[0].get_header().parent_hash, cursor.hash);

    let replaced = LogChange::Replaced { height: ORIGINAL_HEIGHT };
    let shortened = LogChange::Shortened { height: ORIGINAL_HEIGHT, log_height: 3 };
    for (height, expected) in [(3, shortened), (ORIGINAL_HEIGHT, replaced), (9, replaced)] {
        recover_cluster(&cluster, 1, height).await;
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
            let cluster = start_cluster();
            let reader = cluster.create_reader();
            let reader = min_height.map_or(reader.clone(), |height| reader.with_min_height(height));
            assert_eq!(reader.read_account(1).await.unwrap().height, ORIGINAL_HEIGHT);
            recover_cluster(&cluster, 1, height).await;
            assert_log_changed(reader.read_account(1).await);
        }
    }
}

#[tokio::test]
async fn idle_reader_never_serves_a_log_that_was_rolled_back_without_a_recovery() {
    for height in [3, ORIGINAL_HEIGHT, 9] {
        let cluster = start_cluster();
        let reader = cluster.create_reader();
        reader.confirm_fresh_height().await.unwrap();
        let mut chain = cluster.lock_chain().copy_prefix(1);
        append_blocks(&mut chain, height);
        cluster.restart_with_log(chain, ALL_NODES).await;
        assert_log_changed(reader.read_account(1).await);
    }
}

#[tokio::test]
async fn reader_follows_a_second_recovery_from_an_earlier_backup_only_if_its_head_survives() {
    for reads_first_recovery in [false, true] {
        let cluster = start_cluster();
        let (reader, second_log) =
            (cluster.create_reader(), create_recovered_log(&cluster, ORIGINAL_HEIGHT, 9));
        recover_cluster(&cluster, ORIGINAL_HEIGHT, ORIGINAL_HEIGHT + u64::from(reads_first_recovery)).await;
        reader.confirm_fresh_height().await.unwrap();
        cluster.restart_with_log(second_log, ALL_NODES).await;
        let replaced = LogChange::Replaced { height: ORIGINAL_HEIGHT + 1 }.into();
        assert_eq!(
            reader.confirm_fresh_height().await,
            if reads_first_recovery { Err(replaced) } else { Ok(9) }
        );
    }
}

#[tokio::test]
async fn reader_never_returns_to_an_incarnation_that_it_has_left() {
    let cluster = start_cluster();
    let (reader, original_log) = (cluster.create_reader(), cluster.lock_chain().copy_log());
    let logs = [(); 2].map(|()| create_recovered_log(&cluster, ORIGINAL_HEIGHT, ORIGINAL_HEIGHT));
    for log in &logs {
        cluster.restart_with_log(log.copy_log(), ALL_NODES).await;
        reader.confirm_fresh_height().await.unwrap();
    }
    for log in [&logs[0], &original_log] {
        cluster.restart_with_log(log.copy_log(), ALL_NODES).await;
        assert!(reader.with_timeout(SHORT_TIMEOUT).confirm_fresh_height().await.is_err());
        assert_eq!(reader.search_epochs().await.get_incarnation(), logs[1].epochs.get_incarnation());
    }
}

#[tokio::test]
async fn abandoned_proof_moves_no_reader() {
    let cluster = start_cluster();
    let (reader, abandoned_log) = (cluster.create_reader(), Arc::new(create_recovered_log(&cluster, 1, 1)));
    reader.confirm_fresh_height().await.unwrap();
    // No quorum signs in its incarnation, so the observer can relay only a round of the running one.
    cluster.set_query_handler([OBSERVER], move |chain, node, query| {
        Some(
            if matches!(query, Query::EpochProofs { .. }) { &abandoned_log } else { chain }
                .answer_query(node, query),
        )
    });
    assert!(reader.search_epochs().await.get_incarnation().is_initial());
    assert_eq!(reader.read_account(1).await.unwrap().height, ORIGINAL_HEIGHT);
}

#[tokio::test]
async fn checkpoint_replaces_the_round_of_a_reader_with_a_minimum_height() {
    let cluster = start_cluster();
    recover_cluster(&cluster, 1, 3).await;
    cluster.set_query_handler(ALL_NODES, |chain, node, query| match query {
        Query::FreshHead { .. } | Query::CommitHeight => Some(Err(QueryError::NotReady)),
        _ => Some(chain.answer_query(node, query)),
    });
    let reader = cluster.create_reader().with_min_height(0);
    assert!(reader.with_timeout(SHORT_TIMEOUT).read_account(1).await.is_err());
    let reader = cluster.create_reader().with_min_height(0);
    reader.require_checkpoint(cluster.lock_chain().epochs.get_checkpoint()).unwrap();
    assert_eq!(reader.read_account(1).await.unwrap().height, 3);
}

#[tokio::test]
async fn submitter_sends_nothing_to_the_restored_log() {
    let cluster = start_cluster();
    let (reader, key) = (cluster.create_reader(), cluster.keys.signer_key.clone());
    let submitter = Submitter::start(&reader, key, SubmitterConfig::default()).await.unwrap();
    submitter.submit(vec![create_transfer(1)]).await.unwrap();
    recover_cluster(&cluster, 1, 9).await;
    wait_until(|| reader.check_log_unchanged().is_err()).await;
    let error = submitter.submit(vec![create_transfer(1)]).await.unwrap_err();
    assert_eq!(error, SubmitError::Read(LogChange::Replaced { height: ORIGINAL_HEIGHT + 1 }.into()));
    assert_eq!(cluster.lock_chain().get_height(), 9);
}

#[tokio::test]
async fn submitter_connects_without_a_round_and_accepts_no_receipt_before_one() {
    let cluster = start_cluster();
    cluster.set_query_handler(cluster.keys.committee.get_nodes(), |chain, node, query| match query {
        Query::FreshHead { .. } | Query::CommitHeight => Some(Err(QueryError::NotReady)),
        _ => Some(chain.answer_query(node, query)),
    });
    let config = SubmitterConfig { timeout: Duration::from_millis(500), ..SubmitterConfig::default() };
    let (submitter, transfer) = (cluster.start_submitter_with(config).await, create_transfer(1));
    assert_eq!(describe_outcomes(&submitter.submit(vec![transfer]).await.unwrap()), ["pending"]);
    assert!(cluster.lock_chain().list_entries().iter().any(|logged| logged.entry.operation == transfer));
}

#[tokio::test]
async fn stored_receipts_and_renewals_verify_only_if_their_block_survives() {
    let cluster = start_cluster();
    let (reader, mut receipts) = (cluster.create_reader(), Vec::new());
    // The block at height 2 has position 0.
    for height in [3, 4] {
        let stored = StoredProof::without_renewal(cluster.lock_chain().prove_entry(height - 2));
        let renewed =
            stored.clone().replace_finality(reader.renew_header(height).await.unwrap().into()).unwrap();
        receipts.extend([stored, renewed].map(|receipt| (height, receipt.encode())));
    }
    recover_cluster(&cluster, 3, 9).await;
    let reader = cluster.create_reader();
    let renewed = reader.renew_header(9).await.unwrap();
    assert_eq!(borsh::from_slice(&encode_frame(&renewed)).ok().as_ref(), Some(&renewed));
    assert_eq!(renewed.renewal.verify_header(&reader.get_epochs(), &renewed.header), Ok(()));
    let (epochs, verifier) = (reader.get_epochs(), ProofVerifier::new(reader.get_epochs()));
    for (height, receipt) in receipts {
        let results = (
            verifier.verify_entries(&receipt),
            renew_receipt(&epochs, &receipt, |it| reader.renew_header(it)).await,
        );
        let errors = [results.0.err().map(|it| it.to_string()), results.1.err().map(|it| it.to_string())];
        for error in errors {
            let expected = VerifyError::ReplacedBlock { height }.to_string();
            assert_eq!(error.map(|error| error.ends_with(&expected)), (height > 3).then_some(true));
        }
    }
}

fn remove_majority(config: &mut EpochConfig) {
    config.nodes.retain(|node| !MAJORITY.contains(&node.id));
}

#[tokio::test]
async fn reader_reports_a_restore_that_undoes_a_replacement_of_the_verifiers() {
    let cluster = MockCluster::start();
    cluster.lock_chain().end_epoch(remove_majority);
    let (reader, replaced_log) = (cluster.create_reader(), cluster.lock_chain().copy_log());
    reader.confirm_fresh_height().await.unwrap();
    assert_eq!(reader.get_committee().epoch, 1);
    cluster.set_query_handler(cluster.iter_untrusted_nodes(), |_, _, _| Some(Err(QueryError::NotReady)));
    recover_cluster(&cluster, 1, 9).await;
    wait_for_log_change(&reader).await;

    let informed = Reader::from_epochs(reader.get_epochs(), None, &cluster.addresses, TOKEN).unwrap();
    informed.require_checkpoint(cluster.lock_chain().epochs.get_checkpoint()).unwrap();
    assert_eq!(informed.with_timeout(LONG_TIMEOUT).confirm_fresh_height().await, Ok(9));

    // The retired keys may have forged that recovery, so they have stopped nothing.
    cluster.set_query_handler(ALL_NODES, |chain, node, query| Some(chain.answer_query(node, query)));
    cluster.restart_with_log(replaced_log, ALL_NODES).await;
    assert_eq!(reader.read_account(1).await.unwrap().height, 2);
}

/// Recovers the cluster at height 1, to a log of `height` blocks. The observer keeps the replaced log. If it `is_lying`, it
/// claims the new incarnation and shows the new headers.
async fn recover_without_observer(cluster: MockCluster, height: u64, is_lying: bool) -> MockCluster {
    let replaced_log = Arc::new(cluster.lock_chain().copy_log());
    cluster.set_query_handler([OBSERVER], move |chain, node, query| {
        let is_disguised = is_lying && matches!(query, Query::Finality(_));
        Some(if is_disguised { chain } else { &replaced_log }.answer_query(node, query))
    });
    let nodes = ALL_NODES.filter(|node| is_lying || *node != OBSERVER);
    cluster.restart_with_log(create_recovered_log(&cluster, 1, height), nodes).await;
    cluster
}

#[tokio::test]
async fn node_that_missed_a_restore_stops_no_reader() {
    for is_lying in [false, true] {
        let reader = recover_without_observer(start_cluster(), 3, is_lying).await.create_reader();
        reader.confirm_fresh_height().await.unwrap();
        let pinned_reader = reader.with_pinned_node(OBSERVER).with_min_height(0).with_timeout(SHORT_TIMEOUT);
        assert!(pinned_reader.read_account(1).await.is_err());
        assert_eq!(reader.read_account(1).await.unwrap().height, 3);
    }
}

/// Returns whether a new reader accepts the observer's block at height 2.
async fn is_replaced_block_read(cluster: &MockCluster) -> bool {
    let reader = cluster.create_reader().with_pinned_node(OBSERVER).with_timeout(2 * SHORT_TIMEOUT);
    reader.read_blocks(2, 1, Duration::ZERO).await.is_ok()
}

#[tokio::test]
async fn new_reader_refuses_the_blocks_of_a_node_that_missed_a_restore_or_lies() {
    let check_case = async |(height, is_lying)| {
        let cluster = recover_without_observer(start_cluster(), height, is_lying).await;
        assert!(!is_replaced_block_read(&cluster).await, "a replaced block was read");
        for reader in [cluster.create_reader(), cluster.create_reader().with_min_height(0)] {
            assert_eq!(reader.read_finality(BlockSelector::Latest).await.unwrap().header.height, height);
        }
    };
    let _timers = discount_stalls();
    futures_util::future::join_all(
        [(1, false), (3, false), (9, false), (3, true), (9, true)].map(check_case),
    )
    .await;
}

#[tokio::test]
async fn new_reader_refuses_a_replaced_block_whose_height_the_verifiers_have_pruned() {
    let cluster = recover_without_observer(start_cluster(), 9, true).await;
    cluster.set_query_handler(MINORITY.into_iter().chain(MAJORITY), |chain, node, query| match query {
        Query::Finality(BlockSelector::Height(_)) => Some(Err(QueryError::Pruned("pruned".into()))),
        _ => Some(chain.answer_query(node, query)),
    });
    assert!(!is_replaced_block_read(&cluster).await, "a replaced block was read");
}

#[tokio::test]
async fn new_reader_refuses_a_replaced_block_while_the_verifiers_are_silent() {
    let cluster = recover_without_observer(start_cluster(), 9, false).await;
    cluster.set_query_handler(0..OBSERVER, |_, _, _| None);
    assert!(!is_replaced_block_read(&cluster).await, "a replaced block was read");
}

/// The observer keeps a lost epoch, which `change` has configured, and the returned reader has heard of it.
async fn start_with_dropped_epoch(height: u64, change: fn(&mut EpochConfig)) -> (MockCluster, Reader) {
    let cluster = MockCluster::start();
    cluster.lock_chain().end_epoch(change);
    let reader = cluster.create_reader();
    assert_eq!(reader.search_epochs().await.get_latest().epoch, 1);
    (recover_without_observer(cluster, height, false).await, reader)
}

#[tokio::test]
async fn reader_leaves_a_dropped_epoch() {
    for height in [1, 2, 9] {
        let (_cluster, reader) = start_with_dropped_epoch(height, |config| config.nodes[0].stake += 1).await;
        assert_eq!(reader.read_finality(BlockSelector::Height(height)).await.unwrap().header.height, height);
        assert_eq!(reader.search_epochs().await.get_latest().epoch, 0, "height {height}");
    }
}

#[tokio::test]
async fn reader_that_knows_the_recovery_adopts_no_dropped_epoch() {
    let (cluster, _) = start_with_dropped_epoch(9, remove_majority).await;
    let reader =
        Reader::from_epochs(cluster.lock_chain().epochs.clone(), None, &cluster.addresses, TOKEN).unwrap();
    assert_eq!(reader.search_epochs().await.get_latest().epoch, 0);
    assert_eq!(reader.with_timeout(LONG_TIMEOUT).read_account(1).await.unwrap().height, 9);
}

/// The reader cannot tell this recovery from a forgery of retired keys, so it must read neither log.
#[tokio::test]
async fn new_reader_stops_if_only_retired_keys_contradict_an_epoch() {
    let (_cluster, reader) = start_with_dropped_epoch(9, remove_majority).await;
    wait_for_log_change(&reader).await;
    assert_log_changed(reader.with_min_height(0).with_pinned_node(OBSERVER).read_account(1).await);
}

#[tokio::test]
async fn reader_reports_a_restore_if_its_lost_block_was_dated_ahead() {
    let cluster = MockCluster::start();
    cluster.lock_chain().append_block_at(get_unix_time_us() + 3_600_000_000, &[]);
    let reader = cluster.create_reader();
    reader.confirm_fresh_height().await.unwrap();
    recover_cluster(&cluster, 1, 9).await;
    assert_log_changed(reader.read_account(1).await);
}
