//! Packs: the files that hold the chunks of snapshots. They only grow, and only footers say what is in them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;

use super::footer::{ChunkLocation, PackId};
use crate::container::Section;
use crate::error::{Result, StorageError};
use crate::file_system::{AlignedBuffer, Directory, NamedFile, OpenMode, PAGE_BYTES, SYNC_INTERVAL_BYTES};

const PACK_SUFFIX: &str = ".chunks";

pub(super) fn format_pack_name(pack: PackId) -> String {
    format!("{pack:012}{PACK_SUFFIX}")
}

pub(super) fn list_packs(directory: &Directory) -> Result<Vec<PackId>> {
    let names = directory.list_files()?;
    Ok(names.iter().filter_map(|name| name.strip_suffix(PACK_SUFFIX)?.parse().ok()).collect())
}

/// What a process knows about the packs beyond their files.
#[derive(Default)]
pub(super) struct PackRegistry {
    /// No pack is removed while a writer is open, because no footer names its packs yet.
    pub open_writer_count: usize,
    /// The packs that have failed a read. No later snapshot refers to them.
    pub damaged_packs: BTreeSet<PackId>,
    last_pack: PackId,
    /// By name, the files of the `StoredChunk`s, which share one descriptor for each.
    cached_files: BTreeMap<String, Weak<NamedFile>>,
}

impl PackRegistry {
    /// Keeps new packs from taking the number of one of `packs`, which may be gone and still be named or open.
    pub fn reserve_packs(&mut self, packs: impl IntoIterator<Item = PackId>) {
        self.last_pack = packs.into_iter().fold(self.last_pack, PackId::max);
    }

    pub fn create_pack(&mut self, directory: &Directory) -> Result<PackWriter> {
        self.last_pack = self.last_pack.saturating_add(1);
        PackWriter::open(directory, self.last_pack, OpenMode::CreateDirect)
    }

    pub fn open_chunk(
        &mut self,
        directory: &Directory,
        name: String,
        section: Section,
    ) -> Result<StoredChunk> {
        if let Some(file) = self.cached_files.get(&name).and_then(Weak::upgrade) {
            return Ok(StoredChunk { file, section });
        }
        let file = Arc::new(directory.open_file(&name, OpenMode::Read)?);
        self.cached_files.retain(|_, file| file.strong_count() > 0);
        self.cached_files.insert(name, Arc::downgrade(&file));
        Ok(StoredChunk { file, section })
    }
}

/// Appends whole pages, so a torn write cannot reach a chunk of a committed snapshot.
pub(super) struct PackWriter {
    pub pack: PackId,
    /// It counts the buffered chunks.
    pub length: u64,
    file: NamedFile,
    buffered_chunks: Vec<Bytes>,
    pages: AlignedBuffer,
    written_length: u64,
    synced_length: u64,
}

impl PackWriter {
    /// Continues after whatever the file holds, which includes the chunks of interrupted snapshots.
    pub fn open(directory: &Directory, pack: PackId, mode: OpenMode) -> Result<Self> {
        let file = directory.open_file(&format_pack_name(pack), mode)?;
        let length = file.get_length()?.next_multiple_of(PAGE_BYTES as u64);
        let (buffered_chunks, pages) = Default::default();
        Ok(Self { pack, length, file, buffered_chunks, pages, written_length: length, synced_length: length })
    }

    /// The chunk is readable after `flush`, and durable after `sync`.
    pub fn append_chunk(&mut self, bytes: &Bytes) -> Result<ChunkLocation> {
        let section = Section::new(self.length, bytes);
        self.buffered_chunks.push(bytes.clone());
        self.length += bytes.len().next_multiple_of(PAGE_BYTES) as u64;
        if self.length >= self.synced_length + SYNC_INTERVAL_BYTES {
            self.sync()?;
        }
        Ok(ChunkLocation { pack: self.pack, section })
    }

    /// Writes the buffered chunks in one call, because the latency of each call bounds the rate on a busy disk.
    pub fn flush(&mut self) -> Result<()> {
        if self.buffered_chunks.is_empty() {
            return Ok(());
        }
        let (pages, mut offset) = (self.pages.get_slice((self.length - self.written_length) as usize), 0);
        for bytes in self.buffered_chunks.drain(..) {
            let padded_length = bytes.len().next_multiple_of(PAGE_BYTES);
            let (content, padding) = pages[offset..][..padded_length].split_at_mut(bytes.len());
            content.copy_from_slice(&bytes);
            padding.fill(0);
            offset += padded_length;
        }
        self.file.write_at(pages, std::mem::replace(&mut self.written_length, self.length))
    }

    pub fn sync(&mut self) -> Result<()> {
        self.flush()?;
        self.file.sync_data()?;
        self.synced_length = self.length;
        Ok(())
    }
}

/// The `StateChunk::encode` of one chunk, for small reads through the page cache. It outlives the removal of its file.
pub struct StoredChunk {
    file: Arc<NamedFile>,
    section: Section,
}

impl StoredChunk {
    /// Returns the bytes without verifying them.
    pub fn read_range(&self, range: Range<usize>) -> Result<Vec<u8>> {
        let offset = self.section.offset + range.start as u64;
        let bytes = self.file.read_vec(offset, range.len())?;
        if bytes.len() < range.len() {
            let reason = format!("the file ends within the data at offset {offset}");
            return Err(StorageError::new_damaged_file(&self.file.path, reason));
        }
        Ok(bytes)
    }

    /// Announces a `read_range`, so that several reads can wait for the disk at once.
    pub fn prefetch_range(&self, range: Range<usize>) {
        self.file.prefetch_range(self.section.offset + range.start as u64, range.len() as u64);
    }
}
