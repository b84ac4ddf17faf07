//! Ranged reads of a block object. Each section is checked against the table of contents, and that against the name.

use attestlog_storage::HeldRange;
use attestlog_storage::codec::{EntryFrame, SpanHeaders};
use attestlog_types::epoch::EpochChain;
use attestlog_types::{FinalityProof, Header, RangeReceipt, TransferId, VerifyError};
use bytes::Bytes;

use super::SectionCache;
use super::contents::{
    Contents, MAX_CONTENTS_BYTES, Section, Span, compute_content_hash, iter_frame_positions,
};
use crate::archive::Archive;
use crate::error::{ArchiveError, Result};
use crate::name::ObjectName;
use crate::store::Store;

/// An object whose table of contents has been read. Opening it is one request.
pub struct BlockObject<'a> {
    store: &'a Store,
    cache: Option<&'a SectionCache>,
    path: String,
    pub(super) name: ObjectName,
    pub(super) contents: Contents,
}

impl<'a> BlockObject<'a> {
    pub fn open(archive: &'a Archive, name: &ObjectName) -> Result<Self> {
        Self::open_with(archive, name, None)
    }

    /// Its reads may come from memory, and so show nothing about the archive.
    pub(crate) fn open_cached(archive: &'a Archive, name: &ObjectName) -> Result<Self> {
        Self::open_with(archive, name, Some(&archive.section_cache))
    }

    fn open_with(archive: &'a Archive, name: &ObjectName, cache: Option<&'a SectionCache>) -> Result<Self> {
        let (store, path) = (&archive.store, name.format_path());
        if !(1..=MAX_CONTENTS_BYTES).contains(&name.contents_length) {
            return Err(store.create_damage_error(&path, "the name has an invalid length"));
        }
        let key = (name.content_hash, None);
        let bytes = match cache.and_then(|cache| cache.find_section(key)) {
            Some(bytes) => bytes,
            None => {
                let range = 0..name.contents_length.into();
                let bytes = store.read_ranges(&path, std::iter::once(range).collect())?.remove(0);
                if compute_content_hash(&bytes) != name.content_hash {
                    return Err(
                        store.create_damage_error(&path, "the table of contents does not match the name")
                    );
                }
                cache.inspect(|cache| cache.insert_section(key, &bytes));
                bytes
            }
        };
        let contents: Contents =
            borsh::from_slice(&bytes).map_err(|error| store.create_damage_error(&path, error))?;
        if contents.cluster_id != archive.cluster_id {
            let (actual, expected) = (contents.cluster_id, archive.cluster_id);
            return Err(ArchiveError::WrongCluster { url: store.format_url(&path), actual, expected });
        }
        contents.check_layout(&name.range).map_err(|reason| store.create_damage_error(&path, reason))?;
        Ok(Self { store, cache, path, name: *name, contents })
    }

    /// Returns the receipt of the entry at `position`, from two concurrent reads: its frame, and its span's headers.
    /// The certificate is verified, but its keys may have retired.
    pub fn read_receipt(&self, position: u64, epochs: &EpochChain) -> Result<RangeReceipt> {
        let spans = &self.contents.spans;
        let span = (spans.get(spans.partition_point(|span| span.range.end_position <= position)))
            .filter(|span| span.range.first_position <= position)
            .ok_or_else(|| self.create_damage_error(format!("it has no entry at position {position}")))?;
        let frame_entry_count = self.contents.frame_entry_count;
        let frame_index = ((position - span.range.first_position) / u64::from(frame_entry_count)) as usize;
        let positions = iter_frame_positions(&span.range, frame_entry_count).nth(frame_index);
        let sections = self.read_sections(&[span.headers, span.frames[frame_index]])?;
        let frame = EntryFrame::decode(&sections[1], positions.expect("check_layout has counted the frames"))
            .map_err(|error| self.create_damage_error(error))?;
        let FinalityProof { header, descendants, certificate } = self.decode_finality(span, &sections[0])?;
        let mut headers = std::iter::once(header)
            .chain(descendants)
            .skip_while(|header| header.get_end_position() <= position);
        let header = headers.next().expect("the headers cover the span");
        let receipt =
            frame.create_receipt(FinalityProof { header, descendants: headers.collect(), certificate });
        let receipt = (receipt.extract_entry((position - receipt.get_first_position()) as usize))
            .ok_or_else(|| {
                self.create_damage_error(format!("the frame of position {position} has an invalid proof"))
            })?;
        (receipt.check_inclusion().and_then(|()| epochs.verify_finality(&receipt.finality)))
            .map_err(|error| self.create_proof_error(error))?;
        Ok(receipt)
    }

