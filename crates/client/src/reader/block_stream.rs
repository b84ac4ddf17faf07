//! A verified stream of final blocks, each of which extends the one before.
//!
//! A background task fetches batches and verifies their headers, which tells it where the next batch
//! starts. Bodies are decoded and hashed on other threads meanwhile.

use std::sync::Arc;
use std::time::Duration;

use attestlog_types::wire::{Answer, BlockSelector, MAX_WAIT_MS, Query, QueryError, QueryReply};
use attestlog_types::{Block, DecodeError, FinalityProof, Hash, Header, NodeIndex};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, JoinSet, spawn_blocking};

use super::{Reader, Transport, Verdict, check_match, make_mismatch_error};
use crate::verifier::{check_header_chain, decode_blocks, decode_header};
use crate::{LogChange, NodeError, ReadError};

const BATCH_BYTES: u32 = 4 << 20;
const MAX_HEAD_AGE_US: u64 = 2_000_000;
const PREFETCHED_BATCH_COUNT: usize = 4;
/// The pause after a poll that every node answered without a block.
const EMPTY_POLL_DELAY: Duration = Duration::from_millis(20);

/// One or more consecutive final blocks.
#[derive(Clone, Debug)]
pub struct BlockBatch {
    pub blocks: Vec<Arc<Block>>,
    /// Proves the last block, and through the hash chain the others.
    pub finality: FinalityProof,
}

/// The last block that a follower has processed. Store both fields to resume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockCursor {
    pub height: u64,
    pub hash: Hash,
}

impl BlockCursor {
    pub fn from_header(header: &Header) -> Self {
        Self { height: header.height, hash: header.compute_hash() }
    }
}

/// Where a stream continues. `parent_hash` is unknown until a stream that began at a height has a block.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct StreamPosition {
    pub next_height: u64,
    pub parent_hash: Option<Hash>,
}

impl StreamPosition {
    fn from_cursor(cursor: BlockCursor) -> Self {
        Self { next_height: cursor.height.saturating_add(1), parent_hash: Some(cursor.hash) }
    }

    pub fn from_last_header(header: &Header) -> Self {
        Self::from_cursor(BlockCursor::from_header(header))
    }

    fn get_cursor(&self) -> Option<BlockCursor> {
        self.parent_hash.map(|hash| BlockCursor { height: self.next_height - 1, hash })
    }
}

/// A batch whose headers are verified and whose bodies are being checked.
struct FetchedBatch {
    node: NodeIndex,
    /// The `parent_hash` of the first block.
    parent_hash: Hash,
    finality: FinalityProof,
    /// Whether it reaches the present, or has at least half of the requested bytes. A peer could answer just before each
    /// hedge, with less than the log has grown.
    is_complete: bool,
    decoding: JoinHandle<Result<Vec<Arc<Block>>, DecodeError>>,
}

struct Prefetcher {
    batches: mpsc::Receiver<Result<FetchedBatch, ReadError>>,
    /// Kept here while it is awaited, so that a cancelled call loses nothing.
    current: Option<FetchedBatch>,
    _task: JoinSet<()>,
}

/// See [`Reader::stream_blocks`].
pub struct BlockStream {
    reader: Reader,
    position: StreamPosition,
    prefetcher: Option<Prefetcher>,
}

impl Reader {
    /// Returns the final blocks from `from_height` on. Height 0 has no block, so 0 means 1.
    pub fn stream_blocks(&self, from_height: u64) -> BlockStream {
        let position = StreamPosition { next_height: from_height.max(1), parent_hash: None };
        BlockStream { reader: self.clone(), position, prefetcher: None }
    }

    /// Returns the final blocks after `cursor`. The stream fails with [`ReadError::LogChanged`] if the log does
    /// not contain that block.
    pub fn resume_blocks(&self, cursor: BlockCursor) -> BlockStream {
        BlockStream { reader: self.clone(), position: StreamPosition::from_cursor(cursor), prefetcher: None }
    }

    /// `follows_invalid_reply` applies to the first batch, as in `fetch_batch`.
    async fn prefetch_blocks(
        self,
        mut position: StreamPosition,
        mut follows_invalid_reply: bool,
        batches: mpsc::Sender<Result<FetchedBatch, ReadError>>,
    ) {
        // The first poll does not wait, so that a cursor above the end of the log is reported at once.
        let (mut last_node, mut wait_ms) = (None, 0);
        while let Ok(permit) = batches.reserve().await {
            match self.fetch_batch(position, BATCH_BYTES, wait_ms, last_node, follows_invalid_reply).await {
                Ok(Some(batch)) => {
                    follows_invalid_reply = false;
                    position = StreamPosition::from_last_header(&batch.finality.header);
                    last_node = Some(batch.node).filter(|_| batch.is_complete);
                    permit.send(Ok(batch));
                }
                Ok(None) if wait_ms == 0 => {}
                Ok(None) => tokio::time::sleep(EMPTY_POLL_DELAY).await,
                Err(error) => return permit.send(Err(error)),
            }
            wait_ms = MAX_WAIT_MS;
        }
    }
}

