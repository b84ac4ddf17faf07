//! State sync, backfill of the log, the check that enough nodes hold it, and the serving side of each.
//! `docs/catch-up.md` describes them.
//!
//! The crate opens no socket, starts no thread and reads no clock: requests come out, replies and time go
//! in, and disk access is synchronous. So the node and the simulator run the same code.

mod anchor_search;
mod assembly;
mod backfill;
mod catch_up;
mod coverage;
mod history;
mod history_guard;
mod message;
mod progress;
mod readiness;
mod requests;
mod server;
mod serving_queue;
mod state_sync;
mod statements;
mod target;
mod window;

pub use catch_up::{CatchUp, CatchUpConfig, Output, Resources, StateLoader};
pub use coverage::{Assessor, RangeAtRisk, Shortage, describe_ranges_at_risk, list_ranges_at_risk};
pub use message::{SyncMessage, SyncReply, SyncRequest};
pub use readiness::{MemberHealth, state_readiness};
pub use server::answer_request;
pub use serving_queue::{Priority, ServingQueue};
pub use statements::HoldingStatement;

/// How long unused allowance of a byte rate accumulates, which absorbs the inaccuracy of timers.
const RATE_BURST_US: u64 = 20_000;
