//! Spaces an origin's reports by the time that they take to arrive. Each is a whole envelope for every verifier, and
//! shares the origin's link with its blocks.

use std::collections::BTreeSet;

use attestlog_types::budget::get_max_transit_us;
use attestlog_types::{Envelope, NodeIndex};

use crate::core::Context;

/// Reports occupy a slow link for at most one part of the time in this many.
const SPACING_FACTOR: u64 = 8;

#[derive(Debug, Default)]
pub(super) struct ReportPacer {
    sent_us: u64,
    next_us: u64,
    /// The verifiers to which the last report is no longer in transit.
    settled_verifiers: BTreeSet<NodeIndex>,
}

/// Applies without acknowledgements, and leaves half of the slowest link to the blocks.
fn get_max_spacing_us(context: &Context, envelope: &Envelope) -> u64 {
    2 * get_max_transit_us(envelope.as_bytes().len() * context.committee.get_verifiers().len())
}

/// A smaller report delays no later one, so it needs no acknowledgement.
pub(super) fn needs_acknowledgement(context: &Context, envelope: &Envelope) -> bool {
    get_max_spacing_us(context, envelope) > context.config.min_overdue_timeout_us / 2
}

impl ReportPacer {
    /// Returns whether `envelope` may be sent now, and records it if so.
    pub fn try_start_report(&mut self, context: &Context, envelope: &Envelope) -> bool {
        let now_us = context.clock.get_now_us();
        if now_us < self.next_us {
            return false;
        }
        let spacing_us =
            u64::from(needs_acknowledgement(context, envelope)) * get_max_spacing_us(context, envelope);
        let verifiers = context.committee.get_verifiers();
        *self = Self {
            sent_us: now_us,
            next_us: now_us + spacing_us,
            settled_verifiers: verifiers.filter(|verifier| !context.peers.is_connected(*verifier)).collect(),
        };
        true
    }

    /// `verifier` has acknowledged the report, or has a new connection. Faulty verifiers can neither supply nor deny a majority.
    pub fn settle_verifier(&mut self, context: &Context, verifier: NodeIndex) {
        self.settled_verifiers.insert(verifier);
        if context.sum_stake(self.settled_verifiers.iter().copied()) > context.committee.get_total_stake() / 2
        {
            let transit_us = context.clock.get_now_us() - self.sent_us;
            self.next_us = self.next_us.min(self.sent_us + SPACING_FACTOR * transit_us);
        }
    }
}
