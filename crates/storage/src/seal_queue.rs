//! The blocks that wait to be sealed.
//!
//! Without it, a sealer that falls behind reads each block back from the journal and hashes it again. That
//! doubles its cost, so it stays behind. See `journal/cpu-per-transfer.md`.

use std::collections::BTreeMap;

use attestlog_types::{Block, EncodedBlock, Hash};

pub(crate) struct SealQueue {
    blocks: BTreeMap<(u64, Hash), EncodedBlock>,
    size_bytes: usize,
    capacity_bytes: usize,
}

fn estimate_bytes(block: &EncodedBlock) -> usize {
    size_of::<EncodedBlock>() + block.as_bytes().len()
}

impl SealQueue {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { blocks: BTreeMap::new(), size_bytes: 0, capacity_bytes }
    }

    /// A full queue ignores `block`, because the older ones are needed first.
    pub fn push_block(&mut self, block: &Block) {
        let encoded = EncodedBlock::from(block);
        let size_bytes = self.size_bytes + estimate_bytes(&encoded);
        if size_bytes <= self.capacity_bytes
            && self.blocks.insert((block.get_height(), block.get_hash()), encoded).is_none()
        {
            self.size_bytes = size_bytes;
        }
    }

    /// Removes every block up to `height`, and returns the one with `hash` if it was queued.
    pub fn take_block(&mut self, height: u64, hash: Hash) -> Option<EncodedBlock> {
        let mut found = None;
        while let Some(entry) = self.blocks.first_entry().filter(|entry| entry.key().0 <= height) {
            let (key, block) = entry.remove_entry();
            self.size_bytes -= estimate_bytes(&block);
            found = found.or((key.1 == hash).then_some(block));
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::TestCluster;
    use attestlog_types::{BlockBody, Header};

    use super::*;

    fn build_child(parent: &Header, elapsed_us: u64) -> Block {
        let timestamp_us = parent.timestamp_us + elapsed_us;
        Block::assemble(parent, timestamp_us, BlockBody::default(), Vec::new(), Hash::ZERO, Hash::ZERO)
    }

    #[test]
    fn full_queue_keeps_the_oldest_blocks_and_a_take_frees_their_forks() {
        let genesis = TestCluster::new(&[1], 1, 1).genesis;
        let [first, fork] = [1, 2].map(|elapsed_us| build_child(genesis.get_header(), elapsed_us));
        let second = build_child(first.get_header(), 1);
        let mut queue = SealQueue::new(2 * estimate_bytes(&(&first).into()));
        [&fork, &first, &second].into_iter().for_each(|block| queue.push_block(block));
        assert_eq!(queue.take_block(1, first.get_hash()).unwrap().as_bytes(), first.as_bytes());
        assert_eq!(queue.size_bytes, 0);
        assert!(queue.take_block(2, second.get_hash()).is_none());
    }
}
