//! Snapshots of the ledger's state. Each is a footer, which locates its chunks in packs that snapshots share.

mod footer;
mod packs;
mod reader;
mod reuse;
mod writer;

use std::collections::BTreeSet;
use std::sync::Arc;

use attestlog_types::state::StateManifest;
use attestlog_types::{Genesis, Hash, Header, TransferId};
use footer::{ChunkLocation, OWN_FILE, SnapshotFooter};
pub use packs::StoredChunk;
use packs::{PackRegistry, format_pack_name, list_packs};
use parking_lot::Mutex;
pub use reader::Snapshot;
pub use writer::SnapshotWriter;

use crate::container::ContainerReader;
use crate::error::{Result, StorageError};
use crate::file_system::{Directory, OpenMode};
use crate::log::Log;

pub(crate) const SNAPSHOT_DIRECTORY: &str = "snapshots";
const SNAPSHOT_SUFFIX: &str = ".snapshot";

/// Returns the time from which a node needs every block to start from the state of `header`.
pub fn compute_window_start_us(genesis: &Genesis, header: &Header) -> u64 {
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
    packs: Arc<Mutex<PackRegistry>>,
    /// Footers are written under one temporary name.
    commit_lock: Arc<Mutex<()>>,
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
        let (packs, commit_lock, unreadable_heights) = Default::default();
        Self { log, directory, kept_count: kept_count.max(1), packs, commit_lock, unreadable_heights }
    }

    /// Begins a snapshot of the state after the final block `header`.
    pub fn begin(&self, header: Header, manifest: StateManifest) -> Result<SnapshotWriter> {
        if !manifest.matches_state_root(&header.state_root) {
            let message = format!("the manifest does not match the state root of height {}", header.height);
            return Err(StorageError::InvalidArgument(message));
        }
        self.log.raise_version(&header)?;
        SnapshotWriter::new(self.clone(), header, manifest)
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
        let Some((file, footer)) = self.open_footer(height)? else { return Ok(None) };
        match Snapshot::open(self, file, footer) {
            // The node has just removed it, with its packs.
            Err(_) if !self.list_heights()?.contains(&height) => Ok(None),
            result => result.map(Some),
        }
    }

    fn open_footer(&self, height: u64) -> Result<Option<(ContainerReader, SnapshotFooter)>> {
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
        Ok(Some((reader, footer)))
    }

    fn open_chunk(&self, footer: &SnapshotFooter, index: u32) -> Result<StoredChunk> {
        let ChunkLocation { pack, section } = footer.get_location(index)?;
        let name =
            if pack == OWN_FILE { format_file_name(footer.header.height) } else { format_pack_name(pack) };
        self.packs.lock().open_chunk(&self.directory, name, section)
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
        self.remove_unused_packs()
    }

    /// Removes the packs that no footer names, unless a writer is open or a footer is unreadable.
    pub(crate) fn remove_unused_packs(&self) -> Result<()> {
        let mut registry = self.packs.lock();
        let mut unused_packs = BTreeSet::from_iter(list_packs(&self.directory)?);
        registry.reserve_packs(unused_packs.last().copied());
        if registry.open_writer_count > 0 || unused_packs.is_empty() {
            return Ok(());
        }
        for height in self.list_heights()? {
            let Ok(Some((_, footer))) = self.open_footer(height) else { return Ok(()) };
            unused_packs = &unused_packs - &footer.list_packs();
        }
        // No later writer can name them. Removing a large file takes long.
        drop(registry);
        if !unused_packs.is_empty() {
            // A removed footer must not return after a crash without its packs.
            self.directory.sync()?;
        }
        unused_packs.into_iter().try_for_each(|pack| self.directory.remove_file(&format_pack_name(pack)))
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

pub(crate) fn verify_snapshots(log: &Arc<Log>) -> Result<()> {
    let store = SnapshotStore::new(log.clone(), usize::MAX);
    for height in store.list_heights()? {
        let verify = || {
            let Some(snapshot) = store.open(height)? else { return Ok(()) };
            let indexes = snapshot.get_manifest().list_chunk_indexes();
            indexes.into_iter().try_for_each(|index| snapshot.read_chunk_bytes(index).map(drop))
        };
        verify().map_err(|error| error.with_heights(height, height))?;
    }
    Ok(())
}
