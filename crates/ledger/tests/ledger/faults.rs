//! Injected nondeterminism and damaged records.

use attestlog_ledger::{ExecutionError, ExecutionFault, ExecutionPath, ReadError};
use attestlog_types::state::CHUNK_ACCOUNTS;
use attestlog_types::{Account, Action, Operation};

use crate::fixture::{Fixture, PATHS, copy_ledger, create_key, finish_builder};

fn is_damaged<T>(result: Result<T, ReadError>) -> bool {
    matches!(result, Err(ReadError::DamagedState { .. }))
}

#[test]
fn fault_affects_only_the_selected_paths_and_the_trace_locates_it() {
    let mut fixture = Fixture::new(100);
    let mut transfers: Vec<_> = (1..100).map(|debit| fixture.create_transfer(debit, debit + 1, 5)).collect();
    transfers[40] = Operation { code: 7, ..transfers[40] };
    transfers[60] = Operation { reference: [1; 16], ..transfers[60] };
    let block = fixture.build_block(&transfers);
    let expected = fixture.ledger.trace_block(&block, ExecutionPath::Tuned).unwrap();

    let fault = ExecutionFault::new(|transfer| transfer.amount + 1);
    let cases = [
        (fault.clone(), 0),
        (ExecutionFault { code: Some(7), ..fault.clone() }, 40),
        (ExecutionFault { reference: Some([1; 16]), affects_plain_path: true, ..fault }, 60),
    ];
    for (fault, first_differing_entry) in cases {
        let mut ledger = copy_ledger(&fixture.ledger, 0);
        ledger.set_fault(Some(fault.clone()));
        for path in PATHS {
            let is_affected = path == ExecutionPath::Tuned || fault.affects_plain_path;
            let trace = ledger.trace_block(&block, path).unwrap();
            let difference = trace
                .entry_digests
                .iter()
                .zip(&expected.entry_digests)
                .position(|(left, right)| left != right);
            assert_eq!(difference, is_affected.then_some(first_differing_entry), "{path:?}");
            assert_eq!(trace.compute_digest() != expected.compute_digest(), is_affected, "{path:?}");
            assert_eq!(ledger.execute_block(&block, path).is_err(), is_affected, "{path:?}");
        }
    }
}

#[test]
fn damaged_record_is_never_served() {
    let corruptions: [fn(&mut Account); 4] = [
        |account| account.balance += 1,
        |account| account.balance = i128::MIN,
        |account| account.id ^= 1 << 40,
        |account| account.flags ^= Account::FROZEN,
    ];
    for corrupt in corruptions {
        let mut fixture = Fixture::new(20);
        assert!(fixture.ledger.corrupt_account(3, corrupt));
        // A speculative block hashes the damage into the tree, but the final height keeps its certified leaf.
        for _ in 0..2 {
            let ledger = &fixture.ledger;
            assert!(is_damaged(ledger.read_account(3, 0)) && is_damaged(ledger.prove_account(3, 0)));
            assert!(is_damaged(ledger.prove_accounts(&[3, 20], 0)));
            assert!(is_damaged(ledger.read_chunk(0, 0)) && is_damaged(ledger.verify_chunk(0)));
            assert_eq!(ledger.read_account(20, 0).unwrap().unwrap().balance, 1_000_000);
            let transfers = [
                fixture.create_transfer(4, 3, 5),
                fixture.create_transfer(3, 4, 1),
                fixture.create_transfer(4, 5, 5),
            ];
            fixture.build_block(&transfers);
        }
    }
}

