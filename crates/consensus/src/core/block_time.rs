//! Checks a block's timestamp. This is local policy: safety depends on none of it.
//!
//! Only a timestamp in the future delays a vote. An old block may have been signed before a long handover, and a
//! verifier that refused it would let another block take its height.

use super::{Context, ProtocolState};

use crate::block_tree::BlockId;

/// A4: returns whether the timestamp of `id` permits an attestation, and otherwise requests a tick for that time.
/// The base is exempt, because a quorum has accepted its timestamp.
pub(super) fn poll_timestamp(context: &mut Context, protocol: &ProtocolState, id: BlockId) -> bool {
    let Some(header) = protocol.tree.find_header(id) else { return false };
    let wait_us = header.timestamp_us.saturating_sub(context.get_max_timestamp_us());
    id == protocol.rules.get_base()
        || context.clock.poll_deadline(context.clock.get_now_us().saturating_add(wait_us))
}
