//! Fits the size of replay requests and their timers to the link, so that no range in transit is requested again.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use attestlog_types::{Committee, NodeIndex};

use crate::MAX_FINAL_BLOCKS_BYTES;

const INITIAL_RANGE_BYTES: usize = 256 << 10;
const MIN_RANGE_BYTES: usize = 64 << 10;
/// The latency of a smaller reply says nothing about the link's rate.
const MIN_SAMPLE_BYTES: usize = 16 << 10;
/// A faster reply doubles the range. While a blocking set is slower than this, the timers follow its latency.
const PROMPT_LATENCY_US: u64 = 400_000;
/// While a blocking set is slower than this, each reply halves the range.
const MAX_LATENCY_US: u64 = 1_000_000;
/// Bounds the timers, and the age of a sample.
const MAX_DELAY_US: u64 = 10_000_000;
/// A request that is unanswered for this long is forgotten.
const MAX_REQUEST_AGE_US: u64 = 60_000_000;

#[derive(Debug)]
pub(super) struct Pacing {
    /// By peer and first height, also after the request has expired.
    send_times_us: BTreeMap<(NodeIndex, u64), u64>,
    /// By peer, the latency and the time of its last large reply.
    samples: BTreeMap<NodeIndex, (u64, u64)>,
    /// The latency that a blocking set has reached, so that faulty peers alone delay no request, and its time.
    latency: (u64, u64),
    range_bytes: usize,
}

impl Pacing {
    pub fn new() -> Self {
        let (send_times_us, samples, latency) = Default::default();
        Self { send_times_us, samples, latency, range_bytes: INITIAL_RANGE_BYTES }
    }

    pub fn get_range_bytes(&self) -> usize {
        self.range_bytes
    }

    /// Returns how long a reply may be in transit, or 0 if the link is not known to be slow.
    pub fn get_transit_us(&self, now_us: u64) -> u64 {
        let (latency_us, time_us) = self.latency;
        let is_slow = latency_us > PROMPT_LATENCY_US && now_us < time_us + MAX_DELAY_US;
        if is_slow { MAX_DELAY_US.min(2 * latency_us) } else { 0 }
    }

    pub fn record_request(&mut self, peer: NodeIndex, first_height: u64, now_us: u64) {
        self.send_times_us.retain(|_, sent_us| now_us < *sent_us + MAX_REQUEST_AGE_US);
        self.send_times_us.insert((peer, first_height), now_us);
    }

    pub fn record_denial(&mut self, peer: NodeIndex, first_height: u64) {
        self.send_times_us.remove(&(peer, first_height));
    }

    /// Also for a reply that came too late to be of use.
    pub fn record_reply(
        &mut self,
        committee: &Committee,
        request: (NodeIndex, u64),
        byte_count: usize,
        now_us: u64,
    ) {
        let sent_us = self.send_times_us.remove(&request).filter(|_| byte_count >= MIN_SAMPLE_BYTES);
        let Some(latency_us) = sent_us.map(|sent_us| now_us - sent_us) else { return };
        self.samples.retain(|_, (_, time_us)| now_us < *time_us + MAX_DELAY_US);
        self.samples.insert(request.0, (latency_us, now_us));
        self.latency = (self.find_blocking_latency_us(committee).unwrap_or(0), now_us);
        if latency_us <= PROMPT_LATENCY_US {
            self.range_bytes = self.range_bytes.max(MAX_FINAL_BLOCKS_BYTES.min(2 * byte_count));
        } else if self.latency.0 > MAX_LATENCY_US {
            self.range_bytes = MIN_RANGE_BYTES.max(self.range_bytes / 2);
        }
    }

    fn find_blocking_latency_us(&self, committee: &Committee) -> Option<u64> {
        let mut samples =
            Vec::from_iter(self.samples.iter().map(|(peer, (latency_us, _))| (*latency_us, *peer)));
        samples.sort_unstable_by_key(|sample| Reverse(*sample));
        let mut stake = 0;
        let completes_set = |(_, peer): &(u64, NodeIndex)| {
            stake += committee.get_stake(*peer);
            committee.is_blocking(stake)
        };
        samples.into_iter().find(completes_set).map(|(latency_us, _)| latency_us)
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::TestCluster;

    use super::*;

    #[test]
    fn only_a_blocking_set_of_slow_peers_delays_the_timers_and_shortens_the_ranges() {
        let (committee, mut pacing) =
            (TestCluster::new(&[1, 2, 2, 5], 1, 1).committee.clone(), Pacing::new());
        let mut exchange = |peer, sent_us, latency_us| {
            pacing.record_request(peer, 7, sent_us);
            pacing.record_reply(&committee, (peer, 7), pacing.get_range_bytes(), sent_us + latency_us);
            (pacing.get_transit_us(sent_us + latency_us), pacing.get_range_bytes())
        };
        assert_eq!(exchange(0, 0, 9_000_000), (0, 256 << 10));
        assert_eq!(exchange(1, 6_000_000, 3_000_000), (0, 256 << 10));
        assert_eq!(exchange(2, 7_000_000, 2_000_000), (4_000_000, 128 << 10));
        assert_eq!(exchange(2, 9_000_000, 100_000), (0, 256 << 10));
        assert_eq!(exchange(3, 9_100_000, 500_000), (1_000_000, 256 << 10));
        assert_eq!(pacing.get_transit_us(20_000_000), 0);
    }
}
