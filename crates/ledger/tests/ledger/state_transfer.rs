//! Building a state from the genesis accounts, from chunks, and from an outdated ledger.

use attestlog_ledger::{ExecutionPath, Ledger, LedgerConfig, StateBuilder, StateError, compute_manifest};
use attestlog_types::state::{CHUNK_ACCOUNTS, StateChunk, StateManifest, generate_accounts};
use attestlog_types::{Account, AccountKind, Currency, Operation};

use crate::fixture::{
    Fixture, copy_ledger, create_builder, create_genesis, finish_builder, read_all_accounts,
};

const CHUNK_SIZE: u64 = CHUNK_ACCOUNTS as u64;

/// The index of the first chunk of the usage table, which counts the opened account.
const USAGE_CHUNK: u32 = 4 << 24;

/// Returns four full chunks at height 0. Block 1 changes chunk 2, and block 2 adds a chunk and a tree level.
fn create_growing_fixture() -> Fixture {
    let mut fixture = Fixture::new(4 * CHUNK_SIZE);
    fixture.build_transfer_block(2 * CHUNK_SIZE + 1, 3 * CHUNK_SIZE, 5);
    let opening = Operation::new_open_account(fixture.create_id(), 0, Currency::TEST, AccountKind::Wallet);
    fixture.build_block(&[opening]);
    fixture
}

#[test]
fn genesis_accounts_are_validated() {
    let accounts: Vec<_> = generate_accounts(3).collect();
    let build = |genesis_accounts: &[Account], accounts: &[Account]| {
        let result = Ledger::from_accounts(
            create_genesis(genesis_accounts),
            LedgerConfig::default(),
            accounts.to_vec(),
        );
        result.err().expect("invalid accounts")
    };
    assert!(matches!(build(&accounts, &accounts[..2]), StateError::WrongAccountCount { expected: 3 }));
    assert!(matches!(build(&accounts[..2], &accounts), StateError::WrongAccountCount { expected: 2 }));
    assert!(matches!(build(&accounts[..2], &accounts[1..]), StateError::RootMismatch { height: 0, .. }));
    let repeated = [accounts[0], accounts[1], accounts[0]];
    assert!(matches!(build(&repeated, &repeated), StateError::DuplicateAccount { id: 1 }));
    for balance in [-Account::MAX_BALANCE - 1, Account::MAX_BALANCE + 1] {
        let result = compute_manifest([Account { balance, ..accounts[1] }], &[]);
        assert!(matches!(result, Err(StateError::InvalidAccount { id: 2, .. })), "balance {balance}");
    }
}

#[test]
fn builder_refuses_wrong_chunks_manifests_and_headers() {
    let source = create_growing_fixture().ledger;
    let mut builder = create_builder(&source, 2);
    let chunk = source.read_chunk(2, 2).unwrap();
    let wrong_chunks = [
        source.read_chunk(0, 2).unwrap(),
        StateChunk { index: 1, ..chunk.clone() },
        StateChunk { index: 4, ..chunk.clone() },
        StateChunk { index: u32::MAX, cells: Vec::new() },
    ];
    for _ in 0..2 {
        for wrong_chunk in &wrong_chunks {
            assert!(matches!(builder.add_chunk(wrong_chunk), Err(StateError::InvalidChunk { .. })));
        }
        builder.add_chunk(&chunk).unwrap();
    }
    assert_eq!(builder.get_missing_chunks(), [0, 1, 3, 4, USAGE_CHUNK]);
    let manifest = builder.get_manifest().clone();
    for account_count in [1, u64::MAX] {
        assert!(builder.retarget(StateManifest { account_count, ..manifest.clone() }).is_err());
    }
    let header = source.get_header(2).unwrap();
    assert_eq!(read_all_accounts(&finish_builder(builder, &source, 2), 2), read_all_accounts(&source, 2));

    let incomplete = create_builder(&source, 2).finish(header);
    assert!(matches!(incomplete, Err(StateError::MissingChunks { count: 6, first_index: 0 })));
    let outdated: StateBuilder =
        copy_ledger(&source, 1).into_state_builder(source.read_manifest(1).unwrap()).unwrap();
    assert!(matches!(outdated.finish(header), Err(StateError::RootMismatch { height: 2, .. })));
}

#[test]
fn retargeting_keeps_matching_chunks() {
    let source = create_growing_fixture().ledger;
    let mut builder = create_builder(&source, 0);
    (1..4).for_each(|index| builder.add_chunk(&source.read_chunk(0, index).unwrap()).unwrap());
    builder.retarget(source.read_manifest(2).unwrap()).unwrap();
    assert_eq!(builder.get_missing_chunks(), [0, 2, 4, USAGE_CHUNK]);
    let ledger = finish_builder(builder, &source, 2);
    assert_eq!(ledger.prove_account(0, 2), source.prove_account(0, 2));
}

#[test]
fn live_ledger_syncs_to_a_larger_or_smaller_state_and_executes_on() {
    for (from_height, to_height, expected_chunks) in
        [(0, 2, vec![2, 4, USAGE_CHUNK]), (2, 0, vec![2]), (2, 1, vec![])]
    {
        let mut fixture = create_growing_fixture();
        let manifest = fixture.ledger.read_manifest(to_height).unwrap();
        let builder = copy_ledger(&fixture.ledger, from_height).into_state_builder(manifest).unwrap();
        assert_eq!(builder.get_missing_chunks(), expected_chunks);
        let mut ledger = finish_builder(builder, &fixture.ledger, to_height);

        fixture.ledger.rollback_to(ledger.get_tip_hash()).unwrap();
        let opening =
            Operation::new_open_account(fixture.create_id(), u64::MAX, Currency::TEST, AccountKind::Wallet);
        let transfer = fixture.create_transfer(1, u64::MAX, 5);
        assert_eq!(
            ledger.execute_block(&fixture.build_block(&[opening, transfer]), ExecutionPath::Tuned),
            Ok(())
        );
    }
}
