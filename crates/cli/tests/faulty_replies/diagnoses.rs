//! What a gateway says while faulty nodes keep a request from completing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use attestlog_types::Operation;
use attestlog_types::epoch::HeaderPath;
use attestlog_types::wire::{Answer, Query, QueryError, QueryReply, Refusal, ServerMessage};
use axum::Router;
use serde_json::{Value, json};

use crate::cluster::*;
use crate::scenario::{query_router, retry_until_final, send_request, start_gateway};

/// Returns the result, unless the request is refused.
async fn submit_transfer(gateway: &Router, transfer: Operation) -> Option<Value> {
    let body = json!({"transfers": [{"id": transfer.id, "debit": 1, "credit": 2, "amount": 5}]});
    let (status, body) = send_request(gateway, "/v1/transfers", Some(body.to_string().into())).await;
    (status == 200).then(|| serde_json::from_slice::<Value>(&body).unwrap()["results"][0].take())
}

/// A known issue. A gateway cannot check every refusal, and an honest one must not let a token make it unready.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the gateway is ready although nothing pays")]
async fn gateway_is_not_ready_while_its_sequencers_refuse_every_envelope() {
    let cluster = Arc::new(MockCluster::start());
    for sequencer in [FIRST_SEQUENCER, SECOND_SEQUENCER] {
        cluster.set_submit_handler(sequencer, |_, request_id, _| {
            vec![ServerMessage::Refused { request_id, refusal: Refusal::Quarantined }]
        });
    }
    let log_cluster = cluster.clone();
    tokio::spawn(async move {
        loop {
            log_cluster.lock_chain().append_block(&[]);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    let gateway = start_gateway(&cluster).await;
    let result = retry_until_final(|| submit_transfer(&gateway, create_transfer(5))).await.unwrap();
    assert!(result["status"] == "pending" && cluster.get_submit_count(FIRST_SEQUENCER) > 0, "{result}");
    let is_ready = || async { (send_request(&gateway, "/health/ready", None).await.0 == 200).then_some(()) };
    assert!(retry_until_final(is_ready).await.is_none(), "the gateway is ready although nothing pays");
}

/// A known issue. Only a lookup names the nodes.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the detail names no node")]
async fn pending_retry_names_the_node_that_may_hold_its_outcome() {
    let (cluster, transfer) = (MockCluster::start(), create_dated_transfer(-120_000));
    cluster.lock_chain().append_block(&[]);
    cluster.set_query_handler(cluster.keys.committee.get_nodes(), move |chain, node, query| {
        let mut reply = chain.answer_query(node, query);
        if let Ok(QueryReply { answer: Answer::Lookup(answer), .. }) = &mut reply {
            if node == OBSERVER {
                return Some(Err(QueryError::Unavailable("the disk has failed".into())));
            }
            (answer.absence, answer.unavailable, answer.pruned) =
                (None, vec![transfer.id], vec![transfer.id]);
        }
        Some(reply)
    });
    let gateway = start_gateway(&cluster).await;
    let result = retry_until_final(|| submit_transfer(&gateway, transfer)).await.unwrap();
    assert_eq!(result["status"], "pending");
    assert!(result["detail"].as_str().unwrap().contains("observer-0"), "the detail names no node: {result}");
}

/// The verifiers have pruned the header, and the paths to it have no skip links, as in format 1.
#[tokio::test(flavor = "multi_thread")]
async fn retry_of_a_renewal_continues_where_the_timeout_ended_it() {
    const HEIGHT: u64 = 2;
    let cluster = MockCluster::start();
    (0..1100).for_each(|_| cluster.lock_chain().append_block(&[]));
    cluster.lock_chain().end_epoch(|config| config.nodes[usize::from(MAJORITY[1])].stake += 1);
    let boundary_height = cluster.lock_chain().get_height();
    cluster.lock_chain().append_block(&[]);
    let [has_reached_second_path, is_retry] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    let flags = [has_reached_second_path.clone(), is_retry.clone()];
    cluster.set_query_handler(cluster.keys.committee.get_nodes(), move |chain, node, query| {
        let [has_reached_second_path, is_retry] = &flags;
        let Query::HeaderPath { height, last_height } = *query else {
            return Some(match query {
                Query::RenewalSignature { proof: None, .. } => Err(QueryError::Pruned("pruned".into())),
                _ => chain.answer_query(node, query),
            });
        };
        let is_second_path = last_height < boundary_height;
        has_reached_second_path.fetch_or(is_second_path, Ordering::SeqCst);
        let get_header = |height: u64| *chain.blocks[height as usize - 1].get_header();
        let mut path = HeaderPath { header: get_header(last_height), descendants: Vec::new() };
        while path.header.height > height && !path.is_full() {
            path.descendants.insert(0, path.header);
            path.header = get_header(path.header.height - 1);
        }
        // The first attempt gets only the first path, and the retry only the second.
        (is_second_path == is_retry.load(Ordering::SeqCst))
            .then(|| Ok(QueryReply { height: chain.get_height(), answer: Answer::HeaderPath(path.into()) }))
    });
    let gateway = start_gateway(&cluster).await;
    let renew_header = || query_router(&gateway, "/v1/query", 0, &Query::Renewal { height: HEIGHT });
    let reach_second_path = || async {
        let error = renew_header().await.unwrap_err();
        assert!(matches!(error, QueryError::Unavailable(_)), "{error}");
        has_reached_second_path.load(Ordering::SeqCst).then_some(())
    };
    retry_until_final(reach_second_path).await.expect("the first path was not renewed");

    is_retry.store(true, Ordering::SeqCst);
    let reply = retry_until_final(|| async { renew_header().await.ok() }).await;
    let Answer::Renewal(renewed) = reply.expect("the retry started again at the boundary").answer else {
        panic!("the answer is not a renewal")
    };
    let chain = cluster.lock_chain();
    let expected = chain.blocks[HEIGHT as usize - 1].get_header();
    assert_eq!((&renewed.header, renewed.renewal.verify_header(&chain.epochs, expected)), (expected, Ok(())));
}
