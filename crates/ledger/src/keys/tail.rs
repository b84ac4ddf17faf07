//! The keys after the last full run, each with a checksum.

use std::ops::{BitXor, Range};

use attestlog_types::tables::Cell;

use crate::error::ChecksumError;

#[derive(Default)]
pub(super) struct Tail {
    cells: Vec<Cell>,
    checksums: Vec<u32>,
}

#[inline(always)]
fn compute_checksum(cell: Cell) -> u32 {
    let words: [u64; 4] = zerocopy::transmute!(cell);
    let folded = words.into_iter().fold(0, u64::bitxor);
    (folded ^ folded >> 32) as u32
}

impl Tail {
    pub fn from_cells(cells: Vec<Cell>) -> Self {
        Self { checksums: cells.iter().copied().map(compute_checksum).collect(), cells }
    }

    pub fn get_length(&self) -> usize {
        self.cells.len()
    }

    #[inline(always)]
    pub fn push_cell(&mut self, cell: Cell) {
        self.cells.push(cell);
        self.checksums.push(compute_checksum(cell));
    }

    pub fn read_cells(&self, indexes: Range<usize>) -> Result<Vec<Cell>, ChecksumError> {
        let cells = self.cells[indexes.clone()].to_vec();
        let checksums = cells.iter().copied().map(compute_checksum);
        ChecksumError::require(checksums.eq(self.checksums[indexes].iter().copied())).map(|()| cells)
    }

    pub fn remove_first(&mut self, count: usize) {
        self.cells.drain(..count);
        self.checksums.drain(..count);
    }

    pub fn truncate(&mut self, length: usize) {
        self.cells.truncate(length);
        self.checksums.truncate(length);
    }
}

#[cfg(test)]
mod tests {
    use zerocopy::IntoBytes;

    use super::*;

    #[test]
    fn each_flipped_bit_fails_the_read_of_its_key_only() {
        let cells: Vec<Cell> = (1..3u64).map(|number| zerocopy::transmute!([number; 4])).collect();
        for bit in 0..8 * size_of::<Cell>() {
            let mut tail = Tail::from_cells(cells.clone());
            tail.cells[1].as_mut_bytes()[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(
                (tail.read_cells(0..1), tail.read_cells(0..2)),
                (Ok(vec![cells[0]]), Err(ChecksumError))
            );
        }
    }
}
