//! The gateway's status: a verified head, its own problems, and what the nodes claim about their cause.

use std::collections::BTreeMap;
use std::time::Duration;

use attestlog_client::Reader;
use attestlog_config::GATEWAY_NAME;
use attestlog_types::NodeIndex;
use attestlog_types::health::{
    HealthProblem, NodeSummary, ProblemKind, SURVEY_TIMEOUT, describe_clock_offset, describe_problems,
    format_list,
};
use attestlog_types::protocol_version::get_supported_versions;
use attestlog_types::wire::{Answer, BlockSelector, NodeStatus, Query, QueryReply};
use futures_util::future::join_all;

/// How long a status request waits for a verified head before it reports `ready: false`.
const HEAD_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a status request waits for the sequencer's votes and latency, which it can do without.
const CLAIMS_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_CLAIM_BYTES: usize = 1024;
/// The nodes' problems that fail the gateway's requests while the log advances. It reports them under their own kinds.
const LEDGER_KINDS: [ProblemKind; 2] = [ProblemKind::CapacityFull, ProblemKind::Quarantine];

/// The head, view and sequencer are those of a verified certificate. The votes, the latency and `history_safe` are that
/// sequencer's claim, and no claim affects `ready`.
pub(crate) async fn read_status(reader: &Reader, mut problems: Vec<HealthProblem>) -> QueryReply {
    // `NodeIndex::MAX` names no node.
    let mut status =
        NodeStatus { name: GATEWAY_NAME.into(), sequencer: NodeIndex::MAX, ..NodeStatus::default() };
    let is_stalled = problems.iter().any(|problem| problem.kind == ProblemKind::NoFinality);
    // The head of a stalled log supplies only the view.
    let head_timeout = if is_stalled { CLAIMS_TIMEOUT } else { HEAD_TIMEOUT };
    let mut head = reader.with_timeout(head_timeout).read_finality(BlockSelector::Latest).await;
    // A pause of this process can have used up the timeout.
    if head.is_err() && !is_stalled {
        head = reader.with_timeout(HEAD_TIMEOUT / 2).read_finality(BlockSelector::Latest).await.or(head);
    }
    match head {
        Ok(head) => {
            status.view = head.certificate.as_ref().map_or(1, |certificate| certificate.vote.view);
            let epochs = reader.get_epochs();
            status.sequencer = epochs
                .get_committee(head.header.epoch)
                .unwrap_or(epochs.get_latest())
                .get_view_sequencer(status.view);
            status.head = Some(head.header);
            if let Ok(claims) = reader.with_timeout(CLAIMS_TIMEOUT).read_status(status.sequencer).await {
                problems.extend(quote_problems(reader, status.sequencer, &claims).filter(|_| !is_stalled));
                status.history_safe = claims.history_safe;
                (status.finality_latency_us, status.vote_heights) =
                    (claims.finality_latency_us, claims.vote_heights);
            }
        }
        Err(_) if is_stalled => {}
        Err(error) => {
            problems.push(HealthProblem::new(
                ProblemKind::NoFinality,
                format!("cannot verify the final head: {error}"),
            ));
        }
    }
    if is_stalled {
        problems.extend(diagnose_stall(reader).await);
    }
    status.ready = !problems.iter().any(|problem| problem.kind.blocks_readiness());
    status.head = status.head.filter(|_| status.ready);
    let config = reader.get_committee().get_config().clone();
    (status.epoch, status.protocol_version) = (config.epoch, config.protocol_version);
    status.latest_protocol_version = *get_supported_versions().end();
    status.binary_version = env!("CARGO_PKG_VERSION").into();
    (status.problems, status.clock_us) =
        (problems, reader.find_time_us().unwrap_or(NodeStatus::UNKNOWN_TIME_US));
    QueryReply { height: status.head.map_or(0, |head| head.height), answer: Answer::Status(Box::new(status)) }
}

struct StatusReply {
    status: NodeStatus,
    /// How far the node's time is ahead of the gateway's.
    clock_offset_us: Option<i128>,
}

/// Returns the replies of those `nodes` that answer within `SURVEY_TIMEOUT`.
async fn read_node_statuses(
    reader: &Reader,
    nodes: impl Iterator<Item = NodeIndex>,
) -> BTreeMap<NodeIndex, StatusReply> {
    let reader = &reader.with_timeout(SURVEY_TIMEOUT);
    let replies = join_all(nodes.map(|node| async move {
        let status = reader.read_status(node).await.ok()?;
        let clock_offset_us =
            status.find_time_us().map(|time_us| i128::from(time_us) - i128::from(reader.get_time_us()));
        Some((node, StatusReply { status, clock_offset_us }))
    }));
    replies.await.into_iter().flatten().collect()
}

