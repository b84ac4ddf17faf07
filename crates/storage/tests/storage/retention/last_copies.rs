//! A node states only the copies that it has checked, and discards none because of a read error.

use std::sync::Arc;

use attestlog_storage::{Completeness, copy_log};
use attestlog_types::holdings::count_heights;
use attestlog_types::record::Record;

use super::*;

fn create_archiving_store() -> (Disk, Store) {
    let disk = create_pruning_disk(Some("/archive"));
    let store = disk.open_store().unwrap();
    write_snapshot(&store, 150).unwrap();
    run_maintenance(&store, 2_000).unwrap();
    assert!(store.reader.get_pruned_height() > 50);
    (disk, store)
}

fn list_archived_files(disk: &Disk) -> Vec<PathBuf> {
    let paths = disk.file_system.list_all_files().into_iter().map(|(path, _)| path);
    paths.filter(|path| path.starts_with("/archive/segments")).collect()
}

fn join_problems(store: &Store) -> String {
    store.reader.list_maintenance_problems().join("; ")
}

#[test]
fn read_outage_removes_no_snapshot_and_no_block() {
    for restarts in [false, true] {
        let disk = Disk::new_sealed(200);
        let mut store = disk.open_store().unwrap();
        [150, 200].into_iter().for_each(|height| write_snapshot(&store, height).unwrap());
        disk.file_system.set_read_failure(true);
        (0..2_000).for_each(|_| drop(store.maintenance.run_step()));
        assert_eq!(store.reader.read_holdings().held_ranges, []);
        assert_eq!(store.reader.read_holdings().unreadable_ranges, [1..=200]);
        assert!(!store.snapshots.has_readable_snapshot(0).unwrap());
        assert!(join_problems(&store).contains(".snapshot") && join_problems(&store).contains(".damaged"));
        disk.file_system.set_read_failure(false);
        if restarts {
            store = disk.restart(store, CrashMode::DropUnsynced);
        }
        run_maintenance(&store, 5_000).unwrap();
        assert_eq!(store.snapshots.list_heights().unwrap(), [150, 200]);
        assert_holds_blocks(&store.reader, 1..=200);
        assert_finds_ids(&store.reader, 1..=200);
        assert_eq!((join_problems(&store), disk.list_files(".damaged")), (String::new(), Vec::new()));
    }
}

#[test]
fn deleted_segment_leaves_the_holdings_before_a_scrub() {
    let mut disk = Disk::new_sealed(200);
    disk.config.scrub_interval = Duration::MAX;
    let store = disk.open_store().unwrap();
    disk.file_system.remove_file(&disk.list_files(".segment")[0]).unwrap();
    run_maintenance(&store, 50).unwrap();
    assert!(!store.reader.read_holdings().stores_any(&(1..=1)));
}

#[test]
fn deleted_or_damaged_archive_file_is_reported_and_not_stated_until_it_returns() {
    for is_deleted in [false, true] {
        let (disk, store) = create_archiving_store();
        let path = &list_archived_files(&disk)[0];
        let content = disk.read_file(path);
        match is_deleted {
            true => disk.file_system.remove_file(path).unwrap(),
            false => disk.file_system.flip_bit(path, 9).unwrap(),
        }
        run_maintenance(&store, 2_000).unwrap();
        assert!(!store.reader.read_holdings().stores_any(&(1..=1)));
        assert!(join_problems(&store).contains("/archive"), "{}", join_problems(&store));
        disk.file_system.replace_file(path, content);
        run_maintenance(&store, 2_000).unwrap();
        assert_eq!(store.reader.read_holdings().archived_ranges, [1..=store.reader.get_pruned_height()]);
        assert_eq!(join_problems(&store), "");
    }
}

