//! Decides when a sequencer offers to forward envelopes, and when it gives one up.

use std::task::{Context, Poll};

use attestlog_consensus::CoreStatus;
use attestlog_replica::{Replica, Submissions};
use attestlog_types::NodeIndex;

use crate::PeerFrame;

/// The pause after each result of `poll_forwarded_frames`.
pub const BATCH_INTERVAL_US: u64 = 1_000;
/// A forwarded envelope is forgotten after one to two of these. Its client has resent it long before.
const EXPIRY_INTERVAL_US: u64 = 1_000_000;
/// A standby that trails by more blocks would send its receipts late.
const MAX_LAG_BLOCKS: u64 = 32;

/// Takes the batches that wait for other sequencers. Only one task may poll.
pub fn poll_forwarded_frames(
    replica: &Replica,
    context: &Context,
) -> Poll<impl Iterator<Item = (NodeIndex, PeerFrame)> + use<>> {
    let batches = replica.submissions.lock().poll_batches(context);
    batches.map(|batches| batches.into_iter().map(|(peer, batch)| (peer, PeerFrame::Forwarded(batch))))
}

pub(crate) struct ForwardingPolicy {
    min_connections: usize,
    offers_forwarding: bool,
    next_expiry_us: u64,
}

impl ForwardingPolicy {
    pub fn new(min_connections: usize) -> Self {
        Self { min_connections, offers_forwarding: false, next_expiry_us: 0 }
    }

    pub fn update_submissions(&mut self, submissions: &mut Submissions, status: &CoreStatus, now_us: u64) {
        let is_caught_up = status.ready && status.certified_height <= status.final_height + MAX_LAG_BLOCKS;
        // Every change is a message to every client, so an offer lasts until half of them have left.
        let required_count =
            if self.offers_forwarding { self.min_connections.div_ceil(2) } else { self.min_connections };
        let client_count = submissions.get_client_count();
        let is_offered = is_caught_up && client_count >= required_count;
        if !std::mem::replace(&mut self.offers_forwarding, is_offered) && is_offered {
            tracing::info!(client_count, "offering to forward envelopes");
        }
        submissions.set_can_forward(is_caught_up);
        submissions.set_forwarding_offer(self.offers_forwarding);
        if now_us >= self.next_expiry_us {
            self.next_expiry_us = now_us + EXPIRY_INTERVAL_US;
            submissions.expire_forwarded();
        }
    }
}
