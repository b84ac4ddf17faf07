//! The set of runs, and the steps that extend it from the log.

use std::cmp::Reverse;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Instant;

use attestlog_storage::Cache;
use attestlog_types::history::MAX_SEARCHED_ENTRIES;
use parking_lot::{Mutex, RwLock};

use crate::FinalLog;
use crate::error::Result;
use crate::posting::Posting;
use crate::run::{DirectoryCache, PendingRun, Run, RunId, RunOrigin};

#[derive(Clone, Copy, Debug)]
pub struct HistoryConfig {
    /// One step indexes at most this many entries, which take 48 bytes each in memory.
    pub max_step_entries: u64,
    /// A run of fewer new entries stays in memory. The next start builds it again, as a file.
    pub min_file_entries: u64,
    /// No run crosses a multiple of this position. A run between two is **whole**: the same on every node, and archived.
    pub whole_run_entries: u64,
    /// A query reads up to this many consecutive entries that are not indexed, and fails if it needs more.
    pub max_scanned_entries: u64,
    /// A page that selects a reference ends after this many of the account's entries.
    pub max_searched_entries: usize,
    /// For the inner nodes of the runs.
    pub cache_bytes: usize,
}

impl Default for HistoryConfig {
    fn default() -> Self {
        Self {
            max_step_entries: 1 << 19,
            min_file_entries: 1 << 18,
            whole_run_entries: 1 << 28,
            max_scanned_entries: 1 << 18,
            max_searched_entries: MAX_SEARCHED_ENTRIES,
            cache_bytes: 32 << 20,
        }
    }
}

/// Ascending and disjoint.
pub(crate) type Runs = Arc<Vec<Arc<Run>>>;

/// One thread each calls [`Self::index_entries`], [`Self::maintain_runs`] and [`Self::follow_archive`]. Any may query.
pub struct HistoryIndex {
    pub(crate) directory: PathBuf,
    pub(crate) config: HistoryConfig,
    pub(crate) cache: DirectoryCache,
    /// The end of the log at the start.
    opening_position: u64,
    runs: RwLock<Runs>,
    /// Orders the changes of `runs` and of the files.
    change_lock: Mutex<()>,
    /// Runs from before the start whose last block only the archive can show, ascending.
    pub(crate) unconfirmed_runs: Mutex<Vec<Arc<Run>>>,
    /// The lowest position that a query has missed.
    pub(crate) requested_position: AtomicU64,
    /// The whole runs that this process has offered to the archives.
    pub(crate) written_runs: Mutex<Vec<RunId>>,
    /// After a read-back has found a copy missing or wrong, none begins before this time.
    pub(crate) next_read_back_time: Mutex<Instant>,
}

