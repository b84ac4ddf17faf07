//! One filter over all runs: it maps a key to the few pages that may hold it, in about 8 bytes a key.
//!
//! 16 bits of a keyed hash select a shard, and 24 more are stored as a tag beside the page's number. A shard is a small
//! hash table addressed by tag, so it is resized from its own cells, without a pause and without reading a run. Nothing is
//! removed: a resize drops the cells of released pages, and until then a stale cell costs at most a read.

use std::ops::Range;

use attestlog_types::tables::KeyFingerprint;

use crate::keyed_hash::KeyedHasher;
use crate::memory::prefetch;

const SHARD_BITS: u32 = 16;
const TAG_BITS: u32 = 24;
/// Page numbers wrap at twice the pages of the largest capacity.
const PAGE_BITS: u32 = 24;
const PAGE_MASK: u64 = (1 << PAGE_BITS) - 1;
const BUCKET_CELLS: usize = 10;
const MAX_LOAD_PERCENT: usize = 93;
const RESIZED_LOAD_PERCENT: usize = 88;

/// One cache line. A full bucket overflows into the next.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Bucket {
    /// The page's number, and above it the top 8 bits of the tag.
    words: [u32; BUCKET_CELLS],
    low_tags: [u16; BUCKET_CELLS],
    len: u8,
}

impl Bucket {
    /// Returns each cell's tag and wrapped page number.
    #[inline(always)]
    fn iter_cells(&self) -> impl Iterator<Item = (u32, u32)> {
        let cells = self.words.iter().zip(self.low_tags).take(self.len.into());
        cells.map(|(word, low_tag)| (word >> PAGE_BITS << 16 | u32::from(low_tag), word & PAGE_MASK as u32))
    }
}

#[derive(Clone, Default)]
struct Shard {
    buckets: Box<[Bucket]>,
    len: usize,
}

impl Shard {
    /// Rounds up to a size class of the allocator (4 to 7 times a power of two), which would waste the difference.
    fn with_capacity(cell_count: usize) -> Self {
        let needed = (cell_count * 100).div_ceil(BUCKET_CELLS * RESIZED_LOAD_PERCENT).max(1);
        let bucket_count = needed.next_multiple_of(1 << needed.ilog2().saturating_sub(2));
        Self { buckets: vec![Bucket::default(); bucket_count].into(), len: 0 }
    }

    #[inline(always)]
    fn get_home(&self, tag: u32) -> usize {
        (tag as usize * self.buckets.len()) >> TAG_BITS
    }

    #[inline(always)]
    fn insert_cell(&mut self, tag: u32, page: u32) {
        let mut index = self.get_home(tag);
        while usize::from(self.buckets[index].len) == BUCKET_CELLS {
            index = if index + 1 == self.buckets.len() { 0 } else { index + 1 };
        }
        let bucket = &mut self.buckets[index];
        bucket.words[usize::from(bucket.len)] = tag >> 16 << PAGE_BITS | page;
        bucket.low_tags[usize::from(bucket.len)] = tag as u16;
        bucket.len += 1;
        self.len += 1;
    }

    #[cold]
    fn resize(&mut self, live_pages: &Range<u64>, min_cell_count: usize) {
        let cells = self.buckets.iter().flat_map(Bucket::iter_cells);
        let live_cells: Vec<_> = cells.filter(|(_, page)| unwrap_page(*page, live_pages).is_some()).collect();
        *self = Self::with_capacity(min_cell_count.max(live_cells.len() + 1));
        live_cells.into_iter().for_each(|(tag, page)| self.insert_cell(tag, page));
    }
}

#[inline(always)]
fn unwrap_page(wrapped_page: u32, live_pages: &Range<u64>) -> Option<u64> {
    let offset = u64::from(wrapped_page).wrapping_sub(live_pages.start) & PAGE_MASK;
    Some(live_pages.start + offset).filter(|page| *page < live_pages.end)
}

pub(crate) struct KeyFilter {
    hasher: KeyedHasher,
    /// Empty until the first insertion.
    shards: Vec<Shard>,
    /// The number of cells for which a shard is sized at least.
    min_shard_len: usize,
}

impl KeyFilter {
    pub fn new(hasher: KeyedHasher) -> Self {
        Self { hasher, shards: Vec::new(), min_shard_len: 0 }
    }

    /// Sizes the shards that are resized from now on for `key_count` keys in all.
    pub fn expect_keys(&mut self, key_count: u64) {
        self.min_shard_len = (key_count >> SHARD_BITS) as usize;
    }

