//! Assembles the key queue of a manifest from its runs, in any order.

use std::collections::BTreeMap;
use std::ops::Range;

use attestlog_types::Hash;
use attestlog_types::manifest::{KeyRange, RUN_KEYS, TablesManifest};
use attestlog_types::state::compute_chunk_root;
use attestlog_types::tables::{Cell, KeyRecord};

use super::{FullRuns, KeyFilter, KeyQueue, PAGE_KEYS, RUN_PAGES, Run};
use crate::keyed_hash::KeyedHasher;
use crate::{LedgerConfig, map_in_pool};

/// Insertions whose cache misses overlap.
const PREFETCH_BATCH_SIZE: usize = 128;
/// Runs that are checked at once, in 1 MiB each.
const CHECK_BATCH_SIZE: usize = 32;

/// A run that has been hashed and, if it is full, stored.
pub(crate) struct PreparedRun {
    pub root: Hash,
    full_run: Option<Run>,
}

impl PreparedRun {
    pub fn new(cells: &[Cell], config: &LedgerConfig) -> Self {
        let root = compute_chunk_root(cells);
        Self {
            root,
            full_run: (cells.len() as u64 == RUN_KEYS)
                .then(|| Run::new(cells, root, config.run_store.as_deref())),
        }
    }
}

pub(crate) struct KeyQueueBuilder {
    range: KeyRange,
    full_runs: BTreeMap<u64, Run>,
    /// The number, root and cells of the last run, if it is not full.
    partial_run: Option<(u64, Hash, Vec<Cell>)>,
    filter: KeyFilter,
}

impl KeyQueueBuilder {
    pub fn new(config: &LedgerConfig) -> Self {
        Self {
            range: KeyRange::default(),
            full_runs: BTreeMap::new(),
            partial_run: None,
            filter: KeyFilter::new(KeyedHasher::new(config.hash_seed)),
        }
    }

    /// Keeps the runs of `queue` that are intact and that `manifest` has, and builds their filter again.
    pub fn from_queue(mut queue: KeyQueue, manifest: &TablesManifest, config: &LedgerConfig) -> Self {
        queue.trim_tail();
        let KeyQueue { full_runs, tail_run, tail, filter, .. } = queue;
        let FullRuns { first_run, runs } = std::mem::take(&mut *full_runs.write());
        drop(filter);
        let mut builder = Self::new(config);
        builder.retarget(manifest);
        let mut runs =
            (first_run..).zip(runs).filter(|(number, run)| has_run(manifest, *number, &run.root)).peekable();
        while runs.peek().is_some() {
            let read_intact_run = |(number, run): (u64, Run)| {
                Some((number, run.read_cells().filter(|cells| compute_chunk_root(cells) == run.root)?, run))
            };
            let batch = runs.by_ref().take(CHECK_BATCH_SIZE).collect();
            for (number, cells, run) in
                map_in_pool(config.get_pool(), batch, read_intact_run).into_iter().flatten()
            {
                builder.add_run(number, &cells, PreparedRun { root: run.root, full_run: Some(run) });
            }
        }
        let last_run = PreparedRun::new(&tail, config);
        if has_run(manifest, tail_run, &last_run.root) {
            builder.add_run(tail_run, &tail, last_run);
        }
        builder
    }

    /// Keeps the runs that `manifest` has too.
    pub fn retarget(&mut self, manifest: &TablesManifest) {
        self.range = manifest.keys;
        self.full_runs.retain(|number, run| has_run(manifest, *number, &run.root));
        self.partial_run.take_if(|(number, root, _)| !has_run(manifest, *number, root));
        self.filter.reserve_pages(&self.get_live_pages());
    }

    pub fn has_run(&self, number: u64) -> bool {
        self.full_runs.contains_key(&number) || self.partial_run.as_ref().is_some_and(|run| run.0 == number)
    }

    /// Adds a run of the manifest. The caller has checked its root.
    pub fn add_run(&mut self, number: u64, cells: &[Cell], run: PreparedRun) {
        self.insert_keys(number, cells);
        match run.full_run {
            Some(full_run) => drop(self.full_runs.insert(number, full_run)),
            None => self.partial_run = Some((number, run.root, cells.to_vec())),
        }
    }

    fn get_live_pages(&self) -> Range<u64> {
        let Range { start, end } = self.range.get_runs();
        start * RUN_PAGES..end * RUN_PAGES
    }

    fn insert_keys(&mut self, run: u64, cells: &[Cell]) {
        let (keys, live_pages): (&[KeyRecord], _) = (zerocopy::transmute_ref!(cells), self.get_live_pages());
        for (index, key) in keys.iter().enumerate() {
            if index.is_multiple_of(PREFETCH_BATCH_SIZE) {
                self.filter
                    .prefetch_keys(keys[index..].iter().take(PREFETCH_BATCH_SIZE).map(|key| key.fingerprint));
            }
            self.filter.insert_key(&key.fingerprint, run * RUN_PAGES + index as u64 / PAGE_KEYS, &live_pages);
        }
    }

    /// Every run must have been added.
    pub fn finish(self) -> KeyQueue {
        let (first_run, runs) = (self.range.get_runs().start, self.full_runs.into_values().collect());
        let full_runs = FullRuns { first_run, runs };
        KeyQueue {
            first_run,
            tail_run: full_runs.get_end(),
            full_runs: std::sync::Arc::new(full_runs.into()),
            tail: self.partial_run.map(|(_, _, cells)| cells).unwrap_or_default(),
            filter: self.filter,
            front_page: Default::default(),
            is_damaged: Default::default(),
        }
    }
}

fn has_run(manifest: &TablesManifest, number: u64, root: &Hash) -> bool {
    let index = number.checked_sub(manifest.keys.get_runs().start);
    index.and_then(|index| manifest.key_run_roots.get(index as usize)) == Some(root)
}
