//! Deterministic execution of blocks, speculative state, the state commitment and the duplicate window.
//!
//! `docs/ledger.md` specifies the rules. The crate reads no clock and uses no I/O, randomness, floating point or
//! unordered iteration; `clippy.toml` and the lints below enforce that.

#![deny(clippy::disallowed_types, clippy::disallowed_methods, clippy::float_arithmetic)]

mod account_index;
mod builder;
mod capacity;
mod concurrency;
mod config;
mod delta;
mod error;
#[cfg(feature = "fault-injection")]
mod fault;
mod history;
mod id_bucket;
mod id_window;
mod index_table;
mod keyed_hash;
mod keys;
mod ledger;
mod memory;
mod overlay;
mod prefetch;
mod reads;
mod registry;
mod restored_ids;
mod rules;
mod side_index;
mod signatures;
mod signer_table;
mod sort;
mod stages;
mod state;
mod store;
mod table;
mod trace;
mod tree;
mod tree_update;
mod undo;
mod view;

pub use builder::{PreparedChunk, StateBuilder, check_address_space, compute_manifest};
pub use capacity::{Capacity, CapacityUsage};
pub use concurrency::{map_in_pool, run_concurrently};
pub use config::{ExecutionPath, LedgerConfig, Stage, StageObserver};
pub use error::{ExecutionError, ReadError, StateError};
#[cfg(feature = "fault-injection")]
pub use fault::ExecutionFault;
pub use history::{HeightPin, PROVABLE_FINAL_HEIGHTS};
pub use id_window::AdmittedTimes;
pub use keys::{KeyCapacityView, RunBytes};
pub use ledger::Ledger;
pub use restored_ids::{LoggedOutcome, RestoredIds, iter_outcomes};
pub use rules::{preview_opening, preview_transfer};
pub use signatures::{find_invalid_signatures, verify_block_signatures};
pub use signer_table::{SignerTable, get_effective_permissions};
pub use stages::{AppliedBlock, BlockTicket, PreparedBlock};
pub use trace::ExecutionTrace;

/// The number of account slots. Opening another account is rejected with `capacity_exceeded`.
pub const MAX_ACCOUNTS: usize = 1 << 30;
