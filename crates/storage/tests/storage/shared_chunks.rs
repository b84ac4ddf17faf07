//! Snapshots that share their unchanged chunks.

use std::ops::Range;

use attestlog_storage::{CrashMode, Fault, Result, Store};
use attestlog_types::Header;
use attestlog_types::chunk::ChunkId;
use attestlog_types::manifest::{KeyRange, RUN_KEYS};
use attestlog_types::state::{CHUNK_ACCOUNTS, StateChunk, StateManifest};
use attestlog_types::tables::Cell;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::*;

/// Above the log's end, where the log cannot contradict a state root.
const FIRST_HEIGHT: u64 = 100;

struct State {
    manifest: StateManifest,
    chunks: Vec<StateChunk>,
}

impl State {
    /// Has one chunk of accounts for each of `versions`, which select its content, and the full `runs` of keys.
    fn new(versions: &[u64], runs: Range<u64>) -> Self {
        let (mut manifest, mut chunks) = create_state((versions.len() * CHUNK_ACCOUNTS) as u64);
        for (chunk, version) in chunks.iter_mut().zip(versions) {
            let mut accounts = chunk.get_accounts().to_vec();
            accounts[0].balance += i128::from(*version);
            *chunk = StateChunk::from_accounts(chunk.index, &accounts);
        }
        manifest.chunk_roots = chunks.iter().map(StateChunk::compute_root).collect();
        manifest.tables.keys = KeyRange { first: runs.start * RUN_KEYS, end: runs.end * RUN_KEYS };
        let runs = Vec::from_iter(runs.map(create_run));
        manifest.tables.key_run_roots = runs.iter().map(StateChunk::compute_root).collect();
        Self { manifest, chunks: [chunks, runs].concat() }
    }

    /// Returns the chunks that had to be written.
    fn write_snapshot(&self, store: &Store, height: u64) -> Result<Vec<u32>> {
        let header = Header { state_root: self.manifest.compute_state_root(), ..get_header(height) };
        let mut writer = store.snapshots.begin(header, self.manifest.clone())?;
        let indexes = writer.list_missing_chunks();
        let chunks = self.chunks.iter().filter(|chunk| indexes.contains(&chunk.index));
        writer.add_verified_chunks(&Vec::from_iter(chunks.map(|chunk| (chunk.index, chunk.encode()))))?;
        writer.commit().map(|()| indexes)
    }

    fn assert_stored(&self, store: &Store, height: u64) {
        let snapshot = store.snapshots.open(height).unwrap().unwrap();
        assert!(self.chunks.iter().all(|chunk| snapshot.read_chunk(chunk.index).unwrap() == *chunk));
    }
}

fn create_run(run: u64) -> StateChunk {
    let (mut rng, mut cells) = (StdRng::seed_from_u64(run), vec![Cell::ZERO; RUN_KEYS as usize]);
    cells.iter_mut().for_each(|cell| cell.0[0] = rng.random::<u128>() >> 16);
    StateChunk { index: ChunkId::KeyRun(run).get_index(), cells }
}

fn list_run_indexes(runs: Range<u64>) -> Vec<u32> {
    runs.map(|run| ChunkId::KeyRun(run).get_index()).collect()
}

fn count_pack_bytes(disk: &Disk) -> usize {
    disk.list_files(".chunks").iter().map(|path| disk.read_file(path).len()).sum()
}

#[test]
fn each_run_is_written_once_and_freed_after_it_expires() {
    let disk = Disk::new_initialized(1);
    let mut store = disk.open_store().unwrap();
    let mut written_indexes = Vec::new();
    for step in 0..12 {
        let state = State::new(&[], 8 * step..8 * step + 12);
        written_indexes.extend(state.write_snapshot(&store, FIRST_HEIGHT + step).unwrap());
        store = disk.restart(store, CrashMode::DropUnsynced);
        state.assert_stored(&store, FIRST_HEIGHT + step);
        // Two snapshots have 20 runs, and a pack takes 32.
        assert!(disk.list_files(".chunks").len() <= 2);
        assert!(count_pack_bytes(&disk) <= (20 + 32) * create_run(0).encode().len());
    }
    assert_eq!(written_indexes, list_run_indexes(0..100));
}

#[test]
fn unchanged_accounts_are_kept_twice_and_a_mostly_outdated_pack_is_freed() {
    let disk = Disk::new_initialized(1);
    let store = disk.open_store().unwrap();
    let steps: [([u64; 5], &[u32]); 6] = [
        ([0, 0, 0, 0, 0], &[0, 1, 2, 3, 4]),
        ([1, 0, 0, 0, 0], &[0, 1, 2, 3, 4]),
        ([2, 0, 0, 0, 0], &[0]),
        ([3, 0, 1, 0, 0], &[0, 2]),
        ([4, 1, 2, 1, 0], &[0, 1, 2, 3, 4]),
        ([5, 1, 2, 1, 0], &[0, 1, 2, 3, 4]),
    ];
    for (height, (versions, expected_indexes)) in (FIRST_HEIGHT..).zip(steps) {
        let state = State::new(&versions, 0..0);
        assert_eq!(state.write_snapshot(&store, height).unwrap(), expected_indexes, "height {height}");
        state.assert_stored(&store, height);
    }
    assert_eq!(disk.list_files(".chunks").len(), 2);
}

