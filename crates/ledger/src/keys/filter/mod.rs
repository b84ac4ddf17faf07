//! One filter over all runs: it maps a key to the few pages that may hold it, in 8 to 10 bytes a key.
//!
//! It stores 46 bits of a keyed hash: 14 select a shard, and 32 a cell in it. A new key reads one cache line, and writes
//! one more beside it. `journal/key-filter.md` compares the designs.

mod bucket;
mod shard;
mod table;
#[cfg(test)]
mod tests;

use std::ops::Range;

use attestlog_types::tables::KeyFingerprint;
use bucket::Bucket;
use rayon::ThreadPool;
use table::FilterTable;

use super::PAGE_KEYS;
use crate::error::ChecksumError;
use crate::keyed_hash::KeyedHasher;

const SHARD_BITS: u32 = 14;
const SHARD_COUNT: usize = 1 << SHARD_BITS;

#[derive(Clone, Copy)]
pub(crate) struct FilterHash(u64);

impl FilterHash {
    #[inline(always)]
    pub fn new(fingerprint: &KeyFingerprint, hasher: &KeyedHasher) -> Self {
        let [low, middle, high]: [u32; 3] = zerocopy::transmute!(*fingerprint);
        Self(hasher.hash_words_wide(u64::from(low) | u64::from(middle) << 32, high.into()))
    }

    #[inline(always)]
    fn get_shard(self) -> usize {
        (self.0 >> (64 - SHARD_BITS)) as usize
    }

    /// Returns the hash within the shard.
    #[inline(always)]
    fn get_low_bits(self) -> u32 {
        (self.0 >> (32 - SHARD_BITS)) as u32
    }
}

/// Returns the address space of the largest filter.
pub(crate) fn reserve_filter() -> std::io::Result<impl Sized> {
    table::reserve_buckets()
}

pub(crate) struct KeyFilter {
    hasher: KeyedHasher,
    /// `None` until the first insertion.
    table: Option<FilterTable>,
    /// Whether a sweep has found damage, and so has lost cells.
    is_damaged: bool,
}

impl KeyFilter {
    pub fn new(hasher: KeyedHasher) -> Self {
        Self { hasher, table: None, is_damaged: false }
    }

    /// Once this holds, the filter may miss keys.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    #[inline(always)]
    pub fn hash_key(&self, fingerprint: &KeyFingerprint) -> FilterHash {
        FilterHash::new(fingerprint, &self.hasher)
    }

    /// Starts loading the tags of `fingerprints`.
    pub fn prefetch_tags(&self, fingerprints: impl Iterator<Item = KeyFingerprint>) {
        let Some(table) = &self.table else { return };
        let mut homes = Vec::with_capacity(fingerprints.size_hint().1.unwrap_or(0));
        homes.extend(fingerprints.map(|key| table.get_home(self.hash_key(&key))));
        let buckets = &table.buckets[..];
        homes.into_iter().for_each(|home| Bucket::prefetch_tags(buckets, home));
    }

    /// Starts loading what the insertion of `hash` needs beside its tags, and returns whether it is probably present.
    #[inline(always)]
    pub fn prefetch_insertion(&self, hash: FilterHash) -> bool {
        let Some(table) = &self.table else { return false };
        let (buckets, home) = (&table.buckets[..], table.get_home(hash));
        Bucket::prefetch_insertion(buckets, home);
        buckets[home].may_have_tag(hash.get_low_bits() as u16)
    }

    /// Returns false for all but about one in 2,000 absent keys.
    #[inline(always)]
    pub fn may_contain(&self, hash: FilterHash) -> bool {
        let Some(table) = &self.table else { return false };
        let (layout, buckets) = table.locate_shard(hash.get_shard());
        layout.may_contain(&table.buckets[buckets], hash.get_low_bits())
    }

    /// Returns those of `live_pages` that may hold the key with `hash`.
    #[inline(never)]
    pub fn find_pages(&self, hash: FilterHash, live_pages: &Range<u64>) -> Result<Vec<u64>, ChecksumError> {
        let Some(table) = &self.table else { return Ok(Vec::new()) };
        let (layout, buckets) = table.locate_shard(hash.get_shard());
        let shard = (&table.buckets[buckets], &table.overflow_lists[hash.get_shard()]);
        layout.find_pages(shard, hash.get_low_bits(), live_pages)
    }

    /// Records that `page` holds the key with `hash`. Cells of pages outside `live_pages` may be dropped.
    #[inline(always)]
    pub fn insert_hash(&mut self, hash: FilterHash, page: u64, live_pages: &Range<u64>) {
        let table = self.table.get_or_insert_with(|| FilterTable::new(live_pages.start));
        if table.insert_hash(hash, page, live_pages).is_err() {
            self.is_damaged = true;
        }
    }

    /// Sizes the filter for all keys of `new_pages`, of which `insert_runs` will add `missing_count`. It keeps at least
    /// the cells of `old_pages` that are in `new_pages`.
    pub fn reserve_pages(&mut self, old_pages: &Range<u64>, new_pages: &Range<u64>, missing_count: usize) {
        if new_pages.is_empty() {
            return;
        }
        let table = self.table.get_or_insert_with(|| FilterTable::new(new_pages.start));
        if !table.has_room(missing_count) {
            let kept_pages = old_pages.start.max(new_pages.start)..old_pages.end.min(new_pages.end);
            let key_count = ((new_pages.end - new_pages.start) * PAGE_KEYS) as usize;
            self.is_damaged |= table.reserve_keys(key_count, &kept_pages).is_err();
        }
    }

    /// Inserts `runs`, which are pairs of a run's number and its hashes, on all threads of `pool`. Call `reserve_pages`
    /// first, and `insert_hash` only after the last run.
    pub fn insert_runs(&mut self, runs: &[(u64, Vec<FilterHash>)], pool: Option<&ThreadPool>) {
        if let Some(table) = self.table.as_mut().filter(|_| !runs.is_empty()) {
            table.insert_runs(runs, pool);
        }
    }

    /// Flips `bit` of the first bucket that may hold `hash`, as a memory error would.
    #[cfg(any(test, feature = "fault-injection"))]
    pub fn corrupt_home(&mut self, hash: FilterHash, bit: usize) {
        let Some(table) = &mut self.table else { return };
        let home = table.get_home(hash);
        zerocopy::IntoBytes::as_mut_bytes(&mut table.buckets[home])[bit / 8] ^= 1 << (bit % 8);
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.table.as_ref().map_or(0, FilterTable::get_allocated_bytes)
    }
}
