//! What a verifier does while an envelope is starved. No load and no excuse suspends it, because liars can arrange both.

use attestlog_types::Envelope;

use crate::core::Core;
use crate::{Message, Recipients};

#[derive(Debug)]
pub(super) struct Starvation {
    /// The last one that was reported.
    envelope: Envelope,
    end_us: u64,
}

impl Core {
    pub(in crate::core) fn has_starved_envelope(&self) -> bool {
        self.overdue.starvation.as_ref().is_some_and(|it| self.clock.get_now_us() < it.end_us)
    }

    /// Leaders that cause no report for this long have served a client's growing rounds, and so its whole backlog.
    pub(super) fn get_starvation_memory_us(&self) -> u64 {
        2 * self.config.starvation_us
    }

    pub(super) fn get_starved_id_time_ms(&self) -> u64 {
        self.clock.now.wall_us.saturating_sub(self.config.starvation_us) / 1000
    }

    /// A standby cannot hold back a client's envelope for this long, because the client tries other paths.
    pub(super) fn is_starved(&self, envelope: &Envelope) -> bool {
        let max_time_ms = self.get_starved_id_time_ms();
        envelope.get_operations().iter().all(|operation| operation.id.get_time_ms() <= max_time_ms)
    }

    pub(super) fn record_starvation(&mut self, envelope: Envelope) {
        let end_us = self.clock.get_now_us() + self.get_starvation_memory_us();
        self.overdue.starvation = Some(Starvation { envelope, end_us });
    }

    /// Under overload envelopes wait whoever leads, and every handover costs throughput. So terms are shortened less,
    /// unless a sequencer is losing its turn: if that is the only honest one, the liars lead twice before it does.
    fn permits_busy_term(&self) -> bool {
        self.judge.utilization.is_high() && !self.has_recent_lost_turn() && !self.has_complained_ahead()
    }

    /// Shortens the term although no report has, since the leader can serve just the envelopes that are reported.
    pub(in crate::core) fn enforce_starvation(&mut self) {
        if !self.has_starved_envelope() || self.has_overdue_envelope() {
            return;
        }
        // The leader drops a relay that arrives before it has entered the view.
        let delay_us =
            if self.permits_busy_term() { self.config.busy_term_us } else { self.config.short_term_us / 2 };
        if let Some(starvation) = &self.overdue.starvation
            && self.clock.poll_deadline(self.view.entered_us + delay_us)
        {
            self.overdue.overdue_us = Some(self.clock.get_now_us());
            let message =
                Message::Overdue { view: self.rules.get_view(), envelope: starvation.envelope.clone() };
            self.outbox.send(Recipients::Node(self.get_view_sequencer()), message);
        }
    }
}
