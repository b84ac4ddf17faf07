//! Reads a node's data directory, or an archive or a backup of release 0.3.0 or earlier.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, bail};
use attestlog_storage::{LogReader, StorageError, open_archive};
use attestlog_types::epoch::EpochChain;
use attestlog_types::stored_proof::StoredProof;
use attestlog_types::wire::BlockSelector;
use attestlog_types::{FinalityProof, Genesis, Header};
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

use super::stored::{self, create_pruned_error};
use super::{EncodedBatch, LogAccess, OfferedState};
use crate::chain::{IncompleteLog, InvalidLog};

/// A batch is cut into spans, each read by one thread. A span covers several compressed frames, so
/// that few frames are decompressed twice. A batch takes about 100 MB once it is decoded.
const SPANS_PER_BATCH: usize = 32;
const SPAN_ENTRIES: u64 = 32_768;
const MAX_SPAN_BLOCKS: u64 = 2048;

pub struct SegmentAccess {
    reader: LogReader,
    /// Why the last block must not be taken for the cluster's head.
    head_error: Option<String>,
    /// A healthy node lacks blocks while it backfills, so a gap does not make its log invalid.
    may_backfill: bool,
}

impl SegmentAccess {
    pub fn open(path: &Path, genesis: Arc<Genesis>) -> Result<Self> {
        let reader = open_archive(path, genesis).map_err(convert_error)?;
        Ok(Self { reader, head_error: None, may_backfill: false })
    }

    pub fn open_data_directory(path: &Path, genesis: Arc<Genesis>) -> Result<Self> {
        Ok(Self { may_backfill: true, ..Self::open(path, genesis)? })
    }

    pub fn with_head_error(self, error: String) -> Self {
        Self { head_error: Some(error), ..self }
    }

    pub fn get_final_height(&self) -> u64 {
        self.reader.get_final_height()
    }

    pub fn get_final_header(&self) -> Header {
        self.reader.get_final_header()
    }

    /// Returns whether every block from height 1 on is held.
    pub fn is_complete(&self) -> bool {
        let block_count: u64 =
            self.reader.get_ranges().iter().map(|range| range.last_height - range.first_height + 1).sum();
        block_count == self.get_final_height()
    }

    fn plan_spans(&self, parent: &Header, last_height: u64) -> Vec<RangeInclusive<u64>> {
        // A failed search gives a span of one block, so that reading it reports the first bad height.
        let find_height = |span_count: usize| {
            let position = parent.get_end_position().saturating_add(span_count as u64 * SPAN_ENTRIES);
            self.reader.find_height_by_position(position).map_or(0, |height| height.unwrap_or(last_height))
        };
        let end_heights: Vec<u64> = (1..=SPANS_PER_BATCH).into_par_iter().map(find_height).collect();
        let mut spans = Vec::new();
        let mut first_height = parent.height + 1;
        for end_height in end_heights {
            if first_height <= last_height && (first_height <= end_height || spans.is_empty()) {
                let end_height =
                    end_height.clamp(first_height, last_height.min(first_height + MAX_SPAN_BLOCKS));
                spans.push(first_height..=end_height);
                first_height = end_height + 1;
            }
        }
        spans
    }

    fn read_span(&self, heights: RangeInclusive<u64>) -> Result<EncodedBatch, StorageError> {
        let mut batch = EncodedBatch::default();
        for height in heights {
            batch.blocks.push(self.reader.read_block_bytes(height)?);
            batch.certificates.extend(self.reader.read_certificate(height)?);
        }
        Ok(batch)
    }

    fn convert_read_error(&self, error: StorageError) -> anyhow::Error {
        let pruned_height = self.reader.get_pruned_height();
        let (height, problem) = match error {
            StorageError::NotHeld { height } if height <= pruned_height => {
                return create_pruned_error(height, pruned_height + 1).into();
            }
            StorageError::NotHeld { height } if self.may_backfill => (
                height,
                format!(
                    "cannot read height {height}: the block is missing. It is not backfilled yet, an earlier retention has \
                 pruned it, or its file was removed"
                ),
            ),
            error => return convert_error(self.reader.narrow_damage(error)),
        };
        IncompleteLog { height, problem }.into()
    }

    fn find_height(&self, selector: BlockSelector) -> Result<u64> {
        if let (BlockSelector::Latest, Some(error)) = (selector, &self.head_error) {
            bail!("{error}");
        }
        stored::select_height(
            selector,
            self.get_final_height(),
            |position| Ok(self.reader.find_height_by_position(position)?),
            |time_us| Ok(self.reader.find_height_by_time(time_us)?),
        )
    }
}

