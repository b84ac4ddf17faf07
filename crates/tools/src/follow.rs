//! Follows the final log for the feed and the sink. It waits out outages, and stops if the log no longer
//! extends what was delivered.

use std::collections::BTreeSet;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use attestlog_client::{BlockCursor, BlockStream, NodeError, ReadError, Reader};
use attestlog_types::holdings::subtract_ranges;
use attestlog_types::wire::{BlockSelector, LoggedEntry, Query, QueryError};
use attestlog_types::{Block, Currency, CurrencySource, Genesis, Header};
use clap::Args;
use futures_util::future::join_all;

use crate::connection::ClusterReadArguments;
use crate::genesis_currencies::apply_genesis_accounts;
use crate::holdings::read_all_holdings;

pub const RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_LISTING_COUNT: usize = 3;

#[derive(Args, Debug)]
pub struct FollowArguments {
    #[command(flatten)]
    pub cluster: ClusterReadArguments,
    /// Stop after the entries that are final at the start, and fail instead of waiting out an outage.
    #[arg(long)]
    pub once: bool,
}

impl FollowArguments {
    /// Repeats `read` while the cluster is unavailable.
    async fn retry_read<T>(
        &self,
        reader: &Reader,
        mut read: impl AsyncFnMut() -> Result<T, ReadError>,
    ) -> Result<T> {
        loop {
            match read().await {
                Err(error @ ReadError::Pruned { is_permanent: true, .. }) => bail!(
                    "no node holds the next entries: {error}. `attestlog export transfers --archive` reads them from a \
                     node's archive. To go on without them, start a new table or output with --from oldest"
                ),
                Err(error @ ReadError::Pruned { .. }) if !self.once => {
                    tracing::warn!("{error}; waiting for the nodes that did not answer, which may hold it");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Err(error) if !self.once && !is_permanent(reader, &error).await => {
                    tracing::warn!("cannot read the log; retrying: {error}");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                result => return Ok(result?),
            }
        }
    }
}

/// A refusal ends a follower only if a quorum shares it. One node may lie, or have an old token file or key.
async fn is_permanent(reader: &Reader, error: &ReadError) -> bool {
    if !is_refusal(error) {
        return matches!(error, ReadError::LogChanged(_));
    }
    let (reader, committee) = (reader.with_min_height(0), reader.get_committee());
    let read_refusing_stake = async |verifier| {
        let reply =
            reader.query_node(verifier, Query::Blocks { from_height: 1, max_bytes: 1, wait_ms: 0 }).await;
        if reply.is_err_and(|error| is_refusal(&error)) { committee.get_stake(verifier) } else { 0 }
    };
    committee.is_quorum(join_all(committee.get_verifiers().map(read_refusing_stake)).await.into_iter().sum())
}

fn is_refusal(error: &ReadError) -> bool {
    matches!(
        error,
        ReadError::Node {
            error: NodeError::ConnectionRejected(_) | NodeError::Query(QueryError::Forbidden),
            ..
        }
    )
}

/// Returns the earliest header from which a node that answers holds the rest of the log, or has it in its archives.
/// It tries each node's first
/// height, because a node may lie or have pruned again.
pub async fn read_oldest_header(reader: &Reader) -> Result<Header, ReadError> {
    let list_heights = async || {
        let holdings = read_all_holdings(reader).await;
        let readable = holdings
            .into_values()
            .map(|it| subtract_ranges([it.held_ranges, it.archived_ranges].concat(), []));
        readable.filter_map(|ranges| Some(*ranges.last()?.start())).collect()
    };
    let read_header =
        async |height: u64| Ok(reader.read_finality(BlockSelector::Height(height.max(1))).await?.header);
    read_lowest_height(list_heights, read_header).await
}

/// Returns the first success of `read`. It lists the heights again if all nodes have pruned theirs since the listing.
async fn read_lowest_height<T>(
    mut list_heights: impl AsyncFnMut() -> BTreeSet<u64>,
    read: impl AsyncFn(u64) -> Result<T, ReadError>,
) -> Result<T, ReadError> {
    let mut last_error = ReadError::NotFound("no node has listed its blocks".into());
    for _ in 0..MAX_LISTING_COUNT {
        for height in list_heights().await {
            match read(height).await {
                Ok(value) => return Ok(value),
                Err(error) => last_error = error,
            }
        }
        if !matches!(last_error, ReadError::Pruned { .. }) {
            break;
        }
    }
    Err(last_error)
}

/// Fails with a transient error while a node that did not answer may hold an earlier entry.
async fn find_oldest_header(reader: &Reader) -> Result<Header, ReadError> {
    let mut header = read_oldest_header(reader).await?;
    // A node may have answered this query although it listed no blocks.
    while header.first_position > 0 {
        match reader.read_finality(BlockSelector::Height(header.height - 1)).await {
            Err(ReadError::Pruned { is_permanent: true, .. }) => break,
            Err(error) => return Err(error),
            Ok(parent) => {
                let listed = read_oldest_header(reader).await?;
                header = std::cmp::min_by_key(parent.header, listed, |header| header.height);
            }
        }
    }
    Ok(header)
}

/// Handles `error` in reading `next_height`, whose first entry has `position`. If retention has pruned only empty
/// blocks from there on, it returns a stream that continues after them.
async fn skip_pruned_blocks(
    reader: &Reader,
    error: ReadError,
    next_height: u64,
    position: u64,
) -> Result<BlockStream, ReadError> {
    let ReadError::Pruned { message, is_permanent: true } = error else { return Err(error) };
    // Nodes may prune between these queries. Only a verified later header shows that the entries are gone.
    let is_permanent = match find_oldest_header(reader).await {
        Ok(header) if header.height > next_height && header.first_position == position => {
            return Ok(
                reader.resume_blocks(BlockCursor { height: header.height - 1, hash: header.parent_hash })
            );
        }
        Ok(header) => header.height > next_height,
        Err(ReadError::Pruned { .. }) => false,
        Err(error) => return Err(error),
    };
    Err(ReadError::Pruned { message, is_permanent })
}

/// The value of `--from`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Start {
    Position(u64),
    /// The earliest block from which some node holds the rest of the log.
    Oldest,
    Now,
}

impl FromStr for Start {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        match text {
            "oldest" => Ok(Self::Oldest),
            "now" => Ok(Self::Now),
            _ => text
                .parse()
                .map(Self::Position)
                .ok()
                .context("expected a log position, \"oldest\" or \"now\""),
        }
    }
}

