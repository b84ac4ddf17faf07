//! The memory and the work of each honest process, and their limits.

use std::collections::BTreeMap;

use crate::world::{ProcessIndex, World};
use crate::{SECOND, ViolationKind};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// In memory, above the final height and without a finality certificate.
    pub retained_blocks: u64,
    /// Requests that wait for the executor.
    pub queued_jobs: u64,
    /// In one second, of blocks without a finality certificate. Catching up is exempt, because it runs at full speed.
    pub executed_entries: u64,
    /// In one second. Only mock signatures are counted.
    pub verified_signatures: u64,
    /// In one second.
    pub sent_bytes: u64,
}

impl Usage {
    pub const UNLIMITED: Self = Self {
        retained_blocks: u64::MAX,
        queued_jobs: u64::MAX,
        executed_entries: u64::MAX,
        verified_signatures: u64::MAX,
        sent_bytes: u64::MAX,
    };

    /// Returns the higher value of each field.
    pub fn merge(self, other: Self) -> Self {
        Self {
            retained_blocks: self.retained_blocks.max(other.retained_blocks),
            queued_jobs: self.queued_jobs.max(other.queued_jobs),
            executed_entries: self.executed_entries.max(other.executed_entries),
            verified_signatures: self.verified_signatures.max(other.verified_signatures),
            sent_bytes: self.sent_bytes.max(other.sent_bytes),
        }
    }
}

#[derive(Default)]
pub(crate) struct UsageMeter {
    pub peak: Usage,
    second: u64,
    /// Of `second`.
    usages: BTreeMap<ProcessIndex, Usage>,
}

impl World {
    /// Reports a violation if `update` takes an honest process above `Setup::max_usage`.
    pub fn record_usage(&mut self, index: ProcessIndex, update: impl FnOnce(&mut Usage)) {
        if self.checker.is_byzantine(self.network.get_node(index)) {
            return;
        }
        let (meter, limit) = (&mut self.usage, self.setup.max_usage);
        if std::mem::replace(&mut meter.second, self.now_us / SECOND) != meter.second {
            meter.usages.clear();
        }
        let usage = meter.usages.entry(index).or_default();
        update(usage);
        meter.peak = meter.peak.merge(*usage);
        if usage.merge(limit) != limit {
            let detail = format!("process {index} has {usage:?}, and the limit is {limit:?}");
            self.checker.report_violation(ViolationKind::ExcessiveUsage, detail);
        }
    }
}
