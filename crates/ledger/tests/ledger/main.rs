//! Tests of the ledger through its public interface.

mod capacity;
mod determinism;
mod epochs;
#[cfg(feature = "fault-injection")]
mod faults;
mod fixture;
mod history;
mod holds;
mod id_window;
mod key_renewal;
mod keys;
mod model;
mod model_comparison;
mod multiproofs;
mod rules;
mod skip_links;
mod stages;
mod state_transfer;
mod validation;
mod workload;
