//! The file operations that storage needs, so that tests can replace the disk.

mod aligned;
#[cfg(feature = "fault-injection")]
mod memory;
mod real;
mod sequential;

use std::any::Any;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub(crate) use aligned::AlignedBuffer;
#[cfg(feature = "fault-injection")]
pub use memory::{CrashMode, Fault, MemoryFileSystem};
pub use real::RealFileSystem;
pub(crate) use sequential::{SYNC_INTERVAL_BYTES, SequentialWriter, TEMPORARY_SUFFIX};

use crate::error::{IoContext, Result};

/// The alignment of offsets, lengths and buffers for direct I/O.
pub(crate) const PAGE_BYTES: usize = 4096;
/// The largest unit that a disk is assumed to write atomically.
pub(crate) const SECTOR_BYTES: usize = 512;

/// How a file is opened. The direct modes bypass the page cache where the file system allows it,
/// and need offsets, lengths and buffers that are aligned to 4,096 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    Read,
    ReadDirect,
    /// Opens an existing file for reading and writing.
    WriteDirect,
    /// Creates or truncates a file, for reading and writing.
    CreateDirect,
}

/// A file system. A created, renamed or removed entry is durable only after
/// [`FileSystem::sync_directory`] on its parent.
pub trait FileSystem: Send + Sync {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>>;
    /// Durably creates `path` and its missing ancestors.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the sorted names of the files in `path`; none if the directory does not exist.
    fn list_files(&self, path: &Path) -> io::Result<Vec<String>>;
    /// Renames a file within its directory, replacing `to`.
    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    /// Locks the directory until the result is dropped. Returns `None` if it is locked already.
    fn lock_directory(&self, path: &Path) -> io::Result<Option<DirectoryLock>>;
}

/// An exclusive lock on a directory, released on drop.
pub type DirectoryLock = Arc<dyn Any + Send + Sync>;

/// An open file. It stays readable after it is renamed or removed.
pub trait File: Send + Sync {
    /// Fills `buffer` from `offset` and returns the byte count, which is less only at the end of the file.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
    /// Starts reading `length` bytes from `offset` into the page cache. It only affects speed.
    fn prefetch_range(&self, _offset: u64, _length: u64) {}
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// Makes the content and the length durable.
    fn sync_data(&self) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
    fn set_length(&self, length: u64) -> io::Result<()>;
}

/// An open file whose errors name its path.
#[derive(Clone)]
pub(crate) struct NamedFile {
    pub path: Arc<Path>,
    file: Arc<dyn File>,
}

impl NamedFile {
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> Result<usize> {
        self.file.read_at(buffer, offset).with_path("read", &self.path)
    }

    /// Reads `length` bytes from `offset`, or fewer at the end of the file.
    pub fn read_vec(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        let read_length = self.read_at(&mut bytes, offset)?;
        bytes.truncate(read_length);
        Ok(bytes)
    }

    pub fn prefetch_range(&self, offset: u64, length: u64) {
        self.file.prefetch_range(offset, length);
    }

    pub fn write_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        self.file.write_at(bytes, offset).with_path("write", &self.path)
    }

    pub fn sync_data(&self) -> Result<()> {
        self.file.sync_data().with_path("sync", &self.path)
    }

    pub fn get_length(&self) -> Result<u64> {
        self.file.get_length().with_path("read the length of", &self.path)
    }

    pub fn set_length(&self, length: u64) -> Result<()> {
        self.file.set_length(length).with_path("set the length of", &self.path)
    }
}

/// A directory of a [`FileSystem`], with errors that name the path.
#[derive(Clone)]
pub(crate) struct Directory {
    file_system: Arc<dyn FileSystem>,
    pub path: PathBuf,
}

impl Directory {
    pub fn new(file_system: Arc<dyn FileSystem>, path: &Path) -> Self {
        Self { file_system, path: path.to_owned() }
    }

    pub fn join(&self, name: &str) -> Self {
        Self::new(self.file_system.clone(), &self.path.join(name))
    }

    pub fn create(&self) -> Result<()> {
        self.file_system.create_directory(&self.path).with_path("create", &self.path)
    }

    pub fn open_file(&self, name: &str, mode: OpenMode) -> Result<NamedFile> {
        let path = self.path.join(name);
        let file = self.file_system.open_file(&path, mode).with_path("open", &path)?;
        Ok(NamedFile { path: path.into(), file })
    }

    pub fn list_files(&self) -> Result<Vec<String>> {
        self.file_system.list_files(&self.path).with_path("list", &self.path)
    }

    pub fn rename_file(&self, from: &str, to: &str) -> Result<()> {
        let from = self.path.join(from);
        self.file_system.rename_file(&from, &self.path.join(to)).with_path("rename", &from)
    }

    /// Removes the file `name` if it exists.
    pub fn remove_file(&self, name: &str) -> Result<()> {
        let path = self.path.join(name);
        match self.file_system.remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.with_path("remove", &path),
        }
    }

    /// Removes what interrupted [`SequentialWriter`]s left behind.
    pub fn remove_temporary_files(&self) -> Result<()> {
        let names = self.list_files()?;
        names
            .iter()
            .filter(|name| name.ends_with(TEMPORARY_SUFFIX))
            .try_for_each(|name| self.remove_file(name))
    }

    pub fn sync(&self) -> Result<()> {
        self.file_system.sync_directory(&self.path).with_path("sync", &self.path)
    }

    pub fn lock(&self) -> Result<DirectoryLock> {
        let lock = self.file_system.lock_directory(&self.path).with_path("lock", &self.path)?;
        lock.ok_or_else(|| crate::StorageError::Locked { path: self.path.clone() })
    }
}
