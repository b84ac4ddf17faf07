//! The blocks above the final one, on every fork, and what is known about each.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use attestlog_types::record::Record;
use attestlog_types::{Block, Certificate, Hash, Header};

pub(crate) type BlockId = crate::rules::BlockId<Hash>;

/// Verifiers attest at most this far above the highest finality, which bounds every unfinalized chain.
pub(crate) const MAX_ATTESTED_DEPTH: u64 = 24;
/// Garbage collection keeps this many ancestors of a block that consensus refers to.
pub(crate) const RETAINED_DEPTH: u64 = 64;
// A new leader must be able to execute a base and the blocks that it carries over, each up to the attested depth.
const _: () = assert!(RETAINED_DEPTH >= 2 * MAX_ATTESTED_DEPTH);
/// Certified blocks are buffered up to this far above the final height.
pub(crate) const REPLAY_WINDOW_BLOCKS: u64 = 4096;
/// Recent final blocks are kept for peers that missed one, and for late dissent.
const MAX_RECENT_BLOCKS: usize = 64;
const MAX_RECENT_ENTRIES: usize = 1 << 16;
const MAX_RECENT_HASHES: usize = 1024;

pub(crate) fn get_block_id(block: &Block) -> BlockId {
    BlockId { height: block.get_height(), hash: block.get_hash() }
}

pub(crate) fn get_parent_id(block: &Block) -> BlockId {
    BlockId { height: block.get_height().saturating_sub(1), hash: block.get_header().parent_hash }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Unexecuted,
    Matched,
    /// The block is invalid, or local execution differs from its header.
    Failed,
}

#[derive(Debug)]
pub(crate) struct TreeNode {
    pub block: Arc<Block>,
    pub verdict: Verdict,
    pub is_persisted: bool,
    pub is_built_locally: bool,
}

#[derive(Debug)]
pub(crate) struct BlockTree {
    final_header: Header,
    nodes: BTreeMap<BlockId, TreeNode>,
    /// The written blocks that garbage collection dropped. Any attested block can still become a base.
    evicted_ids: BTreeSet<BlockId>,
    /// By height, the hashes above the final height that a finality certificate covers.
    certified_hashes: BTreeMap<u64, Hash>,
    /// By height, the finality certificates above the final height.
    certificates: BTreeMap<u64, Certificate>,
    /// Ends with the hash of `final_header`.
    recent_hashes: VecDeque<Hash>,
    recent_blocks: VecDeque<Arc<Block>>,
    /// The height at which finality certificates first contradicted each other.
    fork_height: Option<u64>,
}

impl BlockTree {
    pub fn new(final_header: Header) -> Self {
        Self {
            final_header,
            nodes: BTreeMap::new(),
            evicted_ids: BTreeSet::new(),
            certified_hashes: BTreeMap::new(),
            certificates: BTreeMap::new(),
            recent_hashes: VecDeque::from([final_header.compute_hash()]),
            recent_blocks: VecDeque::new(),
            fork_height: None,
        }
    }

    pub fn get_final_header(&self) -> &Header {
        &self.final_header
    }

    pub fn get_final_height(&self) -> u64 {
        self.final_header.height
    }

    pub fn get_final_block(&self) -> BlockId {
        BlockId { height: self.final_header.height, hash: self.recent_hashes[self.recent_hashes.len() - 1] }
    }

    pub fn get_node(&self, id: BlockId) -> Option<&TreeNode> {
        self.nodes.get(&id)
    }

    pub fn get_node_mut(&mut self, id: BlockId) -> Option<&mut TreeNode> {
        self.nodes.get_mut(&id)
    }

    pub fn is_evicted(&self, id: BlockId) -> bool {
        self.evicted_ids.contains(&id)
    }

    pub fn get_block_count(&self) -> usize {
        self.nodes.len()
    }

    /// Iterates in ascending order of height over the blocks that local execution did not reproduce.
    pub fn iter_failed_blocks(&self) -> impl Iterator<Item = BlockId> {
        self.nodes.iter().filter(|(_, node)| node.verdict == Verdict::Failed).map(|(id, _)| *id)
    }

    pub fn has_block_above(&self, height: u64) -> bool {
        self.nodes.last_key_value().is_some_and(|(id, _)| id.height > height)
    }

    /// Also finds recent final blocks.
    pub fn find_block(&self, id: BlockId) -> Option<&Arc<Block>> {
        let find_recent = || self.recent_blocks.iter().find(|block| get_block_id(block) == id);
        self.get_node(id).map(|node| &node.block).or_else(find_recent)
    }

    pub fn find_header(&self, id: BlockId) -> Option<&Header> {
        if id == self.get_final_block() {
            return Some(&self.final_header);
        }
        self.get_node(id).map(|node| node.block.get_header())
    }

