//! Authenticated transport for opaque frames.
//!
//! - [`PeerNetwork`] connects the nodes of a cluster with mutual TLS and disseminates blocks.
//! - [`ClientListener`] and [`connect_client`] are the two ends of a node's client port.

mod client;
mod descriptors;
pub mod dissemination;
mod error;
mod frame;
mod handshake;
mod listener;
mod peer;
mod processor_time;
mod queue;
mod socket;
mod tls;

pub use client::{
    Authorizer, ClientConnection, ClientLimits, ClientListener, FrameReader, FrameSender, connect_client,
};
pub use descriptors::DescriptorBudget;
#[cfg(feature = "fuzzing")]
pub use dissemination::fuzzing;
pub use dissemination::{DisseminationConfig, DisseminationMethod};
pub use error::{ConnectError, ReadError, Rejection, SendError, StartError};
pub use peer::{
    BudgetStatistics, FrameClass, Lane, LaneStatistics, PeerConfig, PeerHandler, PeerNetwork, Route,
    RoutePolicy, Runtimes, Usage, compute_max_message_bytes,
};
pub use processor_time::measure_processor_time;
pub use socket::open_listener;
pub use tls::create_tls_provider;
