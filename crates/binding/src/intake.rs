//! Moves calls from the host's threads to the runtime, in batches. Waking a thread costs several times as much as
//! a call itself, so a busy session wakes the runtime, and the host, once for each batch.

use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use attestlog_client::http::Client;
use futures_util::future::{AbortRegistration, Abortable};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};

use crate::CompletionQueue;
use crate::calls::run_call;
use crate::message::encode_errors;
use crate::runtime::SharedRuntime;

/// With this many calls in progress, the next ones wait for `BATCH_INTERVAL`.
const BUSY_CALL_COUNT: usize = 32;
const BATCH_INTERVAL: Duration = Duration::from_micros(500);
/// One task runs a batch, so a larger one is split among the runtime's threads.
const MAX_BATCH_CALLS: usize = 512;

struct Call {
    queue: CompletionQueue,
    id: u64,
    request: Vec<u8>,
    cancellation: AbortRegistration,
}

pub(crate) type LogRecords = Arc<Mutex<Vec<Vec<u8>>>>;

pub(crate) struct Intake {
    pub client: Client,
    runtime: Arc<SharedRuntime>,
    /// Delivered with the next completion.
    log_records: LogRecords,
    /// `Some` while a task is starting them.
    waiting_calls: Mutex<Option<Vec<Call>>>,
    running_count: AtomicUsize,
}

impl Intake {
    pub fn new(client: Client, runtime: Arc<SharedRuntime>, log_records: LogRecords) -> Arc<Self> {
        Arc::new(Self {
            client,
            runtime,
            log_records,
            waiting_calls: Mutex::default(),
            running_count: 0.into(),
        })
    }

    pub fn with_client(&self, client: Client) -> Arc<Self> {
        Self::new(client, self.runtime.clone(), self.log_records.clone())
    }

    pub fn add_call(self: &Arc<Self>, queue: &CompletionQueue, id: u64, request: Vec<u8>) {
        let call = Call { queue: queue.clone(), id, request, cancellation: queue.register_call(id) };
        let mut waiting_calls = self.waiting_calls.lock().expect("no holder panics");
        let is_idle = waiting_calls.is_none();
        waiting_calls.get_or_insert_default().push(call);
        drop(waiting_calls);
        if is_idle {
            self.runtime.get_handle().spawn(self.clone().start_batches());
        }
    }

    async fn start_batches(self: Arc<Self>) {
        while let Some(mut calls) = self.take_calls() {
            let running_count = self.running_count.fetch_add(calls.len(), Ordering::Relaxed) + calls.len();
            while !calls.is_empty() {
                let batch = Vec::from_iter(calls.drain(..MAX_BATCH_CALLS.min(calls.len())));
                tokio::spawn(self.clone().run_batch(batch));
            }
            if running_count >= BUSY_CALL_COUNT {
                tokio::time::sleep(BATCH_INTERVAL).await;
            }
        }
    }

    /// Without any, the task must end.
    fn take_calls(&self) -> Option<Vec<Call>> {
        let mut waiting_calls = self.waiting_calls.lock().expect("no holder panics");
        let calls = waiting_calls.take().filter(|calls| !calls.is_empty())?;
        *waiting_calls = Some(Vec::new());
        Some(calls)
    }

    async fn run_batch(self: Arc<Self>, calls: Vec<Call>) {
        let run_to_response = async |Call { queue, id, request, cancellation }| {
            let call = AssertUnwindSafe(Box::pin(run_call(self.client.clone(), request))).catch_unwind();
            let result = Abortable::new(call, cancellation).await.ok()?;
            Some((queue, id, encode_errors(result).unwrap_or_else(|error| error)))
        };
        let mut results =
            FuturesUnordered::from_iter(calls.into_iter().map(run_to_response)).ready_chunks(MAX_BATCH_CALLS);
        while let Some(results) = results.next().await {
            self.running_count.fetch_sub(results.len(), Ordering::Relaxed);
            let mut empty_queues = Vec::new();
            for (queue, id, response) in results.into_iter().flatten() {
                let records = std::mem::take(&mut *self.log_records.lock().expect("no holder panics"));
                let records = records.into_iter().map(|record| (CompletionQueue::LOG_RECORD_ID, record));
                if queue.push_completions(records.chain([(id, response)])) {
                    empty_queues.push(queue);
                }
            }
            empty_queues.iter().for_each(CompletionQueue::wake_host);
        }
    }
}
