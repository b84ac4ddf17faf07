//! The newest verified blocks, which all live feeds of the gateway share.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use attestlog_api::scheduling::get_read_runtime;
use attestlog_client::{ReadError, Reader};
use attestlog_types::{Block, Header};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// Ten seconds at the customer's peak, and about 40 MB.
const MAX_ENTRIES: u64 = 1 << 18;
const MAX_BLOCKS: usize = 2048;
/// The stream stops this long after the last read near the head.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A block that is known to be final is fetched directly if the stream does not bring it within this time.
const FINAL_BLOCK_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct BlockTail {
    reader: Reader,
    /// Consecutive, and empty while the stream is stopped.
    blocks: watch::Sender<VecDeque<Arc<Block>>>,
    /// `None` while the stream is stopped.
    last_use: Mutex<Option<Instant>>,
}

impl BlockTail {
    pub fn new(reader: Reader) -> Arc<Self> {
        Arc::new(Self { reader, blocks: watch::Sender::default(), last_use: Mutex::default() })
    }

    pub fn is_streaming(&self) -> bool {
        !self.blocks.borrow().is_empty()
    }

    /// Returns the header of the block with `position`, if the tail holds it.
    pub fn find_header(&self, position: u64) -> Option<Header> {
        let blocks = self.blocks.borrow();
        let index = blocks.partition_point(|block| block.get_header().get_end_position() <= position);
        blocks.get(index).map(|block| *block.get_header()).filter(|header| header.first_position <= position)
    }

    /// Returns about `max_bytes` of blocks from `from_height`, which are none if that height is not final after
    /// `wait`. Returns `None` if the caller has to ask a node.
    pub async fn read_blocks(
        self: &Arc<Self>,
        from_height: u64,
        max_bytes: usize,
        wait: Duration,
    ) -> Option<Vec<Arc<Block>>> {
        let floor_height = self.reader.get_floor_height();
        let is_held = |blocks: &VecDeque<Arc<Block>>| find_index(blocks, from_height).is_some();
        if from_height >= floor_height || is_held(&self.blocks.borrow()) {
            self.keep_streaming(floor_height);
        }
        let is_decided = |blocks: &VecDeque<Arc<Block>>| {
            find_index(blocks, from_height).is_none_or(|index| index < blocks.len())
        };
        let (is_final, mut receiver) = (from_height <= floor_height, self.blocks.subscribe());
        let wait = if is_final { FINAL_BLOCK_TIMEOUT } else { wait };
        let Ok(Ok(blocks)) = timeout(wait, receiver.wait_for(is_decided)).await else {
            return (!is_final).then(Vec::new);
        };
        let mut byte_count = 0;
        let page = blocks.range(find_index(&blocks, from_height)?..).take_while(|block| {
            let has_capacity = byte_count < max_bytes;
            byte_count += block.as_bytes().len();
            has_capacity
        });
        Some(page.cloned().collect())
    }

    fn keep_streaming(self: &Arc<Self>, from_height: u64) {
        if self.last_use.lock().replace(Instant::now()).is_none() {
            let tail = self.clone();
            get_read_runtime().spawn(async move {
                if let Err(error) = tail.stream_blocks(from_height).await {
                    tracing::debug!(%error, "the shared block stream has stopped");
                }
                tail.blocks.send_modify(VecDeque::clear);
                *tail.last_use.lock() = None;
            });
        }
    }

    async fn stream_blocks(&self, from_height: u64) -> Result<(), ReadError> {
        let mut stream = self.reader.stream_blocks(from_height);
        while self.last_use.lock().is_some_and(|time| time.elapsed() < IDLE_TIMEOUT) {
            let batch = stream.read_batch().await?;
            let end_position = batch.finality.header.get_end_position();
            self.blocks.send_modify(|blocks| {
                blocks.extend(batch.blocks);
                while blocks.len() > MAX_BLOCKS
                    || end_position - blocks[0].get_header().get_end_position() > MAX_ENTRIES
                {
                    blocks.pop_front();
                }
            });
        }
        Ok(())
    }
}

/// Returns the index that `height` has or will have in `blocks`.
fn find_index(blocks: &VecDeque<Arc<Block>>, height: u64) -> Option<usize> {
    height.checked_sub(blocks.front()?.get_height()).map(|index| index as usize)
}
