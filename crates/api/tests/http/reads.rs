//! The content of each read.

use std::sync::atomic::Ordering;
use std::time::Duration;

use attestlog_types::wire::{Answer, Query, QueryError, QueryReply};
use attestlog_types::{AbsenceStatement, Block, FinalityProof, RangeReceipt};
use serde_json::{Value, json};

use crate::fixture::*;

fn list_positions(page: &Value) -> Vec<u64> {
    page["entries"].as_array().unwrap().iter().map(|entry| entry["position"].as_u64().unwrap()).collect()
}

#[tokio::test]
async fn status_omits_the_head_and_reads_fail_while_not_ready() {
    let service = MockService::new(&[2, 3]);
    let status = service.get("/v1/status").await.json;
    assert_eq!((&status["height"], &status["next_position"]), (&json!(2), &json!(5)));
    assert_eq!(status["sequencer"], "sequencer-1");
    assert_eq!(status["verifiers"][2], json!({"name": "verifier-2", "stake": 2, "vote_height": 1}));
    assert_eq!(status["chain_head"], service.get("/v1/blocks/2").await.json["hash"]);

    service.is_ready.store(false, Ordering::Relaxed);
    let status = service.get("/v1/status").await.json;
    assert_eq!(status["ready"], false);
    assert!(["height", "chain_head", "state_root"].iter().all(|field| status.get(field).is_none()));
    let reply = service.get("/v1/blocks/1").await;
    reply.assert_problem(503, "not ready");
    assert_eq!(reply.headers["retry-after"], "1");
}

#[tokio::test(start_paused = true)]
async fn every_read_honors_min_height() {
    let service = MockService::new(&[1, 1]);
    let transfer_path = format!("/v1/transfers/{}?", make_id(0));
    let paths = ["/v1/status?", "/v1/blocks/1?", "/v1/accounts/1?", "/v1/accounts/1/history?", "/v1/log?"];
    for path in
        paths.into_iter().chain(["/v1/reports?", "/v1/heights?time=2027-01-01T00:00:01Z&", &transfer_path])
    {
        service.get(&format!("{path}min_height=3")).await.assert_problem(503, "min_height 3");
    }
}

#[tokio::test]
async fn block_carries_a_verifiable_proof_and_body() {
    let service = MockService::new(&[2, 3, 0]);
    let reply = service.get("/v1/blocks/2?body=true").await.json;
    let proof: FinalityProof = decode_hex(&reply["finality_proof"]);
    proof.verify(service.cluster.genesis.get_first_committee()).unwrap();
    assert_eq!(proof.header, decode_hex(&reply["header"]));
    assert_eq!(proof.descendants, [decode_hex(&reply["linking_headers"][0])]);
    assert_eq!(reply["certificate"]["signers"], json!(["verifier-0", "verifier-1"]));
    let block = Block::decode(const_hex::decode(reply["block"].as_str().unwrap()).unwrap().into()).unwrap();
    assert_eq!(*block.get_header(), proof.header);
    assert_eq!(list_positions(&reply), [2, 3, 4]);
    assert_eq!(service.get("/v1/blocks/0?body=true").await.json["entries"], json!([]));
    service.get("/v1/blocks/4").await.assert_problem(404, "not final");
}

#[tokio::test]
async fn time_maps_to_a_height_in_any_offset() {
    let service = MockService::new(&[0, 0, 0]);
    for time in ["2027-01-01T00:00:02.5Z", "2027-01-01T02:00:02%2B02:00", "2027-01-01T02:00:02+02:00"] {
        assert_eq!(service.get(&format!("/v1/heights?time={time}")).await.json["height"], 2, "{time}");
    }
    service.get("/v1/heights?time=2027-01-01T00:00:02").await.assert_problem(400, "offset");
}

#[tokio::test]
async fn account_numbers_are_decimal_strings() {
    let service = MockService::new(&[1]);
    let expected = json!({"id": "18446744073709551615", "currency": "XTS", "balance": "-18446744073709551615",
        "held": "0", "available": "-18446744073709551615", "min_balance": null, "max_balance": null,
        "kind": "issuer", "frozen": false, "frozen_direction": null, "height": 1});
    assert_eq!(service.get(&format!("/v1/accounts/{ISSUER_ID}")).await.json, expected);
    let reply = service.get("/v1/accounts/5").await;
    reply.assert_problem(404, "account 5");
    assert_eq!(reply.json["height"], 1);
}

#[tokio::test]
async fn history_is_paged_within_a_time_range() {
    let service = MockService::new(&[2, 3, 2]);
    let path = "/v1/accounts/1/history?from_time=2027-01-01T00:00:02Z&to_time=2027-01-01T00:00:03Z&limit=2";
    let page = service.get(path).await.json;
    assert_eq!((list_positions(&page), &page["next"]), (vec![2, 3], &json!(4)));
    let page = service.get(&format!("{path}&from=4")).await.json;
    assert_eq!((list_positions(&page), &page["next"]), (vec![4], &Value::Null));
}

