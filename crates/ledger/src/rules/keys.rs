//! When a group finds, binds or renews its idempotency key.

use std::ops::ControlFlow;

use attestlog_types::key_lookup::KeyLookup;
use attestlog_types::protocol_version::{KEY_RENEWAL_VERSION, LARGE_KEY_QUEUE_VERSION};
use attestlog_types::tables::{KeyFingerprint, KeyRecord, Resource};
use attestlog_types::{Effect, Operation, Permissions, ResultCode, SignerIndex};

use super::Interpreter;
use super::usage::{count_free_capacity, get_total_usage};
use crate::store::StateStore;

/// A renewal lasts this much longer than a key period, so the queue gains at most one copy of a key in this time.
const RENEWAL_MARGIN_MS: u64 = 60_000;
/// Renewals with that margin may exceed `max_keys` by an eighth, and at least by this.
const MIN_RENEWAL_RESERVE: u64 = 65_536;

/// The filter and the manifest hold 2^33 keys. Only a `max_keys` above a third of this lets renewals reach it.
fn get_max_queued_keys(protocol_version: u16) -> u64 {
    if protocol_version >= LARGE_KEY_QUEUE_VERSION { 7 << 30 } else { 7 << 29 }
}

/// The consecutive keys of one signer that the usage table does not count yet.
#[derive(Clone, Copy)]
pub(super) struct KeyReservation {
    signer: SignerIndex,
    key_count: u64,
    /// The free capacity before those keys.
    max_key_count: u64,
}

impl<S: StateStore> Interpreter<'_, S> {
    /// Checks the key of the group whose member `first` is at `first_index`. Breaks if that decides `results`.
    /// Otherwise, if every id is new, returns the record that binds the key, with its capacity reserved.
    #[inline(always)]
    pub(super) fn check_key(
        &mut self,
        fingerprint: KeyFingerprint,
        first: &Operation,
        signer: SignerIndex,
        first_index: usize,
        results: &mut [ResultCode],
    ) -> ControlFlow<(), Option<KeyRecord>> {
        if let Some(key) = self.store.find_key(&fingerprint, self.context.time_ms) {
            self.renew_key(key, first, signer);
            for (index, result) in
                (first_index as u32..).zip(results).filter(|(_, result)| result.is_outcome())
            {
                *result = ResultCode::DuplicateKey;
                self.effects.push((index, Effect::DuplicateKey { first_position: key.position }));
            }
            return ControlFlow::Break(());
        }
        if !results.iter().all(|result| result.is_outcome()) {
            return ControlFlow::Continue(None);
        }
        if !self.reserve_key(signer) {
            results.fill(ResultCode::LinkedFailed);
            results[0] = ResultCode::CapacityExceeded;
            return ControlFlow::Break(());
        }
        let (position, deadline_ms) =
            (self.context.first_position + first_index as u64, self.get_key_deadline_ms());
        ControlFlow::Continue(Some(KeyRecord {
            fingerprint,
            signer,
            reserved: [0; 2],
            position,
            deadline_ms,
        }))
    }

    /// Returns false if the capacity is full. The failure of the group does not revert the reservation.
    #[inline(always)]
    fn reserve_key(&mut self, signer: SignerIndex) -> bool {
        if self.key_reservation.is_some_and(|reservation| reservation.signer != signer) {
            self.write_key_usage();
        }
        let reservation = self.key_reservation.get_or_insert_with(|| {
            let max_key_count =
                count_free_capacity(self.store, &self.context.capacity, Resource::Keys, signer);
            KeyReservation { signer, key_count: 0, max_key_count }
        });
        let has_room = reservation.key_count < reservation.max_key_count;
        reservation.key_count += u64::from(has_room);
        has_room
    }

    /// Call it before the usage of keys is read or changed elsewhere.
    #[inline(always)]
    pub(super) fn write_key_usage(&mut self) {
        if let Some(KeyReservation { signer, key_count: key_count @ 1.., .. }) = self.key_reservation.take() {
            self.apply_usage(Resource::Keys, signer, key_count as i64);
        }
    }

    /// Binds `key` although `operation`, which had `permissions` after its mask, stopped the group. A permission that
    /// only the signer lacks is an operator's fault, and the key must work after its repair.
    #[cold]
    pub(super) fn bind_rejected_key(
        &mut self,
        key: KeyRecord,
        operation: &Operation,
        permissions: Permissions,
        reason: ResultCode,
    ) {
        if reason == ResultCode::Unauthorized && self.context.protocol_version >= KEY_RENEWAL_VERSION {
            let required = operation.get_action().get_required_permissions();
            let denied = if permissions.contains(required) { Permissions::DEBIT_ISSUER } else { required };
            if operation.mask.contains(denied) {
                self.write_key_usage();
                return self.apply_usage(Resource::Keys, key.signer, -1);
            }
        }
        self.store.push_key(key);
    }

    /// Appends a copy of `key` with a later deadline, if `first` begins a key lookup that needs one. It ignores the
    /// capacity, since a key that is due lets its retry pay again.
    #[cold]
    fn renew_key(&mut self, key: KeyRecord, first: &Operation, signer: SignerIndex) {
        self.write_key_usage();
        let (period_end_ms, max_keys) =
            (self.get_key_deadline_ms(), self.context.capacity.get_total(Resource::Keys));
        if self.context.protocol_version >= KEY_RENEWAL_VERSION
            && let Some(lookup) = KeyLookup::from_first_member(first)
            && key.deadline_ms <= lookup.retain_until_ms.min(period_end_ms)
            && let key_count = get_total_usage(self.store, Resource::Keys)
            && key_count < get_max_queued_keys(self.context.protocol_version)
        {
            // With a margin of a whole period, the queue holds at most two more copies of each key.
            let is_within_reserve = key_count < max_keys + MIN_RENEWAL_RESERVE.max(max_keys / 8);
            let margin_ms =
                if is_within_reserve { RENEWAL_MARGIN_MS } else { period_end_ms - self.context.time_ms };
            self.apply_usage(Resource::Keys, signer, 1);
            self.store.push_key(KeyRecord { signer, deadline_ms: period_end_ms + margin_ms, ..key });
        }
    }

    #[inline(always)]
    fn get_key_deadline_ms(&self) -> u64 {
        self.context.time_ms + 1000 * u64::from(self.context.capacity.key_period_seconds)
    }
}
