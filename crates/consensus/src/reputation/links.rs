//! Compares the sequencers' links, by pings and heartbeats. This needs no turn, so it costs payments nothing,
//! and no other node can make a link look bad.

use std::collections::{BTreeMap, VecDeque};

use attestlog_types::NodeIndex;

use super::find_median;
use crate::ComplaintReason;

/// An unanswered ping counts as a round trip of this length.
const MAX_ROUND_TRIP_US: u64 = 1_000_000;
/// The shortest round trip in this window counts, which excludes queueing. It is longer than a term.
const ROUND_TRIP_WINDOW_US: u64 = 3_000_000;
const MIN_ROUND_TRIP_SAMPLES: usize = 3;
/// A payment crosses the leader's link three times, so a smaller excess adds at most 15 ms.
const MIN_ROUND_TRIP_EXCESS_US: u64 = 5_000;
/// The window for late heartbeats, in heartbeat intervals. A loss of 5% leaves about 8 in it.
const GAP_WINDOW_INTERVALS: u64 = 200;
const MIN_EXCESS_GAPS: u64 = 4;
/// A longer round trip leaves the site.
const MAX_SITE_ROUND_TRIP_US: u64 = 10_000;

#[derive(Debug, Default)]
struct Link {
    /// When the unanswered ping was sent.
    ping_us: Option<u64>,
    /// Each sample is its time and its duration.
    round_trips: VecDeque<(u64, u64)>,
    heartbeat_us: Option<u64>,
    /// The pauses between heartbeats that were too long, like `round_trips`.
    gaps: VecDeque<(u64, u64)>,
    fault: Option<ComplaintReason>,
}

impl Link {
    fn find_round_trip_us(&self) -> Option<u64> {
        let durations = self.round_trips.iter().map(|(_, duration_us)| *duration_us);
        durations.min().filter(|_| self.round_trips.len() >= MIN_ROUND_TRIP_SAMPLES)
    }
}

#[derive(Debug)]
pub(crate) struct LinkMonitor {
    heartbeat_interval_us: u64,
    links: BTreeMap<NodeIndex, Link>,
    typical_gap_us: u64,
    is_spread: bool,
    nearest_sequencer: Option<NodeIndex>,
}

impl LinkMonitor {
    pub fn new(heartbeat_interval_us: u64) -> Self {
        Self {
            heartbeat_interval_us,
            links: BTreeMap::new(),
            typical_gap_us: 0,
            is_spread: false,
            nearest_sequencer: None,
        }
    }

    pub fn find_fault(&self, sequencer: NodeIndex) -> Option<ComplaintReason> {
        self.links.get(&sequencer)?.fault
    }

    pub fn find_round_trip_us(&self, sequencer: NodeIndex) -> Option<u64> {
        self.links.get(&sequencer)?.find_round_trip_us()
    }

    /// Returns the longest recent pause of a typical sequencer, which a busy machine or a lossy network raises.
    pub fn get_typical_gap_us(&self) -> u64 {
        self.typical_gap_us
    }

    /// Returns whether at least half of the sequencers are in other sites.
    pub fn is_spread(&self) -> bool {
        self.is_spread
    }

    /// Returns the nearest sequencer, if `is_spread` and it is in this site.
    pub fn get_nearest_sequencer(&self) -> Option<NodeIndex> {
        self.nearest_sequencer
    }

    /// Returns whether the heartbeat is late.
    pub fn record_heartbeat(&mut self, sequencer: NodeIndex, is_delay_expected: bool, now_us: u64) -> bool {
        let link = self.links.entry(sequencer).or_default();
        let gap_us = link.heartbeat_us.replace(now_us).map_or(0, |previous_us| now_us - previous_us);
        let is_late = gap_us > self.heartbeat_interval_us * 8 / 5;
        link.gaps.extend((is_late && !is_delay_expected).then_some((now_us, gap_us)));
        is_late
    }

