//! Builds receipts from an encoded block, at a cost that does not depend on the block's size.

use bytes::Bytes;
use zerocopy::TryFromBytes;

use crate::body_codec::RunDecoder;
use crate::encoded_block::{decode_effects, split_results};
use crate::entry::{skip_effects, take_effect};
use crate::entry_tree::{compute_subtree_roots, prove_within_subtrees};
use crate::receipt::collect_ranges;
use crate::{
    BlockReceipt, DecodeError, Entry, EntryTree, FinalityProof, Hash, Header, IndexedEffect, Operation,
    ResultCode,
};

/// A receipt decodes and hashes the whole subtree of this height around each of its entries.
const SUBTREE_HEIGHT: usize = 4;
const SUBTREE_SIZE: usize = 1 << SUBTREE_HEIGHT;
/// Indexing decodes this many entries at a time, which stay in the L2 cache.
const BATCH_SIZE: usize = 1024;

/// The state of decoding before some entry.
#[derive(Clone, Copy, Default)]
struct Cursor {
    /// Into the body.
    offset: u32,
    /// It has no operation left between envelopes.
    run: RunDecoder,
}

impl Cursor {
    /// Decodes the next operation of `body`.
    #[inline(always)]
    fn take_operation(&mut self, body: &[u8]) -> Result<Operation, DecodeError> {
        let mut input = &body[self.offset as usize..];
        if self.run.remaining_count == 0 {
            self.run = RunDecoder::start_run(&mut input, self.offset == 0)?;
        }
        let operation = self.run.take_operation(&mut input)?;
        if self.run.remaining_count == 0 {
            self.run.take_suffix(&mut input, &operation)?;
        }
        self.offset = (body.len() - input.len()) as u32;
        Ok(operation)
    }
}

/// An encoded block with the upper levels of its entry tree. It takes about 35 bytes for each entry, where a
/// decoded block with its tree takes about 200.
pub struct ReceiptIndex {
    bytes: Bytes,
    header: Header,
    effects: Vec<IndexedEffect>,
    /// At the first entry of each subtree.
    cursors: Vec<Cursor>,
    /// Its leaves are the roots of the subtrees.
    upper_tree: EntryTree,
}

impl ReceiptIndex {
    /// Takes `Block::as_bytes`, and checks the entries against the header's `entries_root`.
    pub fn build(bytes: Bytes) -> Result<Self, DecodeError> {
        let header = Header::decode(&mut &bytes[..])?;
        let (contents, results) = split_results(&header, &bytes)?;
        // The effects follow the body, so the first pass finds its end.
        let (mut cursor, mut cursors) = (Cursor::default(), Vec::new());
        for subtree_results in results.chunks(SUBTREE_SIZE) {
            cursors.push(cursor);
            subtree_results.iter().try_for_each(|_| cursor.take_operation(contents).map(drop))?;
        }
        let effects = decode_effects(&contents[cursor.offset as usize..], 0..results.len())?;
        let (mut subtree_roots, mut entries) = (Vec::new(), Vec::new());
        for (subtree, (results, cursor)) in results.chunks(SUBTREE_SIZE).zip(&cursors).enumerate() {
            decode_subtree(contents, results, &effects, subtree, *cursor, &mut entries);
            if entries.len() == BATCH_SIZE {
                subtree_roots.extend(compute_subtree_roots(entries.drain(..), SUBTREE_HEIGHT));
            }
        }
        subtree_roots.extend(compute_subtree_roots(entries.into_iter(), SUBTREE_HEIGHT));
        let upper_tree = EntryTree::from_hashes(subtree_roots);
        if upper_tree.get_root() != header.entries_root {
            let message = format!("the entries at height {} do not match entries_root", header.height);
            return Err(DecodeError::new(message));
        }
        Ok(Self { bytes, header, effects, cursors, upper_tree })
    }

    pub fn get_header(&self) -> &Header {
        &self.header
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        let subtree_bytes = size_of::<Cursor>() + 2 * size_of::<Hash>();
        size_of::<Self>()
            + self.bytes.len()
            + size_of_val(&self.effects[..])
            + self.cursors.capacity() * subtree_bytes
    }

    /// Equals [`BlockReceipt::new`] for the decoded block.
    pub fn create_receipt(&self, indexes: Vec<u32>, finality: FinalityProof) -> BlockReceipt {
        // The subtrees that hold an index are concatenated, and `local_indexes` point into the result.
        let (mut subtrees, mut local_entries, mut local_indexes) = (Vec::new(), Vec::new(), Vec::new());
        let results_start = self.bytes.len() - self.header.entry_count as usize;
        let (contents, results) =
            (&self.bytes[self.header.get_encoded_length()..], &self.bytes[results_start..]);
        for members in indexes.chunk_by(|left, right| left >> SUBTREE_HEIGHT == right >> SUBTREE_HEIGHT) {
            let (subtree, first_local_index) =
                (members[0] as usize / SUBTREE_SIZE, local_entries.len() as u32);
            subtrees.push(subtree as u32);
            local_indexes.extend(members.iter().map(|index| first_local_index + index % SUBTREE_SIZE as u32));
            let results =
                results.chunks(SUBTREE_SIZE).nth(subtree).expect("the indexes lie within the block");
            let results =
                <[ResultCode]>::try_ref_from_bytes(results).expect("build has checked every result");
            decode_subtree(
                contents,
                results,
                &self.effects,
                subtree,
                self.cursors[subtree],
                &mut local_entries,
            );
        }
        let mut proof = prove_within_subtrees(&local_entries, collect_ranges(&local_indexes), SUBTREE_HEIGHT);
        proof.extend(self.upper_tree.prove_ranges(collect_ranges(&subtrees)));
        let entries = local_indexes.iter().map(|index| local_entries[*index as usize]).collect();
        BlockReceipt { finality, indexes, entries, proof }
    }
}

/// Appends the entries of `subtree`, which starts at `cursor` and has `results`.
fn decode_subtree(
    body: &[u8],
    results: &[ResultCode],
    effects: &[IndexedEffect],
    subtree: usize,
    mut cursor: Cursor,
    entries: &mut Vec<Entry>,
) {
    let mut effects = skip_effects(effects, subtree * SUBTREE_SIZE);
    for (&result, index) in results.iter().zip((subtree * SUBTREE_SIZE) as u32..) {
        let operation = cursor.take_operation(body).expect("build has decoded every operation");
        entries.push(Entry {
            operation,
            signer: cursor.run.signer,
            result,
            effect: take_effect(&mut effects, index),
        });
    }
}
