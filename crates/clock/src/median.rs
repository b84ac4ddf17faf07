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

    pub(crate) fn get_min_us(self) -> i64 {
        self.min_us
    }

    pub(crate) fn get_width_us(self) -> i64 {
        self.max_us - self.min_us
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
        self.sum_matching_stake(|range| range.get_distance_us(offset_us) <= get_tolerance_us(committee))
    }

    pub(crate) fn sum_matching_stake(&self, is_counted: impl Fn(OffsetRange) -> bool) -> u64 {
        self.0.iter().filter(|(range, _)| is_counted(*range)).map(|(_, stake)| stake).sum()
    }

    /// Returns bounds on the latest time that clocks have reached whose stake satisfies `is_sufficient`.
    pub(crate) fn find_latest_reached(&self, is_sufficient: impl Fn(u64) -> bool) -> Option<OffsetRange> {
        let find_bound = |get_bound_us: fn(&OffsetRange) -> i64| {
            Some(-self.find_quantile(|range| -get_bound_us(range), &is_sufficient)?)
        };
        Some(OffsetRange { min_us: find_bound(|it| it.min_us)?, max_us: find_bound(|it| it.max_us)? })
    }

    /// Returns bounds on the median, or `None` if the samples could all be lies. Half of the sampled stake, and
    /// more than a third of all stake, is at or beyond each bound. So clamping to the result never moves a clock
    /// past the honest ones.
    pub fn find_median(&self, committee: &Committee, tie: Tie) -> Option<OffsetRange> {
        let sampled_stake = self.sum_stake();
        let is_sufficient = |stake: u64, winning_tie: Tie| {
            let other_stake = sampled_stake - stake;
            (stake > other_stake || (tie == winning_tie && stake == other_stake))
                && committee.is_blocking(stake)
        };
        Some(OffsetRange {
            min_us: -self.find_quantile(|range| -range.min_us, |stake| is_sufficient(stake, Tie::Later))?,
            max_us: self.find_quantile(|range| range.max_us, |stake| is_sufficient(stake, Tie::Earlier))?,
        })
    }

    /// Returns the lowest key such that the stake of the samples up to it satisfies `is_sufficient`.
    fn find_quantile(
        &self,
        get_key: impl Fn(&OffsetRange) -> i64,
        is_sufficient: impl Fn(u64) -> bool,
    ) -> Option<i64> {
        let mut keys: Vec<_> = self.0.iter().map(|(range, stake)| (get_key(range), *stake)).collect();
        keys.sort_unstable();
        let mut stake = 0;
        keys.into_iter().find_map(|(key, added_stake)| {
            stake += added_stake;
            is_sufficient(stake).then_some(key)
        })
    }
}
