//! The downloading side of one node: a state sync when the core asks for one, and otherwise backfill.

use std::sync::Arc;

use attestlog_consensus::{Input, StateSyncReason};
use attestlog_ledger::{Ledger, LedgerConfig, ReadError, StateError};
use attestlog_replica::{RecoveryError, Replica};
use attestlog_storage::{Maintenance, SnapshotStore, StorageError};
use attestlog_types::NodeIndex;
use attestlog_types::record::Record;
use attestlog_types::wire::CatchUpProgress;

use crate::backfill::Backfill;
use crate::coverage::RangeAtRisk;
use crate::history_guard::HistoryGuard;
use crate::requests::Requests;
use crate::state_sync::StateSync;
use crate::{SyncReply, SyncRequest};

/// The resolution of every timer: during a download, and otherwise.
const ACTIVE_STEP_INTERVAL_US: u64 = 20_000;
const IDLE_STEP_INTERVAL_US: u64 = 1_000_000;
/// After a state sync, replay has the link and the disk to itself for this long.
const BACKFILL_DELAY_US: u64 = 3_000_000;
/// That delay applies once in this time, so that repeated state syncs cannot prevent the backfill.
const BACKFILL_DELAY_INTERVAL_US: u64 = 30_000_000;
/// A node whose execution always diverges would repair its state in a loop, at the cost of its peers. The maximum is
/// low because the log may be waiting for this node when the fault ends.
const MIN_REPAIR_DELAY_US: u64 = 125_000;
const MAX_REPAIR_DELAY_US: u64 = 1_000_000;
/// A state that has lasted this long resets that delay.
const STABLE_STATE_US: u64 = 2_000_000;

/// The parts of a node that catch-up works on.
pub struct Resources {
    pub replica: Arc<Replica>,
    pub snapshots: SnapshotStore,
    pub maintenance: Maintenance,
    pub ledger_config: LedgerConfig,
    /// Replaces a damaged state if no peer offers one.
    pub state_loader: Option<StateLoader>,
}

/// Recovers the state of the final block from the node's own disk.
pub type StateLoader = Box<dyn Fn(&Resources) -> Result<Ledger, RecoveryError> + Send + Sync>;

#[derive(Clone, Copy, Debug)]
pub struct CatchUpConfig {
    pub backfill_bytes_per_second: u64,
}

impl Default for CatchUpConfig {
    fn default() -> Self {
        Self { backfill_bytes_per_second: 20_000_000 }
    }
}

#[derive(Clone, Debug)]
pub enum Output {
    /// Delivery is best effort.
    Request { to: NodeIndex, request: SyncRequest },
    /// The driver appends the record after all that the core has issued, syncs the journal, and then calls
    /// `CatchUp::finish_state_sync`.
    Checkpoint(Record),
    /// The driver passes `Input::GenesisLoaded` to the core.
    GenesisLoaded,
    /// The driver passes `Input::HistoryChecked` to the core.
    HistoryChecked,
    /// The driver passes `Input::ForkDetected` to the core. No download follows.
    ForkDetected { height: u64 },
}

/// Why an attempt failed. Each is followed by another attempt.
#[derive(Debug, thiserror::Error)]
pub(crate) enum CatchUpError {
    #[error("no peer offers a certified state at height {min_height} or above")]
    NoTarget { min_height: u64 },
    #[error("too few peers still serve the state of height {height}")]
    StateUnavailable { height: u64 },
    #[error("no reachable peer holds the block at height {height}")]
    BlockUnavailable { height: u64 },
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    State(#[from] StateError),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Recovery(#[from] RecoveryError),
}

/// Every `now_us` is monotonic. Calls may block on the disk or on hashing a state, so the driver gives this
/// its own thread. It calls `run_step` after each batch of other calls, and at the time that it returned.
pub struct CatchUp {
    resources: Resources,
    requests: Requests,
    state_sync: Option<StateSync>,
    state_installed_us: u64,
    repair_delay_us: u64,
    backfill: Backfill,
    next_backfill_delay_us: u64,
    guard: HistoryGuard,
    is_fork_reported: bool,
}

impl CatchUp {
    /// Nonces are derived from the ledger's `hash_seed`, which must be secret and differ between starts.
    pub fn new(resources: Resources, config: CatchUpConfig) -> Self {
        let requests = Requests::new(
            resources.replica.get_committee(),
            resources.replica.node,
            resources.ledger_config.hash_seed,
        );
        Self {
            guard: HistoryGuard::new(&resources.replica.get_committee(), resources.ledger_config.hash_seed),
            resources,
            requests,
            state_sync: None,
            state_installed_us: 0,
            repair_delay_us: 0,
            backfill: Backfill::new(config.backfill_bytes_per_second),
            next_backfill_delay_us: 0,
            is_fork_reported: false,
        }
    }

    /// Performs `Action::StartStateSync`. The core issues no second one before `Input::StateInstalled`.
    pub fn start_state_sync(&mut self, reason: StateSyncReason, min_height: u64, now_us: u64) {
        let delay_us =
            if reason == StateSyncReason::Diverged { self.take_repair_delay_us(now_us) } else { 0 };
        self.backfill.pause_until(now_us);
        self.requests.cancel_requests();
        self.guard.reset_assessment();
        self.state_sync = Some(StateSync::new(&self.resources, min_height, now_us + delay_us));
    }

