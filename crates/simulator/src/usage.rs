//! The memory and the work of each honest process, and their limits.

use std::collections::{BTreeMap, BTreeSet};

use attestlog_catchup::{SyncMessage, SyncReply, SyncRequest};
use attestlog_consensus::{CoreStatus, Message, StallReason, StateSyncReason};
use attestlog_driver::PeerFrame;
use attestlog_types::{Block, Hash, NodeIndex};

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
    /// `executed_entries` without one execution of each block that is final by now. The load determines that part.
    pub speculative_entries: u64,
    /// In one second. Only mock signatures are counted.
    pub verified_signatures: u64,
    /// In one second, without one copy of the state for each honest node that has no block.
    pub sent_bytes: u64,
}

impl Usage {
    pub const UNLIMITED: Self = Self {
        retained_blocks: u64::MAX,
        queued_jobs: u64::MAX,
        executed_entries: u64::MAX,
        speculative_entries: u64::MAX,
        verified_signatures: u64::MAX,
        sent_bytes: u64::MAX,
    };

    /// Returns the higher value of each field.
    pub fn merge(self, other: Self) -> Self {
        Self {
            retained_blocks: self.retained_blocks.max(other.retained_blocks),
            queued_jobs: self.queued_jobs.max(other.queued_jobs),
            executed_entries: self.executed_entries.max(other.executed_entries),
            speculative_entries: self.speculative_entries.max(other.speculative_entries),
            verified_signatures: self.verified_signatures.max(other.verified_signatures),
            sent_bytes: self.sent_bytes.max(other.sent_bytes),
        }
    }
}

/// The executions of one process that count as speculative until their blocks are final.
#[derive(Default)]
struct PendingExecutions {
    /// By height and hash, the entry count of each block that was executed in the current second.
    entry_counts: BTreeMap<(u64, Hash), u64>,
    /// The highest block that was deducted, so that none is deducted twice.
    deducted_height: u64,
}

impl PendingExecutions {
    /// Returns the entry count of the blocks that have become final, to be deducted from `speculative_entries`.
    fn take_final_entries(&mut self, is_final: impl Fn(u64, Hash) -> bool) -> u64 {
        let mut entry_count = 0;
        for ((height, _), count) in self.entry_counts.extract_if(.., |id, _| is_final(id.0, id.1)) {
            if height > self.deducted_height {
                self.deducted_height = height;
                entry_count += count;
            }
        }
        entry_count
    }
}

#[derive(Default)]
pub(crate) struct UsageMeter {
    pub peak: Usage,
    /// For each honest node that downloads a state because it has no block, who has sent it which data.
    initial_downloads: BTreeMap<NodeIndex, BTreeSet<(ProcessIndex, SyncRequest)>>,
    /// For each honest node that began without a block and is not ready yet, the heights that any peer has sent it.
    initial_replays: BTreeMap<NodeIndex, BTreeSet<u64>>,
    second: u64,
    /// Of `second`.
    usages: BTreeMap<ProcessIndex, Usage>,
    executions: BTreeMap<ProcessIndex, PendingExecutions>,
}

impl UsageMeter {
    fn advance_time(&mut self, now_us: u64) {
        if std::mem::replace(&mut self.second, now_us / SECOND) != self.second {
            self.usages.clear();
            self.executions.values_mut().for_each(|executions| executions.entry_counts.clear());
        }
    }
}

impl World {
    /// Process `index` executes `block` without holding a finality certificate for it.
    pub fn record_uncertified_execution(&mut self, index: ProcessIndex, block: &Block) {
        self.usage.advance_time(self.now_us);
        let entry_count = block.get_results().len() as u64;
        let executions = self.usage.executions.entry(index).or_default();
        executions.entry_counts.insert((block.get_height(), block.get_hash()), entry_count);
        let final_count = executions
            .take_final_entries(|height, hash| self.checker.chain.find_final_hash(height) == Some(hash));
        self.record_usage(index, |usage| {
            usage.executed_entries += entry_count;
            usage.speculative_entries = usage.speculative_entries + entry_count - final_count;
        });
    }

    pub fn record_status(&mut self, node: NodeIndex, status: &CoreStatus) {
        let is_empty = status.final_height == 0 && !self.checker.is_byzantine(node);
        if is_empty && matches!(status.stall_reason, Some(StallReason::StateSync(StateSyncReason::Behind))) {
            self.usage.initial_downloads.entry(node).or_default();
        } else {
            self.usage.initial_downloads.remove(&node);
        }
        if status.ready {
            self.usage.initial_replays.remove(&node);
        } else if is_empty {
            self.usage.initial_replays.entry(node).or_default();
        }
    }

    pub fn record_sent_frame(
        &mut self,
        from: ProcessIndex,
        to: NodeIndex,
        frame: &PeerFrame,
        byte_count: usize,
    ) {
        let is_necessary = match frame {
            PeerFrame::Sync(SyncMessage::Reply(request, reply))
                if !matches!(reply, SyncReply::Unavailable) =>
            {
                self.usage
                    .initial_downloads
                    .get_mut(&to)
                    .is_some_and(|replies| replies.insert((from, *request)))
            }
            PeerFrame::Consensus(Message::FinalBlocks { blocks, .. }) if !blocks.is_empty() => {
                let heights = self.usage.initial_replays.get_mut(&to);
                heights.is_some_and(|heights| blocks.iter().all(|block| heights.insert(block.get_height())))
            }
            _ => false,
        };
        if !is_necessary {
            self.record_sent_bytes(from, byte_count);
        }
    }

    pub fn record_sent_bytes(&mut self, index: ProcessIndex, byte_count: usize) {
        self.record_usage(index, |usage| usage.sent_bytes += byte_count as u64);
    }

    /// Reports a violation if `update` takes an honest process above `Setup::max_usage`.
    pub fn record_usage(&mut self, index: ProcessIndex, update: impl FnOnce(&mut Usage)) {
        if self.checker.is_byzantine(self.network.get_node(index)) {
            return;
        }
        let (meter, limit) = (&mut self.usage, self.setup.max_usage);
        meter.advance_time(self.now_us);
        let usage = meter.usages.entry(index).or_default();
        update(usage);
        meter.peak = meter.peak.merge(*usage);
        if usage.merge(limit) != limit {
            let detail = format!("process {index} has {usage:?}, and the limit is {limit:?}");
            self.checker.report_violation(ViolationKind::ExcessiveUsage, detail);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_one_execution_of_each_final_block_is_deducted() {
        let (final_hash, rival_hash) = (Hash([1; 32]), Hash([2; 32]));
        let mut executions = PendingExecutions::default();
        let mut execute_blocks = |blocks: &[(u64, Hash, u64)], final_height: u64| {
            executions
                .entry_counts
                .extend(blocks.iter().map(|&(height, hash, count)| ((height, hash), count)));
            executions.take_final_entries(|height, hash| height <= final_height && hash == final_hash)
        };
        assert_eq!(execute_blocks(&[(1, final_hash, 1), (1, rival_hash, 10), (2, final_hash, 100)], 0), 0);
        assert_eq!(execute_blocks(&[(1, final_hash, 1)], 1), 1);
        assert_eq!(execute_blocks(&[(1, final_hash, 1), (1, rival_hash, 10)], 1), 0);
        assert_eq!(execute_blocks(&[(3, rival_hash, 1_000)], 3), 100);
    }
}
