//! Appending, recovery and the disk's condition.

use std::path::Path;
use std::sync::Arc;

use attestlog_storage::{CrashMode, Fault, StorageError, initialize_store, open_store};
use attestlog_types::record::{DiskCondition, Record};
use attestlog_types::testing::TestCluster;

use crate::fixture::*;

#[test]
fn first_disk_is_intact_at_the_genesis() {
    let store = Disk::new_initialized(1).open_store().unwrap();
    assert_eq!(store.recovered.disk, DiskCondition::Intact);
    assert_eq!(store.recovered.final_header, *get_genesis().get_header());
    assert_eq!(store.recovered.final_certificate, None);
    assert_eq!(store.reader.get_ranges(), []);
    store.reader.read_finality_proof(0).unwrap().verify(get_genesis().get_first_committee()).unwrap();
    assert!(matches!(store.reader.read_block(1), Err(StorageError::NotHeld { height: 1 })));
    assert_eq!(store.reader.find_height_by_position(0).unwrap(), None);
}

#[test]
fn block_and_vote_cost_one_write_and_one_sync_also_when_the_file_rolls() {
    let disk = Disk::new_initialized(1);
    let mut store = disk.open_store().unwrap();
    for height in 1..=100 {
        let count_before = disk.file_system.get_operation_count();
        append_final_blocks(&mut store, height..=height).unwrap();
        // The first block of format 2 also replaces the manifest.
        let is_migration = height > 1 && get_header(height).version > get_header(height - 1).version;
        assert_eq!(disk.file_system.get_operation_count() - count_before, if is_migration { 8 } else { 2 });
        run_maintenance(&store, 2).unwrap();
    }
    let file_count = disk.list_files(".journal").len();
    assert!((2..=4).contains(&file_count), "13 files were filled, and {file_count} exist");
}

#[test]
fn journal_file_grows_while_maintenance_does_not_run() {
    let disk = Disk::new_initialized(1);
    let mut store = disk.open_store().unwrap();
    append_final_blocks(&mut store, 1..=50).unwrap();
    assert_eq!(disk.list_files(".journal").len(), 1);
    assert_holds_blocks(&disk.restart(store, CrashMode::DropUnsynced).reader, 1..=50);
}

#[test]
fn spare_file_is_zeroed_only_while_batches_are_small() {
    let mut disk = Disk::new_initialized(1);
    disk.config.journal_file_bytes = 4 << 20;
    let mut store = disk.open_store().unwrap();
    let mut measure_zeroed_bytes = |value_bytes: usize, batch_count: usize| {
        for _ in 0..batch_count {
            store.writer.append(&[Record::Safety { key: 0, value: vec![1; value_bytes].into() }]).unwrap();
            store.writer.sync().unwrap();
        }
        let sum_lengths = || disk.file_system.list_all_files().iter().map(|(_, length)| length).sum::<u64>();
        let length_before = sum_lengths();
        run_maintenance(&store, 50).unwrap();
        sum_lengths() - length_before
    };
    assert!((1..1 << 20).contains(&measure_zeroed_bytes(512 << 10, 6)));
    assert!(measure_zeroed_bytes(8, 50) > 1 << 20);
}

#[test]
fn unsynced_records_are_readable_but_not_durable() {
    let disk = Disk::new_initialized(1);
    let mut store = disk.open_store().unwrap();
    append_final_blocks(&mut store, 1..=1).unwrap();
    store.writer.append(&[Record::Block(get_block(2)), Record::Finality(get_certificate(2))]).unwrap();
    assert!(store.writer.has_unsynced_records());
    assert_holds_blocks(&store.reader, 1..=2);
    store.maintenance.seal_all().unwrap();
    assert_eq!(store.reader.get_sealed_until().height, 1);
    assert_eq!(disk.restart(store, CrashMode::DropUnsynced).recovered.final_header, get_header(1));
}

#[test]
fn attested_block_survives_recycling_until_a_conflicting_one_is_final() {
    let disk = Disk::new_initialized(1);
    let mut store = disk.open_store().unwrap();
    grow_log(&mut store, 1..=10).unwrap();
    let rival = build_block(&get_header(10), 1);
    let rival_child = build_block(rival.get_header(), 0);
    let records = [rival.clone(), rival_child.clone(), rival.clone()].map(Record::Block);
    store.writer.append(&records).unwrap();
    store.writer.append(&[Record::Safety { key: 9, value: "lock".into() }]).unwrap();
    for _ in 0..40 {
        store.writer.append(&[create_vote(11)]).unwrap();
        store.writer.sync().unwrap();
        store.maintenance.seal_all().unwrap();
        run_maintenance(&store, 2).unwrap();
    }
    let mut store = disk.restart(store, CrashMode::TearUnsynced);
    assert_eq!(store.recovered.unfinalized_blocks, [rival, rival_child]);
    assert!(matches!(store.reader.read_block(11), Err(StorageError::NotHeld { height: 11 })));

    grow_log(&mut store, 11..=11).unwrap();
    let mut store = disk.restart(store, CrashMode::TearUnsynced);
    assert_eq!(store.recovered.unfinalized_blocks, []);
    grow_log(&mut store, 12..=60).unwrap();
    let store = disk.restart(store, CrashMode::TearUnsynced);
    assert_eq!(store.recovered.safety[&9], "lock");
    assert_holds_blocks(&store.reader, 1..=60);
}

