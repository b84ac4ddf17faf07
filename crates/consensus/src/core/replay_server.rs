//! Answers requests for ranges of final blocks. A verifier without spare capacity leaves most of them to other peers,
//! because the quorum may be waiting for it while the requester is missing. See `journal/faults-at-the-rate.md`.

use attestlog_types::NodeIndex;

use super::replay::MAX_TRANSIT_BLOCKS;
use super::{Context, ProtocolState};
use crate::{Action, MAX_FINAL_BLOCKS, Message, Recipients};

/// A verifier that needs longer to execute and sync a live block has no spare capacity.
const MAX_SPARE_BLOCK_US: u64 = 20_000;
/// It then serves one request in this many, so that a catch-up also ends if all peers are busy.
const BUSY_SERVING_PERIOD: u64 = 4;

#[derive(Debug, Default)]
pub(super) struct ReplayServer {
    busy_request_count: u64,
}

impl ReplayServer {
    /// `local_us` is this verifier's own time for its last block.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        protocol: &ProtocolState,
        to: NodeIndex,
        (from_height, max_blocks): (u64, u32),
        local_us: u64,
    ) {
        let final_height = protocol.tree.get_final_height();
        // A sequencer may be the only honest one, and a verifier near the head may be needed for the next vote.
        let is_deferrable = !context.committee.is_sequencer(to)
            && from_height.saturating_add(4 * MAX_TRANSIT_BLOCKS) < final_height;
        // A stalled log gives this verifier no work, whatever its last block took.
        let is_busy = local_us > MAX_SPARE_BLOCK_US
            && context.clock.get_now_us() < protocol.last_finalized_us + context.config.resend_interval_us;
        self.busy_request_count += u64::from(is_deferrable && is_busy);
        let refusal = |final_height| Message::BlocksUnavailable { from_height, final_height };
        if !(1..=final_height).contains(&from_height) {
            context.outbox.send(Recipients::Node(to), refusal(final_height));
        } else if is_deferrable && is_busy && !self.busy_request_count.is_multiple_of(BUSY_SERVING_PERIOD) {
            context.outbox.send(Recipients::Node(to), refusal(0));
        } else {
            let max_blocks = max_blocks.clamp(1, MAX_FINAL_BLOCKS);
            context.outbox.actions.push(Action::ServeBlocks { to, from_height, max_blocks });
        }
    }
}
