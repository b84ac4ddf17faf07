//! What the driver shows to clients and operators.

use attestlog_types::{Certificate, Header, NodeIndex, Role};

use super::term::Stage;
use super::{Context, Core, ProtocolState};
use crate::{CoreStatus, StallReason};

/// Iterates over the sequencers of the next views that can still cut blocks.
fn iter_next_builders(context: &Context, protocol: &ProtocolState) -> impl Iterator<Item = NodeIndex> {
    let is_open = |view: &u64| {
        protocol.is_view_usable(context, *view)
            && !protocol.is_ending_on_schedule(context, *view)
            && !protocol.has_sequencer_ended(context, *view)
    };
    let views = (protocol.rules.get_view()..).take(context.committee.get_sequencers().len() + 1);
    views.filter(is_open).map(|view| context.committee.get_view_sequencer(view))
}

impl Core {
    /// Returns the highest finality certificate seen, which may be above the final height.
    pub fn get_highest_finality(&self) -> Option<&Certificate> {
        self.protocol.get_highest_finality()
    }

    /// Returns whether this node has found a fork or approved a recovery. It then takes no part in the log.
    pub fn is_stopped(&self) -> bool {
        self.protocol.is_stopped()
    }

    pub fn get_final_height(&self) -> u64 {
        self.protocol.tree.get_final_height()
    }

    /// Returns the final block's header if it is a boundary whose proof the core has not been given.
    pub fn find_unproven_boundary(&self) -> Option<&Header> {
        self.protocol.find_unproven_boundary(&self.context)
    }

    /// Returns the status as of the last input.
    pub fn get_status(&self) -> CoreStatus {
        let Self { context, protocol, .. } = self;
        let (final_height, certified_height) =
            (protocol.tree.get_final_height(), protocol.get_certified_height());
        let (ready, amnesiac) = (
            protocol.is_ready(context) && self.history_gate.is_open(),
            protocol.rules.get_record().is_amnesiac,
        );
        let is_caught_up = ready && !protocol.has_long_backlog();
        // A leaving sequencer sends its stream to the new committee.
        let is_sequencer = context.membership.own.role == Role::Sequencer;
        let mut builders = is_sequencer.then(|| iter_next_builders(context, protocol)).into_iter().flatten();
        CoreStatus {
            view: protocol.rules.get_view(),
            sequencer: protocol.get_view_sequencer(context),
            ready,
            follows_log: protocol.is_ready(context),
            voting: context.role == Role::Verifier
                && is_caught_up
                && !amnesiac
                && !protocol.rules.is_fenced(),
            builder: builders.next(),
            successor: builders.next(),
            is_yielding: protocol.is_yielding(context.node),
            leading: self.sequencer.get_stage().is_some_and(|stage| !matches!(stage, Stage::Ended)),
            last_term_end: self.sequencer.last_term_end,
            amnesiac,
            final_height,
            certified_height,
            stall_reason: self.find_stall_reason(),
            quarantined_envelope_count: self
                .divergence
                .count_quarantined_envelopes(context.clock.get_now_us()),
        }
    }

    /// Returns at least the height of every final block that this verifier has sent a `Commit` for, as of the
    /// actions of the last input. It is `None` on other roles, and while the verifier cannot know: during the
    /// restart handshake, as an amnesiac, and once stopped. The driver publishes it before it performs those actions.
    pub fn get_commit_height(&self) -> Option<u64> {
        // A former verifier answers too: its height leads a reader of an ended epoch to the boundary.
        let can_know = self.context.membership.own.role == Role::Verifier
            && !self.protocol.rules.get_record().is_amnesiac
            && !self.protocol.is_stopped();
        let (fence, sent_commit) =
            (self.protocol.rules.get_fence().filter(|_| can_know)?, self.context.outbox.get_sent_commit());
        // A lock that outranks a final block descends from it, so the highest rank gives a sufficient height.
        // The lock covers the votes of earlier processes, and leads `sent_commit` by a sync that reads would wait for.
        Some(if sent_commit.view > fence {
            sent_commit.height
        } else {
            self.protocol.rules.get_lock().block.height
        })
    }

    /// Returns how many blocks in memory have no finality certificate.
    #[cfg(feature = "fault-injection")]
    pub fn count_uncertified_blocks(&self) -> usize {
        self.protocol.tree.get_block_count() - self.protocol.tree.iter_certified_nodes().count()
    }

    fn find_stall_reason(&self) -> Option<StallReason> {
        let Self { context, protocol, .. } = self;
        let total_stake = context.committee.get_total_stake();
        if let Some(height) = protocol.tree.get_fork_height() {
            return Some(StallReason::Fork { height });
        }
        if let Some(incarnation) = protocol.approved_incarnation {
            return Some(StallReason::AwaitingRecovery { incarnation });
        }
        if let Some(epoch) = context.find_retirement() {
            return Some(StallReason::Retired { epoch });
        }
        if !protocol.is_handshake_complete() {
            return Some(StallReason::AwaitingHandshake {
                replied_stake: self.handshake.sum_replied_stake(context, protocol),
                total_stake,
            });
        }
        if let Some(reason) = protocol.state_sync {
            return Some(StallReason::StateSync(reason));
        }
        if self.history_gate.is_checking() {
            return Some(StallReason::AwaitingHistory);
        }
        let min_stall_us = 2 * context.config.progress_timeout_us;
        if let Some((height, dissenting_stake)) =
            self.divergence.find_lasting_quarantine(context, min_stall_us)
        {
            return Some(StallReason::Divergence { height, dissenting_stake, total_stake });
        }
        if context.clock.get_now_us() < protocol.last_finalized_us + min_stall_us {
            return None;
        }
        let certified_height = protocol.get_certified_height();
        Some(if certified_height > protocol.tree.get_final_height() {
            StallReason::AwaitingBlocks { certified_height }
        } else if let Some((height, dissenting_stake)) =
            self.divergence.find_open_divergence(context, protocol)
        {
            StallReason::Divergence { height, dissenting_stake, total_stake }
        } else if context.has_live_sequencer() {
            StallReason::NoQuorum { view: protocol.rules.get_view() }
        } else {
            StallReason::NoSequencer
        })
    }
}
