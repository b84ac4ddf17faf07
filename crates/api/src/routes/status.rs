//! The status, genesis, reports and metrics.

use attestlog_types::wire::{Answer, BlockSelector, CatchUpProgress, NodeStatus, Query};
use attestlog_types::{Genesis, Hash, Header};
use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use serde_json::Value;
use utoipa::ToSchema;

use super::{ReadParameters, read_finality};
use crate::access::{MonitorAccess, ReadAccess};
use crate::extract::QueryParameters;
use crate::json::Time;
use crate::service::make_mismatch_error;
use crate::{ApiState, Problem};

#[derive(Serialize, ToSchema)]
pub(super) struct Status {
    name: String,
    #[schema(value_type = String)]
    cluster_id: Hash,
    /// While false, the fields of the final head are omitted and other reads get 503.
    ready: bool,
    /// Whether this verifier has caught up and is past the restart fence.
    voting: bool,
    #[serde(flatten)]
    #[schema(inline, value_type = Head)]
    head: Head,
    view: u64,
    /// The name of the sequencer of `view`.
    sequencer: String,
    /// The lowest height from which the node holds every block.
    history_start_height: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    catch_up: Option<CatchUp>,
    /// Why the node or the log is not making progress.
    #[serde(skip_serializing_if = "Option::is_none")]
    problem: Option<String>,
    /// The mean time from receiving a proposal to its finality, over about the last second.
    finality_latency_us: u64,
    verifiers: Vec<VerifierStatus>,
}

#[derive(Default, Serialize, ToSchema)]
struct Head {
    #[serde(skip_serializing_if = "Option::is_none")]
    height: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    chain_head: Option<Hash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    state_root: Option<Hash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    timestamp: Option<Time>,
    /// The number of entries in the log, which is the position of the next one.
    #[serde(skip_serializing_if = "Option::is_none")]
    next_position: Option<u64>,
}

#[derive(Serialize, ToSchema)]
struct CatchUp {
    /// `replay`, `state` or `backfill`.
    phase: String,
    completed: u64,
    total: u64,
    remaining_seconds: Option<u64>,
}

#[derive(Serialize, ToSchema)]
struct VerifierStatus {
    name: String,
    stake: u64,
    /// The highest height at which the node saw this verifier's vote.
    vote_height: u64,
}

impl From<Header> for Head {
    fn from(header: Header) -> Self {
        Self {
            height: Some(header.height),
            chain_head: Some(header.compute_hash()),
            state_root: Some(header.state_root),
            timestamp: Some(Time(header.timestamp_us)),
            next_position: Some(header.get_end_position()),
        }
    }
}

impl Status {
    fn new(genesis: &Genesis, status: NodeStatus) -> Self {
        let verifiers = genesis.get_verifiers().map(|index| VerifierStatus {
            name: genesis.get_node(index).name.clone(),
            stake: genesis.get_stake(index),
            vote_height: status.vote_heights.get(usize::from(index)).copied().unwrap_or(0),
        });
        let sequencer = genesis.nodes.get(usize::from(status.sequencer));
        Self {
            verifiers: verifiers.collect(),
            name: status.name,
            cluster_id: genesis.get_cluster_id(),
            ready: status.ready,
            voting: status.voting,
            head: status.head.filter(|_| status.ready).map(Head::from).unwrap_or_default(),
            view: status.view,
            sequencer: sequencer.map(|node| node.name.clone()).unwrap_or_default(),
            history_start_height: status.history_start_height,
            catch_up: status.catch_up.map(
                |CatchUpProgress { phase, completed, total, remaining_seconds }| CatchUp {
                    phase,
                    completed,
                    total,
                    remaining_seconds,
                },
            ),
            problem: status.problem,
            finality_latency_us: status.finality_latency_us,
        }
    }
}

/// The server's state and final head.
#[utoipa::path(get, path = "/v1/status", params(ReadParameters),
    responses((status = OK, description = "The status", body = Status)))]
pub(super) async fn get_status(
    _: MonitorAccess,
    State(state): State<ApiState>,
    QueryParameters(ReadParameters { min_height }): QueryParameters<ReadParameters>,
) -> Result<Json<Status>, Problem> {
    if min_height > 0 {
        // `Query::Status` does not wait.
        read_finality(&state, min_height, BlockSelector::Latest).await?;
    }
    let reply = state.get_service().run_query(min_height, Query::Status).await?;
    let Answer::Status(status) = reply.answer else { return Err(make_mismatch_error().into()) };
    Ok(Json(Status::new(state.get_genesis(), *status)))
}

/// The genesis file. Compare its cluster id with one obtained out of band before trusting it.
#[utoipa::path(get, path = "/v1/genesis",
    responses((status = OK, description = "The contents of genesis.json", body = Object)))]
pub(super) async fn get_genesis(_: ReadAccess, State(state): State<ApiState>) -> Response {
    ([(header::CONTENT_TYPE, "application/json")], state.get_genesis().to_json()).into_response()
}

#[derive(Serialize, ToSchema)]
pub(super) struct Reports {
    height: u64,
    /// Oldest first.
    #[schema(value_type = Vec<Object>)]
    reports: Vec<Value>,
}

/// Recent equivocation evidence and divergence reports.
#[utoipa::path(get, path = "/v1/reports", params(ReadParameters),
    responses((status = OK, description = "The reports", body = Reports)))]
pub(super) async fn get_reports(
    _: ReadAccess,
    State(state): State<ApiState>,
    QueryParameters(ReadParameters { min_height }): QueryParameters<ReadParameters>,
) -> Result<Json<Reports>, Problem> {
    let reply = state.get_service().run_query(min_height, Query::Reports).await?;
    let Answer::Reports(reports) = reply.answer else { return Err(make_mismatch_error().into()) };
    let reports = (reports.iter().map(|report| serde_json::from_str(report)).collect::<Result<_, _>>())
        .map_err(|error| Problem::unavailable(format!("a report is not valid JSON: {error}")))?;
    Ok(Json(Reports { height: reply.height, reports }))
}

/// Prometheus metrics.
#[utoipa::path(get, path = "/metrics",
    responses((status = OK, description = "The metrics", body = String, content_type = "text/plain")))]
pub(super) async fn get_metrics(
    _: MonitorAccess,
    State(state): State<ApiState>,
    headers: HeaderMap,
) -> Response {
    let text = state.get_service().encode_metrics();
    let accepted_types =
        headers.get(header::ACCEPT).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let content_type = if text.ends_with("# EOF\n") && accepted_types.contains("application/openmetrics-text")
    {
        "application/openmetrics-text; version=1.0.0; charset=utf-8"
    } else {
        "text/plain; version=0.0.4; charset=utf-8"
    };
    ([(header::CONTENT_TYPE, content_type)], text).into_response()
}
