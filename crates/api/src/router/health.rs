//! Probes for load balancers and supervisors. They need no token, so they name only the kinds of problems.

use attestlog_types::health::ProblemKind;
use axum::Json;
use axum::extract::State;
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::{ApiState, Problem};

pub(super) fn create_health_routes() -> OpenApiRouter<ApiState> {
    OpenApiRouter::new().routes(routes!(get_liveness)).routes(routes!(get_readiness))
}

#[derive(Serialize, ToSchema)]
struct Health {
    /// `live` or `ready`.
    status: &'static str,
}

/// Whether the process works. Only a restart ends a 503; the state of the cluster never causes one.
#[utoipa::path(get, path = "/health/live", security(()),
    responses((status = OK, description = "The process works", body = Health)))]
async fn get_liveness(State(state): State<ApiState>) -> Result<Json<Health>, Problem> {
    answer_probe(&state, "live", |kind| kind == ProblemKind::Unresponsive).await
}

/// Whether a gateway can pay, or a node follows the log and, if it is a verifier, votes.
#[utoipa::path(get, path = "/health/ready", security(()),
    responses((status = OK, description = "The server should receive traffic", body = Health)))]
async fn get_readiness(State(state): State<ApiState>) -> Result<Json<Health>, Problem> {
    state.get_service().record_readiness_probe();
    // An unknown token makes the authorizer check its file, which other requests may not have done.
    state.authorize_token("");
    answer_probe(&state, "ready", ProblemKind::blocks_readiness).await
}

async fn answer_probe(
    state: &ApiState,
    status: &'static str,
    is_failure: fn(ProblemKind) -> bool,
) -> Result<Json<Health>, Problem> {
    let problems = state.get_service().list_problems().await?;
    let kinds = problems.iter().map(|problem| problem.kind).filter(|kind| is_failure(*kind));
    let mut names: Vec<_> = kinds.map(ProblemKind::get_name).collect();
    names.dedup();
    if names.is_empty() {
        return Ok(Json(Health { status }));
    }
    Err(Problem::unavailable(format!(
        "not {status}: {}; `problem` in /v1/status has the details",
        names.join(", ")
    )))
}
