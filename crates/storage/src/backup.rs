//! Fills a data directory from a copy of the log.
//!
//! The result holds final blocks and a snapshot, and no voting state. Its manifest says `Restored`, so a node treats it
//! as an amnesiac's disk. A backup of release 0.3.0 or earlier is such a directory too.

mod executable;
mod restored_log;
mod summary;

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use attestlog_types::epoch::EpochChain;
use attestlog_types::{Genesis, Header};

use self::executable::{find_executable_heights, truncate_copy};
pub use self::restored_log::RestoredLog;
pub use self::summary::{BackupSummary, Completeness};
use crate::archive::open_archive_on;
use crate::catalog::{Catalog, SEGMENT_DIRECTORY, coalesce_ranges, list_segments};
use crate::chain::Chain;
use crate::config::StorageConfig;
use crate::container::ContainerWriter;
use crate::epochs::write_links;
use crate::error::{Result, StorageError};
use crate::file_system::{Directory, FileSystem};
use crate::journal::{JOURNAL_DIRECTORY, ScanMode, replay_journal};
use crate::log::{Log, LogState, list_stable_segments};
use crate::manifest::{Condition, MANIFEST_NAME, Manifest};
use crate::reader::LogReader;
use crate::segment::SegmentWriter;
use crate::snapshot::{SNAPSHOT_DIRECTORY, SnapshotStore};
use crate::store::{
    INCOMPLETE_MANIFEST_NAME, find_last_certified_header, is_incomplete_copy, read_or_rebuild_manifest,
};

/// A copy reads one span at a time.
const CACHE_BYTES: usize = 64 << 20;

/// Opens the log in `path` in order to copy it. Its node may be running.
pub fn open_copied_log(
    file_system: Arc<dyn FileSystem>,
    path: &Path,
    genesis: &Arc<Genesis>,
    completeness: Completeness,
) -> Result<LogReader> {
    let directory = Directory::new(file_system.clone(), path);
    let source = include_last_segments(match open_archive_on(file_system, path, genesis.clone()) {
        Err(error) if completeness.skips_error(&error) => open_damaged_log(directory, genesis),
        Err(StorageError::NoLog { .. }) if completeness.allows_gaps() && !is_incomplete_copy(&directory)? => {
            open_damaged_log(directory, genesis)
        }
        result => result,
    }?)?;
    if let Some(height) = source.get_fork_height().filter(|_| !completeness.allows_gaps()) {
        let reason = format!("the cluster's log has replaced its block at height {height}");
        return Err(StorageError::Incomplete { path: path.into(), reason });
    }
    Ok(source)
}

/// Copies the segments and the journal's final blocks in `source_directory` to the empty `destination_directory`.
///
/// Every byte is verified on the way. A failure removes the copied files. An interrupted copy cannot be opened, and
/// the next copy replaces it. `known_epochs` supplies the epoch proofs that the source has lost.
pub fn copy_log(
    file_system: Arc<dyn FileSystem>,
    source_directory: &Path,
    destination_directory: &Path,
    known_epochs: &EpochChain,
    completeness: Completeness,
) -> Result<BackupSummary> {
    let genesis = known_epochs.get_genesis();
    let source = open_copied_log(file_system.clone(), source_directory, genesis, completeness)?;
    let destination = RestoredLog::lock(file_system, destination_directory, genesis.clone())?;
    destination.remove_blocks()?;
    copy_files(&source, &destination, known_epochs, completeness)
        .inspect_err(|_| _ = destination.remove_files())
}

/// An archive's manifest follows its segments, and stays below a hole. The blocks above it are final all the same.
fn include_last_segments(source: LogReader) -> Result<LogReader> {
    let log = &source.log;
    if source.get_stored_height() > source.get_final_height()
        && log.directory.join(JOURNAL_DIRECTORY).list_files()?.is_empty()
        && let Some(last) = find_last_certified_header(&log.segment_directory, &log.genesis)?
        && last.header.height > source.get_final_height()
    {
        log.state.write().chain = Chain::new(&log.genesis, Some(last));
    }
    Ok(source)
}

