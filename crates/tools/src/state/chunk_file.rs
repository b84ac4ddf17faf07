//! A temporary file with one fixed-size record for each account slot, accessed a chunk at a time.

use std::fs::File;
use std::marker::PhantomData;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use attestlog_types::state::CHUNK_ACCOUNTS;
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// Has no name, so the system deletes it however the process ends.
pub struct ChunkFile<T> {
    file: File,
    record_type: PhantomData<T>,
}

impl<T: Clone + FromBytes + IntoBytes + Immutable> ChunkFile<T> {
    pub fn create(directory: &Path) -> Result<Self> {
        let file = tempfile::tempfile_in(directory)
            .with_context(|| format!("cannot create a temporary file in {}", directory.display()))?;
        Ok(Self { file, record_type: PhantomData })
    }

    /// Truncates the file to `record_count` records, or extends it with all-zero ones.
    pub fn resize(&self, record_count: u64) -> Result<()> {
        self.file.set_len(get_offset::<T>(record_count)).context("cannot resize a temporary file")
    }

    /// Returns the records of the chunk `index` in a file of `record_count` records.
    pub fn read_chunk(&self, index: u32, record_count: u64) -> Result<Vec<T>> {
        let first_slot = get_first_slot(index);
        let mut records =
            vec![T::new_zeroed(); (record_count - first_slot).min(CHUNK_ACCOUNTS as u64) as usize];
        self.read_records(first_slot, &mut records).map(|()| records)
    }

    pub fn read_record(&self, slot: u64) -> Result<T> {
        let mut record = T::new_zeroed();
        self.read_records(slot, std::slice::from_mut(&mut record)).map(|()| record)
    }

    fn read_records(&self, first_slot: u64, records: &mut [T]) -> Result<()> {
        self.file
            .read_exact_at(records.as_mut_bytes(), get_offset::<T>(first_slot))
            .context("cannot read a temporary file")
    }

    pub fn write_records(&self, first_slot: u64, records: &[T]) -> Result<()> {
        self.file
            .write_all_at(records.as_bytes(), get_offset::<T>(first_slot))
            .context("cannot write a temporary file")
    }
}

pub fn get_first_slot(chunk_index: u32) -> u64 {
    u64::from(chunk_index) * CHUNK_ACCOUNTS as u64
}

fn get_offset<T>(slot: u64) -> u64 {
    slot * size_of::<T>() as u64
}
