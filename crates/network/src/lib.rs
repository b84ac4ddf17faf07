//! Authenticated transport for opaque frames.
//!
//! - [`PeerNetwork`] connects the nodes of a cluster with mutual TLS and disseminates blocks.
//! - [`ClientListener`] and [`connect_client`] are the two ends of a node's client port.

// The client port uses only a part of the modules that it shares with the peers.
#![cfg_attr(not(feature = "peers"), allow(dead_code))]

mod client;
mod descriptors;
mod dial;
#[cfg(feature = "peers")]
pub mod dissemination;
mod error;
mod frame;
mod handshake;
mod https;
mod listener;
#[cfg(feature = "peers")]
mod peer;
#[cfg(feature = "peers")]
mod processor_time;
mod queue;
mod socket;
mod tls;

pub use client::{
    Authorizer, ClientAddresses, ClientConnection, ClientFiles, ClientLimits, ClientListener, EpochStore,
    FrameReader, FrameSender, connect_client,
};
pub use descriptors::DescriptorBudget;
pub use dial::connect_socket;
#[cfg(feature = "fuzzing")]
pub use dissemination::fuzzing;
#[cfg(feature = "peers")]
pub use dissemination::{DisseminationConfig, DisseminationMethod};
pub use error::{ConnectError, ReadError, Rejection, SendError, StartError};
pub use https::{create_https_config, describe_pem_error, read_certificates};
#[cfg(feature = "peers")]
pub use peer::{
    BudgetStatistics, FrameClass, Lane, LaneStatistics, PeerConfig, PeerHandler, PeerNetwork, PeerQuery,
    Route, RoutePolicy, Runtimes, Usage, compute_max_message_bytes, fetch_recovery_report, query_peer,
};
#[cfg(feature = "peers")]
pub use processor_time::measure_processor_time;
pub use socket::open_listener;
pub use tls::create_tls_provider;
