//! Recognizes an overload by the client's recent refusals and receipts. See `journal/overload.md`.
//!
//! Sequencers can fake one, so it only rations further copies and makes the other paths start slowly. Nothing but a
//! sequencer's own refusals closes its window: liars could otherwise keep a backlog from the only honest one.

use std::time::Duration;

use tokio::time::Instant;

use super::{RequestId, Router};

const RECEIPT_DURATION: Duration = Duration::from_secs(1);
/// A client that keeps to its window is refused only about once in a term.
const OVERLOAD_DURATION: Duration = Duration::from_secs(3);
/// After any refusal, the envelopes that another path may take before its first receipt. Each receipt adds one.
const RESTART_WINDOW: usize = 1024;
/// The same at a sequencer that offers forwarding, whose pool hundreds of clients share.
const SHARED_RESTART_WINDOW: usize = 32;
/// A few old envelopes may be censored, or be ones that no block can hold.
const MIN_BACKLOG_ROUTE_COUNT: usize = 128;
/// A client with fewer unresolved envelopes sends the leader few packets.
const MIN_BUSY_ROUTE_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct Congestion {
    /// The time of the last receipt, and the start time of its envelope.
    last_receipt: Option<(Instant, Instant)>,
    last_overload_time: Option<Instant>,
}

impl Congestion {
    pub fn record_receipt(&mut self, start_time: Instant, now: Instant) {
        self.last_receipt = Some((now, start_time));
    }

    /// Returns whether the last receipt came within `timeout`, for an envelope that started by `start_time`.
    fn is_serving_until(&self, start_time: Instant, timeout: Duration, now: Instant) -> bool {
        self.last_receipt.is_some_and(|(time, served_time)| served_time <= start_time && now < time + timeout)
    }

    /// Returns whether refusals and receipts both arrive, as in a real overload. Further copies then only add to it.
    pub fn is_congested(&self, now: Instant) -> bool {
        self.last_overload_time.is_some_and(|time| now < time + OVERLOAD_DURATION)
            && self.has_recent_receipt(now)
    }

    fn has_recent_receipt(&self, now: Instant) -> bool {
        self.last_receipt.is_some_and(|(time, _)| now < time + RECEIPT_DURATION)
    }
}

impl Router {
    pub(super) fn record_overload(&mut self, now: Instant) {
        let is_new = !self.congestion.is_congested(now);
        self.congestion.last_overload_time = Some(now);
        if is_new {
            (0..self.sequencers.len()).for_each(|index| self.restart_windows(index));
        }
    }

    /// A sequencer that lacks the time to read its connections refuses nothing, so a backlog counts as a refusal.
    pub(super) fn detect_backlog(&mut self, now: Instant) {
        if self.routes.len() >= MIN_BACKLOG_ROUTE_COUNT
            && !self.compute_backoff(now).is_zero()
            && self.congestion.has_recent_receipt(now)
        {
            self.record_overload(now);
        }
    }

    pub(super) fn restart_windows(&mut self, index: usize) {
        let window = if self.selector.is_offering(index) { SHARED_RESTART_WINDOW } else { RESTART_WINDOW };
        self.sequencers[index].channels.iter_mut().for_each(|channel| channel.limit_window(window));
    }

    /// Returns whether some sequencer has so many clients that it offers forwarding.
    pub fn is_cluster_shared(&self) -> bool {
        (0..self.sequencers.len()).any(|index| self.selector.is_offering(index))
    }

    fn is_busy_in_shared_cluster(&self) -> bool {
        self.routes.len() >= MIN_BUSY_ROUTE_COUNT && self.is_cluster_shared()
    }

    /// Returns whether an envelope waits behind older ones that are being served. A lost envelope is overtaken instead,
    /// and a dead path sends nothing. If hundreds of busy clients hedged in each short pause, it would become an overload.
    pub(super) fn is_queued(&self, request_id: RequestId, now: Instant) -> bool {
        let timeout = match self.is_busy_in_shared_cluster() {
            true => self.latency.get_max_hedge_delay(),
            false => self.latency.get_hedge_delay(),
        };
        let mut channels = self.sequencers.iter().flat_map(|sequencer| &sequencer.channels);
        self.congestion.is_serving_until(self.routes[&request_id].start_time, timeout, now)
            && channels.any(|channel| channel.is_holding(request_id) || channel.queued.contains(&request_id))
    }

    /// Under load the direct path looks faster, because few clients divide its share of each block. If the busy ones
    /// all moved there, their packets would saturate the leader. Across sites, each client keeps to its own sequencer anyway.
    pub(super) fn is_queueing_at_standby(&self, now: Instant) -> bool {
        self.is_busy_in_shared_cluster()
            && !self.selector.has_local_sequencer()
            && self.congestion.is_serving_until(now, self.latency.get_hedge_delay(), now)
    }
}
