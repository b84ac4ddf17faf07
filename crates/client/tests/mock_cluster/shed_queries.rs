//! Lookups of old ids while the nodes that hold them shed queries, and the others have pruned them.

use std::time::Duration;

use attestlog_client::{LookupResult, NodeError, ReadError};
use attestlog_types::wire::{Answer, LookupAnswer, Query, QueryError, QueryReply};
use attestlog_types::{NodeIndex, TransferId};

use crate::cluster::*;

const SHORT_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns a cluster whose nodes have pruned the returned committed ids, except `holders`. Each of those sheds its
/// first `shed_count` lookups.
fn start_with_busy_holders(
    holders: &'static [NodeIndex],
    mut shed_count: usize,
) -> (MockCluster, Vec<TransferId>) {
    let (cluster, transfers) = (MockCluster::start(), Vec::from_iter((1..=20).map(create_transfer)));
    let ids = transfers.iter().map(|transfer| transfer.id).collect();
    cluster.commit_operations(transfers);
    cluster.set_query_handler(cluster.keys.committee.get_nodes(), move |chain, node, query| {
        Some(match query {
            Query::Lookup { ids } if !holders.contains(&node) => {
                let answer =
                    LookupAnswer { unavailable: ids.clone(), pruned: ids.clone(), ..LookupAnswer::default() };
                Ok(QueryReply { height: chain.blocks.len() as u64, answer: Answer::Lookup(answer) })
            }
            Query::Lookup { .. } if shed_count > 0 => {
                shed_count -= 1;
                Err(QueryError::Overloaded)
            }
            _ => chain.answer_query(node, query),
        })
    });
    (cluster, ids)
}

#[tokio::test]
async fn shed_query_is_repeated_although_other_nodes_have_answered() {
    for id_count in [1, 20] {
        let (cluster, ids) = start_with_busy_holders(&[OBSERVER], 2);
        let results = cluster.create_reader().lookup_ids(&ids[..id_count]).await.unwrap();
        assert!(results.iter().all(|result| matches!(result, LookupResult::Found(_))), "{results:?}");
    }
}

#[tokio::test]
async fn lookup_that_a_blocking_set_sheds_until_the_timeout_fails_as_overloaded() {
    let (cluster, ids) = start_with_busy_holders(&MAJORITY, usize::MAX);
    let result = cluster.create_reader().with_timeout(SHORT_TIMEOUT).lookup_ids(&ids).await;
    assert!(
        matches!(result, Err(ReadError::Node { error: NodeError::Query(QueryError::Overloaded), .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn minority_that_sheds_every_query_cannot_fail_a_lookup() {
    let (cluster, ids) = start_with_busy_holders(&MINORITY, usize::MAX);
    let result = cluster.create_reader().with_timeout(SHORT_TIMEOUT).lookup_id(ids[0]).await;
    assert!(matches!(result, Ok(LookupResult::Unconfirmed)), "{result:?}");
}
