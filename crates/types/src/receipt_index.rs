//! Builds receipts from an encoded block, at a cost that does not depend on the block's size.

use bytes::Bytes;
use zerocopy::TryFromBytes;

use crate::codec::take_array;
use crate::entry_tree::{compute_subtree_roots, prove_within_subtrees};
use crate::envelope::take_envelope_prefix;
use crate::receipt::collect_ranges;
use crate::{
    BlockReceipt, DecodeError, Entry, EntryTree, FinalityProof, Hash, Header, Operation, ResultCode,
    Signature, SignerIndex,
};

/// A receipt decodes and hashes the whole subtree of this height around each of its entries.
const SUBTREE_HEIGHT: usize = 4;
const SUBTREE_SIZE: usize = 1 << SUBTREE_HEIGHT;
/// Indexing decodes this many entries at a time, which stay in the L2 cache.
const BATCH_SIZE: usize = 1024;

/// The state of decoding before some entry.
#[derive(Clone, Copy)]
struct Cursor {
    /// Into the block's bytes.
    offset: u32,
    signer: SignerIndex,
    /// The operations left in the current envelope. Zero between envelopes.
    remaining_count: u16,
}

/// An encoded block with the upper levels of its entry tree. It takes about 35 bytes for each entry, where a
/// decoded block with its tree takes about 160.
pub struct ReceiptIndex {
    bytes: Bytes,
    header: Header,
    /// At the first entry of each subtree.
    cursors: Vec<Cursor>,
    /// Its leaves are the roots of the subtrees.
    upper_tree: EntryTree,
}

impl ReceiptIndex {
    /// Takes `Block::as_bytes`, and checks the entries against the header's `entries_root`.
    pub fn build(bytes: Bytes) -> Result<Self, DecodeError> {
        let header = Header::decode(&take_array(&mut &bytes[..])?);
        let entry_count = header.entry_count as usize;
        let mut cursor = Cursor { offset: Header::ENCODED_BYTES as u32, signer: 0, remaining_count: 0 };
        let (mut cursors, mut subtree_roots, mut entries) = (Vec::new(), Vec::new(), Vec::new());
        for subtree in 0..entry_count.div_ceil(SUBTREE_SIZE) {
            cursors.push(cursor);
            cursor = decode_subtree(&bytes, entry_count, subtree, cursor, &mut entries)?;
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
        Ok(Self { bytes, header, cursors, upper_tree })
    }

    pub fn get_header(&self) -> &Header {
        &self.header
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        let subtree_bytes = size_of::<Cursor>() + 2 * size_of::<Hash>();
        size_of::<Self>() + self.bytes.len() + self.cursors.capacity() * subtree_bytes
    }

    /// Equals [`BlockReceipt::new`] for the decoded block.
    pub fn create_receipt(&self, indexes: Vec<u32>, finality: FinalityProof) -> BlockReceipt {
        // The subtrees that hold an index are concatenated, and `local_indexes` point into the result.
        let (mut subtrees, mut local_entries, mut local_indexes) = (Vec::new(), Vec::new(), Vec::new());
        let entry_count = self.header.entry_count as usize;
        for members in indexes.chunk_by(|left, right| left >> SUBTREE_HEIGHT == right >> SUBTREE_HEIGHT) {
            let (subtree, first_local_index) =
                (members[0] as usize / SUBTREE_SIZE, local_entries.len() as u32);
            subtrees.push(subtree as u32);
            local_indexes.extend(members.iter().map(|index| first_local_index + index % SUBTREE_SIZE as u32));
            decode_subtree(&self.bytes, entry_count, subtree, self.cursors[subtree], &mut local_entries)
                .expect("build has decoded every subtree");
        }
        let mut proof = prove_within_subtrees(&local_entries, collect_ranges(&local_indexes), SUBTREE_HEIGHT);
        proof.extend(self.upper_tree.prove_ranges(collect_ranges(&subtrees)));
        let entries = local_indexes.iter().map(|index| local_entries[*index as usize]).collect();
        BlockReceipt { finality, indexes, entries, proof }
    }
}

/// Appends the entries of `subtree`, which starts at `cursor`. Returns the cursor of the next subtree.
fn decode_subtree(
    block_bytes: &[u8],
    entry_count: usize,
    subtree: usize,
    Cursor { offset, mut signer, mut remaining_count }: Cursor,
    entries: &mut Vec<Entry>,
) -> Result<Cursor, DecodeError> {
    let remainder = &block_bytes[offset as usize..];
    let input_length = remainder.len().checked_sub(entry_count);
    let input_length = input_length.ok_or_else(|| DecodeError::new("results are truncated"))?;
    let (mut input, results) = remainder.split_at(input_length);
    let results = &results[subtree * SUBTREE_SIZE..entry_count.min((subtree + 1) * SUBTREE_SIZE)];
    let results = <[ResultCode]>::try_ref_from_bytes(results)
        .map_err(|_| DecodeError::new("a result code is unknown"))?;
    for &result in results {
        if remaining_count == 0 {
            (signer, remaining_count) = take_envelope_prefix(&mut input)?;
        }
        entries.push(Entry { operation: Operation::decode(&mut input)?, signer, result });
        remaining_count -= 1;
        if remaining_count == 0 {
            take_array::<{ size_of::<Signature>() }>(&mut input)?;
        }
    }
    Ok(Cursor { offset: offset + (input_length - input.len()) as u32, signer, remaining_count })
}
