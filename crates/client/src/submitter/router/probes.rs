//! Finds out whether late envelopes are final already. See `journal/adversaries.md`.
//!
//! The lookup of an id that is not final asks many nodes, and in a stall every envelope of every client is late. So
//! one envelope is looked up at a time, and the others only if that one turns out to be final.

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

impl Probes {
    /// Returns whether the envelope becomes a probe.
    pub fn try_start_probe(&mut self, request_id: RequestId, lateness: Duration, now: Instant) -> bool {
        let is_due = lateness >= MIN_LATENESS && self.next_time.is_none_or(|time| time <= now);
        if is_due {
            self.next_time = Some(now + PROBE_INTERVAL);
            self.due.insert(request_id);
        }
        is_due
    }
}

impl Router {
    /// Returns the envelopes to look up once. Some may have been removed.
    pub fn take_probes(&mut self) -> BTreeSet<RequestId> {
        mem::take(&mut self.probes.due)
    }

    /// Call it before removing the envelopes `request_ids`, whose outcomes one lookup has found.
    pub fn handle_found_envelopes(&mut self, request_ids: &[RequestId], now: Instant) {
        let is_held_on = |path: Path| {
            let mut channels = self.sequencers.iter().map(|sequencer| &sequencer.channels[path as usize]);
            channels.any(|channel| request_ids.iter().any(|request_id| channel.is_holding(*request_id)))
        };
        if is_held_on(Path::Direct) {
            self.selector.prefer_standbys(now);
        } else if !is_held_on(Path::Forwarded) {
            return;
        }
        let hedge_delay = self.latency.get_hedge_delay();
        let late_routes = self.routes.iter().filter(|(_, route)| now >= route.start_time + hedge_delay);
        self.probes.due.extend(late_routes.map(|(request_id, _)| *request_id));
    }
}
