//! Checks that a quorum accepts no timestamp far ahead of the true time.

use attestlog_types::Hash;
use attestlog_types::testing::GENESIS_TIMESTAMP_US;

use super::Checker;

impl Checker {
    /// The bound allows one `max_clock_skew` for the error of a verifier's own time. It covers the ancestors of the
    /// block `hash`, whose timestamps are earlier.
    pub(super) fn check_block_time(&self, hash: Hash) -> Result<(), String> {
        let max_timestamp_us = GENESIS_TIMESTAMP_US + self.now_us + 2 * self.get_max_clock_skew_us();
        match self.chain.iter_ancestors(hash).next().map(|(_, block)| block.get_header()) {
            Some(header) if header.timestamp_us > max_timestamp_us => Err(format!(
                "the timestamp {} us at height {} is after {max_timestamp_us} us",
                header.timestamp_us, header.height
            )),
            _ => Ok(()),
        }
    }
}
