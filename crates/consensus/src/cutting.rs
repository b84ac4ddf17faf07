//! When a sequencer cuts a block, and how large the block may be.

use std::collections::{BTreeMap, VecDeque};

use attestlog_types::{Committee, NodeIndex};

use crate::tally::find_quorum_duration_us;
use crate::{CoreConfig, Time};

/// Leaves room below `MAX_ATTESTED_DEPTH` for verifiers that learn of finality late.
const MAX_UNFINALIZED_BLOCKS: u64 = 16;
/// A starved leader does not count this many inherited blocks. The sum stays within `MAX_ATTESTED_DEPTH`.
pub(crate) const MAX_INHERITED_BLOCKS: u64 = 8;
/// The limits for a short round, and for blocks that queue for a link or an executor, where more would only wait.
const BASE_UNLOCKED_BLOCKS: u64 = 2;
const BASE_UNFINALIZED_BLOCKS: u64 = 8;
/// With this many blocks in the shortest round, both rounds and their jitter fit into `MAX_UNFINALIZED_BLOCKS`.
const MAX_BLOCKS_PER_ROUND: u64 = 6;
/// A longer round is mostly spent on disks and executors, where more blocks would only queue.
const MAX_ROUND_TRIPS_PER_ROUND: u64 = 3;
/// The least duration of an overload, and the longest gap between two of its full blocks.
const MIN_OVERLOAD_US: u64 = 750_000;
/// One for each stage of the executor.
const MAX_RUNNING_BUILDS: usize = 3;
/// A longer round is not caused by distance.
const MAX_ROUND_US: u64 = 300_000;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Pipeline {
    pub unlocked_blocks: u64,
    pub unfinalized_blocks: u64,
    pub pending_operations: usize,
    /// The weight of the last block that this term has proposed.
    pub last_weight: usize,
    /// See `OperationLimit::is_congested`.
    pub is_congested: bool,
    /// See `RoundEstimator::get_network_round_us`.
    pub round_us: u64,
    /// The monotonic time at which the parent was cut.
    pub parent_cut_us: u64,
    pub parent_timestamp_us: u64,
}

pub(crate) fn is_window_full(config: &CoreConfig, unfinalized_blocks: u64) -> bool {
    unfinalized_blocks
        >= config.max_unfinalized_blocks.unwrap_or(BASE_UNFINALIZED_BLOCKS).min(MAX_UNFINALIZED_BLOCKS)
}

/// Allows as many blocks as are cut in one and a half rounds. Blocks that cost more than `spacing_us` lengthen their
/// rounds beyond that, so their locks then set the spacing. See `journal/pipeline-depth.md`.
fn has_capacity(config: &CoreConfig, pipeline: Pipeline, spacing_us: u64) -> bool {
    let round_us = if pipeline.is_congested { 0 } else { pipeline.round_us };
    let depth = (round_us * 3 / 2).div_ceil(spacing_us.max(1)).max(BASE_UNLOCKED_BLOCKS);
    let window = config.max_unfinalized_blocks.unwrap_or(BASE_UNFINALIZED_BLOCKS.max(2 * depth));
    // Under heavy load, waiting for a lock only makes the next block larger and each of its stages slower.
    let has_backlog = pipeline.pending_operations >= config.backlog_operations && !pipeline.is_congested;
    (has_backlog || pipeline.unlocked_blocks < config.max_unlocked_blocks.unwrap_or(depth))
        && pipeline.unfinalized_blocks < window.min(MAX_UNFINALIZED_BLOCKS)
}

/// Under heavy load the verifiers are short of cores, and a third of their work is for each block. Fewer blocks then save
/// as much time as they add to the wait for a cut. A backlog needs every block that the pipeline allows.
fn compute_spacing_us(config: &CoreConfig, pipeline: Pipeline) -> u64 {
    let is_heavy = pipeline.last_weight >= config.backlog_operations / 2
        && pipeline.pending_operations < 4 * config.backlog_operations;
    let spacing_us =
        if is_heavy { pipeline.round_us * 2 / 7 } else { pipeline.round_us / MAX_BLOCKS_PER_ROUND };
    config.min_block_spacing_us.max(spacing_us)
}

