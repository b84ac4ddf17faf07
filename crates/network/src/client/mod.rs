//! The client port: TLS with the node's pinned key and the token's key, then frames in both directions.

mod connection;
mod listener;
mod slots;
mod sources;

use std::io;

use attestlog_types::token::{derive_token_key, is_version_1_token};
use attestlog_types::wire::{MAX_REPLY_BYTES, MAX_REQUEST_BYTES, Scopes};
use attestlog_types::{Hash, IncarnationId, PublicKey};

pub use connection::{ClientConnection, FrameReader, FrameSender};
pub use listener::{Authorizer, ClientLimits, ClientListener};
pub use sources::{ClientAddresses, ClientFiles, EpochStore};

use crate::error::ConnectError;
use crate::handshake::Dialer;
use crate::socket::FailureDetection;
use crate::tls::create_connector;
use connection::{ConnectionLimits, open_connection};

const CLIENT_QUEUE_BYTES: usize = 16 << 20;

/// Connects to the client port at `address` (`host:port`). The node must prove that it holds `node_key`.
/// The connection's writing task runs on the current runtime.
pub async fn connect_client(
    address: &str,
    node_key: PublicKey,
    cluster_id: Hash,
    token: &str,
) -> Result<ClientConnection, ConnectError> {
    let connector = create_connector(&derive_token_key(token))
        .map_err(|error| ConnectError::Tls(io::Error::other(error)))?;
    let dialer = Dialer {
        connector: &connector,
        cluster_id,
        expected_keys: &[node_key],
        detection: FailureDetection::FAST,
    };
    let (stream, (scopes, incarnation)): (_, (Scopes, IncarnationId)) =
        dialer.dial(address, is_version_1_token(token).then_some(token)).await?;
    let remote_address = stream.get_ref().0.get_ref().peer_addr()?;
    let limits = ConnectionLimits {
        max_sent_frame_bytes: MAX_REQUEST_BYTES,
        max_received_frame_bytes: MAX_REPLY_BYTES,
        max_queued_bytes: CLIENT_QUEUE_BYTES,
        token: None,
    };
    Ok(ClientConnection {
        incarnation,
        ..open_connection(stream, remote_address, scopes, limits, std::future::pending())
    })
}
