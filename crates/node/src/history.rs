//! Runs the account history index over the published chain.

mod published_log;

use std::num::NonZeroU64;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use attestlog_api::scheduling::lower_thread_priority;
use attestlog_history::{HistoryConfig, HistoryError, HistoryIndex, Result};
use attestlog_types::Role;
use attestlog_types::history::{HistoryPage, HistoryQuery};
use attestlog_types::wire::{Answer, QueryError, QueryReply};

pub use self::published_log::PublishedLog;
use crate::archive_access::{AccessLimit, ArchiveAccess};
use crate::shared::Shared;

const DIRECTORY_NAME: &str = "history";
const IDLE_DELAY: Duration = Duration::from_millis(100);
/// Each query scans the entries that are not indexed yet, and observers answer most of them.
const OBSERVER_IDLE_DELAY: Duration = Duration::from_millis(20);
/// Above this rate a verifier's processor time sets the latency of payments.
const MAX_INDEXED_ENTRIES_PER_SECOND: f64 = 100_000.0;
/// Blocks become final in bursts, so a shorter window would sometimes see none.
const GROWTH_WINDOW: Duration = Duration::from_secs(1);
/// A query may wait for archived blocks to be indexed.
const MAX_ARCHIVE_DELAY: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// Returns `None` on a sequencer, whose cores limit the rate of payments.
pub fn start_history(
    shared: &Arc<Shared>,
    whole_run_entries: Option<NonZeroU64>,
) -> anyhow::Result<Option<Arc<HistoryIndex>>> {
    let replica = &shared.replica;
    if replica.role == Role::Sequencer {
        return Ok(None);
    }
    let directory = shared.data_directory.join(DIRECTORY_NAME);
    let mut config = HistoryConfig::default();
    config.whole_run_entries = whole_run_entries.map_or(config.whole_run_entries, NonZeroU64::get);
    let index = Arc::new(read_local_log(shared, |log| HistoryIndex::open(log, &directory, config))?);
    let (indexer, merger) = (index.clone(), index.clone());
    shared.spawn_thread("history", move |shared| {
        let idle_delay = if shared.replica.role == Role::Observer { OBSERVER_IDLE_DELAY } else { IDLE_DELAY };
        let read_position = || shared.replica.chain.get_head().get_end_position();
        let mut meter = GrowthMeter::new(read_position(), Instant::now());
        repeat_step(shared, "indexing the account history", idle_delay, || {
            let must_wait = shared.replica.role == Role::Verifier
                && meter.record_position(read_position(), Instant::now());
            read_local_log(shared, |log| {
                let result = if must_wait { Ok(false) } else { indexer.index_entries(log) };
                shared.metrics.history_unindexed_blocks.set(log.count_unindexed_blocks(&indexer) as i64);
                result
            })
        })
    })?;
    shared.spawn_thread("history-merge", move |shared| {
        repeat_step(shared, "merging the account history", IDLE_DELAY, || {
            read_local_log(shared, |log| merger.maintain_runs(log))
        })
    })?;
    if !shared.archives.is_empty() {
        let (index, poll_interval) = (index.clone(), shared.archives.get_settings().get_poll_interval());
        shared.spawn_thread("history-archive", move |shared| {
            repeat_step(shared, "archiving the account history", poll_interval.min(MAX_ARCHIVE_DELAY), || {
                index.follow_archive(&PublishedLog::new(&ArchiveAccess::new(shared, AccessLimit::Unlimited)))
            })
        })?;
    }
    Ok(Some(index))
}

fn read_local_log<T>(shared: &Shared, read: impl FnOnce(&PublishedLog) -> T) -> T {
    read(&PublishedLog::new(&ArchiveAccess::new(shared, AccessLimit::Denied)))
}

/// Measures the growth of the log in consecutive windows.
struct GrowthMeter {
    start_position: u64,
    start_time: Instant,
    was_fast: bool,
}

impl GrowthMeter {
    fn new(start_position: u64, start_time: Instant) -> Self {
        Self { start_position, start_time, was_fast: false }
    }

    /// Returns whether the log has grown so fast, in this window or the last, that a verifier's indexing has to wait.
    fn record_position(&mut self, end_position: u64, now: Instant) -> bool {
        let (entry_count, elapsed) =
            (end_position.saturating_sub(self.start_position), now - self.start_time);
        let is_fast =
            entry_count as f64 / elapsed.max(GROWTH_WINDOW).as_secs_f64() > MAX_INDEXED_ENTRIES_PER_SECOND;
        if elapsed >= GROWTH_WINDOW {
            *self = Self { was_fast: is_fast, ..Self::new(end_position, now) };
        }
        is_fast || self.was_fast
    }
}

/// `run_step` returns whether more work is waiting. A failure delays history queries and nothing else.
fn repeat_step(
    shared: &Shared,
    task: &'static str,
    idle_delay: Duration,
    mut run_step: impl FnMut() -> Result<bool>,
) -> ! {
    lower_thread_priority();
    loop {
        let step = run_step();
        let cause = step.as_ref().err().map(ToString::to_string);
        shared.replica.chain.get_reader().set_maintenance_problem(task, cause);
        match step {
            Ok(true) => {}
            Ok(false) => sleep(idle_delay),
            Err(_) => sleep(RETRY_DELAY),
        }
    }
}

type QueryResult = std::result::Result<QueryReply, QueryError>;

pub fn read_history(index: &HistoryIndex, log: &PublishedLog, query: &HistoryQuery) -> QueryResult {
    index.read_page(log, query).map(HistoryPage::into_reply).map_err(convert_error)
}

pub fn read_past_balance(
    index: &HistoryIndex,
    log: &PublishedLog,
    account: u64,
    time_us: u64,
) -> QueryResult {
    let (height, balance) = index.read_balance(log, account, time_us).map_err(convert_error)?;
    Ok(QueryReply { height, answer: Answer::PastBalance(balance) })
}

fn convert_error(error: HistoryError) -> QueryError {
    match error {
        HistoryError::Pruned { .. } => QueryError::Pruned(error.to_string()),
        HistoryError::NotFinal { .. } => QueryError::NotFound(error.to_string()),
        HistoryError::BeforeGenesis => QueryError::Invalid(error.to_string()),
        _ => QueryError::Unavailable(error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn indexing_waits_at_every_step_while_a_log_grows_fast_in_bursts() {
        for (burst_entries, expected) in [(20_000, false), (40_000, true)] {
            let start_time = Instant::now();
            let mut meter = GrowthMeter::new(0, start_time);
            for ms in 1..5_000 {
                let must_wait =
                    meter.record_position(ms / 300 * burst_entries, start_time + Duration::from_millis(ms));
                assert!(ms < 1_000 || must_wait == expected, "{burst_entries} entries a burst, at {ms} ms");
            }
        }
    }
}
