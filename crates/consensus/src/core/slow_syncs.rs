//! Keeps a view open for as long as the disks of a quorum need. See `journal/bug-slow-disks-stop-log.md`.
//!
//! A slow verifier states the duration of its syncs to the sequencers. Each of them states to the verifiers the duration
//! within which a quorum syncs, and a verifier believes the lowest statement. So while one sequencer is honest and the
//! honest verifiers are a fast quorum, liars prolong no view.

use std::collections::BTreeMap;

use attestlog_types::{NodeIndex, Role};

use super::Context;
use crate::tally::find_quorum_duration_us;
use crate::{Message, Recipients};

/// A block needs two syncs, each of which can wait for an earlier one. The rest covers their variance and the network.
const SYNCS_PER_VIEW: u64 = 6;
/// Bounds what a peer can state.
const MAX_SYNC_DURATION_US: u64 = 30_000_000;
/// A statement is repeated much more often than this, and a verifier pings at least twice as often.
const EXPIRY_US: u64 = 1_000_000;

#[derive(Debug, Default)]
pub(super) struct SlowSyncs {
    /// By peer, the stated duration and its time of arrival.
    statements: BTreeMap<NodeIndex, (u64, u64)>,
    /// The last statement of this node was not 0.
    has_open_statement: bool,
    send_us: u64,
}

/// Whether the ordinary timers, which each lock restarts, are too short for syncs of `duration_us`. A lower limit would
/// prolong the liars' views on disks that can keep the 5 s bound.
pub(super) fn is_sync_slow(context: &Context, duration_us: u64) -> bool {
    duration_us > context.config.progress_timeout_us
}

impl SlowSyncs {
    pub fn record_statement(&mut self, context: &Context, from: NodeIndex, duration_us: u64) {
        self.statements.insert(from, (duration_us.min(MAX_SYNC_DURATION_US), context.clock.get_now_us()));
    }

    fn get_stated_us(&self, peer: NodeIndex) -> u64 {
        self.statements.get(&peer).map_or(0, |(duration_us, _)| *duration_us)
    }

    /// Returns 0 if the responsive verifiers are no quorum.
    fn compute_quorum_duration_us(&self, context: &Context) -> u64 {
        let is_responsive = |verifier: &NodeIndex| {
            let heard_us = context.peers.get_last_heard_us(*verifier).unwrap_or(0);
            context.peers.is_connected(*verifier) && context.clock.get_now_us() < heard_us + EXPIRY_US
        };
        let verifiers = context.committee.get_verifiers().filter(is_responsive);
        find_quorum_duration_us(&context.committee, verifiers.map(|it| (self.get_stated_us(it), it)))
    }

    /// Sends nothing while the disks are fast. `own_duration_us` applies to a verifier.
    pub fn send_statement(&mut self, context: &mut Context, own_duration_us: u64) {
        self.statements.retain(|_, (_, time_us)| context.clock.get_now_us() < *time_us + EXPIRY_US);
        let is_idle =
            !self.has_open_statement && self.statements.is_empty() && !is_sync_slow(context, own_duration_us);
        if is_idle || !context.clock.poll_periodic(&mut self.send_us, context.config.resend_interval_us) {
            return;
        }
        let (to, duration_us) = match context.role {
            Role::Verifier => (Recipients::Sequencers, own_duration_us),
            Role::Sequencer => (Recipients::Verifiers, self.compute_quorum_duration_us(context)),
            Role::Observer => return,
        };
        let is_slow = is_sync_slow(context, duration_us);
        if std::mem::replace(&mut self.has_open_statement, is_slow) || is_slow {
            context.outbox.send(to, Message::SlowSyncs { duration_us: u64::from(is_slow) * duration_us });
        }
    }

    /// Returns for how long no timer of this verifier ends a view.
    pub fn get_min_view_us(&self, context: &Context, own_duration_us: u64) -> u64 {
        let sequencers = context.committee.get_sequencers().filter(|node| context.is_sequencer_live(*node));
        let quorum_us = sequencers.map(|sequencer| self.get_stated_us(sequencer)).min();
        let duration_us = own_duration_us.max(quorum_us.unwrap_or(0));
        u64::from(is_sync_slow(context, duration_us)) * SYNCS_PER_VIEW * duration_us
    }
}
