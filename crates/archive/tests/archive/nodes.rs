//! What a node writes, prunes, reports and reads.

use std::ops::RangeInclusive;
use std::time::Duration;

use attestlog_archive::Condition::{self, *};
use attestlog_archive::{Location, ObjectName};
use attestlog_types::holdings::subtract_ranges;
use attestlog_types::testing::TestCluster;

use crate::forgery::replace_with_false_index;
use crate::log::TestLog;
use crate::node::TestNode;
use crate::storage::{TestStorage, assert_error};

const HEALTHY: [Condition; 0] = [];
/// With 200 blocks, the last object ends here.
const ARCHIVED_HEIGHT: u64 = 192;

fn write_archives(log: &TestLog, storages: &[&TestStorage]) -> TestNode {
    let mut writer = TestNode::new(log, 0, storages, true);
    writer.run_archivers();
    assert_eq!(writer.list_conditions().concat(), HEALTHY);
    writer
}

fn find_object(log: &TestLog, storage: &TestStorage, height: u64) -> ObjectName {
    log.create_reader(&storage.open_archive(log)).read_back(log, height).unwrap()
}

fn damage_object(storage: &TestStorage, name: &ObjectName) {
    let mut bytes = storage.read_object(&name.format_path());
    *bytes.last_mut().unwrap() ^= 1;
    storage.write_object(&name.format_path(), &bytes);
}

fn has_height(ranges: &[RangeInclusive<u64>], height: u64) -> bool {
    ranges.iter().any(|heights| heights.contains(&height))
}

fn get_times_us(log: &TestLog, heights: RangeInclusive<u64>) -> RangeInclusive<u64> {
    let get_time_us = |height: &u64| log.blocks[*height as usize - 1].get_header().timestamp_us;
    get_time_us(heights.start())..=get_time_us(heights.end())
}

pub fn node_prunes_only_what_it_has_read_back_from_every_archive(storage: &TestStorage) {
    let (log, second) = (TestLog::new(40).with_blocks(200), TestStorage::create_directory());
    let (storages, mut reader) = ([storage, &second], TestNode::new(&log, 0, &[storage, &second], false));
    write_archives(&log, &[storage]);
    let heights = reader.run_archivers();
    assert_eq!(
        (heights.stored, heights.prunable, heights.is_complete),
        (vec![1..=ARCHIVED_HEIGHT], vec![], false)
    );
    assert_eq!(reader.list_conditions(), [vec![], vec![Unreachable]]);

    write_archives(&log, &storages);
    reader.restart(&storages, false, Duration::from_hours(1));
    assert_eq!(reader.run_archivers().prunable, [], "no block is due");
    reader.restart(&storages, false, Duration::ZERO);
    assert_eq!(reader.run_archivers().prunable, [1..=ARCHIVED_HEIGHT]);
    reader.restart(&storages, false, Duration::ZERO);
    assert_eq!(reader.run_archivers().prunable, [1..=ARCHIVED_HEIGHT]);
    assert!(reader.count_read_bytes() < 1000, "a restart reads only the descriptors");

    storage.delete_object(&find_object(&log, storage, 100).format_path());
    let heights = reader.run_archivers();
    assert!(has_height(&heights.stored, 100) && !has_height(&heights.prunable, 100));
    assert_eq!(reader.list_conditions(), [vec![Incomplete], vec![]]);
}

pub fn defective_object_permits_no_pruning_until_a_writer_replaces_it(storage: &TestStorage) {
    let log = TestLog::new(41).with_blocks(200);
    write_archives(&log, &[storage]);
    for change in [damage_object, replace_with_false_index] {
        change(storage, &find_object(&log, storage, 100));
        let mut reader = TestNode::new(&log, 0, &[storage], false);
        let heights = reader.run_archivers();
        assert!(!has_height(&heights.stored, 100) && !has_height(&heights.prunable, 100));
        assert!(has_height(&heights.prunable, 1) && has_height(&heights.prunable, ARCHIVED_HEIGHT));
        // No block is due, so only the record shows the defect.
        reader.restart(&[storage], false, Duration::from_hours(1));
        reader.run_archivers();
        assert_eq!(reader.list_conditions(), [[Damaged]]);

        write_archives(&log, &[storage]);
        reader.restart(&[storage], false, Duration::ZERO);
        assert_eq!(reader.run_archivers().prunable, [1..=ARCHIVED_HEIGHT]);
        assert_eq!(reader.list_conditions(), [HEALTHY]);
    }
}

