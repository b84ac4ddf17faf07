//! The limits on what every node keeps.

use attestlog_types::SignerIndex;
use attestlog_types::epoch::EpochLimits;
use attestlog_types::tables::{Resource, Usage};

/// The limits that apply to the children of one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capacity {
    /// By `Resource`.
    pub totals: [u64; Resource::ALL.len()],
    pub signer_share_percent: u8,
    pub key_period_seconds: u32,
}

impl Capacity {
    pub fn from_limits(limits: &EpochLimits) -> Self {
        Self {
            totals: [limits.max_accounts, limits.max_holds, limits.max_keys, limits.max_batch_records],
            signer_share_percent: limits.signer_share_percent,
            key_period_seconds: limits.key_period_seconds,
        }
    }

    pub fn get_total(&self, resource: Resource) -> u64 {
        self.totals[resource as usize]
    }

    pub fn get_signer_share(&self, resource: Resource) -> u64 {
        (self.get_total(resource) * u64::from(self.signer_share_percent)).div_ceil(100)
    }
}

/// How much of its capacity a state uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CapacityUsage {
    pub capacity: Capacity,
    /// Counts every account, also those of the genesis.
    pub total: Usage,
    /// For each resource, the usage of the signer that has the most of it.
    pub largest_share: Usage,
    /// By `Resource`: the signer of `largest_share`.
    pub largest_signers: [SignerIndex; Resource::ALL.len()],
}
