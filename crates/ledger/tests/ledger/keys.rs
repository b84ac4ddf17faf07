//! Idempotency keys across full runs: rollback, expiry, pins, state transfer and a damaged store.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use attestlog_ledger::{ExecutionError, ExecutionPath, Ledger, ReadError, RunBytes};
use attestlog_types::chunk::ChunkId;
use attestlog_types::manifest::{KeyRange, RUN_KEYS};
use attestlog_types::{Block, Effect, Operation};

use crate::fixture::{Fixture, copy_ledger, create_key, finish_builder};

const KEY_PERIOD_MS: u64 = 86_400_000;

/// Every stored run holds a reference to `is_first_run_damaged`, which `count_runs` relies on.
#[derive(Default)]
struct TestStore {
    is_first_run_damaged: Arc<AtomicBool>,
}

struct TestRun {
    bytes: Vec<u8>,
    is_first: bool,
    is_first_run_damaged: Arc<AtomicBool>,
}

impl RunBytes for TestRun {
    fn read_range(&self, range: Range<usize>) -> io::Result<Vec<u8>> {
        let mut bytes = self.bytes[range].to_vec();
        bytes[5] ^= u8::from(self.is_first && self.is_first_run_damaged.load(Ordering::Relaxed));
        Ok(bytes)
    }
}

impl TestStore {
    /// Attaches the runs that `source` has at its tip to `ledger`, as a snapshot does.
    fn attach_runs(&self, ledger: &Ledger, source: &Ledger) {
        let height = source.get_tip().height;
        let read_bytes = |index| (index, source.read_chunk(height, index).unwrap().encode().to_vec());
        let manifest = source.read_manifest(height).unwrap();
        let mut chunks = BTreeMap::from_iter(manifest.list_chunk_indexes().into_iter().map(read_bytes));
        ledger.attach_runs(&manifest, |index| {
            Some(Box::new(TestRun {
                bytes: chunks.remove(&index)?,
                is_first: index == ChunkId::KeyRun(0).get_index(),
                is_first_run_damaged: self.is_first_run_damaged.clone(),
            }))
        });
    }

    fn count_runs(&self) -> usize {
        Arc::strong_count(&self.is_first_run_damaged) - 1
    }
}

fn create_payments(fixture: &mut Fixture, key_numbers: impl IntoIterator<Item = u64>) -> Vec<Operation> {
    let create_payment =
        |number| Operation { idempotency_key: Some(create_key(number)), ..fixture.create_transfer(1, 2, 1) };
    key_numbers.into_iter().map(create_payment).collect()
}

fn send_keys(fixture: &mut Fixture, key_numbers: impl IntoIterator<Item = u64>) -> Block {
    let payments = create_payments(fixture, key_numbers);
    fixture.build_block(&payments)
}

/// Returns, for each entry, the position of its key's first outcome if it is a retry.
fn list_first_positions(block: &Block) -> Vec<Option<u64>> {
    let get_position = |effect| match effect {
        Some(Effect::DuplicateKey { first_position }) => Some(first_position),
        _ => None,
    };
    block.iter_entries().map(|entry| get_position(entry.effect)).collect()
}

#[test]
fn keys_of_stored_and_unstored_runs_are_found_also_by_a_copy_a_replay_and_a_trace() {
    let (store, mut fixture) = (TestStore::default(), Fixture::new(2));
    let mut blocks =
        vec![send_keys(&mut fixture, 0..1000), send_keys(&mut fixture, 1000..2 * RUN_KEYS + 1000)];
    let byte_count = fixture.ledger.get_key_bytes();
    store.attach_runs(&fixture.ledger, &fixture.ledger);
    assert!(fixture.ledger.get_key_bytes() < byte_count - 2 * 3 * RUN_KEYS as usize);
    blocks.push(send_keys(&mut fixture, 2 * RUN_KEYS + 1000..3 * RUN_KEYS));
    assert_eq!(store.count_runs(), 2);
    let retried = (0..3 * RUN_KEYS).step_by(97).chain([RUN_KEYS - 1, RUN_KEYS, 3 * RUN_KEYS - 1]);
    blocks.push(send_keys(&mut fixture, retried.clone().chain([3 * RUN_KEYS])));
    assert_eq!(list_first_positions(&blocks[3]), retried.map(Some).chain([None]).collect::<Vec<_>>());
    assert_eq!(fixture.get_balance(2), 1_000_001 + 3 * i128::from(RUN_KEYS));

    let mut replayed = copy_ledger(&fixture.ledger, 0);
    for (parent_height, block) in (0..).zip(&blocks) {
        assert!(fixture.ledger.trace_block(block, ExecutionPath::Plain).unwrap().matches_block(block));
        assert_eq!(
            copy_ledger(&fixture.ledger, parent_height).execute_block(block, ExecutionPath::Plain),
            Ok(())
        );
        replayed.replay_block(block).unwrap();
    }
    assert_eq!(replayed.verify_state_root(), Ok(()));
}

