//! Finds out whether late envelopes are final already. See `journal/adversaries.md`.
//!
//! The lookup of an id that is not final asks many nodes, and in a stall every envelope of every client is late. So
//! two envelopes are looked up at a time, and the others only if one of them turns out to be final.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use tokio::time::Instant;

use super::{Path, RequestId, Router};

/// Beyond the hedge delay.
const MIN_LATENESS: Duration = Duration::from_millis(50);
const PROBE_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Probes {
    due: BTreeSet<RequestId>,
    next_time: Option<Instant>,
}

impl Router {
    /// Probes the late envelope `request_id` and the oldest one, if it is time. Probes ignore flow control: a leader's
    /// false overload could otherwise keep the oldest envelopes from the standbys, which alone can report them.
    pub(super) fn start_probes(&mut self, request_id: RequestId, now: Instant) {
        let (start_time, hedge_delay) = (self.routes[&request_id].start_time, self.latency.get_hedge_delay());
        if now < start_time + hedge_delay + MIN_LATENESS
            || self.probes.next_time.is_some_and(|time| now < time)
            || self.is_queued(request_id, now)
        {
            return;
        }
        self.probes.next_time = Some(now + PROBE_INTERVAL.max(self.compute_backoff(now)));
        for request_id in self.routes.keys().next().copied().into_iter().chain([request_id]) {
            self.probes.due.insert(request_id);
            self.route_everywhere(request_id);
            for channel in self.sequencers.iter_mut().flat_map(|sequencer| &mut sequencer.channels) {
                channel.probes.insert(request_id);
            }
        }
    }

    /// Returns the envelopes to look up once. Some may have been removed.
    pub fn take_probes(&mut self) -> BTreeSet<RequestId> {
        mem::take(&mut self.probes.due)
    }

    /// Call it before removing the envelopes `request_ids`, whose outcomes one lookup has found.
    pub fn handle_found_envelopes(&mut self, request_ids: &[RequestId], now: Instant) {
        // In an overload, a lookup often overtakes a receipt.
        if self.congestion.is_congested(now) {
            return;
        }
        let is_held_on = |path: Path| {
            let mut channels = self.sequencers.iter().map(|sequencer| &sequencer.channels[path as usize]);
            channels.any(|channel| request_ids.iter().any(|request_id| channel.is_holding(*request_id)))
        };
        let was_overloaded =
            |request_id| self.routes.get(request_id).is_some_and(|route| route.was_overloaded);
        if is_held_on(Path::Direct) {
            self.selector.prefer_standbys(now);
        } else if !is_held_on(Path::Forwarded) && !request_ids.iter().any(was_overloaded) {
            return;
        }
        let hedge_delay = self.latency.get_hedge_delay();
        let late_routes = self.routes.iter().filter(|(_, route)| now >= route.start_time + hedge_delay);
        self.probes.due.extend(late_routes.map(|(request_id, _)| *request_id));
    }
}
