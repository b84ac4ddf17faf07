//! Online backup and restore.
//!
//! A backup holds the final blocks and the latest snapshot, and no voting state. Its manifest says
//! `Restored`, so a node treats it as an amnesiac's disk however it was copied into place.

mod executable;

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use attestlog_types::Genesis;
use attestlog_types::epoch::EpochChain;
use attestlog_types::holdings::subtract_ranges;

use self::executable::{find_executable_heights, truncate_copy};
use crate::archive::open_archive_on;
use crate::catalog::{Catalog, SEGMENT_DIRECTORY, coalesce_ranges, list_segments, list_uncovered_heights};
use crate::chain::Chain;
use crate::config::StorageConfig;
use crate::container::ContainerWriter;
use crate::epochs::{EPOCH_DIRECTORY, write_links};
use crate::error::{Result, StorageError, format_heights};
use crate::file_system::{Directory, FileSystem};
use crate::journal::{JOURNAL_DIRECTORY, ScanMode, replay_journal};
use crate::log::{Log, LogState, list_stable_segments};
use crate::manifest::{Condition, MANIFEST_NAME, Manifest};
use crate::reader::LogReader;
use crate::segment::SegmentWriter;
use crate::snapshot::{SNAPSHOT_DIRECTORY, SnapshotStore};
use crate::store::{
    INCOMPLETE_MANIFEST_NAME, check_directory_is_empty, find_last_certified_header, is_incomplete_copy,
    read_or_rebuild_manifest,
};

/// Retention can remove a segment between the opening of the source and its copy.
const MAX_ATTEMPTS: usize = 3;
/// A copy reads one frame at a time.
const CACHE_BYTES: usize = 64 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BackupSummary {
    /// Above 1 if retention has pruned the source.
    pub first_height: u64,
    pub final_height: u64,
    pub snapshot_height: Option<u64>,
    /// Empty if [`Completeness::Whole`] was given.
    pub missing_ranges: Vec<RangeInclusive<u64>>,
    /// Whether a node can rebuild the state of `final_height` from this copy alone.
    pub has_state: bool,
    /// The source's final height, if the copy ends below it.
    pub source_height: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Completeness<'a> {
    /// Every final block that retention has not pruned, and a state from which a node can start.
    Whole,
    /// For a log whose missing or damaged blocks no node holds any more.
    AllowGaps,
    /// Like `Whole`, except for the heights whose loss the operator has accepted.
    ExceptLosses(&'a [RangeInclusive<u64>]),
    /// Like `AllowGaps`. If blocks above the snapshot are lost, the copy ends before them, so that a cluster can start.
    Executable,
    /// Like `AllowGaps`, and the copy ends at the last certified block up to this height.
    UpTo(u64),
}

impl Completeness<'_> {
    fn allows_gaps(self) -> bool {
        matches!(self, Self::AllowGaps | Self::Executable | Self::UpTo(_))
    }

    /// Returns whether the copy continues without the data that `error` affects.
    fn skips_error(self, error: &StorageError) -> bool {
        self.allows_gaps() && error.is_damage()
    }
}

/// Makes a whole copy with [`copy_log`].
pub fn create_backup(
    file_system: Arc<dyn FileSystem>,
    data_directory: &Path,
    backup_directory: &Path,
    genesis: Arc<Genesis>,
) -> Result<BackupSummary> {
    copy_log(file_system, data_directory, backup_directory, &EpochChain::new(genesis), Completeness::Whole)
}

