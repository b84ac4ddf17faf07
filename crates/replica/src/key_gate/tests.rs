use attestlog_ledger::{ExecutionPath, LedgerConfig};
use attestlog_types::epoch::testing::TestKeys;
use attestlog_types::key_lookup::KeyLookup;
use attestlog_types::state::generate_accounts;
use attestlog_types::testing::TestCluster;
use attestlog_types::{KeyHash, TransferId};

use super::*;

/// One signer's share of `max_keys`.
const KEY_COUNT: u64 = 3;

struct Fixture {
    keys: TestCluster,
    ledger: Ledger,
    gate: KeyGate,
    time_ms: u64,
    id_count: u128,
}

impl Fixture {
    fn new() -> Self {
        let keys = TestCluster::new(&[1], 1, 10);
        let ledger =
            Ledger::from_accounts(keys.genesis.clone(), LedgerConfig::default(), generate_accounts(10));
        let time_ms = keys.genesis.timestamp_us / 1000;
        let mut fixture = Self { keys, ledger: ledger.unwrap(), gate: KeyGate::new(), time_ms, id_count: 0 };
        fixture.lower_capacity();
        fixture
    }

    fn lower_capacity(&mut self) {
        let state = self.ledger.get_epoch_state(0).unwrap();
        let mut config = state.current.create_successor();
        config.limits.max_keys = KEY_COUNT * 4 / 3;
        let ids = [self.create_id(), self.create_id()];
        let envelopes = self.keys.sign_epoch_change(&TestKeys::new(&self.keys), &state, &config, ids);
        self.build_block(&envelopes);
        self.build_block(&[]);
    }

    fn create_id(&mut self) -> TransferId {
        self.id_count += 1;
        TransferId::new(self.time_ms, self.id_count)
    }

    fn create_payment(&mut self, key: Option<u64>) -> Operation {
        Operation {
            idempotency_key: key.map(create_key),
            ..Operation::new_transfer(self.create_id(), 1, 2, 5)
        }
    }

    fn sign_payments(&mut self, keys: impl IntoIterator<Item = u64>) -> Envelope {
        let payments = keys.into_iter().map(|key| self.create_payment(Some(key))).collect();
        self.keys.sign_envelope(payments)
    }

    fn build_block(&mut self, envelopes: &[Envelope]) {
        self.time_ms += 1;
        let parent_hash = self.ledger.get_tip_hash();
        self.ledger.build_block(parent_hash, self.time_ms * 1000, envelopes, ExecutionPath::Plain).unwrap();
    }

    /// Returns the flags of the refusal.
    fn offer_envelope(&mut self, envelope: &Envelope) -> Option<Vec<bool>> {
        let mut envelopes = vec![HashedEnvelope::new(envelope.clone())];
        let refusal = self.gate.remove_refused(&self.ledger, &mut envelopes).pop();
        assert_eq!(envelopes.is_empty(), refusal.is_some());
        let (_, Refusal::KeyCapacityFull { is_affected }) = refusal? else { panic!("another refusal") };
        Some(is_affected)
    }

    /// Returns whether the envelope with `keys` passes, and then puts it in a block.
    fn submit_keys(&mut self, keys: impl IntoIterator<Item = u64>) -> bool {
        let envelope = self.sign_payments(keys);
        let is_passed = self.offer_envelope(&envelope).is_none();
        self.build_block(Option::as_slice(&is_passed.then_some(envelope)));
        is_passed
    }
}

fn create_key(number: u64) -> KeyHash {
    KeyHash::new("default", &number.to_string()).unwrap()
}

#[test]
fn full_capacity_refuses_new_keys_and_no_bound_key_lookup_or_used_id() {
    let mut fixture = Fixture::new();
    let unkeyed = fixture.create_payment(None);
    fixture.build_block(&[fixture.keys.sign_envelope(vec![unkeyed])]);
    assert!((0..KEY_COUNT).all(|key| fixture.submit_keys([key])));
    let new_keys = fixture.sign_payments([10, 11]);
    (0..2).for_each(|_| assert_eq!(fixture.offer_envelope(&new_keys), Some(vec![true; 2])));

    let lookup = KeyLookup { key: create_key(10), retain_until_ms: 0, origin: 0 };
    let mut operations = lookup.create_group(&[TransferId::new(0, 1), fixture.create_id()]);
    let used_id = Operation { idempotency_key: Some(create_key(12)), ..unkeyed };
    operations.extend([fixture.create_payment(Some(0)), fixture.create_payment(None), used_id]);
    assert_eq!(fixture.offer_envelope(&fixture.keys.sign_envelope(operations.clone())), None);

    let first_member = Operation { linked: true, ..fixture.create_payment(Some(10)) };
    operations.extend([first_member, fixture.create_payment(None)]);
    let mixed = fixture.keys.sign_envelope(operations);
    assert_eq!(fixture.offer_envelope(&mixed), Some([&[false; 5][..], &[true; 2]].concat()));
    assert_eq!(fixture.offer_envelope(&mixed), None, "its sender may be unable to split it");
}

#[test]
fn envelopes_pass_only_as_far_as_keys_are_free_and_again_once_keys_expire() {
    let mut fixture = Fixture::new();
    let envelopes = [0, 2, 4].map(|first| fixture.sign_payments(first..first + 2));
    assert_eq!(envelopes.each_ref().map(|it| fixture.offer_envelope(it).is_none()), [true, true, false]);
    fixture.build_block(&envelopes[..2]);
    assert!(!fixture.submit_keys([4]));
    fixture.time_ms += 86_400_000;
    fixture.build_block(&[]);
    assert_eq!([4, 5, 6, 7].map(|key| fixture.submit_keys([key])), [true, true, true, false]);
}
