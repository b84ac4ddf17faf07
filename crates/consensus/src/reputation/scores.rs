//! Decides whether this sequencer is clearly slower than another. See `journal/yielding.md`.
//!
//! A stall of `s` delays the payments of that time by `s / 2` on average, so it costs `s²`, and so does a handover of that
//! length. For each other sequencer, this one sums its own costs minus twice the other's. The sum has no time constant, so it
//! reacts within two stalls however long the other was slow before.

use std::collections::BTreeMap;

use attestlog_types::NodeIndex;
use borsh::{BorshDeserialize, BorshSerialize};

/// The unit of `Comparison::excess`: the cost of yielding and returning.
const THRESHOLD: i64 = 1_000_000;
/// With these limits, one stall of the other cancels one own stall of any length, and a longer series takes two.
const MAX_INCREASE: i64 = THRESHOLD * 6 / 5;
const MAX_DECREASE: i64 = THRESHOLD * 3 / 2;
const MAX_EXCESS: i64 = THRESHOLD * 2;
/// It takes twice as many stalls to yield to a sequencer that has stalled lately.
const MIN_EXCESS: i64 = -THRESHOLD;
/// Stalls that cost less than `THRESHOLD` in this time are tolerated. A repaired sequencer returns within twice this.
const DRAIN_US: i64 = 3_000_000;
/// The last lock, the timeouts, and a first block that is larger than usual.
const HANDOVER_ROUNDS: u64 = 3;
const MIN_HANDOVER_US: u64 = 7_000;
const MAX_COUNTED_STALL_US: u64 = 1_000_000;
/// Leading loads a machine, so every leader can look slow. Each yielded term beyond a burst doubles the threshold.
const YIELD_INTERVAL_US: u64 = 10_000_000;
const YIELD_BURST: u64 = 3;
const MAX_DOUBLINGS: u64 = 8;
const DELAY_TIME_CONSTANT_US: u64 = 2_000_000;

/// What a sequencer states about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Score {
    /// The sum of the squares of its stalls since it started, in square microseconds.
    pub stall_cost: u64,
    /// The mean time by which its stalls of the last seconds delayed a message. It serves monitoring only.
    pub delay_us: u64,
    pub can_lead: bool,
    /// It declines its views until it states otherwise.
    pub is_yielding: bool,
}

#[derive(Debug)]
struct Comparison {
    score: Score,
    arrival_us: u64,
    excess: i64,
    /// `excess` has passed `THRESHOLD`, and has not returned to zero since.
    is_faster: bool,
}

impl Comparison {
    fn change_excess(&mut self, change: i64) {
        self.excess = (self.excess + change).clamp(MIN_EXCESS, MAX_EXCESS);
        self.is_faster = self.excess > if self.is_faster { 0 } else { THRESHOLD };
    }
}

#[derive(Debug, Default)]
pub(crate) struct Scoreboard {
    pub own: Score,
    others: BTreeMap<NodeIndex, Comparison>,
    round_us: u64,
    /// When the token bucket of yielded terms is full again.
    yield_debt_end_us: u64,
    updated_us: u64,
}

impl Scoreboard {
    /// `round_us` is the time of one voting round.
    pub fn advance_time(&mut self, round_us: u64, now_us: u64) {
        let elapsed_us =
            (now_us - std::mem::replace(&mut self.updated_us, now_us)).min(DELAY_TIME_CONSTANT_US);
        self.own.delay_us -= (self.own.delay_us * elapsed_us).div_ceil(DELAY_TIME_CONSTANT_US);
        self.round_us = round_us.min(MAX_COUNTED_STALL_US / HANDOVER_ROUNDS);
        let drain = THRESHOLD * elapsed_us as i64 / DRAIN_US;
        self.others.values_mut().for_each(|other| other.change_excess(-other.excess.clamp(-drain, drain)));
    }

    pub fn record_own_stall(&mut self, stall_us: u64) {
        let cost = stall_us.min(MAX_COUNTED_STALL_US).pow(2);
        self.own.delay_us += cost / 2 / DELAY_TIME_CONSTANT_US;
        // A leader's replies queue behind the votes of a round, which a standby's do not.
        if stall_us < self.round_us {
            return;
        }
        self.own.stall_cost = self.own.stall_cost.saturating_add(cost);
        let step = self.compute_step(cost).min(MAX_INCREASE);
        self.others.values_mut().for_each(|other| other.change_excess(step));
    }

    pub fn record_score(&mut self, sequencer: NodeIndex, score: Score, now_us: u64) {
        let previous_cost =
            self.others.get(&sequencer).map_or(score.stall_cost, |other| other.score.stall_cost);
        let step = self.compute_step(score.stall_cost.saturating_sub(previous_cost));
        let other = Comparison { score, arrival_us: now_us, excess: 0, is_faster: false };
        let other = self.others.entry(sequencer).or_insert(other);
        (other.score, other.arrival_us) = (score, now_us);
        other.change_excess(-MAX_DECREASE.min(2 * step));
    }

