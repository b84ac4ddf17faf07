//! Keeps a connection usable after a reply that did not need the request's body, such as a 403. hyper would close it
//! without saying so, and the client would lose its next request.

use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::response::Response;
use http_body_util::{BodyExt, Limited};
use hyper::Request;
use hyper::body::{Body, Bytes, Frame, Incoming, SizeHint};
use hyper::header::{CONNECTION, EXPECT, HeaderValue};
use tokio::time::timeout;

use crate::extract::MAX_BODY_BYTES;

const DISCARD_TIMEOUT: Duration = Duration::from_millis(200);

/// A request's body. The route reads one clone, and the server disposes of the rest through another.
#[derive(Clone)]
pub(super) struct SharedBody(Arc<Mutex<State>>);

struct State {
    body: Incoming,
    /// A route that stops reading has reached a limit, and a client that expects status 100 has sent nothing.
    may_discard: bool,
    has_ended: bool,
}

impl SharedBody {
    pub fn wrap_request(request: Request<Incoming>) -> Request<Self> {
        let may_discard = !request.headers().contains_key(EXPECT);
        request.map(|body| Self(Arc::new(Mutex::new(State { body, may_discard, has_ended: false }))))
    }

    /// Discards an unread body, or else makes `response` announce the end of the connection.
    pub async fn finish_request(self, response: &mut Response) {
        if !self.is_end_stream() && self.lock_state().may_discard {
            let mut body = Limited::new(self.clone(), MAX_BODY_BYTES);
            let _ = timeout(DISCARD_TIMEOUT, async { while let Some(Ok(_)) = body.frame().await {} }).await;
        }
        if !self.is_end_stream() {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Body for SharedBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, hyper::Error>>> {
        let mut state = self.lock_state();
        let frame = Pin::new(&mut state.body).poll_frame(context);
        state.may_discard = false;
        state.has_ended |= matches!(frame, Poll::Ready(None));
        frame
    }

    fn is_end_stream(&self) -> bool {
        let state = self.lock_state();
        state.has_ended || state.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.lock_state().body.size_hint()
    }
}
