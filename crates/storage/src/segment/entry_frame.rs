//! A frame: the entries at consecutive positions, with the heights and times of their blocks, and the Merkle proofs of
//! the two blocks that it may cut. A row of history therefore needs one frame, and a receipt also a finality proof.

use std::cell::OnceCell;
use std::io;
use std::ops::Range;

use attestlog_types::entry::EntryRef;
use attestlog_types::entry_tree::compute_root_from_ranges;
use attestlog_types::receipt::BlockPart;
use attestlog_types::wire::LoggedEntry;
use attestlog_types::{Block, BlockReceipt, Entry, FinalityProof, Hash, Header, RangeReceipt};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::bit_planes::{PACK_ROWS, ROW_BYTES, Row, append_pack, take_pack, take_row};
use super::compression::{compress_bytes, decompress_bytes};

/// Bounds the memory that a forged frame can claim.
pub const MAX_FRAME_ENTRIES: u32 = 1 << 15;
/// Far above the longest extension of an entry.
const MAX_EXTENSION_BYTES: usize = 256;

/// `EntryTree::prove_range` of the frame's part of its first block, and of its last block if that is another.
type EdgeProofs = [Vec<Hash>; 2];

/// A block that has entries in a frame.
#[derive(Clone, Copy, PartialEq, Eq)]
struct FramedBlock {
    height: u64,
    timestamp_us: u64,
    /// The end of its entries in the frame.
    end_position: u64,
}

impl FramedBlock {
    fn new(header: &Header, positions: &Range<u64>) -> Self {
        let Header { height, timestamp_us, .. } = *header;
        Self { height, timestamp_us, end_position: header.get_end_position().min(positions.end) }
    }

    /// What the first block is stored as the difference from.
    fn create_base(positions: &Range<u64>) -> Self {
        Self { height: 0, timestamp_us: 0, end_position: positions.start }
    }

    fn append_difference(&self, previous: &Self, output: &mut Vec<u8>) {
        let to_fields = |block: &Self| [block.height, block.timestamp_us, block.end_position];
        for (value, previous) in to_fields(self).into_iter().zip(to_fields(previous)) {
            leb128::write::unsigned(output, value.wrapping_sub(previous))
                .expect("a vector accepts every write");
        }
    }

    fn take_next(&self, input: &mut &[u8]) -> io::Result<Self> {
        let mut take_field = |previous: u64| {
            leb128::read::unsigned(input).map(|it| previous.wrapping_add(it)).map_err(io::Error::other)
        };
        Ok(Self {
            height: take_field(self.height)?,
            timestamp_us: take_field(self.timestamp_us)?,
            end_position: take_field(self.end_position)?,
        })
    }
}

/// Returns the indexes of the entries of `header`'s block that lie in `positions`.
fn get_entry_indexes(header: &Header, positions: &Range<u64>) -> Range<usize> {
    let to_index =
        |position: u64| position.saturating_sub(header.first_position).min(header.entry_count.into());
    to_index(positions.start) as usize..to_index(positions.end) as usize
}

/// Returns the indexes of the consecutive `blocks` from the one with the first of `positions` to the one with the last.
fn select_blocks<B>(blocks: &[B], get_header: fn(&B) -> &Header, positions: &Range<u64>) -> Range<usize> {
    blocks.partition_point(|block| get_header(block).get_end_position() <= positions.start)
        ..blocks.partition_point(|block| get_header(block).first_position < positions.end)
}

pub(super) fn decompress_extensions(compressed: &[u8], row_count: usize) -> io::Result<Vec<u8>> {
    decompress_bytes(compressed, row_count * MAX_EXTENSION_BYTES)
}

/// Keeps its buffers from frame to frame.
#[derive(Default)]
pub struct EntryFrameEncoder {
    rows: Vec<Row>,
    extension_bytes: Vec<u8>,
}

impl EntryFrameEncoder {
    /// `blocks` are consecutive, and hold the 1 to [`MAX_FRAME_ENTRIES`] `positions`.
    pub fn encode_frame(&mut self, blocks: &[impl AsRef<Block>], positions: &Range<u64>) -> Vec<u8> {
        let blocks = &blocks[select_blocks(blocks, |block| block.as_ref().get_header(), positions)];
        for block in blocks.iter().map(AsRef::as_ref) {
            let indexes = get_entry_indexes(block.get_header(), positions);
            let entries = block.get_body().iter_entries(block.get_results(), block.get_effects(), indexes);
            entries.for_each(|entry| self.add_entry(entry));
        }
        let headers = Vec::from_iter(blocks.iter().map(|block| *block.as_ref().get_header()));
        let prove_range =
            |index: usize, indexes| blocks[index].as_ref().get_entry_tree().prove_range(indexes);
        let mut bytes = Vec::new();
        self.finish_frame(&headers, positions, prove_range, &mut bytes);
        bytes
    }

