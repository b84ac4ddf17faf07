//! The cells of an index, with a checksum for each cache line.
//!
//! The state root does not cover an index, and a miss has no record to verify. A write updates the checksum by the
//! difference only, so a line that has been damaged stays detectable.

use std::io;
use std::ops::{Deref, RangeInclusive};

use rayon::ThreadPool;
use rayon::prelude::*;

use crate::memory::MappedArray;

const LINE_CELLS: usize = 8;
const LINES_PER_TASK: usize = 1 << 14;

pub(crate) struct IndexTable {
    cells: MappedArray<u64>,
    checksums: MappedArray<u32>,
}

/// Linear over XOR. The rotation keeps a bit that flips in both halves of a cell from cancelling out.
#[inline(always)]
fn fold_cell(cell: u64) -> u32 {
    cell as u32 ^ ((cell >> 32) as u32).rotate_left(13)
}

#[inline(always)]
fn compute_checksum(line: &[u64]) -> u32 {
    fold_cell(line.iter().fold(0, |parity, cell| parity ^ cell))
}

impl IndexTable {
    /// Returns a table of at least `min_capacity` zero cells.
    pub fn allocate(min_capacity: usize) -> io::Result<Self> {
        let line_count = min_capacity.div_ceil(LINE_CELLS);
        let mut cells = MappedArray::with_capacity(line_count * LINE_CELLS)?;
        let mut checksums = MappedArray::with_capacity(line_count)?;
        cells.resize(line_count * LINE_CELLS);
        checksums.resize(line_count);
        Ok(Self { cells, checksums })
    }

    /// Lets `fill` write any cells, and then computes all checksums.
    pub fn fill_cells<T>(&mut self, pool: Option<&ThreadPool>, fill: impl FnOnce(&mut [u64]) -> T) -> T {
        let output = fill(&mut self.cells);
        let update_checksums = |(cells, checksums): (&[u64], &mut [u32])| {
            for (line, checksum) in cells.as_chunks::<LINE_CELLS>().0.iter().zip(checksums) {
                *checksum = compute_checksum(line);
            }
        };
        let (cells, checksums) = (&self.cells[..], &mut self.checksums[..]);
        match pool {
            None => update_checksums((cells, checksums)),
            Some(pool) => pool.install(|| {
                let tasks = cells.par_chunks(LINES_PER_TASK * LINE_CELLS);
                tasks.zip(checksums.par_chunks_mut(LINES_PER_TASK)).for_each(update_checksums)
            }),
        }
        output
    }

    #[inline(always)]
    pub fn set_cell(&mut self, position: usize, cell: u64) {
        let old_cell = std::mem::replace(&mut self.cells[position], cell);
        self.checksums[position / LINE_CELLS] ^= fold_cell(old_cell ^ cell);
    }

    /// Returns whether the lines that hold `positions` match their checksums. A position past the end wraps.
    #[inline(always)]
    pub fn are_cells_intact(&self, positions: RangeInclusive<usize>) -> bool {
        let (lines, checksums) = (self.cells.as_chunks::<LINE_CELLS>().0, &self.checksums[..]);
        (positions.start() / LINE_CELLS..=positions.end() / LINE_CELLS).all(|line| {
            let line = if line < lines.len() { line } else { line % lines.len() };
            compute_checksum(&lines[line]) == checksums[line]
        })
    }

    /// Changes a cell without its checksum, as a memory error would.
    #[cfg(any(test, feature = "fault-injection"))]
    pub fn corrupt_cell(&mut self, position: usize, corrupt: impl FnOnce(&mut u64)) {
        corrupt(&mut self.cells[position]);
    }
}

impl Deref for IndexTable {
    type Target = [u64];

    #[inline(always)]
    fn deref(&self) -> &[u64] {
        &self.cells
    }
}
