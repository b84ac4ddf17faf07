//! The recorded times of a recovery are exactly a pause of the log.

use std::ops::RangeInclusive;

use attestlog_types::Header;
use attestlog_types::record::Record;

use super::*;

fn get_time_us(height: u64) -> u64 {
    get_header(height).timestamp_us
}

fn get_pause_us(height: u64) -> RangeInclusive<u64> {
    get_time_us(height) + 1..=get_time_us(height + 1) - 1
}

/// Appends 100 blocks, of which the first is `pause_us` late, and a snapshot. Returns the first one's header.
fn resume_log(store: &mut Store, pause_us: u64) -> Header {
    let (mut header, first_height) = (store.reader.get_final_header(), store.reader.get_final_height() + 1);
    for index in 0..100 {
        let block = build_block(&header, if index == 0 { pause_us } else { 0 });
        header = *block.get_header();
        let finality = Record::Finality(CLUSTER.certify_header(&header));
        store.writer.append(&[Record::Block(block), finality]).unwrap();
        store.writer.sync().unwrap();
    }
    let (manifest, chunks) = create_state(100);
    let mut snapshot = store.snapshots.begin(header, manifest).unwrap();
    snapshot.add_chunk(&chunks[0]).and_then(|()| snapshot.commit()).unwrap();
    store.reader.read_header(first_height).unwrap()
}

#[test]
fn recovery_records_the_pause_of_the_log_whatever_its_clock_and_its_base() {
    let pause_us = 500_000;
    let (last_us, now_us) = (get_time_us(200), get_time_us(200) + pause_us);
    // A right, a slow and a fast clock, and a base below the blocks that the log keeps.
    for (kept_us, now_us) in
        [(last_us, now_us), (last_us, 0), (last_us, now_us + 5_000_001), (get_time_us(9), now_us)]
    {
        let disk = create_pruning_disk(None);
        let mut store = disk.open_store().unwrap();
        store.maintenance.record_recovery(kept_us, now_us).unwrap();
        let child = resume_log(&mut store, pause_us);
        let kept_times_us =
            Vec::from_iter((1..=300).map(|it| store.reader.read_header(it).unwrap().timestamp_us));
        run_maintenance(&store, 3_000).unwrap();
        assert!(store.reader.get_pruned_height() > child.height);
        let times_us = disk.restart(store, CrashMode::DropUnsynced).reader.list_replaced_times();
        assert!(times_us.contains(&(last_us + 1..=child.timestamp_us - 1)), "{times_us:?}");
        assert!(kept_times_us.iter().all(|time_us| times_us.iter().all(|it| !it.contains(time_us))));
    }
}

#[test]
fn pruning_records_the_pause_of_a_recovery_by_an_earlier_release() {
    let disk = create_pruning_disk(None);
    let mut store = disk.open_store().unwrap();
    let child = resume_log(&mut store, 3_000_000);
    run_maintenance(&store, 3_000).unwrap();
    let times_us = disk.restart(store, CrashMode::DropUnsynced).reader.list_replaced_times();
    assert_eq!(times_us, [get_time_us(200) + 1..=child.timestamp_us - 1]);
}

/// Known limit: nothing is left that tells the two logs apart.
#[test]
#[should_panic(expected = "no time is recorded")]
fn recovery_whose_blocks_an_earlier_release_has_pruned_is_known() {
    let disk = create_pruning_disk(None);
    let mut store = disk.open_store().unwrap();
    resume_log(&mut store, 3_000_000);
    run_maintenance(&store, 3_000).unwrap();
    drop(store);
    // That release writes no such file.
    disk.file_system.remove_file(&disk.list_files("replaced-times")[0]).unwrap();
    let store = disk.open_store().unwrap();
    run_maintenance(&store, 2_000).unwrap();
    assert!(!store.reader.list_replaced_times().is_empty(), "no time is recorded");
}

/// No hash links the archived heights 1 to 200 to the log.
fn create_store_with_unlinked_archive() -> Store {
    let disk = create_pruning_disk(Some("/archive"));
    let mut store = disk.open_store().unwrap();
    store.writer.append(&[create_checkpoint(300)]).unwrap();
    store.reader.set_accepted_losses(vec![201..=300]);
    grow_log(&mut store, 301..=350).unwrap();
    write_snapshot(&store, 350).unwrap();
    run_maintenance(&store, 3_000).unwrap();
    store
}

/// Known limit: the times of one peer count only while it states them, because it may lie.
#[test]
#[should_panic(expected = "the replaced archive is stated")]
fn unlinked_archive_stays_withdrawn_after_the_only_node_that_knows_of_the_recovery_has_stopped() {
    let store = create_store_with_unlinked_archive();
    let is_stated_with = |times_us| {
        store.reader.set_stated_times(times_us);
        run_maintenance(&store, 2_000).unwrap();
        store.reader.read_holdings().stores_any(&(1..=200))
    };
    assert!(!is_stated_with(vec![get_time_us(150) + 1..=get_time_us(160)]));
    assert!(!is_stated_with(Vec::new()), "the replaced archive is stated");
}

#[test]
fn one_statement_withdraws_an_unlinked_archive_and_only_a_recorded_time_stops_pruning() {
    let mut store = create_store_with_unlinked_archive();
    let is_stated = |store: &Store| store.reader.read_holdings().stores_any(&(1..=200));
    store.maintenance.add_replaced_times([get_pause_us(100)]).unwrap();
    run_maintenance(&store, 2_000).unwrap();
    assert!(is_stated(&store));

    // The last block of the archived range follows these times.
    let times_us = get_time_us(150) + 1..=get_time_us(160);
    store.reader.set_stated_times(vec![times_us.clone()]);
    grow_log(&mut store, 351..=400).unwrap();
    [399, 400].into_iter().for_each(|height| write_snapshot(&store, height).unwrap());
    run_maintenance(&store, 3_000).unwrap();
    assert!(!is_stated(&store));
    assert!(store.reader.read_block(350).is_err());

    store.maintenance.add_replaced_times([times_us]).unwrap();
    run_maintenance(&store, 2_000).unwrap();
    let problems = store.reader.list_maintenance_problems().join("; ");
    assert!(problems.contains("holds another block") && problems.contains("151"), "{problems}");
}

#[test]
fn archive_keeps_the_replaced_times() {
    let disk = create_pruning_disk(Some("/archive"));
    let store = disk.open_store().unwrap();
    store.maintenance.add_replaced_times([5..=9]).unwrap();
    write_snapshot(&store, 150).unwrap();
    run_maintenance(&store, 2_000).unwrap();
    assert_eq!(disk.open_archive("/archive").unwrap().read_holdings().replaced_times_us, [5..=9]);
}

#[test]
fn backup_keeps_the_instants_and_the_longest_pauses() {
    let disk = Disk::new_sealed(20);
    let pauses_us = Vec::from_iter((1..=300).map(|it| 1_000 * it..=1_001 * it));
    let times_us = pauses_us.iter().cloned().chain([7..=7]);
    disk.open_store().unwrap().maintenance.add_replaced_times(times_us).unwrap();
    disk.copy_log(DATA_DIRECTORY, "/backup").unwrap();
    let times_us = disk.open_archive("/backup").unwrap().read_holdings().replaced_times_us;
    assert_eq!(times_us, [&[7..=7], &pauses_us[45..]].concat());
}
