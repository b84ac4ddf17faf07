//! The processor time that one kind of client read may use at normal priority. See `journal/read-floods.md`.

use attestlog_types::Budget;
use parking_lot::Mutex;

use crate::shared::Shared;

const MICROSECONDS_PER_CORE_SECOND: u64 = 125_000;
const BURST_US: u64 = 1_000_000;

pub struct ReadBudget(Mutex<Budget>);

impl ReadBudget {
    pub fn new(core_count: usize) -> Self {
        Self(Mutex::new(Budget::new(MICROSECONDS_PER_CORE_SECOND * core_count as u64, BURST_US)))
    }

    pub fn is_exhausted(&self, shared: &Shared) -> bool {
        self.0.lock().get_ready_us() > shared.get_monotonic_us()
    }

    /// Charges the time that `read` takes, which gets the monotonic time. That includes waits for a core, so reads yield
    /// sooner on a busy node.
    pub fn run_read<T>(&self, shared: &Shared, read: impl FnOnce(u64) -> T) -> T {
        let start_us = shared.get_monotonic_us();
        let reply = read(start_us);
        self.0.lock().charge(shared.get_monotonic_us() - start_us, start_us);
        reply
    }
}