/// Copies the log in `source_directory`, whose node may be running, to the empty `destination_directory`: a data
/// directory to a backup, or the reverse. A node starts from the copy with `DiskCondition::Restored`.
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
    let directory = Directory::new(file_system.clone(), source_directory);
    let open_source = || match open_archive_on(file_system.clone(), source_directory, genesis.clone()) {
        Err(error) if completeness.skips_error(&error) => open_damaged_log(directory.clone(), genesis),
        Err(StorageError::NoLog { .. }) if completeness.allows_gaps() && !is_incomplete_copy(&directory)? => {
            open_damaged_log(directory.clone(), genesis)
        }
        result => result,
    };
    let open_source = || open_source().and_then(include_last_segments);
    let mut source = open_source()?;
    if let Some(height) = source.get_fork_height().filter(|_| !completeness.allows_gaps()) {
        let reason = format!("the cluster's log has replaced its block at height {height}");
        return Err(StorageError::Incomplete { path: source_directory.into(), reason });
    }
    let destination = Directory::new(file_system.clone(), destination_directory);
    destination.create()?;
    let _lock = destination.lock()?;
    if is_incomplete_copy(&destination)? {
        remove_copied_files(&destination)?;
    }
    check_directory_is_empty(&destination)?;
    let mut attempt_count = 1;
    loop {
        let error = match copy_files(&source, &destination, known_epochs, completeness) {
            Ok(summary) => return Ok(summary),
            Err(error) => error,
        };
        if remove_copied_files(&destination).is_err()
            || attempt_count == MAX_ATTEMPTS
            || !matches!(error, StorageError::Incomplete { .. })
        {
            return Err(error);
        }
        let pruned_height = source.get_pruned_height();
        source = open_source()?;
        if source.get_pruned_height() == pruned_height {
            return Err(error);
        }
        attempt_count += 1;
    }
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
    destination: &Directory,
    known_epochs: &EpochChain,
    completeness: Completeness,
) -> Result<BackupSummary> {
    let (first_height, final_height) = (source.get_pruned_height() + 1, source.get_final_height());
    let source_snapshots = SnapshotStore::new(source.log.clone(), usize::MAX);
    let mut snapshot = source_snapshots.open_latest(final_height)?;
    let snapshot_height = snapshot.as_ref().map(|snapshot| snapshot.get_header().height);
    let check_summary = |missing_ranges| {
        let (has_state, source_height) = (true, None);
        let summary = BackupSummary {
            first_height,
            final_height,
            snapshot_height,
            missing_ranges,
            has_state,
            source_height,
        };
        match summary.find_defect(completeness) {
            Some(reason) => Err(StorageError::Incomplete { path: source.log.directory.path.clone(), reason }),
            None => Ok(summary),
        }
    };
    check_summary(source.list_missing_ranges())?;
    source.select_final_epochs(known_epochs)?;

    // A node would take log files without any manifest for a damaged disk, and start from them.
    let write_manifest = || {
        ContainerWriter::create(destination, MANIFEST_NAME, source.log.genesis.get_cluster_id())?
            .commit(INCOMPLETE_MANIFEST_NAME, &create_manifest(source))
    };
    write_manifest()?;
    let (segments, snapshots) = (destination.join(SEGMENT_DIRECTORY), destination.join(SNAPSHOT_DIRECTORY));
    segments.create()?;
    snapshots.create()?;
    copy_segments(source, &segments, completeness)?;
    seal_journal_blocks(source, segments.clone())?;
    // The source's node may have pruned or repaired a segment meanwhile, so only the copy tells what it holds.
    let copied_ranges = list_segments(&segments)?.current;
    let mut summary = check_summary(list_uncovered_heights(first_height..=final_height, &copied_ranges))?;
    let mut snapshot_header = None;
    while let Some(candidate) = snapshot.take() {
        let header = *candidate.get_header();
        let height = header.height;
        match candidate.copy_to(&snapshots) {
            Err(error) if completeness.skips_error(&error) && height > 0 => {
                tracing::error!("skipping a snapshot: {error}");
                snapshot = source_snapshots.open_latest(height - 1)?;
                summary.snapshot_height = snapshot.as_ref().map(|older| older.get_header().height);
            }
            result => snapshot_header = result.map(|()| Some(header))?,
        }
    }
    let executable_heights =
        find_executable_heights(&source.log.genesis, &copied_ranges, snapshot_header.as_ref());
    summary.has_state = executable_heights.contains(&final_height);
    if let Completeness::UpTo(last_height) = completeness
        && last_height < final_height
    {
        let run = coalesce_ranges(copied_ranges.iter().copied())
            .into_iter()
            .rfind(|it| it.first_height <= last_height);
        let first_height = run.map_or(1, |it| it.first_height).max(summary.snapshot_height.unwrap_or(0));
        let heights = first_height..=run.map_or(0, |it| it.last_height.min(last_height));
        let Some(height) = truncate_copy(source, &segments, heights)? else {
            let reason =
                format!("it has no certified block from height {first_height} to height {last_height}");
            return Err(StorageError::Incomplete { path: source.log.directory.path.clone(), reason });
        };
        write_manifest()?;
        (summary.final_height, summary.source_height) = (height, Some(final_height));
        summary.has_state = executable_heights.contains(&height);
    }
    if !summary.has_state
        && completeness == Completeness::Executable
        // Without its snapshot, the log would end at its oldest gap, however long ago that loss was.
        && (snapshot_header.is_some() || source_snapshots.list_heights()?.is_empty())
        && let Some(height) = truncate_copy(source, &segments, executable_heights)?
    {
        write_manifest()?;
        (summary.final_height, summary.source_height, summary.has_state) = (height, Some(final_height), true);
    }
    if !summary.has_state && !completeness.allows_gaps() {
        let reason = "it has no snapshot whose id window and later blocks are whole".into();
        return Err(StorageError::Incomplete { path: source.log.directory.path.clone(), reason });
    }
    let epochs = source.select_final_epochs(known_epochs)?;
    write_links(destination, &EpochChain::new(source.log.genesis.clone()), &epochs)?;
    destination.rename_file(INCOMPLETE_MANIFEST_NAME, MANIFEST_NAME)?;
    destination.sync()?;
    Ok(summary)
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
        discard_file(&range.format_file_name())?;
        copy_intact_blocks(source, range.first_height..=last_height, directory)?;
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

impl BackupSummary {
    fn find_defect(&self, completeness: Completeness) -> Option<String> {
        let lost_ranges = match completeness {
            Completeness::Whole => &[],
            Completeness::ExceptLosses(ranges) => ranges,
            Completeness::AllowGaps | Completeness::Executable | Completeness::UpTo(_) => return None,
        };
        let missing_ranges = subtract_ranges(self.missing_ranges.clone(), lost_ranges.to_vec());
        if self.final_height == 0 {
            Some("it holds no final block".into())
        } else if !missing_ranges.is_empty() {
            Some(format!("it lacks {}", format_heights(&missing_ranges)))
        } else if self.first_height > 1
            && self.snapshot_height.is_none_or(|height| height < self.first_height)
        {
            Some(format!("it begins at height {} and has no readable snapshot above that", self.first_height))
        } else {
            None
        }
    }
}

/// `destination` held no log files before the copy.
fn remove_copied_files(destination: &Directory) -> Result<()> {
    match destination.rename_file(MANIFEST_NAME, INCOMPLETE_MANIFEST_NAME) {
        Err(error) if error.is_file_missing() => {}
        result => result?,
    }
    destination.sync()?;
    for directory in
        [SEGMENT_DIRECTORY, SNAPSHOT_DIRECTORY, EPOCH_DIRECTORY].map(|name| destination.join(name))
    {
        let names = directory.list_files()?;
        names.iter().try_for_each(|name| directory.remove_file(name))?;
        if !names.is_empty() {
            directory.sync()?;
        }
    }
    destination.remove_file(INCOMPLETE_MANIFEST_NAME)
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
        pruned_height: state.pruned_height,
        ..Manifest::new(Condition::Restored)
    }
}
