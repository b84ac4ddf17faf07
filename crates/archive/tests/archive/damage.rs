use attestlog_archive::{Archive, ArchiveWriter, BlockObject};
use attestlog_types::VerifyError;
use attestlog_types::testing::TestCluster;

use crate::log::{TestLog, create_limits, read_blocks};
use crate::storage::{TestStorage, assert_error};

pub fn missing_object_is_a_gap_until_it_is_written_again(storage: &TestStorage) {
    let log = TestLog::new(10).with_blocks(200);
    let archive = storage.open_archive(&log);
    log.write_backup(&archive);
    let earlier_reader = log.create_reader(&archive);
    let name = earlier_reader.read_back(&log, 100).unwrap();
    storage.delete_object(&name.format_path());
    assert_error!(earlier_reader.read_back(&log, 100), MissingObject { .. });
    assert_error!(earlier_reader.find_receipt(&log.find_outcome(100).0), MissingObject { .. });
    assert_error!(log.create_reader(&archive).read_back(&log, 100), MissingBlock { height: 100, .. });
    assert_error!(log.read_archived_blocks(&archive), MissingBlock { .. });
    log.write_backup(&archive);
    assert_eq!(log.create_reader(&archive).read_back(&log, 100).unwrap(), name);
    log.assert_archived(&archive);
}

pub fn truncated_or_changed_object_is_damaged_until_it_is_repaired(storage: &TestStorage) {
    let log = TestLog::new(11).with_blocks(30);
    let archive = storage.open_archive(&log);
    let name = log.create_writer(&archive).write_object(1..=30).unwrap();
    let (path, reader, (id, position)) =
        (name.format_path(), log.create_reader(&archive), log.find_outcome(25));
    let bytes = storage.read_object(&path);
    for offset in (0..bytes.len()).step_by(bytes.len() / 40).chain([bytes.len() - 1]) {
        storage.write_object(&path, &bytes[..offset]);
        assert_error!(reader.read_back(&log, 1), Damaged { .. });
        assert_error!(reader.find_receipt(&id), Damaged { .. });
        let mut changed = bytes.clone();
        changed[offset] ^= 1;
        storage.write_object(&path, &changed);
        assert_error!(reader.read_back(&log, 1), Damaged { .. });
        assert_error!(log.read_archived_blocks(&archive), Damaged { .. });
        match reader.find_receipt(&id) {
            Ok(receipt) => log.assert_receipt(&receipt.unwrap(), position),
            result => assert_error!(result, Damaged { .. }),
        }
    }
    assert_eq!(log.create_writer(&archive).write_object(1..=30).unwrap(), name);
    assert_eq!(reader.read_back(&log, 1).unwrap(), name);
}

pub fn intact_object_is_taken_beside_a_damaged_one(storage: &TestStorage) {
    let log = TestLog::new(12).with_blocks(60);
    let mut other_log = log.clone();
    other_log.certificates.retain(|height, _| height % 5 == 0);
    let archive = storage.open_archive(&log);
    let names = [&log, &other_log].map(|log| log.create_writer(&archive).write_object(1..=60).unwrap());
    assert_ne!(names[0], names[1]);
    storage.write_object(&format!("{}.copy", names[0].format_path()), b"a name that is not an object's");
    for [damaged, intact] in [names, [names[1], names[0]]] {
        let bytes = storage.read_object(&damaged.format_path());
        let mut changed = bytes.clone();
        changed[bytes.len() / 2..].fill(0);
        storage.write_object(&damaged.format_path(), &changed);
        let (reader, (id, position)) = (log.create_reader(&archive), log.find_outcome(55));
        assert_eq!(reader.read_back(&log, 1).unwrap(), intact);
        log.assert_receipt(&reader.find_receipt(&id).unwrap().unwrap(), position);
        log.assert_receipt(&reader.read_receipt(position).unwrap().unwrap(), position);
        log.assert_archived(&archive);
        storage.write_object(&damaged.format_path(), &bytes);
    }
}

pub fn another_cluster_is_refused(storage: &TestStorage) {
    let log = TestLog::new(13).with_blocks(30);
    let other_log = TestLog::from_cluster(TestCluster::new(&[1; 4], 1, 5), 13).with_blocks(30);
    let archive = storage.open_archive(&log);
    assert_error!(
        Archive::open_or_create(storage.connect(), other_log.get_head().cluster_id),
        WrongCluster { .. }
    );

    let other_storage = TestStorage::create_directory();
    let other_archive = other_storage.open_archive(&other_log);
    let name = other_log.create_writer(&other_archive).write_object(1..=30).unwrap();
    storage.write_object(&name.format_path(), &other_storage.read_object(&name.format_path()));
    assert_error!(BlockObject::open(&archive, &name), WrongCluster { .. });
    assert_error!(log.create_reader(&archive).read_back(&log, 1), WrongCluster { .. });
    assert_error!(log.read_archived_blocks(&archive), WrongCluster { .. });
}

/// Recoveries by releases up to 0.3.0 left such logs, and so can retired keys.
pub fn another_log_of_the_same_keys_is_not_read_back(storage: &TestStorage) {
    let (log, other_log) = (TestLog::new(14).with_blocks(150), TestLog::new(15).with_blocks(150));
    let archive = storage.open_archive(&log);
    let end_height = other_log.create_writer(&archive).append_objects(1..=150).unwrap();
    let result = log.create_reader(&archive).read_back(&log, 1);
    assert_error!(result, InvalidProof { error: VerifyError::NotInLog { .. }, .. });
    let result = read_blocks(&log.create_reader(&archive), *log.blocks[9].get_header());
    assert_error!(result, InvalidProof { error: VerifyError::BrokenChain { height: 11, .. }, .. });

    assert!(log.create_writer(&archive).append_objects(1..=150).unwrap() > 128 && end_height > 128);
    for height in [1, 64, 128] {
        let name = log.create_reader(&archive).read_back(&log, height).unwrap();
        assert_eq!(name.last_hash, log.blocks[name.range.last_height as usize - 1].get_hash());
    }
}

/// As when a volume is unmounted while a writer runs.
pub fn emptied_location_confirms_no_block(storage: &TestStorage) {
    let log = TestLog::new(16).with_blocks(100);
    let archive = storage.open_archive(&log);
    let mut writer = log.create_writer(&archive);
    storage.delete_object("archive.json");
    writer.append_objects(1..=100).unwrap();
    assert_error!(log.create_reader(&archive).read_back(&log, 1), NoArchive { .. });
    assert_error!(ArchiveWriter::new(&archive, &log, log.epochs.clone(), create_limits()), NoArchive { .. });
}

pub fn retired_keys_forge_no_receipt(storage: &TestStorage) {
    let (log, forged_log) =
        (TestLog::new(17).with_blocks(150).with_new_keys(), TestLog::new(18).with_blocks(30));
    let archive = storage.open_archive(&log);
    log.write_backup(&archive);
    forged_log.create_writer(&archive).write_object(1..=30).unwrap();
    let forged_id = forged_log.find_outcome(20).0;
    assert!(forged_log.create_reader(&archive).find_receipt(&forged_id).unwrap().is_some());
    assert_error!(log.create_reader(&archive).find_receipt(&forged_id), InvalidProof { .. });
}
