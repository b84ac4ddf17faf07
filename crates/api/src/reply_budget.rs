//! Bounds the memory of large replies that clients have not read.

use std::sync::Arc;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::FutureExt;
use serde::Serialize;
use tokio::sync::Semaphore;

use crate::Problem;

pub(crate) const MAX_UNREAD_BYTES: usize = 512 << 20;
/// Smaller replies are bounded by `max_connections`, and are sent even when the budget is exhausted.
const MIN_CHARGED_BYTES: u64 = 16 << 10;
const EXHAUSTED_BUDGET: &str = "too many large replies are waiting to be read";

/// Marks the reply to a request whose operations were sent.
#[derive(Clone)]
struct Submitted;

/// Serializes the reply to a request whose operations were sent, off the async workers if `is_large`. It waits
/// for its turn, and no later failure becomes a 4xx or a 503, because those state that nothing was sent.
pub async fn render_submitted_reply<T: Serialize>(
    is_large: bool,
    build_reply: impl FnOnce() -> T + Send + 'static,
) -> Response {
    // Apart from the reads' jobs, so that readers cannot delay payments. The connection limit bounds the queue.
    static RUNNING_JOBS: Semaphore = Semaphore::const_new(8);
    let render_reply = || (axum::Extension(Submitted), Json(build_reply())).into_response();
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

fn report_lost_results(cause: &str) -> Response {
    let detail = format!(
        "the operations were submitted and may have committed, but their results cannot be sent: {cause}; \
         send the same request again"
    );
    Problem::new(StatusCode::INTERNAL_SERVER_ERROR, detail).into_response()
}

/// Counts a large `response` against `budget` until it is written, or replaces it with an error.
pub(crate) fn charge_response(budget: &Arc<Semaphore>, response: Response) -> Response {
    let byte_count = response.body().size_hint().lower();
    if byte_count < MIN_CHARGED_BYTES {
        return response;
    }
    let permit = budget.clone().try_acquire_many_owned(byte_count.try_into().unwrap_or(u32::MAX));
    let (parts, body) = response.into_parts();
    // Every handler returns a complete body.
    match (permit, axum::body::to_bytes(body, usize::MAX).now_or_never()) {
        (Ok(permit), Some(Ok(bytes))) => {
            Response::from_parts(parts, Body::from(attach_permit(bytes, permit)))
        }
        _ if parts.extensions.get::<Submitted>().is_some() => report_lost_results(EXHAUSTED_BUDGET),
        _ => Problem::unavailable(EXHAUSTED_BUDGET).into_response(),
    }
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
        let budget = Arc::new(Semaphore::new(100_000));
        let charge = |length| charge_response(&budget, vec![7_u8; length].into_response());
        let unread = axum::body::to_bytes(charge(99_000).into_body(), usize::MAX).await.unwrap();
        assert_eq!(unread, vec![7; 99_000]);
        assert_eq!([charge(20_000).status(), charge(2_000).status()], [503, 200]);
        drop(unread);
        assert_eq!(charge(20_000).status(), 200);
    }

    #[tokio::test]
    async fn reply_after_a_submission_is_never_a_refusal() {
        let replies = (0..2_000).map(|_| render_submitted_reply(true, || "7".repeat(20_000)));
        let mut replies = futures_util::future::join_all(replies).await;
        assert!(replies.iter().all(|reply| reply.status() == 200));
        let exhausted_budget = Arc::new(Semaphore::new(0));
        assert_eq!(charge_response(&exhausted_budget, replies.remove(0)).status(), 500);
    }
}
