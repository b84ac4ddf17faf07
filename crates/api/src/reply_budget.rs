//! Bounds the memory of large replies that clients have not read.

use std::convert::Infallible;
use std::sync::{Arc, LazyLock};

use axum::body::{Body, HttpBody};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream};
use tokio::sync::{Semaphore, mpsc};

use crate::Problem;
use crate::json::SubmitReply;
use crate::scheduling::{Party, Quota, QuotaPermit, get_read_runtime};

const MAX_UNREAD_SUBMISSION_BYTES: usize = 1 << 30;
const MAX_UNREAD_READ_BYTES: usize = 256 << 20;
/// Smaller replies are bounded by `max_connections`, and are sent even when the budget is exhausted.
const MIN_CHARGED_BYTES: usize = 16 << 10;
const MAX_WRITE_BYTES: usize = 64 << 10;
const EXHAUSTED_BUDGET: &str = "too many large replies are waiting to be read";

static SUBMISSION_QUOTA: LazyLock<Arc<Quota>> = LazyLock::new(|| Quota::new(MAX_UNREAD_SUBMISSION_BYTES));

/// Call it before submitting. It fails with 429 once `party` has used half of its share, which leaves the other half for
/// the results of its requests in flight.
pub fn check_unread_results(party: Party) -> Result<(), Problem> {
    if SUBMISSION_QUOTA.get_usage(party) < MAX_UNREAD_SUBMISSION_BYTES / 4 {
        return Ok(());
    }
    Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, format!("{EXHAUSTED_BUDGET}; nothing was submitted")))
}

/// Names the party of a read in its reply.
#[derive(Clone)]
pub(crate) struct ReadReply(pub Party);

/// Returns the reply to a submission. `in_flight` is the share of the operations in flight that admitted it, or `None`
/// if they were only looked up.
///
/// The size of a reply is unknown at admission, and no failure is a valid answer after it. So a reply beyond the quota
/// keeps `in_flight`, which bounds its outcomes as it did before, and is encoded while the client reads it.
pub async fn render_submitted_reply(
    party: Party,
    in_flight: Option<QuotaPermit>,
    reply: SubmitReply,
) -> Response {
    // Apart from the reads' jobs, so that readers cannot delay payments. The connection limit bounds the queue.
    static RUNNING_JOBS: Semaphore = Semaphore::const_new(8);
    let is_large = reply.is_large();
    let render_reply = move || {
        let response = match (charge_bytes(&SUBMISSION_QUOTA, party, reply.encode_json().into()), in_flight) {
            (Ok(response), _) => response,
            (Err(_), Some(in_flight)) => stream_reply(reply, in_flight).into_response(),
            (Err(_), None) => return Problem::unavailable(EXHAUSTED_BUDGET).into_response(),
        };
        ([(header::CONTENT_TYPE, "application/json")], response).into_response()
    };
    if !is_large {
        return render_reply();
    }
    let permit = RUNNING_JOBS.acquire().await;
    let job = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        render_reply()
    });
    job.await.unwrap_or_else(|error| report_lost_results(&error.to_string()))
}

/// Like [`render_submitted_reply`], for a binary `body`, which has each proof once, as the outcomes do.
pub fn create_submitted_reply(party: Party, in_flight: Option<QuotaPermit>, body: Bytes) -> Response {
    match (charge_bytes(&SUBMISSION_QUOTA, party, body), in_flight) {
        (Ok(response), _) => response,
        (Err(body), Some(in_flight)) => split_writes(attach_permit(body, in_flight)),
        (Err(_), None) => Problem::unavailable(EXHAUSTED_BUDGET).into_response(),
    }
}

fn stream_reply(reply: SubmitReply, in_flight: QuotaPermit) -> Body {
    let ((sender, mut receiver), in_flight) = (mpsc::channel(1), Arc::new(in_flight));
    get_read_runtime().spawn(reply.send_json_parts(sender));
    let parts = stream::poll_fn(move |context| receiver.poll_recv(context));
    Body::from_stream(
        parts.map(move |part| Ok::<_, Infallible>(attach_permit(part.into(), in_flight.clone()))),
    )
}

fn report_lost_results(cause: &str) -> Response {
    let detail = format!(
        "the operations were submitted and may have committed, but their results cannot be sent: {cause}; \
         send the same request again"
    );
    Problem::new(StatusCode::INTERNAL_SERVER_ERROR, detail).into_response()
}

/// Reads have their own quota, so that unread pages cannot refuse a payment.
pub(crate) struct ReplyQuotas {
    reads: Arc<Quota>,
}

impl ReplyQuotas {
    pub fn new() -> Self {
        Self { reads: Quota::new(MAX_UNREAD_READ_BYTES) }
    }