/// Returns the monotonic time at which to cut the next block, or `None` while the pipeline is full.
pub(crate) fn get_cut_time_us(
    config: &CoreConfig,
    block_interval_ms: Option<u32>,
    now: Time,
    pipeline: Pipeline,
) -> Option<u64> {
    let spacing_us = compute_spacing_us(config, pipeline);
    if !has_capacity(config, pipeline, spacing_us) {
        return None;
    }
    Some(match block_interval_ms {
        Some(interval_ms) => {
            // Multiples of the interval on the wall clock neither drift nor restart at a handover. The
            // monotonic bound applies when the parent's timestamp is ahead of this node's clock.
            let interval_us = u64::from(interval_ms) * 1000;
            let due_wall_us = (pipeline.parent_timestamp_us / interval_us + 1).saturating_mul(interval_us);
            let due_us = now.monotonic_us.saturating_add(due_wall_us.saturating_sub(now.wall_us));
            due_us.min(pipeline.parent_cut_us + interval_us)
        }
        None if pipeline.pending_operations > 0 => pipeline.parent_cut_us + spacing_us,
        None => pipeline.parent_cut_us + config.max_block_spacing_us,
    })
}

/// The unanswered builds of a term.
#[derive(Debug, Default)]
pub(crate) struct RunningBuilds {
    /// The monotonic time of each cut, and the timestamp of its block.
    cuts_us: VecDeque<(u64, u64)>,
    /// From the cut to the result of the last answered build.
    last_duration_us: Option<u64>,
}

impl RunningBuilds {
    pub fn get_count(&self) -> u64 {
        self.cuts_us.len() as u64
    }

    pub fn get_last_timestamp_us(&self) -> Option<u64> {
        self.cuts_us.back().map(|(_, timestamp_us)| *timestamp_us)
    }

    /// Whether to cut a child of the last running build. Without a backlog, that would only make the blocks smaller.
    /// Running builds cannot take a required envelope, so they must end before the verifiers blame their blocks.
    pub fn can_overlap(&self, config: &CoreConfig, pending_operations: usize) -> bool {
        (1..MAX_RUNNING_BUILDS).contains(&self.cuts_us.len())
            && pending_operations >= config.backlog_operations
            && self.last_duration_us.is_some_and(|it| it <= config.min_overdue_timeout_us * 3 / 4)
    }

    pub fn record_cut(&mut self, timestamp_us: u64, now_us: u64) {
        self.cuts_us.push_back((now_us, timestamp_us));
    }

    pub fn record_result(&mut self, now_us: u64) {
        self.last_duration_us = self.cuts_us.pop_front().map(|(cut_us, _)| now_us - cut_us);
    }
}

/// Tells an overload from a burst. The backlog of a handover fills a few blocks too, and must not cause the next one.
#[derive(Debug, Default)]
pub(crate) struct OverloadDetector {
    /// The times of the first and the last block of the current series of full blocks.
    series_us: Option<(u64, u64)>,
}

impl OverloadDetector {
    /// Returns whether the series has lasted `MIN_OVERLOAD_US`.
    pub fn record_full_block(&mut self, now_us: u64) -> bool {
        let series_us = self.series_us.filter(|(_, last_us)| now_us - last_us <= MIN_OVERLOAD_US);
        let first_us = series_us.map_or(now_us, |(first_us, _)| first_us);
        self.series_us = Some((first_us, now_us));
        now_us - first_us >= MIN_OVERLOAD_US
    }
}

#[derive(Clone, Copy, Debug)]
struct TimedBlock {
    height: u64,
    cut_us: u64,
    has_unlocked_parent: bool,
}

/// Measures the time from cutting a block to its lock, without the queueing behind earlier blocks. An estimate that
/// included it would deepen the pipeline, and so lengthen the queue.
#[derive(Debug, Default)]
pub(crate) struct RoundEstimator {
    /// The shortest since the last block that was cut without an unlocked parent.
    round_us: u64,
    /// By verifier, as its last ping stated.
    round_trips_us: BTreeMap<NodeIndex, u64>,
    /// The nearest quorum is within this round trip.
    quorum_round_trip_us: u64,
    timed_block: Option<TimedBlock>,
}

impl RoundEstimator {
    /// Returns as much of the round as the distance of the verifiers explains.
    pub fn get_network_round_us(&self) -> u64 {
        self.round_us.min(self.quorum_round_trip_us.saturating_mul(MAX_ROUND_TRIPS_PER_ROUND))
    }

    pub fn record_round_trip(&mut self, committee: &Committee, verifier: NodeIndex, round_trip_us: u64) {
        if self.round_trips_us.insert(verifier, round_trip_us) == Some(round_trip_us) {
            return;
        }
        self.round_trips_us.retain(|node, _| committee.is_verifier(*node));
        let round_trips = self.round_trips_us.iter().map(|(node, duration_us)| (*duration_us, *node));
        self.quorum_round_trip_us = find_quorum_duration_us(committee, round_trips);
    }

