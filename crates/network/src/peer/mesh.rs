//! The state that all tasks of one node's mesh share, and the peer handshake.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use attestlog_types::{Budget, Hash, IncarnationId, NodeIndex, NodeTable, PublicKey, Roster, SigningKey};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::broadcast::Broadcaster;
use super::budgets::{PeerBudgets, Usage};
use super::lane::{Lane, LaneCounters};
use super::link::Link;
use super::queries::{PeerQuery, QUERY_BUDGET, send_answer};
use super::recovery_report::send_report;
use super::{PeerConfig, PeerHandler, Runtimes};
use crate::dissemination::{RelayGroups, SessionId};
use crate::error::{ConnectError, Rejection, StartError};
use crate::frame::Frame;
use crate::handshake::{Dialer, SecureStream, accept_connection};
use crate::socket::{FailureDetection, configure_socket, move_to_runtime};
use crate::tls::{create_acceptor, create_connector};

/// The dialer's request. The listener replies with its own `SessionId`.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum PeerRequest {
    Link {
        lane: Lane,
        session: SessionId,
        incarnation: IncarnationId,
    },
    /// One frame follows the reply, and the connection ends.
    Query(PeerQuery),
    /// Likewise.
    RecoveryReport,
}

struct Peer {
    address: Mutex<String>,
    links: [Link; Lane::ALL.len()],
    has_tasks: AtomicBool,
}

impl Default for Peer {
    fn default() -> Self {
        Self { address: Mutex::default(), links: Lane::ALL.map(Link::new), has_tasks: AtomicBool::new(false) }
    }
}

/// This node's current key, as TLS uses it.
#[derive(Clone)]
pub(super) struct Identity {
    pub public_key: PublicKey,
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

#[derive(Clone)]
pub(super) struct MeshMembership {
    pub roster: Arc<Roster>,
    pub identity: Identity,
}

impl MeshMembership {
    fn new(roster: Arc<Roster>, node: NodeIndex, key: &SigningKey) -> Result<Self, StartError> {
        let public_key = key.get_public_key();
        if roster.find_key_owner(&public_key) != Some(node) {
            let keys = roster.list_keys(node);
            return Err(StartError::Config(format!(
                "node {node} has key {public_key}, expected one of {keys:?}"
            )));
        }
        let identity =
            Identity { public_key, acceptor: create_acceptor(key)?, connector: create_connector(key)? };
        Ok(Self { roster, identity })
    }
}

pub(super) struct Mesh {
    pub membership: watch::Sender<MeshMembership>,
    pub node: NodeIndex,
    pub handler: Arc<dyn PeerHandler>,
    pub runtimes: Runtimes,
    pub broadcaster: Broadcaster,
    pub budgets: PeerBudgets,
    pub query_budget: Mutex<Budget>,
    /// Held while a recovery report is read and sent.
    pub report_lock: tokio::sync::Mutex<()>,
    cluster_id: Hash,
    start: Instant,
    session: SessionId,
    peers: NodeTable<Peer>,
    counters: [LaneCounters; Lane::ALL.len()],
}

impl Mesh {
    pub fn new(
        config: PeerConfig,
        runtimes: Runtimes,
        handler: Arc<dyn PeerHandler>,
    ) -> Result<Self, StartError> {
        let session = SessionId(rand::random());
        let mesh = Self {
            membership: watch::Sender::new(MeshMembership::new(
                config.roster.clone(),
                config.node,
                &config.key,
            )?),
            broadcaster: Broadcaster::new(&config, session),
            budgets: PeerBudgets::new(&config.roster.nodes, config.node),
            report_lock: Default::default(),
            query_budget: Mutex::new(QUERY_BUDGET),
            cluster_id: config.roster.nodes.get_cluster_id(),
            start: Instant::now(),
            node: config.node,
            handler,
            runtimes,
            session,
            peers: NodeTable::default(),
            counters: Default::default(),
        };
        config.peer_addresses.into_iter().for_each(|(peer, address)| mesh.set_peer_address(peer, address));
        Ok(mesh)
    }

    pub fn set_roster(&self, roster: Arc<Roster>, key: &SigningKey) -> Result<(), StartError> {
        let membership = MeshMembership::new(roster, self.node, key)?;
        self.budgets.set_members(&membership.roster.nodes);
        self.broadcaster.set_members(&membership.roster.nodes, self.node, key.clone());
        self.membership.send_replace(membership);
        Ok(())
    }

    pub fn get_roster(&self) -> Arc<Roster> {
        self.membership.borrow().roster.clone()
    }

    pub fn list_peers(&self) -> impl Iterator<Item = NodeIndex> {
        self.membership.borrow().roster.nodes.get_nodes().filter(|&peer| peer != self.node)
    }

