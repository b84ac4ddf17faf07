//! A full run of keys: immutable, compactly encoded in pages, and usually on disk.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use attestlog_types::Hash;
use attestlog_types::chunk::{decode_cells, encode_cells};
use attestlog_types::manifest::RUN_KEYS;
use attestlog_types::tables::Cell;

/// The keys that one read returns, in about 4 KiB.
pub(crate) const PAGE_KEYS: u64 = 256;
pub(crate) const RUN_PAGES: u64 = RUN_KEYS / PAGE_KEYS;

/// Keeps the bytes of runs out of memory. They need not survive the process, because snapshots hold the keys too.
pub trait RunStore: Send + Sync {
    /// Returns `None` on failure, and the ledger then keeps `bytes` in memory.
    fn store_run(&self, bytes: &[u8]) -> Option<Box<dyn RunBytes>>;
}

/// The bytes of one run. Dropping them frees their space. The ledger checks what it reads.
pub trait RunBytes: Send + Sync {
    fn read_range(&self, range: Range<usize>) -> io::Result<Vec<u8>>;

    /// Announces a `read_range`, so that several reads can wait for the disk at once.
    fn prefetch_range(&self, _range: Range<usize>) {}
}

impl RunBytes for Box<[u8]> {
    fn read_range(&self, range: Range<usize>) -> io::Result<Vec<u8>> {
        Ok(self[range].to_vec())
    }
}

pub(crate) struct Run {
    pub root: Hash,
    bytes: Box<dyn RunBytes>,
    /// The offset of each page, and of the end.
    offsets: Vec<u32>,
    checksums: Vec<u32>,
}

impl Run {
    /// `cells` has `RUN_KEYS` elements, whose chunk root is `root`.
    pub fn new(cells: &[Cell], root: Hash, store: Option<&dyn RunStore>) -> Self {
        let (mut bytes, mut offsets, mut checksums) =
            (Vec::with_capacity(cells.len() * 18), vec![0], Vec::new());
        for page in cells.chunks(PAGE_KEYS as usize) {
            let start = bytes.len();
            encode_cells(page, 1, &mut bytes);
            offsets.push(bytes.len() as u32);
            checksums.push(crc32fast::hash(&bytes[start..]));
        }
        offsets.shrink_to_fit();
        let stored = store.and_then(|store| store.store_run(&bytes));
        Self {
            root,
            bytes: stored.unwrap_or_else(|| Box::new(Box::<[u8]>::from(&bytes[..]))),
            offsets,
            checksums,
        }
    }

    fn get_byte_range(&self, pages: &Range<usize>) -> Range<usize> {
        self.offsets[pages.start] as usize..self.offsets[pages.end] as usize
    }

    pub fn prefetch_page(&self, page: usize) {
        self.bytes.prefetch_range(self.get_byte_range(&(page..page + 1)));
    }

    /// Returns `None` if the pages cannot be read or are damaged.
    pub fn read_pages(&self, pages: Range<usize>) -> Option<Vec<Cell>> {
        let bytes = self.bytes.read_range(self.get_byte_range(&pages)).ok()?;
        let (mut input, mut cells) = (&bytes[..], Vec::with_capacity(pages.len() * PAGE_KEYS as usize));
        for page in pages {
            if crc32fast::hash(input.get(..self.get_byte_range(&(page..page + 1)).len())?)
                != self.checksums[page]
            {
                return None;
            }
            cells.append(&mut decode_cells(&mut input, PAGE_KEYS as usize, 1).ok()?);
        }
        Some(cells)
    }

    pub fn read_cells(&self) -> Option<Vec<Cell>> {
        self.read_pages(0..RUN_PAGES as usize)
    }
}

/// Consecutive runs.
#[derive(Default)]
pub(crate) struct FullRuns {
    /// The number of `runs[0]`.
    pub(super) first_run: u64,
    pub(super) runs: VecDeque<Run>,
}

impl FullRuns {
    pub(super) fn get_end(&self) -> u64 {
        self.first_run + self.runs.len() as u64
    }

    pub(super) fn get_run(&self, number: u64) -> &Run {
        &self.runs[(number - self.first_run) as usize]
    }

    pub(super) fn list_roots(&self, numbers: Range<u64>) -> Vec<Hash> {
        numbers.map(|number| self.get_run(number).root).collect()
    }

    /// Removes the runs from the number `end` on.
    pub(super) fn truncate(&mut self, end: u64) {
        self.runs.truncate((end - self.first_run) as usize);
    }

    /// Frees the runs whose keys all have a number below `first_key`.
    pub fn release_below(&mut self, first_key: u64) {
        while self.first_run < first_key / RUN_KEYS && self.runs.pop_front().is_some() {
            self.first_run += 1;
        }
    }
}
