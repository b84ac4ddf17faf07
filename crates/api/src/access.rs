//! Extractors that require a bearer token with a scope. A handler lists one first, so it runs before parsing.

use std::sync::Arc;

use attestlog_config::{Scope, TokenGrant};
use attestlog_types::health::{PROCESS_PROBLEMS, ProblemKind};
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode, header};

use crate::server::Connection;
use crate::{ApiState, Problem};

/// Requires a token of any scope, for a read.
pub struct TokenAccess(pub TokenGrant);
/// Requires the `read` scope.
pub struct ReadAccess;
/// Requires the `monitor` or the `read` scope.
pub struct MonitorAccess;
/// Requires the `relay` or the `submit` scope.
pub struct RelayAccess(pub TokenGrant);
/// Requires the `submit` scope.
pub struct SubmitAccess(pub TokenGrant);
/// Requires a scope for which a gateway signs some kind of operation.
pub struct SigningAccess(pub TokenGrant);

/// The credentials of a read in progress. A long poll must not deliver what was logged after their revocation.
pub(crate) struct ReadGrant {
    state: ApiState,
    authorization: Option<HeaderValue>,
    /// `None` if any token may read.
    scope: Option<Scope>,
}

impl ReadGrant {
    pub fn check_validity(&self) -> Result<(), Problem> {
        check_read_scope(authenticate_header(self.authorization.as_ref(), &self.state)?, self.scope).map(drop)
    }
}

fn check_read_scope(grant: TokenGrant, scope: Option<Scope>) -> Result<TokenGrant, Problem> {
    match scope {
        Some(scope) => require_scope(grant, &[scope]),
        None => Ok(grant),
    }
}

/// Checks the token now, and makes the server check it again before the reply.
fn authorize_read(parts: &Parts, state: &ApiState, scope: Option<Scope>) -> Result<TokenGrant, Problem> {
    let grant = check_read_scope(authenticate_request(parts, state)?, scope)?;
    if let Some(connection) = parts.extensions.get::<Arc<Connection>>() {
        let authorization = parts.headers.get(header::AUTHORIZATION).cloned();
        connection.replace_read_grant(Some(ReadGrant { state: state.clone(), authorization, scope }));
    }
    Ok(grant)
}

impl<S: AsRef<ApiState> + Sync> FromRequestParts<S> for TokenAccess {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        authorize_read(parts, state.as_ref(), None).map(Self)
    }
}

impl<S: AsRef<ApiState> + Sync> FromRequestParts<S> for ReadAccess {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        authorize_read(parts, state.as_ref(), Some(Scope::Read)).map(|_| Self)
    }
}

impl<S: AsRef<ApiState> + Sync> FromRequestParts<S> for MonitorAccess {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        authorize_read(parts, state.as_ref(), Some(Scope::Monitor)).map(|_| Self)
    }
}

impl<S: AsRef<ApiState> + Sync> FromRequestParts<S> for RelayAccess {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        require_scope(authenticate_request(parts, state.as_ref())?, &[Scope::Relay, Scope::Submit]).map(Self)
    }
}

impl<S: AsRef<ApiState> + Sync> FromRequestParts<S> for SubmitAccess {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        require_scope(authenticate_request(parts, state.as_ref())?, &[Scope::Submit]).map(Self)
    }
}

impl<S: AsRef<ApiState> + Sync> FromRequestParts<S> for SigningAccess {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let scopes = [Scope::Submit, Scope::Accounts, Scope::Freeze, Scope::Limits];
        require_scope(authenticate_request(parts, state.as_ref())?, &scopes).map(Self)
    }
}

fn authenticate_request(parts: &Parts, state: &ApiState) -> Result<TokenGrant, Problem> {
    let grant = authenticate_header(parts.headers.get(header::AUTHORIZATION), state)?;
    parts
        .extensions
        .get::<Arc<Connection>>()
        .map(|connection| connection.admit_authenticated(grant.origin))
        .transpose()?;
    Ok(grant)
}

/// Returns the grant of the token in an `Authorization` header.
pub(crate) fn authenticate_header(
    authorization: Option<&HeaderValue>,
    state: &ApiState,
) -> Result<TokenGrant, Problem> {
    let to_problem = |detail| Problem::new(StatusCode::UNAUTHORIZED, detail);
    let (_, token) = authorization
        .and_then(|value| value.to_str().ok()?.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer"))
        .ok_or_else(|| to_problem("the header `Authorization: Bearer TOKEN` is required"))?;
    state.authorize_token(token.trim()).ok_or_else(|| {
        match PROCESS_PROBLEMS.list_problems().iter().any(|problem| problem.kind == ProblemKind::TokenFile) {
            true => Problem::unavailable(
                "the server's tokens.toml is unreadable or invalid; its log has the cause",
            ),
            false => to_problem("the token is unknown or revoked"),
        }
    })
}

/// Returns `grant` if it has any of `scopes`.
fn require_scope(grant: TokenGrant, scopes: &[Scope]) -> Result<TokenGrant, Problem> {
    if scopes.iter().any(|scope| grant.has_scope(*scope)) {
        return Ok(grant);
    }
    let names = Vec::from_iter(scopes.iter().map(|scope| scope.get_name())).join(" or ");
    Err(Problem::new(StatusCode::FORBIDDEN, format!("the token does not have the {names} scope")))
}
