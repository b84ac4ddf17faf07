//! Replaces a file in one step.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, Mode, OFlags};
use tempfile::TempPath;

use super::{PRIVATE_MODE, PUBLIC_MODE, PathLock, follow_symlinks, get_parent, sync_parent};

const OTHER_USERS_BITS: u32 = 0o007;
/// One sync of a large file would delay the votes of nodes on the same disk. See `journal/exports.md`.
const SYNC_INTERVAL_BYTES: usize = 4 << 20;

/// A file that appears at its path, complete and durable, only on [`Self::commit`]. If it replaces a file, it
/// takes over that file's owner, mode and access control list, and symbolic links to that file stay.
pub struct AtomicFile {
    path: PathBuf,
    file: File,
    /// `None` while the file has no name, so that a killed process leaves nothing behind.
    temporary_path: Option<TempPath>,
    may_replace: bool,
    unsynced_bytes: usize,
}

impl AtomicFile {
    /// Creates missing parent directories.
    pub fn create(path: &Path) -> Result<Self> {
        Self::create_with_mode(path, PUBLIC_MODE, true)
    }

    /// Like [`Self::create`], but a new file has mode 0600. So has one that replaces a file that every user
    /// can access, since that is the usual default and not a choice.
    pub fn create_private(path: &Path) -> Result<Self> {
        Self::create_with_mode(path, PRIVATE_MODE, true)
    }

    pub(super) fn create_with_mode(path: &Path, new_file_mode: u32, may_replace: bool) -> Result<Self> {
        let target = follow_symlinks(path)?;
        let previous = target.metadata().ok().filter(|_| may_replace);
        ensure!(
            previous.as_ref().is_none_or(fs::Metadata::is_file),
            "{} is not a regular file",
            path.display()
        );
        // Nobody else may open the file before it has the rights of the one that it replaces.
        let mode = previous.as_ref().map_or(new_file_mode, |previous| previous.mode() & PRIVATE_MODE);
        let create_file = || -> Result<_> {
            let (file, temporary_path) = create_temporary_file(get_parent(&target), mode)?;
            match previous {
                // Only root can keep another user's ownership. Anyone else must be able to read their own output.
                Some(previous)
                    if new_file_mode == PRIVATE_MODE && previous.mode() & OTHER_USERS_BITS != 0 =>
                {
                    _ = fchown(&file, Some(previous.uid()), Some(previous.gid()))
                }
                Some(previous) => copy_access_rights(&target, &previous, &file)?,
                None => {}
            }
            Ok((file, temporary_path))
        };
        let (file, temporary_path) = create_file().with_context(|| describe_write_error(path))?;
        Ok(Self { path: target, file, temporary_path, may_replace, unsynced_bytes: 0 })
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        Ok(self.write_all(bytes)?)
    }

    /// Replaces `self`'s path and then that of `summary`, which describes it. A crash never leaves a
    /// summary beside another version of the file.
    pub fn commit_with_summary(mut self, mut summary: Self) -> Result<()> {
        self.prepare_commit()?;
        summary.prepare_commit()?;
        // Concurrent callers must not interleave their renames. Not every file system has locks.
        let _lock = PathLock::acquire(&self.path).ok();
        if summary.path.exists() {
            fs::remove_file(&summary.path)
                .and_then(|()| sync_parent(&summary.path))
                .with_context(|| describe_write_error(&summary.path))?;
        }
        self.commit()?;
        summary.commit()
    }

    pub fn commit(mut self) -> Result<()> {
        self.prepare_commit()?;
        let temporary_path = self.temporary_path.expect("prepare_commit names the file");
        let renamed = if self.may_replace {
            temporary_path.persist(&self.path)
        } else {
            temporary_path.persist_noclobber(&self.path)
        };
        (renamed.map_err(io::Error::from))
            .and_then(|()| sync_parent(&self.path))
            .with_context(|| describe_write_error(&self.path))
    }

    /// Does the steps that can fail for lack of space: syncs the file and gives it a temporary name.
    pub fn prepare_commit(&mut self) -> Result<()> {
        self.file.sync_all().with_context(|| describe_write_error(&self.path))?;
        if self.temporary_path.is_none() {
            let source = format!("/proc/self/fd/{}", self.file.as_raw_fd());
            let link =
                |name: &Path| Ok(rustix::fs::linkat(CWD, &source, CWD, name, AtFlags::SYMLINK_FOLLOW)?);
            let linked = tempfile::Builder::new().make_in(get_parent(&self.path), link);
            self.temporary_path =
                Some(linked.with_context(|| describe_write_error(&self.path))?.into_temp_path());
        }
        Ok(())
    }
}

impl Write for AtomicFile {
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
fn create_temporary_file(directory: &Path, mode: u32) -> io::Result<(File, Option<TempPath>)> {
    fs::create_dir_all(directory)?;
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    match rustix::fs::open(directory, flags, Mode::from_raw_mode(mode)) {
        Ok(descriptor) if Path::new("/proc/self/fd").exists() => Ok((descriptor.into(), None)),
        _ => {
            let (file, path) = tempfile::Builder::new()
                .permissions(Permissions::from_mode(mode))
                .tempfile_in(directory)?
                .into_parts();
            Ok((file, Some(path)))
        }
    }
}

/// Gives `file` the access rights of the file at `path`, so that whoever could read that can read `file`.
fn copy_access_rights(path: &Path, previous: &fs::Metadata, file: &File) -> Result<()> {
    let (user, group, current) = (previous.uid(), previous.gid(), file.metadata()?);
    if (current.uid(), current.gid()) != (user, group) {
        fchown(file, Some(user), Some(group)).with_context(|| {
            format!("cannot keep its owner {user}:{group}; run the command as that user or as root")
        })?;
    }
    #[cfg(target_os = "linux")]
    {
        const ACL_ATTRIBUTE: &str = "system.posix_acl_access";
        let mut acl = vec![0; 64 << 10];
        if let Ok(length) = rustix::fs::getxattr(path, ACL_ATTRIBUTE, &mut acl[..]) {
            rustix::fs::fsetxattr(file, ACL_ATTRIBUTE, &acl[..length], rustix::fs::XattrFlags::empty())
                .context("cannot keep its access control list")?;
        } else if rustix::fs::fgetxattr(file, ACL_ATTRIBUTE, &mut acl[..]).is_ok() {
            rustix::fs::fremovexattr(file, ACL_ATTRIBUTE)
                .context("cannot remove the access control list that it inherits from the directory")?;
        }
    }
    Ok(file.set_permissions(previous.permissions())?)
}

fn describe_write_error(path: &Path) -> String {
    format!("cannot write {}", path.display())
}
