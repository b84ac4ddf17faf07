//! The published chain: the newest final blocks in memory, over the log on disk.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use attestlog_storage::{Cache, LogReader, StorageError};
use attestlog_types::wire::LoggedEntry;
use attestlog_types::{Block, BlockReceipt, Certificate, Entry, FinalityProof, Header, ReceiptIndex};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};

/// Blocks that the log already holds stay in memory up to these limits, for feeds and lagging peers.
const MAX_RECENT_BLOCKS: usize = 512;
const MAX_RECENT_ENTRIES: u64 = 1 << 17;
/// Retries and status checks hit the newest blocks many times. An older one is not added to the cache.
const MAX_RECEIPT_CACHE_ENTRIES: u64 = 3_000_000;
const RECEIPT_CACHE_BYTES: usize = 128 << 20;
const MAX_RECEIPT_CACHE_BLOCKS: usize = 8192;

struct RecentBlock {
    block: Arc<Block>,
    /// `None` if a descendant's certificate finalized the block.
    certificate: Option<Certificate>,
}

struct Recent {
    head: Header,
    head_certificate: Option<Certificate>,
    /// Consecutive, ending at `head`.
    blocks: VecDeque<RecentBlock>,
}

impl Recent {
    fn find_index(&self, height: u64) -> Option<usize> {
        let index = height.checked_sub(self.blocks.front()?.block.get_height())? as usize;
        (index < self.blocks.len()).then_some(index)
    }

    fn find_block(&self, height: u64) -> Option<&Arc<Block>> {
        self.find_index(height).map(|index| &self.blocks[index].block)
    }

    /// `position` is final.
    fn find_block_at(&self, position: u64) -> Option<&Arc<Block>> {
        let count =
            self.blocks.partition_point(|recent| recent.block.get_header().first_position <= position);
        Some(&self.blocks[count.checked_sub(1)?].block)
    }

    fn get_first_position(&self) -> u64 {
        self.blocks
            .front()
            .map_or(self.head.get_end_position(), |oldest| oldest.block.get_header().first_position)
    }

    fn prove_head(&self) -> FinalityProof {
        FinalityProof {
            header: self.head,
            descendants: Vec::new(),
            certificate: self.head_certificate.clone(),
        }
    }

    fn prove_finality(&self, height: u64) -> Option<FinalityProof> {
        if height == self.head.height {
            return Some(self.prove_head());
        }
        let index = self.find_index(height)?;
        let certified_index =
            index + self.blocks.range(index..).position(|recent| recent.certificate.is_some())?;
        Some(FinalityProof {
            header: *self.blocks[index].block.get_header(),
            descendants: self
                .blocks
                .range(index + 1..certified_index + 1)
                .map(|recent| *recent.block.get_header())
                .collect(),
            certificate: self.blocks[certified_index].certificate.clone(),
        })
    }
}

/// Nothing above the head is readable, even if the log already holds it.
pub struct FinalChain {
    reader: LogReader,
    recent: RwLock<Recent>,
    /// By `LogReader::get_replaced_segment_count` and height.
    receipt_indexes: Mutex<Cache<(u64, u64), Arc<ReceiptIndex>>>,
}

impl FinalChain {
    pub(crate) fn new(reader: LogReader, head: Header, head_certificate: Option<Certificate>) -> Self {
        let recent = RwLock::new(Recent { head, head_certificate, blocks: VecDeque::new() });
        Self {
            reader,
            recent,
            receipt_indexes: Mutex::new(Cache::new(RECEIPT_CACHE_BYTES, MAX_RECEIPT_CACHE_BLOCKS)),
        }
    }

    pub fn get_reader(&self) -> &LogReader {
        &self.reader
    }

    pub fn get_head(&self) -> Header {
        self.recent.read().head
    }

    pub(crate) fn publish_blocks(&self, blocks: &[Arc<Block>], certificate: &Certificate) {
        let Some(last) = blocks.last() else { return };
        let logged_height = self.reader.get_final_height();
        let mut recent = self.recent.write();
        assert_eq!(
            blocks[0].get_header().parent_hash,
            recent.head.compute_hash(),
            "final blocks must extend the head"
        );
        recent.head = *last.get_header();
        recent.head_certificate = Some(certificate.clone());
        recent.blocks.extend(blocks.iter().map(|block| RecentBlock {
            block: block.clone(),
            certificate: (block.get_height() == last.get_height()).then(|| certificate.clone()),
        }));
        while let Some(oldest) = recent.blocks.front().map(|recent| recent.block.get_header())
            && oldest.height <= logged_height
            && (recent.blocks.len() > MAX_RECENT_BLOCKS
                || last.get_header().first_position - oldest.first_position > MAX_RECENT_ENTRIES)
        {
            recent.blocks.pop_front();
        }
    }