    pub fn record_yielded_term(&mut self) {
        let max_end_us = self.updated_us + (YIELD_BURST + MAX_DOUBLINGS) * YIELD_INTERVAL_US;
        self.yield_debt_end_us =
            (self.yield_debt_end_us.max(self.updated_us) + YIELD_INTERVAL_US).min(max_end_us);
    }

    /// Iterates over the clearly faster sequencers that have stated since `min_arrival_us` that they would lead.
    pub fn iter_faster_sequencers(&self, min_arrival_us: u64) -> impl Iterator<Item = NodeIndex> {
        let is_available = move |other: &Comparison| {
            other.arrival_us >= min_arrival_us && other.score.can_lead && !other.score.is_yielding
        };
        let faster = self.others.iter().filter(move |(_, other)| other.is_faster && is_available(other));
        faster.map(|(sequencer, _)| *sequencer)
    }

    pub fn iter_scores(&self) -> impl Iterator<Item = (NodeIndex, Score)> {
        self.others.iter().map(|(sequencer, other)| (*sequencer, other.score))
    }

    fn compute_step(&self, cost: u64) -> i64 {
        let yield_count = self.yield_debt_end_us.saturating_sub(self.updated_us).div_ceil(YIELD_INTERVAL_US);
        let doubling_count = yield_count.saturating_sub(YIELD_BURST);
        let threshold_cost =
            (2 * (HANDOVER_ROUNDS * self.round_us).max(MIN_HANDOVER_US).pow(2)) << doubling_count;
        (cost.saturating_mul(THRESHOLD as u64) / threshold_cost).min(MAX_EXCESS as u64) as i64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000;
    const CALM: Score = Score { stall_cost: 0, delay_us: 0, can_lead: true, is_yielding: false };

    fn create_scoreboard(round_us: u64) -> Scoreboard {
        let mut scoreboard = Scoreboard::default();
        scoreboard.advance_time(round_us, 0);
        scoreboard.record_score(1, CALM, 0);
        scoreboard
    }

    fn is_slower(scoreboard: &Scoreboard) -> bool {
        scoreboard.iter_faster_sequencers(0).next().is_some()
    }

    fn count_stalls_until_slower(scoreboard: &mut Scoreboard, stall_us: u64) -> Option<usize> {
        (1..=100).find(|_| {
            scoreboard.record_own_stall(stall_us);
            is_slower(scoreboard)
        })
    }

    #[test]
    fn stalls_must_cost_more_than_two_handovers() {
        for (round_ms, stall_ms, expected_count) in
            [(1, 12, Some(1)), (1, 8, Some(2)), (1, 5, Some(4)), (20, 20, Some(19)), (20, 19, None)]
        {
            let count = count_stalls_until_slower(&mut create_scoreboard(round_ms * MS), stall_ms * MS);
            assert_eq!(count, expected_count, "rounds of {round_ms} ms, stalls of {stall_ms} ms");
        }
    }

    #[test]
    fn equal_stalls_make_nobody_slower() {
        let mut scoreboard = create_scoreboard(MS);
        for _ in 0..100 {
            scoreboard.record_own_stall(20 * MS);
            scoreboard.record_score(1, Score { stall_cost: scoreboard.own.stall_cost, ..CALM }, 0);
            assert!(!is_slower(&scoreboard));
        }
    }

    #[test]
    fn slow_sequencer_returns_after_six_calm_seconds_or_two_stalls_of_the_other() {
        let create_slow_scoreboard = || {
            let mut scoreboard = create_scoreboard(MS);
            (0..100).for_each(|_| scoreboard.record_own_stall(30 * MS));
            scoreboard
        };
        let mut scoreboard = create_slow_scoreboard();
        let return_s = (1..20).find(|time_s| {
            scoreboard.advance_time(MS, time_s * 1_001 * MS);
            !is_slower(&scoreboard)
        });
        assert_eq!(return_s, Some(6));
        let mut scoreboard = create_slow_scoreboard();
        for (stall_count, is_expected_slower) in [(1, true), (2, false)] {
            scoreboard.record_score(1, Score { stall_cost: stall_count * (20 * MS).pow(2), ..CALM }, 0);
            assert_eq!(is_slower(&scoreboard), is_expected_slower);
        }
    }

    #[test]
    fn frequent_yields_raise_the_threshold() {
        let mut scoreboard = create_scoreboard(MS);
        (0..YIELD_BURST + 3).for_each(|_| scoreboard.record_yielded_term());
        assert_eq!(count_stalls_until_slower(&mut scoreboard, 10 * MS), Some(8));
    }

    #[test]
    fn old_or_extreme_scores_name_no_faster_sequencer() {
        let mut scoreboard = create_scoreboard(u64::MAX);
        assert!(count_stalls_until_slower(&mut scoreboard, u64::MAX).is_some());
        assert_eq!(scoreboard.iter_faster_sequencers(1).count(), 0);
        for stall_cost in [u64::MAX / 2, u64::MAX] {
            scoreboard.record_score(1, Score { stall_cost, ..CALM }, 0);
        }
        assert!(!is_slower(&scoreboard));
    }
}
