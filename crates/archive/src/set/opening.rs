//! Opens a node's archive. A writer first converts one of release 0.3.0, or begins one in an empty location.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use attestlog_types::epoch::EpochChain;

use super::{ArchiveSet, Member};
use crate::archive::Archive;
use crate::error::{ArchiveError, Result};
use crate::import::import_in_place;
use crate::location::Location;
use crate::store::Store;

/// Release 0.3.0 wrote it, within the data directory, if the node had an `archive_directory`.
const RELEASED_RECORD_PATH: &str = "segments/archive-record";

impl ArchiveSet {
    /// Sets whether a writer begins an archive in an empty location.
    pub fn set_may_begin_archives(&self, is_allowed: bool) {
        self.may_begin_archives.store(is_allowed, Relaxed);
    }
}

impl Member {
    /// The settings cannot resolve a link, because its volume may hang.
    fn check_resolved_directory(&self, set: &ArchiveSet) -> Result<()> {
        let Location::Directory(path) = &self.location else { return Ok(()) };
        let path = path
            .canonicalize()
            .map_err(|error| ArchiveError::new_unavailable("open", &self.location, error))?;
        let data_directory = self.get_data_directory().and_then(|it| it.canonicalize().ok());
        let first =
            set.resolved_directories.lock().entry(path.clone()).or_insert(self.location.clone()).clone();
        let problem = match data_directory {
            Some(data_directory) if path.starts_with(&data_directory) => {
                "must lie outside data_directory".into()
            }
            _ if first != self.location => format!("so does the archive {first}"),
            _ => return Ok(()),
        };
        Err(ArchiveError::InvalidSettings(format!("it leads to {path:?}, but {problem}")))
    }

    fn import_old_archive(&self, path: &Path, set: &ArchiveSet, epochs: &EpochChain) -> Result<()> {
        match self.pool.install(|| import_in_place(path, epochs, set.settings.limits)) {
            Ok(summary) => summary.iter().for_each(|it| tracing::info!("imported {}: {it:?}", self.location)),
            Err(ArchiveError::Source(error)) => {
                return Err(ArchiveError::new_unavailable("import", &self.location, error));
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn find_released_record(&self, set: &ArchiveSet) -> Option<PathBuf> {
        let is_own =
            set.settings.archive_directory.clone().map(Location::Directory).as_ref() == Some(&self.location);
        Some(self.get_data_directory()?.join(RELEASED_RECORD_PATH)).filter(|path| is_own && path.exists())
    }

    /// Returns a path that shows that the node has used an archive in this directory.
    fn find_evidence_of_use(&self, set: &ArchiveSet) -> Option<PathBuf> {
        let is_recorded = matches!(self.location, Location::Directory(_)) && self.record.directory.exists();
        is_recorded.then(|| self.record.directory.clone()).or_else(|| self.find_released_record(set))
    }

    fn get_data_directory(&self) -> Option<&Path> {
        self.record.directory.ancestors().nth(2)
    }

    pub(super) fn open_archive(&self, set: &ArchiveSet, epochs: &EpochChain) -> Result<Arc<Archive>> {
        if let Some(archive) = self.state.lock().archive.clone() {
            return Ok(archive);
        }
        // An empty directory that has held this archive is most likely the mount point of a volume that has gone.
        let evidence = self.find_evidence_of_use(set);
        let may_create = self.is_written && evidence.is_none() && set.may_begin_archives.load(Relaxed);
        let call = self.pending_calls.begin_call();
        if let (Location::Directory(path), true) = (&self.location, may_create) {
            std::fs::create_dir_all(path)
                .and_then(|()| attestlog_config::files::sync_parent(path))
                .map_err(|error| ArchiveError::new_unavailable("create", &self.location, error))?;
        }
        let store = Store::connect(&self.location, set.settings.variables.clone())?;
        self.check_resolved_directory(set)?;
        drop(call);
        if let (Location::Directory(path), true) = (&self.location, self.is_written) {
            self.import_old_archive(path, set, epochs)?;
        }
        let (store, cluster_id) =
            (store.with_pending_calls(self.pending_calls.clone()), epochs.get_genesis().get_cluster_id());
        let archive = match may_create {
            true => Archive::open_or_create(store, cluster_id),
            false => Archive::open(store, cluster_id),
        };
        let archive = Arc::new(archive.map_err(|error| match (error, evidence) {
            (ArchiveError::NoArchive { url }, Some(record_path)) if self.is_written => {
                ArchiveError::Vanished { url, record_path }
            }
            (error, _) => error,
        })?);
        // A full disk must not stop the read-backs that free it.
        if std::fs::create_dir_all(&self.record.directory).is_ok() {
            let _ = self.find_released_record(set).map(std::fs::remove_file);
        }
        self.state.lock().archive = Some(archive.clone());
        Ok(archive)
    }
}
