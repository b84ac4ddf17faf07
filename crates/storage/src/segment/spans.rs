//! A span: consecutive blocks of a segment, which are written, repaired and merged together.

use std::io;
use std::ops::Range;

use attestlog_types::entry_tree::SUBTREE_ENTRIES;
use attestlog_types::{
    DecodeError, EncodedBlock, Entry, EnvelopeEntries, Header, MAX_BLOCK_ENTRIES, Operation,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::bit_planes::Row;
use super::entry_frame::{EncodedFrame, EntryFrameEncoder, MAX_FRAME_ENTRIES};
use super::envelopes::Envelopes;
use super::version_1;
use crate::catalog::HeldRange;
use crate::container::Section;

/// The limit on `StorageConfig::span_bytes`. One more block may follow it.
pub(super) const MAX_SPAN_BYTES: usize = 8 << 20;
/// Bounds the memory that a forged span can claim.
pub(super) const MAX_SPAN_ENTRIES: usize = MAX_SPAN_BYTES / Operation::MIN_ENCODED_BYTES + MAX_BLOCK_ENTRIES;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Span {
    pub range: HeldRange,
    pub headers: Section,
    /// In a segment of version 1, this section also has the entries.
    pub envelopes: Section,
    /// Empty in a segment of version 1.
    pub frames: Vec<FrameSection>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct FrameSection {
    /// The count of the span's entries up to the end of this frame.
    pub end_offset: u32,
    pub section: Section,
}

impl Span {
    pub fn iter_body_sections(&self) -> impl Iterator<Item = Section> {
        std::iter::once(self.envelopes).chain(self.frames.iter().map(|frame| frame.section))
    }

    /// Returns whether the frames hold exactly the entries of `range`.
    pub fn has_valid_frames(&self) -> bool {
        let end_offset = self.frames.iter().try_fold(0, |offset, frame| {
            let entry_count = frame.end_offset.checked_sub(offset)?;
            (1..=MAX_FRAME_ENTRIES).contains(&entry_count).then_some(frame.end_offset)
        });
        end_offset
            .filter(|offset| *offset as usize <= MAX_SPAN_ENTRIES)
            .and_then(|offset| self.range.first_position.checked_add(offset.into()))
            == Some(self.range.end_position)
    }

    pub fn get_frame_positions(&self, index: usize) -> Range<u64> {
        let first_offset = index.checked_sub(1).map_or(0, |previous| self.frames[previous].end_offset);
        let to_position = |offset: u32| self.range.first_position + u64::from(offset);
        to_position(first_offset)..to_position(self.frames[index].end_offset)
    }

    /// Returns the index of the frame that holds `position`, if there is one.
    pub fn find_frame(&self, position: u64) -> Option<usize> {
        let offset = position.checked_sub(self.range.first_position)?;
        Some(self.frames.partition_point(|frame| u64::from(frame.end_offset) <= offset))
            .filter(|index| *index < self.frames.len())
    }

    /// Takes the content of [`Self::iter_body_sections`], and returns a separate result for the bytes of each block.
    pub fn decode_blocks(
        &self,
        version: u32,
        sections: &[Bytes],
        headers: &[Header],
    ) -> io::Result<Vec<io::Result<Bytes>>> {
        let row_count = headers.iter().map(|header| header.entry_count as usize).sum();
        let bodies = if version == version_1::VERSION {
            version_1::decode_bodies(&sections[0], row_count)?
        } else {
            let envelopes = Envelopes::decode(&sections[0], row_count)?;
            let mut bodies = SpanBodies { rows: Vec::new(), extension_bytes: Vec::new(), envelopes };
            for (index, bytes) in sections[1..].iter().enumerate() {
                let frame = EncodedFrame::parse(bytes.clone(), self.get_frame_positions(index))?;
                frame.append_rows(&mut bodies.rows, &mut bodies.extension_bytes)?;
            }
            bodies
        };
        let mut assembler = bodies.envelopes.create_assembler();
        let (mut rows, mut extension_bytes) = (&bodies.rows[..], &bodies.extension_bytes[..]);
        let take_block = |header: &Header| {
            let rows = rows.split_off(..header.entry_count as usize).ok_or(io::ErrorKind::UnexpectedEof)?;
            let entries = rows.iter().map(|row| Ok(Entry::decode_row(row, &mut extension_bytes)?));
            assembler.assemble_block(header, entries)
        };
        Ok(headers.iter().map(take_block).collect())
    }
}

/// Everything in a span's blocks but the headers.
pub(super) struct SpanBodies {
    pub rows: Vec<Row>,
    /// The concatenated output of `EntryRef::write_extension`.
    pub extension_bytes: Vec<u8>,
    pub envelopes: Envelopes,
}

/// Returns the positions of each frame. A frame holds whole subtrees of its blocks' entry trees, so that its proofs
/// follow from the subtrees' roots and sealing hashes no entry.
fn plan_frames(headers: &[Header]) -> Vec<Range<u64>> {
    let mut frames = Vec::<Range<u64>>::new();
    for header in headers {
        for start in (header.first_position..header.get_end_position()).step_by(SUBTREE_ENTRIES) {
            let end = header.get_end_position().min(start + SUBTREE_ENTRIES as u64);
            match frames.last_mut().filter(|last| end - last.start <= SUBTREE_ENTRIES as u64) {
                Some(last) => last.end = end,
                None => frames.push(start..end),
            }
        }
    }
    frames
}

/// Encodes spans. It keeps its buffers from span to span.
#[derive(Default)]
pub(super) struct SpanEncoder {
    frame_encoder: EntryFrameEncoder,
    frame_bytes: Vec<u8>,
    /// The end of each frame in the log, and in `frame_bytes`.
    frame_ends: Vec<(u64, usize)>,
}

impl SpanEncoder {
    /// Returns the envelope section. Also passes each envelope to `visit`, so that the caller need not decode the blocks
    /// again. `headers` are those of the consecutive `blocks`.
    pub fn encode_blocks(
        &mut self,
        blocks: &[EncodedBlock],
        headers: &[Header],
        mut visit: impl FnMut(&EnvelopeEntries),
    ) -> Result<Vec<u8>, DecodeError> {
        self.frame_bytes.clear();
        self.frame_ends.clear();
        let (mut envelopes, frames) = (Envelopes::default(), plan_frames(headers));
        let trees = Vec::from_iter(blocks.iter().map(|_| std::cell::OnceCell::new()));
        let prove_range = |block_index: usize, indexes: Range<usize>| {
            let tree =
                trees[block_index].get_or_init(|| blocks[block_index].get_subtree_roots().build_tree());
            tree.prove_range(indexes.start / SUBTREE_ENTRIES..indexes.end.div_ceil(SUBTREE_ENTRIES))
        };
        let (mut frames, mut position) = (&frames[..], headers[0].first_position);
        for block in blocks {
            block.visit_envelopes(|envelope| {
                envelopes.add_envelope(&envelope);
                for entry in envelope.iter_entries() {
                    self.frame_encoder.add_entry(entry);
                    position += 1;
                    if position == frames[0].end {
                        self.frame_encoder.finish_frame(
                            headers,
                            &frames[0],
                            prove_range,
                            &mut self.frame_bytes,
                        );
                        self.frame_ends.push((position, self.frame_bytes.len()));
                        frames = &frames[1..];
                    }
                }
                visit(&envelope);
            })?;
        }
        Ok(envelopes.encode())
    }

    /// Yields the end position and the bytes of each frame of the last [`Self::encode_blocks`].
    pub fn iter_frames(&self) -> impl Iterator<Item = (u64, &[u8])> {
        self.frame_ends.iter().scan(0, |start, &(end_position, end)| {
            Some((end_position, &self.frame_bytes[std::mem::replace(start, end)..end]))
        })
    }
}
