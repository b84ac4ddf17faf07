//! Checks in the background whether the gateway can pay, so that a probe costs the cluster nothing.

use std::sync::Arc;
use std::time::Duration;

use attestlog_client::{ReadError, Reader, Submitter, get_unix_time_us};
use attestlog_clock::find_wall_clock_problem;
use attestlog_config::GATEWAY_NAME;
use attestlog_types::health::{HeadTracker, HealthProblem, PROCESS_PROBLEMS, ProblemKind, format_list};
use attestlog_types::wire::{Answer, BlockSelector, Query};
use attestlog_types::{Permissions, PublicKey, Signer, SignerIndex};
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::status::{read_ledger_problems, read_status};

const HEAD_POLL_INTERVAL: Duration = Duration::from_millis(200);
const SIGNER_POLL_INTERVAL: Duration = Duration::from_millis(500);
const LEDGER_POLL_INTERVAL: Duration = Duration::from_secs(1);
const NODE_REPORT_POLL_INTERVAL: Duration = Duration::from_secs(5);
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than the replacement of a failed sequencer, during which payments are only late.
const MAX_STALL: Duration = Duration::from_secs(3);
/// The promised bound on a payment's delay.
const MAX_ANSWER_DELAY: Duration = Duration::from_secs(5);
/// A gateway that is not ready gets no payment that could show a recovery, so an unanswered one counts only this long.
const MAX_UNANSWERED_AGE: Duration = Duration::from_secs(60);
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// After a longer time between two ticks, the process has been paused or starved.
const MAX_TICK_GAP: Duration = Duration::from_secs(1);

pub struct GatewayHealth {
    reader: Reader,
    submitter: Submitter,
    public_key: PublicKey,
    start_time: Instant,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    head: HeadTracker,
    /// False while only one head has been seen, which may be the last of a stopped log.
    has_advanced: bool,
    head_error: Option<ReadError>,
    /// When a sequencer last sent a receipt, or both accepted envelopes and held the latest final block.
    accepting_time: Option<Instant>,
    tick_time: Option<Instant>,
    /// The end of this process's last pause.
    resume_time: Option<Instant>,
    /// The outer `None` means that the signer table has not been read yet.
    signer: Option<Option<(SignerIndex, Signer)>>,
    ledger_problems: Vec<HealthProblem>,
    node_reports: Vec<HealthProblem>,
    probe_time: Option<Instant>,
    is_draining: bool,
}

impl State {
    /// Whether the process has run for too short a time to tell that the cluster has stalled.
    fn was_paused(&self) -> bool {
        self.tick_time.is_some_and(|time| time.elapsed() > MAX_TICK_GAP)
            || self.resume_time.is_some_and(|time| time.elapsed() < MAX_STALL)
    }
}

impl GatewayHealth {
    /// `public_key` is the one with which `submitter` signs.
    pub fn start(reader: &Reader, submitter: Submitter, public_key: PublicKey) -> Arc<Self> {
        let reader = reader.with_min_height(0).with_timeout(READ_TIMEOUT);
        let health = Arc::new(Self {
            reader,
            submitter,
            public_key,
            start_time: Instant::now(),
            state: Mutex::default(),
        });
        tokio::spawn(health.reader.clone().follow_retention());
        tokio::spawn(health.clone().follow_head());
        tokio::spawn(health.clone().follow_sequencers());
        tokio::spawn(health.clone().detect_pauses());
        tokio::spawn(health.clone().follow_ledger_problems());
        tokio::spawn(health.clone().follow_node_reports());
        tokio::spawn(health.clone().follow_signer());
        health
    }

    /// Returns what keeps the gateway from paying, and its other problems.
    pub(crate) fn list_problems(&self) -> Vec<HealthProblem> {
        let (state, committee) = (self.state.lock(), self.reader.get_committee());
        let mut problems = PROCESS_PROBLEMS.list_problems();
        problems.extend(
            state.is_draining.then(|| HealthProblem::new(ProblemKind::Draining, "the gateway is stopping")),
        );
        if let Err(change) = self.reader.check_log_unchanged() {
            let message =
                format!("{}; restart the gateway to serve the new log", ReadError::LogChanged(change));
            problems.push(HealthProblem::new(ProblemKind::LogChanged, message));
        }
        let wall_offset_us = get_unix_time_us() as i64 - self.reader.get_time_us() as i64;
        problems.extend(find_wall_clock_problem(&committee, GATEWAY_NAME, wall_offset_us));
        problems.extend(self.find_signer_problem(&state));
        let stalls = [self.find_sequencer_problem(&state), self.find_finality_problem(&state)];
        if state.was_paused() && stalls.iter().any(Option::is_some) {
            let message = "the gateway was paused, and has not heard from the cluster since";
            problems.push(HealthProblem::new(ProblemKind::Starting, message));
        } else {
            problems.extend(stalls.into_iter().flatten());
        }
        problems.extend_from_slice(&state.ledger_problems);
        problems
    }

