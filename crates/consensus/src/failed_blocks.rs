//! The blocks from which a blocking set dissented. Verifiers report such a block until its height is final, so
//! this must outlive the block's tree node.

use std::collections::VecDeque;

use crate::block_tree::BlockId;

/// Far more than the reports of honest verifiers can name at once.
const MAX_FAILED_BLOCKS: usize = 256;

/// Oldest first.
#[derive(Debug, Default)]
pub(crate) struct FailedBlocks(VecDeque<BlockId>);

impl FailedBlocks {
    pub fn contains(&self, id: BlockId) -> bool {
        self.0.contains(&id)
    }

    pub fn insert(&mut self, id: BlockId) {
        self.0.retain(|known| *known != id);
        if self.0.len() == MAX_FAILED_BLOCKS {
            self.0.pop_front();
        }
        self.0.push_back(id);
    }

    pub fn remove_final_heights(&mut self, final_height: u64) {
        self.0.retain(|id| id.height > final_height);
    }
}
