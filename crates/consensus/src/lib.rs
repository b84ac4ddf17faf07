//! The consensus protocol of `docs/protocol.md`, as a state machine without I/O, clocks or ledger rules.
//!
//! A driver passes each [`Input`] to [`Core::handle_input`] and performs the returned [`Action`]s in order.
//! Verifiers, sequencers and observers all run the same [`Core`]. Whether a verifier may sign is decided
//! in [`rules`] alone.

mod block_tree;
mod clock;
mod complaint;
mod config;
mod core;
mod cutting;
mod evidence;
mod execution;
mod executor_queue;
mod failed_blocks;
#[cfg(feature = "fault-injection")]
pub mod faults;
mod handover;
mod interface;
mod message;
mod outbox;
mod peers;
mod proposal_store;
pub mod recovery;
mod report;
mod reputation;
mod rotation;
pub mod rules;
mod safety_store;
mod signed;
mod tally;

pub use self::core::Core;
pub use complaint::{Complaint, ComplaintReason, SkipCertificate};
pub use config::{CoreConfig, StateSyncThreshold};
pub use evidence::{Evidence, EvidenceError};
pub use execution::{
    BuildParent, EnvelopeState, ExecutionOutcome, ExecutionRequest, ExecutionResult, ExecutionRoots,
    ExecutionTrace, MAX_BLOCK_ENVELOPES, OverdueEnvelope, OverdueSearch,
};
pub use handover::{Certificates, HandoverCertificate, Timeout, TimeoutSet, TimeoutSignature, TipReport};
pub use interface::{Action, CoreStatus, Input, Recipients, StallReason, StateSyncReason, Time};
pub use message::{
    Announcement, MAX_EPOCH_PROOFS, MAX_FINAL_BLOCKS, MAX_FINAL_BLOCKS_BYTES, MAX_REPORTED_TIPS, Message,
    MessageKind, TrafficClass,
};
pub use report::{DifferingEntry, DivergenceCause, DivergenceReport, Report, ResultSupport};
pub use reputation::Score;
pub use rotation::{RotationCause, TermEnd};
pub use safety_store::{is_unsigned_amnesiac, read_stored_certificates};
pub use signed::{Dissent, HandshakeReply, Proposal};
