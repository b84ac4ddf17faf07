//! A backup: an archive that is brought up to a node's head, with its latest snapshot.

use std::path::Path;
use std::sync::Arc;

use attestlog_storage::{
    BackupSummary, Completeness, FileSystem, LogReader, Snapshot, StorageError, coalesce_ranges,
    open_copied_log,
};
use attestlog_types::Header;
use attestlog_types::epoch::EpochChain;

use crate::archive::Archive;
use crate::copier::{LogCopier, ReportProgress};
use crate::error::{ArchiveError, Result};
use crate::object::ObjectLimits;
use crate::reader::ArchiveReader;

/// Retention can remove a segment between the opening of the source and its copy.
const MAX_ATTEMPT_COUNT: usize = 3;

/// Adds what `archive` lacks of the log in `path`, whose node may be running, and reads that back. `completeness` applies
/// to both together. `known_epochs` supplies the proofs that the source has lost.
pub fn write_backup(
    archive: &Archive,
    (file_system, path): (Arc<dyn FileSystem>, &Path),
    known_epochs: &EpochChain,
    completeness: Completeness,
    limits: ObjectLimits,
    report_progress: ReportProgress,
) -> Result<BackupSummary> {
    let open_source = || open_copied_log(file_system.clone(), path, known_epochs.get_genesis(), completeness);
    let (mut source, mut attempt_count) = (open_source()?, 1);
    loop {
        let (epochs, pruned_height) =
            (&source.select_final_epochs(known_epochs)?, source.get_pruned_height());
        let skips_damage = completeness.allows_gaps();
        let copier = LogCopier {
            archive,
            source: &source,
            epochs,
            limits,
            writes_tail: true,
            skips_damage,
            report_progress,
        };
        let error = match copy_log(&copier, path, completeness) {
            Err(error @ ArchiveError::Source(_)) if attempt_count < MAX_ATTEMPT_COUNT => error,
            result => return result,
        };
        source = open_source()?;
        if source.get_pruned_height() == pruned_height {
            return Err(error);
        }
        attempt_count += 1;
    }
}

fn copy_log(copier: &LogCopier, path: &Path, completeness: Completeness) -> Result<BackupSummary> {
    let LogCopier { archive, source, epochs, .. } = *copier;
    let (genesis, head) = (epochs.get_genesis(), source.get_final_header());
    let snapshot = source.open_latest_snapshot()?;

    let reader = ArchiveReader::new(archive, epochs.clone())?;
    let mut ranges = reader.list_ranges(1..=head.height)?;
    let first_height = (reader.find_first_height()?.unwrap_or(u64::MAX))
        .min(source.get_pruned_height() + 1)
        .max(archive.read_expired_height()? + 1);
    ranges.extend(source.get_ranges());
    ranges.sort_unstable_by_key(|range| range.first_height);
    let headers = [snapshot.as_ref().map(|it| *it.get_header()), find_snapshot_header(&reader, head.height)?];
    let header = headers.iter().flatten().max_by_key(|header| header.height);
    let expected = BackupSummary::new(genesis, first_height..=head.height, &coalesce_ranges(ranges), header);
    expected.check(path, completeness)?;

    let skipped_ranges = copier.copy_blocks()?;
    copy_snapshot(&reader, source, snapshot, completeness)?;

    let reader = ArchiveReader::new(archive, epochs.clone())?;
    let (ranges, header) =
        (reader.list_ranges(1..=head.height)?, find_snapshot_header(&reader, head.height)?);
    let summary = BackupSummary::new(genesis, first_height..=head.height, &ranges, header.as_ref());
    if !completeness.allows_gaps() {
        summary
            .check(path, Completeness::ExceptLosses(&[expected.missing_ranges, skipped_ranges].concat()))?;
    }
    reader.record_backup(first_height, &head).map(|()| summary)
}

fn find_snapshot_header(reader: &ArchiveReader, max_height: u64) -> Result<Option<Header>> {
    let names = reader.list_snapshots()?.into_iter().filter(|name| name.height <= max_height);
    reader.iter_snapshots(names).next().map(|state| Ok(state?.finality.header)).transpose()
}

/// Copies `snapshot`, or an earlier one of `source` if `completeness` permits.
pub(crate) fn copy_snapshot(
    reader: &ArchiveReader,
    source: &LogReader,
    mut snapshot: Option<Snapshot>,
    completeness: Completeness,
) -> Result<()> {
    while let Some(candidate) = snapshot.filter(|it| it.get_header().height > 0) {
        let (height, manifest) = (candidate.get_header().height, candidate.get_manifest());
        let result = source.read_finality_proof(height).map_err(ArchiveError::from).and_then(|finality| {
            reader.archive.write_snapshot(&finality, manifest, |index| Ok(candidate.read_chunk_bytes(index)?))
        });
        match result {
            Ok(()) => {
                let names = reader.list_snapshots()?.into_iter().filter(|name| name.height == height);
                return reader.iter_snapshots(names).take(1).try_for_each(|state| state?.read_back_chunks());
            }
            // No certificate proves a snapshot just below a gap.
            Err(ArchiveError::Source(error @ StorageError::NotHeld { .. })) => {
                tracing::error!("skipping a snapshot: {error}")
            }
            Err(ArchiveError::Source(error)) if completeness.skips_error(&error) => {
                tracing::error!("skipping a snapshot: {error}");
            }
            Err(error) => return Err(error),
        }
        snapshot = source.open_snapshot_up_to(height - 1)?;
    }
    Ok(())
}
