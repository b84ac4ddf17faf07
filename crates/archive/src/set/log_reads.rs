//! What a node answers about pruned blocks, from objects that it has verified whole. `None` means that every archive has been
//! listed, and none has the block.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use attestlog_storage::codec::EncodedFrame;
use attestlog_types::epoch::EpochChain;
use attestlog_types::{BlockReceipt, FinalityProof, TransferId};
use bytes::Bytes;

use super::{ArchiveSet, CheckedReads};
use crate::catalog::Coordinate;
use crate::error::Result;
use crate::name::ObjectName;
use crate::object::BlockObject;
use crate::store::map_concurrently;

/// Nearly every outcome lies this close to its id's time. At a high rate, the whole id window is dozens of objects.
const LIKELY_OUTCOME_DISTANCE_US: u64 = 2_000_000;
/// Objects end at the multiples of this position, so the reads of such a range mostly share one.
const GROUP_ENTRY_COUNT: u64 = 1 << 20;

type Heights = RangeInclusive<u64>;

#[derive(Default)]
pub struct FoundOutcomes {
    pub receipts: Vec<BlockReceipt>,
    /// The ids without an outcome in the archives, each with the heights that may hold one and that no archive has.
    pub remaining_ids: BTreeMap<TransferId, Vec<Heights>>,
}

impl ArchiveSet {
    fn read_at_height<T: Send>(
        &self,
        epochs: &EpochChain,
        height: u64,
        read: impl Fn(&BlockObject) -> Result<T> + Sync,
    ) -> Result<Option<T>> {
        let reads =
            self.read_checked(epochs, height..=height, Coordinate::Height, height..=height, |_, it| {
                read(it)
            })?;
        Ok(reads.results.into_iter().next().map(|(_, value)| value))
    }

    /// Returns the proof of the last block that begins at or before `value`, which is at most that of `last_height`. Its keys
    /// may have retired.
    pub fn read_finality(
        &self,
        epochs: &EpochChain,
        last_height: u64,
        coordinate: Coordinate,
        value: u64,
    ) -> Result<Option<FinalityProof>> {
        let read = |_: &_, object: &BlockObject| object.read_checked_finality(coordinate, value);
        let CheckedReads { results, unarchived } =
            self.read_checked(epochs, 1..=last_height, coordinate, value..=value, read)?;
        let proof = results.into_iter().rev().find_map(|(_, proof)| proof);
        if !matches!(coordinate, Coordinate::TimeUs) {
            return Ok(proof);
        }
        // The next block must be known to be later.
        let proof = proof.unwrap_or_else(|| FinalityProof::new_genesis(epochs.get_genesis()));
        Ok(Some(proof).filter(|proof| unarchived.iter().all(|heights| *heights.end() <= proof.header.height)))
    }

    /// Returns the receipt of the strictly ascending `indexes` of the block of `finality`.
    pub fn read_receipt(
        &self,
        epochs: &EpochChain,
        indexes: &[u32],
        finality: &FinalityProof,
    ) -> Result<Option<BlockReceipt>> {
        self.read_at_height(epochs, finality.header.height, |object| {
            object.read_block_receipt(indexes, finality.clone())
        })
    }

    /// Returns the bytes of consecutive blocks from `height`: at least one, and up to about `max_bytes`.
    pub fn read_blocks(
        &self,
        epochs: &EpochChain,
        height: u64,
        max_bytes: usize,
    ) -> Result<Option<Vec<Bytes>>> {
        self.read_at_height(epochs, height, |object| object.read_block_bytes(height, max_bytes))
    }

