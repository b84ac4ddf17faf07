//! Checks a block's timestamp. This is local policy: safety depends on none of it.
//!
//! Only a timestamp in the future delays a vote. An old block may have been signed before a long handover, and a
//! verifier that refused it would let another block take its height.

use super::Core;
use crate::ComplaintReason;
use crate::block_tree::BlockId;

/// How long building and delivering a block may take.
const MAX_DELIVERY_US: u64 = 3_000_000;

impl Core {
    /// A4: returns whether the timestamp of `id` permits an attestation, and otherwise requests a tick for that time.
    /// The base is exempt, because a quorum has accepted its timestamp.
    pub(super) fn poll_timestamp(&mut self, id: BlockId) -> bool {
        let Some(header) = self.protocol.tree.find_header(id) else { return false };
        let wait_us = header.timestamp_us.saturating_sub(self.context.get_max_timestamp_us());
        id == self.protocol.rules.get_base()
            || self.context.clock.poll_deadline(self.context.clock.get_now_us().saturating_add(wait_us))
    }

    /// Complains about a leader whose newest block stays stale while its view finalizes blocks. An inherited block
    /// can have any age, but an honest leader cuts a current one as soon as the inherited ones become final.
    pub(super) fn evaluate_timestamps(&mut self) {
        let max_age_us = MAX_DELIVERY_US + self.context.get_max_clock_skew_us();
        let min_timestamp_us = self.context.clock.now.wall_us.saturating_sub(max_age_us);
        let newest_header = self
            .protocol
            .iter_current_proposals()
            .next_back()
            .and_then(|it| self.protocol.tree.find_header(it.get_block()));
        let is_stale = self.protocol.view.has_finality
            && !self.is_overloaded()
            && newest_header.is_some_and(|header| header.timestamp_us < min_timestamp_us);
        let now_us = self.context.clock.get_now_us();
        self.verifier.stale_since_us = is_stale.then(|| self.verifier.stale_since_us.unwrap_or(now_us));
        if let Some(stale_since_us) = self.verifier.stale_since_us
            && self.context.clock.poll_deadline(stale_since_us + self.context.config.progress_timeout_us / 2)
        {
            self.record_suspicion(ComplaintReason::Backdating);
            self.object_to_view(ComplaintReason::Backdating);
        }
    }
}
