//! Rehashes the ancestors of changed records.
//!
//! With a pool, a large update is split into runs of whole chunks. A thread hashes a run from its leaves to its chunk
//! roots, so threads meet once for each block, not once for each level.

use attestlog_types::hash::VectorWidth;
use attestlog_types::state::{CHUNK_LEVELS, LEAF_ACCOUNTS, LEAF_BYTES, NODE_ARITY, NODE_BYTES};
use attestlog_types::tables::Cell;
use attestlog_types::{Domain, Hash};
use zerocopy::IntoBytes;

use crate::concurrency::share_tasks;
use crate::memory::{MappedArray, prefetch};
use crate::undo::OldValues;
use crate::{ExecutionPath, LedgerConfig};

/// The lanes of the widest vector unit.
const HASH_BATCH_SIZE: usize = 16;
/// Blocks that change fewer leaves use one thread, because waking others costs more than they save.
/// See `journal/state-commitment.md`.
const MIN_PARALLEL_LEAF_COUNT: usize = 4096;
/// A run of chunks with more changed leaves is split into two tasks.
const MAX_TASK_LEAF_COUNT: usize = 1024;

/// Rehashes the ancestors of the ascending `slots`, and saves the old nodes in `undos`, which has one element for each
/// level up to the root.
pub(crate) fn update_levels(
    records: &MappedArray<Cell>,
    slots: &[u32],
    levels: &mut [MappedArray<Hash>],
    undos: &mut [OldValues<Hash>],
    config: &LedgerConfig,
    path: ExecutionPath,
) {
    list_parents::<{ LEAF_ACCOUNTS as u32 }>(slots, &mut undos[0]);
    for level in 1..undos.len() {
        let (lower, upper) = undos.split_at_mut(level);
        list_parents::<{ NODE_ARITY as u32 }>(&lower[level - 1].indexes, &mut upper[0]);
    }
    let is_large = path == ExecutionPath::Tuned && undos[0].indexes.len() >= MIN_PARALLEL_LEAF_COUNT;
    let pool = config.get_pool().filter(|pool| is_large && pool.current_num_threads() > 1);
    let leaves = records.as_padded_groups();
    let updater = Updater { leaves, path, width: config.vector_width };

    let chunk_parts = borrow_parts(levels, &mut undos[..=CHUNK_LEVELS]);
    match pool {
        Some(pool) => {
            let mut tasks = Vec::new();
            split_tasks(chunk_parts, &mut tasks);
            share_tasks(pool, tasks, |parts| updater.hash_chunks(parts));
        }
        None => updater.hash_chunks(chunk_parts),
    }
    updater.hash_parents(&mut borrow_parts(&mut levels[CHUNK_LEVELS..], &mut undos[CHUNK_LEVELS..]));
}

/// Sets `parents.indexes` to the distinct parents of the ascending `children`, and sizes `parents.values` to match.
fn list_parents<const ARITY: u32>(children: &[u32], parents: &mut OldValues<Hash>) {
    parents.indexes.resize(children.len(), 0);
    let (mut count, mut previous) = (0, u32::MAX);
    for parent in children.iter().map(|child| child / ARITY) {
        // Branch-free, because whether two children share a parent is unpredictable.
        parents.indexes[count] = parent;
        count += usize::from(parent != previous);
        previous = parent;
    }
    parents.indexes.truncate(count);
    parents.values.resize(count, Hash::ZERO);
}

/// The nodes of one level from `first_index`, and which of them to rehash.
struct LevelPart<'a> {
    first_index: usize,
    nodes: &'a mut [Hash],
    indexes: &'a [u32],
    /// Receives the old value of the node at each of `indexes`.
    old_nodes: &'a mut [Hash],
}

fn borrow_parts<'a>(
    levels: &'a mut [MappedArray<Hash>],
    undos: &'a mut [OldValues<Hash>],
) -> Vec<LevelPart<'a>> {
    let borrow_part = |(level, undo): (&'a mut MappedArray<Hash>, &'a mut OldValues<Hash>)| LevelPart {
        first_index: 0,
        nodes: level.as_padded_slice_mut(NODE_ARITY),
        indexes: &undo.indexes,
        old_nodes: &mut undo.values,
    };
    levels.iter_mut().zip(undos).map(borrow_part).collect()
}

