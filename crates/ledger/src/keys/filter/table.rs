//! The shards of the key filter in one array, and the sweep that rebuilds them.
//!
//! A sweep goes from the last shard to the first, one after every few insertions. It enlarges the array in place, and
//! drops the cells of released pages. Nothing else removes a cell: a stale one costs at most a read.

use std::ops::Range;

use rayon::ThreadPool;
use zerocopy::FromZeros;

use super::bucket::{BUCKET_CELLS, Bucket};
use super::shard::{Layout, OverflowList, ShardWriter};
use super::{FilterHash, SHARD_COUNT};
use crate::error::ChecksumError;
use crate::keys::{PAGE_KEYS, RUN_PAGES};
use crate::map_in_pool;
use crate::memory::MappedArray;

/// A sweep begins at the first load, aims at the second, and ends before the load has risen by the third.
const MAX_LOAD_PERCENT: usize = 78;
const SWEPT_LOAD_PERCENT: usize = 63;
const SWEEP_LOAD_PERCENT: usize = 5;
/// Holds 2^33 keys, the most that a manifest can have, below `MAX_LOAD_PERCENT`.
const MAX_SHARD_BUCKETS: usize =
    ((1usize << 33) * 100).div_ceil(SHARD_COUNT * BUCKET_CELLS * MAX_LOAD_PERCENT);
/// Every thread of `insert_runs` scans all hashes, so more threads add little speed.
const MAX_BUILD_THREADS: usize = 8;
/// Insertions whose cache misses overlap.
const PREFETCH_BATCH_SIZE: usize = 128;

pub(super) fn reserve_buckets() -> std::io::Result<MappedArray<Bucket>> {
    MappedArray::with_capacity(SHARD_COUNT * MAX_SHARD_BUCKETS)
}

fn count_keys(pages: &Range<u64>) -> usize {
    ((pages.end - pages.start) * PAGE_KEYS) as usize
}

pub(super) struct FilterTable {
    pub buckets: MappedArray<Bucket>,
    pub overflow_lists: Vec<OverflowList>,
    /// The shards below this one have `old_layout`, and await the sweep.
    first_swept: usize,
    old_layout: Layout,
    layout: Layout,
    /// Stale cells included.
    cell_count: usize,
    /// The first live page when the last sweep began.
    first_page: u64,
    /// Until the sweep advances, or may begin.
    remaining_insertions: usize,
    /// A copy of the shard that was swept last, kept for its allocation.
    scratch: Vec<Bucket>,
}

impl FilterTable {
    /// # Panics
    /// If the address space is exhausted, which `check_address_space` rules out at start-up.
    #[cold]
    pub fn new(first_page: u64) -> Self {
        let mut buckets = reserve_buckets()
            .unwrap_or_else(|error| panic!("cannot reserve address space for the key filter: {error}"));
        buckets.resize(SHARD_COUNT);
        Self {
            buckets,
            overflow_lists: vec![OverflowList::default(); SHARD_COUNT],
            first_swept: 0,
            old_layout: Layout::new(1),
            layout: Layout::new(1),
            cell_count: 0,
            first_page,
            remaining_insertions: 0,
            scratch: Vec::new(),
        }
    }

    /// Returns the layout of `shard`, and the indexes of its buckets.
    #[inline(always)]
    pub fn locate_shard(&self, shard: usize) -> (Layout, Range<usize>) {
        let layout = if shard < self.first_swept { self.old_layout } else { self.layout };
        let start = shard.wrapping_mul(layout.bucket_count);
        (layout, start..start.wrapping_add(layout.bucket_count))
    }

    /// Returns the index of the first bucket that may hold `hash`.
    #[inline(always)]
    pub fn get_home(&self, hash: FilterHash) -> usize {
        let (layout, buckets) = self.locate_shard(hash.get_shard());
        buckets.start.wrapping_add(layout.get_home(hash.get_low_bits()))
    }

