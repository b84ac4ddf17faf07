//! A standby looks for an overdue envelope among those that it forwarded.

use crate::core::Core;
use crate::{Action, ExecutionRequest, Message, OverdueEnvelope, OverdueSearch, Recipients};

/// No leader has this view, so a report for it blames nobody.
const NO_VIEW: u64 = 0;

impl Core {
    /// Whether this standby has reported an envelope lately. It may then be the only honest sequencer.
    pub(in crate::core) fn suspects_leaders(&self) -> bool {
        self.clock.get_now_us() < self.overdue.alert_end_us
    }

    pub(in crate::core) fn search_overdue_envelope(&mut self) {
        let (leader, now_us) = (self.get_view_sequencer(), self.clock.get_now_us());
        let interval_us = self.config.min_overdue_timeout_us / 2;
        let can_search = leader != self.node && self.is_ready() && !self.executor.is_searching();
        if !can_search || !self.clock.poll_periodic(&mut self.overdue.search_us, interval_us) {
            return;
        }
        // The search dates an envelope when it first sees it, which is up to one interval late.
        let overdue_time_us = (now_us + interval_us).saturating_sub(self.get_overdue_timeout_us());
        let is_leader_accountable = self.view.entered_us + interval_us <= overdue_time_us
            && !self.is_leader_saturated(self.config.min_overdue_timeout_us);
        // Leaders can keep an envelope from this node until it is old, so it need not wait here for long. The client's
        // rounds of starved envelopes grow while they take less than this and two intervals.
        let starved_wait_us = self.config.starvation_us * 3 / 20 + self.get_block_interval_us();
        self.executor.push_search(self.rules.get_view());
        self.outbox.actions.push(Action::Execute(ExecutionRequest::FindOverdueEnvelope(OverdueSearch {
            leader,
            now_us,
            min_timestamp_us: self.get_earliest_leader_time_us(),
            overdue_time_us: is_leader_accountable.then_some(overdue_time_us),
            starved_time_us: now_us.checked_sub(starved_wait_us),
            starved_id_time_ms: self.get_starved_id_time_ms(),
            selector: self.sampler.draw_secret(),
            quarantined_envelopes: self.divergence.list_quarantined_envelopes(now_us),
        })));
    }

    pub(in crate::core) fn report_overdue_envelope(&mut self, view: u64, overdue: OverdueEnvelope) {
        let OverdueEnvelope { envelope, blames_leader } = overdue;
        self.overdue.search_us += self.get_report_pause_us(&envelope);
        self.overdue.alert_end_us = self.clock.get_now_us() + self.get_starvation_memory_us();
        let view = if blames_leader { view } else { NO_VIEW };
        self.outbox.send(Recipients::Verifiers, Message::Overdue { view, envelope });
    }
}
