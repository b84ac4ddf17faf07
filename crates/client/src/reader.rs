//! Verified reads.

mod accounts;
mod block_stream;
mod chain;
mod connection;
mod connections;
mod denials;
mod entries;
mod epochs;
mod facts;
mod failover;
mod fresh;
mod hedging;
mod history;
mod lookup;
mod relay;
mod renewal;
mod replaced_log;
mod retention;
mod state;
mod time;

use std::hash::RandomState;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use attestlog_network::{ClientAddresses, ClientFiles, EpochStore};
use attestlog_types::epoch::EpochChain;
use attestlog_types::wire::{Answer, MAX_WAIT_MS, NodeStatus, Query, QueryReply, Scopes};
use attestlog_types::{Genesis, Header, NodeIndex};
use tokio::time::{Instant, timeout};

pub use accounts::AccountRead;
pub use block_stream::{BlockBatch, BlockCursor, BlockStream};
pub use facts::HoldRead;
pub use history::HistoryPage;
pub use lookup::iter_outcomes;
pub use relay::AccountsProof;
pub use state::VerifiedManifest;

use crate::clock::ClusterClock;
use crate::cluster::Cluster;
use crate::submitter::pool::EnginePool;
use crate::{FreshnessProver, FreshnessRounds, LogChange, NodeError, ReadError};
use accounts::AccountQueue;
use connection::NodeConnection;
pub(crate) use connections::Connections;
use failover::Verdict;
use fresh::ClientTransport;
pub(crate) use replaced_log::HeaderPresence;

/// Long enough for a node to report that `min_height` was not reached.
const DEFAULT_TIMEOUT: Duration = Duration::from_millis(MAX_WAIT_MS as u64 + 500);

/// Reads from a cluster. Each answer is checked against a finality certificate or, where no proof
/// exists, confirmed by verifiers with a third of the stake.
///
/// Reads are fresh: each reflects every receipt that any client had when it was called, or fails with
/// [`ReadError::NotFresh`]. [`with_min_height`](Self::with_min_height) opts out.
///
/// Clones, and the submitters started from them, share connections, verified certificates and the
/// floor height: the highest height verified so far, below which no read is answered.
#[derive(Clone)]
pub struct Reader {
    shared: Arc<Shared>,
    pinned_node: Option<NodeIndex>,
    /// `None` for fresh reads.
    min_height: Option<u64>,
    timeout: Duration,
    /// Shared only by readers whose other fields are equal, since any of them may send a batch.
    account_queue: Arc<parking_lot::Mutex<AccountQueue>>,
    entry_queue: Arc<parking_lot::Mutex<Vec<entries::EntryRead>>>,
}

struct Shared {
    cluster: Arc<Cluster>,
    connections: Arc<Connections>,
    rounds: Arc<FreshnessRounds<ClientTransport>>,
    prover: Arc<FreshnessProver<ClientTransport>>,
    engines: EnginePool,
    rotation: AtomicUsize,
    renewal_cache: renewal::RenewalCache,
    clock: ClusterClock,
    wall_clock_step: parking_lot::Mutex<time::WallClockStep>,
    /// Set once a task keeps `clock` current.
    clock_start: tokio::sync::OnceCell<()>,
    /// Makes processes send the fresh balance reads of one height to different nodes.
    server_hasher: RandomState,
    repeat_budget: hedging::RepeatBudget,
    /// When every node was last asked for its height because an answer looked stale.
    last_refresh: tokio::sync::Mutex<Option<Instant>>,
}

impl Reader {
    /// Connections open on first use. `addresses` needs the nodes of `genesis` that are still members, or at least
    /// one later member. The reader learns the others from the epoch proofs.
    pub fn new(genesis: Arc<Genesis>, addresses: &impl ClientAddresses, token: &str) -> anyhow::Result<Self> {
        Self::from_epochs(EpochChain::new(genesis), None, addresses, token)
    }

    /// Like [`new`](Self::new), starting from known `epochs`. It passes each longer chain to `epoch_store`.
    pub fn from_epochs(
        epochs: EpochChain,
        epoch_store: Option<EpochStore>,
        addresses: &impl ClientAddresses,
        token: &str,
    ) -> anyhow::Result<Self> {
        let (addresses, committee) = (addresses.list_client_addresses(), epochs.get_latest().clone());
        let cluster = Arc::new(Cluster::new(epochs, epoch_store, addresses, token.to_owned()));
        // The address of an unknown node may lead to a later epoch, which the missing nodes have left.
        if cluster.list_configured_addresses(true).is_empty() {
            committee
                .iter_members()
                .try_for_each(|(_, member)| cluster.find_member_address(member).map(drop))?;
        }
        Ok(Self::from_cluster(cluster))
    }

    /// Returns a new reader with the same floor height and its own connections, whose tasks run on the runtime that
    /// first uses them. Its large replies do not delay this reader's.
    pub fn create_isolated_reader(&self) -> Self {
        Self::from_cluster(self.get_cluster().clone())
    }

    fn from_cluster(cluster: Arc<Cluster>) -> Self {
        let connections = Connections::new(cluster.clone());
        let transport = ClientTransport::new(connections.clone());
        let shared = Shared {
            connections,
            prover: FreshnessProver::new(transport.clone()),
            rounds: FreshnessRounds::new(transport),
            cluster,
            engines: EnginePool::default(),
            rotation: AtomicUsize::new(rand::random::<u16>().into()),
            server_hasher: RandomState::new(),
            repeat_budget: hedging::RepeatBudget::new(),
            clock: ClusterClock::new(),
            wall_clock_step: Default::default(),
            clock_start: Default::default(),
            last_refresh: Default::default(),
            renewal_cache: Default::default(),
        };
        Self {
            shared: Arc::new(shared),
            pinned_node: None,
            min_height: None,
            timeout: DEFAULT_TIMEOUT,
            account_queue: Arc::default(),
            entry_queue: Arc::default(),
        }
    }