/// Consecutive blocks, and the currency of each of their entries.
pub struct RowBatch {
    pub blocks: Vec<Arc<Block>>,
    currencies: Vec<Option<Currency>>,
}

impl RowBatch {
    pub fn iter_rows(&self) -> impl Iterator<Item = (LoggedEntry, &Option<Currency>)> {
        self.blocks.iter().flat_map(|block| block.iter_logged_entries()).zip(&self.currencies)
    }
}

/// Verified blocks in order, each of which extends the one before, unless only empty blocks between them are pruned.
pub struct Follower<'a> {
    arguments: &'a FollowArguments,
    reader: Reader,
    stream: BlockStream,
    /// Of the first entry that `stream` has not delivered.
    next_position: u64,
    /// Where `--once` stops: the first head that was read.
    last_height: u64,
}

impl<'a> Follower<'a> {
    pub fn new(arguments: &'a FollowArguments) -> Result<Self> {
        let reader = arguments.cluster.create_reader()?;
        Ok(Self {
            arguments,
            stream: reader.stream_blocks(1),
            reader,
            next_position: 0,
            last_height: u64::MAX,
        })
    }

    pub fn get_genesis(&self) -> &Genesis {
        self.reader.get_genesis()
    }

    pub async fn read_head(&mut self) -> Result<Header> {
        let head = self
            .arguments
            .retry_read(&self.reader, async || self.reader.read_latest_finality().await)
            .await?
            .header;
        if self.arguments.once {
            self.last_height = self.last_height.min(head.height);
        }
        Ok(head)
    }

    /// Continues after `cursor`, and returns the head. Fails unless the log contains that block or, if it is pruned,
    /// continues at `next_position`.
    pub async fn resume_after(&mut self, cursor: BlockCursor, next_position: u64) -> Result<Header> {
        let head = self.read_head().await?;
        let open_stream = async || match self.reader.check_cursor(cursor).await {
            Ok(()) => Ok(self.reader.resume_blocks(cursor)),
            Err(error) => skip_pruned_blocks(&self.reader, error, cursor.height + 1, next_position).await,
        };
        self.stream = self.arguments.retry_read(&self.reader, open_stream).await?;
        self.next_position = next_position;
        Ok(head)
    }

