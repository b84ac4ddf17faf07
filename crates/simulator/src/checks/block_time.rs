//! Checks that a quorum accepts no timestamp far from the true time.

use std::collections::BTreeMap;

use attestlog_consensus::compute_max_block_age_us;
use attestlog_types::Hash;
use attestlog_types::testing::GENESIS_TIMESTAMP_US;

use super::Checker;

#[derive(Default)]
pub(super) struct BlockTimes {
    /// When each block was first proposed.
    proposal_times_us: BTreeMap<Hash, u64>,
    /// When an honest verifier last had a wider age limit, after a cycle of failed views.
    widened_us: Option<u64>,
}

impl Checker {
    pub(super) fn record_proposal_time(&mut self, hash: Hash) {
        self.block_times.proposal_times_us.entry(hash).or_insert(self.now_us);
    }

    pub fn observe_max_block_age(&mut self, max_age_us: u64) {
        if max_age_us > compute_max_block_age_us(self.get_committee(), 0) {
            self.block_times.widened_us = Some(self.now_us);
        }
    }

    /// Checks the block `hash` and its ancestors that are not final. Each bound allows one `max_clock_skew` for
    /// the error of a verifier's own time.
    pub(super) fn check_block_times(&self, hash: Hash) -> Result<(), String> {
        let (skew_us, final_height) =
            (self.get_max_clock_skew_us(), self.chain.get_head().get_header().height);
        let max_timestamp_us = GENESIS_TIMESTAMP_US + self.now_us + 2 * skew_us;
        let max_age_us = compute_max_block_age_us(self.get_committee(), 0) + skew_us;
        let is_pending = |height| height > final_height;
        for (hash, block) in
            self.chain.iter_ancestors(hash).take_while(|(_, it)| is_pending(it.get_header().height))
        {
            let (height, timestamp_us) = (block.get_header().height, block.get_header().timestamp_us);
            let proposal_us = self.block_times.proposal_times_us.get(&hash).copied();
            let min_timestamp_us = (proposal_us.filter(|_| proposal_us > self.block_times.widened_us))
                .map_or(0, |proposal_us| GENESIS_TIMESTAMP_US + proposal_us - max_age_us);
            if !(min_timestamp_us..=max_timestamp_us).contains(&timestamp_us) {
                return Err(format!(
                    "the timestamp {timestamp_us} us at height {height} is outside \
                     {min_timestamp_us}..={max_timestamp_us} us"
                ));
            }
        }
        Ok(())
    }
}
