//! The final log as clients read it: the node's own blocks, and where it lacks one, its archives.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use attestlog_storage::StorageError;
use attestlog_storage::codec::EncodedFrame;
use attestlog_types::holdings::subtract_ranges;
use attestlog_types::wire::{BlockSelector, LoggedEntry};
use attestlog_types::{BlockReceipt, Entry, FinalityProof, Header, TransferId};
use bytes::Bytes;

use crate::chain::FinalChain;

type Result<T> = std::result::Result<T, StorageError>;
type Heights = RangeInclusive<u64>;

/// Bounds the memory of a scan of archived entries.
const MAX_VISITED_ENTRIES: u64 = 1 << 18;

/// The objects of a node's archives that it has verified whole. A call may wait for a remote service.
///
/// `None` means that no archive has the block. An error is [`StorageError::Archive`], and proves nothing.
pub trait ArchivedLog {
    /// `selector` names a block up to `last_height`.
    fn read_finality(&self, last_height: u64, selector: BlockSelector) -> Result<Option<FinalityProof>>;

    fn read_receipt(&self, indexes: &[u32], finality: &FinalityProof) -> Result<Option<BlockReceipt>>;

    /// Returns at least one block, and up to about `max_bytes`.
    fn read_blocks(&self, from_height: u64, max_bytes: usize) -> Result<Option<Vec<Bytes>>>;

    /// Returns the archived frames up to `last_height` that overlap one of the ascending `ranges`, ascending by their end.
    fn read_frames(&self, last_height: u64, ranges: &[Range<u64>]) -> Result<Vec<EncodedFrame>>;

    /// Appends the receipts of the outcomes that the ascending `ids` have in `heights`. Returns the other ids, each with the
    /// heights that may hold its outcome and that no archive has.
    fn find_outcomes(
        &self,
        heights: &Heights,
        ids: &[TransferId],
        receipts: &mut Vec<BlockReceipt>,
    ) -> Result<BTreeMap<TransferId, Vec<Heights>>>;
}

/// Has the reads of [`FinalChain`], and fails like it for a block that no archive has either.
#[derive(Clone, Copy)]
pub struct LogView<'a> {
    pub chain: &'a FinalChain,
    pub archive: Option<&'a dyn ArchivedLog>,
}

fn create_frame_error(error: std::io::Error) -> StorageError {
    StorageError::Archive(error.to_string())
}

