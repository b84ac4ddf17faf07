//! Open holds.

use attestlog_types::TransferId;
use attestlog_types::statement::{Fact, Subject};
use attestlog_types::wire::{Answer, Query};
use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;

use super::ReadParameters;
use super::freshness::resolve_min_height;
use crate::access::ReadAccess;
use crate::extract::{PathParameter, QueryParameters};
use crate::json::OpenHold;
use crate::service::make_mismatch_error;
use crate::{ApiState, Problem};

/// An open hold. 404 if it was never opened, or has been captured, voided or released.
#[utoipa::path(get, path = "/v1/holds/{id}", params(("id" = String, Path, format = "uuid"), ReadParameters),
    responses((status = OK, description = "The hold", body = OpenHold)))]
pub(super) async fn get_hold(
    _: ReadAccess,
    State(state): State<ApiState>,
    PathParameter(id): PathParameter<TransferId>,
    QueryParameters(ReadParameters { min_height, fresh }): QueryParameters<ReadParameters>,
) -> Result<Json<OpenHold>, Problem> {
    let min_height = resolve_min_height(&state, min_height, fresh).await?;
    let query = Query::Fact { subject: Subject::Hold(id), height: None, with_signature: false };
    let reply = state.get_service().run_query(min_height, query).await?;
    let Answer::Fact { claim, .. } = reply.answer else { return Err(make_mismatch_error().into()) };
    let Fact::Hold { hold: Some(hold), .. } = &claim.fact else {
        return Err(
            Problem::new(StatusCode::NOT_FOUND, format!("hold {id} is not open")).with_height(claim.height)
        );
    };
    Ok(Json(OpenHold { id, fields: hold.into(), height: claim.height }))
}
