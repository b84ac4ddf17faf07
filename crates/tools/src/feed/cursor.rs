//! The feed's progress, in a file of its own, so that it outlives the rotation of the output.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use attestlog_clock::read_boot_id;
use attestlog_config::files::{PRIVATE_MODE, sync_parent};
use attestlog_types::Hash;
use serde::{Deserialize, Serialize};

/// One sector, which a disk writes atomically, so the record is overwritten in place.
const RECORD_BYTES: usize = 512;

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
}

impl Cursor {
    /// Returns the position before which every entry has certainly reached an output file.
    pub fn get_delivered_position(&self) -> u64 {
        if self.boot_id.is_some() && self.boot_id == read_boot_id() { self.written } else { self.synced }
    }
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
    file.try_lock().with_context(|| format!("cannot lock {name}; another feed may be writing it"))?;
    sync_parent(path).with_context(|| format!("cannot sync the directory of {name}"))?;
    Ok(file)
}
