//! What every node says about itself.

use std::collections::BTreeMap;
use std::time::Duration;

use attestlog_types::health::{NodeDelay, NodeSummary, ProblemKind};
use attestlog_types::{Committee, NodeIndex, Role};
use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::Instant;
use utoipa::ToSchema;

use crate::ApiState;
use crate::access::MonitorAccess;
use crate::extract::QueryParameters;
use crate::json::Stake;

/// Callers share a survey for this long, so that their number does not affect the nodes.
const MAX_SURVEY_AGE: Duration = Duration::from_millis(500);

/// The last survey, with the time at which it ended.
#[derive(Default)]
pub(crate) struct SurveyCache(Mutex<Option<(Instant, Nodes)>>);

#[derive(Clone, Serialize, ToSchema)]
pub(super) struct Nodes {
    /// The latest epoch that the server knows, whose members are listed.
    epoch: u64,
    total_stake: Stake,
    /// The least stake that makes a block final.
    quorum_stake: Stake,
    /// The stake of the verifiers whose `state` is `voting`.
    voting_stake: Stake,
    nodes: Vec<Node>,
}

#[derive(Clone, Serialize, ToSchema)]
struct Node {
    name: String,
    /// `sequencer`, `verifier` or `observer`.
    #[schema(value_type = String)]
    role: Role,
    stake: Stake,
    /// `voting` for a verifier that votes, `ready` for another node that follows the log, `not_ready`, or
    /// `unreachable` for a node that has not answered this server within 1 s.
    state: &'static str,
    /// The node's final height.
    #[serde(skip_serializing_if = "Option::is_none")]
    height: Option<u64>,
    /// The kind of the first problem that fails the node's `/health/ready`.
    #[serde(skip_serializing_if = "Option::is_none")]
    problem: Option<&'static str>,
    /// The sequencers' median of how late a verifier's votes arrive, or of the time by which a sequencer's stalls
    /// delay a message.
    #[serde(skip_serializing_if = "Option::is_none")]
    delay_us: Option<u64>,
    /// The sequencer declines its turns, because another is faster.
    yielding: bool,
    /// For 10 s or more, the verifier's votes have been late or the sequencer has yielded.
    slow: bool,
}

/// Returns by node the upper median of each field, so that fewer than half of the sequencers decide nothing.
fn combine_delays(
    committee: &Committee,
    summaries: &BTreeMap<NodeIndex, NodeSummary>,
) -> BTreeMap<NodeIndex, NodeDelay> {
    let mut claims = BTreeMap::<NodeIndex, BTreeMap<NodeIndex, &NodeDelay>>::new();
    for (sequencer, summary) in summaries.iter().filter(|(node, _)| committee.is_sequencer(**node)) {
        summary.delays.iter().for_each(|it| _ = claims.entry(it.node).or_default().insert(*sequencer, it));
    }
    let combine_claims = |(node, claims): (NodeIndex, BTreeMap<_, &NodeDelay>)| {
        let has_half =
            |is_set: fn(&&&NodeDelay) -> bool| 2 * claims.values().filter(is_set).count() >= claims.len();
        let mut delays_us = Vec::from_iter(claims.values().map(|claim| claim.delay_us));
        let delay_us = *delays_us.select_nth_unstable(claims.len() / 2).1;
        (
            node,
            NodeDelay {
                node,
                delay_us,
                is_slow: has_half(|it| it.is_slow),
                is_yielding: has_half(|it| it.is_yielding),
            },
        )
    };
    claims.into_iter().map(combine_claims).collect()
}

impl Nodes {
    fn new(committee: &Committee, summaries: &BTreeMap<NodeIndex, NodeSummary>) -> Self {
        let has_sequencer =
            committee.get_sequencers().any(|node| summaries.get(&node).is_some_and(|it| it.height.is_some()));
        // The absence of other nodes is no fault of this one, but its own lost link to the sequencers is.
        let is_working = |summary: &NodeSummary| match summary.problem {
            None | Some(ProblemKind::NoQuorum) => summary.height.is_some(),
            Some(ProblemKind::NoSequencer) => summary.height.is_some() && !has_sequencer,
            Some(_) => false,
        };
        let get_state = |node| match summaries.get(&node) {
            None => "unreachable",
            Some(summary) if is_working(summary) && !committee.is_verifier(node) => "ready",
            Some(summary) if is_working(summary) && summary.is_voting => "voting",
            Some(_) => "not_ready",
        };
        let delays = combine_delays(committee, summaries);
        let voters = committee.get_verifiers().filter(|node| get_state(*node) == "voting");
        let nodes = committee.get_nodes().map(|node| Node {
            name: committee.get_node(node).name.clone(),
            role: committee.get_node(node).role,
            stake: committee.get_stake(node).into(),
            state: get_state(node),
            height: summaries.get(&node).and_then(|summary| summary.height),
            problem: summaries.get(&node).and_then(|summary| summary.problem).map(ProblemKind::get_name),
            delay_us: delays.get(&node).map(|delay| delay.delay_us),
            yielding: delays.get(&node).is_some_and(|delay| delay.is_yielding),
            slow: delays.get(&node).is_some_and(|delay| delay.is_slow),
        });
        Self {
            epoch: committee.epoch,
            total_stake: committee.get_total_stake().into(),
            quorum_stake: committee.get_quorum_stake().into(),
            voting_stake: voters.map(|node| committee.get_stake(node)).sum::<u64>().into(),
            nodes: nodes.collect(),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NoParameters {}

/// The state of every node, as each claims it. The server asks them, and waits up to 1 s for their answers.
#[utoipa::path(get, path = "/v1/nodes", responses((status = OK, description = "The nodes", body = Nodes)))]
pub(super) async fn get_nodes(
    _: MonitorAccess,
    State(state): State<ApiState>,
    _: QueryParameters<NoParameters>,
) -> Json<Nodes> {
    let mut cache = state.get_survey_cache().0.lock().await;
    if let Some((_, nodes)) = cache.as_ref().filter(|(time, _)| time.elapsed() < MAX_SURVEY_AGE) {
        return Json(nodes.clone());
    }
    // A member that an epoch adds during the survey has not been asked.
    let epochs = state.get_service().get_epochs();
    let nodes = Nodes::new(epochs.get_latest(), &state.get_service().survey_nodes().await);
    *cache = Some((Instant::now(), nodes.clone()));
    Json(nodes)
}
