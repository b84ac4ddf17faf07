//! The binary reads of the client protocol, for tools that verify raw blocks and reach only HTTP.

use attestlog_types::wire::{Query, encode_frame};
use axum::extract::State;
use bytes::Bytes;

use crate::access::ReadAccess;
use crate::extract::RawBody;
use crate::{ApiState, Problem};

/// Runs one binary query. The body is the canonical `(min_height: u64, Query)`.
#[utoipa::path(post, path = "/v1/query", request_body(content_type = "application/octet-stream"),
    responses((status = OK, description = "The canonical `Result<QueryReply, QueryError>`",
        content_type = "application/octet-stream")))]
pub(super) async fn run_query(
    _: ReadAccess,
    State(state): State<ApiState>,
    RawBody(body): RawBody,
) -> Result<Bytes, Problem> {
    let (min_height, query): (u64, Query) = borsh::from_slice(&body).map_err(|error| {
        Problem::bad_request(format!("the body is not a canonical (min_height, Query): {error}"))
    })?;
    Ok(encode_frame(&state.get_service().run_query(min_height, query).await))
}
