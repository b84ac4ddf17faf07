//! A sequencer measures its own stalls by probing verifiers, through its consensus thread and its network.
//!
//! A round probes several verifiers, and only its most prompt reply counts. A verifier that replies late moves to the end of
//! the queue. So one prompt verifier suffices, and slow or faulty ones cannot keep a sequencer looking slow.

use std::collections::{BTreeMap, VecDeque};

use attestlog_types::NodeIndex;

use super::RecentMinimum;

const ROUND_TARGET_COUNT: usize = 3;
/// Timers and the queues of a busy leader cause shorter delays on any machine.
const MIN_STALL_US: u64 = 4_000;
const ROUND_TIMEOUT_US: u64 = 500_000;

#[derive(Debug)]
struct Round {
    due_us: u64,
    sent_us: u64,
    unanswered_verifiers: Vec<NodeIndex>,
    /// By how much the most prompt reply exceeded its verifier's shortest round trip.
    min_excess_us: u64,
    is_counted: bool,
}

#[derive(Debug, Default)]
pub(crate) struct StallProbe {
    verifiers: VecDeque<NodeIndex>,
    round_trips: BTreeMap<NodeIndex, RecentMinimum<1>>,
    rounds: VecDeque<Round>,
    /// When the last stall was found. It, or the same late verifiers, also delayed the other rounds that were due by then.
    stall_end_us: u64,
}

impl StallProbe {
    pub fn new(verifiers: impl IntoIterator<Item = NodeIndex>) -> Self {
        Self { verifiers: verifiers.into_iter().collect(), ..Self::default() }
    }

    /// Returns the verifiers to send a probe that holds `now_us`.
    pub fn start_round(
        &mut self,
        is_connected: impl Fn(NodeIndex) -> bool,
        due_us: u64,
        now_us: u64,
    ) -> Vec<NodeIndex> {
        let connected = self.verifiers.iter().copied().filter(|verifier| is_connected(*verifier));
        let targets = Vec::from_iter(connected.take(ROUND_TARGET_COUNT));
        self.rounds.push_back(Round {
            due_us,
            sent_us: now_us,
            unanswered_verifiers: targets.clone(),
            min_excess_us: ROUND_TIMEOUT_US,
            is_counted: targets.is_empty(),
        });
        targets
    }

    pub fn record_reply(&mut self, verifier: NodeIndex, sent_us: u64, now_us: u64) {
        let is_awaited =
            |round: &&mut Round| round.sent_us == sent_us && round.unanswered_verifiers.contains(&verifier);
        let Some(round) = self.rounds.iter_mut().find(is_awaited) else { return };
        round.unanswered_verifiers.retain(|other| *other != verifier);
        let round_trip_us = now_us - sent_us;
        let excess_us =
            round_trip_us - self.round_trips.entry(verifier).or_default().update(round_trip_us, now_us);
        round.min_excess_us = round.min_excess_us.min(excess_us);
        if excess_us >= MIN_STALL_US {
            self.demote_verifier(verifier);
        }
    }

    /// Returns the duration of a stall that the replies have shown since the last call.
    pub fn take_stall_us(&mut self, now_us: u64) -> Option<u64> {
        let is_over = |round: &Round| {
            round.unanswered_verifiers.is_empty() || now_us >= round.sent_us + ROUND_TIMEOUT_US
        };
        let mut stall_us = None;
        for round in
            self.rounds.iter_mut().filter(|round| round.min_excess_us < MIN_STALL_US || is_over(round))
        {
            let delay_us = round.sent_us - round.due_us + round.min_excess_us;
            if !std::mem::replace(&mut round.is_counted, true)
                && delay_us >= MIN_STALL_US
                && round.due_us >= self.stall_end_us
            {
                (self.stall_end_us, stall_us) = (now_us, stall_us.max(Some(delay_us)));
            }
        }
        while let Some(round) = self.rounds.pop_front_if(|round| is_over(round)) {
            round.unanswered_verifiers.into_iter().for_each(|verifier| self.demote_verifier(verifier));
        }
        stall_us
    }

    fn demote_verifier(&mut self, verifier: NodeIndex) {
        self.verifiers.retain(|other| *other != verifier);
        self.verifiers.push_back(verifier);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000;

    /// Starts a round every 5 ms for a second. Returns the stalls, given the arrival time of each reply.
    fn list_stalls_ms(get_arrival_us: impl Fn(NodeIndex, u64) -> u64) -> Vec<u64> {
        let (mut probe, mut replies, mut stalls_us) = (StallProbe::new(0..12), Vec::new(), Vec::new());
        for now_us in (0..1_000).map(|time_ms| time_ms * MS) {
            if now_us % (5 * MS) == 0 {
                let targets = probe.start_round(|_| true, now_us, now_us);
                replies.extend(targets.into_iter().map(|verifier| (verifier, now_us)));
            }
            for (verifier, sent_us) in
                replies.extract_if(.., |reply| get_arrival_us(reply.0, reply.1) <= now_us)
            {
                probe.record_reply(verifier, sent_us, now_us);
            }
            stalls_us.extend(probe.take_stall_us(now_us));
        }
        stalls_us.into_iter().map(|stall_us| stall_us.div_ceil(MS)).collect()
    }

    #[test]
    fn stall_of_the_own_network_counts_once() {
        let get_arrival_us = |_, sent_us: u64| match sent_us + 2 * MS {
            arrival_us if (100 * MS..130 * MS).contains(&arrival_us) => 130 * MS,
            arrival_us => arrival_us,
        };
        assert_eq!(list_stalls_ms(get_arrival_us), [28]);
    }

    #[test]
    fn distant_and_silent_verifiers_cause_no_stall() {
        assert_eq!(list_stalls_ms(|verifier, sent_us| sent_us + (1 + u64::from(verifier) * 30) * MS), [0; 0]);
        assert_eq!(
            list_stalls_ms(|verifier, sent_us| if verifier < 2 { u64::MAX } else { sent_us + MS }),
            [0; 0]
        );
    }

    #[test]
    fn third_of_the_verifiers_causes_one_stall_by_delaying_its_replies() {
        let is_delayed = |verifier, sent_us| verifier < 4 && sent_us >= 100 * MS;
        let stalls_ms = list_stalls_ms(|verifier, sent_us| {
            sent_us + if is_delayed(verifier, sent_us) { 21 * MS } else { MS }
        });
        assert_eq!(stalls_ms, [20]);
    }

    #[test]
    fn late_timer_counts_as_a_stall() {
        let mut probe = StallProbe::new(0..4);
        probe.start_round(|_| true, 0, 12 * MS);
        probe.record_reply(0, 12 * MS, 13 * MS);
        assert_eq!(probe.take_stall_us(13 * MS), Some(12 * MS));
    }
}
