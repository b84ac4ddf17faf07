//! A sequencer reports the oldest envelope of its stream when that has waited too long.

use crate::core::Core;
use crate::{Action, ExecutionRequest, Message, OverdueEnvelope, OverdueSearch, Recipients};

/// No leader has this view, so a report for it blames nobody.
const NO_VIEW: u64 = 0;

impl Core {
    /// Whether this sequencer has reported an envelope lately. It may then be the only honest one.
    pub(in crate::core) fn suspects_leaders(&self) -> bool {
        self.context.clock.get_now_us() < self.overdue.alert_end_us
    }

    pub(in crate::core) fn search_overdue_envelope(&mut self) {
        let (now_us, interval_us) =
            (self.context.clock.get_now_us(), self.context.config.min_overdue_timeout_us / 2);
        let can_search = self.protocol.is_ready(&self.context) && !self.protocol.executor.is_searching();
        if !can_search || !self.context.clock.poll_periodic(&mut self.overdue.search_us, interval_us) {
            return;
        }
        self.protocol.executor.push_search(self.protocol.rules.get_view());
        self.context.outbox.actions.push(Action::Execute(ExecutionRequest::FindOverdueEnvelope(
            OverdueSearch {
                now_us,
                min_timestamp_us: self.get_earliest_leader_time_us(),
                timeout_us: self.get_relay_timeout_us(),
                block_interval_us: self.context.get_block_interval_us(),
                view_start_us: self.protocol.view.entered_us,
                sequencer_count: self.context.get_cycle_length() as usize,
                quarantined_envelopes: self.divergence.list_quarantined_envelopes(now_us),
            },
        )));
    }

    pub(in crate::core) fn report_overdue_envelope(&mut self, view: u64, overdue: OverdueEnvelope) {
        let OverdueEnvelope { envelope, blames_leader } = overdue;
        self.overdue.search_us += self.get_report_pause_us(&envelope);
        self.overdue.alert_end_us = self.context.clock.get_now_us() + self.get_starvation_memory_us();
        let view = if blames_leader { view } else { NO_VIEW };
        self.context.outbox.send(Recipients::Verifiers, Message::Overdue { view, envelope });
    }
}
