//! Encodes a block object in memory, since its name depends on its content.

use std::convert::Infallible;
use std::sync::Arc;

use attestlog_storage::HeldRange;
use attestlog_storage::codec::{
    EntryFrameEncoder, Envelopes, MAX_FRAME_ENTRIES, SpanHeaders, is_certificate_due,
};
use attestlog_types::{Block, Certificate, EncodedBlock, TransferId};
use bytes::Bytes;

use super::ObjectLimits;
use super::contents::{
    Contents, Section, Span, compute_content_hash, create_index_builder, iter_frame_positions,
    iter_outcome_ids,
};
use crate::error::{ArchiveError, Result};
use crate::name::ObjectName;
use crate::source::BlockSource;

/// Encodes the blocks from `first_height` up to the first certificate at or above `last_height`, or fewer if they reach
/// `limits.byte_count`. Returns the name that the object has as a tail, and its bytes.
pub(crate) fn encode_object(
    source: &impl BlockSource,
    first_height: u64,
    last_height: u64,
    limits: &ObjectLimits,
) -> Result<(ObjectName, Vec<Bytes>)> {
    let frame_entry_count = limits.frame_entry_count.clamp(1, MAX_FRAME_ENTRIES);
    let mut encoder = ObjectEncoder { frame_entry_count, ..ObjectEncoder::default() };
    let (mut blocks, mut height) = (Vec::new(), first_height);
    let mut last_certified = source.read_header(first_height)?;
    loop {
        let block = source.read_block(height)?;
        let header = *block.get_header();
        blocks.push(block);
        if (height >= last_height || is_certificate_due(&header, &last_certified))
            && let Some(certificate) = source.read_certificate(height)?
        {
            encoder.append_span(&blocks, &certificate)?;
            if height >= last_height || encoder.sections.len() >= limits.byte_count {
                return encoder.finish_object(
                    &blocks[blocks.len() - 1],
                    &certificate,
                    height.min(last_height) + 1,
                );
            }
            blocks.clear();
            last_certified = header;
        }
        height += 1;
    }
}

#[derive(Default)]
struct ObjectEncoder {
    frame_entry_count: u32,
    frame_encoder: EntryFrameEncoder,
    sections: Vec<u8>,
    spans: Vec<Span>,
    /// With their positions. They wait for the key of the index.
    ids: Vec<(TransferId, u64)>,
}

fn append_section(sections: &mut Vec<u8>, bytes: &[u8]) -> Section {
    let section = Section::new(sections.len(), bytes);
    sections.extend_from_slice(bytes);
    section
}

impl ObjectEncoder {
    fn append_span(&mut self, blocks: &[Arc<Block>], certificate: &Certificate) -> Result<()> {
        let headers = Vec::from_iter(blocks.iter().map(|block| *block.get_header()));
        let mut range = HeldRange::from_header(&headers[0]);
        range.extend_to(&HeldRange::from_header(&headers[headers.len() - 1]));
        let mut envelopes = Envelopes::default();
        for block in blocks {
            (EncodedBlock::from(&**block).visit_envelopes(|envelope| envelopes.add_envelope(&envelope)))
                .map_err(|error| ArchiveError::InvalidSource {
                    height: block.get_height(),
                    reason: error.to_string(),
                })?;
            self.ids.extend(iter_outcome_ids(block));
        }
        let sections = &mut self.sections;
        self.spans.push(Span {
            range,
            headers: append_section(
                sections,
                &SpanHeaders::encode(&headers, std::slice::from_ref(certificate)),
            ),
            envelopes: append_section(sections, &envelopes.encode()),
            frames: iter_frame_positions(&range, self.frame_entry_count)
                .map(|positions| {
                    append_section(sections, &self.frame_encoder.encode_frame(blocks, &positions))
                })
                .collect(),
        });
        Ok(())
    }

    fn finish_object(
        self,
        last_block: &Block,
        certificate: &Certificate,
        next_height: u64,
    ) -> Result<(ObjectName, Vec<Bytes>)> {
        let Self { frame_entry_count, mut sections, spans, ids, .. } = self;
        let (mut range, last_hash) = (spans[0].range, last_block.get_hash());
        range.extend_to(&HeldRange::from_header(last_block.get_header()));
        let mut index = create_index_builder(&last_hash);
        ids.iter().for_each(|(id, position)| index.add_id(id.as_bytes(), position - range.first_position));
        let Ok(id_index) = index.write_pages(|page| Ok::<_, Infallible>(append_section(&mut sections, page)));
        let contents =
            Contents { cluster_id: last_block.get_header().cluster_id, frame_entry_count, spans, id_index };
        contents
            .check_layout(&range)
            .map_err(|reason| ArchiveError::InvalidSource { height: range.first_height, reason })?;
        let contents = borsh::to_vec(&contents).expect("a vector accepts every write");
        let name = ObjectName {
            incarnation: certificate.incarnation,
            day: None,
            range,
            next_height,
            last_hash,
            contents_length: contents.len() as u32,
            content_hash: compute_content_hash(&contents),
        };
        Ok((name, vec![contents.into(), sections.into()]))
    }
}
