//! Bounds the memory of large replies that clients have not read.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::FutureExt;
use tokio::sync::Semaphore;

use crate::Problem;

pub(crate) const MAX_UNREAD_BYTES: usize = 512 << 20;
/// Smaller replies are bounded by `max_connections`, and are sent even when the budget is exhausted.
const MIN_CHARGED_BYTES: u64 = 16 << 10;

/// Counts a large `response` against `budget` until it is written, or replaces it with a 503.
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
        _ => Problem::unavailable("too many large replies are waiting to be read").into_response(),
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
}
