//! Successive wipes, and the check that they lose no block.

use std::collections::BTreeSet;
use std::sync::Arc;

use attestlog_storage::{StorageConfig, open_store};
use attestlog_types::NodeIndex;

use crate::process::DATA_DIRECTORY;
use crate::{DiskLoss, MILLISECOND, SECOND, Simulation, Violation, ViolationKind};

impl Simulation {
    /// Reports `LostHistory` unless each final block within the retention can be read from an honest node's disk.
    pub(crate) fn check_history(&mut self) {
        let (genesis, chain) = (self.get_genesis(), &self.world.checker.chain);
        let head = chain.get_head().get_header();
        let expiry_us =
            self.world.setup.retention_us.map_or(0, |age_us| head.timestamp_us.saturating_sub(age_us));
        let is_retained = |height: &u64| {
            chain.find_final_block(*height).is_some_and(|known| known.get_header().timestamp_us >= expiry_us)
        };
        let mut lost_heights: BTreeSet<u64> = (1..=head.height).filter(is_retained).collect();
        for process in self.iter_honest_processes() {
            if lost_heights.is_empty() {
                break;
            }
            let (disk, config) = (Arc::new(process.machine.disk.copy_disk()), StorageConfig::new_small(0));
            let Ok(store) = open_store(disk, DATA_DIRECTORY.as_ref(), genesis.clone(), config) else {
                continue;
            };
            lost_heights.retain(|height| {
                let mut blocks = store.recovered.unfinalized_blocks.iter();
                store.reader.read_block_bytes(*height).is_err()
                    && !blocks.any(|block| Some(block.get_hash()) == chain.find_final_hash(*height))
            });
        }
        if let (Some(first_height), Some(last_height)) = (lost_heights.first(), lost_heights.last()) {
            let count = lost_heights.len();
            let detail =
                format!("no honest node holds {count} of the heights {first_height} to {last_height}");
            self.world.checker.report_violation(ViolationKind::LostHistory, detail);
        }
    }

    /// Makes the log long and old enough for a state sync to skip blocks. That downloads the id window, and at
    /// least 64 blocks.
    pub fn grow_log(&mut self) -> Result<(), Violation> {
        const MIN_HEIGHT: u64 = 120;
        let interval_us = self.world.setup.submission_interval_us;
        // With a fixed block interval, more load would only leave a backlog.
        if self.world.setup.block_interval_ms.is_none() {
            self.world.setup.submission_interval_us = 10 * MILLISECOND;
        }
        let end_us = self.get_now_us() + 3 * SECOND;
        while self.get_certifiable_height() < MIN_HEIGHT && self.get_now_us() < end_us {
            self.run_for(100 * MILLISECOND)?;
        }
        self.world.setup.submission_interval_us = interval_us;
        self.run_for(u64::from(self.world.setup.id_window_after_ms) * 3 / 2 * MILLISECOND)
    }

    /// Wipes `nodes` together, and runs until each is ready. Returns false if that takes over `timeout_us`.
    pub fn wipe_and_wait(&mut self, nodes: &[NodeIndex], timeout_us: u64) -> Result<bool, Violation> {
        for &node in nodes {
            self.lose_disk(node, DiskLoss::Empty);
            self.start_node(node, 0);
        }
        let are_ready = |it: &Self| nodes.iter().all(|node| it.has_rejoined(*node));
        match self.run_until(timeout_us, "the wiped nodes to be ready", are_ready) {
            Err(violation) if violation.kind == ViolationKind::NoProgress => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Without the gate a verifier is ready during its amnesia, and the next wipes would stop the log before
    /// they could lose a block.
    pub(crate) fn has_rejoined(&self, node: NodeIndex) -> bool {
        let has_gate = self.world.setup.core.has_history_gate;
        self.get_status(node).is_some_and(|status| status.ready && (has_gate || !status.amnesiac))
    }

    /// Applies to each node from its next start.
    pub fn enable_history_gate(&mut self) {
        self.world.setup.core.has_history_gate = true;
    }

    /// Applies to each node from its next start.
    pub fn set_snapshot_interval(&mut self, entry_count: u64) {
        self.world.setup.snapshot_interval_entries = entry_count;
    }

    /// Returns 0 while `node` is down.
    pub fn count_missing_blocks(&self, node: NodeIndex) -> u64 {
        let runtime = self.processes[usize::from(node)].runtime.as_ref();
        runtime.map_or(0, |runtime| runtime.replica.chain.get_reader().count_missing_blocks())
    }
}
