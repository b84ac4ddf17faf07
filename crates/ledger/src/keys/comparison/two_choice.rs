//! One filter over all runs: it maps a key to the few pages that may hold it, in 8 to 12 bytes a key.
//!
//! 16 bits of a keyed hash select a shard, and 24 more are stored as a tag beside the page's number. A shard is a small
//! hash table addressed by tag, so it can be rebuilt from its own cells, without reading a run. All shards lie in one
//! array. A sweep rebuilds them from the last to the first, a few with each block, which enlarges the array in place and
//! drops the cells of released pages. Nothing else removes a cell: a stale one costs at most a read.

use std::collections::BTreeSet;
use std::ops::Range;

use attestlog_types::tables::KeyFingerprint;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::keyed_hash::KeyedHasher;
use crate::keys::PAGE_KEYS;
use crate::memory::{MappedArray, prefetch_all};

const SHARD_COUNT: usize = 1 << 16;
const TAG_BITS: u32 = 24;
const TAG_MASK: u32 = (1 << TAG_BITS) - 1;
/// Page numbers wrap at twice the pages of the largest capacity.
const PAGE_BITS: u32 = 24;
const PAGE_MASK: u64 = (1 << PAGE_BITS) - 1;
const BUCKET_CELLS: usize = 10;
/// The `len` of a full bucket that is the first home of an entry in the overflow set.
const OVERFLOWED: u32 = BUCKET_CELLS as u32 + 1;
/// Holds the keys of all page numbers.
const MAX_SHARD_BUCKETS: usize = 8192;
/// A sweep begins at the first load, aims at the second, and ends before the load has risen by the third.
const MAX_LOAD_PERCENT: usize = 78;
const SWEPT_LOAD_PERCENT: usize = 55;
const SWEEP_LOAD_PERCENT: usize = 6;

/// One cache line.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Bucket {
    /// The page's number, and above it the top 8 bits of the tag.
    words: [u32; BUCKET_CELLS],
    low_tags: [u16; BUCKET_CELLS],
    len: u32,
}

/// A key's shard, its tag and its wrapped page number, from the highest bits down.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry(u64);

impl Entry {
    #[inline(always)]
    fn new(shard: usize, tag: u32, page: u64) -> Self {
        Self(((shard as u64) << TAG_BITS | u64::from(tag)) << PAGE_BITS | page & PAGE_MASK)
    }

    #[inline(always)]
    fn get_shard(self) -> usize {
        (self.0 >> (TAG_BITS + PAGE_BITS)) as usize
    }

    #[inline(always)]
    fn get_tag(self) -> u32 {
        (self.0 >> PAGE_BITS) as u32 & TAG_MASK
    }

    /// Returns the one of `live_pages` that the entry names.
    #[inline(always)]
    fn unwrap_page(self, live_pages: &Range<u64>) -> Option<u64> {
        let offset = self.0.wrapping_sub(live_pages.start) & PAGE_MASK;
        Some(live_pages.start + offset).filter(|page| *page < live_pages.end)
    }
}

impl Bucket {
    #[inline(always)]
    fn iter_entries(&self, shard: usize) -> impl Iterator<Item = Entry> {
        let cells = self.words.iter().zip(self.low_tags).take(self.len as usize);
        cells.map(move |(word, low_tag)| {
            Entry::new(shard, word >> PAGE_BITS << 16 | u32::from(low_tag), (*word).into())
        })
    }

    /// Without branches, so that it is vectorized.
    #[inline(always)]
    fn has_low_tag(&self, entry: Entry) -> bool {
        self.low_tags.iter().fold(false, |is_found, low_tag| is_found | (*low_tag == entry.get_tag() as u16))
    }

    #[inline(always)]
    fn is_full(&self) -> bool {
        self.len as usize >= BUCKET_CELLS
    }
}

