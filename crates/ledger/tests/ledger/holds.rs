//! The expiry of holds, and the tables of holds and terms at sizes that the model cannot reach.

use attestlog_ledger::{ExecutionError, ExecutionPath};
use attestlog_types::state::CHUNK_ACCOUNTS;
use attestlog_types::tables::{Resource, TableId};
use attestlog_types::{
    Action, Block, BlockBody, BlockContents, Effect, HeaderOptions, MAX_BLOCK_ENTRIES, MAX_BLOCK_EXPIRIES,
    Operation, ResultCode,
};

use crate::fixture::{Fixture, OPERATOR, PATHS, copy_ledger};

fn create_hold(fixture: &mut Fixture, debit: u64, credit: u64, timeout_seconds: u32) -> Operation {
    fixture.create_operation(Action::Hold { debit, credit, amount: 3, timeout_seconds })
}

/// Returns a block with the hashes of `block` and other contents.
fn replace_contents(fixture: &Fixture, block: &Block, contents: BlockContents) -> Block {
    let header = block.get_header();
    let parent = fixture.ledger.get_header(header.height - 1).unwrap();
    let options = HeaderOptions { tables_hash: header.tables_hash, ..HeaderOptions::default() };
    contents.into_block_with_options(
        &parent,
        header.timestamp_us,
        header.delta_hash,
        header.state_root,
        options,
    )
}

#[test]
fn backlog_of_due_holds_is_released_at_a_bounded_rate_and_cannot_be_captured() {
    let mut fixture = Fixture::new(1000);
    let holds: Vec<_> = (0..60_000).map(|index| create_hold(&mut fixture, 2 + index % 999, 1, 1)).collect();
    fixture.build_block(&holds);
    fixture.time_ms += 998;
    assert_eq!(fixture.ledger.count_free_entries(fixture.time_ms * 1000), MAX_BLOCK_ENTRIES);
    assert!(fixture.build_block(&[]).get_results().is_empty());

    // One millisecond has passed since the parent.
    let (first_id, last_id) = (holds[0].id, holds[holds.len() - 1].id);
    let actions = [first_id, last_id].map(|hold_id| Action::Capture { hold_id, amount: None });
    let captures = actions.map(|action| fixture.create_operation(action));
    let block = fixture.build_block(&captures);
    assert_eq!(block.get_results()[112..], [ResultCode::UnknownHold, ResultCode::HoldExpired]);
    fixture.time_ms += 3_600_000;
    assert_eq!(
        fixture.ledger.count_free_entries(fixture.time_ms * 1000),
        MAX_BLOCK_ENTRIES - MAX_BLOCK_EXPIRIES
    );
    let mut blocks = vec![block, fixture.build_block(&[])];
    fixture.time_ms += 250;
    blocks.push(fixture.build_block(&[]));

    let expiries = blocks.iter().flat_map(|block| block.get_body().get_expiries());
    assert!(expiries.clone().map(|expiry| &expiry.argument).eq(holds.iter().map(|hold| hold.id.as_bytes())));
    assert!(expiries.clone().all(|expiry| fixture.ledger.find_id(expiry.id).is_some()));
    assert_eq!(fixture.ledger.get_capacity_usage().total.0[Resource::Holds as usize], 0);
    let state = fixture.ledger.read_account_state(2, fixture.ledger.get_tip().height).unwrap().unwrap();
    assert_eq!(state, state.account.into());
}

#[test]
fn block_that_omits_adds_or_reorders_an_expiry_or_falsifies_an_effect_changes_nothing() {
    let mut fixture = Fixture::new(4);
    let holds = [1, 1, 9].map(|timeout_seconds| create_hold(&mut fixture, 1, 2, timeout_seconds));
    fixture.build_block(&holds);
    fixture.time_ms += 1000;
    let capture = fixture.create_operation(Action::Capture { hold_id: holds[2].id, amount: Some(1) });
    let block = fixture.build_block(&[capture]);
    let &[first, second] = block.get_body().get_expiries() else { panic!("two holds are due") };
    let early = Operation { id: fixture.create_id(), argument: *holds[2].id.as_bytes(), ..first };
    let create_block = |expiries: &[Operation], moved: u64| {
        let body = BlockBody::from_envelopes(&[fixture.sign_envelope(OPERATOR, &[capture])]).unwrap();
        let effect = Effect::HoldResolved { debit: 1, credit: 2, moved, released: 3 - moved };
        let (results, effects) =
            (vec![ResultCode::Committed; expiries.len() + 1], vec![(expiries.len() as u32, effect)]);
        replace_contents(
            &fixture,
            &block,
            BlockContents::with_effects(body.with_expiries(expiries.to_vec()).unwrap(), results, effects),
        )
    };
    assert_eq!(create_block(&[first, second], 1), block);

    let mut ledger = copy_ledger(&fixture.ledger, 1);
    let wrong_expiries: [&[_]; 5] = [
        &[],
        &[first],
        &[second, first],
        &[first, second, early],
        &[first, Operation { amount: 4, ..second }],
    ];
    let wrong_blocks = wrong_expiries.map(|expiries| create_block(expiries, 1));
    for (wrong_block, path) in
        wrong_blocks.iter().chain([&create_block(&[first, second], 2)]).zip(PATHS.into_iter().cycle())
    {
        let error = ledger.execute_block(wrong_block, path).unwrap_err();
        assert!(
            matches!(
                error,
                ExecutionError::ExpiryMismatch { .. } | ExecutionError::EffectMismatch { entry_index: 2, .. }
            ),
            "{error}"
        );
        assert!(
            error.is_divergence()
                && !ledger.trace_block(wrong_block, path).unwrap().matches_block(wrong_block)
        );
        assert_eq!(ledger.read_manifest(1), fixture.ledger.read_manifest(1));
    }
    assert_eq!(ledger.execute_block(&block, ExecutionPath::Tuned), Ok(()));
}

