//! The Rust client. It trusts only the genesis, and no single node.
//!
//! - [`Reader`] makes verified, fresh reads, with failover and a height that never decreases.
//! - [`Submitter`] batches, signs and sends operations, and verifies their receipts.
//! - [`http::Client`] does both through gateways, for a process that cannot reach the nodes' client ports.
//!
//! ```no_run
//! # async fn pay() -> anyhow::Result<()> {
//! use attestlog_client::{Outcome, Reader, Submitter, SubmitterConfig, generate_id};
//! use attestlog_config::ClusterDirectory;
//! use attestlog_types::Operation;
//!
//! let directory = ClusterDirectory::open("cluster")?;
//! let reader = Reader::from_directory(&directory)?;
//! let key = directory.load_operator_key()?;
//! let submitter = Submitter::start(&reader, key, SubmitterConfig::default()).await?;
//!
//! let transfer = Operation::new_transfer(generate_id(), 1, 2, 250);
//! if let [Outcome::Committed(receipt)] = &submitter.submit(vec![transfer]).await?[..] {
//!     println!("final at position {}", receipt.get_position());
//! }
//! # Ok(())
//! # }
//! ```

// `Transport` is private, so that no caller depends on it.
#![allow(private_bounds)]

mod clock;
mod cluster;
mod epoch_change;
mod error;
mod freshness;
pub mod http;
mod outcome;
mod peer;
mod reader;
mod renewal;
mod reply_delays;
mod stored_operations;
mod submitter;
mod verifier;

pub use attestlog_types::receipt::UnknownReason;
pub use clock::{generate_id, get_cluster_time_us, get_unix_time_us, set_cluster_time};
pub use epoch_change::{EpochSubmitter, ReadinessSurvey};
pub use error::{FreshnessError, LogChange, NodeError, ReadError, SubmitError};
pub use freshness::{
    FreshnessProver, FreshnessRounds, RoundTransport, StatementTransport, find_quorum_bound,
};
pub use outcome::{LookupResult, Outcome, PendingCause, Receipt};
pub use reader::{
    AccountRead, AccountsProof, BlockBatch, BlockCursor, BlockStream, HistoryOrder, HistoryPage,
    HistoryQuery, HoldRead, KeyRead, NodeTransport, PastBalance, Reader, VerifiedManifest,
};
pub use renewal::{RenewalError, check_receipt_in_log, renew_receipt};
pub use stored_operations::{deserialize_operations, serialize_operations};
pub use submitter::keyed::request::find_first_position;
pub use submitter::trace::{ClientTrace, ReplyTrace, SendTrace};
pub use submitter::{Submitter, SubmitterConfig, SubmitterStatistics};

/// The submitter without I/O or clocks, for a program that supplies its own, such as the simulator.
pub mod engine {
    pub use crate::submitter::{
        Engine, Event, EventDecoder, LookupReport, LookupRequest, Now, REMOVAL_GRACE,
    };
    pub use crate::verifier::iter_outcomes;
}
