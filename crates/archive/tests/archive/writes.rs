use std::ops::Range;

use attestlog_archive::{Archive, ArchiveWriter, ObjectLimits};

use crate::log::{TestLog, create_limits, read_blocks};
use crate::storage::{TestStorage, assert_error};

/// Reads the objects back, and returns their heights without the overlap.
fn list_object_heights(log: &TestLog, archive: &Archive, end_height: u64) -> Vec<Range<u64>> {
    let (reader, mut ranges, mut height) = (log.create_reader(archive), Vec::new(), 1);
    while height < end_height {
        let name = reader.read_back(log, height).unwrap();
        ranges.push(name.range.first_height..name.next_height);
        height = name.next_height;
    }
    ranges
}

pub fn writers_with_other_certificates_produce_the_same_ranges(storage: &TestStorage) {
    let log = TestLog::new(5).with_blocks(100).with_new_keys().with_blocks(120);
    let mut other_log = log.clone();
    other_log.certificates.retain(|height, _| [101, 221].contains(height));
    (1..=221).step_by(7).for_each(|height| other_log.certify_block(height));
    let other_storage = TestStorage::create_directory();
    let (archive, other_archive) = (storage.open_archive(&log), other_storage.open_archive(&log));
    let end_height = log.create_writer(&archive).append_objects(log.get_heights()).unwrap();
    // This writer stops and starts again at every certificate.
    let append_objects =
        |height: &u64| other_log.create_writer(&other_archive).append_objects(1..=*height).unwrap();
    assert_eq!(other_log.certificates.keys().map(append_objects).max(), Some(end_height));
    let ranges = list_object_heights(&log, &archive, end_height);
    assert_eq!(ranges, list_object_heights(&log, &other_archive, end_height));
    assert!(
        [65, 102, 129, 193].iter().all(|end| ranges.iter().any(|range| range.end == *end))
            && ranges.len() > 5
    );
    assert_eq!(other_storage.list_paths("/blocks/").len(), ranges.len());

    let paths = storage.list_paths("");
    assert_eq!(other_log.create_writer(&archive).append_objects(log.get_heights()).unwrap(), end_height);
    assert_eq!(storage.list_paths(""), paths);
}

pub fn second_backup_writes_only_what_is_new(storage: &TestStorage) {
    let log = TestLog::new(6).with_blocks(330);
    let archive = storage.open_archive(&log);
    log.write_backup(&archive);
    assert_error!(log.create_reader(&archive).read_back(&log, 330), MissingBlock { height: 330, .. });
    let (first_bytes, first_paths) =
        (archive.get_store().get_request_counts().written_bytes, storage.list_paths("/blocks/"));
    let first_tails = storage.list_paths("/tails/");

    let log = log.with_blocks(60);
    log.write_backup(&archive);
    assert!(archive.get_store().get_request_counts().written_bytes - first_bytes < first_bytes / 3);
    assert_eq!(storage.list_paths("/blocks/")[..first_paths.len()], first_paths);
    let tails = storage.list_paths("/tails/");
    assert!(first_tails.len() == 1 && tails.len() == 1 && tails != first_tails, "{first_tails:?}, {tails:?}");
    log.assert_archived(&archive);
}

pub fn tail_is_kept_unless_its_blocks_are_read_back(storage: &TestStorage) {
    let log = TestLog::new(7).with_blocks(21);
    let archive = storage.open_archive(&log);
    log.write_backup(&archive);
    let tail_path = storage.list_paths("/tails/").remove(0);

    // This source has pruned the tail's first blocks.
    let log = log.with_blocks(60);
    log.create_writer(&archive).append_with_tail(10..=81).unwrap();
    assert!(storage.list_paths("/tails/").contains(&tail_path));
    log.assert_archived(&archive);

    let name = log.create_writer(&archive).write_object(1..=30).unwrap();
    storage.write_object(&name.format_path(), b"damaged");
    assert_error!(log.create_writer(&archive).append_with_tail(1..=81), Damaged { .. });
    assert!(storage.list_paths("/tails/").contains(&tail_path));
    log.assert_archived(&archive);
}

pub fn earlier_blocks_can_be_archived_later(storage: &TestStorage) {
    let log = TestLog::new(8).with_blocks(200);
    let archive = storage.open_archive(&log);
    log.create_writer(&archive).append_with_tail(100..=200).unwrap();
    assert_error!(log.read_archived_blocks(&archive), MissingBlock { height: 1, .. });
    assert_eq!(
        read_blocks(&log.create_reader(&archive), *log.blocks[98].get_header()).unwrap(),
        log.blocks[99..]
    );
    log.write_backup(&archive);
    log.assert_archived(&archive);
}

pub fn large_blocks_end_an_object_early(storage: &TestStorage) {
    let log = TestLog::new(9).with_blocks(120);
    let archive = storage.open_archive(&log);
    let limits = ObjectLimits { byte_count: 1, ..create_limits() };
    for _ in 0..2 {
        ArchiveWriter::new(&archive, &log, log.epochs.clone(), limits)
            .unwrap()
            .append_with_tail(1..=120)
            .unwrap();
        assert!(storage.list_paths("/blocks/").len() >= 6 && storage.list_paths("/tails/").len() >= 2);
        log.assert_archived(&archive);
    }
}
