//! Hashes the ancestors of changed leaves, without changing the tree.
//!
//! An update is split into runs of whole chunks. A thread hashes a run from its leaves to its chunk roots, so threads
//! meet once for each block, not once for each level.

use std::ops::Range;

use attestlog_types::hash::VectorWidth;
use attestlog_types::state::{
    CHUNK_LEVELS, LEAF_ACCOUNTS, LEAF_BYTES, NODE_ARITY, NODE_BYTES, get_tree_depth,
};
use attestlog_types::{Domain, Hash};

use crate::concurrency::Task;
use crate::memory::prefetch;
use crate::table::ChangedLeaves;
use crate::tree::StateTree;
use crate::undo::{IndexedValues, NodeValues};
use crate::{ExecutionPath, LedgerConfig};

/// The lanes of the widest vector unit.
const HASH_BATCH_SIZE: usize = 16;
/// How many nodes ahead the children are prefetched.
const PREFETCH_DISTANCE: usize = 3 * HASH_BATCH_SIZE;
/// A task ends with the chunk of this many changed leaves.
const TASK_LEAF_COUNT: usize = 1024;

type LeafBytes = [u8; LEAF_BYTES];

/// The new nodes of one table.
pub(crate) struct TreeUpdate<'a> {
    hasher: LevelHasher<'a>,
    /// The input of each of `nodes[0]`.
    leaves: Vec<&'a LeafBytes>,
    nodes: Box<NodeValues>,
    depth: usize,
}

impl<'a> TreeUpdate<'a> {
    /// Lists the nodes to hash, or returns `None` if there are none. The table grows by the cells `added_cells`.
    pub fn new(
        tree: Option<&'a StateTree>,
        changed: &'a ChangedLeaves,
        added_cells: Range<usize>,
        config: &LedgerConfig,
        path: ExecutionPath,
    ) -> Option<Self> {
        if changed.indexes.is_empty() && added_cells.is_empty() {
            return None;
        }
        let (mut nodes, depth) = (Box::<NodeValues>::default(), get_tree_depth(added_cells.end as u64));
        // An added leaf needs a hash even if it is all zero.
        let added_leaves = added_cells.start.div_ceil(LEAF_ACCOUNTS)..added_cells.end.div_ceil(LEAF_ACCOUNTS);
        let old_count = changed.indexes.partition_point(|index| (*index as usize) < added_leaves.start);
        let mut leaves: Vec<_> = changed.values[..old_count].iter().collect();
        leaves.resize(old_count + added_leaves.len(), &[0; LEAF_BYTES]);
        for (index, leaf) in changed.iter().skip(old_count) {
            leaves[old_count + index as usize - added_leaves.start] = leaf;
        }
        if leaves.is_empty() {
            return None;
        }
        let indexes = changed.indexes[..old_count].iter().copied();
        nodes[0].indexes.extend(indexes.chain(added_leaves.start as u32..added_leaves.end as u32));
        nodes[0].values.resize(leaves.len(), Hash::ZERO);
        for level in 1..=depth {
            nodes[level] = list_parents(&nodes[level - 1].indexes);
        }
        Some(Self { hasher: LevelHasher { tree, path, width: config.vector_width }, leaves, nodes, depth })
    }

    /// Adds the tasks that hash the levels up to the chunk roots.
    pub fn add_chunk_tasks<'task>(&'task mut self, tasks: &mut Vec<Task<'task>>) {
        let (hasher, mut leaves) = (&self.hasher, &self.leaves[..]);
        let mut levels: Vec<_> = self.nodes[..=CHUNK_LEVELS].iter_mut().map(LevelPart::new).collect();
        while !leaves.is_empty() {
            let last_leaf = levels[0].indexes[TASK_LEAF_COUNT.min(leaves.len()) - 1];
            let get_width = |level: usize| (NODE_ARITY as u32).pow((CHUNK_LEVELS - level) as u32);
            let end_chunk = last_leaf / get_width(0) + 1;
            let mut parts: Vec<_> = (levels.iter_mut().enumerate())
                .map(|(level, part)| part.take_front(end_chunk * get_width(level)))
                .collect();
            let task_leaves = leaves.split_off(..parts[0].indexes.len()).expect("one input for each leaf");
            tasks.push(Box::new(move || {
                hasher.hash_inputs(&Domain::STATE_LEAF, task_leaves, parts[0].nodes);
                hasher.hash_parents(0, &mut parts);
            }));
        }
    }

    /// Call it after the tasks have run.
    pub fn hash_upper_levels(&mut self) {
        let mut parts: Vec<_> =
            self.nodes[CHUNK_LEVELS..=self.depth].iter_mut().map(LevelPart::new).collect();
        self.hasher.hash_parents(CHUNK_LEVELS, &mut parts);
    }

    pub fn get_root(&self) -> Hash {
        self.nodes[self.depth].values[0]
    }

    pub fn into_nodes(self) -> Box<NodeValues> {
        self.nodes
    }
}