    /// Returns the `NodeReport` problems of a recent status. A status request reads its own.
    pub(crate) fn list_node_reports(&self) -> Vec<HealthProblem> {
        self.state.lock().node_reports.clone()
    }

    /// Returns the gateway's entry in the signer table as of the last poll. Before the first, it is read.
    pub(crate) async fn find_signer(&self) -> Result<Option<(SignerIndex, Signer)>, ReadError> {
        let signer = self.state.lock().signer;
        match signer {
            Some(signer) => Ok(signer),
            None => Box::pin(self.submitter.get_reader().find_signer(self.public_key)).await,
        }
    }

    /// Like [`Self::find_signer`], and reflects every change that has a receipt unless fresh reads fail.
    pub(crate) async fn read_current_signer(&self) -> Result<Option<(SignerIndex, Signer)>, ReadError> {
        let read = Box::pin(self.submitter.get_reader().find_signer(self.public_key));
        match tokio::time::timeout(READ_TIMEOUT, read).await {
            Ok(Ok(signer)) => Ok(signer),
            _ => self.find_signer().await,
        }
    }

    /// Takes the result of a read of the gateway's entry in the signer table.
    pub fn record_signer(&self, signer: Option<(SignerIndex, Signer)>) {
        self.state.lock().signer = Some(signer);
    }

    pub(crate) fn record_readiness_probe(&self) {
        self.state.lock().probe_time = Some(Instant::now());
    }

    /// Makes the gateway report that it is not ready. Returns the age of the last readiness probe.
    pub(crate) fn start_draining(&self) -> Option<Duration> {
        let mut state = self.state.lock();
        state.is_draining = true;
        state.probe_time.map(|time| time.elapsed())
    }

    async fn follow_ledger_problems(self: Arc<Self>) {
        loop {
            let problems = read_ledger_problems(&self.reader).await;
            self.state.lock().ledger_problems = problems;
            sleep(LEDGER_POLL_INTERVAL).await;
        }
    }

    async fn follow_node_reports(self: Arc<Self>) {
        loop {
            sleep(NODE_REPORT_POLL_INTERVAL).await;
            if let Answer::Status(mut status) = read_status(&self.reader, self.list_problems()).await.answer {
                status.problems.retain(|problem| problem.kind == ProblemKind::NodeReport);
                self.state.lock().node_reports = status.problems;
            }
        }
    }

    async fn follow_head(self: Arc<Self>) {
        loop {
            let mut head = self.reader.read_finality(BlockSelector::Latest).await;
            // One node that is cut off or lies must not make the log appear stopped.
            if self.get_stall(&self.state.lock()) > MAX_STALL / 3 {
                head = self.reader.read_latest_finality().await.or(head);
            }
            {
                let mut state = self.state.lock();
                if let Ok(head) = &head {
                    state.has_advanced |= (1..head.header.height).contains(&state.head.get_height());
                    state.head.record_height(head.header.height, self.get_monotonic_us());
                }
                state.head_error = head.err();
            }
            sleep(HEAD_POLL_INTERVAL).await;
        }
    }

    /// A sequencer that is paused or cut off from its peers still claims to accept envelopes. One that reaches a single
    /// verifier even follows the log, and only its unanswered envelopes show that it cannot pay.
    async fn follow_sequencers(self: Arc<Self>) {
        let mut receipt_count = 0;
        loop {
            let statistics = self.submitter.get_statistics();
            let has_receipt = std::mem::replace(&mut receipt_count, statistics.receipt_count) < receipt_count;
            let reader = self.reader.with_min_height(self.reader.get_floor_height());
            let read_head = |node: &_| reader.query_node(*node, Query::Finality(BlockSelector::Latest));
            // No sequencer can answer while the log has stopped.
            let is_stalled = self.get_stall(&self.state.lock()) > MAX_STALL;
            let is_answering = |node: &&_| {
                is_stalled
                    || statistics.unanswered_times.get(*node).is_none_or(|(first, last)| {
                        first.elapsed() < MAX_ANSWER_DELAY || last.elapsed() > MAX_UNANSWERED_AGE
                    })
            };
            let heads = FuturesUnordered::from_iter(
                statistics.accepting_sequencers.iter().filter(is_answering).map(read_head),
            );
            if has_receipt || heads.any(|head| std::future::ready(head.is_ok())).await {
                self.state.lock().accepting_time = Some(Instant::now());
            }
            sleep(HEAD_POLL_INTERVAL).await;
        }
    }

