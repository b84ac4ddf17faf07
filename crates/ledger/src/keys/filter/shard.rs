//! One shard of the key filter: a hash table from a 32-bit hash to page numbers, with linear probing over buckets.
//!
//! A cell has 48 bits. It omits the high bits of the hash that its bucket's index implies, and the page number takes
//! their place. So a table that doubles moves one bit from the hash to the page number, and can still be rebuilt from
//! its own cells.

use std::ops::Range;

use super::SHARD_BITS;
use super::bucket::Bucket;
use crate::error::ChecksumError;
use crate::keyed_hash::{get_next_cell, scale_hash};

/// A cell lies in one of this many buckets from its home, or else in the overflow list.
const MAX_PROBE_LENGTH: usize = 16;

/// The number of a shard's buckets, and the encoding of their cells.
#[derive(Clone, Copy)]
pub(super) struct Layout {
    pub bucket_count: usize,
    /// A word has the low bits of the page number, and above them the bits of the hash that follow the tag.
    page_bits: u32,
}

impl Layout {
    /// The stored `48 - page_bits` bits of a hash cover `MAX_PROBE_LENGTH` homes. The page numbers cover 32 keys for each
    /// bucket of each shard, which is more than a bucket holds.
    pub fn new(bucket_count: usize) -> Self {
        Self { bucket_count, page_bits: SHARD_BITS - 2 + bucket_count.max(MAX_PROBE_LENGTH).ilog2() }
    }

    #[inline(always)]
    pub fn get_home(self, hash: u32) -> usize {
        scale_hash(hash, self.bucket_count)
    }

    /// Returns the indexes of the buckets that may hold `hash`. Those after a bucket that is not full do not.
    #[inline(always)]
    fn iter_probes(self, hash: u32) -> impl Iterator<Item = usize> {
        let mut index = self.get_home(hash);
        (0..self.bucket_count.min(MAX_PROBE_LENGTH)).map(move |_| {
            let next_index = get_next_cell(index, self.bucket_count);
            std::mem::replace(&mut index, next_index)
        })
    }

    #[inline(always)]
    fn get_page_mask(self) -> u32 {
        (1 << self.page_bits) - 1
    }

    /// Calls `visit` with the hash and the page of each cell of `bucket`, which has `index`, whose page is in `live_pages`.
    #[inline(always)]
    fn visit_live_cells(
        self,
        (index, bucket): (usize, &Bucket),
        live_pages: &Range<u64>,
        mut visit: impl FnMut(u32, u64),
    ) {
        let max_hash = (((index as u64 + 1) << 32).div_ceil(self.bucket_count as u64) - 1) as u32;
        let (hash_mask, page_mask) = (u32::MAX >> (self.page_bits - 16), self.get_page_mask());
        bucket.visit_cells(|tag, word| {
            let low_bits = word.wrapping_shr(self.page_bits) << 16 | u32::from(tag);
            if let Some(page) = unwrap_page(word, page_mask, live_pages) {
                visit(max_hash.wrapping_sub(max_hash.wrapping_sub(low_bits) & hash_mask), page);
            }
        });
    }

    /// Returns false if `hash` is absent and the tags that show it are intact.
    #[inline(always)]
    pub fn may_contain(self, buckets: &[Bucket], hash: u32) -> bool {
        for bucket in self.iter_probes(hash).map(|index| &buckets[index]) {
            if bucket.may_have_tag(hash as u16) | !bucket.are_tags_intact() {
                return true;
            }
            if !bucket.is_full() {
                return false;
            }
        }
        true
    }

    /// Returns those of `live_pages` that have a cell with `hash`.
    pub fn find_pages(
        self,
        (buckets, overflow): (&[Bucket], &OverflowList),
        hash: u32,
        live_pages: &Range<u64>,
    ) -> Result<Vec<u64>, ChecksumError> {
        let mut pages = Vec::new();
        let mut add_page = |cell_hash, page| pages.extend((cell_hash == hash).then_some(page));
        for (index, bucket) in self.iter_probes(hash).map(|index| (index, &buckets[index])) {
            ChecksumError::require(bucket.is_intact())?;
            self.visit_live_cells((index, bucket), live_pages, &mut add_page);
            if !bucket.is_full() {
                return Ok(pages);
            }
        }
        overflow.visit_live_cells(live_pages, add_page).map(|()| pages)
    }
}

