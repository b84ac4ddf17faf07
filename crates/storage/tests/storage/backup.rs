//! Backup and restore.

use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};

use attestlog_storage::{
    BackupSummary, Completeness, CrashMode, DirectoryLock, Fault, File, FileSystem, MemoryFileSystem,
    OpenMode, Result, StorageError, copy_log,
};
use attestlog_types::epoch::EpochChain;
use attestlog_types::record::DiskCondition;

use crate::fixture::*;
use crate::retention::create_pruning_disk;

#[test]
fn restored_backup_holds_the_log_and_no_vote() {
    let disk = Disk::new_initialized(1);
    let mut store = disk.open_store().unwrap();
    grow_log(&mut store, 1..=30).unwrap();
    write_snapshot(&store, 25).unwrap();
    append_final_blocks(&mut store, 31..=40).unwrap();
    let expected = BackupSummary {
        has_state: true,
        source_height: None,
        first_height: 1,
        final_height: 40,
        snapshot_height: Some(25),
        missing_ranges: Vec::new(),
    };
    assert_eq!(disk.copy_log(DATA_DIRECTORY, "/backup").unwrap(), expected);
    assert!(matches!(disk.copy_log("/backup", DATA_DIRECTORY), Err(StorageError::Locked { .. })));
    assert!(matches!(disk.copy_log(DATA_DIRECTORY, "/backup"), Err(StorageError::NotEmpty { .. })));

    let new_disk = Disk::new_empty(2);
    for (path, _) in disk.file_system.list_all_files().iter().filter(|(path, _)| path.starts_with("/backup"))
    {
        new_disk.file_system.replace_file(path, disk.read_file(path));
    }
    assert_eq!(new_disk.copy_log("/backup", DATA_DIRECTORY).unwrap(), expected);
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
        let result = disk.copy_log(DATA_DIRECTORY, "/backup");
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

#[track_caller]
fn assert_incomplete(result: Result<BackupSummary>, expected_reason: &str) {
    let error = result.unwrap_err();
    assert!(
        matches!(&error, StorageError::Incomplete { reason, .. } if reason.contains(expected_reason)),
        "{error}"
    );
}

#[test]
fn backup_of_a_wiped_node_fails_until_it_has_backfilled() {
    let disk = Disk::new_empty(1);
    let mut store = disk.open_store().unwrap();
    assert_incomplete(disk.copy_log(DATA_DIRECTORY, "/backup"), "no final block");
    store.writer.append(&[create_checkpoint(200)]).unwrap();
    store.writer.sync().unwrap();
    import_blocks(&store, 150..=200).unwrap();
    assert_incomplete(disk.copy_log(DATA_DIRECTORY, "/backup"), "heights 1 to 149");

    let (file_system, source) = (Arc::new(disk.file_system.clone()), Path::new(DATA_DIRECTORY));
    let summary = copy_log(
        file_system,
        source,
        Path::new("/partial"),
        &EpochChain::new(get_genesis()),
        Completeness::AllowGaps,
    );
    assert_eq!(summary.unwrap().missing_ranges, [1..=149]);
    assert_incomplete(disk.copy_log("/partial", "/restored"), "heights 1 to 149");

    repair_log(&store);
    disk.copy_log(DATA_DIRECTORY, "/backup").unwrap();
    assert_holds_blocks(&disk.open_archive("/backup").unwrap(), 1..=200);
}

#[test]
fn restore_fails_and_leaves_nothing_if_any_file_of_a_pruned_backup_is_missing_or_damaged() {
    let original = create_pruning_disk(false);
    let store = original.open_store().unwrap();
    write_snapshot(&store, 150).unwrap();
    run_maintenance(&store, 1_000).unwrap();
    assert!(original.copy_log(DATA_DIRECTORY, "/backup").unwrap().first_height > 1);
    let files = original.file_system.list_all_files();
    for (path, length) in files.iter().filter(|(path, _)| path.starts_with("/backup")) {
        for bit_index in [None, Some(0), Some(8 * length - 1)] {
            let disk = original.copy();
            match bit_index {
                None => disk.file_system.remove_file(path).unwrap(),
                Some(bit_index) => disk.file_system.flip_bit(path, bit_index).unwrap(),
            }
            assert!(disk.copy_log("/backup", "/restored").is_err(), "{path:?}, bit {bit_index:?}");
            assert!(disk.file_system.list_all_files().iter().all(|(path, _)| !path.starts_with("/restored")));
        }
    }
}

#[test]
fn backup_that_filled_its_disk_can_be_repeated() {
    let disk = Disk::new_sealed(200);
    let files = disk.file_system.list_all_files();
    disk.file_system.set_capacity(Some(files.iter().map(|(_, length)| length).sum::<u64>() + 30_000));
    assert!(matches!(disk.copy_log(DATA_DIRECTORY, "/backup"), Err(StorageError::Io { .. })));
    assert_eq!(disk.file_system.list_all_files(), files);
    disk.file_system.set_capacity(None);
    disk.copy_log(DATA_DIRECTORY, "/backup").unwrap();
    assert_holds_blocks(&disk.open_archive("/backup").unwrap(), 1..=200);
}

/// Calls `before_open` before each file is opened.
struct ObservedFileSystem<F> {
    inner: MemoryFileSystem,
    before_open: Mutex<F>,
}

impl<F: FnMut() + Send> FileSystem for ObservedFileSystem<F> {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        self.before_open.lock().unwrap()();
        self.inner.open_file(path, mode)
    }
    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.inner.create_directory(path)
    }
    fn list_files(&self, path: &Path) -> io::Result<Vec<String>> {
        self.inner.list_files(path)
    }
    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.inner.rename_file(from, to)
    }
    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.inner.remove_file(path)
    }
    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.inner.sync_directory(path)
    }
    fn lock_directory(&self, path: &Path) -> io::Result<Option<DirectoryLock>> {
        self.inner.lock_directory(path)
    }
}

