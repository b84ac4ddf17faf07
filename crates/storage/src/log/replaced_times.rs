//! The times whose blocks an `attestlog recover` may have replaced.
//!
//! A recovered log has no block between the one that it continues from and the recovery. So a block with such a
//! timestamp is of another log, which still shows after every node has pruned that part of its own.

use std::ops::RangeInclusive;

use attestlog_types::Hash;
use attestlog_types::holdings::{MAX_HOLDING_RANGES, subtract_ranges};
use borsh::{BorshDeserialize, BorshSerialize};

use super::Log;
use crate::container::{ContainerReader, ContainerWriter, Footer};
use crate::error::Result;
use crate::file_system::{Directory, OpenMode};

/// In the segment directory, so that it is copied and removed together with the log.
const FILE_NAME: &str = "replaced-times";

/// Ascending and disjoint, in microseconds.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReplacedTimes(pub Vec<RangeInclusive<u64>>);

impl Footer for ReplacedTimes {
    const MAGIC: [u8; 8] = *b"ATLGREPL";
}

impl ReplacedTimes {
    /// Beyond the limit of a statement, the oldest ranges are joined, which makes more blocks doubtful and none less.
    pub fn join_times(&self, times_us: impl IntoIterator<Item = RangeInclusive<u64>>) -> Self {
        let mut ranges = subtract_ranges(self.0.iter().cloned().chain(times_us), [u64::MAX..=u64::MAX]);
        if let Some(last_index) = ranges.len().checked_sub(MAX_HOLDING_RANGES) {
            let joined = *ranges[0].start()..=*ranges[last_index].end();
            ranges.splice(..=last_index, [joined]);
        }
        Self(ranges)
    }

    pub fn contains_time(&self, timestamp_us: u64) -> bool {
        self.0.iter().any(|times_us| times_us.contains(&timestamp_us))
    }

    pub fn write_file(&self, segment_directory: &Directory, cluster_id: Hash) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        ContainerWriter::create(segment_directory, FILE_NAME, cluster_id)?.commit(FILE_NAME, self)
    }
}

impl Log {
    pub(super) fn load_replaced_times(&self) {
        let cluster_id = self.genesis.get_cluster_id();
        match ContainerReader::open(&self.segment_directory, FILE_NAME, OpenMode::Read, cluster_id) {
            Ok((_, times)) => self.state.write().replaced_times = times,
            Err(error) if error.is_file_missing() => {}
            Err(error) => tracing::error!("the peers must state the replaced times again: {error}"),
        }
    }
}
