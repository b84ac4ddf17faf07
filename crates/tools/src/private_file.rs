//! Files that hold ledger data. Only their owner can read new ones, and a replacement never widens access.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, Mode, OFlags};
use tempfile::TempPath;

pub const PRIVATE_MODE: u32 = 0o600;

/// One sync of a whole export would delay the votes of nodes on the same disk. See `journal/exports.md`.
const SYNC_INTERVAL_BYTES: usize = 4 << 20;

/// A file that appears at its path, complete and durable, only on [`Self::commit`].
pub struct PrivateFile {
    path: PathBuf,
    file: File,
    /// `None` while the file has no name, so that a killed process leaves nothing behind.
    temporary_path: Option<TempPath>,
    unsynced_bytes: usize,
}

impl PrivateFile {
    /// Creates missing parent directories. If `path` is a symbolic link, its target is replaced.
    pub fn create(path: &Path) -> Result<Self> {
        let path = fs::canonicalize(path).unwrap_or_else(|_| path.to_owned());
        let previous = fs::metadata(&path).ok();
        ensure!(previous.as_ref().is_none_or(Metadata::is_file), "{} is not a regular file", path.display());
        let (file, temporary_path) =
            create_temporary_file(get_directory(&path)).with_context(|| describe_write_error(&path))?;
        if let Some(previous) = previous {
            copy_access(&previous, &file).with_context(|| describe_write_error(&path))?;
        }
        Ok(Self { path, file, temporary_path, unsynced_bytes: 0 })
    }

    /// Replaces `self`'s path and then that of `summary`, which describes it. A crash never leaves a
    /// summary beside another version of the file.
    pub fn commit_with_summary(mut self, mut summary: Self) -> Result<()> {
        self.prepare_commit()?;
        summary.prepare_commit()?;
        if summary.path.exists() {
            fs::remove_file(&summary.path)
                .and_then(|()| sync_directory_of(&summary.path))
                .with_context(|| describe_write_error(&summary.path))?;
        }
        self.commit()?;
        summary.commit()
    }

    pub fn commit(mut self) -> Result<()> {
        self.prepare_commit()?;
        let temporary_path = self.temporary_path.expect("prepare_commit names the file");
        (temporary_path.persist(&self.path).map_err(io::Error::from))
            .and_then(|()| sync_directory_of(&self.path))
            .with_context(|| describe_write_error(&self.path))
    }

    /// Does the steps that can fail for lack of space: syncs the file and gives it a temporary name.
    fn prepare_commit(&mut self) -> Result<()> {
        self.file.sync_all().with_context(|| describe_write_error(&self.path))?;
        if self.temporary_path.is_none() {
            let source = format!("/proc/self/fd/{}", self.file.as_raw_fd());
            let link =
                |name: &Path| Ok(rustix::fs::linkat(CWD, &source, CWD, name, AtFlags::SYMLINK_FOLLOW)?);
            let linked = tempfile::Builder::new().make_in(get_directory(&self.path), link);
            self.temporary_path =
                Some(linked.with_context(|| describe_write_error(&self.path))?.into_temp_path());
        }
        Ok(())
    }
}

impl Write for PrivateFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.unsynced_bytes += bytes.len();
        let mut result = self.file.write_all(bytes);
        if self.unsynced_bytes >= SYNC_INTERVAL_BYTES {
            self.unsynced_bytes = 0;
            result = result.and_then(|()| self.file.sync_data());
        }
        let add_path = |error: io::Error| {
            io::Error::new(error.kind(), format!("{}: {error}", describe_write_error(&self.path)))
        };
        result.map(|()| bytes.len()).map_err(add_path)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The file has a name only where `O_TMPFILE` is not supported, such as on NFS.
fn create_temporary_file(directory: &Path) -> io::Result<(File, Option<TempPath>)> {
    fs::create_dir_all(directory)?;
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    match rustix::fs::open(directory, flags, Mode::from_raw_mode(PRIVATE_MODE)) {
        Ok(descriptor) if Path::new("/proc/self/fd").exists() => Ok((descriptor.into(), None)),
        _ => {
            let (file, path) = tempfile::NamedTempFile::new_in(directory)?.into_parts();
            Ok((file, Some(path)))
        }
    }
}

/// Keeps the owner and a group's access. A world-readable mode is the usual default, so it counts as no choice.
fn copy_access(previous: &Metadata, file: &File) -> io::Result<()> {
    // Only root can give a file away, and other users only to their own groups.
    let _ = fchown(file, Some(previous.uid()), None);
    let keeps_group = previous.mode() & 0o007 == 0 && fchown(file, None, Some(previous.gid())).is_ok();
    let mask = if keeps_group { 0o660 } else { PRIVATE_MODE };
    file.set_permissions(Permissions::from_mode(previous.mode() & mask))
}

pub fn get_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes the creation, renaming or removal of `path` durable.
pub fn sync_directory_of(path: &Path) -> io::Result<()> {
    File::open(get_directory(path))?.sync_all()
}

fn describe_write_error(path: &Path) -> String {
    format!("cannot write {}", path.display())
}
