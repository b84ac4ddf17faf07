//! The body section of a frame: everything in its blocks but the headers.
//!
//! Entries are stored by column: byte `i` of every entry's fixed-size encoding forms column `i`, and
//! each column is compressed alone so that it gets its own entropy table. The encoding of an
//! operation is canonical, so encoding the entries again gives the exact bytes of the block.

use std::io;
use std::sync::Arc;

use attestlog_types::{Block, Entry, Header, MAX_BLOCK_ENTRIES, Operation, Signature};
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

pub(super) fn encode_bodies(blocks: &[Arc<Block>]) -> Vec<u8> {
    let (mut envelope_lengths, mut signatures) = (Vec::new(), Vec::new());
    for body in blocks.iter().map(|block| block.get_body()) {
        for envelope in body.get_envelopes() {
            envelope_lengths.extend((envelope.operations.len() as u16).to_le_bytes());
            signatures
                .extend(&body.as_bytes()[envelope.bytes.end - size_of::<Signature>()..envelope.bytes.end]);
        }
    }
    let columns = split_columns(blocks).map(|column| compress_column(&column));
    encode_value(&Bodies { columns, envelope_lengths: compress_bytes(&envelope_lengths), signatures })
}

fn split_columns(blocks: &[Arc<Block>]) -> [Vec<u8>; ROW_BYTES] {
    let row_count: usize = blocks.iter().map(|block| block.get_results().len()).sum();
    let mut columns = std::array::from_fn(|_| Vec::with_capacity(row_count + TILE_ROWS));
    let mut append_tile = |tile: &mut Tile| {
        transpose_tile(tile);
        columns.iter_mut().zip(tile).for_each(|(column, bytes)| column.extend_from_slice(bytes));
    };
    let (mut tile, mut row_index) = ([[0; ROW_BYTES]; TILE_ROWS], 0);
    blocks.iter().flat_map(|block| block.iter_entries()).for_each(|entry| {
        tile[row_index] = entry.encode_leaf();
        row_index = (row_index + 1) % TILE_ROWS;
        if row_index == 0 {
            append_tile(&mut tile);
        }
    });
    append_tile(&mut tile);
    columns.iter_mut().for_each(|column| column.truncate(row_count));
    columns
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
