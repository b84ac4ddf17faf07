//! Pruning, the archive directory, backup and restore.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use attestlog_storage::{
    BackupSummary, CrashMode, Fault, FileSystem, Result, RetentionConfig, StorageError, create_backup,
    restore_backup,
};
use attestlog_types::record::DiskCondition;

use crate::fixture::*;

fn create_pruning_disk(archive_directory: Option<&str>) -> Disk {
    let mut disk = Disk::new_sealed(200);
    let archive_directory = archive_directory.map(Into::into);
    disk.config.retention = Some(RetentionConfig { max_age: Duration::ZERO, archive_directory });
    disk
}

fn copy_log(disk: &Disk, from: &str, to: &str) -> Result<BackupSummary> {
    create_backup(Arc::new(disk.file_system.clone()), Path::new(from), Path::new(to), get_genesis())
}

#[test]
fn pruning_keeps_the_blocks_and_the_id_window_of_the_snapshot() {
    let disk = create_pruning_disk(None);
    let store = disk.open_store().unwrap();
    run_maintenance(&store, 1_000).unwrap();
    assert_eq!(store.reader.get_ranges()[0].first_height, 1, "without a snapshot every block is needed");
    write_snapshot(&store, 150).unwrap();
    run_maintenance(&store, 1_000).unwrap();
    let store = disk.restart(store, CrashMode::KeepUnsynced);
    let first_height = store.reader.get_ranges()[0].first_height;
    // The window of 2.5 s covers 13 blocks.
    assert!((90..=138).contains(&first_height), "first height {first_height}");
    assert_holds_blocks(&store.reader, first_height..=200);
    assert_eq!(store.maintenance.list_missing_ranges(), []);
    let id = get_block(1).get_body().get_operations()[0].id;
    assert!(matches!(store.reader.find_id(&id), Err(StorageError::NotHeld { .. })));
}

#[test]
fn pruning_keeps_a_block_at_or_before_the_start_of_the_id_window() {
    const ID_WINDOW_US: u64 = 2_500_000;
    let sealed_disk = create_pruning_disk(None);
    // For some of these heights, the window starts between two segments.
    for height in 120..=180 {
        let store = sealed_disk.copy().open_store().unwrap();
        write_snapshot(&store, height).unwrap();
        run_maintenance(&store, 100).unwrap();
        let range = store.reader.get_ranges()[0];
        assert!(range.first_height > 1, "nothing was pruned");
        assert!(
            range.first_timestamp_us <= get_header(height).timestamp_us - ID_WINDOW_US,
            "height {height}"
        );
    }
}

#[test]
fn archive_receives_no_damage_and_no_hole() {
    let disk = create_pruning_disk(Some("/archive"));
    disk.file_system.flip_bit(&disk.list_files(".segment")[1], 9).unwrap();
    let store = disk.open_store().unwrap();
    write_snapshot(&store, 200).unwrap();
    run_maintenance(&store, 2_000).unwrap();
    let damaged_height = *store.maintenance.list_missing_ranges()[0].start();
    assert_eq!(disk.open_archive("/archive").unwrap().get_final_height(), damaged_height - 1);
    repair_log(&store);
    run_maintenance(&store, 2_000).unwrap();
    let archive = disk.open_archive("/archive").unwrap();
    assert!(archive.get_final_height() > 140);
    assert_eq!(archive.get_final_height() + 1, store.reader.get_ranges()[0].first_height);
    assert_holds_blocks(&archive, 1..=archive.get_final_height());
}

#[test]
fn archive_stays_whole_when_a_wiped_node_fills_it_again() {
    let disk = create_pruning_disk(Some("/archive"));
    let store = disk.open_store().unwrap();
    write_snapshot(&store, 100).unwrap();
    run_maintenance(&store, 2_000).unwrap();
    drop(store);
    disk.list_files("").iter().for_each(|path| disk.file_system.remove_file(path).unwrap());

    let mut store = disk.open_store().unwrap();
    store.writer.append(&[create_checkpoint(200)]).unwrap();
    store.writer.sync().unwrap();
    [1..=7, 8..=130, 131..=200].into_iter().for_each(|heights| import_blocks(&store, heights).unwrap());
    write_snapshot(&store, 200).unwrap();
    run_maintenance(&store, 2_000).unwrap();
    let archive = disk.open_archive("/archive").unwrap();
    assert_holds_blocks(&archive, 1..=130);
    assert_finds_ids(&archive, 1..=130);
}

#[test]
fn data_directory_is_refused_as_its_own_archive() {
    let result = create_pruning_disk(Some(DATA_DIRECTORY)).open_store();
    assert!(matches!(result, Err(StorageError::Locked { .. })));
}

#[test]
fn restored_backup_holds_the_log_and_no_vote() {
    let disk = Disk::new_initialized(1);
    let mut store = disk.open_store().unwrap();
    grow_log(&mut store, 1..=30).unwrap();
    write_snapshot(&store, 25).unwrap();
    append_final_blocks(&mut store, 31..=40).unwrap();
    let expected = BackupSummary { final_height: 40, snapshot_height: Some(25) };
    assert_eq!(copy_log(&disk, DATA_DIRECTORY, "/backup").unwrap(), expected);
    assert!(matches!(copy_log(&disk, "/backup", DATA_DIRECTORY), Err(StorageError::Locked { .. })));
    assert!(matches!(copy_log(&disk, DATA_DIRECTORY, "/backup"), Err(StorageError::NotEmpty { .. })));

    let new_disk = Disk::new_empty(2);
    for (path, _) in disk.file_system.list_all_files().iter().filter(|(path, _)| path.starts_with("/backup"))
    {
        new_disk.file_system.replace_file(path, disk.read_file(path));
    }
    let file_system = Arc::new(new_disk.file_system.clone());
    let summary = restore_backup(file_system, Path::new("/backup"), Path::new(DATA_DIRECTORY), get_genesis());
    assert_eq!(summary.unwrap(), expected);
    let mut store = new_disk.restart(new_disk.open_store().unwrap(), CrashMode::TearUnsynced);
    assert_eq!((store.recovered.disk, store.recovered.safety.len()), (DiskCondition::Restored, 0));
    assert_eq!(store.recovered.final_certificate, Some(get_certificate(40)));
    assert_eq!(
        store.snapshots.open_latest(40).unwrap().unwrap().read_chunk(0).unwrap(),
        create_state(100).1[0]
    );
    assert_finds_ids(&store.reader, 1..=40);
    grow_log(&mut store, 41..=50).unwrap();
    assert_holds_blocks(&store.reader, 1..=50);
}

#[test]
fn interrupted_backup_is_complete_or_cannot_be_opened() {
    let original = Disk::new_sealed(20);
    for success_count in 0.. {
        let disk = original.copy();
        disk.file_system.plan_fault(success_count, Fault::FailUntilCrash);
        let result = copy_log(&disk, DATA_DIRECTORY, "/backup");
        disk.file_system.crash(CrashMode::TearUnsynced);
        match disk.open_archive("/backup") {
            Ok(backup) => assert_holds_blocks(&backup, 1..=20),
            Err(error) => assert!(result.is_err() && matches!(error, StorageError::NoLog { .. }), "{error}"),
        }
        if result.is_ok() {
            break;
        }
    }
}
