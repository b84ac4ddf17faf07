//! `attestlog sink`: copies every log entry into a PostgreSQL table exactly once.

mod backfill;
mod connection_string;
mod database;
mod failure;
mod session;
mod settings;
mod start_record;
mod tls;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use attestlog_client::{BlockCursor, ReadError};
use attestlog_types::Block;
use clap::Args;
use tokio::time::{Instant, sleep, timeout_at};

use crate::follow::{FollowArguments, Follower, RETRY_DELAY, RowBatch, Start};
use backfill::backfill_currencies;
use database::{Database, TableCursor, TableName, TableStart};
use failure::{is_timeout, is_transient};
use session::Session;
use start_record::StartFile;

/// A transaction collects blocks for this long, so that a busy log costs ten commits a second.
const COMMIT_INTERVAL: Duration = Duration::from_millis(100);
/// Unless one block has more. It keeps a transaction far below its timeout, also on a slow server.
const MAX_TRANSACTION_ENTRIES: u64 = 20_000;
const QUICK_COMMIT_DURATION: Duration = Duration::from_secs(3);
/// The shortest of the session's timeouts. An earlier failure, such as a lost connection, does not split a block.
const SLOW_COMMIT_DURATION: Duration = Duration::from_secs(10);
/// Gives one linked group 16 minutes. A connection that is cut meanwhile can take as long to be noticed.
const MAX_TIMEOUT_FACTOR: u32 = 64;

#[derive(Args, Debug)]
pub struct SinkArguments {
    #[command(flatten)]
    follow: FollowArguments,
    /// A PostgreSQL connection string, such as postgresql://user@host/database. PGHOST, PGSSLMODE, .pgpass
    /// and libpq's other settings supply what it leaves out.
    #[arg(long, value_name = "URL", env = "ATTESTLOG_DATABASE", hide_env_values = true)]
    database: Option<String>,
    /// The rest of an unquoted connection string, which the parser's own error would print.
    #[arg(hide = true)]
    stray_arguments: Vec<String>,
    /// The table of entries. The sink creates it, and TABLE_cursor.
    #[arg(long, default_value = "attestlog_entries")]
    table: TableName,
    /// A new table begins with the block that holds this log position, the "oldest" that retention has kept, or "now".
    #[arg(long, value_name = "POSITION", default_value = "0")]
    from: Start,
}

