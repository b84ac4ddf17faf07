//! How far the own stream is behind the rate for which the 5 s bound holds. See `journal/faults-at-the-rate.md`.
//!
//! A lag is reported, which shortens the term. In a slow cluster that only lowers the rate further.

use super::limits::MAX_LAG_US;

#[derive(Default)]
pub(super) struct StreamLag {
    /// The oldest batch's wait, less what the stream has gained on the promised rate. Below that rate it gains nothing.
    wait_us: u64,
    /// How far it has fallen behind that rate while its window held envelopes back.
    deficit_us: u64,
}

impl StreamLag {
    /// `is_held_back` says whether envelopes waited for a full window during `elapsed_us`.
    pub fn advance_time(&mut self, elapsed_us: u64, is_held_back: bool) {
        self.wait_us += elapsed_us;
        self.deficit_us = match is_held_back {
            true => (self.deficit_us + elapsed_us).min(2 * MAX_LAG_US),
            false => self.deficit_us.saturating_sub(elapsed_us),
        };
    }

    /// The closed batches would have taken `repaid_us` at the promised rate, and the oldest open one has waited `wait_us`.
    pub fn record_service(&mut self, repaid_us: u64, wait_us: u64) {
        self.deficit_us = self.deficit_us.saturating_sub(repaid_us);
        self.wait_us = self.wait_us.saturating_sub(repaid_us).min(wait_us);
    }

    /// `elapsed_us` have passed since `advance_time`. A short wait proves little while a small window holds the rest back.
    pub fn get_lag_us(&self, elapsed_us: u64) -> u64 {
        (self.wait_us + elapsed_us).max(self.deficit_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Serves the stream for `duration_ms` at `rate_percent` of the promised rate. Its oldest batch always waits `wait_ms`.
    fn serve_stream(lag: &mut StreamLag, duration_ms: u64, rate_percent: u64, wait_ms: u64) -> u64 {
        for _ in 0..duration_ms {
            lag.advance_time(1_000, true);
            lag.record_service(10 * rate_percent, 1_000 * wait_ms);
        }
        lag.get_lag_us(0) / 1_000
    }

    #[test]
    fn wait_counts_only_below_the_promised_rate() {
        let lags_ms = [0, 150].map(|percent| serve_stream(&mut StreamLag::default(), 600, percent, 600));
        assert_eq!(lags_ms, [600, 0]);
    }

    #[test]
    fn deficit_counts_although_the_wait_is_short() {
        assert_eq!(serve_stream(&mut StreamLag::default(), 1_000, 50, 200), 500);
    }
}
