//! Receives and parses request bodies, so that a token's large ones delay no other token.
//! See `journal/request-limits.md`.

use std::collections::HashMap;
use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_config::TokenGrant;
use attestlog_types::Budget;
use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, Request};
use axum::http::{HeaderValue, StatusCode, header};
use bytes::Bytes;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::json::{JsonRequest, parse_json};
use crate::access::authenticate_header;
use crate::scheduling::{FairSemaphore, Party, Quota, QuotaPermit, find_party, run_as_party, run_blocking};
use crate::server::Connection;
use crate::{ApiState, Problem};

/// Twice the size of 8,192 transfers with every field at its longest.
pub const MAX_BODY_BYTES: usize = 4 << 20;
/// A body up to this size is bounded by `max_connections`, and is parsed on the thread that received it.
const SMALL_BODY_BYTES: usize = 16 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_SLOT_WAIT: Duration = Duration::from_secs(4);
/// The time that one token's refused bodies may take: 10% of a core, in nanoseconds, after a burst of 1 s.
const REFUSAL_BUDGET: Budget = Budget::new(100_000_000, 1_000_000);
const MAX_REFUSAL_DELAY_US: u64 = 2_000_000;
/// An estimate of the processor time for receiving a byte.
const BYTE_COST: Duration = Duration::from_nanos(1);

/// What the large bodies of all tokens share.
struct BodyBudget {
    /// For the bytes that have been received and not yet parsed. It bounds the queue of `parser_slots`.
    quota: Arc<Quota>,
    parser_slots: Arc<FairSemaphore>,
}

impl BodyBudget {
    fn new(max_bytes: usize) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let slot_count = (core_count / 2).clamp(1, 4) as u32;
        Self {
            quota: Quota::new(max_bytes),
            parser_slots: FairSemaphore::without_estimate(slot_count, MAX_SLOT_WAIT),
        }
    }
}

/// Reads have their own budget, because they run at low priority.
pub(crate) struct BodyBudgets {
    submissions: BodyBudget,
    reads: BodyBudget,
    refusals: Mutex<HashMap<Party, Budget>>,
    start_time: Instant,
}

impl BodyBudgets {
    pub fn new() -> Self {
        Self {
            submissions: BodyBudget::new(128 * MAX_BODY_BYTES),
            reads: BodyBudget::new(16 * MAX_BODY_BYTES),
            refusals: Mutex::default(),
            start_time: Instant::now(),
        }
    }

    fn select_budget(&self) -> &BodyBudget {
        if find_party().is_some() { &self.reads } else { &self.submissions }
    }

    /// Delays the reply to a refused body until the token's budget covers it, which paces a client that repeats it.
    async fn delay_refusal(&self, party: Party, byte_count: usize, parse_time: Duration) {
        let cost = parse_time + BYTE_COST * byte_count.try_into().unwrap_or(u32::MAX);
        let now_us = self.start_time.elapsed().as_micros() as u64;
        let ready_us = {
            let mut budgets = self.refusals.lock();
            let budget = budgets.entry(party).or_insert(REFUSAL_BUDGET);
            // The debt stays near the longest delay, so it ends soon after the refusals do.
            if budget.get_ready_us() < now_us + MAX_REFUSAL_DELAY_US {
                budget.charge(cost.as_nanos() as u64, now_us);
            }
            budget.get_ready_us()
        };
        if ready_us > now_us {
            tokio::time::sleep(Duration::from_micros(MAX_REFUSAL_DELAY_US.min(ready_us - now_us))).await;
        }
    }
}

/// One growing buffer would be copied repeatedly on the async workers, and take twice the memory.
#[derive(Default)]
struct ReceivedBytes {
    parts: Vec<Bytes>,
    permits: Vec<QuotaPermit>,
}

impl ReceivedBytes {
    fn count_bytes(&self) -> usize {
        self.parts.iter().map(Bytes::len).sum()
    }

    fn join_parts(&self) -> Bytes {
        if let [part] = &self.parts[..] { part.clone() } else { self.parts.concat().into() }
    }
}

/// A body within the size and time limits. Only its parser sees the bytes.
pub struct RequestBody {
    received: ReceivedBytes,
    state: ApiState,
    authorization: Option<HeaderValue>,
    grant: TokenGrant,
    connection: Option<Arc<Connection>>,
}

impl<S: AsRef<ApiState> + Sync> FromRequest<S> for RequestBody {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Self, Problem> {
        let ((mut parts, body), state) = (request.into_parts(), state.as_ref().clone());
        let authorization = parts.headers.remove(header::AUTHORIZATION);
        let grant = authenticate_header(authorization.as_ref(), &state)?;
        let (budgets, mut byte_count) = (state.get_body_budgets(), 0);
        let receiving = receive_body(body, budgets.select_budget(), grant.origin, &mut byte_count);
        let received = tokio::time::timeout(BODY_TIMEOUT, receiving).await.unwrap_or_else(|_| {
            let detail = format!("the body did not arrive within {BODY_TIMEOUT:?}");
            Err(Problem::new(StatusCode::REQUEST_TIMEOUT, detail))
        });
        if received.is_err() {
            budgets.delay_refusal(grant.origin, byte_count, Duration::ZERO).await;
        }
        Ok(Self { received: received?, state, authorization, grant, connection: parts.extensions.remove() })
    }
}

