//! Estimates the offsets between the monotonic clocks of processes from the messages that they exchanged.

use std::collections::BTreeMap;

use attestlog_types::NodeIndex;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Process {
    Client,
    Node(NodeIndex),
}

/// The type is wide enough for any time that a faulty node reports.
pub(super) type Microseconds = i128;

/// By sender and recipient, the least difference between a message's arrival time and its send time.
#[derive(Default)]
pub(super) struct ClockOffsets(BTreeMap<(Process, Process), Microseconds>);

impl ClockOffsets {
    /// Each time is on the clock of its process.
    pub fn record_message(
        &mut self,
        (sender, send_us): (Process, Option<u64>),
        (recipient, arrival_us): (Process, Option<u64>),
    ) {
        let Some((send_us, arrival_us)) = send_us.zip(arrival_us) else { return };
        let difference_us = Microseconds::from(arrival_us) - Microseconds::from(send_us);
        let least_us = self.0.entry((sender, recipient)).or_insert(difference_us);
        *least_us = difference_us.min(*least_us);
    }

    /// Returns how far the clock of `other` is ahead of that of `base`, if the fastest messages in both directions took
    /// equally long. An error moves time from one direction to the other, and leaves their sum exact.
    pub fn find_offset_us(&self, base: Process, other: Process) -> Option<Microseconds> {
        if base == other {
            return Some(0);
        }
        Some((self.0.get(&(base, other))? - self.0.get(&(other, base))?) / 2)
    }
}
