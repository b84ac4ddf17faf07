//! The read routes. Each rejects unknown query parameters, so that a misspelled `min_height` is not ignored.

mod accounts;
mod background;
mod blocks;
mod boundary_link;
mod freshness;
mod history;
mod holds;
mod log;
mod nodes;
mod query;
mod status;
mod time;
mod transfers;

use attestlog_types::FinalityProof;
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryError};
use axum::middleware::from_fn_with_state;
pub use background::{ReadClass, acquire_read_slot, serve_in_background, serve_within_share};
use background::{acquire_slot_at, render_large_reply, run_read_in_background};
pub(crate) use nodes::SurveyCache;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::service::make_mismatch_error;
use crate::{ApiState, Problem};

const DEFAULT_PAGE_ENTRIES: u64 = 1_000;
/// About 3 MB of JSON.
const MAX_PAGE_ENTRIES: u64 = 10_000;

pub(crate) fn create_read_routes(state: &ApiState) -> OpenApiRouter<ApiState> {
    let background_routes = OpenApiRouter::new()
        .routes(routes!(blocks::get_block))
        .routes(routes!(history::get_account_history))
        .routes(routes!(transfers::get_transfer))
        .routes(routes!(transfers::look_up_transfers))
        .routes(routes!(log::get_log))
        .routes(routes!(query::run_query))
        .route_layer(from_fn_with_state(state.clone(), serve_in_background));
    OpenApiRouter::new()
        .routes(routes!(status::get_status))
        .routes(routes!(nodes::get_nodes))
        .routes(routes!(status::get_genesis))
        .routes(routes!(status::get_reports))
        .routes(routes!(status::get_metrics))
        .routes(routes!(blocks::find_height))
        .routes(routes!(holds::get_hold))
        // The layer applies to the routes above it. A gateway batches balance reads, and knows the time.
        .route_layer(from_fn_with_state(state.clone(), serve_within_share))
        .routes(routes!(accounts::get_account))
        .routes(routes!(time::get_time))
        .merge(background_routes)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ReadParameters {
    /// Waits up to 5 s for this final height, then answers 503.
    min_height: Option<u64>,
    /// Reflects every earlier receipt, or answers 503. The gateway's default, unless `min_height` is given,
    /// except for the status and the reports.
    fresh: Option<bool>,
}

/// Returns the read height and the proof of the block that `selector` names.
async fn read_finality(
    state: &ApiState,
    min_height: u64,
    selector: BlockSelector,
) -> Result<(u64, Box<FinalityProof>), QueryError> {
    let reply = state.get_service().run_query(min_height, Query::Finality(selector)).await?;
    let Answer::Finality(proof) = reply.answer else { return Err(make_mismatch_error()) };
    Ok((reply.height, proof))
}

/// Lowers a `limit` above the maximum: the reply's `next` shows where the page ended.
fn resolve_page_limit(limit: Option<u64>) -> Result<usize, Problem> {
    match limit.unwrap_or(DEFAULT_PAGE_ENTRIES) {
        0 => Err(Problem::bad_request("limit must be at least 1")),
        limit => Ok(limit.min(MAX_PAGE_ENTRIES) as usize),
    }
}
