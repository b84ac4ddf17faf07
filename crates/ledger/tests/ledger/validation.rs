//! An invalid block is refused and changes nothing.

use attestlog_ledger::{ExecutionError, ExecutionPath, ReadError, verify_block_signatures};
use attestlog_types::testing::build_unexecuted_block;
use attestlog_types::{
    AccountKind, Block, Currency, Envelope, Hash, Header, Operation, ResultCode, VerifyError,
};

use crate::fixture::{
    Fixture, KEYS, OPERATOR, PATHS, SUBMITTER, copy_ledger, create_pool, read_all_accounts,
};

#[test]
fn block_with_wrong_outputs_leaves_the_parent_state() {
    let mut fixture = Fixture::new(8);
    let operations = [
        Operation::new_open_account(fixture.create_id(), 99, Currency::TEST, AccountKind::Wallet),
        fixture.create_transfer(1, 99, 5),
        Operation::new_revoke_signer(fixture.create_id(), SUBMITTER),
    ];
    let block = fixture.build_block(&operations);
    let (parent, header) = (fixture.genesis.get_header(), block.get_header());
    let assemble = |results: &[ResultCode], delta_hash, state_root| {
        Block::assemble(
            parent,
            header.timestamp_us,
            block.get_body().clone(),
            results.to_vec(),
            delta_hash,
            state_root,
        )
    };
    let wrong_results = [ResultCode::Committed, ResultCode::InsufficientFunds, ResultCode::Committed];
    let cases = [
        (assemble(&wrong_results, header.delta_hash, header.state_root), "entry 1 at height 1"),
        (assemble(block.get_results(), Hash::ZERO, header.state_root), "delta_hash at height 1"),
        (assemble(block.get_results(), header.delta_hash, Hash::ZERO), "state_root at height 1"),
    ];
    for path in PATHS {
        let mut ledger = copy_ledger(&fixture.ledger, 0);
        for (wrong_block, expected_message) in &cases {
            let error = ledger.execute_block(wrong_block, path).unwrap_err();
            assert!(error.is_divergence() && error.to_string().starts_with(expected_message), "{error}");
            assert_eq!((ledger.get_tip(), ledger.find_id(operations[1].id)), (*parent, None));
            assert_eq!(read_all_accounts(&ledger, 0), read_all_accounts(&fixture.ledger, 0));
            assert!(!ledger.trace_block(wrong_block, path).unwrap().matches_block(wrong_block));
        }
        assert!(ledger.replay_block(&cases[0].0).unwrap_err().is_divergence());
        assert_eq!(ledger.execute_block(&block, path), Ok(()));
    }

    let mut ledger = copy_ledger(&fixture.ledger, 0);
    ledger.replay_block(&cases[2].0).unwrap();
    assert!(ledger.verify_state_root().unwrap_err().is_divergence());
    assert_eq!(ledger.read_account(1, 1), Err(ReadError::Unverified { height: 1 }));
}

#[test]
fn header_must_follow_a_parent_at_or_above_the_final_height() {
    let mut fixture = Fixture::new(2);
    let first_block = fixture.build_transfer_block(1, 2, 5);
    let parent = *first_block.get_header();
    fixture.ledger.finalize(1);
    let tip = fixture.build_transfer_block(1, 2, 5);
    let (ledger, path) = (&mut fixture.ledger, ExecutionPath::Tuned);

    let timestamp_error = ExecutionError::from(VerifyError::BrokenChain { height: 2, field: "timestamp" });
    let same_time_block = build_unexecuted_block(&parent, parent.timestamp_us, &[]);
    assert_eq!(ledger.execute_block(&same_time_block, path), Err(timestamp_error.clone()));
    assert_eq!(
        ledger.build_block(first_block.get_hash(), parent.timestamp_us, &[], path),
        Err(timestamp_error)
    );
    let parent_error = ExecutionError::UnknownParent { hash: parent.parent_hash, final_height: 1 };
    assert_eq!(ledger.execute_block(&first_block, path), Err(parent_error.clone()));
    assert_eq!(ledger.rollback_to(parent.parent_hash), Err(parent_error));
    assert_eq!(ledger.get_tip(), *tip.get_header());
}