struct Shards {
    buckets: MappedArray<Bucket>,
    /// The entries whose two buckets were full.
    overflow: BTreeSet<Entry>,
    /// Stale entries included.
    entry_count: usize,
    /// The shards below this one have `old_bucket_count` buckets, and await the sweep.
    first_swept: usize,
    old_bucket_count: usize,
    bucket_count: usize,
    /// Since the sweep last advanced.
    insertion_count: usize,
}

impl Shards {
    /// # Panics
    /// If the address space is exhausted, which `check_address_space` rules out at start-up.
    #[cold]
    fn new() -> Self {
        let mut buckets = reserve_buckets()
            .unwrap_or_else(|error| panic!("cannot reserve address space for the key filter: {error}"));
        buckets.resize(SHARD_COUNT);
        let overflow = BTreeSet::new();
        Self {
            buckets,
            overflow,
            entry_count: 0,
            first_swept: 0,
            old_bucket_count: 1,
            bucket_count: 1,
            insertion_count: 0,
        }
    }

    /// Returns the indexes of the two buckets that may hold `entry`.
    #[inline(always)]
    fn get_homes(&self, entry: Entry) -> [usize; 2] {
        let (shard, tag) = (entry.get_shard(), entry.get_tag());
        let bucket_count = if shard < self.first_swept { self.old_bucket_count } else { self.bucket_count };
        let second_hash = tag.wrapping_mul(0x9e37_79b1) >> (32 - TAG_BITS);
        [tag, second_hash].map(|hash| shard * bucket_count + ((hash as usize * bucket_count) >> TAG_BITS))
    }

    #[inline(always)]
    fn insert_entry(&mut self, entry: Entry) {
        let ([first, second], buckets) = (self.get_homes(entry), &mut self.buckets[..]);
        let bucket = &mut buckets[if buckets[first].len <= buckets[second].len { first } else { second }];
        if bucket.is_full() {
            buckets[first].len = OVERFLOWED;
            self.entry_count += usize::from(self.overflow.insert(entry));
            return;
        }
        bucket.words[bucket.len as usize] = entry.get_tag() >> 16 << PAGE_BITS | (entry.0 & PAGE_MASK) as u32;
        bucket.low_tags[bucket.len as usize] = entry.get_tag() as u16;
        bucket.len += 1;
        self.entry_count += 1;
    }

    fn begin_sweep(&mut self, live_pages: &Range<u64>) {
        let key_count = ((live_pages.end - live_pages.start) * PAGE_KEYS) as usize;
        let needed = (key_count * 100)
            .div_ceil(SHARD_COUNT * BUCKET_CELLS * SWEPT_LOAD_PERCENT)
            .min(MAX_SHARD_BUCKETS);
        (self.old_bucket_count, self.bucket_count) = (self.bucket_count, self.bucket_count.max(needed));
        self.buckets.resize(SHARD_COUNT * self.bucket_count);
        self.first_swept = SHARD_COUNT;
    }

    /// A shard only moves up, so it overwrites no shard that awaits the sweep.
    #[inline(never)]
    fn sweep_shard(&mut self, live_pages: &Range<u64>) {
        let shard = self.first_swept - 1;
        let mut entries = Vec::with_capacity(self.old_bucket_count * BUCKET_CELLS);
        for bucket in &self.buckets[shard * self.old_bucket_count..][..self.old_bucket_count] {
            entries.extend(bucket.iter_entries(shard));
        }
        entries.extend(
            self.overflow
                .extract_if(Entry::new(shard, 0, 0)..=Entry::new(shard, TAG_MASK, PAGE_MASK), |_| true),
        );
        self.buckets[shard * self.bucket_count..][..self.bucket_count].fill(Bucket::new_zeroed());
        (self.first_swept, self.insertion_count) = (shard, 0);
        self.entry_count = self.entry_count.saturating_sub(entries.len());
        entries
            .into_iter()
            .filter(|entry| entry.unwrap_page(live_pages).is_some())
            .for_each(|entry| self.insert_entry(entry));
    }