    async fn detect_pauses(self: Arc<Self>) {
        loop {
            {
                let (mut state, now) = (self.state.lock(), Instant::now());
                if state.tick_time.replace(now).is_some_and(|time| now - time > MAX_TICK_GAP) {
                    state.resume_time = Some(now);
                }
            }
            sleep(TICK_INTERVAL).await;
        }
    }

    async fn follow_signer(self: Arc<Self>) {
        loop {
            match self.reader.find_signer(self.public_key).await {
                Ok(signer) => self.record_signer(signer),
                // The signer table cannot change unless the log advances, which `follow_head` checks.
                Err(error) => tracing::debug!(%error, "cannot read the gateway's signer"),
            }
            sleep(SIGNER_POLL_INTERVAL).await;
        }
    }

    fn find_signer_problem(&self, state: &State) -> Option<HealthProblem> {
        let defect = match state.signer {
            None => {
                return Some(HealthProblem::new(
                    ProblemKind::Starting,
                    "the signer table has not been read yet",
                ));
            }
            Some(None) => "is not in the ledger's signer table".to_owned(),
            Some(Some((index, signer))) if signer.revoked => format!("is revoked as signer {index}"),
            Some(Some((index, signer))) if !signer.permissions.contains(Permissions::TRANSFER) => {
                format!("lacks the permission `transfer` as signer {index}")
            }
            Some(Some(_)) => return None,
        };
        let message = format!("the gateway's key {} {defect}", self.public_key);
        Some(HealthProblem::new(ProblemKind::SignerUnusable, message))
    }

    fn find_sequencer_problem(&self, state: &State) -> Option<HealthProblem> {
        let sequencers = self.reader.get_committee().get_sequencers();
        let known_scopes = sequencers.clone().filter_map(|sequencer| self.reader.get_token_scopes(sequencer));
        if known_scopes.map(|scopes| scopes.relay).max() == Some(false) {
            let message = "no sequencer grants the relay scope to the token in gateway/token";
            return Some(HealthProblem::new(ProblemKind::NoSequencer, message));
        }
        let statistics = self.submitter.get_statistics();
        if state.accepting_time.is_some_and(|time| time.elapsed() < MAX_STALL) {
            return None;
        }
        if statistics.has_accepting_sequencer {
            if self.start_time.elapsed() < MAX_STALL {
                return Some(HealthProblem::new(ProblemKind::Starting, "waiting for a sequencer's answer"));
            }
            let names =
                format_list(statistics.accepting_sequencers.iter().map(|it| self.reader.get_node_name(*it)));
            let message = format!(
                "the sequencers that accept the gateway's envelopes do not answer them, or are behind the log: {names}"
            );
            return Some(HealthProblem::new(ProblemKind::NoSequencer, message));
        }
        let sequencer_count = sequencers.len();
        let cause = statistics
            .last_connection_error
            .map(|error| format!(" (last error: {error})"))
            .unwrap_or_default();
        let message =
            format!("none of the {sequencer_count} sequencers accepts the gateway's envelopes{cause}");
        Some(HealthProblem::new(ProblemKind::NoSequencer, message))
    }

    fn find_finality_problem(&self, state: &State) -> Option<HealthProblem> {
        let (stall, height) = (self.get_stall(state), state.head.get_height());
        if stall <= MAX_STALL {
            return (!state.has_advanced)
                .then(|| HealthProblem::new(ProblemKind::Starting, "waiting for a new final block"));
        }
        let cause =
            state.head_error.as_ref().map(|error| format!(" (last error: {error})")).unwrap_or_default();
        let message =
            format!("no block after height {height} has become final for {} s{cause}", stall.as_secs());
        Some(HealthProblem::new(ProblemKind::NoFinality, message))
    }

    fn get_stall(&self, state: &State) -> Duration {
        Duration::from_micros(state.head.get_stall_us(self.get_monotonic_us()))
    }

    fn get_monotonic_us(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }
}
