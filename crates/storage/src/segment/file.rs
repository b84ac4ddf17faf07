//! Reads a segment file. Every error about damage names the heights that it affects.

use std::ops::RangeInclusive;

use attestlog_types::{Block, Hash, Header, TransferId};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::FrameHeaders;
use super::bodies::{decode_bodies, decode_each_body};
use super::id_index::IdIndex;
use crate::catalog::{HeldRange, coalesce_ranges};
use crate::container::{ContainerReader, ContainerWriter, Footer, Section};
use crate::error::{Result, StorageError};
use crate::file_system::{Directory, OpenMode};
use crate::manifest::CertifiedHeader;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Frame {
    pub range: HeldRange,
    pub headers: Section,
    pub bodies: Section,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct SegmentFooter {
    pub frames: Vec<Frame>,
    pub id_index: IdIndex<Section>,
}

impl Footer for SegmentFooter {
    const MAGIC: [u8; 8] = *b"ATLGSEGM";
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
        if footer.frames.iter().any(|frame| frame.range.last_height > range.last_height)
            || coalesce_ranges(footer.frames.iter().map(|frame| frame.range)) != [range]
        {
            return Err(name_heights(range)(
                reader.create_damage_error("the content does not match the file name"),
            ));
        }
        Ok(Self { range, reader, footer })
    }

    pub fn get_frame_count(&self) -> usize {
        self.footer.frames.len()
    }

    pub fn get_frame_range(&self, frame_index: usize) -> HeldRange {
        self.footer.frames[frame_index].range
    }

    /// Returns the index of the first frame whose range satisfies the monotonic `predicate`, which
    /// the segment's own range satisfies.
    pub fn find_frame(&self, predicate: impl Fn(&HeldRange) -> bool) -> usize {
        self.footer.frames.partition_point(|frame| !predicate(&frame.range)).min(self.get_frame_count() - 1)
    }

    pub fn find_last_certified_header(&self) -> Result<Option<CertifiedHeader>> {
        for frame_index in (0..self.get_frame_count()).rev() {
            let frame = self.read_headers(frame_index)?;
            let certify_header = |header: &Header| {
                Some(CertifiedHeader {
                    header: *header,
                    certificate: frame.find_certificate(header.height)?.clone(),
                })
            };
            if let Some(last) = frame.headers.iter().rev().find_map(certify_header) {
                return Ok(Some(last));
            }
        }
        Ok(None)
    }

    pub fn read_headers(&self, frame_index: usize) -> Result<FrameHeaders> {
        let frame = &self.footer.frames[frame_index];
        self.decode_section(frame.range, frame.headers, |section| {
            let decoded = FrameHeaders::decode(section)?;
            let heights = decoded.headers.iter().map(|header| header.height);
            if !heights.eq(frame.range.get_heights())
                || coalesce_ranges(decoded.headers.iter().map(HeldRange::from_header)) != [frame.range]
            {
                return Err(std::io::Error::other("the headers do not match the footer"));
            }
            Ok(decoded)
        })
    }

    /// Returns the bytes of each block of the frame.
    pub fn read_bodies(&self, frame_index: usize, headers: &FrameHeaders) -> Result<Vec<Bytes>> {
        let frame = &self.footer.frames[frame_index];
        self.decode_section(frame.range, frame.bodies, |section| decode_bodies(section, &headers.headers))
    }

    /// Checks the bytes of the block at `height` against its header.
    pub fn decode_block(&self, height: u64, bytes: Bytes) -> Result<Block> {
        Block::decode(bytes)
            .map_err(|error| self.reader.create_damage_error(error).with_heights(height, height))
    }

    /// Returns the log positions of the entries that may have `id`.
    pub fn find_candidates(&self, id: &TransferId) -> Result<impl Iterator<Item = u64>> {
        let offsets =
            self.footer.id_index.find_candidates(id.as_bytes(), |page| self.reader.read_section(page));
        Ok(offsets
            .map_err(name_heights(self.range))?
            .into_iter()
            .map(|offset| self.range.first_position + offset))
    }

    /// Returns the first height whose block or certificate is changed in the frame of exactly `heights`.
    /// Returns `None` if there is no such frame, or if it no longer decompresses.
    pub fn find_changed_height(&self, heights: RangeInclusive<u64>) -> Option<u64> {
        let frame_index = self.footer.frames.iter().position(|frame| frame.range.get_heights() == heights)?;
        let frame = &self.footer.frames[frame_index];
        let Ok(FrameHeaders { headers, .. }) = self.read_headers(frame_index) else {
            let changed = self.reader.read_unverified_section(frame.headers).ok()?;
            let original = FrameHeaders::decode(&frame.headers.restore_content(&changed)?).ok()?;
            return original.find_difference(&FrameHeaders::decode(&changed).ok()?);
        };
        let bodies = self.reader.read_unverified_section(frame.bodies).ok()?;
        let mut blocks = decode_each_body(&bodies, &headers).ok()?.into_iter();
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
        decode(&bytes).map_err(|error| name_heights(range)(self.reader.create_damage_error(error)))
    }
}

/// Verifies a segment's checksums one section at a time, and can copy the file on the way.
pub(crate) struct SectionCursor {
    file: SegmentFile,
    sections: std::vec::IntoIter<(HeldRange, Section)>,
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
        let frames = file.footer.frames.iter();
        let sections: Vec<_> = frames
            .flat_map(|frame| [(frame.range, frame.headers), (frame.range, frame.bodies)])
            .chain(file.footer.id_index.get_sections().map(|section| (range, section)))
            .collect();
        let copy = copy_directory.map(|directory| ContainerWriter::create(directory, "copy", cluster_id));
        Ok(Self { file, sections: sections.into_iter(), copy: copy.transpose()? })
    }

    /// Processes one section and returns its length. At the end, commits the copy and returns `None`.
    pub fn advance(&mut self) -> Result<Option<u64>> {
        let Some((range, section)) = self.sections.next() else {
            if let Some(copy) = self.copy.take() {
                copy.commit(&self.file.range.format_file_name(), &self.file.footer)?;
            }
            return Ok(None);
        };
        let bytes = self.file.reader.read_section(section).map_err(name_heights(range))?;
        if let Some(copy) = &mut self.copy {
            copy.append_section(&bytes)?;
        }
        Ok(Some(section.length.into()))
    }

    pub fn run_to_end(mut self) -> Result<()> {
        while self.advance()?.is_some() {}
        Ok(())
    }
}
