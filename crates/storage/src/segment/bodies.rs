//! The body section of a frame: everything in its blocks but the headers.
//!
//! Entries are stored by column: byte `i` of every entry's fixed-size encoding forms column `i`, and
//! each column is compressed alone so that it gets its own entropy table. The encoding of an
//! operation is canonical, so encoding the entries again gives the exact bytes of the block.

use std::io;

use attestlog_types::{
    DecodeError, EncodedBlock, Entry, EnvelopeEntries, Header, MAX_BLOCK_ENTRIES, Operation, Signature,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::frame::{MAX_FRAME_BYTES, compress_bytes, compress_column, decompress_bytes};
use crate::container::encode_value;

/// The size of `Entry::encode_leaf`.
const ROW_BYTES: usize = 64;
/// Rows are transposed in square tiles.
const TILE_ROWS: usize = ROW_BYTES;

const MAX_ROWS: usize = MAX_FRAME_BYTES / Operation::MIN_ENCODED_BYTES + MAX_BLOCK_ENTRIES;

type Row = [u8; ROW_BYTES];
type Tile = [Row; TILE_ROWS];

#[derive(BorshSerialize, BorshDeserialize)]
struct Bodies {
    /// Compressed.
    columns: [Vec<u8>; ROW_BYTES],
    /// Compressed: each envelope's operation count, as a `u16`.
    envelope_lengths: Vec<u8>,
    /// Each envelope's signature. They are incompressible.
    signatures: Vec<u8>,
}

/// Encodes body sections. It keeps its buffer from frame to frame.
#[derive(Default)]
pub(super) struct BodyEncoder {
    /// One column after the other, each as a run of tile rows.
    columns: Vec<[u8; TILE_ROWS]>,
}

impl BodyEncoder {
    /// Also passes each envelope to `visit`, so that the caller need not decode the blocks again.
    pub fn encode_bodies(
        &mut self,
        blocks: &[EncodedBlock],
        mut visit: impl FnMut(&EnvelopeEntries),
    ) -> Result<Vec<u8>, DecodeError> {
        let row_count: usize = blocks.iter().map(|block| block.get_header().entry_count as usize).sum();
        let mut splitter = ColumnSplitter::new(&mut self.columns, row_count);
        let (mut envelope_lengths, mut signatures) = (Vec::new(), Vec::new());
        for block in blocks {
            block.visit_envelopes(|envelope| {
                envelope_lengths.extend((envelope.operations.len() as u16).to_le_bytes());
                signatures.extend(envelope.signature);
                splitter.add_rows(&envelope);
                visit(&envelope);
            })?;
        }
        let columns = splitter.finish_columns().map(compress_column);
        Ok(encode_value(&Bodies { columns, envelope_lengths: compress_bytes(&envelope_lengths), signatures }))
    }
}

struct ColumnSplitter<'a> {
    columns: &'a mut [[u8; TILE_ROWS]],
    /// The elements of `columns` that each column takes. It is odd, so that they use different cache sets.
    stride: usize,
    tile: Tile,
    row_count: usize,
}

impl<'a> ColumnSplitter<'a> {
    fn new(columns: &'a mut Vec<[u8; TILE_ROWS]>, max_row_count: usize) -> Self {
        let stride = (max_row_count / TILE_ROWS + 1) | 1;
        columns.resize(columns.len().max(stride * ROW_BYTES), [0; TILE_ROWS]);
        Self { columns, stride, tile: [[0; ROW_BYTES]; TILE_ROWS], row_count: 0 }
    }

    fn add_rows(&mut self, envelope: &EnvelopeEntries) {
        for (&operation, &result) in envelope.operations.iter().zip(envelope.results) {
            let entry = Entry { operation, signer: envelope.signer, result };
            self.tile[self.row_count % TILE_ROWS] = entry.encode_leaf();
            self.row_count += 1;
            if self.row_count.is_multiple_of(TILE_ROWS) {
                self.store_tile(self.row_count / TILE_ROWS - 1);
            }
        }
    }

