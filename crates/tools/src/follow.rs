//! Follows the final log for the feed and the sink, and waits out outages.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use attestlog_client::{BlockStream, NodeError, ReadError, Reader};
use attestlog_types::Block;
use attestlog_types::wire::QueryError;
use clap::Args;

use crate::connection::ClusterArguments;

pub const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Args, Debug)]
pub struct FollowArguments {
    #[command(flatten)]
    pub cluster: ClusterArguments,
    /// Stop after the entries that are final at the start, and fail instead of waiting out an outage.
    #[arg(long)]
    pub once: bool,
}

impl FollowArguments {
    /// Repeats `read` while the cluster is unavailable.
    pub async fn retry_read<T>(&self, mut read: impl AsyncFnMut() -> Result<T, ReadError>) -> Result<T> {
        loop {
            match read().await {
                Err(error) if !self.once && !is_permanent(&error) => {
                    tracing::warn!("cannot read the log; retrying: {error}");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                result => return Ok(result?),
            }
        }
    }
}

fn is_permanent(error: &ReadError) -> bool {
    matches!(
        error,
        ReadError::Node {
            error: NodeError::ConnectionRejected(_) | NodeError::Query(QueryError::Forbidden),
            ..
        }
    )
}

/// Verified blocks in order, with no gap and no repeat.
pub struct Follower<'a> {
    arguments: &'a FollowArguments,
    stream: BlockStream,
    last_height: u64,
}

impl<'a> Follower<'a> {
    /// `head_height` is where `--once` stops.
    pub fn new(arguments: &'a FollowArguments, reader: &Reader, first_height: u64, head_height: u64) -> Self {
        let last_height = if arguments.once { head_height } else { u64::MAX };
        Self { arguments, stream: reader.stream_blocks(first_height), last_height }
    }

    /// Returns the next blocks, or `None` at the end of `--once`. Cancel safe.
    pub async fn read_blocks(&mut self) -> Result<Option<Vec<Arc<Block>>>> {
        if self.stream.get_next_height() > self.last_height {
            return Ok(None);
        }
        let mut blocks = self.arguments.retry_read(async || self.stream.read_batch().await).await?.blocks;
        blocks.retain(|block| block.get_height() <= self.last_height);
        Ok(Some(blocks))
    }
}
