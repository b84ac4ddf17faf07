//! A key lookup: a linked group that asks the ledger for an idempotency key, and can neither take effect nor bind it.
//!
//! No block admits its first id, whose time is 0. The other members get `duplicate_key` if the key is bound. All are
//! `void` operations with an empty mask, so they name no account and need no permission.

use crate::{Action, KeyHash, Operation, Permissions, TransferId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyLookup {
    pub key: KeyHash,
    /// From protocol version 3 on, the ledger renews a bound key that would be due at this time.
    pub retain_until_ms: u64,
    pub origin: u64,
}

impl KeyLookup {
    /// Returns the lookup that begins with `first`, whatever its other members are.
    pub fn from_first_member(first: &Operation) -> Option<Self> {
        let Action::Void { hold_id } = first.get_action() else { return None };
        let key = first.idempotency_key.filter(|_| first.id.get_time_ms() == 0)?;
        Some(Self { key, retain_until_ms: hold_id.get_time_ms(), origin: first.origin })
    }

    /// Returns a member for each of `ids`, of which the first must have the time 0.
    pub fn create_group(&self, ids: &[TransferId]) -> Vec<Operation> {
        let action = Action::Void { hold_id: TransferId::new(self.retain_until_ms, 0) };
        let create_member = |(index, id): (usize, &TransferId)| Operation {
            linked: index + 1 < ids.len(),
            idempotency_key: (index == 0).then_some(self.key),
            origin: self.origin,
            mask: Permissions(0),
            ..Operation::new(*id, action)
        };
        ids.iter().enumerate().map(create_member).collect()
    }
}

/// Returns whether the group that begins with `first` has a key, and is not meant to look it up.
pub fn is_keyed_attempt(first: &Operation) -> bool {
    first.idempotency_key.is_some() && first.id.get_time_ms() != 0
}

/// Returns whether `group` is exactly what [`KeyLookup::create_group`] builds.
pub fn is_key_lookup(group: &[Operation]) -> bool {
    group.first().and_then(KeyLookup::from_first_member).is_some_and(|lookup| {
        lookup.create_group(&Vec::from_iter(group.iter().map(|member| member.id))) == group
    })
}
