//! Compares how long each leader's blocks wait for their locks.
//!
//! The time that this verifier itself needs for a block does not count as waiting, and raises the threshold. So
//! overload, which slows the verifiers too, does not look like a slow leader.

use std::collections::{BTreeMap, VecDeque};

use attestlog_types::NodeIndex;

use super::find_median;
use crate::block_tree::{BlockId, MAX_ATTESTED_DEPTH};

const MIN_EXCESS_US: u64 = 15_000;
const MIN_TERM_SAMPLES: usize = 4;
/// A long term is judged by the blocks of this long.
const WINDOW_US: u64 = 2_000_000;
const MAX_TERM_SAMPLES: usize = 4096;
/// One hiccup delays several pipelined blocks, so slow blocks count only if they follow each other for this long.
const MIN_STREAK_US: u64 = 100_000;
/// A single block may wait this long, and four times the threshold.
const MIN_STALL_US: u64 = 200_000;

#[derive(Debug)]
struct UnlockedBlock {
    id: BlockId,
    proposed_us: u64,
    /// When this verifier had everything that it needs to attest.
    available_us: Option<u64>,
    /// The sync that releases the attestation.
    sync_sequence: Option<u64>,
    attested_us: Option<u64>,
    /// It was proposed before the term's first lock, which can wait for verifiers that the last leader left behind.
    is_initial: bool,
}

#[derive(Clone, Copy, Debug)]
struct LockLatency {
    wait_us: u64,
    local_us: u64,
}

impl UnlockedBlock {
    fn measure_latency(&self, now_us: u64) -> LockLatency {
        let local_us = self.available_us.map_or(0, |start_us| self.attested_us.unwrap_or(now_us) - start_us);
        LockLatency { wait_us: now_us - self.proposed_us - local_us, local_us }
    }
}

impl LockLatency {
    fn get_threshold_us(&self, typical_wait_us: u64) -> u64 {
        typical_wait_us + (typical_wait_us / 2).max(MIN_EXCESS_US) + self.local_us
    }

    fn is_slow(&self, typical_wait_us: u64) -> bool {
        self.wait_us > self.get_threshold_us(typical_wait_us)
    }
}

#[derive(Debug, Default)]
pub(crate) struct LatencyMonitor {
    unlocked_blocks: VecDeque<UnlockedBlock>,
    /// Each with the time of its lock.
    samples: VecDeque<(u64, LockLatency)>,
    has_lock: bool,
    /// The times of the first and the last of the latest consecutive slow samples.
    slow_streak_us: Option<(u64, u64)>,
    /// By sequencer, the median of its last term, and whether that was slow and awaits a faster successor.
    terms: BTreeMap<NodeIndex, (LockLatency, bool)>,
    /// The median wait of the sequencers other than the current leader.
    typical_wait_us: Option<u64>,
    last_local_us: u64,
}

impl LatencyMonitor {
    pub fn start_term(&mut self, leader: NodeIndex) {
        self.unlocked_blocks.clear();
        self.samples.clear();
        (self.slow_streak_us, self.has_lock) = (None, false);
        let others = self.terms.iter().filter(|(sequencer, _)| **sequencer != leader);
        self.typical_wait_us = find_median(others.map(|(_, (latency, _))| latency.wait_us));
    }

    /// Returns how long this verifier needed to execute and sync the last locked block.
    pub fn get_last_local_us(&self) -> u64 {
        self.last_local_us
    }

    pub fn record_proposal(&mut self, id: BlockId, proposed_us: u64) {
        if (self.unlocked_blocks.len() as u64) < MAX_ATTESTED_DEPTH {
            let block = UnlockedBlock {
                id,
                proposed_us,
                available_us: None,
                sync_sequence: None,
                attested_us: None,
                is_initial: !self.has_lock,
            };
            self.unlocked_blocks.push_back(block);
        }
    }

    pub fn update_availability(&mut self, is_available: impl Fn(BlockId) -> bool, now_us: u64) {
        for block in self.unlocked_blocks.iter_mut().filter(|block| block.available_us.is_none()) {
            block.available_us = is_available(block.id).then_some(now_us);
        }
    }

    pub fn record_attestations(&mut self, max_height: u64, sync_sequence: u64) {
        for block in self.unlocked_blocks.iter_mut().filter(|block| block.id.height <= max_height) {
            block.sync_sequence = block.sync_sequence.or(block.available_us.and(Some(sync_sequence)));
        }
    }