#[test]
fn rollback_across_a_full_run_forgets_exactly_the_later_keys() {
    let (store, mut fixture) = (TestStore::default(), Fixture::new(2));
    let parent = send_keys(&mut fixture, 0..RUN_KEYS - 300);
    send_keys(&mut fixture, RUN_KEYS - 300..2 * RUN_KEYS + 5);
    let abandoned = copy_ledger(&fixture.ledger, 2);
    store.attach_runs(&fixture.ledger, &abandoned);
    assert_eq!(store.count_runs(), 2);
    fixture.ledger.rollback_to(parent.get_hash()).unwrap();
    assert_eq!(store.count_runs(), 0);

    let block = send_keys(&mut fixture, (RUN_KEYS - 301..2 * RUN_KEYS + 5).rev());
    store.attach_runs(&fixture.ledger, &abandoned);
    assert_eq!(store.count_runs(), 0, "the runs have other roots");
    let positions = list_first_positions(&block);
    assert_eq!(positions.iter().flatten().collect::<Vec<_>>(), [&(RUN_KEYS - 301)]);
    assert_eq!(copy_ledger(&fixture.ledger, 1).execute_block(&block, ExecutionPath::Plain), Ok(()));
}

#[test]
fn due_keys_are_free_before_their_removal_and_runs_stay_while_a_pin_needs_them() {
    let (store, mut fixture) = (TestStore::default(), Fixture::new(2));
    let bound_ms = fixture.time_ms;
    send_keys(&mut fixture, 0..2 * RUN_KEYS);
    send_keys(&mut fixture, 2 * RUN_KEYS..3 * RUN_KEYS);
    fixture.finalize_and_release();
    store.attach_runs(&fixture.ledger, &fixture.ledger);
    let (pin, manifest) = (fixture.ledger.pin_height(2).unwrap(), fixture.ledger.read_manifest(2));

    fixture.time_ms = bound_ms + KEY_PERIOD_MS - 1;
    assert_eq!(list_first_positions(&send_keys(&mut fixture, [0])), [Some(0)]);
    fixture.time_ms += 1;
    let last_key = 3 * RUN_KEYS - 1;
    let block = send_keys(&mut fixture, [0, last_key, last_key]);
    assert_eq!(list_first_positions(&block), [None, None, Some(block.get_header().first_position + 1)]);
    let get_range = |fixture: &Fixture, height| fixture.ledger.read_manifest(height).unwrap().tables.keys;
    assert_eq!(get_range(&fixture, 4), KeyRange { first: 2 * RUN_KEYS, end: 3 * RUN_KEYS + 2 });
    assert!(fixture.ledger.trace_block(&block, ExecutionPath::Plain).unwrap().matches_block(&block));
    assert!(list_first_positions(&send_keys(&mut fixture, [0, last_key])).iter().all(Option::is_some));
    assert_eq!(get_range(&fixture, 5), KeyRange { first: 3 * RUN_KEYS, end: 3 * RUN_KEYS + 2 });

    fixture.finalize_and_release();
    assert_eq!((store.count_runs(), copy_ledger(&fixture.ledger, 2).read_manifest(2)), (3, manifest));
    drop(pin);
    fixture.finalize_and_release();
    assert_eq!(store.count_runs(), 0);
    let mut ledger = copy_ledger(&fixture.ledger, 5);
    assert_eq!(ledger.execute_block(&send_keys(&mut fixture, [1, last_key]), ExecutionPath::Tuned), Ok(()));
}

#[test]
fn damaged_run_stops_execution_instead_of_paying_again_and_only_it_is_repaired() {
    let (store, mut source) = (TestStore::default(), Fixture::new(2));
    let blocks = [
        send_keys(&mut source, 0..2 * RUN_KEYS),
        send_keys(&mut source, [u64::MAX]),
        send_keys(&mut source, [300]),
    ];
    let mut ledger = Fixture::new(2).ledger;
    blocks[..2].iter().for_each(|block| ledger.execute_block(block, ExecutionPath::Tuned).unwrap());
    store.attach_runs(&ledger, &source.ledger);
    store.is_first_run_damaged.store(true, Ordering::Relaxed);
    let error = ledger.execute_block(&blocks[2], ExecutionPath::Tuned).unwrap_err();
    assert!(
        matches!(error, ExecutionError::Unreadable(ReadError::DamagedState { part: "keys", .. })),
        "{error}"
    );
    assert!(ledger.read_manifest(2).is_err());

    let builder = ledger.into_state_builder(source.ledger.read_manifest(2).unwrap()).unwrap();
    assert_eq!(builder.get_missing_chunks(), [ChunkId::KeyRun(0).get_index()]);
    assert_eq!(
        finish_builder(builder, &source.ledger, 2).execute_block(&blocks[2], ExecutionPath::Tuned),
        Ok(())
    );
}
