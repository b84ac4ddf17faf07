//! Keeps the number of runs logarithmic, and removes those that are discarded, damaged or of replaced blocks.

use std::sync::Arc;

use itertools::Itertools;

use crate::FinalLog;
use crate::error::Result;
use crate::index::HistoryIndex;
use crate::run::Run;

const MAX_INPUT_COUNT: usize = 64;
/// A merge's output is more than this many times its largest input. A query searches each run, and a higher factor would
/// leave more of them. A lower one would rewrite each posting more often.
const MIN_GROWTH_FACTOR: u64 = 3;

/// Returns the index of the first of the newest runs that are all in memory.
fn find_memory_suffix(runs: &[Arc<Run>]) -> usize {
    runs.iter().rposition(|run| !run.is_in_memory()).map_or(0, |index| index + 1)
}

impl HistoryIndex {
    /// Removes obsolete runs and performs at most one merge. Reads no archive. Returns whether it merged.
    pub fn maintain_runs(&self, log: &dyn FinalLog) -> Result<bool> {
        let discarded_position = if log.get_archive().is_some() { 0 } else { log.get_pruned_position() };
        let generation = log.get_generation();
        let is_obsolete =
            |run: &&Arc<Run>| !run.is_valid(generation) || run.id.positions.end <= discarded_position;
        self.get_runs().iter().filter(is_obsolete).try_for_each(|run| self.remove_run(run))?;
        let runs = self.get_runs();
        // A run that is partly discarded is not merged, or it would never expire.
        let first_index = runs.partition_point(|run| run.id.positions.start < discarded_position);
        let runs = &runs[first_index..];
        // The indexing thread may still merge the newest runs, and a long merge that included one would be discarded.
        let open_position =
            runs.last().map_or(0, |last| last.id.positions.end / self.config.whole_run_entries)
                * self.config.whole_run_entries;
        let start_count = find_memory_suffix(runs);
        let end_index = start_count.max(runs.partition_point(|run| run.id.positions.start < open_position));
        let inputs = self.select_inputs(&runs[..end_index], start_count);
        inputs.map_or(Ok(false), |inputs| self.merge_runs(inputs).map(|()| true))
    }

    /// Merges the newest runs while they are in memory. A long merge of files must not let them pile up.
    pub(crate) fn merge_newest_runs(&self) -> Result<()> {
        loop {
            let runs = self.get_runs();
            let runs = &runs[find_memory_suffix(&runs)..];
            let Some(inputs) = self.select_inputs(runs, runs.len()) else { return Ok(()) };
            self.merge_runs(inputs)?;
        }
    }

    /// Returns the adjacent `runs` that are worth merging and cost least. They begin with one of the first `start_count`.
    fn select_inputs<'a>(&self, runs: &'a [Arc<Run>], start_count: usize) -> Option<&'a [Arc<Run>]> {
        let select_prefix = |runs: &'a [Arc<Run>]| {
            let (mut total, mut largest) = (0, 0);
            for (index, run) in runs.iter().enumerate().take(MAX_INPUT_COUNT) {
                let start = run.id.positions.start;
                let continues_previous = || {
                    start == runs[index - 1].id.positions.end
                        && run.origin.generation == runs[0].origin.generation
                        && !start.is_multiple_of(self.config.whole_run_entries)
                };
                if run.is_archived() || (index > 0 && !continues_previous()) {
                    break;
                }
                (total, largest) = (total + run.count_entries(), largest.max(run.count_entries()));
                if total > MIN_GROWTH_FACTOR * largest
                    || (index > 0 && total == self.config.whole_run_entries)
                {
                    return Some((total, &runs[..=index]));
                }
            }
            None
        };
        let candidates = (0..start_count).filter_map(|start| select_prefix(&runs[start..]));
        candidates.min_by_key(|(total, _)| *total).map(|(_, inputs)| inputs)
    }

    fn merge_runs(&self, inputs: &[Arc<Run>]) -> Result<()> {
        let last = &inputs[inputs.len() - 1];
        let error = std::cell::Cell::new(None);
        let postings = inputs
            .iter()
            .map(|run| {
                run.iter_pages().map_while(|page| page.map_err(|cause| error.set(Some(cause))).ok()).flatten()
            })
            .kmerge_by(|first, second| first.get_sort_key() < second.get_sort_key());
        let output =
            self.write_run(inputs[0].id.positions.start..last.id.positions.end, last.origin, postings)?;
        // An input that failed has ended early.
        error.take().map_or_else(|| self.replace_runs(inputs, output), Err)
    }
}
