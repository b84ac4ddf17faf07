//! Dissemination messages: a borsh-encoded `Message`, followed by raw shard or payload bytes.

use attestlog_types::{Committee, Domain, Hash, MAX_BLOCK_BYTES, NodeIndex, Signature, SigningKey};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::erasure::get_shard_bytes;

const MANIFEST_DOMAIN: Domain = Domain::new("attestlog/1/shard-manifest");
const SHARD_DOMAIN: Domain = Domain::new("attestlog/1/shard");

/// Every shard reaches every node, so this bounds the messages for one payload at 32 for each node.
pub(super) const MAX_RELAY_COUNT: usize = 32;
/// An encoded `Message` with `MAX_RELAY_COUNT` hashes takes about 1.2 KB, and its members at most 0.5 KB.
const MAX_MESSAGE_BYTES: usize = 2048;
/// A larger payload is sent directly.
pub(crate) const MAX_PAYLOAD_BYTES: usize = 2 * MAX_BLOCK_BYTES;

/// Random for each start of a node, and stated in its handshakes. Manifests of any other session are
/// refused, so a relay cannot replay them and an origin need not store its sequence number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SessionId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct PayloadId {
    pub session: SessionId,
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Manifest {
    pub origin: NodeIndex,
    pub id: PayloadId,
    pub payload_bytes: usize,
    /// Any `data_shard_count` shards give the payload.
    pub data_shard_count: u8,
    /// A hash's position binds its shard to that index.
    pub shard_hashes: Vec<Hash>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct SignedManifest {
    pub manifest: Manifest,
    pub signature: Signature,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Message {
    /// Followed by the shard.
    Shard {
        signed: SignedManifest,
        index: u8,
        /// The part of its group that the relay serves, or `None` for all. It counts only from the origin.
        members: Option<Vec<NodeIndex>>,
    },
    RepairRequest(PayloadId),
    /// From the origin, followed by the payload.
    Repair(PayloadId),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MessageError {
    #[error("the message is malformed")]
    Malformed,
    #[error("the manifest is not from the current session of node {origin}")]
    UnknownSession { origin: NodeIndex },
    #[error("the manifest is not signed by node {origin}")]
    InvalidSignature { origin: NodeIndex },
    #[error("the manifest differs from the one already accepted for sequence {sequence}")]
    ConflictingManifest { sequence: u64 },
    #[error("shard {index} does not match the manifest")]
    InvalidShard { index: u8 },
}

impl Message {
    pub fn encode(&self, data: &[u8]) -> Bytes {
        let mut encoded = Vec::with_capacity(MAX_MESSAGE_BYTES + data.len());
        self.serialize(&mut encoded).expect("writing to a Vec cannot fail");
        encoded.extend_from_slice(data);
        encoded.into()
    }

    /// Returns the message and, without copying them, the bytes after it.
    pub fn decode(encoded: &Bytes) -> Result<(Self, Bytes), MessageError> {
        let prefix_bytes = encoded.len().min(MAX_MESSAGE_BYTES);
        let mut remaining = &encoded[..prefix_bytes];
        let message = Self::deserialize(&mut remaining).map_err(|_| MessageError::Malformed)?;
        Ok((message, encoded.slice(prefix_bytes - remaining.len()..)))
    }
}

pub(super) fn hash_shard(shard: &[u8]) -> Hash {
    SHARD_DOMAIN.hash_bytes(shard)
}

impl Manifest {
    pub fn sign(self, committee: &Committee, key: &SigningKey) -> SignedManifest {
        SignedManifest { signature: committee.sign_value(key, &MANIFEST_DOMAIN, &self), manifest: self }
    }

    /// The manifest must have passed `SignedManifest::verify`.
    pub fn verify_shard(&self, index: u8, shard: &[u8]) -> Result<(), MessageError> {
        let expected_bytes = get_shard_bytes(self.payload_bytes, self.data_shard_count.into());
        let expected_hash = self.shard_hashes.get(usize::from(index));
        if shard.len() != expected_bytes || expected_hash != Some(&hash_shard(shard)) {
            return Err(MessageError::InvalidShard { index });
        }
        Ok(())
    }

    /// The decoder's memory is a multiple of all shards' size, so at most half may be recovery shards.
    fn is_well_formed(&self) -> bool {
        let shard_count = self.shard_hashes.len();
        self.payload_bytes <= MAX_PAYLOAD_BYTES
            && (1..=MAX_RELAY_COUNT).contains(&shard_count)
            && (shard_count.div_ceil(2)..=shard_count).contains(&usize::from(self.data_shard_count))
    }
}

impl SignedManifest {
    pub fn verify(&self, committee: &Committee) -> Result<(), MessageError> {
        let origin = self.manifest.origin;
        if !self.manifest.is_well_formed() {
            return Err(MessageError::Malformed);
        }
        committee
            .verify_value(origin, &MANIFEST_DOMAIN, &self.manifest, &self.signature)
            .map_err(|_| MessageError::InvalidSignature { origin })
    }
}
