//! Load through the gateway's JSON API. The gateway verifies the receipts.
//!
//! Each connection carries one request at a time. Payments that come due while all are busy share the
//! next request.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use attestlog_client::set_cluster_time;
use attestlog_config::ClusterDirectory;
use attestlog_config::files::read_secret;
use attestlog_types::{Action, Operation, OperationKind, ResultCode, TransferId};
use hyper::StatusCode;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;

use super::http_client::HttpClient;
use crate::LoadOptions;
use crate::measurement::Counts;
use crate::recorder::{Recorder, Status, TransferResult};
use crate::workload::{Batch, Ticket};

/// A request stops taking groups at this size.
const REQUEST_TRANSFERS: usize = 500;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Serialize)]
struct OperationRequest {
    /// `None` in a request of transfers.
    #[serde(skip_serializing_if = "Option::is_none")]
    kind: Option<&'static str>,
    id: TransferId,
    #[serde(flatten)]
    fields: Fields,
    linked: bool,
    code: u16,
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    idempotency_key: Option<String>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Fields {
    Transfer { debit: u64, credit: u64, amount: u64 },
    Hold { debit: u64, credit: u64, amount: u64, timeout_seconds: u32 },
    Capture { hold_id: TransferId },
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum RequestBody {
    Transfers(Vec<OperationRequest>),
    Operations(Vec<OperationRequest>),
}

impl OperationRequest {
    fn new(operation: &Operation, has_kind: bool) -> Self {
        let Operation { id, debit, credit, amount, linked, code, reference, .. } = *operation;
        let fields = match operation.get_action() {
            Action::Hold { timeout_seconds, .. } => Fields::Hold { debit, credit, amount, timeout_seconds },
            Action::Capture { hold_id, .. } => Fields::Capture { hold_id },
            _ => Fields::Transfer { debit, credit, amount },
        };
        Self {
            kind: has_kind.then(|| operation.kind.get_name()),
            id,
            fields,
            linked,
            code,
            reference: (reference != [0; 16]).then(|| hex::encode(reference)),
            idempotency_key: operation.idempotency_key.map(|key| hex::encode(key.0)),
        }
    }
}

#[derive(Deserialize)]
struct ResultReply<'a> {
    id: TransferId,
    status: Status,
    reason: Option<&'a str>,
    position: Option<u64>,
    height: Option<u64>,
}

#[derive(Deserialize)]
struct ReplyBody<'a> {
    #[serde(borrow)]
    results: Vec<ResultReply<'a>>,
}

#[derive(Deserialize)]
struct StatusReply {
    /// Absent until the gateway knows the cluster's time.
    time: Option<String>,
}

/// Whole groups. A transfer keeps its ticket until it has a final answer, and is pending if dropped before.
struct Transfers {
    items: VecDeque<(Operation, Option<Ticket>)>,
    recorder: Arc<Recorder>,
}

impl Transfers {
    fn take_request(&mut self) -> Self {
        let last_index =
            self.items.iter().skip(REQUEST_TRANSFERS - 1).position(|(operation, _)| !operation.linked);
        let count = last_index.map_or(self.items.len(), |index| index + REQUEST_TRANSFERS);
        Self { items: self.items.drain(..count).collect(), recorder: self.recorder.clone() }
    }

    /// Returns the path and the body.
    fn encode_request(&self) -> (&'static str, Vec<u8>) {
        let has_kinds = self.items.iter().any(|(operation, _)| operation.kind != OperationKind::Transfer);
        let items =
            self.items.iter().map(|(operation, _)| OperationRequest::new(operation, has_kinds)).collect();
        let (path, body) = match has_kinds {
            true => ("/v1/operations", RequestBody::Operations(items)),
            false => ("/v1/transfers", RequestBody::Transfers(items)),
        };
        (path, serde_json::to_vec(&body).expect("the body has only string keys"))
    }

    /// Records the final answers, and keeps each group that has a pending member.
    fn apply_reply(&mut self, body: &[u8]) -> Result<()> {
        let ReplyBody { results } = serde_json::from_slice(body)?;
        let mut expected_ids = Vec::with_capacity(results.len());
        for group in self.items.make_contiguous().split_inclusive(|(operation, _)| !operation.linked) {
            // The gateway may replace the ids of a group with a key.
            let has_key = group[0].0.idempotency_key.is_some();
            expected_ids.extend(group.iter().map(|(operation, _)| (!has_key).then_some(operation.id)));
        }
        let is_expected =
            |(result, id): (&ResultReply, &Option<TransferId>)| id.is_none_or(|id| id == result.id);
        ensure!(
            results.len() == expected_ids.len() && results.iter().zip(&expected_ids).all(is_expected),
            "its ids differ from the request's"
        );
        for (reply, (_, ticket)) in results.iter().zip(&mut self.items) {
            if let Some(ticket) = ticket.take_if(|_| reply.status != Status::Pending) {
                self.recorder.record_transfer(0, ticket, reply.to_result());
            }
        }
        let groups = self.items.make_contiguous().split_inclusive(|(operation, _)| !operation.linked);
        let pending_groups = groups.filter(|group| group.iter().any(|(_, ticket)| ticket.is_some()));
        self.items = pending_groups.flatten().copied().collect();
        Ok(())
    }
}

impl Drop for Transfers {
    fn drop(&mut self) {
        for ticket in self.items.iter().filter_map(|(_, ticket)| *ticket) {
            self.recorder.record_transfer(0, ticket, TransferResult::PENDING);
        }
    }
}

impl ResultReply<'_> {
    fn to_result(&self) -> TransferResult {
        let mut codes = (0..=u8::MAX).map_while(|byte| borsh::from_slice::<ResultCode>(&[byte]).ok());
        let reason = self.reason.filter(|_| self.status == Status::Rejected);
        TransferResult {
            status: self.status,
            reason: reason.and_then(|reason| codes.find(|code| code.get_name() == reason)),
            position: self.position.unwrap_or(0),
            height: self.height.unwrap_or(0),
        }
    }
}

