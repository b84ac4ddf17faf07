//! A token bucket for any resource: bytes, processor time or log lines. The caller supplies the time.

/// Allows `amount_per_second` on average. Unused allowance accumulates for `burst_us`, and a new budget has all
/// of it. A charge may exceed the allowance, because the cost of work is often known only afterwards.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    amount_per_second: u64,
    burst_us: u64,
    /// The time at which every charge is repaid, in nanoseconds, so that small charges are not rounded away.
    repaid_ns: u64,
}

impl Budget {
    pub const fn new(amount_per_second: u64, burst_us: u64) -> Self {
        Self { amount_per_second, burst_us, repaid_ns: 0 }
    }

    /// Returns the monotonic time from which the charges are within the allowance.
    pub fn get_ready_us(&self) -> u64 {
        (self.repaid_ns / 1000).saturating_sub(self.burst_us)
    }

    pub fn charge(&mut self, amount: u64, now_us: u64) {
        self.repaid_ns = self.repaid_ns.max(now_us * 1000).saturating_add(self.convert_to_ns(amount));
    }

    /// Charges `amount` only if it is within the allowance, and returns whether it was.
    pub fn try_charge(&mut self, amount: u64, now_us: u64) -> bool {
        let mut charged = *self;
        charged.charge(amount, now_us);
        let is_allowed = charged.get_ready_us() <= now_us;
        if is_allowed {
            *self = charged;
        }
        is_allowed
    }

    /// Reverses an earlier charge. The allowance never grows beyond `burst_us`.
    pub fn refund(&mut self, amount: u64) {
        self.repaid_ns = self.repaid_ns.saturating_sub(self.convert_to_ns(amount));
    }

    fn convert_to_ns(&self, amount: u64) -> u64 {
        let duration_ns = u128::from(amount) * 1_000_000_000 / u128::from(self.amount_per_second.max(1));
        duration_ns.try_into().unwrap_or(u64::MAX)
    }
}

/// A peer's link is assumed to carry at least this.
const MIN_LINK_BYTES_PER_SECOND: u64 = 500_000;
const MAX_DOUBLING_COUNT: u32 = 3;

/// Returns how long `byte_count` bytes may be in transit on the slowest supported link.
pub fn get_max_transit_us(byte_count: usize) -> u64 {
    byte_count as u64 * 1_000_000 / MIN_LINK_BYTES_PER_SECOND
}

/// Spaces the copies of the same data for one peer, which repeats its request until the data arrives. On a slow link,
/// an answer to each request would delay the first one further.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResendBackoff {
    end_us: u64,
    copy_count: u32,
}

impl ResendBackoff {
    pub fn is_due(&self, now_us: u64) -> bool {
        now_us >= self.end_us
    }

    /// `byte_count` includes whatever is queued with the copy.
    pub fn record_copy(&mut self, byte_count: usize, now_us: u64) {
        self.end_us = now_us + (get_max_transit_us(byte_count) << self.copy_count);
        self.copy_count = MAX_DOUBLING_COUNT.min(self.copy_count + 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allowance_is_the_burst_plus_the_rate_and_idle_time_or_refunds_add_nothing() {
        let mut budget = Budget::new(10, 2_000_000);
        let count_allowed = |now_us| (0..1000).filter(|_| budget.try_charge(1, now_us)).count();
        assert_eq!([0, 500_000, 60_000_000].map(count_allowed), [20, 5, 20]);
        budget.charge(30, 60_000_000);
        assert_eq!(budget.get_ready_us(), 63_000_000);
        budget.refund(1_000);
        assert!(!budget.try_charge(21, 60_000_000) && budget.try_charge(20, 60_000_000));
    }
}
