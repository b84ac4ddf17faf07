//! Every query that a gateway relays, and every reply that a URL client or a tool accepts, against each `Fault`. The
//! caller gets the right answer or a failure that it can retry, and the right answer once an honest server is up.
//!
//! `queries.rs` and `faults.rs` match exhaustively, so a new kind of query, answer or error does not compile until it
//! is covered. A new route of the gateway fails `gateway.rs`.

#[path = "../../../client/tests/mock_cluster/chain.rs"]
#[expect(dead_code, reason = "the client's tests use the rest")]
mod chain;
#[path = "../../../client/tests/mock_cluster/cluster.rs"]
#[expect(dead_code, reason = "the client's tests use the rest")]
mod cluster;
mod diagnoses;
mod faults;
mod gateway;
mod queries;
mod scenario;
mod url_callers;

use futures_util::stream::{self, StreamExt};

use faults::Fault;

#[tokio::test(flavor = "multi_thread")]
async fn no_faulty_reply_decides_an_answer() {
    // Too many at once would exceed the clients' own timeouts.
    let concurrency = std::thread::available_parallelism().unwrap().get().div_ceil(2).min(8);
    let check_fault = |fault: Fault| async move {
        let node_problems = tokio::spawn(gateway::check_faulty_nodes(fault.clone()));
        let server_problems = tokio::spawn(url_callers::check_faulty_server(fault));
        stream::iter([node_problems.await.unwrap(), server_problems.await.unwrap()].concat())
    };
    let problems: Vec<_> = stream::iter(Fault::list_all())
        .map(check_fault)
        .buffer_unordered(concurrency)
        .flatten()
        .collect()
        .await;
    assert!(problems.is_empty(), "{}", problems.join("\n"));
}
