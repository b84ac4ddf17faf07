//! The node's record of one archive: the objects that it has read back, and those that failed.
//!
//! Each day's prefix has an append-only file of names, so the record is listed like an archive and little of it stays in memory.
//! A line that is lost or damaged costs only another read-back.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use attestlog_config::files;
use attestlog_storage::Cache;
use attestlog_types::Domain;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::catalog::{NameSource, ObjectPrefix, parse_names};
use crate::error::{ArchiveError, Result};
use crate::location::Location;
use crate::name::{ObjectName, format_object_prefix};
use crate::store::Listing;

const RECORD_DOMAIN: Domain = Domain::new("attestlog/archive/record");
/// About 80 days.
const CACHE_BYTES: usize = 8 << 20;
const DEFECTS_FILE_NAME: &str = "defects.json";

/// Why an object failed its latest verification.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Defect {
    pub reason: String,
    /// The object is valid, but has other blocks than the node's log.
    pub is_foreign: bool,
}

pub(super) struct Record {
    pub directory: PathBuf,
    state: Mutex<RecordState>,
    /// Its lock comes first, and is held while a file is read or extended.
    parsed_days: Mutex<Cache<ObjectPrefix, Arc<[ObjectName]>>>,
}

#[derive(Default)]
struct RecordState {
    /// By path.
    defects: BTreeMap<String, Defect>,
    /// The paths that could not be appended. Pruning must go on while the disk is full.
    unsaved_paths: BTreeSet<String>,
    changed_prefixes: BTreeSet<String>,
}

fn compute_digest(text: &str) -> String {
    RECORD_DOMAIN.hash_bytes(text.as_bytes()).to_string()[..16].into()
}

fn split_path(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or_default()
}

impl Record {
    pub fn open(parent: &Path, location: &Location) -> Self {
        let directory = parent.join(compute_digest(&location.to_string()));
        let bytes = fs::read(directory.join(DEFECTS_FILE_NAME)).unwrap_or_default();
        let defects = serde_json::from_slice(&bytes).unwrap_or_default();
        Self {
            directory,
            state: Mutex::new(RecordState { defects, ..RecordState::default() }),
            parsed_days: Mutex::new(Cache::new(CACHE_BYTES, usize::MAX)),
        }
    }

    pub fn add_name(&self, name: &ObjectName) {
        let mut parsed_days = self.parsed_days.lock();
        parsed_days.remove(&(name.incarnation, name.day));
        let mut state = self.state.lock();
        state.changed_prefixes.insert(name.format_prefix());
        state.unsaved_paths.insert(name.format_path());
        state.unsaved_paths.retain(|path| self.append_path(path).is_err());
    }

    fn append_path(&self, path: &str) -> io::Result<()> {
        let (prefix, file_name) = split_path(path);
        fs::create_dir_all(self.directory.join(split_path(prefix).0))?;
        let mut file = File::options().create(true).append(true).open(self.directory.join(prefix))?;
        // The line break comes first, so that a torn line spoils no later one.
        file.write_all(format!("\n{file_name} {}", compute_digest(path)).as_bytes())?;
        file.sync_data()
    }

    pub fn has_defect(&self, name: &ObjectName) -> bool {
        let defects = &self.state.lock().defects;
        !defects.is_empty() && defects.contains_key(&name.format_path())
    }

    pub fn list_defects(&self) -> Vec<(ObjectName, Defect)> {
        let defects = self.state.lock().defects.clone().into_iter();
        defects.filter_map(|(path, defect)| Some((ObjectName::parse_path(&path)?, defect))).collect()
    }

    pub fn set_defect(&self, name: &ObjectName, defect: Option<Defect>) {
        let mut state = self.state.lock();
        let previous = match defect.clone() {
            Some(defect) => state.defects.insert(name.format_path(), defect),
            None => state.defects.remove(&name.format_path()),
        };
        if previous != defect {
            state.changed_prefixes.insert(name.format_prefix());
            let text = serde_json::to_string_pretty(&state.defects).expect("the keys are strings");
            if let Err(error) = files::write_file(&self.directory.join(DEFECTS_FILE_NAME), &text) {
                tracing::warn!("cannot record the state of an archived object: {error:#}");
            }
        }
    }

    /// Makes the next pass list the prefix of `name` again.
    pub fn mark_changed(&self, name: &ObjectName) {
        self.state.lock().changed_prefixes.insert(name.format_prefix());
    }

    pub fn has_changes(&self) -> bool {
        !self.state.lock().changed_prefixes.is_empty()
    }

    pub fn take_changed_prefixes(&self) -> BTreeSet<String> {
        std::mem::take(&mut self.state.lock().changed_prefixes)
    }

    fn read_listing(&self, prefix: &str) -> io::Result<Listing> {
        let path = self.directory.join(prefix);
        if path.is_dir() {
            let names = fs::read_dir(path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into()));
            return Ok(Listing { prefixes: names.collect::<io::Result<_>>()?, objects: Vec::new() });
        }
        let parse_line = |line: &str| {
            let (file_name, digest) = line.split_once(' ')?;
            (compute_digest(&format!("{prefix}/{file_name}")) == digest).then(|| file_name.to_owned())
        };
        let objects = String::from_utf8_lossy(&fs::read(path)?).lines().filter_map(parse_line).collect();
        Ok(Listing { prefixes: Vec::new(), objects })
    }
}

impl NameSource for Record {
    fn list_objects(&self, prefix: ObjectPrefix) -> Result<Arc<[ObjectName]>> {
        let mut parsed_days = self.parsed_days.lock();
        if let Some(names) = parsed_days.get(&prefix) {
            return Ok(names);
        }
        let names = parse_names(prefix, &self.list_names(&format_object_prefix(prefix.0, prefix.1))?.objects);
        parsed_days.insert(prefix, names.clone(), size_of_val(&*names));
        Ok(names)
    }

    fn has_tails(&self) -> bool {
        false
    }

    fn list_names(&self, prefix: &str) -> Result<Listing> {
        let mut listing = match self.read_listing(prefix) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Listing::default(),
            result => result
                .map_err(|error| ArchiveError::new_unavailable("read", self.directory.display(), error))?,
        };
        for (day_prefix, file_name) in self.state.lock().unsaved_paths.iter().map(|path| split_path(path)) {
            let (parent, day) = split_path(day_prefix);
            if day_prefix == prefix {
                listing.objects.push(file_name.into());
            } else if parent == prefix && !listing.prefixes.iter().any(|name| name == day) {
                listing.prefixes.push(day.into());
            }
        }
        Ok(listing)
    }
}
