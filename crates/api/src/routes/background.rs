//! Shares the read capacity among the tokens, and moves expensive reads to the threads of low priority.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use attestlog_types::history::MAX_SMALL_PAGE_ENTRIES;
use attestlog_types::wire::QueryError;
use axum::Json;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tokio::sync::Semaphore;

use crate::access::authenticate_header;
use crate::reply_budget::ReadReply;
use crate::scheduling::{
    FairPermit, FairSemaphore, Quota, get_read_runtime, run_blocking, run_in_background,
};
use crate::{ApiState, Problem};

/// Half of the default `max_connections`. A token gets at most half of it.
const MAX_READS_IN_PROGRESS: usize = 8192;
/// A token gets at most half of it, which leaves room on a gateway's connection to a node.
const MAX_FOREGROUND_READS: usize = 4096;
/// Leaves a read that waits twice as long the time to finish within its caller's timeout.
const MAX_SLOT_WAIT: Duration = Duration::from_secs(2);
/// A lookup of more ids takes one of the slots for large lookups.
const MAX_SMALL_READ_IDS: usize = 16;

static READS_IN_PROGRESS: LazyLock<Arc<Quota>> = LazyLock::new(|| Quota::new(MAX_READS_IN_PROGRESS));
static FOREGROUND_READS: LazyLock<Arc<Quota>> = LazyLock::new(|| Quota::new(MAX_FOREGROUND_READS));
/// A large read holds megabytes of blocks, receipts and JSON.
static LARGE_READS: LazyLock<Arc<FairSemaphore>> =
    LazyLock::new(|| FairSemaphore::with_reserve(8, 2, MAX_SLOT_WAIT));
/// A large lookup can wait for a quorum or a silent node, which must not delay pages.
static LARGE_LOOKUPS: LazyLock<Arc<FairSemaphore>> =
    LazyLock::new(|| FairSemaphore::with_reserve(8, 2, MAX_SLOT_WAIT));
/// A small one mostly waits for a node, in a batch with others.
static SMALL_READS: LazyLock<Arc<FairSemaphore>> =
    LazyLock::new(|| FairSemaphore::with_reserve(1024, 128, MAX_SLOT_WAIT));
/// A request for a renewal holds a decoded receipt while it waits for one of `RENEWALS`.
static RENEWAL_REQUESTS: LazyLock<Arc<FairSemaphore>> =
    LazyLock::new(|| FairSemaphore::new(32, MAX_SLOT_WAIT));
/// A renewal costs every verifier a read and a signature.
static RENEWALS: LazyLock<Arc<FairSemaphore>> = LazyLock::new(|| FairSemaphore::new(8, MAX_SLOT_WAIT));
/// A statement costs every verifier a signature, and the gateway a check of each.
static STATEMENTS: LazyLock<Arc<FairSemaphore>> = LazyLock::new(|| FairSemaphore::new(4, MAX_SLOT_WAIT));

/// Each finished read holds one while the runtime runs its other tasks.
static REPLY_TURNS: Semaphore = Semaphore::const_new(64);

/// A token's reads of one class do not wait behind those of another.
#[derive(Clone, Copy)]
pub enum ReadClass {
    Lookup {
        id_count: usize,
    },
    /// A page that ends at the head of the log.
    Feed,
    Page,
    /// A page of an account's history, or a past balance.
    History {
        entry_count: u32,
    },
    RenewalRequest,
    Renewal,
    Statement,
}

/// Waits for this token's turn, or fails with `Overloaded` if that would take too long.
pub async fn acquire_read_slot(class: ReadClass) -> Result<FairPermit, QueryError> {
    match class {
        ReadClass::Lookup { id_count: ..=MAX_SMALL_READ_IDS } => SMALL_READS.acquire(0).await,
        ReadClass::Lookup { .. } => LARGE_LOOKUPS.acquire(0).await,
        ReadClass::Feed => LARGE_READS.acquire(1).await,
        ReadClass::History { entry_count: ..=MAX_SMALL_PAGE_ENTRIES } => SMALL_READS.acquire(1).await,
        ReadClass::Page | ReadClass::History { .. } => LARGE_READS.acquire(2).await,
        ReadClass::RenewalRequest => RENEWAL_REQUESTS.acquire(0).await,
        ReadClass::Renewal => RENEWALS.acquire(0).await,
        ReadClass::Statement => STATEMENTS.acquire(0).await,
    }
}

/// Waits for `min_height` first, so that a read of a future height holds no slot.
pub(super) async fn acquire_slot_at(
    state: &ApiState,
    min_height: u64,
    class: ReadClass,
) -> Result<FairPermit, QueryError> {
    state.get_service().wait_for_min_height(min_height).await?;
    acquire_read_slot(class).await
}

/// Builds and serializes a reply that may hold megabytes, and then frees `slot`.
pub(super) async fn render_large_reply<T: Serialize>(
    slot: FairPermit,
    build_reply: impl FnOnce() -> T + Send + 'static,
) -> Result<Response, Problem> {
    Ok(run_blocking(get_read_runtime(), slot, || Json(build_reply()).into_response()).await?)
}

/// Delays a finished read until the tasks that are ready have run. Thousands of reads can finish at once, and their callers
/// then send as many requests. Without this, each step of a payment would wait behind all of them.
pub(super) async fn wait_for_reply_turn() {
    let _turn = REPLY_TURNS.acquire().await;
    tokio::task::yield_now().await;
}

/// Like [`serve_in_background`], for cheap routes, which stay on the thread that received them.
pub async fn serve_within_share(
    State(state): State<ApiState>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let party = authenticate_header(request.headers().get(header::AUTHORIZATION), &state)?.origin;
    let _permit = FOREGROUND_READS.try_acquire(party, 1).ok_or(QueryError::Overloaded)?;
    let mut response = next.run(request).await;
    response.extensions_mut().insert(ReadReply(party));
    Ok(response)
}

pub async fn serve_in_background(
    State(state): State<ApiState>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let party = authenticate_header(request.headers().get(header::AUTHORIZATION), &state)?.origin;
    let _permit = READS_IN_PROGRESS.try_acquire(party, 1).ok_or(QueryError::Overloaded)?;
    let mut response = run_in_background(party, next.run(request)).await?;
    wait_for_reply_turn().await;
    response.extensions_mut().insert(ReadReply(party));
    Ok(response)
}

/// Like [`serve_in_background`], for the slow variant of a cheap route.
pub(super) async fn run_read_in_background<T: Send + 'static>(
    state: &ApiState,
    headers: &HeaderMap,
    read: impl Future<Output = T> + Send + 'static,
) -> Result<T, Problem> {
    let party = authenticate_header(headers.get(header::AUTHORIZATION), state)?.origin;
    let _permit = READS_IN_PROGRESS.try_acquire(party, 1).ok_or(QueryError::Overloaded)?;
    Ok(run_in_background(party, read).await?)
}
