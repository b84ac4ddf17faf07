//! Measures work in processor time, which, unlike elapsed time, does not grow on an overloaded machine.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Returns the result of `work` and the processor time that it took on this thread.
pub fn measure_processor_time<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let start = read_clock();
    let result = work();
    (result, read_clock().saturating_sub(start))
}
