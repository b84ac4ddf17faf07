//! Plans the replay of ended epochs, whose certificates prove nothing because their keys are retired.
//!
//! Each block must have a hash link to a known boundary, so the ranges are fetched from the boundary down.

use std::ops::Range;

use super::{Context, ProtocolState};
use crate::block_tree::{REPLAY_WINDOW_BLOCKS, get_parent_id};

/// Marks the next known boundary as certified, since garbage collection may have dropped its hash. Returns
/// false if it lies beyond the replay window, so that the next block cannot be linked to it.
pub(super) fn anchor_replay(context: &Context, protocol: &mut ProtocolState) -> bool {
    let (epochs, next_height) = (&context.membership.epochs, protocol.tree.get_final_height() + 1);
    let Some(proof) = epochs.get_proof(epochs.find_epoch(next_height)) else { return true };
    protocol.tree.insert_certificate(&proof.certificate);
    proof.boundary.height < next_height + REPLAY_WINDOW_BLOCKS
}

/// Returns the part of `gap` whose reply can be verified now. In an ended epoch that is one range of at most
/// `range_length` blocks, which ends with a certified hash.
pub(super) fn select_verifiable_range(
    context: &Context,
    protocol: &mut ProtocolState,
    gap: Range<u64>,
    range_length: u64,
) -> Option<Range<u64>> {
    if gap.start > context.membership.epochs.get_latest().get_base_header().height {
        return Some(gap);
    }
    // Garbage collection drops the hashes beyond the window, which can include that of a retained block's parent.
    if let Some(parent) = protocol.tree.get_certified_node(gap.end).map(|node| get_parent_id(&node.block)) {
        protocol.tree.mark_certified(parent);
    }
    let mut heights = protocol.tree.iter_certified_heights(gap.clone());
    let lowest_height = heights.next()?;
    let end =
        heights.take_while(|height| *height < gap.start + range_length).last().unwrap_or(lowest_height) + 1;
    Some(gap.start.max(end.saturating_sub(range_length))..end)
}
