//! Reads a segment file. Every error about damage names the heights that it affects.

use std::ops::RangeInclusive;

use attestlog_types::{Block, Hash, Header, TransferId};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::SpanHeaders;
use super::entry_frame::EncodedFrame;
use super::id_index::IdIndex;
use super::spans::Span;
use super::version_1;
use crate::catalog::{HeldRange, coalesce_ranges};
use crate::container::{ContainerReader, ContainerWriter, Footer, Section};
use crate::error::{Result, StorageError};
use crate::file_system::{Directory, OpenMode};
use crate::manifest::CertifiedHeader;

/// Release 0.3.0 accepts version 2 for any file, and would take this layout for damage.
const VERSION: u32 = 3;
/// How many pages of the id index [`SectionCursor`] reads at once.
const PAGES_PER_READ: usize = 32;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct SegmentFooter {
    pub spans: Vec<Span>,
    pub id_index: IdIndex<Section>,
}

impl Footer for SegmentFooter {
    const MAGIC: [u8; 8] = *b"ATLGSEGM";
    const MAX_VERSION: u32 = VERSION;

    fn decode_version(bytes: &[u8], version: u32) -> std::io::Result<Self> {
        if version == version_1::VERSION {
            return version_1::decode_footer(bytes);
        }
        Some(borsh::from_slice::<Self>(bytes)?)
            .filter(|footer| footer.spans.iter().all(Span::has_valid_frames))
            .ok_or_else(|| std::io::Error::other("the frames of a span do not match its positions"))
    }

    fn get_version(&self) -> u32 {
        VERSION
    }
}

pub(crate) struct SegmentFile {
    range: HeldRange,
    reader: ContainerReader,
    footer: SegmentFooter,
}

fn name_heights(range: HeldRange) -> impl Fn(StorageError) -> StorageError {
    move |error| error.with_heights(range.first_height, range.last_height)
}

impl SegmentFile {
    pub fn open(directory: &Directory, range: HeldRange, mode: OpenMode, cluster_id: Hash) -> Result<Self> {
        Self::open_named(directory, &range.format_file_name(), range, mode, cluster_id)
    }

    pub fn open_named(
        directory: &Directory,
        name: &str,
        range: HeldRange,
        mode: OpenMode,
        cluster_id: Hash,
    ) -> Result<Self> {
        let opened = ContainerReader::open(directory, name, mode, cluster_id);
        let (reader, footer): (_, SegmentFooter) = opened.map_err(name_heights(range))?;
        if footer.spans.iter().any(|span| span.range.last_height > range.last_height)
            || coalesce_ranges(footer.spans.iter().map(|span| span.range)) != [range]
        {
            return Err(name_heights(range)(
                reader.create_damage_error("the content does not match the file name"),
            ));
        }
        Ok(Self { range, reader, footer })
    }

    pub fn get_span_count(&self) -> usize {
        self.footer.spans.len()
    }

    pub fn get_span_range(&self, span_index: usize) -> HeldRange {
        self.footer.spans[span_index].range
    }

    /// Returns the index of the first span whose range satisfies the monotonic `predicate`, which
    /// the segment's own range satisfies.
    pub fn find_span(&self, predicate: impl Fn(&HeldRange) -> bool) -> usize {
        self.footer.spans.partition_point(|span| !predicate(&span.range)).min(self.get_span_count() - 1)
    }

    pub fn find_last_certified_header(&self) -> Result<Option<CertifiedHeader>> {
        for span_index in (0..self.get_span_count()).rev() {
            let span = self.read_headers(span_index)?;
            let certify_header = |header: &Header| {
                Some(CertifiedHeader {
                    header: *header,
                    certificate: span.find_certificate(header.height)?.clone(),
                })
            };
            if let Some(last) = span.headers.iter().rev().find_map(certify_header) {
                return Ok(Some(last));
            }
        }
        Ok(None)
    }

    pub fn read_headers(&self, span_index: usize) -> Result<SpanHeaders> {
        let span = &self.footer.spans[span_index];
        self.decode_section(span.range, span.headers, |section| {
            let decoded = SpanHeaders::decode(section)?;
            let heights = decoded.headers.iter().map(|header| header.height);
            if !heights.eq(span.range.get_heights())
                || coalesce_ranges(decoded.headers.iter().map(HeldRange::from_header)) != [span.range]
            {
                return Err(std::io::Error::other("the headers do not match the footer"));
            }
            Ok(decoded)
        })
    }

    /// Returns the bytes of each block of the span.
    pub fn read_bodies(&self, span_index: usize, headers: &SpanHeaders) -> Result<Vec<Bytes>> {
        let span = &self.footer.spans[span_index];
        let sections = self.reader.read_sections(&Vec::from_iter(span.iter_body_sections()));
        let sections = sections.map_err(name_heights(span.range))?;
        (span.decode_blocks(self.reader.version, &sections, &headers.headers))
            .and_then(|blocks| blocks.into_iter().collect())
            .map_err(|error| self.create_damage_error(span.range, error))
    }

    /// Returns the frame that holds `position`, which lies in the segment, or `None` in a segment of version 1.
    pub fn read_entry_frame(&self, position: u64) -> Result<Option<EncodedFrame>> {
        let span = self.get_span_at(position);
        let Some(index) = span.find_frame(position) else { return Ok(None) };
        let bytes = self.reader.read_section(span.frames[index].section).map_err(name_heights(span.range))?;
        let frame = EncodedFrame::parse(bytes.into(), span.get_frame_positions(index));
        frame.map(Some).map_err(|error| self.create_damage_error(span.range, error))
    }

