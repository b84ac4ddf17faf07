//! What a node reports about itself, in its status and its gauges.

mod problems;
mod quorum;
mod slow_nodes;
mod survey;

use std::time::{Duration, Instant};

use attestlog_clock::MachineTime;
use attestlog_consensus::{CoreStatus, StallReason};
use attestlog_ledger::CapacityUsage;
use attestlog_network::{Lane, PeerNetwork};
use attestlog_types::health::{HeadTracker, NodeDelay, ProblemBoard};
use attestlog_types::protocol_version::get_latest_version;
use attestlog_types::wire::{CatchUpProgress, NodeStatus};
use attestlog_types::{Committee, VIEWS_PER_EPOCH};
pub use survey::PeerSurvey;

use crate::metrics::LivenessMetrics;
use crate::shared::Shared;

/// The log counts as stalled once no block has become final for this long.
const STALL_AGE_US: u64 = 2_000_000;
/// A head that is further below the highest certificate is still catching up.
const MAX_RECENT_HEAD_LAG: u64 = 16;
/// A vote that waits this long for the disk is of no use to any view.
const MAX_JOURNAL_WRITE_DURATION: Duration = Duration::from_secs(5);

/// Written by the driver.
#[derive(Default)]
pub struct StatusBoard {
    /// `None` while the state is loading.
    pub core: Option<CoreStatus>,
    pub catch_up: Option<CatchUpProgress>,
    /// False while unknown.
    pub is_history_safe: bool,
    /// See `CatchUp::is_own_gap_safe`.
    pub is_own_gap_safe: bool,
    pub finality_latency_us: u64,
    pub vote_heights: Vec<u64>,
    /// Set and cleared by whichever thread detects them.
    pub problems: ProblemBoard,
    /// One for each condition of each archive.
    pub archive_problems: Vec<String>,
    /// Why the state on disk was unusable, until a downloaded one has replaced it.
    pub state_load_error: Option<String>,
    /// Set by the journal's thread while it writes and syncs a batch.
    pub journal_write_start: Option<Instant>,
    /// The last one that this sequencer sent, or that this other node received.
    silence_report: Option<quorum::SilenceReport>,
    slow_nodes: slow_nodes::SlowNodes,
    head: HeadTracker,
    /// As of the last housekeeping that found the ledger unlocked.
    capacity_usage: Option<CapacityUsage>,
    housekeeping_monotonic_us: Option<u64>,
}

impl StatusBoard {
    /// Returns how long the journal has waited for the disk, if that exceeds `MAX_JOURNAL_WRITE_DURATION`.
    fn find_journal_stall(&self) -> Option<Duration> {
        Some(self.journal_write_start?.elapsed()).filter(|duration| *duration > MAX_JOURNAL_WRITE_DURATION)
    }

    pub fn set_committee(&mut self, committee: &Committee) {
        self.vote_heights
            .resize(committee.get_verifiers().next_back().map_or(0, |last| usize::from(last) + 1), 0);
    }
}

impl Shared {
    pub fn build_status(&self) -> NodeStatus {
        let (replica, committee) = (&self.replica, self.replica.get_committee());
        let ready = self.readable_height.borrow().is_some();
        let head = replica.chain.get_head();
        let ranges = replica.chain.get_reader().get_ranges();
        let board = self.status.lock();
        let replay_progress = board.core.and_then(|core| match core.stall_reason? {
            StallReason::AwaitingBlocks { certified_height } => Some(certified_height),
            _ => None,
        });
        let replay_progress = replay_progress.map(|total| CatchUpProgress {
            phase: "replay".into(),
            completed: head.height,
            total,
            remaining_seconds: None,
        });
        NodeStatus {
            name: committee.get_node(replica.node).name.clone(),
            ready: ready && !self.has_unsafe_gap(&board),
            voting: ready
                && board.core.is_some_and(|core| core.voting)
                && board.find_journal_stall().is_none(),
            head: ready.then_some(head),
            epoch: committee.epoch,
            protocol_version: committee.get_config().protocol_version,
            latest_protocol_version: get_latest_version(),
            binary_version: env!("CARGO_PKG_VERSION").into(),
            view: board.core.map_or(0, |core| core.view),
            sequencer: board.core.map_or(committee.get_view_sequencer(0), |core| core.sequencer),
            history_start_height: ranges.last().map_or(head.height + 1, |range| range.first_height),
            history_safe: ready && board.is_history_safe,
            catch_up: board.catch_up.clone().or(replay_progress),
            problems: self.list_problems(&board),
            clock_us: self.clock.find_cluster_time_us().unwrap_or(NodeStatus::UNKNOWN_TIME_US),
            finality_latency_us: board.finality_latency_us,
            vote_heights: board.vote_heights.clone(),
        }
    }

