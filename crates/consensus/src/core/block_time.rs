//! Checks a block's timestamp. Agreement depends on none of it.
//!
//! Only a timestamp in the future delays a vote. An old block may have been signed before a long handover, and a
//! verifier that refused it would let another block take its height.

use attestlog_types::Header;

use super::{Context, ProtocolState};

use crate::block_tree::BlockId;

/// Envelopes are valid in every incarnation. A block that was dated back could hold replaced ones after their ids' window.
pub(super) fn precedes_incarnation(context: &Context, header: &Header) -> bool {
    header.timestamp_us < context.get_min_timestamp_us(header.height)
}

/// A4: returns whether the timestamp of `id` permits an attestation, and otherwise requests a tick for that time.
/// The base is exempt, because a quorum has accepted its timestamp.
pub(super) fn poll_timestamp(context: &mut Context, protocol: &ProtocolState, id: BlockId) -> bool {
    let Some(header) = protocol.tree.find_header(id) else { return false };
    if context
        .committee
        .find_recovery()
        .is_some_and(|it| protocol.tree.get_final_height() <= it.get_last_height())
        && protocol.tree.iter_ancestors(id).any(|node| precedes_incarnation(context, node.block.get_header()))
    {
        return false;
    }
    let wait_us = header.timestamp_us.saturating_sub(context.get_max_timestamp_us());
    id == protocol.rules.get_base()
        || context.clock.poll_deadline(context.clock.get_now_us().saturating_add(wait_us))
}
