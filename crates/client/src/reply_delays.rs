//! Estimates how soon each node will answer, so that reads avoid nodes that are distant, slow or stalled.

use std::collections::HashMap;
use std::time::Duration;

use attestlog_types::NodeIndex;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The inverse weights of a sample above and below the average. They make it follow the upper part of the samples,
/// since a slow machine still answers promptly between its stalls.
const RISE_DIVISOR: u32 = 8;
const FALL_DIVISOR: u32 = 32;
/// Bounds how long the average of a node remains high after an outage.
const MAX_SAMPLE: Duration = Duration::from_secs(1);
/// A shorter interval would add packets to the rounds of a small cluster and tell nothing new.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(crate) struct ReplyDelays(Mutex<HashMap<NodeIndex, NodeDelay>>);

#[derive(Default)]
struct NodeDelay {
    average: Option<Duration>,
    /// Whether the request that ended last had an error.
    has_failed: bool,
    /// Of the unanswered requests, in ascending order.
    start_times: Vec<Instant>,
    last_start_time: Option<Instant>,
}

/// Records its duration when it is dropped. Cancelling it early would hide a slow node.
struct Measurement<'a> {
    delays: &'a ReplyDelays,
    node: NodeIndex,
    start_time: Instant,
    has_failed: bool,
}

impl ReplyDelays {
    /// Runs `request` to `node`. The caller should await it even if it no longer needs the reply.
    pub async fn measure_request<T, E>(
        &self,
        node: NodeIndex,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let mut measurement = self.start_measurement(node);
        let result = request.await;
        measurement.has_failed = result.is_err();
        result
    }

    fn start_measurement(&self, node: NodeIndex) -> Measurement<'_> {
        let mut nodes = self.0.lock();
        let (delay, start_time) = (nodes.entry(node).or_default(), Instant::now());
        delay.start_times.push(start_time);
        delay.last_start_time = Some(start_time);
        Measurement { delays: self, node, start_time, has_failed: true }
    }

    /// Returns the average delay of `node` or the age of its oldest unanswered request, whichever is longer. It is
    /// `Duration::MAX` after an error, and `None` before the first request.
    pub fn estimate_delay(&self, node: NodeIndex, now: Instant) -> Option<Duration> {
        let nodes = self.0.lock();
        let delay = nodes.get(&node)?;
        let age = delay.start_times.first().map(|time| now.saturating_duration_since(*time));
        if delay.has_failed { Some(Duration::MAX) } else { delay.average.max(age) }
    }

    /// Returns the one of `nodes` whose estimate is oldest, unless each was asked recently or has yet to answer.
    pub fn select_probe(&self, nodes: impl Iterator<Item = NodeIndex>, now: Instant) -> Option<NodeIndex> {
        let delays = self.0.lock();
        let get_start_time = |node: &NodeIndex| delays.get(node)?.last_start_time;
        nodes
            .filter(|node| delays.get(node).is_none_or(|delay| delay.start_times.is_empty()))
            .min_by_key(get_start_time)
            .filter(|node| get_start_time(node).is_none_or(|time| time + MIN_PROBE_INTERVAL <= now))
    }
}

impl Drop for Measurement<'_> {
    fn drop(&mut self) {
        let mut nodes = self.delays.0.lock();
        let delay = nodes.entry(self.node).or_default();
        delay.start_times.remove(delay.start_times.partition_point(|time| *time < self.start_time));
        delay.has_failed = self.has_failed;
        let sample = self.start_time.elapsed().min(MAX_SAMPLE);
        delay.average = match delay.average {
            average if self.has_failed => average,
            None => Some(sample),
            Some(average) if sample > average => Some(average + (sample - average) / RISE_DIVISOR),
            Some(average) => Some(average - (average - sample) / FALL_DIVISOR),
        };
    }
}

/// Returns the longest delay that counts as equal to `delay`, so that noise does not decide between nodes.
pub(crate) fn add_tolerance(delay: Duration) -> Duration {
    delay.saturating_add(delay / 8 + Duration::from_millis(1))
}

#[cfg(test)]
pub(crate) mod tests {
    use futures_util::FutureExt;
    use tokio::time::{advance, sleep};

    use super::*;

    /// Requires a paused clock.
    pub async fn record_reply(delays: &ReplyDelays, node: NodeIndex, delay_ms: u64) {
        let request = advance(Duration::from_millis(delay_ms)).map(Ok::<(), ()>);
        delays.measure_request(node, request).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn estimate_covers_unanswered_requests_and_errors() {
        let delays = ReplyDelays::default();
        let estimate_ms = || delays.estimate_delay(0, Instant::now()).map(|delay| delay.as_millis());
        assert_eq!(estimate_ms(), None);
        record_reply(&delays, 0, 4).await;
        assert_eq!(estimate_ms(), Some(4));

        let mut stalled = Box::pin(delays.measure_request(0, sleep(MAX_SAMPLE).map(Ok::<(), ()>)));
        assert_eq!((&mut stalled).now_or_never(), None);
        advance(Duration::from_millis(50)).await;
        record_reply(&delays, 0, 4).await;
        assert_eq!(estimate_ms(), Some(54));
        advance(MIN_PROBE_INTERVAL).await;
        assert_eq!(delays.select_probe([0].into_iter(), Instant::now()), None);

        drop(stalled);
        assert_eq!(delays.estimate_delay(0, Instant::now()), Some(Duration::MAX));
        assert_eq!(delays.select_probe([0].into_iter(), Instant::now()), Some(0));
        record_reply(&delays, 0, 4).await;
        assert_eq!(estimate_ms(), Some(4));
    }

    #[tokio::test(start_paused = true)]
    async fn node_that_stalls_ranks_behind_a_steady_one_with_the_same_mean() {
        let delays = ReplyDelays::default();
        for index in 0..100 {
            record_reply(&delays, 0, if index % 4 == 0 { 26 } else { 2 }).await;
            record_reply(&delays, 1, 8).await;
        }
        let [stalling, steady] = [0, 1].map(|node| delays.estimate_delay(node, Instant::now()).unwrap());
        assert!(stalling > add_tolerance(steady), "{stalling:?} {steady:?}");
    }
}
