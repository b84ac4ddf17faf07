//! Why a term ends, and how much stake must ask before a long term ends early.

use std::collections::BTreeMap;

use attestlog_types::{Committee, NodeIndex};
use borsh::{BorshDeserialize, BorshSerialize};

/// Verifiers repeat a request every 250 ms while its cause lasts.
pub(crate) const REQUEST_LIFETIME_US: u64 = 1_000_000;

/// Why a verifier asks for the next view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RotationCause {
    /// It cannot vote in this view.
    Fence,
    /// It has started within the last cycle, and has no other term to compare with.
    Start,
    /// It objects to the view, or has the leader on probation.
    Objection,
    /// It finds the leader's last blocks slow.
    Slow,
}

impl RotationCause {
    pub(crate) fn blames_leader(self) -> bool {
        matches!(self, Self::Objection | Self::Slow)
    }
}

/// Why a sequencer's term ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum TermEnd {
    /// It had its full length.
    Complete,
    /// A verifier cannot vote in the view.
    Fence,
    /// A quorum has just started.
    Start,
    /// A third of the stake finds the leader slow or objects to it.
    Objection,
    /// A verifier has timed out.
    Timeout,
    /// The blocks were full.
    Overload,
    /// A sequencer has reported an envelope.
    Report,
    Yield,
    Shutdown,
    /// The sequencer declined the view, or could not get another lock in it.
    Abandoned,
    /// The verifiers left the view first, or the epoch ended.
    Replaced,
}

/// The verifiers' requests to end one term.
#[derive(Debug, Default)]
pub(crate) struct RotationRequests(BTreeMap<NodeIndex, (RotationCause, u64)>);

impl RotationRequests {
    /// Returns why the term must end, once enough stake asks at one time. A verifier on a slow machine blames the leader
    /// for its own delays, and among dozens of verifiers some always do. See `journal/long-terms-under-load.md`.
    pub fn record_request(
        &mut self,
        committee: &Committee,
        verifier: NodeIndex,
        cause: RotationCause,
        now_us: u64,
    ) -> Option<TermEnd> {
        self.0.insert(verifier, (cause, now_us));
        self.0.retain(|_, (_, time_us)| now_us < *time_us + REQUEST_LIFETIME_US);
        let sum_stake = |is_counted: fn(RotationCause) -> bool| {
            let requests = self.0.iter().filter(|(_, (cause, _))| is_counted(*cause));
            requests.map(|(verifier, _)| committee.get_stake(*verifier)).sum()
        };
        if cause == RotationCause::Fence {
            Some(TermEnd::Fence)
        } else if committee.is_blocking(sum_stake(RotationCause::blames_leader)) {
            Some(TermEnd::Objection)
        } else {
            committee.is_quorum(sum_stake(|_| true)).then_some(TermEnd::Start)
        }
    }
}
