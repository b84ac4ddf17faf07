//! Mock nodes on loopback ports, whose behavior a test can replace.

use std::sync::Arc;
use std::time::Duration;

use attestlog_client::{Outcome, Reader, Submitter, SubmitterConfig, generate_id, get_unix_time_us};
use attestlog_config::{Addresses, NodeAddresses};
use attestlog_network::{ClientConnection, ClientLimits, ClientListener, FrameSender};
use attestlog_types::testing::{TestCluster, derive_test_key};
use attestlog_types::token::{Credential, derive_token_key};
use attestlog_types::wire::{
    Availability, BlockSelector, ClientRequest, Query, QueryError, QueryReply, Scopes, ServerMessage,
    encode_frame,
};
use attestlog_types::{Envelope, GenesisNode, IncarnationId, NodeIndex, Operation, Role, TransferId};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{mpsc, oneshot};

use crate::chain::Chain;

pub const TOKEN: &str = "test-token";
/// Verifiers 0, 1 and 2 are a majority by count, but hold just under a third of the stake.
const STAKES: [u64; 5] = [1, 1, 1, 3, 4];
pub const MINORITY: [NodeIndex; 3] = [0, 1, 2];
pub const MAJORITY: [NodeIndex; 2] = [3, 4];
pub const FIRST_SEQUENCER: NodeIndex = 5;
pub const SECOND_SEQUENCER: NodeIndex = 6;
pub const OBSERVER: NodeIndex = 7;
/// Enough reads for each node to be the first choice.
pub const ROTATION_LENGTH: usize = 8;
pub const LONG_TIMEOUT: Duration = Duration::from_secs(60);
/// Below `id_window_before`.
const MAX_HEAD_AGE_US: u64 = 4_000_000;

type SubmitHandler = Box<dyn FnMut(&mut Chain, u64, Envelope) -> Vec<ServerMessage> + Send>;
/// Takes the incarnation of later handshakes, and drops the reply sender once the node listens again.
type RestartSender = mpsc::UnboundedSender<(IncarnationId, oneshot::Sender<()>)>;
/// `None` means no reply.
pub type MockReply = Option<Result<QueryReply, QueryError>>;
type QueryHandler = Box<dyn FnMut(&Chain, NodeIndex, &Query) -> MockReply + Send>;

struct Node {
    is_accepting: bool,
    senders: Vec<FrameSender>,
    submit_count: usize,
    handle_submit: SubmitHandler,
    handle_query: QueryHandler,
}

impl Node {
    fn create_announcement(&self) -> ServerMessage {
        ServerMessage::Availability(if self.is_accepting {
            Availability::Normal
        } else {
            Availability::Unavailable
        })
    }
}

struct State {
    chain: Chain,
    nodes: Vec<Node>,
    /// A read of an old head first adds an empty block, as a running log would have. A submitter needs that for old ids.
    is_running: bool,
}

pub struct MockCluster {
    pub keys: Arc<TestCluster>,
    pub addresses: Addresses,
    state: Arc<Mutex<State>>,
    restart_senders: Vec<RestartSender>,
}

impl MockCluster {
    /// All nodes are honest, and the first sequencer accepts.
    pub fn start() -> Self {
        Self::start_with_observers(1)
    }

    pub fn start_with_observers(observer_count: usize) -> Self {
        let keys = Arc::new(TestCluster::with_changes(&STAKES, 2, 10, |document| {
            document.timestamp_us = get_unix_time_us() - 3_600_000_000;
            for name in (0..observer_count).map(|index| format!("observer-{index}")) {
                let public_key = derive_test_key(&name).get_public_key();
                document.nodes.push(GenesisNode { name, role: Role::Observer, stake: 0, public_key });
            }
        }));
        let nodes = keys.committee.get_nodes().map(|node| Node {
            is_accepting: node == FIRST_SEQUENCER,
            senders: Vec::new(),
            submit_count: 0,
            handle_submit: Box::new(Chain::include_envelope),
            handle_query: Box::new(|chain, node, query| Some(chain.answer_query(node, query))),
        });
        let state = Arc::new(Mutex::new(State {
            chain: Chain::new(keys.clone()),
            nodes: nodes.collect(),
            is_running: false,
        }));
        let (mut addresses, mut restart_senders) = (Addresses::default(), Vec::new());
        for node in keys.committee.get_nodes() {
            let (client, restart_sender) = start_listener(&keys, node, state.clone());
            restart_senders.push(restart_sender);
            let node_addresses = NodeAddresses { client, peer: String::new(), http: String::new() };
            addresses.nodes.insert(keys.committee.get_node(node).name.clone(), node_addresses);
        }
        Self { keys, addresses, state, restart_senders }
    }

