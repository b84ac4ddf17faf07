//! Detects that this sequencer itself has been down, paused or cut off. See `journal/faults-at-the-rate.md`.
//!
//! Its envelopes then look overdue although they have long been final. A report would shorten honest terms, and give it
//! a turn before it has caught up. Faulty nodes cannot cause an outage, and the time for catching up is bounded.

use crate::core::{Context, ProtocolState};

/// Each verifier pings at least twice in this time.
const MAX_SILENCE_US: u64 = 1_000_000;
const MAX_CATCH_UP_US: u64 = 30_000_000;
/// A full pipeline. A sequencer that follows the log trails its certificates by fewer blocks.
const MAX_TRAILING_BLOCKS: u64 = 16;

#[derive(Debug, Default)]
pub(super) struct OutageDetector {
    check_us: u64,
    /// When this node was last running and in contact with a blocking set.
    contact_us: Option<u64>,
    /// Until then, it may not have received the certificates that it missed.
    reconnection_end_us: u64,
    /// It has as long for catching up as the log that it missed.
    catch_up_end_us: u64,
}

impl OutageDetector {
    pub fn detect_outage(&mut self, context: &mut Context, protocol: &ProtocolState) {
        if !context.clock.poll_periodic(&mut self.check_us, context.config.heartbeat_interval_us) {
            return;
        }
        let now_us = context.clock.get_now_us();
        let has_outage = self.contact_us.is_some_and(|it| now_us > it + context.config.silence_timeout_us);
        if has_outage {
            self.reconnection_end_us = now_us + context.config.progress_timeout_us;
        }
        if has_outage || !protocol.is_ready(context) {
            let final_timestamp_us = protocol.tree.get_final_header().timestamp_us;
            let missed_us = context.clock.now.wall_us.saturating_sub(final_timestamp_us);
            self.catch_up_end_us = self.catch_up_end_us.max(now_us + missed_us.min(MAX_CATCH_UP_US));
        }
        let heard_verifiers = context.committee.get_verifiers().filter(|verifier| {
            context.peers.get_last_heard_us(*verifier).is_some_and(|it| now_us < it + MAX_SILENCE_US)
        });
        if context.committee.is_blocking(context.sum_stake(heard_verifiers)) {
            self.contact_us = Some(now_us);
        }
    }

    pub fn is_reconnecting(&self, context: &Context) -> bool {
        context.clock.get_now_us() < self.reconnection_end_us
    }

    pub fn is_catching_up(&self, context: &Context, protocol: &ProtocolState) -> bool {
        context.clock.get_now_us() < self.catch_up_end_us
            && protocol.get_certified_height() > protocol.tree.get_final_height() + MAX_TRAILING_BLOCKS
    }
}
