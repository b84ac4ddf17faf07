//! A verified block without its decoded operations, at about 40% of the memory.

use std::ops::Range;

use borsh::BorshDeserialize;
use bytes::Bytes;
use zerocopy::TryFromBytes;

pub use crate::body_codec::RunSuffix;
use crate::body_codec::{encode_run, take_run};
use crate::entry::EntryRef;
use crate::entry_tree::SubtreeRoots;
use crate::{Block, DecodeError, Entry, Header, IndexedEffect, Operation, ResultCode, SignerIndex};

/// The header and the bytes of a [`Block`]. Cloning is cheap.
#[derive(Clone)]
pub struct EncodedBlock {
    header: Header,
    bytes: Bytes,
    body_length: usize,
    subtree_roots: SubtreeRoots,
}

/// One envelope of a block, or its expiries, with a result for each operation.
pub struct EnvelopeEntries<'a> {
    pub signer: SignerIndex,
    pub operations: &'a [Operation],
    pub results: &'a [ResultCode],
    pub suffix: RunSuffix<'a>,
    /// The index of the first operation in the block.
    first_index: usize,
    /// Those of the whole block.
    effects: &'a [IndexedEffect],
}

impl EnvelopeEntries<'_> {
    #[inline]
    pub fn iter_entries(&self) -> impl Iterator<Item = EntryRef<'_>> {
        EntryRef::zip_entries(
            self.operations,
            self.signer,
            self.results,
            self.effects,
            self.first_index as u32,
        )
    }
}

impl From<&Block> for EncodedBlock {
    fn from(block: &Block) -> Self {
        let body_length = block.get_body().as_bytes().len();
        Self {
            header: *block.get_header(),
            bytes: block.as_bytes().clone(),
            body_length,
            subtree_roots: block.subtree_roots.clone(),
        }
    }
}

impl EncodedBlock {
    pub fn get_header(&self) -> &Header {
        &self.header
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn get_subtree_roots(&self) -> &SubtreeRoots {
        &self.subtree_roots
    }

    /// Decodes one envelope at a time, so that `visit` finds its operations in the processor's cache.
    ///
    /// The bytes were decoded before, so an error means that memory is damaged.
    pub fn visit_envelopes(&self, mut visit: impl FnMut(EnvelopeEntries)) -> Result<(), DecodeError> {
        let (contents, results) = split_results(&self.header, &self.bytes)?;
        let (mut input, effects) = contents.split_at(self.body_length.min(contents.len()));
        let effects = &decode_effects(effects, 0..results.len())?;
        let (mut operations, mut first_index) = (Vec::new(), 0);
        while !input.is_empty() {
            operations.clear();
            let (run, suffix) = take_run(&mut input, first_index == 0, &mut operations)?;
            let results = (results.get(first_index..first_index + operations.len()))
                .ok_or_else(|| DecodeError::new("the body has more operations than results"))?;
            visit(EnvelopeEntries {
                signer: run.signer,
                operations: &operations,
                results,
                suffix,
                first_index,
                effects,
            });
            first_index += operations.len();
        }
        (first_index == results.len())
            .then_some(())
            .ok_or_else(|| DecodeError::new("the body has fewer operations than results"))
    }
}

/// The inverse of [`EncodedBlock::visit_envelopes`]. It checks nothing: pass its output to `Block::decode`.
pub struct BlockEncoder {
    bytes: Vec<u8>,
    results: Vec<u8>,
    effects: Vec<IndexedEffect>,
}

impl BlockEncoder {
    /// Reserves memory for `entry_count` entries.
    pub fn new(header: &Header, entry_count: usize) -> Self {
        let mut bytes = header.encode();
        bytes.reserve(entry_count * Operation::MAX_PLAIN_ENCODED_BYTES);
        Self { bytes, results: Vec::with_capacity(entry_count), effects: Vec::new() }
    }

    /// Appends an envelope or the expiries.
    pub fn add_envelope(&mut self, entries: &[Entry], suffix: RunSuffix) {
        let signer = entries.first().map_or(0, |first| first.signer);
        encode_run(signer, entries.iter().map(|entry| &entry.operation), suffix.attachment, &mut self.bytes);
        self.bytes.extend_from_slice(suffix.signature);
        for entry in entries {
            self.effects.extend(entry.effect.map(|effect| (self.results.len() as u32, effect)));
            self.results.push(entry.result as u8);
        }
    }

    pub fn finish(mut self) -> Bytes {
        self.bytes.extend(encode_effects(&self.effects));
        self.bytes.append(&mut self.results);
        self.bytes.into()
    }
}

/// Returns the body with the effects, and the results, in `bytes`, the encoding of the block with `header`.
pub(crate) fn split_results<'a>(
    header: &Header,
    bytes: &'a [u8],
) -> Result<(&'a [u8], &'a [ResultCode]), DecodeError> {
    let results_start = (bytes.len().checked_sub(header.entry_count as usize))
        .filter(|start| *start >= header.get_encoded_length())
        .ok_or_else(|| DecodeError::new("results are truncated"))?;
    let results = <[ResultCode]>::try_ref_from_bytes(&bytes[results_start..])
        .map_err(|_| DecodeError::new("a result code is unknown"))?;
    Ok((&bytes[header.get_encoded_length()..results_start], results))
}

pub(crate) fn encode_effects(effects: &[IndexedEffect]) -> Vec<u8> {
    let mut bytes = Vec::new();
    effects
        .iter()
        .for_each(|effect| borsh::to_writer(&mut bytes, effect).expect("a vector accepts every write"));
    bytes
}

/// Decodes all of `input`. The indexes must ascend strictly within `indexes`.
pub(crate) fn decode_effects(
    mut input: &[u8],
    mut indexes: Range<usize>,
) -> Result<Vec<IndexedEffect>, DecodeError> {
    let mut effects = Vec::new();
    while !input.is_empty() {
        let effect = (IndexedEffect::deserialize(&mut input).ok())
            .filter(|(index, _)| indexes.contains(&(*index as usize)))
            .ok_or_else(|| {
                DecodeError::new("the bytes after the body's last operation are not valid effects")
            })?;
        indexes.start = effect.0 as usize + 1;
        effects.push(effect);
    }
    Ok(effects)
}
