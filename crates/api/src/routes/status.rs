//! The status, genesis, reports and metrics.

use std::sync::atomic::Ordering;

use attestlog_types::epoch::{Checkpoint, EpochChain};
use attestlog_types::health::{DROPPED_LOG_LINE_COUNT, HealthProblem, ProblemKind, describe_problems};
use attestlog_types::wire::{Answer, BlockSelector, CatchUpProgress, NodeStatus, Query};
use attestlog_types::{Hash, Header};
use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::Serialize;
use serde_json::Value;
use utoipa::ToSchema;

use super::freshness::resolve_min_height;
use super::{ReadParameters, read_finality};
use crate::access::{MonitorAccess, ReadAccess};
use crate::extract::QueryParameters;
use crate::json::{Stake, Time};
use crate::service::make_mismatch_error;
use crate::{ApiState, Problem};

#[derive(Serialize, ToSchema)]
pub(super) struct Status {
    name: String,
    /// The release of the server's binary.
    version: &'static str,
    /// The latest epoch that the server knows.
    epoch: u64,
    /// `EPOCH:HEIGHT:HASH` of the block that opened `epoch`.
    #[schema(value_type = String)]
    checkpoint: Checkpoint,
    /// The protocol version of `epoch`.
    protocol_version: u16,
    /// The latest protocol version that the binary speaks.
    latest_protocol_version: u16,
    #[schema(value_type = String)]
    cluster_id: Hash,
    /// Whether a node answers reads, or a gateway can pay. While false, the fields of the final head are omitted.
    ready: bool,
    /// Whether this verifier has caught up and is past the restart fence.
    voting: bool,
    #[serde(flatten)]
    #[schema(inline, value_type = Head)]
    head: Head,
    /// The cluster's time, which no step of a wall clock moves. New ids should have this time. Omitted while unknown.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    time: Option<Time>,
    view: u64,
    /// The name of the sequencer of `view`.
    sequencer: String,
    /// The lowest height from which the node holds every block.
    history_start_height: u64,
    /// Whether enough nodes hold every final block, so that another disk may be emptied. False while unknown.
    history_safe: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    catch_up: Option<CatchUp>,
    /// The messages of `problems`, as one text.
    #[serde(skip_serializing_if = "Option::is_none")]
    problem: Option<String>,
    /// What is wrong with the server or the log, most fundamental first.
    problems: Vec<StatusProblem>,
    /// The mean time from receiving a proposal to its finality, over about the last second.
    finality_latency_us: u64,
    verifiers: Vec<VerifierStatus>,
}

#[derive(Serialize, ToSchema)]
struct StatusProblem {
    /// A stable name, such as `no_quorum` or `clock_skew`.
    kind: &'static str,
    message: String,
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
    stake: Stake,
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
    fn new(epochs: &EpochChain, status: NodeStatus) -> Self {
        let committee = epochs.get_latest();
        let verifiers = committee.get_verifiers().map(|index| VerifierStatus {
            name: committee.get_node(index).name.clone(),
            stake: committee.get_stake(index).into(),
            vote_height: status.vote_heights.get(usize::from(index)).copied().unwrap_or(0),
        });
        let sequencer = epochs.find_member(status.sequencer);
        Self {
            verifiers: verifiers.collect(),
            time: status.find_time_us().map(Time),
            name: status.name,
            version: env!("CARGO_PKG_VERSION"),
            cluster_id: committee.get_cluster_id(),
            epoch: committee.epoch,
            checkpoint: epochs.get_checkpoint(),
            protocol_version: committee.get_config().protocol_version,
            latest_protocol_version: status.latest_protocol_version,
            ready: status.ready,
            voting: status.voting,
            head: status.head.filter(|_| status.ready || status.voting).map(Head::from).unwrap_or_default(),
            view: status.view,
            sequencer: sequencer.map(|node| node.name.clone()).unwrap_or_default(),
            history_start_height: status.history_start_height,
            history_safe: status.history_safe,
            catch_up: status.catch_up.map(
                |CatchUpProgress { phase, completed, total, remaining_seconds }| CatchUp {
                    phase,
                    completed,
                    total,
                    remaining_seconds,
                },
            ),
            problem: describe_problems(&status.problems),
            problems: (status.problems.into_iter())
                .map(|HealthProblem { kind, message }| StatusProblem { kind: kind.get_name(), message })
                .collect(),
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
    QueryParameters(parameters): QueryParameters<ReadParameters>,
) -> Result<Json<Status>, Problem> {
    let min_height = wait_for_requested_height(&state, parameters).await?;
    let reply = state.get_service().run_query(min_height, Query::Status).await?;
    let Answer::Status(status) = reply.answer else { return Err(make_mismatch_error().into()) };
    Ok(Json(Status::new(&state.get_service().get_epochs(), *status)))
}

/// A node answers `Query::Status` and `Query::Reports` at any height, since they matter most when it is not ready.
async fn wait_for_requested_height(state: &ApiState, parameters: ReadParameters) -> Result<u64, Problem> {
    let min_height = resolve_min_height(state, parameters.min_height.or(Some(0)), parameters.fresh).await?;
    if min_height > 0 {
        read_finality(state, min_height, BlockSelector::Latest).await?;
    }
    Ok(min_height)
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
    QueryParameters(parameters): QueryParameters<ReadParameters>,
) -> Result<Json<Reports>, Problem> {
    let min_height = wait_for_requested_height(&state, parameters).await?;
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
) -> Result<Response, Problem> {
    let service = state.get_service();
    let text = encode_common_metrics(&service.list_problems().await?) + &service.encode_metrics();
    let accepted_types =
        headers.get(header::ACCEPT).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let content_type = if text.ends_with("# EOF\n") && accepted_types.contains("application/openmetrics-text")
    {
        "application/openmetrics-text; version=1.0.0; charset=utf-8"
    } else {
        "text/plain; version=0.0.4; charset=utf-8"
    };
    Ok(([(header::CONTENT_TYPE, content_type)], text).into_response())
}

/// Returns the metrics that nodes and gateways have in common, without an end marker.
fn encode_common_metrics(problems: &[HealthProblem]) -> String {
    let gauges = Family::<[(&str, &str); 1], Gauge>::default();
    for kind in ProblemKind::ALL {
        let is_present = problems.iter().any(|problem| problem.kind == *kind);
        gauges.get_or_create(&[("kind", kind.get_name())]).set(is_present.into());
    }
    let mut registry = Registry::with_prefix("attestlog");
    registry.register("problem", "1 while the status has a problem of this kind", gauges);
    let dropped_lines = ConstCounter::new(DROPPED_LOG_LINE_COUNT.load(Ordering::Relaxed));
    registry.register("dropped_log_lines", "Log lines that standard error did not take", dropped_lines);
    let mut text = String::new();
    prometheus_client::encoding::text::encode_registry(&mut text, &registry)
        .expect("a string accepts every write");
    text
}
