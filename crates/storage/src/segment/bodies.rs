//! The body section of a frame: everything in its blocks but the headers.
//!
//! Entries are stored by column: byte `i` of every entry's fixed-size encoding forms column `i`, and
//! each column is compressed alone so that it gets its own entropy table. The encoding of an
//! operation is canonical, so encoding the entries again gives the exact bytes of the block.
//!
//! What format 2 adds follows as opaque byte strings, so a new kind or optional field changes nothing here.

use std::io;

use attestlog_types::encoded_block::{BlockEncoder, RunSuffix};
use attestlog_types::{
    DecodeError, EncodedBlock, Entry, EnvelopeEntries, Header, MAX_BLOCK_ENTRIES, Operation, Signature,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use wide::u8x16;

use super::frame::{MAX_FRAME_BYTES, compress_bytes, compress_column, decompress_bytes};
use crate::container::encode_value;

/// What `EntryRef::write_row` writes, and a zero.
const ROW_BYTES: usize = 64;
/// Rows are transposed in square tiles.
const TILE_ROWS: usize = ROW_BYTES;
/// A square of this many vectors, of as many bytes each, is transposed in registers.
const LANE_COUNT: usize = 16;
/// A tile is a whole page, so each pass over the tiles serves several columns.
const GATHERED_COLUMN_COUNT: usize = 8;

const MAX_ROWS: usize = MAX_FRAME_BYTES / Operation::MIN_ENCODED_BYTES + MAX_BLOCK_ENTRIES;
/// Far above the longest extension of an entry.
const MAX_EXTENSION_BYTES: usize = 256;

type Row = [u8; ROW_BYTES];
type Tile = [Row; TILE_ROWS];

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
    /// The rows that do not fill a tile yet.
    rows: Vec<Row>,
    /// Transposed, so element `i` of each is a part of column `i`. Appending to 64 columns instead would
    /// miss the cache on every write, because the hardware prefetches only a few streams.
    tiles: Vec<Tile>,
    columns: [Vec<Row>; GATHERED_COLUMN_COUNT],
    extension_bytes: Vec<u8>,
}

impl BodyEncoder {
    /// Also passes each envelope to `visit`, so that the caller need not decode the blocks again.
    pub fn encode_bodies(
        &mut self,
        blocks: &[EncodedBlock],
        mut visit: impl FnMut(&EnvelopeEntries),
    ) -> Result<Vec<u8>, DecodeError> {
        self.rows.clear();
        self.tiles.clear();
        self.extension_bytes.clear();
        let (mut envelope_lengths, mut signatures, mut attachments) = (Vec::new(), Vec::new(), Vec::new());
        for block in blocks {
            block.visit_envelopes(|envelope| {
                envelope_lengths.extend((envelope.operations.len() as u16).to_le_bytes());
                signatures.extend(envelope.suffix.signature);
                attachments.extend(envelope.suffix.attachment.map(<[u8]>::to_vec));
                self.add_rows(&envelope);
                visit(&envelope);
            })?;
        }
        let columns = self.compress_columns();
        let mut section = encode_value(&Bodies {
            columns,
            envelope_lengths: compress_bytes(&envelope_lengths),
            signatures,
        });
        if !self.extension_bytes.is_empty() || !attachments.is_empty() {
            section.extend(encode_value(&Extensions {
                entries: compress_bytes(&self.extension_bytes),
                attachments,
            }));
        }
        Ok(section)
    }

    fn add_rows(&mut self, envelope: &EnvelopeEntries) {
        for entry in envelope.iter_entries() {
            self.rows.push([0; ROW_BYTES]);
            entry.write_row(self.rows.last_mut().expect("a row was pushed"));
            entry.write_extension(&mut self.extension_bytes).expect("a vector accepts every write");
            if self.rows.len() == TILE_ROWS {
                self.finish_tile();
            }
        }
    }

    fn finish_tile(&mut self) {
        self.rows.resize(TILE_ROWS, [0; ROW_BYTES]);
        self.tiles.push(transpose_tile(&self.rows.as_chunks().0[0]));
        self.rows.clear();
    }

    fn compress_columns(&mut self) -> [Vec<u8>; ROW_BYTES] {
        let row_count = self.tiles.len() * TILE_ROWS + self.rows.len();
        self.finish_tile();
        std::array::from_fn(|index| {
            if index.is_multiple_of(GATHERED_COLUMN_COUNT) {
                self.gather_columns(index);
            }
            compress_column(&self.columns[index % GATHERED_COLUMN_COUNT].as_flattened()[..row_count])
        })
    }

    fn gather_columns(&mut self, first_index: usize) {
        self.columns.iter_mut().for_each(Vec::clear);
        for tile in &self.tiles {
            self.columns.iter_mut().zip(&tile[first_index..]).for_each(|(column, bytes)| column.push(*bytes));
        }
    }
}

