//! Lookups while a node does not answer.

use std::time::Duration;

use attestlog_client::LookupResult;
use attestlog_types::Operation;
use attestlog_types::wire::{Answer, Query};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::*;
use crate::timers::discount_stalls;

/// Half of `LONG_TIMEOUT`, for which a lookup waits for a silent node.
const MAX_DELAY: Duration = Duration::from_secs(30);
const PRUNED_OFFSET_MS: i64 = -600_000;

/// Returns a cluster that has pruned all ids before the returned payment, except on its silent observer.
fn start_with_silent_holder() -> (MockCluster, Operation) {
    let (cluster, payment) = (MockCluster::start(), create_dated_transfer(-120_000));
    let envelope = cluster.keys.sign_envelope(vec![payment]);
    cluster.lock_chain().append_block_at(payment.id.get_time_ms() * 1000, &[envelope]);
    cluster.lock_chain().append_block(&[]);
    cluster.set_query_handler(cluster.keys.committee.get_nodes(), move |chain, node, query| {
        let mut reply = chain.answer_query(node, query);
        if let (Query::Lookup { ids }, Ok(Answer::Lookup(answer))) =
            (query, reply.as_mut().map(|it| &mut it.answer))
        {
            answer.pruned = Vec::from_iter(ids.iter().copied().filter(|id| *id < payment.id));
            (answer.unavailable, answer.absence) = (answer.pruned.clone(), None);
        }
        (node != OBSERVER).then_some(reply)
    });
    (cluster, payment)
}

fn create_pruned_transfers(count: i64) -> Vec<Operation> {
    Vec::from_iter((0..count).map(|index| create_dated_transfer(PRUNED_OFFSET_MS - 256 * index)))
}

#[tokio::test]
async fn retries_of_pruned_ids_delay_no_other_retry() {
    let (cluster, payment) = start_with_silent_holder();
    let submitter = cluster.start_submitter().await;
    // Each is sent alone, so that they occupy every concurrent lookup.
    for operation in create_pruned_transfers(8) {
        submitter.submit_with_callback(vec![operation], |_, _| {}).unwrap();
        sleep(Duration::from_millis(20)).await;
    }
    let outcomes = timeout(MAX_DELAY, submitter.submit(vec![payment])).await.unwrap().unwrap();
    assert_eq!(describe_outcomes(&outcomes), ["committed"]);
}

#[tokio::test]
async fn old_retry_ends_at_its_deadline_with_the_outcomes_that_are_known() {
    let (cluster, payment) = start_with_silent_holder();
    let (reader, operations) =
        (cluster.create_reader(), [create_pruned_transfers(1_100), vec![payment]].concat());
    let read = reader.read_old_outcomes(&operations, Instant::now() + Duration::from_secs(8));
    let outcomes = describe_outcomes(&timeout(MAX_DELAY, read).await.unwrap().unwrap());
    assert_eq!(outcomes, [vec!["pending"; 1_100], vec!["committed"]].concat());
}

#[tokio::test]
async fn lookup_passes_many_silent_nodes_within_its_timeout() {
    let _timers = discount_stalls();
    let (cluster, payment) = (MockCluster::start_with_observers(24), create_transfer(1));
    cluster.commit_operations(vec![payment]);
    cluster.set_query_handler(cluster.keys.committee.get_observers(), |_, _, _| None);
    // Each reader begins at a random node, and knows none as slow.
    let look_up = async |_| {
        let reader = cluster.create_reader().with_min_height(0).with_timeout(Duration::from_secs(8));
        matches!(reader.lookup_id(payment.id).await, Ok(LookupResult::Found(_)))
    };
    assert_eq!(join_all((0..12).map(look_up)).await, [true; 12]);
}
