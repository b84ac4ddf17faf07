//! The epoch's capacities, each signer's share of them, and its key period.

use attestlog_types::ResultCode::{self, *};
use attestlog_types::tables::Resource;
use attestlog_types::{AccountKind, Action, Currency, Operation, SignerIndex};

use crate::epochs::EpochFixture;
use crate::fixture::{Fixture, OPERATOR, SUBMITTER, create_key, link};

const DAY_SECONDS: u32 = 86_400;

/// Each resource has room for 4 more, and a signer for 3 of those. Accounts need a larger limit, because it counts the
/// 4 of the genesis.
fn create_fixture(resource: Resource) -> EpochFixture {
    let mut fixture = EpochFixture::new();
    fixture.change_limits(|limits| {
        (limits.max_accounts, limits.max_holds, limits.max_keys, limits.max_batch_records) = (8, 4, 4, 4);
        (limits.signer_share_percent, limits.key_period_seconds) =
            (if resource == Resource::Accounts { 30 } else { 70 }, 2 * DAY_SECONDS);
    });
    fixture
}

fn get_total(fixture: &Fixture, resource: Resource) -> u64 {
    fixture.ledger.get_capacity_usage().total.0[resource as usize]
}

/// Returns an operation that needs one more of `resource`.
fn create_consumer(fixture: &mut Fixture, resource: Resource) -> Operation {
    let number = get_total(fixture, resource);
    match resource {
        Resource::Accounts => Operation::new_open_account(
            fixture.create_id(),
            100 + number,
            Currency::TEST,
            AccountKind::Wallet,
        ),
        Resource::Holds => {
            fixture.create_operation(Action::Hold { debit: 1, credit: 2, amount: 1, timeout_seconds: 10 })
        }
        Resource::Keys => {
            Operation { idempotency_key: Some(create_key(number)), ..fixture.create_transfer(1, 2, 1) }
        }
        Resource::BatchRecords => fixture.create_operation(Action::RecordBatch {
            index: number,
            name: [1; 16],
            content: [2; 16],
            code: 0,
        }),
    }
}

fn consume_resource(fixture: &mut Fixture, resource: Resource, signer: SignerIndex) -> ResultCode {
    let operation = create_consumer(fixture, resource);
    *fixture.execute_operations(signer, &[operation]).last().unwrap()
}

#[test]
fn signer_stops_at_its_share_and_all_stop_at_the_total() {
    for resource in Resource::ALL {
        let fixture = &mut create_fixture(resource).base;
        let results = [SUBMITTER, SUBMITTER, SUBMITTER, SUBMITTER, OPERATOR, OPERATOR]
            .map(|signer| consume_resource(fixture, resource, signer));
        assert_eq!(
            results,
            [Committed, Committed, Committed, CapacityExceeded, Committed, CapacityExceeded],
            "{resource:?}"
        );
        let usage = fixture.ledger.get_capacity_usage();
        assert_eq!(
            (get_total(fixture, resource), usage.largest_share.0[resource as usize]),
            (usage.capacity.get_total(resource), 3)
        );
        let transfer = fixture.create_transfer(1, 2, 1);
        assert_eq!(fixture.execute_operations(SUBMITTER, &[transfer]), [Committed]);

        // Only holds and keys expire.
        fixture.time_ms += 2000 * u64::from(DAY_SECONDS);
        let expected =
            if matches!(resource, Resource::Holds | Resource::Keys) { Committed } else { CapacityExceeded };
        assert_eq!(consume_resource(fixture, resource, SUBMITTER), expected, "{resource:?}");
    }
}

#[test]
fn failed_group_keeps_only_its_key() {
    for resource in Resource::ALL {
        let fixture = &mut create_fixture(resource).base;
        let (total, group) = (
            get_total(fixture, resource),
            [link(create_consumer(fixture, resource)), fixture.create_transfer(1, 2, 0)],
        );
        assert_eq!(fixture.execute_operations(SUBMITTER, &group), [LinkedFailed, ZeroAmount]);
        assert_eq!(
            get_total(fixture, resource),
            total + u64::from(resource == Resource::Keys),
            "{resource:?}"
        );
    }
}

#[test]
fn full_queue_answers_retries_and_binds_no_key_and_a_deadline_outlasts_a_shorter_period() {
    let mut epochs = create_fixture(Resource::Keys);
    let send_group = |fixture: &mut Fixture, key_number| {
        let first = Operation {
            idempotency_key: Some(create_key(key_number)),
            ..link(fixture.create_transfer(1, 2, 1))
        };
        let group = [first, fixture.create_transfer(1, 2, 1)];
        fixture.execute_operations(SUBMITTER, &group)
    };
    (0..3).for_each(|key_number| assert_eq!(send_group(&mut epochs.base, key_number), [Committed; 2]));
    assert_eq!(send_group(&mut epochs.base, 3), [CapacityExceeded, LinkedFailed]);
    assert_eq!(send_group(&mut epochs.base, 0), [DuplicateKey; 2]);

    epochs.change_limits(|limits| (limits.max_keys, limits.key_period_seconds) = (100, DAY_SECONDS));
    assert_eq!(send_group(&mut epochs.base, 3), [Committed; 2]);
    epochs.base.time_ms += 1000 * u64::from(DAY_SECONDS);
    assert_eq!(send_group(&mut epochs.base, 0), [DuplicateKey; 2]);
    assert_eq!(send_group(&mut epochs.base, 3), [Committed; 2]);
    assert_eq!(send_group(&mut epochs.base, 3), [DuplicateKey; 2]);
}
