//! Recognizes an overload by the client's recent refusals and receipts. See `journal/client-paths.md`.
//!
//! Sequencers can fake one, so it only rations further copies. Nothing but a sequencer's own refusals limits what that
//! sequencer gets: liars could otherwise keep a backlog from the only honest one until its term is over.

use std::time::Duration;

use tokio::time::Instant;

const RECEIPT_DURATION: Duration = Duration::from_secs(1);
/// A client that keeps to its window is refused only about once in a term.
const OVERLOAD_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Congestion {
    last_receipt_time: Option<Instant>,
    last_overload_time: Option<Instant>,
}

impl Congestion {
    pub fn record_receipt(&mut self, now: Instant) {
        self.last_receipt_time = Some(now);
    }

    pub fn record_overload(&mut self, now: Instant) {
        self.last_overload_time = Some(now);
    }

    /// Returns whether a sequencer has claimed an overload lately.
    pub fn is_overload_reported(&self, now: Instant) -> bool {
        self.last_overload_time.is_some_and(|time| now < time + OVERLOAD_DURATION)
    }

    /// Returns whether refusals and receipts both arrive, as in a real overload. Further copies then only add to it.
    pub fn is_congested(&self, now: Instant) -> bool {
        self.is_overload_reported(now)
            && self.last_receipt_time.is_some_and(|time| now < time + RECEIPT_DURATION)
    }
}
