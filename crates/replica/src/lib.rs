//! What every role does around the consensus core: execute, publish, answer reads, snapshot and recover.
//!
//! Everything here is synchronous and takes time as an argument, so the node and the simulator run the same
//! code. The node decides which thread runs each part.

mod admission;
mod builder;
mod chain;
mod duplicate_filter;
mod executor;
mod facts;
mod intake;
mod key_gate;
mod log_view;
mod lookup;
mod pipeline;
mod queries;
mod recovery;
mod renewal;
mod replica;
mod selection;
mod snapshots;
mod stored_runs;
mod trace;
mod verification;

pub use chain::FinalChain;
pub use executor::{Executor, FinalityObserver};
pub use intake::{
    ClientId, ClientSink, HashedEnvelope, Intake, IntakeLimits, IntakeStatistics, IntakeStep, StreamMessage,
    StreamPosition, TokenId,
};
pub use log_view::{ArchivedLog, LogView};
pub use pipeline::ExecutionPipeline;
pub use queries::Requester;
pub use recovery::{RecoveryError, recover_ledger, restore_id_window};
pub use replica::Replica;
pub use snapshots::{SnapshotStep, Snapshotter};
pub use stored_runs::{attach_snapshot_runs, convert_stored_run};
pub use trace::{EnvelopeObserver, TraceHook};