impl HistoryIndex {
    /// Creates `directory` if necessary. Removes the files that an interrupted write or merge left there, and the
    /// runs whose last block is not that of `log`. Reads no archive.
    pub fn open(log: &dyn FinalLog, directory: &Path, config: HistoryConfig) -> Result<Self> {
        fs::create_dir_all(directory)?;
        let (mut candidates, held_ranges) = (Vec::new(), log.list_held_ranges());
        let end_position = log.get_head().get_end_position();
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            let run =
                Run::open(&path, log.get_generation())?.filter(|run| run.id.positions.end <= end_position);
            let is_held =
                |run: &Run| held_ranges.iter().any(|held| held.contains(&(run.id.positions.end - 1)));
            match run {
                Some(run) if !is_held(&run) && log.get_archive().is_some() => candidates.push((run, false)),
                Some(run) if is_in_log(log, &run).unwrap_or(false) => candidates.push((run, true)),
                _ if path.is_file() => fs::remove_file(path)?,
                _ => {}
            }
        }
        // The output of a merge sorts before its inputs, and an archived run before its file.
        candidates.sort_by_key(|(run, _)| {
            (run.id.positions.start, Reverse((run.id.positions.end, run.is_archived())))
        });
        let (mut runs, mut unconfirmed_runs, mut covered_position) = (Vec::new(), Vec::new(), 0);
        for (run, is_confirmed) in candidates {
            if run.id.positions.start < covered_position {
                run.remove_file(directory)?;
            } else {
                covered_position = run.id.positions.end;
                if is_confirmed { &mut runs } else { &mut unconfirmed_runs }.push(Arc::new(run));
            }
        }
        Ok(Self {
            directory: directory.into(),
            config,
            cache: Mutex::new(Cache::new(config.cache_bytes, usize::MAX)),
            opening_position: end_position,
            runs: RwLock::new(runs.into()),
            change_lock: Mutex::default(),
            unconfirmed_runs: Mutex::new(unconfirmed_runs),
            requested_position: u64::MAX.into(),
            written_runs: Mutex::default(),
            next_read_back_time: Mutex::new(Instant::now()),
        })
    }

    pub(crate) fn get_runs(&self) -> Runs {
        self.runs.read().clone()
    }

    /// Indexes the newest entries, then one run of older ones. Reads no archive. Returns whether more work is waiting.
    pub fn index_entries(&self, log: &dyn FinalLog) -> Result<bool> {
        let (held_ranges, end_position) = (log.list_held_ranges(), log.get_head().get_end_position());
        let find_gap = || self.find_newest_gap(0..end_position, &held_ranges);
        // Recent history is asked for most, so a backlog becomes a gap to fill later.
        for _ in 0..2 {
            let Some(gap) = find_gap() else { break };
            self.index_gap(log, gap)?;
        }
        self.merge_newest_runs()?;
        Ok(find_gap().is_some())
    }

    /// Returns the parts of `positions` that no run covers, in ascending order.
    pub fn list_gaps(&self, positions: Range<u64>) -> Vec<Range<u64>> {
        let runs = self.get_runs();
        let parts = divide_positions(&runs, positions).into_iter();
        parts.filter_map(|(range, run)| run.is_none().then_some(range)).collect()
    }

    /// Returns the highest consecutive `positions` that lie in one of the ascending `ranges` and in no run.
    pub(crate) fn find_newest_gap(&self, positions: Range<u64>, ranges: &[Range<u64>]) -> Option<Range<u64>> {
        let gaps = self.list_gaps(positions);
        gaps.iter().rev().find_map(|gap| ranges.iter().rev().find_map(|range| intersect_ranges(range, gap)))
    }

    /// Creates a run at the end of `gap`.
    pub(crate) fn index_gap(&self, log: &dyn FinalLog, gap: Range<u64>) -> Result<()> {
        let HistoryConfig { max_step_entries, whole_run_entries, .. } = self.config;
        let boundary = (gap.end - 1) / whole_run_entries * whole_run_entries;
        let positions = gap.start.max(boundary).max(gap.end.saturating_sub(max_step_entries))..gap.end;
        let generation = log.get_generation();
        let mut postings = Vec::with_capacity(2 * (positions.end - positions.start) as usize);
        log.visit_entries(positions.clone(), &mut |position, entry| {
            postings.extend(Posting::iter_postings(position, entry))
        })?;
        postings.sort_unstable_by_key(Posting::get_sort_key);
        let origin =
            RunOrigin { last_hash: log.read_header_at(positions.end - 1)?.compute_hash(), generation };
        self.replace_runs(&[], self.write_run(positions, origin, postings.into_iter())?)
    }

    pub(crate) fn write_run(
        &self,
        positions: Range<u64>,
        origin: RunOrigin,
        postings: impl Iterator<Item = Posting>,
    ) -> Result<PendingRun> {
        let HistoryConfig { min_file_entries, whole_run_entries, .. } = self.config;
        let is_file = positions.start < self.opening_position
            || positions.end - positions.start >= min_file_entries.min(whole_run_entries);
        PendingRun::write(is_file.then_some(&self.directory), positions, origin, postings)
    }

    /// Does nothing unless `inputs` are exactly the runs that overlap `output`, because another thread may have changed them.
    pub(crate) fn replace_runs(&self, inputs: &[Arc<Run>], output: PendingRun) -> Result<()> {
        let _guard = self.change_lock.lock();
        let indexes = find_overlapping_runs(&self.get_runs(), &output.run.id.positions);
        if !self.get_runs()[indexes.clone()].iter().map(Arc::as_ptr).eq(inputs.iter().map(Arc::as_ptr)) {
            return Ok(());
        }
        let output = Arc::new(output.commit(&self.directory)?);
        Arc::make_mut(&mut self.runs.write()).splice(indexes, [output]);
        inputs.iter().try_for_each(|input| input.remove_file(&self.directory))
    }

    /// Adds a run that has its file already, or removes that file if other runs cover a part of it.
    pub(crate) fn insert_run(&self, run: Arc<Run>) -> Result<()> {
        let (_guard, runs) = (self.change_lock.lock(), self.get_runs());
        let indexes = find_overlapping_runs(&runs, &run.id.positions);
        if indexes.is_empty() {
            Arc::make_mut(&mut self.runs.write()).insert(indexes.start, run);
            return Ok(());
        }
        run.remove_file(&self.directory)
    }

    pub(crate) fn remove_run(&self, run: &Arc<Run>) -> Result<()> {
        let _guard = self.change_lock.lock();
        Arc::make_mut(&mut self.runs.write()).retain(|other| !Arc::ptr_eq(other, run));
        run.remove_file(&self.directory)
    }
}

pub(crate) fn is_in_log(log: &dyn FinalLog, run: &Run) -> Result<bool> {
    Ok(log.read_header_at(run.id.positions.end - 1)?.compute_hash() == run.origin.last_hash)
}

fn find_overlapping_runs(runs: &[Arc<Run>], positions: &Range<u64>) -> Range<usize> {
    runs.partition_point(|run| run.id.positions.end <= positions.start)
        ..runs.partition_point(|run| run.id.positions.start < positions.end)
}

/// Divides all of `positions` among `runs` and the gaps between them, in ascending order.
pub(crate) fn divide_positions(runs: &[Arc<Run>], positions: Range<u64>) -> Vec<(Range<u64>, Option<&Run>)> {
    let (mut parts, mut next_position) = (Vec::new(), positions.start);
    for run in runs.get(find_overlapping_runs(runs, &positions)).unwrap_or_default() {
        let Some(range) = intersect_ranges(&run.id.positions, &positions) else { continue };
        parts.push((std::mem::replace(&mut next_position, range.end)..range.start, None));
        parts.push((range, Some(&**run)));
    }
    parts.push((next_position..positions.end, None));
    parts.retain(|(range, _)| !range.is_empty());
    parts
}

/// Returns `None` if the intersection is empty.
pub(crate) fn intersect_ranges(first: &Range<u64>, second: &Range<u64>) -> Option<Range<u64>> {
    Some(first.start.max(second.start)..first.end.min(second.end)).filter(|range| !range.is_empty())
}
