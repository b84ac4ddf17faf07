//! Reads one record back from a journal file.

use bytes::Bytes;

use super::sector::{BatchId, PAYLOAD_BYTES, SECTORS_PER_PAGE, Sector, decode_sector};
use crate::error::{Result, StorageError};
use crate::file_system::{AlignedBuffer, NamedFile, SECTOR_BYTES};

/// A range of a batch's payload.
#[derive(Clone)]
pub(crate) struct Location {
    pub file: NamedFile,
    pub(super) batch: BatchId,
    pub(super) offset: usize,
    pub(super) length: usize,
}

impl Location {
    /// Fails if the sectors are damaged, or were recycled after the location was looked up.
    pub fn read_bytes(&self) -> Result<Bytes> {
        let page_payload_bytes = SECTORS_PER_PAGE * PAYLOAD_BYTES;
        let skipped_bytes = self.offset % page_payload_bytes;
        let first_sector =
            self.batch.first_sector + (self.offset / page_payload_bytes * SECTORS_PER_PAGE) as u32;
        let sector_count = (skipped_bytes + self.length).div_ceil(page_payload_bytes) * SECTORS_PER_PAGE;
        let mut buffer = AlignedBuffer::default();
        let sectors = buffer.get_slice(sector_count * SECTOR_BYTES);
        self.file.read_at(sectors, u64::from(first_sector) * SECTOR_BYTES as u64)?;
        let mut bytes = Vec::with_capacity(sector_count * PAYLOAD_BYTES);
        for (sector, index) in sectors.chunks(SECTOR_BYTES).zip(first_sector..) {
            match decode_sector(index, sector) {
                Sector::Valid { batch, payload } if batch == self.batch => bytes.extend_from_slice(payload),
                _ => {
                    let reason = format!("sector {index} is corrupt or missing");
                    return Err(StorageError::new_damaged_file(&self.file.path, reason));
                }
            }
        }
        Ok(Bytes::from(bytes).slice(skipped_bytes..skipped_bytes + self.length))
    }
}
