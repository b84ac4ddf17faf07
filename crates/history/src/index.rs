//! The set of runs, and the steps that extend it from the log.

use std::cmp::Reverse;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use attestlog_types::Hash;
use parking_lot::RwLock;

use crate::FinalLog;
use crate::error::Result;
use crate::page::Posting;
use crate::run::{PendingRun, Run, RunOrigin};

#[derive(Clone, Copy, Debug)]
pub struct HistoryConfig {
    /// A new run ends at this many postings, which take 16 bytes each in memory.
    pub max_buffered_postings: usize,
    /// A new run also ends at this many blocks. Both limits bound the work that a restart repeats.
    pub max_buffered_blocks: u64,
    /// Merges create no larger run, which bounds the free space that they need.
    pub max_run_bytes: u64,
    /// A query reads up to this many blocks that are not indexed, and fails if it needs more.
    pub max_scanned_blocks: u64,
    /// A page ends after this many indexed blocks, each of which may cost a decompression.
    pub max_page_blocks: usize,
}

impl Default for HistoryConfig {
    fn default() -> Self {
        Self {
            max_buffered_postings: 1 << 20,
            max_buffered_blocks: 1 << 14,
            max_run_bytes: 4 << 30,
            max_scanned_blocks: 1024,
            max_page_blocks: 512,
        }
    }
}

/// Every posting of `heights`, in the order in which the blocks were read.
#[derive(Clone)]
pub(crate) struct Buffer {
    pub heights: Range<u64>,
    pub postings: Vec<Posting>,
    /// The hash of the highest block. `None` while `heights` is empty.
    last_hash: Option<Hash>,
}

impl Buffer {
    fn new(height: u64) -> Self {
        Self { heights: height..height, postings: Vec::new(), last_hash: None }
    }

    fn is_full(&self, config: &HistoryConfig) -> bool {
        self.postings.len() >= config.max_buffered_postings
            || self.heights.end - self.heights.start >= config.max_buffered_blocks
    }
}

pub(crate) struct State {
    /// Ascending, disjoint, and below `tail`.
    pub runs: Vec<Arc<Run>>,
    pub tail: Buffer,
}

impl State {
    fn insert_run(&mut self, run: Run) {
        let index = self.runs.partition_point(|other| other.heights.start < run.heights.start);
        self.runs.insert(index, Arc::new(run));
    }
}

/// One thread calls [`Self::index_blocks`], another [`Self::maintain_runs`], and any [`Self::read_page`].
pub struct HistoryIndex {
    pub(crate) log: Arc<dyn FinalLog>,
    pub(crate) directory: PathBuf,
    pub(crate) cluster_id: Hash,
    pub(crate) config: HistoryConfig,
    pub(crate) state: RwLock<State>,
}