    /// Only a sequencer knows any.
    pub fn list_node_delays(&self) -> Vec<NodeDelay> {
        self.status.lock().slow_nodes.delays.clone()
    }

    /// An old copy of a data directory looks intact, and so passes no history gate. Its node votes, but an operator
    /// must not take it for one that has its blocks again.
    fn has_unsafe_gap(&self, board: &StatusBoard) -> bool {
        !board.is_own_gap_safe && self.replica.chain.get_reader().count_missing_blocks() > 0
    }

    /// Refreshes the gauges that nothing updates between scrapes.
    pub fn refresh_gauges(&self) {
        let (metrics, committee) = (&self.metrics, &self.replica.get_committee());
        let status = self.build_status();
        let core = self.status.lock().core;
        let head = self.replica.chain.get_head();
        metrics.final_height.set(head.height as i64);
        metrics.final_timestamp_seconds.set(head.timestamp_us as f64 / 1e6);
        let wall_seconds = MachineTime::read().wall_us as f64 / 1e6;
        metrics.clock_seconds.set(wall_seconds);
        metrics.clock_offset_seconds.set(wall_seconds - self.clock.get_time_us() as f64 / 1e6);
        metrics.certified_height.set(core.map_or(0, |core| core.certified_height) as i64);
        metrics.view.set((status.view % VIEWS_PER_EPOCH) as i64);
        metrics.epoch.set(status.epoch as i64);
        metrics.protocol_version.set(status.protocol_version.into());
        metrics.latest_protocol_version.set(status.latest_protocol_version.into());
        metrics.ready.set(status.ready.into());
        metrics.voting.set(status.voting.into());
        metrics.leading.set(core.is_some_and(|core| core.leading).into());
        let intake = self.replica.intake.lock().get_statistics();
        metrics.pool_operations.set(intake.queued_operations as i64);
        metrics.stream_weight.set(intake.stream_weight as i64);
        metrics.stream_window_weight.set(intake.window_weight as i64);

        metrics.stake.set(committee.get_stake(self.replica.node).try_into().unwrap_or(i64::MAX));
        metrics.amnesiac.set(core.is_some_and(|core| core.amnesiac).into());
        let stall_reason = core.and_then(|core| core.stall_reason);
        metrics.diverged.set(matches!(stall_reason, Some(StallReason::Divergence { .. })).into());
        metrics.forked.set(matches!(stall_reason, Some(StallReason::Fork { .. })).into());
        metrics.log_missing_blocks.set(self.count_missing_blocks(core).try_into().unwrap_or(i64::MAX));
        if let Some(liveness_metrics) = &metrics.liveness {
            self.refresh_liveness(liveness_metrics);
        }

        metrics.delays.replace_series(committee, self.status.lock().slow_nodes.iter_members(committee));
        metrics.capacity.refresh_gauges(&self.replica);
        if let Ok(disk) = rustix::fs::statvfs(&self.data_directory) {
            metrics.disk_available_ratio.set(disk.f_bavail as f64 / disk.f_blocks.max(1) as f64);
        }
        metrics
            .disk_remaining_seconds
            .set(self.estimate_disk_duration().unwrap_or(Duration::MAX).as_secs_f64());
        if let Some(memory) = memory_stats::memory_stats() {
            metrics.resident_memory_bytes.set(memory.physical_mem as i64);
        }
    }

