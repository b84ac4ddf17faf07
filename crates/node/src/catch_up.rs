//! The thread that downloads a state or missing blocks from peers.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use attestlog_catchup::{CatchUp, Output, SyncMessage, describe_ranges_at_risk};
use attestlog_consensus::Input;
use attestlog_driver::{CatchUpEvent, PeerFrame};
use attestlog_network::{Lane, PeerNetwork};
use attestlog_types::health::ProblemKind;
use tokio::runtime::Handle;
use tokio::sync::OwnedSemaphorePermit;

use crate::host::send_frame;
use crate::journal::Journal;
use crate::shared::{Event, Shared};

/// Progress is logged this often during a state sync, and during a backfill.
const STATE_LOG_INTERVAL_US: u64 = 2_000_000;
const BACKFILL_LOG_INTERVAL_US: u64 = 30_000_000;
/// Replies handled between two steps, so that new requests keep the link busy.
const MAX_BATCH_EVENTS: usize = 8;

pub struct QueuedCatchUpEvent {
    pub event: CatchUpEvent,
    /// Bounds the bytes of the replies that wait for the thread.
    pub _permit: Option<OwnedSemaphorePermit>,
}

pub struct CatchUpThread {
    pub catch_up: CatchUp,
    pub events: mpsc::Receiver<QueuedCatchUpEvent>,
    pub network: PeerNetwork,
    pub journal: Arc<Journal>,
    pub runtime: Handle,
}

impl CatchUpThread {
    pub fn start(self, shared: &Arc<Shared>) -> std::io::Result<()> {
        shared.spawn_thread("catch-up", move |shared| self.run(shared))
    }

    fn run(mut self, shared: &Shared) -> anyhow::Result<()> {
        let (mut outputs, mut last_log_us) = (Vec::new(), 0);
        loop {
            let has_progress = |peer| self.network.take_frame_progress(peer, Lane::Sync);
            self.catch_up.poll_reply_progress(has_progress, shared.get_monotonic_us());
            let next_step_us = self.catch_up.run_step(shared.get_monotonic_us(), &mut outputs);
            // Before the outputs, which can make the node ready.
            self.publish_history(shared);
            outputs.drain(..).try_for_each(|output| self.perform_output(shared, output))?;
            self.publish_progress(shared, &mut last_log_us);
            let timeout = Duration::from_micros(next_step_us.saturating_sub(shared.get_monotonic_us()));
            let first_event = self.events.recv_timeout(timeout).ok();
            for queued in first_event.into_iter().chain(self.events.try_iter()).take(MAX_BATCH_EVENTS) {
                queued.event.apply_to(&mut self.catch_up, shared.get_monotonic_us());
            }
        }
    }

    fn perform_output(&mut self, shared: &Shared, output: Output) -> anyhow::Result<()> {
        match output {
            Output::Request { to, request } => {
                send_frame(&self.network, [to], &PeerFrame::Sync(SyncMessage::Request(request)));
            }
            Output::GenesisLoaded => shared.send_event(Event::Input(Input::GenesisLoaded)),
            Output::HistoryChecked => shared.send_event(Event::Input(Input::HistoryChecked)),
            Output::ForkDetected { height } => {
                shared.send_event(Event::Input(Input::ForkDetected { height }))
            }
            Output::Checkpoint(record) => {
                self.runtime.block_on(self.journal.sync_records(vec![record]))?;
                if let Some(input) = self.catch_up.finish_state_sync(shared.get_monotonic_us()) {
                    tracing::info!(height = shared.replica.chain.get_head().height, "installed the state");
                    shared.send_event(Event::Input(input));
                }
            }
        }
        Ok(())
    }

    fn publish_history(&self, shared: &Shared) {
        let ranges = self.catch_up.get_ranges_at_risk();
        let mut board = shared.status.lock();
        board.is_own_gap_safe = self.catch_up.is_own_gap_safe();
        board.is_history_safe = ranges.is_some_and(<[_]>::is_empty);
        board.problems.set_problem(ProblemKind::HistoryAtRisk, ranges.and_then(describe_ranges_at_risk));
    }

    fn publish_progress(&self, shared: &Shared, last_log_us: &mut u64) {
        let now_us = shared.get_monotonic_us();
        let progress = self.catch_up.compute_progress(now_us);
        match &progress {
            None => *last_log_us = now_us,
            Some(progress) => {
                let is_backfill = progress.phase == "backfill";
                let interval_us = if is_backfill { BACKFILL_LOG_INTERVAL_US } else { STATE_LOG_INTERVAL_US };
                if now_us >= *last_log_us + interval_us && progress.total > 0 {
                    *last_log_us = now_us;
                    tracing::info!(
                        progress.phase,
                        progress.completed,
                        progress.total,
                        progress.remaining_seconds,
                        "catching up"
                    );
                }
            }
        }
        shared.status.lock().catch_up = progress;
    }
}
