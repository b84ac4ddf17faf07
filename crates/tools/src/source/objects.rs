//! Reads an archive of objects, in a bucket or a directory.

use std::collections::HashSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use attestlog_archive::{Archive, ArchiveError, ArchiveReader, ArchivedState, SnapshotName};
use attestlog_storage::truncate_links;
use attestlog_types::epoch::EpochChain;
use attestlog_types::holdings::subtract_ranges;
use attestlog_types::stored_proof::StoredProof;
use attestlog_types::wire::BlockSelector;
use attestlog_types::{FinalityProof, Header, RangeReceipt, TransferId};
use rayon::prelude::*;

use super::stored::{self, create_pruned_error};
use super::{EncodedBatch, LogAccess, OfferedState};
use crate::chain::{BlockBatch, InvalidLog};

const CONCURRENT_CHUNK_COUNT: usize = 32;

pub struct ObjectAccess {
    archive: &'static Archive,
    reader: ArchiveReader<'static>,
    /// Those that the archive should hold.
    heights: RangeInclusive<u64>,
}

impl ObjectAccess {
    /// The connection stays open until the process ends.
    pub fn open(archive: Box<Archive>, known_epochs: &EpochChain) -> Result<Self> {
        let archive = &*Box::leak(archive);
        let reader = ArchiveReader::open(archive, known_epochs)?;
        Ok(Self { archive, heights: reader.read_expected_heights()?, reader })
    }

    fn convert_error(&self, heights: RangeInclusive<u64>, error: ArchiveError) -> anyhow::Error {
        let (height, last_height) = heights.into_inner();
        match error {
            ArchiveError::MissingBlock { height, .. } if height < *self.heights.start() => {
                create_pruned_error(height, *self.heights.start()).into()
            }
            ArchiveError::MissingBlock { height, url } => {
                InvalidLog::new(height, format!("the block is missing: no object in {url} has it")).into()
            }
            error if error.is_damage() => {
                InvalidLog { height, last_height, problem: error.to_string() }.into()
            }
            error => error.into(),
        }
    }

    fn read_proof(&self, height: u64) -> Result<FinalityProof> {
        self.reader.read_finality(height).map_err(|error| self.convert_error(height..=height, error))
    }

    /// A writer may archive a state before the object with its block.
    fn list_snapshots(&self, max_height: u64) -> Result<Vec<SnapshotName>> {
        let mut names = self.reader.list_snapshots()?;
        names.retain(|name| name.height <= max_height.min(*self.heights.end()));
        Ok(names)
    }

    fn offer_state(&self, state: ArchivedState<'static>) -> OfferedState<'_> {
        let height = state.finality.header.height;
        OfferedState {
            finality: state.finality.clone(),
            manifest: state.manifest.clone(),
            concurrent_chunk_count: CONCURRENT_CHUNK_COUNT,
            read_chunk: Box::new(move |index| {
                state.read_chunk(index).map_err(|error| self.convert_error(height..=height, error))
            }),
        }
    }

    /// Checks that an auditor who has only the genesis and a checkpoint can verify the last block.
    fn check_own_links(&self) -> Result<(), ArchiveError> {
        let epochs = self.reader.get_epochs();
        match ArchiveReader::open_with_own_links(self.archive, epochs) {
            Err(ArchiveError::AmbiguousIncarnation { .. }) => {
                self.archive.read_back_links(&truncate_links(epochs.clone(), *self.heights.end()))
            }
            result => result.map(drop),
        }
    }

    fn holds_blocks_between(&self, height: u64, other_height: u64) -> Result<bool> {
        let heights = height.min(other_height) + 1..=height.max(other_height);
        let held_ranges =
            self.reader.list_ranges(heights.clone())?.into_iter().map(|range| range.get_heights());
        Ok(subtract_ranges([heights], held_ranges).is_empty())
    }
}

impl LogAccess for ObjectAccess {
    fn read_finality(&self, selector: BlockSelector) -> Result<FinalityProof> {
        self.read_proof(stored::select_height(
            selector,
            *self.heights.end(),
            |position| Ok(self.reader.find_height_by_position(position)?),
            |time_us| Ok(self.reader.find_height_by_time(time_us)?),
        )?)
    }

    fn lacks_block(&self, height: u64) -> bool {
        self.reader.list_objects(height..=height).is_ok_and(|names| names.is_empty())
    }

    fn is_head_replaced(&self, epochs: &EpochChain) -> bool {
        let own_epochs = self.reader.get_epochs();
        // A head that cannot be read may be replaced too.
        self.read_proof(*self.heights.end()).map_or_else(
            |_| own_epochs.get_lineage().find_later_proofs(epochs.get_incarnation()).is_err(),
            |head| stored::is_head_replaced(own_epochs, &head.header, epochs),
        )
    }