    /// Returns whether to send a ping that holds `now_us`.
    pub fn start_ping(&mut self, sequencer: NodeIndex, now_us: u64) -> bool {
        let link = self.links.entry(sequencer).or_default();
        if link.ping_us.take_if(|ping_us| now_us >= *ping_us + MAX_ROUND_TRIP_US).is_some() {
            link.round_trips.push_back((now_us, MAX_ROUND_TRIP_US));
        }
        *link.ping_us.get_or_insert(now_us) == now_us
    }

    pub fn record_pong(&mut self, sequencer: NodeIndex, ping_us: u64, now_us: u64) {
        if let Some(link) = self.links.get_mut(&sequencer)
            && link.ping_us.take_if(|sent_us| *sent_us == ping_us).is_some()
        {
            link.round_trips.push_back((now_us, now_us - ping_us));
        }
    }

    /// Compares each link with the median of the others. The best one would not do as the reference: with a
    /// sequencer in each site, every verifier would object to all but its own.
    pub fn evaluate_links(&mut self, is_live: impl Fn(NodeIndex) -> bool, now_us: u64) {
        self.links.retain(|sequencer, _| is_live(*sequencer));
        let gap_window_us = GAP_WINDOW_INTERVALS * self.heartbeat_interval_us;
        for link in self.links.values_mut() {
            while link
                .round_trips
                .pop_front_if(|(time_us, _)| *time_us + ROUND_TRIP_WINDOW_US < now_us)
                .is_some()
            {}
            while link.gaps.pop_front_if(|(time_us, _)| *time_us + gap_window_us < now_us).is_some() {}
        }
        let faults: Vec<_> = self.links.keys().map(|sequencer| self.evaluate_link(*sequencer)).collect();
        self.links.values_mut().zip(faults).for_each(|(link, fault)| link.fault = fault);
        let longest_gaps = self.links.values().map(|link| link.gaps.iter().map(|(_, gap_us)| *gap_us).max());
        self.typical_gap_us = find_median(longest_gaps.map(Option::unwrap_or_default)).unwrap_or(0);
        self.locate_sequencers();
    }

    fn locate_sequencers(&mut self) {
        let round_trips = || {
            self.links.iter().filter_map(|(sequencer, link)| Some((link.find_round_trip_us()?, *sequencer)))
        };
        let typical_us = find_median(round_trips().map(|(round_trip_us, _)| round_trip_us)).unwrap_or(0);
        let nearest = round_trips()
            .min()
            .filter(|(round_trip_us, _)| round_trip_us + MAX_SITE_ROUND_TRIP_US < typical_us);
        (self.is_spread, self.nearest_sequencer) =
            (typical_us > MAX_SITE_ROUND_TRIP_US, nearest.map(|(_, sequencer)| sequencer));
    }

    fn evaluate_link(&self, sequencer: NodeIndex) -> Option<ComplaintReason> {
        let link = &self.links[&sequencer];
        let others = || self.links.iter().filter(|(other, _)| **other != sequencer).map(|(_, link)| link);
        let round_trips_us =
            link.find_round_trip_us().zip(find_median(others().filter_map(Link::find_round_trip_us)));
        if round_trips_us
            .is_some_and(|(own_us, typical_us)| own_us > typical_us * 3 / 2 + MIN_ROUND_TRIP_EXCESS_US)
        {
            return Some(ComplaintReason::Distant);
        }
        // Losses are random, so a lower threshold keeps a lossy link from flapping.
        let typical_count = find_median(others().map(|link| link.gaps.len() as u64))?;
        let min_excess =
            if link.fault == Some(ComplaintReason::Lossy) { MIN_EXCESS_GAPS / 2 } else { MIN_EXCESS_GAPS };
        (link.gaps.len() as u64 >= 3 * typical_count + min_excess).then_some(ComplaintReason::Lossy)
    }
}