#[test]
fn archive_file_that_is_lost_before_a_restart_is_reported_and_refilled() {
    for index in [0, 1] {
        let (disk, store) = create_archiving_store();
        let pruned_height = store.reader.get_pruned_height();
        disk.file_system.remove_file(&list_archived_files(&disk)[index]).unwrap();
        drop(store);
        let store = disk.open_store().unwrap();
        run_maintenance(&store, 100).unwrap();
        assert!(join_problems(&store).contains("have disappeared"), "{}", join_problems(&store));
        let lost_ranges = store.reader.list_missing_ranges();
        assert_eq!((lost_ranges.len(), &lost_ranges), (1, &store.reader.read_holdings().unreadable_ranges));
        let blocks: Vec<_> = lost_ranges[0].clone().map(|height| get_block(height).as_ref().into()).collect();
        let certificate = CLUSTER.certify_header(&get_header(*lost_ranges[0].end()));
        assert_eq!(
            store.reader.read_block_hash(certificate.vote.height).unwrap(),
            certificate.vote.block_hash
        );
        store.maintenance.import_history(&blocks, &[], None).unwrap();
        run_maintenance(&store, 2_000).unwrap();
        assert_eq!(store.reader.read_holdings().archived_ranges, [1..=pruned_height]);
        assert_eq!((join_problems(&store), store.reader.get_pruned_height()), (String::new(), pruned_height));
    }
}

#[test]
fn archive_file_that_is_lost_before_its_first_listing_is_reported() {
    let disk = create_pruning_disk(Some("/archive"));
    let store = disk.open_store().unwrap();
    run_maintenance(&store, 1).unwrap();
    write_snapshot(&store, 150).unwrap();
    while store.reader.get_pruned_height() == 0 {
        run_maintenance(&store, 1).unwrap();
    }
    disk.file_system.remove_file(&list_archived_files(&disk)[0]).unwrap();
    drop(store);
    for is_accepted in [true, false] {
        let store = disk.copy().open_store().unwrap();
        let pruned_height = store.reader.get_pruned_height();
        store.reader.set_accepted_losses(Vec::from_iter(is_accepted.then_some(1..=pruned_height)));
        run_maintenance(&store, 1).unwrap();
        let first_missing_height = store.reader.list_missing_ranges().first().map(|range| *range.start());
        assert_eq!(first_missing_height, (!is_accepted).then_some(1));
    }
}

#[test]
fn archived_blocks_are_read_from_any_height_down() {
    let (_disk, store) = create_archiving_store();
    for last_height in 0..=store.reader.get_pruned_height() {
        let blocks = store.reader.iter_archived_blocks(last_height).map(|(bytes, _)| bytes);
        assert!(blocks.eq((1..=last_height).rev().map(|height| get_block(height).as_bytes().clone())));
    }
    assert_eq!(store.reader.iter_archived_blocks(u64::MAX).count(), 0);
}

#[test]
fn archive_of_a_replaced_log_is_neither_stated_nor_extended() {
    let (disk, store) = create_archiving_store();
    let archived_files = list_archived_files(&disk);
    drop(store);
    wipe_data_directory(&disk);
    let mut store = disk.open_store().unwrap();
    grow_log(&mut store, 1..=20).unwrap();
    assert!(!store.reader.read_holdings().stores_any(&(21..=200)));
    let mut header = get_header(20);
    for _ in 21..=300 {
        let block = build_block(&header, 1);
        header = *block.get_header();
        store
            .writer
            .append(&[Record::Block(block), Record::Finality(CLUSTER.certify_header(&header))])
            .unwrap();
        store.writer.sync().unwrap();
    }
    let (manifest, chunks) = create_state(100);
    let mut snapshot = store.snapshots.begin(header, manifest).unwrap();
    snapshot.add_chunk(&chunks[0]).and_then(|()| snapshot.commit()).unwrap();
    (0..3_000).for_each(|_| drop(store.maintenance.run_step()));
    assert!(
        join_problems(&store).contains("pruning cannot proceed: the archive /archive holds another block")
    );
    assert_eq!((store.reader.get_pruned_height(), list_archived_files(&disk)), (0, archived_files));
    assert_eq!(store.reader.read_holdings().archived_ranges, []);
}

#[test]
fn log_that_is_not_extended_or_has_a_fork_stays_out_of_the_archive() {
    for has_fork in [false, true] {
        let disk = create_pruning_disk(Some("/archive"));
        let mut store = disk.open_store().unwrap();
        store.maintenance.delay_archiving();
        write_snapshot(&store, 150).unwrap();
        run_maintenance(&store, 2_000).unwrap();
        assert_eq!(list_archived_files(&disk).len(), 0);
        grow_log(&mut store, 201..=201).unwrap();
        if has_fork {
            store.reader.record_fork(201);
        }
        run_maintenance(&store, 2_000).unwrap();
        assert_eq!(list_archived_files(&disk).is_empty(), has_fork);
    }
}

