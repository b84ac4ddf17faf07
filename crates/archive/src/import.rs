//! Converts the archives and backups of release 0.3.0 and earlier, which are directories of segments.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use attestlog_storage::{Completeness, FileSystem, LogReader, RealFileSystem, StorageError, open_copied_log};
use attestlog_types::epoch::EpochChain;
use attestlog_types::holdings::subtract_ranges;

use crate::archive::Archive;
use crate::backup::copy_snapshot;
use crate::copier::{LogCopier, ReportProgress};
use crate::error::{ArchiveError, Result};
use crate::location::Location;
use crate::object::ObjectLimits;
use crate::reader::ArchiveReader;
use crate::store::Store;

/// Receives the old files after an import in place.
const IMPORTED_DIRECTORY: &str = "imported";
/// In the order in which they move. Without the first, the import is known to be complete.
const OLD_NAMES: [&str; 4] = ["segments", "snapshots", "epochs", "manifest"];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ImportSummary {
    /// The source's heights that the archive now holds.
    pub ranges: Vec<RangeInclusive<u64>>,
    /// The source's other heights: damaged, below a gap without a certificate, or expired.
    pub skipped_ranges: Vec<RangeInclusive<u64>>,
}

/// Adds every provable block of the log in `path` to `archive` as permanent objects, and its latest snapshot. It runs on
/// the current rayon pool, reads everything back, and continues where an earlier call was killed.
pub fn import_log(
    archive: &Archive,
    path: &Path,
    known_epochs: &EpochChain,
    limits: ObjectLimits,
    report_progress: ReportProgress,
) -> Result<ImportSummary> {
    copy_log(archive, &open_source(path, known_epochs)?, known_epochs, limits, report_progress)
}

/// Like [`import_log`], into the same `directory`, and then moves the old files to its subdirectory `imported`. Returns `None`
/// if `directory` has no old archive.
pub fn import_in_place(
    directory: &Path,
    known_epochs: &EpochChain,
    limits: ObjectLimits,
) -> Result<Option<ImportSummary>> {
    let create_error = |action| move |error| StorageError::Io { action, path: directory.into(), error };
    let has_file = |name: &str| directory.join(name).try_exists().map_err(create_error("read"));
    if !(has_file("segments")? || has_file("manifest")?) {
        return Ok(None);
    }
    // A data directory is no archive, and neither is the directory of a running release.
    let lock = RealFileSystem.lock_directory(directory).map_err(create_error("lock"))?;
    let _lock = lock.ok_or_else(|| StorageError::Locked { path: directory.into() })?;
    if has_file("journal")? {
        return Err(ArchiveError::NotEmpty { url: directory.display().to_string() });
    }
    let source = match has_file("segments")?.then(|| open_source(directory, known_epochs)) {
        // A release created `segments` before it had anything to archive.
        None | Some(Err(StorageError::NoLog { .. })) => None,
        Some(source) => Some(source?),
    };
    let store = Store::connect(&Location::Directory(directory.into()), [])?;
    let archive = Archive::create(store, known_epochs.get_genesis().get_cluster_id())?;
    let report_progress =
        |done, total| tracing::info!("imported {done} of {total} blocks in {}", directory.display());
    let summary = source
        .map(|source| copy_log(&archive, &source, known_epochs, limits, &report_progress))
        .transpose()?;
    let target = directory.join(IMPORTED_DIRECTORY);
    RealFileSystem.create_directory(&target).map_err(create_error("write"))?;
    for name in OLD_NAMES {
        if has_file(name)? {
            RealFileSystem
                .rename_file(&directory.join(name), &target.join(name))
                .map_err(create_error("write"))?;
            [&target, directory]
                .iter()
                .try_for_each(|path| RealFileSystem.sync_directory(path))
                .map_err(create_error("sync"))?;
        }
    }
    Ok(summary)
}

fn open_source(path: &Path, known_epochs: &EpochChain) -> Result<LogReader, StorageError> {
    open_copied_log(Arc::new(RealFileSystem), path, known_epochs.get_genesis(), Completeness::AllowGaps)
}

fn copy_log(
    archive: &Archive,
    source: &LogReader,
    known_epochs: &EpochChain,
    limits: ObjectLimits,
    report_progress: ReportProgress,
) -> Result<ImportSummary> {
    let epochs = &source.select_final_epochs(known_epochs)?;
    LogCopier { archive, source, epochs, limits, writes_tail: false, skips_damage: true, report_progress }
        .copy_blocks()?;
    let reader = ArchiveReader::new(archive, epochs.clone())?;
    copy_snapshot(&reader, source, source.open_latest_snapshot()?, Completeness::AllowGaps)?;
    // An old archive's segments may reach above its last certificate.
    let uncertified_heights = source.get_final_height() + 1..=source.get_stored_height();
    let held_ranges =
        Vec::from_iter(source.get_ranges().iter().map(|it| it.get_heights()).chain([uncertified_heights]));
    let archived_ranges = reader.list_ranges(1..=u64::MAX)?.into_iter().map(|range| range.get_heights());
    let skipped_ranges = subtract_ranges(held_ranges.clone(), archived_ranges);
    Ok(ImportSummary { ranges: subtract_ranges(held_ranges, skipped_ranges.clone()), skipped_ranges })
}
