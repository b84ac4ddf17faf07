//! The consensus loop: passes events to the core and performs its actions.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_consensus::{Action, Core, CoreStatus, ExecutionResult, Input, Message, Report};
use attestlog_types::{Block, Certificate, Hash};
use tokio::sync::mpsc;

use crate::catch_up::CatchUpEvent;
use crate::catch_up_server::ServerJob;
use crate::execution::ExecutionJob;
use crate::journal::{Completion, Journal};
use crate::metrics::Stage;
use crate::peer_sender::PeerSender;
use crate::shared::{Event, Shared};
use crate::work_queue::WorkQueue;

const MAX_BATCH_EVENTS: usize = 64;
/// How long events are handled without a pause before the connections on this thread are polled.
const MAX_BUSY_DURATION: Duration = Duration::from_millis(1);
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(250);
/// A stopping sequencer stays this long after it last led, to finalize its blocks and send their receipts.
const SHUTDOWN_DRAIN: Duration = Duration::from_millis(150);
const MAX_SHUTDOWN_DELAY: Duration = Duration::from_secs(2);
const MAX_TIMED_BLOCKS: usize = 64;

pub struct Driver {
    shared: Arc<Shared>,
    core: Core,
    peers: PeerSender,
    journal: Arc<Journal>,
    executor: Arc<WorkQueue<ExecutionJob>>,
    actions: Vec<Action>,
    status: Option<CoreStatus>,
    /// When each recent block was built or received.
    block_arrivals: VecDeque<(Hash, Instant)>,
    /// The time of the shutdown request, and the time at which the process may exit.
    shutdown: Option<(Instant, Instant)>,
}

impl Driver {
    pub fn new(
        shared: Arc<Shared>,
        core: Core,
        peers: PeerSender,
        journal: Arc<Journal>,
        executor: Arc<WorkQueue<ExecutionJob>>,
    ) -> Self {
        shared.status.lock().vote_heights = vec![0; shared.replica.genesis.get_verifiers().len()];
        Self {
            shared,
            core,
            peers,
            journal,
            executor,
            actions: Vec::new(),
            status: None,
            block_arrivals: VecDeque::new(),
            shutdown: None,
        }
    }

    /// Returns after a clean shutdown, or with the failure that stopped the node.
    pub async fn run(mut self, mut events: mpsc::UnboundedReceiver<Event>) -> anyhow::Result<()> {
        let mut batch = Vec::with_capacity(MAX_BATCH_EVENTS);
        let mut next_housekeeping = Instant::now();
        let mut yield_time = None;
        loop {
            let now = Instant::now();
            if self.shared.get_monotonic_us() >= self.core.get_next_deadline_us() {
                self.handle_input(Input::Tick);
            }
            if self.peers.get_deadline().is_some_and(|deadline| now >= deadline) {
                self.peers.flush_finality_if_due();
            }
            if now >= next_housekeeping {
                self.run_housekeeping();
                next_housekeeping = now + HOUSEKEEPING_INTERVAL;
            }
            if self.shutdown.is_some_and(|(_, exit_time)| now >= exit_time) {
                return self.journal.sync_records(Vec::new()).await;
            }
            let core_delay = Duration::from_micros(
                self.core.get_next_deadline_us().saturating_sub(self.shared.get_monotonic_us()),
            );
            let deadline = (Instant::now() + core_delay.min(HOUSEKEEPING_INTERVAL)).min(next_housekeeping);
            let exit_time = self.shutdown.map(|(_, exit_time)| exit_time);
            let deadline =
                exit_time.into_iter().chain(self.peers.get_deadline()).fold(deadline, Instant::min);
            let _ = tokio::time::timeout_at(deadline.into(), events.recv_many(&mut batch, MAX_BATCH_EVENTS))
                .await;
            let busy_deadline = yield_time.take().unwrap_or_else(|| Instant::now() + MAX_BUSY_DURATION);
            batch.drain(..).try_for_each(|event| self.handle_event(event))?;
            match events.is_empty() {
                true => {}
                false if Instant::now() < busy_deadline => yield_time = Some(busy_deadline),
                false => tokio::task::yield_now().await,
            }
        }
    }

    fn handle_event(&mut self, event: Event) -> anyhow::Result<()> {
        match event {
            Event::Input(input) => {
                let is_build_result = matches!(input, Input::Executed(ExecutionResult::Built(_)));
                self.handle_input(input);
                if is_build_result {
                    self.report_pool_size();
                }
            }
            Event::PeerInput(peer) => {
                if let Some(input) = self.shared.take_peer_input(peer) {
                    self.handle_input(input);
                }
            }
            Event::PoolGrew => self.report_pool_size(),
            Event::Shutdown => {
                self.shutdown.get_or_insert((Instant::now(), Instant::now()));
                self.handle_input(Input::EndTerm);
            }
            Event::Failure(error) => return Err(error),
        }
        Ok(())
    }

    fn report_pool_size(&mut self) {
        let operation_count = self.shared.replica.submissions.lock().get_pending_operation_count();
        self.handle_input(Input::PendingOperations(operation_count));
    }

