//! Scenarios on a cluster of real cores with virtual time, a fake executor and an in-memory disk.
//!
//! Durations in assertions are virtual, so they do not depend on the machine.

mod cluster;
mod executor;
mod failover;
mod good_path;
mod node;
