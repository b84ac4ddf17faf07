//! The client's recent latencies, which decide when a receipt is late. See `journal/client-paths.md`.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

const MAX_SAMPLE_COUNT: usize = 64;
/// Makes the samples span a second. A busy client's last 64 receipts would all come from the end of one block.
const MIN_SAMPLE_SPACING: Duration = Duration::from_millis(16);
/// Applies until there are `MIN_SAMPLE_COUNT` samples, unless those are slower.
const INITIAL_HEDGE_DELAY: Duration = Duration::from_millis(250);
const MIN_SAMPLE_COUNT: usize = 4;
/// Beyond the block interval. A leader could otherwise be slow at first, and then censor for as long.
/// With the 700 ms for which a censor can lead, this stays below a second.
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(250);
/// Covers the scheduling noise that does not shrink with the latency.
const SLACK: Duration = Duration::from_millis(5);

/// Returns the latency above which a path counts as slower than one with `latency`.
pub(super) fn add_tolerance(latency: Duration) -> Duration {
    latency * 3 / 2 + SLACK
}

pub(super) struct LatencyEstimator {
    samples: VecDeque<Duration>,
    /// The earliest send time of the next sample.
    next_send_time: Option<Instant>,
    hedge_delay: Duration,
    max_hedge_delay: Duration,
}

impl LatencyEstimator {
    pub fn new(block_interval: Duration) -> Self {
        Self {
            samples: VecDeque::new(),
            next_send_time: None,
            hedge_delay: INITIAL_HEDGE_DELAY,
            max_hedge_delay: MAX_HEDGE_DELAY + block_interval,
        }
    }

    pub fn get_hedge_delay(&self) -> Duration {
        self.hedge_delay
    }

    pub fn get_max_hedge_delay(&self) -> Duration {
        self.max_hedge_delay
    }

    pub fn record_receipt(&mut self, send_time: Instant, now: Instant) {
        if self.next_send_time.is_some_and(|time| send_time < time) {
            return;
        }
        self.next_send_time = Some(send_time + MIN_SAMPLE_SPACING);
        self.samples.truncate(MAX_SAMPLE_COUNT - 1);
        self.samples.push_front(now - send_time);
        let mut sorted = Vec::from(self.samples.clone());
        sorted.sort_unstable();
        // A quantile, because the few receipts that a lossy link or a liar delays would raise a mean or a maximum.
        let delay = add_tolerance(sorted[sorted.len() * 9 / 10]).min(self.max_hedge_delay);
        self.hedge_delay =
            if sorted.len() < MIN_SAMPLE_COUNT { delay.max(INITIAL_HEDGE_DELAY) } else { delay };
    }
}
