//! This machine's two clocks.

use std::time::UNIX_EPOCH;

use rustix::time::{ClockId, clock_gettime};

/// About 73,000 years. A peer's reading is cut to this, so that sums of offsets cannot overflow.
const MAX_TIME_US: u64 = 1 << 61;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MachineTime {
    /// Since the machine booted, with suspends. It never steps, and all processes share it.
    pub boot_us: u64,
    /// Since the Unix epoch.
    pub wall_us: u64,
}

impl MachineTime {
    pub fn read() -> Self {
        let wall_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Self { boot_us: Self::read_boot_us(), wall_us }
    }

    pub fn read_boot_us() -> u64 {
        let time = clock_gettime(ClockId::Boottime);
        time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
    }

    pub fn get_wall_offset_us(self) -> i64 {
        compute_offset_us(self.wall_us, self.boot_us)
    }
}

pub(crate) fn compute_offset_us(time_us: u64, boot_us: u64) -> i64 {
    time_us.min(MAX_TIME_US) as i64 - boot_us as i64
}

/// Returns an identifier that changes whenever the boot clock restarts.
pub fn read_boot_id() -> Option<String> {
    Some(std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().into())
}
