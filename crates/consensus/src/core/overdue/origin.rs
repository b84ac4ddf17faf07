//! A sequencer reports the oldest envelope of its stream when that has waited too long.

use attestlog_types::NodeIndex;

use super::{get_report_pause_us, get_starvation_memory_us};
use crate::core::{Context, DivergenceState, OverdueState, ProtocolState};
use crate::{Action, ExecutionRequest, Message, OverdueEnvelope, OverdueSearch, Recipients};

/// No leader has this view, so a report for it blames nobody.
const NO_VIEW: u64 = 0;

impl OverdueState {
    /// Whether this sequencer has reported an envelope lately. It may then be the only honest one.
    pub fn suspects_leaders(&self, context: &Context) -> bool {
        context.clock.get_now_us() < self.alert_end_us
    }

    pub fn search_overdue_envelope(
        &mut self,
        context: &mut Context,
        protocol: &mut ProtocolState,
        divergence: &mut DivergenceState,
    ) {
        let (now_us, interval_us) = (context.clock.get_now_us(), context.config.min_overdue_timeout_us / 2);
        let can_search = protocol.is_ready(context) && !protocol.executor.is_searching();
        self.outage.detect_outage(context, protocol);
        if !can_search
            || !context.clock.poll_periodic(&mut self.search_us, interval_us)
            || self.outage.is_reconnecting(context)
            || self.is_catching_up(context, protocol)
        {
            return;
        }
        protocol.executor.push_search(protocol.rules.get_view());
        context.outbox.actions.push(Action::Execute(ExecutionRequest::FindOverdueEnvelope(OverdueSearch {
            now_us,
            // At an earlier time, a new id would be refused if `id_window_before` is less than `max_clock_skew`.
            timestamps_us: context.clock.now.wall_us..=context.get_max_timestamp_us(),
            timeout_us: self.get_relay_timeout_us(context),
            block_interval_us: context.get_block_interval_us(),
            starvation_us: context.config.starvation_us,
            view_start_us: protocol.view.entered_us,
            sequencer_count: context.get_cycle_length() as usize,
            quarantined_envelopes: divergence.list_quarantined_envelopes(now_us),
        })));
    }

    /// Whether this sequencer trails the log because of its own outage, and not because a leader has withheld blocks.
    pub fn is_catching_up(&self, context: &Context, protocol: &ProtocolState) -> bool {
        self.outage.is_catching_up(context, protocol)
    }

    pub fn acknowledge_report(&mut self, context: &Context, verifier: NodeIndex) {
        self.pacer.record_acknowledgement(verifier, context.clock.get_now_us());
    }

    /// `verifier` has a new connection.
    pub fn forget_reports(&mut self, verifier: NodeIndex) {
        self.pacer.forget_verifier(verifier);
    }

    /// Whether this sequencer's reports are late on the links to a blocking set.
    pub fn are_links_congested(&self, context: &Context) -> bool {
        self.pacer.is_congested(context)
    }

    pub fn report_overdue_envelope(&mut self, context: &mut Context, view: u64, overdue: OverdueEnvelope) {
        let OverdueEnvelope { envelope, blames_leader } = overdue;
        self.alert_end_us = context.clock.get_now_us() + get_starvation_memory_us(context);
        let verifiers = self.pacer.start_report(context, &envelope);
        if verifiers.is_empty() {
            return;
        }
        self.search_us += get_report_pause_us(context, &envelope);
        if self.own_starvation_timer.record_report(context, &envelope, true) {
            self.own_starvation_end_us = self.alert_end_us;
        }
        let view = if blames_leader { view } else { NO_VIEW };
        let message = Message::Overdue { view, envelope };
        match verifiers.len() == context.committee.get_verifiers().len() {
            true => context.outbox.send(Recipients::Verifiers, message),
            false => verifiers
                .into_iter()
                .for_each(|it| context.outbox.send(Recipients::Node(it), message.clone())),
        }
    }
}
