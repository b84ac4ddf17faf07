//! The binary Merkle tree over a block's entries, with one proof for any set of ranges of entries.
//!
//! An unpaired last node moves up a level unchanged. The header's `entry_count` fixes the shape.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use zerocopy::{IntoBytes, TryFromBytes};

use crate::codec::take_array;
use crate::hash::VectorWidth;
use crate::{DecodeError, Domain, Hash, Operation, OperationKind, ResultCode, SignerIndex, TransferId};

/// One log position: an operation, who signed it and what came of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub operation: Operation,
    pub signer: SignerIndex,
    pub result: ResultCode,
}

impl Entry {
    /// Returns the borsh encoding followed by one zero byte: one BLAKE3 compression.
    #[inline]
    pub fn encode_leaf(&self) -> [u8; 64] {
        let operation = &self.operation;
        let mut leaf = [0; 64];
        leaf[..16].copy_from_slice(operation.id.as_bytes());
        leaf[16..24].copy_from_slice(&operation.debit.to_le_bytes());
        leaf[24..32].copy_from_slice(&operation.credit.to_le_bytes());
        leaf[32..40].copy_from_slice(&operation.amount.to_le_bytes());
        leaf[40..56].copy_from_slice(&operation.reference);
        leaf[56..58].copy_from_slice(&operation.code.to_le_bytes());
        leaf[58] = operation.kind as u8;
        leaf[59] = operation.linked.into();
        leaf[60..62].copy_from_slice(&self.signer.to_le_bytes());
        leaf[62] = self.result as u8;
        leaf
    }

    /// The inverse of [`Self::encode_leaf`].
    #[inline]
    pub fn decode_leaf(leaf: &[u8; 64]) -> Result<Self, DecodeError> {
        let input = &mut &leaf[..];
        let id = TransferId::from_bytes(take_array(input)?)?;
        let debit = u64::from_le_bytes(take_array(input)?);
        let credit = u64::from_le_bytes(take_array(input)?);
        let amount = u64::from_le_bytes(take_array(input)?);
        let reference = take_array(input)?;
        let code = u16::from_le_bytes(take_array(input)?);
        let [kind, linked, signer_low, signer_high, result, padding] = take_array(input)?;
        let (Some(kind), 0 | 1, Some(result), 0) = (
            OperationKind::try_read_from_bytes(&[kind]).ok(),
            linked,
            ResultCode::try_read_from_bytes(&[result]).ok(),
            padding,
        ) else {
            return Err(DecodeError::new(format!("the entry of {id} has an unknown kind, flag or result")));
        };
        let operation = Operation { id, debit, credit, amount, reference, code, kind, linked: linked == 1 };
        Ok(Self { operation, signer: SignerIndex::from_le_bytes([signer_low, signer_high]), result })
    }
}

/// Every level of the tree, leaves first.
#[derive(Debug, Clone)]
pub struct EntryTree {
    levels: Vec<Vec<Hash>>,
}

impl EntryTree {
    pub fn build(entries: impl Iterator<Item = Entry>) -> Self {
        Self::from_hashes(hash_leaves(entries))
    }

    /// Builds the levels from `lowest_level` up.
    pub(crate) fn from_hashes(lowest_level: Vec<Hash>) -> Self {
        let mut levels = vec![lowest_level];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(hash_level(level));
        }
        Self { levels }
    }

    /// Returns the root, which is zero without entries.
    pub fn get_root(&self) -> Hash {
        self.levels.last().and_then(|level| level.first()).copied().unwrap_or_default()
    }

    /// Returns the siblings of the non-empty `range`: for each level the left one, then the right one.
    pub fn prove_range(&self, range: Range<usize>) -> Vec<Hash> {
        self.prove_ranges(vec![range])
    }

    /// Returns the siblings that `ranges` do not determine, level by level and from left to right. The ranges
    /// are non-empty, ascending and not adjacent.
    pub fn prove_ranges(&self, mut ranges: Vec<Range<usize>>) -> Vec<Hash> {
        let mut proof = Vec::new();
        for level in &self.levels {
            append_siblings(level, &ranges, &mut proof);
            map_to_parents(&mut ranges);
        }
        proof
    }
}

/// Returns the part of [`EntryTree::prove_ranges`] that lies in the lowest `height` levels.
pub(crate) fn prove_within_subtrees(
    entries: &[Entry],
    mut ranges: Vec<Range<usize>>,
    height: usize,
) -> Vec<Hash> {
    let (mut level, mut proof) = (hash_leaves(entries.iter().copied()), Vec::new());
    for _ in 0..height {
        append_siblings(&level, &ranges, &mut proof);
        map_to_parents(&mut ranges);
        level = hash_level(&level);
    }
    proof
}

/// Returns the level of the tree that is `height` levels above the leaves.
pub(crate) fn compute_subtree_roots(entries: impl Iterator<Item = Entry>, height: usize) -> Vec<Hash> {
    (0..height).fold(hash_leaves(entries), |level, _| hash_level(&level))
}

fn append_siblings(level: &[Hash], ranges: &[Range<usize>], proof: &mut Vec<Hash>) {
    for range in ranges {
        if range.start % 2 == 1 {
            proof.push(level[range.start - 1]);
        }
        if range.end % 2 == 1 {
            proof.extend(level.get(range.end));
        }
    }
}

