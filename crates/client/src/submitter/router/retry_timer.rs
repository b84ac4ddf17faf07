//! Decides when a receipt is late, from the client's recent latencies.

use std::time::Duration;

use tokio::time::Instant;

/// Beyond the block interval. It is the client's part of the 5 s bound, and exceeds the latency of an overload.
const MAX_TIMEOUT: Duration = Duration::from_millis(500);
/// Before the first receipt. With the report and the handover that follow a copy, one liar then costs under 1 s.
const INITIAL_PEAK_LATENCY: Duration = Duration::from_millis(160);
/// Covers the scheduling noise that does not shrink with the latency.
const SLACK: Duration = Duration::from_millis(10);
/// Covers the resolution of timers.
const HEDGE_SLACK: Duration = Duration::from_millis(2);
/// The peak latency moves a sixteenth of the way to a lower sample, at most once in this time.
const DECAY_INTERVAL: Duration = Duration::from_millis(25);
/// With more envelopes in flight than this, the mean takes at most one sample in `SAMPLE_INTERVAL`.
const MEAN_SAMPLE_COUNT: usize = 8;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(2);

pub(super) struct RetryTimer {
    block_interval: Duration,
    max_timeout: Duration,
    /// It rises at once, because copies would add to an overload.
    peak_latency: Duration,
    next_decay_time: Option<Instant>,
    /// A moving average, and its lowest value. Each slowdown raises that, so that a lasting one becomes normal.
    mean_latency: Option<(Duration, Duration)>,
    next_sample_time: Option<Instant>,
}

impl RetryTimer {
    /// `id_window` is how long after its time an id is valid. A copy must arrive well within it.
    pub fn new(block_interval: Duration, id_window: Duration) -> Self {
        Self {
            block_interval,
            max_timeout: (MAX_TIMEOUT + block_interval).min(id_window / 2),
            peak_latency: INITIAL_PEAK_LATENCY + block_interval,
            next_decay_time: None,
            mean_latency: None,
            next_sample_time: None,
        }
    }

    /// It leaves a hedge the time to succeed.
    pub fn get_timeout(&self) -> Duration {
        self.max_timeout.min(2 * self.peak_latency.max(self.find_hedge_delay().unwrap_or_default()) + SLACK)
    }

    pub fn get_max_timeout(&self) -> Duration {
        self.max_timeout
    }

    pub fn find_hedge_delay(&self) -> Option<Duration> {
        self.mean_latency.map(|(mean, _)| mean * 3 / 2 + HEDGE_SLACK)
    }

    /// Returns whether `latency` shows a slowdown. The timers follow a gradual one, so they never expose it.
    pub fn record_latency(&mut self, latency: Duration, envelope_count: usize, now: Instant) -> bool {
        // A leader with a backlog ignores the interval for a while.
        let latency = latency.max(self.block_interval);
        if latency >= self.peak_latency {
            self.peak_latency = latency.min(self.max_timeout);
        } else if self.next_decay_time.is_none_or(|time| time <= now) {
            self.next_decay_time = Some(now + DECAY_INTERVAL);
            self.peak_latency -= (self.peak_latency - latency) / 16;
        }
        // The receipts of one block would otherwise replace the mean with the latency of its newest envelopes.
        if envelope_count > MEAN_SAMPLE_COUNT && self.next_sample_time > Some(now) {
            return false;
        }
        self.next_sample_time = Some(now + SAMPLE_INTERVAL);
        let (mean, lowest) = self.mean_latency.unwrap_or((latency, latency));
        let mean = (7 * mean + latency.min(2 * mean + HEDGE_SLACK)) / 8;
        // A sudden delay may be the whole cluster's, and the next origin may be its cause. A hedge shows which it is.
        let is_slowdown = latency > 2 * lowest + SLACK && Some(latency) <= self.find_hedge_delay();
        self.mean_latency = Some((mean, mean.min(if is_slowdown { lowest * 17 / 16 } else { lowest })));
        is_slowdown
    }
}