    #[inline(always)]
    pub(super) fn add_entry(&mut self, entry: EntryRef) {
        self.rows.push([0; ROW_BYTES]);
        entry.write_row(self.rows.last_mut().expect("a row was pushed"));
        entry.write_extension(&mut self.extension_bytes).expect("a vector accepts every write");
    }

    /// Appends the frame of the added entries, which lie at `positions` of the consecutive `headers`. `prove_range` takes
    /// an index into `headers` and indexes of that block's entries.
    #[inline(never)]
    pub(super) fn finish_frame(
        &mut self,
        headers: &[Header],
        positions: &Range<u64>,
        prove_range: impl Fn(usize, Range<usize>) -> Vec<Hash>,
        output: &mut Vec<u8>,
    ) {
        let selected = select_blocks(headers, |header| header, positions);
        let edge_proofs: EdgeProofs =
            [Some(selected.start), selected.clone().skip(1).next_back()].map(|index| {
                let Some(index) = index else { return Vec::new() };
                match get_entry_indexes(&headers[index], positions) {
                    indexes if indexes.len() == headers[index].entry_count as usize => Vec::new(),
                    indexes => prove_range(index, indexes),
                }
            });
        edge_proofs.serialize(output).expect("a vector accepts every write");
        let mut previous = FramedBlock::create_base(positions);
        for header in headers[selected].iter().filter(|header| header.entry_count > 0) {
            let block = FramedBlock::new(header, positions);
            block.append_difference(&std::mem::replace(&mut previous, block), output);
        }
        self.rows.chunks(PACK_ROWS).for_each(|rows| append_pack(rows, output));
        if !self.extension_bytes.is_empty() {
            output.extend(compress_bytes(&self.extension_bytes));
        }
        self.rows.clear();
        self.extension_bytes.clear();
    }
}

/// What a frame holds before its entries.
struct FramePrefix {
    positions: Range<u64>,
    edge_proofs: EdgeProofs,
    /// They ascend, and end with `positions`.
    blocks: Vec<FramedBlock>,
}

impl FramePrefix {
    fn take(input: &mut &[u8], positions: Range<u64>) -> io::Result<Self> {
        let edge_proofs = EdgeProofs::deserialize(input)?;
        let (mut blocks, mut previous) = (Vec::new(), FramedBlock::create_base(&positions));
        while previous.end_position < positions.end {
            let block = previous.take_next(input)?;
            if !(previous.end_position + 1..=positions.end).contains(&block.end_position) {
                return Err(io::Error::other(format!(
                    "the block at height {} ends outside its frame",
                    block.height
                )));
            }
            blocks.push(block);
            previous = block;
        }
        Ok(Self { positions, edge_proofs, blocks })
    }

    fn count_rows(&self) -> usize {
        (self.positions.end - self.positions.start) as usize
    }

    /// Returns the index in `blocks` of the block that holds `position`.
    fn find_block(&self, position: u64) -> usize {
        self.blocks.partition_point(|block| block.end_position <= position)
    }

    fn locate_entry(&self, position: u64, entry: Entry) -> LoggedEntry {
        let FramedBlock { height, timestamp_us, .. } = self.blocks[self.find_block(position)];
        LoggedEntry { position, height, timestamp_us, entry }
    }
}

/// Appends the `row_count` rows and the extensions that follow a frame's prefix.
fn append_rows(
    mut input: &[u8],
    row_count: usize,
    rows: &mut Vec<Row>,
    extension_bytes: &mut Vec<u8>,
) -> io::Result<()> {
    let first_index = rows.len();
    rows.resize(first_index + row_count, [0; ROW_BYTES]);
    rows[first_index..].chunks_mut(PACK_ROWS).try_for_each(|rows| take_pack(&mut input, rows))?;
    if !input.is_empty() {
        extension_bytes.extend(decompress_extensions(input, row_count)?);
    }
    Ok(())
}

fn decode_entries(input: &[u8], row_count: usize) -> io::Result<Vec<Entry>> {
    let (mut rows, mut extensions, mut entries) = (Vec::new(), Vec::new(), Vec::with_capacity(row_count));
    append_rows(input, row_count, &mut rows, &mut extensions)?;
    let mut extension_bytes = &extensions[..];
    for row in &rows {
        entries.push(Entry::decode_row(row, &mut extension_bytes)?);
    }
    Ok(entries)
}

/// A frame whose entries are decoded on demand. Nothing in it is verified.
pub struct EncodedFrame {
    prefix: FramePrefix,
    entry_bytes: Bytes,
    entries: OnceCell<Vec<Entry>>,
}

impl EncodedFrame {
    /// `positions` are at most [`MAX_FRAME_ENTRIES`].
    pub fn parse(section: Bytes, positions: Range<u64>) -> io::Result<Self> {
        let input = &mut &section[..];
        let prefix = FramePrefix::take(input, positions)?;
        Ok(Self { prefix, entry_bytes: section.slice_ref(input), entries: OnceCell::new() })
    }