/// Replaces ranges of nodes with the ranges of their parents, and merges those that become adjacent.
fn map_to_parents(ranges: &mut Vec<Range<usize>>) {
    ranges.iter_mut().for_each(|range| *range = range.start / 2..range.end.div_ceil(2));
    ranges.dedup_by(|next, previous| {
        let is_adjacent = next.start == previous.end;
        if is_adjacent {
            previous.end = next.end;
        }
        is_adjacent
    });
}

/// Computes the root without keeping the tree.
pub fn compute_entries_root(mut entries: impl Iterator<Item = Entry>) -> Hash {
    // A power of two, so that each group is a subtree; small enough to stay in the L1 and L2 caches.
    const SUBTREE_SIZE: usize = 1024;
    let subtree_roots =
        std::iter::from_fn(|| reduce_to_root(hash_leaves(entries.by_ref().take(SUBTREE_SIZE))));
    reduce_to_root(subtree_roots.collect()).unwrap_or_default()
}

/// Returns the root that `proof` gives for `entries`, which lie at `ranges` of a block of `entry_count`
/// entries, or `None` if the ranges or the proof's length do not fit that block.
pub fn compute_root_from_ranges(
    entries: &[Entry],
    ranges: Vec<Range<usize>>,
    entry_count: u32,
    proof: &[Hash],
) -> Option<Hash> {
    fold_ranges(entries, ranges, entry_count, proof, |_, _| {})
}

/// The known nodes of one level, in whole pairs except for an unpaired last node.
struct PartialLevel {
    /// For each run of consecutive nodes: the index of its first node in the level, and in `nodes`.
    runs: Vec<(usize, usize)>,
    nodes: Vec<Hash>,
}

/// The part of an entry tree that some ranges and their proof determine.
pub(crate) struct PartialTree {
    /// The levels below the root.
    levels: Vec<PartialLevel>,
}

impl PartialTree {
    /// Takes the arguments of [`compute_root_from_ranges`], and fails in the same cases.
    pub(crate) fn build(
        entries: &[Entry],
        ranges: Vec<Range<usize>>,
        entry_count: u32,
        proof: &[Hash],
    ) -> Option<Self> {
        let mut levels = Vec::new();
        fold_ranges(entries, ranges, entry_count, proof, |runs, nodes| {
            levels.push(PartialLevel { runs: runs.to_vec(), nodes: nodes.to_vec() })
        })?;
        Some(Self { levels })
    }

    /// Returns the proof of the entry at `index` of the block, which must lie in one of the ranges.
    pub(crate) fn prove_entry(&self, index: usize) -> Vec<Hash> {
        let find_sibling = |(depth, PartialLevel { runs, nodes }): (usize, &PartialLevel)| {
            let node_index = index >> depth;
            let (start, offset) = runs[runs.partition_point(|(start, _)| *start <= node_index) - 1];
            nodes.get(offset + (node_index ^ 1) - start).copied()
        };
        self.levels.iter().enumerate().filter_map(find_sibling).collect()
    }
}

/// Hashes ranges up to the root, a whole level in one batch. `visit_level` sees the fields of each
/// [`PartialLevel`].
fn fold_ranges(
    entries: &[Entry],
    mut ranges: Vec<Range<usize>>,
    entry_count: u32,
    proof: &[Hash],
    mut visit_level: impl FnMut(&[(usize, usize)], &[Hash]),
) -> Option<Hash> {
    let mut width = entry_count as usize;
    let are_ranges_valid = ranges.last()?.end <= width
        && ranges.iter().all(|range| !range.is_empty())
        && ranges.is_sorted_by(|previous, next| previous.end < next.start)
        && ranges.iter().map(Range::len).sum::<usize>() == entries.len();
    if !are_ranges_valid {
        return None;
    }
    let mut level = hash_leaves(entries.iter().copied());
    let mut siblings = proof.iter().copied();
    let (mut runs, mut nodes) = (Vec::new(), Vec::with_capacity(level.len() + 2 * ranges.len()));
    while width > 1 {
        let mut remaining = &level[..];
        for range in &ranges {
            runs.push((range.start & !1, nodes.len()));
            if range.start % 2 == 1 {
                nodes.push(siblings.next()?);
            }
            nodes.extend_from_slice(remaining.split_off(..range.len())?);
            if range.end % 2 == 1 && range.end < width {
                nodes.push(siblings.next()?);
            }
        }
        visit_level(&runs, &nodes);
        level = hash_level(&nodes);
        runs.clear();
        nodes.clear();
        map_to_parents(&mut ranges);
        width = width.div_ceil(2);
    }
    siblings.next().is_none().then(|| level[0])
}

fn hash_leaves(entries: impl Iterator<Item = Entry>) -> Vec<Hash> {
    let leaves: Vec<[u8; 64]> = entries.map(|entry| entry.encode_leaf()).collect();
    let mut hashes = vec![Hash::ZERO; leaves.len()];
    VectorWidth::detect().hash_contiguous::<64>(&Domain::ENTRY_LEAF, leaves.as_flattened(), &mut hashes);
    hashes
}

fn hash_level(level: &[Hash]) -> Vec<Hash> {
    let (pairs, unpaired) = level.as_chunks::<2>();
    let mut parents = Vec::with_capacity(pairs.len() + 1);
    parents.resize(pairs.len(), Hash::ZERO);
    VectorWidth::detect().hash_contiguous::<64>(&Domain::ENTRY_NODE, pairs.as_bytes(), &mut parents);
    parents.extend(unpaired);
    parents
}

fn reduce_to_root(mut level: Vec<Hash>) -> Option<Hash> {
    while level.len() > 1 {
        level = hash_level(&level);
    }
    level.pop()
}
