//! Writes ascending final blocks to segment files.

use std::sync::Arc;

use attestlog_types::{Certificate, EncodedBlock, Header, MAX_BLOCK_ENTRIES};

use super::SpanHeaders;
use super::file::SegmentFooter;
use super::id_index::{IdIndexBuilder, MAX_ENTRY_COUNT};
use super::spans::{FrameSection, MAX_SPAN_BYTES, Span, SpanEncoder};
use crate::catalog::HeldRange;
use crate::config::StorageConfig;
use crate::container::ContainerWriter;
use crate::error::{Result, StorageError};
use crate::file_system::Directory;

/// A certificate is kept once either distance from the last kept one is reached. The first bounds
/// the disk space, and the second the linking headers of a proof.
const CERTIFICATE_INTERVAL_US: u64 = 1_000_000;
const CERTIFICATE_INTERVAL_BLOCKS: u64 = 256;

/// Returns whether to keep the certificate of `header`, given the last block whose certificate was kept.
pub fn is_certificate_due(header: &Header, last_certified: &Header) -> bool {
    // Only its own certificate proves a boundary, and the next epoch's certificates prove no earlier block.
    header.is_boundary()
        || header.timestamp_us - last_certified.timestamp_us >= CERTIFICATE_INTERVAL_US
        || header.height - last_certified.height >= CERTIFICATE_INTERVAL_BLOCKS
}

/// Starts a new segment at each gap in the heights. Dropping it discards the open segment.
pub(crate) struct SegmentWriter {
    directory: Directory,
    temporary_stem: &'static str,
    config: Arc<StorageConfig>,
    open_segment: Option<SegmentBuilder>,
    finished_ranges: Vec<HeldRange>,
}

impl SegmentWriter {
    pub fn new(directory: Directory, temporary_stem: &'static str, config: Arc<StorageConfig>) -> Self {
        Self { directory, temporary_stem, config, open_segment: None, finished_ranges: Vec::new() }
    }

    /// Returns the range of the blocks that are not in a finished segment yet.
    pub fn get_open_range(&self) -> Option<HeldRange> {
        self.open_segment.as_ref().map(|segment| segment.range)
    }

    pub fn add_block(&mut self, block: EncodedBlock, certificate: Option<Certificate>) -> Result<()> {
        if self.get_open_range().is_some_and(|range| {
            let entry_count = range.end_position - range.first_position;
            range.last_height + 1 != block.get_header().height
                || entry_count + MAX_BLOCK_ENTRIES as u64 > MAX_ENTRY_COUNT
        }) {
            self.finish_segment()?;
        }
        let mut segment = match self.open_segment.take() {
            Some(segment) => segment,
            None => self.create_segment(block.get_header())?,
        };
        segment.add_block(block, certificate, &self.config)?;
        self.open_segment = Some(segment);
        Ok(())
    }

    /// Makes the open segment durable, if there is one.
    pub fn finish_segment(&mut self) -> Result<()> {
        if let Some(segment) = self.open_segment.take() {
            self.finished_ranges.push(segment.commit()?);
        }
        Ok(())
    }

    /// Returns the segments that were finished since the last call.
    pub fn take_finished_ranges(&mut self) -> Vec<HeldRange> {
        std::mem::take(&mut self.finished_ranges)
    }

    fn create_segment(&self, first: &Header) -> Result<SegmentBuilder> {
        Ok(SegmentBuilder {
            file: ContainerWriter::create(&self.directory, self.temporary_stem, first.cluster_id)?,
            range: HeldRange::from_header(first),
            spans: Vec::new(),
            id_index: IdIndexBuilder::new(self.config.seed),
            span_encoder: SpanEncoder::default(),
            blocks: Vec::new(),
            block_bytes: 0,
            certificates: Vec::new(),
            skipped_certificate: None,
            last_certified: *first,
            is_object_uncertified: false,
        })
    }
}

