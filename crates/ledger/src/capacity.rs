//! The limits on what every node keeps.

use attestlog_types::Genesis;
use attestlog_types::tables::{Resource, Usage};

use crate::MAX_ACCOUNTS;

/// The limits that apply to the children of one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capacity {
    /// By `Resource`.
    pub totals: [u64; Resource::ALL.len()],
    pub signer_share_percent: u8,
    pub key_period_seconds: u32,
}

impl Capacity {
    /// Returns the limits of epoch 0.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let max_accounts = (genesis.account_count + 40_000_000).min(MAX_ACCOUNTS as u64);
        Self {
            totals: [max_accounts, 8_000_000, 160_000_000, 1_000_000],
            signer_share_percent: 75,
            key_period_seconds: 86_400,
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
}