    /// Returns the archived frames up to `last_height` that overlap one of the ascending `ranges` of positions. They ascend
    /// by their end, and may overlap.
    pub fn read_frames(
        &self,
        epochs: &EpochChain,
        last_height: u64,
        ranges: &[Range<u64>],
    ) -> Result<Vec<EncodedFrame>> {
        let groups =
            ranges.chunk_by(|left, right| left.start / GROUP_ENTRY_COUNT == right.start / GROUP_ENTRY_COUNT);
        let reads = map_concurrently(&Vec::from_iter(groups), |ranges| {
            let positions = ranges[0].start..=ranges[ranges.len() - 1].end - 1;
            self.read_checked(epochs, 1..=last_height, Coordinate::Position, positions, |_, it| {
                it.read_frames(ranges)
            })
        });
        let mut frames = Vec::new();
        for reads in reads {
            frames.extend(reads?.results.into_iter().flat_map(|(_, frames)| frames));
        }
        frames.sort_by_key(|frame| frame.get_positions().end);
        Ok(frames)
    }

    /// Searches the blocks of `heights` for the outcomes of the strictly ascending `ids`.
    pub fn find_outcomes(
        &self,
        epochs: &EpochChain,
        heights: &Heights,
        ids: &[TransferId],
    ) -> Result<FoundOutcomes> {
        let get_window_us = |id: &TransferId| epochs.get_genesis().get_id_window_us(id);
        let get_likely_times_us = |id: &TransferId| {
            let time_us = id.get_time_ms() * 1000;
            time_us.saturating_sub(LIKELY_OUTCOME_DISTANCE_US)..=time_us + LIKELY_OUTCOME_DISTANCE_US
        };
        let mut outcomes = FoundOutcomes::default();
        let remaining_ids =
            self.search_times(epochs, heights, ids, &get_likely_times_us, &mut outcomes.receipts)?.0;
        let (remaining_ids, unarchived) =
            self.search_times(epochs, heights, &remaining_ids, &get_window_us, &mut outcomes.receipts)?;
        for id in remaining_ids {
            // A gap may lie in the windows of only some of the ids.
            let search_alone = || {
                Result::<_>::Ok(self.search_times(epochs, heights, &[id], &get_window_us, &mut Vec::new())?.1)
            };
            let gaps =
                if unarchived.is_empty() || ids.len() == 1 { unarchived.clone() } else { search_alone()? };
            outcomes.remaining_ids.insert(id, gaps);
        }
        Ok(outcomes)
    }

    /// Returns the ids that it has not found, and the heights that it could not search.
    fn search_times(
        &self,
        epochs: &EpochChain,
        heights: &Heights,
        ids: &[TransferId],
        get_times_us: &(dyn Fn(&TransferId) -> RangeInclusive<u64> + Sync),
        receipts: &mut Vec<BlockReceipt>,
    ) -> Result<(Vec<TransferId>, Vec<Heights>)> {
        let groups = ids.chunk_by(|left, right| get_times_us(right).start() <= get_times_us(left).end());
        let reads = map_concurrently(&Vec::from_iter(groups), |ids| {
            let find_receipts = |name: &ObjectName, object: &BlockObject| {
                let is_near =
                    |id: &TransferId| Coordinate::TimeUs.overlaps_range(&name.range, &get_times_us(id));
                object.find_receipts(&Vec::from_iter(ids.iter().copied().filter(is_near)))
            };
            let times_us = *get_times_us(&ids[0]).start()..=*get_times_us(&ids[ids.len() - 1]).end();
            self.read_checked(epochs, heights.clone(), Coordinate::TimeUs, times_us, find_receipts)
        });
        let (mut found, mut unarchived) = (BTreeMap::new(), Vec::new());
        for reads in reads {
            let reads = reads?;
            unarchived.extend(reads.unarchived);
            // Overlapping objects may give one block twice, for different ids.
            let receipts = reads.results.into_iter().flat_map(|(_, receipts)| receipts);
            found.extend(
                receipts.map(|receipt| ((receipt.finality.header.height, receipt.indexes.clone()), receipt)),
            );
        }
        let entries =
            found.values().flat_map(|receipt| &receipt.entries).filter(|entry| entry.result.is_outcome());
        let found_ids = std::collections::BTreeSet::from_iter(entries.map(|entry| entry.operation.id));
        receipts.extend(found.into_values());
        Ok((ids.iter().copied().filter(|id| !found_ids.contains(id)).collect(), unarchived))
    }
}
