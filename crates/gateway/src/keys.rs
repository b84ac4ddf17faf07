//! `GET /v1/idempotency-keys/{key}`.

use attestlog_api::access::{ReadAccess, TokenAccess};
use attestlog_api::extract::{PathParameter, QueryParameters};
use attestlog_api::json::{SubmitResults, encode_epoch_proofs};
use attestlog_api::{Problem, ReadClass, acquire_read_slot, serve_in_background};
use attestlog_client::KeyRead;
use attestlog_types::KeyHash;
use attestlog_types::wire::QueryError;
use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::middleware::from_fn_with_state;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::reads::ReadState;
use crate::request::check_receipt_count;

pub(crate) fn create_key_routes(state: ReadState) -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(get_idempotency_key))
        .route_layer(from_fn_with_state(state.api_state.clone(), serve_in_background))
        .with_state(state)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct KeyParameters {
    /// Adds `entry` and `receipt` to each result.
    #[serde(default)]
    receipts: bool,
    /// The latest epoch whose proofs the caller has. `epoch_proofs` then holds only the later ones.
    #[serde(default)]
    known_epoch: u64,
    /// Waits up to 5 s for this final height. Without it, the reply reflects every earlier receipt.
    min_height: Option<u64>,
}

#[derive(Serialize, ToSchema)]
struct KeyResults {
    /// The final height at which the key was read.
    height: u64,
    #[serde(flatten)]
    first_attempt: SubmitResults,
}

/// The results of the first attempt under a key of the token's namespace. It submits nothing. 404 while the key is not
/// bound: before an attempt has reached the log, and after the key period.
#[utoipa::path(get, path = "/v1/idempotency-keys/{key}",
    params(("key" = String, Path, min_length = 1, max_length = 255), KeyParameters),
    responses((status = OK, description = "One result for each member of the group", body = KeyResults)))]
async fn get_idempotency_key(
    TokenAccess(grant): TokenAccess,
    _: ReadAccess,
    State(state): State<ReadState>,
    PathParameter(key): PathParameter<String>,
    QueryParameters(KeyParameters { receipts, known_epoch, min_height }): QueryParameters<KeyParameters>,
) -> Result<Json<KeyResults>, Problem> {
    let namespace = &grant.key_namespace;
    let key_hash = KeyHash::new(namespace, &key).map_err(|error| Problem::bad_request(error.0))?;
    let reader = state.reads.prepare_reader(min_height).await?;
    let _slot = acquire_read_slot(ReadClass::Lookup { id_count: 1 }).await?;
    let KeyRead { height, outcomes } = reader.look_up_key(key_hash).await.map_err(QueryError::from)?;
    if outcomes.is_empty() {
        let detail = format!(
            "the key is not bound in the namespace {namespace:?}: no attempt has reached the log, or the key period \
             has ended"
        );
        return Err(Problem::new(StatusCode::NOT_FOUND, detail).with_height(height));
    }
    check_receipt_count(receipts, outcomes.len())?;
    let epoch_proofs = receipts.then(|| encode_epoch_proofs(&reader.get_epochs(), known_epoch)).flatten();
    let first_attempt = SubmitResults { epoch_proofs, ..SubmitResults::from_logged(&outcomes, receipts) };
    Ok(Json(KeyResults { height, first_attempt }))
}
