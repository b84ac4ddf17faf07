//! `attestlog sink`: copies every log entry into a PostgreSQL table exactly once.

mod database;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use attestlog_client::Reader;
use attestlog_types::Block;
use clap::Args;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_postgres::Config;

use crate::follow::{FollowArguments, Follower, RETRY_DELAY};
use database::{Database, TableName, is_transient};

/// A transaction collects blocks for this long, so that a busy log costs ten commits a second.
const COMMIT_INTERVAL: Duration = Duration::from_millis(100);
/// A transaction stops collecting blocks at this size.
const MAX_TRANSACTION_BYTES: usize = 4 << 20;

#[derive(Args, Debug)]
pub struct SinkArguments {
    #[command(flatten)]
    follow: FollowArguments,
    /// A PostgreSQL connection string, such as postgresql://user@host/database.
    #[arg(long, value_name = "URL", env = "ATTESTLOG_DATABASE", hide_env_values = true)]
    database: String,
    /// The table of entries. The sink creates it, and TABLE_cursor.
    #[arg(long, default_value = "attestlog_entries")]
    table: TableName,
}

pub async fn run_sink(arguments: &SinkArguments) -> Result<()> {
    let config: Config = arguments.database.parse().context("--database is not a connection string")?;
    let reader = arguments.follow.cluster.create_reader()?;
    // A first connection that fails is more often a wrong address than an outage.
    let mut database = Some(Database::connect(&config, &arguments.table).await?);
    let head = arguments.follow.retry_read(async || reader.read_latest_finality().await).await?.header;
    loop {
        let result = async {
            let database = match database.take() {
                Some(database) => database,
                None => Database::connect(&config, &arguments.table).await?,
            };
            copy_log(database, &arguments.follow, &reader, head.height).await
        };
        match result.await {
            // The stored cursor says whether a commit whose reply was lost took effect.
            Err(error) if is_transient(&error) && !arguments.follow.once => {
                tracing::warn!("the database is unavailable; retrying: {error:#}");
                sleep(RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

async fn copy_log(
    mut database: Database,
    follow: &FollowArguments,
    reader: &Reader,
    head_height: u64,
) -> Result<()> {
    'resume: loop {
        let mut cursor = database.open_cursor(reader.get_genesis().get_header()).await?;
        let mut follower = Follower::new(follow, reader, cursor.height + 1, head_height);
        while let Some(blocks) = collect_blocks(&mut follower).await? {
            let Some(next_cursor) = database.append_blocks(cursor, &blocks).await? else {
                tracing::debug!("another sink moved the cursor past height {}", cursor.height);
                sleep(RETRY_DELAY).await;
                continue 'resume;
            };
            cursor = next_cursor;
        }
        return Ok(());
    }
}

/// Returns the blocks of one transaction, or `None` at the end of `--once`.
async fn collect_blocks(follower: &mut Follower<'_>) -> Result<Option<Vec<Arc<Block>>>> {
    let sum_bytes = |blocks: &[Arc<Block>]| blocks.iter().map(|block| block.as_bytes().len()).sum::<usize>();
    let deadline = Instant::now() + COMMIT_INTERVAL;
    let Some(mut blocks) = follower.read_blocks().await? else { return Ok(None) };
    while sum_bytes(&blocks) < MAX_TRANSACTION_BYTES
        && let Ok(result) = timeout_at(deadline, follower.read_blocks()).await
        && let Some(more_blocks) = result?
    {
        blocks.extend(more_blocks);
    }
    Ok(Some(blocks))
}
