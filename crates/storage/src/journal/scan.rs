//! Reads one journal file, and tells a torn tail from damage.
//!
//! The writer syncs each batch before it writes the next, so only the last one can be torn. An
//! incomplete batch is damage if a sector of a later batch exists, or if one of its own is corrupt.

use attestlog_types::Hash;
use bytes::Bytes;

use super::Location;
use super::record::{CarriedState, FileStart, StoredRecord, decode_payload, peek_origin};
use super::sector::{BatchId, SECTORS_PER_PAGE, Sector, decode_sector};
use crate::chain::BlockSource;
use crate::container::check_origin;
use crate::error::Result;
use crate::file_system::{AlignedBuffer, NamedFile, PAGE_BYTES, SECTOR_BYTES};

const READ_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ScanMode {
    /// The caller holds the directory's lock.
    Exclusive,
    /// A node may recycle the files at any time, so the blocks are kept in memory.
    Shared,
}

pub(super) struct ScannedBatch {
    pub id: BatchId,
    pub records: Vec<StoredRecord>,
    payload: Option<Bytes>,
}

/// The content of a file's latest use.
pub(super) struct FileScan {
    pub name: String,
    pub file: NamedFile,
    pub length: u64,
    /// 0 if no sector is valid.
    pub sequence: u32,
    /// The intact batches. Empty if the sequence is retired.
    pub batches: Vec<ScannedBatch>,
    /// The first sector of the first batch that was synced and is now lost.
    pub first_damaged_sector: Option<u32>,
    /// Every corrupt sector, also in the unused part of the file.
    pub corrupt_sectors: Vec<u32>,
    /// Whether sectors of an incomplete batch follow the last intact one.
    has_torn_batch: bool,
}

impl FileScan {
    pub fn get_start(&self) -> Option<&FileStart> {
        match self.batches.first()?.records.first()? {
            StoredRecord::FileStart(start) => Some(start),
            _ => None,
        }
    }

    /// Returns the start's state and the sector after it, if nothing else was ever written in this use of the file.
    pub fn find_lone_start(&self) -> Option<(CarriedState, u32)> {
        let [batch] = &self.batches[..] else { return None };
        let is_clean =
            !self.has_torn_batch && self.first_damaged_sector.is_none() && self.corrupt_sectors.is_empty();
        let start = self.get_start().filter(|_| is_clean && batch.records.len() == 1)?;
        Some((start.carried.clone(), batch.id.get_end_sector()))
    }

    pub fn is_first_page_corrupt(&self) -> bool {
        (0..SECTORS_PER_PAGE as u32).all(|index| self.corrupt_sectors.contains(&index))
    }

    /// After a failed sync, Linux keeps the pages readable but clean, so no later sync writes them. The
    /// writer stops at the failure, so only its last batch can be affected.
    pub fn rewrite_last_batch(&self) -> Result<()> {
        let Some(batch) = self.batches.last() else { return Ok(()) };
        let offset = u64::from(batch.id.first_sector) * SECTOR_BYTES as u64;
        let mut buffer = AlignedBuffer::default();
        let sectors = buffer.get_slice(batch.id.get_sector_count() as usize * SECTOR_BYTES);
        self.file.read_at(sectors, offset)?;
        self.file.write_at(sectors, offset)?;
        self.file.sync_data()
    }

    pub fn create_source(&self, batch: &ScannedBatch, content: std::ops::Range<usize>) -> BlockSource {
        match &batch.payload {
            Some(payload) => BlockSource::Memory(payload.slice(content)),
            None => BlockSource::Journal(Location {
                file: self.file.clone(),
                batch: batch.id,
                offset: content.start,
                length: content.len(),
            }),
        }
    }
}

pub(super) struct Scanner {
    scan: FileScan,
    mode: ScanMode,
    cluster_id: Hash,
    first_live_sequence: u32,
    /// Where the batch after the last intact one begins.
    next_sector: u32,
    /// The batch that is being assembled, and the count of its sectors in `payload`.
    open_batch: Option<(BatchId, u32)>,
    payload: Vec<u8>,
}

