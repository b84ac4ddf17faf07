//! Downloads the accounts' holds and limits, and arranges them by account slot.

use std::path::Path;

use anyhow::Result;
use attestlog_types::tables::{Cell, LINKS_PER_CELL, TableId, Terms};

use super::chunk_file::{ChunkFile, get_first_slot};
use crate::source::{OfferedState, Source};

/// Fills `output`, which has a record of zeros for each account of `offer`. `Source::read_state` has accepted `offer`.
pub fn download_terms(
    source: &Source,
    offer: &OfferedState,
    output: &ChunkFile<Terms>,
    directory: &Path,
) -> Result<()> {
    let table = ChunkFile::<Cell>::create(directory)?;
    source.read_table(offer, TableId::Terms, |number, chunk| {
        table.write_records(get_first_slot(number), &chunk.cells)
    })?;
    source.read_table(offer, TableId::Links, |number, chunk| {
        let links: &[[u32; LINKS_PER_CELL]] = zerocopy::transmute_ref!(&chunk.cells[..]);
        let slots = get_first_slot(number) * LINKS_PER_CELL as u64..;
        slots.zip(links.as_flattened()).filter(|(_, link)| **link != 0).try_for_each(|(slot, link)| {
            output.write_records(slot, &[table.read_record(u64::from(link - 1))?.into()])
        })
    })
}
