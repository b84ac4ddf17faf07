//! Creates a data directory, and recovers one at start-up.

use std::path::Path;
use std::sync::Arc;

use attestlog_types::Genesis;
use attestlog_types::record::RecoveredState;

use crate::catalog::{HeldRange, SEGMENT_DIRECTORY, list_segments};
use crate::config::StorageConfig;
use crate::epochs::EPOCH_DIRECTORY;
use crate::error::{Result, StorageError};
use crate::file_system::{Directory, FileSystem, OpenMode};
use crate::journal::{JOURNAL_DIRECTORY, JournalFiles, JournalWriter, ScanMode, replay_journal};
use crate::log::{Log, LogState};
use crate::maintenance::Maintenance;
use crate::manifest::{CertifiedHeader, Condition, MANIFEST_NAME, Manifest};
use crate::reader::LogReader;
use crate::segment::SegmentFile;
use crate::snapshot::{SNAPSHOT_DIRECTORY, SnapshotStore};

const SUBDIRECTORIES: [&str; 4] = [JOURNAL_DIRECTORY, SEGMENT_DIRECTORY, SNAPSHOT_DIRECTORY, EPOCH_DIRECTORY];

/// The name of a copy's manifest until the copy is complete.
pub(crate) const INCOMPLETE_MANIFEST_NAME: &str = "manifest.incomplete";

/// The parts of an open data directory. It stays locked until all of them are dropped.
pub struct Store {
    pub writer: JournalWriter,
    pub reader: LogReader,
    pub maintenance: Maintenance,
    pub snapshots: SnapshotStore,
    pub recovered: RecoveredState,
}

/// Marks `path` as a node's first disk, from which the node may vote at once. Only the creation of
/// a cluster may call this: on a node that has voted before, it would allow a conflicting vote.
pub fn initialize_store(file_system: Arc<dyn FileSystem>, path: &Path, genesis: &Genesis) -> Result<()> {
    let directory = Directory::new(file_system, path);
    directory.create()?;
    let _lock = directory.lock()?;
    check_directory_is_empty(&directory)?;
    Manifest::new(Condition::Intact).write(&directory, genesis.get_cluster_id())
}

/// Undoes [`initialize_store`] if the store at `path` was never opened. Returns whether it did.
pub fn remove_unused_store(file_system: Arc<dyn FileSystem>, path: &Path) -> Result<bool> {
    let directory = Directory::new(file_system, path);
    let is_unused = holds_log_files(&directory)? && !holds_data_files(&directory)?;
    if is_unused {
        directory.remove_file(MANIFEST_NAME)?;
    }
    Ok(is_unused)
}

/// Locks and recovers the data directory at `path`, and creates it if it does not exist.
pub fn open_store(
    file_system: Arc<dyn FileSystem>,
    path: &Path,
    genesis: Arc<Genesis>,
    config: StorageConfig,
) -> Result<Store> {
    let directory = Directory::new(file_system, path);
    match open_directory(directory.clone(), genesis.clone(), config.clone(), false) {
        Err(error) if error.is_disk_full() && config.retention.is_some() => {
            tracing::warn!("pruning before the start: {error}");
            open_directory(directory, genesis, config, true)
        }
        result => result,
    }
}

fn open_directory(
    directory: Directory,
    genesis: Arc<Genesis>,
    config: StorageConfig,
    prunes_first: bool,
) -> Result<Store> {
    directory.create()?;
    let lock = directory.lock()?;
    let (mut manifest, is_manifest_lost) = load_manifest(&directory, &genesis)?;
    let journal_directory = directory.join(JOURNAL_DIRECTORY);
    let mut replay = replay_journal(&journal_directory, &genesis, &manifest, ScanMode::Exclusive)?;
    if let Some(damage) = replay.new_damage.clone() {
        tracing::error!("{}", StorageError::from(damage));
    }
    if is_manifest_lost {
        replay.carried.condition = Condition::Damaged;
        let entries = replay.chain.list_unfinalized().into_iter().chain([replay.chain.get_tip()]);
        manifest.version = entries.map(|entry| entry.header.version.into()).fold(manifest.version, u32::max);
    }
    replay.apply_watermark(config.watermark.as_ref(), &genesis)?;
    let segments = clean_directory(&directory)?;
    let files =
        Arc::new(JournalFiles::new(journal_directory.clone(), config.journal_file_bytes, &mut replay));

    let journal_end = replay.get_journal_end();
    let mut state = LogState::new(replay.chain, &segments, &manifest);
    (state.condition, state.safety) = (replay.carried.condition, replay.carried.safety);
    state.apply_retention(config.retention, state.condition.into());
    let log = Arc::new(Log::new(genesis, directory, Some(lock), state, config.cache_bytes));
    log.check_released_recovery()?;
    let snapshots = SnapshotStore::new(log.clone(), config.snapshot_count);
    snapshots.remove_unused_packs()?;
    // Pruning writes the manifest, whose loss is evidence that the journal has yet to record.
    if prunes_first && !is_manifest_lost {
        let reader = LogReader { log: log.clone() };
        log.state.write().archived.prunable.clone_from(&config.prunable_at_start);
        Maintenance::new(reader, files.clone(), snapshots.clone(), manifest.clone(), config.clone())?
            .prune_all()?;
    }
    let writer = JournalWriter::start(log.clone(), files.clone(), journal_end)?;
    // The journal now records the disk's condition, so the evidence of damage may go.
    replay.corrupt_file_names.iter().try_for_each(|name| journal_directory.remove_file(name))?;
    journal_directory.sync()?;
    manifest.durable_sequence = files.find_needed_sequences(0).1;
    // A reset for a longer retention follows from `Restored`, which the first safety record ends. Only maintenance
    // persists one without retention, so a command that opens the store without the node's settings does not.
    let pruned_height = log.state.read().pruned_height;
    if config.retention.is_some() {
        manifest.pruned_height = pruned_height;
    }
    log.write_manifest(&manifest)?;
    manifest.pruned_height = pruned_height;

    let reader = LogReader { log };
    let recovered = reader.read_recovered_state()?;
    let maintenance = Maintenance::new(reader.clone(), files, snapshots.clone(), manifest, config)?;
    Ok(Store { writer, reader, maintenance, snapshots, recovered })
}

