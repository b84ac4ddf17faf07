//! Keeps the number of runs logarithmic, and removes those that are pruned, damaged or of replaced blocks.

use std::fs;
use std::sync::Arc;

use itertools::Itertools;

use crate::error::Result;
use crate::index::HistoryIndex;
use crate::page::PAGE_BYTES;
use crate::run::{PendingRun, Run, RunOrigin};

const MERGE_WIDTH: usize = 8;
/// A merge's output is at least this many times its largest input, which bounds how often a posting is rewritten.
const MIN_GROWTH_FACTOR: u64 = 4;

impl HistoryIndex {
    /// Removes obsolete runs and performs at most one merge. Returns whether it merged.
    pub fn maintain_runs(&self) -> Result<bool> {
        let pruned_height = self.log.get_pruned_height();
        let runs = self.state.read().runs.clone();
        let generation = self.log.get_generation();
        let is_invalid = |run: &Run| run.is_damaged() || run.origin.generation != generation;
        for run in runs.iter().filter(|run| is_invalid(run) || run.heights.end <= pruned_height + 1) {
            // The file goes first, because a rebuilt run may get the same name.
            remove_run_file(run)?;
            self.state.write().runs.retain(|other| !Arc::ptr_eq(other, run));
        }
        // A run that retention has reached is not merged, or it would never expire.
        let is_mergeable = |run: &Run| run.heights.start > pruned_height && !is_invalid(run);
        let candidates =
            runs.windows(MERGE_WIDTH).filter(|inputs| inputs.iter().all(|run| is_mergeable(run)));
        let selected = candidates.filter_map(|inputs| Some((self.estimate_merge_pages(inputs)?, inputs)));
        let Some((_, inputs)) = selected.min_by_key(|(page_count, _)| *page_count) else { return Ok(false) };
        self.merge_runs(inputs)?;
        Ok(true)
    }

    /// Returns `None` if `inputs` should not be merged.
    fn estimate_merge_pages(&self, inputs: &[Arc<Run>]) -> Option<u64> {
        let page_counts = inputs.iter().map(|run| run.page_count.max(1));
        let (total_pages, max_pages) = (page_counts.clone().sum::<u64>(), page_counts.max()?);
        let is_consecutive = inputs.windows(2).all(|pair| pair[0].heights.end == pair[1].heights.start);
        let fits = total_pages <= self.config.max_run_bytes / PAGE_BYTES as u64;
        (is_consecutive && fits && total_pages >= MIN_GROWTH_FACTOR * max_pages).then_some(total_pages)
    }

    fn merge_runs(&self, inputs: &[Arc<Run>]) -> Result<()> {
        let heights = inputs[0].heights.start..inputs[inputs.len() - 1].heights.end;
        let origin = RunOrigin { last_hash: inputs[inputs.len() - 1].origin.last_hash, ..inputs[0].origin };
        // An error sorts first, so it ends the merge at once.
        let postings = inputs
            .iter()
            .map(|run| run.iter_postings(0))
            .kmerge_by(|first, second| first.as_ref().ok() < second.as_ref().ok());
        let output = postings.process_results(|postings| {
            PendingRun::write(&self.directory, self.cluster_id, heights.clone(), origin, postings)
        })??;
        let output = output.commit()?;

        let mut state = self.state.write();
        let index = state.runs.partition_point(|run| run.heights.start < heights.start);
        state.runs.splice(index..index + inputs.len(), [Arc::new(output)]);
        drop(state);
        inputs.iter().try_for_each(|run| remove_run_file(run))
    }
}

/// Queries that are reading `run` keep its open file.
fn remove_run_file(run: &Run) -> Result<()> {
    match fs::remove_file(&run.path) {
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => Err(error.into()),
        _ => Ok(()),
    }
}
