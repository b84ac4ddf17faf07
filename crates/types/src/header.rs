//! Block headers and the hash chain.

use std::io::{Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{DecodeError, Domain, Hash, VerifyError};

/// The format of every genesis, and of the blocks of release 0.1.0.
pub const FORMAT_1: u16 = 1;
/// The format of new blocks. It accepts every envelope of format 1.
pub const FORMAT_2: u16 = 2;

// The second byte of a header says which optional fields end it.
const HAS_NEXT_EPOCH_HASH: u8 = 1;
const HAS_SKIP_HASH: u8 = 2;
const HAS_TABLES_HASH: u8 = 4;

/// Names no view and no sequencer, so that a block keeps its hash when it is proposed again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// At most 255.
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
    /// In the last block of an epoch, the hash of the next epoch's configuration.
    pub next_epoch_hash: Option<Hash>,
    /// The hash of a distant ancestor, which shortens the chain of headers between two blocks.
    pub skip_hash: Option<Hash>,
    /// The hash of the state apart from accounts and signers, unless it is empty. With it, a reader who has only
    /// those two can check `state_root`.
    pub tables_hash: Option<Hash>,
}

/// The optional fields of a [`Header`]. Format 1 has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeaderOptions {
    pub next_epoch_hash: Option<Hash>,
    pub skip_hash: Option<Hash>,
    pub tables_hash: Option<Hash>,
}

impl Header {
    pub const MIN_ENCODED_BYTES: usize = 230;
    pub const MAX_ENCODED_BYTES: usize = Self::MIN_ENCODED_BYTES + 3 * size_of::<Hash>();

    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("a vector accepts every write")
    }

    /// Removes one header from the front of `input`.
    pub fn decode(input: &mut &[u8]) -> Result<Self, DecodeError> {
        if input.len() < Self::MIN_ENCODED_BYTES {
            return Err(DecodeError::new("block header is truncated"));
        }
        Self::deserialize(input).map_err(|error| DecodeError::new(format!("invalid block header: {error}")))
    }

    pub fn get_encoded_length(&self) -> usize {
        Self::MIN_ENCODED_BYTES + self.iter_optional_hashes().count() * size_of::<Hash>()
    }

    /// Returns the block hash, which is the commitment-chain head at this height.
    pub fn compute_hash(&self) -> Hash {
        let mut bytes = [0; Self::MAX_ENCODED_BYTES];
        borsh::to_writer(&mut bytes[..], self).expect("the buffer holds the longest header");
        Domain::HEADER.hash_bytes(&bytes[..self.get_encoded_length()])
    }

    /// Returns the position after the block's last entry.
    pub fn get_end_position(&self) -> u64 {
        self.first_position.saturating_add(self.entry_count.into())
    }

    pub fn get_options(&self) -> HeaderOptions {
        HeaderOptions {
            next_epoch_hash: self.next_epoch_hash,
            skip_hash: self.skip_hash,
            tables_hash: self.tables_hash,
        }
    }

    pub fn with_options(
        self,
        HeaderOptions { next_epoch_hash, skip_hash, tables_hash }: HeaderOptions,
    ) -> Self {
        Self { next_epoch_hash, skip_hash, tables_hash, ..self }
    }

    /// Returns whether this is the last block of its epoch.
    pub fn is_boundary(&self) -> bool {
        self.next_epoch_hash.is_some()
    }

    pub fn get_child_epoch(&self) -> u64 {
        self.epoch.saturating_add(self.is_boundary().into())
    }

    /// Checks every field that follows from `parent`, whose hash is `parent_hash`.
    pub fn check_parent(&self, parent: &Header, parent_hash: &Hash) -> Result<(), VerifyError> {
        let checks = [
            ("version", self.has_known_format() && self.version >= parent.version),
            ("cluster_id", self.cluster_id == parent.cluster_id),
            ("epoch", self.epoch == parent.get_child_epoch()),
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

    pub(crate) fn has_known_format(&self) -> bool {
        self.version == FORMAT_2
            || (self.version == FORMAT_1 && self.get_options() == HeaderOptions::default())
    }

    fn iter_optional_hashes(&self) -> impl Iterator<Item = &Hash> {
        self.next_epoch_hash.iter().chain(&self.skip_hash).chain(&self.tables_hash)
    }
}

impl BorshSerialize for Header {
    fn serialize<W: Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let flags = self.next_epoch_hash.map_or(0, |_| HAS_NEXT_EPOCH_HASH)
            | self.skip_hash.map_or(0, |_| HAS_SKIP_HASH)
            | self.tables_hash.map_or(0, |_| HAS_TABLES_HASH);
        (self.version as u8, flags, self.cluster_id, self.epoch, self.height, self.parent_hash)
            .serialize(writer)?;
        (self.timestamp_us, self.first_position, self.entry_count).serialize(writer)?;
        (self.body_hash, self.entries_root, self.delta_hash, self.state_root).serialize(writer)?;
        self.iter_optional_hashes().try_for_each(|hash| hash.serialize(writer))
    }
}

impl BorshDeserialize for Header {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        let (version, flags) = <(u8, u8)>::deserialize_reader(reader)?;
        if flags & !(HAS_NEXT_EPOCH_HASH | HAS_SKIP_HASH | HAS_TABLES_HASH) != 0 {
            return Err(DecodeError::new(format!("the header's flags {flags:#04x} are unknown")).into());
        }
        let (cluster_id, epoch, height, parent_hash) = BorshDeserialize::deserialize_reader(reader)?;
        let (timestamp_us, first_position, entry_count) = BorshDeserialize::deserialize_reader(reader)?;
        let (body_hash, entries_root, delta_hash, state_root) = BorshDeserialize::deserialize_reader(reader)?;
        let mut read_hash = |flag| (flags & flag != 0).then(|| Hash::deserialize_reader(reader)).transpose();
        Ok(Self {
            version: version.into(),
            cluster_id,
            epoch,
            height,
            parent_hash,
            timestamp_us,
            first_position,
            entry_count,
            body_hash,
            entries_root,
            delta_hash,
            state_root,
            next_epoch_hash: read_hash(HAS_NEXT_EPOCH_HASH)?,
            skip_hash: read_hash(HAS_SKIP_HASH)?,
            tables_hash: read_hash(HAS_TABLES_HASH)?,
        })
    }
}
