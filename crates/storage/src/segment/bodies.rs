//! The body section of a frame: everything in its blocks but the headers.
//!
//! What format 2 adds follows as opaque byte strings, so a new kind or optional field changes nothing here.

use std::io;

use attestlog_types::{DecodeError, EncodedBlock, Entry, EnvelopeEntries, Header};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::columns::{ColumnEncoder, ROW_BYTES, decompress_column, decompress_extensions, join_columns};
use super::envelopes::{Envelopes, decompress_lengths};
use super::frame::{compress_bytes, compress_column};
use crate::container::encode_value;

#[derive(BorshSerialize, BorshDeserialize)]
struct Bodies {
    /// Compressed.
    columns: [Vec<u8>; ROW_BYTES],
    /// Compressed: the operation count of each envelope or run of expiries, as a `u16`.
    envelope_lengths: Vec<u8>,
    /// Each envelope's signature. They are incompressible.
    signatures: Vec<u8>,
}

/// Follows [`Bodies`], unless no entry has an extension or an attachment.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Extensions {
    /// Compressed: the concatenated output of `EntryRef::write_extension`.
    entries: Vec<u8>,
    attachments: Vec<Vec<u8>>,
}

/// Encodes body sections. It keeps its buffers from frame to frame.
#[derive(Default)]
pub(super) struct BodyEncoder {
    columns: ColumnEncoder,
}

impl BodyEncoder {
    /// Also passes each envelope to `visit`, so that the caller need not decode the blocks again.
    pub fn encode_bodies(
        &mut self,
        blocks: &[EncodedBlock],
        mut visit: impl FnMut(&EnvelopeEntries),
    ) -> Result<Vec<u8>, DecodeError> {
        self.columns.clear_entries();
        let mut envelopes = Envelopes::default();
        for block in blocks {
            block.visit_envelopes(|envelope| {
                envelopes.add_envelope(&envelope);
                envelope.iter_entries().for_each(|entry| self.columns.add_entry(entry));
                visit(&envelope);
            })?;
        }
        let Envelopes { lengths, signatures, attachments } = envelopes;
        let columns = self.columns.map_columns(compress_column);
        let mut section =
            encode_value(&Bodies { columns, envelope_lengths: compress_bytes(&lengths), signatures });
        let extension_bytes = self.columns.get_extension_bytes();
        if !extension_bytes.is_empty() || !attachments.is_empty() {
            section
                .extend(encode_value(&Extensions { entries: compress_bytes(extension_bytes), attachments }));
        }
        Ok(section)
    }
}

/// Returns the bytes of each block.
pub(super) fn decode_bodies(section: &[u8], headers: &[Header]) -> io::Result<Vec<Bytes>> {
    decode_each_body(section, headers)?.into_iter().collect()
}

/// Like [`decode_bodies`], with a separate result for each block once the section is decompressed.
pub(super) fn decode_each_body(mut section: &[u8], headers: &[Header]) -> io::Result<Vec<io::Result<Bytes>>> {
    let Bodies { columns, envelope_lengths, signatures } = Bodies::deserialize(&mut section)?;
    let row_count = headers.iter().map(|header| header.entry_count as usize).sum();
    let columns = columns.iter().map(|column| decompress_column(column, row_count));
    let rows = join_columns(&columns.collect::<io::Result<Vec<_>>>()?, row_count);
    let lengths = decompress_lengths(&envelope_lengths, row_count)?;
    let mut extensions = Extensions::default();
    if !section.is_empty() {
        extensions = borsh::from_slice(section)?;
        extensions.entries = decompress_extensions(&extensions.entries, row_count)?;
    }
    let envelopes = Envelopes { lengths, signatures, attachments: extensions.attachments };
    let mut assembler = envelopes.create_assembler();
    let (mut remaining_rows, mut extension_bytes) = (&rows[..], &extensions.entries[..]);
    let take_block = |header: &Header| {
        let rows =
            remaining_rows.split_off(..header.entry_count as usize).ok_or(io::ErrorKind::UnexpectedEof)?;
        assembler
            .assemble_block(header, rows.iter().map(|row| Ok(Entry::decode_row(row, &mut extension_bytes)?)))
    };
    Ok(headers.iter().map(take_block).collect())
}
