//! A full run of keys: immutable, encoded as its chunk is, and read a page at a time from a snapshot's file.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use attestlog_types::Hash;
use attestlog_types::chunk::{StateChunk, decode_cells_after, encode_cells_after};
use attestlog_types::manifest::RUN_KEYS;
use attestlog_types::tables::Cell;
use zerocopy::IntoBytes;

use crate::error::ChecksumError;

/// The keys that one read returns, in about 4 KiB.
pub(crate) const PAGE_KEYS: u64 = 256;
pub(crate) const RUN_PAGES: u64 = RUN_KEYS / PAGE_KEYS;

/// A stored copy of `StateChunk::encode` of one full run. The ledger checks what it reads.
pub trait RunBytes: Send + Sync {
    fn read_range(&self, range: Range<usize>) -> io::Result<Vec<u8>>;

    /// Announces a `read_range`, so that several reads can wait for the disk at once.
    fn prefetch_range(&self, _range: Range<usize>) {}
}

/// What it takes to decode and check one page of a chunk's encoding.
struct Page {
    offset: u32,
    /// Of the decoded cells, so it also covers the other fields.
    checksum: u32,
    previous_cell: Cell,
}

/// Encodes a run as its keys arrive.
pub(crate) struct RunEncoder {
    /// The chunk's header is never read, and stays zero.
    bytes: Vec<u8>,
    pages: Vec<Page>,
    last_cell: Cell,
    cell_count: usize,
}

impl Default for RunEncoder {
    fn default() -> Self {
        Self {
            bytes: vec![0; StateChunk::HEADER_BYTES],
            pages: Vec::new(),
            last_cell: Cell::ZERO,
            cell_count: 0,
        }
    }
}

impl RunEncoder {
    /// Returns the number of cells that the run still lacks.
    pub fn get_room(&self) -> usize {
        RUN_KEYS as usize - self.cell_count
    }

    pub fn append_cells(&mut self, mut cells: &[Cell]) {
        while !cells.is_empty() {
            let page_length = self.cell_count % PAGE_KEYS as usize;
            if page_length == 0 {
                let offset = self.bytes.len() as u32;
                self.pages.push(Page { offset, checksum: 0, previous_cell: self.last_cell });
            }
            let page_cells;
            (page_cells, cells) = cells.split_at(cells.len().min(PAGE_KEYS as usize - page_length));
            let page = self.pages.last_mut().expect("the page has begun");
            let mut hasher = crc32fast::Hasher::new_with_initial(page.checksum);
            hasher.update(page_cells.as_bytes());
            page.checksum = hasher.finalize();
            encode_cells_after([self.last_cell], page_cells, &mut self.bytes);
            self.last_cell = page_cells[page_cells.len() - 1];
            self.cell_count += page_cells.len();
        }
    }

    /// Returns the run, which must be full, and begins the next.
    pub fn take_run(&mut self) -> Run {
        let (pages, bytes) = (std::mem::take(&mut self.pages).into(), Box::<[u8]>::from(&self.bytes[..]));
        self.bytes.truncate(StateChunk::HEADER_BYTES);
        (self.last_cell, self.cell_count) = (Cell::ZERO, 0);
        Run { pages, byte_count: bytes.len(), bytes: RunLocation::Memory(bytes) }
    }
}

enum RunLocation {
    /// Until a snapshot holds the run.
    Memory(Box<[u8]>),
    Stored(Box<dyn RunBytes>),
}

pub(crate) struct Run {
    bytes: RunLocation,
    byte_count: usize,
    pages: Box<[Page]>,
}

impl Run {
    /// Reads from `bytes` from now on. Returns the previous copy, so that the caller can free it outside its lock.
    pub fn attach_bytes(&mut self, bytes: Box<dyn RunBytes>) -> impl Sized + use<> {
        std::mem::replace(&mut self.bytes, RunLocation::Stored(bytes))
    }

    fn get_byte_range(&self, pages: &Range<usize>) -> Range<usize> {
        let get_offset = |page: usize| self.pages.get(page).map_or(self.byte_count, |it| it.offset as usize);
        // A damaged offset must cause neither a panic nor a large allocation.
        let end = get_offset(pages.end).min(self.byte_count);
        get_offset(pages.start).min(end)..end
    }

