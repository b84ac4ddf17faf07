//! The same log gives the same blocks under every configuration and build profile.

use attestlog_ledger::{ExecutionPath, Ledger, LedgerConfig};
use attestlog_types::hash::VectorWidth;
use attestlog_types::state::{CHUNK_ACCOUNTS, generate_accounts};
use attestlog_types::testing::{TestCluster, build_unexecuted_block};
use attestlog_types::{Block, Currency, Envelope, ResultCode};

use crate::fixture::{Fixture, create_pool, read_all_accounts};
use crate::workload::Workload;

/// `entries_root`, `delta_hash` and `state_root` of block 2, as release 0.1.0 computes them. They must never change.
const PINNED_HASHES: [&str; 3] = [
    "ea09d4f6e7dea1d6e5f8b71caa5014a0404549d9ed9706fee5c49b1b821db5f4",
    "579807e826e3c5466f2429fd8b079b84d057ecab2edb2cfb318eb76f78d0847a",
    "6f18973084f9a3af064805fb56967bc52e5c8de5e9a09c88fbc476c8c32ffce1",
];

/// The ledger builds only format 2, so a trace supplies the results and the hashes.
fn append_format_1_block(fixture: &mut Fixture, envelopes: &[Envelope]) -> Block {
    let (parent, timestamp_us) = (fixture.ledger.get_tip(), fixture.time_ms * 1000);
    fixture.time_ms += 1;
    let draft = build_unexecuted_block(&parent, timestamp_us, envelopes).convert_to_format_1().unwrap();
    let trace = fixture.ledger.trace_block(&draft, ExecutionPath::Plain).unwrap();
    let block = Block::assemble(
        &parent,
        timestamp_us,
        draft.get_body().clone(),
        trace.results,
        trace.delta_hash,
        trace.state_root,
    );
    let block = block.convert_to_format_1().unwrap();
    fixture.ledger.execute_block(&block, ExecutionPath::Tuned).unwrap();
    block
}

#[test]
fn chain_is_identical_across_threads_vector_widths_hash_seeds_and_profiles() {
    // Opened accounts spill into a fifth chunk, which adds a tree level.
    let mut workload = Workload::new(7, 4 * CHUNK_ACCOUNTS as u64 - 100);
    let accounts = workload.generate_accounts();
    let mut fixture = Fixture::with_accounts(accounts.clone(), LedgerConfig::default());
    let build_block = |envelope_count| {
        let signers = fixture.ledger.get_signers();
        let envelopes = workload.generate_envelopes(
            &fixture.genesis,
            signers.as_slice(),
            fixture.time_ms,
            envelope_count,
            2000,
        );
        append_format_1_block(&mut fixture, &envelopes)
    };
    let mut blocks = Vec::from([1, 50, 5].map(build_block));
    let mut workload = workload.with_format_2();
    for elapsed_ms in [0, 1000] {
        fixture.time_ms += elapsed_ms;
        let signers = fixture.ledger.get_signers();
        let envelopes =
            workload.generate_envelopes(&fixture.genesis, signers.as_slice(), fixture.time_ms, 50, 2000);
        blocks.push(fixture.build_from_envelopes(&envelopes));
    }
    let committed_count =
        blocks[1].get_results().iter().filter(|result| **result == ResultCode::Committed).count();
    assert!(
        committed_count > 4096,
        "{committed_count} committed operations do not reach the parallel tree update"
    );
    assert!(fixture.ledger.get_account_count() > 4 * CHUNK_ACCOUNTS as u64);
    let header = blocks[1].get_header();
    assert_eq!(
        [header.entries_root, header.delta_hash, header.state_root].map(|hash| hash.to_string()),
        PINNED_HASHES
    );

    let check_configuration = |config: LedgerConfig, path| {
        let mut ledger = Ledger::from_accounts(fixture.genesis.clone(), config, accounts.clone()).unwrap();
        let execute_all = |ledger: &mut Ledger| {
            blocks.iter().try_for_each(|block: &Block| ledger.execute_block(block, path))
        };
        execute_all(&mut ledger).unwrap();
        assert_eq!(read_all_accounts(&ledger, 0), accounts);
        // The second pass rolls back to the genesis first.
        execute_all(&mut ledger).unwrap();
    };
    check_configuration(LedgerConfig::default(), ExecutionPath::Plain);
    let widths = VectorWidth::list_supported();
    for index in 0..widths.len().max(3) {
        let config = LedgerConfig {
            hash_seed: [index as u64, 1, !0, 3],
            thread_pool: Some(create_pool(index + 1)),
            vector_width: widths[index % widths.len()],
            ..LedgerConfig::default()
        };
        check_configuration(config, ExecutionPath::Tuned);
    }
    for block in &blocks {
        assert!(fixture.ledger.trace_block(block, ExecutionPath::Plain).unwrap().matches_block(block));
    }
}

#[test]
fn currency_totals_cover_every_account_with_and_without_a_pool() {
    // More accounts than two parallel tasks take.
    const ACCOUNT_COUNT: u64 = 140_000;
    let genesis = TestCluster::new(&[1], 1, ACCOUNT_COUNT).genesis;
    let expected: i128 = generate_accounts(ACCOUNT_COUNT).map(|account| account.balance).sum();
    for thread_pool in [None, Some(create_pool(2))] {
        let config = LedgerConfig { thread_pool, ..LedgerConfig::default() };
        let ledger =
            Ledger::from_accounts(genesis.clone(), config, generate_accounts(ACCOUNT_COUNT)).unwrap();
        assert_eq!(ledger.compute_currency_totals(), [(Currency::TEST, expected)].into());
    }
}
