//! Paces work whose size is known only once it is done.

/// Unused allowance accumulates for this long, which absorbs the inaccuracy of timers.
const MAX_BURST_US: u64 = 20_000;

#[derive(Debug)]
pub(crate) struct RateLimit {
    bytes_per_second: u64,
    ready_us: u64,
}

impl RateLimit {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second: bytes_per_second.max(1), ready_us: 0 }
    }

    /// Returns the time at which the recorded bytes are within the rate.
    pub fn get_ready_us(&self) -> u64 {
        self.ready_us
    }

    pub fn record_bytes(&mut self, byte_count: usize, now_us: u64) {
        let duration_us = byte_count as u64 * 1_000_000 / self.bytes_per_second;
        self.ready_us = self.ready_us.max(now_us.saturating_sub(MAX_BURST_US)) + duration_us;
    }
}