/// Opens a log whose manifest is damaged or missing.
fn open_damaged_log(directory: Directory, genesis: &Arc<Genesis>) -> Result<LogReader> {
    let (manifest, _) = read_or_rebuild_manifest(&directory, genesis)?;
    let replay = replay_journal(&directory.join(JOURNAL_DIRECTORY), genesis, &manifest, ScanMode::Shared)?;
    // The log would end at the damage, and no gap would show that.
    if let Some(damage) = replay.new_damage {
        return Err(damage.into());
    }
    let segments = list_stable_segments(&directory.join(SEGMENT_DIRECTORY))?;
    let state = LogState::new(replay.chain, &segments, &manifest);
    Ok(LogReader { log: Arc::new(Log::new(genesis.clone(), directory, None, state, CACHE_BYTES)) })
}

fn copy_files(
    source: &LogReader,
    destination: &RestoredLog,
    known_epochs: &EpochChain,
    completeness: Completeness,
) -> Result<BackupSummary> {
    let (genesis, path) = (&source.log.genesis, &source.log.directory.path);
    let heights = source.get_pruned_height() + 1..=source.get_final_height();
    let source_snapshots = SnapshotStore::new(source.log.clone(), usize::MAX);
    let mut snapshot = source_snapshots.open_latest(*heights.end())?;
    let header = snapshot.as_ref().map(|snapshot| snapshot.get_header());
    BackupSummary::new(genesis, heights.clone(), &source.get_ranges(), header).check(path, completeness)?;
    source.select_final_epochs(known_epochs)?;

    destination.begin()?;
    let [segments, snapshots] =
        [SEGMENT_DIRECTORY, SNAPSHOT_DIRECTORY].map(|name| destination.directory.join(name));
    copy_segments(source, &segments, completeness)?;
    seal_journal_blocks(source, segments)?;
    let mut snapshot_header = None;
    while let Some(candidate) = snapshot.take() {
        let header = *candidate.get_header();
        match candidate.copy_to(&snapshots) {
            Err(error) if completeness.skips_error(&error) && header.height > 0 => {
                tracing::error!("skipping a snapshot: {error}");
                snapshot = source_snapshots.open_latest(header.height - 1)?;
            }
            result => snapshot_header = result.map(|()| Some(header))?,
        }
    }
    let has_snapshots = !source_snapshots.list_heights()?.is_empty();
    let origin = CopyOrigin { path, heights, snapshot: snapshot_header, has_snapshots };
    commit_copy(source, &destination.directory, &origin, known_epochs, completeness)
}

/// What the source of a copy has offered.
pub struct CopyOrigin<'a> {
    /// For errors.
    pub path: &'a Path,
    pub heights: RangeInclusive<u64>,
    /// The header of the copied snapshot.
    pub snapshot: Option<Header>,
    /// Whether the source has any, readable or not.
    pub has_snapshots: bool,
}

/// Checks the files in `destination`, ends them where `completeness` says, and lets a node start from them. `source`
/// has their blocks, and ends with a certificate.
fn commit_copy(
    source: &LogReader,
    destination: &Directory,
    origin: &CopyOrigin,
    known_epochs: &EpochChain,
    completeness: Completeness,
) -> Result<BackupSummary> {
    let (genesis, segments, snapshot) =
        (&source.log.genesis, destination.join(SEGMENT_DIRECTORY), origin.snapshot.as_ref());
    // The source's node may have pruned or repaired a segment meanwhile, so only the copy tells what it holds.
    let copied_ranges = list_segments(&segments)?.current;
    let mut summary = BackupSummary::new(genesis, origin.heights.clone(), &copied_ranges, snapshot);
    summary.check(origin.path, completeness)?;
    let executable_heights = find_executable_heights(genesis, &copied_ranges, snapshot);
    match completeness {
        Completeness::UpTo(last_height) if last_height < source.get_final_height() => {
            let run = coalesce_ranges(copied_ranges).into_iter().rfind(|it| it.first_height <= last_height);
            let first_height = run.map_or(1, |it| it.first_height).max(summary.snapshot_height.unwrap_or(0));
            let heights = first_height..=run.map_or(0, |it| it.last_height.min(last_height));
            if truncate_copy(source, &segments, heights)?.is_none() {
                let reason =
                    format!("it has no certified block from height {first_height} to height {last_height}");
                return Err(StorageError::Incomplete { path: origin.path.into(), reason });
            }
        }
        // Without its snapshot, the log would end at its oldest gap, however long ago that loss was.
        Completeness::Executable if !summary.has_state && (snapshot.is_some() || !origin.has_snapshots) => {
            truncate_copy(source, &segments, executable_heights.clone())?;
        }
        _ => {}
    }
    summary.final_height = source.get_final_height();
    summary.source_height = Some(*origin.heights.end()).filter(|height| *height > summary.final_height);
    summary.has_state = executable_heights.contains(&summary.final_height);
    write_links(destination, &EpochChain::new(genesis.clone()), &source.select_final_epochs(known_epochs)?)?;
    let manifest = Manifest { pruned_height: summary.first_height - 1, ..create_manifest(source) };
    write_incomplete_manifest(destination, genesis, &manifest)?;
    destination.rename_file(INCOMPLETE_MANIFEST_NAME, MANIFEST_NAME)?;
    destination.sync()?;
    Ok(summary)
}