    /// Returns the header of the block that holds `position`.
    pub async fn read_header_at(&self, position: u64) -> Result<Header> {
        let read = async || self.reader.read_finality(BlockSelector::Position(position)).await;
        Ok(self.arguments.retry_read(&self.reader, read).await?.header)
    }

    pub async fn resolve_position(&self, head: &Header, start: Start) -> Result<u64> {
        match start {
            Start::Position(position) => Ok(position),
            Start::Oldest => {
                let read = async || find_oldest_header(&self.reader).await;
                Ok(self.arguments.retry_read(&self.reader, read).await?.first_position)
            }
            Start::Now => Ok(head.get_end_position()),
        }
    }

    /// Continues at the first block that can hold `position`, and returns the block before it.
    pub async fn seek_position(&mut self, head: &Header, position: u64) -> Result<BlockCursor> {
        let end_position = head.get_end_position();
        if position > end_position {
            tracing::warn!("position {position} is past the end of the log, {end_position}; waiting for it");
        }
        let mut parent = BlockCursor::from_header(head);
        self.next_position = end_position;
        if position < end_position {
            let header = self.read_header_at(position).await?;
            parent = BlockCursor { height: header.height - 1, hash: header.parent_hash };
            self.next_position = header.first_position;
        }
        self.stream = self.reader.resume_blocks(parent);
        Ok(parent)
    }

    /// Returns the next blocks, or `None` at the end of `--once`. Cancel safe.
    pub async fn read_blocks(&mut self) -> Result<Option<Vec<Arc<Block>>>> {
        if self.stream.get_next_height() > self.last_height {
            return Ok(None);
        }
        let read_batch = async || loop {
            let error = match self.stream.read_batch().await {
                Ok(batch) => return Ok(batch),
                Err(error) => error,
            };
            let next_height = self.stream.get_next_height();
            self.stream = skip_pruned_blocks(&self.reader, error, next_height, self.next_position).await?;
        };
        let mut blocks = self.arguments.retry_read(&self.reader, read_batch).await?.blocks;
        blocks.retain(|block| block.get_height() <= self.last_height);
        let Some(last) = blocks.last() else { return Ok(None) };
        self.next_position = last.get_header().get_end_position();
        Ok(Some(blocks))
    }

    pub async fn read_currencies(&self, sources: &[CurrencySource]) -> Result<Vec<Option<Currency>>> {
        let read = async || match self.reader.read_currencies(sources).await {
            Err(ReadError::Unconfirmed) => {
                let accounts = self.arguments.cluster.read_genesis_accounts(self.get_genesis());
                let sources = accounts.and_then(|accounts| apply_genesis_accounts(accounts, sources));
                self.reader.read_currencies(&sources.map_err(|_| ReadError::Unconfirmed)?).await
            }
            result => result,
        };
        self.arguments.retry_read(&self.reader, read).await
    }

    pub async fn add_currencies(&self, blocks: Vec<Arc<Block>>) -> Result<RowBatch> {
        let sources: Vec<_> = blocks.iter().flat_map(|block| block.iter_currency_sources()).collect();
        Ok(RowBatch { currencies: self.read_currencies(&sources).await?, blocks })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn read_after_pruning(first_height: u64) -> Result<u64, ReadError> {
        let mut listings = [[10, 12], [20, 22], [30, 32]].map(BTreeSet::from).into_iter();
        let read = async |height| match height >= first_height {
            true => Ok(height),
            false => Err(ReadError::Pruned { message: format!("height {height}"), is_permanent: true }),
        };
        read_lowest_height(async || listings.next().expect("at most three listings"), read).await
    }

    #[tokio::test]
    async fn heights_that_are_pruned_after_their_listing_are_listed_again() {
        assert_eq!(read_after_pruning(11).await.unwrap(), 12);
        assert_eq!(read_after_pruning(20).await.unwrap(), 20);
        assert!(matches!(read_after_pruning(40).await, Err(ReadError::Pruned { .. })));
    }
}
