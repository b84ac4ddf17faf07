//! What the router knows about its connection to one sequencer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

use super::RequestId;

/// The most weight that a sequencer is entrusted with, whatever credit it grants. An honest one grants less.
const MAX_UNANSWERED_WEIGHT: usize = 1 << 17;
/// The shortest of this many pings counts, because a busy process delays some.
const ROUND_TRIP_SAMPLE_COUNT: usize = 3;
/// How long a sequencer that has failed an envelope is avoided. Each further failure multiplies it.
const MIN_AVOIDANCE: Duration = Duration::from_secs(2);
const MAX_AVOIDANCE: Duration = Duration::from_secs(64);
/// Each attempt delays the envelopes of one retry timeout, which must stay below 1% of all.
const AVOIDANCE_FACTOR: u32 = 16;

/// The state of one connection.
#[derive(Default)]
pub(super) struct Link {
    pub is_connected: bool,
    pub is_accepting: bool,
    pub credit: u64,
    sent_weight: u64,
    /// By request, the weight and the send time of what the sequencer has not answered, even if another one has.
    unanswered: BTreeMap<RequestId, (usize, Instant)>,
    unanswered_weight: usize,
    /// The envelopes that only this sequencer has, each with the time of sending.
    pub uncopied: BTreeMap<RequestId, Instant>,
    /// The copies that wait for credit.
    pub copies: BTreeSet<RequestId>,
    round_trips: VecDeque<Duration>,
}

impl Link {
    pub fn get_available_weight(&self) -> usize {
        let credit = self.credit.saturating_sub(self.sent_weight).try_into().unwrap_or(usize::MAX);
        MAX_UNANSWERED_WEIGHT.saturating_sub(self.unanswered_weight).min(credit)
    }

    pub fn get_unanswered_weight(&self) -> usize {
        self.unanswered_weight
    }

    pub fn can_send(&self, weight: usize) -> bool {
        self.is_connected && (self.unanswered.is_empty() || weight <= self.get_available_weight())
    }

    /// Returns the oldest copy from `first_recent_id` on, or else the oldest of all.
    pub fn find_next_copy(&self, first_recent_id: RequestId) -> Option<RequestId> {
        self.copies.range(first_recent_id..).next().or(self.copies.first()).copied()
    }

    pub fn is_holding(&self, request_id: RequestId) -> bool {
        self.unanswered.contains_key(&request_id)
    }

    pub fn holds_late_envelope(&self, timeout: Duration, now: Instant) -> bool {
        self.unanswered.values().next().is_some_and(|(_, send_time)| *send_time + timeout <= now)
    }

    pub fn record_send(&mut self, request_id: RequestId, weight: usize, send_time: Instant) {
        self.unanswered.insert(request_id, (weight, send_time));
        self.unanswered_weight += weight;
        self.sent_weight += weight as u64;
    }

    /// Returns false if the sequencer did not hold the envelope.
    pub fn record_answer(&mut self, request_id: RequestId) -> bool {
        self.unanswered.remove(&request_id).inspect(|(weight, _)| self.unanswered_weight -= weight).is_some()
    }

    pub fn record_round_trip(&mut self, round_trip: Duration) {
        self.round_trips.truncate(ROUND_TRIP_SAMPLE_COUNT - 1);
        self.round_trips.push_front(round_trip);
    }

    pub fn find_round_trip(&self) -> Option<Duration> {
        self.round_trips.iter().min().copied()
    }
}

/// Outlasts the connections, so that a sequencer cannot clear it by closing one.
#[derive(Default)]
pub(super) struct Avoidance {
    end_time: Option<Instant>,
    duration: Duration,
}

impl Avoidance {
    pub fn is_active(&self, now: Instant) -> bool {
        self.end_time.is_some_and(|time| now < time)
    }

    pub fn record_failure(&mut self, now: Instant) {
        if !self.is_active(now) {
            let is_repeated = self.end_time.is_some_and(|time| now < time + MAX_AVOIDANCE);
            self.duration =
                if is_repeated { MAX_AVOIDANCE.min(AVOIDANCE_FACTOR * self.duration) } else { MIN_AVOIDANCE };
            self.end_time = Some(now + self.duration);
        }
    }
}