#[test]
fn backup_restores_its_printed_height_when_the_node_seals_at_any_point_of_it() {
    let original = Disk::new_sealed(20);
    append_final_blocks(&mut original.open_store().unwrap(), 21..=23).unwrap();
    let mut final_heights = Vec::new();
    for (open_index, last_height) in (0..24).flat_map(|index| [(index, 26), (index, 90)]) {
        let disk = original.copy();
        let mut store = disk.open_store().unwrap();
        let mut open_indexes = 0..;
        let before_open = Mutex::new(move || {
            if open_indexes.next() == Some(open_index) {
                append_final_blocks(&mut store, 24..=last_height).unwrap();
                run_maintenance(&store, 1_000).unwrap();
            }
        });
        let file_system = Arc::new(ObservedFileSystem { inner: disk.file_system.clone(), before_open });
        let backup = copy_log(
            file_system,
            Path::new(DATA_DIRECTORY),
            Path::new("/backup"),
            &EpochChain::new(get_genesis()),
            Completeness::Whole,
        );
        let final_height = backup.unwrap().final_height;
        let restored_height = disk.copy_log("/backup", "/restored").unwrap().final_height;
        assert_eq!(restored_height, final_height, "open_index {open_index}, last_height {last_height}");
        assert_holds_blocks(&disk.open_archive("/restored").unwrap(), 1..=final_height);
        final_heights.push(final_height);
    }
    assert!(final_heights.contains(&23) && final_heights.contains(&90), "{final_heights:?}");
}

