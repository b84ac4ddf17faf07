//! Refuses new idempotency keys at their origin while the capacity for them is full, so that they take no log entries.
//!
//! This is no ledger rule. Whatever passes here is still rejected with `capacity_exceeded` if it does not fit.

use std::sync::Arc;

use attestlog_ledger::{KeyCapacityView, Ledger};
use attestlog_storage::Cache;
use attestlog_types::wire::Refusal;
use attestlog_types::{Envelope, Hash, MAX_BLOCK_ENTRIES, Operation};

use crate::admission::iter_new_ids;
use crate::{HashedEnvelope, Replica};

/// With room for this many keys, an envelope passes unchecked.
const AMPLE_KEY_COUNT: u64 = MAX_BLOCK_ENTRIES as u64;
const MAX_RETURNED_HASHES: usize = 16_384;

pub(crate) struct KeyGate {
    /// The envelopes with other groups beside the refused ones. One that comes back unchanged passes, because its sender
    /// may not hold the signer's key.
    returned_hashes: Cache<Hash, ()>,
    /// Whether every signer of the last check had ample room. The next check then does not wait for a block.
    was_room_ample: bool,
    /// The height of the last envelope without ample room, and the free keys of its signer.
    last_check: (u64, u64),
    /// The new keys that passed without ample room, less the free keys of each height since. While keys expire from a
    /// full queue, this lets new ones pass at about that rate.
    passed_count: u64,
}

impl KeyGate {
    pub fn new() -> Self {
        let returned_hashes = Cache::new(usize::MAX, MAX_RETURNED_HASHES);
        Self { returned_hashes, was_room_ample: false, last_check: (0, 0), passed_count: 0 }
    }

    /// Removes the refused ones from `envelopes`, and returns their hashes and refusals.
    fn remove_refused(
        &mut self,
        ledger: &Ledger,
        envelopes: &mut Vec<Arc<HashedEnvelope>>,
    ) -> Vec<(Hash, Refusal)> {
        let mut refusals = Vec::new();
        if ledger.get_min_free_key_count() >= AMPLE_KEY_COUNT {
            (self.was_room_ample, self.passed_count) = (false, 0);
            return refusals;
        }
        let has_key =
            |it: &HashedEnvelope| it.envelope.get_operations().iter().any(|it| it.idempotency_key.is_some());
        let is_keyed = envelopes.iter().any(|hashed| has_key(hashed));
        let Some(view) = is_keyed.then(|| ledger.open_key_capacity(!self.was_room_ample)).flatten() else {
            return refusals;
        };
        self.was_room_ample = true;
        envelopes.retain(|hashed| {
            let is_affected = self.check_envelope(ledger, &view, hashed);
            let is_passed = is_affected.is_none();
            refusals.extend(
                is_affected.map(|is_affected| (hashed.hash, Refusal::KeyCapacityFull { is_affected })),
            );
            is_passed
        });
        refusals
    }

    /// If `hashed` is refused, returns for each operation whether its group has a new key.
    fn check_envelope(
        &mut self,
        ledger: &Ledger,
        view: &KeyCapacityView,
        hashed: &HashedEnvelope,
    ) -> Option<Vec<bool>> {
        let (height, free_count) =
            (ledger.get_tip().height, view.count_free_keys(hashed.envelope.get_signer()));
        if free_count >= AMPLE_KEY_COUNT {
            return None;
        }
        self.was_room_ample = false;
        let (last_height, last_free_count) = std::mem::replace(&mut self.last_check, (height, free_count));
        let repaid_count = height.abs_diff(last_height).saturating_mul(last_free_count.max(free_count));
        self.passed_count = self.passed_count.saturating_sub(repaid_count);
        let (is_affected, key_count) = find_new_key_groups(ledger, view, &hashed.envelope);
        let is_mixed = is_affected.contains(&false);
        if key_count == 0
            || self.passed_count < free_count
            || is_mixed && self.returned_hashes.get(&hashed.hash).is_some()
        {
            self.passed_count += key_count;
            return None;
        }
        if is_mixed {
            self.returned_hashes.insert(hashed.hash, (), 0);
        }
        Some(is_affected)
    }
}

/// Returns for each operation whether its group would bind a key, and the number of such groups. That takes ids that are
/// all new, which those of a key lookup are not.
fn find_new_key_groups(ledger: &Ledger, view: &KeyCapacityView, envelope: &Envelope) -> (Vec<bool>, u64) {
    let (timestamp_us, mut is_affected, mut key_count) = (ledger.get_tip().timestamp_us, Vec::new(), 0);
    let binds_key = |group: &[Operation]| {
        view.has_new_key(&group[0]) && iter_new_ids(ledger, timestamp_us, group).count() == group.len()
    };
    for group in envelope.get_operations().split_inclusive(|operation| !operation.linked) {
        let binds_key = binds_key(group);
        is_affected.extend(std::iter::repeat_n(binds_key, group.len()));
        key_count += u64::from(binds_key);
    }
    (is_affected, key_count)
}

impl Replica {
    /// Refuses and removes those of `envelopes`, whose signatures are valid, that have keys for which there is no room.
    pub(crate) fn refuse_excess_keys(&self, envelopes: &mut Vec<Arc<HashedEnvelope>>) {
        let ledger = self.ledger.try_read();
        let ledger_state = ledger.as_deref().and_then(Option::as_ref);
        let refusals = ledger_state.map(|ledger| self.key_gate.lock().remove_refused(ledger, envelopes));
        drop(ledger);
        for (hash, refusal) in refusals.into_iter().flatten() {
            self.intake.lock().refuse_envelope(&hash, refusal);
        }
    }
}

#[cfg(test)]
mod tests;
