//! Counts what each signer makes the nodes keep, against the epoch's capacity.

use attestlog_types::tables::{Resource, Usage};
use attestlog_types::{ResultCode, SignerIndex};

use super::{GroupUndo, Interpreter, require};
use crate::store::StateStore;

pub(crate) const TOTAL_USAGE_SLOT: u32 = 0;

fn get_usage_slot(signer: SignerIndex) -> u32 {
    1 + u32::from(signer)
}

impl<S: StateStore> Interpreter<'_, S> {
    #[inline(always)]
    pub(super) fn get_total_usage(&self, resource: Resource) -> u64 {
        match resource {
            // The table lacks the accounts of the genesis and of format 1.
            Resource::Accounts => self.store.get_account_count() as u64,
            _ => self.store.read_record::<Usage>(TOTAL_USAGE_SLOT).0[resource as usize],
        }
    }

    /// Counts one more of `resource` for `signer`, unless the total or its share is full.
    #[inline(always)]
    pub(super) fn reserve_capacity(
        &mut self,
        resource: Resource,
        signer: SignerIndex,
    ) -> Result<(), ResultCode> {
        let (capacity, usage) =
            (&self.context.capacity, self.store.read_record::<Usage>(get_usage_slot(signer)));
        require(
            self.get_total_usage(resource) < capacity.get_total(resource)
                && usage.0[resource as usize] < capacity.get_signer_share(resource),
            ResultCode::CapacityExceeded,
        )?;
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