    /// Returns the receipt of the outcome of `id`. `None` proves its absence from this object only if the caller has had
    /// an object of this name pass [`Self::verify_blocks`].
    pub fn find_receipt(&self, id: &TransferId, epochs: &EpochChain) -> Result<Option<RangeReceipt>> {
        let read_page = |page| self.read_sections(&[page]).map(|mut pages| pages.remove(0));
        for offset in self.contents.id_index.find_candidates(id.as_bytes(), read_page)? {
            let receipt = self.read_receipt(self.name.range.first_position.saturating_add(offset), epochs)?;
            if receipt.entries[0].operation.id == *id && receipt.entries[0].result.is_outcome() {
                return Ok(Some(receipt));
            }
        }
        Ok(None)
    }

    /// Returns the proof of the first block whose range satisfies the monotonic `predicate`. The certificate is verified,
    /// but its keys may have retired.
    pub(crate) fn read_finality(
        &self,
        predicate: impl Fn(&HeldRange) -> bool,
        epochs: &EpochChain,
    ) -> Result<FinalityProof> {
        let span = self.contents.spans.iter().find(|span| predicate(&span.range));
        let span = span.ok_or_else(|| self.create_damage_error("no span has the selected block"))?;
        let FinalityProof { header, descendants, certificate } =
            self.decode_finality(span, &self.read_sections(&[span.headers])?[0])?;
        let mut headers = std::iter::once(header)
            .chain(descendants)
            .skip_while(|it| !predicate(&HeldRange::from_header(it)));
        let header = headers.next().expect("the headers cover the span");
        let finality = FinalityProof { header, descendants: headers.collect(), certificate };
        epochs.verify_finality(&finality).map(|()| finality).map_err(|error| self.create_proof_error(error))
    }

    /// Returns the unverified headers of every span that holds one of `heights`.
    pub(crate) fn read_headers(&self, heights: &[u64]) -> Result<Vec<Header>> {
        let is_needed = |span: &&Span| heights.iter().any(|height| span.range.get_heights().contains(height));
        let spans = Vec::from_iter(self.contents.spans.iter().filter(is_needed));
        let sections = self.read_sections(&Vec::from_iter(spans.iter().map(|span| span.headers)))?;
        let mut headers = Vec::new();
        for (span, bytes) in spans.into_iter().zip(sections) {
            let FinalityProof { header, descendants, .. } = self.decode_finality(span, &bytes)?;
            headers.extend(std::iter::once(header).chain(descendants));
        }
        Ok(headers)
    }

    /// Returns the unverified proof of the span's first block, which has all its headers.
    pub(super) fn decode_finality(&self, span: &Span, section: &[u8]) -> Result<FinalityProof> {
        let frame = SpanHeaders::decode(section).map_err(|error| self.create_damage_error(error))?;
        let (header, last_header) = (frame.headers[0], frame.headers[frame.headers.len() - 1]);
        let mut range = HeldRange::from_header(&header);
        range.extend_to(&HeldRange::from_header(&last_header));
        let certificate = frame.find_certificate(range.last_height).cloned();
        if range != span.range || header.epoch != last_header.epoch || certificate.is_none() {
            let height = span.range.first_height;
            return Err(
                self.create_damage_error(format!("the headers from height {height} do not match their span"))
            );
        }
        Ok(FinalityProof { header, descendants: frame.headers[1..].to_vec(), certificate })
    }

    pub(super) fn read_sections(&self, sections: &[Section]) -> Result<Vec<Bytes>> {
        let get_key = |section: &Section| (self.name.content_hash, Some(section.get_range().start));
        let mut parts =
            Vec::from_iter(sections.iter().map(|section| self.cache?.find_section(get_key(section))));
        let uncached = Vec::from_iter(sections.iter().zip(&mut parts).filter(|(_, part)| part.is_none()));
        if !uncached.is_empty() {
            let replies = self.read_ranges(uncached.iter().map(|(section, _)| section.get_range()))?;
            for ((section, part), bytes) in uncached.into_iter().zip(replies) {
                self.check_section(section, &bytes)?;
                self.cache.inspect(|cache| cache.insert_section(get_key(section), &bytes));
                *part = Some(bytes);
            }
        }
        Ok(parts.into_iter().flatten().collect())
    }

    /// `ranges` count from the end of the table of contents.
    pub(super) fn read_ranges(
        &self,
        ranges: impl Iterator<Item = std::ops::Range<u64>>,
    ) -> Result<Vec<Bytes>> {
        let start = u64::from(self.name.contents_length);
        self.store
            .read_ranges(&self.path, ranges.map(|range| start + range.start..start + range.end).collect())
    }

    pub(super) fn check_section(&self, section: &Section, bytes: &[u8]) -> Result<()> {
        let offset = u64::from(self.name.contents_length) + section.get_range().start;
        (section.matches_bytes(bytes).then_some(())).ok_or_else(|| {
            self.create_damage_error(format!("the section at byte {offset} does not match its hash"))
        })
    }

    pub(super) fn create_damage_error(&self, reason: impl ToString) -> ArchiveError {
        self.store.create_damage_error(&self.path, reason)
    }

    pub(crate) fn create_proof_error(&self, error: VerifyError) -> ArchiveError {
        ArchiveError::InvalidProof { url: self.store.format_url(&self.path), error }
    }
}
