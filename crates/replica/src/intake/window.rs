//! How much of its own stream a sequencer may have in flight. See `journal/intake-credits.md`.
//!
//! The window holds what the cluster finalizes in its idle latency and `TARGET_QUEUEING_US`. Light traffic says nothing
//! about that, and leaves it unchanged.

use super::limits::{IntakeLimits, TARGET_QUEUEING_US};

/// One batch that has become final.
pub(super) struct Sample {
    pub weight: usize,
    /// What the stream held once the batch was appended.
    pub stream_weight: usize,
    pub latency_us: u64,
}

pub(super) struct Window {
    limits: IntakeLimits,
    pub size: usize,
    idle_latency_us: Option<u64>,
}

impl Window {
    pub fn new(limits: IntakeLimits) -> Self {
        Self { limits, size: limits.get_max_window() / 3, idle_latency_us: None }
    }

    pub fn record_sample(&mut self, sample: Sample, block_interval_us: u64) {
        let (min_size, max_size) = (self.limits.get_min_window(), self.limits.get_max_window());
        let idle_latency_us = self.idle_latency_us.get_or_insert(sample.latency_us.min(TARGET_QUEUEING_US));
        if sample.stream_weight <= min_size / 2 || self.size == min_size {
            *idle_latency_us = (15 * *idle_latency_us + sample.latency_us) / 16;
        }
        let target_us = *idle_latency_us + TARGET_QUEUEING_US + block_interval_us;
        // By Little's law, this much would have taken the target.
        let estimate = (sample.stream_weight as u64 * target_us / sample.latency_us.max(1)) as usize;
        let estimate = estimate.clamp(min_size, max_size);
        // A whole window of samples moves the size most of the way up, but a quarter of the way down, so that a pause
        // costs little.
        let scale_step = |distance: usize| (distance * sample.weight).div_ceil(self.size).min(distance);
        if sample.stream_weight < self.size / 4 {
            return;
        }
        if sample.latency_us <= target_us {
            self.size += scale_step(estimate.saturating_sub(self.size));
        } else if sample.stream_weight >= self.size / 2 {
            self.size -= scale_step(self.size.saturating_sub(estimate) / 4);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: IntakeLimits = IntakeLimits { block_operations: 32_768 };

    /// Returns the size after a long overload of a cluster that finalizes `weight_per_second` of this stream.
    fn run_overload(window: &mut Window, idle_latency_us: u64, weight_per_second: u64) -> usize {
        (0..100).for_each(|_| {
            window.record_sample(Sample { weight: 8, stream_weight: 8, latency_us: idle_latency_us }, 0)
        });
        for _ in 0..2_000 {
            let latency_us = idle_latency_us.max(window.size as u64 * 1_000_000 / weight_per_second);
            window.record_sample(Sample { weight: 1_000, stream_weight: window.size, latency_us }, 0);
        }
        window.size
    }

    #[test]
    fn size_follows_the_capacity_and_the_distance_within_its_limits() {
        let mut window = Window::new(LIMITS);
        for (idle_ms, rate, expected) in
            [(20, 250_000, 25_000), (20, 80_000, 8_000), (120, 250_000, 50_000), (20, 5_000_000, 98_304)]
        {
            let size = run_overload(&mut window, idle_ms * 1000, rate);
            assert!(size.abs_diff(expected) <= expected / 50, "{size} at {rate}/s and {idle_ms} ms");
        }
    }

    #[test]
    fn light_traffic_changes_nothing_however_slowly_it_is_served() {
        let mut window = Window::new(LIMITS);
        for latency_us in [20_000, 3_000_000].repeat(1000) {
            window.record_sample(Sample { weight: 100, stream_weight: 3_000, latency_us }, 0);
        }
        assert_eq!(window.size, 32_768);
    }
}
