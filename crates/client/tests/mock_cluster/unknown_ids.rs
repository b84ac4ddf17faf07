//! Ids about which the log cannot know: pruned ones, and those older than the genesis.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use attestlog_client::LookupResult;
use attestlog_types::holdings::Holdings;
use attestlog_types::wire::{Answer, LookupAnswer, NodeStatus, Query, QueryError, QueryReply};
use attestlog_types::{NodeIndex, Operation, TransferId};

use crate::cluster::*;

/// Returns a cluster whose log holds the returned payment and its linked fee, two minutes back.
fn start_with_old_payment() -> (MockCluster, Operation) {
    let (cluster, payment) = (MockCluster::start(), link(create_dated_transfer(-120_000)));
    let envelope = cluster.keys.sign_envelope(vec![payment, create_dated_transfer(-120_000)]);
    cluster.lock_chain().append_block_at(payment.id.get_time_ms() * 1000, &[envelope]);
    cluster.lock_chain().append_block(&[]);
    (cluster, payment)
}

fn report_pruned(cluster: &MockCluster, nodes: impl IntoIterator<Item = NodeIndex>, id: TransferId) {
    cluster.set_query_handler(nodes, move |chain, node, query| {
        let mut reply = chain.answer_query(node, query);
        if let Ok(Answer::Lookup(answer)) = reply.as_mut().map(|reply| &mut reply.answer) {
            *answer = LookupAnswer { unavailable: vec![id], pruned: vec![id], ..LookupAnswer::default() };
        }
        Some(reply)
    });
}

#[tokio::test]
async fn pruned_id_is_unknown_only_if_no_node_holds_it() {
    let (cluster, payment) = start_with_old_payment();
    let (nodes, reader) = (cluster.keys.committee.get_nodes(), cluster.create_reader());
    report_pruned(&cluster, nodes.filter(|node| *node != OBSERVER), payment.id);
    for _ in 0..ROTATION_LENGTH {
        assert!(matches!(reader.lookup_id(payment.id).await, Ok(LookupResult::Found(_))));
    }

    cluster.set_query_handler([OBSERVER], |_, _, _| Some(Err(QueryError::NotReady)));
    assert!(matches!(reader.lookup_id(payment.id).await, Ok(LookupResult::Unconfirmed)));
    let detail = reader.lookup_ids_with_detail(&[payment.id]).await.unwrap().1.unwrap();
    assert!(detail.ends_with(": observer-0"), "{detail}");

    report_pruned(&cluster, [OBSERVER], payment.id);
    // The new fee gets `linked_failed` in the log, although the pruned group paid it.
    let outcomes = cluster.start_submitter().await.submit(vec![payment, create_transfer(1)]).await.unwrap();
    assert_eq!(describe_outcomes(&outcomes), ["history_pruned"; 2]);
}

#[tokio::test]
async fn holder_whose_oldest_segment_awaits_repair_keeps_an_id_from_being_unknown() {
    let (cluster, payment) = start_with_old_payment();
    let (nodes, reader) = (cluster.keys.committee.get_nodes(), cluster.create_reader());
    report_pruned(&cluster, nodes.filter(|node| *node != OBSERVER), payment.id);
    let poll_count = Arc::new(AtomicUsize::new(0));
    let handler_poll_count = poll_count.clone();
    cluster.set_query_handler([OBSERVER], move |chain, node, query| {
        let height = chain.blocks.len() as u64;
        let answer = match query {
            Query::Holdings => {
                handler_poll_count.fetch_add(1, Ordering::SeqCst);
                let (held_ranges, unreadable_ranges) = (vec![height..=height], vec![1..=height - 1]);
                Answer::Holdings(Holdings { held_ranges, unreadable_ranges, ..Holdings::default() }.into())
            }
            Query::Status => Answer::Status(
                NodeStatus { latest_protocol_version: u16::MAX, ..NodeStatus::default() }.into(),
            ),
            Query::Lookup { ids } => {
                Answer::Lookup(LookupAnswer { unavailable: ids.clone(), ..LookupAnswer::default() })
            }
            _ => return Some(chain.answer_query(node, query)),
        };
        Some(Ok(QueryReply { height, answer }))
    });
    tokio::spawn(reader.clone().follow_retention());
    // The second poll begins after the first has been recorded.
    wait_until(|| poll_count.load(Ordering::SeqCst) >= 2).await;
    let result = reader.lookup_id(payment.id).await;
    assert!(matches!(result, Ok(LookupResult::Unconfirmed)), "{result:?}");
}

#[tokio::test]
async fn minority_cannot_make_an_id_unknown() {
    let (cluster, payment) = start_with_old_payment();
    report_pruned(&cluster, cluster.iter_untrusted_nodes(), payment.id);
    let reader = cluster.create_reader();
    assert!(matches!(reader.lookup_id(payment.id).await, Ok(LookupResult::Found(_))));

    cluster.set_query_handler(MAJORITY, |_, _, _| None);
    let result = reader.with_timeout(Duration::from_millis(500)).lookup_id(payment.id).await;
    assert!(!matches!(result, Ok(LookupResult::Unknown(_))), "{result:?}");
}

#[tokio::test]
async fn absent_id_is_unknown_before_the_genesis_and_expired_after_it() {
    let cluster = MockCluster::start();
    let genesis_time_ms = cluster.keys.genesis.timestamp_us / 1000;
    let transfers = [genesis_time_ms - 86_400_000, genesis_time_ms - 1, genesis_time_ms]
        .map(|time_ms| Operation { id: TransferId::new(time_ms, 0), ..create_transfer(1) });
    let outcomes = cluster.start_submitter().await.submit(transfers.to_vec()).await.unwrap();
    assert_eq!(describe_outcomes(&outcomes), ["before_genesis", "before_genesis", "expired"]);
}
