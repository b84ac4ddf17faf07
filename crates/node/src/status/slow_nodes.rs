//! A sequencer's view of which nodes are slow. `docs/health.md` has the rules.

use std::collections::BTreeMap;

use attestlog_consensus::Score;
use attestlog_types::health::{HealthProblem, NodeDelay, ProblemKind, format_list};
use attestlog_types::{Committee, NodeIndex};

use crate::shared::Shared;

const WINDOW_US: u64 = 2_000_000;
/// Shorter episodes need no operator. A sequencer yields for about 6 s after a single burst of stalls.
const MIN_SLOW_DURATION_US: u64 = 10_000_000;
const TOLERATED_VOTE_DELAY_US: u64 = 20_000;
/// How fast the shortest round trip follows a longer route.
const ROUND_TRIP_GROWTH_US: u64 = 1_000;

#[derive(Default)]
pub struct SlowNodes {
    /// As of the end of the last window.
    pub delays: Vec<NodeDelay>,
    window_end_us: u64,
    shortest_round_trips_us: BTreeMap<NodeIndex, u64>,
    /// The end of the first of the consecutive windows in which the node was slow.
    slow_since_us: BTreeMap<NodeIndex, u64>,
}

impl SlowNodes {
    fn finish_window(
        &mut self,
        vote_delays_us: BTreeMap<NodeIndex, u64>,
        round_trips_us: BTreeMap<NodeIndex, u64>,
        scores: BTreeMap<NodeIndex, Score>,
        now_us: u64,
    ) {
        for (verifier, round_trip_us) in round_trips_us {
            let shortest_us = self.shortest_round_trips_us.entry(verifier).or_insert(round_trip_us);
            *shortest_us = round_trip_us.min(*shortest_us + ROUND_TRIP_GROWTH_US);
        }
        let mut sorted_us = Vec::from_iter(vote_delays_us.values().copied());
        sorted_us.sort_unstable();
        let median_us = sorted_us.get(sorted_us.len().saturating_sub(1) / 2).unwrap_or(&0);
        let verifiers = vote_delays_us.into_iter().map(|(node, delay_us)| {
            let round_trip_us = self.shortest_round_trips_us.get(&node).unwrap_or(&0);
            let is_slow = delay_us > TOLERATED_VOTE_DELAY_US + round_trip_us + 2 * median_us;
            NodeDelay { node, delay_us, is_slow, is_yielding: false }
        });
        let sequencers = scores.into_iter().map(|(node, Score { delay_us, is_yielding, .. })| NodeDelay {
            node,
            delay_us,
            is_slow: is_yielding,
            is_yielding,
        });
        self.delays = verifiers.chain(sequencers).collect();
        let previous_since_us = std::mem::take(&mut self.slow_since_us);
        for delay in self.delays.iter_mut().filter(|delay| delay.is_slow) {
            let since_us = previous_since_us.get(&delay.node).copied().unwrap_or(now_us);
            self.slow_since_us.insert(delay.node, since_us);
            delay.is_slow = now_us - since_us + WINDOW_US >= MIN_SLOW_DURATION_US;
        }
        self.window_end_us = now_us + WINDOW_US;
    }

    pub fn iter_members(&self, committee: &Committee) -> impl Iterator<Item = &NodeDelay> {
        self.delays.iter().filter(|delay| committee.is_member(delay.node))
    }

    pub(super) fn find_problem(&self, committee: &Committee) -> Option<HealthProblem> {
        let descriptions = format_list(self.iter_members(committee).filter(|it| it.is_slow).map(|delay| {
            let (name, delay_ms) = (&committee.get_node(delay.node).name, delay.delay_us as f64 / 1000.0);
            match delay.is_yielding {
                true => format!("{name} (it yields, and its stalls delay a message by {delay_ms:.1} ms)"),
                false => format!("{name} (its votes are {delay_ms:.0} ms late)"),
            }
        }));
        let message = format!("slow nodes: {descriptions}");
        (!descriptions.is_empty()).then(|| HealthProblem::new(ProblemKind::SlowNode, message))
    }
}

impl Shared {
    /// The driver calls it several times a second.
    pub fn update_slow_nodes(&self, scores: BTreeMap<NodeIndex, Score>) {
        let now_us = self.get_monotonic_us();
        let is_due = now_us >= self.status.lock().slow_nodes.window_end_us;
        if is_due && self.replica.get_committee().is_sequencer(self.replica.node) {
            let (vote_delays_us, round_trips_us) =
                (self.vote_delays.lock().take_means_us(), self.clock.list_round_trips_us());
            self.status.lock().slow_nodes.finish_window(vote_delays_us, round_trips_us, scores, now_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NO_NODES: [NodeIndex; 0] = [];

    fn finish_windows(
        nodes: &mut SlowNodes,
        count: usize,
        delays_ms: [u64; 4],
        round_trips_ms: [u64; 4],
    ) -> Vec<NodeIndex> {
        let convert = |times_ms: [u64; 4]| (0..).zip(times_ms.map(|time_ms| 1000 * time_ms)).collect();
        for _ in 0..count {
            nodes.finish_window(
                convert(delays_ms),
                convert(round_trips_ms),
                BTreeMap::new(),
                nodes.window_end_us,
            );
        }
        nodes.delays.iter().filter(|delay| delay.is_slow).map(|delay| delay.node).collect()
    }

    #[test]
    fn verifier_is_slow_after_five_late_windows_and_until_a_timely_one() {
        let nodes = &mut SlowNodes::default();
        assert_eq!(finish_windows(nodes, 4, [0, 1, 40, 40], [1; 4]), NO_NODES);
        // A stall also lengthens a round trip.
        assert_eq!(finish_windows(nodes, 1, [0, 1, 40, 40], [1, 1, 1, 50]), [2, 3]);
        assert_eq!(finish_windows(nodes, 1, [0, 1, 5, 40], [1; 4]), [3]);
        assert_eq!(finish_windows(nodes, 1, [0, 1, 40, 40], [1; 4]), [3]);
    }

    #[test]
    fn distance_and_a_common_overload_make_no_verifier_slow() {
        assert_eq!(finish_windows(&mut SlowNodes::default(), 9, [0, 0, 0, 150], [1, 1, 1, 150]), NO_NODES);
        assert_eq!(finish_windows(&mut SlowNodes::default(), 9, [10, 30, 50, 70], [1; 4]), NO_NODES);
    }
}
