//! A failure at every operation of a run that rolls, seals, merges, imports, snapshots and prunes.

use std::time::Duration;

use attestlog_storage::{CrashMode, Fault, Result, RetentionConfig, Store};
use attestlog_types::record::{DiskCondition, Record};

use crate::fixture::*;
use crate::retention::set_archived_ranges;

const CHECKPOINT_HEIGHT: u64 = 45;
const FINAL_HEIGHT: u64 = 70;
/// The archive ends here.
const ARCHIVED_HEIGHT: u64 = 20;

/// What the store has confirmed as durable.
#[derive(Default)]
struct Confirmed {
    voted_height: u64,
    final_height: u64,
    snapshot_height: u64,
}

fn create_disk(seed: u64) -> Disk {
    let mut disk = Disk::new_initialized(seed);
    disk.config.seed = [1, 2];
    disk.config.retention = Some(RetentionConfig { max_age: Duration::from_secs(9), has_archives: true });
    disk
}

/// Continues from whatever `store` recovered. Heights 31 to 45 arrive by state sync and backfill.
fn run_workload(store: &mut Store, confirmed: &mut Confirmed) -> Result<()> {
    set_archived_ranges(store, &[1..=ARCHIVED_HEIGHT]);
    while store.reader.get_final_height() < FINAL_HEIGHT {
        let mut height = store.reader.get_final_height() + 1;
        if height == 31 {
            height = CHECKPOINT_HEIGHT;
            write_snapshot(store, height)?;
            import_blocks(store, 40..=height)?;
            store.writer.append(&[create_checkpoint(height)])?;
        } else {
            store.writer.append(&[Record::Block(get_block(height)), create_vote(height)])?;
            store.writer.sync()?;
            confirmed.voted_height = height;
            store.writer.append(&[Record::Finality(get_certificate(height))])?;
        }
        store.writer.sync()?;
        confirmed.final_height = height;
        if height.is_multiple_of(20) {
            write_snapshot(store, height)?;
            confirmed.snapshot_height = height;
        }
        run_maintenance(store, 6)?;
    }
    for heights in store.maintenance.list_missing_ranges() {
        import_blocks(store, heights)?;
    }
    run_maintenance(store, 200)
}

fn assert_recovered(store: &Store, confirmed: &Confirmed) {
    let recovered = &store.recovered;
    assert_eq!(recovered.disk, DiskCondition::Intact);
    assert!(get_voted_height(store) >= confirmed.voted_height);
    assert!(recovered.final_header.height >= confirmed.final_height);
    if get_voted_height(store) > recovered.final_header.height {
        assert_eq!(recovered.unfinalized_blocks, [get_block(get_voted_height(store))]);
    }
    let snapshot = store.snapshots.open_latest(recovered.final_header.height).unwrap();
    assert!(snapshot.map_or(0, |snapshot| snapshot.get_header().height) >= confirmed.snapshot_height);
    let missing_ranges = store.maintenance.list_missing_ranges();
    assert!(missing_ranges.iter().all(|heights| *heights == (31..=39)), "missing {missing_ranges:?}");
    store.reader.verify_checksums().unwrap();
}

/// Checks that the archive and the store together hold the whole chain.
fn assert_complete(store: &Store) {
    let ranges = store.reader.get_ranges();
    assert_eq!((ranges.len(), ranges[0].last_height), (1, FINAL_HEIGHT));
    assert_holds_blocks(&store.reader, ranges[0].get_heights());
    assert!(ranges[0].first_height <= ARCHIVED_HEIGHT + 1);
}

fn count_operations() -> u64 {
    let disk = create_disk(0);
    let mut store = disk.open_store().unwrap();
    run_workload(&mut store, &mut Confirmed::default()).unwrap();
    assert_complete(&store);
    assert!(store.reader.get_ranges()[0].first_height > 1, "the workload must prune");
    disk.file_system.get_operation_count()
}

/// Runs until the fault that follows `success_count` operations, then crashes.
fn run_until_crash(disk: &Disk, success_count: u64, mode: CrashMode, confirmed: &mut Confirmed) {
    disk.file_system.plan_fault(success_count, Fault::FailUntilCrash);
    if let Ok(mut store) = disk.open_store() {
        assert_recovered(&store, confirmed);
        let _ = run_workload(&mut store, confirmed);
    }
    disk.file_system.crash(mode);
}

fn check_crash_at_every_operation(first_mode: CrashMode) {
    for success_count in 0..count_operations() {
        let (disk, confirmed) = (create_disk(success_count), &mut Confirmed::default());
        run_until_crash(&disk, success_count, first_mode, confirmed);
        // The second crash hits the recovery or the work soon after it.
        run_until_crash(&disk, success_count % 47, CrashMode::TearUnsynced, confirmed);
        let mut store = disk.open_store().unwrap();
        assert_recovered(&store, confirmed);
        run_workload(&mut store, confirmed).unwrap();
        assert_complete(&store);
    }
}

#[test]
fn killed_process_loses_nothing_confirmed() {
    check_crash_at_every_operation(CrashMode::KeepUnsynced);
}

