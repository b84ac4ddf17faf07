//! How much of its own stream a sequencer may have in flight. See `journal/intake-credits.md`.
//!
//! The window holds what the cluster finalizes of the stream in the target latency, or an equal share of all streams if
//! that is more. Light traffic says nothing about that, and leaves it unchanged. A liar can delay anything in its terms, so
//! only this sequencer's own terms shrink it below the initial size.

use super::limits::{
    BACKLOG_EXECUTION_US, IntakeLimits, MAX_LAG_US, MAX_TARGET_LATENCY_US, PRIORITY_DELAY_US,
    TARGET_LATENCY_US,
};

/// For each small block under light traffic. A mean would follow the load, and a higher target would then add to it.
const BLOCK_LATENCY_RISE_US: u64 = 100;
/// The smallest window causes almost no queue, so a latency that it measures means slow disks or a longer route. Up to
/// this it is adopted at once. More would take the target beyond `MAX_LAG_US`.
const MAX_ADOPTED_LATENCY_US: u64 = MAX_LAG_US / 2;

/// One batch that has become final.
pub(super) struct Sample {
    pub weight: usize,
    /// What the stream held once the batch was appended.
    pub stream_weight: usize,
    /// What all streams had finalized during `latency_us`.
    pub final_weight: usize,
    pub latency_us: u64,
    /// The part of `latency_us` in which this sequencer led.
    pub own_term_us: u64,
}

pub(super) struct Window {
    limits: IntakeLimits,
    pub sequencer_count: usize,
    pub block_interval_us: u64,
    pub size: usize,
    /// Decaying sums over the last blocks that this sequencer built or executed.
    executed_weight: f64,
    execution_time_us: f64,
    /// The lowest recent time from building a block to its finality. It shows the distance between the sites.
    block_latency_us: u64,
    /// The last sample exceeded the target although the size was near its minimum.
    is_at_minimum: bool,
    /// The last sample filled half of the window, so even a small block may have waited behind others.
    is_loaded: bool,
}

impl Window {
    pub fn new(limits: IntakeLimits) -> Self {
        Self {
            limits,
            sequencer_count: 1,
            block_interval_us: 0,
            size: limits.get_initial_window(),
            executed_weight: 0.0,
            execution_time_us: 0.0,
            block_latency_us: MAX_TARGET_LATENCY_US / 5,
            is_at_minimum: false,
            is_loaded: false,
        }
    }

    /// Returns the weight that this sequencer executes in `duration_us`.
    fn get_capacity(&self, duration_us: u64) -> usize {
        (self.executed_weight * duration_us as f64 / self.execution_time_us.max(1.0)) as usize
    }

    /// Returns the size for the next own term, if other leaders have held the stream for `wait_us`. Liars can leave that
    /// term time for only one round, so the clients' backlog must be here when it starts.
    pub fn get_term_size(&self, wait_us: u64) -> usize {
        let delay_us = wait_us.saturating_sub(PRIORITY_DELAY_US + self.block_interval_us);
        // A window that has shrunk shows that the cluster cannot carry the promised rate.
        let rate = self.limits.get_promised_weight_per_second().min(5 * self.size as u64);
        let backlog_weight = (delay_us * rate / 1_000_000) as usize;
        let max_size = self.get_capacity(BACKLOG_EXECUTION_US).min(self.limits.get_max_stream_weight());
        (self.size + backlog_weight).min(max_size).max(self.size)
    }

    fn get_target_us(&self) -> u64 {
        // Across sites, an envelope's hops, the wait for a block and jitter take that long without any queue.
        let target_us = (5 * self.block_latency_us).clamp(TARGET_LATENCY_US, MAX_TARGET_LATENCY_US);
        target_us.max(2 * self.block_latency_us) + self.block_interval_us
    }

    /// A block counts by its weight, because the time of a small one is mostly a fixed cost.
    pub fn record_execution_time(&mut self, block_weight: usize, duration_us: u64) {
        let (weight, history_weight) = (block_weight as f64, self.limits.get_history_weight() as f64);
        let add_block =
            |sum: f64, value: f64| sum * history_weight / (history_weight + weight) + weight * value;
        self.executed_weight = add_block(self.executed_weight, weight);
        self.execution_time_us = add_block(self.execution_time_us, duration_us as f64);
    }