fn write_incomplete_manifest(directory: &Directory, genesis: &Genesis, manifest: &Manifest) -> Result<()> {
    ContainerWriter::create(directory, MANIFEST_NAME, genesis.get_cluster_id())?
        .commit(INCOMPLETE_MANIFEST_NAME, manifest)
}

fn copy_segments(source: &LogReader, directory: &Directory, completeness: Completeness) -> Result<()> {
    let mut next_height = 1;
    while let Err(error) = source.verify_segments(next_height..=source.get_final_height(), Some(directory)) {
        let segment = match error {
            StorageError::Damaged { height, .. } if completeness.skips_error(&error) => {
                source.log.state.read().catalog.find_segment(height)
            }
            _ => None,
        };
        let Some(segment) = segment else { return Err(error) };
        tracing::error!("copying only the intact blocks of a segment: {error}");
        copy_intact_blocks(source, segment.range.get_heights(), directory)?;
        next_height = segment.range.last_height + 1;
    }
    // The node may have sealed later blocks since the opening. A restore would include them, without their epoch proofs.
    cut_segments(source, directory, source.get_final_height(), |name| directory.remove_file(name))
}

/// Ends the copied segments in `directory` at `last_height`. `discard_file` gets each file that reaches above it.
fn cut_segments(
    source: &LogReader,
    directory: &Directory,
    last_height: u64,
    discard_file: impl Fn(&str) -> Result<()>,
) -> Result<()> {
    for range in list_segments(directory)?.current.into_iter().filter(|it| it.last_height > last_height) {
        copy_intact_blocks(source, range.first_height..=last_height, directory)?;
        discard_file(&range.format_file_name())?;
    }
    directory.sync()
}

fn copy_intact_blocks(source: &LogReader, heights: RangeInclusive<u64>, directory: &Directory) -> Result<()> {
    let mut writer = SegmentWriter::new(directory.clone(), "repair", Arc::new(StorageConfig::default()));
    let mut height = *heights.start();
    while height <= *heights.end() {
        match source.read_block(height) {
            Ok(block) => writer.add_block(block.as_ref().into(), source.read_certificate(height)?)?,
            Err(StorageError::Damaged { last_height, .. }) => height = height.max(last_height),
            Err(error) => return Err(error),
        }
        height += 1;
    }
    writer.finish_segment()
}

/// Seals the final blocks of the source's journal that no copied segment holds.
fn seal_journal_blocks(source: &LogReader, segment_directory: Directory) -> Result<()> {
    let mut copied = Catalog::default();
    copied.reset_segments(&list_segments(&segment_directory)?.current);
    let entries: Vec<_> = source.log.state.read().chain.iter_final_from(|_| true).cloned().collect();
    let mut writer = SegmentWriter::new(segment_directory, "seal", Arc::new(StorageConfig::default()));
    for entry in entries {
        if entry.source.is_some() && copied.find_segment(entry.header.height).is_none() {
            writer.add_block(source.read_block(entry.header.height)?.as_ref().into(), entry.certificate)?;
        }
    }
    writer.finish_segment()
}

fn create_manifest(source: &LogReader) -> Manifest {
    let state = source.log.state.read();
    let journal_checkpoints = state.chain.iter_final_from(|_| true).filter(|entry| entry.source.is_none());
    let mut checkpoints = state.checkpoints.clone();
    checkpoints.retain(|checkpoint| checkpoint.header.height <= state.chain.get_tip().header.height);
    checkpoints.extend(journal_checkpoints.filter_map(|entry| entry.to_certified_header()));
    Manifest {
        sealed: state.chain.get_tip().to_certified_header(),
        checkpoints,
        ..Manifest::new(Condition::Restored)
    }
}
