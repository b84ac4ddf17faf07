//! The queue of idempotency keys: full runs that never change, a tail in memory, and one filter over both.
//!
//! The queue only grows at its end, so the state at any height is a range of it and needs no undo log.
//! `journal/idempotency-keys.md` compares the designs.

mod attachment;
mod builder;
mod capacity_view;
mod filter;
mod hasher;
mod run;
mod tail;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use attestlog_types::Hash;
use attestlog_types::manifest::{KeyRange, RUN_KEYS, hash_key_runs};
use attestlog_types::state::compute_chunk_root;
use attestlog_types::tables::{Cell, KeyFingerprint, KeyRecord};
use parking_lot::{Mutex, RwLock};
use zerocopy::IntoBytes;

pub(crate) use builder::{KeyQueueBuilder, PreparedRun};
pub use capacity_view::KeyCapacityView;
pub(crate) use filter::reserve_filter;
use filter::{FilterHash, KeyFilter};
pub(crate) use hasher::KeyHasher;
pub(crate) use run::FullRuns;
pub use run::RunBytes;
use run::{PAGE_KEYS, RUN_PAGES, Run, RunEncoder};
use tail::Tail;

use crate::error::ChecksumError;

/// The queue at one height.
#[derive(Clone, Copy, Default)]
pub(crate) struct KeyVersion {
    pub range: KeyRange,
    /// Zero if the last run is full.
    pub partial_run_root: Hash,
}

struct CachedPage {
    number: u64,
    cells: Vec<Cell>,
    checksum: u32,
}

pub(crate) struct KeyQueue {
    /// `KeyHasher` appends to them while later blocks are applied.
    full_runs: Arc<RwLock<FullRuns>>,
    /// At most the number of the first of `full_runs`.
    first_run: u64,
    /// The number of the run with which `tail` begins.
    tail_run: u64,
    /// The last keys. It holds those of a full run too, until `trim_tail` finds that run in `full_runs`.
    tail: Tail,
    filter: KeyFilter,
    /// The page of a full run at which `list_due_keys` stopped last, because every block looks at it.
    front_page: Mutex<Option<CachedPage>>,
    /// Set permanently once a read has failed, or has not matched its checksum. Results since then are void.
    is_damaged: AtomicBool,
}

