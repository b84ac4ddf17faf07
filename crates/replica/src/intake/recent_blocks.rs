//! Finds an envelope in the executor's chain: in the blocks that are not final, and in the last final ones.

use std::collections::VecDeque;
use std::hash::BuildHasher;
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

/// The low half of a block's height, and the index of an envelope in that block.
type Location = (u32, u32);

#[derive(Default)]
pub(super) struct RecentBlocks {
    /// Their heights are consecutive.
    blocks: VecDeque<Arc<RecentBlock>>,
    /// By a keyed fingerprint of the envelope's hash, the first block that holds it. Removing an entry would cost a cache
    /// miss, so a lookup checks it against the block, and the older map is cleared once all its blocks are dropped.
    locations: HashMap<u64, Location>,
    older_locations: HashMap<u64, Location>,
    /// The tip's height when `locations` became `older_locations`.
    older_height: u64,
    fingerprint_hasher: foldhash::quality::RandomState,
}

impl RecentBlocks {
    fn compute_fingerprint(&self, hash: &Hash) -> u64 {
        let (halves, _) = hash.0.as_chunks();
        self.fingerprint_hasher.hash_one((u128::from_le_bytes(halves[0]), u128::from_le_bytes(halves[1])))
    }

    fn find_envelope(&self, hash: &Hash) -> Option<(&Arc<RecentBlock>, usize)> {
        let fingerprint = self.compute_fingerprint(hash);
        [&self.locations, &self.older_locations].into_iter().find_map(|locations| {
            let (height, index) = *locations.get(&fingerprint)?;
            let offset = height.wrapping_sub(self.blocks.front()?.block.get_height() as u32);
            let (recent, index) = (self.blocks.get(offset as usize)?, index as usize);
            (recent.get_hashes().get(index) == Some(hash)).then_some((recent, index))
        })
    }

    pub fn contains_envelope(&self, hash: &Hash) -> bool {
        self.find_envelope(hash).is_some()
    }

    pub fn find_block(&self, height: u64) -> Option<&Arc<RecentBlock>> {
        self.blocks.get(height.checked_sub(self.blocks.front()?.block.get_height())? as usize)
    }

    /// Returns the block of the envelope `hash` and its index there, if that block is final.
    pub fn find_final_envelope(&self, hash: &Hash) -> Option<(Arc<RecentBlock>, usize)> {
        let (recent, index) = self.find_envelope(hash)?;
        recent.finality_frame.get().map(|_| (recent.clone(), index))
    }

    pub fn get_tip(&self) -> Option<&Arc<RecentBlock>> {
        self.blocks.back()
    }

    /// Makes `recent` the tip.
    pub fn push_block(&mut self, recent: Arc<RecentBlock>) {
        let height = recent.block.get_height();
        self.roll_back(height - 1, recent.block.get_header().parent_hash);
        for (index, hash) in recent.get_hashes().iter().enumerate() {
            if !self.contains_envelope(hash) {
                self.locations.insert(self.compute_fingerprint(hash), (height as u32, index as u32));
            }
        }
        self.blocks.push_back(recent);
    }

    /// Drops the blocks above the parent, or all if they are of another chain, as after a state sync.
    fn roll_back(&mut self, parent_height: u64, parent_hash: Hash) {
        let is_dropped = |tip: &mut Arc<RecentBlock>| {
            tip.block.get_height() > parent_height || tip.block.get_hash() != parent_hash
        };
        while let Some(recent) = self.blocks.pop_back_if(is_dropped) {
            // Forks would otherwise fill the map while no block becomes final.
            for hash in recent.get_hashes() {
                if !self.contains_envelope(hash) {
                    self.locations.remove(&self.compute_fingerprint(hash));
                }
            }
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
        if self.blocks.front().is_none_or(|oldest| oldest.block.get_height() > self.older_height) {
            std::mem::swap(&mut self.locations, &mut self.older_locations);
            self.locations.clear();
            self.older_height = self.get_tip().map_or(0, |tip| tip.block.get_height());
        }
        dropped
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::{TestCluster, build_unexecuted_block};
    use attestlog_types::{Operation, TransferId};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn exactly_the_envelopes_of_retained_blocks_are_found_through_forks_and_expiry() {
        let (keys, mut random) = (TestCluster::new(&[1], 1, 0), StdRng::seed_from_u64(1));
        let (mut recent_blocks, mut headers) = (RecentBlocks::default(), vec![*keys.genesis.get_header()]);
        let (mut locations, mut final_height) = (Vec::new(), 0);
        for number in 0..300 {
            if random.random_ratio(1, 4) {
                headers.truncate(random.random_range(final_height..headers.len()) + 1);
            }
            let envelope =
                keys.sign_envelope(vec![Operation::new_transfer(TransferId::new(1, number), 1, 2, 3)]);
            let (parent, hash) = (headers[headers.len() - 1], envelope.compute_hash());
            let block = Arc::new(build_unexecuted_block(
                &parent,
                parent.timestamp_us + RETAINED_US / 10,
                &[envelope],
            ));
            headers.push(*block.get_header());
            locations.push((hash, block.get_hash()));
            recent_blocks.push_block(RecentBlock::new(block.clone(), None));
            if random.random_ratio(1, 3) {
                final_height = headers.len() - 1;
                recent_blocks.drop_old_blocks(&block);
            }
            let retained = Vec::from_iter(
                headers[final_height.saturating_sub(10)..].iter().map(|header| header.compute_hash()),
            );
            for (hash, block_hash) in &locations {
                let found = recent_blocks.find_envelope(hash).map(|(recent, _)| recent.block.get_hash());
                assert_eq!(found, retained.contains(block_hash).then_some(*block_hash), "block {number}");
            }
            let entry_count = recent_blocks.locations.len() + recent_blocks.older_locations.len();
            assert!(entry_count <= 60, "{entry_count} entries after block {number}");
        }
    }
}
