//! Extractors for the path, query string and body whose rejections are [`Problem`]s.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use bytes::Bytes;
use http_body_util::BodyExt;
use serde::de::DeserializeOwned;
use serde_path_to_error::Segment;

use crate::access::authenticate_header;
use crate::scheduling::{Party, Quota, find_party};
use crate::{ApiState, Problem};

/// Twice the size of 8,192 transfers with every field at its longest.
pub const MAX_BODY_BYTES: usize = 4 << 20;
/// The first unit of a body is free, and bounded by `max_connections`.
const CHARGE_UNIT_BYTES: usize = 16 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The request bodies that one server buffers at a time.
pub(crate) struct BodyQuotas {
    submissions: Arc<Quota>,
    reads: Arc<Quota>,
}

impl BodyQuotas {
    pub fn new() -> Self {
        Self { submissions: Quota::new(128 * MAX_BODY_BYTES), reads: Quota::new(16 * MAX_BODY_BYTES) }
    }
}

pub struct PathParameter<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for PathParameter<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        match Path::from_request_parts(parts, state).await {
            Ok(Path(value)) => Ok(Self(value)),
            Err(rejection) => Err(Problem::new(rejection.status(), rejection.body_text())),
        }
    }
}

pub struct QueryParameters<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for QueryParameters<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        match Query::try_from_uri(&parts.uri) {
            Ok(Query(value)) => Ok(Self(value)),
            Err(rejection) => Err(Problem::bad_request(rejection.body_text())),
        }
    }
}

/// A body within the size and time limits, whose request's token is still valid at its end.
pub struct RawBody(pub Bytes);

impl<S: AsRef<ApiState> + Sync> FromRequest<S> for RawBody {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Self, Problem> {
        let (parts, body) = request.into_parts();
        let read_grant = || authenticate_header(parts.headers.get(header::AUTHORIZATION), state.as_ref());
        let grant = read_grant()?;
        if body.size_hint().lower() > MAX_BODY_BYTES as u64 {
            discard_body(body).await;
            return Err(make_size_problem());
        }
        let quotas = state.as_ref().get_body_quotas();
        let quota = if find_party().is_some() { &quotas.reads } else { &quotas.submissions };
        let bytes = tokio::time::timeout(BODY_TIMEOUT, receive_body(body, quota, grant.origin))
            .await
            .map_err(|_| {
                let detail = format!("the body did not arrive within {BODY_TIMEOUT:?}");
                Problem::new(StatusCode::REQUEST_TIMEOUT, detail)
            })??;
        // A caller must not keep a payment ready for after its revocation by withholding the body's end.
        if read_grant()? != grant {
            return Err(Problem::new(
                StatusCode::FORBIDDEN,
                "the token's scopes changed while the body was received",
            ));
        }
        Ok(Self(bytes))
    }
}

fn make_size_problem() -> Problem {
    Problem::too_large(format!("the body exceeds {MAX_BODY_BYTES} bytes"))
}

/// Charges `quota` for the bytes that have arrived, so that a chunked or stalled body costs only those.
async fn receive_body(mut body: Body, quota: &Arc<Quota>, party: Party) -> Result<Bytes, Problem> {
    let (mut bytes, mut permits) = (Vec::new(), Vec::new());
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| Problem::bad_request(format!("cannot read the body: {error}")))?;
        let Ok(data) = frame.into_data() else { continue };
        if bytes.is_empty() && body.is_end_stream() {
            return Ok(data);
        }
        let length = bytes.len() + data.len();
        if length > MAX_BODY_BYTES {
            return Err(make_size_problem());
        }
        while length > (permits.len() + 1) * CHARGE_UNIT_BYTES {
            let permit = quota.try_acquire(party, CHARGE_UNIT_BYTES);
            permits.push(
                permit.ok_or_else(|| Problem::unavailable("too many request bodies are being received"))?,
            );
        }
        bytes.extend_from_slice(&data);
    }
    Ok(bytes.into())
}

/// A JSON body. `Content-Type` is ignored, since the routes that take one read no other format.
pub struct JsonBody<T>(pub T);

impl<S: AsRef<ApiState> + Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Self, Problem> {
        let RawBody(bytes) = RawBody::from_request(request, state).await?;
        parse_json(bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&bytes)).map(Self)
    }
}

/// Reads and drops `body` for a short time. Closing a socket with unread data resets the connection, and a
/// client that is still writing would see the reset instead of the 413.
async fn discard_body(mut body: Body) {
    const DISCARD_TIMEOUT: Duration = Duration::from_millis(500);
    let discard_frames = async { while let Some(Ok(_)) = body.frame().await {} };
    tokio::time::timeout(DISCARD_TIMEOUT, discard_frames).await.ok();
}

fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Problem> {
    serde_json::from_slice(bytes).map_err(|error| {
        let problem = match error.is_data() {
            true => Problem::unprocessable(error.to_string()),
            false => Problem::bad_request(format!("the body is not valid JSON: {error}")),
        };
        // Tracking the path allocates for every key, so only a body that has failed is parsed with it.
        match serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_slice(bytes)) {
            Err(error) if error.path().iter().any(|segment| !matches!(segment, Segment::Unknown)) => {
                problem.with_field(error.path().to_string())
            }
            _ => problem,
        }
    })
}

/// Checks that the array `field` of a request body holds 1 to `max_count` items.
pub fn check_item_count(field: &str, count: usize, max_count: usize) -> Result<(), Problem> {
    let status = match count {
        0 => StatusCode::UNPROCESSABLE_ENTITY,
        _ if count > max_count => StatusCode::PAYLOAD_TOO_LARGE,
        _ => return Ok(()),
    };
    Err(Problem::new(status, format!("expected 1 to {max_count} items, not {count}")).with_field(field))
}
