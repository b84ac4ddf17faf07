//! Decides when new envelopes leave. See `journal/overload.md` and `journal/processor-time-of-a-block.md`.
//!
//! Every node verifies every envelope, and every packet costs a sequencer more than that. So a busy client sends less
//! often while its envelopes queue in the cluster, which makes them larger or lets them share a packet.

use std::time::Duration;

use attestlog_types::ENVELOPE_WEIGHT;
use tokio::time::Instant;

/// Without a queue, the interval is this fraction of the latency.
const LATENCY_PER_INTERVAL: u32 = 16;
/// The limits on the interval without and with a queue, in multiples of `SubmitterConfig::linger`.
const MAX_CALM_FACTOR: u32 = 16;
const MAX_QUEUEING_FACTOR: u32 = 48;
/// The standing latency rises by at most this fraction of the elapsed time, so one stall hardly moves it.
const ELAPSED_PER_RISE: u32 = 4;
/// A cluster without a queue needs at most this many round trips and this much time for a receipt.
const CALM_ROUND_TRIP_COUNT: u32 = 3;
const CALM_WORK_TIME: Duration = Duration::from_millis(30);
/// One with slow disks or distant verifiers needs at most this much more than its lowest latency.
const CALM_VARIATION: Duration = Duration::from_millis(15);
/// With fewer unresolved envelopes, the next operation is unlikely to arrive within the interval.
const MIN_BUSY_ENVELOPE_COUNT: usize = 4;

/// The interval grows by the time for which a quarter of the unresolved envelopes have waited beyond this, up to this. Liars can
/// grant any credit, and the honest sequencer must later carry every envelope that was signed meanwhile.
const STALL_TIME: Duration = Duration::from_millis(250);

pub(super) struct Linger {
    min_interval: Duration,
    block_interval: Duration,
    busy_interval: Duration,
    /// The lowest recent latency, and the time of the last receipt.
    standing_latency: Option<(Duration, Instant)>,
    lowest_latency: Duration,
    /// To any sequencer.
    longest_round_trip: Duration,
    last_send_time: Option<Instant>,
}

impl Linger {
    pub fn new(min_interval: Duration, block_interval: Duration) -> Self {
        Self {
            min_interval,
            block_interval,
            busy_interval: min_interval,
            standing_latency: None,
            lowest_latency: Duration::MAX,
            longest_round_trip: Duration::ZERO,
            last_send_time: None,
        }
    }

    /// Returns when an operation that arrives `now` must leave. `is_full` says that its envelope can take no other.
    pub fn get_send_time(
        &self,
        now: Instant,
        (unresolved_envelope_count, quartile_age): (usize, Duration),
        is_full: bool,
    ) -> Instant {
        let stall_interval = quartile_age.saturating_sub(STALL_TIME + self.block_interval).min(STALL_TIME);
        let interval = match (unresolved_envelope_count >= MIN_BUSY_ENVELOPE_COUNT, is_full) {
            (true, _) => self.busy_interval.max(stall_interval),
            (false, false) => self.min_interval,
            (false, true) => Duration::ZERO,
        };
        self.last_send_time.map_or(now, |time| now.max(time + interval))
    }

    /// Returns the smallest envelopes into which credit may split a backlog. A liar could otherwise have each operation
    /// signed alone, and the copies would outweigh what the honest sequencer can take.
    pub fn get_min_split_weight(&self, quartile_age: Duration) -> usize {
        ENVELOPE_WEIGHT * if quartile_age >= 2 * STALL_TIME + self.block_interval { 5 } else { 2 }
    }

    pub fn record_send(&mut self, now: Instant) {
        self.last_send_time = Some(now);
    }

    pub fn set_longest_round_trip(&mut self, round_trip: Duration) {
        self.longest_round_trip = round_trip;
    }

    pub fn record_receipt(&mut self, latency: Duration, now: Instant) {
        let standing_latency = self.standing_latency.map_or(latency, |(standing_latency, time)| {
            latency.min(standing_latency + (now - time) / ELAPSED_PER_RISE)
        });
        self.standing_latency = Some((standing_latency, now));
        self.lowest_latency = self.lowest_latency.min(latency);
        // A baseline that followed the latency would hide a lasting queue.
        let calm_latency = (self.longest_round_trip * CALM_ROUND_TRIP_COUNT + CALM_WORK_TIME)
            .max(self.lowest_latency + CALM_VARIATION);
        let queueing = standing_latency.saturating_sub(calm_latency + self.block_interval);
        let get_limit = |factor| self.min_interval.saturating_mul(factor);
        self.busy_interval = (latency / LATENCY_PER_INTERVAL)
            .clamp(self.min_interval, get_limit(MAX_CALM_FACTOR))
            .max((queueing * 3 / 2).min(get_limit(MAX_QUEUEING_FACTOR)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Records a receipt each millisecond, and returns the interval of a busy client in milliseconds.
    fn record_receipts(linger: &mut Linger, now: &mut Instant, latency_ms: u32, count: u32) -> u128 {
        for _ in 0..count {
            *now += MILLISECOND;
            linger.record_receipt(latency_ms * MILLISECOND, *now);
        }
        linger.record_send(*now);
        let get_wait_ms = |count, is_full| {
            (linger.get_send_time(*now, (count, Duration::ZERO), is_full) - *now).as_millis()
        };
        assert_eq!([get_wait_ms(3, false), get_wait_ms(3, true)], [1, 0]);
        get_wait_ms(4, true)
    }

    #[test]
    fn only_a_busy_client_waits_longer_and_only_for_a_lasting_queue() {
        let (mut now, mut linger) = (Instant::now(), Linger::new(MILLISECOND, Duration::ZERO));
        assert_eq!(linger.get_send_time(now, (100, Duration::ZERO), false), now);
        for (latency_ms, count, expected_ms) in
            [(8, 1, 1), (96, 10, 6), (50, 1_000, 30), (50, 600_000, 30), (5_000, 1_000, 48), (16, 1, 1)]
        {
            let interval_ms = record_receipts(&mut linger, &mut now, latency_ms, count);
            assert_eq!(interval_ms, expected_ms, "{count} receipts of {latency_ms} ms");
        }
    }

    #[test]
    fn distance_and_slow_disks_are_no_queue() {
        for (round_trip_ms, first_latency_ms) in [(30, 64), (1, 100)] {
            let (mut now, mut linger) = (Instant::now(), Linger::new(MILLISECOND, Duration::ZERO));
            linger.set_longest_round_trip(round_trip_ms * MILLISECOND);
            record_receipts(&mut linger, &mut now, first_latency_ms, 1);
            assert_eq!(record_receipts(&mut linger, &mut now, 112, 1_000), 7);
        }
    }

    #[test]
    fn interval_grows_in_a_stall() {
        let (now, mut linger) = (Instant::now(), Linger::new(MILLISECOND, Duration::ZERO));
        linger.record_send(now);
        for (age_ms, expected_ms) in [(0, 1), (250, 1), (350, 100), (9_000, 250)] {
            assert_eq!(
                linger.get_send_time(now, (4, age_ms * MILLISECOND), false) - now,
                expected_ms * MILLISECOND
            );
        }
    }
}
