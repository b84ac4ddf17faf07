//! How much of the time this verifier's executor works. Unlike the size or the latency of blocks, a leader cannot
//! raise that without real load.

const TIME_CONSTANT_US: u64 = 1_000_000;

#[derive(Debug, Default)]
pub(crate) struct Utilization {
    /// An exponential moving average, as the busy part of `TIME_CONSTANT_US`.
    busy_us: u64,
    is_working: bool,
    updated_us: u64,
}

impl Utilization {
    /// `is_working` holds from `now_us` until the next call.
    pub fn update(&mut self, is_working: bool, now_us: u64) {
        let elapsed_us = (now_us - std::mem::replace(&mut self.updated_us, now_us)).min(TIME_CONSTANT_US);
        let worked_us = if std::mem::replace(&mut self.is_working, is_working) { elapsed_us } else { 0 };
        self.busy_us = self.busy_us - self.busy_us * elapsed_us / TIME_CONSTANT_US + worked_us;
    }

    pub fn is_high(&self) -> bool {
        5 * self.busy_us > 2 * TIME_CONSTANT_US
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bursts_count_by_their_share_of_the_time() {
        for (work_us, is_high) in [(25_000, false), (60_000, true)] {
            let mut utilization = Utilization::default();
            for start_us in (0..5_000_000).step_by(100_000) {
                utilization.update(true, start_us);
                utilization.update(false, start_us + work_us);
            }
            assert_eq!(utilization.is_high(), is_high);
        }
    }
}
