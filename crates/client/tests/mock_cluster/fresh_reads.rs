//! Freshness rounds against verifiers that lie, lag, abandon locks or are silent.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use attestlog_client::{FreshnessError, LookupResult, ReadError, Reader};
use attestlog_types::NodeIndex;
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryError, QueryReply};
use futures_util::future::join_all;

use crate::cluster::*;
use crate::timers::discount_stalls;

const SHORT_TIMEOUT: Duration = Duration::from_millis(300);

fn report_height(height: u64) -> MockReply {
    Some(Ok(QueryReply { height: 0, answer: Answer::CommitHeight(height) }))
}

/// Makes `nodes` answer everything as if the log ended at `height`.
fn freeze_nodes(cluster: &MockCluster, nodes: impl IntoIterator<Item = NodeIndex>, height: u64) {
    cluster
        .set_query_handler(nodes, move |chain, node, query| Some(chain.answer_query_at(node, height, query)));
}

async fn read_balance(reader: &Reader) -> Result<i128, ReadError> {
    Ok(reader.read_account(1).await?.get_account().expect("account 1 exists").balance)
}

#[tokio::test]
async fn every_kind_of_read_reflects_a_receipt_of_another_client() {
    let cluster = MockCluster::start();
    cluster.commit_operations(vec![create_transfer(0)]);
    let reader = cluster.create_reader();
    for payment_count in 1..=5 * ROTATION_LENGTH {
        let (old_height, transfer) = (cluster.lock_chain().get_height(), create_transfer(1));
        freeze_nodes(&cluster, cluster.iter_untrusted_nodes(), old_height);
        cluster.commit_operations(vec![transfer]);
        let height = match payment_count % 5 {
            0 => reader.read_account(1).await.unwrap().height,
            1 => reader.read_finality(BlockSelector::Latest).await.unwrap().header.height,
            2 => reader.read_manifest(None).await.unwrap().finality.header.height,
            3 => {
                let batch = reader.read_blocks(old_height + 1, 1, Duration::ZERO).await.unwrap();
                batch.expect("the block is final").finality.header.height
            }
            _ => match reader.lookup_id(transfer.id).await.unwrap() {
                LookupResult::Found(receipt) => receipt.get_height(),
                other => panic!("{other:?}"),
            },
        };
        assert_eq!(height, old_height + 1, "payment {payment_count}");
    }
}

#[tokio::test]
async fn false_commit_heights_neither_block_reads_nor_make_them_stale() {
    for false_height in [0, 1, u64::MAX] {
        let cluster = MockCluster::start();
        cluster.commit_operations(vec![create_transfer(5)]);
        cluster.set_query_handler(MINORITY, move |chain, node, query| match query {
            Query::CommitHeight => report_height(false_height),
            _ => Some(chain.answer_query_at(node, 1, query)),
        });
        // The liars and this verifier are a quorum, so the first one can include a false height.
        assert_eq!(read_balance(&cluster.create_reader()).await, Ok(999_995), "{false_height}");
    }
}

#[tokio::test]
async fn one_honest_verifier_in_the_quorum_exposes_a_final_block() {
    let _timers = discount_stalls();
    let cluster = MockCluster::start();
    cluster.commit_operations(vec![create_transfer(5)]);
    // `MINORITY` and verifier 4 certified block 2. `MINORITY` denies it, and verifier 3 has never seen it.
    freeze_nodes(&cluster, cluster.iter_untrusted_nodes().chain([3]), 1);
    cluster.set_query_handler([4], |chain, node, query| match query {
        Query::CommitHeight => report_height(2),
        _ => Some(chain.answer_query_at(node, 1, query)),
    });
    let reader = cluster.create_reader().with_timeout(Duration::from_secs(2));
    assert_eq!(read_balance(&reader).await, Err(ReadError::NotFresh(FreshnessError::NotFinal { height: 2 })));

    freeze_nodes(&cluster, [OBSERVER], 2);
    assert_eq!(read_balance(&reader.with_timeout(LONG_TIMEOUT)).await, Ok(999_995));
}

