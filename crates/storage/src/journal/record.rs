//! The journal's logical format: a batch's payload is a sequence of `tag, length, content`.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use attestlog_types::{Certificate, Hash, Header};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::container::encode_value;
use crate::manifest::{CertifiedHeader, Condition};

const FILE_START_TAG: u8 = 0;
const BLOCK_TAG: u8 = 1;
const SAFETY_TAG: u8 = 2;
const FINALITY_TAG: u8 = 3;
const CHECKPOINT_TAG: u8 = 4;

/// What each journal file takes over from the previous one, so that older files can be recycled.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CarriedState {
    pub condition: Condition,
    pub safety: BTreeMap<u8, Bytes>,
    /// Damage that a start has reported already: the intact batch count of each damaged file, by sequence.
    pub known_damage: BTreeMap<u32, u32>,
}

impl CarriedState {
    /// A safety record shows that the consensus core has taken note of the disk's condition.
    pub fn set_safety(&mut self, key: u8, value: Bytes) {
        self.safety.insert(key, value);
        self.condition = Condition::Intact;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct FileEnd {
    pub sequence: u32,
    pub batch_count: u32,
}

/// The first record of each file. `version` and `cluster_id` come first in every version.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct FileStart {
    pub version: u32,
    pub cluster_id: Hash,
    /// Exposes a lost file, and lost batches at the end of one.
    pub previous: Option<FileEnd>,
    /// The durable length before the first write. It exposes truncation.
    pub file_length: u64,
    pub carried: CarriedState,
}

pub(super) enum StoredRecord {
    FileStart(FileStart),
    /// `content` is the range of the block in the payload.
    Block {
        header: Header,
        content: Range<usize>,
    },
    Safety {
        key: u8,
        value: Bytes,
    },
    Finality(Certificate),
    Checkpoint(CertifiedHeader),
}

impl StoredRecord {
    pub fn get_height(&self) -> Option<u64> {
        match self {
            Self::Block { header, .. } => Some(header.height),
            Self::Finality(certificate) => Some(certificate.vote.height),
            Self::Checkpoint(checkpoint) => Some(checkpoint.header.height),
            Self::FileStart(_) | Self::Safety { .. } => None,
        }
    }
}

/// A payload under construction. It refers to the blocks' bytes instead of copying them.
#[derive(Default)]
pub(super) struct Payload {
    parts: Vec<Bytes>,
    pub length: usize,
}

impl Payload {
    /// Returns the offset of `content` in the payload.
    fn push_record(&mut self, tag: u8, content: Bytes) -> usize {
        let prefix = encode_value(&(tag, content.len() as u32));
        let offset = self.length + prefix.len();
        self.length = offset + content.len();
        self.parts.extend([prefix.into(), content]);
        offset
    }

    pub fn push_file_start(&mut self, start: &FileStart) {
        self.push_record(FILE_START_TAG, encode_value(start).into());
    }

    /// Returns the offset of `block_bytes` in the payload.
    pub fn push_block(&mut self, block_bytes: Bytes) -> usize {
        self.push_record(BLOCK_TAG, block_bytes)
    }

    pub fn push_safety(&mut self, key: u8, value: &Bytes) {
        self.push_record(SAFETY_TAG, encode_value(&(key, value)).into());
    }

    pub fn push_finality(&mut self, certificate: &Certificate) {
        self.push_record(FINALITY_TAG, encode_value(certificate).into());
    }

    pub fn push_checkpoint(&mut self, header: &Header, certificate: &Certificate) {
        self.push_record(CHECKPOINT_TAG, encode_value(&(header, certificate)).into());
    }

    pub fn iter_parts(&self) -> impl Iterator<Item = &[u8]> {
        self.parts.iter().map(|part| &part[..])
    }
}

/// Returns the version and the cluster id, if `payload` begins a file.
pub(super) fn peek_origin(mut payload: &[u8]) -> Option<(u32, Hash)> {
    let (tag, _, version, cluster_id) = <(u8, u32, u32, Hash)>::deserialize(&mut payload).ok()?;
    (tag == FILE_START_TAG).then_some((version, cluster_id))
}

pub(super) fn decode_payload(payload: &[u8]) -> io::Result<Vec<StoredRecord>> {
    let mut records = Vec::new();
    let mut input = payload;
    while !input.is_empty() {
        records.push(decode_record(payload, &mut input)?);
    }
    Ok(records)
}

/// Takes one record from `input`, which is a suffix of `payload`.
pub(super) fn decode_record(payload: &[u8], input: &mut &[u8]) -> io::Result<StoredRecord> {
    let (tag, length) = <(u8, u32)>::deserialize(input)?;
    let offset = payload.len() - input.len();
    let mut content = input.split_off(..length as usize).ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok(match tag {
        FILE_START_TAG => StoredRecord::FileStart(borsh::from_slice(content)?),
        BLOCK_TAG => StoredRecord::Block {
            content: offset..offset + content.len(),
            header: Header::deserialize(&mut content)?,
        },
        SAFETY_TAG => {
            let (key, value) = borsh::from_slice(content)?;
            StoredRecord::Safety { key, value }
        }
        FINALITY_TAG => StoredRecord::Finality(borsh::from_slice(content)?),
        CHECKPOINT_TAG => match borsh::from_slice::<CertifiedHeader>(content)? {
            checkpoint if checkpoint.is_well_formed() => StoredRecord::Checkpoint(checkpoint),
            _ => return Err(io::Error::other("a checkpoint's height is out of range")),
        },
        _ => return Err(io::Error::other(format!("record tag {tag} is unknown"))),
    })
}
