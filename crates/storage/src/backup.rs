//! Online backup and restore.
//!
//! A backup holds the final blocks and the latest snapshot, and no voting state. Its manifest says
//! `Restored`, so a node treats it as an amnesiac's disk however it was copied into place.

use std::path::Path;
use std::sync::Arc;

use attestlog_types::Genesis;

use crate::archive::open_archive_on;
use crate::catalog::{Catalog, SEGMENT_DIRECTORY, list_segments};
use crate::config::StorageConfig;
use crate::error::Result;
use crate::file_system::{Directory, FileSystem};
use crate::manifest::{Condition, Manifest};
use crate::reader::LogReader;
use crate::segment::SegmentWriter;
use crate::snapshot::{SNAPSHOT_DIRECTORY, SnapshotStore};
use crate::store::lock_empty_directory;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BackupSummary {
    pub final_height: u64,
    pub snapshot_height: Option<u64>,
}

/// Copies the log in `data_directory`, whose node may be running, to the empty `backup_directory`.
/// Every byte is verified on the way. The manifest comes last, so an interrupted backup cannot be opened.
pub fn create_backup(
    file_system: Arc<dyn FileSystem>,
    data_directory: &Path,
    backup_directory: &Path,
    genesis: Arc<Genesis>,
) -> Result<BackupSummary> {
    let source = open_archive_on(file_system.clone(), data_directory, genesis.clone())?;
    let final_height = source.get_final_height();
    let snapshot = SnapshotStore::new(source.log.clone(), usize::MAX).open_latest(final_height)?;
    let snapshot_height = snapshot.as_ref().map(|snapshot| snapshot.get_header().height);

    let destination = Directory::new(file_system, backup_directory);
    let _lock = lock_empty_directory(&destination)?;
    let (segments, snapshots) = (destination.join(SEGMENT_DIRECTORY), destination.join(SNAPSHOT_DIRECTORY));
    segments.create()?;
    snapshots.create()?;
    source.verify_segments(1..=source.get_final_height(), Some(&segments))?;
    seal_journal_blocks(&source, segments)?;
    if let Some(snapshot) = snapshot {
        snapshot.copy_to(&snapshots)?;
    }
    create_manifest(&source).write(&destination, genesis.get_cluster_id())?;
    Ok(BackupSummary { final_height, snapshot_height })
}

/// Copies a backup to the empty `data_directory`. The node then starts with `DiskCondition::Restored`.
pub fn restore_backup(
    file_system: Arc<dyn FileSystem>,
    backup_directory: &Path,
    data_directory: &Path,
    genesis: Arc<Genesis>,
) -> Result<BackupSummary> {
    create_backup(file_system, backup_directory, data_directory, genesis)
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
    checkpoints.extend(journal_checkpoints.filter_map(|entry| entry.to_certified_header()));
    Manifest {
        sealed: state.chain.get_tip().to_certified_header(),
        checkpoints,
        pruned_height: state.pruned_height,
        ..Manifest::new(Condition::Restored)
    }
}
