//! Snapshots of the ledger's state: one file each, with one section for each chunk.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};
use std::sync::Arc;

use attestlog_types::manifest::TablesManifest;
use attestlog_types::state::{StateChunk, StateManifest};
use attestlog_types::{DecodeError, Genesis, Hash, Header, TransferId};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;

use crate::container::{ContainerReader, ContainerWriter, Footer, Section};
use crate::error::{Result, StorageError};
use crate::file_system::{Directory, OpenMode};
use crate::log::Log;

pub(crate) const SNAPSHOT_DIRECTORY: &str = "snapshots";
const SNAPSHOT_SUFFIX: &str = ".snapshot";

struct SnapshotFooter {
    header: Header,
    manifest: StateManifest,
    /// By chunk index.
    chunks: BTreeMap<u32, Section>,
}

/// The sections are in the manifest's order. Its tables come last, because a footer of format 1 ends before them.
impl BorshSerialize for SnapshotFooter {
    fn serialize<W: Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let StateManifest { account_count, chunk_roots, signers, tables } = &self.manifest;
        let sections: Vec<&Section> =
            self.manifest.list_chunk_indexes().iter().map(|index| &self.chunks[index]).collect();
        (self.header, account_count, chunk_roots, signers, sections).serialize(writer)?;
        if **tables == TablesManifest::default() { Ok(()) } else { tables.serialize(writer) }
    }
}

impl BorshDeserialize for SnapshotFooter {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        let (header, account_count, chunk_roots, signers, sections) =
            <(_, _, _, _, Vec<Section>)>::deserialize_reader(reader)?;
        let mut remainder = Vec::new();
        reader.read_to_end(&mut remainder)?;
        let tables = if remainder.is_empty() { Box::default() } else { borsh::from_slice(&remainder)? };
        let manifest = StateManifest { account_count, chunk_roots, signers, tables };
        let indexes = manifest.is_well_formed().then(|| manifest.list_chunk_indexes());
        let indexes = indexes.filter(|indexes| indexes.len() == sections.len());
        let indexes = indexes.ok_or_else(|| DecodeError::new("the sections do not match the manifest"))?;
        Ok(Self { header, manifest, chunks: indexes.into_iter().zip(sections).collect() })
    }
}

impl Footer for SnapshotFooter {
    const MAGIC: [u8; 8] = *b"ATLGSNAP";
}

/// Returns the time from which a node needs every block to start from the state of `header`.
pub(crate) fn compute_window_start_us(genesis: &Genesis, header: &Header) -> u64 {
    let oldest_id_ms = *genesis.get_admitted_id_times(header.timestamp_us).start();
    *genesis.get_id_window_us(&TransferId::new(oldest_id_ms, 0)).start()
}

fn format_file_name(height: u64) -> String {
    format!("{height:012}{SNAPSHOT_SUFFIX}")
}

/// The snapshots of a store. Clones share them.
#[derive(Clone)]
pub struct SnapshotStore {
    log: Arc<Log>,
    directory: Directory,
    kept_count: usize,
    /// Makes the names of temporary files unique.
    begun_count: Arc<Mutex<u64>>,
    /// The snapshots whose latest scrub failed. Their files may be intact, and the only copy of the state.
    unreadable_heights: Arc<Mutex<BTreeSet<u64>>>,
}

impl crate::LogReader {
    /// Returns the newest snapshot of a final block whose footer is intact.
    pub fn open_latest_snapshot(&self) -> Result<Option<Snapshot>> {
        SnapshotStore::new(self.log.clone(), usize::MAX).open_latest(self.get_final_height())
    }
}

impl SnapshotStore {
    pub(crate) fn new(log: Arc<Log>, kept_count: usize) -> Self {
        let directory = log.directory.join(SNAPSHOT_DIRECTORY);
        let (begun_count, unreadable_heights) = Default::default();
        Self { log, directory, kept_count: kept_count.max(1), begun_count, unreadable_heights }
    }

