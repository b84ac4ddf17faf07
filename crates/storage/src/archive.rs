//! Opens a log without locking or changing it.

use std::path::Path;
use std::sync::Arc;

use attestlog_types::Genesis;
use attestlog_types::record::RecoveredState;

use crate::catalog::SEGMENT_DIRECTORY;
use crate::error::{Result, StorageError};
use crate::file_system::{Directory, FileSystem, RealFileSystem};
use crate::journal::{JOURNAL_DIRECTORY, ScanMode, replay_journal};
use crate::log::{Log, LogState, list_stable_segments};
use crate::manifest::Manifest;
use crate::reader::LogReader;

/// Enough for the spans that 32 threads read at once.
const CACHE_BYTES: usize = 384 << 20;
const MAX_SCAN_ATTEMPTS: usize = 10;

/// Opens an archive directory, a backup, or the data directory of a node that may be running. The
/// final height stays what it was at the call. Damage to the journal fails the call.
pub fn open_archive(path: &Path, genesis: Arc<Genesis>) -> Result<LogReader> {
    open_archive_on(Arc::new(RealFileSystem), path, genesis)
}

/// Like [`open_archive`], on any file system.
pub fn open_archive_on(
    file_system: Arc<dyn FileSystem>,
    path: &Path,
    genesis: Arc<Genesis>,
) -> Result<LogReader> {
    Ok(LogReader { log: Arc::new(open_read_only(Directory::new(file_system, path), genesis)?) })
}

/// Returns what a node would recover from the data directory at `path`.
pub fn read_recovered_state(path: &Path, genesis: Arc<Genesis>) -> Result<RecoveredState> {
    open_archive(path, genesis)?.read_recovered_state()
}

fn open_read_only(directory: Directory, genesis: Arc<Genesis>) -> Result<Log> {
    let journal_directory = directory.join(JOURNAL_DIRECTORY);
    let mut previous_failure = None;
    let mut attempt_count = 0;
    loop {
        let manifest = Manifest::read(&directory, genesis.get_cluster_id())
            .map_err(|error| attribute_manifest_damage(&directory, error))?;
        let manifest = manifest.ok_or_else(|| StorageError::NoLog { path: directory.path.clone() })?;
        let replay = replay_journal(&journal_directory, &genesis, &manifest, ScanMode::Shared)?;
        let Some(damage) = replay.new_damage.or(replay.unused_space_damage) else {
            let segments = list_stable_segments(&directory.join(SEGMENT_DIRECTORY))?;
            let mut state = LogState::new(replay.chain, &segments, &manifest);
            (state.condition, state.safety) = (replay.carried.condition, replay.carried.safety);
            return Ok(Log::new(genesis, directory, None, state, CACHE_BYTES));
        };
        // A scan that races with the node's writes sees false damage, but not the same twice.
        attempt_count += 1;
        let failure = Some((manifest, damage.clone()));
        if failure == previous_failure || attempt_count == MAX_SCAN_ATTEMPTS {
            return Err(damage.narrow_heights(&journal_directory).into());
        }
        previous_failure = failure;
    }
}

/// The manifest holds the header and the certificate of the last sealed height.
fn attribute_manifest_damage(directory: &Directory, error: StorageError) -> StorageError {
    let segments = list_stable_segments(&directory.join(SEGMENT_DIRECTORY)).unwrap_or_default();
    let height = segments.last().map_or(1, |range| range.last_height);
    error.with_heights(height, height)
}