#[tokio::test]
async fn read_without_a_quorum_fails_and_min_height_still_answers() {
    for reply in [None, Some(Err(QueryError::NotReady))] {
        let cluster = MockCluster::start();
        let reader = cluster.create_reader();
        reader.confirm_fresh_height().await.unwrap();
        cluster.set_query_handler([4], move |_, _, _| reply.clone());
        let error = read_balance(&reader.with_timeout(SHORT_TIMEOUT)).await.unwrap_err();
        assert!(matches!(error, ReadError::NotFresh(FreshnessError::NoQuorum { .. })), "{error}");
        assert!(error.to_string().contains("min_height=0 still answers"), "{error}");
        assert_eq!(reader.read_finality(BlockSelector::Height(1)).await.unwrap().header.height, 1);
        // A new reader cannot know whether a recovery has replaced that block.
        let new_reader = cluster.create_reader();
        let result = new_reader.with_timeout(SHORT_TIMEOUT).read_finality(BlockSelector::Height(1)).await;
        assert!(matches!(result, Err(ReadError::NotFresh(_))), "{result:?}");
        assert_eq!(read_balance(&new_reader.with_min_height(0)).await, Ok(1_000_000));
    }
}

#[tokio::test]
async fn read_recovers_from_an_abandoned_lock() {
    let cluster = MockCluster::start();
    let mut is_first_round = true;
    cluster.set_query_handler(MAJORITY, move |chain, node, query| match query {
        Query::CommitHeight if std::mem::take(&mut is_first_round) => report_height(9),
        _ => Some(chain.answer_query(node, query)),
    });
    assert_eq!(cluster.create_reader().read_account(1).await.unwrap().height, 1);
}

#[tokio::test]
async fn round_does_not_serve_a_read_that_arrived_after_it_started() {
    let cluster = MockCluster::start();
    let reader = cluster.create_reader();
    let (reply_count, is_released) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicBool::new(false)));
    let (counter, release_flag) = (reply_count.clone(), is_released.clone());
    cluster.commit_operations(vec![create_transfer(5)]);
    // The first read's round gets every reply, and then waits for the certificate of block 2.
    cluster.set_query_handler(cluster.keys.committee.get_nodes(), move |chain, node, query| match query {
        Query::CommitHeight => {
            counter.fetch_add(1, Ordering::SeqCst);
            Some(chain.answer_query(node, query))
        }
        _ => Some(chain.answer_query_at(node, 1 + u64::from(release_flag.load(Ordering::SeqCst)), query)),
    });
    let first_reader = reader.clone();
    let first_read = tokio::spawn(async move { first_reader.confirm_fresh_height().await });
    wait_until(|| reply_count.load(Ordering::SeqCst) >= 5).await;
    cluster.commit_operations(vec![create_transfer(5)]);
    let late_reader = reader.with_timeout(Duration::from_secs(1));
    let (late_result, ()) = tokio::join!(biased; late_reader.confirm_fresh_height(), async { is_released.store(true, Ordering::SeqCst) });
    assert_eq!(first_read.await.unwrap(), Ok(2));
    assert!(matches!(late_result, Err(ReadError::NotFresh(_))), "{late_result:?}");
}

#[tokio::test]
async fn concurrent_reads_share_rounds_and_min_height_runs_only_the_first() {
    let cluster = MockCluster::start();
    let round_count = Arc::new(AtomicUsize::new(0));
    let counter = round_count.clone();
    cluster.set_query_handler([4], move |chain, node, query| {
        counter.fetch_add(usize::from(*query == Query::CommitHeight), Ordering::SeqCst);
        Some(chain.answer_query(node, query))
    });
    let reader = cluster.create_reader();
    read_balance(&reader.with_min_height(1)).await.unwrap();
    round_count.store(0, Ordering::SeqCst);
    read_balance(&reader.with_min_height(1)).await.unwrap();
    assert_eq!(round_count.load(Ordering::SeqCst), 0);

    let start_time = std::time::Instant::now();
    let reads = join_all((0..2_000).map(|index| reader.read_account(1 + index % 200))).await;
    assert!(reads.iter().all(|read| read.as_ref().is_ok_and(|read| read.height == 1)));
    let max_round_count = start_time.elapsed().as_millis() as usize + 1;
    assert!((1..=max_round_count).contains(&round_count.load(Ordering::SeqCst)));
}