/// Returns the one of `live_pages` whose bits in `page_mask` equal those of `word`.
#[inline(always)]
fn unwrap_page(word: u32, page_mask: u32, live_pages: &Range<u64>) -> Option<u64> {
    let offset = word.wrapping_sub(live_pages.start as u32) & page_mask;
    Some(live_pages.start.wrapping_add(offset.into())).filter(|page| *page < live_pages.end)
}

/// The cells whose buckets were all full. Only the copies of a key that is renewed very often make it long.
#[derive(Clone, Default)]
pub(super) struct OverflowList {
    /// The hash, and below it the low half of the page number.
    cells: Vec<u64>,
    /// The XOR of `cells`.
    checksum: u64,
}

impl OverflowList {
    #[cold]
    fn push_cell(&mut self, hash: u32, page: u64) {
        let cell = u64::from(hash) << 32 | u64::from(page as u32);
        self.cells.push(cell);
        self.checksum ^= cell;
    }

    fn visit_live_cells(
        &self,
        live_pages: &Range<u64>,
        mut visit: impl FnMut(u32, u64),
    ) -> Result<(), ChecksumError> {
        for cell in &self.cells {
            if let Some(page) = unwrap_page(*cell as u32, u32::MAX, live_pages) {
                visit((cell >> 32) as u32, page);
            }
        }
        ChecksumError::require(self.cells.iter().fold(self.checksum, |checksum, cell| checksum ^ cell) == 0)
    }

    pub fn get_length(&self) -> usize {
        self.cells.len()
    }

    pub fn get_allocated_bytes(&self) -> usize {
        size_of::<Self>() + self.cells.capacity() * size_of::<u64>()
    }

    #[cfg(test)]
    pub fn get_cells_mut(&mut self) -> &mut [u64] {
        &mut self.cells
    }
}

/// A shard, for writing.
pub(super) struct ShardWriter<'a> {
    pub layout: Layout,
    pub buckets: &'a mut [Bucket],
    pub overflow: &'a mut OverflowList,
}

impl ShardWriter<'_> {
    #[inline(always)]
    pub fn insert_cell(&mut self, hash: u32, page: u64) {
        let layout = self.layout;
        let word = (hash >> 16).wrapping_shl(layout.page_bits) | page as u32 & layout.get_page_mask();
        if !self.buckets[layout.get_home(hash)].push_cell(hash as u16, word) {
            self.displace_cell(hash, page, word);
        }
    }

    /// Inserts a cell whose home is full.
    #[inline(never)]
    fn displace_cell(&mut self, hash: u32, page: u64, word: u32) {
        for index in self.layout.iter_probes(hash).skip(1) {
            if self.buckets[index].push_cell(hash as u16, word) {
                return;
            }
        }
        self.overflow.push_cell(hash, page);
    }

    /// Fills this empty shard with those cells of another that are in `live_pages`, and returns their number.
    pub fn copy_live_cells(
        &mut self,
        (buckets, overflow): (&[Bucket], &OverflowList),
        live_pages: &Range<u64>,
    ) -> Result<usize, ChecksumError> {
        let (layout, mut cell_count) = (Layout::new(buckets.len()), 0usize);
        let mut insert_cell = |hash, page| {
            self.insert_cell(hash, page);
            cell_count = cell_count.wrapping_add(1);
        };
        for (index, bucket) in buckets.iter().enumerate() {
            ChecksumError::require(bucket.is_intact())?;
            layout.visit_live_cells((index, bucket), live_pages, &mut insert_cell);
        }
        overflow.visit_live_cells(live_pages, insert_cell).map(|()| cell_count)
    }
}