impl Scanner {
    pub fn new(
        name: String,
        file: NamedFile,
        mode: ScanMode,
        cluster_id: Hash,
        first_live_sequence: u32,
    ) -> Self {
        let scan = FileScan {
            name,
            file,
            length: 0,
            sequence: 0,
            batches: Vec::new(),
            first_damaged_sector: None,
            corrupt_sectors: Vec::new(),
            has_torn_batch: false,
        };
        Self {
            scan,
            mode,
            cluster_id,
            first_live_sequence,
            next_sector: 0,
            open_batch: None,
            payload: Vec::new(),
        }
    }

    pub fn scan_file(mut self, buffer: &mut AlignedBuffer) -> Result<FileScan> {
        let length = self.scan.file.get_length()?;
        for offset in (0..length).step_by(READ_BYTES) {
            let remaining_bytes = (length - offset) as usize;
            let bytes = buffer.get_slice(READ_BYTES.min(remaining_bytes.next_multiple_of(PAGE_BYTES)));
            let read_length = match self.scan.file.read_at(bytes, offset) {
                Err(error) if error.is_damage() => {
                    // Unreadable sectors count as corrupt ones.
                    bytes.fill(0xff);
                    READ_BYTES.min(remaining_bytes)
                }
                result => result?,
            };
            let first_index = (offset / SECTOR_BYTES as u64) as u32;
            for (sector, index) in bytes[..read_length].chunks(SECTOR_BYTES).zip(first_index..) {
                match decode_sector(index, sector) {
                    Sector::Unwritten => {}
                    Sector::Corrupt => self.scan.corrupt_sectors.push(index),
                    Sector::Valid { batch, payload } => self.add_sector(batch, payload)?,
                }
            }
        }
        (self.scan.length, self.scan.has_torn_batch) = (length, self.open_batch.is_some());
        self.check_tail();
        Ok(self.scan)
    }

    fn add_sector(&mut self, batch: BatchId, payload: &[u8]) -> Result<()> {
        if batch.sequence > self.scan.sequence {
            self.scan.sequence = batch.sequence;
            self.scan.batches.clear();
            (self.scan.first_damaged_sector, self.next_sector, self.open_batch) = (None, 0, None);
        }
        if batch.sequence < self.scan.sequence.max(self.first_live_sequence) {
            return Ok(());
        }
        let sector_count = match self.open_batch {
            Some((open_batch, sector_count)) if open_batch == batch => sector_count + 1,
            _ => {
                if batch.first_sector != self.next_sector {
                    self.report_damage();
                    self.next_sector = batch.first_sector;
                }
                self.payload.clear();
                1
            }
        };
        self.payload.extend_from_slice(payload);
        self.open_batch = Some((batch, sector_count));
        if sector_count == batch.get_sector_count() {
            self.close_batch(batch)?;
        }
        Ok(())
    }

    fn close_batch(&mut self, id: BatchId) -> Result<()> {
        self.payload.truncate(id.payload_length as usize);
        if let Some((version, cluster_id)) = peek_origin(&self.payload) {
            check_origin(&self.scan.file.path, version, cluster_id, self.cluster_id)?;
        }
        match decode_payload(&self.payload) {
            Ok(records) => {
                let payload = (self.mode == ScanMode::Shared).then(|| Bytes::copy_from_slice(&self.payload));
                self.scan.batches.push(ScannedBatch { id, records, payload });
            }
            Err(_) => self.report_damage(),
        }
        (self.next_sector, self.open_batch) = (id.get_end_sector(), None);
        Ok(())
    }

    fn check_tail(&mut self) {
        let page_end = self.next_sector.saturating_add(SECTORS_PER_PAGE as u32);
        let tail = self.next_sector..self.open_batch.map_or(page_end, |(batch, _)| batch.get_end_sector());
        let is_truncated = self.scan.get_start().is_some_and(|start| self.scan.length < start.file_length);
        if is_truncated || self.scan.corrupt_sectors.iter().any(|index| tail.contains(index)) {
            self.report_damage();
        }
    }

    fn report_damage(&mut self) {
        self.scan.first_damaged_sector.get_or_insert(self.next_sector);
    }
}