/// Known limit: the node needs the space before it can hear of a restore, and may delete no block without its archive.
#[test]
#[should_panic(expected = "unconfirmed blocks are archived")]
fn log_that_is_not_extended_stays_out_of_the_archive_on_a_full_disk() {
    let mut disk = create_pruning_disk(Some("/archive"));
    write_snapshot(&disk.open_store().unwrap(), 150).unwrap();
    // The start needs a journal file that is longer than the free space, in which the archive's copies fit.
    let used_bytes: u64 = disk.file_system.list_all_files().iter().map(|(_, length)| length).sum();
    disk.config.journal_file_bytes = (2 * used_bytes).next_multiple_of(4_096);
    disk.file_system.set_capacity(Some(2 * used_bytes));
    drop(disk.open_store());
    assert!(list_archived_files(&disk).is_empty(), "unconfirmed blocks are archived");
}

#[test]
fn archive_stays_stated_after_its_last_block_below_a_gap_is_pruned() {
    let disk = create_pruning_disk(Some("/archive"));
    let mut store = disk.open_store().unwrap();
    store.writer.append(&[create_checkpoint(300)]).unwrap();
    grow_log(&mut store, 301..=400).unwrap();
    write_snapshot(&store, 400).unwrap();
    run_maintenance(&store, 3_000).unwrap();
    assert!(store.reader.read_block(200).is_err());
    assert_eq!(store.reader.read_holdings().archived_ranges[0], 1..=200);
}

#[test]
fn backfill_of_an_empty_archive_passes_through_the_data_directory() {
    let disk = create_pruning_disk(Some("/archive"));
    wipe_data_directory(&disk);
    let mut store = disk.open_store().unwrap();
    store.writer.append(&[create_checkpoint(300)]).unwrap();
    grow_log(&mut store, 301..=400).unwrap();
    write_snapshot(&store, 400).unwrap();
    for last_height in (1..=30).rev().map(|index| 10 * index) {
        assert_eq!(store.reader.list_missing_ranges(), [1..=last_height]);
        store.reader.read_header(last_height + 1).expect("the backfill needs the child's hash");
        import_blocks(&store, last_height - 9..=last_height).unwrap();
        assert!(count_heights(&store.reader.read_holdings().held_ranges) <= 120);
        store = disk.restart(store, CrashMode::DropUnsynced);
    }
    run_maintenance(&store, 2_000).unwrap();
    let archive = disk.open_archive("/archive").unwrap();
    assert!(
        archive.get_final_height() > 300 && archive.get_final_height() == store.reader.get_pruned_height()
    );
    assert_holds_blocks(&archive, 1..=archive.get_final_height());
}

#[test]
fn archive_of_downloaded_segments_ends_with_a_certificate() {
    for is_backfill_complete in [false, true] {
        let disk = create_pruning_disk(Some("/archive"));
        wipe_data_directory(&disk);
        let mut store = disk.open_store().unwrap();
        store.writer.append(&[create_checkpoint(200)]).unwrap();
        store.writer.sync().unwrap();
        write_snapshot(&store, 200).unwrap();
        for last_height in (if is_backfill_complete { 1 } else { 5 }..=10).rev().map(|index| 20 * index) {
            let blocks = (last_height - 19..=last_height).map(|height| get_block(height).as_ref().into());
            let certificates = [get_certificate(last_height - 7)];
            store.maintenance.import_history(&Vec::from_iter(blocks), &certificates, None).unwrap();
        }
        run_maintenance(&store, 3_000).unwrap();
        let first_held_height = store.reader.get_ranges().last().unwrap().first_height;
        assert!(first_held_height > 150);
        if is_backfill_complete {
            assert!(disk.open_archive("/archive").unwrap().get_final_height() >= first_held_height);
        }
        let (source, destination) = ("/archive".as_ref(), "/copy".as_ref());
        let (file_system, epochs) = (Arc::new(disk.file_system.clone()), store.reader.get_epochs());
        let summary = copy_log(file_system, source, destination, &epochs, Completeness::AllowGaps).unwrap();
        assert!(summary.final_height >= first_held_height, "{summary:?}");
    }
}