    fn store_tile(&mut self, tile_index: usize) {
        transpose_tile(&mut self.tile);
        let targets = self.columns[tile_index..].iter_mut().step_by(self.stride);
        targets.zip(&self.tile).for_each(|(target, bytes)| *target = *bytes);
    }

    fn finish_columns(mut self) -> [&'a [u8]; ROW_BYTES] {
        self.store_tile(self.row_count / TILE_ROWS);
        let columns = &*self.columns;
        std::array::from_fn(|index| &columns[index * self.stride..].as_flattened()[..self.row_count])
    }
}

/// Each round interleaves the two halves of the tile, which rotates the 12 bits of a byte's index by one and
/// compiles to vector shuffles. Six rounds exchange the row and column bits.
fn transpose_tile(tile: &mut Tile) {
    fn interleave_halves(input: &Tile, output: &mut Tile) {
        let (low, high) = input.as_flattened().split_at(size_of::<Tile>() / 2);
        for (pair, (low, high)) in
            output.as_flattened_mut().as_chunks_mut().0.iter_mut().zip(low.iter().zip(high))
        {
            *pair = [*low, *high];
        }
    }
    let mut scratch = [[0; ROW_BYTES]; TILE_ROWS];
    for _ in 0..TILE_ROWS.ilog2() / 2 {
        interleave_halves(tile, &mut scratch);
        interleave_halves(&scratch, tile);
    }
}

/// Returns the bytes of each block.
pub(super) fn decode_bodies(section: &[u8], headers: &[Header]) -> io::Result<Vec<Bytes>> {
    decode_each_body(section, headers)?.into_iter().collect()
}

/// Like [`decode_bodies`], with a separate result for each block once the section is decompressed.
pub(super) fn decode_each_body(section: &[u8], headers: &[Header]) -> io::Result<Vec<io::Result<Bytes>>> {
    let bodies: Bodies = borsh::from_slice(section)?;
    let rows = join_columns(&bodies.columns, headers.iter().map(|header| header.entry_count as usize).sum())?;
    let envelope_lengths = decompress_bytes(&bodies.envelope_lengths, rows.len() * size_of::<u16>())?;
    let lengths = envelope_lengths.as_chunks().0.iter().map(|length| u16::from_le_bytes(*length));
    let mut envelopes = lengths.zip(bodies.signatures.chunks_exact(size_of::<Signature>()));
    let mut remaining_rows = &rows[..];
    let take_block = |header: &Header| {
        let rows =
            remaining_rows.split_off(..header.entry_count as usize).ok_or(io::ErrorKind::UnexpectedEof)?;
        encode_block(header, rows, &mut envelopes)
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
        transpose_tile(&mut tile);
        rows.copy_from_slice(&tile[..rows.len()]);
    }
    Ok(rows)
}

/// `envelopes` yields the operation count and the signature of each envelope.
fn encode_block<'a>(
    header: &Header,
    mut rows: &[Row],
    envelopes: &mut impl Iterator<Item = (u16, &'a [u8])>,
) -> io::Result<Bytes> {
    let mut bytes = Vec::with_capacity(Header::ENCODED_BYTES + rows.len() * Operation::MAX_ENCODED_BYTES);
    bytes.extend_from_slice(&header.encode());
    let mut results = Vec::with_capacity(rows.len());
    while let Some(first_row) = rows.first() {
        let (length, signature) = envelopes.next().ok_or(io::ErrorKind::UnexpectedEof)?;
        bytes.extend_from_slice(&Entry::decode_leaf(first_row)?.signer.to_le_bytes());
        bytes.extend_from_slice(&length.to_le_bytes());
        for row in rows.split_off(..usize::from(length)).ok_or(io::ErrorKind::UnexpectedEof)? {
            let entry = Entry::decode_leaf(row)?;
            entry.operation.encode(&mut bytes);
            results.push(entry.result as u8);
        }
        bytes.extend_from_slice(signature);
    }
    bytes.append(&mut results);
    Ok(bytes.into())
}