#[test]
fn first_terms_of_a_late_account_extend_the_links_over_several_chunks() {
    let account_count = 40 * CHUNK_ACCOUNTS as u64;
    let mut fixture = Fixture::new(account_count);
    let hold = create_hold(&mut fixture, account_count, account_count - 1, 60);
    let block = fixture.build_block(&[hold]);
    assert_eq!(fixture.ledger.read_manifest(1).unwrap().get_table(TableId::Links).1.len(), 5);
    assert!(fixture.ledger.trace_block(&block, ExecutionPath::Plain).unwrap().matches_block(&block));

    let mut ledger = copy_ledger(&fixture.ledger, 1);
    let proof = ledger.prove_accounts(&[1, account_count], 1).unwrap().unwrap();
    let held: Vec<_> = proof
        .check_inclusion(block.get_header())
        .unwrap()
        .iter_states()
        .map(|state| state.terms.held)
        .collect();
    assert_eq!(held, [0, 3]);
    let void = fixture.create_operation(Action::Void { hold_id: hold.id });
    assert_eq!(ledger.execute_block(&fixture.build_block(&[void]), ExecutionPath::Plain), Ok(()));

    fixture.ledger.rollback_to(block.get_header().parent_hash).unwrap();
    assert_eq!(fixture.build_transfer_block(1, 2, 5).get_header().tables_hash, None);
}

#[test]
fn proof_cannot_hide_or_change_terms() {
    let mut fixture = Fixture::new(200);
    let hold = create_hold(&mut fixture, 1, 100, 60);
    let header = *fixture.build_block(&[hold]).get_header();
    let valid = fixture.ledger.prove_accounts(&[1, 2, 200], 1).unwrap().unwrap();
    let bytes = borsh::to_vec(&valid.terms).unwrap();
    let changed_encodings =
        (0..bytes.len()).map(|index| [&bytes[..index], &[bytes[index] ^ 1], &bytes[index + 1..]].concat());
    for terms in changed_encodings.filter_map(|bytes| borsh::from_slice(&bytes).ok()).chain([None]) {
        assert!(
            attestlog_types::AccountMultiproof { terms, ..valid.clone() }.check_inclusion(&header).is_err()
        );
    }
    let proof = valid.check_inclusion(&header).unwrap().extract_proof(1).unwrap();
    assert!(proof.matches_state_root(&header.state_root));
    assert_eq!(borsh::from_slice(&borsh::to_vec(&proof).unwrap()).ok(), Some(proof));
}

#[test]
#[cfg(feature = "fault-injection")]
fn damaged_hold_or_terms_are_not_read_and_only_their_chunk_is_repaired() {
    use attestlog_ledger::ReadError;
    use attestlog_types::chunk::ChunkId;

    use crate::fixture::finish_builder;

    let mut fixture = Fixture::new(4);
    let hold = create_hold(&mut fixture, 1, 2, 60);
    fixture.build_block(&[hold]);
    let capture = fixture.create_operation(Action::Capture { hold_id: hold.id, amount: None });
    let block = fixture.build_block(&[capture]);
    for (table, index) in [(TableId::Links, 0), (TableId::Terms, 0), (TableId::Holds, 1)] {
        let mut ledger = copy_ledger(&fixture.ledger, 1);
        assert!(ledger.corrupt_cell(table, index, |cell| cell.0[0] ^= 4));
        let read = ledger.read_account_state(1, 1).and_then(|_| ledger.read_hold(hold.id, 1));
        assert!(
            matches!(read, Err(ReadError::DamagedState { part, .. }) if part == table.get_name()),
            "{read:?}"
        );
        assert_eq!(ledger.prove_accounts(&[1, 2], 1).is_err(), table != TableId::Holds);
        assert_eq!((0..5).filter(|step| ledger.verify_chunk(*step).is_err()).count(), 1);
        assert!(ledger.execute_block(&block, ExecutionPath::Tuned).unwrap_err().is_divergence());

        let builder = ledger.into_state_builder(fixture.ledger.read_manifest(1).unwrap()).unwrap();
        assert_eq!(builder.get_missing_chunks(), [ChunkId::Table(table, 0).get_index()]);
        assert_eq!(
            finish_builder(builder, &fixture.ledger, 1).execute_block(&block, ExecutionPath::Tuned),
            Ok(())
        );
    }
}

/// A known issue: a block's work is bounded, and the number of holds with one deadline is not.
#[test]
#[should_panic(expected = "holds are open 10 s after their deadline")]
fn every_hold_is_released_within_10_seconds() {
    let mut fixture = Fixture::new(1000);
    for _ in 0..20 {
        let holds = Vec::from_iter((0..60_000).map(|index| create_hold(&mut fixture, 2 + index % 999, 1, 1)));
        fixture.build_block(&holds);
        fixture.finalize_and_release();
    }
    let end_ms = fixture.time_ms + 11_000;
    while fixture.time_ms < end_ms {
        fixture.time_ms += 100;
        fixture.build_block(&[]);
        fixture.finalize_and_release();
    }
    let open_count = fixture.ledger.get_capacity_usage().total.0[Resource::Holds as usize];
    assert!(open_count == 0, "{open_count} holds are open 10 s after their deadline");
}
