//! A file system whose writes or syncs fail on request.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use attestlog_storage::{DirectoryLock, File, FileSystem, OpenMode};
use rustix::io::Errno;
use serde::Deserialize;

use super::get_settings;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskFault {
    /// Every write fails with `ENOSPC`.
    Full,
    /// Every sync fails with `EIO`.
    FailedSync,
    /// Every sync of a file takes this much longer.
    SyncDelayMs(u64),
}

impl DiskFault {
    fn fail_if_active(self) -> io::Result<()> {
        match get_settings().disk.filter(|fault| *fault == self) {
            None | Some(Self::SyncDelayMs(_)) => Ok(()),
            Some(Self::Full) => Err(Errno::NOSPC.into()),
            Some(Self::FailedSync) => Err(Errno::IO.into()),
        }
    }
}

/// Wraps a file system or a file.
pub struct Faulty<T: ?Sized>(pub Arc<T>);

impl FileSystem for Faulty<dyn FileSystem> {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Faulty(self.0.open_file(path, mode)?)))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.0.create_directory(path)
    }

    fn list_files(&self, path: &Path) -> io::Result<Vec<String>> {
        self.0.list_files(path)
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.0.rename_file(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.0.remove_file(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        DiskFault::FailedSync.fail_if_active()?;
        self.0.sync_directory(path)
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Option<DirectoryLock>> {
        self.0.lock_directory(path)
    }
}

impl File for Faulty<dyn File> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.0.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        DiskFault::Full.fail_if_active()?;
        self.0.write_at(bytes, offset)
    }

    fn sync_data(&self) -> io::Result<()> {
        DiskFault::FailedSync.fail_if_active()?;
        if let Some(DiskFault::SyncDelayMs(delay_ms)) = get_settings().disk {
            std::thread::sleep(Duration::from_millis(delay_ms));
        }
        self.0.sync_data()
    }

    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_length(length)
    }
}
