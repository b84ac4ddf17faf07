//! Gives the driver this process's sockets, threads and clocks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use attestlog_config::ClusterDirectory;
use attestlog_consensus::{Action, Core, CoreStatus, ExecutionResult, Input, Message, Report, Time};
use attestlog_driver::{
    CatchUpEvent, ExecutionJob, Host, MembershipError, NodeSettings, PeerFrame, ServerJob,
};
use attestlog_network::dissemination::Sites;
use attestlog_network::{PeerNetwork, Route};
use attestlog_types::record::Record;
use attestlog_types::{Block, Budget, Certificate, Hash, Membership, NodeIndex, PublicKey, SigningKey};

use crate::journal::{Completion, Journal};
use crate::metrics::Stage;
use crate::shared::Shared;
use crate::trace::ConsensusTracer;
use crate::work_queue::WorkQueue;

const MAX_TIMED_BLOCKS: usize = 64;
/// After a burst of 256, one report of each kind and offender is stored in this time, so that one faulty node
/// cannot fill the file and displace the evidence against another.
const REPORT_INTERVAL_SECONDS: u64 = 600;
const REPORT_BUDGET: Budget = Budget::new(1, 256 * REPORT_INTERVAL_SECONDS * 1_000_000);

/// Encodes `frame` once for all `recipients`, and returns its length times their number.
pub fn send_frame(
    network: &PeerNetwork,
    recipients: impl IntoIterator<Item = NodeIndex>,
    frame: &PeerFrame,
) -> usize {
    let (lane, bytes) = (frame.select_lane(), frame.encode());
    let send_to = |peer| {
        if frame.expects_reply() {
            network.expect_reply(peer);
        }
        network.send(peer, lane, bytes.clone());
        bytes.len()
    };
    recipients.into_iter().map(send_to).sum()
}

pub struct NodeHost {
    pub shared: Arc<Shared>,
    pub journal: Arc<Journal>,
    pub network: PeerNetwork,
    /// The bytes of all frames so far that had a single recipient.
    pub unicast_bytes: usize,
    /// Set by each frame with several recipients, and cleared by the event loop.
    pub has_queued_broadcast: bool,
    directory: ClusterDirectory,
    /// By kind and offender.
    report_budgets: BTreeMap<(&'static str, Option<u64>), Budget>,
    executor: Arc<WorkQueue<ExecutionJob>>,
    /// When each recent block was built or received.
    block_arrivals: VecDeque<(Hash, Instant)>,
    tracer: ConsensusTracer,
}

impl NodeHost {
    pub fn new(
        shared: Arc<Shared>,
        settings: &NodeSettings,
        directory: ClusterDirectory,
        network: PeerNetwork,
        journal: Arc<Journal>,
        executor: Arc<WorkQueue<ExecutionJob>>,
    ) -> Self {
        shared.status.lock().set_committee(&shared.replica.get_committee());
        #[cfg(feature = "fault-injection")]
        crate::faults::start_flooding(&shared, network.clone());
        Self {
            tracer: ConsensusTracer::new(shared.tracer.clone(), settings.core.min_block_spacing_us),
            shared,
            journal,
            network,
            unicast_bytes: 0,
            has_queued_broadcast: false,
            directory,
            report_budgets: BTreeMap::new(),
            executor,
            block_arrivals: VecDeque::new(),
        }
    }
}

impl Host for NodeHost {
    /// A worker's failure arrives as `Event::Failure`.
    type Error = anyhow::Error;

    fn read_clocks(&self) -> Time {
        self.shared.read_clocks()
    }

    fn send_frame(&mut self, recipients: impl Iterator<Item = NodeIndex>, frame: &PeerFrame) {
        let mut recipient_count = 0;
        let byte_count = send_frame(&self.network, recipients.inspect(|_| recipient_count += 1), frame);
        self.unicast_bytes += if recipient_count == 1 { byte_count } else { 0 };
        self.has_queued_broadcast |= recipient_count > 1;
        if let PeerFrame::Consensus(message) = frame {
            let labels = [("kind", message.into())];
            self.shared.metrics.consensus_sent_bytes.get_or_create(&labels).inc_by(byte_count as u64);
        }
    }

    fn disseminate_frame(&mut self, frame: &PeerFrame) {
        self.network.disseminate(frame.encode());
        self.has_queued_broadcast = true;
    }

    fn select_route(&self, frame_bytes: usize) -> Route {
        self.network.select_route(frame_bytes)
    }

    fn set_sites(&mut self, sites: Sites) {
        self.network.set_sites(sites);
    }

    fn persist_records(&mut self, records: Vec<Record>, sync_sequence: Option<u64>) -> anyhow::Result<()> {
        self.journal.push_records(records, sync_sequence.map_or(Completion::None, Completion::Sequence));
        Ok(())
    }

    fn push_execution_job(&mut self, job: ExecutionJob) {
        let is_urgent = job.is_urgent();
        self.executor.push_item(job, is_urgent);
    }

