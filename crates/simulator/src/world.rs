//! Everything outside the processes: virtual time, the event queue, the network and the checker.

use std::collections::BTreeMap;
use std::fmt::Arguments;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;
use std::sync::Arc;

use attestlog_catchup::SyncMessage;
use attestlog_consensus::Message;
use attestlog_driver::{CatchUpEvent, DriverEvent, PeerFrame};
use attestlog_network::Lane;
use attestlog_network::dissemination::SessionId;
use attestlog_replica::StreamMessage;
use attestlog_types::epoch::{EpochConfig, Member};
use attestlog_types::recovery::RecoveryProof;
use attestlog_types::testing::{GENESIS_TIMESTAMP_US, TestCluster};
use attestlog_types::{Envelope, IncarnationId, Membership, NodeIndex, Role};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::adversaries::Coalition;
use crate::checks::Checker;
use crate::costs::{Connection, Contents, FrameSize, Processor, ProcessorEvent};
use crate::network::Network;
use crate::process::RelayTask;
use crate::submitters::SubmitterEvent;
use crate::usage::UsageMeter;
use crate::{MILLISECOND, Setup};

/// Equals the node index, except that the second process of each twin follows the last node.
pub(crate) type ProcessIndex = usize;

/// Connection events have one fixed delay, so that they stay in order as they do in the real mesh.
const CONNECTION_DELAY_US: u64 = MILLISECOND;
/// On a quiet connection, the next heartbeat exposes a loss.
pub(crate) const RETRANSMISSION_DELAY_US: u64 = 50 * MILLISECOND;

#[derive(Debug)]
pub(crate) enum Event {
    /// Is dropped if `boot` is set and the process has restarted since.
    Process {
        index: ProcessIndex,
        boot: Option<u64>,
        task: Task,
    },
    Start(ProcessIndex),
    Resume(ProcessIndex),
    RunClient,
    RunOperators,
    PollIncarnations,
    ResendEnvelopes,
    Submitter(SubmitterEvent),
    Processor(ProcessorEvent),
}

#[derive(Debug)]
pub(crate) enum Task {
    Driver(Box<DriverEvent>),
    Frame {
        from: NodeIndex,
        frame: Box<PeerFrame>,
    },
    /// A frame that an adversary has held, and now gives to its own node.
    HeldFrame {
        from: NodeIndex,
        frame: Box<PeerFrame>,
    },
    Connected {
        peer: NodeIndex,
        session: SessionId,
    },
    Disconnected(NodeIndex),
    Relay(RelayTask),
    Tick,
    Execute,
    Sync,
    Maintain,
    Misbehave,
    CatchUpEvent(Box<CatchUpEvent>),
    CatchUp,
    Serve,
    Intake,
    /// A batch that an adversary gives to its own node, as if from a further sequencer.
    Padding(StreamMessage),
    /// A submission of a coalition's client.
    FloodEnvelope {
        envelope: Envelope,
        backlog_weight: u32,
    },
    /// The timeout of the state probe.
    EndProbe,
    /// Kills a node that is shutting down.
    Exit,
}

pub(crate) struct World {
    pub setup: Setup,
    pub cluster: Rc<TestCluster>,
    /// By node id: the nodes of the genesis, and then those that an epoch can add.
    pub first_members: Vec<Member>,
    /// By process index, as of the process's last start or change.
    pub memberships: Vec<Option<Arc<Membership>>>,
    pub now_us: u64,
    pub rng: SmallRng,
    pub network: Network,
    /// By process index. They are idle without `Setup::cost_model`.
    pub processors: Vec<Processor>,
    /// That of the test client's incarnation, or of the process whose task runs.
    pub checker: Checker,
    /// Those of the other incarnations whose proof can be assembled.
    pub other_checkers: Vec<Checker>,
    /// The mock signatures that the checker verified during a step of a driver, for which no node is charged.
    pub checker_signature_count: u64,
    pub coalition: Coalition,
    pub usage: UsageMeter,
    /// Keyed by time, then by order of scheduling.
    events: BTreeMap<(u64, u64), Event>,
    pub scheduled_count: u64,
    digest: DefaultHasher,
    /// How often each rare code path ran, to show what a range of seeds covered.
    pub coverage: BTreeMap<&'static str, u64>,
}

impl World {
    pub fn new(setup: Setup) -> Self {
        attestlog_types::mock_signature::set_enabled(!setup.uses_real_signatures);
        let cluster = Rc::new(setup.create_cluster());
        let mut checker = Checker::new(cluster.clone(), setup.list_byzantine_nodes());
        let mut config = EpochConfig::clone(checker.get_committee().get_config());
        for (index, role) in setup.spare_roles.iter().enumerate() {
            let name = format!("spare-{index}");
            config.add_member(&name, *role, (*role == Role::Verifier).into(), checker.keys.add_key(&name));
        }
        let first_members = config.nodes;
        let nodes: Vec<_> =
            first_members.iter().map(|member| member.id).chain(setup.twins.iter().copied()).collect();
        Self {
            memberships: vec![None; nodes.len()],
            first_members,
            now_us: 0,
            rng: SmallRng::seed_from_u64(setup.seed),
            processors: nodes.iter().map(|_| Processor::default()).collect(),
            network: Network::new(nodes),
            checker,
            other_checkers: Vec::new(),
            checker_signature_count: 0,
            coalition: Coalition::default(),
            usage: UsageMeter::default(),
            events: BTreeMap::new(),
            scheduled_count: 0,
            digest: DefaultHasher::new(),
            coverage: BTreeMap::new(),
            cluster,
            setup,
        }
    }