#[test]
fn archive_can_be_opened_before_the_first_segment_is_pruned() {
    let mut disk = create_pruning_disk(Some("/archive"));
    disk.config.retention.as_mut().unwrap().max_age = Duration::from_micros(210 * BLOCK_INTERVAL_US);
    let store = disk.open_store().unwrap();
    write_snapshot(&store, 200).unwrap();
    run_maintenance(&store, 2_000).unwrap();
    assert_holds_blocks(&store.reader, 1..=200);
    let archive = disk.open_archive("/archive").unwrap();
    assert!(archive.get_final_height() > 0);
    assert_holds_blocks(&archive, 1..=archive.get_final_height());
}

#[test]
fn block_is_archived_before_a_node_with_the_same_retention_may_prune_it() {
    let mut disk = create_pruning_disk(Some("/archive"));
    disk.config.retention.as_mut().unwrap().max_age = Duration::from_micros(150 * BLOCK_INTERVAL_US);
    let mut store = disk.open_store().unwrap();
    write_snapshot(&store, 200).unwrap();
    for height in 201..=280 {
        grow_log(&mut store, height..=height).unwrap();
        run_maintenance(&store, if height == 201 { 2_000 } else { 200 }).unwrap();
        let archived_ranges = store.reader.read_holdings().archived_ranges;
        assert!(archived_ranges[0].contains(&(height - 150)), "at {height}: {archived_ranges:?}");
        assert!(store.reader.read_block(height - 150).is_ok());
    }
}

/// Known limit: a segment that the oldest snapshot needs is not archived, so `history_at_risk` names its heights.
#[test]
#[should_panic(expected = "the expired block is not archived")]
fn expired_block_is_archived_although_the_oldest_snapshot_needs_it() {
    let mut disk = create_pruning_disk(Some("/archive"));
    disk.config.retention.as_mut().unwrap().max_age = Duration::from_micros(50 * BLOCK_INTERVAL_US);
    let mut store = disk.open_store().unwrap();
    write_snapshot(&store, 200).unwrap();
    grow_log(&mut store, 201..=400).unwrap();
    run_maintenance(&store, 3_000).unwrap();
    let holdings = store.reader.read_holdings();
    assert!(holdings.expired_height > 300 && holdings.archived_ranges[0].contains(&100), "{holdings:?}");
    assert!(holdings.archived_ranges[0].contains(&300), "the expired block is not archived");
}

#[test]
fn restored_node_backfills_what_its_archive_lacks() {
    let (mut disk, store) = create_archiving_store();
    let (archived_height, retention) = (store.reader.get_pruned_height(), disk.config.retention.clone());
    drop(store);
    disk.config.retention.as_mut().unwrap().archive_directory = None;
    let mut store = disk.open_store().unwrap();
    grow_log(&mut store, 201..=400).unwrap();
    [399, 400].into_iter().for_each(|height| write_snapshot(&store, height).unwrap());
    run_maintenance(&store, 2_000).unwrap();
    let first_height = disk.copy_log(DATA_DIRECTORY, "/backup").unwrap().first_height;
    drop(store);
    wipe_data_directory(&disk);
    disk.copy_log("/backup", DATA_DIRECTORY).unwrap();
    disk.config.retention = retention;
    assert_eq!(
        disk.open_store().unwrap().reader.list_missing_ranges(),
        [archived_height + 1..=first_height - 1]
    );
}

#[test]
fn accepted_loss_ends_below_the_first_later_block() {
    let store = archive_and_wipe(&create_pruning_disk(None));
    [1..=50, 120..=200].into_iter().for_each(|heights| import_blocks(&store, heights).unwrap());
    for (last_height, final_height, expected) in
        [(119, 119, 119), (150, 180, 150), (150, 130, 130), (150, 80, 50), (100, 30, 30)]
    {
        let timestamp_us = get_header(final_height).timestamp_us;
        assert_eq!(store.reader.find_last_common_height(last_height, timestamp_us).unwrap(), expected);
    }
}
