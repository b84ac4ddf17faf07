//! Entries by column: byte `i` of every entry's fixed-size encoding forms column `i`, and each column is
//! compressed alone so that it gets its own entropy table.

use std::io;

use attestlog_types::entry::EntryRef;
use attestlog_types::{MAX_BLOCK_ENTRIES, Operation};
use wide::u8x16;

use super::frame::{MAX_FRAME_BYTES, decompress_bytes};

/// What `EntryRef::write_row` writes, and a zero.
pub(super) const ROW_BYTES: usize = 64;
/// Rows are transposed in square tiles.
const TILE_ROWS: usize = ROW_BYTES;
/// A square of this many vectors, of as many bytes each, is transposed in registers.
const LANE_COUNT: usize = 16;
/// A tile is a whole page, so each pass over the tiles serves several columns.
const GATHERED_COLUMN_COUNT: usize = 8;

const MAX_ROWS: usize = MAX_FRAME_BYTES / Operation::MIN_ENCODED_BYTES + MAX_BLOCK_ENTRIES;
/// Far above the longest extension of an entry.
const MAX_EXTENSION_BYTES: usize = 256;

pub(super) type Row = [u8; ROW_BYTES];
type Tile = [Row; TILE_ROWS];

/// Keeps its buffers from frame to frame.
#[derive(Default)]
pub(super) struct ColumnEncoder {
    /// The rows that do not fill a tile yet.
    rows: Vec<Row>,
    /// Transposed, so element `i` of each is a part of column `i`. Appending to 64 columns instead would
    /// miss the cache on every write, because the hardware prefetches only a few streams.
    tiles: Vec<Tile>,
    columns: [Vec<Row>; GATHERED_COLUMN_COUNT],
    extension_bytes: Vec<u8>,
}

impl ColumnEncoder {
    #[inline]
    pub fn add_entry(&mut self, entry: EntryRef) {
        self.rows.push([0; ROW_BYTES]);
        entry.write_row(self.rows.last_mut().expect("a row was pushed"));
        entry.write_extension(&mut self.extension_bytes).expect("a vector accepts every write");
        if self.rows.len() == TILE_ROWS {
            self.finish_tile();
        }
    }

    /// Returns the concatenated output of `EntryRef::write_extension`.
    pub fn get_extension_bytes(&self) -> &[u8] {
        &self.extension_bytes
    }

    pub fn clear_entries(&mut self) {
        self.rows.clear();
        self.tiles.clear();
        self.extension_bytes.clear();
    }

    /// Call [`Self::clear_entries`] before adding further entries.
    pub fn map_columns<T>(&mut self, mut encode: impl FnMut(&[u8]) -> T) -> [T; ROW_BYTES] {
        let row_count = self.tiles.len() * TILE_ROWS + self.rows.len();
        self.finish_tile();
        std::array::from_fn(|index| {
            if index.is_multiple_of(GATHERED_COLUMN_COUNT) {
                self.gather_columns(index);
            }
            encode(&self.columns[index % GATHERED_COLUMN_COUNT].as_flattened()[..row_count])
        })
    }

    fn finish_tile(&mut self) {
        self.rows.resize(TILE_ROWS, [0; ROW_BYTES]);
        self.tiles.push(transpose_tile(&self.rows.as_chunks().0[0]));
        self.rows.clear();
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

pub(super) fn decompress_column(compressed: &[u8], row_count: usize) -> io::Result<Vec<u8>> {
    match decompress_bytes(compressed, MAX_ROWS)? {
        column if column.len() == row_count => Ok(column),
        column => {
            Err(io::Error::other(format!("a column has {} entries, expected {row_count}", column.len())))
        }
    }
}

pub(super) fn decompress_extensions(compressed: &[u8], row_count: usize) -> io::Result<Vec<u8>> {
    decompress_bytes(compressed, row_count * MAX_EXTENSION_BYTES)
}

/// Each of `columns` has `row_count` bytes.
pub(super) fn join_columns(columns: &[Vec<u8>], row_count: usize) -> Vec<Row> {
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