    /// Returns each peer once. The tasks of a peer that leaves stay, and are idle.
    pub fn take_peers_without_tasks(&self) -> impl Iterator<Item = NodeIndex> {
        self.list_peers().filter(|peer| !self.peers[*peer].has_tasks.swap(true, Relaxed))
    }

    pub fn get_link(&self, peer: NodeIndex, lane: Lane) -> Option<&Link> {
        (peer != self.node).then(|| &self.peers[peer].links[lane as usize])
    }

    pub fn get_counters(&self, lane: Lane) -> &LaneCounters {
        &self.counters[lane as usize]
    }

    pub fn get_monotonic_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    pub fn charge_usage(&self, peer: NodeIndex, lane: Lane, usage: Usage) {
        self.budgets.charge_usage(peer, lane, usage, self.get_monotonic_us());
    }

    pub fn get_debt(&self, peer: NodeIndex, lane: Lane) -> Duration {
        self.budgets.get_debt(peer, lane, self.get_monotonic_us())
    }

    pub async fn wait_for_budget(&self, peer: NodeIndex, lane: Lane) {
        while let debt = self.get_debt(peer, lane)
            && !debt.is_zero()
        {
            let peer = self.get_roster().format_name(peer);
            tracing::warn!(peer, lane = lane.get_name(), ?debt, "throttling a peer that exceeded its budget");
            tokio::time::sleep(debt).await;
        }
    }

    pub fn get_runtime(&self, lane: Lane) -> &Handle {
        if lane == Lane::Control { &self.runtimes.control } else { &self.runtimes.background }
    }

    pub fn is_connected(&self, peer: NodeIndex, lane: Lane) -> bool {
        self.get_link(peer, lane).is_some_and(|link| link.is_connected.load(Relaxed))
    }

    /// Whether both ends dial the link even while it has nothing to send. The Bulk links of sequencers and
    /// relays qualify too, so that the first large block waits for no handshake.
    pub fn is_persistent(&self, peer: NodeIndex, lane: Lane) -> bool {
        let roster = self.get_roster();
        let groups = RelayGroups::new(&roster.nodes);
        let shares_group = groups.get_group(peer) == groups.get_group(self.node);
        self.is_sequencer_link(peer, lane)
            || (lane == Lane::Bulk && self.broadcaster.is_relayed && shares_group)
    }

    fn is_sequencer_link(&self, peer: NodeIndex, lane: Lane) -> bool {
        let nodes = &self.get_roster().nodes;
        lane != Lane::Sync && (nodes.is_sequencer(self.node) || nodes.is_sequencer(peer))
    }

    pub fn set_peer_address(&self, peer: NodeIndex, address: String) {
        *self.peers[peer].address.lock() = address;
    }

    pub fn get_peer_address(&self, peer: NodeIndex) -> String {
        self.peers[peer].address.lock().clone()
    }

    pub fn send_frame(&self, peer: NodeIndex, lane: Lane, frame: Frame) -> bool {
        let is_member = self.membership.borrow().roster.nodes.is_member(peer);
        match self.get_link(peer, lane).filter(|_| is_member).map(|link| link.queue.push_frame(frame)) {
            Some(Ok(())) => return true,
            Some(Err(error)) => tracing::debug!(peer, ?lane, "dropped a frame: {error}"),
            None => tracing::debug!(peer, ?lane, "dropped a frame: the recipient is not another node"),
        }
        self.get_counters(lane).dropped_frames.add(1);
        false
    }

    pub fn is_retired_key(&self, key: Option<PublicKey>) -> bool {
        key.is_some_and(|key| self.membership.borrow().roster.retired_keys.contains(&key))
    }

    /// Returns the connection, and the key that this node presented.
    pub async fn dial_peer(
        self: Arc<Self>,
        peer: NodeIndex,
        lane: Lane,
    ) -> Result<(SecureStream, PublicKey), ConnectError> {
        let MeshMembership { roster, identity } = self.membership.borrow().clone();
        let expected_keys = &roster.list_keys(peer);
        if expected_keys.is_empty() {
            return Err(std::io::Error::other("the node is no longer a member").into());
        }
        let (connector, detection) = (&identity.connector, FailureDetection::FAST);
        let dialer = Dialer { connector, cluster_id: self.cluster_id, expected_keys, detection };
        let request =
            PeerRequest::Link { lane, session: self.session, incarnation: roster.nodes.get_incarnation() };
        let (stream, session) = dialer.dial(&self.get_peer_address(peer), request).await?;
        self.broadcaster.set_session(peer, session);
        Ok((self.prepare_stream(stream, peer, lane)?, identity.public_key))
    }

