use attestlog_archive::{Archive, ArchiveError, ArchivedState};
use attestlog_types::chunk::StateChunk;
use attestlog_types::manifest::StateManifest;
use attestlog_types::state::{CHUNK_ACCOUNTS, generate_accounts};

use crate::log::TestLog;
use crate::node::TestNode;
use crate::storage::{TestStorage, assert_error};

/// The state of a log's head. All states have the same first chunk.
#[derive(Clone)]
struct TestState {
    log: TestLog,
    manifest: StateManifest,
    chunks: Vec<StateChunk>,
}

impl TestState {
    /// Appends blocks to `log`, after which the second chunk has `extra_account_count` accounts.
    fn new(mut log: TestLog, extra_account_count: usize) -> Self {
        let accounts = Vec::from_iter(generate_accounts((CHUNK_ACCOUNTS + extra_account_count) as u64));
        let chunks = Vec::from_iter(
            accounts
                .chunks(CHUNK_ACCOUNTS)
                .zip(0..)
                .map(|(accounts, index)| StateChunk::from_accounts(index, accounts)),
        );
        let mut manifest = StateManifest::new(
            accounts.len() as u64,
            chunks.iter().map(StateChunk::compute_root).collect(),
            Vec::new(),
        );
        log.state_root = manifest.compute_state_root();
        let log = log.with_blocks(20);
        manifest.tables.ancestry = log.collect_ancestry();
        Self { log, manifest, chunks }
    }

    fn write_snapshot(&self, archive: &Archive) {
        self.log.write_backup(archive);
        let read_chunk_bytes = |index| Ok(self.chunks[index as usize].encode());
        archive.write_snapshot(&self.log.prove_head(), &self.manifest, read_chunk_bytes).unwrap();
    }

    fn assert_equal(&self, state: &ArchivedState) {
        assert_eq!((state.finality.header, &state.manifest), (self.log.get_head(), &self.manifest));
        assert!([0, 1].map(|index| state.read_chunk(index).unwrap()) == self.chunks[..]);
        state.read_back_chunks().unwrap();
    }
}

pub fn snapshots_share_chunks_and_follow_the_lineage(storage: &TestStorage) {
    let first = TestState::new(TestLog::new(50), 1);
    let second = TestState::new(first.log.clone().with_blocks(50).with_new_keys(), 2);
    let archive = storage.open_archive(&first.log);
    first.write_snapshot(&archive);
    let first_bytes = archive.get_store().get_request_counts().written_bytes;
    second.write_snapshot(&archive);
    assert!(
        archive.get_store().get_request_counts().written_bytes - first_bytes
            < first.chunks[0].encode().len() as u64
    );
    assert_eq!(storage.list_paths("chunks/").len(), 3);

    let (reader, first_time_us) = (second.log.create_reader(&archive), first.log.get_head().timestamp_us);
    second.assert_equal(&reader.find_snapshot(u64::MAX).unwrap().unwrap());
    let state = reader.find_snapshot(first_time_us).unwrap().unwrap();
    first.assert_equal(&state);
    second.log.epochs.verify_anchored_finality(&state.finality).unwrap();
    assert!(reader.find_snapshot(first_time_us - 1).unwrap().is_none());

    let recovered_log = second.log.clone().with_recovery(80).with_blocks(30);
    recovered_log.write_backup(&archive);
    first.assert_equal(&recovered_log.create_reader(&archive).find_snapshot(u64::MAX).unwrap().unwrap());
}

pub fn damaged_snapshot_is_passed_over_until_it_is_written_again(storage: &TestStorage) {
    let first = TestState::new(TestLog::new(51), 1);
    let second = TestState::new(first.log.clone(), 2);
    let archive = storage.open_archive(&first.log);
    [&first, &second].iter().for_each(|state| state.write_snapshot(&archive));
    let find_latest = || second.log.create_reader(&archive).find_snapshot(u64::MAX).map(Option::unwrap);
    let (chunk_paths, manifest_paths) = (storage.list_paths("chunks/"), storage.list_paths("/snapshots/"));

    storage.write_object(&chunk_paths[2], &storage.read_object(&chunk_paths[1]));
    assert_error!(find_latest().unwrap().read_back_chunks(), Damaged { .. });
    storage.delete_object(&chunk_paths[0]);
    assert_error!(find_latest().unwrap().read_chunk(0), MissingObject { .. });
    second.write_snapshot(&archive);
    second.assert_equal(&find_latest().unwrap());

    storage.write_object(&manifest_paths[1], &storage.read_object(&manifest_paths[0]));
    first.assert_equal(&find_latest().unwrap());
    // A faulty writer states the earlier state for the later block.
    TestState { log: second.log.clone(), ..first.clone() }.write_snapshot(&archive);
    first.assert_equal(&find_latest().unwrap());
    storage.delete_object(&manifest_paths[0]);
    assert_error!(find_latest(), Damaged { .. });

    // A writer that stops before its last chunk leaves no manifest.
    let (third, paths) = (TestState::new(second.log.clone(), 3), storage.list_paths("/snapshots/"));
    let fail_read = |_| Err(ArchiveError::InvalidSource { height: 0, reason: "stopped".into() });
    assert_error!(
        archive.write_snapshot(&third.log.prove_head(), &third.manifest, fail_read),
        InvalidSource { .. }
    );
    assert_eq!(storage.list_paths("/snapshots/"), paths);
}

pub fn new_archive_gets_the_states_and_the_accepted_expiry_of_another(storage: &TestStorage) {
    let first = TestState::new(TestLog::new(56).with_blocks(100), 1);
    let damaged = TestState::new(first.log.clone().with_blocks(50), 2);
    let last = TestState::new(damaged.log.clone().with_blocks(50), 3);
    let (log, source) = (last.log.clone().with_new_keys().with_blocks(100), TestStorage::create_directory());
    let archive = source.open_archive(&log);
    [&first, &damaged, &last].iter().for_each(|state| state.write_snapshot(&archive));
    log.write_backup(&archive);
    source.write_object(&source.list_paths("chunks/00000001-2-")[0], b"x");
    let expired = log.create_reader(&archive).read_back(&log, 1).unwrap();
    let (marker, expired_height) =
        (format!("expired/{:012}", expired.next_height - 1), expired.next_height - 1);
    source.delete_object(&expired.format_path());
    source.write_object(&marker, b"");

    let mut writer = TestNode::new(&log, log.get_head().height, &[storage, &source], true);
    for (accepted_losses, expected_markers) in [(vec![], vec![]), (vec![1..=expired_height], vec![marker])] {
        writer.store.reader.set_accepted_losses(accepted_losses);
        (0..12).for_each(|_| _ = writer.run_archivers());
        assert_eq!(storage.list_paths("expired/"), expected_markers);
    }
    let copy = storage.open_archive(&log);
    for (max_state, expected) in [(&damaged, &first), (&last, &last)] {
        let state = log.create_reader(&copy).find_snapshot(max_state.log.get_head().timestamp_us).unwrap();
        expected.assert_equal(&state.unwrap());
    }
}
