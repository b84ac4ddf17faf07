//! The journal's physical format: a batch of records is cut into self-describing sectors.
//!
//! A disk writes a sector atomically, so after a crash each one is either old or new, and valid in
//! both cases. A failed checksum is therefore always damage, never a torn write.

use crate::changed_byte::restore_changed_byte;
use crate::file_system::{AlignedBuffer, PAGE_BYTES, SECTOR_BYTES};

const HEADER_BYTES: usize = 16;
pub(super) const PAYLOAD_BYTES: usize = SECTOR_BYTES - HEADER_BYTES;
pub(super) const SECTORS_PER_PAGE: usize = PAGE_BYTES / SECTOR_BYTES;

/// A larger sequence number is forged. The limit leaves room to count on from any accepted one.
pub(crate) const MAX_SEQUENCE: u32 = u32::MAX / 2;

/// Names a batch. Every sector of the batch repeats it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct BatchId {
    /// Numbers the uses of journal files. Sectors from a file's earlier uses have lower numbers.
    pub sequence: u32,
    /// The index in the file of the batch's first sector.
    pub first_sector: u32,
    pub payload_length: u32,
}

impl BatchId {
    /// A batch fills whole pages, so that no write touches a page that holds synced data.
    pub fn get_sector_count(&self) -> u32 {
        self.payload_length.div_ceil(PAYLOAD_BYTES as u32).next_multiple_of(SECTORS_PER_PAGE as u32)
    }

    pub fn get_end_sector(&self) -> u32 {
        self.first_sector.saturating_add(self.get_sector_count())
    }
}

pub(super) enum Sector<'a> {
    Unwritten,
    Valid { batch: BatchId, payload: &'a [u8] },
    Corrupt,
}

/// The checksum starts from the sector's index, which exposes a write to the wrong offset.
fn compute_checksum(sector_index: u32, sector: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(sector_index);
    hasher.update(&sector[4..]);
    hasher.finalize().to_le_bytes()
}

/// Returns the sectors of `batch`, whose payload is the concatenation of `parts`.
pub(super) fn encode_batch<'a, 'b>(
    batch: BatchId,
    mut parts: impl Iterator<Item = &'b [u8]>,
    buffer: &'a mut AlignedBuffer,
) -> &'a [u8] {
    let sectors = buffer.get_slice(batch.get_sector_count() as usize * SECTOR_BYTES);
    let mut part: &[u8] = &[];
    for (sector, sector_index) in sectors.chunks_exact_mut(SECTOR_BYTES).zip(batch.first_sector..) {
        sector[4..8].copy_from_slice(&batch.sequence.to_le_bytes());
        sector[8..12].copy_from_slice(&batch.first_sector.to_le_bytes());
        sector[12..16].copy_from_slice(&batch.payload_length.to_le_bytes());
        let mut filled = HEADER_BYTES;
        while filled < SECTOR_BYTES {
            if part.is_empty() {
                let Some(next_part) = parts.next() else { break };
                part = next_part;
            }
            let (head, tail) = part.split_at(part.len().min(SECTOR_BYTES - filled));
            sector[filled..filled + head.len()].copy_from_slice(head);
            filled += head.len();
            part = tail;
        }
        sector[filled..].fill(0);
        let checksum = compute_checksum(sector_index, sector);
        sector[..4].copy_from_slice(&checksum);
    }
    sectors
}

pub(super) fn decode_sector(sector_index: u32, sector: &[u8]) -> Sector<'_> {
    if sector == [0; SECTOR_BYTES] {
        return Sector::Unwritten;
    }
    if sector.len() != SECTOR_BYTES || sector[..4] != compute_checksum(sector_index, sector) {
        return Sector::Corrupt;
    }
    match split_sector(sector) {
        (batch, payload) if batch.sequence <= MAX_SEQUENCE => Sector::Valid { batch, payload },
        _ => Sector::Corrupt,
    }
}

/// Returns the batch id and the payload of a whole sector, without verifying its checksum.
pub(super) fn split_sector(sector: &[u8]) -> (BatchId, &[u8]) {
    let field = |index: usize| u32::from_le_bytes(sector.as_chunks().0[index]);
    (
        BatchId { sequence: field(1), first_sector: field(2), payload_length: field(3) },
        &sector[HEADER_BYTES..],
    )
}

/// Undoes the change of a single byte. Returns its offset in the sector's payload, if it lies there.
pub(super) fn restore_sector(sector_index: u32, sector: &mut [u8; SECTOR_BYTES]) -> Option<usize> {
    let checksums = [sector.as_chunks().0[0], compute_checksum(sector_index, sector)];
    let [stored, computed] = checksums.map(u32::from_le_bytes);
    (restore_changed_byte(&mut sector[4..], stored ^ computed)? + 4).checked_sub(HEADER_BYTES)
}
