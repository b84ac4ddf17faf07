//! Concurrent lookups that share queries, and floods of them.

use std::sync::Arc;
use std::time::Duration;

use attestlog_client::{LookupResult, NodeError, ReadError, Reader};
use attestlog_types::wire::{Answer, Query, QueryError};
use attestlog_types::{FinalityProof, NodeIndex, TransferId};
use futures_util::future::join_all;
use parking_lot::Mutex;

use crate::chain::Chain;
use crate::cluster::*;
use crate::timers::discount_stalls;

const NON_SEQUENCERS: [NodeIndex; 6] = [0, 1, 2, 3, 4, OBSERVER];

type LookupHandler = fn(&Chain, NodeIndex, &Query) -> MockReply;

fn answer_honestly(chain: &Chain, node: NodeIndex, query: &Query) -> MockReply {
    Some(chain.answer_query(node, query))
}

/// Makes `nodes` answer lookups with `handler`, and the rest honestly. Returns the number of their lookups.
fn handle_lookups(
    cluster: &MockCluster,
    nodes: impl IntoIterator<Item = NodeIndex>,
    handler: LookupHandler,
) -> Arc<Mutex<usize>> {
    let count = Arc::new(Mutex::new(0));
    let handler_count = count.clone();
    cluster.set_query_handler(nodes, move |chain, node, query| {
        let is_lookup = matches!(query, Query::Lookup { .. });
        *handler_count.lock() += usize::from(is_lookup);
        (if is_lookup { handler } else { answer_honestly })(chain, node, query)
    });
    count
}

fn commit_blocks(cluster: &MockCluster, block_count: usize, block_size: usize) -> Vec<TransferId> {
    let commit_block = |_| {
        let transfers = Vec::from_iter((0..block_size).map(|_| create_transfer(1)));
        cluster.commit_operations(transfers.clone());
        transfers.into_iter().map(|transfer| transfer.id)
    };
    (0..block_count).flat_map(commit_block).collect()
}

/// Checks that each receipt is complete by itself.
async fn look_up_statuses(reader: &Reader, ids: &[TransferId]) -> Vec<&'static str> {
    let look_up_status = async |id: &TransferId| match reader.lookup_id(*id).await.unwrap() {
        LookupResult::Found(receipt) => {
            let (block_receipt, index) = receipt.get_block_receipt();
            let single = block_receipt.extract_entry(index).unwrap();
            single.verify(reader.get_genesis().get_first_committee()).unwrap();
            assert_eq!(single.entries[0].operation.id, *id);
            "found"
        }
        LookupResult::Pending => "pending",
        LookupResult::Expired => "expired",
        other => panic!("{other:?}"),
    };
    join_all(ids.iter().map(look_up_status)).await
}

#[tokio::test]
async fn concurrent_lookups_share_queries_and_get_their_own_results() {
    let _timers = discount_stalls();
    let cluster = MockCluster::start();
    let mut ids = commit_blocks(&cluster, 10, 20);
    ids.extend([ids[0], create_transfer(1).id, create_dated_transfer(-600_000).id]);
    let (reader, expected) =
        (cluster.create_reader(), [vec!["found"; 201], vec!["pending", "expired"]].concat());
    // The second time, the replies have no finality proofs.
    for _ in 0..2 {
        let query_count = handle_lookups(&cluster, NON_SEQUENCERS, answer_honestly);
        assert_eq!(look_up_statuses(&reader, &ids).await, expected);
        // The first lookup, five partitions, and two searches for a blocking set. Each may ask every node.
        assert!((1..=8 * NON_SEQUENCERS.len()).contains(&query_count.lock()), "{query_count:?}");
    }
}

#[tokio::test]
async fn omitted_finality_proof_counts_only_for_a_verified_header() {
    let (cluster, other_cluster) = (MockCluster::start(), MockCluster::start());
    let (ids, reader) = (commit_blocks(&cluster, 2, 1), cluster.create_reader());
    assert_eq!(look_up_statuses(&reader, &ids[..1]).await, ["found"]);
    // It has a valid Merkle proof, for a header at the height that the reader knows.
    let forged_id = commit_blocks(&other_cluster, 1, 1)[0];
    let reply = other_cluster.lock_chain().answer_query(0, &Query::Lookup { ids: vec![forged_id] }).unwrap();
    let Answer::Lookup(forged) = reply.answer else { panic!("{reply:?}") };
    let unverified = cluster.lock_chain().answer_query(0, &Query::Lookup { ids: vec![ids[1]] }).unwrap();
    let Answer::Lookup(unverified) = unverified.answer else { panic!("{unverified:?}") };
    for (id, mut answer) in [(forged_id, forged), (ids[1], unverified)] {
        answer.receipts[0].finality = FinalityProof::new_omitted(answer.receipts[0].finality.header);
        cluster.tamper_with_replies(move |_, _, reply| {
            if let Answer::Lookup(honest_answer) = &mut reply.answer {
                *honest_answer = answer.clone();
            }
        });
        let result = reader.with_pinned_node(MINORITY[0]).lookup_id(id).await;
        assert!(
            matches!(result, Err(ReadError::Node { error: NodeError::InvalidReply(_), .. })),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn old_id_that_no_node_answers_does_not_delay_recent_ones() {
    let _timers = discount_stalls();
    let cluster = MockCluster::start();
    let (ids, old_id) = (commit_blocks(&cluster, 1, 20), create_dated_transfer(-600_000).id);
    cluster.set_query_handler(cluster.keys.committee.get_nodes(), move |chain, node, query| match query {
        Query::Lookup { ids } if ids.contains(&old_id) => None,
        _ => answer_honestly(chain, node, query),
    });
    let reader = cluster.create_reader();
    reader.confirm_fresh_height().await.unwrap();
    tokio::select! {
        biased;
        result = reader.lookup_id(old_id) => panic!("{result:?}"),
        statuses = look_up_statuses(&reader, &ids) => assert_eq!(statuses, ["found"; 20]),
    }
}

#[tokio::test]
async fn shed_lookups_fail_within_the_repeat_budget_and_spare_the_sequencers() {
    const QUERY_COUNT: usize = 200;
    let _timers = discount_stalls();
    let cluster = MockCluster::start();
    let id = commit_blocks(&cluster, 1, 1)[0];
    let query_count = handle_lookups(&cluster, NON_SEQUENCERS, |_, _, _| Some(Err(QueryError::Overloaded)));
    let sequencer_count = handle_lookups(&cluster, [FIRST_SEQUENCER, SECOND_SEQUENCER], answer_honestly);
    let reader = cluster.create_reader();
    reader.confirm_fresh_height().await.unwrap();
    // A derived reader has a queue of its own, so each lookup is a query.
    let look_up =
        async |timeout_ms| reader.with_timeout(Duration::from_millis(timeout_ms)).lookup_id(id).await;
    let is_shed = |result: &_| {
        matches!(result, Err(ReadError::Node { error: NodeError::Query(QueryError::Overloaded), .. }))
    };

    let result = look_up(1_500).await;
    assert!(is_shed(&result), "{result:?}");

    *query_count.lock() = 0;
    let results = join_all((0..QUERY_COUNT).map(|_| look_up(500))).await;
    assert!(results.iter().all(is_shed), "{results:?}");
    // The burst is 40, and at most one second adds 20. Without a budget, each query would go to all six nodes.
    let repeat_count = *query_count.lock() - QUERY_COUNT;
    assert!((1..=40 + 20 + QUERY_COUNT / 8).contains(&repeat_count), "{repeat_count}");
    assert_eq!(*sequencer_count.lock(), 0);
}