impl KeyQueue {
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed) || self.filter.is_damaged()
    }

    pub fn get_full_runs(&self) -> &Arc<RwLock<FullRuns>> {
        &self.full_runs
    }

    fn get_end(&self) -> u64 {
        self.tail_run * RUN_KEYS + self.tail.get_length() as u64
    }

    /// Records the damage if `result` is an error, and then returns `fallback()`.
    fn unwrap_checked<T>(&self, result: Result<T, ChecksumError>, fallback: impl FnOnce() -> T) -> T {
        result.unwrap_or_else(|ChecksumError| {
            self.is_damaged.store(true, Ordering::Relaxed);
            fallback()
        })
    }

    /// Returns the keys with `numbers`. Zero cells stand in for damaged ones.
    fn read_tail(&self, numbers: Range<u64>) -> Vec<Cell> {
        let get_index = |number| (number - self.tail_run * RUN_KEYS) as usize;
        let indexes = get_index(numbers.start)..get_index(numbers.end);
        self.unwrap_checked(self.tail.read_cells(indexes.clone()), || vec![Cell::ZERO; indexes.len()])
    }

    /// Returns the cells of consecutive `pages` of one run. Zero cells stand in for unreadable ones.
    fn read_pages(&self, pages: Range<u64>) -> Vec<Cell> {
        if pages.start / RUN_PAGES >= self.tail_run {
            return self.read_tail(pages.start * PAGE_KEYS..self.get_end().min(pages.end * PAGE_KEYS));
        }
        let (first_page, page_count) =
            ((pages.start % RUN_PAGES) as usize, (pages.end - pages.start) as usize);
        let full_runs = self.full_runs.read();
        let cells =
            full_runs.get_run(pages.start / RUN_PAGES).read_pages(first_page..first_page + page_count);
        self.unwrap_checked(cells, || vec![Cell::ZERO; page_count * PAGE_KEYS as usize])
    }

    /// Starts the read from disk of consecutive `pages` of one run.
    fn prefetch_pages(&self, pages: Range<u64>) {
        if pages.start / RUN_PAGES < self.tail_run {
            let (first_page, full_runs) = ((pages.start % RUN_PAGES) as usize, self.full_runs.read());
            let run = full_runs.get_run(pages.start / RUN_PAGES);
            run.prefetch_pages(first_page..first_page + (pages.end - pages.start) as usize);
        }
    }

    /// Returns the cells that the run `run` has in the state with `range`, without checking them.
    pub fn read_run(&self, run: u64, range: &KeyRange) -> Vec<Cell> {
        let mut cells = self.read_pages(run * RUN_PAGES..(run + 1) * RUN_PAGES);
        cells.truncate((range.end - run * RUN_KEYS) as usize);
        cells
    }

    /// Starts loading the part of the filter that `prefetch_key` needs.
    pub fn prefetch_filter(&self, fingerprints: impl Iterator<Item = KeyFingerprint>) {
        self.filter.prefetch_tags(fingerprints);
    }

    /// Starts the loads from memory and disk that `find_key` and `push_key` need.
    #[inline(always)]
    pub fn prefetch_key(&self, fingerprint: &KeyFingerprint, range: &KeyRange) {
        let hash = self.filter.hash_key(fingerprint);
        if self.filter.prefetch_insertion(hash) {
            self.find_pages(hash, range).into_iter().for_each(|page| self.prefetch_pages(page..page + 1));
        }
    }

    #[cold]
    fn find_pages(&self, hash: FilterHash, range: &KeyRange) -> Vec<u64> {
        self.unwrap_checked(self.filter.find_pages(hash, &get_pages(range)), Vec::new)
    }

    /// Returns the last key in `range` with `fingerprint` whose deadline is after `time_ms`.
    #[inline(always)]
    pub fn find_key(
        &self,
        fingerprint: &KeyFingerprint,
        range: &KeyRange,
        time_ms: u64,
    ) -> Option<KeyRecord> {
        let may_contain = self.filter.may_contain(self.filter.hash_key(fingerprint));
        may_contain.then(|| self.search_pages(fingerprint, range, time_ms))?
    }

    #[cold]
    fn search_pages(
        &self,
        fingerprint: &KeyFingerprint,
        range: &KeyRange,
        time_ms: u64,
    ) -> Option<KeyRecord> {
        let mut pages = self.find_pages(self.filter.hash_key(fingerprint), range);
        // The filter's order differs between nodes, and the copies of a renewed key have different deadlines.
        pages.sort_unstable();
        pages.into_iter().rev().find_map(|page| {
            let cells = self.read_pages(page..page + 1);
            iter_keys(page, &cells, range)
                .rfind(|key| key.fingerprint == *fingerprint && key.deadline_ms > time_ms)
        })
    }

    /// Returns the keys at the front of `range` whose deadline is at most `time_ms`, up to `max_count`.
    pub fn list_due_keys(&self, range: &KeyRange, time_ms: u64, max_count: usize) -> Vec<KeyRecord> {
        let (mut due_keys, mut front_page) = (Vec::new(), self.front_page.lock());
        for number in get_pages(range) {
            let cached = front_page.take().filter(|it| it.number == number);
            let cached = cached.filter(|it| crc32fast::hash(it.cells.as_bytes()) == it.checksum);
            let (cells, checksum) = match cached {
                Some(CachedPage { cells, checksum, .. }) => (cells, Some(checksum)),
                None => (self.read_front_page(number), None),
            };
            let is_last = !iter_keys(number, &cells, range).all(|key| {
                let is_due = key.deadline_ms <= time_ms && due_keys.len() < max_count;
                due_keys.extend(is_due.then_some(key));
                is_due
            });
            if is_last {
                if number / RUN_PAGES < self.tail_run {
                    let checksum = checksum.unwrap_or_else(|| crc32fast::hash(cells.as_bytes()));
                    *front_page = Some(CachedPage { number, cells, checksum });
                }
                break;
            }
        }
        due_keys
    }

    /// Also starts the read of the next run, which has probably left the page cache during the key period.
    fn read_front_page(&self, page: u64) -> Vec<Cell> {
        if page.is_multiple_of(RUN_PAGES) {
            self.prefetch_pages(page + RUN_PAGES..page + 2 * RUN_PAGES);
        }
        self.read_pages(page..page + 1)
    }

    #[inline(always)]
    pub fn push_key(&mut self, key: KeyRecord) {
        let page = self.get_end() / PAGE_KEYS;
        let hash = self.filter.hash_key(&key.fingerprint);
        self.filter.insert_hash(hash, page, &(self.first_run * RUN_PAGES..page + 1));
        self.tail.push_cell(zerocopy::transmute!(key));
    }

    /// Returns the keys from the number `first` on, which have been pushed since `trim_tail`.
    pub fn copy_keys_from(&self, first: u64) -> Vec<Cell> {
        self.read_tail(first..self.get_end())
    }

    /// Frees the keys in the tail that `full_runs` has.
    pub fn trim_tail(&mut self) {
        let full_runs = self.full_runs.read();
        self.first_run = full_runs.first_run;
        if self.tail_run < full_runs.get_end() {
            self.tail.remove_first(((full_runs.get_end() - self.tail_run) * RUN_KEYS) as usize);
            self.tail_run = full_runs.get_end();
            *self.front_page.get_mut() = None;
        }
    }

    /// Returns what `KeyHasher::commit_keys` would for `range`, if `added_keys` were its last keys instead of the queue's.
    pub fn compute_overlay_hash(&self, range: &KeyRange, added_keys: &[KeyRecord]) -> Hash {
        let parent = KeyRange { first: range.first, end: range.end - added_keys.len() as u64 };
        let mut roots = self.full_runs.read().list_roots(get_full_runs(&parent));
        let mut cells = self.read_run(parent.end / RUN_KEYS, &parent);
        cells.extend(added_keys.iter().map(|key| -> Cell { zerocopy::transmute!(*key) }));
        let (full_runs, partial_run) = cells.as_chunks::<{ RUN_KEYS as usize }>();
        roots.extend(full_runs.iter().map(|cells| compute_chunk_root(cells)));
        range.compute_hash(&hash_key_runs(&roots), &compute_chunk_root(partial_run))
    }

    /// Returns the root of each run of `version`.
    pub fn list_run_roots(&self, version: &KeyVersion) -> Vec<Hash> {
        version.range.get_runs().map(|run| self.get_run_root(run, version)).collect()
    }

    pub fn get_run_root(&self, run: u64, version: &KeyVersion) -> Hash {
        let is_full = get_full_runs(&version.range).contains(&run);
        if is_full { self.full_runs.read().get_root(run) } else { version.partial_run_root }
    }

    /// Removes the keys from the number `end` on. The `KeyHasher` must then be created again.
    pub fn truncate(&mut self, end: u64) {
        let run = end / RUN_KEYS;
        if run < self.tail_run {
            self.tail = Tail::from_cells(self.read_pages(run * RUN_PAGES..(run + 1) * RUN_PAGES));
            self.tail_run = run;
        }
        self.full_runs.write().truncate(run);
        self.tail.truncate((end - self.tail_run * RUN_KEYS) as usize);
        *self.front_page.get_mut() = None;
    }

    #[cfg(feature = "fault-injection")]
    pub fn corrupt_filter(&mut self, fingerprint: &KeyFingerprint, bit: usize) {
        self.filter.corrupt_home(self.filter.hash_key(fingerprint), bit);
    }

    /// Returns the memory of the filter and of the full runs.
    pub fn get_allocated_bytes(&self) -> usize {
        self.filter.get_allocated_bytes() + self.full_runs.read().get_allocated_bytes()
    }
}

fn get_pages(range: &KeyRange) -> Range<u64> {
    range.first / PAGE_KEYS..range.end.div_ceil(PAGE_KEYS)
}

fn get_full_runs(range: &KeyRange) -> Range<u64> {
    range.first / RUN_KEYS..range.end / RUN_KEYS
}

/// Returns the keys in `range` among `cells`, which begin at `page`.
fn iter_keys<'a>(
    page: u64,
    cells: &'a [Cell],
    range: &KeyRange,
) -> impl DoubleEndedIterator<Item = KeyRecord> + use<'a> {
    let get_offset = |number: u64| (number.saturating_sub(page * PAGE_KEYS) as usize).min(cells.len());
    cells[get_offset(range.first)..get_offset(range.end)].iter().map(|cell| zerocopy::transmute!(*cell))
}