    pub fn get_role(&self, node: NodeIndex) -> Role {
        self.first_members[usize::from(node)].role
    }

    pub fn iter_checkers(&self) -> impl Iterator<Item = &Checker> {
        std::iter::once(&self.checker).chain(&self.other_checkers)
    }

    pub fn iter_checkers_mut(&mut self) -> impl Iterator<Item = &mut Checker> {
        std::iter::once(&mut self.checker).chain(&mut self.other_checkers)
    }

    pub fn get_checker(&self, incarnation: IncarnationId) -> &Checker {
        self.iter_checkers().find(|it| it.get_incarnation() == incarnation).expect("a quorum has approved it")
    }

    /// Has no effect if the incarnation of `proof` has a checker.
    pub fn add_incarnation(&mut self, proof: &Arc<RecoveryProof>) {
        if self.iter_checkers().all(|it| it.get_incarnation() != proof.proposal.compute_id()) {
            self.other_checkers.push(self.get_checker(proof.proposal.parent).create_child(proof));
        }
    }

    /// Makes `checker` that of `incarnation`. It takes over the time, the keys and the violation.
    pub fn select_checker(&mut self, incarnation: IncarnationId) {
        if let Some(other) = self.other_checkers.iter_mut().find(|it| it.get_incarnation() == incarnation) {
            std::mem::swap(&mut self.checker, other);
            self.checker.set_time(self.now_us);
            (self.checker.violation, self.checker.keys) = (other.violation.take(), other.keys.clone());
        }
    }

    /// A process that has never started has no incarnation, and runs no task.
    pub fn select_process_checker(&mut self, index: ProcessIndex) {
        if let Some(incarnation) = self.memberships[index].as_ref().map(|it| it.epochs.get_incarnation()) {
            self.select_checker(incarnation);
        }
    }

    /// Returns whether the process `index` last ran in the incarnation of `checker`.
    pub fn is_in_checked_incarnation(&self, index: ProcessIndex) -> bool {
        self.memberships[index].iter().all(|it| it.epochs.get_incarnation() == self.checker.get_incarnation())
    }

    /// Panics if the process has never started.
    pub fn get_membership(&self, index: ProcessIndex) -> &Arc<Membership> {
        self.memberships[index].as_ref().expect("the process has started")
    }

    /// Closes the connections that `membership` ends, and opens those that it permits.
    pub fn set_membership(&mut self, index: ProcessIndex, membership: Arc<Membership>) {
        self.memberships[index] = Some(membership);
        for peer in self.network.get_processes() {
            if !self.can_connect(index, peer) && self.network.close_connection(index, peer) {
                self.notify_process(peer, Task::Disconnected(self.network.get_node(index)));
                self.notify_process(index, Task::Disconnected(self.network.get_node(peer)));
            }
        }
        self.connect_sequencers();
    }

    /// Whether both are in one incarnation and each admits the other's current key, as the mesh requires.
    fn can_connect(&self, first: ProcessIndex, second: ProcessIndex) -> bool {
        let (Some(first), Some(second)) = (&self.memberships[first], &self.memberships[second]) else {
            return false;
        };
        let admits = |host: &Membership, guest: &Membership| {
            host.roster.admits_key(guest.own.id, &guest.own.public_key)
        };
        first.epochs.get_incarnation() == second.epochs.get_incarnation()
            && admits(first, second)
            && admits(second, first)
    }

    pub fn get_wall_us(&self) -> u64 {
        GENESIS_TIMESTAMP_US + self.now_us
    }

    pub fn draw_delay(&mut self, max_delay_us: u64) -> u64 {
        self.rng.random_range(max_delay_us / 10..=max_delay_us)
    }

    pub fn draw_link_delay(&mut self, from: NodeIndex, to: NodeIndex) -> u64 {
        let is_remote = from % self.setup.site_count != to % self.setup.site_count;
        self.draw_delay(self.setup.max_network_delay_us) + u64::from(is_remote) * self.setup.site_delay_us
    }

    pub fn draw_uplink_delay(&mut self, from: ProcessIndex, lane: Lane, byte_count: usize) -> u64 {
        let loss_probability = self.network.get_uplink(from).loss_probability;
        let is_lost = loss_probability > 0.0 && self.rng.random_bool(loss_probability);
        self.network.reserve_uplink(from, lane, byte_count, self.now_us)
            + u64::from(is_lost) * RETRANSMISSION_DELAY_US
    }

    pub fn schedule_event(&mut self, delay_us: u64, event: Event) {
        self.scheduled_count += 1;
        self.events.insert((self.now_us + delay_us, self.scheduled_count), event);
    }

