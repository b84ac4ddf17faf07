//! A deterministic in-memory file system that loses, tears and corrupts data on request.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, MutexGuard};

use super::{DirectoryLock, File, FileSystem, OpenMode, PAGE_BYTES, SECTOR_BYTES};

/// What a crash does to changes that were not synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashMode {
    /// The process dies and the machine stays up: the changes remain, still unsynced.
    KeepUnsynced,
    /// A power loss that drops every change.
    DropUnsynced,
    /// A power loss that keeps a seeded random subset of the sectors and directory changes.
    TearUnsynced,
}

/// A failure of an operation that changes the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The operation fails without effect; later ones succeed.
    FailOnce,
    /// The operation and all later ones fail, until [`MemoryFileSystem::crash`].
    FailUntilCrash,
}

#[derive(Clone, Default)]
struct Content {
    current: Vec<u8>,
    durable: Vec<u8>,
    dirty_sectors: BTreeSet<usize>,
}

type Inode = Arc<Mutex<Content>>;

/// An atomic change of one directory: each path is linked to an inode, or unlinked.
type DirectoryChange = Vec<(PathBuf, Option<Inode>)>;

#[derive(Default)]
struct Disk {
    files: BTreeMap<PathBuf, Inode>,
    durable_files: BTreeMap<PathBuf, Inode>,
    unsynced_changes: Vec<DirectoryChange>,
    locks: BTreeMap<PathBuf, Weak<()>>,
    random_state: u64,
    /// Incremented by each crash, which invalidates the open files.
    boot_count: u64,
    operation_count: u64,
    planned_fault: Option<(u64, Fault)>,
    fails_next_sync: bool,
    capacity_bytes: Option<u64>,
    fails_reads: bool,
}

/// An in-memory [`FileSystem`]. Clones share one disk; see [`MemoryFileSystem::copy_disk`].
/// The same seed and the same calls give the same results.
#[derive(Clone)]
pub struct MemoryFileSystem {
    disk: Arc<Mutex<Disk>>,
}

struct MemoryFile {
    disk: Arc<Mutex<Disk>>,
    inode: Inode,
    boot_count: u64,
    mode: OpenMode,
}

impl MemoryFileSystem {
    pub fn new(seed: u64) -> Self {
        Self { disk: Arc::new(Mutex::new(Disk { random_state: seed, ..Disk::default() })) }
    }

    /// Ends the process that uses the disk: its files and locks become invalid, and planned faults
    /// are cleared. Drop the old store before opening a new one.
    pub fn crash(&self, mode: CrashMode) {
        let mut disk = self.disk.lock();
        disk.boot_count += 1;
        disk.locks.clear();
        disk.planned_fault = None;
        disk.fails_next_sync = false;
        if mode != CrashMode::KeepUnsynced {
            disk.lose_power(mode == CrashMode::TearUnsynced);
        }
    }

    /// Returns an independent disk with the files as they are now, all of them durable.
    pub fn copy_disk(&self) -> Self {
        let disk = self.disk.lock();
        let copy = Self::new(disk.random_state);
        for (path, inode) in &disk.files {
            copy.replace_file(path, inode.lock().current.clone());
        }
        copy
    }

    /// Returns the number of operations so far that change the disk: creating, writing, resizing,
    /// renaming, removing and syncing.
    pub fn get_operation_count(&self) -> u64 {
        self.disk.lock().operation_count
    }

    /// Lets `success_count` more operations succeed, then applies `fault`.
    pub fn plan_fault(&self, success_count: u64, fault: Fault) {
        let mut disk = self.disk.lock();
        disk.planned_fault = Some((disk.operation_count + success_count, fault));
    }

    /// Fails the next sync of a file. As on Linux, its unsynced data stays readable but never
    /// reaches the disk, even if a later sync succeeds.
    pub fn fail_next_sync(&self) {
        self.disk.lock().fails_next_sync = true;
    }

    /// Makes every read of a file return `EIO`, without changing any byte.
    pub fn set_read_failure(&self, fails_reads: bool) {
        self.disk.lock().fails_reads = fails_reads;
    }