    /// Returns the block's node, or `None` if its height is already final.
    pub fn insert_block(&mut self, block: Arc<Block>) -> Option<&mut TreeNode> {
        let id = get_block_id(&block);
        if id.height <= self.get_final_height() {
            return None;
        }
        if self.is_certified(id) {
            self.mark_certified(get_parent_id(&block));
        }
        Some(self.nodes.entry(id).or_insert(TreeNode {
            block,
            verdict: Verdict::Unexecuted,
            is_persisted: false,
            is_built_locally: false,
        }))
    }

    /// Iterates from `id` towards the final block, for as long as the blocks are present.
    pub fn iter_ancestors(&self, id: BlockId) -> impl Iterator<Item = &TreeNode> {
        std::iter::successors(self.get_node(id), |node| self.get_node(get_parent_id(&node.block)))
    }

    /// Returns the block at `height` on the chain of `id`, or else the first missing block on the way.
    fn find_ancestor(&self, mut id: BlockId, height: u64) -> Result<BlockId, BlockId> {
        while id.height > height {
            id = get_parent_id(&self.get_node(id).ok_or(id)?.block);
        }
        Ok(id)
    }

    /// Returns the highest block above the final height that the chain of `id` lacks.
    pub fn find_missing_ancestor(&self, id: BlockId) -> Option<BlockId> {
        self.find_ancestor(id, self.get_final_height()).err()
    }

    /// Whether `id` is known to be the final block or one of its ancestors.
    pub fn is_final(&self, id: BlockId) -> bool {
        self.find_final_hash(id.height) == Some(id.hash)
    }

    fn find_final_hash(&self, height: u64) -> Option<Hash> {
        let depth = self.get_final_height().checked_sub(height)?;
        self.recent_hashes.iter().rev().nth(depth as usize).copied()
    }

    pub fn record_fork(&mut self, height: u64) {
        self.fork_height.get_or_insert(height);
    }

    pub fn get_fork_height(&self) -> Option<u64> {
        self.fork_height
    }

    /// Whether `id` is known to equal or descend from `ancestor`.
    pub fn is_descendant(&self, id: BlockId, ancestor: BlockId) -> bool {
        let Ok(reached) = self.find_ancestor(id, ancestor.height.max(self.get_final_height())) else {
            return false;
        };
        reached == ancestor
            || (ancestor.height < reached.height && self.is_final(reached) && self.is_final(ancestor))
    }

    /// Whether `id` can no longer become final, or already is.
    pub fn is_obsolete(&self, id: BlockId) -> bool {
        id.height <= self.get_final_height()
            || self
                .find_ancestor(id, self.get_final_height())
                .is_ok_and(|root| root != self.get_final_block())
    }

    /// Returns the blocks above `ancestor` up to `id` in ascending order, if they are all present.
    pub fn get_path(&self, ancestor: BlockId, id: BlockId) -> Option<Vec<&TreeNode>> {
        let length = id.height.checked_sub(ancestor.height)? as usize;
        let mut path: Vec<_> = self.iter_ancestors(id).take(length).collect();
        path.reverse();
        (path.first().map_or(id, |node| get_parent_id(&node.block)) == ancestor).then_some(path)
    }

    /// Appends a record for each unwritten block on the chain of `id`, parents first.
    pub fn persist_chain(&mut self, mut id: BlockId, records: &mut Vec<Record>) {
        let first_index = records.len();
        while let Some(node) = self.nodes.get_mut(&id) {
            if !std::mem::replace(&mut node.is_persisted, true) {
                records.push(Record::Block(node.block.clone()));
            }
            id = get_parent_id(&node.block);
        }
        records[first_index..].reverse();
    }

    pub fn is_certified(&self, id: BlockId) -> bool {
        self.certified_hashes.get(&id.height) == Some(&id.hash)
    }

    /// Iterates in ascending order over the `heights` whose certified hash is known, with or without the block.
    pub fn iter_certified_heights(&self, heights: Range<u64>) -> impl Iterator<Item = u64> {
        self.certified_hashes.range(heights).map(|(height, _)| *height)
    }

    pub fn get_certified_node(&self, height: u64) -> Option<&TreeNode> {
        self.get_node(BlockId { height, hash: *self.certified_hashes.get(&height)? })
    }

    /// Iterates in ascending order over the certified blocks that are present.
    pub fn iter_certified_nodes(&self) -> impl DoubleEndedIterator<Item = &TreeNode> {
        self.certified_hashes.iter().filter_map(|(&height, &hash)| self.get_node(BlockId { height, hash }))
    }