fn transpose_tile(tile: &Tile) -> Tile {
    let mut output = [[0; ROW_BYTES]; TILE_ROWS];
    for (column_group, columns) in output.as_chunks_mut::<LANE_COUNT>().0.iter_mut().enumerate() {
        for (row_group, rows) in tile.as_chunks::<LANE_COUNT>().0.iter().enumerate() {
            let square = std::array::from_fn(|row| u8x16::from_array(rows[row].as_chunks().0[column_group]));
            // A loop over the rounds would not be unrolled, and would pass the square through memory.
            let square =
                interleave_halves(&interleave_halves(&interleave_halves(&interleave_halves(&square))));
            for (column, bytes) in columns.iter_mut().zip(square) {
                column.as_chunks_mut().0[row_group] = bytes.to_array();
            }
        }
    }
    output
}

/// Rotates the 8 bits of each byte's index by one, so four rounds exchange the row and column bits.
#[inline(always)]
fn interleave_halves(square: &[u8x16; LANE_COUNT]) -> [u8x16; LANE_COUNT] {
    let mut output = *square;
    let (low, high) = square.split_at(LANE_COUNT / 2);
    for (pair, (&low, &high)) in output.as_chunks_mut().0.iter_mut().zip(low.iter().zip(high)) {
        *pair = [u8x16::interleave_low(low, high), u8x16::interleave_high(low, high)];
    }
    output
}

/// Returns the bytes of each block.
pub(super) fn decode_bodies(section: &[u8], headers: &[Header]) -> io::Result<Vec<Bytes>> {
    decode_each_body(section, headers)?.into_iter().collect()
}

/// Like [`decode_bodies`], with a separate result for each block once the section is decompressed.
pub(super) fn decode_each_body(mut section: &[u8], headers: &[Header]) -> io::Result<Vec<io::Result<Bytes>>> {
    let bodies = Bodies::deserialize(&mut section)?;
    let rows = join_columns(&bodies.columns, headers.iter().map(|header| header.entry_count as usize).sum())?;
    let envelope_lengths = decompress_bytes(&bodies.envelope_lengths, rows.len() * size_of::<u16>())?;
    let mut extensions = Extensions::default();
    if !section.is_empty() {
        extensions = borsh::from_slice(section)?;
        extensions.entries = decompress_bytes(&extensions.entries, rows.len() * MAX_EXTENSION_BYTES)?;
    }
    let mut streams = Streams {
        envelope_lengths: &envelope_lengths,
        signatures: &bodies.signatures,
        extensions: &extensions.entries,
        attachments: &extensions.attachments,
    };
    let mut remaining_rows = &rows[..];
    let take_block = |header: &Header| {
        let rows =
            remaining_rows.split_off(..header.entry_count as usize).ok_or(io::ErrorKind::UnexpectedEof)?;
        streams.encode_block(header, rows)
    };
    Ok(headers.iter().map(take_block).collect())
}

fn join_columns(compressed_columns: &[Vec<u8>; ROW_BYTES], row_count: usize) -> io::Result<Vec<Row>> {
    let decompress_column = |compressed: &Vec<u8>| match decompress_bytes(compressed, MAX_ROWS)? {
        column if column.len() == row_count => Ok(column),
        column => {
            Err(io::Error::other(format!("a column has {} entries, expected {row_count}", column.len())))
        }
    };
    let columns = compressed_columns.iter().map(decompress_column).collect::<io::Result<Vec<_>>>()?;
    let mut rows = vec![[0; ROW_BYTES]; row_count];
    let mut tile = [[0; ROW_BYTES]; TILE_ROWS];
    for (rows, first_row) in rows.chunks_mut(TILE_ROWS).zip((0..).step_by(TILE_ROWS)) {
        for (bytes, column) in tile.iter_mut().zip(&columns) {
            bytes[..rows.len()].copy_from_slice(&column[first_row..][..rows.len()]);
        }
        rows.copy_from_slice(&transpose_tile(&tile)[..rows.len()]);
    }
    Ok(rows)
}

/// The unread parts of a decompressed section, apart from the rows.
struct Streams<'a> {
    envelope_lengths: &'a [u8],
    signatures: &'a [u8],
    extensions: &'a [u8],
    attachments: &'a [Vec<u8>],
}

impl Streams<'_> {
    fn encode_block(&mut self, header: &Header, mut rows: &[Row]) -> io::Result<Bytes> {
        const TRUNCATED: io::ErrorKind = io::ErrorKind::UnexpectedEof;
        let mut encoder = BlockEncoder::new(header, rows.len());
        let mut entries = Vec::new();
        while !rows.is_empty() {
            let length = u16::deserialize(&mut self.envelope_lengths)?;
            entries.clear();
            for row in rows.split_off(..usize::from(length)).ok_or(TRUNCATED)? {
                entries.push(Entry::decode_row(row, &mut self.extensions)?);
            }
            let (first, mut suffix) = (entries.first().ok_or(TRUNCATED)?, RunSuffix::default());
            if first.get_signer().is_some() {
                suffix.signature = self.signatures.split_off(..size_of::<Signature>()).ok_or(TRUNCATED)?;
            }
            if first.operation.kind.has_attachment() {
                suffix.attachment = Some(self.attachments.split_off_first().ok_or(TRUNCATED)?);
            }
            encoder.add_envelope(&entries, suffix);
        }
        Ok(encoder.finish())
    }
}
