//! Tokens, errors and the OpenAPI description, across all routes.

use attestlog_api::extract::MAX_BODY_BYTES;
use attestlog_types::wire::Query;
use serde_json::{Value, json};

use crate::fixture::*;

/// Returns the method, a valid URI and a valid body for the described `path`.
fn make_example_request(path: &str) -> (&'static str, String, Vec<u8>) {
    let uri = match path {
        "/v1/transfers/lookup" => {
            let body = json!({"ids": [make_id(2), make_id(50)]}).to_string();
            return ("POST", format!("{path}?receipts=true"), body.into());
        }
        "/v1/query" => return ("POST", path.into(), borsh::to_vec(&(0u64, Query::Status)).unwrap()),
        "/v1/transfers/{id}" | "/v1/holds/{id}" => path.replace("{id}", &make_id(2).to_string()),
        "/v1/heights" => format!("{path}?time=2027-01-01T00:00:01Z"),
        _ => path.replace("{id}", &ISSUER_ID.to_string()).replace("{height}", "1?body=true"),
    };
    ("GET", uri, Vec::new())
}

/// Fails on a field that `value` has and `schema` does not describe, as well as on a wrong or missing one.
fn assert_matches_schema(description: &Value, schema: &Value, value: &Value) {
    let mut root = json!({"allOf": [schema], "components": description["components"]});
    root["unevaluatedProperties"] = json!(schema.get("$ref").is_none());
    if let Err(error) = jsonschema::draft202012::validate(&root, value) {
        panic!("{value} does not match {schema}: {error}");
    }
}

#[tokio::test]
async fn every_described_operation_matches_its_schema_and_needs_a_token() {
    let service = MockService::new(&[3, 1]);
    let description = service.send("GET", "/openapi.json", None, "").await.json;
    let paths = description["paths"].as_object().unwrap();
    assert_eq!(paths.len(), 17);
    for (path, item) in paths {
        let (method, uri, body) = make_example_request(path);
        let responses = &item[method.to_lowercase()]["responses"];
        let reply = service.send(method, &uri, Some("all"), body.clone()).await;
        assert_eq!(reply.status, 200, "{uri}: {}", reply.json);
        let content_type = reply.headers["content-type"].to_str().unwrap().split(';').next().unwrap();
        let content = responses["200"]["content"].get(content_type).expect(path);
        if content_type == "application/json" {
            assert_matches_schema(&description, &content["schema"], &reply.json);
        }

        if path.starts_with("/health/") {
            assert_eq!(item["get"]["security"], json!([{}]));
            assert_eq!(service.send(method, &uri, None, body).await.status, 200, "{uri}");
            continue;
        }
        for token in [None, Some("unknown")] {
            let reply = service.send(method, &uri, token, body.clone()).await;
            reply.assert_problem(401, "");
            assert_eq!(reply.headers["www-authenticate"], "Bearer");
            let schema = &responses["default"]["content"]["application/problem+json"]["schema"];
            assert_matches_schema(&description, schema, &reply.json);
        }
        if path == "/v1/time" {
            assert_eq!(service.send(method, &uri, Some("submit"), body).await.status, 200);
            continue;
        }
        service.send(method, &uri, Some("submit"), body.clone()).await.assert_problem(403, "scope");
        let expected_status =
            if ["/metrics", "/v1/status", "/v1/nodes"].contains(&path.as_str()) { 200 } else { 403 };
        assert_eq!(service.send(method, &uri, Some("monitor"), body).await.status, expected_status, "{uri}");
    }
}

#[tokio::test]
async fn malformed_uris_get_problems() {
    let service = MockService::new(&[1]);
    for (path, expected_status, expected_text) in [
        ("/v1/nothing", 404, "/v1/nothing"),
        ("/v1/blocks/-1", 400, "-1"),
        ("/v1/accounts/18446744073709551616", 400, "18446744073709551616"),
        ("/v1/transfers/9b1deb4d-3b7d-4bad-9bdd-2b0d7b3dcb6d", 400, "not a UUIDv7"),
        ("/v1/log?limit=0", 400, "limit"),
        ("/v1/log?from=x", 400, "from"),
        ("/v1/accounts/1?minheight=5", 400, "minheight"),
        ("/v1/heights", 400, "time"),
        ("/v1/transfers/lookup", 405, "GET"),
    ] {
        service.get(path).await.assert_problem(expected_status, expected_text);
    }
    service.send("DELETE", "/", None, "").await.assert_problem(405, "DELETE");
}

#[tokio::test]
async fn malformed_bodies_get_problems() {
    let service = MockService::new(&[1]);
    let post = async |body: String| service.send("POST", "/v1/transfers/lookup", Some("all"), body).await;
    let valid_body = json!({"ids": [make_id(0)]}).to_string();
    post(String::new()).await.assert_problem(400, "not valid JSON");
    post(format!("{valid_body} x")).await.assert_problem(400, "trailing");
    post(json!({"ids": []}).to_string()).await.assert_problem(422, "ids");
    post(json!({"ids": [make_id(0), "x"]}).to_string()).await.assert_problem(422, "ids[1]");
    post(json!({"ids": vec![make_id(0); 1025]}).to_string()).await.assert_problem(413, "1024");
    post(" ".repeat(MAX_BODY_BYTES + 1)).await.assert_problem(413, "exceeds");
    assert!(post(json!({"ids": ["é".repeat(100_000)]}).to_string()).await.bytes.len() < 1000);
    assert_eq!(post(format!("\u{feff}{valid_body}")).await.status, 200);
}

#[tokio::test]
async fn web_page_is_served_with_a_strict_policy() {
    let reply = MockService::new(&[]).send("GET", "/", None, "").await;
    assert_eq!(reply.status, 200);
    let policy = reply.headers["content-security-policy"].to_str().unwrap();
    assert!(policy.starts_with("default-src 'none'") && !policy.contains("unsafe"), "{policy}");
}
