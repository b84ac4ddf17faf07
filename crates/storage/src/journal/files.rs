//! The pool of journal files.
//!
//! A sync is fastest when it changes no metadata, so files are pre-zeroed and then reused. A file's
//! name is only a slot: its sectors carry the sequence number. Rolling therefore needs no I/O.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use super::Replay;
use crate::error::Result;
use crate::file_system::{AlignedBuffer, Directory, NamedFile, OpenMode, PAGE_BYTES};

pub(crate) const JOURNAL_DIRECTORY: &str = "journal";
pub(super) const JOURNAL_SUFFIX: &str = ".journal";
const ZERO_WRITE_BYTES: u64 = 256 << 10;
/// While batches are larger than this on average, zeroing gains nothing and takes bandwidth that they need.
/// See `journal/cpu-per-transfer.md`.
const MAX_ZEROING_BATCH_BYTES: usize = 64 << 10;
/// The spare files kept after a burst, as a multiple of the configured file length.
const MAX_SPARE_FILES: u64 = 12;

pub(super) struct JournalFile {
    pub name: String,
    pub file: NamedFile,
    /// The durable length when the file was last spare.
    pub length: u64,
}

pub(super) struct LiveFile {
    pub file: JournalFile,
    /// The file is needed until this height is sealed.
    pub max_height: u64,
    pub is_reusable: bool,
}

struct Pool {
    /// The files that the writer has left, by sequence.
    closed: BTreeMap<u32, LiveFile>,
    spares: Vec<JournalFile>,
    /// The newest file whose first batch is durable.
    durable_sequence: u32,
    /// An exponential moving average.
    mean_batch_bytes: usize,
}

/// Shared by the writer and the maintenance. The lock is never held during I/O.
pub(crate) struct JournalFiles {
    directory: Directory,
    pub(super) file_bytes: u64,
    pool: Mutex<Pool>,
}

impl JournalFiles {
    /// Takes over the files of `replay`.
    pub fn new(directory: Directory, file_bytes: u64, replay: &mut Replay) -> Self {
        let pool = Pool {
            closed: std::mem::take(&mut replay.live_files),
            spares: std::mem::take(&mut replay.spare_files),
            durable_sequence: 0,
            mean_batch_bytes: 0,
        };
        let file_bytes = file_bytes.max(1).next_multiple_of(PAGE_BYTES as u64);
        Self { directory, file_bytes, pool: Mutex::new(pool) }
    }

    /// Makes sure that a whole spare file is ready.
    pub(super) fn prepare_first_spare(&self) -> Result<()> {
        while self.prepare_spare(self.file_bytes)? > 0 {}
        // A killed process may have left a file whose directory entry is not durable.
        self.directory.sync()
    }

    /// Takes the longest spare file, which may be only partly zeroed.
    pub(super) fn take_spare(&self) -> Option<JournalFile> {
        let spares = &mut self.pool.lock().spares;
        let index = (0..spares.len()).max_by_key(|index| spares[*index].length)?;
        Some(spares.remove(index))
    }

    /// Takes back a closed file, for the writer to continue.
    pub(super) fn take_closed_file(&self, sequence: u32) -> Option<JournalFile> {
        self.pool.lock().closed.remove(&sequence).map(|live| live.file)
    }

    pub(super) fn record_roll(&self, closed: Option<(u32, LiveFile)>, durable_sequence: u32) {
        let mut pool = self.pool.lock();
        pool.closed.extend(closed);
        pool.durable_sequence = durable_sequence;
    }

    pub(super) fn record_batch(&self, byte_count: usize) {
        let mean_bytes = &mut self.pool.lock().mean_batch_bytes;
        *mean_bytes = (*mean_bytes * 15 + byte_count) / 16;
    }

    fn has_sufficient_spare(&self) -> bool {
        let pool = self.pool.lock();
        let min_length = if pool.mean_batch_bytes > MAX_ZEROING_BATCH_BYTES { 0 } else { self.file_bytes };
        pool.spares.iter().any(|spare| spare.length >= min_length)
    }

    /// Zeroes the next part of a spare file unless a sufficient one is ready. Returns the bytes written.
    pub fn prepare_spare_step(&self) -> Result<u64> {
        self.prepare_spare(ZERO_WRITE_BYTES)
    }

    fn prepare_spare(&self, max_bytes: u64) -> Result<u64> {
        if self.has_sufficient_spare() {
            return Ok(0);
        }
        // While the file is out of the pool, the writer extends its current one.
        let mut spare = self.take_spare().map_or_else(|| self.create_file(), Ok)?;
        let start = spare.length - spare.length % PAGE_BYTES as u64;
        let end = self.file_bytes.min(start + max_bytes);
        let result = write_zeros(&spare.file, start, end);
        if result.is_ok() {
            spare.length = spare.length.max(end);
        }
        self.pool.lock().spares.push(spare);
        result.map(|()| end.saturating_sub(start))
    }

    fn create_file(&self) -> Result<JournalFile> {
        let names = self.directory.list_files()?;
        let mut candidates = (0..=names.len()).map(|slot| format!("{slot:04}{JOURNAL_SUFFIX}"));
        let name = candidates.find(|name| !names.contains(name)).expect("more candidates than names");
        let file = self.directory.open_file(&name, OpenMode::CreateDirect)?;
        self.directory.sync()?;
        Ok(JournalFile { name, file, length: 0 })
    }

    /// Returns the first sequence that is needed once `sealed_height` is sealed, and the newest durable one.
    pub fn find_needed_sequences(&self, sealed_height: u64) -> (u32, u32) {
        let pool = self.pool.lock();
        let first_needed = pool.closed.iter().find(|(_, file)| file.max_height > sealed_height);
        (first_needed.map_or(pool.durable_sequence, |(sequence, _)| *sequence), pool.durable_sequence)
    }

    /// Recycles the files below `first_sequence`, which the manifest has durably retired.
    pub fn recycle_files(&self, first_sequence: u32) -> Result<()> {
        let retired = {
            let mut pool = self.pool.lock();
            let needed = pool.closed.split_off(&first_sequence);
            std::mem::replace(&mut pool.closed, needed)
        };
        for LiveFile { mut file, is_reusable, .. } in retired.into_values() {
            file.length = file.file.get_length()?;
            let spare_bytes: u64 = self.pool.lock().spares.iter().map(|spare| spare.length).sum();
            if is_reusable && spare_bytes + file.length <= MAX_SPARE_FILES * self.file_bytes {
                self.pool.lock().spares.push(file);
            } else {
                self.directory.remove_file(&file.name)?;
            }
        }
        Ok(())
    }
}

fn write_zeros(file: &NamedFile, start: u64, end: u64) -> Result<()> {
    let mut zeros = AlignedBuffer::default();
    for offset in (start..end).step_by(ZERO_WRITE_BYTES as usize) {
        file.write_at(zeros.get_slice(ZERO_WRITE_BYTES.min(end - offset) as usize), offset)?;
    }
    file.sync_data()
}