    /// Advances the time to the next event, or to `deadline_us` if that is earlier.
    pub fn pop_event(&mut self, deadline_us: u64) -> Option<Event> {
        let entry = self.events.first_entry().filter(|entry| entry.key().0 <= deadline_us);
        self.now_us = entry.as_ref().map_or(deadline_us, |entry| entry.key().0);
        self.checker.set_time(self.now_us);
        let (key, event) = entry?.remove_entry();
        key.hash(&mut self.digest);
        Some(event)
    }

    /// Covers the time and order of every event, and the final chain.
    pub fn compute_digest(&self) -> u64 {
        let mut digest = self.digest.clone();
        self.checker.chain.get_head().get_header().compute_hash().hash(&mut digest);
        digest.finish()
    }

    pub fn print_trace(&self, line: Arguments) {
        if self.setup.prints_trace {
            println!("{:>10.3} ms  {line}", self.now_us as f64 / 1000.0);
        }
    }

    pub fn record_coverage(&mut self, path: &'static str) {
        *self.coverage.entry(path).or_default() += 1;
    }

    /// Differs between the starts of a process, and between twins.
    pub fn get_session(&self, index: ProcessIndex, boot: u64) -> SessionId {
        SessionId(boot << 16 | index as u64)
    }

    /// Sends `frame` to every process of the node `to`, at least `delay_us` from now.
    pub fn send_frame(&mut self, from: ProcessIndex, to: NodeIndex, frame: PeerFrame, delay_us: u64) {
        // A shared envelope would tell the recipient that the sender has verified its signature.
        let frame = match self.setup.uses_real_signatures || matches!(frame, PeerFrame::Stream(_)) {
            true => PeerFrame::decode(&frame.encode()).expect("an encoded frame decodes"),
            false => frame,
        };
        let create_task = |from| Task::Frame { from, frame: Box::new(frame.clone()) };
        let size = FrameSize { byte_count: frame.compute_length(), contents: Contents::from_frame(&frame) };
        self.record_sent_frame(from, to, &frame, size.byte_count);
        self.send_task(from, to, delay_us, frame.select_lane(), size, create_task);
    }

    pub fn send_message(&mut self, from: ProcessIndex, to: NodeIndex, message: Message, delay_us: u64) {
        self.send_frame(from, to, PeerFrame::Consensus(message), delay_us);
    }

    pub fn send_sync_message(
        &mut self,
        from: ProcessIndex,
        to: NodeIndex,
        message: SyncMessage,
        delay_us: u64,
    ) {
        self.send_frame(from, to, PeerFrame::Sync(message), delay_us);
    }

    pub fn send_task(
        &mut self,
        from: ProcessIndex,
        to: NodeIndex,
        delay_us: u64,
        lane: Lane,
        size: FrameSize,
        create_task: impl Fn(NodeIndex) -> Task,
    ) {
        let delay_us = delay_us + self.draw_uplink_delay(from, lane, size.byte_count);
        for index in self.network.list_processes(to) {
            if self.network.get_boot(index).is_some() && !self.can_connect(from, index) {
                continue;
            }
            self.connect_processes(from, index);
            let delay_us =
                delay_us.max(self.network.reserve_downlink(index, lane, size.byte_count, self.now_us));
            let base_delay_us = delay_us + self.draw_link_delay(self.network.get_node(from), to);
            for delay_us in self.network.draw_deliveries(from, index, base_delay_us, &mut self.rng) {
                let task = create_task(self.network.get_node(from));
                let event = Event::Process { index, boot: None, task };
                self.transmit_frame(Connection::Peer { from, to: index, lane }, size, delay_us, event);
            }
        }
    }

    /// Tells both ends if this establishes the connection.
    fn connect_processes(&mut self, first: ProcessIndex, second: ProcessIndex) {
        if self.can_connect(first, second) && self.network.open_connection(first, second) {
            for (index, peer) in [(first, second), (second, first)] {
                let session = self.get_session(peer, self.network.get_boot(peer).expect("the peer is up"));
                self.notify_process(index, Task::Connected { peer: self.network.get_node(peer), session });
            }
        }
    }

    /// Establishes the links that the mesh keeps open: those of the sequencers. Others open on demand.
    pub fn connect_sequencers(&mut self) {
        for first in self.network.get_processes() {
            if self.get_role(self.network.get_node(first)) == Role::Sequencer {
                self.network.get_processes().for_each(|second| self.connect_processes(first, second));
            }
        }
    }

    /// A peer notices a closed socket at once, but not a machine that lost power.
    pub fn disconnect_process(&mut self, index: ProcessIndex, is_noticed: bool) {
        self.processors[index] = Processor::default();
        for peer in self.network.get_processes() {
            if self.network.close_connection(index, peer) && is_noticed {
                self.notify_process(peer, Task::Disconnected(self.network.get_node(index)));
            }
        }
    }

    fn notify_process(&mut self, index: ProcessIndex, task: Task) {
        let boot = self.network.get_boot(index);
        self.schedule_event(CONNECTION_DELAY_US, Event::Process { index, boot, task });
    }
}