    /// Moves the head to a state that came from peers. The log must already hold its `Checkpoint`.
    pub fn install_checkpoint(&self, head: Header, certificate: Certificate) {
        let mut recent = self.recent.write();
        assert!(
            head.height >= recent.head.height,
            "checkpoint {} is below the head {}",
            head.height,
            recent.head.height
        );
        *recent = Recent { head, head_certificate: Some(certificate), blocks: VecDeque::new() };
    }

    /// Returns whether the block of `height` is in memory, or is not final yet.
    pub fn is_recent(&self, height: u64) -> bool {
        let recent = self.recent.read();
        height > recent.head.height || recent.find_index(height).is_some()
    }

    /// Returns the block if it is in memory, and fails if it is above the head.
    fn find_recent_block(&self, height: u64) -> Result<Option<Arc<Block>>, StorageError> {
        let recent = self.recent.read();
        if height > recent.head.height {
            return Err(StorageError::NotHeld { height });
        }
        Ok(recent.find_block(height).cloned())
    }

    pub fn read_header(&self, height: u64) -> Result<Header, StorageError> {
        self.find_recent_block(height)?
            .map_or_else(|| self.reader.read_header(height), |block| Ok(*block.get_header()))
    }

    pub fn read_block(&self, height: u64) -> Result<Arc<Block>, StorageError> {
        self.find_recent_block(height)?.map_or_else(|| self.reader.read_block(height), Ok)
    }

    /// Returns the receipt of the non-empty, strictly ascending `indexes` of the block of `finality`.
    pub(crate) fn read_receipt(
        &self,
        indexes: Vec<u32>,
        finality: FinalityProof,
    ) -> Result<BlockReceipt, StorageError> {
        let (head, header) = (self.get_head(), finality.header);
        let key = (self.reader.get_replaced_segment_count(), header.height);
        let is_cached = (head.height - header.height < MAX_RECEIPT_CACHE_BLOCKS as u64
            && head.first_position - header.first_position < MAX_RECEIPT_CACHE_ENTRIES)
            || self.receipt_indexes.lock().get(&key).is_some();
        if !is_cached && let Some(receipt) = self.reader.read_framed_receipt(&indexes, &finality)? {
            return Ok(receipt);
        }
        Ok(self.read_receipt_index(header.height)?.create_receipt(indexes, finality))
    }

    fn read_receipt_index(&self, height: u64) -> Result<Arc<ReceiptIndex>, StorageError> {
        let key = (self.reader.get_replaced_segment_count(), height);
        if let Some(index) = self.receipt_indexes.lock().get(&key) {
            return Ok(index);
        }
        // The bytes may be a slice of a larger buffer, which the cache would retain uncounted.
        let build_index = |bytes: &[u8]| ReceiptIndex::build(Bytes::copy_from_slice(bytes));
        let index = match build_index(&self.read_block_bytes(height)?) {
            Ok(index) => index,
            // Decoding reports the damage and marks it for repair.
            Err(_) => build_index(self.read_block(height)?.as_bytes())
                .map_err(|_| StorageError::NotHeld { height })?,
        };
        let (size_bytes, index) = (index.estimate_memory_bytes(), Arc::new(index));
        self.receipt_indexes.lock().insert(key, index.clone(), size_bytes);
        Ok(index)
    }

    pub fn read_block_bytes(&self, height: u64) -> Result<Bytes, StorageError> {
        match self.find_recent_block(height)? {
            Some(block) => Ok(block.as_bytes().clone()),
            None => self.reader.read_block_bytes(height),
        }
    }

    pub(crate) fn read_blocks(
        &self,
        from_height: u64,
        max_blocks: usize,
        max_bytes: usize,
    ) -> Result<Vec<Arc<Block>>, StorageError> {
        read_run(
            from_height,
            max_blocks,
            max_bytes,
            |height| self.read_block(height),
            |block| block.as_bytes().len(),
        )
    }