impl HistoryIndex {
    /// Creates `directory` if necessary. Removes the files that an interrupted write or merge left there, and the
    /// runs whose last block is not in `log`.
    pub fn open(
        log: Arc<dyn FinalLog>,
        directory: &Path,
        cluster_id: Hash,
        config: HistoryConfig,
    ) -> Result<Self> {
        fs::create_dir_all(directory)?;
        let mut candidates = Vec::new();
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            let is_in_log = |run: &Run| {
                log.read_header(run.heights.end - 1)
                    .is_ok_and(|header| header.compute_hash() == run.origin.last_hash)
            };
            match Run::open(&path, cluster_id, log.get_generation())?.filter(is_in_log) {
                Some(run) => candidates.push(run),
                None if path.is_file() => fs::remove_file(path)?,
                None => {}
            }
        }
        // The output of a merge sorts before its inputs.
        candidates.sort_by_key(|run| (run.heights.start, Reverse(run.heights.end)));
        let (mut runs, mut end_height) = (Vec::new(), 0);
        for run in candidates {
            if run.heights.start < end_height {
                fs::remove_file(&run.path)?;
            } else {
                end_height = run.heights.end;
                runs.push(Arc::new(run));
            }
        }
        let tail = Buffer::new(end_height.max(log.get_head().height + 1));
        let state = RwLock::new(State { runs, tail });
        Ok(Self { log, directory: directory.into(), cluster_id, config, state })
    }

    /// Indexes the newest blocks, then one run of older ones. Returns whether more work is waiting.
    pub fn index_blocks(&self) -> Result<bool> {
        self.extend_tail()?;
        let Some(heights) = self.find_newest_gap() else { return Ok(false) };
        let (mut buffer, generation) = (Buffer::new(heights.end), self.log.get_generation());
        while buffer.heights.start > heights.start && !buffer.is_full(&self.config) {
            buffer.heights.start -= 1;
            let (hash, postings) = self.read_postings(buffer.heights.start)?;
            buffer.last_hash.get_or_insert(hash);
            buffer.postings.extend(postings);
        }
        if let Some(run) = self.write_run(buffer, generation)? {
            self.state.write().insert_run(run);
        }
        Ok(true)
    }

    /// Returns the number of final heights that are neither indexed nor pruned.
    pub fn count_unindexed_blocks(&self) -> u64 {
        let retained = self.log.get_pruned_height() + 1..self.log.get_head().height + 1;
        let state = self.state.read();
        let indexed = state.runs.iter().map(|run| &run.heights).chain([&state.tail.heights]);
        let indexed = indexed.filter_map(|heights| intersect_ranges(heights, &retained));
        retained.end.saturating_sub(retained.start)
            - indexed.map(|range| range.end - range.start).sum::<u64>()
    }

    fn extend_tail(&self) -> Result<()> {
        let first_height = self.state.read().tail.heights.end;
        let end_height = self.log.get_head().height + 1;
        // Recent history is asked for most, so a backlog or an unreadable block becomes a gap to fill later.
        if end_height.saturating_sub(first_height) > self.config.max_buffered_blocks {
            return self.restart_tail(end_height);
        }
        for height in first_height..end_height {
            let Ok((hash, postings)) = self.read_postings(height) else {
                return self.restart_tail(end_height);
            };
            if self.state.read().tail.is_full(&self.config) {
                self.restart_tail(height)?;
            }
            let tail = &mut self.state.write().tail;
            tail.postings.extend(postings);
            (tail.heights.end, tail.last_hash) = (height + 1, Some(hash));
        }
        Ok(())
    }

    /// Turns the tail into a run, and begins an empty tail at `height`.
    fn restart_tail(&self, height: u64) -> Result<()> {
        let tail = self.state.read().tail.clone();
        let run = self.write_run(tail, self.log.get_generation())?;
        let mut state = self.state.write();
        state.tail = Buffer::new(height);
        if let Some(run) = run {
            state.insert_run(run);
        }
        Ok(())
    }

    /// Returns the highest consecutive heights below the tail that the log holds and no run covers.
    fn find_newest_gap(&self) -> Option<Range<u64>> {
        let held_ranges = self.log.list_held_ranges();
        let retained = self.log.get_pruned_height() + 1..self.log.get_head().height + 1;
        let state = self.state.read();
        let gap_starts = state.runs.iter().rev().map(|run| run.heights.end).chain([0]);
        let run_starts = state.runs.iter().rev().map(|run| run.heights.start);
        let gaps = gap_starts.zip([state.tail.heights.start].into_iter().chain(run_starts));
        gaps.filter_map(|(start, end)| intersect_ranges(&(start..end), &retained))
            .find_map(|gap| held_ranges.iter().rev().find_map(|held| intersect_ranges(held, &gap)))
    }

    /// Also returns the block's hash.
    fn read_postings(&self, height: u64) -> Result<(Hash, Vec<Posting>)> {
        let block = self.log.read_block(height)?;
        let mut accounts: Vec<u64> = block.iter_entries().flat_map(|entry| entry.iter_accounts()).collect();
        accounts.sort_unstable();
        accounts.dedup();
        Ok((block.get_hash(), accounts.into_iter().map(|account| Posting { account, height }).collect()))
    }

    /// Returns `None` if `buffer` has no heights.
    fn write_run(&self, mut buffer: Buffer, generation: u64) -> Result<Option<Run>> {
        let Some(last_hash) = buffer.last_hash else { return Ok(None) };
        let origin = RunOrigin { last_hash, generation };
        buffer.postings.sort_unstable();
        PendingRun::write(
            &self.directory,
            self.cluster_id,
            buffer.heights,
            origin,
            buffer.postings.into_iter(),
        )?
        .commit()
        .map(Some)
    }
}

/// Returns `None` if the intersection is empty.
pub(crate) fn intersect_ranges(first: &Range<u64>, second: &Range<u64>) -> Option<Range<u64>> {
    Some(first.start.max(second.start)..first.end.min(second.end)).filter(|range| !range.is_empty())
}