    /// Returns the error for the frame of `position`, which matches its checksum but is invalid.
    pub fn create_frame_error(&self, position: u64, reason: std::io::Error) -> StorageError {
        self.create_damage_error(self.get_span_at(position).range, reason)
    }

    fn get_span_at(&self, position: u64) -> &Span {
        &self.footer.spans[self.find_span(|range| range.end_position > position)]
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        let spans = &self.footer.spans;
        let page_count = self.footer.id_index.get_sections().count();
        size_of_val(&spans[..])
            + spans.iter().map(|span| size_of_val(&span.frames[..])).sum::<usize>()
            + page_count * size_of::<(u64, Section)>()
    }

    /// Checks the bytes of the block at `height` against its header.
    pub fn decode_block(&self, height: u64, bytes: Bytes) -> Result<Block> {
        Block::decode(bytes)
            .map_err(|error| self.reader.create_damage_error(error).with_heights(height, height))
    }

    /// Returns the log positions of the entries that may have `id`.
    pub fn find_candidates(&self, id: &TransferId) -> Result<impl Iterator<Item = u64>> {
        let (index, read_page) = (&self.footer.id_index, |page| self.reader.read_section(page));
        let offsets = match self.reader.version {
            version_1::VERSION => {
                index.find_items::<{ version_1::INDEX_ITEM_BYTES }, _, _>(id.as_bytes(), read_page)
            }
            _ => index.find_candidates(id.as_bytes(), read_page),
        };
        let HeldRange { first_position, end_position, .. } = self.range;
        let offsets = offsets.map_err(name_heights(self.range))?.into_iter();
        Ok(offsets.filter(move |it| *it < end_position - first_position).map(move |it| first_position + it))
    }

    /// Returns the first height whose block or certificate is changed in the span of exactly `heights`.
    /// Returns `None` if there is no such span, or if it no longer decompresses.
    pub fn find_changed_height(&self, heights: RangeInclusive<u64>) -> Option<u64> {
        let span_index = self.footer.spans.iter().position(|span| span.range.get_heights() == heights)?;
        let span = &self.footer.spans[span_index];
        let Ok(SpanHeaders { headers, .. }) = self.read_headers(span_index) else {
            let changed = self.reader.read_unverified_section(span.headers).ok()?;
            let original = SpanHeaders::decode(&span.headers.restore_content(&changed)?).ok()?;
            return original.find_difference(&SpanHeaders::decode(&changed).ok()?);
        };
        let read_section = |section| self.reader.read_unverified_section(section).ok().map(Bytes::from);
        let sections = span.iter_body_sections().map(read_section).collect::<Option<Vec<_>>>()?;
        let mut blocks = span.decode_blocks(self.reader.version, &sections, &headers).ok()?.into_iter();
        let index = blocks.position(|bytes| !bytes.is_ok_and(|bytes| Block::decode(bytes).is_ok()))?;
        Some(headers[index].height)
    }

    fn decode_section<T>(
        &self,
        range: HeldRange,
        section: Section,
        decode: impl FnOnce(&[u8]) -> std::io::Result<T>,
    ) -> Result<T> {
        let bytes = self.reader.read_section(section).map_err(name_heights(range))?;
        decode(&bytes).map_err(|error| self.create_damage_error(range, error))
    }

    fn create_damage_error(&self, range: HeldRange, reason: std::io::Error) -> StorageError {
        name_heights(range)(self.reader.create_damage_error(reason))
    }
}

/// Verifies a segment's checksums a few sections at a time, and can copy the file on the way.
pub(crate) struct SectionCursor {
    file: SegmentFile,
    sections: std::vec::IntoIter<(HeldRange, Vec<Section>)>,
    copy: Option<ContainerWriter>,
}

impl SectionCursor {
    /// Bypasses the page cache, which would hide damage on the disk and evict useful pages.
    pub fn open(
        directory: &Directory,
        range: HeldRange,
        cluster_id: Hash,
        copy_directory: Option<&Directory>,
    ) -> Result<Self> {
        let file = SegmentFile::open(directory, range, OpenMode::ReadDirect, cluster_id)?;
        let list_sections =
            |span: &Span| Vec::from_iter([span.headers].into_iter().chain(span.iter_body_sections()));
        let pages = Vec::from_iter(file.footer.id_index.get_sections());
        let sections: Vec<_> = (file.footer.spans.iter().map(|span| (span.range, list_sections(span))))
            .chain(pages.chunks(PAGES_PER_READ).map(|pages| (range, pages.to_vec())))
            .collect();
        let copy = copy_directory.map(|directory| ContainerWriter::create(directory, "copy", cluster_id));
        Ok(Self { file, sections: sections.into_iter(), copy: copy.transpose()? })
    }

    /// Processes one span or some pages, and returns their length. At the end, commits the copy and returns `None`.
    pub fn advance(&mut self) -> Result<Option<u64>> {
        let Some((range, sections)) = self.sections.next() else {
            if let Some(copy) = self.copy.take() {
                copy.commit_copy(&self.file.range.format_file_name(), &self.file.reader)?;
            }
            return Ok(None);
        };
        let sections = self.file.reader.read_sections(&sections).map_err(name_heights(range))?;
        if let Some(copy) = &mut self.copy {
            sections.iter().try_for_each(|bytes| copy.append_section(bytes).map(drop))?;
        }
        Ok(Some(sections.iter().map(|bytes| bytes.len() as u64).sum()))
    }

    pub fn run_to_end(mut self) -> Result<()> {
        while self.advance()?.is_some() {}
        Ok(())
    }
}