#[test]
fn certificate_finalizes_ancestors_and_repeats_are_ignored() {
    let mut store = Disk::new_initialized(1).open_store().unwrap();
    let mut records: Vec<_> = (1..=5).map(get_block).map(Record::Block).collect();
    records.extend([Record::Finality(get_certificate(4)), create_checkpoint(3)]);
    store.writer.append(&records).unwrap();
    store.writer.sync().unwrap();
    store.writer.append(&records).unwrap();
    assert!(!store.writer.has_unsynced_records());
    assert_eq!(store.reader.get_final_height(), 4);
    assert_eq!(store.reader.read_finality_proof(1).unwrap().descendants.len(), 3);
    assert_holds_blocks(&store.reader, 1..=4);
}

#[test]
fn certificate_without_its_blocks_is_refused() {
    let mut store = Disk::new_initialized(1).open_store().unwrap();
    let records = [Record::Block(get_block(2)), Record::Finality(get_certificate(2))];
    let error = store.writer.append(&records).unwrap_err();
    assert_eq!(error.to_string(), "cannot finalize height 2: its ancestor at height 1 is not in the journal");
    let mismatch = Record::Checkpoint { header: get_header(8).into(), certificate: get_certificate(9) };
    assert!(matches!(store.writer.append(&[mismatch]), Err(StorageError::InvalidArgument(_))));
    assert_eq!(store.reader.get_final_height(), 0);
}

#[test]
fn empty_condition_lasts_until_a_safety_record_is_synced() {
    let disk = Disk::new_empty(1);
    let mut store = disk.open_store().unwrap();
    for height in 1..=40 {
        assert_eq!(store.recovered.disk, DiskCondition::Empty);
        store
            .writer
            .append(&[Record::Block(get_block(height)), Record::Finality(get_certificate(height))])
            .unwrap();
        store.writer.sync().unwrap();
        store.maintenance.seal_all().unwrap();
        store.writer.append(&[create_vote(height)]).unwrap();
        store = disk.restart(store, CrashMode::TearUnsynced);
    }
    append_final_blocks(&mut store, 41..=41).unwrap();
    assert_eq!(disk.restart(store, CrashMode::DropUnsynced).recovered.disk, DiskCondition::Intact);
}

#[test]
fn failed_write_or_sync_poisons_the_writer() {
    let faults: [fn(&Disk); 3] = [
        |disk| disk.file_system.plan_fault(0, Fault::FailOnce),
        |disk| disk.file_system.fail_next_sync(),
        |disk| disk.file_system.set_capacity(Some(0)),
    ];
    for inject_fault in faults {
        let disk = Disk::new_initialized(1);
        let mut store = disk.open_store().unwrap();
        append_final_blocks(&mut store, 1..=10).unwrap();
        inject_fault(&disk);
        assert!(matches!(append_final_blocks(&mut store, 11..=11), Err(StorageError::Io { .. })));
        disk.file_system.set_capacity(None);
        assert!(matches!(store.writer.sync(), Err(StorageError::Poisoned)));
        assert!(matches!(store.writer.append(&[create_vote(12)]), Err(StorageError::Poisoned)));
        let store = disk.restart(store, CrashMode::DropUnsynced);
        assert_eq!((store.recovered.disk, get_voted_height(&store)), (DiskCondition::Intact, 10));
    }
}

#[test]
fn batch_that_is_recovered_after_a_failed_sync_survives_a_power_loss() {
    let disk = Disk::new_initialized(1);
    let mut store = disk.open_store().unwrap();
    disk.file_system.fail_next_sync();
    append_final_blocks(&mut store, 1..=1).unwrap_err();
    for mode in [CrashMode::KeepUnsynced, CrashMode::DropUnsynced] {
        store = disk.restart(store, mode);
        assert_eq!((store.recovered.disk, get_voted_height(&store)), (DiskCondition::Intact, 1));
    }
}

#[test]
fn locked_used_or_foreign_directory_is_refused() {
    let disk = Disk::new_initialized(1);
    let (file_system, path) = (Arc::new(disk.file_system.clone()), Path::new(DATA_DIRECTORY));
    let reader = disk.open_store().unwrap().reader;
    assert!(matches!(disk.open_store(), Err(StorageError::Locked { .. })));
    drop(reader);
    let result = initialize_store(file_system.clone(), path, &get_genesis());
    assert!(matches!(result, Err(StorageError::NotEmpty { .. })));

    let other_genesis = TestCluster::new(&[1], 1, 1).genesis;
    let open_as_other = || open_store(file_system.clone(), path, other_genesis.clone(), disk.config.clone());
    assert!(matches!(open_as_other(), Err(StorageError::WrongCluster { .. })));
    disk.file_system.flip_bit(&path.join("manifest"), 0).unwrap();
    assert!(matches!(open_as_other(), Err(StorageError::WrongCluster { .. })));
}

#[test]
fn starts_that_write_nothing_share_one_file() {
    let disk = Disk::new_initialized(1);
    let mut store = disk.open_store().unwrap();
    append_final_blocks(&mut store, 1..=3).unwrap();
    for _ in 0..20 {
        store = disk.restart(store, CrashMode::TearUnsynced);
    }
    assert_eq!(disk.list_files(".journal").len(), 3);
    append_final_blocks(&mut store, 4..=6).unwrap();
    let store = disk.restart(store, CrashMode::DropUnsynced);
    assert_eq!((store.recovered.disk, get_voted_height(&store)), (DiskCondition::Intact, 6));
    assert_holds_blocks(&store.reader, 1..=6);
}
