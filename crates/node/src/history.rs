//! Runs the account history index over the published chain.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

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
const MAX_INDEXED_ENTRIES_PER_SECOND: u64 = 250_000;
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
        let last_head = Cell::new(shared.replica.chain.get_head());
        repeat_step(shared, "indexing the account history", || {
            let result =
                if is_log_busy(&shared.replica, &last_head) { Ok(false) } else { indexer.index_blocks() };
            shared.metrics.history_unindexed_blocks.set(indexer.count_unindexed_blocks() as i64);
            result
        })
    })?;
    shared.spawn_thread("history-merge", move |shared| {
        repeat_step(shared, "merging the account history", || merger.maintain_runs())
    })?;
    Ok(Some(index))
}

/// Returns whether a verifier's log has grown so fast since `last_head` that indexing has to wait. Updates `last_head`.
fn is_log_busy(replica: &Replica, last_head: &Cell<Header>) -> bool {
    let head = replica.chain.get_head();
    let previous = last_head.replace(head);
    let entry_count = head.get_end_position() - previous.get_end_position();
    let elapsed_us = (head.timestamp_us - previous.timestamp_us).max(IDLE_DELAY.as_micros() as u64);
    replica.role == Role::Verifier
        && entry_count.saturating_mul(1_000_000) / elapsed_us > MAX_INDEXED_ENTRIES_PER_SECOND
}

/// `run_step` returns whether more work is waiting. A failure delays history queries and nothing else.
fn repeat_step(shared: &Shared, task: &'static str, run_step: impl Fn() -> Result<bool>) -> ! {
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