pub async fn run_sink(arguments: &SinkArguments) -> Result<()> {
    ensure!(
        arguments.stray_arguments.is_empty(),
        "pass the connection string as one quoted value of --database"
    );
    let mut follower = Follower::new(&arguments.follow)?;
    let (mut has_connected, mut state) = (
        false,
        SinkState {
            from: arguments.from,
            max_entry_count: MAX_TRANSACTION_ENTRIES,
            slow_block: None,
            group_timeout_factor: 1,
        },
    );
    loop {
        let result = async {
            let session = Session::connect(arguments.database.as_deref().unwrap_or_default()).await?;
            has_connected = true;
            copy_log(arguments, &Database::new(session, &arguments.table), &mut follower, &mut state).await
        };
        match result.await {
            // The stored cursor says whether a commit whose reply was lost took effect.
            Err(error) if is_transient(&error, has_connected) && !arguments.follow.once => {
                tracing::warn!("transient database failure; retrying: {error:#}");
                sleep(RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

/// What outlives a connection.
struct SinkState {
    /// Becomes the table's first position, at which the table is created again if a failover loses it.
    from: Start,
    /// Of one transaction. It falls to a quarter after a timeout, and doubles after a quick commit.
    max_entry_count: u64,
    /// The height of the last block that timed out alone, and the entry count of its parts.
    slow_block: Option<(u64, u64)>,
    /// Multiplies the timeouts of a transaction with one linked group, which cannot be split. It doubles after each
    /// timeout of one, and is 1 after a quick commit.
    group_timeout_factor: u32,
}

impl SinkState {
    /// Stores the rows of `batch` from `position`. Returns `false` if the cursor was not there.
    async fn append_rows(
        &mut self,
        database: &Database,
        batch: &RowBatch,
        mut position: u64,
    ) -> Result<bool> {
        let end_position =
            batch.blocks.last().context("a batch has no block")?.get_header().get_end_position();
        let entry_count = batch.blocks.iter().map(count_entries).sum::<u64>();
        loop {
            let part_end = match (&batch.blocks[..], self.slow_block) {
                ([block], Some((height, count))) if height == block.get_height() => {
                    find_part_end(block, position, count)
                }
                _ => end_position,
            };
            let is_one_group =
                || matches!(&batch.blocks[..], [block] if find_part_end(block, position, 1) == part_end);
            let timeout_factor =
                if self.group_timeout_factor > 1 && is_one_group() { self.group_timeout_factor } else { 1 };
            let start_time = Instant::now();
            let result = database.append_rows(batch, position..part_end, timeout_factor).await;
            if result.as_ref().is_err_and(is_timeout) {
                self.max_entry_count = entry_count.min(self.max_entry_count).div_ceil(4);
                if let ([block], true) = (&batch.blocks[..], start_time.elapsed() >= SLOW_COMMIT_DURATION) {
                    self.slow_block = Some((block.get_height(), (part_end - position).div_ceil(4)));
                    if is_one_group() {
                        self.group_timeout_factor = MAX_TIMEOUT_FACTOR.min(2 * timeout_factor);
                    }
                }
            } else if result.is_ok() && start_time.elapsed() < QUICK_COMMIT_DURATION {
                self.group_timeout_factor = 1;
                let stored_count =
                    if batch.blocks.len() == 1 { (part_end - position).max(1) } else { entry_count };
                self.max_entry_count =
                    (2 * stored_count).clamp(self.max_entry_count, MAX_TRANSACTION_ENTRIES);
                self.slow_block
                    .iter_mut()
                    .for_each(|(_, count)| *count = (*count).max(2 * (part_end - position)));
            }
            if part_end == end_position || !matches!(result, Ok(true)) {
                return result;
            }
            position = part_end;
        }
    }
}

/// Returns the end of the part of `block` that starts at `position`. It has whole linked groups, so more than
/// `max_entry_count` entries if its first group does.
fn find_part_end(block: &Block, position: u64, max_entry_count: u64) -> u64 {
    let last_members = block
        .iter_logged_entries()
        .filter(|logged| logged.position >= position && !logged.entry.operation.linked);
    let mut group_ends = last_members.map(|logged| logged.position + 1);
    let first_end = group_ends.next().unwrap_or(block.get_header().get_end_position());
    group_ends.take_while(|end| end - position <= max_entry_count).last().unwrap_or(first_end)
}

async fn copy_log(
    arguments: &SinkArguments,
    database: &Database,
    follower: &mut Follower<'_>,
    state: &mut SinkState,
) -> Result<()> {
    let describe_error = || format!("cannot continue the table {}", database.entry_table);
    'resume: loop {
        let cursor = open_table(arguments, database, follower, state).await?;
        follower.resume_after(cursor.block, cursor.end_position).await.with_context(describe_error)?;
        let (mut position, mut needs_backfill) = (cursor.end_position, true);
        while let Some(blocks) = collect_blocks(follower).await.with_context(describe_error)? {
            for blocks in split_transactions(blocks, state.max_entry_count) {
                let (first, last) = (&blocks[0], &blocks[blocks.len() - 1]);
                ensure!(
                    first.get_header().first_position == position
                        || cursor.split_block_hash == Some(first.get_hash()),
                    "{}: the log no longer contains its last rows, of height {}; it was restored or replaced",
                    describe_error(),
                    first.get_height()
                );
                let first_position = std::mem::replace(&mut position, last.get_header().get_end_position());
                if !state
                    .append_rows(database, &follower.add_currencies(blocks).await?, first_position)
                    .await?
                {
                    tracing::debug!("another sink moved the cursor past height {}", cursor.block.height);
                    sleep(RETRY_DELAY).await;
                    continue 'resume;
                }
            }
            needs_backfill = needs_backfill && backfill_currencies(database, follower).await?;
        }
        while backfill_currencies(database, follower).await? {}
        return Ok(());
    }
}

/// Creates the table if it is missing.
async fn open_table(
    arguments: &SinkArguments,
    database: &Database,
    follower: &mut Follower<'_>,
    state: &mut SinkState,
) -> Result<TableCursor> {
    let (mut start_file, mut start) = (None, None);
    if !matches!(arguments.from, Start::Position(_)) {
        let (directory, cluster_id) =
            (arguments.follow.cluster.get_directory(), follower.get_genesis().get_cluster_id());
        let connection_string = arguments.database.as_deref().unwrap_or_default();
        start_file = Some(StartFile::find(directory, cluster_id, database, connection_string).await?);
    }
    loop {
        let cursor = database.open_cursor(follower.get_genesis().get_header(), start.take()).await?;
        if let Some(cursor) = cursor {
            state.from = Start::Position(cursor.start_position);
            // The cluster directory may be read-only, which must not stop a table that exists.
            if let Some(Err(error)) = start_file.map(|file| file.record_start(cursor.start_position)) {
                tracing::warn!(
                    "{error:#}; pass --from {}, or a restart stops if a failover has lost the table",
                    cursor.start_position
                );
            }
            return Ok(cursor);
        }
        let mut lost_start = None;
        if let (Some(file), Start::Now | Start::Oldest) = (&start_file, state.from) {
            lost_start = file.read_lost_start()?;
            state.from = match (lost_start, state.from) {
                // The record may be that of an earlier table with `--from now`.
                (Some(position), Start::Oldest) => {
                    let head = follower.read_head().await?;
                    Start::Position(position.min(follower.resolve_position(&head, Start::Oldest).await?))
                }
                (position, from) => position.map_or(from, Start::Position),
            };
        }
        let result = find_start(follower, state.from).await.map_err(|error| match lost_start {
            // An outage is a `ReadError`, and no reason to give up the recorded start.
            Some(position) if !error.is::<ReadError>() => error.context(format!(
                "an earlier table began at position {position}; if this one is new, delete sink-starts/ in --dir"
            )),
            _ => error,
        });
        let position = start.insert(result?).position;
        if let (Some(file), Start::Now | Start::Oldest) = (&start_file, state.from) {
            file.record_start(position).with_context(|| {
                format!(
                    "without a record of its start, the sink cannot tell a new table from one that a failover has lost. \
                     Make --dir writable, or pass --from {position} for a new table, or the first position of a lost one"
                )
            })?;
        }
        state.from = Start::Position(position);
    }
}

/// Fails for a pruned start before any table exists, so that the next run can choose another.
async fn find_start(follower: &mut Follower<'_>, from: Start) -> Result<TableStart> {
    let head = follower.read_head().await?;
    let (position, end_position) = (follower.resolve_position(&head, from).await?, head.get_end_position());
    ensure!(position <= end_position, "--from {position} is past the end of the log, {end_position}");
    if position == end_position {
        return Ok(TableStart { parent: BlockCursor::from_header(&head), position });
    }
    let header = follower.read_header_at(position).await?;
    let parent = BlockCursor { height: header.height - 1, hash: header.parent_hash };
    Ok(TableStart { parent, position: header.first_position })
}

fn count_entries(block: &Arc<Block>) -> u64 {
    // An empty block costs memory too.
    u64::from(block.get_header().entry_count).max(1)
}

/// Returns the blocks of `COMMIT_INTERVAL`, or `None` at the end of `--once`.
async fn collect_blocks(follower: &mut Follower<'_>) -> Result<Option<Vec<Arc<Block>>>> {
    let deadline = Instant::now() + COMMIT_INTERVAL;
    let Some(mut blocks) = follower.read_blocks().await? else { return Ok(None) };
    while blocks.iter().map(count_entries).sum::<u64>() < MAX_TRANSACTION_ENTRIES
        && let Ok(result) = timeout_at(deadline, follower.read_blocks()).await
        && let Some(more_blocks) = result?
    {
        blocks.extend(more_blocks);
    }
    Ok(Some(blocks))
}

fn split_transactions(blocks: Vec<Arc<Block>>, max_entry_count: u64) -> Vec<Vec<Arc<Block>>> {
    let (mut transactions, mut entry_count) = (Vec::<Vec<_>>::new(), 0);
    for block in blocks {
        entry_count += count_entries(&block);
        match transactions.last_mut() {
            Some(transaction) if entry_count <= max_entry_count => transaction.push(block),
            _ => {
                entry_count = count_entries(&block);
                transactions.push(vec![block]);
            }
        }
    }
    transactions
}