#[tokio::test]
async fn each_receipt_verifies_and_holds_only_its_entry() {
    let service = MockService::new(&[1, 13, 6]);
    let ids: Vec<_> = (0..20).rev().map(make_id).collect();
    let body = json!({"ids": ids}).to_string();
    let reply = service.send("POST", "/v1/transfers/lookup?receipts=true", Some("all"), body).await.json;
    for (index, position) in (0..20).rev().enumerate() {
        let result = &reply["results"][index];
        let receipt: RangeReceipt = decode_hex(&result["receipt"]);
        receipt.verify(service.cluster.genesis.get_first_committee()).unwrap();
        assert_eq!((receipt.entries.len(), receipt.get_first_position()), (1, position));
        assert_eq!(receipt.entries[0].operation.id, make_id(position));
        assert_eq!((&result["position"], &result["entry"]["position"]), (&json!(position), &json!(position)));
    }
    let result = service.get(&format!("/v1/transfers/{}", make_id(2))).await.json;
    assert_eq!((&result["status"], &result["reason"]), (&json!("rejected"), &json!("insufficient_funds")));
    assert_eq!((&result["height"], &result["read_height"]), (&json!(2), &json!(3)));
}

#[tokio::test]
async fn node_never_reports_expired() {
    let service = MockService::new(&[1]);
    let result = service.get(&format!("/v1/transfers/{}", make_id(50))).await.json;
    assert_eq!((&result["status"], &result["height"]), (&json!("pending"), &json!(1)));
    decode_hex::<AbsenceStatement>(&result["absence"])
        .verify(service.cluster.genesis.get_first_committee())
        .unwrap();

    let id = make_id(UNAVAILABLE_POSITION);
    service.get(&format!("/v1/transfers/{id}")).await.assert_problem(503, "lacks");
    let body = json!({"ids": [id]}).to_string();
    assert_eq!(
        service.send("POST", "/v1/transfers/lookup", Some("all"), body).await.json["unavailable"],
        json!([id])
    );
}

#[tokio::test]
async fn log_pages_have_no_gap_for_any_start_and_limit() {
    let service = MockService::new(&[0, 3, 0, 0, 0, 0, 1, 5, 0, 2, 0]);
    for from in 0..13 {
        for limit in [1, 2, 4, 11, 50] {
            let page = service.get(&format!("/v1/log?from={from}&limit={limit}")).await.json;
            let expected: Vec<_> = (from..11.min(from + limit)).collect();
            assert_eq!(list_positions(&page), expected, "from {from}, limit {limit}");
            assert_eq!(page["next"], from + expected.len() as u64);
        }
    }
    let expected = json!({"position": 2, "height": 2, "timestamp": "2027-01-01T00:00:02.000000Z",
        "id": make_id(2), "kind": "transfer", "debit": "1", "credit": "18446744073709551615", "amount": "2",
        "code": 0, "reference": "0".repeat(32), "linked": false, "signer": 0, "status": "rejected",
        "reason": "insufficient_funds", "currency": "XTS"});
    assert_eq!(service.get("/v1/log?from=2").await.json["entries"][0], expected);
    assert_eq!(service.get(&format!("/v1/log?from={}", u64::MAX)).await.json["next"], u64::MAX);
}

#[tokio::test]
async fn log_page_is_bounded() {
    let page = MockService::new(&[10_050]).get("/v1/log?limit=99999999999").await.json;
    assert_eq!((list_positions(&page).len(), &page["next"]), (10_000, &json!(10_000)));
}

#[tokio::test(start_paused = true)]
async fn long_poll_skips_empty_blocks_and_returns_the_next_entries() {
    let service = MockService::new(&[2]);
    let append_blocks = async {
        for entry_count in [0, 0, 2] {
            tokio::time::sleep(Duration::from_millis(200)).await;
            service.append_block(entry_count);
        }
    };
    let (reply, ()) = tokio::join!(service.get("/v1/log?from=2&wait_ms=5000"), append_blocks);
    assert_eq!((list_positions(&reply.json), &reply.json["height"]), (vec![2, 3], &json!(4)));
    let page = service.get("/v1/log?from=4&wait_ms=100").await.json;
    assert_eq!((list_positions(&page), &page["next"]), (vec![], &json!(4)));
}

#[tokio::test]
async fn binary_query_returns_canonical_bytes() {
    let service = MockService::new(&[2]);
    let body = borsh::to_vec(&(0u64, Query::Blocks { from_height: 1, max_bytes: 1, wait_ms: 0 })).unwrap();
    let reply = service.send("POST", "/v1/query", Some("all"), body).await;
    let reply: Result<QueryReply, QueryError> = borsh::from_slice(&reply.bytes).unwrap();
    assert!(matches!(reply.unwrap().answer, Answer::Blocks { blocks, .. } if blocks.len() == 1));
    service.send("POST", "/v1/query", Some("all"), "junk").await.assert_problem(400, "canonical");
}
