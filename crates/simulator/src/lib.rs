//! A seeded, deterministic simulator of a whole cluster. `docs/simulator.md` describes it.
//!
//! It runs the production driver, consensus core, replica, ledger and storage on one thread in virtual time. Only
//! the node's threads, its sockets and its disk are replaced.

#![cfg(feature = "fault-injection")]

mod adversaries;
mod attack;
mod checks;
mod client;
mod clock_faults;
mod costs;
mod faults;
mod history;
mod network;
mod operators;
mod overload;
mod process;
mod random_run;
mod readers;
mod recovery;
mod sequencer_faults;
mod setup;
mod simulation;
mod submitters;
mod usage;
mod workload;
mod world;

pub use adversaries::{Behavior, DataReply, DelayCatchUp, Parameter, ScoreLie, Strategy};
pub use attack::{Attack, AttackOutcome, Goal, search_attacks};
pub use checks::{Violation, ViolationKind};
pub use costs::{CostModel, UnitCosts};
pub use faults::{DiskLoss, Nondeterminism};
pub use network::{LinkFaults, Uplink};
pub use overload::{MAX_NORMAL_P99_US, OverloadOutcome, create_overload_setup, run_overload};
pub use random_run::{RunOptions, RunSummary, run_seed, times_liars};
pub use recovery::RecoveryPlan;
pub use sequencer_faults::{FaultOutcome, SequencerFault, run_sequencer_fault, stall_nodes};
pub use setup::Setup;
pub use simulation::Simulation;
pub use submitters::{Payment, Traffic};
pub use usage::Usage;

/// Virtual time counts microseconds.
pub const MILLISECOND: u64 = 1_000;
pub const SECOND: u64 = 1_000_000;
