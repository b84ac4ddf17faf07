//! What the router knows about its connection to one sequencer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use attestlog_types::wire::Availability;
use tokio::time::Instant;

use super::RequestId;

/// The most weight that a sequencer is entrusted with, whatever credit it grants. It holds 5 s of the promised load.
const MAX_UNANSWERED_WEIGHT: usize = 1 << 17;
/// Old copies hold at most one in this many parts of the credit. A stall would leave newer envelopes behind them.
const OLD_COPY_DIVISOR: usize = 4;
/// The shortest of this many pings counts, because a busy process delays some.
const ROUND_TRIP_SAMPLE_COUNT: usize = 3;
/// How long a sequencer that has failed an envelope is avoided.
const MIN_AVOIDANCE: Duration = Duration::from_millis(250);
const MAX_AVOIDANCE: Duration = Duration::from_secs(64);
/// A failure multiplies the avoidance by this, and about 21 timely answers undo that. The hedges cover rarer failures.
const AVOIDANCE_FACTOR: u32 = 16;

/// Only the avoidance outlasts a connection.
#[derive(Default)]
pub(crate) struct Link {
    pub is_connected: bool,
    pub availability: Availability,
    pub credit: u64,
    sent_weight: u64,
    /// By request, the weight and the send time of what the sequencer has not answered, even if another one has.
    unanswered: BTreeMap<RequestId, (usize, Instant)>,
    unanswered_weight: usize,
    /// The envelopes that only this sequencer has, each with the time of sending.
    pub uncopied: BTreeMap<RequestId, Instant>,
    /// The copies that wait for credit.
    pub copies: BTreeSet<RequestId>,
    /// The envelopes before it are old: they were late before this connection opened, or have missed their bound.
    pub first_recent_id: RequestId,
    /// The unanswered requests that were old when they were sent, and their weight.
    old_requests: BTreeSet<RequestId>,
    old_weight: usize,
    round_trips: VecDeque<Duration>,
    /// The unanswered requests for which another sequencer has sent a receipt, each with the deadline for this one's
    /// answer and whether this is the origin. A lying leader could otherwise get all others avoided with one envelope.
    overtaken: BTreeMap<RequestId, (Instant, bool)>,
    avoidance: Duration,
    avoidance_end_time: Option<Instant>,
}

impl Link {
    /// Returns the `uncopied` envelopes.
    pub fn close_connection(&mut self) -> BTreeMap<RequestId, Instant> {
        let Self { avoidance, avoidance_end_time, .. } = *self;
        mem::replace(self, Self { avoidance, avoidance_end_time, ..Self::default() }).uncopied
    }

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

    /// Assumes that each of `copies` has `weight` too.
    pub fn can_send_after_copies(&self, weight: usize) -> bool {
        (self.copies.is_empty() && self.can_send(weight))
            || weight * (self.copies.len() + 1) <= self.get_available_weight()
    }

    /// Returns the first recent copy, or else the first old one.
    pub fn find_next_copy(&self) -> Option<RequestId> {
        let has_room =
            OLD_COPY_DIVISOR * self.old_weight <= self.unanswered_weight + self.get_available_weight();
        self.copies.range(self.first_recent_id..).next().or(self.copies.first().filter(|_| has_room)).copied()
    }

    pub fn has_copy(&self, request_id: RequestId) -> bool {
        self.copies.contains(&request_id) || self.unanswered.contains_key(&request_id)
    }

    pub fn queue_copy(&mut self, request_id: RequestId) {
        if self.is_connected && !self.unanswered.contains_key(&request_id) {
            self.copies.insert(request_id);
        }
    }

    /// Returns the send times of the oldest and the newest unanswered request.
    pub fn find_unanswered_times(&self) -> Option<(Instant, Instant)> {
        Some((self.unanswered.first_key_value()?.1.1, self.unanswered.last_key_value()?.1.1))
    }

    pub fn record_send(&mut self, request_id: RequestId, weight: usize, send_time: Instant) {
        self.unanswered.insert(request_id, (weight, send_time));
        self.unanswered_weight += weight;
        self.sent_weight += weight as u64;
        if request_id < self.first_recent_id && self.old_requests.insert(request_id) {
            self.old_weight += weight;
        }
    }

    /// Returns false if the sequencer did not hold the envelope.
    pub fn record_answer(&mut self, request_id: RequestId, now: Instant) -> bool {
        let Some((weight, _)) = self.unanswered.remove(&request_id) else { return false };
        self.unanswered_weight -= weight;
        if self.old_requests.remove(&request_id) {
            self.old_weight -= weight;
        }
        match self.overtaken.remove(&request_id) {
            Some((deadline, true)) if deadline < now => self.record_failure(now),
            _ => self.avoidance -= self.avoidance / 8,
        }
        true
    }

    /// Any sequencer that has the envelope can answer within a round trip of another's receipt.
    pub fn record_other_receipt(&mut self, request_id: RequestId, deadline: Instant, is_origin: bool) {
        if self.unanswered.contains_key(&request_id) {
            self.overtaken
                .insert(request_id, (deadline + self.find_round_trip().unwrap_or_default(), is_origin));
        }
    }

    pub fn record_failure(&mut self, now: Instant) {
        if self.avoidance_end_time <= Some(now) {
            self.avoidance = (AVOIDANCE_FACTOR * self.avoidance).clamp(MIN_AVOIDANCE, MAX_AVOIDANCE);
            self.avoidance_end_time = Some(now + self.avoidance);
        }
    }

    /// A silent sequencer is avoided until it answers, so no further envelope is spent on testing it.
    pub fn is_avoided(&self, now: Instant) -> bool {
        self.avoidance_end_time > Some(now) || !self.overtaken.is_empty()
    }

    pub fn record_round_trip(&mut self, round_trip: Duration) {
        self.round_trips.truncate(ROUND_TRIP_SAMPLE_COUNT - 1);
        self.round_trips.push_front(round_trip);
    }

    pub fn find_round_trip(&self) -> Option<Duration> {
        self.round_trips.iter().min().copied()
    }
}