pub fn writer_mends_an_archive_from_another(storage: &TestStorage) {
    let (log, second) = (TestLog::new(42).with_blocks(200), TestStorage::create_directory());
    write_archives(&log, &[storage, &second]);
    let (paths, damaged) = (storage.list_paths("/blocks/"), find_object(&log, storage, 100));
    storage.delete_object(&find_object(&log, storage, 1).format_path());
    damage_object(storage, &damaged);
    let mut writer = TestNode::new(&log, 198, &[storage, &second], true);
    // Its scrubber finds the damage, since the log lacks those blocks.
    writer.restart(&[storage, &second], true, Duration::from_micros(1));
    let deadline = std::time::Instant::now() + Duration::from_secs(120);
    while storage.read_object(&damaged.format_path()) != second.read_object(&damaged.format_path()) {
        assert!(std::time::Instant::now() < deadline, "the object stays damaged");
        writer.run_archivers();
    }
    writer.run_archivers();
    assert_eq!((storage.list_paths("/blocks/"), writer.list_conditions().concat()), (paths, vec![]));
    assert_eq!(find_object(&log, storage, 100), damaged);
}

pub fn second_writer_adds_no_copy_and_continues_alone(storage: &TestStorage) {
    let mut log = TestLog::new(43).with_blocks(200);
    let (mut first, mut second) = (write_archives(&log, &[storage]), write_archives(&log, &[storage]));
    log = log.with_blocks(60);
    first.follow_log(&log);
    first.run_archivers();
    log = log.with_blocks(62);
    second.follow_log(&log);
    let last_height = *second.run_archivers().stored[0].end();
    assert!((256..320).contains(&last_height), "a standby waits, but it wrote up to {last_height}");
    second.follow_log(&log.with_blocks(20));
    assert!(has_height(&second.run_archivers().stored, 320));
    let mut paths = storage.list_paths("/blocks/");
    let object_count = paths.len();
    paths.dedup_by_key(|path| path.rsplit_once('/').unwrap().1[..12].to_owned());
    assert_eq!(paths.len(), object_count);
}

pub fn archive_of_another_log_or_cluster_is_neither_claimed_nor_written(storage: &TestStorage) {
    write_archives(&TestLog::new(44).with_blocks(100), &[storage]);
    let paths = storage.list_paths("");
    let other_cluster = TestLog::from_cluster(TestCluster::new(&[1; 4], 2, 4), 44);
    for log in [TestLog::new(45), other_cluster] {
        let mut writer = TestNode::new(&log.with_blocks(200), 0, &[storage], true);
        writer.restart(&[storage], true, Duration::from_hours(1));
        let heights = writer.run_archivers();
        assert_eq!((heights.stored, heights.prunable, heights.is_complete), (vec![], vec![], false));
        assert_eq!((writer.list_conditions(), storage.list_paths("")), (vec![vec![Foreign]], paths.clone()));
    }
}

pub fn nothing_is_pruned_without_the_epoch_proofs(storage: &TestStorage) {
    let log = TestLog::new(46).with_blocks(100).with_new_keys().with_blocks(400);
    write_archives(&log, &[storage]);
    storage.list_paths("links/").iter().for_each(|path| storage.delete_object(path));
    let mut reader = TestNode::new(&log, 0, &[storage], false);
    assert_eq!((reader.run_archivers().prunable, reader.list_conditions()), (vec![], vec![vec![Incomplete]]));
    write_archives(&log, &[storage]);
    assert!(has_height(&reader.run_archivers().prunable, 1));
}