impl RequestBody {
    /// Runs `parse`, which should include every check whose time grows with the body. Fails unless the request's
    /// token is still valid afterwards, and its connection can stay open for the reply.
    pub async fn parse_bytes<T: Send + 'static>(
        self,
        parse: impl FnOnce(Bytes) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        let Self { received, state, authorization, grant, connection } = self;
        let (budgets, byte_count) = (state.get_body_budgets(), received.count_bytes());
        let job = move || {
            let start_time = Instant::now();
            (parse(received.join_parts()), start_time.elapsed())
        };
        let (result, parse_time) = if byte_count <= SMALL_BODY_BYTES {
            job()
        } else {
            let slot = run_as_party(grant.origin, budgets.select_budget().parser_slots.acquire(0)).await?;
            run_blocking(&Handle::current(), slot, job).await?
        };
        if result.is_err() {
            budgets.delay_refusal(grant.origin, byte_count, parse_time).await;
        }
        // A caller must not keep a payment ready for after its revocation by withholding the body's end.
        if authenticate_header(authorization.as_ref(), &state)? != grant {
            let detail = "the token's scopes changed while the body was received";
            return Err(Problem::new(StatusCode::FORBIDDEN, detail));
        }
        let value = result?;
        connection.map(|connection| connection.admit_request()).transpose()?;
        Ok(value)
    }

    /// Like [`Self::parse_bytes`]. `Content-Type` is ignored, since the routes that take JSON read no other format.
    pub async fn parse_json<R: JsonRequest, T: Send + 'static>(
        self,
        convert: impl FnOnce(R) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        self.parse_bytes(|bytes| convert(parse_json(&bytes)?)).await
    }
}

fn make_size_problem() -> Problem {
    Problem::too_large(format!("the body exceeds {MAX_BODY_BYTES} bytes"))
}

/// Charges the quota for the bytes that have arrived, so that a chunked or stalled body costs only those.
/// Counts them in `byte_count`, also if it fails.
async fn receive_body(
    mut body: Body,
    budget: &BodyBudget,
    party: Party,
    byte_count: &mut usize,
) -> Result<ReceivedBytes, Problem> {
    if body.size_hint().lower() > MAX_BODY_BYTES as u64 {
        discard_body(body, byte_count).await;
        return Err(make_size_problem());
    }
    let (mut received, mut last_part) = (ReceivedBytes::default(), Vec::new());
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| Problem::bad_request(format!("cannot read the body: {error}")))?;
        let Ok(data) = frame.into_data() else { continue };
        *byte_count += data.len();
        if *byte_count > MAX_BODY_BYTES {
            return Err(make_size_problem());
        }
        while *byte_count > (received.permits.len() + 1) * SMALL_BODY_BYTES {
            let permit = budget.quota.try_acquire(party, SMALL_BODY_BYTES);
            received.permits.push(
                permit.ok_or_else(|| Problem::unavailable("too many request bodies are being received"))?,
            );
        }
        if last_part.is_empty() && body.is_end_stream() {
            received.parts.push(data);
            return Ok(received);
        }
        last_part.extend_from_slice(&data);
        if last_part.len() >= SMALL_BODY_BYTES {
            received.parts.push(std::mem::take(&mut last_part).into());
        }
    }
    received.parts.push(last_part.into());
    Ok(received)
}

/// Reads and drops `body` for a short time. Closing a socket with unread data resets the connection, and a
/// client that is still writing would see the reset instead of the 413.
async fn discard_body(mut body: Body, byte_count: &mut usize) {
    const DISCARD_TIMEOUT: Duration = Duration::from_millis(500);
    let discard_frames = async {
        while let Some(Ok(frame)) = body.frame().await {
            *byte_count += frame.data_ref().map_or(0, Bytes::len);
        }
    };
    tokio::time::timeout(DISCARD_TIMEOUT, discard_frames).await.ok();
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_preempted_parse_gets_no_body_of_a_short_burst_refused() {
        let slots = BodyBudget::new(MAX_BODY_BYTES).parser_slots;
        let parse_body = async |arrival_ms, parse_ms| {
            sleep(Duration::from_millis(arrival_ms)).await;
            let _slot = slots.acquire(0).await.ok()?;
            sleep(Duration::from_millis(parse_ms)).await;
            Some(())
        };
        let bodies = [(0, 50)].into_iter().chain([(1, 60); 4]).chain([(51, 1); 900]);
        let results = join_all(bodies.map(|(arrival_ms, parse_ms)| parse_body(arrival_ms, parse_ms))).await;
        assert_eq!(results.iter().filter(|result| result.is_none()).count(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn refusals_beyond_the_budget_delay_only_their_own_token() {
        let budgets = BodyBudgets::new();
        let measure_delay = async |party, parse_ms| {
            let start_time = tokio::time::Instant::now();
            budgets.delay_refusal(party, 0, Duration::from_millis(parse_ms)).await;
            start_time.elapsed()
        };
        assert_eq!(measure_delay(1, 50).await, Duration::ZERO);
        assert_eq!(measure_delay(1, 10_000).await, Duration::from_secs(2));
        assert_eq!(measure_delay(2, 50).await, Duration::ZERO);
    }
}
