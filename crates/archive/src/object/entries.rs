//! Ranged reads of an object that the caller has verified whole. The sections' hashes then make further checks needless.

use std::collections::BTreeMap;
use std::ops::Range;

use attestlog_storage::HeldRange;
use attestlog_storage::codec::{EncodedFrame, EntryFrame};
use attestlog_types::{BlockReceipt, FinalityProof, Header, TransferId};
use bytes::Bytes;

use super::BlockObject;
use super::contents::{Section, iter_frame_positions};
use crate::catalog::Coordinate;
use crate::error::Result;
use crate::store::map_concurrently;

const MAX_CONCURRENT_REQUESTS: usize = 64;

impl BlockObject<'_> {
    /// Returns the proof of the last block that begins at or before `value`, if the object has one.
    pub(crate) fn read_checked_finality(
        &self,
        coordinate: Coordinate,
        value: u64,
    ) -> Result<Option<FinalityProof>> {
        let begins_before = |range: &_| coordinate.get_span(range).start <= value;
        let Some(span) = self.contents.spans.iter().rfind(|span| begins_before(&span.range)) else {
            return Ok(None);
        };
        let FinalityProof { header, descendants, certificate } =
            self.decode_finality(span, &self.read_sections(&[span.headers])?[0])?;
        let mut headers = Vec::from_iter(std::iter::once(header).chain(descendants));
        let descendants =
            headers.split_off(headers.partition_point(|it| begins_before(&HeldRange::from_header(it))));
        Ok(headers.pop().map(|header| FinalityProof { header, descendants, certificate }))
    }

    /// Returns the frames that overlap one of the ascending `ranges` of positions.
    pub(crate) fn read_frames(&self, ranges: &[Range<u64>]) -> Result<Vec<EncodedFrame>> {
        let is_selected = |positions: &Range<u64>| {
            ranges
                .get(ranges.partition_point(|it| it.end <= positions.start))
                .is_some_and(|it| it.start < positions.end)
        };
        let (positions, sections): (Vec<_>, Vec<Section>) = (self.contents.spans.iter())
            .flat_map(|span| {
                iter_frame_positions(&span.range, self.contents.frame_entry_count).zip(&span.frames)
            })
            .filter(|(positions, _)| is_selected(positions))
            .unzip();
        let parse_frame = |(bytes, positions)| {
            EncodedFrame::parse(bytes, positions).map_err(|error| self.create_damage_error(error))
        };
        self.read_many_sections(&sections)?.into_iter().zip(positions).map(parse_frame).collect()
    }

    /// Returns the receipt of the strictly ascending `indexes` of the block of `finality`, which the object holds.
    pub(crate) fn read_block_receipt(
        &self,
        indexes: &[u32],
        finality: FinalityProof,
    ) -> Result<BlockReceipt> {
        let positions = indexes.iter().map(|index| finality.header.first_position + u64::from(*index));
        let frames = self.read_frames(&Vec::from_iter(positions.map(|position| position..position + 1)))?;
        (frames.into_iter().map(EncodedFrame::decode).collect::<std::io::Result<Vec<_>>>())
            .and_then(|frames| EntryFrame::prove_entries(&frames, indexes.into(), finality))
            .map_err(|error| self.create_damage_error(error))
    }

    /// Returns one receipt for each block with an outcome of the ascending `ids`. It also has the adjacent entries.
    pub(crate) fn find_receipts(&self, ids: &[TransferId]) -> Result<Vec<BlockReceipt>> {
        let positions = self.find_candidates(ids)?;
        let mut positions_by_height = BTreeMap::<u64, Vec<u64>>::new();
        for frame in
            self.read_frames(&Vec::from_iter(positions.iter().map(|position| *position..position + 1)))?
        {
            for position in positions.iter().filter(|position| frame.get_positions().contains(position)) {
                let logged = frame.read_entry(*position).map_err(|error| self.create_damage_error(error))?;
                if logged.entry.result.is_outcome() && ids.binary_search(&logged.entry.operation.id).is_ok() {
                    positions_by_height.entry(logged.height).or_default().push(*position);
                }
            }
        }
        let receipts = map_concurrently(&Vec::from_iter(positions_by_height), |(height, positions)| {
            let finality = (self.read_checked_finality(Coordinate::Height, *height)?)
                .ok_or_else(|| self.create_damage_error(format!("it has no header at height {height}")))?;
            let Header { first_position, entry_count, .. } = finality.header;
            let indexes = positions.iter().map(|position| (position - first_position) as u32);
            self.read_block_receipt(&BlockReceipt::add_adjacent_indexes(indexes, entry_count), finality)
        });
        receipts.into_iter().collect()
    }

    /// Returns the ascending positions of the entries that may have one of `ids`.
    fn find_candidates(&self, ids: &[TransferId]) -> Result<Vec<u64>> {
        let (index, get_offset) = (&self.contents.id_index, |section: &Section| section.get_range().start);
        let mut sections = Vec::from_iter(ids.iter().flat_map(|id| index.iter_pages(id.as_bytes())));
        sections.sort_unstable_by_key(get_offset);
        sections.dedup();
        let pages = self.read_many_sections(&sections)?;
        let get_page =
            |page| Result::<_>::Ok(&pages[sections.partition_point(|it| get_offset(it) < get_offset(&page))]);
        let mut positions = Vec::new();
        for id in ids {
            let offsets = index.find_candidates(id.as_bytes(), get_page)?;
            positions.extend(offsets.into_iter().map(|offset| self.name.range.first_position + offset));
        }
        positions.sort_unstable();
        positions.dedup();
        Ok(positions)
    }

    /// Returns the bytes of consecutive blocks from `height`, which the object holds: at least one, and about `max_bytes`.
    pub(crate) fn read_block_bytes(&self, height: u64, max_bytes: usize) -> Result<Vec<Bytes>> {
        let (mut blocks, mut byte_count) = (Vec::new(), 0);
        let mut spans =
            &self.contents.spans[self.contents.spans.partition_point(|it| it.range.last_height < height)..];
        let Some(start) = spans.first().map(|span| span.headers.get_range().start) else { return Ok(blocks) };
        // A span's sections are adjacent, and take less space than its blocks.
        spans = &spans
            [..spans.partition_point(|span| span.headers.get_range().start <= start + max_bytes as u64)];
        let last = &spans[spans.len() - 1];
        let end = last.frames.last().unwrap_or(&last.envelopes).get_range().end;
        let bytes = self.read_ranges(std::iter::once(start..end))?.remove(0);
        let get_section = |section: &Section| {
            let Range { start: first, end } = section.get_range();
            let bytes = &bytes[(first - start) as usize..(end - start) as usize];
            self.check_section(section, bytes).map(|()| bytes)
        };
        for span in spans {
            let FinalityProof { header, descendants, .. } =
                self.decode_finality(span, get_section(&span.headers)?)?;
            let headers = Vec::from_iter(std::iter::once(header).chain(descendants));
            let frames = span.frames.iter().map(get_section).collect::<Result<Vec<_>>>()?;
            let decoded = self.decode_blocks(span, &headers, get_section(&span.envelopes)?, &frames);
            for block in decoded
                .map_err(|error| self.create_damage_error(error))?
                .iter()
                .filter(|it| it.get_height() >= height)
            {
                byte_count += block.as_bytes().len();
                blocks.push(block.as_bytes().clone());
                if byte_count >= max_bytes {
                    return Ok(blocks);
                }
            }
        }
        Ok(blocks)
    }

    fn read_many_sections(&self, sections: &[Section]) -> Result<Vec<Bytes>> {
        let mut parts = Vec::with_capacity(sections.len());
        for sections in sections.chunks(MAX_CONCURRENT_REQUESTS) {
            parts.extend(self.read_sections(sections)?);
        }
        Ok(parts)
    }
}