    /// Begins a snapshot of the state after the final block `header`.
    pub fn begin(&self, header: Header, manifest: StateManifest) -> Result<SnapshotWriter> {
        if !manifest.matches_state_root(&header.state_root) {
            let message = format!("the manifest does not match the state root of height {}", header.height);
            return Err(StorageError::InvalidArgument(message));
        }
        self.log.raise_version(&header)?;
        let mut begun_count = self.begun_count.lock();
        *begun_count += 1;
        let file = ContainerWriter::create(&self.directory, &begun_count.to_string(), self.get_cluster_id())?;
        let chunks = BTreeMap::new();
        Ok(SnapshotWriter { store: self.clone(), file: Some(file), header, manifest, chunks })
    }

    /// Returns the heights of the snapshots, in ascending order.
    pub fn list_heights(&self) -> Result<Vec<u64>> {
        let names = self.directory.list_files()?;
        let mut heights: Vec<u64> =
            names.iter().filter_map(|name| name.strip_suffix(SNAPSHOT_SUFFIX)?.parse().ok()).collect();
        heights.sort_unstable();
        Ok(heights)
    }

    /// Returns the snapshot at `height`, if it exists. It stays readable after it is removed.
    pub fn open(&self, height: u64) -> Result<Option<Snapshot>> {
        let name = format_file_name(height);
        let (reader, footer): (_, SnapshotFooter) = match ContainerReader::open(
            &self.directory,
            &name,
            OpenMode::ReadDirect,
            self.get_cluster_id(),
        ) {
            Err(error) if error.is_file_missing() => return Ok(None),
            result => result?,
        };
        if footer.header.height != height {
            return Err(reader.create_damage_error("the content does not match the file name"));
        }
        Ok(Some(Snapshot { reader, footer }))
    }

    /// Returns the newest snapshot at or below `max_height` whose footer is intact. A crash can leave
    /// a snapshot above the recovered final height, so recovery passes that height.
    pub fn open_latest(&self, max_height: u64) -> Result<Option<Snapshot>> {
        for height in self.list_heights()?.into_iter().rev().filter(|height| *height <= max_height) {
            match self.open(height) {
                Err(error) if error.is_damage() => tracing::error!("skipping a snapshot: {error}"),
                Ok(Some(snapshot)) if self.is_of_other_log(snapshot.get_header()) => {}
                Ok(None) => {}
                result => return result,
            }
        }
        Ok(None)
    }

    /// An interrupted state sync can leave a snapshot of a log that a restore has replaced since.
    fn is_of_other_log(&self, header: &Header) -> bool {
        crate::LogReader { log: self.log.clone() }.read_header(header.height).is_ok_and(|own| own != *header)
    }

    /// Removes a snapshot, for example one with a damaged chunk.
    pub fn remove(&self, height: u64) -> Result<()> {
        self.directory.remove_file(&format_file_name(height))?;
        self.unreadable_heights.lock().remove(&height);
        Ok(())
    }

    /// Returns whether a snapshot exists at `min_height` or above that has not failed its latest scrub.
    pub fn has_readable_snapshot(&self, min_height: u64) -> Result<bool> {
        Ok(self.list_readable_heights()?.last().is_some_and(|height| *height >= min_height))
    }

    pub(crate) fn set_readable(&self, height: u64, is_readable: bool) {
        let mut heights = self.unreadable_heights.lock();
        match is_readable {
            true => heights.remove(&height),
            false => heights.insert(height),
        };
    }

    fn list_readable_heights(&self) -> Result<Vec<u64>> {
        let mut heights = self.list_heights()?;
        heights.retain(|height| !self.unreadable_heights.lock().contains(height));
        Ok(heights)
    }

    /// Keeps the newest `kept_count`, and the newest one that recovery could use after a crash now.
    fn remove_old_snapshots(&self) -> Result<()> {
        let durable_height = self.log.state.read().durable_height;
        let heights = self.list_heights()?;
        let find_newest = |heights: &[u64]| heights.iter().copied().rfind(|height| *height <= durable_height);
        let usable_height = find_newest(&self.list_readable_heights()?).or(find_newest(&heights));
        let old_heights = heights.into_iter().rev().skip(self.kept_count);
        old_heights.filter(|height| Some(*height) != usable_height).try_for_each(|height| self.remove(height))
    }

    fn get_cluster_id(&self) -> Hash {
        self.log.genesis.get_cluster_id()
    }
}

