//! Writes an immutable file from start to end, and publishes it atomically.

use super::{AlignedBuffer, Directory, NamedFile, OpenMode, PAGE_BYTES};
use crate::error::Result;

pub(crate) const TEMPORARY_SUFFIX: &str = ".tmp";
/// A vote's write can queue behind one write of this size.
const WRITE_BYTES: usize = 256 << 10;
/// A flush of the disk's cache covers every file, so a vote's sync pays for what other files left
/// unsynced. This bounds that amount.
pub(crate) const SYNC_INTERVAL_BYTES: u64 = 4 << 20;

/// Writes to a temporary file, which is removed on drop unless it was committed.
pub(crate) struct SequentialWriter {
    directory: Directory,
    temporary_name: Option<String>,
    file: NamedFile,
    buffer: AlignedBuffer,
    buffered_bytes: usize,
    written_bytes: u64,
}

impl SequentialWriter {
    /// Creates the temporary file. `stem` must be unique among the open writers of `directory`.
    pub fn create(directory: &Directory, stem: &str) -> Result<Self> {
        let temporary_name = format!("{stem}{TEMPORARY_SUFFIX}");
        Ok(Self {
            file: directory.open_file(&temporary_name, OpenMode::CreateDirect)?,
            directory: directory.clone(),
            temporary_name: Some(temporary_name),
            buffer: AlignedBuffer::default(),
            buffered_bytes: 0,
            written_bytes: 0,
        })
    }

    pub fn get_length(&self) -> u64 {
        self.written_bytes + self.buffered_bytes as u64
    }

    pub fn append(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let free = &mut self.buffer.get_slice(WRITE_BYTES)[self.buffered_bytes..];
            let (head, tail) = bytes.split_at(bytes.len().min(free.len()));
            free[..head.len()].copy_from_slice(head);
            self.buffered_bytes += head.len();
            bytes = tail;
            if self.buffered_bytes == WRITE_BYTES {
                self.write_buffer()?;
            }
        }
        Ok(())
    }

    fn write_buffer(&mut self) -> Result<()> {
        let pages = self.buffer.get_slice(self.buffered_bytes.next_multiple_of(PAGE_BYTES));
        self.file.write_at(pages, self.written_bytes)?;
        self.written_bytes += std::mem::take(&mut self.buffered_bytes) as u64;
        if self.written_bytes.is_multiple_of(SYNC_INTERVAL_BYTES) {
            self.file.sync_data()?;
        }
        Ok(())
    }

    /// Makes the file durable under `name`, replacing any file of that name.
    pub fn commit(mut self, name: &str) -> Result<()> {
        self.write_buffer()?;
        self.file.set_length(self.written_bytes)?;
        self.file.sync_data()?;
        if let Some(temporary_name) = &self.temporary_name {
            self.directory.rename_file(temporary_name, name)?;
        }
        self.temporary_name = None;
        self.directory.sync()
    }
}

impl Drop for SequentialWriter {
    fn drop(&mut self) {
        if let Some(name) = &self.temporary_name {
            // A leftover is harmless: the next start removes it.
            let _ = self.directory.remove_file(name);
        }
    }
}
