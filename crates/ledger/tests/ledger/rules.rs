//! Examples of the rules, with the expected results written out.

use attestlog_ledger::LedgerConfig;
use attestlog_types::ResultCode::*;
use attestlog_types::{Account, AccountKind, Currency, Domain, Operation, Permissions};

use crate::fixture::{Fixture, KEYS, OPERATOR, SUBMITTER, link};

#[test]
fn transfer_reasons_follow_the_specified_order() {
    let create_wallet = |id, balance| Account::new(id, Currency::TEST, AccountKind::Wallet, balance);
    let accounts = vec![
        create_wallet(1, 10),
        create_wallet(2, Account::MAX_BALANCE - 5),
        Account { flags: Account::FROZEN, ..create_wallet(3, 0) },
        Account { flags: Account::FROZEN, currency: Currency(*b"KES"), ..create_wallet(4, 0) },
        Account::new(5, Currency::TEST, AccountKind::Issuer, 3 - Account::MAX_BALANCE),
    ];
    let mut fixture = Fixture::with_accounts(accounts, LedgerConfig::default());
    // Most cases also violate the next rule in the order.
    let cases = [
        (SUBMITTER, 9, 9, 0, ZeroAmount),
        (SUBMITTER, 9, 9, 1, SameAccount),
        (SUBMITTER, 5, 9, 1, UnknownAccount),
        (SUBMITTER, 5, 4, 1, Unauthorized),
        (SUBMITTER, 1, 4, 11, CurrencyMismatch),
        (SUBMITTER, 1, 3, 11, AccountFrozen),
        (SUBMITTER, 3, 1, 11, AccountFrozen),
        (SUBMITTER, 1, 2, 11, InsufficientFunds),
        (SUBMITTER, 1, 2, 6, Overflow),
        (SUBMITTER, 1, 2, 5, Committed),
        (OPERATOR, 5, 1, 4, Overflow),
        (OPERATOR, 5, 1, 3, Committed),
        (SUBMITTER, 1, 5, 8, Committed),
    ];
    for (signer, debit, credit, amount, expected) in cases {
        let transfer = fixture.create_transfer(debit, credit, amount);
        assert_eq!(fixture.execute_operations(signer, &[transfer]), [expected], "{transfer:?}");
    }
    assert_eq!(
        [1, 2, 5].map(|id| fixture.get_balance(id)),
        [0, Account::MAX_BALANCE, 8 - Account::MAX_BALANCE]
    );
}

#[test]
fn failed_group_reverts_every_kind_of_write() {
    let mut fixture = Fixture::new(8);
    let group = [
        link(Operation::new_open_account(fixture.create_id(), 99, Currency::TEST, AccountKind::Wallet)),
        link(fixture.create_transfer(1, 99, 10)),
        link(Operation::new_freeze(fixture.create_id(), 2)),
        link(Operation::new_add_signer(fixture.create_id(), KEYS[2].get_public_key(), Permissions::ALL)),
        link(Operation::new_revoke_signer(fixture.create_id(), OPERATOR)),
        link(fixture.create_transfer(99, 1, 11)),
        fixture.create_transfer(1, 1, 0),
    ];
    let block = fixture.build_block(&group);
    let mut expected = [LinkedFailed; 7];
    expected[5] = InsufficientFunds;
    assert_eq!(block.get_results(), expected);
    assert_eq!(block.get_header().state_root, fixture.genesis.state_root);
    assert_eq!(block.get_header().delta_hash, Domain::DELTA.hash_bytes(&[0; 8]));
}

#[test]
fn group_longer_than_an_execution_batch_is_atomic() {
    let mut fixture = Fixture::new(2);
    let mut group: Vec<_> = (0..1000).map(|_| link(fixture.create_transfer(1, 2, 1000))).collect();
    group.push(fixture.create_transfer(1, 2, 1));
    let results = fixture.execute_operations(SUBMITTER, &group);
    assert_eq!(results, [vec![LinkedFailed; 1000], vec![InsufficientFunds]].concat());
    assert_eq!(fixture.get_balance(1), 1_000_000);
}

#[test]
fn writes_that_cancel_are_not_in_the_write_set() {
    let mut fixture = Fixture::new(2);
    let transfers = [fixture.create_transfer(1, 2, 5), fixture.create_transfer(2, 1, 5)];
    assert_eq!(fixture.build_block(&transfers).get_header().delta_hash, Domain::DELTA.hash_bytes(&[0; 8]));
}

#[test]
fn revocation_takes_effect_from_the_next_block_and_keeps_one_administrator() {
    let mut fixture = Fixture::new(2);
    let revocations = [OPERATOR, SUBMITTER, SUBMITTER]
        .map(|signer| Operation::new_revoke_signer(fixture.create_id(), signer));
    let transfer = fixture.create_transfer(1, 2, 5);
    let envelopes =
        [fixture.sign_envelope(OPERATOR, &revocations), fixture.sign_envelope(SUBMITTER, &[transfer])];
    let block = fixture.build_from_envelopes(&envelopes);
    assert_eq!(block.get_results(), [LastAdministrator, Committed, UnknownSigner, Committed]);
    assert_eq!(fixture.ledger.get_signers().get_active_signer(SUBMITTER), None);
    assert!(fixture.ledger.read_signers(0).unwrap().get_active_signer(SUBMITTER).is_some());
}
