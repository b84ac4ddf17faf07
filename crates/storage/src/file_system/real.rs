//! The operating system's file system.

use std::fs::{self, OpenOptions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use super::{DirectoryLock, File, FileSystem, OpenMode, PAGE_BYTES};

#[cfg(target_os = "linux")]
const DIRECT_FLAG: i32 = libc::O_DIRECT;
#[cfg(not(target_os = "linux"))]
const DIRECT_FLAG: i32 = 0;

/// The log and the snapshots hold account data, so other users get no access.
const FILE_MODE: u32 = 0o640;
const DIRECTORY_MODE: u32 = 0o750;

/// The operating system's file system.
#[derive(Clone, Copy, Debug, Default)]
pub struct RealFileSystem;

struct RealFile {
    file: fs::File,
    is_direct: bool,
}

struct LockedDirectory(fs::File);

impl Drop for LockedDirectory {
    /// Closing alone would leave the lock to a child that another thread has forked, until its `exec`.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl FileSystem for RealFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let creates = mode == OpenMode::CreateDirect;
        let mut options = OpenOptions::new();
        options.read(true).write(creates || mode == OpenMode::WriteDirect);
        options.create(creates).truncate(creates).mode(FILE_MODE);
        if mode != OpenMode::Read {
            match options.clone().custom_flags(DIRECT_FLAG).open(path) {
                // The file system has no direct I/O.
                Err(error) if error.kind() == ErrorKind::InvalidInput => {}
                result => return Ok(Arc::new(RealFile { file: result?, is_direct: true })),
            }
        }
        Ok(Arc::new(RealFile { file: options.open(path)?, is_direct: false }))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(&path)?;
        path.ancestors().skip(1).take(missing_count).try_for_each(|parent| self.sync_directory(parent))
    }

    fn list_files(&self, path: &Path) -> io::Result<Vec<String>> {
        let entries = match fs::read_dir(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            result => result?,
        };
        let mut names = Vec::new();
        for entry in entries {
            let entry = entry?;
            if !entry.file_type().is_ok_and(|file_type| file_type.is_dir()) {
                names.extend(entry.file_name().into_string().ok());
            }
        }
        names.sort_unstable();
        Ok(names)
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        fs::File::open(path)?.sync_all()
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Option<DirectoryLock>> {
        let directory = fs::File::open(path)?;
        match directory.try_lock() {
            Ok(()) => Ok(Some(Arc::new(LockedDirectory(directory)))),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }
}

impl File for RealFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut filled = 0;
        // A direct read ends off a page boundary only at the end of the file, and cannot resume there.
        while filled < buffer.len() && (!self.is_direct || filled.is_multiple_of(PAGE_BYTES)) {
            match self.file.read_at(&mut buffer[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }

    #[cfg(target_os = "linux")]
    fn prefetch_range(&self, offset: u64, length: u64) {
        let _ = rustix::fs::fadvise(&self.file, offset, length.try_into().ok(), rustix::fs::Advice::WillNeed);
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A duplicated descriptor shares the lock, as that of a forked child does.
    #[test]
    fn dropped_lock_is_released_although_a_duplicated_descriptor_is_open() {
        let directory = tempfile::tempdir().unwrap();
        let lock = LockedDirectory(fs::File::open(directory.path()).unwrap());
        lock.0.try_lock().unwrap();
        let _duplicate = lock.0.try_clone().unwrap();
        assert!(RealFileSystem.lock_directory(directory.path()).unwrap().is_none());
        drop(lock);
        assert!(RealFileSystem.lock_directory(directory.path()).unwrap().is_some(), "the lock is still held");
    }
}