    #[inline(always)]
    fn open_shard(&mut self, shard: usize) -> ShardWriter<'_> {
        let (layout, buckets) = self.locate_shard(shard);
        ShardWriter { layout, buckets: &mut self.buckets[buckets], overflow: &mut self.overflow_lists[shard] }
    }

    /// Cells of pages outside `live_pages` may be dropped.
    #[inline(always)]
    pub fn insert_hash(
        &mut self,
        hash: FilterHash,
        page: u64,
        live_pages: &Range<u64>,
    ) -> Result<(), ChecksumError> {
        self.open_shard(hash.get_shard()).insert_cell(hash.get_low_bits(), page);
        self.cell_count += 1;
        let Some(remaining_insertions) = self.remaining_insertions.checked_sub(1) else {
            return self.advance_sweep(live_pages);
        };
        self.remaining_insertions = remaining_insertions;
        Ok(())
    }

    fn get_max_cell_count(&self) -> usize {
        self.buckets.len() * BUCKET_CELLS * MAX_LOAD_PERCENT / 100
    }

    #[cold]
    fn advance_sweep(&mut self, live_pages: &Range<u64>) -> Result<(), ChecksumError> {
        if self.first_swept == 0 {
            if let free_count @ 1.. = self.get_max_cell_count().saturating_sub(self.cell_count) {
                self.remaining_insertions = free_count;
                return Ok(());
            }
            // The cells of blocks that were rolled back stay as long as their pages.
            let released_count = count_keys(&(self.first_page.min(live_pages.start)..live_pages.start));
            self.begin_sweep(
                count_keys(live_pages).max(self.cell_count.saturating_sub(released_count)),
                live_pages,
            );
        }
        self.remaining_insertions = self.old_layout.bucket_count * BUCKET_CELLS * SWEEP_LOAD_PERCENT / 100;
        self.sweep_shard(live_pages)
    }

    fn begin_sweep(&mut self, key_count: usize, live_pages: &Range<u64>) {
        let needed_count = (key_count * 100).div_ceil(SHARD_COUNT * BUCKET_CELLS * SWEPT_LOAD_PERCENT);
        let bucket_count = needed_count.clamp(self.layout.bucket_count, MAX_SHARD_BUCKETS);
        (self.old_layout, self.layout) = (self.layout, Layout::new(bucket_count));
        self.buckets.resize(SHARD_COUNT * bucket_count);
        (self.first_swept, self.first_page) = (SHARD_COUNT, live_pages.start);
    }

    /// A shard only moves up, so it overwrites no shard that awaits the sweep.
    fn sweep_shard(&mut self, live_pages: &Range<u64>) -> Result<(), ChecksumError> {
        let (shard, mut old_buckets) = (self.first_swept - 1, std::mem::take(&mut self.scratch));
        self.buckets[self.locate_shard(shard).1].clone_into(&mut old_buckets);
        self.first_swept = shard;
        let mut writer = self.open_shard(shard);
        let old_overflow = std::mem::take(writer.overflow);
        writer.buckets.zero();
        let kept_count = writer.copy_live_cells((&old_buckets, &old_overflow), live_pages)?;
        let old_count = old_buckets.iter().map(Bucket::get_length).sum::<usize>() + old_overflow.get_length();
        self.cell_count = (self.cell_count + kept_count).saturating_sub(old_count);
        self.scratch = old_buckets;
        Ok(())
    }

    /// Makes room for `key_count` keys at once, with those of the present cells that are in `live_pages`.
    pub fn reserve_keys(&mut self, key_count: usize, live_pages: &Range<u64>) -> Result<(), ChecksumError> {
        self.begin_sweep(key_count, live_pages);
        if self.cell_count == 0 {
            self.first_swept = 0;
        }
        while self.first_swept > 0 {
            self.sweep_shard(live_pages)?;
        }
        Ok(())
    }

    /// Returns whether `additional_count` insertions need no sweep.
    pub fn has_room(&self, additional_count: usize) -> bool {
        self.cell_count + additional_count <= self.get_max_cell_count()
    }

    /// Inserts the keys of `runs`, which are pairs of a run's number and its hashes. No sweep may be under way.
    pub fn insert_runs(&mut self, runs: &[(u64, Vec<FilterHash>)], pool: Option<&ThreadPool>) {
        let thread_count = pool.map_or(1, ThreadPool::current_num_threads).min(MAX_BUILD_THREADS);
        let (layout, shard_count) = (self.layout, SHARD_COUNT.div_ceil(thread_count));
        let buckets = self.buckets.chunks_mut(shard_count * layout.bucket_count);
        let regions = buckets.zip(self.overflow_lists.chunks_mut(shard_count)).enumerate();
        let regions = regions.map(|(index, (buckets, overflow_lists))| Region {
            first_shard: index * shard_count,
            layout,
            buckets,
            overflow_lists,
        });
        map_in_pool(pool, regions.collect(), |mut region| region.insert_runs(runs));
        self.cell_count += runs.iter().map(|(_, hashes)| hashes.len()).sum::<usize>();
    }

    pub fn get_allocated_bytes(&self) -> usize {
        let overflow_bytes: usize = self.overflow_lists.iter().map(OverflowList::get_allocated_bytes).sum();
        (self.buckets.len() + self.scratch.capacity()) * size_of::<Bucket>() + overflow_bytes
    }
}

/// Consecutive shards that one thread fills.
struct Region<'a> {
    first_shard: usize,
    layout: Layout,
    buckets: &'a mut [Bucket],
    overflow_lists: &'a mut [OverflowList],
}

/// A key of a `Region`.
#[derive(Clone, Copy, Default)]
struct RegionKey {
    /// From the region's first shard.
    shard: u32,
    hash: u32,
    page: u64,
}

impl Region<'_> {
    fn insert_runs(&mut self, runs: &[(u64, Vec<FilterHash>)]) {
        let (mut keys, mut key_count) = ([RegionKey::default(); PREFETCH_BATCH_SIZE + PAGE_KEYS as usize], 0);
        for (run, hashes) in runs {
            for (page, hashes) in (run * RUN_PAGES..).zip(hashes.chunks(PAGE_KEYS as usize)) {
                // Without a branch, because the shards are random.
                for hash in hashes {
                    let shard = hash.get_shard().wrapping_sub(self.first_shard);
                    keys[key_count] = RegionKey { shard: shard as u32, hash: hash.get_low_bits(), page };
                    key_count += usize::from(shard < self.overflow_lists.len());
                }
                if key_count >= PREFETCH_BATCH_SIZE {
                    self.insert_keys(&keys[..std::mem::take(&mut key_count)]);
                }
            }
        }
        self.insert_keys(&keys[..key_count]);
    }

    fn insert_keys(&mut self, keys: &[RegionKey]) {
        let (layout, bucket_count) = (self.layout, self.layout.bucket_count);
        let get_home = |key: &RegionKey| key.shard as usize * bucket_count + layout.get_home(key.hash);
        keys.iter().for_each(|key| Bucket::prefetch_tags(self.buckets, get_home(key)));
        keys.iter().for_each(|key| Bucket::prefetch_insertion(self.buckets, get_home(key)));
        for &RegionKey { shard, hash, page } in keys {
            let buckets = &mut self.buckets[shard as usize * bucket_count..][..bucket_count];
            ShardWriter { layout, buckets, overflow: &mut self.overflow_lists[shard as usize] }
                .insert_cell(hash, page);
        }
    }
}
