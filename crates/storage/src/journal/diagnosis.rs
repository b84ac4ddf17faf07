//! Finds the record that a corrupt sector changed. One batch can hold records of several heights.

use std::ops::{Range, RangeInclusive};

use attestlog_types::Block;
use bytes::Bytes;

use super::record::{StoredRecord, decode_record};
use super::sector::{restore_sector, split_sector};
use crate::file_system::{NamedFile, SECTOR_BYTES};

/// Returns the height of the changed block or certificate if it can be told, otherwise the heights that
/// the batch names. Returns `None` if the batch is incomplete or names no height.
pub(super) fn find_changed_heights(file: &NamedFile, sector_index: u32) -> Option<RangeInclusive<u64>> {
    let (payload, changed_offset) = read_corrupt_batch(file, sector_index)?;
    let records = list_records(&payload);
    let is_changed = |(bytes, record): &&(Range<usize>, StoredRecord)| match (changed_offset, record) {
        (Some(offset), _) => bytes.contains(&offset),
        (None, StoredRecord::Block { content, .. }) => Block::decode(payload.slice(content.clone())).is_err(),
        (None, _) => false,
    };
    if let Some(height) = records.iter().find(is_changed).and_then(|(_, record)| record.get_height()) {
        return Some(height..=height);
    }
    let heights = records.iter().filter_map(|(_, record)| record.get_height());
    Some(heights.clone().min()?..=heights.max()?)
}

/// Returns the batch's payload and, if one byte of it was changed and is now restored, that byte's offset.
fn read_corrupt_batch(file: &NamedFile, sector_index: u32) -> Option<(Bytes, Option<usize>)> {
    let read_sector = |index: u32| {
        let sector = file.read_vec(u64::from(index) * SECTOR_BYTES as u64, SECTOR_BYTES).ok()?;
        <[u8; SECTOR_BYTES]>::try_from(sector).ok()
    };
    let mut corrupt_sector = read_sector(sector_index)?;
    let offset_in_sector = restore_sector(sector_index, &mut corrupt_sector);
    let (batch, corrupt_payload) = split_sector(&corrupt_sector);
    let (mut payload, mut changed_offset) = (Vec::new(), None);
    for index in batch.first_sector..batch.get_end_sector() {
        if index == sector_index {
            changed_offset = offset_in_sector.map(|offset| payload.len() + offset);
            payload.extend_from_slice(corrupt_payload);
            continue;
        }
        let sector = read_sector(index)?;
        let (sector_batch, sector_payload) = split_sector(&sector);
        if sector_batch != batch {
            return None;
        }
        payload.extend_from_slice(sector_payload);
    }
    payload.truncate(batch.payload_length as usize);
    Some((payload.into(), changed_offset))
}

/// Returns each record with its range in `payload`, up to the first that is malformed.
fn list_records(payload: &[u8]) -> Vec<(Range<usize>, StoredRecord)> {
    let mut input = payload;
    let take_record = || {
        let start = payload.len() - input.len();
        let record = decode_record(payload, &mut input).ok()?;
        Some((start..payload.len() - input.len(), record))
    };
    std::iter::from_fn(take_record).collect()
}