struct SegmentBuilder {
    file: ContainerWriter,
    range: HeldRange,
    spans: Vec<Span>,
    id_index: IdIndexBuilder,
    span_encoder: SpanEncoder,
    /// The open span. It is closed only when another block arrives, so it holds the last block.
    blocks: Vec<EncodedBlock>,
    block_bytes: usize,
    certificates: Vec<Certificate>,
    /// The latest certificate, if it was not kept. It is kept after all if the segment ends first.
    skipped_certificate: Option<Certificate>,
    last_certified: Header,
    /// An object of the archive has ended above `last_certified`.
    is_object_uncertified: bool,
}

impl SegmentBuilder {
    fn add_block(
        &mut self,
        block: EncodedBlock,
        certificate: Option<Certificate>,
        config: &StorageConfig,
    ) -> Result<()> {
        let header = block.get_header();
        if let Some(parent) = self.blocks.last() {
            let parent = *parent.get_header();
            header.check_parent(&parent, &parent.compute_hash()).map_err(create_seal_error)?;
            if config.object_limits.is_object_end(&parent, Some(header)) {
                self.certify_object_end(&parent);
            }
            if self.block_bytes >= config.span_bytes.min(MAX_SPAN_BYTES) {
                self.write_span()?;
            }
        }
        if let Some(certificate) = certificate {
            self.add_certificate(header, certificate);
        }
        self.range.extend_to(&HeldRange::from_header(header));
        self.block_bytes += block.as_bytes().len();
        self.blocks.push(block);
        Ok(())
    }

    /// `header` is that of the last block added.
    fn certify_object_end(&mut self, header: &Header) {
        let is_kept = self.certificates.last().is_some_and(|last| last.vote.height == header.height);
        self.is_object_uncertified = !is_kept;
        if let Some(certificate) = self.skipped_certificate.take_if(|last| last.vote.height == header.height)
        {
            self.add_certificate(header, certificate);
        }
    }

    fn add_certificate(&mut self, header: &Header, certificate: Certificate) {
        // A receipt is mostly its linking headers. At this distance the certificates add less than a quarter to their space.
        let max_block_count = 16 + 2 * certificate.get_signatures().len() as u64;
        if std::mem::take(&mut self.is_object_uncertified)
            || header.height - self.last_certified.height >= max_block_count
            || is_certificate_due(header, &self.last_certified)
        {
            self.certificates.push(certificate);
            (self.last_certified, self.skipped_certificate) = (*header, None);
        } else {
            self.skipped_certificate = Some(certificate);
        }
    }

    fn write_span(&mut self) -> Result<()> {
        let blocks = std::mem::take(&mut self.blocks);
        let mut range = HeldRange::from_header(blocks[0].get_header());
        range.extend_to(&self.range);
        let headers = Vec::from_iter(blocks.iter().map(|block| *block.get_header()));
        let header_section = self.file.append_section(&SpanHeaders::encode(&headers, &self.certificates))?;
        let mut entry_offset = range.first_position - self.range.first_position;
        let envelopes = self.span_encoder.encode_blocks(&blocks, &headers, |envelope| {
            for (operation, result) in envelope.operations.iter().zip(envelope.results) {
                if result.is_outcome() {
                    self.id_index.add_id(operation.id.as_bytes(), entry_offset);
                }
                entry_offset += 1;
            }
        });
        let envelopes = self.file.append_section(&envelopes.map_err(create_seal_error)?)?;
        let mut frames = Vec::new();
        for (end_position, bytes) in self.span_encoder.iter_frames() {
            let end_offset = (end_position - range.first_position) as u32;
            frames.push(FrameSection { end_offset, section: self.file.append_section(bytes)? });
        }
        self.spans.push(Span { range, headers: header_section, envelopes, frames });
        self.certificates.clear();
        self.block_bytes = 0;
        Ok(())
    }

    fn commit(mut self) -> Result<HeldRange> {
        let first_open_height = self.blocks[0].get_header().height;
        self.certificates
            .extend(self.skipped_certificate.take().filter(|last| last.vote.height >= first_open_height));
        self.write_span()?;
        let id_index = self.id_index.write_pages(|page| self.file.append_section(page))?;
        self.file.commit(&self.range.format_file_name(), &SegmentFooter { spans: self.spans, id_index })?;
        Ok(self.range)
    }
}

fn create_seal_error(cause: impl std::fmt::Display) -> StorageError {
    StorageError::InvalidArgument(format!("cannot seal a block: {cause}"))
}
