//! Error replies in the format of RFC 9457.

use attestlog_types::wire::QueryError;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use utoipa::ToSchema;

pub(crate) const PROBLEM_CONTENT_TYPE: &str = "application/problem+json";
/// A `detail` may quote the input, which must not make the reply large.
const MAX_TEXT_BYTES: usize = 512;

/// An RFC 9457 problem.
#[derive(Debug, Serialize, ToSchema)]
pub struct Problem {
    /// `urn:attestlog:missing-permission` if the gateway's key lacks a permission that an operation needs. Otherwise
    /// `about:blank`: `status` classifies the problem.
    r#type: &'static str,
    title: &'static str,
    status: u16,
    detail: String,
    /// The part of the request body that is wrong, such as `transfers[3].amount`.
    #[serde(skip_serializing_if = "Option::is_none")]
    field: Option<String>,
    /// The final height at which the read was answered.
    #[serde(skip_serializing_if = "Option::is_none")]
    height: Option<u64>,
}

impl Problem {
    pub fn new(status: StatusCode, detail: impl Into<String>) -> Self {
        Self {
            r#type: "about:blank",
            title: status.canonical_reason().unwrap_or_default(),
            status: status.as_u16(),
            detail: truncate_text(detail.into()),
            field: None,
            height: None,
        }
    }

    pub fn bad_request(detail: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, detail)
    }

    pub fn unprocessable(detail: impl Into<String>) -> Self {
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, detail)
    }

    pub fn too_large(detail: impl Into<String>) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, detail)
    }

    pub fn unavailable(detail: impl Into<String>) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, detail)
    }

    /// Names the part of the request body that is wrong, in `field` and at the start of `detail`.
    pub fn with_field(self, field: impl Into<String>) -> Self {
        let field = truncate_text(field.into());
        Self { detail: format!("{field}: {}", self.detail), field: Some(field), ..self }
    }

    pub fn with_type(self, r#type: &'static str) -> Self {
        Self { r#type, ..self }
    }

    pub fn with_height(self, height: u64) -> Self {
        Self { height: Some(height), ..self }
    }
}

fn truncate_text(mut text: String) -> String {
    if text.len() > MAX_TEXT_BYTES {
        text.truncate(text.floor_char_boundary(MAX_TEXT_BYTES));
        text.push_str("...");
    }
    text
}

impl From<QueryError> for Problem {
    fn from(error: QueryError) -> Self {
        let status = match error {
            QueryError::NotReady
            | QueryError::HeightNotReached { .. }
            | QueryError::Unavailable(_)
            | QueryError::Pruned(_)
            | QueryError::PossiblyPruned(_) => StatusCode::SERVICE_UNAVAILABLE,
            QueryError::NotFound(_) => StatusCode::NOT_FOUND,
            QueryError::Invalid(_) => StatusCode::BAD_REQUEST,
            QueryError::Forbidden => StatusCode::FORBIDDEN,
            QueryError::Overloaded => StatusCode::TOO_MANY_REQUESTS,
        };
        Self::new(status, error.to_string())
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).expect("`status` came from a StatusCode");
        let content_type = [(header::CONTENT_TYPE, HeaderValue::from_static(PROBLEM_CONTENT_TYPE))];
        let mut response = (status, content_type, axum::Json(self)).into_response();
        let (name, value) = match status {
            StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Bearer"),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => (header::RETRY_AFTER, "1"),
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}
