//! Limits the sending of a backlog by the client's recent receipts. See `journal/client-paths.md`.
//!
//! A channel learns its window only from refusals. Without this limit, a client with a backlog would send all of it
//! to each new leader before the first refusal arrived.

use std::time::Duration;

use tokio::time::Instant;

const PERIOD: Duration = Duration::from_millis(500);
/// A client that keeps to its window is refused only about once in a term.
const CONGESTION_DURATION: Duration = Duration::from_secs(3);
const MIN_BACKLOG_LIMIT: usize = 8;
/// An older envelope has been sent before, or has waited for a window.
const MIN_BACKLOG_AGE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Goodput {
    period_end: Option<Instant>,
    /// The receipts of the current period, and of the last one that had any.
    counts: [usize; 2],
    last_overload_time: Option<Instant>,
}

impl Goodput {
    pub fn record_receipt(&mut self, now: Instant) {
        if self.period_end.is_none_or(|time| now >= time) {
            (self.period_end, self.counts) = (Some(now + PERIOD), [0, self.counts[0]]);
        }
        self.counts[0] += 1;
    }

    pub fn record_overload(&mut self, now: Instant) {
        self.last_overload_time = Some(now);
    }

    /// Returns whether a sequencer has claimed an overload lately.
    pub fn is_overload_reported(&self, now: Instant) -> bool {
        self.last_overload_time.is_some_and(|time| now < time + CONGESTION_DURATION)
    }

    /// Returns whether refusals and receipts both arrive, as in a real overload. Further copies then only add to it.
    pub fn is_congested(&self, now: Instant) -> bool {
        self.is_overload_reported(now) && self.period_end.is_some_and(|time| now < time + PERIOD)
    }

    /// Returns whether a channel that holds `held_count` envelopes may take one of `age`.
    pub fn permits_envelope(&self, held_count: usize, age: Duration) -> bool {
        age < MIN_BACKLOG_AGE || held_count < MIN_BACKLOG_LIMIT.max(self.counts[0] + self.counts[1])
    }
}
