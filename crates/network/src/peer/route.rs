//! Chooses how a payload for every node travels.

use attestlog_types::{Committee, NodeIndex};

use super::lane::Lane;
use crate::dissemination::{DisseminationConfig, MAX_PAYLOAD_BYTES};

/// The largest payload on the Control lane, where it delays the votes behind it.
pub(super) const MAX_CONTROL_PAYLOAD_BYTES: usize = 64 << 10;
/// The most that the Control thread encrypts and writes for one payload.
const MAX_CONTROL_EGRESS_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Direct(Lane),
    Relayed,
}

#[derive(Clone, Copy, Debug)]
pub struct RoutePolicy {
    peer_count: usize,
    can_relay: bool,
    max_direct_egress_bytes: usize,
}

impl RoutePolicy {
    /// `is_relayed` is `config.method` with `Automatic` resolved.
    pub fn new(
        committee: &Committee,
        node: NodeIndex,
        config: &DisseminationConfig,
        is_relayed: bool,
    ) -> Self {
        Self {
            peer_count: committee.get_nodes().len() - 1,
            can_relay: is_relayed && committee.is_sequencer(node),
            max_direct_egress_bytes: config.max_direct_egress_bytes,
        }
    }

    pub fn select_route(&self, payload_bytes: usize) -> Route {
        let egress_bytes = payload_bytes.saturating_mul(self.peer_count);
        let is_large = egress_bytes > self.max_direct_egress_bytes;
        if self.can_relay && is_large && payload_bytes <= MAX_PAYLOAD_BYTES {
            Route::Relayed
        } else if payload_bytes <= MAX_CONTROL_PAYLOAD_BYTES && egress_bytes <= MAX_CONTROL_EGRESS_BYTES {
            Route::Direct(Lane::Control)
        } else {
            Route::Direct(Lane::Bulk)
        }
    }
}
