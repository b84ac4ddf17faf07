//! Checks that a quorum accepts no timestamp far ahead of the true time.

use attestlog_clock::get_max_step_us;
use attestlog_types::testing::GENESIS_TIMESTAMP_US;
use attestlog_types::{Hash, NodeIndex};

use super::{Checker, is_blocking};

impl Checker {
    pub fn record_wall_clock_error(&mut self, node: NodeIndex, error_us: i64) {
        let max_lead_us = get_max_step_us(self.cluster.genesis.id_window_after_ms, self.get_committee())
            + self.get_max_clock_skew_us();
        if let Some(lead_us) = u64::try_from(error_us).ok().filter(|lead_us| *lead_us <= max_lead_us) {
            let recorded_us = self.wall_clock_leads_us.entry(node).or_default();
            *recorded_us = lead_us.max(*recorded_us);
        }
    }

    /// Returns the largest step that the wall clocks of a quorum have made. Byzantine verifiers may claim any step.
    fn find_permitted_step_us(&self) -> u64 {
        let has_quorum = |step_us: &&u64| {
            let is_behind =
                |node| !self.is_byzantine(node) && self.wall_clock_leads_us.get(&node) < Some(step_us);
            self.epochs
                .get_committees()
                .iter()
                .any(|committee| !is_blocking(committee.get_config(), is_behind))
        };
        self.wall_clock_leads_us.values().filter(has_quorum).max().copied().unwrap_or(0)
    }

    /// The bound allows one `max_clock_skew` for the error of a verifier's own time. It covers the ancestors of the
    /// block `hash`, whose timestamps are earlier.
    pub(super) fn check_block_time(&self, hash: Hash) -> Result<(), String> {
        let max_timestamp_us = GENESIS_TIMESTAMP_US
            + self.now_us
            + self.find_permitted_step_us()
            + 2 * self.get_max_clock_skew_us();
        match self.chain.iter_ancestors(hash).next().map(|(_, block)| block.get_header()) {
            Some(header) if header.timestamp_us > max_timestamp_us => Err(format!(
                "the timestamp {} us at height {} is after {max_timestamp_us} us",
                header.timestamp_us, header.height
            )),
            _ => Ok(()),
        }
    }
}
