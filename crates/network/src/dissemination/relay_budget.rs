//! Bounds what one origin can make a relay send. Each relayed byte is sent to every member of the relay's group.

use std::time::Instant;

use attestlog_types::{Budget, Committee};

use super::RelayGroups;
use super::origin::MIN_CANDIDATE_COUNT;

/// 1,000,000 operations a second of the longest encoding take 65 MB, and recovery shards at most double that.
const ORIGIN_SHARD_BYTES_PER_SECOND: u64 = 160_000_000;
/// Each shard of a new payload costs every member a signature check, so small ones count for a share of the rate.
const MAX_SHARDS_PER_SECOND: u64 = 2_000;
const BURST_US: u64 = 500_000;

/// Returns the most shard bytes that a relay accepts from one origin in a second. An origin spreads its shards
/// evenly over the verifiers that it is connected to, and a third of a group may be down.
pub(crate) fn compute_relay_bytes_per_second(committee: &Committee) -> u64 {
    let group_size = committee.get_verifiers().len() / RelayGroups::new(committee).get_group_count();
    ORIGIN_SHARD_BYTES_PER_SECOND / (group_size * 2 / 3).max(MIN_CANDIDATE_COUNT) as u64
}

pub(super) struct RelayBudget {
    bytes: Budget,
    min_shard_bytes: u64,
    start: Instant,
}

impl RelayBudget {
    pub fn new(committee: &Committee, now: Instant) -> Self {
        let bytes_per_second = compute_relay_bytes_per_second(committee);
        let min_shard_bytes = bytes_per_second / MAX_SHARDS_PER_SECOND;
        Self { bytes: Budget::new(bytes_per_second, BURST_US), min_shard_bytes, start: now }
    }

    /// Returns whether a message of `byte_count` may be relayed. Recovery shards and repairs replace one that is not.
    pub fn try_charge(&mut self, byte_count: usize, now: Instant) -> bool {
        let now_us = now.saturating_duration_since(self.start).as_micros() as u64;
        self.bytes.try_charge(self.min_shard_bytes.max(byte_count as u64), now_us)
    }
}
