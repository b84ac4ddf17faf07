//! The cluster's time, for the makers of ids.

use attestlog_types::Hash;
use axum::Json;
use axum::extract::State;
use serde::Serialize;
use utoipa::ToSchema;

use crate::access::TokenAccess;
use crate::{ApiState, Problem};

#[derive(Serialize, ToSchema)]
pub(super) struct ClusterTime {
    #[schema(value_type = String)]
    cluster_id: Hash,
    /// Microseconds since the Unix epoch.
    time_us: u64,
}

/// The cluster's time, which new ids should have. Any token may read it.
#[utoipa::path(get, path = "/v1/time", responses((status = OK, description = "The time", body = ClusterTime)))]
pub(super) async fn get_time(
    _: TokenAccess,
    State(state): State<ApiState>,
) -> Result<Json<ClusterTime>, Problem> {
    let time_us = state.get_service().read_time_us().await?;
    Ok(Json(ClusterTime { cluster_id: state.get_genesis().get_cluster_id(), time_us }))
}
