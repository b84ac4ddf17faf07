//! Builds receipts from an encoded block, at a cost that does not depend on the block's size.

use bytes::Bytes;
use zerocopy::TryFromBytes;

use crate::body_codec::RunDecoder;
use crate::encoded_block::{decode_effects, split_results};
use crate::entry::{EntryRef, LeafHasher, skip_effects, take_effect};
use crate::entry_tree::{compute_subtree_roots, prove_within_subtrees};
use crate::receipt::collect_ranges;
use crate::{BlockReceipt, DecodeError, EntryTree, FinalityProof, Hash, Header, IndexedEffect, ResultCode};

/// A receipt decodes and hashes the whole subtree of this height around each of its entries.
const SUBTREE_HEIGHT: usize = 4;
const SUBTREE_SIZE: usize = 1 << SUBTREE_HEIGHT;

/// The state of decoding before some entry.
#[derive(Clone, Copy, Default)]
struct Cursor {
    /// Into the body.
    offset: u32,
    /// It has no operation left between envelopes.
    run: RunDecoder,
}

impl Cursor {
    /// Passes the entries with `results`, from the one at `first_index`, to `visit`, and moves past them.
    #[inline(always)]
    fn visit_entries(
        &mut self,
        body: &[u8],
        (first_index, results): (usize, &[ResultCode]),
        effects: &[IndexedEffect],
        mut visit: impl FnMut(EntryRef),
    ) -> Result<(), DecodeError> {
        let (mut input, mut run, mut effects) =
            (&body[self.offset as usize..], self.run, skip_effects(effects, first_index));
        for (&result, index) in results.iter().zip(first_index as u32..) {
            if run.remaining_count == 0 {
                run = RunDecoder::start_run(&mut input, index == 0)?;
            }
            let operation = &run.take_operation(&mut input)?;
            visit(EntryRef {
                operation,
                signer: run.signer,
                result,
                effect: take_effect(&mut effects, index),
            });
            if run.remaining_count == 0 {
                run.take_suffix(&mut input, operation.kind)?;
            }
        }
        *self = Self { offset: (body.len() - input.len()) as u32, run };
        Ok(())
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
        let (mut cursor, mut cursors, mut hasher) =
            (Cursor::default(), Vec::new(), LeafHasher::with_capacity(results.len()));
        for subtree in (0..).step_by(SUBTREE_SIZE).zip(results.chunks(SUBTREE_SIZE)) {
            cursors.push(cursor);
            cursor.visit_entries(contents, subtree, &[], |entry| hasher.add_entry(entry))?;
        }
        // The effects follow the body, whose end is known only now. Their entries are hashed again.
        let effects = decode_effects(&contents[cursor.offset as usize..], 0..results.len())?;
        let (mut leaves, mut hasher) = (hasher.finish(), LeafHasher::with_capacity(effects.len()));
        for members in effects.chunk_by(|left, right| left.0 >> SUBTREE_HEIGHT == right.0 >> SUBTREE_HEIGHT) {
            let (subtree, end_index) =
                (members[0].0 as usize / SUBTREE_SIZE, members[members.len() - 1].0 as usize + 1);
            let (mut cursor, first_index) = (cursors[subtree], subtree * SUBTREE_SIZE);
            cursor.visit_entries(
                contents,
                (first_index, &results[first_index..end_index]),
                members,
                |entry| {
                    if entry.effect.is_some() {
                        hasher.add_entry(entry);
                    }
                },
            )?;
        }
        effects.iter().zip(hasher.finish()).for_each(|((index, _), leaf)| leaves[*index as usize] = leaf);
        let subtree_roots = compute_subtree_roots(leaves, SUBTREE_HEIGHT);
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
            let (mut cursor, entries) = (self.cursors[subtree], (subtree * SUBTREE_SIZE, results));
            (cursor.visit_entries(contents, entries, &self.effects, |entry| {
                local_entries.push(entry.to_entry())
            }))
            .expect("build has decoded every subtree");
        }
        let mut proof = prove_within_subtrees(&local_entries, collect_ranges(&local_indexes), SUBTREE_HEIGHT);
        proof.extend(self.upper_tree.prove_ranges(collect_ranges(&subtrees)));
        let entries = local_indexes.iter().map(|index| local_entries[*index as usize]).collect();
        BlockReceipt { finality, indexes, entries, proof }
    }
}
