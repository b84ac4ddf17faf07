//! Counts what each signer makes the nodes keep, against the epoch's capacity.

use attestlog_types::tables::{Resource, Usage};
use attestlog_types::{ResultCode, SignerIndex};

use super::{GroupUndo, Interpreter, require};
use crate::Capacity;
use crate::store::StateStore;

pub(crate) const TOTAL_USAGE_SLOT: u32 = 0;

fn get_usage_slot(signer: SignerIndex) -> u32 {
    1 + u32::from(signer)
}

#[inline(always)]
pub(super) fn get_total_usage(store: &impl StateStore, resource: Resource) -> u64 {
    match resource {
        // The table lacks the accounts of the genesis and of format 1.
        Resource::Accounts => store.get_account_count() as u64,
        _ => store.read_record::<Usage>(TOTAL_USAGE_SLOT).0[resource as usize],
    }
}

/// Returns how much more of `resource` fits both the total and the share of `signer`.
#[inline(always)]
pub(crate) fn count_free_capacity(
    store: &impl StateStore,
    capacity: &Capacity,
    resource: Resource,
    signer: SignerIndex,
) -> u64 {
    let signer_usage = store.read_record::<Usage>(get_usage_slot(signer)).0[resource as usize];
    let free_total = capacity.get_total(resource).saturating_sub(get_total_usage(store, resource));
    free_total.min(capacity.get_signer_share(resource).saturating_sub(signer_usage))
}

impl<S: StateStore> Interpreter<'_, S> {
    /// Counts one more of `resource` for `signer`, unless the total or its share is full.
    #[inline(always)]
    pub(super) fn reserve_capacity(
        &mut self,
        resource: Resource,
        signer: SignerIndex,
    ) -> Result<(), ResultCode> {
        let free_count = count_free_capacity(self.store, &self.context.capacity, resource, signer);
        require(free_count > 0, ResultCode::CapacityExceeded)?;
        self.add_usage(resource, signer, 1);
        Ok(())
    }

    #[inline(always)]
    pub(super) fn add_usage(&mut self, resource: Resource, signer: SignerIndex, count: i64) {
        self.apply_usage(resource, signer, count);
        self.group_undo.push(GroupUndo::Usage(resource, signer, count));
    }

    /// Like `add_usage`, without an undo record.
    #[inline(always)]
    pub(super) fn apply_usage(&mut self, resource: Resource, signer: SignerIndex, count: i64) {
        self.store.add_usage(TOTAL_USAGE_SLOT, resource, count);
        self.store.add_usage(get_usage_slot(signer), resource, count);
    }
}
