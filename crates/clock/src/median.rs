//! The stake-weighted median of clocks that were read over a network.

use attestlog_types::Committee;

use crate::machine::compute_offset_us;

/// Clocks that differ by at most this much agree.
pub fn get_tolerance_us(committee: &Committee) -> i64 {
    i64::from(committee.max_clock_skew_ms) * 1000 / 4
}

/// Bounds on an offset, both inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OffsetRange {
    min_us: i64,
    max_us: i64,
}

impl OffsetRange {
    pub fn from_offset(offset_us: i64) -> Self {
        Self { min_us: offset_us, max_us: offset_us }
    }

    /// A peer's clock read `time_us` between `sent_us` and `received_us` on the boot clock. A delay only widens
    /// the range, so it cannot move a clock that is clamped to it.
    pub fn from_reply(time_us: u64, sent_us: u64, received_us: u64) -> Self {
        let min_us = compute_offset_us(time_us, received_us.max(sent_us));
        Self { min_us, max_us: compute_offset_us(time_us, sent_us) }
    }

    /// Returns the offset in the range that is nearest to `offset_us`.
    pub fn clamp_offset(self, offset_us: i64) -> i64 {
        offset_us.clamp(self.min_us, self.max_us)
    }

    pub fn get_distance_us(self, offset_us: i64) -> i64 {
        (self.clamp_offset(offset_us) - offset_us).abs()
    }
}

/// Which clocks are the median when the stake is split exactly in half.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tie {
    Earlier,
    Later,
}

/// At most one reading of each verifier, with its stake.
#[derive(Debug, Default)]
pub struct Samples(Vec<(OffsetRange, u64)>);

impl FromIterator<(OffsetRange, u64)> for Samples {
    fn from_iter<I: IntoIterator<Item = (OffsetRange, u64)>>(samples: I) -> Self {
        Self(samples.into_iter().collect())
    }
}

impl Samples {
    pub fn add_sample(&mut self, range: OffsetRange, stake: u64) {
        self.0.push((range, stake));
    }

    pub fn sum_stake(&self) -> u64 {
        self.0.iter().map(|(_, stake)| stake).sum()
    }

    pub(crate) fn sum_agreeing_stake(&self, committee: &Committee, offset_us: i64) -> u64 {
        let agrees = |range: &OffsetRange| range.get_distance_us(offset_us) <= get_tolerance_us(committee);
        self.0.iter().filter(|(range, _)| agrees(range)).map(|(_, stake)| stake).sum()
    }

    /// Returns bounds on the median, or `None` if the samples could all be lies. Half of the sampled stake, and
    /// more than a third of all stake, is at or beyond each bound. So clamping to the result never moves a clock
    /// past the honest ones.
    pub fn find_median(&self, committee: &Committee, tie: Tie) -> Option<OffsetRange> {
        let sampled_stake = self.sum_stake();
        let find_bound = |mut bounds: Vec<(i64, u64)>, wins_tie: bool| {
            bounds.sort_unstable();
            let mut stake = 0;
            bounds.into_iter().find_map(|(bound_us, added_stake)| {
                stake += added_stake;
                let other_stake = sampled_stake - stake;
                let is_half = stake > other_stake || (wins_tie && stake == other_stake);
                (is_half && committee.is_blocking(stake)).then_some(bound_us)
            })
        };
        let negated_minima = self.0.iter().map(|(range, stake)| (-range.min_us, *stake)).collect();
        let maxima = self.0.iter().map(|(range, stake)| (range.max_us, *stake)).collect();
        Some(OffsetRange {
            min_us: -find_bound(negated_minima, tie == Tie::Later)?,
            max_us: find_bound(maxima, tie == Tie::Earlier)?,
        })
    }
}