    fn handle_input(&mut self, input: Input) {
        let start = Instant::now();
        if let Input::Executed(ExecutionResult::Built(Some(block)))
        | Input::Message { message: Message::Proposal { block: Some(block), .. }, .. } = &input
        {
            self.block_arrivals.truncate(MAX_TIMED_BLOCKS - 1);
            self.block_arrivals.push_front((block.get_hash(), start));
        }
        let mut actions = std::mem::take(&mut self.actions);
        self.core.handle_input(self.shared.read_clocks(), input, &mut actions);
        #[cfg(feature = "fault-injection")]
        crate::faults::alter_actions(&self.shared.replica, &mut self.core, &mut actions);
        actions.drain(..).for_each(|action| self.perform_action(action));
        self.actions = actions;
        self.publish_status(start);
        self.shared.metrics.record_stage(Stage::Consensus, start.elapsed());
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Send { to, message } => self.peers.send_message(to, &message),
            Action::Disseminate(message) => self.peers.disseminate_message(&message),
            Action::Persist { records, sync_sequence } => {
                self.journal
                    .push_records(records, sync_sequence.map_or(Completion::None, Completion::Sequence));
            }
            Action::Execute(request) => self.executor.push_item(ExecutionJob::Request(request), true),
            Action::Finalize { blocks, certificate } => self.publish_blocks(&blocks, &certificate),
            Action::ServeBlocks { to, from_height, max_blocks } => {
                self.shared.catch_up_server.push_job(to, ServerJob::Replay { from_height, max_blocks })
            }
            Action::StartStateSync { reason, min_height } => {
                tracing::info!(?reason, min_height, "starting a state sync");
                self.shared.send_catch_up_event(CatchUpEvent::StartStateSync { min_height });
            }
            Action::Report(report) => self.store_report(&report),
            action => tracing::error!(?action, "this build cannot perform the action"),
        }
    }

    fn publish_blocks(&mut self, blocks: &[Arc<Block>], certificate: &Certificate) {
        let shared = &self.shared;
        shared.replica.publish_blocks(blocks, certificate);
        self.executor.push_item(ExecutionJob::Finalize { height: certificate.vote.height }, false);

        let mut board = shared.status.lock();
        certificate.iter_signers().for_each(|signer| {
            let vote_height = &mut board.vote_heights[usize::from(signer)];
            *vote_height = certificate.vote.height.max(*vote_height);
        });
        for block in blocks {
            shared.metrics.final_entries.inc_by(block.get_header().entry_count.into());
            if let Some((_, arrival)) = self.block_arrivals.iter().find(|(hash, _)| *hash == block.get_hash())
            {
                let latency = arrival.elapsed();
                shared.metrics.record_stage(Stage::Finality, latency);
                board.finality_latency_us =
                    (15 * board.finality_latency_us + latency.as_micros() as u64) / 16;
            }
        }
    }

    fn store_report(&self, report: &Report) {
        let mut fields = serde_json::to_value(report).expect("a report has only string keys");
        fields["time_us"] = self.shared.read_clocks().wall_us.into();
        let kind = match report {
            Report::Equivocation { .. } => "equivocation",
            Report::Divergence(_) => "divergence",
            Report::InvalidBlock { .. } => "invalid_block",
            Report::Amnesia { .. } => "amnesia",
        };
        tracing::warn!(report = %fields, "detected a fault");
        self.shared.metrics.reports.get_or_create(&[("kind", kind)]).inc();
        self.shared.reports.add_report(fields.to_string());
    }

    fn publish_status(&mut self, now: Instant) {
        let status = self.core.get_status();
        let previous = self.status.replace(status);
        if let Some((request_time, exit_time)) = &mut self.shutdown
            && (status.leading || previous.is_some_and(|previous| previous.leading))
        {
            *exit_time = (now + SHUTDOWN_DRAIN).min(*request_time + MAX_SHUTDOWN_DELAY);
        }
        if previous == Some(status) {
            return;
        }
        let readable_height = status.ready.then_some(status.final_height);
        self.shared
            .readable_height
            .send_if_modified(|height| std::mem::replace(height, readable_height) != readable_height);
        self.shared.status.lock().core = Some(status);
        let get_admission = |status: CoreStatus| (status.accepting, status.forwarding_target);
        if previous.map(get_admission) != Some(get_admission(status)) {
            let mut submissions = self.shared.replica.submissions.lock();
            submissions.set_forwarding_target(status.forwarding_target);
            submissions.set_accepting(status.accepting);
        }
        let summarize = |status: &CoreStatus| {
            (status.ready, status.voting, status.stall_reason.as_ref().map(std::mem::discriminant))
        };
        if previous.as_ref().map(summarize) != Some(summarize(&status)) {
            let CoreStatus { ready, voting, view, final_height, .. } = status;
            let problem = status.stall_reason.map(|reason| reason.to_string());
            tracing::info!(ready, voting, view, final_height, problem, "status changed");
        }
    }

    fn run_housekeeping(&mut self) {
        if self.shared.replica.take_state_damage() {
            self.handle_input(Input::StateDamaged);
        }
        self.shared.record_network_statistics(self.peers.get_network());
        let mut board = self.shared.status.lock();
        for (height, seen_height) in board.vote_heights.iter_mut().zip(self.core.get_last_vote_heights()) {
            *height = (*height).max(*seen_height);
        }
    }
}
