//! Finds an envelope in the executor's chain: in the blocks that are not final, and in the last final ones.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use attestlog_types::wire::{ServerMessage, encode_frame};
use attestlog_types::{Block, FinalityProof, Hash};
use bytes::Bytes;
use foldhash::HashMap;

/// A copy of an envelope arrives within this time of the first. A later one is refused as logged, and looked up.
const RETAINED_US: u64 = 2_000_000;
const MAX_RETAINED_ENTRIES: u64 = 1 << 17;

pub(super) struct RecentBlock {
    block: Arc<Block>,
    hashes: OnceLock<Vec<Hash>>,
    /// The frame of `ServerMessage::Finality`, once the block is final.
    pub(super) finality_frame: OnceLock<Bytes>,
}

impl RecentBlock {
    /// `hashes` are those of the block's envelopes, if the caller has them.
    pub fn new(block: Arc<Block>, hashes: Option<Vec<Hash>>) -> Arc<Self> {
        let hashes = hashes.map_or_else(OnceLock::new, OnceLock::from);
        Arc::new(Self { hashes, block, finality_frame: OnceLock::new() })
    }

    /// Returns the hashes of its envelopes, which the first call may have to compute.
    pub(super) fn get_hashes(&self) -> &[Hash] {
        let body = self.block.get_body();
        self.hashes.get_or_init(|| {
            body.get_envelopes().iter().map(|span| body.compute_envelope_hash(span)).collect()
        })
    }

    pub(super) fn set_finality(&self, proof: Box<FinalityProof>) {
        let _ = self.finality_frame.set(encode_frame(&ServerMessage::Finality(proof)));
    }

    pub(super) fn get_block(&self) -> &Block {
        &self.block
    }

    pub(super) fn get_weight(&self) -> usize {
        self.block.get_weight()
    }

    pub(super) fn encode_receipt(&self, envelope_index: usize, request_id: u64) -> Bytes {
        let (block, range) = (&self.block, &self.block.get_body().get_envelopes()[envelope_index].operations);
        encode_frame(&ServerMessage::Receipt {
            request_id,
            first_index: range.start as u32,
            results: block.get_results()[range.clone()].to_vec(),
            effects: block.get_effect_range(range.clone()).to_vec(),
            proof: block.get_entry_tree().prove_range(range.clone()),
        })
    }
}

#[derive(Default)]
pub(super) struct RecentBlocks {
    /// In ascending order of height.
    blocks: VecDeque<Arc<RecentBlock>>,
    /// By envelope hash, the height of the first block that holds it and its index there.
    locations: HashMap<Hash, (u64, usize)>,
}

impl RecentBlocks {
    pub fn contains_envelope(&self, hash: &Hash) -> bool {
        self.locations.contains_key(hash)
    }

    pub fn find_block(&self, height: u64) -> Option<&Arc<RecentBlock>> {
        self.blocks
            .binary_search_by_key(&height, |recent| recent.block.get_height())
            .ok()
            .map(|it| &self.blocks[it])
    }

    /// Returns the block of the envelope `hash` and its index there, if that block is final.
    pub fn find_final_envelope(&self, hash: &Hash) -> Option<(Arc<RecentBlock>, usize)> {
        let (height, index) = *self.locations.get(hash)?;
        self.find_block(height).filter(|it| it.finality_frame.get().is_some()).map(|it| (it.clone(), index))
    }

    pub fn get_tip(&self) -> Option<&Arc<RecentBlock>> {
        self.blocks.back()
    }

    /// Makes `recent` the tip.
    pub fn push_block(&mut self, recent: Arc<RecentBlock>) {
        let height = recent.block.get_height();
        self.roll_back(height - 1, recent.block.get_header().parent_hash);
        for (index, hash) in recent.get_hashes().iter().enumerate() {
            self.locations.entry(*hash).or_insert((height, index));
        }
        self.blocks.push_back(recent);
    }

    /// Drops the blocks above the parent, or all if they are of another chain, as after a state sync.
    fn roll_back(&mut self, parent_height: u64, parent_hash: Hash) {
        let is_dropped = |tip: &mut Arc<RecentBlock>| {
            tip.block.get_height() > parent_height || tip.block.get_hash() != parent_hash
        };
        while let Some(recent) = self.blocks.pop_back_if(is_dropped) {
            self.remove_locations(&recent);
        }
    }

    /// Returns the dropped blocks, which take a while to free.
    pub fn drop_old_blocks(&mut self, head: &Block) -> Vec<Arc<RecentBlock>> {
        let is_old = |recent: &mut Arc<RecentBlock>| {
            let (header, head) = (recent.block.get_header(), head.get_header());
            header.timestamp_us + RETAINED_US < head.timestamp_us
                || header.get_end_position() + MAX_RETAINED_ENTRIES < head.first_position
        };
        let dropped: Vec<_> = std::iter::from_fn(|| self.blocks.pop_front_if(is_old)).collect();
        dropped.iter().for_each(|recent| self.remove_locations(recent));
        dropped
    }

    fn remove_locations(&mut self, recent: &RecentBlock) {
        for hash in recent.get_hashes() {
            if let Some(location) = self.locations.remove(hash).filter(|it| it.0 != recent.block.get_height())
            {
                self.locations.insert(*hash, location);
            }
        }
    }
}
