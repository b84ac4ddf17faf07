use attestlog_archive::{ArchiveReader, BlockObject};
use attestlog_types::TransferId;

use crate::log::{TestLog, read_blocks};
use crate::storage::TestStorage;

pub fn every_block_and_receipt_equals_the_source(storage: &TestStorage) {
    let log = TestLog::new(1).with_blocks(90);
    let archive = storage.open_archive(&log);
    log.write_backup(&archive);
    assert!(storage.list_paths("/blocks/").len() >= 2 && storage.list_paths("/tails/").len() == 1);
    log.assert_archived(&archive);
    let reader = log.create_reader(&archive);
    assert_eq!(read_blocks(&reader, *log.blocks[39].get_header()).unwrap(), log.blocks[40..]);
    for logged in log.blocks.iter().flat_map(|block| block.iter_logged_entries()) {
        log.assert_receipt(&reader.read_receipt(logged.position).unwrap().unwrap(), logged.position);
        if logged.position % 7 == 0 {
            let receipt = reader.find_receipt(&logged.entry.operation.id).unwrap();
            assert_eq!(receipt.is_some(), logged.entry.result.is_outcome());
            receipt.inspect(|receipt| log.assert_receipt(receipt, logged.position));
        }
    }
    assert_eq!(reader.read_receipt(log.get_head().get_end_position()).unwrap(), None);
    assert_eq!(reader.find_receipt(&TransferId::new(log.get_head().timestamp_us / 1000, 1)).unwrap(), None);
}

pub fn receipt_reads_one_frame_and_its_headers(storage: &TestStorage) {
    let log = TestLog::new(2).with_blocks(70);
    let archive = storage.open_archive(&log);
    let name = log.create_writer(&archive).write_object(log.get_heights()).unwrap();
    let object = BlockObject::open(&archive, &name).unwrap();
    let before = archive.get_store().get_request_counts();
    let position = log.find_outcome(30).1;
    log.assert_receipt(&object.read_receipt(position, &log.epochs).unwrap(), position);
    let after = archive.get_store().get_request_counts();
    assert_eq!(after.request_count - before.request_count, 2);
    assert!(10 * (after.read_bytes - before.read_bytes) < after.written_bytes, "{before:?}, {after:?}");
}

pub fn receipt_verifies_after_all_keys_have_changed(storage: &TestStorage) {
    let log =
        TestLog::new(3).with_blocks(600).with_new_keys().with_blocks(40).with_new_keys().with_blocks(10);
    let archive = storage.open_archive(&log);
    log.write_backup(&archive);
    log.assert_archived(&archive);
    let reader =
        ArchiveReader::new(&archive, archive.read_epochs(&log.create_genesis_epochs()).unwrap()).unwrap();
    for (height, certified_height) in [(1, 601), (255, 601), (590, 601), (602, 642), (643, 652)] {
        let (id, position) = log.find_outcome(height);
        let receipt = reader.find_receipt(&id).unwrap().unwrap();
        log.assert_receipt(&receipt, position);
        assert_eq!(receipt.finality.get_certified_header().height, certified_height);
        assert!(receipt.finality.descendants.len() < 40);
    }
}

pub fn heights_positions_and_ids_are_found_across_days(storage: &TestStorage) {
    let mut log = TestLog::new(4);
    log.block_interval_us = 5 * 3_600_000_000;
    let log = log.with_blocks(40);
    let archive = storage.open_archive(&log);
    log.write_backup(&archive);
    let mut days = Vec::from_iter(
        storage.list_paths("/blocks/").iter().map(|path| path.split('/').nth(3).unwrap().to_owned()),
    );
    days.dedup();
    assert_eq!(days.len(), 8);
    log.assert_archived(&archive);
    for height in 1..38 {
        let (reader, (id, position)) = (log.create_reader(&archive), log.find_outcome(height));
        log.assert_receipt(&reader.read_receipt(position).unwrap().unwrap(), position);
        log.assert_receipt(&reader.find_receipt(&id).unwrap().unwrap(), position);
        assert!(reader.read_back(&log, height).unwrap().range.get_heights().contains(&height));
    }
    // The days, one day's objects, the tails, the two parts of an object, and the descriptor.
    let request_count = archive.get_store().get_request_counts().request_count;
    log.create_reader(&archive).read_back(&log, 20).unwrap();
    assert_eq!(archive.get_store().get_request_counts().request_count - request_count, 6);
}