    pub fn record_block_latency(&mut self, block_weight: usize, latency_us: u64) {
        let rise_us = u64::from(block_weight <= self.limits.get_min_window() && !self.is_loaded)
            * BLOCK_LATENCY_RISE_US;
        let adopted_us = u64::from(self.is_at_minimum) * MAX_ADOPTED_LATENCY_US;
        self.block_latency_us = latency_us.min(adopted_us.max(self.block_latency_us + rise_us));
    }

    pub fn record_sample(&mut self, sample: Sample) {
        let (size, target_us) = (self.size, self.get_target_us());
        (self.is_at_minimum, self.is_loaded) = (false, sample.stream_weight >= size / 2);
        if !self.is_loaded {
            return;
        }
        // The latency can exceed the target without any queue. So the window keeps what the other streams leave unused
        // of the four smallest windows that even two cores carry.
        let min_window = self.limits.get_min_window();
        let other_weight = sample.final_weight.saturating_sub(sample.stream_weight);
        let min_size = min_window + (3 * min_window).saturating_sub(other_weight);
        let max_size = self.limits.get_max_window(other_weight);
        self.is_at_minimum = size <= 2 * min_size && sample.latency_us > target_us;
        // By Little's law, this much would have taken the target. Streams share the blocks in flight, so without the
        // equal share a small window would keep shrinking beside a large one.
        let served_weight = sample.stream_weight.max(sample.final_weight / self.sequencer_count) as u64;
        let estimate_size = |target_us: u64, latency_us: u64| {
            ((served_weight * target_us / latency_us.max(1)) as usize).clamp(min_size, max_size)
        };
        // Under a slow leader the latency would otherwise pass the clients' retry timeout, and they would copy everything.
        let max_latency_us = target_us.max(MAX_TARGET_LATENCY_US + self.block_interval_us);
        let mut limit = max_size;
        if sample.latency_us > max_latency_us {
            limit = estimate_size(max_latency_us, sample.latency_us).max(self.limits.get_initial_window());
        }
        if sample.own_term_us > target_us {
            limit = limit.min(estimate_size(target_us, sample.own_term_us));
        }
        // A whole window of samples moves the size most of the way up, but half as far down, so that a pause costs little.
        let scale_step = |distance: usize| (distance * sample.weight).div_ceil(size).min(distance);
        if limit < size {
            self.size = size - scale_step((size - limit) / 2);
        } else {
            self.size += scale_step(estimate_size(target_us, sample.latency_us).saturating_sub(size));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: IntakeLimits = IntakeLimits { block_operations: 32_768 };

    fn create_window() -> Window {
        Window { sequencer_count: 4, ..Window::new(LIMITS) }
    }

    fn record_own_sample(window: &mut Window, weight: usize, stream_weight: usize, latency_us: u64) {
        window.record_sample(Sample {
            weight,
            stream_weight,
            final_weight: 4 * stream_weight,
            latency_us,
            own_term_us: latency_us,
        });
    }

    /// Returns the size after a long overload of a cluster that finalizes `weight_per_second` of this stream.
    fn run_overload(window: &mut Window, idle_latency_us: u64, weight_per_second: u64) -> usize {
        record_own_sample(window, 16, 16, idle_latency_us);
        (0..20_000).for_each(|_| window.record_block_latency(8, idle_latency_us));
        for _ in 0..2_000 {
            let latency_us = idle_latency_us.max(window.size as u64 * 1_000_000 / weight_per_second);
            record_own_sample(window, 1_000, window.size, latency_us);
        }
        window.size
    }

    #[test]
    fn other_leaders_cannot_shrink_it() {
        let mut window = create_window();
        let size = window.size;
        for own_term_us in [0, 30_000].repeat(1000) {
            window.record_sample(Sample {
                weight: 1_000,
                stream_weight: size,
                final_weight: size,
                latency_us: 3_000_000,
                own_term_us,
            });
        }
        assert_eq!(window.size, size);
    }

    #[test]
    fn slow_leader_shrinks_a_large_window_until_the_latency_is_below_the_retry_timeout() {
        for (weight_per_second, expected) in [(200_000, 44_000), (1_000, LIMITS.get_initial_window())] {
            let mut window = Window { size: LIMITS.get_max_window(0), ..create_window() };
            for _ in 0..5_000 {
                let stream_weight = window.size;
                let (final_weight, latency_us) =
                    (4 * stream_weight, stream_weight as u64 * 1_000_000 / weight_per_second);
                window.record_sample(Sample {
                    weight: 1_000,
                    stream_weight,
                    final_weight,
                    latency_us,
                    own_term_us: 0,
                });
            }
            assert!(
                window.size.abs_diff(expected) <= expected / 50,
                "{} at {weight_per_second}/s",
                window.size
            );
        }
    }

    #[test]
    fn stream_grows_beyond_its_share_only_while_the_others_leave_theirs_unused() {
        let mut window = create_window();
        for (other_weight, expected) in [(0, 294_912), (200_000, 193_216), (300_000, 98_304)] {
            for _ in 0..10_000 {
                let (stream_weight, latency_us) = (window.size, 100_000);
                let final_weight = stream_weight + other_weight;
                window.record_sample(Sample {
                    weight: 1_000,
                    stream_weight,
                    final_weight,
                    latency_us,
                    own_term_us: 0,
                });
            }
            assert!(window.size.abs_diff(expected) <= 1, "{} beside {other_weight}", window.size);
        }
    }

    #[test]
    fn latency_of_distant_sites_does_not_shrink_it() {
        let mut window = create_window();
        for latency_us in [100_000, 180_000, 200_000, 220_000].repeat(500) {
            let stream_weight = window.size;
            record_own_sample(&mut window, 1_000, stream_weight, latency_us);
        }
        assert_eq!(window.size, LIMITS.get_max_window(usize::MAX));
    }

    #[test]
    fn size_follows_the_capacity_and_the_distance_within_its_limits() {
        let mut window = create_window();
        for (idle_ms, rate, expected) in
            [(20, 250_000, 30_000), (20, 80_000, 9_600), (120, 250_000, 60_000), (20, 5_000_000, 98_304)]
        {
            let size = run_overload(&mut window, idle_ms * 1000, rate);
            assert!(size.abs_diff(expected) <= expected / 50, "{size} at {rate}/s and {idle_ms} ms");
        }
    }

    #[test]
    fn small_window_keeps_an_equal_share_while_other_streams_raise_the_latency() {
        let mut window = create_window();
        window.record_block_latency(8, 20_000);
        for _ in 0..2_000 {
            let (stream_weight, latency_us) = (window.size, 240_000);
            let sample = Sample {
                weight: 1_000,
                stream_weight,
                final_weight: 200_000,
                latency_us,
                own_term_us: latency_us,
            };
            window.record_sample(sample);
        }
        assert!(window.size.abs_diff(25_000) <= 500, "{}", window.size);
    }

    #[test]
    fn streams_share_four_smallest_windows_if_the_latency_always_exceeds_the_target() {
        for (stream_count, expected) in [(1, 24_576), (2, 12_288), (4, 6_144)] {
            let mut window = create_window();
            for _ in 0..2_000 {
                let (stream_weight, latency_us) = (window.size, 400_000);
                let final_weight = stream_count * stream_weight;
                let sample = Sample {
                    weight: 1_000,
                    stream_weight,
                    final_weight,
                    latency_us,
                    own_term_us: latency_us,
                };
                window.record_sample(sample);
            }
            assert!(window.size.abs_diff(expected) <= expected / 50, "{} of {stream_count}", window.size);
        }
    }

    #[test]
    fn slow_blocks_of_an_overload_do_not_raise_the_target() {
        let mut window = create_window();
        window.record_block_latency(0, 12_000);
        for _ in 0..2_000 {
            window.record_block_latency(LIMITS.block_operations, 100_000);
            window.record_block_latency(16, 100_000);
            let stream_weight = window.size;
            record_own_sample(&mut window, 1_000, stream_weight, 4 * stream_weight as u64);
        }
        assert!(window.size.abs_diff(30_000) <= 600, "{}", window.size);
    }

    #[test]
    fn light_traffic_changes_nothing_however_slowly_it_is_served() {
        let mut window = create_window();
        for latency_us in [20_000, 3_000_000].repeat(1000) {
            record_own_sample(&mut window, 100, 3_000, latency_us);
        }
        assert_eq!(window.size, 32_768);
    }
}
