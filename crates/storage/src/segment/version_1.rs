//! Reads the segments that releases up to 0.3.0 wrote. A span has no frames: byte `i` of all its rows forms column `i`,
//! and each column is compressed alone.

use std::io;

use borsh::BorshDeserialize;
use wide::u8x16;

use super::bit_planes::{ROW_BYTES, Row};
use super::compression::decompress_bytes;
use super::entry_frame::decompress_extensions;
use super::envelopes::{Envelopes, decompress_lengths};
use super::file::SegmentFooter;
use super::spans::{MAX_SPAN_ENTRIES, Span, SpanBodies};

pub(super) const VERSION: u32 = 1;
/// An item of the id index has all 32 bits of the hash.
pub(super) const INDEX_ITEM_BYTES: usize = 7;

/// Rows are transposed in square tiles.
const TILE_ROWS: usize = ROW_BYTES;
/// A square of this many vectors, of as many bytes each, is transposed in registers.
const LANE_COUNT: usize = 16;

type Tile = [Row; TILE_ROWS];

pub(super) fn decode_footer(bytes: &[u8]) -> io::Result<SegmentFooter> {
    let (spans, id_index): (Vec<_>, _) = borsh::from_slice(bytes)?;
    let create_span = |(range, headers, envelopes)| Span { range, headers, envelopes, frames: Vec::new() };
    Ok(SegmentFooter { spans: spans.into_iter().map(create_span).collect(), id_index })
}

#[derive(BorshDeserialize)]
struct Bodies {
    /// Compressed.
    columns: [Vec<u8>; ROW_BYTES],
    /// Compressed.
    envelope_lengths: Vec<u8>,
    signatures: Vec<u8>,
}

/// Follows [`Bodies`], unless no entry has an extension or an attachment.
#[derive(Default, BorshDeserialize)]
struct Extensions {
    /// Compressed: the concatenated output of `EntryRef::write_extension`.
    entries: Vec<u8>,
    attachments: Vec<Vec<u8>>,
}

pub(super) fn decode_bodies(mut section: &[u8], row_count: usize) -> io::Result<SpanBodies> {
    let Bodies { columns, envelope_lengths, signatures } = Bodies::deserialize(&mut section)?;
    let columns = columns.iter().map(|column| decompress_column(column, row_count));
    let rows = join_columns(&columns.collect::<io::Result<Vec<_>>>()?, row_count);
    let lengths = decompress_lengths(&envelope_lengths, row_count)?;
    let mut extensions = Extensions::default();
    if !section.is_empty() {
        extensions = borsh::from_slice(section)?;
        extensions.entries = decompress_extensions(&extensions.entries, row_count)?;
    }
    let envelopes = Envelopes { lengths, signatures, attachments: extensions.attachments };
    Ok(SpanBodies { rows, extension_bytes: extensions.entries, envelopes })
}

fn decompress_column(compressed: &[u8], row_count: usize) -> io::Result<Vec<u8>> {
    match decompress_bytes(compressed, MAX_SPAN_ENTRIES)? {
        column if column.len() == row_count => Ok(column),
        column => {
            Err(io::Error::other(format!("a column has {} entries, expected {row_count}", column.len())))
        }
    }
}

/// Each of `columns` has `row_count` bytes.
fn join_columns(columns: &[Vec<u8>], row_count: usize) -> Vec<Row> {
    let mut rows = vec![[0; ROW_BYTES]; row_count];
    let mut tile = [[0; ROW_BYTES]; TILE_ROWS];
    for (rows, first_row) in rows.chunks_mut(TILE_ROWS).zip((0..).step_by(TILE_ROWS)) {
        for (bytes, column) in tile.iter_mut().zip(columns) {
            bytes[..rows.len()].copy_from_slice(&column[first_row..][..rows.len()]);
        }
        rows.copy_from_slice(&transpose_tile(&tile)[..rows.len()]);
    }
    rows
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
