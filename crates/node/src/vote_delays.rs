//! Measures how late each verifier's `Commit` reaches this sequencer.
//!
//! A block's reference time is when the votes of over a third of the stake had arrived. Faulty verifiers cannot advance
//! it, and it does not depend on the leader's speed, or on slow verifiers that the quorum needs.

use std::collections::{BTreeMap, VecDeque};

use attestlog_types::{Committee, NodeIndex};

const MAX_REFERENCE_COUNT: usize = 1024;
/// A verifier that lags votes only for its latest block. Each block that it has omitted counts as later by its distance
/// from the next, up to this much, so that the pause between the blocks of an idle log does not count.
const MAX_BLOCK_DISTANCE_US: u64 = 20_000;
/// Bounds the effect of a restart.
const MAX_OMITTED_BLOCK_COUNT: usize = 16;

#[derive(Default)]
pub struct VoteDelays {
    /// By verifier, the height of its highest `Commit`.
    heights: BTreeMap<NodeIndex, u64>,
    /// Heights and their reference times, in ascending order.
    references: VecDeque<(u64, u64)>,
    /// The stake whose height is above the last reference.
    leading_stake: u64,
    /// By verifier, the sum and the number of its delays since `take_means_us`.
    totals: BTreeMap<NodeIndex, (u64, u64)>,
}

impl VoteDelays {
    pub fn record_commit(&mut self, committee: &Committee, verifier: NodeIndex, height: u64, now_us: u64) {
        let previous_height = self.heights.get(&verifier).copied().unwrap_or(0);
        if height <= previous_height || !committee.is_verifier(verifier) {
            return;
        }
        self.heights.insert(verifier, height);
        let count_references =
            |max_height| self.references.partition_point(|(height, _)| *height <= max_height);
        let covered = self.references.range(count_references(previous_height)..count_references(height));
        let (sum_us, count) = self.totals.entry(verifier).or_default();
        let mut later_us = None;
        let mut delay_us = 0;
        let reference_height = self.references.back().map_or(0, |(height, _)| *height);
        if height > reference_height {
            (later_us, *count) = (Some(now_us), *count + 1);
        } else if let Some((_, oldest_us)) = self.references.front().filter(|(oldest, _)| height < *oldest) {
            (*sum_us, *count) = (*sum_us + now_us.saturating_sub(*oldest_us), *count + 1);
        }
        for &(_, time_us) in covered.rev().take(1 + MAX_OMITTED_BLOCK_COUNT) {
            delay_us += match later_us.replace(time_us) {
                Some(later_us) => later_us.saturating_sub(time_us).min(MAX_BLOCK_DISTANCE_US),
                None => now_us.saturating_sub(time_us),
            };
            (*sum_us, *count) = (*sum_us + delay_us, *count + 1);
        }
        if previous_height <= reference_height && height > reference_height {
            self.leading_stake += committee.get_stake(verifier);
            self.advance_reference(committee, reference_height, now_us);
        }
    }

    fn advance_reference(&mut self, committee: &Committee, mut reference_height: u64, now_us: u64) {
        while committee.is_blocking(self.leading_stake) {
            self.heights.retain(|verifier, _| committee.is_verifier(*verifier));
            let iter_leading =
                |min_height| self.heights.iter().filter(move |(_, height)| **height > min_height);
            if let Some(height) = iter_leading(reference_height).map(|(_, height)| *height).min() {
                reference_height = height;
                self.references.push_back((height, now_us));
            }
            self.leading_stake = iter_leading(reference_height).map(|(it, _)| committee.get_stake(*it)).sum();
        }
        self.references.drain(..self.references.len().saturating_sub(MAX_REFERENCE_COUNT));
    }

    /// Returns the mean delay of each verifier that has voted since the last call.
    pub fn take_means_us(&mut self) -> BTreeMap<NodeIndex, u64> {
        let totals = std::mem::take(&mut self.totals).into_iter();
        totals
            .filter_map(|(verifier, (sum_us, count))| Some((verifier, sum_us.checked_div(count)?)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::TestCluster;

    use super::*;

    fn create_committee() -> std::sync::Arc<Committee> {
        TestCluster::new(&[1; 4], 1, 1).committee
    }

    /// Blocks 1 to 100 are `spacing_ms` apart. `find_delay_ms` returns `None` for an omitted vote. Stakes are equal.
    fn compute_means_ms(spacing_ms: u64, find_delay_ms: impl Fn(NodeIndex, u64) -> Option<u64>) -> Vec<u64> {
        let committee = create_committee();
        let mut votes = Vec::new();
        for (verifier, height) in (0..4).flat_map(|verifier| (1..=100).map(move |height| (verifier, height)))
        {
            votes.extend(
                find_delay_ms(verifier, height).map(|it| (height * spacing_ms + it, verifier, height)),
            );
        }
        votes.sort_unstable();
        let mut delays = VoteDelays::default();
        for (time_ms, verifier, height) in votes {
            delays.record_commit(&committee, verifier, height, 1000 * time_ms);
        }
        delays.take_means_us().into_values().map(|mean_us| mean_us / 1000).collect()
    }

    #[test]
    fn half_of_the_stake_can_be_late() {
        assert_eq!(
            compute_means_ms(5, |verifier, _| Some([0, 2, 42, 302][usize::from(verifier)])),
            [0, 0, 40, 300]
        );
    }

    #[test]
    fn omitted_votes_count_until_the_next_vote_but_an_idle_log_does_not() {
        let find_delay_ms = |verifier, height| (verifier < 3 || height % 5 == 0).then_some(0);
        assert_eq!(compute_means_ms(10, find_delay_ms), [0, 0, 0, 20]);
        assert_eq!(compute_means_ms(1000, find_delay_ms), [0, 0, 0, 40]);
    }

    #[test]
    fn votes_for_future_heights_make_nobody_late() {
        let (committee, mut delays) = (create_committee(), VoteDelays::default());
        delays.record_commit(&committee, 0, u64::MAX, 0);
        (1..4).for_each(|verifier| delays.record_commit(&committee, verifier, 1, 1_000_000));
        assert!(delays.take_means_us().into_values().eq([0; 4]));
    }
}
