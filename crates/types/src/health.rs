//! The problems that a node or gateway reports in its status, readiness and metrics.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use strum::{IntoStaticStr, VariantArray};

use crate::NodeIndex;
use crate::wire::NodeStatus;

/// The class of a problem, most fundamental first. Its name is a metric label that alerts select, so it
/// never changes. `docs/health.md` lists every kind.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    IntoStaticStr,
    VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum ProblemKind {
    Draining,
    /// The consensus thread has stopped handling events.
    Unresponsive,
    TokenFile,
    /// An epoch has removed the node.
    Retired,
    Fork,
    Divergence,
    /// The gateway has served blocks that the log no longer contains.
    LogChanged,
    /// The gateway's key is revoked or unknown, or lacks the permission to transfer.
    SignerUnusable,
    /// The wall clock differs from the cluster's time, which payments use instead.
    ClockSkew,
    Starting,
    Handshake,
    StateSync,
    Replay,
    /// A node that lost data waits until enough nodes hold the blocks that it lacks.
    AwaitingHistory,
    NoSequencer,
    NoQuorum,
    /// The gateway sees no new final block.
    NoFinality,
    NotVoting,
    /// The ledger rejects operations that need a capacity, or a signer's share of one.
    CapacityFull,
    /// A sequencer leaves out envelopes on whose execution the verifiers disagree.
    Quarantine,
    /// The gateway has recently answered `pending`.
    PendingResults,
    /// The gateway has recently answered `unauthorized`.
    UnauthorizedResults,
    /// Too few nodes hold some final blocks.
    HistoryAtRisk,
    /// A quorum of verifiers has taken away the turns of a sequencer.
    SequencerSkipped,
    /// Sealing, pruning, a snapshot or other background work on the disk cannot proceed.
    Maintenance,
    TlsCertificate,
    /// What a node told the gateway, which has no proof of it.
    NodeReport,
    /// The gateway's key lacks a permission that the scopes of a token need.
    MissingPermission,
    /// A verifier votes late, or a sequencer yields, and has done so for several seconds.
    SlowNode,
}

impl ProblemKind {
    pub const ALL: &[Self] = Self::VARIANTS;

    pub fn get_name(self) -> &'static str {
        self.into()
    }

    /// Returns whether `/health/ready` answers 503 while a problem of this kind lasts.
    pub fn blocks_readiness(self) -> bool {
        !matches!(
            self,
            Self::ClockSkew
                | Self::CapacityFull
                | Self::Quarantine
                | Self::PendingResults
                | Self::UnauthorizedResults
                | Self::MissingPermission
                | Self::HistoryAtRisk
                | Self::SequencerSkipped
                | Self::Maintenance
                | Self::TlsCertificate
                | Self::NodeReport
                | Self::SlowNode
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HealthProblem {
    pub kind: ProblemKind,
    /// Names the cause, with its values.
    pub message: String,
}

impl HealthProblem {
    pub fn new(kind: ProblemKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into() }
    }
}

/// Returns the messages as one text, or `None` without problems.
pub fn describe_problems<'a>(problems: impl IntoIterator<Item = &'a HealthProblem>) -> Option<String> {
    let messages: Vec<_> = problems.into_iter().map(|problem| problem.message.as_str()).collect();
    (!messages.is_empty()).then(|| messages.join("; "))
}

/// The problems that background work has detected, at most one of each kind.
#[derive(Default)]
pub struct ProblemBoard(Mutex<BTreeMap<ProblemKind, String>>);

impl ProblemBoard {
    pub const fn new() -> Self {
        Self(Mutex::new(BTreeMap::new()))
    }

    /// `None` clears the problem. Returns whether the board changed.
    pub fn set_problem(&self, kind: ProblemKind, message: Option<String>) -> bool {
        let mut messages = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let previous = match &message {
            Some(message) => messages.insert(kind, message.clone()),
            None => messages.remove(&kind),
        };
        previous != message
    }

    pub fn list_problems(&self) -> Vec<HealthProblem> {
        let messages = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        messages.iter().map(|(kind, message)| HealthProblem::new(*kind, message)).collect()
    }
}

/// Problems of the process's environment, which every server in the process shares.
pub static PROCESS_PROBLEMS: ProblemBoard = ProblemBoard::new();
/// How many log lines standard error did not take.
pub static DROPPED_LOG_LINE_COUNT: AtomicU64 = AtomicU64::new(0);

/// How long a server waits for the nodes that it asks for their state.
pub const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);

/// What a sequencer claims about a node's speed. `docs/health.md` defines the fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeDelay {
    pub node: NodeIndex,
    /// A verifier's vote delay, or a sequencer's score.
    pub delay_us: u64,
    pub is_slow: bool,
    pub is_yielding: bool,
}

/// What a node claims.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeSummary {
    /// The final height, while the node answers reads.
    pub height: Option<u64>,
    pub is_voting: bool,
    /// The most fundamental problem that blocks readiness.
    pub problem: Option<ProblemKind>,
    pub delays: Vec<NodeDelay>,
}

impl NodeSummary {
    pub fn new(status: &NodeStatus, delays: Vec<NodeDelay>) -> Self {
        Self {
            delays,
            height: status.head.map(|head| head.height),
            is_voting: status.voting,
            problem: status.problems.iter().map(|problem| problem.kind).find(|kind| kind.blocks_readiness()),
        }
    }
}

impl NodeStatus {
    /// The `clock_us` of a server that does not know the cluster's time.
    pub const UNKNOWN_TIME_US: u64 = 0;

    pub fn find_time_us(&self) -> Option<u64> {
        Some(self.clock_us).filter(|time_us| *time_us != Self::UNKNOWN_TIME_US)
    }
}

/// Lets a node list the state of its peers.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum SurveyMessage {
    Request,
    Reply(NodeSummary),
}

/// Follows the final head on a monotonic clock, which tells a stopped log from a wrong wall clock.
#[derive(Default)]
pub struct HeadTracker {
    height: u64,
    advance_monotonic_us: u64,
}

impl HeadTracker {
    pub fn record_height(&mut self, height: u64, monotonic_us: u64) {
        if height > self.height {
            (self.height, self.advance_monotonic_us) = (height, monotonic_us);
        }
    }

    pub fn get_height(&self) -> u64 {
        self.height
    }

    /// Returns the time since the height last rose, or since monotonic time 0.
    pub fn get_stall_us(&self, monotonic_us: u64) -> u64 {
        monotonic_us.saturating_sub(self.advance_monotonic_us)
    }
}

/// Returns a text such as "1.5 s ahead of" or "120.0 s behind".
pub fn describe_clock_offset(offset_us: i128) -> String {
    let direction = if offset_us < 0 { "behind" } else { "ahead of" };
    format!("{:.1} s {direction}", offset_us.abs() as f64 / 1e6)
}

/// Joins `items` with commas, and only counts those beyond the first 16.
pub fn format_list(items: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    let mut items = items.into_iter();
    let listed: Vec<_> = items.by_ref().take(16).map(|item| item.as_ref().to_owned()).collect();
    match items.count() {
        0 => listed.join(", "),
        omitted_count => format!("{} and {omitted_count} more", listed.join(", ")),
    }
}
