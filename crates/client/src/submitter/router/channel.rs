//! Flow control for the envelopes that take one path. Its window is the client's limit under overload.
//! See `journal/overload.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

use super::RequestId;

const MIN_BACKOFF: Duration = Duration::from_millis(2);
const MAX_BACKOFF: Duration = Duration::from_millis(250);
/// What a receipt adds to a window above `Channel::threshold`. Below it, a receipt adds a whole envelope.
const CAUTIOUS_GROWTH: f64 = 0.25;

pub(super) struct Channel {
    /// Envelopes to send, oldest first.
    pub queued: BTreeSet<RequestId>,
    /// Those of `queued` that are sent at once, whatever the window and the pause.
    pub probes: BTreeSet<RequestId>,
    /// Envelopes sent on the current connection and not answered.
    held: BTreeSet<RequestId>,
    /// The limit on the length of `held`.
    window: f64,
    /// Half of what was in use when the last burst of refusals began.
    threshold: f64,
    pub paused_until: Option<Instant>,
    backoff: Duration,
}

impl Default for Channel {
    fn default() -> Self {
        Self {
            queued: BTreeSet::new(),
            probes: BTreeSet::new(),
            held: BTreeSet::new(),
            window: f64::INFINITY,
            threshold: f64::INFINITY,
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

    pub fn has_capacity(&self) -> bool {
        self.held.is_empty() || (self.held.len() + 1) as f64 <= self.window
    }

    pub fn hold_envelope(&mut self, request_id: RequestId) {
        self.queued.remove(&request_id);
        self.held.insert(request_id);
    }

    pub fn release_envelope(&mut self, request_id: RequestId) {
        self.queued.remove(&request_id);
        self.held.remove(&request_id);
    }

    /// Keeps a backlog from going to this path all at once, beyond `envelope_count` or what it holds already.
    pub fn limit_window(&mut self, envelope_count: usize) {
        self.window = self.window.min(envelope_count.max(self.held.len()) as f64);
    }

    /// While the client `is_congested`, a window that is hardly used does not grow.
    pub fn record_receipt(&mut self, is_congested: bool) {
        if !is_congested || 4.0 * self.held.len() as f64 >= self.window {
            self.window += if self.window < self.threshold { 1.0 } else { CAUTIOUS_GROWTH };
        }
        self.backoff = MIN_BACKOFF;
    }

    pub fn record_overload(&mut self) {
        if self.paused_until.is_none() {
            self.threshold = self.held.len() as f64 / 2.0;
        }
        self.window = self.window.min(self.held.len().max(1) as f64);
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