    /// Returns how long the data disk lasts if nothing is pruned, at the mean growth of the newest consecutive blocks.
    pub fn estimate_disk_duration(&self) -> Option<Duration> {
        let disk = rustix::fs::statvfs(&self.data_directory).ok()?;
        let range = self.replica.chain.get_reader().get_ranges().pop()?;
        let seconds = (range.last_timestamp_us - range.first_timestamp_us) as f64 / 1e6;
        let ratio = (disk.f_bavail * disk.f_frsize) as f64 / range.estimate_sealed_bytes() as f64;
        Duration::try_from_secs_f64(seconds * ratio).ok().filter(|_| seconds > 0.0)
    }

    /// Returns at least 1 until the node is ready, because it does not know the log's end before.
    fn count_missing_blocks(&self, core: Option<CoreStatus>) -> u64 {
        let is_ready = core.is_some_and(|core| core.ready);
        let lag = core.map_or(0, |core| core.certified_height.saturating_sub(core.final_height));
        let is_stalled = core.is_some_and(|core| core.stall_reason.is_some());
        // A node that follows the log always has a few certified blocks in transit or in execution.
        let unfetched_count = if is_ready && !is_stalled && lag <= MAX_RECENT_HEAD_LAG { 0 } else { lag };
        (self.replica.chain.get_reader().count_missing_blocks() + unfetched_count).max((!is_ready).into())
    }

    fn refresh_liveness(&self, metrics: &LivenessMetrics) {
        let (committee, now) = (&self.replica.get_committee(), self.read_clocks());
        let is_log_stalled = self.status.lock().head.get_stall_us(now.monotonic_us) > STALL_AGE_US;
        let mut live_stake = 0;
        for verifier in committee.get_verifiers() {
            let is_live = self.liveness.is_live(verifier, is_log_stalled, now.monotonic_us);
            let labels = [("verifier", committee.get_node(verifier).name.clone())];
            metrics.verifier_live.get_or_create(&labels).set(is_live.into());
            live_stake += if is_live { committee.get_stake(verifier) } else { 0 };
        }
        metrics.live_stake_ratio.set(live_stake as f64 / committee.get_total_stake() as f64);
    }

    /// Samples the final head, and shows that the driver runs.
    fn record_housekeeping(&self) {
        let (head, now_us) = (self.replica.chain.get_head(), self.get_monotonic_us());
        let mut board = self.status.lock();
        board.housekeeping_monotonic_us = Some(now_us);
        let is_latest = board
            .core
            .is_some_and(|core| core.ready && core.certified_height <= head.height + MAX_RECENT_HEAD_LAG);
        board.head.record_height(head.height, now_us);
        // The core is ready for a moment before it learns of the failed load.
        let usage = self.replica.try_read_ledger().map(|ledger| ledger.get_capacity_usage());
        board.state_load_error.take_if(|_| is_latest && usage.is_some());
        board.capacity_usage = usage.or(board.capacity_usage);
    }

    /// The driver calls it several times a second.
    pub fn record_network_statistics(&self, network: &PeerNetwork) {
        self.record_housekeeping();
        self.report_silent_verifiers(network);
        for lane in Lane::ALL {
            let (statistics, labels) = (network.get_statistics(lane), [("lane", lane.get_name())]);
            let totals = [
                (&self.metrics.peer_sent_bytes, statistics.sent_bytes),
                (&self.metrics.peer_dropped_frames, statistics.dropped_frames),
            ];
            for (family, total) in totals {
                let counter = family.get_or_create(&labels);
                counter.inc_by(total - counter.get());
            }
        }
    }
}
