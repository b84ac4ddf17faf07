//! The peer mesh: one connection for each pair of nodes of one incarnation and each lane.

mod broadcast;
mod budgets;
mod connection;
mod lane;
mod link;
mod mesh;
mod queries;
mod reader;
mod recovery_report;
mod route;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use attestlog_types::{NodeIndex, PublicKey, Roster, SigningKey};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

pub use budgets::{BudgetStatistics, Usage, compute_max_message_bytes};
pub use lane::{Lane, LaneStatistics};
pub use queries::{PeerQuery, query_peer};
pub use recovery_report::fetch_recovery_report;
pub use route::{Route, RoutePolicy};

use crate::descriptors::DescriptorBudget;
use crate::dissemination::DisseminationConfig;
use crate::dissemination::Sites;
use crate::error::StartError;
use crate::frame::Frame;
use crate::listener::run_listener;
use crate::socket::bind_listener;
use mesh::Mesh;

pub struct PeerConfig {
    pub roster: Arc<Roster>,
    pub node: NodeIndex,
    pub key: SigningKey,
    /// `host:port`.
    pub listen_address: String,
    /// The `host:port` of each node, resolved at each dial. This node's is unused.
    pub peer_addresses: BTreeMap<NodeIndex, String>,
    pub dissemination: DisseminationConfig,
}

/// The runtimes that drive the connections. They may be the same.
#[derive(Clone)]
pub struct Runtimes {
    /// Runs the Control lane. A task on this runtime sends and receives votes without a thread hand-off.
    pub control: Handle,
    /// Runs the Bulk and Sync lanes, TLS handshakes and erasure coding.
    pub background: Handle,
}

/// What a frame is, judged without decoding it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameClass {
    /// Charged to the sender's budget.
    Message,
    /// Delivered only after `PeerNetwork::expect_reply`, and not charged.
    Reply,
    Forbidden,
}

/// Receives frames and link events on the link's own task, so no method may block.
pub trait PeerHandler: Send + Sync + 'static {
    /// Called before `handle_frame`. It must take constant time.
    fn classify_frame(&self, _from: NodeIndex, _lane: Lane, _frame: &[u8]) -> FrameClass {
        FrameClass::Message
    }

    /// Returns whether `frame` counts although the key that authenticated its connection has retired.
    fn accepts_retired_key(&self, _frame: &[u8]) -> bool {
        false
    }

    /// Lets a test change or withhold a shard that this node relays.
    #[cfg(feature = "fault-injection")]
    fn alter_relayed_shard(&self, message: Bytes) -> Option<Bytes> {
        Some(message)
    }

    /// Answers `query_peer`. Returns `None` to refuse `key`, which can be anybody's.
    fn answer_query(&self, _key: &PublicKey, _query: PeerQuery) -> Option<Vec<u8>> {
        None
    }

    /// Answers `fetch_recovery_report`. It may block.
    fn encode_recovery_report(&self) -> Vec<u8> {
        Vec::new()
    }

    /// `from` is authenticated. A disseminated payload arrives from its origin, on Control or Bulk.
    fn handle_frame(&self, from: NodeIndex, lane: Lane, frame: Bytes);

    /// A Control connection to `peer` opened, and earlier frames may have been lost. This repeats
    /// without `handle_disconnected` when a new connection replaces an open one.
    fn handle_connected(&self, peer: NodeIndex);

    /// The Control connection to `peer` closed.
    fn handle_disconnected(&self, peer: NodeIndex);
}

/// A cheap handle to the mesh, usable from any thread. Dropping the last clone stops the mesh.
///
/// Delivery is at most once. Frames to one peer on one lane keep their order, except around a reconnection.
#[derive(Clone)]
pub struct PeerNetwork {
    mesh: Arc<Mesh>,
    local_address: SocketAddr,
    tasks: Arc<Mutex<JoinSet<()>>>,
}

fn spawn_links(mesh: &Arc<Mesh>, tasks: &mut JoinSet<()>) {
    for peer in mesh.take_peers_without_tasks() {
        for lane in Lane::ALL {
            tasks.spawn_on(link::run_link(mesh.clone(), peer, lane), mesh.get_runtime(lane));
        }
    }
}

