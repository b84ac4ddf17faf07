//! Bounds a block's timestamp on both sides. This is local policy: safety depends on none of it.

use attestlog_types::Committee;

use super::Core;
use crate::block_tree::{BlockId, TreeNode, get_block_id};

/// How long building and delivering a block may take.
const MAX_DELIVERY_US: u64 = 3_000_000;
/// What remains of the age limit for delivering a block that is proposed again.
const CARRY_OVER_MARGIN_US: u64 = 1_000_000;

/// Returns how old a block may be when it reaches a verifier. The limit doubles with each cycle of views without
/// finality, so that neither a slow network nor a wrong time can halt the log.
pub fn compute_max_block_age_us(committee: &Committee, failed_cycle_count: u64) -> u64 {
    let max_age_us = MAX_DELIVERY_US + u64::from(committee.max_clock_skew_ms) * 1000;
    max_age_us.saturating_mul(1 << failed_cycle_count.min(63))
}

impl Core {
    /// A4: returns whether the timestamps of `id` and its ancestors permit an attestation, and waits for one that
    /// is too late. The base is exempt, because a quorum has accepted its timestamp.
    pub(super) fn poll_timestamp(&mut self, id: BlockId) -> bool {
        let Some(header) = self.tree.find_header(id) else { return false };
        let wait_us = header.timestamp_us.saturating_sub(self.get_max_timestamp_us());
        id == self.rules.get_base()
            || (self.check_arrival_times(id)
                && self.clock.poll_deadline(self.clock.get_now_us().saturating_add(wait_us)))
    }

    /// Returns whether verifiers that have not seen the block of `node` would attest it.
    pub(super) fn is_timestamp_current(&self, node: &TreeNode) -> bool {
        let min_timestamp_us = self.get_min_timestamp_us().saturating_add(CARRY_OVER_MARGIN_US);
        (min_timestamp_us..=self.get_max_timestamp_us()).contains(&node.block.get_header().timestamp_us)
    }

    pub(super) fn get_max_timestamp_us(&self) -> u64 {
        self.clock.now.wall_us.saturating_add(u64::from(self.committee.max_clock_skew_ms) * 1000)
    }

    pub fn get_max_block_age_us(&self) -> u64 {
        compute_max_block_age_us(&self.committee, self.count_failed_cycles())
    }

    fn get_min_timestamp_us(&self) -> u64 {
        self.clock.now.wall_us.saturating_sub(self.get_max_block_age_us())
    }

    /// An attestation covers the block's ancestors, so each that no quorum has accepted must have arrived in time.
    /// This runs on a proposal's arrival and the result is kept, so a slow execution makes no block too old.
    fn check_arrival_times(&mut self, id: BlockId) -> bool {
        let lock = self.rules.get_lock();
        let lock_height = if lock.view == self.rules.get_view() { lock.block.height } else { 0 };
        let accepted_height = lock_height.max(self.rules.get_base().height).max(self.get_certified_height());
        let ancestors = self.tree.iter_ancestors(id).take(id.height.saturating_sub(accepted_height) as usize);
        let unchecked_ids: Vec<_> =
            ancestors.filter(|node| !node.is_timely).map(|node| get_block_id(&node.block)).collect();
        let (min_timestamp_us, mut are_timely) = (self.get_min_timestamp_us(), true);
        for id in unchecked_ids {
            let node = self.tree.get_node_mut(id).expect("the tree has listed the block");
            node.is_timely = node.block.get_header().timestamp_us >= min_timestamp_us;
            are_timely &= node.is_timely;
        }
        are_timely
    }
}