    /// Fails writes that would grow the files beyond `capacity_bytes` in total.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.disk.lock().capacity_bytes = capacity_bytes;
    }

    /// Returns the path and length of every file, sorted by path.
    pub fn list_all_files(&self) -> Vec<(PathBuf, u64)> {
        let disk = self.disk.lock();
        disk.files.iter().map(|(path, inode)| (path.clone(), inode.lock().current.len() as u64)).collect()
    }

    pub fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        Ok(self.disk.lock().find_inode(path)?.lock().current.clone())
    }

    /// Durably creates or replaces the file at `path`.
    pub fn replace_file(&self, path: &Path, bytes: Vec<u8>) {
        let content = Content { durable: bytes.clone(), current: bytes, ..Content::default() };
        let inode = Arc::new(Mutex::new(content));
        let mut disk = self.disk.lock();
        disk.files.insert(path.to_owned(), inode.clone());
        disk.durable_files.insert(path.to_owned(), inode);
    }

    /// Inverts bit `bit_index % 8` of byte `bit_index / 8`, both in the cache and on the disk.
    pub fn flip_bit(&self, path: &Path, bit_index: u64) -> io::Result<()> {
        let inode = self.disk.lock().find_inode(path)?;
        let content = &mut *inode.lock();
        let (byte_index, mask) = ((bit_index / 8) as usize, 1 << (bit_index % 8));
        *content.current.get_mut(byte_index).ok_or(ErrorKind::UnexpectedEof)? ^= mask;
        if let Some(byte) = content.durable.get_mut(byte_index) {
            *byte ^= mask;
        }
        Ok(())
    }
}

impl Disk {
    /// SplitMix64, written out so that a seed gives the same run with any version of any crate.
    fn draw_random(&mut self) -> u64 {
        self.random_state = self.random_state.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mut value = self.random_state;
        value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        value ^ (value >> 31)
    }

