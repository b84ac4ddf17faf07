//! The times whose blocks an `attestlog recover` may have replaced.
//!
//! A recovered log pauses between the block that it continues from and its next one. So a block with a timestamp in
//! that pause is of another log, which still shows after every node has pruned that part of its own. A recovery only
//! records an instant, and the log's own blocks give the pause around it. So no kept block ever lies in a recorded range.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use attestlog_types::Hash;
use attestlog_types::holdings::{MAX_HOLDING_RANGES, subtract_ranges};
use attestlog_types::protocol_version::RECORDED_RECOVERIES_VERSION;
use borsh::{BorshDeserialize, BorshSerialize};

use super::Log;
use crate::catalog::HeldRange;
use crate::container::{ContainerReader, ContainerWriter, Footer};
use crate::error::Result;
use crate::file_system::{Directory, OpenMode};
use crate::reader::LogReader;

/// In the segment directory, so that it is copied and removed together with the log.
const FILE_NAME: &str = "replaced-times";
/// Stopping, restoring and restarting a cluster takes longer.
const MIN_RECOVERY_PAUSE_US: u64 = 1_000_000;

/// Ascending and disjoint, in microseconds. A range of one microsecond is an instant whose pause is not known yet.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReplacedTimes(pub Vec<RangeInclusive<u64>>);

impl Footer for ReplacedTimes {
    const MAGIC: [u8; 8] = *b"ATLGREPL";
}

fn is_instant(times_us: &RangeInclusive<u64>) -> bool {
    times_us.start() == times_us.end()
}

impl ReplacedTimes {
    /// Beyond the limit of a statement, the shortest pauses are dropped. A faulty peer can name any pause of the log,
    /// and a recovery's is among the longest.
    pub fn add_times(&mut self, times_us: impl IntoIterator<Item = RangeInclusive<u64>>) {
        self.0 = subtract_ranges(self.0.drain(..).chain(times_us), [u64::MAX..=u64::MAX]);
        self.0.sort_by_key(|it| Reverse((is_instant(it), it.end() - it.start())));
        self.0.truncate(MAX_HOLDING_RANGES);
        self.0.sort_by_key(|it| *it.start());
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
            Ok((_, times)) => {
                *self.stored_replaced_times.lock() = ReplacedTimes::clone(&times);
                self.state.write().replaced_times = times;
            }
            Err(error) if error.is_file_missing() => {}
            Err(error) => tracing::error!("the peers must state the replaced times again: {error}"),
        }
    }

    /// A change that cannot be written still takes effect, and the next call writes it.
    pub fn update_replaced_times(&self, change: impl FnOnce(&mut ReplacedTimes)) -> Result<()> {
        let mut stored = self.stored_replaced_times.lock();
        let mut times = self.state.read().replaced_times.clone();
        change(&mut times);
        self.state.write().replaced_times.clone_from(&times);
        if times != *stored {
            times.write_file(&self.segment_directory, self.genesis.get_cluster_id())?;
            *stored = times;
        }
        Ok(())
    }
}

impl LogReader {
    /// Returns the times strictly between the consecutive blocks around `time_us`, if the log holds both headers.
    pub fn find_pause(&self, time_us: u64) -> Option<RangeInclusive<u64>> {
        let child = self.read_header(self.find_height_by_time(time_us).ok()??).ok()?;
        let parent = self.read_header(child.height - 1).ok().filter(|it| it.timestamp_us < time_us)?;
        Some(parent.timestamp_us + 1..=child.timestamp_us - 1)
    }

    /// Returns the recorded pauses and instants.
    pub fn list_replaced_times(&self) -> Vec<RangeInclusive<u64>> {
        self.log.state.read().replaced_times.0.clone()
    }

    /// Replaces the ranges that peers state now. They are not stored, because a single peer may lie.
    pub fn set_stated_times(&self, times_us: Vec<RangeInclusive<u64>>) {
        self.log.state.write().policy.stated_times_us = times_us;
    }

    /// Returns the times in which only a hash can confirm a block: those that are recorded, or that any peer states.
    pub fn list_doubtful_times(&self) -> Vec<RangeInclusive<u64>> {
        let state = self.log.state.read();
        subtract_ranges(state.replaced_times.0.iter().chain(&state.policy.stated_times_us).cloned(), [])
    }

    /// Replaces each recorded instant by the pause around it, once the log shows that.
    pub(crate) fn resolve_recovery_instants(&self) -> Result<()> {
        let instants = self.list_replaced_times().into_iter().filter(is_instant);
        let pauses: Vec<_> = instants.filter_map(|it| Some((self.find_pause(*it.start())?, it))).collect();
        self.log.update_replaced_times(|times| {
            times.0.retain(|it| pauses.iter().all(|(_, instant)| instant != it));
            times.add_times(pauses.into_iter().map(|(pause, _)| pause));
        })
    }

    /// Release 0.2.0 recorded no recovery. So before `range` is pruned, this records each long pause after those of its
    /// blocks that such a release can have finalized.
    pub(crate) fn record_early_pauses(&self, range: HeldRange) -> Result<()> {
        let (epochs, mut pauses) = (self.get_epochs(), Vec::new());
        let read_headers = (range.first_height..=range.last_height + 1).map(|it| self.read_header(it).ok());
        let mut parent_us = None;
        for header in read_headers {
            let committee = header.and_then(|it| epochs.get_committee(it.epoch));
            if committee.is_some_and(|it| it.get_config().protocol_version >= RECORDED_RECOVERIES_VERSION) {
                break;
            }
            let child_us = header.map(|it| it.timestamp_us);
            let times_us = std::mem::replace(&mut parent_us, child_us).zip(child_us);
            let times_us = times_us.filter(|(start_us, end_us)| end_us - start_us > MIN_RECOVERY_PAUSE_US);
            pauses.extend(times_us.map(|(start_us, end_us)| start_us + 1..=end_us - 1));
        }
        self.log.update_replaced_times(|times| times.add_times(pauses))
    }
}
