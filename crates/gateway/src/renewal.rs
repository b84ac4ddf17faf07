//! `POST /v1/receipts/renew`. Only a gateway can collect a quorum's signatures.

use std::time::Duration;

use attestlog_api::access::ReadAccess;
use attestlog_api::extract::{JsonRequest, QueryParameters, RequestBody};
use attestlog_api::json::{Hex, encode_epoch_proofs};
use attestlog_api::{ApiState, Problem, ReadClass, acquire_read_slot, serve_in_background};
use attestlog_client::{Reader, RenewalError};
use attestlog_types::renewal::RenewedHeader;
use attestlog_types::wire::{MAX_WAIT_MS, QueryError};
use axum::Json;
use axum::extract::State;
use axum::middleware::from_fn_with_state;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

const RENEWAL_TIMEOUT: Duration = Duration::from_millis(MAX_WAIT_MS as u64);

pub(crate) fn create_renewal_routes(state: ApiState) -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(renew_receipt))
        .route_layer(from_fn_with_state(state.clone(), serve_in_background))
        .with_state(state)
}

/// Answers `Query::Renewal`, which costs every verifier a signature.
pub(crate) async fn renew_header(reader: &Reader, height: u64) -> Result<RenewedHeader, QueryError> {
    let _slot = acquire_read_slot(ReadClass::Renewal).await?;
    match tokio::time::timeout(RENEWAL_TIMEOUT, reader.renew_header(height)).await {
        Ok(result) => Ok(result?),
        Err(_) => Err(QueryError::Unavailable(format!(
            "the renewal of height {height} took more than {RENEWAL_TIMEOUT:?}; a retry continues it"
        ))),
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct RenewalParameters {
    /// The latest epoch whose proofs the caller has. `epoch_proofs` then holds only the later ones.
    #[serde(default)]
    known_epoch: u64,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RenewalRequest {
    /// A stored receipt, in hex.
    #[schema(value_type = String)]
    receipt: Hex,
}

impl JsonRequest for RenewalRequest {
    const MAX_ITEMS: usize = 1;
    /// Above the digits of a receipt with the longest chain of headers.
    const MAX_VALUE_BYTES: usize = 1 << 20;
}

#[derive(Serialize, ToSchema)]
struct RenewedReceipt {
    /// In hex. It is the request's if that is still valid.
    #[schema(value_type = String)]
    receipt: Hex,
    /// The canonical list of epoch and recovery proofs from `known_epoch` on, in hex. Absent if it is empty.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    epoch_proofs: Option<Hex>,
}

/// A receipt of the same entry that is valid under the latest checkpoint. 422 if the log does not hold it.
#[utoipa::path(post, path = "/v1/receipts/renew", params(RenewalParameters), request_body = RenewalRequest,
    responses((status = OK, description = "The valid receipt", body = RenewedReceipt)))]
async fn renew_receipt(
    _: ReadAccess,
    State(state): State<ApiState>,
    QueryParameters(RenewalParameters { known_epoch }): QueryParameters<RenewalParameters>,
    body: RequestBody,
) -> Result<Json<RenewedReceipt>, Problem> {
    // The slot bounds the decoded receipts in memory, and their signature checks.
    let _slot = acquire_read_slot(ReadClass::RenewalRequest).await?;
    let Hex(receipt) = body.parse_json(|RenewalRequest { receipt }| Ok(receipt)).await?;
    state.get_service().confirm_fresh_height().await?;
    let receipt = state.renew_receipt(&receipt).await.map_err(|error| match error {
        RenewalError::Source(error) => error.into(),
        error => Problem::unprocessable(error.to_string()).with_field("receipt"),
    })?;
    let epoch_proofs = encode_epoch_proofs(&state.get_service().get_epochs(), known_epoch);
    Ok(Json(RenewedReceipt { receipt: Hex(receipt), epoch_proofs }))
}
