//! The event loop. It checks agreement and monotonic reads after every input.

use std::collections::BTreeMap;
use std::sync::Arc;

use attestlog_consensus::{
    Action, Core, CoreConfig, CoreStatus, ExecutionRequest, ExecutionResult, Input, Message, Time,
};
use attestlog_types::record::Record;
use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster};
use attestlog_types::{
    Block, Certificate, Committee, Envelope, Genesis, Header, Membership, NodeIndex, Operation, TransferId,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::executor::Executor;
use crate::node::{Node, Process};

pub const MS: u64 = 1_000;
pub const SECOND: u64 = 1_000_000;
const SYNC_US: u64 = 1_000;
const STATE_SYNC_US: u64 = 300 * MS;

/// Returns whether the network delivers a message, given its sender and its recipient.
pub type Filter = Box<dyn FnMut(NodeIndex, NodeIndex, &Message) -> bool>;

pub type Delay = Box<dyn Fn(NodeIndex, NodeIndex, &Message) -> u64>;

#[expect(clippy::large_enum_variant, reason = "most events are inputs")]
enum Event {
    Input(Input),
    Tick,
    Synced { record_count: usize, sequence: u64 },
    StateDownloaded { min_height: u64 },
}

pub struct Cluster {
    pub keys: TestCluster,
    pub genesis: Arc<Genesis>,
    pub committee: Arc<Committee>,
    pub config: CoreConfig,
    pub nodes: Vec<Node>,
    pub now_us: u64,
    pub random: StdRng,
    pub filter: Filter,
    pub loss_probability: f64,
    pub max_delay_us: u64,
    /// Returns the extra delay of a message, given its sender and its recipient.
    pub get_extra_delay_us: Delay,
    pub execution_us_per_entry: u64,
    /// One transfer is offered to the accepting sequencers at this interval.
    pub load_interval_us: Option<u64>,
    /// Every header that any node finalized, by height, with the time of its first finalization.
    pub final_headers: Vec<Header>,
    pub finality_times_us: Vec<u64>,
    /// By amount, the time from submission to finality.
    pub latencies_us: BTreeMap<u64, u64>,
    highest_finality: Option<Certificate>,
    submission_times_us: Vec<u64>,
    unsent_envelopes: Vec<Envelope>,
    events: BTreeMap<(u64, u64), (NodeIndex, u64, Event)>,
    event_count: u64,
    link_free_us: BTreeMap<(NodeIndex, NodeIndex), u64>,
}

/// Every term lasts 2 s, so that a scenario has handovers and each sequencer gets turns. `yielding.rs` has long terms.
pub fn create_rotating_config() -> CoreConfig {
    let defaults = CoreConfig::default();
    CoreConfig { long_term_us: defaults.term_us, ..defaults }
}

impl Cluster {
    /// No node is running yet.
    pub fn new(keys: TestCluster, config: CoreConfig, seed: u64) -> Self {
        let genesis = keys.genesis.clone();
        Self {
            nodes: genesis.get_first_committee().get_nodes().map(|_| Node::default()).collect(),
            final_headers: vec![*genesis.get_header()],
            committee: keys.committee.clone(),
            keys,
            genesis,
            // No catch-up runs here that could answer `Action::CheckHistory`.
            config: CoreConfig { has_history_gate: false, ..config },
            now_us: 0,
            random: StdRng::seed_from_u64(seed),
            filter: Box::new(|_, _, _| true),
            loss_probability: 0.0,
            max_delay_us: 500,
            get_extra_delay_us: Box::new(|_, _, _| 0),
            execution_us_per_entry: 1,
            load_interval_us: Some(20 * MS),
            finality_times_us: vec![0],
            latencies_us: BTreeMap::new(),
            highest_finality: None,
            submission_times_us: Vec::new(),
            unsent_envelopes: Vec::new(),
            events: BTreeMap::new(),
            event_count: 0,
            link_free_us: BTreeMap::new(),
        }
    }

    /// Returns a running cluster with equal stakes and 4 sequencers, in which every verifier votes.
    pub fn start_default(verifier_count: usize) -> Self {
        Self::start_with(TestCluster::new(&vec![1; verifier_count], 4, 1), create_rotating_config(), 0)
    }

    /// Like `start_default`, but only the leader assembles locks, so that it can hide one.
    pub fn start_without_mesh(verifier_count: usize) -> Self {
        let config = CoreConfig { max_mesh_verifiers: 0, ..create_rotating_config() };
        Self::start_with(TestCluster::new(&vec![1; verifier_count], 4, 1), config, 0)
    }

    pub fn start_with(keys: TestCluster, config: CoreConfig, seed: u64) -> Self {
        let mut cluster = Self::new(keys, config, seed);
        cluster.committee.get_nodes().for_each(|node| cluster.start_node(node));
        cluster.wait_until_healthy(SECOND);
        cluster
    }

    pub fn start_node(&mut self, index: NodeIndex) {
        let (key, nonce, now) =
            (self.keys.node_keys[usize::from(index)].clone(), self.random.random(), self.get_time(index));
        let node = &mut self.nodes[usize::from(index)];
        let (recovered, log) = node.disk.recover_state(&self.genesis);
        let executor = Executor::new(recovered.final_header);
        let core = Core::new(
            self.config.clone(),
            Arc::new(Membership::new(
                node.disk.load_epochs(&self.genesis),
                None,
                false,
                self.committee.get_node(index).clone(),
                key,
            )),
            recovered,
            nonce,
            now,
        );
        node.process =
            Some(Process { core, executor, log, executor_free_us: 0, tick_us: 0, paused_inputs: None });
        node.start_count += 1;
        self.schedule_event(self.now_us, index, Event::Input(Input::Tick));
        for peer in self.list_running_nodes().into_iter().filter(|peer| *peer != index) {
            self.schedule_link_event(index, peer, Input::PeerConnected(index));
            self.schedule_link_event(peer, index, Input::PeerConnected(peer));
        }
    }

    /// Cuts the node's power, which keeps a random prefix of its unsynced records.
    pub fn kill_node(&mut self, index: NodeIndex) {
        let node = &mut self.nodes[usize::from(index)];
        node.process = None;
        let record_count = self.random.random_range(node.disk.synced_count..=node.disk.records.len());
        node.disk.records.truncate(record_count);
        node.disk.mark_synced(record_count);
        for peer in self.list_running_nodes() {
            self.schedule_link_event(index, peer, Input::PeerDisconnected(index));
        }
    }

    pub fn pause_node(&mut self, index: NodeIndex) {
        self.get_process(index).paused_inputs.get_or_insert_default();
    }

    pub fn resume_node(&mut self, index: NodeIndex) {
        let inputs = self.get_process(index).paused_inputs.take().unwrap_or_default();
        inputs.into_iter().for_each(|input| self.apply_input(index, input));
    }

    pub fn list_running_nodes(&self) -> Vec<NodeIndex> {
        self.committee.get_nodes().filter(|node| self.is_running(*node)).collect()
    }

    pub fn is_running(&self, index: NodeIndex) -> bool {
        self.nodes[usize::from(index)].process.is_some()
    }

    pub fn get_node(&mut self, index: NodeIndex) -> &mut Node {
        &mut self.nodes[usize::from(index)]
    }

    pub fn get_process(&mut self, index: NodeIndex) -> &mut Process {
        self.get_node(index).process.as_mut().expect("the node is running")
    }

    pub fn get_status(&self, index: NodeIndex) -> CoreStatus {
        self.nodes[usize::from(index)].process.as_ref().expect("the node is running").core.get_status()
    }

    /// Returns the highest view of any running node.
    pub fn get_view(&self) -> u64 {
        self.list_running_nodes().into_iter().map(|node| self.get_status(node).view).max().unwrap()
    }

    pub fn get_sequencer(&self, view_offset: u64) -> NodeIndex {
        self.committee.get_view_sequencer(self.get_view() + view_offset)
    }

    pub fn get_height(&self) -> u64 {
        self.final_headers.len() as u64 - 1
    }

    /// Returns the longest time without a new final block from `since_us` until now.
    pub fn get_longest_gap_us(&self, since_us: u64) -> u64 {
        let later_times = self.finality_times_us.iter().copied().filter(|time| *time > since_us);
        let times: Vec<_> = [since_us].into_iter().chain(later_times).chain([self.now_us]).collect();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
    }

    /// Returns the amount of the next transfer. Amounts count up from 0 and identify transfers.
    pub fn get_next_amount(&self) -> u64 {
        self.submission_times_us.len() as u64
    }

    pub fn reserve_amount(&mut self) -> u64 {
        self.submission_times_us.push(self.now_us);
        self.get_next_amount() - 1
    }

    pub fn submit_transfer(&mut self) {
        let amount = self.reserve_amount();
        self.resend_transfer(amount);
    }

    pub fn resend_transfer(&mut self, amount: u64) {
        let operation = Operation::new_transfer(TransferId::new(0, amount.into()), 1, 2, amount);
        self.unsent_envelopes.push(self.keys.sign_envelope(vec![operation]));
    }

    pub fn run_for(&mut self, duration_us: u64) {
        let end_us = self.now_us + duration_us;
        self.wait_until(duration_us + SECOND, |cluster| cluster.now_us >= end_us);
    }

    /// Waits for a new final block, and until every running node has it and every verifier votes.
    #[track_caller]
    pub fn wait_until_healthy(&mut self, timeout_us: u64) {
        let height = self.get_height() + 1;
        self.wait_until(timeout_us, |cluster| {
            cluster.list_running_nodes().into_iter().all(|node| {
                let status = cluster.get_status(node);
                status.ready
                    && status.final_height >= height
                    && status.voting == cluster.committee.is_verifier(node)
            })
        });
    }

    #[track_caller]
    pub fn wait_until(&mut self, timeout_us: u64, mut condition: impl FnMut(&Self) -> bool) {
        let deadline_us = self.now_us + timeout_us;
        while !condition(self) {
            if self.now_us >= deadline_us {
                let statuses: Vec<_> =
                    self.list_running_nodes().into_iter().map(|node| (node, self.get_status(node))).collect();
                panic!("the condition did not hold within {timeout_us} us: {statuses:?}");
            }
            self.run_step();
        }
    }

    /// Runs the next event, or else the clients, which act once a millisecond.
    fn run_step(&mut self) {
        let client_us = (self.now_us / MS + 1) * MS;
        if let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 < client_us) {
            let ((time_us, _), (node, start_count, event)) = entry.remove_entry();
            self.now_us = time_us;
            if self.is_running(node) && self.get_node(node).start_count == start_count {
                self.run_event(node, event);
            }
            return;
        }
        self.now_us = client_us;
        if self.load_interval_us.is_some_and(|interval_us| client_us.is_multiple_of(interval_us)) {
            self.submit_transfer();
        }
        self.send_envelopes();
    }

    /// Stands in for the streams: the sequencer that builds holds every waiting envelope.
    fn send_envelopes(&mut self) {
        for sequencer in self.committee.get_sequencers() {
            let Some(process) = &mut self.nodes[usize::from(sequencer)].process else { continue };
            let status = process.core.get_status();
            if !status.ready || status.builder != Some(sequencer) || process.paused_inputs.is_some() {
                self.unsent_envelopes.extend(process.executor.pool.drain(..));
            } else if !self.unsent_envelopes.is_empty() {
                process.executor.pool.extend(self.unsent_envelopes.drain(..));
                let count = process.executor.pool.len();
                self.apply_input(sequencer, Input::PendingOperations(count));
            }
        }
    }

    fn run_event(&mut self, index: NodeIndex, event: Event) {
        match event {
            Event::Input(input) => self.apply_input(index, input),
            Event::Tick if self.get_process(index).tick_us == self.now_us => {
                self.apply_input(index, Input::Tick)
            }
            Event::Tick => {}
            Event::Synced { record_count, sequence } => {
                self.get_node(index).disk.mark_synced(record_count);
                self.apply_input(index, Input::Persisted { sequence });
            }
            Event::StateDownloaded { min_height } if self.get_height() < min_height => {
                self.schedule_event(
                    self.now_us + STATE_SYNC_US,
                    index,
                    Event::StateDownloaded { min_height },
                );
            }
            Event::StateDownloaded { .. } => {
                let (header, certificate) =
                    (*self.final_headers.last().unwrap(), self.highest_finality.clone().unwrap());
                self.get_process(index).executor = Executor::new(header);
                self.get_node(index)
                    .disk
                    .records
                    .push(Record::Checkpoint { header: Box::new(header), certificate: certificate.clone() });
                self.apply_input(index, Input::StateInstalled { header, certificate });
            }
        }
    }

    pub fn apply_input(&mut self, index: NodeIndex, input: Input) {
        let (now, mut actions) = (self.get_time(index), Vec::new());
        let process = self.get_process(index);
        if let Some(inputs) = &mut process.paused_inputs {
            return inputs.push(input);
        }
        let is_built = matches!(input, Input::Executed(ExecutionResult::Built(_)));
        process.core.handle_input(now, input, &mut actions);
        if is_built {
            process.core.handle_input(
                now,
                Input::PendingOperations(process.executor.pool.len()),
                &mut actions,
            );
        }
        let (deadline_us, status) = (process.core.get_next_deadline_us(), process.core.get_status());
        assert!(deadline_us > now.monotonic_us, "node {index} requested a tick in the past");
        if process.tick_us <= now.monotonic_us || deadline_us < process.tick_us {
            process.tick_us = deadline_us;
            self.schedule_event(deadline_us, index, Event::Tick);
        }
        if status.ready {
            let served_height =
                std::mem::replace(&mut self.get_node(index).served_height, status.final_height);
            assert!(
                status.final_height >= served_height,
                "reads of node {index} went back from {served_height}"
            );
        }
        actions.into_iter().for_each(|action| self.perform_action(index, action));
    }

    fn perform_action(&mut self, index: NodeIndex, action: Action) {
        match action {
            Action::Send { to, message } => {
                to.get_nodes(&self.committee).for_each(|to| self.send_message(index, to, &message))
            }
            Action::Disseminate(message) => {
                self.committee.get_nodes().for_each(|to| self.send_message(index, to, &message))
            }
            Action::SetSites(_) => {}
            Action::Persist { records, sync_sequence } => {
                let node = self.get_node(index);
                node.disk.records.extend(records);
                if let Some(sequence) = sync_sequence {
                    node.sync_count += 1;
                    let record_count = node.disk.records.len();
                    self.schedule_event(
                        self.now_us + SYNC_US,
                        index,
                        Event::Synced { record_count, sequence },
                    );
                }
            }
            Action::Execute(request) => self.run_request(index, request),
            Action::Finalize { blocks, certificate } => self.finalize_blocks(index, &blocks, certificate),
            Action::ServeBlocks { to, from_height, max_blocks } => {
                let final_height = self.get_status(index).final_height;
                let message = self.get_process(index).log.serve_blocks(from_height, max_blocks, final_height);
                self.send_message(index, to, &message);
            }
            Action::StartStateSync { reason, min_height } => {
                self.get_node(index).state_syncs.push(reason);
                self.schedule_event(
                    self.now_us + STATE_SYNC_US,
                    index,
                    Event::StateDownloaded { min_height },
                );
            }
            Action::Report(report) => self.get_node(index).reports.push(report),
            // The only other action is the injected crash.
            _ => self.kill_node(index),
        }
    }

    fn run_request(&mut self, index: NodeIndex, request: ExecutionRequest) {
        let Node { process, disk, .. } = &mut self.nodes[usize::from(index)];
        let process = process.as_mut().unwrap();
        let entry_count = match &request {
            ExecutionRequest::Execute { block, .. } | ExecutionRequest::Trace { block } => {
                block.get_results().len()
            }
            ExecutionRequest::Build { max_operations, .. } => {
                process.executor.pool.len().min(*max_operations)
            }
            _ => 0,
        };
        let result = process.executor.run_request(&self.genesis, &self.final_headers, &disk.records, request);
        let finish_us = process.executor_free_us.max(self.now_us)
            + 100
            + entry_count as u64 * self.execution_us_per_entry;
        process.executor_free_us = finish_us;
        self.schedule_event(finish_us, index, Event::Input(Input::Executed(result)));
    }

    fn finalize_blocks(&mut self, index: NodeIndex, blocks: &[Arc<Block>], certificate: Certificate) {
        certificate.check_finalizes(blocks.last().unwrap().get_header()).unwrap();
        self.get_process(index).log.append_blocks(blocks, &certificate);
        for block in blocks {
            self.get_process(index).executor.finalize_block(block);
            if let Some(header) = self.final_headers.get(block.get_height() as usize) {
                assert_eq!(header, block.get_header(), "node {index} finalized a conflicting block");
                continue;
            }
            self.final_headers.push(*block.get_header());
            self.finality_times_us.push(self.now_us);
            self.highest_finality = Some(certificate.clone());
            for operation in block.get_body().get_operations() {
                let latency_us = self.now_us - self.submission_times_us[operation.amount as usize];
                self.latencies_us.insert(operation.amount, latency_us);
            }
        }
    }

    fn send_message(&mut self, from: NodeIndex, to: NodeIndex, message: &Message) {
        if from != to && (self.filter)(from, to, message) && !self.random.random_bool(self.loss_probability) {
            self.schedule_link_event(from, to, Input::Message { from, message: message.clone() });
        }
    }

    /// Each link keeps its order, apart from `get_extra_delay_us`.
    fn schedule_link_event(&mut self, from: NodeIndex, to: NodeIndex, input: Input) {
        let arrival_us = self.now_us + self.random.random_range(100..=self.max_delay_us);
        let link_free_us = self.link_free_us.entry((from, to)).or_default();
        *link_free_us = arrival_us.max(*link_free_us);
        let arrival_us = *link_free_us
            + match &input {
                Input::Message { message, .. } => (self.get_extra_delay_us)(from, to, message),
                _ => 0,
            };
        self.schedule_event(arrival_us, to, Event::Input(input));
    }

    fn schedule_event(&mut self, time_us: u64, node: NodeIndex, event: Event) {
        self.event_count += 1;
        self.events
            .insert((time_us, self.event_count), (node, self.nodes[usize::from(node)].start_count, event));
    }

    pub fn get_time(&self, node: NodeIndex) -> Time {
        let offset_us = self.nodes[usize::from(node)].clock_offset_us;
        Time {
            monotonic_us: self.now_us,
            wall_us: GENESIS_TIMESTAMP_US + self.now_us + offset_us,
            is_unconfirmed: false,
        }
    }
}
