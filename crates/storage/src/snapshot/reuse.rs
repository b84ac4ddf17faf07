//! Chooses the chunks that a new snapshot shares with earlier ones. See `journal/incremental-snapshots.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use attestlog_types::chunk::ChunkId;
use attestlog_types::manifest::RUN_KEYS;
use attestlog_types::state::StateManifest;

use super::footer::{ChunkLocations, PackId, SnapshotFooter};

/// Bounds the descriptors of an open snapshot.
const MAX_SHARED_TABLE_PACKS: usize = 8;

/// Full runs of keys never change and expire in order, so they have packs of their own, which need no compaction.
pub(super) fn is_full_run(manifest: &StateManifest, index: u32) -> bool {
    let keys = &manifest.tables.keys;
    matches!(ChunkId::from_index(index, keys), Some(ChunkId::KeyRun(run)) if run < keys.end / RUN_KEYS)
}

/// Returns where `footers`, which ascend by height, hold chunks of `manifest` that need not be written again.
/// `pack_lengths` has the packs that may be shared.
pub(super) fn find_reusable_chunks(
    manifest: &StateManifest,
    footers: &[SnapshotFooter],
    pack_lengths: &BTreeMap<PackId, u64>,
) -> ChunkLocations {
    // The new snapshot and the newest one share no chunk of a table, so one replaces the other if that is damaged.
    let newest_packs = footers.last().map(SnapshotFooter::list_packs).unwrap_or_default();
    let (mut runs, mut table_chunks) = (ChunkLocations::new(), ChunkLocations::new());
    for footer in footers {
        for (&index, &location) in &footer.chunks {
            let end = location.section.offset.saturating_add(location.section.length.into());
            let is_unchanged = footer.manifest.get_chunk(index) == manifest.get_chunk(index);
            if !is_unchanged || pack_lengths.get(&location.pack).is_none_or(|length| *length < end) {
                continue;
            }
            if is_full_run(manifest, index) {
                runs.insert(index, location);
            } else if !newest_packs.contains(&location.pack) {
                table_chunks.insert(index, location);
            }
        }
    }
    let shared_packs = select_table_packs(&table_chunks, pack_lengths);
    runs.extend(table_chunks.into_iter().filter(|(_, location)| shared_packs.contains(&location.pack)));
    runs
}

/// Returns the fullest packs of which `chunks` fill at least half. Writing the other chunks again frees their packs.
fn select_table_packs(chunks: &ChunkLocations, pack_lengths: &BTreeMap<PackId, u64>) -> BTreeSet<PackId> {
    let mut used_bytes = BTreeMap::<PackId, u64>::new();
    for location in chunks.values() {
        *used_bytes.entry(location.pack).or_default() += u64::from(location.section.length);
    }
    let mut packs =
        Vec::from_iter(used_bytes.into_iter().filter(|(pack, used)| 2 * used >= pack_lengths[pack]));
    packs.sort_by_key(|(_, used)| Reverse(*used));
    packs.into_iter().take(MAX_SHARED_TABLE_PACKS).map(|(pack, _)| pack).collect()
}