    /// Like `read_blocks`, without decoding.
    pub(crate) fn read_encoded_blocks(
        &self,
        from_height: u64,
        max_bytes: usize,
    ) -> Result<Vec<Bytes>, StorageError> {
        read_run(from_height, usize::MAX, max_bytes, |height| self.read_block_bytes(height), Bytes::len)
    }

    pub fn read_finality_proof(&self, height: u64) -> Result<FinalityProof, StorageError> {
        let recent = self.recent.read();
        if height > recent.head.height {
            return Err(StorageError::NotHeld { height });
        }
        let proof = recent.prove_finality(height);
        drop(recent);
        proof.map_or_else(|| self.reader.read_finality_proof(height), Ok)
    }

    /// Returns the entries at the ascending, final `positions`.
    pub fn read_entries(&self, positions: &[u64]) -> Result<Vec<LoggedEntry>, StorageError> {
        let (recent, mut entries) = (self.recent.read(), Vec::with_capacity(positions.len()));
        let (older, newer) =
            positions.split_at(positions.partition_point(|it| *it < recent.get_first_position()));
        let blocks =
            Vec::from_iter(newer.iter().filter_map(|position| recent.find_block_at(*position).cloned()));
        drop(recent);
        self.reader.read_entries(older, &mut entries)?;
        entries.extend(blocks.iter().zip(newer).map(|(block, position)| block.get_logged_entry(*position)));
        Ok(entries)
    }

    /// Passes the position and the entry of each of the final `positions` to `visit`, in order.
    pub fn visit_entries(
        &self,
        mut positions: Range<u64>,
        visit: &mut dyn FnMut(u64, &Entry),
    ) -> Result<(), StorageError> {
        while !positions.is_empty() {
            let recent = self.recent.read();
            let (block, first_recent_position) =
                (recent.find_block_at(positions.start).cloned(), recent.get_first_position());
            drop(recent);
            positions.start = match block {
                Some(block) => block.visit_entries(positions.clone(), visit),
                None => {
                    let end_position = positions.end.min(first_recent_position);
                    self.reader.visit_entries(positions.start..end_position, visit).map(|()| end_position)?
                }
            };
        }
        Ok(())
    }

    /// Returns the height of the block that holds `position`.
    pub fn find_height_by_position(&self, position: u64) -> Result<Option<u64>, StorageError> {
        let recent = self.recent.read();
        if position >= recent.head.get_end_position() {
            return Ok(None);
        }
        let height = recent.find_block_at(position).map(|block| block.get_height());
        drop(recent);
        height.map_or_else(|| self.reader.find_height_by_position(position), |height| Ok(Some(height)))
    }

    /// Returns the height of the last block with a timestamp up to `time_us`, once a later block is final.
    pub fn find_height_by_time(&self, time_us: u64) -> Result<Option<u64>, StorageError> {
        let recent = self.recent.read();
        if time_us >= recent.head.timestamp_us {
            return Ok(None);
        }
        let count = recent.blocks.partition_point(|recent| recent.block.get_header().timestamp_us <= time_us);
        let height = count.checked_sub(1).map(|index| recent.blocks[index].block.get_height());
        drop(recent);
        if height.is_some() {
            return Ok(height);
        }
        let later_height = self.reader.find_height_by_time(time_us + 1)?;
        let height = later_height.map_or(self.reader.get_final_height(), |later| later - 1);
        Ok((self.reader.read_header(height)?.timestamp_us <= time_us).then_some(height))
    }
}

/// Reads consecutive heights until a limit is reached or a read fails. Only the first read's error is returned.
fn read_run<T>(
    from_height: u64,
    max_count: usize,
    max_bytes: usize,
    read_item: impl Fn(u64) -> Result<T, StorageError>,
    count_bytes: impl Fn(&T) -> usize,
) -> Result<Vec<T>, StorageError> {
    let mut items = vec![read_item(from_height)?];
    let mut byte_count = count_bytes(&items[0]);
    while items.len() < max_count
        && byte_count < max_bytes
        && let Ok(item) = read_item(from_height + items.len() as u64)
    {
        byte_count += count_bytes(&item);
        items.push(item);
    }
    Ok(items)
}
