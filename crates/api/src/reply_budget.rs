//! Bounds the memory of large replies that clients have not read.

use std::convert::Infallible;
use std::sync::{Arc, LazyLock};

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{FutureExt, stream};
use serde::Serialize;
use tokio::sync::Semaphore;

use crate::Problem;
use crate::scheduling::{Party, Quota};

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

/// Marks the reply to a request whose operations were sent, and names its party.
#[derive(Clone)]
struct Submitted(Party);

/// Names the party of a read in its reply.
#[derive(Clone)]
pub(crate) struct ReadReply(pub Party);

/// Serializes the reply to a request whose operations were sent, off the async workers if `is_large`. It waits
/// for its turn, and no later failure becomes a 4xx or a 503, because those state that nothing was sent.
pub async fn render_submitted_reply<T: Serialize>(
    party: Party,
    is_large: bool,
    build_reply: impl FnOnce() -> T + Send + 'static,
) -> Response {
    // Apart from the reads' jobs, so that readers cannot delay payments. The connection limit bounds the queue.
    static RUNNING_JOBS: Semaphore = Semaphore::const_new(8);
    let render_reply = move || create_submitted_reply(party, Json(build_reply()));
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

/// Like [`render_submitted_reply`], for a `body` that is ready.
pub fn create_submitted_reply(party: Party, body: impl IntoResponse) -> Response {
    (axum::Extension(Submitted(party)), body).into_response()
}

fn report_lost_results(cause: &str) -> Response {
    let detail = format!(
        "the operations were submitted and may have committed, but their results cannot be sent: {cause}; \
         send the same request again"
    );
    Problem::new(StatusCode::INTERNAL_SERVER_ERROR, detail).into_response()
}

/// Reads have their own quota, so that unread pages cannot fail the reply to a payment.
pub(crate) struct ReplyQuotas {
    submissions: Arc<Quota>,
    reads: Arc<Quota>,
}

impl ReplyQuotas {
    pub fn new() -> Self {
        Self { submissions: SUBMISSION_QUOTA.clone(), reads: Quota::new(MAX_UNREAD_READ_BYTES) }
    }

    /// Counts a large `response` against a quota until it is written, or replaces it with an error.
    pub fn charge_response(&self, response: Response) -> Response {
        let byte_count = response.body().size_hint().lower() as usize;
        if byte_count < MIN_CHARGED_BYTES {
            return response;
        }
        let submitted = response.extensions().get::<Submitted>();
        let is_submitted = submitted.is_some();
        let (quota, party) = match (submitted, response.extensions().get::<ReadReply>()) {
            (Some(Submitted(party)), _) => (&self.submissions, *party),
            (_, Some(ReadReply(party))) => (&self.reads, *party),
            // The others share a static buffer, or are an error or one account. Most need no token.
            _ => return response,
        };
        let (mut parts, body) = response.into_parts();
        // Every handler returns a complete body.
        match (quota.try_acquire(party, byte_count), axum::body::to_bytes(body, usize::MAX).now_or_never()) {
            (Some(permit), Some(Ok(bytes))) => {
                parts.headers.insert(header::CONTENT_LENGTH, bytes.len().into());
                Response::from_parts(parts, split_writes(attach_permit(bytes, permit)))
            }
            _ if is_submitted => report_lost_results(EXHAUSTED_BUDGET),
            _ => Problem::unavailable(EXHAUSTED_BUDGET).into_response(),
        }
    }
}

/// Yields the worker between the parts of `bytes`. One write of megabytes would block it for milliseconds.
fn split_writes(bytes: Bytes) -> Body {
    Body::from_stream(stream::unfold(bytes, async |mut bytes| {
        tokio::task::yield_now().await;
        let part = bytes.split_to(bytes.len().min(MAX_WRITE_BYTES));
        (!part.is_empty()).then_some((Ok::<_, Infallible>(part), bytes))
    }))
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
    use super::*;

    #[tokio::test]
    async fn large_reply_gets_503_until_an_earlier_one_is_written() {
        let quotas = ReplyQuotas { reads: Quota::new(200_000), ..ReplyQuotas::new() };
        let charge = |length| {
            quotas.charge_response((axum::Extension(ReadReply(1)), vec![7_u8; length]).into_response())
        };
        let unread = charge(99_000).into_body();
        assert_eq!([charge(20_000).status(), charge(2_000).status()], [503, 200]);
        assert_eq!(axum::body::to_bytes(unread, usize::MAX).await.unwrap(), vec![7; 99_000]);
        assert_eq!(charge(20_000).status(), 200);
    }

    #[test]
    fn unread_results_of_one_token_fail_no_reply_to_another() {
        let quotas = ReplyQuotas { submissions: Quota::new(200_000), ..ReplyQuotas::new() };
        let charge =
            |party, length| quotas.charge_response(create_submitted_reply(party, vec![7_u8; length]));
        let _unread = charge(1, 99_000);
        assert_eq!([charge(1, 20_000).status(), charge(2, 20_000).status()], [500, 200]);
    }

    #[test]
    fn token_with_unread_results_is_refused_before_it_submits() {
        let (quotas, body, mut replies) = (ReplyQuotas::new(), Bytes::from(vec![7; 4 << 20]), Vec::new());
        while check_unread_results(11).is_ok() {
            let reply = quotas.charge_response(create_submitted_reply(11, body.clone()));
            assert_eq!(reply.status(), 200);
            replies.push(reply);
        }
        assert!(check_unread_results(12).is_ok());
        drop(replies);
        assert!(check_unread_results(11).is_ok());
    }

    /// A known issue: the size of a reply is unknown before its submission.
    #[test]
    #[should_panic(expected = "results were lost")]
    fn results_of_concurrent_requests_fit_the_quota() {
        let quotas =
            ReplyQuotas { submissions: Quota::new(MAX_UNREAD_SUBMISSION_BYTES), ..ReplyQuotas::new() };
        let body = Bytes::from(vec![7; 4 << 20]);
        let replies =
            Vec::from_iter((0..200).map(|_| quotas.charge_response(create_submitted_reply(1, body.clone()))));
        assert!(replies.iter().all(|reply| reply.status() == 200), "results were lost");
    }

    #[tokio::test]
    async fn reply_after_a_submission_is_never_a_refusal() {
        let replies = (0..2_000).map(|_| render_submitted_reply(1, true, || "7".repeat(20_000)));
        let mut replies = futures_util::future::join_all(replies).await;
        assert!(replies.iter().all(|reply| reply.status() == 200));
        let without_reads = ReplyQuotas { reads: Quota::new(0), ..ReplyQuotas::new() };
        assert_eq!(without_reads.charge_response(replies.remove(0)).status(), 200);
        let without_submissions = ReplyQuotas { submissions: Quota::new(0), ..ReplyQuotas::new() };
        assert_eq!(without_submissions.charge_response(replies.remove(0)).status(), 500);
    }
}
