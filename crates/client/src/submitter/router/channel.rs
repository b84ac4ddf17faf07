//! Flow control for the envelopes that take one path.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

use super::RequestId;

const MIN_BACKOFF: Duration = Duration::from_millis(2);
const MAX_BACKOFF: Duration = Duration::from_millis(250);

pub(super) struct Channel {
    /// Envelopes to send, oldest first.
    pub queued: BTreeSet<RequestId>,
    /// Those of `queued` that are sent at once, whatever the window and the pause.
    pub probes: BTreeSet<RequestId>,
    /// Envelopes sent on the current connection and not answered.
    held: BTreeSet<RequestId>,
    held_operation_count: usize,
    /// Limit on `held_operation_count`: what was admitted when last overloaded, raised by receipts.
    window: f64,
    pub paused_until: Option<Instant>,
    backoff: Duration,
}

impl Default for Channel {
    fn default() -> Self {
        Self {
            queued: BTreeSet::new(),
            probes: BTreeSet::new(),
            held: BTreeSet::new(),
            held_operation_count: 0,
            window: f64::INFINITY,
            paused_until: None,
            backoff: MIN_BACKOFF,
        }
    }
}

impl Channel {
    pub fn is_holding(&self, request_id: RequestId) -> bool {
        self.held.contains(&request_id)
    }

    /// Returns the held and the queued envelopes.
    pub fn list_envelopes(&self) -> BTreeSet<RequestId> {
        &self.held | &self.queued
    }

    pub fn has_capacity_for(&self, operation_count: usize) -> bool {
        self.held.is_empty() || (self.held_operation_count + operation_count) as f64 <= self.window
    }

    pub fn hold_envelope(&mut self, request_id: RequestId, operation_count: usize) {
        self.queued.remove(&request_id);
        if self.held.insert(request_id) {
            self.held_operation_count += operation_count;
        }
    }

    /// Returns whether the envelope was held.
    pub fn release_envelope(&mut self, request_id: RequestId, operation_count: usize) -> bool {
        self.queued.remove(&request_id);
        let was_held = self.held.remove(&request_id);
        if was_held {
            self.held_operation_count -= operation_count;
        }
        was_held
    }

    pub fn record_receipt(&mut self, operation_count: usize) {
        self.window += operation_count as f64 / 4.0;
        self.backoff = MIN_BACKOFF;
    }

    pub fn record_overload(&mut self) {
        self.window = self.held_operation_count as f64;
    }

    /// A burst of refusals counts once, because the rest arrive during the pause.
    pub fn pause_sending(&mut self, now: Instant) {
        if self.paused_until.is_none() {
            self.paused_until = Some(now + self.backoff);
            self.backoff = (self.backoff * 2).min(MAX_BACKOFF);
        }
    }

    pub fn resume_sending(&mut self) {
        (self.paused_until, self.backoff) = (None, MIN_BACKOFF);
    }
}
