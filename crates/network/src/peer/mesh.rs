//! The state that all tasks of one node's mesh share, and the peer handshake.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use attestlog_types::{Genesis, NodeIndex, PublicKey};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::broadcast::Broadcaster;
use super::budgets::{PeerBudgets, Usage};
use super::lane::{Lane, LaneCounters};
use super::link::Link;
use super::{PeerConfig, PeerHandler, Runtimes};
use crate::dissemination::{RelayGroups, SessionId};
use crate::error::{ConnectError, Rejection, StartError};
use crate::frame::Frame;
use crate::handshake::{Dialer, SecureStream, accept_connection};
use crate::socket::{FailureDetection, configure_socket, move_to_runtime};
use crate::tls::{create_acceptor, create_connector};

/// The dialer's request. The listener replies with its own `SessionId`.
#[derive(BorshSerialize, BorshDeserialize)]
struct PeerRequest {
    lane: Lane,
    session: SessionId,
}

struct Peer {
    public_key: PublicKey,
    address: Mutex<String>,
    links: [Link; Lane::ALL.len()],
}

pub(super) struct Mesh {
    pub genesis: Arc<Genesis>,
    pub node: NodeIndex,
    pub handler: Arc<dyn PeerHandler>,
    pub runtimes: Runtimes,
    pub broadcaster: Broadcaster,
    pub budgets: PeerBudgets,
    start: Instant,
    session: SessionId,
    /// Indexed by `NodeIndex`. This node's own entry is unused.
    peers: Vec<Peer>,
    counters: [LaneCounters; Lane::ALL.len()],
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

impl Mesh {
    pub fn new(
        config: PeerConfig,
        runtimes: Runtimes,
        handler: Arc<dyn PeerHandler>,
    ) -> Result<Self, StartError> {
        validate_config(&config).map_err(StartError::Config)?;
        let session = SessionId(rand::random());
        let peers = std::iter::zip(&config.genesis.nodes, &config.peer_addresses)
            .map(|(node, address)| Peer {
                public_key: node.public_key,
                address: Mutex::new(address.clone()),
                links: Lane::ALL.map(Link::new),
            })
            .collect();
        Ok(Self {
            broadcaster: Broadcaster::new(&config, session),
            budgets: PeerBudgets::new(&config.genesis, config.node),
            start: Instant::now(),
            acceptor: create_acceptor(&config.key)?,
            connector: create_connector(&config.key)?,
            genesis: config.genesis,
            node: config.node,
            handler,
            runtimes,
            session,
            peers,
            counters: Default::default(),
        })
    }

    pub fn list_peers(&self) -> impl Iterator<Item = NodeIndex> {
        (0..self.peers.len() as NodeIndex).filter(|&peer| peer != self.node)
    }

    pub fn get_link(&self, peer: NodeIndex, lane: Lane) -> Option<&Link> {
        let links = &self.peers.get(usize::from(peer))?.links;
        (peer != self.node).then_some(&links[lane as usize])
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
            let peer = &self.genesis.get_node(peer).name;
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
        let groups = RelayGroups::new(&self.genesis);
        let shares_group = groups.get_group(peer) == groups.get_group(self.node);
        self.is_sequencer_link(peer, lane)
            || (lane == Lane::Bulk && self.broadcaster.is_relayed && shares_group)
    }

    fn is_sequencer_link(&self, peer: NodeIndex, lane: Lane) -> bool {
        lane != Lane::Sync && (self.genesis.is_sequencer(self.node) || self.genesis.is_sequencer(peer))
    }

    pub fn set_peer_address(&self, peer: NodeIndex, address: String) {
        if let Some(peer) = self.peers.get(usize::from(peer)) {
            *peer.address.lock() = address;
        }
    }

    pub fn get_peer_address(&self, peer: NodeIndex) -> String {
        self.peers[usize::from(peer)].address.lock().clone()
    }