pub fn writer_continues_an_archive_after_a_recovery(storage: &TestStorage) {
    let log = TestLog::new(47).with_blocks(200);
    write_archives(&log, &[storage]);
    let log = log.with_recovery(100).with_blocks(100);
    assert_eq!(write_archives(&log, &[storage]).run_archivers().prunable, [1..=ARCHIVED_HEIGHT]);
    let blocks = log.read_archived_blocks(&storage.open_archive(&log)).unwrap();
    assert_eq!(blocks, log.blocks[..ARCHIVED_HEIGHT as usize]);
}

pub fn wiped_node_states_absence_only_from_objects_that_it_has_verified(storage: &TestStorage) {
    let (log, second) = (TestLog::new(48).with_blocks(200), TestStorage::create_directory());
    write_archives(&log, &[storage, &second]);
    let (name, (id, position)) = (find_object(&log, storage, 100), log.find_outcome(100));
    let times_us = get_times_us(&log, 99..=104);
    replace_with_false_index(storage, &name);
    let mut node = TestNode::new(&log, 198, &[storage], false);
    assert_eq!(node.run_archivers().stored, [1..=ARCHIVED_HEIGHT]);
    assert!(node.count_read_bytes() < 1000, "listing reads no object");
    assert_error!(node.find_id(&id, 198, times_us.clone()), Damaged { .. });
    assert_eq!(node.find_id(&id, 198, get_times_us(&log, 1..=2)).unwrap(), (None, vec![]));

    node.restart(&[storage, &second], false, Duration::ZERO);
    assert_error!(node.find_id(&id, 198, times_us.clone()), Unusable(_));
    node.run_archivers();
    assert_eq!(node.find_id(&id, 198, times_us.clone()).unwrap(), (Some(position), vec![]));
    let read_bytes = node.count_read_bytes();
    node.find_id(&id, 198, times_us.clone()).unwrap();
    assert_eq!(node.count_read_bytes(), read_bytes, "a repeated read comes from memory");

    // A recorded object fails later.
    node.restart(&[storage, &second], false, Duration::ZERO);
    node.run_archivers();
    storage.write_object(&name.format_path(), &second.read_object(&name.format_path()));
    second.write_object(&name.format_path(), b"x");
    assert_eq!(node.find_id(&id, 198, times_us).unwrap(), (Some(position), vec![]));
}

pub fn checked_reads_name_exactly_the_holes_that_may_overlap(storage: &TestStorage) {
    let mut log = TestLog::new(49);
    log.block_interval_us = 3_600_000_000;
    let log = log.with_blocks(99);
    write_archives(&log, &[storage]);
    // Each block ends an object, which continues to the next certificate.
    for path in &storage.list_paths("/blocks/") {
        if path.rsplit_once('/').unwrap().1[12..].starts_with("-000000000051-") {
            storage.delete_object(path);
        }
    }
    let mut node = TestNode::new(&log, 96, &[storage], false);
    let holes = subtract_ranges([1..=96], node.run_archivers().stored);
    assert!(has_height(&holes, 50));
    let (id, position) = log.find_outcome(20);
    for height in 1..=95 {
        // Between two blocks, which are mostly in two objects and at times in two days.
        let times_us = get_times_us(&log, height..=height + 1);
        let (_, unarchived) = node.find_id(&id, 96, times_us.start() + 1..=times_us.end() - 1).unwrap();
        let is_beside_hole = has_height(&holes, height) || has_height(&holes, height + 1);
        assert_eq!(unarchived, if is_beside_hole { holes.clone() } else { vec![] }, "height {height}");
    }
    assert_eq!(node.find_id(&id, 96, 0..=u64::MAX).unwrap(), (Some(position), holes));
}

