//! Writing, reading and removing snapshots.

use attestlog_storage::StorageError;
use attestlog_types::Header;
use attestlog_types::state::CHUNK_ACCOUNTS;

use crate::fixture::*;

#[test]
fn chunks_are_written_in_any_order_and_read_in_parallel() {
    let disk = Disk::new_initialized(1);
    let store = disk.open_store().unwrap();
    let (manifest, chunks) = create_state(2 * CHUNK_ACCOUNTS as u64 + 5);
    let header = Header { state_root: manifest.compute_state_root(), ..get_header(7) };
    let mut writer = store.snapshots.begin(header, manifest.clone()).unwrap();
    [2, 0, 2, 1].into_iter().for_each(|index| writer.add_chunk(&chunks[index]).unwrap());
    assert!(store.snapshots.list_heights().unwrap().is_empty());
    writer.commit().unwrap();

    assert!(store.snapshots.open_latest(6).unwrap().is_none());
    let snapshot = store.snapshots.open_latest(7).unwrap().unwrap();
    assert_eq!((snapshot.get_header(), snapshot.get_manifest()), (&header, &manifest));
    // An open snapshot outlives its removal, so a download is never cut off.
    store.snapshots.remove(7).unwrap();
    std::thread::scope(|scope| {
        for chunk in &chunks {
            scope.spawn(|| assert_eq!(snapshot.read_chunk(chunk.index).unwrap(), *chunk));
        }
    });
    assert!(matches!(snapshot.read_chunk(3), Err(StorageError::InvalidArgument(_))));
}

#[test]
fn wrong_or_incomplete_state_is_refused_and_leaves_no_file() {
    let disk = Disk::new_initialized(1);
    let store = disk.open_store().unwrap();
    let (other_manifest, other_chunks) = create_state(3);
    assert!(store.snapshots.begin(get_header(1), other_manifest).is_err());
    let mut writer = store.snapshots.begin(get_header(1), create_state(100).0).unwrap();
    writer.add_chunk(&other_chunks[0]).unwrap_err();
    assert_eq!(writer.commit().unwrap_err().to_string(), "the snapshot of height 1 lacks chunk 0");
    let mut writer = store.snapshots.begin(get_header(1), create_state(100).0).unwrap();
    writer.add_chunk(&create_state(100).1[0]).unwrap();
    drop(writer);
    assert_eq!([".snapshot", ".chunks", ".tmp"].map(|suffix| disk.list_files(suffix).len()), [0; 3]);
}

#[test]
fn removal_keeps_the_newest_and_one_that_recovery_can_use() {
    let mut store = Disk::new_initialized(1).open_store().unwrap();
    append_final_blocks(&mut store, 1..=5).unwrap();
    (1..=4).for_each(|height| write_snapshot(&store, height).unwrap());
    assert_eq!(store.snapshots.list_heights().unwrap(), [3, 4]);
    [50, 60, 70].into_iter().for_each(|height| write_snapshot(&store, height).unwrap());
    assert_eq!(store.snapshots.list_heights().unwrap(), [4, 60, 70]);
}

#[test]
fn bit_flip_at_every_offset_fails_the_read_or_selects_the_older_snapshot() {
    let disk = Disk::new_sealed(5);
    let store = disk.open_store().unwrap();
    (4..=5).for_each(|height| write_snapshot(&store, height).unwrap());
    let (footer, pack) = (&disk.list_files(".snapshot")[1], &disk.list_files(".chunks")[1]);
    let footer_offsets = (0..disk.read_file(footer).len() as u64).map(|offset| (footer, offset));
    let chunk_offsets = (0..create_state(100).1[0].encode().len() as u64).map(|offset| (pack, offset));
    for (path, offset) in footer_offsets.chain(chunk_offsets) {
        disk.file_system.flip_bit(path, offset * 8 + 1).unwrap();
        let snapshot = store.snapshots.open_latest(5).unwrap().unwrap();
        assert!(snapshot.get_header().height == 4 || snapshot.read_chunk(0).unwrap_err().is_damage());
        assert!(matches!(store.reader.verify_checksums(), Err(StorageError::Damaged { height: 5, .. })));
        disk.file_system.flip_bit(path, offset * 8 + 1).unwrap();
    }
}

#[test]
fn scrubber_removes_a_snapshot_with_a_damaged_chunk_or_footer_and_keeps_the_other() {
    for (damaged_index, is_footer_damaged) in [(0, false), (0, true), (1, false), (1, true)] {
        let disk = Disk::new_sealed(5);
        let store = disk.open_store().unwrap();
        (4..=5).for_each(|height| write_snapshot(&store, height).unwrap());
        run_maintenance(&store, 200).unwrap();
        let path = &disk.list_files(if is_footer_damaged { ".snapshot" } else { ".chunks" })[damaged_index];
        let offset = if is_footer_damaged { disk.read_file(path).len() as u64 - 1 } else { 0 };
        disk.file_system.flip_bit(path, offset * 8).unwrap();
        run_maintenance(&store, 200).unwrap();
        assert_eq!(store.snapshots.list_heights().unwrap(), [5 - damaged_index as u64]);
        assert_eq!(disk.list_files(".chunks").len(), 1);
        store.reader.verify_checksums().unwrap();
    }
}
