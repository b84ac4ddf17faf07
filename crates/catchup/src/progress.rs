//! Estimates the remaining time of a phase from its mean rate.

use attestlog_types::wire::CatchUpProgress;

#[derive(Clone, Copy, Debug)]
pub(crate) struct ProgressMeter {
    phase: &'static str,
    start_us: u64,
    total: u64,
}

impl ProgressMeter {
    pub fn new(phase: &'static str, total: u64, now_us: u64) -> Self {
        Self { phase, start_us: now_us, total }
    }

    pub fn compute_progress(&self, remaining: u64, now_us: u64) -> CatchUpProgress {
        let completed = self.total.saturating_sub(remaining);
        let scaled_us = u128::from(now_us.saturating_sub(self.start_us)) * u128::from(remaining);
        let remaining_us = scaled_us.checked_div(completed.into());
        CatchUpProgress {
            phase: self.phase.into(),
            completed,
            total: self.total,
            remaining_seconds: remaining_us.and_then(|time_us| time_us.div_ceil(1_000_000).try_into().ok()),
        }
    }
}
