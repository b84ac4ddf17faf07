//! Measures the round trip to a sequencer, by which the router finds the nearest ones.

use std::time::Duration;

use attestlog_network::FrameSender;
use attestlog_types::wire::{ClientRequest, encode_frame};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// The interval doubles from the first to the last, because a busy start can delay the first answers. Three of the
/// last must expose a slow link within 10 s.
const MIN_PING_INTERVAL: Duration = Duration::from_millis(125);
const MAX_PING_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct RoundTripMeter {
    sent_time: Mutex<Option<Instant>>,
}

impl RoundTripMeter {
    /// Never returns. After the first pings, each one waits until `activity` shows that the engine has sent an envelope.
    pub async fn send_pings(
        &self,
        sender: &FrameSender,
        mut activity: watch::Receiver<()>,
    ) -> std::convert::Infallible {
        let mut interval = MIN_PING_INTERVAL;
        loop {
            self.sent_time.lock().get_or_insert_with(|| {
                // The reader notices a closed connection.
                let _ = sender.send(encode_frame(&ClientRequest::Ping));
                Instant::now()
            });
            // The clients of one process would otherwise ping together.
            sleep(interval.mul_f32(rand::random_range(0.75..1.0))).await;
            interval = (interval * 2).min(MAX_PING_INTERVAL);
            if interval == MAX_PING_INTERVAL {
                // The sender is dropped only together with this task.
                let _ = activity.changed().await;
            }
        }
    }

    /// Returns `None` if no ping is unanswered.
    pub fn record_pong(&self) -> Option<Duration> {
        self.sent_time.lock().take().map(|time| time.elapsed())
    }
}