fn holds_log_files(directory: &Directory) -> Result<bool> {
    Ok(holds_data_files(directory)? || directory.list_files()?.iter().any(|name| name == MANIFEST_NAME))
}

fn holds_data_files(directory: &Directory) -> Result<bool> {
    for name in SUBDIRECTORIES {
        if !directory.join(name).list_files()?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns whether a backup or a restore into `directory` has begun and not ended.
pub(crate) fn is_incomplete_copy(directory: &Directory) -> Result<bool> {
    let names = directory.list_files()?;
    let has_file = |expected| names.iter().any(|name| name == expected);
    Ok(has_file(INCOMPLETE_MANIFEST_NAME) && !has_file(MANIFEST_NAME))
}

pub(crate) fn check_directory_is_empty(directory: &Directory) -> Result<()> {
    if holds_log_files(directory)? {
        return Err(StorageError::NotEmpty { path: directory.path.clone() });
    }
    Ok(())
}

/// Like `read_or_rebuild_manifest`, and writes the manifest of an empty directory.
fn load_manifest(directory: &Directory, genesis: &Genesis) -> Result<(Manifest, bool)> {
    if is_incomplete_copy(directory)? {
        let reason = "the restore that wrote it was interrupted; repeat `attestlog restore`".into();
        return Err(StorageError::Incomplete { path: directory.path.clone(), reason });
    }
    match read_or_rebuild_manifest(directory, genesis) {
        Err(StorageError::NoLog { .. }) => {
            let manifest = Manifest::new(Condition::Empty);
            manifest.write(directory, genesis.get_cluster_id())?;
            Ok((manifest, false))
        }
        result => result,
    }
}

/// Returns the manifest, and whether it was lost and had to be rebuilt.
pub(crate) fn read_or_rebuild_manifest(directory: &Directory, genesis: &Genesis) -> Result<(Manifest, bool)> {
    match Manifest::read(directory, genesis.get_cluster_id()) {
        Ok(Some(manifest)) => return Ok((manifest, false)),
        Ok(None) if !holds_log_files(directory)? => {
            return Err(StorageError::NoLog { path: directory.path.clone() });
        }
        Ok(None) => tracing::error!("{} has log files but no manifest", directory.path.display()),
        Err(error) if error.is_damage() => tracing::error!("{error}"),
        Err(error) => return Err(error),
    }
    let sealed = find_last_certified_header(&directory.join(SEGMENT_DIRECTORY), genesis)?;
    Ok((Manifest { sealed, ..Manifest::new(Condition::Damaged) }, true))
}

/// Returns the last certified block of the readable segments. A downloaded segment seldom ends with one.
pub(crate) fn find_last_certified_header(
    directory: &Directory,
    genesis: &Genesis,
) -> Result<Option<CertifiedHeader>> {
    for range in list_segments(directory)?.current.into_iter().rev() {
        let file = SegmentFile::open(directory, range, OpenMode::Read, genesis.get_cluster_id());
        match file.and_then(|file| file.find_last_certified_header()) {
            Ok(None) => {}
            Err(error) if error.is_damage() => {}
            result => return result,
        }
    }
    Ok(None)
}

/// Removes what interrupted work left behind, and returns the segments.
fn clean_directory(directory: &Directory) -> Result<Vec<HeldRange>> {
    // A killed process leaves renames that are visible but not durable. Nothing may be removed or
    // recycled on the strength of one.
    directory.sync()?;
    for name in SUBDIRECTORIES {
        let subdirectory = directory.join(name);
        subdirectory.create()?;
        subdirectory.sync()?;
        subdirectory.remove_temporary_files()?;
    }
    let segment_directory = directory.join(SEGMENT_DIRECTORY);
    let listing = list_segments(&segment_directory)?;
    listing
        .superseded
        .iter()
        .try_for_each(|range| segment_directory.remove_file(&range.format_file_name()))?;
    Ok(listing.current)
}

impl LogReader {
    /// Returns what a node would start from. The safety records are those of the last sync.
    pub fn read_recovered_state(&self) -> Result<RecoveredState> {
        let state = self.log.state.read();
        let unfinalized: Vec<_> = state.chain.list_unfinalized().into_iter().cloned().collect();
        let (disk, safety, tip) =
            (state.condition.into(), state.safety.clone(), state.chain.get_tip().clone());
        drop(state);
        let blocks = unfinalized
            .iter()
            .filter_map(|it| Some(self.log.read_journal_block(it.hash, it.source.as_ref()?)));
        Ok(RecoveredState {
            disk,
            safety,
            final_header: tip.header,
            final_certificate: tip.certificate,
            unfinalized_blocks: blocks.collect::<Result<_>>()?,
        })
    }
}
