//! Why proposed blocks got no lock. Verifiers report such a block until its height is final, so this must
//! outlive the block's tree node.

use std::collections::VecDeque;

use crate::block_tree::BlockId;

/// Far more than the reports of honest verifiers can name at once.
const MAX_FAILED_BLOCKS: usize = 256;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct BlockFailures {
    pub has_blocking_dissent: bool,
    /// The views that proposed the block and ended without a lock although their sequencer stayed up.
    pub failed_view_count: u32,
}

/// Oldest first.
#[derive(Debug, Default)]
pub(crate) struct FailedBlocks(VecDeque<(BlockId, BlockFailures)>);

impl FailedBlocks {
    pub fn get_failures(&self, id: BlockId) -> BlockFailures {
        self.0.iter().find(|(known, _)| *known == id).map(|(_, failures)| *failures).unwrap_or_default()
    }

    pub fn record_failure(&mut self, id: BlockId, update: impl FnOnce(&mut BlockFailures)) {
        let mut failures = self.get_failures(id);
        update(&mut failures);
        self.0.retain(|(known, _)| *known != id);
        if self.0.len() == MAX_FAILED_BLOCKS {
            self.0.pop_front();
        }
        self.0.push_back((id, failures));
    }

    pub fn remove_final_heights(&mut self, final_height: u64) {
        self.0.retain(|(id, _)| id.height > final_height);
    }
}
