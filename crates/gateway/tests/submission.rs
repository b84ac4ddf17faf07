//! The gateway's answers without a reachable cluster: input errors, overload, timeout and the restart fence.
//! `tests/test_gateway.py` covers it with a cluster.

use std::net::TcpListener;

use attestlog_client::{Reader, Submitter, SubmitterConfig, generate_id};
use attestlog_config::{Addresses, NodeAddresses, Scope};
use attestlog_gateway::{GatewayHealth, create_gateway_router};
use attestlog_types::testing::{TestCluster, derive_test_key};
use attestlog_types::{Envelope, Operation};
use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::{HeaderMap, Request};
use serde_json::{Value, json};
use tower::ServiceExt;

/// The share of a single token, which is half of the submitter's capacity.
const IN_FLIGHT_LIMIT: u32 = 4;

struct Fixture {
    cluster: TestCluster,
    router: Router,
    submitter: Submitter,
    /// Stands for every node, and never answers.
    _listener: TcpListener,
}

struct Reply {
    status: u16,
    headers: HeaderMap,
    text: String,
    json: Value,
}

impl Fixture {
    async fn start() -> Self {
        let cluster = TestCluster::new(&[1; 4], 1, 10);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let addresses =
            NodeAddresses { peer: address.clone(), client: address.clone(), http: address.clone() };
        let nodes = cluster.genesis.nodes.iter().map(|node| (node.name.clone(), addresses.clone())).collect();
        let reader =
            Reader::new(cluster.genesis.clone(), &Addresses { gateway: address, nodes }, "token").unwrap();
        let config = SubmitterConfig { max_in_flight_operations: 2 * IN_FLIGHT_LIMIT, ..Default::default() };
        let submitter = Submitter::start(&reader, derive_test_key("signer-0"), config).await.unwrap();
        let health =
            GatewayHealth::start(&reader, submitter.clone(), derive_test_key("signer-0").get_public_key());
        health.record_signer(Some((0, cluster.genesis.signers[0])));
        let router = create_gateway_router(reader, submitter.clone(), health, |token| match token {
            "all" => Some(Scope::ALL.into_iter().collect()),
            _ => token.parse::<Scope>().ok().map(|scope| [scope].into_iter().collect()),
        });
        Self { cluster, router, submitter, _listener: listener }
    }

    async fn send(&self, method: &str, path: &str, token: &str, body: String) -> Reply {
        let request =
            Request::builder().method(method).uri(path).header("authorization", format!("Bearer {token}"));
        self.send_request(request.body(Body::from(body)).unwrap()).await
    }

    async fn send_request(&self, request: Request<Body>) -> Reply {
        let response = self.router.clone().oneshot(request).await.unwrap();
        let (parts, body) = response.into_parts();
        let text = String::from_utf8(to_bytes(body, usize::MAX).await.unwrap().to_vec()).unwrap();
        let json = serde_json::from_str(&text).unwrap_or_default();
        Reply { status: parts.status.as_u16(), headers: parts.headers, text, json }
    }

    async fn get(&self, path: &str) -> Reply {
        self.send("GET", path, "all", String::new()).await
    }

    async fn post(&self, path: &str, body: Value) -> Reply {
        self.send("POST", path, "all", body.to_string()).await
    }

    fn assert_nothing_submitted(&self) {
        assert_eq!(
            (self.submitter.get_in_flight_count(), self.submitter.get_statistics().envelope_count),
            (0, 0)
        );
    }
}

impl Reply {
    #[track_caller]
    fn assert_problem(&self, expected_status: u16, expected_text: &str) {
        assert_eq!(self.status, expected_status, "{}", self.text);
        assert_eq!(self.headers["content-type"], "application/problem+json");
        assert!(self.json["detail"].as_str().unwrap().contains(expected_text), "{}", self.text);
    }
}

fn make_transfer() -> Value {
    json!({"id": generate_id(), "debit": 1, "credit": "2", "amount": "250"})
}

fn make_request(transfer_count: usize) -> Value {
    json!({"transfers": (0..transfer_count).map(|_| make_transfer()).collect::<Vec<_>>()})
}

