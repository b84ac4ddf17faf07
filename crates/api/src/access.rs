//! Extractors that require a bearer token with a scope. A handler lists one first, so it runs before parsing.

use attestlog_types::wire::Scopes;
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{StatusCode, header};

use crate::{ApiState, Problem};

/// Requires the `read` scope.
pub struct ReadAccess;
/// Requires the `monitor` or the `read` scope.
pub struct MonitorAccess;
/// Requires the `relay` or the `submit` scope.
pub struct RelayAccess;
/// Requires the `submit` scope.
pub struct SubmitAccess;

impl<S: AsRef<ApiState> + Sync> FromRequestParts<S> for ReadAccess {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        require_scope(authenticate_request(parts, state.as_ref())?.read, "read").map(|()| Self)
    }
}

impl<S: AsRef<ApiState> + Sync> FromRequestParts<S> for MonitorAccess {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let scopes = authenticate_request(parts, state.as_ref())?;
        require_scope(scopes.monitor || scopes.read, "monitor").map(|()| Self)
    }
}

impl<S: AsRef<ApiState> + Sync> FromRequestParts<S> for RelayAccess {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        require_scope(authenticate_request(parts, state.as_ref())?.relay, "relay or submit").map(|()| Self)
    }
}

impl<S: AsRef<ApiState> + Sync> FromRequestParts<S> for SubmitAccess {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        require_scope(authenticate_request(parts, state.as_ref())?.submit, "submit").map(|()| Self)
    }
}

fn authenticate_request(parts: &Parts, state: &ApiState) -> Result<Scopes, Problem> {
    let to_problem = |detail| Problem::new(StatusCode::UNAUTHORIZED, detail);
    let (_, token) = (parts.headers.get(header::AUTHORIZATION))
        .and_then(|value| value.to_str().ok()?.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer"))
        .ok_or_else(|| to_problem("the header `Authorization: Bearer TOKEN` is required"))?;
    state.authorize_token(token.trim()).ok_or_else(|| to_problem("the token is unknown or revoked"))
}

fn require_scope(is_granted: bool, scope: &str) -> Result<(), Problem> {
    if is_granted {
        return Ok(());
    }
    Err(Problem::new(StatusCode::FORBIDDEN, format!("the token does not have the {scope} scope")))
}
