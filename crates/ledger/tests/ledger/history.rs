//! Retention of old states: undo logs, pins and their memory.

use attestlog_ledger::{PROVABLE_FINAL_HEIGHTS, ReadError};
use attestlog_types::state::generate_accounts;

use crate::fixture::{Fixture, copy_ledger, read_all_accounts};

#[test]
fn release_keeps_the_final_height_and_reports_others_as_not_retained() {
    let mut fixture = Fixture::new(2);
    (0..3).for_each(|_| drop(fixture.build_transfer_block(1, 2, 10)));
    let ledger = &mut fixture.ledger;
    ledger.finalize(2);
    ledger.release_history(u64::MAX);
    let read_balance = |height| ledger.read_account(2, height).map(|account| account.unwrap().balance);
    assert_eq!([2, 3].map(read_balance), [Ok(1_000_020), Ok(1_000_030)]);
    assert_eq!([1, 4].map(read_balance), [1, 4].map(|height| Err(ReadError::HeightNotRetained { height })));
    assert_eq!(ledger.read_chunk(2, 1), Err(ReadError::UnknownChunk { height: 2, chunk_index: 1 }));
    assert_eq!(ledger.pin_height(3).unwrap_err(), ReadError::NotFinal { height: 3, final_height: 2 });
}

#[test]
fn old_retained_height_has_records_but_no_proofs() {
    let mut fixture = Fixture::new(2);
    let tip_height = 256 + 5;
    (0..tip_height).for_each(|_| drop(fixture.build_transfer_block(1, 2, 10)));
    let speculative_bytes = fixture.ledger.get_retained_bytes();
    fixture.ledger.finalize(tip_height);
    assert!(fixture.ledger.get_retained_bytes() < speculative_bytes);
    assert_eq!(fixture.ledger.read_account(2, 4).unwrap().unwrap().balance, 1_000_040);
    assert_eq!(fixture.ledger.prove_account(2, 4), Err(ReadError::HeightNotRetained { height: 4 }));
    assert_eq!(fixture.ledger.prove_account(2, 5).unwrap().unwrap().get_account().balance, 1_000_050);
}

#[test]
fn large_blocks_lose_their_proofs_sooner() {
    let mut fixture = Fixture::new(2);
    let transfers: Vec<_> = (0..65_536).map(|_| fixture.create_transfer(1, 2, 1)).collect();
    fixture.build_block(&transfers);
    (0..PROVABLE_FINAL_HEIGHTS + 2).for_each(|_| drop(fixture.build_transfer_block(1, 2, 10)));
    for (final_height, is_provable) in [(PROVABLE_FINAL_HEIGHTS, true), (PROVABLE_FINAL_HEIGHTS + 2, false)] {
        fixture.ledger.finalize(final_height);
        assert_eq!(fixture.ledger.prove_account(1, 0).is_ok(), is_provable, "final height {final_height}");
        assert!(fixture.ledger.prove_account(1, 1).is_ok());
        assert_eq!(fixture.ledger.read_account(1, 0).unwrap().unwrap().balance, 1_000_000);
    }
}

#[test]
fn small_block_does_not_retain_the_buffers_of_a_large_one() {
    let mut fixture = Fixture::new(10_000);
    let transfers: Vec<_> = (2..10_000).map(|credit| fixture.create_transfer(1, credit, 1)).collect();
    fixture.build_block(&transfers);
    fixture.finalize_and_release();
    fixture.build_transfer_block(1, 2, 10);
    assert!(fixture.ledger.get_retained_bytes() < 4096, "{} bytes", fixture.ledger.get_retained_bytes());
}

#[test]
fn pin_costs_memory_by_account_not_by_block_until_it_is_dropped() {
    let mut fixture = Fixture::new(40_000);
    let pin = fixture.ledger.pin_height(0).unwrap();
    let mut measure_after_blocks = |block_count| {
        for _ in 0..block_count {
            fixture.build_transfer_block(1, 40_000, 10);
            fixture.finalize_and_release();
        }
        fixture.ledger.get_retained_bytes()
    };
    assert_eq!(measure_after_blocks(1), measure_after_blocks(200));

    let second_pin = fixture.ledger.pin_height(0).unwrap();
    drop(pin);
    fixture.finalize_and_release();
    assert_eq!(read_all_accounts(&fixture.ledger, 0), generate_accounts(40_000).collect::<Vec<_>>());
    drop(second_pin);
    fixture.finalize_and_release();
    assert_eq!(fixture.ledger.get_retained_bytes(), 0);
    assert_eq!(fixture.ledger.read_manifest(0), Err(ReadError::HeightNotRetained { height: 0 }));
}

#[test]
fn replay_preserves_pins_and_refuses_other_reads_until_verified() {
    let mut fixture = Fixture::new(3);
    let blocks =
        [(1, 2), (2, 3), (3, 1)].map(|(debit, credit)| fixture.build_transfer_block(debit, credit, debit));
    let mut ledger = copy_ledger(&fixture.ledger, 0);
    let _pin = ledger.pin_height(0).unwrap();
    ledger.execute_block(&blocks[0], attestlog_ledger::ExecutionPath::Tuned).unwrap();
    blocks[1..].iter().for_each(|block| ledger.replay_block(block).unwrap());
    assert_eq!(ledger.read_account(1, 3), Err(ReadError::Unverified { height: 3 }));
    assert_eq!(read_all_accounts(&ledger, 0), read_all_accounts(&fixture.ledger, 0));
    ledger.verify_state_root().unwrap();
    assert_eq!(read_all_accounts(&ledger, 3), read_all_accounts(&fixture.ledger, 3));
}