/// Writes each chunk through to the disk, so the caller sets the pace by pausing between chunks.
/// Dropping the writer discards the snapshot.
pub struct SnapshotWriter {
    store: SnapshotStore,
    /// `None` after a failed write.
    file: Option<ContainerWriter>,
    header: Header,
    manifest: StateManifest,
    chunks: BTreeMap<u32, Section>,
}

impl SnapshotWriter {
    /// Checks `chunk` against the manifest and writes it. Chunks may come in any order, and repeat.
    pub fn add_chunk(&mut self, chunk: &StateChunk) -> Result<()> {
        if !self.manifest.matches_chunk(chunk) {
            let message =
                format!("chunk {} does not match the state of height {}", chunk.index, self.header.height);
            return Err(StorageError::InvalidArgument(message));
        }
        self.add_verified_chunk(chunk.index, &chunk.encode())
    }

    /// Like `add_chunk`, for an encoding that the caller has decoded and checked against the manifest.
    pub fn add_verified_chunk(&mut self, index: u32, bytes: &[u8]) -> Result<()> {
        if !self.chunks.contains_key(&index) {
            let mut file = self.take_file()?;
            self.chunks.insert(index, file.append_section(bytes)?);
            self.file = Some(file);
        }
        Ok(())
    }

    /// Makes the snapshot durable and visible in one step, then removes old ones.
    pub fn commit(mut self) -> Result<()> {
        let file = self.take_file()?;
        let Self { store, header, manifest, chunks, .. } = self;
        if let Some(index) =
            manifest.list_chunk_indexes().into_iter().find(|index| !chunks.contains_key(index))
        {
            let message = format!("the snapshot of height {} lacks chunk {index}", header.height);
            return Err(StorageError::InvalidArgument(message));
        }
        let footer = SnapshotFooter { header, manifest, chunks };
        file.commit(&format_file_name(header.height), &footer)?;
        store.set_readable(header.height, true);
        store.remove_old_snapshots()
    }

    fn take_file(&mut self) -> Result<ContainerWriter> {
        let height = self.header.height;
        let create_error = || format!("an earlier write of the snapshot of height {height} failed");
        self.file.take().ok_or_else(|| StorageError::InvalidArgument(create_error()))
    }
}

/// An open snapshot. Any number of threads may read chunks at once.
pub struct Snapshot {
    reader: ContainerReader,
    footer: SnapshotFooter,
}

impl Snapshot {
    pub fn get_header(&self) -> &Header {
        &self.footer.header
    }

    pub fn get_manifest(&self) -> &StateManifest {
        &self.footer.manifest
    }

    /// Returns `StateChunk::encode` of the chunk, verified by its checksum.
    pub fn read_chunk_bytes(&self, index: u32) -> Result<Bytes> {
        let section = self.footer.chunks.get(&index).ok_or_else(|| {
            StorageError::InvalidArgument(format!(
                "the snapshot of height {} has no chunk {index}",
                self.footer.header.height
            ))
        })?;
        Ok(self.reader.read_section(*section)?.into())
    }

    pub fn read_chunk(&self, index: u32) -> Result<StateChunk> {
        StateChunk::decode(&self.read_chunk_bytes(index)?)
            .map_err(|error| self.reader.create_damage_error(error))
    }

    pub(crate) fn copy_to(mut self, directory: &Directory) -> Result<()> {
        let mut file = ContainerWriter::create(directory, "copy", self.footer.header.cluster_id)?;
        for section in self.footer.chunks.values_mut() {
            *section = file.append_section(&self.reader.read_section(*section)?)?;
        }
        file.commit(&format_file_name(self.footer.header.height), &self.footer)
    }
}

pub(crate) fn verify_snapshots(log: &Arc<Log>) -> Result<()> {
    let store = SnapshotStore::new(log.clone(), usize::MAX);
    for height in store.list_heights()? {
        let verify = || {
            let Some(snapshot) = store.open(height)? else { return Ok(()) };
            snapshot.footer.chunks.keys().try_for_each(|index| snapshot.read_chunk_bytes(*index).map(drop))
        };
        verify().map_err(|error| error.with_heights(height, height))?;
    }
    Ok(())
}