    fn push_server_job(&mut self, peer: NodeIndex, job: ServerJob) {
        self.shared.catch_up_server.push_job(peer, job);
    }

    fn push_catch_up_event(&mut self, event: CatchUpEvent) {
        self.shared.send_catch_up_event(event, None);
    }

    fn load_key(&mut self, public_key: &PublicKey) -> Option<SigningKey> {
        let key = self.directory.find_node_key(&self.shared.replica.get_membership().own.name, public_key);
        key.inspect_err(|error| tracing::error!("{error:#}")).ok().flatten()
    }

    fn apply_membership(&mut self, membership: &Arc<Membership>) -> anyhow::Result<()> {
        // The network refuses a roster in which a new proposal gives this node's key another id.
        crate::epochs::restart_if_id_changed(&self.shared, &self.directory, membership);
        self.network.set_roster(membership.roster.clone(), &membership.key)?;
        self.shared.clock.set_committee(membership.committee.clone());
        self.shared.status.lock().set_committee(&membership.committee);
        self.shared.liveness.set_committee(&membership.committee);
        self.shared.metrics.remove_node_series();
        self.shared.membership.send_replace(membership.clone());
        Ok(())
    }

    fn convert_membership_error(&mut self, error: MembershipError) -> anyhow::Error {
        error.into()
    }

    fn store_report(&mut self, report: Report) {
        let mut fields = serde_json::to_value(&report).expect("a report has only string keys");
        fields["time_us"] = self.shared.read_clocks().wall_us.into();
        let kind = match report {
            Report::Equivocation { .. } => "equivocation",
            Report::Divergence(_) => "divergence",
            Report::InvalidBlock { .. } => "invalid_block",
            Report::Amnesia { .. } => "amnesia",
        };
        self.shared.metrics.reports.get_or_create(&[("kind", kind)]).inc();
        let key = (kind, fields["offender"].as_u64());
        let budget = self.report_budgets.entry(key).or_insert(REPORT_BUDGET);
        if budget.try_charge(REPORT_INTERVAL_SECONDS, self.shared.get_monotonic_us()) {
            tracing::warn!(report = %fields, "detected a fault");
            self.shared.reports.add_report(fields.to_string());
        }
    }

    fn publish_status(&mut self, status: &CoreStatus) {
        self.network.set_leader(status.sequencer);
        let readable_height = status.ready.then_some(status.final_height);
        self.shared
            .readable_height
            .send_if_modified(|height| std::mem::replace(height, readable_height) != readable_height);
        let previous = self.shared.status.lock().core.replace(*status);
        if let Some((view, reason)) = status.last_term_end
            && previous.is_none_or(|previous| previous.last_term_end != status.last_term_end)
        {
            let reason: &str = reason.into();
            tracing::info!(view, reason, "the term has ended");
            self.shared.metrics.ended_terms.get_or_create(&[("reason", reason)]).inc();
        }
    }

    fn observe_input(&mut self, input: &Input) {
        self.tracer.record_input(input);
        if let Input::Executed(ExecutionResult::Built(Some(block)))
        | Input::Message { message: Message::Proposal { block: Some(block), .. }, .. } = input
        {
            self.block_arrivals.truncate(MAX_TIMED_BLOCKS - 1);
            self.block_arrivals.push_front((block.get_hash(), Instant::now()));
        }
    }

    fn begin_action(&mut self, action: &Action) -> anyhow::Result<()> {
        self.tracer.record_action(action);
        Ok(())
    }

    fn observe_final_blocks(&mut self, blocks: &[Arc<Block>], certificate: &Certificate) {
        let shared = &self.shared;
        blocks.iter().for_each(|block| shared.tracer.observe_waits(block));
        let mut board = shared.status.lock();
        for signer in certificate.iter_signers() {
            // The signers of an ended epoch may have left.
            if let Some(vote_height) = board.vote_heights.get_mut(usize::from(signer)) {
                *vote_height = certificate.vote.height.max(*vote_height);
            }
        }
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

    fn observe_core(&mut self, core: &Core) {
        self.shared.record_network_statistics(&self.network);
        self.shared.update_slow_nodes(core.list_sequencer_scores());
        self.shared.metrics.peers.record_budgets(&self.shared.replica.get_committee(), &self.network);
        let mut board = self.shared.status.lock();
        for (height, seen_height) in board.vote_heights.iter_mut().zip(core.get_last_vote_heights()) {
            *height = (*height).max(*seen_height);
        }
        let (committee, skipped_sequencers) =
            (&self.shared.replica.get_committee(), core.list_skipped_sequencers());
        self.shared.metrics.skipped_sequencers.report_sequencers(
            committee,
            skipped_sequencers,
            &board.problems,
        );
    }

    #[cfg(feature = "fault-injection")]
    fn alter_actions(&mut self, core: &mut Core, actions: &mut Vec<Action>) {
        crate::faults::alter_actions(&self.shared.replica, core, actions);
    }
}