    pub fn record_cut(&mut self, height: u64, has_unlocked_parent: bool, now_us: u64) {
        if !has_unlocked_parent || self.timed_block.is_none() {
            self.timed_block = Some(TimedBlock { height, cut_us: now_us, has_unlocked_parent });
        }
    }

    pub fn record_lock(&mut self, height: u64, now_us: u64) {
        if let Some(block) = self.timed_block.take_if(|block| block.height <= height) {
            let limit_us = if block.has_unlocked_parent { self.round_us } else { MAX_ROUND_US };
            self.round_us = limit_us.min(now_us - block.cut_us);
        }
    }
}

/// Keeps the time from cutting a block to its lock below the progress timeout, so that an overloaded
/// cluster slows down instead of timing out of every view.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OperationLimit {
    pub current: usize,
    maximum: usize,
    target_us: u64,
}

impl OperationLimit {
    pub fn new(config: &CoreConfig) -> Self {
        let maximum = config.max_block_operations;
        Self { current: maximum, maximum, target_us: config.progress_timeout_us * 3 / 4 }
    }

    /// Whether even small blocks are late. A full pipeline would then stay in the link's queue beyond the term, be
    /// dropped by the next leader, and delay the next own term.
    pub fn is_congested(&self) -> bool {
        self.current < self.maximum / 4
    }

    /// Records that a block of `entry_count` entries needed at least `age_us` to get its lock.
    pub fn record_delay(&mut self, entry_count: usize, age_us: u64) {
        // A small block is late because of the disk or the network, which smaller blocks would not help.
        let minimum = self.maximum.div_ceil(8);
        if age_us > self.target_us && entry_count > minimum {
            self.current = self.current.min(entry_count / 2).max(minimum);
        }
    }

