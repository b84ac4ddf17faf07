//! Errors of the peer and client ports.

use std::io;
use std::time::Duration;

use attestlog_types::{Hash, IncarnationId, PublicKey};
use borsh::{BorshDeserialize, BorshSerialize};

/// Why a listener could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {address}: {error}")]
    Bind { address: String, error: io::Error },
    #[error("invalid network configuration: {0}")]
    Config(String),
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
}

/// Why a connection was not established.
#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the {stage} did not complete within {timeout:?}")]
    Timeout { stage: &'static str, timeout: Duration },
    #[error("TLS handshake failed: {0}")]
    Tls(io::Error),
    #[error("wrong node key: expected {expected}, got {actual} (another node or cluster uses this address)")]
    WrongKey { expected: PublicKey, actual: PublicKey },
    #[error("connection refused: {0}")]
    Rejected(#[from] Rejection),
}

/// Why a listener refused a connection after the TLS handshake. It is sent to the dialer, so the
/// encoding of `UnsupportedVersion` must stay the same in every wire version.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Rejection {
    #[error(
        "the listener has wire version {expected}, the dialer {actual}, and the lower one is an earlier release; to \
         upgrade, stop the whole cluster once, replace the binary of every node, gateway and client, and start it again"
    )]
    UnsupportedVersion { expected: u16, actual: u16 },
    #[error("the listener belongs to cluster {expected}, the dialer to cluster {actual}")]
    OtherCluster { expected: Hash, actual: Hash },
    #[error("the handshake message is malformed")]
    MalformedHello,
    #[error("key {0} belongs to no other member of the current or the scheduled epoch")]
    UnknownNode(PublicKey),
    #[error("the token is unknown or revoked")]
    InvalidToken,
    #[error("the listener is at its limit of {limit} client connections")]
    TooManyConnections { limit: u64 },
    #[error(
        "the listener runs incarnation {expected}, the dialer {actual}, so one of them has missed a recovery"
    )]
    OtherIncarnation { expected: IncarnationId, actual: IncarnationId },
}

/// Why a frame was not queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    #[error("the send queue is at its limit of {limit} bytes")]
    QueueFull { limit: usize },
    #[error("a frame of {length} bytes exceeds the limit of {limit} bytes")]
    FrameTooLarge { length: usize, limit: usize },
    #[error("the connection is closed")]
    Closed,
}

/// Why no further frame can be read from a connection.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("the connection is closed")]
    Closed,
    #[error("a frame of {length} bytes exceeds the limit of {limit} bytes")]
    FrameTooLarge { length: usize, limit: usize },
    #[error("the peer's key is no longer admitted")]
    KeyRetired,
    #[error("frame kind {0} is not valid on this connection")]
    InvalidKind(u8),
    #[error("{0}")]
    Io(io::Error),
}

impl From<io::Error> for ReadError {
    fn from(error: io::Error) -> Self {
        // rustls reports a socket closed without `close_notify` as `UnexpectedEof`. Frames carry
        // their length, so a truncated frame is never delivered.
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::Closed,
            _ => Self::Io(error),
        }
    }
}

impl From<ReadError> for ConnectError {
    fn from(error: ReadError) -> Self {
        Self::Io(match error {
            ReadError::Io(error) => error,
            ReadError::Closed => io::Error::new(io::ErrorKind::UnexpectedEof, error),
            _ => io::Error::new(io::ErrorKind::InvalidData, error),
        })
    }
}