    pub fn from_directory(directory: &impl ClientFiles) -> anyhow::Result<Self> {
        let (epochs, addresses, token) = directory.load_client_files()?;
        Self::from_epochs(epochs, Some(directory.create_epoch_store()), &addresses, &token)
    }

    /// Returns a reader that gets its answers only from `node`. It still verifies proofs, but believes that node about
    /// unknown accounts, signers and blocks.
    pub fn with_pinned_node(&self, node: NodeIndex) -> Self {
        Self {
            pinned_node: Some(node),
            account_queue: Arc::default(),
            entry_queue: Arc::default(),
            ..self.clone()
        }
    }

    pub(crate) fn get_engines(&self) -> &EnginePool {
        &self.shared.engines
    }

    pub fn is_pinned(&self) -> bool {
        self.pinned_node.is_some()
    }

    /// Returns a reader whose reads wait for `min_height`, which need not be final yet, instead of running a
    /// freshness round. With 0 it reads whatever the reachable nodes hold, at or above the floor height.
    pub fn with_min_height(&self, min_height: u64) -> Self {
        Self {
            min_height: Some(min_height),
            account_queue: Arc::default(),
            entry_queue: Arc::default(),
            ..self.clone()
        }
    }

    /// Returns a reader that gives up on each read after `timeout`. The default is 5.5 s.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, account_queue: Arc::default(), entry_queue: Arc::default(), ..self.clone() }
    }

    /// Changes the client-port address that later connections to `node` use, also for clones and submitters.
    /// Does nothing if no known epoch has `node`.
    pub fn set_node_address(&self, node: NodeIndex, address: String) {
        if let Some(name) = self.shared.cluster.read_member(node, |member| member.name.clone()) {
            self.set_named_address(&name, address);
        }
    }

    /// Like [`set_node_address`](Self::set_node_address), also for a node of an epoch that is not known yet.
    pub fn set_named_address(&self, name: &str, address: String) {
        self.shared.cluster.set_address(name, address);
    }

    pub fn get_genesis(&self) -> &Arc<Genesis> {
        &self.shared.cluster.genesis
    }

    /// Returns the scopes that `node` granted to the token in its last handshake, if there was one.
    pub fn get_token_scopes(&self, node: NodeIndex) -> Option<Scopes> {
        self.shared.cluster.token_scopes.read().get(&node).copied()
    }

    pub fn get_floor_height(&self) -> u64 {
        self.shared.cluster.get_floor_height()
    }

    /// Returns the header at the floor height, if this process has verified it.
    pub fn get_floor_header(&self) -> Option<Header> {
        let floor_height = self.get_floor_height();
        self.get_cluster()
            .get_latest_finality()
            .map(|proof| proof.header)
            .filter(|header| header.height >= floor_height)
    }

    /// Restores a floor height saved earlier. `height` must be final, or every read waits for it.
    pub fn raise_floor_height(&self, height: u64) {
        self.shared.cluster.raise_floor_height(height);
    }

    /// Returns the reply of `node`, **unverified** and without regard to the floor height.
    pub async fn query_node(&self, node: NodeIndex, query: Query) -> Result<QueryReply, ReadError> {
        timeout(self.timeout, self.shared.connections.send_query(node, self.min_height.unwrap_or(0), query))
            .await
            .map_err(|_| ReadError::Timeout(self.timeout))?
            .map_err(|error| self.make_node_error(node, error))
    }

    /// Returns the first reply of any node, **unverified**. For `Query::Status` and `Query::Reports`.
    pub async fn query_any_node(&self, query: Query) -> Result<QueryReply, ReadError> {
        self.query_nodes(self.get_min_height(), query, None, |_, reply| Ok(Verdict::Accept(reply))).await
    }

    /// Returns what `node` says about itself, **unverified**.
    pub async fn read_status(&self, node: NodeIndex) -> Result<NodeStatus, ReadError> {
        match self.query_node(node, Query::Status).await?.answer {
            Answer::Status(status) => Ok(*status),
            _ => Err(self.make_node_error(node, make_mismatch_error())),
        }
    }

    /// Fails once this process has verified two blocks that cannot be in one log. From then on every read and
    /// submission fails.
    pub fn check_log_unchanged(&self) -> Result<(), LogChange> {
        self.shared.cluster.check_log_unchanged()
    }

    /// Returns a reader with the same `min_height`, if any, that runs no freshness rounds.
    pub(crate) fn without_rounds(&self) -> Self {
        self.with_min_height(self.min_height.unwrap_or(0))
    }

    fn is_fresh(&self) -> bool {
        self.min_height.is_none()
    }

    pub(crate) fn get_cluster(&self) -> &Arc<Cluster> {
        &self.shared.cluster
    }

    pub(crate) fn get_connections(&self) -> &Arc<Connections> {
        &self.shared.connections
    }

    fn get_connection(&self, node: NodeIndex) -> Arc<NodeConnection> {
        self.shared.connections.get_connection(node)
    }

    fn get_min_height(&self) -> u64 {
        self.min_height.unwrap_or(0).max(self.get_floor_height())
    }
}

fn make_mismatch_error() -> NodeError {
    NodeError::InvalidReply("the answer does not match the query".into())
}

fn check_match(is_match: bool) -> Result<(), NodeError> {
    if is_match { Ok(()) } else { Err(make_mismatch_error()) }
}

fn check_min_height(height: u64, min_height: u64) -> Result<(), NodeError> {
    if height >= min_height {
        return Ok(());
    }
    Err(NodeError::InvalidReply(format!("height {height} is below min_height {min_height}")))
}