/// Returns the distinct parents of the ascending `children`, with zero values.
fn list_parents(children: &[u32]) -> IndexedValues<Hash> {
    let mut indexes = vec![0; children.len()];
    let (mut count, mut previous) = (0, u32::MAX);
    for parent in children.iter().map(|child| child / NODE_ARITY as u32) {
        // Branch-free, because whether two children share a parent is unpredictable.
        indexes[count] = parent;
        count += usize::from(parent != previous);
        previous = parent;
    }
    indexes.truncate(count);
    IndexedValues { indexes, values: vec![Hash::ZERO; count] }
}

/// Consecutive new nodes of one level.
struct LevelPart<'a> {
    indexes: &'a [u32],
    nodes: &'a mut [Hash],
}

impl<'a> LevelPart<'a> {
    fn new(level: &'a mut IndexedValues<Hash>) -> Self {
        Self { indexes: &level.indexes, nodes: &mut level.values }
    }

    /// Removes and returns the nodes below `end_index`.
    fn take_front(&mut self, end_index: u32) -> Self {
        let front = ..self.indexes.partition_point(|index| *index < end_index);
        let parts = self.indexes.split_off(front).zip(self.nodes.split_off_mut(front));
        parts.map(|(indexes, nodes)| Self { indexes, nodes }).expect("one node for each index")
    }
}

struct LevelHasher<'a> {
    /// `None` if the table was empty.
    tree: Option<&'a StateTree>,
    path: ExecutionPath,
    width: VectorWidth,
}

impl LevelHasher<'_> {
    fn hash_inputs<const N: usize>(&self, domain: &Domain, inputs: &[&[u8; N]], outputs: &mut [Hash]) {
        if self.path == ExecutionPath::Tuned {
            return self.width.hash_many(domain, inputs, outputs);
        }
        outputs.iter_mut().zip(inputs).for_each(|(output, input)| *output = domain.hash_bytes(*input));
    }

    /// Hashes each of `parts[1..]` from the part below it. `parts[0]` lies at `first_level`.
    fn hash_parents(&self, first_level: usize, parts: &mut [LevelPart]) {
        for offset in 1..parts.len() {
            let (lower, upper) = parts.split_at_mut(offset);
            let old_groups =
                self.tree.map_or(&[][..], |tree| tree.get_sibling_groups(first_level + offset - 1));
            self.hash_level(old_groups, &lower[offset - 1], &mut upper[0]);
        }
    }

    /// The input of a parent is its element of `old_groups`, with `children` in place of the old ones.
    fn hash_level(&self, old_groups: &[[u8; NODE_BYTES]], children: &LevelPart, parents: &mut LevelPart) {
        let mut prefetched = parents.indexes.iter().filter(|_| self.path == ExecutionPath::Tuned);
        let mut prefetch_groups = |count| {
            prefetched.by_ref().take(count).for_each(|index| prefetch(old_groups, *index as usize, 1))
        };
        prefetch_groups(PREFETCH_DISTANCE);
        let mut children = children.indexes.iter().zip(&*children.nodes).peekable();
        let mut groups = [[0; NODE_BYTES]; HASH_BATCH_SIZE];
        for (indexes, outputs) in
            parents.indexes.chunks(HASH_BATCH_SIZE).zip(parents.nodes.chunks_mut(HASH_BATCH_SIZE))
        {
            for (group, index) in groups.iter_mut().zip(indexes) {
                *group = *old_groups.get(*index as usize).unwrap_or(&[0; NODE_BYTES]);
            }
            prefetch_groups(HASH_BATCH_SIZE);
            let (mut offset, last_index) = (0, indexes[indexes.len() - 1]);
            while let Some((child, hash)) = children.next_if(|it| it.0 / NODE_ARITY as u32 <= last_index) {
                offset += usize::from(child / NODE_ARITY as u32 != indexes[offset]);
                groups[offset].as_chunks_mut().0[*child as usize % NODE_ARITY] = hash.0;
            }
            self.hash_inputs(&Domain::STATE_NODE, &groups.each_ref()[..indexes.len()], outputs);
        }
    }
}
