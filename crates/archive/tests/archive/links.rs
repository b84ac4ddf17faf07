use attestlog_archive::ArchiveReader;

use crate::log::{TestLog, read_blocks};
use crate::storage::{TestStorage, assert_error};

pub fn recovery_hides_the_replaced_objects(storage: &TestStorage) {
    let replaced_log = TestLog::new(30).with_blocks(150).with_new_keys().with_blocks(100);
    let archive = storage.open_archive(&replaced_log);
    replaced_log.write_backup(&archive);
    let (replaced_paths, replaced_id) = (storage.list_paths("logs/"), replaced_log.find_outcome(101).0);

    // The recovery drops an epoch, and its base lies within an object.
    let log = replaced_log.clone().with_recovery(100).with_blocks(20);
    assert_error!(log.create_reader(&archive).read_back(&log, 100), MissingBlock { height: 100, .. });
    log.write_backup(&archive);
    // A tool that knows the dropped keys cannot tell this recovery from one that the retired keys have forged.
    assert_error!(archive.read_epochs(&replaced_log.epochs), InvalidProof { .. });
    let log = log.with_new_keys().with_blocks(30);
    log.write_backup(&archive);
    log.assert_archived(&archive);
    archive.read_back_links(&log.epochs).unwrap();
    let reader = log.create_reader(&archive);
    assert!(reader.read_back(&log, 1).unwrap().incarnation.is_initial());
    assert_eq!(reader.read_back(&log, 100).unwrap().incarnation, log.epochs.get_incarnation());
    assert_eq!(reader.find_receipt(&replaced_id).unwrap(), None);
    for (id, position) in [1, 95, 101, 130].map(|height| log.find_outcome(height)) {
        log.assert_receipt(&reader.find_receipt(&id).unwrap().unwrap(), position);
    }

    // The replaced blocks remain as evidence of what was lost.
    assert!(replaced_paths.iter().all(|path| storage.list_paths(path).len() == 1));
    let blocks = read_blocks(&replaced_log.create_reader(&archive), log.get_genesis_header());
    assert_eq!(blocks.unwrap(), replaced_log.blocks);
}

pub fn unrelated_recoveries_need_a_checkpoint(storage: &TestStorage) {
    let first_log = TestLog::new(31).with_blocks(100);
    let logs = [90, 30].map(|base_height| first_log.clone().with_recovery(base_height).with_blocks(50));
    let archive = storage.open_archive(&first_log);
    logs.iter().for_each(|log| log.write_backup(&archive));
    assert_error!(first_log.read_archived_blocks(&archive), AmbiguousIncarnation { .. });
    // Known epochs select the sibling that has started later, and may be outdated if they name the other.
    assert_eq!(
        archive.read_epochs(&logs[0].epochs).unwrap().get_incarnation(),
        logs[0].epochs.get_incarnation()
    );
    assert_error!(archive.read_epochs(&logs[1].epochs), AmbiguousIncarnation { .. });
    for log in &logs {
        let mut epochs = log.create_genesis_epochs();
        epochs.require_checkpoint(log.epochs.get_checkpoint()).unwrap();
        let reader = ArchiveReader::new(&archive, archive.read_epochs(&epochs).unwrap()).unwrap();
        assert_eq!(read_blocks(&reader, log.get_genesis_header()).unwrap(), log.blocks);
    }
}

pub fn lost_links_are_errors_until_they_are_written_again(storage: &TestStorage) {
    let replaced_log = TestLog::new(32).with_blocks(20).with_new_keys().with_blocks(60);
    let log = replaced_log.clone().with_recovery(40).with_blocks(10).with_new_keys().with_blocks(10);
    let archive = storage.open_archive(&log);
    replaced_log.write_backup(&archive);
    log.write_backup(&archive);
    let paths = storage.list_paths("links/");
    assert_eq!(paths.len(), 3);
    for (path, is_deleted) in paths.iter().flat_map(|path| [(path, true), (path, false)]) {
        if is_deleted {
            storage.delete_object(path)
        } else {
            storage.write_object(path, &storage.read_object(path)[1..])
        }
        assert_error!(archive.read_back_links(&log.epochs), MissingLinks { epoch: 2, .. });
        assert_error!(log.read_archived_blocks(&archive), UnprovenIncarnation { .. } | InvalidProof { .. });
        log.create_writer(&archive);
        archive.read_back_links(&log.epochs).unwrap();
        log.assert_archived(&archive);
    }
}
