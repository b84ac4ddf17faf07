//! Verified headers and runs of blocks.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use attestlog_types::wire::{Answer, BlockSelector, Query};
use attestlog_types::{Block, Header};
use tokio::time::{Instant, timeout};

use super::error::ServerError;
use super::server::Server;
use super::{Client, ClientError};
use crate::block_checks::{check_header_chain, decode_blocks, decode_header, is_recent};
use crate::get_cluster_time_us;

/// About 40,000 entries, which share one certificate check.
pub(super) const RUN_BYTES: u32 = 1 << 20;
const MIN_RUN_BYTES: u32 = 16 << 10;
/// A server must deliver old blocks this many times as fast as they were made.
const MIN_CATCH_UP_FACTOR: u32 = 2;
const MAX_POLL_DURATION: Duration = Duration::from_secs(2);

impl Server {
    pub(super) async fn fetch_header(
        &self,
        min_height: u64,
        is_fresh: bool,
        selector: BlockSelector,
    ) -> Result<Header, ServerError> {
        let bound = self.fetch_height_bound(min_height, is_fresh).await?;
        let Answer::Finality(mut proof) =
            self.send_query(bound.min_height, false, Query::Finality(selector)).await?
        else {
            return Err(ServerError::new_mismatch());
        };
        let header = &proof.header;
        let is_selected = match selector {
            BlockSelector::Latest => true,
            BlockSelector::Height(height) => header.height == height,
            BlockSelector::Position(position) => {
                (header.first_position..header.get_end_position()).contains(&position)
            }
            BlockSelector::TimeUs(time_us) => header.timestamp_us <= time_us,
        };
        if !is_selected {
            return Err(ServerError::InvalidReply(format!(
                "the block at height {} is not {selector:?}",
                header.height
            )));
        }
        self.verify_bounded_finality(&mut proof, bound).await?;
        Ok(proof.header)
    }

    /// Returns consecutive blocks from `from_height`, or none after waiting for a part of `attempt_duration`.
    pub(super) async fn fetch_blocks(
        &self,
        from_height: u64,
        max_bytes: u32,
        attempt_duration: Duration,
    ) -> Result<Vec<Arc<Block>>, ServerError> {
        let wait_ms = MAX_POLL_DURATION.min(attempt_duration / 4).as_millis() as u32;
        let start_time = Instant::now();
        let (run_bytes, limit) = (&self.trust.run_bytes, self.trust.run_bytes.load(Ordering::Relaxed));
        let max_bytes = max_bytes.min(limit);
        let mut request = pin!(self.send_query(0, false, Query::Blocks { from_height, max_bytes, wait_ms }));
        let answer = match timeout(attempt_duration / 2, &mut request).await {
            Ok(answer) => answer.inspect(|_| run_bytes.store(RUN_BYTES.min(2 * limit), Ordering::Relaxed)),
            Err(_) => {
                // Before the attempt's timeout, which cancels this call.
                run_bytes.store(MIN_RUN_BYTES.max(limit / 4), Ordering::Relaxed);
                request.await
            }
        };
        match answer? {
            Answer::Blocks { blocks, finality: Some(mut finality) } => {
                check_header_chain(from_height, &blocks, &finality.header)?;
                self.verify_finality(&mut finality).await?;
                // Valid blocks may still arrive more slowly than the log grows, so the next request tries another server.
                let span_us =
                    finality.header.timestamp_us.saturating_sub(decode_header(&blocks[0])?.timestamp_us);
                let is_slow = Duration::from_micros(span_us) < MIN_CATCH_UP_FACTOR * start_time.elapsed();
                if is_slow && !is_recent(&finality.header, get_cluster_time_us()) {
                    self.lower_priority();
                }
                let decoding = tokio::task::spawn_blocking(|| decode_blocks(blocks));
                Ok(decoding.await.map_err(|error| ServerError::new_unavailable(error.to_string()))??)
            }
            Answer::Blocks { finality: None, .. } => Ok(Vec::new()),
            _ => Err(ServerError::new_mismatch()),
        }
    }
}

impl Client {
    /// Returns a final header that covers every earlier receipt.
    pub async fn read_head(&self) -> Result<Header, ClientError> {
        let min_height = self.get_floor_height();
        let read = |server, _| {
            Server::fetch_header(Arc::as_ref(server), min_height, self.is_fresh(), BlockSelector::Latest)
        };
        self.run_checked_read(read).await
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
        if head.height < parent.height || (head.height == parent.height && head != parent) {
            let fetch_header = |server, _| {
                Server::fetch_header(
                    Arc::as_ref(server),
                    parent.height,
                    false,
                    BlockSelector::Height(parent.height),
                )
            };
            if self.shared.readers.run_read(self.create_deadline(), fetch_header).await? != parent {
                let message = format!("the log has another block at height {}", parent.height);
                return Err(ClientError::Verification(message));
            }
        }
        while parent.height < head.height {
            let blocks = self.read_blocks(parent.height + 1, RUN_BYTES).await?;
            blocks[0].get_header().check_parent(&parent, &parent.compute_hash())?;
            parent = *blocks[blocks.len() - 1].get_header();
        }
        Ok(parent)
    }

    /// Returns at least one block.
    async fn read_blocks(&self, from_height: u64, max_bytes: u32) -> Result<Vec<Arc<Block>>, ClientError> {
        let read = |server, duration| async move {
            let blocks = Server::fetch_blocks(Arc::as_ref(server), from_height, max_bytes, duration).await?;
            if blocks.is_empty() {
                return Err(ServerError::Inconclusive(format!("height {from_height} is not final")));
            }
            Ok(blocks)
        };
        self.shared.readers.run_read(self.create_deadline(), read).await
    }
}
