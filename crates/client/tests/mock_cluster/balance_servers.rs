//! Which nodes get the balance queries while some lie, lag, stall or are overloaded.

use std::sync::Arc;
use std::time::Duration;

use attestlog_client::ReadError;
use attestlog_types::NodeIndex;
use attestlog_types::wire::{Answer, Query, QueryError};
use futures_util::future::join_all;
use parking_lot::Mutex;

use crate::chain::Chain;
use crate::cluster::*;
use crate::timers::{discount_stalls, stop_timers};

const SEQUENCERS: [NodeIndex; 2] = [FIRST_SEQUENCER, SECOND_SEQUENCER];
const NON_SEQUENCERS: [NodeIndex; 6] = [0, 1, 2, 3, 4, OBSERVER];

type BalanceHandler = fn(&Chain, NodeIndex, &Query) -> MockReply;

/// Makes `nodes` answer balance queries with `handler`, and rounds honestly. Returns the log of their balance queries.
fn handle_balance_queries(
    cluster: &MockCluster,
    nodes: impl IntoIterator<Item = NodeIndex>,
    handler: BalanceHandler,
) -> Arc<Mutex<Vec<NodeIndex>>> {
    let log = Arc::new(Mutex::new(Vec::new()));
    let queried_nodes = log.clone();
    cluster.set_query_handler(nodes, move |chain, node, query| {
        if !matches!(query, Query::Accounts { .. }) {
            return answer_honestly(chain, node, query);
        }
        queried_nodes.lock().push(node);
        handler(chain, node, query)
    });
    log
}

fn answer_honestly(chain: &Chain, node: NodeIndex, query: &Query) -> MockReply {
    Some(chain.answer_query(node, query))
}

fn forge_balance(chain: &Chain, node: NodeIndex, query: &Query) -> MockReply {
    let mut reply = chain.answer_query(node, query).unwrap();
    if let Answer::Accounts { proof: Some(proof), .. } = &mut reply.answer {
        proof.leaves[0][0].balance += 1;
    }
    Some(Ok(reply))
}

/// Requires that no node that answers balance queries with `handler` gets a second one.
async fn assert_faulty_nodes_are_queried_once(handler: BalanceHandler) {
    let cluster = MockCluster::start();
    let faulty_queries = handle_balance_queries(&cluster, MINORITY.into_iter().chain([OBSERVER]), handler);
    let sequencer_queries = handle_balance_queries(&cluster, SEQUENCERS, answer_honestly);
    let (reader, mut expected_balance, mut remaining_count) = (cluster.create_reader(), 1_000_000, 20);
    // The first choice is random, so only the reads after the first fault count.
    while remaining_count > 0 {
        cluster.commit_operations(vec![create_transfer(1)]);
        expected_balance -= 1;
        let read = reader.read_account(1).await.unwrap();
        assert_eq!(read.get_account().unwrap().balance, expected_balance);
        remaining_count -= usize::from(!faulty_queries.lock().is_empty());
        // An unanswered query counts as late only once it is older than the honest nodes' delays.
        tokio::time::advance(Duration::from_millis(50)).await;
    }
    let mut queried_nodes = faulty_queries.lock().clone();
    queried_nodes.sort_unstable();
    assert!(queried_nodes.is_sorted_by(|left, right| left < right), "{queried_nodes:?}");
    assert_eq!(sequencer_queries.lock().len(), 0);
}

#[tokio::test]
async fn node_that_answers_rounds_and_ignores_a_balance_query_gets_no_second_one() {
    let _timers = discount_stalls();
    assert_faulty_nodes_are_queried_once(|_, _, _| None).await;
}

#[tokio::test]
async fn node_that_answers_with_a_stale_or_forged_balance_gets_no_second_one() {
    // A reply that arrives after that of a hedge is not checked.
    let _timers = stop_timers();
    assert_faulty_nodes_are_queried_once(|chain, node, query| {
        Some(chain.answer_query_at(node, chain.get_height() - 1, query))
    })
    .await;
    assert_faulty_nodes_are_queried_once(forge_balance).await;
}

#[tokio::test]
async fn sequencers_serve_balances_only_if_the_others_fail_or_remain_silent() {
    let _timers = discount_stalls();
    let cases: [(BalanceHandler, u64, bool); 4] = [
        (|_, _, _| Some(Err(QueryError::Overloaded)), 500, false),
        (|_, _, _| None, 500, false),
        (|_, _, _| None, 5_000, true),
        (|_, _, _| Some(Err(QueryError::NotReady)), 500, true),
    ];
    for (index, (handler, timeout_ms, is_served)) in cases.into_iter().enumerate() {
        let cluster = MockCluster::start();
        handle_balance_queries(&cluster, NON_SEQUENCERS, handler);
        let sequencer_queries = handle_balance_queries(&cluster, SEQUENCERS, answer_honestly);
        let reader = cluster.create_reader().with_timeout(Duration::from_millis(timeout_ms));
        assert_eq!(reader.read_account(1).await.is_ok(), is_served, "case {index}");
        assert_eq!(!sequencer_queries.lock().is_empty(), is_served, "case {index}");
    }
}

#[tokio::test]
async fn late_balance_queries_are_repeated_within_the_budget() {
    const QUERY_COUNT: usize = 200;
    let _timers = discount_stalls();
    let cluster = MockCluster::start();
    let queried_nodes = handle_balance_queries(&cluster, NON_SEQUENCERS, |_, _, _| None);
    let (reader, read_timeout) = (cluster.create_reader(), Duration::from_millis(500));
    reader.confirm_fresh_height().await.unwrap();
    // A derived reader has a queue of its own, so each read is a query.
    let read_account = async |_| reader.with_timeout(read_timeout).read_account(1).await.unwrap_err();
    let errors = join_all((0..QUERY_COUNT).map(read_account)).await;
    assert_eq!(errors.into_iter().find(|error| *error != ReadError::Timeout(read_timeout)), None);
    // The burst is 40, and at most one second adds 20. Without a budget, each query would have 5 repeats.
    let repeat_count = queried_nodes.lock().len() - QUERY_COUNT;
    assert!((1..=40 + 20 + QUERY_COUNT / 8).contains(&repeat_count), "{repeat_count}");
}
