//! The nodes' addresses and connections, which the readers and submitters of one process share. It finds the nodes again
//! after every known key or address has retired.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use attestlog_network::{
    ClientConnection, ConnectError, EpochStore, FrameReader, FrameSender, connect_client,
};
use attestlog_types::epoch::{EpochChain, EpochProof, Member};
use attestlog_types::holdings::LogStart;
use attestlog_types::token::is_version_1_token;
use attestlog_types::wire::{ClientRequest, Query, QueryReply, Scopes, ServerMessage, encode_frame};
use attestlog_types::{FinalityProof, IncarnationId, NodeIndex, PublicKey, VerifyError};
use futures_util::future::join_all;
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::NodeError;
use crate::peer::{Peer, compare_head, confirm_committee, fetch_links};
use crate::verifier::{ProofVerifier, is_same_committee};

const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
/// The shortest time between two searches at one address.
const SEARCH_INTERVAL: Duration = Duration::from_millis(500);
/// Gives the connections that are being opened to other nodes time to succeed.
const ISOLATION_DELAY: Duration = Duration::from_millis(200);

/// The connections to nodes of the client's incarnation.
type OpenSenders = Mutex<Vec<(IncarnationId, FrameSender)>>;

pub(crate) struct Cluster {
    pub verifier: Arc<ProofVerifier>,
    /// When each address was last asked for later links. It is locked during the request.
    search_times: Mutex<HashMap<String, Arc<tokio::sync::Mutex<Option<Instant>>>>>,
    senders: Arc<OpenSenders>,
    /// Client-port addresses by node name. They take precedence over those in an epoch's configuration.
    addresses: RwLock<BTreeMap<String, String>>,
    token: String,
    /// What each node granted to `token` in its last handshake.
    pub token_scopes: RwLock<HashMap<NodeIndex, Scopes>>,
    /// The oldest block that each node has last stated, unless its log begins at height 1.
    pub oldest_headers: Mutex<HashMap<NodeIndex, LogStart>>,
}

impl Cluster {
    pub fn new(
        epochs: EpochChain,
        epoch_store: Option<EpochStore>,
        addresses: BTreeMap<String, String>,
        token: String,
    ) -> Self {
        let senders = Arc::<OpenSenders>::default();
        let open_senders = senders.clone();
        let handle_change = move |epochs: &EpochChain| {
            // Their nodes have missed the recovery, and must get no envelope.
            let mut senders = open_senders.lock();
            senders.extract_if(.., |(id, _)| *id != epochs.get_incarnation()).for_each(|(_, it)| it.close());
            if let Some((store, runtime)) =
                epoch_store.clone().zip(tokio::runtime::Handle::try_current().ok())
                && epochs.check_checkpoint_reached().is_ok()
            {
                let epochs = epochs.clone();
                runtime.spawn_blocking(move || store(&epochs));
            }
        };
        Self {
            verifier: ProofVerifier::with_listener(epochs, Some(Arc::new(handle_change))).into(),
            search_times: Default::default(),
            senders,
            addresses: RwLock::new(addresses),
            token,
            token_scopes: Default::default(),
            oldest_headers: Default::default(),
        }
    }

    pub fn get_latest_finality(&self) -> Option<Arc<FinalityProof>> {
        self.verifier.get_head()
    }

    pub fn subscribe_to_epochs(&self) -> watch::Receiver<EpochChain> {
        self.verifier.subscribe_to_epochs()
    }

    /// Like `ProofVerifier::verify_finality`, but fails once the log has changed.
    pub fn verify_finality(&self, proof: &mut FinalityProof) -> Result<(), NodeError> {
        self.verifier.verify_finality(proof)?;
        Ok(self.verifier.check_head_survived()?)
    }

    pub fn set_address(&self, name: &str, address: String) {
        self.addresses.write().insert(name.into(), address);
    }

    /// Returns the configured addresses. With `are_new`, only those of nodes that no known epoch has.
    pub fn list_configured_addresses(&self, are_new: bool) -> Vec<String> {
        let (epochs, addresses) = (self.verifier.get_epochs(), self.addresses.read());
        let selected =
            addresses.iter().filter(|(name, _)| !are_new || epochs.find_member_by_name(name).is_none());
        selected.map(|(_, address)| address.clone()).collect()
    }

    /// Returns the client-port address and the key of `member`.
    pub fn find_member_address(&self, member: &Member) -> Result<(String, PublicKey), NodeError> {
        let configured = self.addresses.read().get(&member.name).cloned();
        let address = configured.or_else(|| Some(member.addresses.as_ref()?.client.clone()));
        let describe_error =
            || NodeError::Unreachable(format!("the addresses have no node named {:?}", member.name));
        Ok((address.ok_or_else(describe_error)?, member.public_key))
    }

