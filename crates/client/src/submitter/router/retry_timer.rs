//! Decides when a receipt is late, from the client's recent latencies.

use std::time::Duration;

use tokio::time::Instant;

/// Beyond the block interval. It is the client's part of the 5 s bound, and exceeds the latency of an overload.
const MAX_TIMEOUT: Duration = Duration::from_millis(500);
/// Before the first receipt. With the report and the handover that follow a copy, one liar then costs under 1 s.
const INITIAL_PEAK_LATENCY: Duration = Duration::from_millis(160);
/// Covers the scheduling noise that does not shrink with the latency.
const SLACK: Duration = Duration::from_millis(10);
/// The peak latency moves a sixteenth of the way to a lower sample, at most once in this time.
const DECAY_INTERVAL: Duration = Duration::from_millis(25);

pub(super) struct RetryTimer {
    max_timeout: Duration,
    /// It rises at once, because copies would add to an overload.
    peak_latency: Duration,
    next_decay_time: Option<Instant>,
}

impl RetryTimer {
    /// `id_window` is how long after its time an id is valid. A copy must arrive well within it.
    pub fn new(block_interval: Duration, id_window: Duration) -> Self {
        Self {
            max_timeout: (MAX_TIMEOUT + block_interval).min(id_window / 2),
            peak_latency: INITIAL_PEAK_LATENCY + block_interval,
            next_decay_time: None,
        }
    }

    pub fn get_timeout(&self) -> Duration {
        self.max_timeout.min(2 * self.peak_latency + SLACK)
    }

    pub fn get_max_timeout(&self) -> Duration {
        self.max_timeout
    }

    pub fn record_latency(&mut self, latency: Duration, now: Instant) {
        if latency >= self.peak_latency {
            self.peak_latency = latency.min(self.max_timeout);
        } else if self.next_decay_time.is_none_or(|time| time <= now) {
            self.next_decay_time = Some(now + DECAY_INTERVAL);
            self.peak_latency -= (self.peak_latency - latency) / 16;
        }
    }
}