#[test]
fn power_loss_loses_nothing_confirmed() {
    check_crash_at_every_operation(CrashMode::DropUnsynced);
}

#[test]
fn torn_writes_lose_nothing_confirmed_and_are_not_damage() {
    check_crash_at_every_operation(CrashMode::TearUnsynced);
}

/// Batches this large stop the zeroing, so they extend new files and overwrite the records in recycled ones.
fn append_large_batches(store: &mut Store, confirmed: &mut Confirmed) -> Result<()> {
    for height in store.reader.get_final_height() + 1..=FINAL_HEIGHT {
        let padding = Record::Safety { key: VOTE_KEY + 1, value: vec![height as u8; 160 << 10].into() };
        store.writer.append(&[padding])?;
        append_final_blocks(store, height..=height)?;
        (confirmed.voted_height, confirmed.final_height) = (height, height);
        run_maintenance(store, 6)?;
    }
    Ok(())
}

#[test]
fn torn_writes_to_files_that_were_not_zeroed_lose_nothing_confirmed() {
    for success_count in (0..330).step_by(5) {
        let (mut disk, confirmed) = (Disk::new_initialized(success_count), &mut Confirmed::default());
        disk.config.journal_file_bytes = 1 << 20;
        let mut store = disk.open_store().unwrap();
        disk.file_system.plan_fault(success_count, Fault::FailUntilCrash);
        assert!(
            append_large_batches(&mut store, confirmed).is_err(),
            "no fault after {success_count} operations"
        );
        let mut store = disk.restart(store, CrashMode::TearUnsynced);
        assert_recovered(&store, confirmed);
        append_large_batches(&mut store, confirmed).unwrap();
        let store = disk.restart(store, CrashMode::TearUnsynced);
        assert_recovered(&store, confirmed);
        assert_holds_blocks(&store.reader, 1..=FINAL_HEIGHT);
    }
}

#[test]
fn work_continues_after_one_failed_operation_outside_the_journal() {
    for success_count in 0..count_operations() {
        let (disk, confirmed) = (create_disk(success_count), &mut Confirmed::default());
        disk.file_system.plan_fault(success_count, Fault::FailOnce);
        let Ok(mut store) = disk.open_store() else { continue };
        if run_workload(&mut store, confirmed).is_err() && store.writer.sync().is_ok() {
            run_workload(&mut store, confirmed).unwrap();
            assert_complete(&store);
        }
        assert_recovered(&disk.restart(store, CrashMode::TearUnsynced), confirmed);
    }
}

#[test]
fn same_seed_gives_the_same_disk() {
    let run_seed = |seed| {
        let disk = create_disk(seed);
        run_until_crash(&disk, 200, CrashMode::TearUnsynced, &mut Confirmed::default());
        disk.list_files("").into_iter().map(|path| (disk.read_file(&path), path)).collect::<Vec<_>>()
    };
    assert_eq!(run_seed(7), run_seed(7));
}

/// A block of many pages, torn in many ways, at the start of a recycled file and in the middle of one.
#[test]
fn torn_multi_page_batch_is_whole_or_absent() {
    let large_value = bytes::Bytes::from(vec![7; 20_000]);
    let mut outcomes = std::collections::BTreeSet::new();
    for seed in 0..300 {
        let disk = Disk::new_initialized(seed);
        let mut store = disk.open_store().unwrap();
        let height = 20 + seed % 8;
        grow_log(&mut store, 1..=height).unwrap();
        store
            .writer
            .append(&[Record::Safety { key: 5, value: large_value.clone() }, create_vote(99)])
            .unwrap();
        disk.file_system.plan_fault(1, Fault::FailUntilCrash);
        store.writer.sync().unwrap_err();
        let mut store = disk.restart(store, CrashMode::TearUnsynced);
        let survived = get_voted_height(&store) == 99;
        outcomes.insert(survived);
        assert_eq!(
            (store.recovered.disk, store.recovered.final_header.height),
            (DiskCondition::Intact, height)
        );
        grow_log(&mut store, height + 1..=height + 3).unwrap();
        let store = disk.restart(store, CrashMode::DropUnsynced);
        assert_eq!(store.recovered.disk, DiskCondition::Intact);
        assert_eq!(store.recovered.safety.get(&5), survived.then_some(&large_value));
    }
    assert_eq!(outcomes.len(), 2);
}

/// The restart sees a segment whose rename is not durable, and retires the journal because of it.
#[test]
fn kill_during_sealing_followed_by_power_loss_loses_nothing() {
    for success_count in 0.. {
        let disk = Disk::new_initialized(1);
        let mut store = disk.open_store().unwrap();
        append_final_blocks(&mut store, 1..=3).unwrap();
        disk.file_system.plan_fault(success_count, Fault::FailUntilCrash);
        let result = store.maintenance.seal_all();
        let store = disk.restart(store, CrashMode::KeepUnsynced);
        store.maintenance.seal_all().unwrap();
        assert_holds_blocks(&disk.restart(store, CrashMode::DropUnsynced).reader, 1..=3);
        if result.is_ok() {
            break;
        }
    }
}
