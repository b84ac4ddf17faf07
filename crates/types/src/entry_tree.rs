//! The binary Merkle tree over a block's entries, with one proof for any set of ranges of entries.
//!
//! An unpaired last node moves up a level unchanged. The header's `entry_count` fixes the shape.

use std::ops::Range;
use std::sync::Arc;

use zerocopy::IntoBytes;

use crate::entry::{AsEntryRef, LeafHasher};
use crate::hash::VectorWidth;
use crate::{Domain, Entry, Hash};

const SUBTREE_HEIGHT: usize = 9;
/// The entries under each of [`SubtreeRoots`] but the last.
pub const SUBTREE_ENTRIES: usize = 1 << SUBTREE_HEIGHT;

/// One level of an entry tree. It proves any range of whole subtrees without the entries. Cloning is cheap.
#[derive(Clone)]
pub struct SubtreeRoots(Arc<[Hash]>);

impl SubtreeRoots {
    pub(crate) fn compute(mut entries: impl Iterator<Item = impl AsEntryRef>) -> Self {
        // A group stays in the L1 and L2 caches, and is reduced only while its levels fill the widest vectors.
        const GROUP_ENTRIES: usize = 1024;
        const GROUP_HEIGHT: usize = 6;
        let mut level = Vec::new();
        while let leaves = hash_leaves(entries.by_ref().take(GROUP_ENTRIES))
            && !leaves.is_empty()
        {
            level.extend(compute_subtree_roots(leaves, GROUP_HEIGHT));
        }
        Self(compute_subtree_roots(level, SUBTREE_HEIGHT - GROUP_HEIGHT).into())
    }

    pub(crate) fn compute_root(&self) -> Hash {
        self.build_tree().get_root()
    }

    /// Returns the upper levels of the entry tree, whose leaves are the subtrees.
    pub fn build_tree(&self) -> EntryTree {
        EntryTree::from_hashes(self.0.to_vec())
    }
}

/// Every level of the tree, leaves first.
#[derive(Debug, Clone)]
pub struct EntryTree {
    levels: Vec<Vec<Hash>>,
}

impl EntryTree {
    pub fn build(entries: impl Iterator<Item = impl AsEntryRef>) -> Self {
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

    pub(crate) fn get_subtree_roots(&self) -> SubtreeRoots {
        SubtreeRoots(self.levels[SUBTREE_HEIGHT.min(self.levels.len() - 1)][..].into())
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
    let (mut level, mut proof) = (hash_leaves(entries.iter().map(Entry::as_entry_ref)), Vec::new());
    for _ in 0..height {
        append_siblings(&level, &ranges, &mut proof);
        map_to_parents(&mut ranges);
        level = hash_level(&level);
    }
    proof
}

/// Returns the level of the tree that is `height` levels above the leaves.
pub(crate) fn compute_subtree_roots(leaves: Vec<Hash>, height: usize) -> Vec<Hash> {
    (0..height).fold(leaves, |level, _| if level.len() > 1 { hash_level(&level) } else { level })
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
pub fn compute_entries_root(entries: impl Iterator<Item = impl AsEntryRef>) -> Hash {
    SubtreeRoots::compute(entries).compute_root()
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
    pub(crate) root: Hash,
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
        let root = fold_ranges(entries, ranges, entry_count, proof, |runs, nodes| {
            levels.push(PartialLevel { runs: runs.to_vec(), nodes: nodes.to_vec() })
        })?;
        Some(Self { levels, root })
    }

    /// Returns the proof of the entry at `index` of the block, which must lie in one of the ranges.
    pub(crate) fn prove_entry(&self, index: usize) -> Vec<Hash> {
        self.levels
            .iter()
            .enumerate()
            .filter_map(|(depth, level)| level.find_sibling(index >> depth))
            .collect()
    }

    /// Equals [`EntryTree::prove_ranges`], for `ranges` within those that built `trees`. These are at least one, of the
    /// same block, and ascend.
    pub(crate) fn prove_ranges(trees: &[Self], mut ranges: Vec<Range<usize>>) -> Vec<Hash> {
        let mut proof = Vec::new();
        for depth in 0..trees[0].levels.len() {
            let find_sibling = |index: usize| {
                let tree_count = trees.partition_point(|tree| tree.levels[depth].runs[0].0 <= index);
                trees[tree_count - 1].levels[depth].find_sibling(index)
            };
            for range in &ranges {
                let edges = [
                    (range.start % 2 == 1).then_some(range.start),
                    (range.end % 2 == 1).then(|| range.end - 1),
                ];
                proof.extend(edges.into_iter().flatten().filter_map(find_sibling));
            }
            map_to_parents(&mut ranges);
        }
        proof
    }
}

impl PartialLevel {
    /// `index` is that of a known node. An unpaired last node has no sibling.
    fn find_sibling(&self, index: usize) -> Option<Hash> {
        let (start, offset) = self.runs[self.runs.partition_point(|(start, _)| *start <= index) - 1];
        self.nodes.get(offset + (index ^ 1) - start).copied()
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
    let mut level = hash_leaves(entries.iter().map(Entry::as_entry_ref));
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

fn hash_leaves(entries: impl Iterator<Item = impl AsEntryRef>) -> Vec<Hash> {
    let mut hasher = LeafHasher::with_capacity(entries.size_hint().0);
    for entry in entries {
        hasher.add_entry(entry.as_entry_ref());
    }
    hasher.finish()
}

fn hash_level(level: &[Hash]) -> Vec<Hash> {
    let (pairs, unpaired) = level.as_chunks::<2>();
    let mut parents = Vec::with_capacity(pairs.len() + 1);
    parents.resize(pairs.len(), Hash::ZERO);
    VectorWidth::detect().hash_contiguous::<64>(&Domain::ENTRY_NODE, pairs.as_bytes(), &mut parents);
    parents.extend(unpaired);
    parents
}