    pub fn record_sync(&mut self, sync_sequence: u64, now_us: u64) {
        for block in &mut self.unlocked_blocks {
            if block.sync_sequence.is_some_and(|sequence| sequence <= sync_sequence) {
                block.attested_us.get_or_insert(now_us);
            }
        }
    }

    pub fn record_lock(&mut self, height: u64, now_us: u64) {
        for block in self.unlocked_blocks.iter().filter(|block| block.id.height <= height) {
            let latency = block.measure_latency(now_us);
            (self.last_local_us, self.has_lock) = (latency.local_us, true);
            let is_slow = self.typical_wait_us.is_some_and(|typical_us| latency.is_slow(typical_us));
            let first_us = self.slow_streak_us.map_or(now_us, |(first_us, _)| first_us);
            self.slow_streak_us = is_slow.then_some((first_us, now_us));
            self.samples.extend((!block.is_initial).then_some((now_us, latency)));
        }
        let expired_count = self.samples.partition_point(|(time_us, _)| time_us + WINDOW_US < now_us);
        self.samples.drain(..expired_count.max(self.samples.len().saturating_sub(MAX_TERM_SAMPLES)));
        self.unlocked_blocks.retain(|block| block.id.height > height);
    }

    /// Returns when the oldest block that lacks a lock was proposed.
    pub fn find_oldest_unlocked_us(&self) -> Option<u64> {
        self.unlocked_blocks.front().map(|block| block.proposed_us)
    }

    /// Returns when the oldest block without a lock will have waited longer than other leaders' blocks do.
    pub fn find_lateness_deadline_us(&self) -> Option<u64> {
        let threshold_us =
            LockLatency { wait_us: 0, local_us: self.last_local_us }.get_threshold_us(self.typical_wait_us?);
        Some(self.find_oldest_unlocked_us()? + threshold_us)
    }

    pub fn was_last_block_slow(&self) -> bool {
        self.slow_streak_us.is_some()
    }

    pub fn has_slow_streak(&self) -> bool {
        self.slow_streak_us.is_some_and(|(first_us, last_us)| last_us >= first_us + MIN_STREAK_US)
    }

    /// Returns when the oldest block without a lock will have waited far longer than other leaders' blocks do.
    pub fn find_stall_deadline_us(&self, now_us: u64) -> Option<u64> {
        let block = self
            .unlocked_blocks
            .front()
            .filter(|it| it.available_us.is_none() || it.attested_us.is_some())?;
        let latency = block.measure_latency(now_us);
        let stall_us = MIN_STALL_US.max(4 * latency.get_threshold_us(self.typical_wait_us?));
        Some(block.proposed_us + latency.local_us + if block.is_initial { 2 * stall_us } else { stall_us })
    }

    /// Counts the stalled block as the leader's latency. If the cause lies elsewhere, the next leaders then get longer.
    pub fn record_stall(&mut self, leader: NodeIndex, now_us: u64) {
        if let Some(block) = self.unlocked_blocks.front() {
            self.terms.insert(leader, (block.measure_latency(now_us), true));
            self.samples.clear();
        }
    }

    /// Records the term so far. Returns whether it is slow, or `None` if it has too few blocks to tell.
    pub fn evaluate_term(&mut self, leader: NodeIndex) -> Option<bool> {
        let samples = Some(&self.samples).filter(|samples| samples.len() >= MIN_TERM_SAMPLES)?;
        let latency = LockLatency {
            wait_us: find_median(samples.iter().map(|(_, latency)| latency.wait_us))?,
            local_us: find_median(samples.iter().map(|(_, latency)| latency.local_us))?,
        };
        let is_slow = self.typical_wait_us.is_some_and(|typical_us| latency.is_slow(typical_us));
        self.terms.insert(leader, (latency, is_slow));
        Some(is_slow)
    }

    /// Returns the sequencers whose last terms were slower than both the earlier terms and that of `leader`, which
    /// `evaluate_term` has just recorded. A slowdown of the whole cluster would have lasted into this term.
    pub fn take_slow_sequencers(&mut self, leader: NodeIndex) -> Vec<NodeIndex> {
        let wait_us = self.terms[&leader].0.wait_us;
        let slow_terms = self.terms.iter_mut().filter(|(_, (latency, _))| latency.is_slow(wait_us));
        slow_terms
            .filter_map(|(sequencer, (_, is_suspect))| std::mem::take(is_suspect).then_some(*sequencer))
            .collect()
    }
}
