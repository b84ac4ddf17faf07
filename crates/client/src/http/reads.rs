//! A client's reads. Each repeats a read of [`Reader`] until the call's timeout.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use attestlog_types::state::BalanceProof;
use attestlog_types::wire::{BlockSelector, QueryError};
use attestlog_types::{Account, AccountState, Block, Header};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Client, ClientError, HttpReader};
use crate::reader::StreamPosition;
use crate::{BlockBatch, NodeError, ReadError};

/// A server waits up to 5 s for `min_height`.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(7);
/// The shortest time between the attempts of one read. Not every failure makes its server back off.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// About 40,000 entries, which share one certificate check.
pub(super) const RUN_BYTES: u32 = 1 << 20;
const MIN_RUN_BYTES: u32 = 16 << 10;
const MAX_POLL_DURATION: Duration = Duration::from_secs(2);

/// The state of an account after the block of `proof`.
#[derive(Clone, Debug)]
pub struct ProvenAccount {
    pub account: Account,
    pub proof: BalanceProof,
}

/// Like [`ProvenAccount`], with the verified sums of its holds and its limits, which `proof` does not cover.
#[derive(Clone, Debug)]
pub struct AccountRead {
    pub state: AccountState,
    pub proof: BalanceProof,
}

impl Client {
    /// Returns `None` only if verifiers with a third of the stake have signed that the account does not exist.
    pub async fn read_account(&self, id: u64) -> Result<Option<AccountRead>, ClientError> {
        let read =
            self.run_read(self.get_reader(), |reader| async move { reader.read_account(id).await }).await?;
        Ok(read.get_state().zip(read.build_proof()).map(|(&state, proof)| AccountRead { state, proof }))
    }

    /// Returns a final header that covers every earlier receipt.
    pub async fn read_head(&self) -> Result<Header, ClientError> {
        self.read_header(BlockSelector::Latest).await
    }

    async fn read_header(&self, selector: BlockSelector) -> Result<Header, ClientError> {
        let read = |reader: HttpReader| async move { reader.read_finality(selector).await };
        Ok(self.run_read(self.get_reader(), read).await?.header)
    }

    /// Waits until the block at `height` is final. The genesis, at height 0, is no block.
    pub async fn read_block(&self, height: u64) -> Result<Arc<Block>, ClientError> {
        if height == 0 {
            return Err(ClientError::Invalid("height is 0, and the first block has height 1".into()));
        }
        Ok(self.read_blocks(height, 1).await?.swap_remove(0))
    }

    /// Verifies each block after the trusted `parent` up to the current head, and returns the last header. The timeout
    /// applies to each run of blocks.
    pub async fn verify_chain(&self, mut parent: Header) -> Result<Header, ClientError> {
        let head = self.read_head().await?;
        if head.height <= parent.height
            && head != parent
            && self.read_header(BlockSelector::Height(parent.height)).await? != parent
        {
            let message = format!("the log has another block at height {}", parent.height);
            return Err(ClientError::Verification(message));
        }
        while parent.height < head.height {
            let blocks = self.read_blocks(parent.height + 1, RUN_BYTES).await?;
            blocks[0].get_header().check_parent(&parent, &parent.compute_hash())?;
            parent = *blocks[blocks.len() - 1].get_header();
        }
        Ok(parent)
    }

    /// Returns at least one block.
    async fn read_blocks(&self, height: u64, max_bytes: u32) -> Result<Vec<Arc<Block>>, ClientError> {
        let read = |reader| async move {
            let batch =
                self.read_run(&reader, StreamPosition { next_height: height, parent_hash: None }, max_bytes);
            batch.await?.ok_or_else(|| ReadError::NotFound(format!("height {height} is not final")))
        };
        Ok(self.run_read(self.create_block_reader(), read).await?.blocks)
    }

    /// Returns the blocks at `position`, or `None` after a short wait. It asks for less after a slow reply.
    pub(super) async fn read_run(
        &self,
        reader: &HttpReader,
        position: StreamPosition,
        max_bytes: u32,
    ) -> Result<Option<BlockBatch>, ReadError> {
        let (run_bytes, timeout) = (&self.shared.run_bytes, reader.get_timeout());
        let limit = run_bytes.load(Ordering::Relaxed);
        let read = reader.read_next_batch(position, max_bytes.min(limit), MAX_POLL_DURATION.min(timeout / 4));
        let mut read = std::pin::pin!(read);
        if let Ok(result) = tokio::time::timeout(timeout / 2, &mut read).await {
            return result.inspect(|_| run_bytes.store(RUN_BYTES.min(2 * limit), Ordering::Relaxed));
        }
        // Before the call's timeout, which cancels this.
        run_bytes.store(MIN_RUN_BYTES.max(limit / 4), Ordering::Relaxed);
        read.await
    }

    /// Returns a reader of past blocks, which a lost head does not stop. With several servers, a silent one leaves time
    /// for a second step.
    pub(super) fn create_block_reader(&self) -> HttpReader {
        let step_count = self.get_readers().servers.len().min(2) as u32;
        let reader =
            if self.min_height.is_some() { &self.shared.any_height_reader } else { &self.shared.reader };
        reader.without_log_check().with_timeout(READ_TIMEOUT.min(self.timeout / step_count))
    }

    /// Returns the first result of `read` that is not an error.
    pub(super) async fn run_read<T, F: Future<Output = Result<T, ReadError>>>(
        &self,
        mut reader: HttpReader,
        read: impl Fn(HttpReader) -> F,
    ) -> Result<T, ClientError> {
        let (pool, start_time, mut last_error) = (self.get_readers(), Instant::now(), None);
        let read_repeatedly = async {
            loop {
                let (retry_delay, result) = (sleep(RETRY_DELAY), read(reader.clone()).await);
                let error = match result {
                    Ok(value) => return Ok(value),
                    Err(error @ ReadError::LogChanged(_)) => {
                        return Err(ClientError::from_log_change(&error));
                    }
                    Err(error) => last_error.insert(error),
                };
                pool.check_refusals(start_time)?;
                let is_late = matches!(
                    error,
                    ReadError::Timeout(_)
                        | ReadError::Node {
                            error: NodeError::Query(QueryError::HeightNotReached { .. }),
                            ..
                        }
                );
                retry_delay.await;
                if is_late {
                    // The log may have become shorter than the verified height, or one block may need longer on a slow link.
                    Box::pin(reader.confirm_fresh_height()).await.ok();
                    reader = reader.with_timeout(reader.get_timeout().saturating_mul(2).min(self.timeout));
                }
            }
        };
        timeout_at(start_time + self.timeout, read_repeatedly).await.unwrap_or_else(|_| {
            let causes = pool.describe_failures(start_time, last_error);
            Err(ClientError::Unavailable(format!("timeout without a verified reply{causes}")))
        })
    }
}
