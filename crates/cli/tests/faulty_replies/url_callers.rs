//! The client behind the packages, and the tools with `--url`, when a server answers one kind of query falsely.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use attestlog_client::http::{Client, ClientConfig, ClientError, Cursor, FollowerState, LookupItem};
use attestlog_client::{HistoryOrder, HistoryQuery, Outcome};
use attestlog_types::statement::Subject;
use attestlog_types::wire::{Query, encode_frame};
use axum::Router;
use axum::http::{StatusCode, Uri};
use bytes::Bytes;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::net::TcpListener;

use crate::cluster::{LONG_TIMEOUT, MINORITY};
use crate::faults::Fault;
use crate::queries::get_kind;
use crate::scenario::*;

/// With only a faulty server, most calls end with their timeout.
const SHORT_TIMEOUT: Duration = Duration::from_millis(500);
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
enum Caller {
    ReadAccount(u64),
    ReadHead,
    ReadBlock,
    VerifyChain,
    FollowLog,
    LookUpIds,
    RenewReceipt,
    ReadHistory,
    LookUpKey,
    ReadStatement,
    /// Its arguments.
    Tool(&'static [&'static str]),
}

const CALLERS: [Caller; 15] = [
    Caller::ReadAccount(1),
    Caller::ReadAccount(NEW_ACCOUNT),
    Caller::ReadAccount(MISSING_ACCOUNT),
    Caller::ReadHead,
    Caller::ReadBlock,
    Caller::VerifyChain,
    Caller::FollowLog,
    Caller::LookUpIds,
    Caller::RenewReceipt,
    Caller::ReadHistory,
    Caller::LookUpKey,
    Caller::ReadStatement,
    Caller::Tool(&["export", "transfers", "--output=output.csv"]),
    Caller::Tool(&["export", "balances", "--output=output.csv"]),
    Caller::Tool(&["audit", "--json"]),
];

/// Relays queries to the honest gateway.
struct Proxy {
    url: String,
    /// Of the queries so far.
    kinds: Arc<Mutex<BTreeSet<u8>>>,
}

/// Returns the problems.
pub async fn check_faulty_server(fault: Fault) -> Vec<String> {
    let scenario = Scenario::start().await;
    let results = join_all(CALLERS.map(|caller| check_caller(&scenario, &fault, caller))).await;
    results.into_iter().flatten().collect()
}

async fn check_caller(scenario: &Arc<Scenario>, fault: &Fault, caller: Caller) -> Vec<String> {
    let honest = start_proxy(scenario, None, false).await;
    let expected = retry_until_final(|| run_caller(scenario, caller, vec![&honest], LONG_TIMEOUT)).await;
    let expected = &expected.unwrap_or_else(|| panic!("an honest gateway does not answer {caller:?}"));
    let (is_tool, kinds) = (matches!(caller, Caller::Tool(_)), honest.kinds.lock().clone());
    let honest = &honest;
    // Each kind alone, so that no earlier failure hides it, and then all of them.
    let check_target = |kind: Option<u8>| async move {
        let faulty = start_proxy(scenario, Some((fault.clone(), kind)), is_tool).await;
        let context = (fault, caller, kind);
        let alone = run_caller(scenario, caller, vec![&faulty], SHORT_TIMEOUT).await;
        let mut problems = Vec::from_iter(compare_answers(context, expected, alone, false));
        // A tool takes one URL.
        if !is_tool {
            let with_honest =
                retry_until_final(|| run_caller(scenario, caller, vec![&faulty, honest], FAILOVER_TIMEOUT));
            problems.extend(compare_answers(context, expected, with_honest.await, true));
        }
        problems
    };
    join_all(kinds.into_iter().map(Some).chain([None]).map(check_target)).await.concat()
}

/// `fault` applies to one kind of query, or to all. A tool waits long for a silent server, so one that `is_for_tool`
/// times out as a load balancer does.
async fn start_proxy(
    scenario: &Arc<Scenario>,
    fault: Option<(Fault, Option<u8>)>,
    is_for_tool: bool,
) -> Proxy {
    let (scenario, kinds) = (scenario.clone(), Arc::new(Mutex::new(BTreeSet::new())));
    let seen_kinds = kinds.clone();
    let handle_request = move |uri: Uri, body: Bytes| async move {
        let Ok((min_height, query)) = borsh::from_slice::<(u64, Query)>(&body) else {
            return Err(StatusCode::SERVICE_UNAVAILABLE);
        };
        seen_kinds.lock().insert(get_kind(&query));
        let fault = fault.filter(|(_, kind)| kind.is_none_or(|kind| kind == get_kind(&query))).map(|it| it.0);
        let relayed = fault.as_ref().map_or(query.clone(), |fault| fault.select_query(&query));
        let reply = match relayed {
            Query::StateManifest { .. } | Query::StateChunk { .. } => {
                scenario.cluster.lock_chain().answer_query(MINORITY[0], &relayed)
            }
            _ => query_router(&scenario.gateway, &uri.to_string(), min_height, &relayed).await,
        };
        match fault
            .map_or(Some(reply.clone()), |fault| fault.build_reply(&scenario, MINORITY[0], &query, reply))
        {
            Some(reply) => Ok(encode_frame(&reply)),
            None if is_for_tool => Err(StatusCode::GATEWAY_TIMEOUT),
            None => std::future::pending().await,
        }
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().fallback(handle_request)).into_future());
    Proxy { url, kinds }
}

