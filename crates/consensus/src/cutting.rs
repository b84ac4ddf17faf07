//! When a sequencer cuts a block, and how large the block may be.

use crate::{CoreConfig, Time};

/// Leaves room below `MAX_ATTESTED_DEPTH` for verifiers that learn of finality late.
const MAX_UNFINALIZED_BLOCKS: u64 = 16;
const MIN_OPERATION_LIMIT: usize = 1024;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Pipeline {
    pub unlocked_blocks: u64,
    pub unfinalized_blocks: u64,
    pub pending_operations: usize,
    /// The monotonic time at which the parent was cut.
    pub parent_cut_us: u64,
    pub parent_timestamp_us: u64,
}

pub(crate) fn is_window_full(config: &CoreConfig, unfinalized_blocks: u64) -> bool {
    unfinalized_blocks >= config.max_unfinalized_blocks.min(MAX_UNFINALIZED_BLOCKS)
}

/// Returns the monotonic time at which to cut the next block, or `None` while the pipeline is full.
pub(crate) fn get_cut_time_us(
    config: &CoreConfig,
    block_interval_ms: Option<u32>,
    now: Time,
    pipeline: Pipeline,
) -> Option<u64> {
    if pipeline.unlocked_blocks >= config.max_unlocked_blocks
        || is_window_full(config, pipeline.unfinalized_blocks)
    {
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
        None if pipeline.pending_operations > 0 => pipeline.parent_cut_us + config.min_block_spacing_us,
        None => pipeline.parent_cut_us + config.max_block_spacing_us,
    })
}

/// Shrinks blocks after a term that finalized nothing, in case they were too large for the verifiers to
/// execute within the progress timeout.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OperationLimit {
    pub current: usize,
    maximum: usize,
}

impl OperationLimit {
    pub fn new(config: &CoreConfig) -> Self {
        Self { current: config.max_block_operations, maximum: config.max_block_operations }
    }

    pub fn record_failed_term(&mut self) {
        self.current = (self.current / 4).max(MIN_OPERATION_LIMIT).min(self.maximum);
    }

    pub fn record_finality(&mut self) {
        self.current = (self.current + self.current.div_ceil(8)).min(self.maximum);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Time = Time { monotonic_us: 1_000, wall_us: 5_030_000 };
    const IDLE: Pipeline = Pipeline {
        unlocked_blocks: 0,
        unfinalized_blocks: 0,
        pending_operations: 0,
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
    fn fixed_cadence_follows_the_wall_clock_unless_the_parent_is_postdated() {
        assert_eq!(
            get_default_cut_time_us(Some(200), Pipeline { pending_operations: 9, ..IDLE }),
            Some(171_000)
        );
        let postdated = Pipeline { parent_timestamp_us: 5_900_000, ..IDLE };
        assert_eq!(get_default_cut_time_us(Some(200), postdated), Some(200_500));
    }
}
