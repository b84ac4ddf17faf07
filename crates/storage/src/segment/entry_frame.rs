//! A small frame: the entries at consecutive positions, with the Merkle proofs of the two blocks that it may cut.
//! A receipt therefore needs one frame and a finality proof, whatever the size of the block.

use std::io;
use std::ops::Range;

use attestlog_types::entry_tree::compute_root_from_ranges;
use attestlog_types::{Block, Entry, FinalityProof, Hash, Header, RangeReceipt};
use borsh::BorshDeserialize;

use super::columns::{ColumnEncoder, ROW_BYTES, decompress_column, decompress_extensions, join_columns};
use super::frame::{compress_bytes, compress_column};
use crate::container::encode_value;

/// A column's length is a `u16`.
pub const MAX_FRAME_ENTRIES: u32 = 1 << 15;

/// `EntryTree::prove_range` of the frame's part of its first block, and of its last block if that is another.
type EdgeProofs = [Vec<Hash>; 2];

/// Returns the indexes of the entries of `header`'s block that lie in `positions`.
fn get_entry_indexes(header: &Header, positions: &Range<u64>) -> Range<usize> {
    let to_index =
        |position: u64| position.saturating_sub(header.first_position).min(header.entry_count.into());
    to_index(positions.start) as usize..to_index(positions.end) as usize
}

/// Returns those of the consecutive `blocks` from the one that holds the first of `positions` to the one with the last.
fn select_blocks<'a, B: AsRef<Block>>(blocks: &'a [B], positions: &Range<u64>) -> &'a [B] {
    let start =
        blocks.partition_point(|block| block.as_ref().get_header().get_end_position() <= positions.start);
    let end = blocks.partition_point(|block| block.as_ref().get_header().first_position < positions.end);
    &blocks[start..end]
}

/// `blocks` are consecutive, and hold the non-empty `positions`.
fn prove_frame_edges(blocks: &[impl AsRef<Block>], positions: &Range<u64>) -> EdgeProofs {
    let blocks = select_blocks(blocks, positions);
    [blocks.first(), blocks[1..].last()].map(|block| {
        let Some(block) = block.map(AsRef::as_ref) else { return Vec::new() };
        match get_entry_indexes(block.get_header(), positions) {
            indexes if indexes.len() == block.get_results().len() => Vec::new(),
            indexes => block.get_entry_tree().prove_range(indexes),
        }
    })
}

/// Keeps its buffers from frame to frame.
#[derive(Default)]
pub struct EntryFrameEncoder {
    columns: ColumnEncoder,
}

impl EntryFrameEncoder {
    /// `blocks` are consecutive, and hold the 1 to [`MAX_FRAME_ENTRIES`] `positions`.
    pub fn encode_frame(&mut self, blocks: &[impl AsRef<Block>], positions: &Range<u64>) -> Vec<u8> {
        self.columns.clear_entries();
        for block in select_blocks(blocks, positions).iter().map(AsRef::as_ref) {
            let indexes = get_entry_indexes(block.get_header(), positions);
            let entries = block.get_body().iter_entries(block.get_results(), block.get_effects(), indexes);
            entries.for_each(|entry| self.columns.add_entry(entry));
        }
        let mut bytes = encode_value(&prove_frame_edges(blocks, positions));
        self.columns.map_columns(|column| append_column(column, &mut bytes));
        if !self.columns.get_extension_bytes().is_empty() {
            bytes.extend(compress_bytes(self.columns.get_extension_bytes()));
        }
        bytes
    }
}

/// A constant column is stored as one byte and an incompressible one as it is, so the length identifies the encoding.
/// In a frame this small, zstd's header and its setup time would be most of their cost.
fn append_column(column: &[u8], output: &mut Vec<u8>) {
    let compressed = (column[1..] != column[..column.len() - 1]).then(|| compress_column(column));
    let bytes = match &compressed {
        None => &column[..1],
        Some(compressed) if compressed.len() < column.len() => compressed,
        Some(_) => column,
    };
    output.extend((bytes.len() as u16).to_le_bytes());
    output.extend(bytes);
}

fn take_column(input: &mut &[u8], row_count: usize) -> io::Result<Vec<u8>> {
    let length = u16::deserialize(input)?;
    match input.split_off(..usize::from(length)).ok_or(io::ErrorKind::UnexpectedEof)? {
        [byte] => Ok(vec![*byte; row_count]),
        column if column.len() == row_count => Ok(column.to_vec()),
        compressed => decompress_column(compressed, row_count),
    }
}

/// A decoded frame. Nothing in it is verified.
pub struct EntryFrame {
    positions: Range<u64>,
    pub entries: Vec<Entry>,
    edge_proofs: EdgeProofs,
}

impl EntryFrame {
    /// `positions` are at most [`MAX_FRAME_ENTRIES`].
    pub fn decode(mut section: &[u8], positions: Range<u64>) -> io::Result<Self> {
        let row_count = (positions.end - positions.start) as usize;
        let edge_proofs = EdgeProofs::deserialize(&mut section)?;
        let columns = (0..ROW_BYTES).map(|_| take_column(&mut section, row_count));
        let rows = join_columns(&columns.collect::<io::Result<Vec<_>>>()?, row_count);
        let extensions =
            if section.is_empty() { Vec::new() } else { decompress_extensions(section, row_count)? };
        let (mut extension_bytes, mut entries) = (&extensions[..], Vec::with_capacity(row_count));
        for row in &rows {
            entries.push(Entry::decode_row(row, &mut extension_bytes)?);
        }
        Ok(Self { positions, entries, edge_proofs })
    }

    /// Returns whether the frame's entries in the block of `header`, which overlaps the frame, match `entries_root`.
    pub fn is_included_in(&self, header: &Header) -> bool {
        let (indexes, entries, proof) = self.select_block(header);
        compute_root_from_ranges(entries, vec![indexes], header.entry_count, proof)
            == Some(header.entries_root)
    }

    /// Returns the unverified receipt of the frame's entries in the block of `finality`, which overlaps the frame.
    pub fn create_receipt(&self, finality: FinalityProof) -> RangeReceipt {
        let (indexes, entries, proof) = self.select_block(&finality.header);
        RangeReceipt {
            finality,
            first_index: indexes.start as u32,
            entries: entries.into(),
            proof: proof.into(),
        }
    }

    /// Returns the indexes that the frame has of the block of `header`, with their entries and their proof.
    fn select_block(&self, header: &Header) -> (Range<usize>, &[Entry], &[Hash]) {
        let indexes = get_entry_indexes(header, &self.positions);
        let offset = header.first_position.saturating_sub(self.positions.start) as usize;
        let proof: &[Hash] = if offset == 0 {
            &self.edge_proofs[0]
        } else if offset + indexes.len() == self.entries.len() {
            &self.edge_proofs[1]
        } else {
            &[]
        };
        (indexes.clone(), &self.entries[offset..][..indexes.len()], proof)
    }
}