#[tokio::test]
async fn invalid_field_is_named_with_its_index_and_nothing_is_submitted() {
    let fixture = Fixture::start().await;
    let numbers = ["-1", "-0", "1.5", "1.0", "1e3", "18446744073709551616"];
    let amounts = numbers.iter().flat_map(|number| [number.to_string(), format!("\"{number}\"")]);
    let other_cases = [
        ("amount", r#""+1""#),
        ("amount", r#"" 1""#),
        ("amount", r#""1,000""#),
        ("amount", r#""""#),
        ("amount", "null"),
        ("debit", "true"),
        ("credit", r#""0x10""#),
        ("id", r#""9b1deb4d-3b7d-4bad-9bdd-2b0d7b3dcb6d""#),
        ("id", "7"),
        ("code", "65536"),
        ("reference", r#""seventeen letters""#),
        ("id", "null"),
        ("kind", r#""hold""#),
        ("timeout_seconds", "5"),
        ("idempotency_key", r#""""#),
        ("linked", r#""true""#),
        ("linked", "true"),
        ("ammount", "1"),
    ];
    let cases =
        amounts.map(|text| ("amount", text)).chain(other_cases.map(|(field, text)| (field, text.into())));
    for (field, text) in cases {
        let mut request = make_request(2);
        request["transfers"][1][field] = json!("PLACEHOLDER");
        let body = request.to_string().replace("\"PLACEHOLDER\"", &text);
        let reply = fixture.send("POST", "/v1/transfers", "all", body).await;
        reply.assert_problem(422, field);
        assert_eq!(reply.json["field"], format!("transfers[1].{field}"), "{text}");
    }
    fixture.assert_nothing_submitted();
}

#[tokio::test]
async fn invalid_request_shape_is_refused() {
    let fixture = Fixture::start().await;
    let post = async |body| fixture.post("/v1/transfers", body).await;
    post(json!({})).await.assert_problem(422, "missing field `transfers`");
    post(json!({"transfers": [{"id": generate_id()}]}))
        .await
        .assert_problem(422, "transfers[0].debit: missing field");
    post(make_request(0)).await.assert_problem(422, "not 0");
    post(make_request(8193)).await.assert_problem(413, "8192");
    fixture
        .post("/v1/transfers?receipts=true", make_request(1025))
        .await
        .assert_problem(413, "1024 receipts");
    let repeated_field = make_request(1).to_string().replace("\"debit\"", "\"amount\":1,\"debit\"");
    fixture.send("POST", "/v1/transfers", "all", repeated_field).await.assert_problem(422, "duplicate field");
    fixture.assert_nothing_submitted();
}

#[tokio::test]
async fn invalid_operation_is_refused_with_its_field() {
    let fixture = Fixture::start().await;
    let hold = json!({"kind": "hold", "debit": 1, "credit": 2, "amount": 3, "timeout_seconds": 1});
    let limits = json!({"kind": "set_limits", "account": 1, "max_balance": "5"});
    let account = json!({"kind": "open_account", "account": 1, "currency": "KES"});
    for (valid, field, value, expected_status, expected_text) in [
        (&hold, "timeout_seconds", json!(0), 422, "expected 1 to 2678400"),
        (&hold, "timeout_seconds", json!(2_678_401), 422, "expected 1 to 2678400"),
        (&hold, "timeout_seconds", json!((1u64 << 32) + 1), 422, "exceeds 31 days"),
        (&hold, "timeout_seconds", json!(-1), 422, "without sign"),
        (&hold, "timeout_seconds", json!(null), 422, "missing field"),
        (&hold, "up_to", json!(true), 422, "does not take"),
        (&hold, "kind", json!(null), 422, "missing field"),
        (&hold, "kind", json!("expire_hold"), 422, "unknown variant"),
        (&hold, "idempotency_key", json!("\u{e9}".repeat(128)), 422, "has 256 bytes"),
        (&limits, "min_balance", json!("6"), 422, "above max_balance 5"),
        (&limits, "min_balance", json!(i64::MIN), 422, "below the minimum"),
        (&limits, "min_balance", json!("-1.5"), 422, "without fraction"),
        (&limits, "max_balance", json!("-1"), 422, "without sign"),
        (&account, "currency", json!("KSH"), 422, "allow_currency"),
        (&account, "reference", json!("x"), 422, "does not take"),
        (&account, "account_kind", json!("issuer"), 403, "administrator"),
        (&json!({"kind": "freeze", "account": 1}), "direction", json!("out"), 422, "unknown variant"),
        (&json!({"kind": "void"}), "hold_id", json!("17"), 422, "not a UUIDv7"),
    ] {
        let mut operation = valid.clone();
        (operation["id"], operation[field]) = (json!(generate_id()), value);
        let reply = fixture.post("/v1/operations", json!({"operations": [operation]})).await;
        reply.assert_problem(expected_status, expected_text);
        assert_eq!(reply.json["field"], format!("operations[0].{field}"));
    }
    fixture.assert_nothing_submitted();
}

#[tokio::test]
async fn invalid_or_ambiguous_idempotency_key_is_refused() {
    let fixture = Fixture::start().await;
    let post = async |keys: &[&[u8]], fields: [Value; 2]| {
        let mut body = make_request(2);
        for (index, fields) in fields.into_iter().enumerate() {
            body["transfers"][index].as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        }
        let request = Request::post("/v1/transfers").header("authorization", "Bearer all");
        let request = keys.iter().fold(request, |request, key| request.header("idempotency-key", *key));
        fixture.send_request(request.body(body.to_string().into()).unwrap()).await
    };
    let (plain, keyed) = (|| json!({}), || json!({"idempotency_key": "b"}));
    post(&[b""], [plain(), plain()]).await.assert_problem(400, "has 0 bytes");
    post(&[&[b'k'; 256]], [plain(), plain()]).await.assert_problem(400, "has 256 bytes");
    post(&[b"\xff"], [plain(), plain()]).await.assert_problem(400, "not UTF-8");
    post(&[b"a", b"b"], [plain(), plain()]).await.assert_problem(400, "more than once");
    post(&[b"a"], [keyed(), plain()]).await.assert_problem(422, "differs from the header");
    post(&[b"a"], [json!({"linked": false}), plain()]).await.assert_problem(422, "one linked group");
    post(&[], [json!({"linked": true}), keyed()]).await.assert_problem(422, "only the first member");
    post(&[], [keyed(), json!({"id": null})]).await.assert_problem(422, "transfers[1].id: missing field");
    fixture.assert_nothing_submitted();
}

#[tokio::test]
async fn submitting_needs_the_submit_scope() {
    let fixture = Fixture::start().await;
    let description = fixture.get("/openapi.json").await.json;
    for path in ["/v1/transfers", "/v1/operations", "/v1/envelopes"] {
        assert!(description["paths"][path]["post"]["responses"]["200"].is_object(), "{path}");
        let body = make_request(1).to_string();
        fixture.send("POST", path, "unknown", body.clone()).await.assert_problem(401, "token");
        fixture.send("POST", path, "read", body).await.assert_problem(403, "submit");
        fixture.get(path).await.assert_problem(405, "GET");
    }
    fixture.assert_nothing_submitted();
}

#[tokio::test]
async fn forged_altered_and_other_cluster_envelopes_are_refused() {
    let fixture = Fixture::start().await;
    let post =
        async |bytes: &[u8]| fixture.post("/v1/envelopes", json!({"envelope": hex::encode(bytes)})).await;
    let operations = vec![Operation::new_transfer(generate_id(), 1, 2, 250)];
    let valid = fixture.cluster.sign_envelope(operations.clone());
    let forged =
        Envelope::sign(&fixture.cluster.genesis, 0, &derive_test_key("other"), operations.clone()).unwrap();
    let other_cluster = TestCluster::new(&[1; 5], 1, 10).sign_envelope(operations);
    let mut altered = valid.as_bytes().to_vec();
    let amount_index = altered.len() - 65;
    altered[amount_index] += 1;
    for bytes in [&forged.as_bytes()[..], other_cluster.as_bytes(), &altered] {
        post(bytes).await.assert_problem(422, "signature is invalid");
    }
    post(&valid.as_bytes()[..30]).await.assert_problem(422, "envelope: input is truncated");
    fixture.post("/v1/envelopes", json!({"envelope": "xyz"})).await.assert_problem(422, "envelope");
    fixture.assert_nothing_submitted();
}

#[tokio::test(start_paused = true)]
async fn unanswered_transfers_are_pending_and_overload_is_429() {
    let fixture = Fixture::start().await;
    let mut request = make_request(IN_FLIGHT_LIMIT as usize);
    request["transfers"][0]["amount"] = json!(0);
    request["transfers"][1]["credit"] = json!(1);
    let (first, second) = tokio::join!(
        biased;
        fixture.post("/v1/transfers", request.clone()),
        fixture.post("/v1/transfers", make_request(1)),
    );
    for index in 0..IN_FLIGHT_LIMIT as usize {
        let result = &first.json["results"][index];
        assert_eq!(
            (&result["id"], &result["status"]),
            (&request["transfers"][index]["id"], &json!("pending"))
        );
    }
    second.assert_problem(429, "in flight");
    assert_eq!(second.headers["retry-after"], "1");
    let metrics = fixture.get("/metrics").await.text;
    assert!(metrics.contains("attestlog_gateway_results_total{status=\"pending\"} 4"), "{metrics}");
    assert!(metrics.contains("attestlog_gateway_http_responses_total{code=\"429\"} 1"), "{metrics}");
}

#[tokio::test(start_paused = true)]
async fn reads_are_refused_until_a_fresh_block_is_verified() {
    let fixture = Fixture::start().await;
    let status = fixture.get("/v1/status").await.json;
    assert_eq!(
        (&status["name"], &status["ready"], status.get("height")),
        (&json!("gateway"), &json!(false), None)
    );
    for path in ["/v1/accounts/1", "/v1/log", "/v1/blocks/0", &format!("/v1/transfers/{}", generate_id())] {
        fixture.get(path).await.assert_problem(503, "not ready");
    }
}