    #[inline(always)]
    fn advance_sweep(&mut self, live_pages: &Range<u64>) {
        if self.first_swept > 0 {
            self.insertion_count += 1;
            if self.insertion_count * 100 >= self.old_bucket_count * BUCKET_CELLS * SWEEP_LOAD_PERCENT {
                self.sweep_shard(live_pages);
            }
        } else if self.entry_count * 100 > self.buckets.len() * BUCKET_CELLS * MAX_LOAD_PERCENT {
            self.begin_sweep(live_pages);
        }
    }
}

fn reserve_buckets() -> std::io::Result<MappedArray<Bucket>> {
    MappedArray::with_capacity(SHARD_COUNT * MAX_SHARD_BUCKETS)
}

pub(crate) struct KeyFilter {
    hasher: KeyedHasher,
    /// `None` until the first insertion.
    shards: Option<Shards>,
}

impl KeyFilter {
    pub fn new(hasher: KeyedHasher) -> Self {
        Self { hasher, shards: None }
    }

    #[inline(always)]
    fn create_entry(&self, fingerprint: &KeyFingerprint, page: u64) -> Entry {
        let [low, middle, high]: [u32; 3] = zerocopy::transmute!(*fingerprint);
        let hash = self.hasher.hash_words_wide(u64::from(low) | u64::from(middle) << 32, high.into());
        Entry(hash & !PAGE_MASK | page & PAGE_MASK)
    }

    /// Starts loading the buckets of `fingerprints`.
    pub fn prefetch_keys(&self, fingerprints: impl Iterator<Item = KeyFingerprint>) {
        let Some(shards) = &self.shards else { return };
        let homes: Vec<_> = fingerprints.map(|key| shards.get_homes(self.create_entry(&key, 0))).collect();
        prefetch_all(&shards.buckets, homes.as_flattened().iter().copied());
    }

    /// Returns false for all but about one in 4,000 absent keys.
    #[inline(always)]
    pub fn may_contain(&self, fingerprint: &KeyFingerprint) -> bool {
        let Some(shards) = &self.shards else { return false };
        let entry = self.create_entry(fingerprint, 0);
        let ([first, second], buckets) = (shards.get_homes(entry), &shards.buckets[..]);
        buckets[first].has_low_tag(entry)
            | buckets[second].has_low_tag(entry)
            | (buckets[first].len == OVERFLOWED)
    }

    /// Returns those of `live_pages` that may hold `fingerprint`.
    #[inline(never)]
    pub fn find_pages(&self, fingerprint: &KeyFingerprint, live_pages: &Range<u64>) -> Vec<u64> {
        let Some(shards) = &self.shards else { return Vec::new() };
        let first_entry = self.create_entry(fingerprint, 0);
        let buckets = shards.get_homes(first_entry).map(|home| &shards.buckets[home]);
        let matching = first_entry..=Entry(first_entry.0 | PAGE_MASK);
        let entries = buckets.into_iter().flat_map(|bucket| bucket.iter_entries(first_entry.get_shard()));
        let mut entries: Vec<_> = entries.filter(|entry| matching.contains(entry)).collect();
        if buckets[0].len == OVERFLOWED {
            entries.extend(shards.overflow.range(matching));
        }
        entries.into_iter().filter_map(|entry| entry.unwrap_page(live_pages)).collect()
    }

    /// Records that `page` holds `fingerprint`. Cells of pages outside `live_pages` may be dropped.
    #[inline(always)]
    pub fn insert_key(&mut self, fingerprint: &KeyFingerprint, page: u64, live_pages: &Range<u64>) {
        let entry = self.create_entry(fingerprint, page);
        let shards = self.shards.get_or_insert_with(Shards::new);
        shards.insert_entry(entry);
        shards.advance_sweep(live_pages);
    }

    pub fn get_allocated_bytes(&self) -> usize {
        // A tree's nodes are about half full.
        self.shards.as_ref().map_or(0, |shards| {
            size_of_val(&shards.buckets[..]) + 2 * size_of::<Entry>() * shards.overflow.len()
        })
    }
}
