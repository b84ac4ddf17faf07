//! What a block holds beside its header and entries: the envelopes' lengths, signatures and attachments.
//!
//! The encoding of an operation is canonical, so encoding the entries again gives the exact bytes of the block.

use std::io;

use attestlog_types::encoded_block::{BlockEncoder, RunSuffix};
use attestlog_types::{Entry, EnvelopeEntries, Header, Signature};
use borsh::BorshDeserialize;
use bytes::Bytes;

use super::compression::{compress_bytes, decompress_bytes};
use crate::container::encode_value;

const TRUNCATED: io::ErrorKind = io::ErrorKind::UnexpectedEof;

/// The envelopes of consecutive blocks.
#[derive(Default)]
pub struct Envelopes {
    /// The operation count of each envelope or run of expiries, as a `u16`.
    pub(super) lengths: Vec<u8>,
    /// They are incompressible.
    pub(super) signatures: Vec<u8>,
    pub(super) attachments: Vec<Vec<u8>>,
}

impl Envelopes {
    pub fn add_envelope(&mut self, envelope: &EnvelopeEntries) {
        self.lengths.extend((envelope.operations.len() as u16).to_le_bytes());
        self.signatures.extend(envelope.suffix.signature);
        self.attachments.extend(envelope.suffix.attachment.map(<[u8]>::to_vec));
    }

    pub fn encode(&self) -> Vec<u8> {
        encode_value(&(compress_bytes(&self.lengths), &self.signatures, &self.attachments))
    }

    /// `entry_count` is that of all the blocks.
    pub fn decode(section: &[u8], entry_count: usize) -> io::Result<Self> {
        let (lengths, signatures, attachments): (Vec<u8>, _, _) = borsh::from_slice(section)?;
        Ok(Self { lengths: decompress_lengths(&lengths, entry_count)?, signatures, attachments })
    }

    pub fn create_assembler(&self) -> BlockAssembler<'_> {
        let Self { lengths, signatures, attachments } = self;
        BlockAssembler { lengths, signatures, attachments }
    }
}

pub(super) fn decompress_lengths(compressed: &[u8], entry_count: usize) -> io::Result<Vec<u8>> {
    decompress_bytes(compressed, entry_count * size_of::<u16>())
}

/// The unread parts of [`Envelopes`].
pub struct BlockAssembler<'a> {
    lengths: &'a [u8],
    signatures: &'a [u8],
    attachments: &'a [Vec<u8>],
}

impl BlockAssembler<'_> {
    /// Takes `header.entry_count` of `entries` and returns the bytes of the next block, for `Block::decode` to check.
    pub fn assemble_block(
        &mut self,
        header: &Header,
        entries: impl Iterator<Item = io::Result<Entry>>,
    ) -> io::Result<Bytes> {
        let mut remaining_count = header.entry_count as usize;
        let mut entries = entries.take(remaining_count);
        let mut encoder = BlockEncoder::new(header, remaining_count.min(attestlog_types::MAX_BLOCK_ENTRIES));
        let mut envelope = Vec::new();
        while remaining_count > 0 {
            envelope.clear();
            for _ in 0..u16::deserialize(&mut self.lengths)? {
                envelope.push(entries.next().ok_or(TRUNCATED)??);
            }
            let (first, mut suffix) = (envelope.first().ok_or(TRUNCATED)?, RunSuffix::default());
            if first.get_signer().is_some() {
                suffix.signature = self.signatures.split_off(..size_of::<Signature>()).ok_or(TRUNCATED)?;
            }
            if first.operation.kind.has_attachment() {
                suffix.attachment = Some(self.attachments.split_off_first().ok_or(TRUNCATED)?);
            }
            encoder.add_envelope(&envelope, suffix);
            remaining_count -= envelope.len();
        }
        Ok(encoder.finish())
    }
}
