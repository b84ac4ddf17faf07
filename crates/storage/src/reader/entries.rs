//! Reads of single entries and receipts, which cost one frame each whatever the size of their block.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use attestlog_types::wire::LoggedEntry;
use attestlog_types::{Block, BlockReceipt, Entry, FinalityProof};

use super::LogReader;
use crate::catalog::Segment;
use crate::codec::{EncodedFrame, EntryFrame};
use crate::error::{Result, StorageError};
use crate::segment::SegmentFile;

impl LogReader {
    /// Appends the entries at the ascending, final `positions`. For sealed ones this verifies checksums but no hashes.
    pub fn read_entries(&self, mut positions: &[u64], entries: &mut Vec<LoggedEntry>) -> Result<()> {
        while let Some(&first_position) = positions.first() {
            let select_positions = |end: u64| &positions[..positions.partition_point(|it| *it < end)];
            let read_from_frame = |frame: EncodedFrame| -> io::Result<Vec<_>> {
                select_positions(frame.get_positions().end).iter().map(|it| frame.read_entry(*it)).collect()
            };
            let found = match self.read_frame_with(first_position, read_from_frame)? {
                Some(found) => found,
                None => {
                    let block = self.read_block_at(first_position)?;
                    let positions = select_positions(block.get_header().get_end_position());
                    positions.iter().map(|position| block.get_logged_entry(*position)).collect()
                }
            };
            positions = &positions[found.len()..];
            entries.extend(found);
        }
        Ok(())
    }

    /// Passes the position and the entry of each of the final `positions` to `visit`, verified as by [`Self::read_entries`].
    pub fn visit_entries(&self, mut positions: Range<u64>, visit: &mut dyn FnMut(u64, &Entry)) -> Result<()> {
        while !positions.is_empty() {
            positions.start = match self.read_frame(positions.start)? {
                Some(frame) => frame.visit_entries(positions.clone(), visit),
                None => self.read_block_at(positions.start)?.visit_entries(positions.clone(), visit),
            };
        }
        Ok(())
    }

    fn read_block_at(&self, position: u64) -> Result<Arc<Block>> {
        let create_error = || StorageError::NotHeld { height: self.get_final_height() + 1 };
        self.read_block(self.find_height_by_position(position)?.ok_or_else(create_error)?)
    }

    /// Returns the frame that holds `position`, or `None` if the journal or a segment of version 1 holds it, or nothing does.
    pub fn read_frame(&self, position: u64) -> Result<Option<EntryFrame>> {
        self.read_frame_with(position, EncodedFrame::decode)
    }

    /// Returns the receipt of the strictly ascending `indexes` of the block of `finality`, checked against its header.
    /// Returns `None` where [`Self::read_frame`] does.
    pub fn read_framed_receipt(
        &self,
        indexes: &[u32],
        finality: &FinalityProof,
    ) -> Result<Option<BlockReceipt>> {
        let first_position = finality.header.first_position;
        self.read_segment_at(first_position, |file| {
            let mut frames = Vec::<EntryFrame>::new();
            for position in indexes.iter().map(|index| first_position + u64::from(*index)) {
                if frames.last().is_none_or(|last| last.get_positions().end <= position) {
                    let Some(frame) = file.read_entry_frame(position)? else { return Ok(None) };
                    frames.push(frame.decode().map_err(|error| file.create_frame_error(position, error))?);
                }
            }
            let receipt = EntryFrame::prove_entries(&frames, indexes.into(), finality.clone());
            receipt.map(Some).map_err(|error| file.create_frame_error(first_position, error))
        })
    }

    /// `position` lies in `segment`.
    pub(super) fn read_sealed_entry(&self, segment: Segment, position: u64) -> Result<Entry> {
        let file = self.log.open_segment(segment)?;
        if let Some(frame) = file.read_entry_frame(position)? {
            return Ok(frame
                .read_entry(position)
                .map_err(|error| file.create_frame_error(position, error))?
                .entry);
        }
        let header = self.find_sealed_header(segment, |range| range.end_position > position)?;
        let header = (header.filter(|header| header.first_position <= position)).ok_or_else(|| {
            file.create_frame_error(position, io::Error::other("no block holds an indexed entry"))
        })?;
        Ok(self.log.read_sealed_block(segment, header.height)?.get_logged_entry(position).entry)
    }

    fn read_frame_with<T>(
        &self,
        position: u64,
        read: impl Fn(EncodedFrame) -> io::Result<T>,
    ) -> Result<Option<T>> {
        self.read_segment_at(position, |file| {
            let value = file.read_entry_frame(position)?.map(&read).transpose();
            value.map_err(|error| file.create_frame_error(position, error))
        })
    }

    /// Runs `read` on the segment that holds `position`. Returns `None` if there is none, or if the journal holds it too.
    fn read_segment_at<T>(
        &self,
        position: u64,
        read: impl Fn(Arc<SegmentFile>) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        loop {
            let state = self.log.state.read();
            let is_unsealed = position >= state.chain.get_sealed().header.get_end_position()
                && (state.iter_held_entries(|header| header.get_end_position() > position).next())
                    .is_none_or(|entry| entry.header.first_position <= position);
            let segment =
                state.catalog.get_segments_from(|range| range.end_position > position).first().copied();
            drop(state);
            let Some(segment) = segment.filter(|it| it.range.first_position <= position && !is_unsealed)
            else {
                return Ok(None);
            };
            if let Some(value) = self.log.try_segment(segment, || read(self.log.open_segment(segment)?))? {
                return Ok(value);
            }
        }
    }
}
