//! Keeps starved envelopes at every standby, whatever the windows. See `journal/adversaries.md`.
//!
//! Only a standby can report a starved envelope, and lying leaders can close every window with false overloads. So each
//! standby always holds a round of them. A leader that delays a round is reported, and one that serves it promptly gets
//! a larger one. In a real overload rounds are late, and so stay at one envelope.

use std::time::Duration;

use tokio::time::Instant;

use super::{Path, RequestId, Router};

/// The age at which verifiers count an envelope as starved.
pub(super) const STARVATION_AGE: Duration = Duration::from_secs(1);
/// Beyond the longest hedge delay. A standby has reported a starved envelope that takes this long.
const PROMPTNESS_MARGIN: Duration = Duration::from_millis(150);
const ROUND_GROWTH: usize = 4;

pub(super) struct Round {
    start_time: Instant,
    envelope_count: usize,
    pub unresolved: Vec<RequestId>,
}

impl Router {
    pub(super) fn escalate_starved_envelopes(&mut self, now: Instant) {
        for index in 0..self.sequencers.len() {
            if let Some(count) = self.find_next_round_size(index, now) {
                self.start_round(index, count, now);
            }
        }
    }

    /// Returns `None` unless sequencer `index` is due for a round.
    fn find_next_round_size(&mut self, index: usize, now: Instant) -> Option<usize> {
        let sequencer = Some(&mut self.sequencers[index]).filter(|sequencer| sequencer.is_standby())?;
        let Some(round) = &mut sequencer.round else { return Some(1) };
        while round.unresolved.pop_if(|request_id| !self.routes.contains_key(request_id)).is_some() {}
        if now > round.start_time + self.latency.get_max_hedge_delay() + PROMPTNESS_MARGIN {
            return Some(1);
        }
        round.unresolved.is_empty().then_some(round.envelope_count * ROUND_GROWTH)
    }

    /// The rounds take the starved envelopes in turn, because the oldest may be one that no block can hold.
    fn start_round(&mut self, index: usize, max_count: usize, now: Instant) {
        let list_starved = |first_id: RequestId| -> Vec<RequestId> {
            let routes = self.routes.range(first_id..);
            let starved = routes.take_while(|(_, route)| now >= route.start_time + STARVATION_AGE);
            starved.take(max_count).map(|(request_id, _)| *request_id).collect()
        };
        let mut unresolved = list_starved(self.next_escalated_id);
        if unresolved.is_empty() {
            unresolved = list_starved(0);
        }
        let sequencer = &mut self.sequencers[index];
        for &request_id in &unresolved {
            sequencer.queue_envelope(Path::Forwarded, request_id);
            sequencer.channels[Path::Forwarded as usize].probes.insert(request_id);
            self.next_escalated_id = request_id + 1;
        }
        let envelope_count = unresolved.len();
        sequencer.round =
            (envelope_count > 0).then_some(Round { start_time: now, envelope_count, unresolved });
    }
}
