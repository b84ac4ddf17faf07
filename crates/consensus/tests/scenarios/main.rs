//! Scenarios on a cluster of real cores with virtual time, a fake executor and an in-memory disk.
//!
//! Durations in assertions are virtual, so they do not depend on the machine.

mod block_time;
mod byzantine;
mod carry_over;
mod catch_up;
mod cluster;
mod collectors;
mod commit_heights;
mod divergence;
mod executor;
mod failover;
mod good_path;
mod lying_sequencers;
mod node;
mod random_faults;
mod recovery;
mod reputation;
mod restart;
mod view_changes;
mod yielding;
