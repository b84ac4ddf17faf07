//! Reads a whole block object, and checks everything that a ranged read of it relies on.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use attestlog_storage::codec::{EntryFrame, Envelopes};
use attestlog_types::epoch::EpochChain;
use attestlog_types::{Block, Certificate, Entry, FinalityProof, Header};
use rayon::prelude::*;

use super::BlockObject;
use super::contents::{Section, Span, create_index_builder, iter_frame_positions, iter_outcome_ids};
use crate::error::Result;

/// Consecutive blocks, and the verified certificate of the last.
pub struct CertifiedBlocks {
    pub blocks: Vec<Arc<Block>>,
    pub certificate: Certificate,
}

impl BlockObject<'_> {
    /// Verifies the hashes, certificates, blocks and Merkle proofs, and recomputes the id index, on the current rayon pool.
    /// `visit` gets each span in order once that is verified, and so before a later error.
    ///
    /// The certificates' keys may have retired. The caller must link the last block to a hash that it trusts.
    pub fn verify_blocks(
        &self,
        epochs: &EpochChain,
        mut visit: impl FnMut(CertifiedBlocks) -> Result<()>,
    ) -> Result<()> {
        let sections = self.read_ranges(std::iter::once(0..self.contents.get_sections_length()))?.remove(0);
        let mut index = create_index_builder(&self.name.last_hash);
        let mut last = None::<(Header, _)>;
        for spans in self.contents.spans.chunks(rayon::current_num_threads()) {
            let results: Vec<_> =
                spans.par_iter().map(|span| self.verify_span(span, &sections, epochs)).collect();
            for result in results {
                let span = result?;
                if let Some((parent, _)) = &last {
                    (span.blocks[0].get_header().check_parent(parent, &parent.compute_hash()))
                        .map_err(|error| self.create_proof_error(error))?;
                }
                for (id, position) in span.blocks.iter().flat_map(|block| iter_outcome_ids(block)) {
                    index.add_id(id.as_bytes(), position - self.name.range.first_position);
                }
                last = span.blocks.last().map(|block| (*block.get_header(), span.certificate.incarnation));
                visit(span)?;
            }
        }
        if last.map(|(header, incarnation)| (header.compute_hash(), incarnation))
            != Some((self.name.last_hash, self.name.incarnation))
        {
            return Err(self.create_damage_error("the last block does not match the name"));
        }
        let create_index_error = || self.create_damage_error("the id index does not match the blocks");
        let mut stored_pages = self.contents.id_index.get_sections();
        let index = index.write_pages(|page| match stored_pages.next() {
            Some(stored) if self.get_section(&sections, &stored)? == page => Ok(stored),
            _ => Err(create_index_error()),
        })?;
        (index == self.contents.id_index).then_some(()).ok_or_else(create_index_error)
    }

    /// Returns those spans of a damaged object that verify. Each has its own certificate.
    pub(crate) fn salvage_blocks(&self, epochs: &EpochChain) -> Result<Vec<CertifiedBlocks>> {
        let sections = self.read_ranges(std::iter::once(0..self.contents.get_sections_length()))?.remove(0);
        Ok(self
            .contents
            .spans
            .par_iter()
            .filter_map(|span| self.verify_span(span, &sections, epochs).ok())
            .collect())
    }

    fn get_section<'a>(&self, sections: &'a [u8], section: &Section) -> Result<&'a [u8]> {
        let range = section.get_range();
        let bytes = &sections[range.start as usize..range.end as usize];
        self.check_section(section, bytes).map(|()| bytes)
    }

    fn verify_span(&self, span: &Span, sections: &[u8], epochs: &EpochChain) -> Result<CertifiedBlocks> {
        let finality = self.decode_finality(span, self.get_section(sections, &span.headers)?)?;
        // First, so that only certified headers decide how much is decoded.
        epochs.verify_finality(&finality).map_err(|error| self.create_proof_error(error))?;
        let FinalityProof { header, descendants, certificate } = finality;
        let envelopes = self.get_section(sections, &span.envelopes)?;
        let frames =
            span.frames.iter().map(|frame| self.get_section(sections, frame)).collect::<Result<Vec<_>>>()?;
        let headers = Vec::from_iter(std::iter::once(header).chain(descendants));
        let blocks = (self.decode_blocks(span, &headers, envelopes, &frames)).map_err(|error| {
            self.create_damage_error(format!("in the span from height {}: {error}", header.height))
        })?;
        Ok(CertifiedBlocks {
            blocks,
            certificate: certificate.expect("decode_finality has found the certificate"),
        })
    }

    pub(super) fn decode_blocks(
        &self,
        span: &Span,
        headers: &[Header],
        envelopes: &[u8],
        frames: &[&[u8]],
    ) -> io::Result<Vec<Arc<Block>>> {
        let envelopes =
            Envelopes::decode(envelopes, (span.range.end_position - span.range.first_position) as usize)?;
        let mut assembler = envelopes.create_assembler();
        let mut frames =
            frames.iter().zip(iter_frame_positions(&span.range, self.contents.frame_entry_count));
        let mut frame_entries = Vec::new().into_iter();
        // One frame at a time, so that its entries stay in the processor's cache.
        let mut entries = std::iter::from_fn(|| {
            if frame_entries.len() == 0 {
                let (section, positions) = frames.next()?;
                match verify_frame(section, positions, headers) {
                    Ok(entries) => frame_entries = entries.into_iter(),
                    Err(error) => return Some(Err(error)),
                }
            }
            frame_entries.next().map(Ok)
        });
        let decode_block =
            |header| Ok(Arc::new(Block::decode(assembler.assemble_block(header, &mut entries)?)?));
        headers.iter().map(decode_block).collect()
    }
}

/// A valid block does not imply valid frames: it lacks their proofs, and takes an envelope's signer from its first entry.
fn verify_frame(section: &[u8], positions: Range<u64>, headers: &[Header]) -> io::Result<Vec<Entry>> {
    let frame = EntryFrame::decode(section, positions.clone())?;
    let first_index = headers.partition_point(|header| header.get_end_position() <= positions.start);
    let mut headers =
        headers[first_index..].iter().take_while(|header| header.first_position < positions.end);
    match headers.find(|header| header.entry_count > 0 && !frame.is_included_in(header)) {
        Some(Header { height, .. }) => {
            Err(io::Error::other(format!("a frame does not match entries_root at height {height}")))
        }
        None => Ok(frame.entries),
    }
}
