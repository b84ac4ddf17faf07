//! The messages of state sync and backfill. No data in a reply is used without a certificate, a hash or a blocking set.

use attestlog_types::state::StateManifest;
use attestlog_types::{Certificate, DecodeError, Header};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{HoldingStatement, Priority};

/// The most blocks in one reply.
pub(crate) const MAX_REPLY_BLOCKS: u64 = 512;
/// A reply takes no further block once it holds this many block bytes.
pub(crate) const MAX_REPLY_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum SyncRequest {
    /// The peer's final header.
    Head,
    /// Also makes the peer retain the state at `height` while its chunks are being requested.
    Manifest {
        height: u64,
    },
    Chunk {
        height: u64,
        index: u32,
    },
    /// The highest blocks of `first_height..=last_height` that fit in one reply.
    Blocks {
        first_height: u64,
        last_height: u64,
        is_backfill: bool,
    },
    /// The highest block up to `max_height` that the peer holds with its own certificate. The reply is a `Head`.
    Anchor {
        max_height: u64,
    },
    /// Which blocks the peer holds, signed together with `nonce`.
    Holdings {
        nonce: [u8; 32],
    },
}

impl SyncRequest {
    pub fn get_priority(&self) -> Priority {
        match self {
            // A state can be pinned for only about a second after it is final.
            Self::Head | Self::Manifest { .. } | Self::Holdings { .. } => Priority::Urgent,
            Self::Blocks { is_backfill: true, .. } => Priority::Background,
            Self::Chunk { .. } | Self::Blocks { .. } | Self::Anchor { .. } => Priority::Normal,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SyncReply {
    Head {
        header: Box<Header>,
        certificate: Certificate,
    },
    Manifest(StateManifest),
    /// Input for `StateChunk::decode`.
    Chunk(Bytes),
    /// Ascending input for `Block::decode`, ending at `last_height`, and certificates of some of the blocks.
    Blocks {
        blocks: Vec<Bytes>,
        certificates: Vec<Certificate>,
    },
    /// The peer does not hold the data: not yet, or no longer.
    Unavailable,
    Holdings(Box<HoldingStatement>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SyncMessage {
    Request(SyncRequest),
    /// It repeats the request instead of an id, so a reply to an earlier process cannot look like a lie.
    Reply(SyncRequest, SyncReply),
    /// A reply of that many bytes follows.
    Announcement(SyncRequest, u32),
}

impl SyncMessage {
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        borsh::from_slice(bytes).map_err(|error| DecodeError::new(format!("catch-up message: {error}")))
    }
}