impl LogAccess for SegmentAccess {
    fn read_finality(&self, selector: BlockSelector) -> Result<FinalityProof> {
        self.reader
            .read_finality_proof(self.find_height(selector)?)
            .map_err(|error| self.convert_read_error(error))
    }

    fn lacks_block(&self, height: u64) -> bool {
        matches!(self.reader.read_header(height), Err(StorageError::NotHeld { .. }))
    }

    fn is_head_replaced(&self, epochs: &EpochChain) -> bool {
        stored::is_head_replaced(&self.reader.get_epochs(), &self.get_final_header(), epochs)
    }

    fn update_epochs(&self, epochs: &mut EpochChain) -> Result<()> {
        stored::merge_own_epochs(&self.reader.get_epochs(), epochs)
    }

    fn read_boundary_link(&self, epochs: &EpochChain, height: u64) -> Result<Option<FinalityProof>> {
        stored::read_required_link(self, epochs, height)
    }

    fn renew_finality(&self, epochs: &EpochChain, height: u64) -> Result<StoredProof<FinalityProof>> {
        stored::link_to_boundary(epochs, height, |height| Ok(self.reader.read_header(height)?))
    }

    fn read_batch(&self, parent: &Header, last_height: u64) -> Result<EncodedBatch> {
        let spans = self.plan_spans(parent, last_height);
        let mut batch = EncodedBatch::default();
        for span in spans.into_par_iter().map(|heights| self.read_span(heights)).collect::<Vec<_>>() {
            let span = span.map_err(|error| self.convert_read_error(error))?;
            batch.blocks.extend(span.blocks);
            batch.certificates.extend(span.certificates);
        }
        Ok(batch)
    }

    /// A whole log is read from the genesis, since a running node may delete a snapshot.
    fn open_state_near(&self, target: &Header) -> Result<Option<OfferedState<'_>>> {
        let mut ranges =
            self.reader.get_ranges().into_iter().map(|range| range.first_height..=range.last_height);
        let Some(heights) = ranges.find(|heights| heights.contains(&target.height) && *heights.start() > 1)
        else {
            return Ok(None);
        };
        // The snapshot may be a later one, since changes can be undone.
        for max_height in [target.height, *heights.end()] {
            let snapshot = self.reader.open_snapshot_up_to(max_height.min(self.get_final_height()))?;
            if snapshot.is_some_and(|snapshot| heights.contains(&snapshot.get_header().height)) {
                return self.open_snapshot(max_height);
            }
        }
        Ok(None)
    }

    fn open_snapshot(&self, max_height: u64) -> Result<Option<OfferedState<'_>>> {
        let Some(snapshot) = self.reader.open_snapshot_up_to(max_height.min(self.get_final_height()))? else {
            return Ok(None);
        };
        Ok(Some(OfferedState {
            finality: self.read_finality(BlockSelector::Height(snapshot.get_header().height))?,
            manifest: snapshot.get_manifest().clone(),
            concurrent_chunk_count: 1,
            read_chunk: Box::new(move |index| Ok(snapshot.read_chunk(index)?)),
        }))
    }

    fn verify_checksums(&self, heights: RangeInclusive<u64>, is_cancelled: &AtomicBool) -> Result<()> {
        let tasks = self.reader.list_checksum_tasks(*heights.start());
        let remaining_tasks = tasks.par_iter().filter(|_| !is_cancelled.load(Ordering::Relaxed));
        // These threads mostly wait for the disk, so they must not occupy the pool that verifies blocks.
        let pool = ThreadPoolBuilder::new().build()?;
        let first_error = pool.install(|| remaining_tasks.find_map_first(|task| task().err()));
        first_error.map_or(Ok(()), |error| Err(self.convert_read_error(error)))
    }
}

fn convert_error(error: StorageError) -> anyhow::Error {
    match error {
        StorageError::NotHeld { height } => {
            InvalidLog::new(height, "the block is missing: it was removed, pruned or not backfilled yet")
                .into()
        }
        StorageError::Damaged { height, last_height, path, reason } => {
            let extent = if height == last_height {
                String::new()
            } else {
                format!(" in data from height {height} to height {last_height}")
            };
            let problem = format!("{} is damaged{extent}: {reason}", path.display());
            InvalidLog { height, last_height, problem }.into()
        }
        other => other.into(),
    }
}
