//! Chunks: the parts in which a state is stored and transferred, and their compact encodings.

use bytes::Bytes;

use crate::codec::{
    create_truncation_error, create_untrimmed_error, get_trimmed_length, pad_with_zeros, put_trimmed,
    read_trimmed, take_array, take_trimmed,
};
use crate::manifest::KeyRange;
use crate::state::{CHUNK_ACCOUNTS, compute_chunk_root};
use crate::tables::{Cell, TableId};
use crate::{Account, Currency, DecodeError, Hash};

const NUMBER_BITS: u32 = 24;
const NUMBER_MASK: u64 = (1 << NUMBER_BITS) - 1;
const MAX_CELL_BYTES: usize = 2 + size_of::<Cell>();
/// Holds the words of a cell at any offsets that its length nibbles can give.
const CELL_WINDOW_BYTES: usize = 64;
const NEGATIVE: u8 = 0x40;
const HAS_CURRENCY: u8 = 0x80;

/// What a chunk index names. The index has the table in its top byte, so it means the same in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChunkId {
    Table(TableId, usize),
    /// The index has only the low bits of the run's number.
    KeyRun(u64),
}

impl ChunkId {
    /// Returns `None` if `index` names no table, or no run of `keys`.
    pub fn from_index(index: u32, keys: &KeyRange) -> Option<Self> {
        let number = u64::from(index) & NUMBER_MASK;
        if let Some(table) = get_table(index) {
            return Some(Self::Table(table, number as usize));
        }
        let runs = keys.get_runs();
        let run = runs.start + (number.wrapping_sub(runs.start) & NUMBER_MASK);
        Some(Self::KeyRun(run)).filter(|id| runs.contains(&run) && id.get_index() == index)
    }

    pub fn get_index(self) -> u32 {
        match self {
            Self::Table(table, number) => (table as u32) << NUMBER_BITS | number as u32,
            Self::KeyRun(run) => (TableId::COUNT as u32) << NUMBER_BITS | (run & NUMBER_MASK) as u32,
        }
    }
}

fn get_table(chunk_index: u32) -> Option<TableId> {
    TableId::ALL.get((chunk_index >> NUMBER_BITS) as usize).copied()
}

/// Up to `CHUNK_ACCOUNTS` consecutive cells of a table or of the key queue.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StateChunk {
    pub index: u32,
    pub cells: Vec<Cell>,
}

impl StateChunk {
    /// The index and the number of cells.
    pub const HEADER_BYTES: usize = 8;
    pub const MAX_ENCODED_BYTES: usize = Self::HEADER_BYTES + CHUNK_ACCOUNTS * MAX_CELL_BYTES;

    /// Returns the chunk of the accounts in the slots from `index * CHUNK_ACCOUNTS`.
    pub fn from_accounts(index: u32, accounts: &[Account]) -> Self {
        let cells: &[Cell] = zerocopy::transmute_ref!(accounts);
        Self { index, cells: cells.to_vec() }
    }

    /// Returns no accounts for a chunk of another table.
    pub fn get_accounts(&self) -> &[Account] {
        if get_table(self.index) == Some(TableId::Accounts) {
            zerocopy::transmute_ref!(&self.cells[..])
        } else {
            &[]
        }
    }

    pub fn is_key_run(&self) -> bool {
        get_table(self.index).is_none()
    }

    pub fn compute_root(&self) -> Hash {
        compute_chunk_root(&self.cells)
    }

    /// Returns the compact encoding: about 10 bytes an account and 16 a key. Chunk roots do not depend on it.
    pub fn encode(&self) -> Bytes {
        let mut output = Vec::with_capacity(8 + self.cells.len() * 12);
        output.extend_from_slice(&self.index.to_le_bytes());
        output.extend_from_slice(&(self.cells.len() as u32).to_le_bytes());
        match get_table(self.index) {
            Some(TableId::Accounts) => encode_accounts(self.get_accounts(), &mut output),
            table => encode_cells(&self.cells, table.map_or(1, TableId::get_record_cell_count), &mut output),
        }
        output.into()
    }

    pub fn decode(mut input: &[u8]) -> Result<Self, DecodeError> {
        let input = &mut input;
        let index = u32::from_le_bytes(take_array(input)?);
        let cell_count = u32::from_le_bytes(take_array(input)?) as usize;
        if cell_count > CHUNK_ACCOUNTS {
            return Err(DecodeError::new(format!(
                "chunk {index} has {cell_count} cells, over {CHUNK_ACCOUNTS}"
            )));
        }
        let cells = match get_table(index) {
            Some(TableId::Accounts) => decode_accounts(input, cell_count)?,
            table => decode_cells(input, cell_count, table.map_or(1, TableId::get_record_cell_count))?,
        };
        if !input.is_empty() {
            return Err(DecodeError::new(format!("{} bytes follow chunk {index}", input.len())));
        }
        Ok(Self { index, cells })
    }
}

fn encode_accounts(accounts: &[Account], output: &mut Vec<u8>) {
    let mut currency = Currency::default();
    for account in accounts {
        let magnitude = account.balance.unsigned_abs() as u64;
        let has_currency = account.currency != currency;
        let tag = account.flags
            | (u8::from(account.balance < 0) * NEGATIVE)
            | (u8::from(has_currency) * HAS_CURRENCY);
        output.extend_from_slice(&[tag, get_trimmed_length(account.id) | get_trimmed_length(magnitude) << 4]);
        put_trimmed(output, account.id);
        put_trimmed(output, magnitude);
        if has_currency {
            currency = account.currency;
            output.extend_from_slice(&currency.0);
        }
    }
}