    fn update_epochs(&self, epochs: &mut EpochChain) -> Result<()> {
        stored::merge_own_epochs(self.reader.get_epochs(), epochs)
    }

    fn read_boundary_link(&self, epochs: &EpochChain, height: u64) -> Result<Option<FinalityProof>> {
        stored::read_required_link(self, epochs, height)
    }

    fn renew_finality(&self, epochs: &EpochChain, height: u64) -> Result<StoredProof<FinalityProof>> {
        stored::link_to_boundary(epochs, height, |height| Ok(self.read_proof(height)?.header))
    }

    fn read_batch(&self, parent: &Header, last_height: u64) -> Result<EncodedBatch> {
        let blocks =
            self.read_decoded_batch(parent, last_height)?.map_or_else(Vec::new, |batch| batch.blocks);
        Ok(EncodedBatch {
            blocks: blocks.iter().map(|block| block.as_bytes().clone()).collect(),
            certificates: Vec::new(),
        })
    }

    fn read_decoded_batch(&self, parent: &Header, last_height: u64) -> Result<Option<BlockBatch>> {
        let spans = (self.reader.read_batch(parent.height + 1..=last_height))
            .map_err(|unreadable| self.convert_error(unreadable.heights, *unreadable.error))?;
        let certificate_count =
            spans.iter().filter(|span| span.certificate.vote.height <= last_height).count() as u64;
        let blocks = spans
            .into_iter()
            .flat_map(|span| span.blocks)
            .take_while(|block| block.get_height() <= last_height);
        Ok(Some(BlockBatch { blocks: blocks.map(Arc::unwrap_or_clone).collect(), certificate_count }))
    }

    fn find_receipt(&self, id: &TransferId) -> Result<Option<RangeReceipt>> {
        match self.reader.find_receipt(id) {
            Err(error) if error.is_damage() => Ok(None),
            result => Ok(result?),
        }
    }

    /// The snapshot may be the later one, since changes can be undone.
    fn open_state_near(&self, target: &Header) -> Result<Option<OfferedState<'_>>> {
        let mut names = self.list_snapshots(u64::MAX)?;
        names.sort_by_key(|name| name.timestamp_us.abs_diff(target.timestamp_us));
        for state in self.reader.iter_snapshots(names) {
            let state = state?;
            if self.holds_blocks_between(state.finality.header.height, target.height)? {
                return Ok(Some(self.offer_state(state)));
            }
        }
        Ok(None)
    }

    fn open_snapshot(&self, max_height: u64) -> Result<Option<OfferedState<'_>>> {
        let state = self.reader.iter_snapshots(self.list_snapshots(max_height)?).next().transpose()?;
        Ok(state.map(|state| self.offer_state(state)))
    }

    /// Only its manifest shows whether a recovery has replaced a snapshot.
    fn list_snapshot_heights(&self, heights: Range<u64>) -> Result<Vec<u64>> {
        let names =
            self.list_snapshots(u64::MAX)?.into_iter().rev().filter(|name| heights.contains(&name.height));
        self.reader.iter_snapshots(names).map(|state| Ok(state?.finality.header.height)).collect()
    }

    /// A batch has verified its objects whole, so only links and snapshots remain.
    fn verify_checksums(&self, heights: RangeInclusive<u64>, is_cancelled: &AtomicBool) -> Result<()> {
        if heights.end() == self.heights.end() {
            self.check_own_links().map_err(|error| match error {
                ArchiveError::Unavailable { .. } => anyhow::Error::from(error),
                error => InvalidLog::new(
                    *heights.end(),
                    format!("a proof in links/ is missing or damaged: {error}"),
                )
                .into(),
            })?;
        }
        let mut verified_chunks = HashSet::new();
        for name in self.list_snapshots(*heights.end())?.iter().filter(|name| name.height >= *heights.start())
        {
            let convert_error = |error| self.convert_error(name.height..=name.height, error);
            let Some(state) = self.reader.open_snapshot(name).map_err(convert_error)? else { continue };
            let mut indexes = state.manifest.list_chunk_indexes();
            indexes.retain(|index| verified_chunks.insert((*index, state.manifest.get_chunk(*index))));
            let indexes = indexes.par_iter().filter(|_| !is_cancelled.load(Ordering::Relaxed));
            indexes.try_for_each(|index| state.read_chunk(*index).map(drop)).map_err(convert_error)?;
        }
        Ok(())
    }
}
