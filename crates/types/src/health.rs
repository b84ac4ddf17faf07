//! The problems that a node or gateway reports in its status, readiness and metrics.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicU64;
use std::sync::{Mutex, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};
use strum::{IntoStaticStr, VariantArray};

use crate::{Genesis, Header};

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
    Fork,
    Divergence,
    /// The gateway has served blocks that the log no longer contains.
    LogChanged,
    /// The gateway's key is revoked or unknown, or lacks the permission to transfer.
    SignerUnusable,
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
    /// Too few nodes hold some final blocks.
    HistoryAtRisk,
    /// A quorum of verifiers has taken away the turns of a sequencer.
    SequencerSkipped,
    TlsCertificate,
    /// What a node told the gateway, which has no proof of it.
    NodeReport,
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
            Self::HistoryAtRisk | Self::SequencerSkipped | Self::TlsCertificate | Self::NodeReport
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
pub fn describe_problems(problems: &[HealthProblem]) -> Option<String> {
    let messages: Vec<_> = problems.iter().map(|problem| problem.message.as_str()).collect();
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

/// Follows the final head on a monotonic clock, which tells a stopped log from a wrong wall clock.
#[derive(Default)]
pub struct HeadTracker {
    height: u64,
    advance_monotonic_us: u64,
    /// For recent heads, the block's timestamp minus the monotonic time at which it was seen. Each is a lower
    /// bound on the offset between the two clocks, so the maximum is the best estimate.
    offsets_us: VecDeque<i128>,
}

impl HeadTracker {
    const MAX_SAMPLE_COUNT: usize = 32;
    /// Fewer heads may all be old, which would make a correct clock appear to be ahead.
    const MIN_SAMPLE_COUNT: usize = 4;
    /// How old the newest of the sampled heads may be when the cluster is overloaded.
    const MAX_HEAD_AGE_US: i128 = 3_000_000;

    /// `is_latest` is false for a head that is known to be far behind the log.
    pub fn record_head(&mut self, head: &Header, is_latest: bool, monotonic_us: u64) {
        if head.height <= self.height {
            return;
        }
        (self.height, self.advance_monotonic_us) = (head.height, monotonic_us);
        if is_latest {
            self.offsets_us.truncate(Self::MAX_SAMPLE_COUNT - 1);
            self.offsets_us.push_front(i128::from(head.timestamp_us) - i128::from(monotonic_us));
        }
    }

    pub fn get_height(&self) -> u64 {
        self.height
    }

    /// Returns the time since the height last rose, or since monotonic time 0.
    pub fn get_stall_us(&self, monotonic_us: u64) -> u64 {
        monotonic_us.saturating_sub(self.advance_monotonic_us)
    }

    /// Compares the wall clock of the process `name` with the log's time.
    pub fn find_clock_problem(
        &self,
        genesis: &Genesis,
        name: &str,
        monotonic_us: u64,
        wall_us: u64,
    ) -> Option<HealthProblem> {
        let log_time_us = self.offsets_us.iter().max()? + i128::from(monotonic_us);
        let offset_us = i128::from(wall_us) - log_time_us;
        // A block may be one skew ahead of a verifier's clock, which may be one skew ahead of this one.
        let tolerance_us = 2_000 * i128::from(genesis.max_clock_skew_ms);
        let is_ahead = offset_us > tolerance_us + Self::MAX_HEAD_AGE_US
            && self.offsets_us.len() >= Self::MIN_SAMPLE_COUNT;
        (is_ahead || offset_us < -tolerance_us).then(|| {
            let message = format!(
                "the clock of {name} is {} the time of the log's blocks, and max_clock_skew is {} ms",
                describe_clock_offset(offset_us),
                genesis.max_clock_skew_ms
            );
            HealthProblem::new(ProblemKind::ClockSkew, message)
        })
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestCluster;

    const SECOND_US: u64 = 1_000_000;
    const LOG_START_US: u64 = 1_800_000_000 * SECOND_US;

    /// Records one head a second from monotonic time 1 s, each `age_us` old when it is seen.
    fn track_heads(genesis: &Genesis, count: u64, age_us: u64) -> HeadTracker {
        let mut tracker = HeadTracker::default();
        for height in 1..=count {
            let timestamp_us = LOG_START_US + height * SECOND_US - age_us;
            tracker.record_head(
                &Header { height, timestamp_us, ..*genesis.get_header() },
                true,
                height * SECOND_US,
            );
        }
        tracker
    }

    #[test]
    fn wrong_clock_is_named_but_a_stopped_log_or_an_old_head_is_not_blamed_on_it() {
        let genesis = TestCluster::new(&[1], 1, 1).genesis;
        let find_message = |tracker: &HeadTracker, elapsed_seconds: u64, error_seconds: i64| {
            let monotonic_us = elapsed_seconds * SECOND_US;
            let wall_us = (LOG_START_US + monotonic_us).strict_add_signed(error_seconds * 1_000_000);
            tracker.find_clock_problem(&genesis, "a", monotonic_us, wall_us).map(|problem| problem.message)
        };
        let tracker = track_heads(&genesis, 5, 0);
        assert!(find_message(&tracker, 5, 120).unwrap().contains("a is 120.0 s ahead of"));
        assert!(find_message(&tracker, 900, -600).unwrap().contains("a is 600.0 s behind"));
        assert_eq!(
            (find_message(&tracker, 900, 0), tracker.get_stall_us(900 * SECOND_US)),
            (None, 895 * SECOND_US)
        );
        assert_eq!(find_message(&track_heads(&genesis, 1, 3600 * SECOND_US), 1, 0), None);
    }
}