pub fn object_of_retired_keys_proves_no_absence(storage: &TestStorage) {
    let log = TestLog::new(50).with_blocks(150).with_new_keys().with_blocks(50);
    write_archives(&log, &[storage]);
    let (name, (id, position)) = (find_object(&log, storage, 1), log.find_outcome(1));
    let (bytes, times_us) = (storage.read_object(&name.format_path()), get_times_us(&log, 1..=9));
    storage.delete_object(&name.format_path());
    let forged_log = TestLog::new(51).with_blocks(name.range.last_height);
    forged_log.create_writer(&storage.open_archive(&log)).write_object(forged_log.get_heights()).unwrap();
    let mut node = TestNode::new(&log, 198, &[storage], false);
    node.run_archivers();
    assert_error!(node.find_id(&id, 198, times_us.clone()), InvalidProof { .. });
    storage.write_object(&name.format_path(), &bytes);
    assert_eq!(node.find_id(&id, 198, times_us).unwrap(), (Some(position), vec![]));
}

#[test]
fn writer_begins_no_new_archive_in_the_mount_point_of_its_volume() {
    let (log, storage) = (TestLog::new(52).with_blocks(200), TestStorage::create_directory());
    let mut writer = write_archives(&log, &[&storage]);
    let Location::Directory(path) = &storage.location else { unreachable!() };
    std::fs::remove_dir_all(path).and_then(|()| std::fs::create_dir(path)).unwrap();
    let heights = writer.run_archivers();
    assert_eq!((heights.stored, heights.prunable, storage.list_paths("")), (vec![], vec![], vec![]));

    let message = &writer.archives.list_statuses(&writer.store.reader)[0].conditions[&Unreachable];
    let record_directory = message.split_once("or delete ").unwrap().1.split_once(" to begin").unwrap().0;
    std::fs::remove_dir_all(record_directory).unwrap();
    assert_eq!(writer.run_archivers().prunable, [1..=ARCHIVED_HEIGHT]);
}

#[test]
fn link_into_the_data_directory_is_no_archive() {
    let (log, storage) = (TestLog::new(53).with_blocks(200), TestStorage::create_directory());
    let mut writer = TestNode::new(&log, 0, &[&storage], true);
    let (Location::Directory(path), target) = (&storage.location, writer.directory.path().join("inner"))
    else {
        unreachable!()
    };
    std::fs::create_dir(&target).and_then(|()| std::fs::remove_dir(path)).unwrap();
    std::os::unix::fs::symlink(&target, path).unwrap();
    assert_eq!(
        (writer.run_archivers().prunable, writer.list_conditions()),
        (vec![], vec![vec![Unreachable]])
    );
}

#[test]
fn two_paths_to_one_directory_are_not_two_archives() {
    let (log, storages) =
        (TestLog::new(54).with_blocks(200), [(); 2].map(|()| TestStorage::create_directory()));
    let [Location::Directory(target), Location::Directory(path)] = storages.each_ref().map(|it| &it.location)
    else {
        unreachable!()
    };
    std::fs::remove_dir(path).and_then(|()| std::os::unix::fs::symlink(target, path)).unwrap();
    let mut writer = TestNode::new(&log, 0, &storages.each_ref(), true);
    assert_eq!(
        (writer.run_archivers().prunable, writer.list_conditions()),
        (vec![], vec![vec![], vec![Unreachable]])
    );
}

#[test]
fn upgraded_writer_begins_no_new_archive_in_the_mount_point_of_its_volume() {
    let (log, storage) = (TestLog::new(55).with_blocks(200), TestStorage::create_directory());
    let mut writer = TestNode::new(&log, 0, &[&storage], true);
    let record_path = writer.directory.path().join("segments/archive-record");
    std::fs::write(&record_path, "").unwrap();
    assert!(!writer.run_archivers().is_complete && storage.list_paths("").is_empty());
    assert_eq!(writer.list_conditions(), [[Unreachable]]);

    // The volume returns with an archive that the release had left empty.
    std::fs::create_dir(format!("{}/segments", storage.location)).unwrap();
    assert_eq!(writer.run_archivers().prunable, [1..=ARCHIVED_HEIGHT]);
    assert!(!record_path.exists());
}