fn decode_accounts(input: &mut &[u8], count: usize) -> Result<Vec<Cell>, DecodeError> {
    let mut cells = Vec::with_capacity(count);
    let mut currency = Currency::default();
    for _ in 0..count {
        let [tag, lengths] = take_array(input)?;
        let id = take_trimmed(input, lengths & 0x0f)?;
        let magnitude = i128::from(take_trimmed(input, lengths >> 4)?);
        if tag & HAS_CURRENCY != 0 {
            currency = Currency(take_array(input)?);
        }
        let balance = if tag & NEGATIVE == 0 { magnitude } else { -magnitude };
        let flags = tag & !(NEGATIVE | HAS_CURRENCY);
        cells.push(zerocopy::transmute!(Account { balance, id, currency, flags, reserved: [0; 4] }));
    }
    Ok(cells)
}

/// Like `encode_cells_after`, with zeros before `cells`. `distance` is 1 or 2.
pub fn encode_cells(cells: &[Cell], distance: usize, output: &mut Vec<u8>) {
    match distance {
        1 => encode_cells_after([Cell::ZERO], cells, output),
        2 => encode_cells_after([Cell::ZERO; 2], cells, output),
        _ => panic!("distance {distance} is not 1 or 2"),
    }
}

/// Removes `count` cells that `encode_cells` wrote from the front of `input`.
pub fn decode_cells(input: &mut &[u8], count: usize, distance: usize) -> Result<Vec<Cell>, DecodeError> {
    match distance {
        1 => decode_cells_after([Cell::ZERO], input, count),
        2 => decode_cells_after([Cell::ZERO; 2], input, count),
        _ => panic!("distance {distance} is not 1 or 2"),
    }
}

/// Appends each cell as four length nibbles and four trimmed words, after an XOR with the cell `N` before it.
/// `previous_cells` are those before `cells`.
pub fn encode_cells_after<const N: usize>(previous_cells: [Cell; N], cells: &[Cell], output: &mut Vec<u8>) {
    let (mut references, mut end) = (previous_cells.map(get_words), output.len());
    // Small batches keep the zeroed bytes in the cache.
    for cells in cells.chunks(256) {
        output.resize(end + cells.len() * MAX_CELL_BYTES + CELL_WINDOW_BYTES, 0);
        for words in cells.iter().copied().map(get_words) {
            let window: &mut [u8; CELL_WINDOW_BYTES] =
                output[end..].first_chunk_mut().expect("reserved above");
            let (mut length_nibbles, mut offset) = (0, 2);
            for (index, word) in words.into_iter().enumerate() {
                let difference = word ^ references[0][index];
                let length = get_trimmed_length(difference);
                window[offset..][..8].copy_from_slice(&difference.to_le_bytes());
                (length_nibbles, offset) =
                    (length_nibbles | u16::from(length) << (4 * index), offset + usize::from(length));
            }
            window[..2].copy_from_slice(&length_nibbles.to_le_bytes());
            end += offset;
            shift_references(&mut references, words);
        }
    }
    output.truncate(end);
}

/// Removes `count` cells that `encode_cells_after` wrote from the front of `input`.
pub fn decode_cells_after<const N: usize>(
    previous_cells: [Cell; N],
    input: &mut &[u8],
    count: usize,
) -> Result<Vec<Cell>, DecodeError> {
    let (mut references, mut cells) = (previous_cells.map(get_words), Vec::with_capacity(count));
    let (mut remaining, mut is_trimmed) = (*input, true);
    for _ in 0..count {
        let padded_window;
        let window = match remaining.first_chunk::<CELL_WINDOW_BYTES>() {
            Some(window) => window,
            None => {
                padded_window = pad_with_zeros(remaining);
                &padded_window
            }
        };
        let (length_nibbles, mut words, mut offset) =
            (u16::from_le_bytes([window[0], window[1]]), references[0], 2);
        for (index, word) in words.iter_mut().enumerate() {
            let length = usize::from(length_nibbles >> (4 * index) & 0x0f);
            let bytes = *window[offset..].first_chunk().expect("the window covers every offset");
            let (difference, is_word_trimmed) = read_trimmed(bytes, length);
            (*word, offset, is_trimmed) = (*word ^ difference, offset + length, is_trimmed & is_word_trimmed);
        }
        remaining = remaining.get(offset..).ok_or_else(create_truncation_error)?;
        cells.push(zerocopy::transmute!(words));
        shift_references(&mut references, words);
    }
    *input = remaining;
    is_trimmed.then_some(cells).ok_or_else(create_untrimmed_error)
}

#[inline(always)]
fn get_words(cell: Cell) -> [u64; 4] {
    zerocopy::transmute!(cell)
}

#[inline(always)]
fn shift_references<const N: usize>(references: &mut [[u64; 4]; N], words: [u64; 4]) {
    *references = std::array::from_fn(|index| references.get(index + 1).copied().unwrap_or(words));
}