    pub fn send_frame(&self, peer: NodeIndex, lane: Lane, frame: Frame) -> bool {
        match self.get_link(peer, lane).map(|link| link.queue.push_frame(frame)) {
            Some(Ok(())) => return true,
            Some(Err(error)) => tracing::debug!(peer, ?lane, "dropped a frame: {error}"),
            None => tracing::debug!(peer, ?lane, "dropped a frame: the recipient is not another node"),
        }
        self.get_counters(lane).dropped_frames.add(1);
        false
    }

    pub async fn dial_peer(
        self: Arc<Self>,
        peer: NodeIndex,
        lane: Lane,
    ) -> Result<SecureStream, ConnectError> {
        let dialer = Dialer {
            connector: &self.connector,
            cluster_id: self.genesis.get_cluster_id(),
            expected_key: self.peers[usize::from(peer)].public_key,
            detection: FailureDetection::FAST,
        };
        let request = PeerRequest { lane, session: self.session };
        let (stream, session) = dialer.dial(&self.get_peer_address(peer), request).await?;
        self.broadcaster.set_session(peer, session);
        self.prepare_stream(stream, peer, lane)
    }

    pub async fn accept_peer(self: Arc<Self>, socket: TcpStream) -> Result<(), ConnectError> {
        let admit = |key, request: PeerRequest| {
            let peer = self.find_peer(key)?;
            self.broadcaster.set_session(peer, request.session);
            Ok((self.session, (peer, request.lane)))
        };
        let (stream, (peer, lane)) =
            accept_connection(socket, &self.acceptor, self.genesis.get_cluster_id(), admit).await?;
        let stream = self.prepare_stream(stream, peer, lane)?;
        self.peers[usize::from(peer)].links[lane as usize].offer_stream(stream);
        Ok(())
    }

    fn find_peer(&self, key: Option<PublicKey>) -> Result<NodeIndex, Rejection> {
        let key = key.ok_or(Rejection::MalformedHello)?;
        let peer = self.list_peers().find(|&peer| self.peers[usize::from(peer)].public_key == key);
        peer.ok_or(Rejection::UnknownNode(key))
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

fn validate_config(config: &PeerConfig) -> Result<(), String> {
    let (node, nodes) = (config.node, &config.genesis.nodes);
    let (node_count, address_count) = (nodes.len(), config.peer_addresses.len());
    if address_count != node_count {
        return Err(format!("the genesis has {node_count} nodes, but peer_addresses has {address_count}"));
    }
    let Some(expected) = nodes.get(usize::from(node)).map(|node| node.public_key) else {
        return Err(format!("node index {node} is outside the genesis, which has {node_count} nodes"));
    };
    let actual = config.key.get_public_key();
    if actual != expected {
        return Err(format!("the genesis pins key {expected} for node {node}, but its key is {actual}"));
    }
    Ok(())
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
        let [mut outsider, member] = [0, 1].map(|node| {
            let config = PeerConfig {
                genesis: cluster.genesis.clone(),
                node,
                key: cluster.node_keys[usize::from(node)].clone(),
                listen_address: address.clone(),
                peer_addresses: vec![address.clone(); 2],
                dissemination: Default::default(),
            };
            let runtimes = Runtimes { control: Handle::current(), background: Handle::current() };
            Mesh::new(config, runtimes, Arc::new(UnusedHandler)).unwrap()
        });
        outsider.connector = create_connector(&derive_test_key("outsider")).unwrap();
        let accept = async { Arc::new(member).accept_peer(listener.accept().await.unwrap().0).await };
        let (accepted, dialed) = tokio::join!(accept, Arc::new(outsider).dial_peer(1, Lane::Control));
        assert!(matches!(accepted, Err(ConnectError::Rejected(Rejection::UnknownNode(_)))));
        assert!(matches!(dialed, Err(ConnectError::Rejected(Rejection::UnknownNode(_)))));
    }
}
