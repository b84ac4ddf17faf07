//! Decides when new envelopes leave. See `journal/overload.md`.
//!
//! Every node verifies every envelope, and every packet costs a sequencer more than that. So a busy client sends less
//! often while its envelopes queue in the cluster, which makes them larger or lets them share a packet.

use std::time::Duration;

use attestlog_types::ENVELOPE_WEIGHT;
use tokio::time::Instant;

/// The interval is this fraction of the time for which the last envelope queued.
const QUEUEING_PER_INTERVAL: u32 = 4;
/// The interval is at least this fraction of the latency, because a client that starts in an overload sees no queueing.
const LATENCY_PER_INTERVAL: u32 = 16;
/// The limit on the interval, in multiples of `SubmitterConfig::linger`.
const MAX_INTERVAL_FACTOR: u32 = 16;
/// With fewer unresolved envelopes, the next operation is unlikely to arrive within the interval.
const MIN_BUSY_ENVELOPE_COUNT: usize = 4;

/// The interval grows by the time for which a quarter of the unresolved envelopes have waited beyond this, up to this. Liars can
/// grant any credit, and the honest sequencer must later carry every envelope that was signed meanwhile.
const STALL_TIME: Duration = Duration::from_millis(250);

pub(super) struct Linger {
    min_interval: Duration,
    block_interval: Duration,
    busy_interval: Duration,
    /// The lowest recent latency.
    base_latency: Option<Duration>,
    last_send_time: Option<Instant>,
}

impl Linger {
    pub fn new(min_interval: Duration, block_interval: Duration) -> Self {
        Self {
            min_interval,
            block_interval,
            busy_interval: min_interval,
            base_latency: None,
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

    pub fn record_receipt(&mut self, latency: Duration) {
        // It rises slowly, so that a longer path stops counting as a queue.
        let base_latency = self.base_latency.map_or(latency, |base| latency.min(base + base / 4096));
        self.base_latency = Some(base_latency);
        let queueing = (latency - base_latency).saturating_sub(self.block_interval);
        self.busy_interval = (queueing / QUEUEING_PER_INTERVAL)
            .max(latency / LATENCY_PER_INTERVAL)
            .clamp(self.min_interval, self.min_interval.saturating_mul(MAX_INTERVAL_FACTOR));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn only_a_busy_client_waits_longer_and_only_for_queueing() {
        let (now, mut linger) = (Instant::now(), Linger::new(MILLISECOND, Duration::ZERO));
        assert_eq!(linger.get_send_time(now, (100, Duration::ZERO), false), now);
        linger.record_send(now);
        for (latency_ms, expected_ms) in [(8, 1), (48, 10), (5_000, 16), (16, 2)] {
            linger.record_receipt(latency_ms * MILLISECOND);
            let get_wait_ms = |count, is_full| {
                ((linger.get_send_time(now, (count, Duration::ZERO), is_full) - now).as_secs_f64() * 1e3)
                    .round()
            };
            let waits_ms = [get_wait_ms(4, true), get_wait_ms(3, false), get_wait_ms(3, true)];
            assert_eq!(waits_ms, [expected_ms.into(), 1.0, 0.0], "latency {latency_ms} ms");
        }
        let mut distant = Linger::new(MILLISECOND, Duration::ZERO);
        distant.record_receipt(96 * MILLISECOND);
        assert_eq!(distant.busy_interval, 6 * MILLISECOND);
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