    fn find_node_address(&self, node: NodeIndex) -> Result<(String, PublicKey), NodeError> {
        let epochs = self.verifier.get_epochs();
        let member = epochs.find_member(node);
        self.find_member_address(
            member.ok_or_else(|| NodeError::Unreachable(format!("no epoch has node {node}")))?,
        )
    }

    pub async fn connect_address(
        &self,
        address: &str,
        key: PublicKey,
    ) -> Result<ClientConnection, ConnectError> {
        connect_client(address, key, self.verifier.get_genesis().get_cluster_id(), &self.token).await
    }

    /// Connects to `node`, whatever its incarnation. A failure can mean that it has a new key or has left, so that starts
    /// a search for later links.
    pub async fn open_connection(self: &Arc<Self>, node: NodeIndex) -> Result<ClientConnection, NodeError> {
        let connect = async {
            let (address, key) = self.find_node_address(node)?;
            let result = self.connect_address(&address, key).await;
            if let Err(error @ ConnectError::WrongKey { .. }) = &result {
                self.search_links(vec![address.clone()]).await;
                if self.find_node_address(node).is_ok_and(|(_, new_key)| new_key != key) {
                    return Err(NodeError::Unreachable(error.to_string()));
                }
            }
            let connection = result.map_err(|error| NodeError::from_connect_error(&address, &error))?;
            // A rollback of every disk needs no recovery, but it closes every connection.
            if connection.incarnation == self.verifier.get_incarnation() && self.is_isolated() {
                compare_head(&Address(self, &address)).await?;
            }
            Ok(connection)
        };
        let result = connect.await;
        if let Ok(connection) = &result {
            self.token_scopes.write().insert(node, connection.scopes);
            let mut senders = self.senders.lock();
            senders.retain(|(_, sender)| !sender.is_closed());
            senders.push((connection.incarnation, connection.sender.clone()));
        } else if self.is_isolated() {
            let cluster = self.clone();
            tokio::spawn(async move {
                sleep(ISOLATION_DELAY).await;
                if cluster.is_isolated() {
                    cluster.search_links(cluster.list_configured_addresses(false)).await;
                }
                if cluster.is_isolated() {
                    cluster.verifier.record_missing_quorum();
                }
            });
        }
        result
    }

    /// Has `node` run the client's first round, unless that is done. No receipt counts before it.
    pub async fn ensure_started(&self, node: NodeIndex) -> Result<(), NodeError> {
        if self.verifier.is_started(true) {
            return Ok(());
        }
        Box::pin(confirm_committee(&Address(self, &self.find_node_address(node)?.0))).await
    }

    /// Returns a connection for envelopes, also without a quorum. Its log holds the verified head. It closes at a recovery.
    pub async fn connect_node(self: &Arc<Self>, node: NodeIndex) -> Result<ClientConnection, NodeError> {
        let connection = self.open_connection(node).await?;
        self.ensure_started(node).await.ok();
        self.check_incarnation(node, connection.incarnation)?;
        self.verifier.check_head_survived()?;
        Ok(connection)
    }

    /// A node keeps its `incarnation` while it runs. If that is another than this client's, nothing that it says counts,
    /// and this asks it for the proof of its recovery.
    pub fn check_incarnation(
        self: &Arc<Self>,
        node: NodeIndex,
        incarnation: IncarnationId,
    ) -> Result<(), NodeError> {
        if incarnation == self.verifier.get_incarnation() {
            return Ok(());
        }
        self.verifier.check_not_left(incarnation)?;
        self.start_search(vec![self.find_node_address(node)?.0]);
        Err(NodeError::Unreachable(format!(
            "it is in incarnation {incarnation}, which this client enters only after a round of a quorum with current \
             keys, or with that incarnation's checkpoint"
        )))
    }

    /// A node announces each epoch on its connections, so only a client without any has to search.
    fn is_isolated(&self) -> bool {
        let incarnation = self.verifier.get_incarnation();
        self.senders.lock().iter().all(|(id, sender)| *id != incarnation || sender.is_closed())
    }