/// Returns `None` after a failure that the caller can retry. Each call has a new client, which has verified nothing.
async fn run_caller(
    scenario: &Scenario,
    caller: Caller,
    servers: Vec<&Proxy>,
    timeout: Duration,
) -> Option<String> {
    let config = ClientConfig {
        gateway_urls: servers.iter().map(|server| server.url.clone()).collect(),
        gateway_token: "token".into(),
        ..ClientConfig::default()
    };
    let genesis = &scenario.cluster.keys.genesis;
    let client = Client::new(genesis.clone(), config).unwrap().with_timeout(timeout);
    let result = match caller {
        Caller::ReadAccount(id) => client.read_account(id).await.map(|read| format!("{read:?}")),
        Caller::ReadHead => client.read_head().await.map(|header| format!("{header:?}")),
        Caller::ReadBlock => client.read_block(RECENT_HEIGHT).await.map(|block| block.get_hash().to_string()),
        Caller::VerifyChain => {
            client.verify_chain(*genesis.get_header()).await.map(|header| format!("{header:?}"))
        }
        Caller::FollowLog => follow_log(scenario, &client, timeout).await,
        Caller::LookUpIds => {
            let first_id = scenario.cluster.lock_chain().list_entries()[0].entry.operation.id;
            let items = [first_id, scenario.recent.payment_id, scenario.expired_id].map(LookupItem::Id);
            match client.look_up_outcomes(&items).await {
                Ok(reports) if reports.iter().any(|it| matches!(it.outcome, Outcome::Pending(_))) => {
                    return None;
                }
                result => result.map(|reports| reports.iter().map(|it| it.outcome.get_status()).collect()),
            }
        }
        Caller::RenewReceipt => {
            let receipt = borsh::to_vec(&scenario.cluster.lock_chain().prove_entry(0)).unwrap();
            client.renew_receipt(&receipt).await.map(|renewed| describe_receipt(scenario, &renewed))
        }
        Caller::ReadHistory => {
            let query = HistoryQuery::new(2, HistoryOrder::Ascending, 100);
            client.read_history_page(query).await.map(|page| format!("{page:?}"))
        }
        Caller::LookUpKey => client.look_up_key(RECENT_KEY).await.map(|reports| {
            reports.iter().map(|it| format!("{} {}", it.id, it.outcome.get_status())).collect()
        }),
        Caller::ReadStatement => client
            .read_statement(Subject::Hold(scenario.recent.hold_id))
            .await
            .map(|it| format!("{:?}", it.claim)),
        Caller::Tool(arguments) => return run_tool(scenario, &servers[0].url, arguments).await,
    };
    match result {
        Err(ClientError::Unavailable(_)) => None,
        result => Some(format!("{result:?}")),
    }
}

/// Returns the entries from position 1.
async fn follow_log(scenario: &Scenario, client: &Client, timeout: Duration) -> Result<String, ClientError> {
    let (mut state, mut entries) =
        (FollowerState::from(Cursor { position: 1, ..Cursor::default() }), Vec::new());
    let end_position = scenario.cluster.lock_chain().list_entries().len() as u64;
    let read_entries = async {
        while state.cursor.position < end_position {
            entries.extend(client.poll_log(&mut state).await?.iter_entries());
        }
        Ok(format!("{entries:?}"))
    };
    let result = tokio::time::timeout(4 * timeout, read_entries).await;
    result.unwrap_or(Err(ClientError::Unavailable("the follower is idle".into())))
}

/// Returns the output file, or else the standard output.
async fn run_tool(scenario: &Scenario, url: &str, arguments: &[&str]) -> Option<String> {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("genesis.json"), scenario.cluster.keys.genesis.to_json()).unwrap();
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_attestlog"));
    command.args(arguments).args(["--genesis=genesis.json", "--url", url]).current_dir(&directory);
    let output = tokio::task::spawn_blocking(move || command.env("ATTESTLOG_TOKEN", "token").output()).await;
    let output = output.unwrap().unwrap();
    let text = std::fs::read_to_string(directory.path().join("output.csv")).ok();
    if output.status.code() == Some(1) && text.is_none() {
        return None;
    }
    let describe_report = || {
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        format!("{} {}", report["height"], report["chain_head"])
    };
    Some(format!("{}: {}", output.status, text.unwrap_or_else(describe_report)))
}