impl<T: Transport> Reader<T> {
    /// Fails with [`ReadError::LogChanged`] unless the log contains the block of `cursor`. With `min_height`,
    /// a log that is shorter gives [`ReadError::NotFound`], since the nodes may only be behind.
    pub async fn check_cursor(&self, cursor: BlockCursor) -> Result<(), ReadError> {
        let height = cursor.height;
        if self.is_fresh() {
            let log_height = self.confirm_fresh_height().await?;
            if log_height < height {
                return Err(LogChange::Shortened { height, log_height }.into());
            }
        }
        let read_header = |height| async move {
            self.read_finality(BlockSelector::Height(height)).await.map(|proof| proof.header)
        };
        let header =
            if height == 0 { Ok(*self.get_genesis().get_header()) } else { read_header(height).await };
        let hash = match header {
            // A follower needs only the blocks after its cursor.
            Err(ReadError::Pruned { .. }) => read_header(height.saturating_add(1)).await?.parent_hash,
            header => header?.compute_hash(),
        };
        if hash == cursor.hash { Ok(()) } else { Err(LogChange::Replaced { height }.into()) }
    }

    /// Returns about `max_bytes` of blocks from `from_height` (at least 1), or `None` if that height
    /// was not final after `wait`, which is at most 5 s.
    pub async fn read_blocks(
        &self,
        from_height: u64,
        max_bytes: u32,
        wait: Duration,
    ) -> Result<Option<BlockBatch>, ReadError> {
        let wait_ms = wait.as_millis().min(MAX_WAIT_MS.into()) as u32;
        let decode = |_, blocks, finality| Ok(BlockBatch { blocks: decode_blocks(blocks)?, finality });
        let batch = self.query_blocks(from_height, max_bytes, wait_ms, None, decode).await?;
        if batch.is_some() || !self.is_fresh() || self.confirm_fresh_height().await? < from_height {
            return Ok(batch);
        }
        self.query_blocks(from_height, max_bytes, 0, None, decode).await
    }

    /// Passes the first reply with valid headers to `finish`, which must check the bodies.
    async fn query_blocks<V>(
        &self,
        from_height: u64,
        max_bytes: u32,
        wait_ms: u32,
        first_choice: Option<NodeIndex>,
        finish: impl Fn(NodeIndex, Vec<Bytes>, FinalityProof) -> Result<V, NodeError>,
    ) -> Result<Option<V>, ReadError> {
        self.ensure_started().await?;
        let start_time = tokio::time::Instant::now();
        let min_height = self.get_min_height();
        let mut has_empty_reply = false;
        let judge = |node, reply: QueryReply| match reply.answer {
            Answer::Blocks { blocks, finality: Some(mut finality) } => {
                check_header_chain(from_height, &blocks, &finality.header)?;
                self.get_verifier().verify_finality(&mut finality)?;
                Ok(Verdict::Accept(Some(finish(node, blocks, *finality)?)))
            }
            Answer::Blocks { finality: None, .. } => {
                check_match(from_height > min_height)?;
                has_empty_reply = true;
                let has_waited = start_time.elapsed() >= Duration::from_millis(wait_ms.into());
                Ok(if has_waited { Verdict::Accept(None) } else { Verdict::TryNextNode })
            }
            _ => Err(make_mismatch_error()),
        };
        // A node behind the floor height can still serve old blocks.
        let query = Query::Blocks { from_height, max_bytes, wait_ms };
        let result = self.query_nodes(min_height.min(from_height), query, first_choice, judge).await;
        self.check_log_unchanged()?;
        if result.is_err() && has_empty_reply { Ok(None) } else { result }
    }

