//! Appends records: one write and one sync for each batch.

use std::sync::Arc;

use attestlog_types::record::Record;
use attestlog_types::{Block, Certificate, Hash, Header};
use bytes::Bytes;

use super::files::{JournalFile, JournalFiles, LiveFile};
use super::record::{CarriedState, FileEnd, FileStart, Payload};
use super::sector::{BatchId, encode_batch};
use super::watermark::Watermark;
use super::{Location, Replay};
use crate::chain::BlockSource;
use crate::container::STORAGE_VERSION;
use crate::error::{Result, StorageError};
use crate::file_system::{AlignedBuffer, SECTOR_BYTES};
use crate::log::Log;

/// `append` syncs first when this much is buffered, which bounds the memory.
const MAX_BUFFERED_BYTES: usize = 8 << 20;
/// Keeps a batch's length within its 32-bit field.
const MAX_APPEND_BYTES: usize = 1 << 30;

/// The only writer of a store's journal. Dropping it discards the records that are not synced.
pub struct JournalWriter {
    log: Arc<Log>,
    files: Arc<JournalFiles>,
    current: OpenFile,
    /// The state at the end of the last synced batch.
    carried: CarriedState,
    pending: PendingBatch,
    buffer: AlignedBuffer,
    watermark: Option<Watermark>,
    is_poisoned: bool,
    /// The highest format that the directory is known to admit. It spares each block the manifest's lock.
    version: u16,
}

struct OpenFile {
    file: JournalFile,
    end: FileEnd,
    next_sector: u32,
    max_height: u64,
}

#[derive(Default)]
struct PendingBatch {
    payload: Payload,
    blocks: Vec<PendingBlock>,
    safety: Vec<(u8, Bytes)>,
    max_height: u64,
}

struct PendingBlock {
    height: u64,
    hash: Hash,
    offset: usize,
    length: usize,
}

impl OpenFile {
    fn new(file: JournalFile, sequence: u32) -> Self {
        Self { file, end: FileEnd { sequence, batch_count: 0 }, next_sector: 0, max_height: 0 }
    }

    fn get_next_batch(&self, payload_length: usize) -> BatchId {
        BatchId {
            sequence: self.end.sequence,
            first_sector: self.next_sector,
            payload_length: payload_length as u32,
        }
    }
}

/// What a writer continues from.
pub(crate) struct JournalEnd {
    carried: CarriedState,
    last_file: Option<FileEnd>,
    next_sequence: u32,
    /// The next sector of `last_file`, if that holds only a start record which is still true.
    unused_sector: Option<u32>,
    watermark: Option<Watermark>,
}

impl Replay {
    pub fn get_journal_end(&mut self) -> JournalEnd {
        let is_newest = self.last_file.is_some_and(|last| last.sequence + 1 == self.next_sequence);
        let lone_start = self.lone_start.take().filter(|(carried, _)| is_newest && *carried == self.carried);
        JournalEnd {
            unused_sector: lone_start.map(|(_, sector)| sector),
            carried: self.carried.clone(),
            last_file: self.last_file,
            next_sequence: self.next_sequence,
            watermark: self.watermark.take(),
        }
    }
}

impl JournalWriter {
    /// Starts a new file, since the old one may hold sectors of a torn batch beyond its end. Its first
    /// batch makes the disk's condition durable. The file of a start that wrote nothing else is continued, or each
    /// failed start would take up one more.
    pub(crate) fn start(log: Arc<Log>, files: Arc<JournalFiles>, end: JournalEnd) -> Result<Self> {
        files.prepare_first_spare()?;
        let continued = end.last_file.zip(end.unused_sector).and_then(|(end, next_sector)| {
            Some(OpenFile { file: files.take_closed_file(end.sequence)?, end, next_sector, max_height: 0 })
        });
        let open_spare =
            || OpenFile::new(files.take_spare().expect("a spare file is ready"), end.next_sequence);
        let current = continued.unwrap_or_else(open_spare);
        let mut writer = Self {
            log,
            files,
            current,
            carried: end.carried,
            pending: PendingBatch::default(),
            buffer: AlignedBuffer::default(),
            watermark: end.watermark,
            is_poisoned: false,
            version: 0,
        };
        if writer.current.next_sector == 0 {
            writer.write_pending(&writer.create_file_start(end.last_file))?;
        }
        writer.files.record_roll(None, writer.current.end.sequence);
        Ok(writer)
    }

    /// Buffers `records`. Readers see them at once; they are durable after [`Self::sync`]. The
    /// records of one call reach the disk together or not at all.
    ///
    /// A block that is in the journal already, and any record for a height that is final already,
    /// is ignored. A `Finality` record whose blocks were not appended is an error.
    pub fn append(&mut self, records: &[Record]) -> Result<()> {
        if self.is_poisoned || self.pending.payload.length >= MAX_BUFFERED_BYTES {
            self.sync()?;
        }
        for record in records {
            self.append_record(record)?;
            if self.pending.payload.length > MAX_APPEND_BYTES {
                self.is_poisoned = true;
                return Err(StorageError::InvalidArgument(format!(
                    "records exceed {MAX_APPEND_BYTES} bytes"
                )));
            }
        }
        Ok(())
    }

    pub fn has_unsynced_records(&self) -> bool {
        self.pending.payload.length > 0
    }

