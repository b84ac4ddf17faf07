//! The cluster's time, which decides the time of new ids and when an id is worth sending.

use std::sync::atomic::{AtomicI64, Ordering};

use attestlog_clock::MachineTime;
use attestlog_types::TransferId;
use rand::TryRngCore;
use rand::rngs::OsRng;

/// The latest estimate of any reader in this process.
static PROCESS_CLOCK: ClusterClock = ClusterClock::new();

/// A cluster's time as an offset from the boot clock, so that a step of the wall clock does not move it.
pub(crate) struct ClusterClock(AtomicI64);

impl ClusterClock {
    const UNKNOWN: i64 = i64::MIN;

    pub const fn new() -> Self {
        Self(AtomicI64::new(Self::UNKNOWN))
    }

    /// Returns the wall clock until the offset is known.
    pub fn get_time_us(&self) -> u64 {
        match self.0.load(Ordering::Relaxed) {
            Self::UNKNOWN => get_unix_time_us(),
            offset_us => MachineTime::read_boot_us().saturating_add_signed(offset_us),
        }
    }

    pub fn is_known(&self) -> bool {
        self.0.load(Ordering::Relaxed) != Self::UNKNOWN
    }

    pub fn set_offset(&self, offset_us: i64) {
        for clock in [self, &PROCESS_CLOCK] {
            clock.0.store(offset_us, Ordering::Relaxed);
        }
    }
}

/// Returns this machine's wall clock.
pub fn get_unix_time_us() -> u64 {
    MachineTime::read().wall_us
}

/// Returns the time of the cluster that last told this process its time, and before that the wall clock.
/// [`Submitter::start`](crate::Submitter::start) and [`Client::synchronize_clock`](crate::http::Client::synchronize_clock)
/// ask for it.
pub fn get_cluster_time_us() -> u64 {
    PROCESS_CLOCK.get_time_us()
}

/// Sets [`get_cluster_time_us`] in a process without a submitter, for example from a gateway's status.
pub fn set_cluster_time(time_us: u64) {
    PROCESS_CLOCK.set_offset(MachineTime { wall_us: time_us, ..MachineTime::read() }.get_wall_offset_us());
}

/// Returns a random UUIDv7 at [`get_cluster_time_us`]. Store it before sending, so that a retry reuses it.
pub fn generate_id() -> TransferId {
    TransferId::new(get_cluster_time_us() / 1000, rand::random())
}

/// The thread's generator would repeat its output in the children of a `fork`.
pub(crate) fn read_random_bytes() -> [u8; 16] {
    let mut bytes = [0; 16];
    OsRng.try_fill_bytes(&mut bytes).expect("the system has a source of random bytes");
    bytes
}