    pub fn create_reader(&self) -> Reader {
        Reader::new(self.keys.genesis.clone(), &self.addresses, TOKEN).unwrap().with_timeout(LONG_TIMEOUT)
    }

    pub async fn start_submitter(&self) -> Submitter {
        self.start_submitter_with(SubmitterConfig { timeout: LONG_TIMEOUT, ..SubmitterConfig::default() })
            .await
    }

    pub async fn start_submitter_with(&self, config: SubmitterConfig) -> Submitter {
        let submitter =
            Submitter::start(&self.create_reader(), self.keys.signer_key.clone(), config).await.unwrap();
        submitter.wait_until_accepting().await;
        self.state.lock().is_running = true;
        submitter
    }

    /// Adds no empty block until the next submitter starts.
    pub fn stop_log(&self) {
        self.state.lock().is_running = false;
    }

    pub fn lock_chain(&self) -> impl std::ops::DerefMut<Target = Chain> {
        MutexGuard::map(self.state.lock(), |state| &mut state.chain)
    }

    pub fn commit_operations(&self, operations: Vec<Operation>) {
        self.lock_chain().append_block(&[self.keys.sign_envelope(operations)]);
    }

    fn lock_node(&self, node: NodeIndex) -> impl std::ops::DerefMut<Target = Node> {
        MutexGuard::map(self.state.lock(), |state| &mut state.nodes[usize::from(node)])
    }

    pub fn set_submit_handler(
        &self,
        node: NodeIndex,
        handler: impl FnMut(&mut Chain, u64, Envelope) -> Vec<ServerMessage> + Send + 'static,
    ) {
        self.lock_node(node).handle_submit = Box::new(handler);
    }

    pub fn set_query_handler(
        &self,
        nodes: impl IntoIterator<Item = NodeIndex>,
        handler: impl FnMut(&Chain, NodeIndex, &Query) -> MockReply + Clone + Send + 'static,
    ) {
        nodes.into_iter().for_each(|node| self.lock_node(node).handle_query = Box::new(handler.clone()));
    }

    /// Makes every node that may be faulty, all but `MAJORITY`, change its honest reply with `tamper`.
    pub fn tamper_with_replies(
        &self,
        tamper: impl Fn(&Chain, NodeIndex, &mut QueryReply) + Clone + Send + 'static,
    ) {
        self.set_query_handler(self.iter_untrusted_nodes(), move |chain, node, query| {
            let mut reply = chain.answer_query(node, query);
            reply.iter_mut().for_each(|reply| tamper(chain, node, reply));
            Some(reply)
        });
    }

    pub fn iter_untrusted_nodes(&self) -> impl Iterator<Item = NodeIndex> + use<> {
        self.keys.committee.get_nodes().filter(|node| !MAJORITY.contains(node))
    }

    pub fn set_accepting(&self, node: NodeIndex, is_accepting: bool) {
        let mut node = self.lock_node(node);
        node.is_accepting = is_accepting;
        node.senders.iter().for_each(|sender| send_message(sender, &node.create_announcement()));
    }

    /// Closes the node's connections. It accepts no envelopes on new ones.
    pub fn restart_node(&self, node: NodeIndex) {
        let mut node = self.lock_node(node);
        node.is_accepting = false;
        node.senders.drain(..).for_each(|sender| sender.close());
    }

    /// Replaces the log by `chain`, and restarts `nodes` in its incarnation.
    pub async fn restart_with_log(&self, chain: Chain, nodes: impl Iterator<Item = NodeIndex> + Clone) {
        for node in nodes.clone() {
            let (reply, receiver) = oneshot::channel();
            self.restart_senders[usize::from(node)].send((chain.epochs.get_incarnation(), reply)).unwrap();
            receiver.await.unwrap_err();
        }
        *self.lock_chain() = chain;
        nodes.for_each(|node| self.restart_node(node));
        self.set_accepting(FIRST_SEQUENCER, true);
    }

    /// Counts the connections since the last `restart_node`.
    pub fn get_connection_count(&self, node: NodeIndex) -> usize {
        self.lock_node(node).senders.len()
    }

    pub fn get_submit_count(&self, node: NodeIndex) -> usize {
        self.lock_node(node).submit_count
    }

    /// Returns how many entries with `id` moved money.
    pub fn count_commits(&self, id: TransferId) -> usize {
        let entries = self.lock_chain().list_entries().into_iter().map(|logged| logged.entry);
        entries.filter(|entry| entry.operation.id == id && entry.result.get_status() == "committed").count()
    }
}

