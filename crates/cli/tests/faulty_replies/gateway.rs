//! The gateway, and the `Reader` that tools with `--dir` also use, when all nodes but `MAJORITY` are faulty.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use attestlog_types::wire::{BlockSelector, Query, QueryError};
use bytes::Bytes;
use futures_util::future::join_all;
use serde_json::{Value, json};

use crate::cluster::MAJORITY;
use crate::faults::Fault;
use crate::queries::{Handling, classify_kind, describe_reply, list_kinds};
use crate::scenario::*;

#[derive(Debug)]
enum Read {
    Binary(Query),
    Json(String, Option<Value>),
}

/// Returns the problems.
pub async fn check_faulty_nodes(fault: Fault) -> Vec<String> {
    if matches!(fault, Fault::ReplacedLog) {
        return Vec::new();
    }
    let scenario = Scenario::start().await;
    let reads = list_reads(&scenario).await;
    let (is_honest_stake_up, faulty_reply_count) =
        (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
    let is_up = is_honest_stake_up.clone();
    scenario.cluster.set_query_handler(MAJORITY, move |chain, node, query| {
        // Each read then passes its round, and reaches every faulty node.
        let is_in_round = matches!(query, Query::CommitHeight | Query::Finality(BlockSelector::Latest));
        Some(match is_in_round || is_connection_check(query) || is_up.load(Ordering::SeqCst) {
            true => chain.answer_query(node, query),
            false => Err(QueryError::Unavailable("the honest nodes are failing".into())),
        })
    });
    let (handler_fault, handler_scenario, count) =
        (fault.clone(), scenario.clone(), faulty_reply_count.clone());
    scenario.cluster.set_query_handler(scenario.cluster.iter_untrusted_nodes(), move |chain, node, query| {
        if is_connection_check(query) {
            return Some(chain.answer_query(node, query));
        }
        count.fetch_add(1, Ordering::SeqCst);
        let honest_reply = chain.answer_query(node, &handler_fault.select_query(query));
        handler_fault.build_reply(&handler_scenario, node, query, honest_reply)
    });

    let run_until_final =
        || join_all(reads.iter().map(|read| retry_until_final(|| run_read(&scenario, read))));
    let answers_of_faulty_nodes = join_all(reads.iter().map(|read| run_read(&scenario, read))).await;
    assert!(faulty_reply_count.load(Ordering::SeqCst) > 0);
    is_honest_stake_up.store(true, Ordering::SeqCst);
    let answers_of_all_nodes = run_until_final().await;

    // Another gateway, which has never seen a false reply, gives the expected answers.
    let all_nodes = scenario.cluster.keys.committee.get_nodes();
    scenario.cluster.set_query_handler(all_nodes, |chain, node, query| Some(chain.answer_query(node, query)));
    let honest_gateway = start_gateway(&scenario.cluster).await;
    let mut problems = Vec::new();
    for ((read, first), second) in reads.iter().zip(answers_of_faulty_nodes).zip(answers_of_all_nodes) {
        let expected = retry_until_final(|| run_read_at(&scenario, &honest_gateway, read)).await;
        let expected = expected.unwrap_or_else(|| panic!("honest nodes do not answer {read:?}"));
        problems.extend(compare_answers((&fault, read), &expected, first, false));
        problems.extend(compare_answers((&fault, read), &expected, second, true));
    }
    problems
}

/// A reader discards the replies of a node that fails it, which would hide them from the checks under test.
fn is_connection_check(query: &Query) -> bool {
    *query == Query::Finality(BlockSelector::Height(HEAD_HEIGHT))
}

async fn list_reads(scenario: &Scenario) -> Vec<Read> {
    let mut reads = Vec::new();
    for kind in list_kinds() {
        match classify_kind(&kind, scenario) {
            Handling::Verified(queries) => reads.extend(queries.into_iter().map(Read::Binary)),
            Handling::Unverified => {}
            Handling::Refused => {
                let query = || async {
                    describe_reply(
                        scenario,
                        &kind,
                        query_router(&scenario.gateway, "/v1/query", 0, &kind).await,
                    )
                };
                assert_eq!(retry_until_final(query).await.as_deref(), Some("invalid"), "{kind:?}");
            }
        }
    }
    let (_, description) = send_request(&scenario.gateway, "/openapi.json", None).await;
    let description: Value = serde_json::from_slice(&description).unwrap();
    for path in description["paths"].as_object().unwrap().keys() {
        reads.extend(list_json_reads(scenario, path));
    }
    reads
}

fn list_json_reads(scenario: &Scenario, path: &str) -> Vec<Read> {
    let (RecentChanges { payment_id, hold_id, .. }, chain) =
        (&scenario.recent, scenario.cluster.lock_chain());
    let get = |uri: String| Read::Json(uri, None);
    let with_id = |id: &dyn ToString| get(path.replace("{id}", &id.to_string()));
    match path {
        "/v1/accounts/{id}" | "/v1/accounts/{id}/statement" | "/v1/accounts/{id}/history" => {
            [2, NEW_ACCOUNT, MISSING_ACCOUNT].map(|id| with_id(&id)).into()
        }
        "/v1/holds/{id}" | "/v1/holds/{id}/statement" => vec![with_id(hold_id)],
        "/v1/idempotency-keys/{key}" => {
            [RECENT_KEY, FREE_KEY].map(|key| get(path.replace("{key}", key))).into()
        }
        "/v1/transfers/{id}" => {
            [*payment_id, chain.list_entries()[0].entry.operation.id, scenario.expired_id]
                .map(|id| with_id(&id))
                .into()
        }
        "/v1/transfers/lookup" => {
            vec![Read::Json(path.into(), Some(json!({"ids": [payment_id, scenario.expired_id]})))]
        }
        "/v1/log" => vec![get(path.into()), get(format!("{path}?from={}", chain.list_entries().len()))],
        "/v1/blocks/{height}" => [RECENT_HEIGHT, HEAD_HEIGHT + 1]
            .map(|height| get(format!("/v1/blocks/{height}?body=true")))
            .into(),
        "/v1/heights" => {
            let time_us = chain.prove_finality(RECENT_HEIGHT).header.timestamp_us;
            let time =
                humantime::format_rfc3339_micros(SystemTime::UNIX_EPOCH + Duration::from_micros(time_us));
            vec![get(format!("{path}?time={time}"))]
        }
        "/v1/receipts/renew" => {
            let receipt = const_hex::encode(borsh::to_vec(&chain.prove_entry(0)).unwrap());
            vec![Read::Json(path.into(), Some(json!({"receipt": receipt})))]
        }
        // The manual lists these as unverified, or they ask no node.
        "/v1/status" | "/v1/nodes" | "/v1/reports" | "/v1/time" | "/v1/genesis" | "/metrics" => Vec::new(),
        _ if path == "/v1/query" || path.starts_with("/health/") => Vec::new(),
        // The client's `exactly_once.rs` covers a sequencer's replies, and a retry reads through `Lookup` and `Entries`.
        "/v1/transfers" | "/v1/operations" | "/v1/envelopes" => Vec::new(),
        _ if path.starts_with("/v1/submit/") => Vec::new(),
        _ => panic!("{path} is not covered"),
    }
}

async fn run_read(scenario: &Scenario, read: &Read) -> Option<String> {
    run_read_at(scenario, &scenario.gateway, read).await
}

async fn run_read_at(scenario: &Scenario, gateway: &axum::Router, read: &Read) -> Option<String> {
    let (path, body) = match read {
        Read::Binary(query) => {
            return describe_reply(
                scenario,
                query,
                query_router(gateway, "/v1/query?fresh=true", 0, query).await,
            );
        }
        Read::Json(path, body) => (path, body.as_ref().map(|body| Bytes::from(body.to_string()))),
    };
    let is_renewal = path.ends_with("/renew");
    let (status, body) = send_request(gateway, path, body).await;
    let mut reply: Value = serde_json::from_slice(&body).unwrap();
    if matches!(status, 429 | 503) || reply["unavailable"].as_array().is_some_and(|ids| !ids.is_empty()) {
        return None;
    }
    if let Some(receipt) = reply["receipt"].as_str().map(|text| const_hex::decode(text).unwrap()) {
        reply["receipt"] = describe_receipt(scenario, &receipt).into();
        // A lookup returns a receipt of retired keys if it can neither link nor renew it.
        if !is_renewal && reply["receipt"].as_str().unwrap().starts_with("Err(Unconfirmed") {
            return None;
        }
    }
    // These depend on which verifiers answered first.
    reply.as_object_mut().unwrap().retain(|name, _| !["statement", "detail"].contains(&name.as_str()));
    Some(format!("{status} {reply}"))
}
