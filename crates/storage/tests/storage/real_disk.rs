//! The operating system's file system, with the writer, the maintenance and readers in parallel.

use std::sync::Arc;

use attestlog_storage::{
    Completeness, RealFileSystem, StorageConfig, StorageError, copy_log, initialize_store, open_archive,
    open_store,
};
use attestlog_types::epoch::EpochChain;
use attestlog_types::record::DiskCondition;

use crate::fixture::*;

#[test]
fn reads_archives_and_backups_are_correct_while_the_log_grows() {
    let root = tempfile::tempdir().unwrap();
    let (file_system, path) = (Arc::new(RealFileSystem), root.path().join("nodes/data"));
    let config = StorageConfig { cache_bytes: 0, ..StorageConfig::new_small(1) };
    let open = || open_store(file_system.clone(), &path, get_genesis(), config.clone());
    initialize_store(file_system.clone(), &path, &get_genesis()).unwrap();
    let mut store = open().unwrap();
    assert!(matches!(open(), Err(StorageError::Locked { .. })));

    grow_log(&mut store, 1..=1).unwrap();
    let (reader, maintenance) = (store.reader.clone(), store.maintenance.clone());
    std::thread::scope(|scope| {
        let writer = scope.spawn(move || grow_log(&mut store, 2..=CHAIN_LENGTH).unwrap());
        while !writer.is_finished() {
            maintenance.run_step().unwrap();
            let final_height = reader.get_final_height();
            assert_holds_blocks(&reader, final_height.saturating_sub(20) + 1..=final_height);
            let archive = open_archive(&path, get_genesis()).unwrap();
            assert!(archive.get_final_height() + 1 >= final_height);
            let backup_directory = tempfile::tempdir_in(root.path()).unwrap();
            let summary = copy_log(
                file_system.clone(),
                &path,
                backup_directory.path(),
                &EpochChain::new(get_genesis()),
                Completeness::Whole,
            )
            .unwrap();
            let backup = open_archive(backup_directory.path(), get_genesis()).unwrap();
            assert_holds_blocks(&backup, 1..=summary.final_height);
            assert_holds_blocks(&archive, 1..=archive.get_final_height());
        }
    });
    drop((reader, maintenance));

    let store = open().unwrap();
    assert_eq!((store.recovered.disk, get_voted_height(&store)), (DiskCondition::Intact, CHAIN_LENGTH));
    write_snapshot(&store, CHAIN_LENGTH).unwrap();
    assert_holds_blocks(&store.reader, 1..=CHAIN_LENGTH);
    store.reader.verify_checksums().unwrap();
}