    /// Records that a verified finality certificate covers `id`, and therefore its ancestors.
    pub fn mark_certified(&mut self, mut id: BlockId) {
        loop {
            let known_hash =
                self.certified_hashes.get(&id.height).copied().or(self.find_final_hash(id.height));
            if known_hash.is_some_and(|hash| hash != id.hash) {
                self.record_fork(id.height);
            }
            if known_hash.is_some() || id.height <= self.get_final_height() {
                return;
            }
            self.certified_hashes.insert(id.height, id.hash);
            let Some(node) = self.nodes.get_mut(&id) else { return };
            // A final block gets a second execution before a failure starts a state sync.
            if node.verdict == Verdict::Failed {
                node.verdict = Verdict::Unexecuted;
            }
            id = get_parent_id(&node.block);
        }
    }

    /// `certificate` is a verified finality certificate.
    pub fn insert_certificate(&mut self, certificate: &Certificate) {
        let id = BlockId { height: certificate.vote.height, hash: certificate.vote.block_hash };
        self.mark_certified(id);
        if id.height > self.get_final_height() {
            self.certificates.entry(id.height).or_insert_with(|| certificate.clone());
        }
    }

    pub fn get_certificate_count(&self) -> usize {
        self.certificates.len()
    }

    /// Iterates in descending order over the finality certificates at or below `max_height`.
    pub fn iter_certificates(&self, max_height: u64) -> impl Iterator<Item = &Certificate> {
        self.certificates.range(..=max_height).rev().map(|(_, certificate)| certificate)
    }

    /// `blocks` are consecutive and follow the final block.
    pub fn finalize_blocks(&mut self, blocks: &[Arc<Block>]) {
        for block in blocks {
            self.final_header = *block.get_header();
            self.recent_hashes.push_back(block.get_hash());
            self.recent_blocks.push_back(block.clone());
        }
        self.recent_hashes.drain(..self.recent_hashes.len().saturating_sub(MAX_RECENT_HASHES));
        let mut entry_count = 0;
        let retained_count = (self.recent_blocks.iter().rev().take(MAX_RECENT_BLOCKS))
            .take_while(|block| {
                let has_capacity = entry_count < MAX_RECENT_ENTRIES;
                entry_count += block.get_results().len();
                has_capacity
            })
            .count();
        self.recent_blocks.drain(..self.recent_blocks.len() - retained_count);
        self.remove_final_heights();
    }

    /// Continues from a state that came from peers. Every verdict was reached on the replaced state.
    pub fn install_checkpoint(&mut self, header: Header) {
        self.final_header = header;
        self.recent_hashes = VecDeque::from([header.compute_hash()]);
        self.recent_blocks.clear();
        self.remove_final_heights();
        for node in self.nodes.values_mut() {
            node.verdict = Verdict::Unexecuted;
            node.is_persisted = false;
        }
    }

    fn remove_final_heights(&mut self) {
        let height = self.get_final_height() + 1;
        self.nodes = self.nodes.split_off(&BlockId { height, hash: Hash::ZERO });
        self.evicted_ids = self.evicted_ids.split_off(&BlockId { height, hash: Hash::ZERO });
        self.certified_hashes = self.certified_hashes.split_off(&height);
        self.certificates = self.certificates.split_off(&height);
    }

    /// Drops every block other than `retained_ids` and the lowest certified blocks, which are kept up to
    /// `max_unexecuted_entries`. A dropped block stays on disk if it was written, and can be loaded again.
    pub fn collect_garbage(&mut self, retained_ids: &BTreeSet<BlockId>, max_unexecuted_entries: u64) {
        let mut entry_count = 0;
        let first_excess = self.iter_certified_nodes().find(|node| {
            if node.verdict != Verdict::Matched {
                entry_count += u64::from(node.block.get_header().entry_count);
            }
            entry_count > max_unexecuted_entries
        });
        let window_end = self.get_final_height() + REPLAY_WINDOW_BLOCKS;
        let max_height = first_excess.map_or(window_end, |node| node.block.get_height().min(window_end));
        let top_height = self.certified_hashes.last_key_value().map_or(0, |(height, _)| *height);

        let certified_hashes = &self.certified_hashes;
        let dropped_nodes = self.nodes.extract_if(.., |id, _| {
            !retained_ids.contains(id)
                && (id.height > max_height || certified_hashes.get(&id.height) != Some(&id.hash))
        });
        self.evicted_ids.extend(dropped_nodes.filter(|(_, node)| node.is_persisted).map(|(id, _)| id));
        let is_retained = |height: u64| height <= window_end || height + RETAINED_DEPTH > top_height;
        self.certified_hashes.retain(|height, _| is_retained(*height));
        self.certificates.retain(|height, _| is_retained(*height));
    }
}