    /// Makes every appended record durable. After an error every later call fails, because the
    /// state of the disk is unknown.
    pub fn sync(&mut self) -> Result<()> {
        if self.is_poisoned {
            return Err(StorageError::Poisoned);
        }
        if !self.has_unsynced_records() {
            return Ok(());
        }
        let end_sector = self.current.get_next_batch(self.pending.payload.length).get_end_sector();
        let is_full =
            u64::from(end_sector) * SECTOR_BYTES as u64 > self.current.file.length.max(self.files.file_bytes);
        let result = match is_full.then(|| self.files.take_spare()).flatten() {
            Some(spare) => self.roll_file(spare),
            None => self.write_pending(&Payload::default()),
        };
        self.is_poisoned = result.is_err();
        result
    }

    fn append_record(&mut self, record: &Record) -> Result<()> {
        match record {
            Record::Block(block) => {
                self.raise_version(block.get_header())?;
                self.append_block(block);
            }
            Record::Safety { key, value } => {
                self.pending.payload.push_safety(*key, value);
                self.pending.safety.push((*key, value.clone()));
            }
            Record::Epoch(proof) => {
                // A durable proof without the blocks up to its boundary would make this disk useless for a recovery.
                self.sync()?;
                self.log.store_epoch_proof(proof)?;
            }
            Record::Finality(certificate) => self.append_finality(certificate)?,
            Record::Checkpoint { header, certificate } => self.append_checkpoint(header, certificate)?,
        }
        Ok(())
    }

    fn raise_version(&mut self, header: &Header) -> Result<()> {
        if header.version > self.version {
            self.log.raise_version(header)?;
            self.version = header.version;
        }
        Ok(())
    }

    fn append_block(&mut self, block: &Arc<Block>) {
        let (height, hash, bytes) = (block.get_height(), block.get_hash(), block.as_bytes());
        if self.log.state.write().chain.add_block(
            *block.get_header(),
            hash,
            BlockSource::Memory(bytes.clone()),
        ) {
            self.log.cache_recent_block(block);
            let offset = self.pending.payload.push_block(bytes.clone());
            self.pending.blocks.push(PendingBlock { height, hash, offset, length: bytes.len() });
            self.pending.max_height = self.pending.max_height.max(height);
        }
    }

    fn append_finality(&mut self, certificate: &Certificate) -> Result<()> {
        let height = certificate.vote.height;
        let is_new = self.log.state.write().chain.finalize(certificate).map_err(|missing_height| {
            StorageError::InvalidArgument(format!(
                "cannot finalize height {height}: its ancestor at height {missing_height} is not in the journal"
            ))
        })?;
        if is_new {
            self.pending.payload.push_finality(certificate);
            self.pending.max_height = self.pending.max_height.max(height);
        }
        Ok(())
    }

    fn append_checkpoint(&mut self, header: &Header, certificate: &Certificate) -> Result<()> {
        let check = certificate.check_finalizes(header);
        check.map_err(|error| StorageError::InvalidArgument(format!("invalid checkpoint: {error}")))?;
        self.raise_version(header)?;
        let mut state = self.log.state.write();
        state.restored_height = state.restored_height.max(header.height);
        if state.chain.add_checkpoint(*header, certificate) {
            self.pending.payload.push_checkpoint(header, certificate);
            self.pending.max_height = self.pending.max_height.max(header.height);
        }
        Ok(())
    }

    fn create_file_start(&self, previous: Option<FileEnd>) -> Payload {
        let mut payload = Payload::default();
        payload.push_file_start(&FileStart {
            version: STORAGE_VERSION,
            cluster_id: self.log.genesis.get_cluster_id(),
            previous,
            file_length: self.current.file.length,
            carried: self.carried.clone(),
        });
        payload
    }

    fn roll_file(&mut self, spare: JournalFile) -> Result<()> {
        let sequence = self.current.end.sequence + 1;
        let closed = std::mem::replace(&mut self.current, OpenFile::new(spare, sequence));
        self.write_pending(&self.create_file_start(Some(closed.end)))?;
        let file = LiveFile { file: closed.file, max_height: closed.max_height, is_reusable: true };
        self.files.record_roll(Some((closed.end.sequence, file)), sequence);
        Ok(())
    }

    /// Writes and syncs one batch: `prefix`, then the pending records.
    fn write_pending(&mut self, prefix: &Payload) -> Result<()> {
        let pending = std::mem::take(&mut self.pending);
        let current = &mut self.current;
        let batch = current.get_next_batch(prefix.length + pending.payload.length);
        let sectors =
            encode_batch(batch, prefix.iter_parts().chain(pending.payload.iter_parts()), &mut self.buffer);
        let file = &current.file.file;
        file.write_at(sectors, u64::from(batch.first_sector) * SECTOR_BYTES as u64)?;
        file.sync_data()?;
        self.files.record_batch(sectors.len());

        current.next_sector = batch.get_end_sector();
        current.end.batch_count += 1;
        current.max_height = current.max_height.max(pending.max_height);
        let has_safety = !pending.safety.is_empty();
        pending.safety.into_iter().for_each(|(key, value)| self.carried.set_safety(key, value));
        if let Some(watermark) = &mut self.watermark {
            watermark.record_end(current.end, &self.carried);
        }
        let mut state = self.log.state.write();
        for PendingBlock { height, hash, offset, length } in pending.blocks {
            let location = Location { file: file.clone(), batch, offset: prefix.length + offset, length };
            state.chain.set_source(height, hash, Some(BlockSource::Journal(location)));
        }
        if has_safety {
            state.safety.clone_from(&self.carried.safety);
            state.condition = self.carried.condition;
        }
        state.durable_height = state.chain.get_tip().header.height;
        Ok(())
    }
}