    pub fn record_lock(&mut self, entry_count: usize, age_us: u64) {
        self.record_delay(entry_count, age_us);
        if age_us < self.target_us / 2 {
            self.current = (self.current + self.current.div_ceil(16)).min(self.maximum);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Time = Time { monotonic_us: 1_000, wall_us: 5_030_000, is_unconfirmed: false };
    const IDLE: Pipeline = Pipeline {
        unlocked_blocks: 0,
        unfinalized_blocks: 0,
        pending_operations: 0,
        last_weight: 0,
        is_congested: false,
        round_us: 0,
        parent_cut_us: 500,
        parent_timestamp_us: 5_029_500,
    };

    fn get_default_cut_time_us(block_interval_ms: Option<u32>, pipeline: Pipeline) -> Option<u64> {
        get_cut_time_us(&CoreConfig::default(), block_interval_ms, NOW, pipeline)
    }

    #[test]
    fn pending_operations_shorten_the_spacing() {
        assert_eq!(get_default_cut_time_us(None, IDLE), Some(200_500));
        assert_eq!(get_default_cut_time_us(None, Pipeline { pending_operations: 1, ..IDLE }), Some(4_500));
    }

    #[test]
    fn full_pipeline_prevents_cutting() {
        assert_eq!(get_default_cut_time_us(None, Pipeline { unlocked_blocks: 2, ..IDLE }), None);
        assert_eq!(get_default_cut_time_us(Some(200), Pipeline { unfinalized_blocks: 8, ..IDLE }), None);
    }

    #[test]
    fn backlog_overrides_the_lock_limit_but_not_the_window() {
        let backlog = Pipeline { unlocked_blocks: 2, pending_operations: 8192, ..IDLE };
        assert_eq!(get_default_cut_time_us(None, backlog), Some(4_500));
        assert_eq!(get_default_cut_time_us(None, Pipeline { unfinalized_blocks: 8, ..backlog }), None);
    }

    #[test]
    fn long_round_raises_the_limits_and_the_spacing() {
        let full = Pipeline {
            unlocked_blocks: 8,
            unfinalized_blocks: 15,
            pending_operations: 1,
            round_us: 36_000,
            ..IDLE
        };
        assert_eq!(get_default_cut_time_us(None, full), Some(6_500));
        assert_eq!(get_default_cut_time_us(None, Pipeline { unlocked_blocks: 9, ..full }), None);
        assert_eq!(get_default_cut_time_us(None, Pipeline { unfinalized_blocks: 16, ..full }), None);
    }

    #[test]
    fn heavy_blocks_are_cut_less_often_unless_a_full_one_is_pending() {
        for (last_weight, pending_operations, expected_us) in
            [(4_095, 1, 7_500), (4_096, 1, 12_500), (4_096, 32_768, 7_500)]
        {
            let pipeline = Pipeline { last_weight, pending_operations, round_us: 42_000, ..IDLE };
            assert_eq!(get_default_cut_time_us(None, pipeline), Some(expected_us), "{pipeline:?}");
        }
    }

    #[test]
    fn only_congestion_and_settings_override_a_long_round() {
        let pipeline = Pipeline { unlocked_blocks: 2, unfinalized_blocks: 8, round_us: 36_000, ..IDLE };
        assert!(get_default_cut_time_us(None, pipeline).is_some());
        assert!(get_default_cut_time_us(None, Pipeline { pending_operations: 8192, ..pipeline }).is_some());
        let congested = Pipeline { is_congested: true, unfinalized_blocks: 2, ..pipeline };
        assert_eq!(get_default_cut_time_us(None, congested), None);
        for (max_unlocked_blocks, max_unfinalized_blocks) in [(Some(2), None), (None, Some(8))] {
            let config = CoreConfig { max_unlocked_blocks, max_unfinalized_blocks, ..CoreConfig::default() };
            assert_eq!(get_cut_time_us(&config, None, NOW, pipeline), None);
        }
    }

    #[test]
    fn builds_overlap_only_with_a_backlog_and_a_fast_executor() {
        let (config, mut builds) = (CoreConfig::default(), RunningBuilds::default());
        builds.record_cut(1, 0);
        assert!(!builds.can_overlap(&config, 8192), "no build has been timed");
        builds.record_result(75_000);
        assert!(!builds.can_overlap(&config, 8192), "the running build is of another term");
        for (timestamp_us, can_overlap) in [(2, true), (3, true), (4, false)] {
            builds.record_cut(timestamp_us, 100_000);
            assert_eq!(builds.can_overlap(&config, 8192), can_overlap);
            assert!(!builds.can_overlap(&config, 8191));
        }
        builds.record_result(175_001);
        assert!(!builds.can_overlap(&config, 8192));
        assert_eq!((builds.get_count(), builds.get_last_timestamp_us()), (2, Some(4)));
    }

    #[test]
    fn only_a_lasting_series_of_full_blocks_is_an_overload() {
        let mut detector = OverloadDetector::default();
        let verdicts = [0, 10, 200, 1000, 1400, 1749, 1750].map(|ms| detector.record_full_block(ms * 1000));
        assert_eq!(verdicts, [false, false, false, false, false, false, true]);
    }

    #[test]
    fn only_a_block_without_an_unlocked_parent_raises_the_round() {
        let mut estimator = RoundEstimator::default();
        for (height, has_unlocked_parent, duration_us, expected_us) in [
            (1, false, 40_000, 40_000),
            (2, true, 90_000, 40_000),
            (3, true, 35_000, 35_000),
            (4, false, 50_000, 50_000),
            (5, false, 4_000_000, MAX_ROUND_US),
        ] {
            let cut_us = height * 1_000_000;
            estimator.record_cut(height, has_unlocked_parent, cut_us);
            estimator.record_lock(height - 1, cut_us + 1);
            estimator.record_lock(height, cut_us + duration_us);
            assert_eq!(estimator.round_us, expected_us, "height {height}");
        }
    }

    #[test]
    fn round_counts_only_as_far_as_the_distance_of_a_quorum_explains_it() {
        let committee = attestlog_types::testing::TestCluster::new(&[1; 4], 1, 0).committee;
        let mut estimator = RoundEstimator::default();
        estimator.record_cut(1, false, 0);
        estimator.record_lock(1, 80_000);
        for (verifier, round_trip_us, expected_us) in
            [(0, 1_000, 0), (1, 2_000, 0), (2, 1_500, 6_000), (3, u64::MAX, 6_000), (2, 30_000, 80_000)]
        {
            estimator.record_round_trip(&committee, verifier, round_trip_us);
            assert_eq!(estimator.get_network_round_us(), expected_us, "{verifier}: {round_trip_us}");
        }
    }

    #[test]
    fn fixed_cadence_follows_the_wall_clock_unless_the_parent_is_postdated() {
        assert_eq!(
            get_default_cut_time_us(Some(200), Pipeline { pending_operations: 9, ..IDLE }),
            Some(171_000)
        );
        let postdated = Pipeline { parent_timestamp_us: 5_900_000, ..IDLE };
        assert_eq!(get_default_cut_time_us(Some(200), postdated), Some(200_500));
    }
}
