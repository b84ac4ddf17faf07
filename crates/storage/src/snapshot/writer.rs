//! Writes the chunks that no earlier snapshot supplies, and then the footer.

use std::collections::{BTreeMap, BTreeSet};

use attestlog_types::Header;
use attestlog_types::state::{StateChunk, StateManifest};
use bytes::Bytes;

use super::footer::{PackId, SnapshotFooter};
use super::packs::{PackWriter, StoredChunk, format_pack_name, list_packs};
use super::reuse::{find_reusable_chunks, is_full_run};
use super::{SnapshotStore, format_file_name};
use crate::container::ContainerWriter;
use crate::error::{Result, StorageError};
use crate::file_system::OpenMode;

/// A pack takes an eighth of the live runs of keys, so the packs are few, and the oldest holds little that has expired.
const KEY_PACK_COUNT: u64 = 8;
const MIN_KEY_PACK_BYTES: u64 = 16 << 20;
const TYPICAL_RUN_BYTES: u64 = 512 << 10;

/// Each call writes through to the disk, so the caller sets the pace by pausing between calls.
/// Dropping the writer discards the snapshot.
pub struct SnapshotWriter {
    store: SnapshotStore,
    /// Its chunks are those that earlier snapshots supply, and the written ones.
    footer: SnapshotFooter,
    written_indexes: BTreeSet<u32>,
    table_pack: Option<PackWriter>,
    key_pack: Option<PackWriter>,
    /// The packs that no footer can name yet.
    created_packs: Vec<PackId>,
    has_failed: bool,
}

impl SnapshotWriter {
    pub(super) fn new(store: SnapshotStore, header: Header, manifest: StateManifest) -> Result<Self> {
        store.remove_unused_packs()?;
        let mut registry = store.packs.lock();
        registry.open_writer_count += 1;
        let (is_only_writer, damaged_packs) =
            (registry.open_writer_count == 1, registry.damaged_packs.clone());
        drop(registry);
        let mut writer = Self {
            store,
            footer: SnapshotFooter { header, manifest, chunks: BTreeMap::new() },
            written_indexes: BTreeSet::new(),
            table_pack: None,
            key_pack: None,
            created_packs: Vec::new(),
            has_failed: false,
        };
        writer.reuse_chunks(&damaged_packs)?;
        if is_only_writer {
            writer.key_pack = writer.reopen_key_pack();
        }
        Ok(writer)
    }

    /// An unreadable footer or pack only saves no write.
    fn reuse_chunks(&mut self, damaged_packs: &BTreeSet<PackId>) -> Result<()> {
        let Self { store, footer, .. } = self;
        let footers =
            store.list_heights()?.into_iter().filter_map(|height| store.open_footer(height).ok()?);
        let footers = Vec::from_iter(footers.map(|(_, footer)| footer));
        store.packs.lock().reserve_packs(footers.iter().flat_map(SnapshotFooter::list_packs));
        let read_length =
            |pack| store.directory.open_file(&format_pack_name(pack), OpenMode::Read)?.get_length();
        let packs = list_packs(&store.directory)?.into_iter().filter(|pack| !damaged_packs.contains(pack));
        let pack_lengths = packs.filter_map(|pack| Some((pack, read_length(pack).ok()?))).collect();
        footer.chunks = find_reusable_chunks(&footer.manifest, &footers, &pack_lengths);
        Ok(())
    }

    fn reopen_key_pack(&self) -> Option<PackWriter> {
        let SnapshotFooter { manifest, chunks, .. } = &self.footer;
        let (_, location) = chunks.iter().rfind(|(index, _)| is_full_run(manifest, **index))?;
        PackWriter::open(&self.store.directory, location.pack, OpenMode::WriteDirect).ok()
    }

    /// Returns the chunks that have yet to be added, in the manifest's order. Earlier snapshots supply the others.
    pub fn list_missing_chunks(&self) -> Vec<u32> {
        let mut indexes = self.footer.manifest.list_chunk_indexes();
        indexes.retain(|index| !self.footer.chunks.contains_key(index));
        indexes
    }

