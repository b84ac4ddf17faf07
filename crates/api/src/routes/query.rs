//! The binary reads of the client protocol, for tools that verify raw blocks and reach only HTTP.

use attestlog_client::http::{KEY_NAMESPACE_HEADER, encode_key_namespace};
use attestlog_types::attestation::AttestedQuery;
use attestlog_types::health::ProblemKind;
use attestlog_types::statement::Subject;
use attestlog_types::wire::{
    Answer, BlockSelector, MAX_WAIT_MS, Query, QueryError, QueryReply, encode_frame,
};
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use bytes::Bytes;
use serde::Deserialize;
use utoipa::IntoParams;

use super::freshness::resolve_min_height;
use super::{ReadClass, acquire_read_slot};
use crate::access::{ReadAccess, TokenAccess};
use crate::extract::{QueryParameters, RequestBody};
use crate::{ApiState, Problem};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct BinaryQueryParameters {
    /// Reflects every earlier receipt, or answers 503.
    fresh: Option<bool>,
}

/// Runs one binary query. The body is the canonical `(min_height: u64, Query)`.
#[utoipa::path(post, path = "/v1/query", params(BinaryQueryParameters),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, description = "The canonical `Result<QueryReply, QueryError>`",
        content_type = "application/octet-stream")))]
pub(super) async fn run_query(
    TokenAccess(grant): TokenAccess,
    read_access: Result<ReadAccess, Problem>,
    State(state): State<ApiState>,
    QueryParameters(BinaryQueryParameters { fresh }): QueryParameters<BinaryQueryParameters>,
    headers: HeaderMap,
    body: RequestBody,
) -> Result<Bytes, Problem> {
    let request = body.parse_bytes(decode_query).await;
    if !request.as_ref().is_ok_and(|(_, query)| is_needed_to_submit(query)) {
        read_access?;
    }
    let (min_height, mut query) = request?;
    check_key_namespace(&query, &headers, &grant.key_namespace)?;
    let min_height = resolve_min_height(&state, Some(min_height), fresh).await?;
    let mut _slot = None;
    if let Some(class) = classify_query(&query) {
        if let Err(error) = wait_for_blocks(&state, min_height, &mut query).await {
            return Ok(encode_frame(&Err::<QueryReply, _>(error)));
        }
        _slot = Some(acquire_read_slot(class).await?);
    }
    let mut reply = state.get_service().run_query(min_height, query).await;
    if let Ok(QueryReply { answer: Answer::Status(status), .. }) = &mut reply {
        // The packages of release 0.3.0 need the status to notice a restored log, and cannot decode this kind.
        status.problems.retain(|problem| problem.kind != ProblemKind::SlowNode);
    }
    Ok(encode_frame(&reply))
}

/// A client that hashes a key in another namespace than its token's would miss the payment, or find another backend's.
fn check_key_namespace(query: &Query, headers: &HeaderMap, namespace: &str) -> Result<(), Problem> {
    let Query::Attestation(request) = query else { return Ok(()) };
    let is_key_lookup = matches!(request.query, AttestedQuery::Fact { subject: Subject::Key(_), .. });
    if is_key_lookup
        && headers.get(KEY_NAMESPACE_HEADER).is_some_and(|it| *it != encode_key_namespace(namespace))
    {
        let detail = format!(
            "the client's key_namespace is not its token's; set it to {namespace}, or use another token"
        );
        return Err(Problem::new(StatusCode::FORBIDDEN, detail));
    }
    Ok(())
}

/// Does the waiting of `query`, so that it holds no slot meanwhile.
async fn wait_for_blocks(state: &ApiState, min_height: u64, query: &mut Query) -> Result<(), QueryError> {
    let service = state.get_service();
    let Query::Blocks { from_height, wait_ms: wait_ms @ 1.., .. } = query else {
        return service.wait_for_min_height(min_height).await;
    };
    let (wait_ms, (_, head)) =
        (std::mem::take(wait_ms), service.read_header(min_height, BlockSelector::Latest).await?);
    if *from_height > head.height {
        // At a gateway, this waits on the stream that all feeds share.
        service.read_blocks(min_height, *from_height, 1, wait_ms.min(MAX_WAIT_MS)).await?;
    }
    Ok(())
}

/// Returns the class of a query that reads the log or a whole state.
fn classify_query(query: &Query) -> Option<ReadClass> {
    match query {
        Query::Lookup { ids } | Query::CompactLookup { ids, .. } => {
            Some(ReadClass::Lookup { id_count: ids.len() })
        }
        Query::Entries { count, .. } => Some(ReadClass::Lookup { id_count: *count as usize }),
        Query::Blocks { wait_ms: 1.., .. } => Some(ReadClass::Feed),
        Query::AccountHistory(query) => Some(ReadClass::History { entry_count: query.limit }),
        Query::PastBalance { .. } => Some(ReadClass::History { entry_count: 0 }),
        Query::Attestation(request) => classify_query(&request.query.to_query()),
        Query::Fact { with_signature: true, .. } => Some(ReadClass::Statement),
        Query::Blocks { .. } | Query::StateChunk { .. } => Some(ReadClass::Page),
        _ => None,
    }
}

/// A client that submits must check the cluster's time and incarnation, and verify receipts of any epoch. No answer holds an entry.
fn is_needed_to_submit(query: &Query) -> bool {
    matches!(
        query,
        Query::EpochProofs { .. }
            | Query::EpochConfirmations { .. }
            | Query::FreshHead { .. }
            | Query::BoundaryLink { .. }
            | Query::HeaderConfirmations { .. }
            | Query::Finality(BlockSelector::Latest)
    )
}

fn decode_query(body: Bytes) -> Result<(u64, Query), Problem> {
    borsh::from_slice(&body).map_err(|error| {
        Problem::bad_request(format!("the body is not a canonical (min_height, Query): {error}"))
    })
}