pub(super) struct GatewayTarget {
    client: HttpClient,
    runtime: Handle,
    connections: Arc<Semaphore>,
    /// Transfers that wait for a connection. It is not empty only while all connections are taken.
    queue: Mutex<Option<Transfers>>,
    counts: Mutex<Counts>,
}

impl GatewayTarget {
    pub async fn connect(directory: &ClusterDirectory, options: &LoadOptions) -> Result<Arc<Self>> {
        let base_url = load_base_url(directory, options)?;
        let token =
            options.gateway_token_file.as_deref().map_or_else(|| directory.load_token(), read_secret)?;
        let target = Arc::new(Self {
            client: HttpClient::new(&base_url, &token, options.gateway_ca.as_deref())?,
            runtime: Handle::current(),
            connections: Semaphore::new(options.gateway_connections as usize).into(),
            queue: Mutex::default(),
            counts: Mutex::default(),
        });
        // Concurrent requests check the URL and the token, and open the connections.
        let requests: JoinSet<_> =
            (0..options.gateway_connections).map(|_| target.clone().check_status()).collect();
        if let Some(error) = requests.join_all().await.into_iter().find_map(Result::err) {
            return Err(error).context(
                "cannot reach the gateway (see --gateway-url, --gateway-ca and --gateway-token-file)",
            );
        }
        // On an open connection, the reply is one round trip old at most.
        if let Some(time) = target.fetch_status().await?.time {
            set_cluster_time(
                humantime::parse_rfc3339(&time)?.duration_since(UNIX_EPOCH)?.as_micros().try_into()?,
            );
        }
        Ok(target)
    }

    pub fn send_batch(self: &Arc<Self>, Batch { operations, tickets }: Batch, recorder: &Arc<Recorder>) {
        let mut queue = self.queue.lock();
        let queue =
            queue.get_or_insert_with(|| Transfers { items: VecDeque::new(), recorder: recorder.clone() });
        queue.items.extend(operations.into_iter().zip(tickets.into_iter().map(Some)));
        while !queue.items.is_empty()
            && let Ok(connection) = self.connections.clone().try_acquire_owned()
        {
            self.runtime.spawn(self.clone().use_connection(queue.take_request(), connection));
        }
    }

    pub async fn read_account(&self, account: u64) -> Result<()> {
        match self.client.send_request(&format!("/v1/accounts/{account}"), None).await? {
            (StatusCode::OK | StatusCode::NOT_FOUND, _) => Ok(()),
            (status, body) => Err(describe_refusal(status, &body)),
        }
    }

    pub async fn is_transfer_found(&self, id: TransferId) -> Result<bool> {
        match self.client.send_request(&format!("/v1/transfers/{id}"), None).await? {
            (StatusCode::OK, body) => Ok(serde_json::from_slice::<ResultReply>(&body)?.status.has_receipt()),
            (status, body) => Err(describe_refusal(status, &body)),
        }
    }

    pub fn get_counts(&self) -> Counts {
        *self.counts.lock()
    }

    /// Sends `transfers`, and then whatever is queued.
    async fn use_connection(self: Arc<Self>, mut transfers: Transfers, connection: OwnedSemaphorePermit) {
        loop {
            if let Err(error) = self.send_until_final(&mut transfers).await {
                return transfers.recorder.abort_run(format!("{error:#}"));
            }
            let mut queue = self.queue.lock();
            match queue.as_mut().filter(|queue| !queue.items.is_empty()) {
                Some(queue) => transfers = queue.take_request(),
                // Released under the lock, so that `send_batch` cannot queue without a task to follow.
                None => return drop(connection),
            }
        }
    }

    async fn send_until_final(&self, transfers: &mut Transfers) -> Result<()> {
        let mut delay = MIN_RETRY_DELAY;
        loop {
            let (path, body) = transfers.encode_request();
            match self.client.send_request(path, Some(body)).await {
                Ok((StatusCode::OK, body)) => {
                    transfers.apply_reply(&body).context("the gateway's reply is invalid")?
                }
                Ok((StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE, _)) | Err(_) => {
                    self.counts.lock().refused_count += transfers.items.len() as u64;
                }
                Ok((status, body)) => return Err(describe_refusal(status, &body)),
            }
            if transfers.items.is_empty() {
                return Ok(());
            }
            self.counts.lock().resent_count += transfers.items.len() as u64;
            tokio::time::sleep(delay).await;
            delay = (delay * 2).min(MAX_RETRY_DELAY);
        }
    }

    async fn check_status(self: Arc<Self>) -> Result<()> {
        self.fetch_status().await.map(drop)
    }

    async fn fetch_status(&self) -> Result<StatusReply> {
        match self.client.send_request("/v1/status", None).await? {
            (StatusCode::OK, body) => Ok(serde_json::from_slice(&body)?),
            (status, body) => Err(describe_refusal(status, &body)),
        }
    }
}

fn load_base_url(directory: &ClusterDirectory, options: &LoadOptions) -> Result<String> {
    if let Some(url) = &options.gateway_url {
        return Ok(url.clone());
    }
    let address = directory.load_addresses()?.gateway;
    // Only the gateway's own machine has gateway.toml.
    if options.gateway_ca.is_some() {
        return Ok(format!("https://{address}"));
    }
    Ok(directory.load_gateway_config()?.http.format_url(&address))
}

fn describe_refusal(status: StatusCode, body: &[u8]) -> anyhow::Error {
    anyhow!("the gateway answered {status}: {}", String::from_utf8_lossy(body))
}
