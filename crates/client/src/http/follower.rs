//! Follows the log, and stops if it no longer extends what was delivered.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use attestlog_types::wire::{BlockSelector, LoggedEntry};
use attestlog_types::{Block, Hash, Header};
use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::{Instant, sleep_until};

use super::blocks::RUN_BYTES;
use super::error::ServerError;
use super::server::Server;
use super::{Client, ClientError};

/// The shortest duration of a poll without blocks.
const MIN_POLL_DURATION: Duration = Duration::from_millis(50);

/// The next position, and the block of the last delivered entry. `height` is 0 while that block is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    pub position: u64,
    pub height: u64,
    pub timestamp_us: u64,
    pub block_hash: Hash,
}

impl Cursor {
    fn from_header(header: &Header) -> Self {
        let Header { height, timestamp_us, .. } = *header;
        Self { position: header.get_end_position(), height, timestamp_us, block_hash: header.compute_hash() }
    }
}

/// The text of the Python and Java clients.
impl std::fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}:{}:{}:{}", self.position, self.height, self.timestamp_us, self.block_hash)
    }
}

impl std::str::FromStr for Cursor {
    type Err = ClientError;

    fn from_str(text: &str) -> Result<Self, ClientError> {
        let parse_fields = || {
            let [position, height, timestamp_us, hash] =
                Vec::from_iter(text.trim().split(':')).try_into().ok()?;
            let [position, height, timestamp_us] =
                [position, height, timestamp_us].map(|field| field.parse().ok());
            Some(Self {
                position: position?,
                height: height?,
                timestamp_us: timestamp_us?,
                block_hash: hash.parse().ok()?,
            })
        };
        parse_fields().ok_or_else(|| {
            ClientError::Invalid(format!("cursor must be POSITION:HEIGHT:TIMESTAMP:HASH, got {text:?}"))
        })
    }
}

/// Where [`Client::poll_log`] continues. Only `cursor` needs to be stored.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct FollowerState {
    pub cursor: Cursor,
    /// The end of the verified hash chain that starts at the cursor's block. It has no undelivered entry.
    tip: Option<Header>,
}

impl From<Cursor> for FollowerState {
    fn from(cursor: Cursor) -> Self {
        Self { cursor, tip: None }
    }
}

/// Consecutive entries, possibly none.
#[derive(Debug, Default)]
pub struct EntryBatch {
    /// Those that have one of the entries.
    pub blocks: Vec<Arc<Block>>,
    pub first_position: u64,
}

impl EntryBatch {
    pub fn iter_entries(&self) -> impl Iterator<Item = LoggedEntry> {
        let entries = self.blocks.iter().flat_map(|block| block.iter_logged_entries());
        entries.skip_while(|entry| entry.position < self.first_position)
    }
}

enum Poll {
    Blocks(Vec<Arc<Block>>),
    /// The server has no further block. This is its head after a freshness round.
    Head(Header),
    /// The log ends at `head`, at or before the first position to deliver.
    Start {
        head: Header,
        /// Has the same position, and the block of the entry before it if that could be read.
        cursor: Cursor,
    },
    /// They begin with the block of the cursor's position. The blocks that link it to the cursor are pruned.
    Unlinked(Vec<Arc<Block>>),
    /// This later block has the position of the last delivered entry.
    Replaced(Header),
}

impl Client {
    /// Returns the entries after `state` and advances it, or waits about 2 s and returns none. After an error
    /// `state` is still valid, but [`ClientError::LogDiverged`] repeats.
    pub async fn poll_log(&self, state: &mut FollowerState) -> Result<EntryBatch, ClientError> {
        let (start_time, current) = (Instant::now(), *state);
        let (readers, pruned_urls) = (&self.shared.readers, &Mutex::new(HashSet::new()));
        let poll = |server, duration| async move {
            let server: &Server = Arc::as_ref(server);
            // A repeated claim follows a round in which no other server had the block.
            let is_pruned_everywhere = || {
                let mut urls = pruned_urls.lock().expect("no holder panics");
                !urls.insert(server.url.clone()) && 2 * urls.len() >= readers.servers.len()
            };
            match current.poll_server(server, self.is_fresh(), duration).await {
                Err(ServerError::Pruned(_)) if is_pruned_everywhere() => {
                    current.skip_pruned_blocks(server, duration).await
                }
                result => result,
            }
        };
        match readers.run_read(self.create_deadline(), poll).await? {
            Poll::Blocks(blocks) => return state.add_blocks(blocks),
            Poll::Replaced(Header { height, .. }) => {
                return Err(state
                    .create_divergence_error(&format!("that position is in the block at height {height}")));
            }
            Poll::Unlinked(blocks) => {
                let Header { height, first_position, parent_hash, .. } = *blocks[0].get_header();
                let has_other_parent =
                    height - 1 == state.cursor.height && parent_hash != state.cursor.block_hash;
                if state.cursor.height > 0
                    && (height <= state.cursor.height
                        || first_position != state.cursor.position
                        || has_other_parent)
                {
                    return Err(state.create_divergence_error(&format!(
                        "the next position is in the block at height {height}"
                    )));
                }
                return Ok(state.deliver_blocks(blocks));
            }
            Poll::Start { head, .. }
                if state.cursor.height > 0 && head.get_end_position() < state.cursor.position =>
            {
                return Err(
                    state.create_divergence_error(&format!("it ends before that at height {}", head.height))
                );
            }
            Poll::Start { head, cursor } => *state = FollowerState { cursor, tip: Some(head) },
            Poll::Head(head) => {
                // Timestamps rise with height, so a lagging server has older ones, and a restored log has newer ones.
                if head.height < state.cursor.height && head.timestamp_us >= state.cursor.timestamp_us {
                    let evidence = format!("its block at height {} is newer than that block", head.height);
                    return Err(state.create_divergence_error(&evidence));
                }
                // A restore may have removed only empty blocks, which the log would take long to replace.
                state.tip.take_if(|tip| head.height <= tip.height && head.timestamp_us > tip.timestamp_us);
                sleep_until(start_time + MIN_POLL_DURATION).await;
            }
        }
        Ok(EntryBatch::default())
    }
}

