//! Extractors for the path, query string and body whose rejections are [`Problem`]s.

mod body;
mod json;

use axum::extract::{FromRequestParts, Path, Query};
use axum::http::StatusCode;
use axum::http::request::Parts;
pub(crate) use body::BodyBudgets;
pub use body::{MAX_BODY_BYTES, RequestBody};
pub use json::JsonRequest;
use serde::de::DeserializeOwned;

use crate::Problem;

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

/// Checks that the array `field` of a request body holds 1 to `max_count` items.
pub fn check_item_count(field: &str, count: usize, max_count: usize) -> Result<(), Problem> {
    let status = match count {
        0 => StatusCode::UNPROCESSABLE_ENTITY,
        _ if count > max_count => StatusCode::PAYLOAD_TOO_LARGE,
        _ => return Ok(()),
    };
    Err(Problem::new(status, format!("expected 1 to {max_count} items, not {count}")).with_field(field))
}