#[test]
fn envelope_of_an_unknown_or_revoked_signer_invalidates_the_block() {
    let mut fixture = Fixture::new(2);
    let revocation = Operation::new_revoke_signer(fixture.create_id(), SUBMITTER);
    let parent = fixture.build_block(&[revocation]);
    let (transfer, timestamp_us) = (fixture.create_transfer(1, 2, 5), fixture.time_ms * 1000);
    for signer in [SUBMITTER, 5] {
        let envelopes = [OPERATOR, signer].map(|signer| fixture.sign_envelope(signer, &[transfer]));
        let block = build_unexecuted_block(parent.get_header(), timestamp_us, &envelopes);
        let expected = Err(ExecutionError::InactiveSigner { envelope_index: 1, signer });
        let (ledger, path) = (&mut fixture.ledger, ExecutionPath::Tuned);
        assert_eq!(ledger.build_block(parent.get_hash(), timestamp_us, &envelopes, path).map(drop), expected);
        assert_eq!(ledger.execute_block(&block, path), expected);
        assert_eq!(ledger.replay_block(&block), expected);
        assert_eq!(verify_block_signatures(&fixture.genesis, &ledger.get_signers(), &block, None), expected);
        assert_eq!(ledger.find_id(transfer.id), None);
    }
}

#[test]
fn signature_check_names_the_first_invalid_envelope() {
    let mut fixture = Fixture::new(2);
    let transfers: Vec<_> = (0..70).map(|_| fixture.create_transfer(1, 2, 5)).collect();
    let valid_envelopes: Vec<_> =
        transfers.iter().map(|transfer| fixture.sign_envelope(SUBMITTER, &[*transfer])).collect();
    let wrong_key = Envelope::sign(&fixture.genesis, SUBMITTER, &KEYS[5], vec![transfers[0]]).unwrap();
    let wrong_cluster = Fixture::new(3).sign_envelope(SUBMITTER, &transfers[..1]);
    for pool in [None, Some(create_pool(3))] {
        let verify = |envelopes: &[Envelope]| {
            let block =
                build_unexecuted_block(fixture.genesis.get_header(), fixture.time_ms * 1000, envelopes);
            verify_block_signatures(&fixture.genesis, &fixture.ledger.get_signers(), &block, pool.as_deref())
        };
        assert_eq!((verify(&[]), verify(&valid_envelopes)), (Ok(()), Ok(())));
        let mut envelopes = valid_envelopes.clone();
        for (envelope_index, invalid_envelope) in
            [(69, &wrong_key), (23, &wrong_cluster), (22, &wrong_key), (0, &wrong_key)]
        {
            envelopes[envelope_index] = invalid_envelope.clone();
            assert_eq!(
                verify(&envelopes),
                Err(ExecutionError::InvalidSignature { envelope_index, signer: SUBMITTER })
            );
        }
    }
}

#[test]
fn failed_replay_restores_accounts_that_it_wrote_in_alternation() {
    // The slots of the two accounts share an entry of the table of recent writes, so each is logged several times.
    let mut fixture = Fixture::new(8193);
    let transfers = [5, 7, 9].map(|amount| fixture.create_transfer(1, 8193, amount));
    let (block, mut ledger) = (fixture.build_block(&transfers), copy_ledger(&fixture.ledger, 0));
    let Header { timestamp_us, delta_hash, state_root, .. } = *block.get_header();
    let (body, results) = (block.get_body().clone(), vec![ResultCode::InsufficientFunds; 3]);
    let wrong_block = Block::assemble(&ledger.get_tip(), timestamp_us, body, results, delta_hash, state_root);
    assert!(ledger.replay_block(&wrong_block).unwrap_err().is_divergence());
    assert_eq!(read_all_accounts(&ledger, 0), read_all_accounts(&fixture.ledger, 0));
}