    pub fn prefetch_pages(&self, pages: Range<usize>) {
        if let RunLocation::Stored(bytes) = &self.bytes {
            bytes.prefetch_range(self.get_byte_range(&pages));
        }
    }

    /// Fails if the pages cannot be read or are damaged.
    pub fn read_pages(&self, pages: Range<usize>) -> Result<Vec<Cell>, ChecksumError> {
        let (range, stored_bytes);
        range = self.get_byte_range(&pages);
        let mut input = match &self.bytes {
            RunLocation::Memory(bytes) => bytes.get(range).ok_or(ChecksumError)?,
            RunLocation::Stored(bytes) => {
                stored_bytes = bytes.read_range(range).or(Err(ChecksumError))?;
                &stored_bytes
            }
        };
        let pages = &self.pages[pages];
        let cells =
            decode_cells_after([pages[0].previous_cell], &mut input, pages.len() * PAGE_KEYS as usize)
                .or(Err(ChecksumError))?;
        let mut page_cells = pages.iter().zip(cells.chunks(PAGE_KEYS as usize));
        ChecksumError::require(
            page_cells.all(|(page, cells)| crc32fast::hash(cells.as_bytes()) == page.checksum),
        )?;
        Ok(cells)
    }

    fn get_allocated_bytes(&self) -> usize {
        let byte_count = if let RunLocation::Memory(bytes) = &self.bytes { bytes.len() } else { 0 };
        size_of::<Self>() + size_of_val(&*self.pages) + byte_count
    }
}

/// Consecutive runs.
#[derive(Default)]
pub(crate) struct FullRuns {
    /// The number of `runs[0]`.
    pub(super) first_run: u64,
    runs: VecDeque<Run>,
    /// Apart from `runs`, because all are hashed again whenever a run joins or leaves the queue.
    roots: VecDeque<Hash>,
}

impl FullRuns {
    pub(super) fn new(first_run: u64) -> Self {
        Self { first_run, ..Self::default() }
    }

    pub(super) fn get_end(&self) -> u64 {
        self.first_run + self.runs.len() as u64
    }

    pub(super) fn push_run(&mut self, root: Hash, run: Run) {
        self.roots.push_back(root);
        self.runs.push_back(run);
    }

    pub(super) fn get_run(&self, number: u64) -> &Run {
        &self.runs[(number - self.first_run) as usize]
    }

    /// Returns the run `number`, if it is present and has `root`.
    pub(super) fn find_run_mut(&mut self, number: u64, root: &Hash) -> Option<&mut Run> {
        let index = number.checked_sub(self.first_run)? as usize;
        self.runs.get_mut(index).filter(|_| self.roots[index] == *root)
    }

    pub(super) fn get_root(&self, number: u64) -> Hash {
        self.roots[(number - self.first_run) as usize]
    }

    pub(super) fn list_roots(&self, numbers: Range<u64>) -> Vec<Hash> {
        let indexes = (numbers.start - self.first_run) as usize..(numbers.end - self.first_run) as usize;
        self.roots.range(indexes).copied().collect()
    }

    /// Returns each run with its number and root.
    pub(super) fn into_runs(self) -> impl Iterator<Item = (u64, (Hash, Run))> {
        (self.first_run..).zip(self.roots.into_iter().zip(self.runs))
    }

    /// Removes the runs from the number `end` on.
    pub(super) fn truncate(&mut self, end: u64) {
        self.runs.truncate((end - self.first_run) as usize);
        self.roots.truncate(self.runs.len());
    }

    /// Frees the runs whose keys all have a number below `first_key`.
    pub fn release_below(&mut self, first_key: u64) {
        while self.first_run < first_key / RUN_KEYS && self.runs.pop_front().is_some() {
            self.roots.pop_front();
            self.first_run += 1;
        }
    }

    pub(super) fn get_allocated_bytes(&self) -> usize {
        self.runs.iter().map(|run| run.get_allocated_bytes() + size_of::<Hash>()).sum()
    }
}
