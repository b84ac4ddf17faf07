//! A verified stream of final blocks, without gaps or repeats.
//!
//! A background task fetches batches and verifies their headers, which tells it where the next batch
//! starts. Bodies are decoded and hashed on other threads meanwhile.

use std::sync::Arc;
use std::time::Duration;

use attestlog_types::wire::{Answer, MAX_WAIT_MS, Query, QueryReply};
use attestlog_types::{Block, DecodeError, FinalityProof, Header, NodeIndex};
use bytes::Bytes;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, JoinSet, spawn_blocking};

use super::failover::Verdict;
use super::{Reader, check_match, make_mismatch_error};
use crate::{NodeError, ReadError};

const BATCH_BYTES: u32 = 4 << 20;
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

/// A batch whose headers are verified and whose bodies are being checked.
struct FetchedBatch {
    node: NodeIndex,
    finality: FinalityProof,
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
    next_height: u64,
    prefetcher: Option<Prefetcher>,
}

impl Reader {
    /// Returns the final blocks from `from_height` on. Height 0 has no block, so 0 means 1.
    pub fn stream_blocks(&self, from_height: u64) -> BlockStream {
        BlockStream { reader: self.clone(), next_height: from_height.max(1), prefetcher: None }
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
        self.query_blocks(from_height, max_bytes, wait_ms, None, decode).await
    }

    /// Passes the first reply with valid headers to `finish`, which must check the bodies.
    async fn query_blocks<T>(
        &self,
        from_height: u64,
        max_bytes: u32,
        wait_ms: u32,
        first_choice: Option<NodeIndex>,
        finish: impl Fn(NodeIndex, Vec<Bytes>, FinalityProof) -> Result<T, NodeError>,
    ) -> Result<Option<T>, ReadError> {
        let start_time = tokio::time::Instant::now();
        let min_height = self.get_min_height();
        let mut has_empty_reply = false;
        let judge = |node, reply: QueryReply| match reply.answer {
            Answer::Blocks { blocks, finality: Some(mut finality) } => {
                check_header_chain(from_height, &blocks, &finality.header)?;
                self.get_cluster().verify_finality(&mut finality)?;
                Ok(Verdict::Accept(Some(finish(node, blocks, *finality)?)))
            }
            Answer::Blocks { finality: None, .. } => {
                check_match(from_height > min_height)?;
                has_empty_reply = true;
                let has_waited = start_time.elapsed() >= Duration::from_millis(wait_ms.into());
                Ok(if has_waited { Verdict::Accept(None) } else { Verdict::AskAnother })
            }
            _ => Err(make_mismatch_error()),
        };
        // A node behind the floor height can still serve old blocks.
        let query = Query::Blocks { from_height, max_bytes, wait_ms };
        let result = self.query_nodes(min_height.min(from_height), query, first_choice, judge).await;
        if result.is_err() && has_empty_reply { Ok(None) } else { result }
    }

    async fn prefetch_blocks(self, mut height: u64, batches: mpsc::Sender<Result<FetchedBatch, ReadError>>) {
        let start_decoding = |node, blocks, finality| {
            Ok(FetchedBatch { node, finality, decoding: spawn_blocking(move || decode_blocks(blocks)) })
        };
        let mut last_node = None;
        while let Ok(permit) = batches.reserve().await {
            match self.query_blocks(height, BATCH_BYTES, MAX_WAIT_MS, last_node, start_decoding).await {
                Ok(Some(batch)) => {
                    (height, last_node) = (batch.finality.header.height + 1, Some(batch.node));
                    permit.send(Ok(batch));
                }
                Ok(None) => tokio::time::sleep(EMPTY_POLL_DELAY).await,
                Err(error) => return permit.send(Err(error)),
            }
        }
    }
}

impl BlockStream {
    /// Returns the height of the first block of the next batch.
    pub fn get_next_height(&self) -> u64 {
        self.next_height
    }

    /// Waits for the next blocks for as long as nodes answer. After an error, calling it again resumes
    /// at the same height. Cancel safe.
    pub async fn read_batch(&mut self) -> Result<BlockBatch, ReadError> {
        let mut remaining_attempts = self.reader.get_attempt_limit();
        loop {
            let (reader, height) = (&self.reader, self.next_height);
            let prefetcher = self.prefetcher.get_or_insert_with(|| Prefetcher::start(reader.clone(), height));
            match prefetcher.take_batch(reader).await {
                Ok(batch) => {
                    self.next_height = batch.finality.header.height + 1;
                    return Ok(batch);
                }
                Err(error) => {
                    self.prefetcher = None;
                    remaining_attempts -= 1;
                    let is_invalid =
                        matches!(error, ReadError::Node { error: NodeError::InvalidReply(_), .. });
                    if !is_invalid || remaining_attempts == 0 {
                        return Err(error);
                    }
                }
            }
        }
    }
}

impl Prefetcher {
    fn start(reader: Reader, height: u64) -> Self {
        let (sender, batches) = mpsc::channel(PREFETCHED_BATCH_COUNT);
        let mut task = JoinSet::new();
        task.spawn(reader.prefetch_blocks(height, sender));
        Self { batches, current: None, _task: task }
    }

    async fn take_batch(&mut self, reader: &Reader) -> Result<BlockBatch, ReadError> {
        let current = match &mut self.current {
            Some(current) => current,
            // The task ends early only when the runtime shuts down.
            empty => empty.insert(self.batches.recv().await.ok_or(ReadError::Timeout(reader.timeout))??),
        };
        let decoded = (&mut current.decoding).await;
        let FetchedBatch { node, finality, .. } = self.current.take().expect("it was set above");
        match decoded.map_err(|_| ReadError::Timeout(reader.timeout))? {
            Ok(blocks) => Ok(BlockBatch { blocks, finality }),
            Err(error) => {
                reader.get_connection(node).demote_node();
                Err(reader.make_node_error(node, error.into()))
            }
        }
    }
}

/// Checks that the headers of `blocks` form a chain from `from_height` to `last_header`.
fn check_header_chain(from_height: u64, blocks: &[Bytes], last_header: &Header) -> Result<(), NodeError> {
    let mut parent: Option<Header> = None;
    for bytes in blocks {
        let header = Header::decode(bytes.first_chunk().ok_or_else(make_mismatch_error)?);
        match &parent {
            Some(parent) => header.check_parent(parent, &parent.compute_hash())?,
            None => check_match(header.height == from_height)?,
        }
        parent = Some(header);
    }
    check_match(parent.as_ref() == Some(last_header))
}

fn decode_blocks(blocks: Vec<Bytes>) -> Result<Vec<Arc<Block>>, DecodeError> {
    blocks.into_iter().map(|bytes| Block::decode(bytes).map(Arc::new)).collect()
}