impl LevelPart<'_> {
    fn split_at(self, node_index: usize) -> (Self, Self) {
        let left_count = self.indexes.partition_point(|&index| (index as usize) < node_index);
        let nodes = self.nodes.split_at_mut(node_index - self.first_index);
        let (indexes, old_nodes) =
            (self.indexes.split_at(left_count), self.old_nodes.split_at_mut(left_count));
        (
            Self {
                first_index: self.first_index,
                nodes: nodes.0,
                indexes: indexes.0,
                old_nodes: old_nodes.0,
            },
            Self { first_index: node_index, nodes: nodes.1, indexes: indexes.1, old_nodes: old_nodes.1 },
        )
    }
}

/// Splits a run of chunks into shorter runs. `parts` holds its levels from the leaves to the chunk roots.
fn split_tasks<'a>(parts: Vec<LevelPart<'a>>, tasks: &mut Vec<Vec<LevelPart<'a>>>) {
    let chunks = parts[CHUNK_LEVELS].indexes;
    if chunks.len() < 2 || parts[0].indexes.len() <= MAX_TASK_LEAF_COUNT {
        return tasks.push(parts);
    }
    let middle_chunk = chunks[chunks.len() / 2] as usize;
    let chunk_widths = (0..=CHUNK_LEVELS as u32).rev().map(|height| NODE_ARITY.pow(height));
    let (left, right) =
        parts.into_iter().zip(chunk_widths).map(|(part, width)| part.split_at(middle_chunk * width)).unzip();
    split_tasks(left, tasks);
    split_tasks(right, tasks);
}

struct Updater<'a> {
    leaves: &'a [[u8; LEAF_BYTES]],
    path: ExecutionPath,
    width: VectorWidth,
}

impl Updater<'_> {
    /// Hashes a run of chunks. `parts` holds its levels from the leaves to the chunk roots.
    fn hash_chunks(&self, mut parts: Vec<LevelPart>) {
        self.hash_part(&Domain::STATE_LEAF, &self.leaves[parts[0].first_index..], &mut parts[0]);
        self.hash_parents(&mut parts);
    }

    /// Hashes each of `parts[1..]` from the part below it.
    fn hash_parents(&self, parts: &mut [LevelPart]) {
        for level in 1..parts.len() {
            let (lower, upper) = parts.split_at_mut(level);
            let children = lower[level - 1].nodes.as_bytes().as_chunks::<NODE_BYTES>().0;
            self.hash_part(&Domain::STATE_NODE, children, &mut upper[0]);
        }
    }

    /// `part.nodes[i]` is the hash of `inputs[i]`.
    fn hash_part<const N: usize>(&self, domain: &Domain, inputs: &[[u8; N]], part: &mut LevelPart) {
        if self.path == ExecutionPath::Tuned {
            return self.hash_batches(domain, inputs, part);
        }
        for (&index, old_node) in part.indexes.iter().zip(&mut *part.old_nodes) {
            let offset = index as usize - part.first_index;
            *old_node = std::mem::replace(&mut part.nodes[offset], domain.hash_bytes(&inputs[offset]));
        }
    }

    fn hash_batches<const N: usize>(&self, domain: &Domain, inputs: &[[u8; N]], part: &mut LevelPart) {
        let LevelPart { first_index, nodes, indexes, old_nodes } = part;
        let get_offset = |index: &u32| *index as usize - *first_index;
        let mut later_batches = indexes.chunks(HASH_BATCH_SIZE);
        let mut prefetch_next_batch = |nodes: &[Hash]| {
            for offset in later_batches.next().unwrap_or_default().iter().map(get_offset) {
                prefetch(inputs, offset, 1);
                prefetch(nodes, offset, 1);
            }
        };
        prefetch_next_batch(nodes);
        let mut hashes = [Hash::ZERO; HASH_BATCH_SIZE];
        for (batch, old_nodes) in indexes.chunks(HASH_BATCH_SIZE).zip(old_nodes.chunks_mut(HASH_BATCH_SIZE)) {
            prefetch_next_batch(nodes);
            let mut batch_inputs = [&inputs[0]; HASH_BATCH_SIZE];
            batch_inputs.iter_mut().zip(batch).for_each(|(input, index)| *input = &inputs[get_offset(index)]);
            self.width.hash_many(domain, &batch_inputs[..batch.len()], &mut hashes[..batch.len()]);
            for ((index, old_node), hash) in batch.iter().zip(old_nodes).zip(&hashes) {
                *old_node = std::mem::replace(&mut nodes[get_offset(index)], *hash);
            }
        }
    }
}