    /// Handles `ServerMessage::Epoch` from `node`.
    pub async fn handle_epoch_notice(
        &self,
        node: NodeIndex,
        proof: Arc<EpochProof>,
    ) -> Result<(), NodeError> {
        let mut epochs = self.verifier.get_epochs();
        match epochs.append_proof(proof) {
            Ok(_) if epochs.check_checkpoint_reached().is_ok() => self.verifier.extend_epochs(&epochs),
            Ok(_) | Err(VerifyError::UnknownEpoch { .. }) => {
                fetch_links(&Address(self, &self.find_node_address(node)?.0)).await?
            }
            Err(error @ VerifyError::ConflictingBoundaries { .. }) => {
                tracing::error!(
                    "{error}; compare the checkpoint of `attestlog epoch status` with the published one"
                );
                return Err(error.into());
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Runs `search_links` in the background, for those of `addresses` that are due.
    pub fn start_search(self: &Arc<Self>, mut addresses: Vec<String>) {
        let times = self.search_times.lock();
        addresses.retain(|address| {
            times.get(address).is_none_or(|time| time.try_lock().is_ok_and(|it| is_due(*it)))
        });
        if !addresses.is_empty() {
            let cluster = self.clone();
            tokio::spawn(async move { cluster.search_links(addresses).await });
        }
    }

    /// Asks `addresses` for later epochs and recoveries, except those that were asked recently. Waits for a search in
    /// progress, and ends at a later committee.
    pub async fn search_links(&self, addresses: Vec<String>) {
        let search_address = |address: String| async move {
            let last_time = self.search_times.lock().entry(address.clone()).or_default().clone();
            let mut last_time = last_time.lock().await;
            if is_due(*last_time) {
                match fetch_links(&Address(self, &address)).await {
                    Err(error @ NodeError::InvalidReply(_)) => tracing::warn!("{address}: {error}"),
                    Err(error) => tracing::debug!(address, %error, "cannot fetch epoch proofs"),
                    Ok(()) => {}
                }
                *last_time = Some(Instant::now());
            }
        };
        let (mut epochs, committee) = (self.subscribe_to_epochs(), self.verifier.get_committee());
        let has_advanced = |epochs: &EpochChain| !is_same_committee(epochs.get_latest(), &committee);
        tokio::select! {
            _ = join_all(addresses.into_iter().map(search_address)) => {}
            () = async { drop(epochs.wait_for(has_advanced).await) } => {}
        }
    }
}

fn is_due(search_time: Option<Instant>) -> bool {
    search_time.is_none_or(|time| time.elapsed() >= SEARCH_INTERVAL)
}

/// Whoever listens at an address. Proofs need no trusted server, so any key will do, unless the handshake would disclose
/// the token to its holder.
struct Address<'a>(&'a Cluster, &'a str);

impl Peer for Address<'_> {
    fn get_verifier(&self) -> &ProofVerifier {
        &self.0.verifier
    }

    async fn send_request(&self, _: u64, query: Query) -> Result<QueryReply, NodeError> {
        let Self(cluster, address) = *self;
        let committee = cluster.verifier.get_committee();
        let mut members = committee.get_nodes().filter_map(|node| cluster.find_node_address(node).ok());
        let key = members.find(|(other, _)| other == address).map_or(PublicKey([0; 32]), |(_, key)| key);
        let request = async {
            let connection = match cluster.connect_address(address, key).await {
                Err(ConnectError::WrongKey { actual, .. }) if !is_version_1_token(&cluster.token) => {
                    cluster.connect_address(address, actual).await
                }
                result => result,
            };
            send_single_query(
                connection.map_err(|error| NodeError::from_connect_error(address, &error))?,
                query,
            )
            .await
        };
        let describe_timeout =
            |_| NodeError::Unreachable(format!("{address} did not answer in {FETCH_TIMEOUT:?}"));
        timeout(FETCH_TIMEOUT, request).await.map_err(describe_timeout)?
    }
}

/// Returns the unverified reply to `query`, and closes `connection`. It has no timeout.
pub(crate) async fn send_single_query(
    mut connection: ClientConnection,
    query: Query,
) -> Result<QueryReply, NodeError> {
    let frame = encode_frame(&ClientRequest::Query { request_id: 0, min_height: 0, query });
    connection.sender.send(frame).map_err(|error| NodeError::Unreachable(error.to_string()))?;
    loop {
        if let ServerMessage::Reply { reply, .. } = read_message(&mut connection.reader).await? {
            return Ok(*reply?);
        }
    }
}

/// Cancel safe.
pub(crate) async fn read_message(reader: &mut FrameReader) -> Result<ServerMessage, NodeError> {
    let frame = reader.read_frame().await.map_err(|error| NodeError::Unreachable(error.to_string()))?;
    borsh::from_slice(&frame).map_err(|error| NodeError::InvalidReply(error.to_string()))
}