#[test]
fn node_never_starts_from_a_part_of_an_interrupted_restore_and_a_second_restore_completes_it() {
    let original = Disk::new_sealed(60);
    original.copy_log(DATA_DIRECTORY, "/backup").unwrap();
    let files = original.file_system.list_all_files();
    for success_count in 0.. {
        let disk = Disk::new_empty(success_count);
        for (path, _) in files.iter().filter(|(path, _)| path.starts_with("/backup")) {
            disk.file_system.replace_file(path, original.read_file(path));
        }
        disk.file_system.plan_fault(success_count, Fault::FailUntilCrash);
        let result = disk.copy_log("/backup", DATA_DIRECTORY);
        disk.file_system.crash(CrashMode::TearUnsynced);
        let final_height = disk.copy().open_store().map_or(0, |store| store.reader.get_final_height());
        if final_height == 0 && result.is_err() {
            disk.copy_log("/backup", DATA_DIRECTORY).unwrap();
        }
        assert_holds_blocks(&disk.open_store().unwrap().reader, 1..=60);
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn restore_with_gaps_copies_every_readable_block_whichever_file_is_damaged() {
    let original = Disk::new_sealed(100);
    write_snapshot(&original.open_store().unwrap(), 90).unwrap();
    original.copy_log(DATA_DIRECTORY, "/backup").unwrap();
    let (files, epochs) = (original.file_system.list_all_files(), EpochChain::new(get_genesis()));
    for (path, length) in files.iter().filter(|(path, _)| path.starts_with("/backup")) {
        for bit_index in [0, 4 * length, 8 * length - 1] {
            let disk = original.copy();
            disk.file_system.flip_bit(path, bit_index).unwrap();
            let (file_system, source) = (Arc::new(disk.file_system.clone()), Path::new("/backup"));
            let summary =
                copy_log(file_system, source, Path::new("/restored"), &epochs, Completeness::AllowGaps);
            let (missing_ranges, restored) =
                (summary.unwrap().missing_ranges, disk.open_archive("/restored").unwrap());
            restored.verify_checksums().unwrap();
            let backup = disk.open_archive("/backup").ok();
            for height in 1..=100 {
                let is_readable = backup.as_ref().is_none_or(|backup| backup.read_block(height).is_ok());
                assert_eq!(restored.read_block(height).is_ok(), is_readable, "{path:?}, height {height}");
                assert_ne!(missing_ranges.iter().any(|range| range.contains(&height)), is_readable);
            }
        }
    }
}

fn copy_with(disk: &Disk, from: &str, to: &str, completeness: Completeness) -> Result<BackupSummary> {
    let (file_system, epochs) = (Arc::new(disk.file_system.clone()), EpochChain::new(get_genesis()));
    copy_log(file_system, Path::new(from), Path::new(to), &epochs, completeness)
}

#[test]
fn restore_of_a_damaged_backup_ends_where_its_state_does_or_says_that_it_has_none() {
    let original = create_pruning_disk(false);
    let store = original.open_store().unwrap();
    write_snapshot(&store, 150).unwrap();
    run_maintenance(&store, 2_000).unwrap();
    original.copy_log(DATA_DIRECTORY, "/backup").unwrap();
    drop(store);
    let mut outcomes = std::collections::BTreeSet::new();
    for (path, length) in original.file_system.list_all_files() {
        for offset in (0..length).step_by(700).filter(|_| path.starts_with("/backup/segments")) {
            let disk = original.copy();
            disk.list_files("").iter().for_each(|path| disk.file_system.remove_file(path).unwrap());
            disk.file_system.flip_bit(&path, 8 * offset).unwrap();
            let summary = copy_with(&disk, "/backup", DATA_DIRECTORY, Completeness::Executable).unwrap();
            let (reader, height) = (disk.open_store().unwrap().reader, summary.final_height);
            assert_eq!((reader.get_final_height(), reader.get_stored_height()), (height, height));
            assert_eq!(summary.source_height, Some(200).filter(|_| height < 200));
            let is_executable = height >= 150 && (140..=height).all(|it| reader.read_block(it).is_ok());
            assert!(is_executable || !summary.has_state, "{path:?} at {offset}: {summary:?}");
            outcomes.insert((summary.has_state, height < 200));
        }
    }
    assert!(outcomes.contains(&(true, true)) && !outcomes.contains(&(false, true)), "{outcomes:?}");
}

#[test]
fn backup_may_lack_exactly_the_accepted_losses_if_it_has_a_state() {
    let disk = Disk::new_empty(1);
    let mut store = disk.open_store().unwrap();
    store.writer.append(&[create_checkpoint(200)]).unwrap();
    store.writer.sync().unwrap();
    import_blocks(&store, 50..=200).unwrap();
    let back_up = |losses| copy_with(&disk, DATA_DIRECTORY, "/backup", Completeness::ExceptLosses(&[losses]));
    assert_incomplete(back_up(1..=49), "no snapshot");
    write_snapshot(&store, 200).unwrap();
    assert_incomplete(back_up(1..=40), "heights 41 to 49");
    assert_eq!(back_up(1..=49).unwrap().missing_ranges, [1..=49]);
}

#[test]
fn whole_backup_needs_the_id_window_of_its_snapshot() {
    let mut disk = Disk::new_empty(1);
    disk.config.retention = crate::retention::create_pruning_disk(false).config.retention;
    let mut store = disk.open_store().unwrap();
    store.writer.append(&[create_checkpoint(200)]).unwrap();
    store.writer.sync().unwrap();
    import_blocks(&store, 198..=200).unwrap();
    write_snapshot(&store, 200).unwrap();
    store.reader.set_gap_assessment(attestlog_storage::GapAssessment {
        settled_ranges: vec![1..=197],
        ..Default::default()
    });
    run_maintenance(&store, 1).unwrap();
    assert_incomplete(copy_with(&disk, DATA_DIRECTORY, "/backup", Completeness::Whole), "id window");
    assert_eq!(store.reader.find_loadable_height().unwrap(), 0);
    import_blocks(&store, 150..=197).unwrap();
    assert_eq!(store.reader.find_loadable_height().unwrap(), 200);
}

#[test]
fn copy_ends_at_a_certified_block_up_to_the_given_height() {
    for last_height in [100, 177, 200, 999] {
        let disk = Disk::new_sealed(200);
        let summary = copy_with(&disk, DATA_DIRECTORY, "/copy", Completeness::UpTo(last_height)).unwrap();
        let (reader, height) = (disk.open_archive("/copy").unwrap(), summary.final_height);
        assert!(
            (last_height.min(200) - 9..=last_height).contains(&height) && summary.has_state,
            "{summary:?}"
        );
        assert_eq!((reader.get_final_height(), reader.get_stored_height()), (height, height));
        assert_holds_blocks(&reader, 1..=height);
    }
    let disk = Disk::new_sealed(200);
    write_snapshot(&disk.open_store().unwrap(), 150).unwrap();
    assert_incomplete(
        copy_with(&disk, DATA_DIRECTORY, "/copy", Completeness::UpTo(100)),
        "no certified block",
    );
}

#[test]
fn restore_with_a_damaged_snapshot_does_not_end_at_an_old_gap() {
    let disk = Disk::new_sealed(20);
    let mut store = disk.open_store().unwrap();
    store.writer.append(&[create_checkpoint(100)]).unwrap();
    grow_log(&mut store, 101..=200).unwrap();
    write_snapshot(&store, 200).unwrap();
    drop(store);
    disk.file_system.flip_bit(&disk.list_files(".snapshot")[0], 9).unwrap();
    let summary = copy_with(&disk, DATA_DIRECTORY, "/restored", Completeness::Executable).unwrap();
    assert_eq!((summary.final_height, summary.has_state), (200, false));
}
