//! What a node does around its consensus core, without sockets, threads or clocks.
//!
//! `attestlog-node` and `attestlog-simulator` both run this code. Each supplies a [`Host`], and decides when
//! the jobs for the executor, the journal and catch-up run.

mod driver;
mod epoch_exchange;
mod execution_timer;
mod frame;
mod frame_policy;
mod host;
mod incarnation_follower;
mod jobs;
mod peer_sender;
mod routing;
mod settings;
mod state_probe;

pub use driver::{Driver, DriverEvent, MembershipError, check_protocol_version};
pub use epoch_exchange::{is_independent_of_sender, select_epoch_proofs};
pub use frame::{CommitHeightMessage, FrameKind, PeerFrame};
pub use frame_policy::FrameSummary;
pub use host::Host;
pub use incarnation_follower::{IncarnationFollower, IncarnationReply, IncarnationRound, IncarnationVerdict};
pub use jobs::{CatchUpEvent, ExecutionBatch, ExecutionJob, ServerJob};
pub use routing::{Delivery, route_disconnection, route_frame};
pub use settings::NodeSettings;
pub use state_probe::{ProbeSettings, StateProbe};