impl FollowerState {
    async fn poll_server(
        self,
        server: &Server,
        is_fresh: bool,
        duration: Duration,
    ) -> Result<Poll, ServerError> {
        let position = self.cursor.position;
        let from_height = match (self.tip, self.cursor.height) {
            (Some(tip), _) => tip.height.saturating_add(1),
            (None, 0) => {
                let head = server.fetch_header(0, false, BlockSelector::Latest).await?;
                if head.get_end_position() <= position {
                    // Without it, a restore could put new entries before the position unnoticed. It may be pruned.
                    let mut cursor = self.cursor;
                    if position > 0
                        && head.get_end_position() == position
                        && let Ok(header) =
                            server.fetch_header(0, false, BlockSelector::Position(position - 1)).await
                        && header.get_end_position() == position
                    {
                        cursor = Cursor::from_header(&header);
                    }
                    return Ok(Poll::Start { head, cursor });
                }
                server.fetch_header(0, false, BlockSelector::Position(position)).await?.height
            }
            (None, height) => height,
        };
        let blocks = server.fetch_blocks(from_height, RUN_BYTES, duration).await?;
        if !blocks.is_empty() {
            return Ok(Poll::Blocks(blocks));
        }
        // Only a freshness round proves the end of the log. Without one, a server that is cut off would seem idle for ever.
        server.lower_priority();
        let head = server.fetch_header(0, is_fresh, BlockSelector::Latest).await?;
        if head.height < from_height {
            return Ok(Poll::Head(head));
        }
        let blocks = server.fetch_blocks(from_height, RUN_BYTES, duration).await?;
        if blocks.is_empty() {
            return Err(create_withholding_error(from_height));
        }
        Ok(Poll::Blocks(blocks))
    }

    /// Continues by position, if all that is pruned has been delivered.
    async fn skip_pruned_blocks(self, server: &Server, duration: Duration) -> Result<Poll, ServerError> {
        let Cursor { position, timestamp_us, .. } = self.cursor;
        let head = server.fetch_header(0, false, BlockSelector::Latest).await?;
        if head.timestamp_us <= timestamp_us {
            return Err(ServerError::Inconclusive(format!(
                "the head at height {} is not after the cursor",
                head.height
            )));
        }
        if self.cursor.height > 0 && (1..=head.get_end_position()).contains(&position) {
            match server.fetch_header(0, false, BlockSelector::Position(position - 1)).await {
                Ok(header) if header.timestamp_us > timestamp_us => return Ok(Poll::Replaced(header)),
                Ok(_) | Err(ServerError::Pruned(_)) => {}
                Err(error) => return Err(error),
            }
        }
        if head.get_end_position() <= position {
            return Ok(Poll::Start { head, cursor: self.cursor });
        }
        let height = server.fetch_header(0, false, BlockSelector::Position(position)).await?.height;
        match server.fetch_blocks(height, RUN_BYTES, duration).await? {
            blocks if blocks.is_empty() => Err(create_withholding_error(height)),
            blocks if height == self.cursor.height => Ok(Poll::Blocks(blocks)),
            blocks => Ok(Poll::Unlinked(blocks)),
        }
    }

    fn add_blocks(&mut self, blocks: Vec<Arc<Block>>) -> Result<EntryBatch, ClientError> {
        let (Cursor { position, height, block_hash, .. }, first) = (self.cursor, &blocks[0]);
        match self.tip {
            // The lost blocks may all be empty, so the check starts again at the cursor's block.
            Some(tip) if first.get_header().parent_hash != tip.compute_hash() => {
                self.tip = None;
                return Ok(EntryBatch::default());
            }
            None if height > 0 && first.get_hash() != block_hash => {
                let evidence = format!("its block at that height has hash {}", first.get_hash());
                return Err(self.create_divergence_error(&evidence));
            }
            None if height > 0
                && (position <= first.get_header().first_position
                    || position > first.get_header().get_end_position()) =>
            {
                let message = format!("cursor position {position} is outside its block at height {height}");
                return Err(ClientError::Invalid(message));
            }
            _ => {}
        }
        Ok(self.deliver_blocks(blocks))
    }

    fn deliver_blocks(&mut self, mut blocks: Vec<Arc<Block>>) -> EntryBatch {
        let position = self.cursor.position;
        self.tip = blocks.last().map(|block| *block.get_header());
        // A block that ends at `position` becomes the cursor's too, so that a restore of it is noticed.
        blocks.retain(|block| {
            block.get_header().entry_count > 0 && block.get_header().get_end_position() >= position
        });
        self.cursor = blocks.last().map_or(self.cursor, |block| Cursor::from_header(block.get_header()));
        blocks.retain(|block| block.get_header().get_end_position() > position);
        EntryBatch { blocks, first_position: position }
    }

    fn create_divergence_error(&self, evidence: &str) -> ClientError {
        let Cursor { position, height, block_hash, .. } = self.cursor;
        ClientError::LogDiverged(format!(
            "the log no longer extends position {}, delivered from the block at height {height} with hash \
             {block_hash}: {evidence}",
            position.saturating_sub(1)
        ))
    }
}

fn create_withholding_error(height: u64) -> ServerError {
    ServerError::Inconclusive(format!("the block at the final height {height} was withheld"))
}