    /// Returns the blocks at `position`, or `None` if the log still ends there. If it `follows_invalid_reply`, it checks
    /// the bodies before it accepts a reply, and so goes on to every node. Demotion alone may choose a liar each time.
    async fn fetch_batch(
        &self,
        position: StreamPosition,
        max_bytes: u32,
        wait_ms: u32,
        first_choice: Option<NodeIndex>,
        follows_invalid_reply: bool,
    ) -> Result<Option<FetchedBatch>, ReadError> {
        let start_decoding = |node, blocks: Vec<Bytes>, finality: FinalityProof| {
            if follows_invalid_reply {
                decode_blocks(blocks.clone())?;
            }
            let parent_hash = decode_header(&blocks[0])?.parent_hash;
            Ok(FetchedBatch {
                node,
                parent_hash,
                is_complete: finality.header.timestamp_us.abs_diff(self.get_time_us()) <= MAX_HEAD_AGE_US
                    || blocks.iter().map(Bytes::len).sum::<usize>() >= max_bytes as usize / 2,
                finality,
                decoding: spawn_blocking(move || decode_blocks(blocks)),
            })
        };
        let height = position.next_height;
        let result = self.query_blocks(height, max_bytes, wait_ms, first_choice, start_decoding).await;
        match &result {
            Ok(Some(batch)) if position.parent_hash.is_some_and(|hash| hash != batch.parent_hash) => {
                return Err(LogChange::Replaced { height: height - 1 }.into());
            }
            // The nodes that answered may be cut off, or the log may have become shorter.
            Ok(None)
            | Err(ReadError::Node { error: NodeError::Query(QueryError::HeightNotReached { .. }), .. })
                if self.is_fresh() =>
            {
                match position.get_cursor() {
                    Some(cursor) => self.check_cursor(cursor).await?,
                    None => self.ensure_fresh().await?,
                }
            }
            _ => {}
        }
        result
    }

    /// One step of a stream, for a caller that keeps the position itself.
    pub(crate) async fn read_next_batch(
        &self,
        position: StreamPosition,
        max_bytes: u32,
        wait: Duration,
    ) -> Result<Option<BlockBatch>, ReadError> {
        let fetched = self.fetch_batch(position, max_bytes, wait.as_millis() as u32, None, false).await?;
        let Some(mut batch) = fetched else { return Ok(None) };
        if !batch.is_complete {
            self.get_transport().demote_peer(batch.node);
        }
        self.finish_batch(&mut batch).await.map(Some)
    }

    /// Cancel safe.
    async fn finish_batch(&self, batch: &mut FetchedBatch) -> Result<BlockBatch, ReadError> {
        let decoded = (&mut batch.decoding).await.map_err(|_| ReadError::Timeout(self.timeout))?;
        let blocks = decoded.map_err(NodeError::from).map_err(|error| {
            self.get_transport().record_result(batch.node, Some(&error));
            self.make_node_error(batch.node, error)
        })?;
        Ok(BlockBatch { blocks, finality: batch.finality.clone() })
    }
}

impl BlockStream {
    /// Returns the height of the first block of the next batch.
    pub fn get_next_height(&self) -> u64 {
        self.position.next_height
    }

    /// Returns the last block delivered, or the cursor that the stream resumed from.
    pub fn get_cursor(&self) -> Option<BlockCursor> {
        self.position.get_cursor()
    }

    /// Waits for the next blocks for as long as a quorum confirms that there are none. After an error, calling
    /// it again resumes at the same height, but [`ReadError::LogChanged`] is permanent. Cancel safe.
    pub async fn read_batch(&mut self) -> Result<BlockBatch, ReadError> {
        let (mut remaining_attempts, mut is_invalid) = (self.reader.get_attempt_limit(), false);
        loop {
            let (reader, position) = (&self.reader, self.position);
            let prefetcher = self
                .prefetcher
                .get_or_insert_with(|| Prefetcher::start(reader.clone(), position, is_invalid));
            match prefetcher.take_batch(reader).await {
                Ok(batch) => {
                    self.position = StreamPosition::from_last_header(&batch.finality.header);
                    return Ok(batch);
                }
                Err(error) => {
                    self.prefetcher = None;
                    remaining_attempts -= 1;
                    is_invalid = matches!(error, ReadError::Node { error: NodeError::InvalidReply(_), .. });
                    if !is_invalid || remaining_attempts == 0 {
                        return Err(error);
                    }
                }
            }
        }
    }
}

impl Prefetcher {
    fn start(reader: Reader, position: StreamPosition, follows_invalid_reply: bool) -> Self {
        let (sender, batches) = mpsc::channel(PREFETCHED_BATCH_COUNT);
        let mut task = JoinSet::new();
        task.spawn(reader.prefetch_blocks(position, follows_invalid_reply, sender));
        Self { batches, current: None, _task: task }
    }

    async fn take_batch(&mut self, reader: &Reader) -> Result<BlockBatch, ReadError> {
        let current = match &mut self.current {
            Some(current) => current,
            // The task ends early only when the runtime shuts down.
            empty => empty.insert(self.batches.recv().await.ok_or(ReadError::Timeout(reader.timeout))??),
        };
        let result = reader.finish_batch(current).await;
        self.current = None;
        result
    }
}