impl PeerNetwork {
    /// Binds the peer port and starts dialing. It needs no runtime context.
    pub fn start(
        config: PeerConfig,
        runtimes: Runtimes,
        handler: Arc<dyn PeerHandler>,
    ) -> Result<Self, StartError> {
        let _context = runtimes.background.enter();
        let max_handshakes =
            DescriptorBudget::for_node(config.roster.nodes.get_nodes().len())?.pending_handshakes;
        let (listener, local_address) = bind_listener(&config.listen_address)?;
        let mesh = Arc::new(Mesh::new(config, runtimes.clone(), handler)?);
        let mut tasks = JoinSet::new();
        spawn_links(&mesh, &mut tasks);
        tasks.spawn(broadcast::run_encoder(mesh.clone()));
        tasks.spawn(broadcast::run_repair_timer(mesh.clone()));
        let acceptor = mesh.clone();
        tasks.spawn(run_listener(listener, "peer", max_handshakes, move |socket, _| {
            acceptor.clone().accept_peer(socket)
        }));
        Ok(Self { mesh, local_address, tasks: Arc::new(Mutex::new(tasks)) })
    }

    /// Dials the nodes that `roster` adds, and closes the connections of the keys that it lacks. If this node's `key`
    /// has changed, each connection is replaced without a disconnection.
    pub fn set_roster(&self, roster: Arc<Roster>, key: &SigningKey) -> Result<(), StartError> {
        self.mesh.set_roster(roster, key)?;
        spawn_links(&self.mesh, &mut self.tasks.lock());
        Ok(())
    }

    /// Queues `frame` without blocking, and dials `peer` if necessary. Returns false, and counts a
    /// dropped frame, if the queue is full, the frame exceeds the lane's limit or `peer` is not
    /// another node. Queued frames are also dropped when a dial fails.
    pub fn send(&self, peer: NodeIndex, lane: Lane, frame: Bytes) -> bool {
        self.mesh.send_frame(peer, lane, Frame::from_payload(frame))
    }

    /// Sends `payload` to every other node without blocking. Payloads may arrive out of order.
    pub fn disseminate(&self, payload: Bytes) {
        broadcast::disseminate_payload(&self.mesh, payload);
    }

    /// Tells `disseminate` which verifiers share a site.
    pub fn set_sites(&self, sites: Sites) {
        *self.mesh.broadcaster.sites.lock() = sites;
    }

    /// Returns how `disseminate` sends a payload of this size.
    pub fn select_route(&self, payload_bytes: usize) -> Route {
        self.mesh.broadcaster.select_route(payload_bytes)
    }

    /// From the first call on, the other sequencers have the smaller budgets of a standby.
    pub fn set_leader(&self, leader: NodeIndex) {
        self.mesh.budgets.set_leader(leader);
    }

    /// Admits one more frame of `FrameClass::Reply` from `peer`.
    pub fn expect_reply(&self, peer: NodeIndex) {
        self.mesh.budgets.expect_reply(peer, self.mesh.get_monotonic_us());
    }

    /// Charges `peer` for work that its frames caused after `PeerHandler::handle_frame` had returned.
    pub fn charge_usage(&self, peer: NodeIndex, lane: Lane, usage: Usage) {
        self.mesh.charge_usage(peer, lane, usage);
    }

    /// Whether `peer` is so far over its budget that its queued frames should be dropped.
    pub fn is_overdrawn(&self, peer: NodeIndex, lane: Lane) -> bool {
        self.mesh.get_debt(peer, lane) > budgets::MAX_DEBT
    }

    pub fn get_budget_statistics(&self, peer: NodeIndex, lane: Lane) -> BudgetStatistics {
        self.mesh.budgets.get_statistics(peer, lane)
    }

    pub fn is_connected(&self, peer: NodeIndex, lane: Lane) -> bool {
        self.mesh.is_connected(peer, lane)
    }

    /// Returns the bytes that wait to be written to `peer`, for callers that pace themselves.
    pub fn get_queued_bytes(&self, peer: NodeIndex, lane: Lane) -> usize {
        self.mesh.get_link(peer, lane).map_or(0, |link| link.queue.get_queued_bytes())
    }

    /// Returns whether a part of a large frame has arrived from `peer` since the last call.
    pub fn take_frame_progress(&self, peer: NodeIndex, lane: Lane) -> bool {
        self.mesh.get_link(peer, lane).is_some_and(|link| link.has_frame_progress.swap(false, Relaxed))
    }

    /// Changes the address that later dials to `peer` use. Open connections stay.
    pub fn set_peer_address(&self, peer: NodeIndex, address: String) {
        self.mesh.set_peer_address(peer, address);
    }

    pub fn get_statistics(&self, lane: Lane) -> LaneStatistics {
        self.mesh.get_counters(lane).read_statistics()
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Closes the port and every connection. Queued frames are lost.
    pub async fn shut_down(&self) {
        let mut tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.shutdown().await;
    }
}