    pub fn get_positions(&self) -> Range<u64> {
        self.prefix.positions.clone()
    }

    /// `position` lies in the frame.
    pub fn read_entry(&self, position: u64) -> io::Result<LoggedEntry> {
        let (index, row_count) =
            ((position - self.prefix.positions.start) as usize, self.prefix.count_rows());
        if self.entries.get().is_none() {
            let (input, mut row) = (&mut &self.entry_bytes[..], [0; ROW_BYTES]);
            for first_row in (0..=index).step_by(PACK_ROWS) {
                row = take_row(input, PACK_ROWS.min(row_count - first_row), index % PACK_ROWS)?;
            }
            if let Ok(entry) = Entry::decode_row(&row, &mut io::empty()) {
                return Ok(self.prefix.locate_entry(position, entry));
            }
            // The entry has an extension, whose offset depends on all the entries before it.
            let _ = self.entries.set(decode_entries(&self.entry_bytes, row_count)?);
        }
        Ok(self.prefix.locate_entry(position, self.entries.get().expect("the entries were decoded")[index]))
    }

    pub fn decode(self) -> io::Result<EntryFrame> {
        let decode = || decode_entries(&self.entry_bytes, self.prefix.count_rows());
        Ok(EntryFrame { entries: self.entries.into_inner().map_or_else(decode, Ok)?, prefix: self.prefix })
    }

    pub(super) fn append_rows(&self, rows: &mut Vec<Row>, extension_bytes: &mut Vec<u8>) -> io::Result<()> {
        append_rows(&self.entry_bytes, self.prefix.count_rows(), rows, extension_bytes)
    }
}

/// A decoded frame. Nothing in it is verified.
pub struct EntryFrame {
    prefix: FramePrefix,
    pub entries: Vec<Entry>,
}

impl EntryFrame {
    /// `positions` are at most [`MAX_FRAME_ENTRIES`].
    pub fn decode(mut section: &[u8], positions: Range<u64>) -> io::Result<Self> {
        let prefix = FramePrefix::take(&mut section, positions)?;
        Ok(Self { entries: decode_entries(section, prefix.count_rows())?, prefix })
    }

    pub fn get_positions(&self) -> Range<u64> {
        self.prefix.positions.clone()
    }

    /// Like `Block::visit_entries`.
    pub fn visit_entries(&self, positions: Range<u64>, visit: &mut dyn FnMut(u64, &Entry)) -> u64 {
        let entries = &self.entries[(positions.start - self.prefix.positions.start) as usize..];
        positions.zip(entries).for_each(|(position, entry)| visit(position, entry));
        self.prefix.positions.end
    }

    /// Returns whether the frame has the right height, time and entries for the block of `header`, which overlaps it.
    pub fn is_included_in(&self, header: &Header) -> bool {
        let BlockPart { first_index, entries, proof } = self.select_block(header);
        let (range, prefix) = (first_index..first_index + entries.len(), &self.prefix);
        prefix.blocks[prefix.find_block(header.first_position)] == FramedBlock::new(header, &prefix.positions)
            && compute_root_from_ranges(entries, vec![range], header.entry_count, proof)
                == Some(header.entries_root)
    }

    /// Returns the unverified receipt of the frame's entries in the block of `finality`, which overlaps the frame.
    pub fn create_receipt(&self, finality: FinalityProof) -> RangeReceipt {
        let BlockPart { first_index, entries, proof } = self.select_block(&finality.header);
        RangeReceipt {
            finality,
            first_index: first_index as u32,
            entries: entries.into(),
            proof: proof.into(),
        }
    }

    /// Returns the receipt of the strictly ascending `indexes` of the block of `finality`, from the ascending `frames`,
    /// each of which holds one of them. Fails if a frame does not match the header.
    pub fn prove_entries(
        frames: &[Self],
        indexes: Vec<u32>,
        finality: FinalityProof,
    ) -> io::Result<BlockReceipt> {
        let header = finality.header;
        let parts = Vec::from_iter(frames.iter().map(|frame| frame.select_block(&header)));
        BlockReceipt::from_parts(&parts, indexes, finality).ok_or_else(|| {
            io::Error::other(format!("a frame does not match entries_root at height {}", header.height))
        })
    }

    fn select_block(&self, header: &Header) -> BlockPart<'_> {
        let FramePrefix { positions, edge_proofs, .. } = &self.prefix;
        let indexes = get_entry_indexes(header, positions);
        let offset = header.first_position.saturating_sub(positions.start) as usize;
        let proof: &[Hash] = if offset == 0 {
            &edge_proofs[0]
        } else if offset + indexes.len() == self.entries.len() {
            &edge_proofs[1]
        } else {
            &[]
        };
        BlockPart { first_index: indexes.start, entries: &self.entries[offset..][..indexes.len()], proof }
    }
}
