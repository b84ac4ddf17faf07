//! The cluster's time, which no step of a wall clock moves. See `docs/time.md`.
//!
//! Every clock is held as an *offset*: its reading minus this machine's boot clock, in microseconds. An offset
//! is constant unless its clock steps or drifts. Only [`MachineTime::read`] and [`read_boot_id`] do I/O.

mod anchoring;
mod machine;
mod median;
mod node_clock;

pub use machine::{MachineTime, read_boot_id};
pub use median::{OffsetRange, Samples, Tie, get_tolerance_us};
pub use node_clock::{
    ClockMessage, DurableClockState, NodeClock, STEP_INTERVAL_US, find_wall_clock_problem, get_max_step_us,
};
