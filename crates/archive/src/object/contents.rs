//! The table of contents of a block object.

use std::ops::Range;

use attestlog_storage::HeldRange;
use attestlog_storage::codec::{IdIndex, IdIndexBuilder, MAX_ENTRY_COUNT, MAX_FRAME_ENTRIES};
use attestlog_types::{Block, Domain, Hash, TransferId};
use borsh::{BorshDeserialize, BorshSerialize};

const CONTENTS_DOMAIN: Domain = Domain::new("attestlog/archive/contents");
const SECTION_DOMAIN: Domain = Domain::new("attestlog/archive/section");
const INDEX_KEY_DOMAIN: Domain = Domain::new("attestlog/archive/index-key");

/// Bounds the memory of a reader, and is below the 5 GiB of one S3 request.
pub(super) const MAX_SECTIONS_BYTES: u64 = 2 << 30;
pub(super) const MAX_CONTENTS_BYTES: u32 = 32 << 20;

/// It has a hash, not a checksum, because a writer could replace an object after a node has verified it.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Section {
    /// From the end of the table of contents.
    offset: u32,
    length: u32,
    hash: Hash,
}

impl Section {
    /// [`Contents::check_layout`] fails if `offset` or the length of `bytes` is too high.
    pub fn new(offset: usize, bytes: &[u8]) -> Self {
        let [offset, length] = [offset, bytes.len()].map(|value| u32::try_from(value).unwrap_or(u32::MAX));
        Self { offset, length, hash: SECTION_DOMAIN.hash_bytes(bytes) }
    }

    pub fn get_range(&self) -> Range<u64> {
        self.offset.into()..u64::from(self.offset) + u64::from(self.length)
    }

    pub fn matches_bytes(&self, bytes: &[u8]) -> bool {
        SECTION_DOMAIN.hash_bytes(bytes) == self.hash
    }
}

/// Consecutive blocks of one epoch, of which the last has its certificate.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Span {
    pub range: HeldRange,
    /// With the certificate.
    pub headers: Section,
    pub envelopes: Section,
    /// One for each of [`iter_frame_positions`].
    pub frames: Vec<Section>,
}

pub(super) fn iter_frame_positions(
    range: &HeldRange,
    frame_entry_count: u32,
) -> impl Iterator<Item = Range<u64>> {
    let starts = (range.first_position..range.end_position).step_by(frame_entry_count as usize);
    starts.map(move |start| start..range.end_position.min(start.saturating_add(frame_entry_count.into())))
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Contents {
    pub cluster_id: Hash,
    pub frame_entry_count: u32,
    pub spans: Vec<Span>,
    pub id_index: IdIndex<Section>,
}

pub(super) fn compute_content_hash(contents_bytes: &[u8]) -> Hash {
    CONTENTS_DOMAIN.hash_bytes(contents_bytes)
}

impl Contents {
    fn iter_sections(&self) -> impl Iterator<Item = Section> {
        let spans = self.spans.iter();
        spans
            .flat_map(|span| [span.headers, span.envelopes].into_iter().chain(span.frames.iter().copied()))
            .chain(self.id_index.get_sections())
    }

    pub fn get_sections_length(&self) -> u64 {
        self.iter_sections().last().map_or(0, |last| last.get_range().end)
    }

    /// Checks that the spans and their frames cover exactly `range`, and that the sections are adjacent.
    pub fn check_layout(&self, range: &HeldRange) -> Result<(), String> {
        if !(1..=MAX_FRAME_ENTRIES).contains(&self.frame_entry_count) {
            return Err(format!(
                "frame_entry_count is {}, expected 1 to {MAX_FRAME_ENTRIES}",
                self.frame_entry_count
            ));
        }
        let (mut height, mut position) = (range.first_height, range.first_position);
        for Span { range: span_range, frames, .. } in &self.spans {
            let entry_count = span_range.end_position.checked_sub(position);
            let is_valid = (span_range.first_height, span_range.first_position) == (height, position)
                && (height..=range.last_height).contains(&span_range.last_height)
                && entry_count.map(|count| count.div_ceil(self.frame_entry_count.into()))
                    == Some(frames.len() as u64);
            if !is_valid {
                return Err(format!("the span at height {height} has an invalid range or frame count"));
            }
            (height, position) = (span_range.last_height + 1, span_range.end_position);
        }
        let spans_range = self.spans.first().zip(self.spans.last()).map(|(first, last)| {
            let mut spans_range = first.range;
            spans_range.extend_to(&last.range);
            spans_range
        });
        if spans_range != Some(*range) {
            return Err("the spans do not match the name".into());
        }
        let end = self.iter_sections().try_fold(0, |offset, section| {
            Some(section.get_range())
                .filter(|bytes| bytes.start == offset && !bytes.is_empty())
                .map(|bytes| bytes.end)
        });
        if end.is_none_or(|end| end > MAX_SECTIONS_BYTES)
            || range.end_position - range.first_position > MAX_ENTRY_COUNT
        {
            return Err(format!(
                "the sections are not adjacent, or exceed {MAX_SECTIONS_BYTES} bytes or {MAX_ENTRY_COUNT} entries"
            ));
        }
        Ok(())
    }
}

/// Yields the id and the position of each entry that the id index names.
pub(super) fn iter_outcome_ids(block: &Block) -> impl Iterator<Item = (TransferId, u64)> {
    let entries = block.get_body().get_operations().iter().zip(block.get_results());
    let entries = entries.zip(block.get_header().first_position..);
    entries
        .filter(|((_, result), _)| result.is_outcome())
        .map(|((operation, _), position)| (operation.id, position))
}

/// A reader must be able to recompute the key, and no client may know it while it chooses ids. The hash of the object's
/// last block depends on all of them.
pub(super) fn create_index_builder(last_hash: &Hash) -> IdIndexBuilder {
    let key = INDEX_KEY_DOMAIN.hash_value(last_hash);
    let words = key.0.as_chunks().0;
    IdIndexBuilder::new([words[0], words[1]].map(u64::from_le_bytes))
}
