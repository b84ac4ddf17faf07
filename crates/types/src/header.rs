//! Block headers and the hash chain.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Domain, Hash, VerifyError};

/// The version of every hashed and signed format.
pub const FORMAT_VERSION: u16 = 1;

/// Names no view and no sequencer, so that a block keeps its hash when it is proposed again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub version: u16,
    pub cluster_id: Hash,
    pub epoch: u64,
    pub height: u64,
    pub parent_hash: Hash,
    /// Microseconds since the Unix epoch.
    pub timestamp_us: u64,
    pub first_position: u64,
    pub entry_count: u32,
    /// The hash of the envelopes, signatures included.
    pub body_hash: Hash,
    /// The Merkle root of the operations with their signers and results.
    pub entries_root: Hash,
    /// The hash of the sorted write set.
    pub delta_hash: Hash,
    pub state_root: Hash,
}

impl Header {
    pub const ENCODED_BYTES: usize = 230;

    pub fn encode(&self) -> [u8; Self::ENCODED_BYTES] {
        let mut bytes = [0; Self::ENCODED_BYTES];
        borsh::to_writer(&mut bytes[..], self).expect("a header has a fixed size");
        bytes
    }

    pub fn decode(bytes: &[u8; Self::ENCODED_BYTES]) -> Self {
        borsh::from_slice(bytes).expect("every bit pattern is a header")
    }

    /// Returns the block hash, which is the commitment-chain head at this height.
    pub fn compute_hash(&self) -> Hash {
        Domain::HEADER.hash_bytes(&self.encode())
    }

    /// Returns the position after the block's last entry.
    pub fn get_end_position(&self) -> u64 {
        self.first_position.saturating_add(self.entry_count.into())
    }

    /// Checks every field that follows from `parent`, whose hash is `parent_hash`.
    pub fn check_parent(&self, parent: &Header, parent_hash: &Hash) -> Result<(), VerifyError> {
        let checks = [
            ("version", self.version == FORMAT_VERSION),
            ("cluster_id", self.cluster_id == parent.cluster_id),
            ("epoch", self.epoch == parent.epoch),
            ("height", Some(self.height) == parent.height.checked_add(1)),
            ("parent_hash", self.parent_hash == *parent_hash),
            ("timestamp", self.timestamp_us > parent.timestamp_us),
            ("first_position", self.first_position == parent.get_end_position()),
        ];
        match checks.into_iter().find(|(_, holds)| !holds) {
            Some((field, _)) => Err(VerifyError::BrokenChain { height: self.height, field }),
            None => Ok(()),
        }
    }
}
