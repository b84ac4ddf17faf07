//! One log with earlier copies of itself, and a gateway in front of its mock nodes.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use attestlog_client::http::ProofVerifier;
use attestlog_client::{Submitter, SubmitterConfig, generate_id};
use attestlog_config::Scope;
use attestlog_gateway::{GatewayHealth, create_gateway_router};
use attestlog_types::testing::derive_test_key;
use attestlog_types::wire::{BlockSelector, Query, QueryError, QueryReply, encode_frame};
use attestlog_types::{AccountKind, Action, KeyHash, Operation, Permissions, PublicKey, TransferId};
use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::Request;
use bytes::Bytes;
use tokio::time::{Instant, sleep};
use tower::ServiceExt;

use crate::chain::Chain;
use crate::cluster::*;

pub const NEW_ACCOUNT: u64 = 77;
pub const MISSING_ACCOUNT: u64 = 78;
/// Holds the first payment, in the epoch that has ended.
pub const FIRST_PAYMENT_HEIGHT: u64 = 2;
/// The old state ends below it.
pub const RECENT_HEIGHT: u64 = 5;
/// An empty block.
pub const HEAD_HEIGHT: u64 = 7;
/// The idempotency key of the recent payment.
pub const RECENT_KEY: &str = "order-17";
pub const FREE_KEY: &str = "order-18";
const RETRY_DELAY: Duration = Duration::from_millis(20);

pub struct Scenario {
    pub cluster: MockCluster,
    pub gateway: Router,
    /// The log before its epoch ended.
    pub old_epoch: Chain,
    /// The log in its latest epoch, before `recent`.
    pub old_state: Chain,
    /// `old_state` with empty blocks beyond the head's height.
    pub replaced_log: Chain,
    pub recent: RecentChanges,
    pub expired_id: TransferId,
}

/// What the old state lacks, besides `NEW_ACCOUNT`.
pub struct RecentChanges {
    pub payment_id: TransferId,
    pub hold_id: TransferId,
    pub signer_key: PublicKey,
}

impl Scenario {
    /// The gateway has seen only the old state.
    pub async fn start() -> Arc<Self> {
        let cluster = MockCluster::start();
        cluster.commit_operations(vec![create_transfer(1)]);
        let old_epoch = cluster.lock_chain().copy_log();
        cluster.lock_chain().end_epoch(|config| {
            config.nodes[usize::from(MAJORITY[1])].stake += 1;
        });
        cluster.commit_operations(vec![create_transfer(2)]);
        let old_state = cluster.lock_chain().copy_log();
        let mut replaced_log = old_state.copy_log();
        (0..HEAD_HEIGHT).for_each(|_| replaced_log.append_block_at(0, &[]));
        let gateway = start_gateway(&cluster).await;

        let (payment, signer_key) = (create_transfer(3), derive_test_key("new signer").get_public_key());
        let payment = Operation { idempotency_key: KeyHash::new("default", RECENT_KEY).ok(), ..payment };
        let currency = attestlog_types::state::generate_accounts(1).next().unwrap().currency;
        let [opening, hold, addition] = [
            Action::OpenAccount { account: NEW_ACCOUNT, currency, kind: AccountKind::Wallet },
            Action::Hold { debit: 1, credit: NEW_ACCOUNT, amount: 5, timeout_seconds: 900 },
            Action::AddSigner { public_key: signer_key, permissions: Permissions::ALL_OF_FORMAT_1 },
        ]
        .map(|action| Operation::new(generate_id(), action));
        cluster.commit_operations(vec![opening, hold, addition, payment]);
        cluster.commit_operations(vec![Operation::new_transfer(generate_id(), NEW_ACCOUNT, 2, 4)]);
        cluster.lock_chain().append_block(&[]);
        assert_eq!(
            (old_state.get_height() + 1, cluster.lock_chain().get_height()),
            (RECENT_HEIGHT, HEAD_HEIGHT)
        );

        let recent = RecentChanges { payment_id: payment.id, hold_id: hold.id, signer_key };
        let expired_id = create_dated_transfer(-1_800_000).id;
        Arc::new(Self { cluster, gateway, old_epoch, old_state, replaced_log, recent, expired_id })
    }
}

pub async fn start_gateway(cluster: &MockCluster) -> Router {
    let (reader, key) = (cluster.create_reader(), cluster.keys.signer_key.clone());
    let submitter = Submitter::start(&reader, key.clone(), SubmitterConfig::default()).await.unwrap();
    let health = GatewayHealth::start(&reader, submitter.clone(), key.get_public_key());
    let reader = reader.with_timeout(Duration::from_secs(5));
    let router = create_gateway_router(reader, submitter, health, |_| Some(Scope::ALL.into_iter().collect()));
    let query = Query::Finality(BlockSelector::Latest);
    retry_until_final(|| async { query_router(&router, "/v1/query", 0, &query).await.ok() }).await.unwrap();
    router
}

pub async fn send_request(router: &Router, path: &str, body: Option<Bytes>) -> (u16, Bytes) {
    let request = Request::builder().method(if body.is_some() { "POST" } else { "GET" }).uri(path);
    let request = request.header("authorization", "Bearer token").body(Body::from(body.unwrap_or_default()));
    let response = router.clone().oneshot(request.unwrap()).await.unwrap();
    (response.status().as_u16(), to_bytes(response.into_body(), usize::MAX).await.unwrap())
}

pub async fn query_router(
    router: &Router,
    path: &str,
    min_height: u64,
    query: &Query,
) -> Result<QueryReply, QueryError> {
    match send_request(router, path, Some(encode_frame(&(min_height, query)))).await {
        (200, body) => borsh::from_slice(&body).unwrap(),
        (429 | 503, body) => Err(QueryError::Unavailable(String::from_utf8_lossy(&body).into())),
        (status, body) => panic!("{query:?} got {status}: {body:?}"),
    }
}

/// Returns the first result that is not `None`, which stands for a failure that the caller can retry.
pub async fn retry_until_final<T, F: Future<Output = Option<T>>>(read: impl Fn() -> F) -> Option<T> {
    let deadline = Instant::now() + LONG_TIMEOUT;
    loop {
        match read().await {
            None if Instant::now() < deadline => sleep(RETRY_DELAY).await,
            result => return result,
        }
    }
}

/// Describes a final answer other than `expected`, or the lack of one if it `is_required`.
pub fn compare_answers(
    context: impl Debug,
    expected: &str,
    actual: Option<String>,
    is_required: bool,
) -> Option<String> {
    let is_right = actual.as_ref().map_or(!is_required, |actual| actual == expected);
    (!is_right).then(|| {
        format!(
            "{context:?}:\n  expected {expected:.300}\n  got {:.300}",
            actual.as_deref().unwrap_or("no answer")
        )
    })
}

/// Returns what `receipt` proves under the latest epoch.
pub fn describe_receipt(scenario: &Scenario, receipt: &[u8]) -> String {
    let verifier = ProofVerifier::new(scenario.cluster.lock_chain().epochs.clone());
    format!("{:?}", verifier.verify_receipt(receipt, None))
}
