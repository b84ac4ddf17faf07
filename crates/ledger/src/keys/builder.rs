//! Assembles the key queue of a manifest from its runs, in any order.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use attestlog_types::Hash;
use attestlog_types::manifest::{KeyRange, RUN_KEYS, TablesManifest};
use attestlog_types::state::compute_chunk_root;
use attestlog_types::tables::{Cell, KeyRecord};
use rayon::ThreadPool;

use super::filter::FilterHash;
use super::{FullRuns, KeyFilter, KeyQueue, RUN_PAGES, Run, RunBytes, RunEncoder, Tail};
use crate::keyed_hash::KeyedHasher;
use crate::{LedgerConfig, map_in_pool};

/// Runs that are checked at once, in 1 MiB each, or that enter the filter at once.
const BATCH_SIZE: usize = 32;

enum RunContent {
    Full(Run),
    Partial(Vec<Cell>),
}

/// A run after the work that threads can share.
pub(crate) struct PreparedRun {
    pub root: Hash,
    hashes: Vec<FilterHash>,
    content: RunContent,
}

impl PreparedRun {
    pub fn new(cells: &[Cell], config: &LedgerConfig) -> Self {
        let content = if cells.len() as u64 == RUN_KEYS {
            let mut encoder = RunEncoder::default();
            encoder.append_cells(cells);
            RunContent::Full(encoder.take_run())
        } else {
            RunContent::Partial(cells.to_vec())
        };
        Self::with_content(cells, content, config)
    }

    fn with_content(cells: &[Cell], content: RunContent, config: &LedgerConfig) -> Self {
        let (keys, hasher): (&[KeyRecord], _) =
            (zerocopy::transmute_ref!(cells), KeyedHasher::new(config.hash_seed));
        let hashes = keys.iter().map(|key| FilterHash::new(&key.fingerprint, &hasher)).collect();
        Self { root: compute_chunk_root(cells), hashes, content }
    }
}

pub(crate) struct KeyQueueBuilder {
    range: KeyRange,
    /// By number, with their roots.
    runs: BTreeMap<u64, (Hash, RunContent)>,
    filter: KeyFilter,
    /// The numbers and hashes of the runs that `filter` still lacks.
    pending_runs: Vec<(u64, Vec<FilterHash>)>,
    pool: Option<Arc<ThreadPool>>,
}

impl KeyQueueBuilder {
    pub fn new(config: &LedgerConfig) -> Self {
        Self {
            range: KeyRange::default(),
            runs: BTreeMap::new(),
            filter: KeyFilter::new(KeyedHasher::new(config.hash_seed)),
            pending_runs: Vec::new(),
            pool: config.thread_pool.clone(),
        }
    }

    /// Keeps the runs of `queue` that are intact and that `manifest` has, and builds their filter again.
    pub fn from_queue(mut queue: KeyQueue, manifest: &TablesManifest, config: &LedgerConfig) -> Self {
        queue.trim_tail();
        let KeyQueue { full_runs, tail_run, tail, filter, .. } = queue;
        drop(filter);
        let mut builder = Self::new(config);
        builder.retarget(manifest);
        let runs = std::mem::take(&mut *full_runs.write()).into_runs();
        let mut runs = runs.filter(|(number, (root, _))| has_run(manifest, *number, root)).peekable();
        let mut add_intact_run = |(number, run): (u64, PreparedRun)| {
            if has_run(manifest, number, &run.root) {
                builder.add_run(number, run);
            }
        };
        while runs.peek().is_some() {
            let read_run = |(number, (_, run)): (u64, (Hash, Run))| {
                let cells = run.read_pages(0..RUN_PAGES as usize).ok()?;
                Some((number, PreparedRun::with_content(&cells, RunContent::Full(run), config)))
            };
            let batch = map_in_pool(config.get_pool(), runs.by_ref().take(BATCH_SIZE).collect(), read_run);
            batch.into_iter().flatten().for_each(&mut add_intact_run);
        }
        if let Ok(cells) = tail.read_cells(0..tail.get_length()) {
            add_intact_run((tail_run, PreparedRun::new(&cells, config)));
        }
        builder
    }

    /// Keeps the runs that `manifest` has too.
    pub fn retarget(&mut self, manifest: &TablesManifest) {
        self.insert_pending_runs();
        let old_pages = self.get_live_pages();
        self.range = manifest.keys;
        self.runs.retain(|number, (root, _)| has_run(manifest, *number, root));
        let missing_count = (manifest.key_run_roots.len() - self.runs.len()) * RUN_KEYS as usize;
        self.filter.reserve_pages(&old_pages, &self.get_live_pages(), missing_count);
    }

    pub fn has_run(&self, number: u64) -> bool {
        self.runs.contains_key(&number)
    }

    /// Adds a run of the manifest. The caller has checked its root.
    pub fn add_run(&mut self, number: u64, run: PreparedRun) {
        self.runs.insert(number, (run.root, run.content));
        self.pending_runs.push((number, run.hashes));
        if self.pending_runs.len() == BATCH_SIZE {
            self.insert_pending_runs();
        }
    }

    /// Has no effect unless the run `number` is present and full.
    pub fn attach_run(&mut self, number: u64, open_bytes: impl FnOnce() -> Option<Box<dyn RunBytes>>) {
        if let Some((_, RunContent::Full(run))) = self.runs.get_mut(&number)
            && let Some(bytes) = open_bytes()
        {
            run.attach_bytes(bytes);
        }
    }

    fn get_live_pages(&self) -> Range<u64> {
        let Range { start, end } = self.range.get_runs();
        start * RUN_PAGES..end * RUN_PAGES
    }

    fn insert_pending_runs(&mut self) {
        self.filter.insert_runs(&self.pending_runs, self.pool.as_deref());
        self.pending_runs.clear();
    }

    /// Every run must have been added.
    pub fn finish(mut self) -> KeyQueue {
        self.insert_pending_runs();
        let (mut full_runs, mut tail) = (FullRuns::new(self.range.get_runs().start), Tail::default());
        for (root, content) in self.runs.into_values() {
            match content {
                RunContent::Full(run) => full_runs.push_run(root, run),
                RunContent::Partial(cells) => tail = Tail::from_cells(cells),
            }
        }
        KeyQueue {
            first_run: full_runs.first_run,
            tail_run: full_runs.get_end(),
            full_runs: Arc::new(full_runs.into()),
            tail,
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
