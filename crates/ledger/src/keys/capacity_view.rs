//! Tells a sequencer which keys the next block could not bind, without reading from disk.

use attestlog_types::tables::Resource;
use attestlog_types::{Operation, SignerIndex};
use parking_lot::RwLockReadGuard;

use crate::rules::{count_free_capacity, get_key_fingerprint};
use crate::state::State;
use crate::{Capacity, Ledger};

/// The state after the last applied block. No block is applied while it lives.
pub struct KeyCapacityView<'a> {
    state: RwLockReadGuard<'a, State>,
    capacity: Capacity,
}

impl Ledger {
    /// Returns how many more keys every signer can bind at least. It does not wait for a block.
    pub fn get_min_free_key_count(&self) -> u64 {
        let history = self.history.read();
        let (keys, capacity) = (history.get_tip().keys.range, history.get_tip().registry.get_capacity());
        capacity.get_signer_share(Resource::Keys).saturating_sub(keys.end - keys.first)
    }

    /// Returns `None` if a block is being applied and `may_wait` is false.
    pub fn open_key_capacity(&self, may_wait: bool) -> Option<KeyCapacityView<'_>> {
        let state = if may_wait { self.state.read() } else { self.state.try_read()? };
        Some(KeyCapacityView { state, capacity: self.history.read().get_tip().registry.get_capacity() })
    }
}

impl KeyCapacityView<'_> {
    pub fn count_free_keys(&self, signer: SignerIndex) -> u64 {
        count_free_capacity(&*self.state, &self.capacity, Resource::Keys, signer)
    }

    /// Returns whether `operation` has a key that is certainly not in the queue.
    pub fn has_new_key(&self, operation: &Operation) -> bool {
        let State { keys, key_range, .. } = &*self.state;
        get_key_fingerprint(operation).is_some_and(|key| {
            keys.find_pages(keys.filter.hash_key(&key), key_range).is_empty() && !keys.is_damaged()
        })
    }
}