    /// Returns the bytes of the added chunks.
    pub fn count_written_bytes(&self) -> u64 {
        self.written_indexes.iter().map(|index| u64::from(self.footer.chunks[index].section.length)).sum()
    }

    /// Checks `chunk` against the manifest and writes it, even if an earlier snapshot supplies it. Chunks may come in any
    /// order, and repeat.
    pub fn add_chunk(&mut self, chunk: &StateChunk) -> Result<()> {
        if !self.footer.manifest.matches_chunk(chunk) {
            let height = self.footer.header.height;
            let message = format!("chunk {} does not match the state of height {height}", chunk.index);
            return Err(StorageError::InvalidArgument(message));
        }
        self.add_verified_chunks(&[(chunk.index, chunk.encode())])
    }

    /// Like `add_chunk`, for indexes and encodings that the caller has checked against the manifest.
    pub fn add_verified_chunks(&mut self, chunks: &[(u32, Bytes)]) -> Result<()> {
        self.check_not_failed()?;
        self.write_chunks(chunks).inspect_err(|_| self.has_failed = true)
    }

    fn write_chunks(&mut self, chunks: &[(u32, Bytes)]) -> Result<()> {
        for (index, bytes) in chunks {
            if !self.written_indexes.contains(index) {
                let location = self.open_pack(*index)?.append_chunk(bytes)?;
                self.footer.chunks.insert(*index, location);
                self.written_indexes.insert(*index);
            }
        }
        self.table_pack.iter_mut().chain(&mut self.key_pack).try_for_each(PackWriter::flush)
    }

    /// Returns the pack that takes the chunk `index`.
    fn open_pack(&mut self, index: u32) -> Result<&mut PackWriter> {
        let manifest = &self.footer.manifest;
        let (pack, max_length) = if is_full_run(manifest, index) {
            let key_bytes = manifest.tables.key_run_roots.len() as u64 * TYPICAL_RUN_BYTES;
            (&mut self.key_pack, MIN_KEY_PACK_BYTES.max(key_bytes / KEY_PACK_COUNT))
        } else {
            (&mut self.table_pack, u64::MAX)
        };
        if let Some(mut full_pack) = pack.take_if(|pack| pack.length >= max_length) {
            full_pack.sync()?;
        }
        match pack {
            Some(pack) => Ok(pack),
            None => {
                let pack = pack.insert(self.store.packs.lock().create_pack(&self.store.directory)?);
                self.created_packs.push(pack.pack);
                Ok(pack)
            }
        }
    }

    /// Opens a chunk that is not missing.
    pub fn open_chunk(&self, index: u32) -> Result<StoredChunk> {
        self.store.open_chunk(&self.footer, index)
    }

    /// Makes the snapshot durable and visible in one step, then removes old ones.
    pub fn commit(mut self) -> Result<()> {
        self.check_not_failed()?;
        let (store, height) = (self.store.clone(), self.footer.header.height);
        if let Some(index) = self.list_missing_chunks().first() {
            let message = format!("the snapshot of height {height} lacks chunk {index}");
            return Err(StorageError::InvalidArgument(message));
        }
        self.table_pack.iter_mut().chain(&mut self.key_pack).try_for_each(PackWriter::sync)?;
        store.directory.sync()?;
        // A commit that fails may have published the footer.
        self.created_packs.clear();
        {
            let _lock = store.commit_lock.lock();
            let file = ContainerWriter::create(&store.directory, "footer", store.get_cluster_id())?;
            file.commit(&format_file_name(height), &self.footer)?;
        }
        store.set_readable(height, true);
        store.remove_old_snapshots()?;
        drop(self);
        store.remove_unused_packs()
    }

    fn check_not_failed(&self) -> Result<()> {
        if self.has_failed {
            let height = self.footer.header.height;
            let message = format!("an earlier write of the snapshot of height {height} failed");
            return Err(StorageError::InvalidArgument(message));
        }
        Ok(())
    }
}

impl Drop for SnapshotWriter {
    fn drop(&mut self) {
        for pack in &self.created_packs {
            // A leftover is harmless: `remove_unused_packs` finds it.
            let _ = self.store.directory.remove_file(&format_pack_name(*pack));
        }
        self.store.packs.lock().open_writer_count -= 1;
    }
}