    fn find_inode(&self, path: &Path) -> io::Result<Inode> {
        self.files.get(path).cloned().ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn begin_operation(&mut self) -> io::Result<()> {
        let index = self.operation_count;
        self.operation_count += 1;
        match self.planned_fault {
            Some((first, fault)) if index == first || (index > first && fault == Fault::FailUntilCrash) => {
                Err(io::Error::other(format!("injected failure of operation {index}")))
            }
            _ => Ok(()),
        }
    }

    fn change_directory(&mut self, change: DirectoryChange) {
        apply_change(&mut self.files, &change);
        self.unsynced_changes.push(change);
    }

    fn check_capacity(&self, added_bytes: usize) -> io::Result<()> {
        let Some(capacity_bytes) = self.capacity_bytes.filter(|_| added_bytes > 0) else { return Ok(()) };
        let used_bytes: usize = self.files.values().map(|inode| inode.lock().current.len()).sum();
        if (used_bytes + added_bytes) as u64 > capacity_bytes {
            return Err(ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn lose_power(&mut self, tears: bool) {
        for change in std::mem::take(&mut self.unsynced_changes) {
            if tears && self.draw_random().is_multiple_of(2) {
                apply_change(&mut self.durable_files, &change);
            }
        }
        self.files = self.durable_files.clone();
        for inode in self.files.clone().values() {
            let content = &mut *inode.lock();
            if tears {
                self.tear_content(content);
            }
            content.dirty_sectors.clear();
            content.current.clone_from(&content.durable);
        }
    }

    /// Makes a random subset of the dirty sectors durable: none, few, most or all of them, either
    /// one by one or in whole pages.
    fn tear_content(&mut self, content: &mut Content) {
        if self.draw_random().is_multiple_of(2) {
            content.durable.resize(content.current.len(), 0);
        }
        let kept_quarters = self.draw_random() % 5;
        let sectors_per_unit = [1, PAGE_BYTES / SECTOR_BYTES][(self.draw_random() % 2) as usize];
        let mut unit = None;
        let mut keeps = false;
        for sector in std::mem::take(&mut content.dirty_sectors) {
            if unit.replace(sector / sectors_per_unit) != Some(sector / sectors_per_unit) {
                keeps = self.draw_random() % 4 < kept_quarters;
            }
            if keeps {
                content.persist_sector(sector);
            }
        }
    }
}

fn apply_change(files: &mut BTreeMap<PathBuf, Inode>, change: &DirectoryChange) {
    for (path, inode) in change {
        match inode {
            Some(inode) => files.insert(path.clone(), inode.clone()),
            None => files.remove(path),
        };
    }
}

impl Content {
    fn persist_sector(&mut self, sector: usize) {
        let start = sector * SECTOR_BYTES;
        let end = (start + SECTOR_BYTES).min(self.current.len()).min(self.durable.len());
        if start < end {
            self.durable[start..end].copy_from_slice(&self.current[start..end]);
        }
    }
}

impl FileSystem for MemoryFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let mut disk = self.disk.lock();
        if mode == OpenMode::CreateDirect {
            disk.begin_operation()?;
            disk.change_directory(vec![(path.to_owned(), Some(Inode::default()))]);
        }
        let inode = disk.find_inode(path)?;
        Ok(Arc::new(MemoryFile { disk: self.disk.clone(), inode, boot_count: disk.boot_count, mode }))
    }

    fn create_directory(&self, _path: &Path) -> io::Result<()> {
        self.disk.lock().begin_operation()
    }

    fn list_files(&self, path: &Path) -> io::Result<Vec<String>> {
        let disk = self.disk.lock();
        let children = disk.files.keys().filter(|file| file.parent() == Some(path));
        Ok(children.filter_map(|file| Some(file.file_name()?.to_str()?.to_owned())).collect())
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.begin_operation()?;
        let inode = disk.find_inode(from)?;
        disk.change_directory(vec![(from.to_owned(), None), (to.to_owned(), Some(inode))]);
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.begin_operation()?;
        disk.find_inode(path)?;
        disk.change_directory(vec![(path.to_owned(), None)]);
        Ok(())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let disk = &mut *self.disk.lock();
        disk.begin_operation()?;
        for change in disk.unsynced_changes.extract_if(.., |change| change[0].0.parent() == Some(path)) {
            apply_change(&mut disk.durable_files, &change);
        }
        Ok(())
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Option<DirectoryLock>> {
        let mut disk = self.disk.lock();
        if disk.locks.get(path).is_some_and(|lock| lock.strong_count() > 0) {
            return Ok(None);
        }
        let lock = Arc::new(());
        disk.locks.insert(path.to_owned(), Arc::downgrade(&lock));
        Ok(Some(lock))
    }
}

impl MemoryFile {
    fn lock_disk(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let disk = self.disk.lock();
        if disk.boot_count != self.boot_count {
            return Err(io::Error::other("the file was opened before a crash"));
        }
        Ok(disk)
    }

    fn begin_change(&self) -> io::Result<MutexGuard<'_, Disk>> {
        if matches!(self.mode, OpenMode::Read | OpenMode::ReadDirect) {
            return Err(ErrorKind::PermissionDenied.into());
        }
        let mut disk = self.lock_disk()?;
        disk.begin_operation()?;
        Ok(disk)
    }

    /// Refuses what direct I/O on a real disk would refuse.
    fn check_alignment(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        let bits = buffer.as_ptr().addr() | buffer.len() | offset as usize;
        if self.mode != OpenMode::Read && !bits.is_multiple_of(PAGE_BYTES) {
            return Err(ErrorKind::InvalidInput.into());
        }
        Ok(())
    }
}

impl File for MemoryFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.check_alignment(buffer, offset)?;
        let disk = self.lock_disk()?;
        if disk.fails_reads {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        let content = self.inode.lock();
        let available = content.current.get(offset as usize..).unwrap_or_default();
        let length = available.len().min(buffer.len());
        buffer[..length].copy_from_slice(&available[..length]);
        Ok(length)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.check_alignment(bytes, offset)?;
        let disk = self.begin_change()?;
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        let old_length = self.inode.lock().current.len();
        disk.check_capacity(end.saturating_sub(old_length))?;
        let mut content = self.inode.lock();
        content.current.resize(end.max(old_length), 0);
        content.current[start..end].copy_from_slice(bytes);
        content.dirty_sectors.extend(start / SECTOR_BYTES..end / SECTOR_BYTES);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut disk = self.begin_change()?;
        let content = &mut *self.inode.lock();
        let dirty_sectors = std::mem::take(&mut content.dirty_sectors);
        if std::mem::take(&mut disk.fails_next_sync) {
            return Err(io::Error::other("injected failure of a sync"));
        }
        content.durable.resize(content.current.len(), 0);
        dirty_sectors.into_iter().for_each(|sector| content.persist_sector(sector));
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        let _disk = self.lock_disk()?;
        Ok(self.inode.lock().current.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let _disk = self.begin_change()?;
        self.inode.lock().current.resize(length as usize, 0);
        Ok(())
    }
}