    pub async fn accept_peer(self: Arc<Self>, socket: TcpStream) -> Result<(), ConnectError> {
        enum Admitted {
            Link(NodeIndex, Lane),
            Query(Vec<u8>),
            RecoveryReport,
        }
        let admit = |key: Option<PublicKey>, request| {
            let key = key.ok_or(Rejection::MalformedHello)?;
            let admitted = match request {
                PeerRequest::Link { lane, session, incarnation } => {
                    let expected = self.get_roster().nodes.get_incarnation();
                    if incarnation != expected {
                        return Err(Rejection::OtherIncarnation { expected, actual: incarnation });
                    }
                    let peer = self.get_roster().find_key_owner(&key).filter(|peer| *peer != self.node);
                    if let Some(peer) = peer.filter(|_| !self.is_retired_key(Some(key))) {
                        self.broadcaster.set_session(peer, session);
                    }
                    peer.map(|it| Admitted::Link(it, lane))
                }
                PeerRequest::Query(query) => self.handler.answer_query(&key, query).map(Admitted::Query),
                // A report holds blocks, which a retired key must not read.
                PeerRequest::RecoveryReport => {
                    let is_member = self.get_roster().find_key_owner(&key).is_some();
                    (is_member && !self.is_retired_key(Some(key))).then_some(Admitted::RecoveryReport)
                }
            };
            Ok((self.session, admitted.ok_or(Rejection::UnknownNode(key))?))
        };
        let (acceptor, own_key) = {
            let identity = &self.membership.borrow().identity;
            (identity.acceptor.clone(), identity.public_key)
        };
        match accept_connection(socket, &acceptor, self.cluster_id, admit).await? {
            (stream, Admitted::Link(peer, lane)) => {
                self.peers[peer].links[lane as usize]
                    .offer_stream(self.prepare_stream(stream, peer, lane)?, own_key);
                Ok(())
            }
            (stream, Admitted::Query(answer)) => send_answer(&self, stream, answer).await,
            (stream, Admitted::RecoveryReport) => send_report(self, stream).await,
        }
    }

    /// Applies the settings that depend on the peer and the lane, which a listener learns only
    /// from the handshake.
    fn prepare_stream(
        &self,
        mut stream: SecureStream,
        peer: NodeIndex,
        lane: Lane,
    ) -> Result<SecureStream, ConnectError> {
        let socket = stream.get_mut().0.get_mut();
        let is_critical = self.is_sequencer_link(peer, lane);
        configure_socket(socket, if is_critical { FailureDetection::FAST } else { FailureDetection::IDLE })?;
        if lane == Lane::Control {
            move_to_runtime(socket, &self.runtimes.control)?;
        }
        Ok(stream)
    }
}

#[cfg(test)]
mod tests {
    use attestlog_types::testing::{TestCluster, derive_test_key};
    use bytes::Bytes;
    use tokio::net::TcpListener;

    use super::*;

    struct UnusedHandler;

    impl PeerHandler for UnusedHandler {
        fn handle_frame(&self, _: NodeIndex, _: Lane, _: Bytes) {}
        fn handle_connected(&self, _: NodeIndex) {}
        fn handle_disconnected(&self, _: NodeIndex) {}
    }

    /// `Mesh::new` refuses a key outside the genesis, so only a unit test can dial with one.
    #[tokio::test]
    async fn dialer_with_the_right_cluster_id_and_a_key_outside_the_genesis_is_rejected() {
        let cluster = TestCluster::new(&[1], 1, 2);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let [outsider, member] = [0, 1].map(|node| {
            let config = PeerConfig {
                roster: Roster::from_genesis(&cluster.genesis).into(),
                node,
                key: cluster.node_keys[usize::from(node)].clone(),
                listen_address: address.clone(),
                peer_addresses: [(1, address.clone())].into(),
                dissemination: Default::default(),
            };
            let runtimes = Runtimes { control: Handle::current(), background: Handle::current() };
            Mesh::new(config, runtimes, Arc::new(UnusedHandler)).unwrap()
        });
        let connector = create_connector(&derive_test_key("outsider")).unwrap();
        outsider.membership.send_modify(|membership| membership.identity.connector = connector);
        let accept = async { Arc::new(member).accept_peer(listener.accept().await.unwrap().0).await };
        let (accepted, dialed) = tokio::join!(accept, Arc::new(outsider).dial_peer(1, Lane::Control));
        assert!(matches!(accepted, Err(ConnectError::Rejected(Rejection::UnknownNode(_)))));
        assert!(matches!(dialed, Err(ConnectError::Rejected(Rejection::UnknownNode(_)))));
    }
}