impl LogView<'_> {
    /// If `result` is the lack of a final block, calls `read` with the last height that the error names.
    fn fall_through<T>(
        &self,
        result: Result<T>,
        read: impl FnOnce(&dyn ArchivedLog, u64) -> Result<Option<T>>,
    ) -> Result<T> {
        let (Some(archive), Err(error)) = (self.archive, &result) else { return result };
        let (StorageError::NotHeld { height: last_height } | StorageError::Damaged { last_height, .. }) =
            *error
        else {
            return result;
        };
        if last_height > self.chain.get_head().height {
            return result;
        }
        if let Some(value) = read(archive, last_height)? {
            return Ok(value);
        }
        if error.is_damage() {
            return result;
        }
        // A search by position or time names only the last height of its gap.
        let ranges = self.chain.get_reader().get_ranges();
        let gap = ranges.iter().map(|it| it.last_height).rfind(|it| *it < last_height).unwrap_or(0) + 1
            ..=last_height;
        let unarchived =
            subtract_ranges([gap.clone()], self.chain.get_reader().get_archived_heights().stored);
        Err(self.explain_absence(unarchived.last().unwrap_or(&gap)))
    }

    /// Returns the parts of `heights` that the log lacks for good, and that no archive has.
    pub fn select_lost_heights(&self, heights: &Heights) -> Vec<Heights> {
        let (reader, archived) = (self.chain.get_reader(), self.chain.get_reader().get_archived_heights());
        if archived.has_archives && !archived.is_complete {
            return Vec::new();
        }
        let expected = subtract_ranges([heights.clone()], reader.list_abandoned_ranges());
        subtract_ranges([heights.clone()], expected.into_iter().chain(archived.stored))
    }

    /// Returns the error for a read of one of `heights`, which neither the log nor an archive has supplied. It is a permanent
    /// absence only if all of them are lost.
    pub(crate) fn explain_absence(&self, heights: &Heights) -> StorageError {
        let (first_height, height) = heights.clone().into_inner();
        match self.select_lost_heights(heights) == [heights.clone()] {
            true => StorageError::NotHeld { height },
            false => StorageError::Archive(format!(
                "heights {first_height} to {height} are neither backfilled yet nor archived"
            )),
        }
    }

    pub fn read_header(&self, height: u64) -> Result<Header> {
        self.fall_through(self.chain.read_header(height), |archive, _| {
            Ok(archive.read_finality(height, BlockSelector::Height(height))?.map(|proof| proof.header))
        })
    }

    pub fn read_finality_proof(&self, height: u64) -> Result<FinalityProof> {
        let read =
            |archive: &dyn ArchivedLog, _| archive.read_finality(height, BlockSelector::Height(height));
        self.fall_through(self.chain.read_finality_proof(height), read)
    }

    pub fn find_height_by_position(&self, position: u64) -> Result<Option<u64>> {
        self.find_height(self.chain.find_height_by_position(position), BlockSelector::Position(position))
    }

    pub fn find_height_by_time(&self, time_us: u64) -> Result<Option<u64>> {
        self.find_height(self.chain.find_height_by_time(time_us), BlockSelector::TimeUs(time_us))
    }

    fn find_height(&self, result: Result<Option<u64>>, selector: BlockSelector) -> Result<Option<u64>> {
        self.fall_through(result, |archive, last_height| {
            Ok(archive.read_finality(last_height, selector)?.map(|proof| Some(proof.header.height)))
        })
    }

    pub(crate) fn read_receipt(&self, indexes: Vec<u32>, finality: FinalityProof) -> Result<BlockReceipt> {
        if self.archive.is_none() {
            return self.chain.read_receipt(indexes, finality);
        }
        let result = self.chain.read_receipt(indexes.clone(), finality.clone());
        self.fall_through(result, |archive, _| archive.read_receipt(&indexes, &finality))
    }

    pub(crate) fn read_encoded_blocks(&self, from_height: u64, max_bytes: usize) -> Result<Vec<Bytes>> {
        let result = self.chain.read_encoded_blocks(from_height, max_bytes);
        let mut blocks =
            self.fall_through(result, |archive, _| archive.read_blocks(from_height, max_bytes))?;
        // An archive may be ahead of a node that catches up.
        blocks.truncate((self.chain.get_head().height + 1 - from_height) as usize);
        Ok(blocks)
    }

    /// Returns the entries at the ascending, final `positions`.
    pub fn read_entries(&self, positions: &[u64]) -> Result<Vec<LoggedEntry>> {
        self.fall_through(self.chain.read_entries(positions), |archive, _| {
            let is_held = self.create_held_predicate();
            let (held, archived): (Vec<u64>, Vec<u64>) =
                positions.iter().partition(|position| is_held(**position));
            let ranges = Vec::from_iter(archived.iter().map(|position| *position..position + 1));
            let (frames, mut entries) = (
                archive.read_frames(self.chain.get_head().height, &ranges)?,
                self.chain.read_entries(&held)?,
            );
            for position in archived {
                let Some(index) = find_frame(&frames, position) else { return Ok(None) };
                entries.push(frames[index].read_entry(position).map_err(create_frame_error)?);
            }
            entries.sort_unstable_by_key(|logged| logged.position);
            Ok(Some(entries))
        })
    }

    fn create_held_predicate(&self) -> impl Fn(u64) -> bool {
        let reader = self.chain.get_reader();
        let (logged_position, ranges) = (reader.get_final_header().get_end_position(), reader.get_ranges());
        move |position| {
            position >= logged_position
                || ranges.iter().any(|it| (it.first_position..it.end_position).contains(&position))
        }
    }

    /// Passes the position and the entry of each of the final `positions` to `visit`, in order.
    pub fn visit_entries(&self, mut positions: Range<u64>, visit: &mut dyn FnMut(u64, &Entry)) -> Result<()> {
        while !positions.is_empty() {
            let result = self.chain.visit_entries(positions.clone(), &mut |position, entry| {
                positions.start = position + 1;
                visit(position, entry);
            });
            self.fall_through(result, |archive, last_height| {
                let range = positions.start..positions.end.min(positions.start + MAX_VISITED_ENTRIES);
                for frame in archive.read_frames(last_height, std::slice::from_ref(&range))? {
                    if frame.get_positions().contains(&positions.start) && !positions.is_empty() {
                        positions.start = frame
                            .decode()
                            .map_err(create_frame_error)?
                            .visit_entries(positions.clone(), visit);
                    }
                }
                Ok((positions.start > range.start).then_some(()))
            })?;
        }
        Ok(())
    }
}

/// `frames` ascend by their end.
fn find_frame(frames: &[EncodedFrame], position: u64) -> Option<usize> {
    let first_index = frames.partition_point(|frame| frame.get_positions().end <= position);
    (first_index..frames.len()).find(|index| frames[*index].get_positions().contains(&position))
}
