//! Hashes entries into the leaves of their tree.

use super::EntryRef;
use crate::hash::VectorWidth;
use crate::{Domain, Entry, Hash};

/// A leaf is an entry's encoding, padded with zeros to whole BLAKE3 blocks. Leaves of one size are hashed together.
#[derive(Default)]
pub(crate) struct LeafHasher {
    /// For each entry that waits, the index of its size among the next three.
    size_indexes: Vec<u8>,
    short: Vec<[u8; 64]>,
    medium: Vec<[u8; 128]>,
    long: Vec<[u8; 192]>,
    hashes: Vec<Hash>,
}

/// Leaves wait in the L1 cache until there are this many.
const BATCH_SIZE: usize = 128;
const MAX_MEDIUM_EXTENSION_BYTES: usize = 128 - Entry::FIXED_BYTES;

impl LeafHasher {
    pub fn with_capacity(entry_count: usize) -> Self {
        let batch_size = entry_count.min(BATCH_SIZE);
        Self {
            size_indexes: Vec::with_capacity(batch_size),
            short: Vec::with_capacity(batch_size),
            hashes: Vec::with_capacity(entry_count),
            ..Self::default()
        }
    }

    #[inline(always)]
    pub fn add_entry(&mut self, entry: EntryRef) {
        let size_index = match entry.get_extension_length() {
            0 => push_leaf(&mut self.short, entry),
            1..=MAX_MEDIUM_EXTENSION_BYTES => push_leaf(&mut self.medium, entry),
            _ => push_leaf(&mut self.long, entry),
        };
        self.size_indexes.push(size_index);
        if self.size_indexes.len() == BATCH_SIZE {
            self.hash_batch();
        }
    }

    pub fn finish(mut self) -> Vec<Hash> {
        self.hash_batch();
        self.hashes
    }

    fn hash_batch(&mut self) {
        let (first_index, sizes) = (self.hashes.len(), [self.short.len(), self.medium.len()]);
        hash_leaves(&mut self.short, &mut self.hashes);
        hash_leaves(&mut self.medium, &mut self.hashes);
        hash_leaves(&mut self.long, &mut self.hashes);
        if !self.size_indexes.is_sorted() {
            let (by_size, mut offsets) =
                (self.hashes.split_off(first_index), [0, sizes[0], sizes[0] + sizes[1]]);
            for size_index in &self.size_indexes {
                let offset = &mut offsets[usize::from(*size_index)];
                self.hashes.push(by_size[*offset]);
                *offset += 1;
            }
        }
        self.size_indexes.clear();
    }
}

/// Returns the index of the size `N`. Writing in place avoids a copy that would stall on store forwarding.
#[inline(always)]
fn push_leaf<const N: usize>(leaves: &mut Vec<[u8; N]>, entry: EntryRef) -> u8 {
    leaves.push([0; N]);
    let leaf = leaves.last_mut().expect("a leaf was pushed");
    entry.write_row(leaf);
    if N > 64 {
        entry.write_extension(&mut &mut leaf[Entry::FIXED_BYTES..]).expect("the leaf holds the entry");
    }
    (N / 64 - 1) as u8
}

/// Appends the hashes of `leaves` to `hashes`, and empties `leaves`.
fn hash_leaves<const N: usize>(leaves: &mut Vec<[u8; N]>, hashes: &mut Vec<Hash>) {
    let first_index = hashes.len();
    hashes.resize(first_index + leaves.len(), Hash::ZERO);
    VectorWidth::detect().hash_contiguous::<N>(
        &Domain::ENTRY_LEAF,
        leaves.as_flattened(),
        &mut hashes[first_index..],
    );
    leaves.clear();
}
