//! Serializes the replacements of one file.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{Mode, OFlags};

use super::{PUBLIC_MODE, follow_symlinks};

/// Locks a temporary `.NAME.lock` beside a file. The file's own inode changes with each replacement, and the
/// caller of this process may hold a lock on the directory.
pub struct PathLock {
    lock_path: PathBuf,
    _file: File,
}

impl PathLock {
    /// Waits until no other `PathLock` of `path` exists, in any process.
    pub fn acquire(path: &Path) -> Result<Self> {
        let target = follow_symlinks(path)?;
        let name = [".".as_ref(), target.file_name().unwrap_or_default(), ".lock".as_ref()];
        let lock_path = target.with_file_name(OsString::from_iter(name));
        let try_acquire = || -> Result<_> {
            let flags = OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            let open_file =
                |access| rustix::fs::open(&lock_path, flags | access, Mode::from_raw_mode(PUBLIC_MODE));
            // NFS locks only a writable file, and another user's is only readable.
            let file = File::from(open_file(OFlags::RDWR).or_else(|_| open_file(OFlags::RDONLY))?);
            file.lock()?;
            // The previous holder may have removed this file.
            let inode = file.metadata()?.ino();
            Ok(fs::metadata(&lock_path).is_ok_and(|current| current.ino() == inode).then_some(file))
        };
        loop {
            if let Some(file) =
                try_acquire().with_context(|| format!("cannot lock {}", lock_path.display()))?
            {
                return Ok(Self { lock_path, _file: file });
            }
        }
    }
}

impl Drop for PathLock {
    fn drop(&mut self) {
        // The next holder reuses a file that remains.
        let _ = fs::remove_file(&self.lock_path);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holders_exclude_each_other_and_leave_no_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("count");
        fs::write(&path, "").unwrap();
        let append_bytes = || {
            for _ in 0..100 {
                let _lock = PathLock::acquire(&path).unwrap();
                fs::write(&path, fs::read_to_string(&path).unwrap() + "x").unwrap();
            }
        };
        std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(append_bytes))));
        assert_eq!(fs::read(&path).unwrap().len(), 400);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }
}
