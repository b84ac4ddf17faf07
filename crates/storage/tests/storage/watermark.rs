//! A disk that lacks synced votes never counts as intact, although nothing on it is corrupt.

use attestlog_storage::{CrashMode, FileSystem};
use attestlog_types::record::{DiskCondition, Record};
use tempfile::TempDir;

use crate::fixture::*;

const PAGE_BYTES: usize = 4096;
const AMNESIA: &str = "amnesia";

fn add_watermark(disk: Disk, directory: &TempDir) -> Disk {
    Disk {
        config: disk
            .config
            .with_watermark_in(directory.path(), |safety| safety.values().any(|it| it == AMNESIA)),
        ..disk
    }
}

fn create_disk() -> (Disk, TempDir) {
    let directory = TempDir::new().unwrap();
    (add_watermark(Disk::new_initialized(1), &directory), directory)
}

fn read_condition(disk: &Disk) -> DiskCondition {
    disk.open_store().unwrap().recovered.disk
}

#[test]
fn copy_that_lacks_one_vote_is_damaged_at_every_start() {
    for height in 0..20 {
        let (disk, _directory) = create_disk();
        let mut store = disk.open_store().unwrap();
        grow_log(&mut store, 1..=height).unwrap();
        let old_copy = disk.copy();
        append_final_blocks(&mut store, height + 1..=height + 1).unwrap();
        for _ in 0..3 {
            assert_eq!(read_condition(&old_copy), DiskCondition::Damaged, "height {height}");
        }
        append_final_blocks(&mut old_copy.open_store().unwrap(), height + 1..=height + 1).unwrap();
        assert_eq!(read_condition(&old_copy), DiskCondition::Intact, "height {height}");
    }
}

#[test]
fn copy_of_the_first_disk_is_damaged() {
    let (disk, _directory) = create_disk();
    let first_disk = disk.copy();
    assert_eq!(read_condition(&disk), DiskCondition::Intact);
    assert_eq!(read_condition(&first_disk), DiskCondition::Damaged);
}

#[test]
fn disk_from_before_a_wipe_is_damaged_once_the_next_disk_has_signed() {
    let (disk, directory) = create_disk();
    grow_log(&mut disk.open_store().unwrap(), 1..=40).unwrap();
    let next_disk = add_watermark(Disk::new_empty(2), &directory);
    let Record::Safety { key, .. } = create_vote(1) else { unreachable!() };
    for _ in 0..3 {
        let mut store = next_disk.open_store().unwrap();
        store.writer.append(&[Record::Safety { key, value: AMNESIA.into() }]).unwrap();
        store.writer.sync().unwrap();
    }
    assert_eq!(read_condition(&disk), DiskCondition::Intact);
    append_final_blocks(&mut next_disk.open_store().unwrap(), 1..=1).unwrap();
    assert_eq!(read_condition(&disk), DiskCondition::Damaged);
}

#[test]
fn zeroed_last_batch_is_damage() {
    let (disk, _directory) = create_disk();
    append_final_blocks(&mut disk.open_store().unwrap(), 1..=3).unwrap();
    let path = &disk.list_files(".journal")[0];
    let mut bytes = disk.read_file(path);
    bytes[3 * PAGE_BYTES..][..PAGE_BYTES].fill(0);
    disk.file_system.replace_file(path, bytes);
    let store = disk.open_store().unwrap();
    assert_eq!((get_voted_height(&store), store.recovered.disk), (2, DiskCondition::Damaged));
}

#[test]
fn loss_of_any_journal_file_with_the_last_vote_is_damage() {
    let mut loss_count = 0;
    for (height, file_index) in (1..20).flat_map(|height| (0..3).map(move |index| (height, index))) {
        let (disk, _directory) = create_disk();
        let mut store = disk.open_store().unwrap();
        grow_log(&mut store, 1..=height - 1).unwrap();
        append_final_blocks(&mut store, height..=height).unwrap();
        drop(store);
        let Some(path) = disk.list_files(".journal").into_iter().nth(file_index) else { continue };
        disk.file_system.remove_file(&path).unwrap();
        let store = disk.open_store().unwrap();
        if get_voted_height(&store) < height {
            assert_eq!(store.recovered.disk, DiskCondition::Damaged, "height {height}, {path:?}");
            loss_count += 1;
        }
    }
    assert_eq!(loss_count, 19);
}

#[test]
fn power_loss_with_a_lost_or_corrupt_watermark_leaves_the_disk_intact() {
    let (disk, _directory) = create_disk();
    let path = disk.config.watermark.clone().unwrap().path;
    let mut store = disk.open_store().unwrap();
    for height in 1..=40 {
        grow_log(&mut store, height..=height).unwrap();
        store.writer.append(&[create_vote(height + 1)]).unwrap();
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[height as usize] ^= 0x40;
        match height % 4 {
            0 => std::fs::write(&path, bytes).unwrap(),
            1 => std::fs::write(&path, []).unwrap(),
            2 => std::fs::remove_file(&path).unwrap(),
            _ => {}
        }
        store = disk.restart(store, CrashMode::DropUnsynced);
        assert_eq!((get_voted_height(&store), store.recovered.disk), (height, DiskCondition::Intact));
    }
}

#[test]
fn disk_is_damaged_after_votes_on_one_whose_first_start_preceded_its_own() {
    let (disk, directory) = create_disk();
    let next_disk = add_watermark(Disk::new_empty(2), &directory);
    drop(next_disk.open_store().unwrap());
    append_final_blocks(&mut disk.open_store().unwrap(), 1..=3).unwrap();
    append_final_blocks(&mut next_disk.open_store().unwrap(), 1..=1).unwrap();
    assert_eq!(read_condition(&disk), DiskCondition::Damaged);
}
