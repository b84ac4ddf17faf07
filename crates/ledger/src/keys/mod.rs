//! The queue of idempotency keys: full runs that never change, a tail in memory, and one filter over both.
//!
//! The queue only grows at its end, so the state at any height is a range of it and needs no undo log.
//! `journal/idempotency-keys.md` compares the designs.

mod builder;
mod filter;
mod hasher;
mod run;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use attestlog_types::Hash;
use attestlog_types::manifest::{KeyRange, RUN_KEYS, hash_key_runs};
use attestlog_types::state::compute_chunk_root;
use attestlog_types::tables::{Cell, KeyFingerprint, KeyRecord};
use parking_lot::{Mutex, RwLock};

pub(crate) use builder::{KeyQueueBuilder, PreparedRun};
use filter::KeyFilter;
pub(crate) use filter::reserve_filter;
pub(crate) use hasher::KeyHasher;
pub(crate) use run::FullRuns;
use run::{PAGE_KEYS, RUN_PAGES, Run};
pub use run::{RunBytes, RunStore};

/// The queue at one height.
#[derive(Clone, Copy, Default)]
pub(crate) struct KeyVersion {
    pub range: KeyRange,
    /// Zero if the last run is full.
    pub partial_run_root: Hash,
}

pub(crate) struct KeyQueue {
    /// `KeyHasher` appends to them while later blocks are applied.
    full_runs: Arc<RwLock<FullRuns>>,
    /// At most the number of the first of `full_runs`.
    first_run: u64,
    /// The number of the run with which `tail` begins.
    tail_run: u64,
    /// The last keys. It holds those of a full run too, until `trim_tail` finds that run in `full_runs`.
    tail: Vec<Cell>,
    filter: KeyFilter,
    /// The number and the cells of the full run's page that `list_due_keys` read last, because every block looks at it.
    front_page: Mutex<Option<(u64, Vec<Cell>)>>,
    /// Set for good once a run could not be read. Results since then are void.
    is_damaged: AtomicBool,
}

impl KeyQueue {
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    pub fn get_full_runs(&self) -> &Arc<RwLock<FullRuns>> {
        &self.full_runs
    }

    fn get_end(&self) -> u64 {
        self.tail_run * RUN_KEYS + self.tail.len() as u64
    }

    /// Returns the cells of consecutive `pages` of one run. Zero cells stand in for unreadable ones.
    fn read_pages(&self, pages: Range<u64>) -> Vec<Cell> {
        let cell_count = ((pages.end - pages.start) * PAGE_KEYS) as usize;
        if let Some(offset) = (pages.start * PAGE_KEYS).checked_sub(self.tail_run * RUN_KEYS) {
            let cells = &self.tail[offset as usize..];
            return cells[..cell_count.min(cells.len())].to_vec();
        }
        let (first_page, full_runs) = ((pages.start % RUN_PAGES) as usize, self.full_runs.read());
        let run = full_runs.get_run(pages.start / RUN_PAGES);
        run.read_pages(first_page..first_page + (pages.end - pages.start) as usize).unwrap_or_else(|| {
            self.is_damaged.store(true, Ordering::Relaxed);
            vec![Cell::ZERO; cell_count]
        })
    }

    /// Returns the cells that the run `run` has in the state with `range`, without checking them.
    pub fn read_run(&self, run: u64, range: &KeyRange) -> Vec<Cell> {
        let mut cells = self.read_pages(run * RUN_PAGES..(run + 1) * RUN_PAGES);
        cells.truncate((range.end - run * RUN_KEYS) as usize);
        cells
    }

    /// Starts loading the part of the filter that `find_key` needs.
    pub fn prefetch_filter(&self, fingerprints: impl Iterator<Item = KeyFingerprint>) {
        self.filter.prefetch_keys(fingerprints);
    }

    /// Starts the reads from disk that `find_key` needs.
    #[inline(always)]
    pub fn prefetch_pages(&self, fingerprint: &KeyFingerprint, range: &KeyRange) {
        if !self.filter.may_contain(fingerprint) {
            return;
        }
        for page in self.filter.find_pages(fingerprint, &get_pages(range)) {
            if page / RUN_PAGES < self.tail_run {
                self.full_runs.read().get_run(page / RUN_PAGES).prefetch_page((page % RUN_PAGES) as usize);
            }
        }
    }

    /// Returns the last key in `range` with `fingerprint` whose deadline is after `time_ms`.
    #[inline(always)]
    pub fn find_key(
        &self,
        fingerprint: &KeyFingerprint,
        range: &KeyRange,
        time_ms: u64,
    ) -> Option<KeyRecord> {
        self.filter.may_contain(fingerprint).then(|| self.search_pages(fingerprint, range, time_ms))?
    }

    #[cold]
    fn search_pages(
        &self,
        fingerprint: &KeyFingerprint,
        range: &KeyRange,
        time_ms: u64,
    ) -> Option<KeyRecord> {
        let mut pages = self.filter.find_pages(fingerprint, &get_pages(range));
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
        for page in get_pages(range) {
            let (_, cells) = match &mut *front_page {
                Some(cached) if cached.0 == page && page / RUN_PAGES < self.tail_run => cached,
                front_page => front_page.insert((page, self.read_pages(page..page + 1))),
            };
            for key in iter_keys(page, cells, range) {
                if key.deadline_ms > time_ms || due_keys.len() == max_count {
                    return due_keys;
                }
                due_keys.push(key);
            }
        }
        due_keys
    }

    #[inline(always)]
    pub fn push_key(&mut self, key: KeyRecord) {
        let page = self.get_end() / PAGE_KEYS;
        self.filter.insert_key(&key.fingerprint, page, &(self.first_run * RUN_PAGES..page + 1));
        self.tail.push(zerocopy::transmute!(key));
    }

    /// Returns the keys from the number `first` on, which have been pushed since `trim_tail`.
    pub fn copy_keys_from(&self, first: u64) -> Vec<Cell> {
        self.tail[(first - self.tail_run * RUN_KEYS) as usize..].to_vec()
    }

    /// Frees the keys in the tail that `full_runs` has.
    pub fn trim_tail(&mut self) {
        let full_runs = self.full_runs.read();
        self.first_run = full_runs.first_run;
        if self.tail_run < full_runs.get_end() {
            self.tail.drain(..((full_runs.get_end() - self.tail_run) * RUN_KEYS) as usize);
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
        if is_full { self.full_runs.read().get_run(run).root } else { version.partial_run_root }
    }

    /// Removes the keys from the number `end` on. The `KeyHasher` must then be created again.
    pub fn truncate(&mut self, end: u64) {
        let run = end / RUN_KEYS;
        if run < self.tail_run {
            (self.tail, self.tail_run) = (self.read_pages(run * RUN_PAGES..(run + 1) * RUN_PAGES), run);
        }
        self.full_runs.write().truncate(run);
        self.tail.truncate((end - self.tail_run * RUN_KEYS) as usize);
        *self.front_page.get_mut() = None;
    }

    pub fn get_filter_bytes(&self) -> usize {
        self.filter.get_allocated_bytes()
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