pub(crate) async fn read_node_summaries(reader: &Reader) -> BTreeMap<NodeIndex, NodeSummary> {
    let (committee, reader) = (reader.get_committee(), &reader.with_timeout(SURVEY_TIMEOUT));
    let delays = join_all(committee.get_sequencers().map(|node| async move {
        let Answer::Delays(delays) = reader.query_node(node, Query::Delays).await.ok()?.answer else {
            return None;
        };
        Some((node, delays))
    }));
    let (replies, delays) = tokio::join!(read_node_statuses(reader, committee.get_nodes()), delays);
    let mut delays = BTreeMap::from_iter(delays.into_iter().flatten());
    let summarize = |(node, reply): (NodeIndex, StatusReply)| {
        (node, NodeSummary::new(&reply.status, delays.remove(&node).unwrap_or_default()))
    };
    replies.into_iter().map(summarize).collect()
}

/// Returns the problems of `LEDGER_KINDS` that any sequencer claims, so that no single one can hide them.
pub(crate) async fn read_ledger_problems(reader: &Reader) -> Vec<HealthProblem> {
    let replies = read_node_statuses(reader, reader.get_committee().get_sequencers()).await;
    let find_claim = |kind| {
        let quote = |(node, reply): (&NodeIndex, &StatusReply)| {
            quote_claims(reader, *node, &reply.status, |claimed_kind| claimed_kind == kind)
        };
        replies.iter().find_map(quote).map(|message| HealthProblem::new(kind, message))
    };
    LEDGER_KINDS.into_iter().filter_map(find_claim).collect()
}

/// Asks every node, and names those that do not answer, those whose clocks are off and a sequencer's problems.
async fn diagnose_stall(reader: &Reader) -> Vec<HealthProblem> {
    let committee = reader.get_committee();
    let replies = read_node_statuses(reader, committee.get_nodes()).await;
    let get_reply = |node: NodeIndex| replies.get(&node);
    let get_name = |node: NodeIndex| &committee.get_node(node).name;
    let mut messages = Vec::new();

    let unreachable_names =
        format_list(committee.get_nodes().filter(|node| get_reply(*node).is_none()).map(get_name));
    if !unreachable_names.is_empty() {
        messages.push(format!("the gateway has no answer from {unreachable_names}"));
    }
    let mut offsets_us: Vec<_> = replies.values().filter_map(|reply| reply.clock_offset_us).collect();
    offsets_us.sort_unstable();
    let wrong_clocks = format_list(committee.get_nodes().filter_map(|node| {
        let offset_us = get_reply(node)?.clock_offset_us? - offsets_us[offsets_us.len() / 2];
        (offset_us.abs() > 1_000 * i128::from(committee.max_clock_skew_ms)).then(|| {
            format!(
                "the clock of {} is {} the nodes' median",
                get_name(node),
                describe_clock_offset(offset_us)
            )
        })
    }));
    if !wrong_clocks.is_empty() {
        messages.push(wrong_clocks);
    }
    let sequencer_problem =
        committee.get_sequencers().find_map(|node| quote_problems(reader, node, &get_reply(node)?.status));
    let reports = messages.into_iter().map(|message| HealthProblem::new(ProblemKind::NodeReport, message));
    reports.chain(sequencer_problem).collect()
}

fn quote_problems(reader: &Reader, node: NodeIndex, claims: &NodeStatus) -> Option<HealthProblem> {
    let message = quote_claims(reader, node, claims, |kind| !LEDGER_KINDS.contains(&kind))?;
    Some(HealthProblem::new(ProblemKind::NodeReport, message))
}

fn quote_claims(
    reader: &Reader,
    node: NodeIndex,
    claims: &NodeStatus,
    is_selected: impl Fn(ProblemKind) -> bool,
) -> Option<String> {
    let text = describe_problems(claims.problems.iter().filter(|problem| is_selected(problem.kind)))?;
    Some(format!(
        "{} reports: {}",
        reader.get_node_name(node),
        &text[..text.floor_char_boundary(MAX_CLAIM_BYTES)]
    ))
}
