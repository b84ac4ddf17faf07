//! Merges the requests that concurrent calls send to one server. Each call keeps its own deadline and retries.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::{BoxFuture, join};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use super::error::ServerError;
use super::server::Server;

/// The shortest time between two requests, unless all earlier ones have their reply.
const BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// HTTP/1.1 needs a connection for each request in flight, so the interval grows by itself for each this many.
const REQUESTS_PER_INTERVAL: usize = 32;
const MAX_REQUESTS_IN_FLIGHT: usize = 256;
/// The further requests in flight that splits may add. Beyond that, halves are sent one after the other.
const MAX_CONCURRENT_SPLITS: usize = 32;

/// A kind of request whose items can come from several calls.
pub(super) trait SharedRequest: Copy + Send + Sync + 'static {
    type Item: Clone + Send + Sync;
    /// The verified reply, in which each call finds its own part.
    type Reply: Send + Sync;
    const MAX_ITEMS: usize;

    fn get_batcher(self, server: &Server) -> &Batcher<Self>;

    /// Returns whether two calls of one batcher may share a request.
    fn can_share(self, _other: Self) -> bool {
        true
    }

    /// Returns whether the calls of a request can differ in the permissions that they need.
    fn has_mixed_permissions(self) -> bool {
        false
    }

    fn send_items(
        self,
        server: &Server,
        items: Vec<Self::Item>,
    ) -> impl Future<Output = Result<Self::Reply, ServerError>> + Send;
}

struct Call<R: SharedRequest> {
    request: R,
    items: Vec<R::Item>,
    reply: oneshot::Sender<Result<Arc<R::Reply>, ServerError>>,
}

pub(super) struct Batcher<R: SharedRequest> {
    /// `Some` while a task is sending it.
    queue: Mutex<Option<VecDeque<Call<R>>>>,
    in_flight: Arc<Semaphore>,
    splits: Semaphore,
}

impl<R: SharedRequest> Default for Batcher<R> {
    fn default() -> Self {
        Self {
            queue: Mutex::default(),
            in_flight: Arc::new(Semaphore::new(MAX_REQUESTS_IN_FLIGHT)),
            splits: Semaphore::new(MAX_CONCURRENT_SPLITS),
        }
    }
}

impl<R: SharedRequest> Batcher<R> {
    /// Returns the calls of the next request, and whether it is full. Without any, the task must end.
    fn take_calls(&self) -> Option<(Vec<Call<R>>, bool)> {
        let mut guard = self.queue.lock().expect("no holder panics");
        let queue = guard.as_mut()?;
        let (mut calls, mut item_count) = (Vec::<Call<R>>::new(), 0);
        let mut other_calls = Vec::new();
        while let Some(call) = queue.pop_front_if(|call| item_count + call.items.len() <= R::MAX_ITEMS) {
            if call.reply.is_closed() {
                continue;
            }
            if calls.first().is_some_and(|first| !first.request.can_share(call.request)) {
                other_calls.push(call);
            } else {
                item_count += call.items.len();
                calls.push(call);
            }
        }
        other_calls.into_iter().rev().for_each(|call| queue.push_front(call));
        if calls.is_empty() {
            *guard = None;
            return None;
        }
        Some((calls, !queue.is_empty()))
    }
}

/// Sends 1 to `R::MAX_ITEMS` `items` in one request, which may hold those of other calls too.
pub(super) async fn send_shared<R: SharedRequest>(
    server: &Arc<Server>,
    request: R,
    items: Vec<R::Item>,
) -> Result<Arc<R::Reply>, ServerError> {
    assert!(items.len() <= R::MAX_ITEMS, "{} items exceed the limit of a request", items.len());
    let (reply, receiver) = oneshot::channel();
    {
        let mut queue = request.get_batcher(server).queue.lock().expect("no holder panics");
        let queue = queue.get_or_insert_with(|| {
            tokio::spawn(send_queue(server.clone(), request));
            VecDeque::new()
        });
        queue.push_back(Call { request, items, reply });
    }
    receiver.await.unwrap_or_else(|_| Err(ServerError::new_unavailable("the request's task has ended")))
}

async fn send_queue<R: SharedRequest>(server: Arc<Server>, request: R) {
    let batcher = request.get_batcher(&server);
    while let Ok(permit) = batcher.in_flight.clone().acquire_owned().await {
        let Some((calls, is_full)) = batcher.take_calls() else { return };
        let sending = send_calls(server.clone(), calls);
        tokio::spawn(async move {
            sending.await;
            drop(permit);
        });
        if !is_full {
            let in_flight_count = MAX_REQUESTS_IN_FLIGHT - batcher.in_flight.available_permits();
            let interval_count = 1 + in_flight_count / REQUESTS_PER_INTERVAL;
            let all_replies = batcher.in_flight.acquire_many(MAX_REQUESTS_IN_FLIGHT as u32);
            let _ = timeout(BATCH_INTERVAL * interval_count as u32, all_replies).await;
        }
    }
}

fn send_calls<R: SharedRequest>(server: Arc<Server>, mut calls: Vec<Call<R>>) -> BoxFuture<'static, ()> {
    Box::pin(async move {
        calls.retain(|call| !call.reply.is_closed());
        let Some(&Call { request, .. }) = calls.first() else { return };
        let mut items = Vec::new();
        calls.iter().for_each(|call| items.extend_from_slice(&call.items));
        let wait_until_abandoned = async {
            for call in &mut calls {
                call.reply.closed().await;
            }
        };
        let result = tokio::select! {
            result = request.send_items(&server, items) => result,
            () = wait_until_abandoned => return,
        };
        // One call's items must not cause the refusal of another's. A 401 or 404 does not depend on them.
        let depends_on_items = match result {
            Err(ServerError::Refused { status, .. }) => matches!(status, 400 | 403 | 413 | 422),
            Err(ServerError::MissingPermission(_)) => request.has_mixed_permissions(),
            _ => false,
        };
        if !depends_on_items || calls.len() == 1 {
            let result = result.map(Arc::new);
            return calls.into_iter().for_each(|call| drop(call.reply.send(result.clone())));
        }
        let second_half = send_calls(server.clone(), calls.split_off(calls.len() / 2));
        let first_half = send_calls(server.clone(), calls);
        if let Ok(_permit) = request.get_batcher(&server).splits.try_acquire() {
            join(first_half, second_half).await;
        } else {
            first_half.await;
            second_half.await;
        }
    })
}