    /// Returns the shard's index and the tag.
    #[inline(always)]
    fn locate_key(&self, fingerprint: &KeyFingerprint) -> (usize, u32) {
        let [low, middle, high]: [u32; 3] = zerocopy::transmute!(*fingerprint);
        let hash = self.hasher.hash_words_wide(u64::from(low) | u64::from(middle) << 32, high.into());
        (
            (hash >> (64 - SHARD_BITS)) as usize,
            (hash >> (64 - SHARD_BITS - TAG_BITS)) as u32 & ((1 << TAG_BITS) - 1),
        )
    }

    /// Starts loading the buckets of `fingerprints`, so that their cache misses overlap.
    #[inline(always)]
    pub fn prefetch_keys(&self, fingerprints: impl Iterator<Item = KeyFingerprint> + Clone) {
        let locations = fingerprints.map(|fingerprint| self.locate_key(&fingerprint));
        locations.clone().for_each(|(shard_index, _)| prefetch(&self.shards, shard_index, 1));
        for (shard_index, tag) in locations {
            let Some(shard) = self.shards.get(shard_index) else { return };
            prefetch(&shard.buckets, shard.get_home(tag), 2);
        }
    }

    /// Returns those of `live_pages` that may hold `fingerprint`.
    #[inline]
    pub fn find_pages(&self, fingerprint: &KeyFingerprint, live_pages: &Range<u64>) -> Vec<u64> {
        let ((shard_index, tag), mut pages) = (self.locate_key(fingerprint), Vec::new());
        let Some(shard) = self.shards.get(shard_index) else { return pages };
        let (before, after) = shard.buckets.split_at(shard.get_home(tag));
        for bucket in after.iter().chain(before) {
            // Without branches, so that it is vectorized.
            if bucket.low_tags.iter().fold(false, |is_found, low_tag| is_found | (*low_tag == tag as u16)) {
                let matches = bucket.iter_cells().filter(|(cell_tag, _)| *cell_tag == tag);
                pages.extend(matches.filter_map(|(_, page)| unwrap_page(page, live_pages)));
            }
            if usize::from(bucket.len) < BUCKET_CELLS {
                break;
            }
        }
        pages
    }

    /// Records that `page` holds `fingerprint`. Cells of pages outside `live_pages` may be dropped.
    #[inline]
    pub fn insert_key(&mut self, fingerprint: &KeyFingerprint, page: u64, live_pages: &Range<u64>) {
        if self.shards.is_empty() {
            self.shards = vec![Shard::default(); 1 << SHARD_BITS];
        }
        let (shard_index, tag) = self.locate_key(fingerprint);
        let shard = &mut self.shards[shard_index];
        if (shard.len + 1) * 100 > shard.buckets.len() * BUCKET_CELLS * MAX_LOAD_PERCENT {
            shard.resize(live_pages, self.min_shard_len);
        }
        shard.insert_cell(tag, (page & PAGE_MASK) as u32);
    }

    pub fn get_allocated_bytes(&self) -> usize {
        size_of_val(&self.shards[..])
            + self.shards.iter().map(|shard| size_of_val(&*shard.buckets)).sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_fingerprint(number: u64) -> KeyFingerprint {
        zerocopy::transmute!([number as u32, (number >> 32) as u32, 7])
    }

    #[test]
    fn live_keys_are_found_across_the_wrap_of_page_numbers_and_released_ones_free_their_cells() {
        const LIVE_KEY_COUNT: u64 = 1 << 20;
        let mut filter = KeyFilter::new(KeyedHasher::new([1; 4]));
        let end_key = (PAGE_MASK + 1) * 256 + LIVE_KEY_COUNT / 2;
        let get_live_pages = |key: u64| (key - LIVE_KEY_COUNT) / 256..key / 256 + 1;
        for key in end_key - 6 * LIVE_KEY_COUNT..end_key {
            filter.insert_key(&create_fingerprint(key), key / 256, &get_live_pages(key));
        }
        let find_pages = |key| filter.find_pages(&create_fingerprint(key), &get_live_pages(end_key));
        assert!((end_key - LIVE_KEY_COUNT..end_key).all(|key| find_pages(key).contains(&(key / 256))));
        let false_positive_count = (0..LIVE_KEY_COUNT).filter(|key| !find_pages(*key).is_empty()).count();
        assert!(false_positive_count < 20, "{false_positive_count}");
        assert!(
            filter.get_allocated_bytes() < 16 * LIVE_KEY_COUNT as usize,
            "{}",
            filter.get_allocated_bytes()
        );
    }
}