/// Returns the node's address, and the sender that restarts it.
fn start_listener(
    keys: &Arc<TestCluster>,
    node: NodeIndex,
    state: Arc<Mutex<State>>,
) -> (String, RestartSender) {
    let expected = Credential::TokenKey(derive_token_key(TOKEN).get_public_key());
    let authorize = Arc::new(move |credential: &Credential| (*credential == expected).then_some(Scopes::ALL));
    let (key, cluster_id) = (keys.node_keys[usize::from(node)].clone(), keys.genesis.get_cluster_id());
    let bind = move |address: &str, incarnation| {
        ClientListener::bind(
            address,
            &key,
            cluster_id,
            incarnation,
            authorize.clone(),
            ClientLimits::default(),
        )
    };
    let mut listener = bind("127.0.0.1:0", IncarnationId::INITIAL).unwrap();
    let (address, (sender, mut restarts)) =
        (listener.get_local_address().to_string(), mpsc::unbounded_channel());
    let result: (_, RestartSender) = (address.clone(), sender);
    tokio::spawn(async move {
        loop {
            tokio::select! {
                Some(connection) = listener.accept() => drop(tokio::spawn(serve_connection(node, connection, state.clone()))),
                Some((incarnation, _reply)) = restarts.recv() => {
                    drop(listener);
                    let mut result = None;
                    wait_until(|| {
                        result = bind(&address, incarnation).ok();
                        result.is_some()
                    })
                    .await;
                    listener = result.unwrap();
                }
                else => return,
            }
        }
    });
    result
}

async fn serve_connection(index: NodeIndex, mut connection: ClientConnection, state: Arc<Mutex<State>>) {
    {
        let node = &mut state.lock().nodes[usize::from(index)];
        node.senders.push(connection.sender.clone());
        send_message(&connection.sender, &ServerMessage::Credit(u64::MAX));
        send_message(&connection.sender, &node.create_announcement());
    }
    while let Ok(frame) = connection.reader.read_frame().await {
        let State { chain, nodes, is_running } = &mut *state.lock();
        let (node, request) = (&mut nodes[usize::from(index)], borsh::from_slice(&frame).unwrap());
        if *is_running
            && matches!(request, ClientRequest::Query { query: Query::Finality(BlockSelector::Latest), .. })
            && chain
                .blocks
                .last()
                .is_some_and(|it| it.get_header().timestamp_us + MAX_HEAD_AGE_US < get_unix_time_us())
        {
            chain.append_block(&[]);
        }
        let messages = match request {
            ClientRequest::Submit { request_id, envelope, .. } => {
                node.submit_count += 1;
                (node.handle_submit)(chain, request_id, envelope)
            }
            ClientRequest::Ping => vec![ServerMessage::Pong],
            ClientRequest::Query { request_id, query, .. } => handle_query(node, chain, index, query)
                .map(|reply| ServerMessage::Reply { request_id, reply: reply.map(Box::new) })
                .into_iter()
                .collect(),
        };
        messages.iter().for_each(|message| send_message(&connection.sender, message));
    }
}

/// Handlers see a compact lookup as a plain one, and answer it in full.
fn handle_query(node: &mut Node, chain: &Chain, index: NodeIndex, query: Query) -> MockReply {
    let Query::CompactLookup { ids, known_heights } = query else {
        return (node.handle_query)(chain, index, &query);
    };
    let mut reply = (node.handle_query)(chain, index, &Query::Lookup { ids });
    if let Some(Ok(QueryReply { answer, .. })) = &mut reply {
        for proof in answer.iter_finality_proofs().filter(|it| known_heights.contains(it.header.height)) {
            *proof = attestlog_types::FinalityProof::new_omitted(proof.header);
        }
    }
    reply
}

fn send_message(sender: &FrameSender, message: &ServerMessage) {
    // The client may have closed the connection.
    let _ = sender.send(encode_frame(message));
}

pub fn create_transfer(amount: u64) -> Operation {
    Operation::new_transfer(generate_id(), 1, 2, amount)
}

/// Returns a transfer whose id has the current time plus `offset_ms`.
pub fn create_dated_transfer(offset_ms: i64) -> Operation {
    let time_ms = (get_unix_time_us() / 1000).saturating_add_signed(offset_ms);
    Operation { id: TransferId::new(time_ms, rand::random()), ..create_transfer(5) }
}

pub fn link(operation: Operation) -> Operation {
    Operation { linked: true, ..operation }
}

/// Returns each status, or its reason if it has one.
pub fn describe_outcomes(outcomes: &[Outcome]) -> Vec<&'static str> {
    let describe_outcome = |outcome: &Outcome| match outcome {
        Outcome::Rejected { reason, .. } => reason.get_name(),
        Outcome::Unknown(reason) => reason.get_name(),
        Outcome::GroupConflict(_) => "group_conflict",
        other => other.get_status(),
    };
    outcomes.iter().map(describe_outcome).collect()
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(LONG_TIMEOUT, poll).await.expect("the condition never held");
}
