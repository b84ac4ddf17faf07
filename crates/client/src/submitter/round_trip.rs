//! Measures the round trip to a sequencer, by which the router finds the one in its own site.

use std::time::Duration;

use attestlog_network::FrameSender;
use attestlog_types::wire::{ClientRequest, encode_frame};
use tokio::time::Instant;

/// The interval doubles from the first to the last, because a busy start can delay the first answers.
const MIN_PING_INTERVAL: Duration = Duration::from_millis(100);
const MAX_PING_INTERVAL: Duration = Duration::from_secs(30);

/// Pings only while messages arrive, so an idle connection stays idle.
pub(super) struct RoundTripMeter {
    sent_time: Option<Instant>,
    next_time: Instant,
    interval: Duration,
}

impl RoundTripMeter {
    pub fn new() -> Self {
        Self { sent_time: None, next_time: Instant::now(), interval: MIN_PING_INTERVAL }
    }

    pub fn ping_if_due(&mut self, sender: &FrameSender) {
        let now = Instant::now();
        if self.sent_time.is_none()
            && now >= self.next_time
            && sender.send(encode_frame(&ClientRequest::Ping)).is_ok()
        {
            (self.sent_time, self.next_time) = (Some(now), now + self.interval);
            self.interval = (self.interval * 2).min(MAX_PING_INTERVAL);
        }
    }

    /// Returns `None` if no ping is unanswered.
    pub fn record_pong(&mut self) -> Option<Duration> {
        self.sent_time.take().map(|time| time.elapsed())
    }
}
