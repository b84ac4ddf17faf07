//! Level-triggered timers.

use crate::Time;

/// The core stores no timer queue. After every input it re-evaluates each condition, and the earliest
/// deadline that was tested and had not passed becomes the time of the next tick.
#[derive(Debug)]
pub(crate) struct Clock {
    pub now: Time,
    next_deadline_us: u64,
}

impl Clock {
    /// The first deadline is `now`.
    pub fn new(now: Time) -> Self {
        Self { now, next_deadline_us: now.monotonic_us }
    }

    pub fn set_time(&mut self, now: Time) {
        self.now = now;
        self.next_deadline_us = u64::MAX;
    }

    pub fn get_now_us(&self) -> u64 {
        self.now.monotonic_us
    }

    pub fn get_next_deadline_us(&self) -> u64 {
        self.next_deadline_us
    }

    /// Returns whether `deadline_us` has passed, and otherwise requests a tick for it.
    pub fn poll_deadline(&mut self, deadline_us: u64) -> bool {
        let has_passed = deadline_us <= self.now.monotonic_us;
        if !has_passed {
            self.next_deadline_us = self.next_deadline_us.min(deadline_us);
        }
        has_passed
    }

    /// Like `poll_deadline`, and moves a passed `deadline_us` to `interval_us` from now.
    pub fn poll_periodic(&mut self, deadline_us: &mut u64, interval_us: u64) -> bool {
        let has_passed = self.poll_deadline(*deadline_us);
        if has_passed {
            *deadline_us = self.now.monotonic_us + interval_us.max(1);
            self.poll_deadline(*deadline_us);
        }
        has_passed
    }
}
