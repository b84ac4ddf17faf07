//! The rules for idempotency keys that protocol version 3 adds, and their absence before it.

use attestlog_types::ResultCode::{self, *};
use attestlog_types::key_lookup::KeyLookup;
use attestlog_types::tables::Resource;
use attestlog_types::{Operation, Permissions, TransferId};

use crate::epochs::EpochFixture;
use crate::fixture::{Fixture, OPERATOR, SUBMITTER, create_key};

const HOUR_MS: u64 = 3_600_000;

fn add_key(operation: Operation, key_number: u64) -> [Operation; 1] {
    [Operation { idempotency_key: Some(create_key(key_number)), ..operation }]
}

fn send_payment(fixture: &mut Fixture, key_number: u64) -> ResultCode {
    let transfer = fixture.create_transfer(1, 2, 1);
    fixture.execute_operations(OPERATOR, &add_key(transfer, key_number))[0]
}

fn look_up_key(fixture: &mut Fixture, key_number: u64, retained_hours: u64) -> ResultCode {
    let retain_until_ms = fixture.time_ms + retained_hours * HOUR_MS;
    let lookup = KeyLookup { key: create_key(key_number), retain_until_ms, origin: 0 };
    let group = lookup.create_group(&[TransferId::new(0, 0), fixture.create_id()]);
    fixture.execute_operations(SUBMITTER, &group)[1]
}

fn count_keys(fixture: &Fixture) -> u64 {
    fixture.ledger.get_capacity_usage().total.0[Resource::Keys as usize]
}

#[test]
fn lookup_renews_a_key_from_version_3_on_and_only_if_it_would_be_due() {
    let mut fixture = EpochFixture::new();
    assert_eq!([0, 1, 2].map(|key_number| send_payment(&mut fixture.base, key_number)), [Committed; 3]);
    fixture.base.time_ms += 20 * HOUR_MS;
    assert_eq!(look_up_key(&mut fixture.base, 0, 12), DuplicateKey);
    fixture.change_config(|config| config.protocol_version = 3);
    let fixture = &mut fixture.base;
    assert_eq!(look_up_key(fixture, 1, 3), DuplicateKey);
    assert_eq!([12, 100, 100].map(|hours| look_up_key(fixture, 2, hours)), [DuplicateKey; 3]);
    assert_eq!(count_keys(fixture), 4);

    fixture.time_ms += 5 * HOUR_MS;
    assert_eq!(
        [0, 1, 2].map(|key_number| send_payment(fixture, key_number)),
        [Committed, Committed, DuplicateKey]
    );
    fixture.time_ms += 20 * HOUR_MS;
    assert_eq!(send_payment(fixture, 2), Committed);
}

#[test]
fn lookup_renews_a_key_while_the_capacity_is_full() {
    let mut fixture = EpochFixture::new();
    fixture.change_config(|config| (config.protocol_version, config.limits.max_keys) = (3, 1));
    let fixture = &mut fixture.base;
    assert_eq!(look_up_key(fixture, 0, 12), LinkedFailed);
    assert_eq!(send_payment(fixture, 0), Committed);
    fixture.time_ms += 20 * HOUR_MS;
    assert_eq!([3, 12].map(|hours| look_up_key(fixture, 0, hours)), [DuplicateKey; 2]);
    fixture.time_ms += 5 * HOUR_MS;
    assert_eq!([0, 1].map(|key_number| send_payment(fixture, key_number)), [DuplicateKey, CapacityExceeded]);
}

#[test]
fn lookup_renews_a_key_beyond_the_reserve_and_the_queue_stays_bounded() {
    const KEY_COUNT: u64 = 2048;
    const RESERVE: u64 = 65_536;
    let mut fixture = EpochFixture::new();
    fixture.change_config(|config| {
        config.protocol_version = 3;
        (config.limits.max_keys, config.limits.signer_share_percent) = (KEY_COUNT + 1, 100);
    });
    let fixture = &mut fixture.base;
    let payments = (0..=KEY_COUNT).flat_map(|number| add_key(fixture.create_transfer(1, 2, 0), number));
    let payments = Vec::from_iter(payments);
    fixture.execute_operations(OPERATOR, &payments);
    let renew_other_keys = |fixture: &mut Fixture, interval_ms| {
        fixture.time_ms += interval_ms;
        let retain_until_ms = fixture.time_ms + 100 * HOUR_MS;
        let lookups = Vec::from_iter((1..=KEY_COUNT).flat_map(|number| {
            let lookup = KeyLookup { key: create_key(number), retain_until_ms, origin: 0 };
            lookup.create_group(&[TransferId::new(0, number.into()), fixture.create_id()])
        }));
        assert_eq!(fixture.execute_operations(SUBMITTER, &lookups).last(), Some(&DuplicateKey));
        assert!(count_keys(fixture) <= 3 * (KEY_COUNT + 1) + RESERVE);
    };
    (0..40).for_each(|_| renew_other_keys(fixture, 61_000));
    assert_eq!(count_keys(fixture), 2 * KEY_COUNT + 1 + RESERVE);

    fixture.time_ms += 20 * HOUR_MS;
    assert_eq!(look_up_key(fixture, 0, 12), DuplicateKey);
    fixture.time_ms += 5 * HOUR_MS;
    assert_eq!(send_payment(fixture, 0), DuplicateKey);
    (0..40).for_each(|_| renew_other_keys(fixture, 3 * HOUR_MS));
}

#[test]
fn permission_that_only_the_signer_lacks_binds_no_key_from_version_3_on() {
    for (protocol_version, mask, expected) in [
        (2, Permissions::FREEZE, DuplicateKey),
        (3, Permissions::FREEZE, Committed),
        (3, Permissions::TRANSFER, DuplicateKey),
    ] {
        let mut fixture = EpochFixture::new();
        fixture.change_config(|config| config.protocol_version = protocol_version);
        let results = [SUBMITTER, OPERATOR].map(|signer| {
            let freeze = Operation { mask, origin: 7, ..Operation::new_freeze(fixture.base.create_id(), 1) };
            fixture.base.execute_operations(signer, &add_key(freeze, 0))[0]
        });
        assert_eq!(results, [Unauthorized, expected], "version {protocol_version}, {mask:?}");
        assert_eq!(count_keys(&fixture.base), 1);
    }
}

#[test]
fn expired_id_leaves_the_other_ids_of_its_keyed_group_unused_from_version_3_on() {
    for (protocol_version, has_key, expected) in [
        (2, true, [LinkedFailed, Duplicate]),
        (3, false, [LinkedFailed, Duplicate]),
        (3, true, [OutOfWindow, Committed]),
    ] {
        let mut fixture = EpochFixture::new();
        fixture.change_config(|config| config.protocol_version = protocol_version);
        let fixture = &mut fixture.base;
        let [first, valid, unrelated] = [0; 3].map(|_| fixture.create_transfer(1, 2, 1));
        let first = Operation { linked: true, idempotency_key: has_key.then(|| create_key(0)), ..first };
        let expired = Operation { id: TransferId::new(fixture.time_ms - HOUR_MS, 0), ..first };
        let results = fixture.execute_operations(OPERATOR, &[expired, valid, unrelated]);
        assert_eq!(results, [OutOfWindow, expected[0], Committed], "version {protocol_version}");
        let position = fixture.ledger.get_tip().get_end_position() - 1;
        assert_eq!(fixture.ledger.find_id(unrelated.id), Some(position));
        assert_eq!(fixture.execute_operations(OPERATOR, &[first, valid])[1], expected[1]);
    }
}