    fn take_repair_delay_us(&mut self, now_us: u64) -> u64 {
        let delay_us =
            if now_us < self.state_installed_us + STABLE_STATE_US { self.repair_delay_us } else { 0 };
        self.repair_delay_us = (2 * delay_us).clamp(MIN_REPAIR_DELAY_US, MAX_REPAIR_DELAY_US);
        delay_us
    }

    /// Performs `Action::CheckHistory`, which `Output::HistoryChecked` answers.
    pub fn check_history(&mut self) {
        self.guard.start_check();
    }

    /// Returns the `Input::StateInstalled` for the core, or `None` if the state sync has to go on.
    pub fn finish_state_sync(&mut self, now_us: u64) -> Option<Input> {
        self.requests.set_time(now_us);
        let input = self.state_sync.as_mut()?.install_state(&self.resources, &mut self.requests)?;
        (self.state_sync, self.state_installed_us) = (None, now_us);
        if now_us >= self.next_backfill_delay_us {
            self.next_backfill_delay_us = now_us + BACKFILL_DELAY_INTERVAL_US;
            self.backfill.pause_until(now_us + BACKFILL_DELAY_US);
        }
        Some(input)
    }

    pub fn handle_reply(&mut self, from: NodeIndex, request: SyncRequest, reply: SyncReply, now_us: u64) {
        self.requests.set_time(now_us);
        let membership = self.resources.replica.get_membership();
        if let SyncRequest::Holdings { nonce } = request {
            return self.guard.handle_statement(&self.resources.replica, from, nonce, reply);
        }
        if !self.requests.accept_reply(from, request, &reply) {
            return;
        }
        if let Some(state_sync) = &mut self.state_sync {
            state_sync.handle_reply(&self.resources, &mut self.requests, from, (request, reply));
        } else {
            self.backfill.handle_reply(&membership.epochs, from, (request, reply), &mut self.requests);
        }
    }

    pub fn handle_announcement(
        &mut self,
        from: NodeIndex,
        request: SyncRequest,
        byte_count: u32,
        now_us: u64,
    ) {
        self.requests.set_time(now_us);
        self.requests.record_announcement(from, request, byte_count);
    }

    /// Optional: it keeps the requests on a slow link from timing out. `has_progress` tells whether a part of a large
    /// reply has arrived from a peer since the last call.
    pub fn poll_reply_progress(&mut self, has_progress: impl Fn(NodeIndex) -> bool, now_us: u64) {
        self.requests.poll_reply_progress(has_progress, now_us);
    }

    /// Optional: it saves waiting for a timeout.
    pub fn handle_disconnection(&mut self, peer: NodeIndex, now_us: u64) {
        self.requests.set_time(now_us);
        self.requests.record_disconnection(peer);
        self.guard.handle_disconnection(peer);
    }

    /// Appends to `outputs`, and returns the time of the next step, which may be `now_us`.
    pub fn run_step(&mut self, now_us: u64, outputs: &mut Vec<Output>) -> u64 {
        self.requests.set_time(now_us);
        self.requests.set_committee(self.resources.replica.get_committee());
        if let Some(height) = self.resources.replica.chain.get_reader().get_fork_height() {
            if !std::mem::replace(&mut self.is_fork_reported, true) {
                self.backfill.pause_until(u64::MAX);
                self.requests.cancel_requests();
                self.guard.reset_assessment();
                outputs.push(Output::ForkDetected { height });
            }
            self.state_sync = None;
            return now_us + IDLE_STEP_INTERVAL_US;
        }
        self.requests.expire_requests();
        let is_needed = |request| self.state_sync.as_ref().is_none_or(|it| it.is_request_needed(request));
        self.requests.resend_overdue_request(is_needed);
        let next_round_us = self.guard.request_statements(self.requests.get_peers(), now_us, outputs);
        let is_runnable = match &mut self.state_sync {
            Some(state_sync) => state_sync.run_step(&self.resources, &mut self.requests, outputs),
            None => {
                let is_unavailable = |height| self.backfill.is_unavailable(height);
                self.guard.assess_history(&self.resources.replica, is_unavailable, now_us, outputs);
                self.backfill.run_step(&self.resources, &self.guard, &mut self.requests)
            }
        };
        if self.state_sync.take_if(|state_sync| state_sync.install_genesis(&self.resources)).is_some() {
            outputs.push(Output::GenesisLoaded);
        }
        outputs.extend(self.requests.take_outputs());
        if is_runnable || self.resources.replica.chain.get_reader().get_fork_height().is_some() {
            now_us
        } else if self.state_sync.is_some() || self.backfill.is_active() {
            now_us + ACTIVE_STEP_INTERVAL_US
        } else {
            next_round_us.min(now_us + IDLE_STEP_INTERVAL_US)
        }
    }

    /// Returns the final heights that too few nodes hold, or `None` while that is unknown.
    pub fn get_ranges_at_risk(&self) -> Option<&[RangeAtRisk]> {
        self.guard.get_ranges_at_risk()
    }

    /// Whether, since the start and the last state sync, the blocks that the node lacks have met the conditions of the
    /// history gate, or every member has stated that it lacks them too.
    pub fn is_own_gap_safe(&self) -> bool {
        self.guard.is_own_gap_safe()
    }

    /// Returns `None` while nothing is being downloaded.
    pub fn compute_progress(&self, now_us: u64) -> Option<CatchUpProgress> {
        match &self.state_sync {
            Some(state_sync) => Some(state_sync.compute_progress(now_us)),
            None => self.backfill.compute_progress(now_us),
        }
    }
}
