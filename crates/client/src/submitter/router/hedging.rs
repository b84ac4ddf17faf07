//! Decides when a receipt is late enough for one early copy, and limits those copies. See `journal/hedging.md`.

use std::time::Duration;

use tokio::time::Instant;

/// Covers the timers' resolution.
const SLACK: Duration = Duration::from_millis(2);
/// The share of the sent weight that may be hedged.
const BUDGET_SHARE: f64 = 0.04;
/// The time constant with which unused budget decays, so that a burst of hedges is at most 0.4 s of the traffic.
const BUDGET_DECAY_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Hedging {
    /// It rises only with late receipts, so it settles where a few percent are late, and follows no gradual slowdown.
    usual_latency: Option<Duration>,
    /// A weight. A hedge may overdraw it, so that a client that sends rarely can hedge too.
    budget: f64,
    last_send_time: Option<Instant>,
}

impl Hedging {
    /// Returns `None` before the first receipt.
    pub fn find_delay(&self) -> Option<Duration> {
        self.usual_latency.map(|latency| latency * 3 / 2 + SLACK)
    }

    pub fn record_latency(&mut self, latency: Duration) {
        let is_late = self.find_delay().is_some_and(|delay| latency > delay);
        let usual = self.usual_latency.get_or_insert(latency);
        *usual = if is_late { *usual * 5 / 4 } else { *usual - usual.saturating_sub(latency) / 8 };
    }

    pub fn record_send(&mut self, weight: usize, now: Instant) {
        let elapsed = now - self.last_send_time.replace(now).unwrap_or(now);
        self.budget /= 1.0 + elapsed.div_duration_f64(BUDGET_DECAY_TIME);
        self.budget += BUDGET_SHARE * weight as f64;
    }

    pub fn try_charge(&mut self, weight: usize) -> bool {
        (self.budget > 0.0).then(|| self.budget -= weight as f64).is_some()
    }
}