    /// Counts the large `response` to a read against the quota until it is written, or replaces it with an error.
    pub fn charge_response(&self, response: Response) -> Response {
        let is_large = response.body().size_hint().lower() as usize >= MIN_CHARGED_BYTES;
        // The others are charged already, share a static buffer, or are an error or one account.
        let Some(&ReadReply(party)) = response.extensions().get().filter(|_| is_large) else {
            return response;
        };
        let (mut parts, body) = response.into_parts();
        // Every handler returns a complete body.
        let bytes = axum::body::to_bytes(body, usize::MAX).now_or_never().and_then(Result::ok);
        let Some(Ok(charged)) = bytes.map(|bytes| charge_bytes(&self.reads, party, bytes)) else {
            return Problem::unavailable(EXHAUSTED_BUDGET).into_response();
        };
        parts.headers.insert(header::CONTENT_LENGTH, charged.headers()[header::CONTENT_LENGTH].clone());
        Response::from_parts(parts, charged.into_body())
    }
}

/// Counts large `bytes` against `quota` until they are written. Returns them if they exceed the share of `party`.
fn charge_bytes(quota: &Arc<Quota>, party: Party, bytes: Bytes) -> Result<Response, Bytes> {
    if bytes.len() < MIN_CHARGED_BYTES {
        return Ok(bytes.into_response());
    }
    match quota.try_acquire(party, bytes.len()) {
        Some(permit) => Ok(split_writes(attach_permit(bytes, permit))),
        None => Err(bytes),
    }
}

/// Yields the worker between the parts of `bytes`. One write of megabytes would block it for milliseconds.
fn split_writes(bytes: Bytes) -> Response {
    let headers = [
        (header::CONTENT_TYPE, HeaderValue::from_static("application/octet-stream")),
        (header::CONTENT_LENGTH, bytes.len().into()),
    ];
    let parts = stream::unfold(bytes, async |mut bytes| {
        tokio::task::yield_now().await;
        let part = bytes.split_to(bytes.len().min(MAX_WRITE_BYTES));
        (!part.is_empty()).then_some((Ok::<_, Infallible>(part), bytes))
    });
    (headers, Body::from_stream(parts)).into_response()
}

/// Returns `bytes` in a buffer that holds `permit` until its last clone is dropped.
pub fn attach_permit(bytes: Bytes, permit: impl Send + 'static) -> Bytes {
    struct ChargedBytes<P> {
        bytes: Bytes,
        _permit: P,
    }

    impl<P> AsRef<[u8]> for ChargedBytes<P> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }

    Bytes::from_owner(ChargedBytes { bytes, _permit: permit })
}

#[cfg(test)]
mod tests {
    use attestlog_client::Outcome;
    use attestlog_types::{Operation, TransferId};

    use super::*;

    #[tokio::test]
    async fn large_reply_gets_503_until_an_earlier_one_is_written() {
        let quotas = ReplyQuotas { reads: Quota::new(200_000) };
        let charge = |length| {
            quotas.charge_response((axum::Extension(ReadReply(1)), vec![7_u8; length]).into_response())
        };
        let unread = charge(99_000).into_body();
        assert_eq!([charge(20_000).status(), charge(2_000).status()], [503, 200]);
        assert_eq!(axum::body::to_bytes(unread, usize::MAX).await.unwrap(), vec![7; 99_000]);
        assert_eq!(charge(20_000).status(), 200);
    }

    fn create_reply(party: Party, in_flight: &Arc<Quota>, body: &Bytes) -> Response {
        create_submitted_reply(party, in_flight.try_acquire(party, 1), body.clone())
    }

    /// One test, because the quota of submissions is shared by the process.
    #[tokio::test]
    async fn unread_results_refuse_new_requests_of_their_token_and_fail_no_reply() {
        let (in_flight, body, mut replies) = (Quota::new(1_000), Bytes::from(vec![7; 4 << 20]), Vec::new());
        while check_unread_results(11).is_ok() {
            replies.push(create_reply(11, &in_flight, &body));
        }
        assert_eq!((replies.len(), in_flight.get_usage(11)), (64, 0));
        // The requests that were admitted before the refusal. Half of them exceed the share.
        replies.extend((0..128).map(|_| create_reply(11, &in_flight, &body)));
        assert!(replies.iter().all(|reply| reply.status() == 200), "results were lost");
        assert_eq!(in_flight.get_usage(11), 64);
        assert_eq!(create_submitted_reply(11, None, body.clone()).status(), 503);

        assert!(check_unread_results(12).is_ok());
        assert_eq!(create_submitted_reply(12, None, body.clone()).status(), 200);
        let last_body = replies.pop().unwrap().into_body();
        assert!(axum::body::to_bytes(last_body, usize::MAX).await.unwrap() == body);
        drop(replies);
        assert!(check_unread_results(11).is_ok() && in_flight.get_usage(11) == 0);
    }

    #[tokio::test]
    async fn reply_after_a_submission_is_never_a_refusal() {
        let operations = vec![Operation::new_transfer(TransferId::new(1, 0), 1, 2, 5); 65];
        let replies = (0..2_000).map(|_| {
            let reply = SubmitReply {
                operations: operations.clone(),
                outcomes: vec![Outcome::Expired; operations.len()],
                with_receipts: true,
                epochs: None,
                can_disclose: Box::new(|_| true),
            };
            assert!(reply.is_large());
            render_submitted_reply(1, None, reply)
        });
        let replies = futures_util::future::join_all(replies).await;
        assert!(replies.iter().all(|reply| reply.status() == 200));
    }
}