#[test]
fn damage_fails_the_next_block_that_touches_its_leaf_and_is_repaired_by_one_chunk() {
    let damaged_id = CHUNK_ACCOUNTS as u64 + 1;
    let mut fixture = Fixture::new(3 * CHUNK_ACCOUNTS as u64);
    let unrelated_block = fixture.build_transfer_block(1, 2, 5);
    let neighbor_block = fixture.build_transfer_block(1, damaged_id + 1, 5);
    let create_damaged_ledger = || {
        let mut ledger = copy_ledger(&fixture.ledger, 0);
        assert!(ledger.corrupt_account(damaged_id, |account| account.balance += 1));
        ledger
    };

    let mut ledger = create_damaged_ledger();
    ledger.replay_block(&unrelated_block).unwrap();
    assert!(ledger.verify_state_root().unwrap_err().is_divergence());

    let mut ledger = create_damaged_ledger();
    ledger.execute_block(&unrelated_block, ExecutionPath::Tuned).unwrap();
    for path in PATHS {
        assert!(ledger.execute_block(&neighbor_block, path).unwrap_err().is_divergence());
    }
    let builder = ledger.into_state_builder(fixture.ledger.read_manifest(1).unwrap()).unwrap();
    assert_eq!(builder.get_missing_chunks(), [1]);
    let mut ledger = finish_builder(builder, &fixture.ledger, 1);
    assert_eq!(ledger.execute_block(&neighbor_block, ExecutionPath::Tuned), Ok(()));
}

#[test]
fn damaged_index_reports_no_existing_account_or_hold_as_absent() {
    let mut fixture = Fixture::new(20);
    let hold = fixture.create_operation(Action::Hold { debit: 1, credit: 2, amount: 3, timeout_seconds: 60 });
    fixture.build_block(&[hold]);
    // `None` clears the cell.
    for flipped_bit in (0..64).map(Some).chain([None]) {
        let corrupt = |cell: &mut u64| *cell = flipped_bit.map_or(0, |bit| *cell ^ 1 << bit);
        let mut ledger = copy_ledger(&fixture.ledger, 1);
        assert!(ledger.corrupt_account_index(3, corrupt) && ledger.corrupt_hold_index(hold.id, corrupt));
        let results = [
            ledger.read_account(3, 1).map(|account| account.is_some()),
            ledger.read_account_state(3, 1).map(|state| state.is_some()),
            ledger.prove_account(3, 1).map(|proof| proof.is_some()),
            ledger.prove_accounts(&[3], 1).map(|proof| proof.is_some()),
            ledger.read_hold(hold.id, 1).map(|hold| hold.is_some()),
        ];
        assert!(results.into_iter().all(is_damaged), "bit {flipped_bit:?}: {results:?}");

        let builder = ledger.into_state_builder(fixture.ledger.read_manifest(1).unwrap()).unwrap();
        assert!(builder.get_missing_chunks().is_empty());
        let ledger = finish_builder(builder, &fixture.ledger, 1);
        assert!(ledger.read_account(3, 1).unwrap().is_some());
        assert!(ledger.read_hold(hold.id, 1).unwrap().is_some());
    }
}

#[test]
fn flipped_bit_of_a_remembered_id_or_the_key_filter_pays_nothing_again_and_is_repaired() {
    let mut fixture = Fixture::new(2);
    let payment = Operation { idempotency_key: Some(create_key(1)), ..fixture.create_transfer(1, 2, 5) };
    let retry = Operation { id: fixture.create_id(), ..payment };
    let blocks = [fixture.build_block(&[payment]), fixture.build_block(&[payment, retry])];
    assert_eq!(fixture.get_balance(2), 1_000_005);
    // The position, the checksum and the id; a tag, the length and a page number.
    for (part, bit) in [0, 40, 127]
        .map(|bit| ("remembered ids", bit))
        .into_iter()
        .chain([0, 480, 512].map(|bit| ("keys", bit)))
    {
        let mut ledger = copy_ledger(&fixture.ledger, 0);
        ledger.execute_block(&blocks[0], ExecutionPath::Tuned).unwrap();
        if part == "keys" {
            ledger.corrupt_key_filter(create_key(1), bit as usize);
        } else {
            assert!(ledger.corrupt_remembered_id(payment.id, bit));
            assert!(is_damaged(ledger.find_ids(&[payment.id])));
        }
        let error = ledger.execute_block(&blocks[1], ExecutionPath::Tuned).unwrap_err();
        let expected = ReadError::DamagedState { height: 1, part, slot: 0 };
        assert_eq!(error, ExecutionError::Unreadable(expected), "bit {bit} of the {part}");

        let builder = ledger.into_state_builder(fixture.ledger.read_manifest(1).unwrap()).unwrap();
        let mut ledger = finish_builder(builder, &fixture.ledger, 1);
        ledger.restore_ids(&blocks[0]);
        assert_eq!(ledger.execute_block(&blocks[1], ExecutionPath::Tuned), Ok(()));
    }
}
