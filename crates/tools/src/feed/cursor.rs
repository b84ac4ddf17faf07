//! The feed's progress, in a file of its own, so that it outlives the rotation of the output.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use attestlog_clock::read_boot_id;
use attestlog_config::files::{PRIVATE_MODE, sync_parent};
use attestlog_types::Hash;
use serde::{Deserialize, Serialize};

/// One sector, which a disk writes atomically, so the record is overwritten in place.
const RECORD_BYTES: usize = 512;
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Each position is that of the next entry. `synced <= written <= pending`.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Cursor {
    pub cluster_id: Hash,
    /// The highest block seen, which the log must still contain.
    pub height: u64,
    pub hash: Hash,
    /// The entries before it are on disk.
    pub synced: u64,
    /// The entries before it are in the page cache, so it holds only during `boot_id`.
    pub written: u64,
    /// The end of the write that may be in progress.
    pub pending: u64,
    pub boot_id: Option<String>,
    /// The output file, and the position of its first line.
    pub inode: u64,
    pub first: u64,
    pub synced_bytes: u64,
    /// Of the last write to the output, in microseconds since the Unix epoch.
    pub time_us: u64,
    /// The output's creation time, which distinguishes it from a later file with the same inode number.
    pub birth_us: Option<u64>,
    /// When the output was last empty, by the file system's clock. No older file is its copy. 0 if release 0.2.0
    /// began the output.
    #[serde(default)]
    pub start_us: u64,
    /// False once the feed has stopped with its output intact and synced.
    #[serde(default)]
    pub is_running: bool,
    /// Whether `--resume-from` chose `first`. An option that stays on the command line must not apply again.
    #[serde(default)]
    pub is_chosen: bool,
    /// Whether the output was deleted after a program had read it without its last write.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_moved: bool,
}

impl Cursor {
    /// Returns whether a power loss may have dropped writes to the output or to this cursor.
    pub fn may_have_lost_writes(&self) -> bool {
        let is_same_boot = self.boot_id.is_some() && self.boot_id == read_boot_id();
        !is_same_boot && (self.synced < self.pending || self.is_running && self.boot_id.is_some())
    }

    pub fn describes_file(&self, metadata: &Metadata) -> bool {
        metadata.ino() == self.inode
            && (self.birth_us.is_none() || self.birth_us == get_birth_time_us(metadata))
    }
}

/// Returns `None` if the file system does not record it.
pub fn get_birth_time_us(metadata: &Metadata) -> Option<u64> {
    Some(metadata.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_micros() as u64)
}

pub fn get_change_time_us(metadata: &Metadata) -> u64 {
    convert_file_time(metadata.ctime(), metadata.ctime_nsec())
}

pub fn get_modification_time_us(metadata: &Metadata) -> u64 {
    convert_file_time(metadata.mtime(), metadata.mtime_nsec())
}

fn convert_file_time(seconds: i64, nanoseconds: i64) -> u64 {
    seconds.saturating_mul(1_000_000).saturating_add(nanoseconds / 1000).max(0) as u64
}

pub fn get_default_cursor_path(output_path: &Path) -> PathBuf {
    output_path.with_added_extension("cursor")
}

/// Its lock keeps a second feed out, also while the output is being rotated.
pub struct CursorFile {
    pub path: PathBuf,
    pub file: File,
}

impl CursorFile {
    /// Also returns the stored cursor, unless the file is new.
    pub fn open(path: &Path) -> Result<(Self, Option<Cursor>)> {
        let file = open_locked(File::options().write(true), path)?;
        let text = io::read_to_string(&file).with_context(|| format!("cannot read {}", path.display()))?;
        // A power loss before the first sync can leave zero bytes.
        let text = Some(text.trim_matches('\0')).filter(|text| !text.is_empty());
        let cursor = text.map(serde_json::from_str).transpose();
        let cursor = cursor.with_context(|| format!("{} is not the cursor of a feed", path.display()))?;
        Ok((Self { path: path.to_owned(), file }, cursor))
    }

    pub fn write_cursor(&self, cursor: &Cursor) -> Result<()> {
        let record = format!("{:1$}\n", serde_json::to_string(cursor)?, RECORD_BYTES - 1);
        self.file
            .write_all_at(record.as_bytes(), 0)
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// Opens or durably creates a private file for reading and for what `options` adds, and locks it.
pub fn open_locked(options: &mut std::fs::OpenOptions, path: &Path) -> Result<File> {
    let name = path.display();
    let file = options
        .read(true)
        .create(true)
        .mode(PRIVATE_MODE)
        .open(path)
        .with_context(|| format!("cannot open {name}"))?;
    // Another feed holds the lock for a moment when it checks whether this is a live output.
    let retry_lock = |_| {
        std::thread::sleep(LOCK_RETRY_DELAY);
        file.try_lock()
    };
    file.try_lock()
        .or_else(retry_lock)
        .with_context(|| format!("cannot lock {name}; another feed may be writing it"))?;
    sync_parent(path).with_context(|| format!("cannot sync the directory of {name}"))?;
    Ok(file)
}