#[test]
fn damaged_or_missing_pack_is_written_again() {
    for is_missing in [false, true] {
        let disk = Disk::new_initialized(1);
        let (mut store, state) = (disk.open_store().unwrap(), State::new(&[], 0..2));
        (0..2).for_each(|step| drop(state.write_snapshot(&store, FIRST_HEIGHT + step).unwrap()));
        let [path] = &disk.list_files(".chunks")[..] else { panic!("the snapshots must share one pack") };
        match is_missing {
            true => attestlog_storage::FileSystem::remove_file(&disk.file_system, path).unwrap(),
            false => disk.file_system.flip_bit(path, 8 * 600_000).unwrap(),
        }
        store = disk.restart(store, CrashMode::KeepUnsynced);
        run_maintenance(&store, 200).unwrap();
        assert!(!store.snapshots.has_readable_snapshot(0).unwrap());
        assert_eq!(state.write_snapshot(&store, FIRST_HEIGHT + 2).unwrap(), list_run_indexes(0..2));
        assert_eq!(state.write_snapshot(&store, FIRST_HEIGHT + 3).unwrap(), [0; 0]);
        state.assert_stored(&store, FIRST_HEIGHT + 3);
        assert_eq!(disk.list_files(".chunks").len(), 1);
    }
}

#[test]
fn crash_at_each_operation_leaves_whole_snapshots_and_no_unused_pack() {
    let states = [0, 1, 2].map(|step| State::new(&[step], 0..step + 1));
    let original = Disk::new_initialized(1);
    let store = original.open_store().unwrap();
    (0..2).for_each(|step| drop(states[step as usize].write_snapshot(&store, FIRST_HEIGHT + step).unwrap()));
    for success_count in 0.. {
        let mut is_committed = false;
        for mode in [CrashMode::DropUnsynced, CrashMode::TearUnsynced, CrashMode::KeepUnsynced] {
            let disk = original.copy();
            let store = disk.open_store().unwrap();
            disk.file_system.plan_fault(success_count, Fault::FailUntilCrash);
            is_committed = states[2].write_snapshot(&store, FIRST_HEIGHT + 2).is_ok();
            let store = disk.restart(store, mode);
            let heights = store.snapshots.list_heights().unwrap();
            assert!(heights.len() >= 2 && (!is_committed || heights.contains(&(FIRST_HEIGHT + 2))));
            heights
                .iter()
                .for_each(|height| states[(height - FIRST_HEIGHT) as usize].assert_stored(&store, *height));
            assert_eq!(disk.list_files(".chunks").len(), heights.len() + 1, "one each, and one of keys");
            states[2].write_snapshot(&store, FIRST_HEIGHT + 3).unwrap();
            states[2].assert_stored(&store, FIRST_HEIGHT + 3);
        }
        if is_committed {
            break;
        }
    }
}

#[test]
fn open_writer_keeps_the_packs_of_removed_snapshots() {
    let store = Disk::new_initialized(1).open_store().unwrap();
    let (state, other_state) = (State::new(&[], 0..2), State::new(&[], 0..3));
    State::new(&[], 0..1).write_snapshot(&store, FIRST_HEIGHT).unwrap();
    let header = Header { state_root: state.manifest.compute_state_root(), ..get_header(FIRST_HEIGHT + 2) };
    let mut writer = store.snapshots.begin(header, state.manifest.clone()).unwrap();
    other_state.write_snapshot(&store, FIRST_HEIGHT + 1).unwrap();
    writer.add_chunk(&state.chunks[1]).unwrap();
    other_state.assert_stored(&store, FIRST_HEIGHT + 1);
    (0..2).for_each(|step| store.snapshots.remove(FIRST_HEIGHT + step).unwrap());
    for chunk in &state.chunks {
        let bytes = chunk.encode();
        assert_eq!(writer.open_chunk(chunk.index).unwrap().read_range(9..bytes.len()).unwrap(), bytes[9..]);
    }
    writer.commit().unwrap();
    state.assert_stored(&store, FIRST_HEIGHT + 2);
}

#[test]
fn scrubber_leaves_a_removed_snapshot_and_continues_at_the_same_chunk() {
    let disk = Disk::new_initialized(1);
    let (store, state) = (disk.open_store().unwrap(), State::new(&[], 0..30));
    state.write_snapshot(&store, FIRST_HEIGHT).unwrap();
    let path = &disk.list_files(".chunks")[0];
    disk.file_system.flip_bit(path, 8 * (disk.read_file(path).len() as u64 - 10_000)).unwrap();
    // No snapshot lasts until the scrubber has read 30 chunks.
    for height in FIRST_HEIGHT..FIRST_HEIGHT + 100 {
        run_maintenance(&store, 10).unwrap();
        if !store.snapshots.has_readable_snapshot(height).unwrap() {
            return;
        }
        state.write_snapshot(&store, height + 1).unwrap();
        store.snapshots.remove(height).unwrap();
    }
    panic!("the scrubber has not found the damaged run in a current snapshot");
}
