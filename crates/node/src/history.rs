//! Runs the account history index over the published chain.

use std::ops::Range;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use attestlog_api::scheduling::lower_thread_priority;
use attestlog_history::{FinalLog, HistoryConfig, HistoryError, HistoryIndex, HistoryQuery, Result};
use attestlog_replica::Replica;
use attestlog_storage::StorageError;
use attestlog_types::wire::{Answer, QueryError, QueryReply};
use attestlog_types::{Block, Header, Role};

use crate::shared::Shared;

const DIRECTORY_NAME: &str = "history";
const IDLE_DELAY: Duration = Duration::from_millis(100);
/// Ten times the customer's peak. At 1,300,000 entries/s, indexing took half of one of a verifier's four cores.
const MAX_INDEXED_ENTRIES_PER_SECOND: f64 = 250_000.0;
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// Returns `None` on a sequencer, whose cores limit the rate of payments.
pub fn start_history(shared: &Arc<Shared>) -> anyhow::Result<Option<Arc<HistoryIndex>>> {
    let replica = &shared.replica;
    if replica.role == Role::Sequencer {
        return Ok(None);
    }
    let index = Arc::new(HistoryIndex::open(
        Arc::new(PublishedLog(replica.clone())),
        &shared.data_directory.join(DIRECTORY_NAME),
        replica.genesis.get_cluster_id(),
        HistoryConfig::default(),
    )?);
    let (indexer, merger) = (index.clone(), index.clone());
    shared.spawn_thread("history", move |shared| {
        let read_position = || shared.replica.chain.get_head().get_end_position();
        let mut meter = GrowthMeter { start_position: read_position(), start_time: Instant::now() };
        repeat_step(shared, "indexing the account history", || {
            let must_wait = shared.replica.role == Role::Verifier
                && meter.record_position(read_position(), Instant::now());
            let result = if must_wait { Ok(false) } else { indexer.index_blocks() };
            shared.metrics.history_unindexed_blocks.set(indexer.count_unindexed_blocks() as i64);
            result
        })
    })?;
    shared.spawn_thread("history-merge", move |shared| {
        repeat_step(shared, "merging the account history", || merger.maintain_runs())
    })?;
    Ok(Some(index))
}

/// Measures the growth of the log over at least `IDLE_DELAY`. A single step can be too short to see a block.
struct GrowthMeter {
    start_position: u64,
    start_time: Instant,
}

impl GrowthMeter {
    /// Returns whether the log has grown so fast that a verifier's indexing has to wait.
    fn record_position(&mut self, end_position: u64, now: Instant) -> bool {
        let (entry_count, elapsed) =
            (end_position.saturating_sub(self.start_position), now - self.start_time);
        if elapsed >= IDLE_DELAY {
            *self = Self { start_position: end_position, start_time: now };
        }
        entry_count as f64 / elapsed.max(IDLE_DELAY).as_secs_f64() > MAX_INDEXED_ENTRIES_PER_SECOND
    }
}

/// `run_step` returns whether more work is waiting. A failure delays history queries and nothing else.
fn repeat_step(shared: &Shared, task: &'static str, mut run_step: impl FnMut() -> Result<bool>) -> ! {
    lower_thread_priority();
    loop {
        let step = run_step();
        let cause = step.as_ref().err().map(ToString::to_string);
        shared.replica.chain.get_reader().set_maintenance_problem(task, cause);
        match step {
            Ok(true) => {}
            Ok(false) => sleep(IDLE_DELAY),
            Err(_) => sleep(RETRY_DELAY),
        }
    }
}

pub fn read_history(
    index: &HistoryIndex,
    query: &HistoryQuery,
) -> std::result::Result<QueryReply, QueryError> {
    let page = index.read_page(query).map_err(|error| match error {
        HistoryError::Pruned { .. } => QueryError::Pruned(error.to_string()),
        _ => QueryError::Unavailable(error.to_string()),
    })?;
    let answer = Answer::AccountHistory { entries: page.entries, next_position: page.next_position };
    Ok(QueryReply { height: page.height, answer })
}

struct PublishedLog(Arc<Replica>);

fn convert_error(error: StorageError) -> HistoryError {
    HistoryError::Log(error.to_string())
}

impl FinalLog for PublishedLog {
    fn get_head(&self) -> Header {
        self.0.chain.get_head()
    }

    fn list_held_ranges(&self) -> Vec<Range<u64>> {
        let ranges = self.0.chain.get_reader().get_ranges();
        ranges.iter().map(|range| range.first_height..range.last_height + 1).collect()
    }

    fn get_pruned_height(&self) -> u64 {
        self.0.chain.get_reader().get_pruned_height()
    }

    fn read_block(&self, height: u64) -> Result<Arc<Block>> {
        self.0.chain.read_block(height).map_err(convert_error)
    }

    fn read_header(&self, height: u64) -> Result<Header> {
        self.0.chain.read_header(height).map_err(convert_error)
    }

    fn get_generation(&self) -> u64 {
        self.0.chain.get_reader().get_replaced_segment_count()
    }

    fn find_height_by_time(&self, time_us: u64) -> Result<u64> {
        if time_us <= self.0.genesis.timestamp_us {
            return Ok(1);
        }
        let earlier_height = self.0.chain.find_height_by_time(time_us - 1).map_err(convert_error)?;
        let height = earlier_height.map(|earlier_height| earlier_height + 1);
        height.ok_or_else(|| HistoryError::Log(format!("this node does not hold time {time_us} us")))
    }

    fn find_height_by_position(&self, position: u64) -> Result<u64> {
        let height = self.0.chain.find_height_by_position(position).map_err(convert_error)?;
        height.ok_or_else(|| HistoryError::Log(format!("this node does not hold position {position}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_steps_see_a_fast_log() {
        for (entries_per_ms, expected) in [(200, false), (1000, true)] {
            let start_time = Instant::now();
            let mut meter = GrowthMeter { start_position: 0, start_time };
            let record_step =
                |ms| meter.record_position(ms * entries_per_ms, start_time + Duration::from_millis(ms));
            assert_eq!((1..300).any(record_step), expected);
        }
    }
}
