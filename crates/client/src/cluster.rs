//! What the readers and submitters of one process share.

mod epochs;
mod replaced_epoch;

use std::cmp;
use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use attestlog_network::{
    ClientConnection, ConnectError, EpochStore, FrameReader, FrameSender, connect_client,
};
use attestlog_types::epoch::{EpochChain, Member};
use attestlog_types::holdings::LogStart;
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryError, QueryReply, Scopes, ServerMessage};
use attestlog_types::{
    Currency, CurrencySource, FinalityProof, Genesis, Header, NodeIndex, PublicKey, VerifyError,
};
use parking_lot::RwLock;
use tokio::sync::watch;
use tokio::time::Instant;

pub(crate) use epochs::{has_current_signers, send_single_query};

use crate::finality_verifier::FinalityVerifier;
use crate::reader::{Connections, HeaderPresence};
use crate::{LogChange, NodeError};

pub(crate) struct Cluster {
    pub genesis: Arc<Genesis>,
    /// Currencies never change, so no entry becomes stale.
    pub currencies: parking_lot::Mutex<HashMap<CurrencySource, Option<Currency>>>,
    epochs: watch::Sender<EpochChain>,
    epoch_store: Option<EpochStore>,
    /// When each address was last asked for later epochs. It is locked during the request.
    search_times: parking_lot::Mutex<HashMap<String, Arc<tokio::sync::Mutex<Option<Instant>>>>>,
    /// Of the latest connection to each node.
    latest_senders: parking_lot::Mutex<HashMap<NodeIndex, FrameSender>>,
    /// Client-port addresses by node name. They take precedence over those in an epoch's configuration.
    addresses: RwLock<BTreeMap<String, String>>,
    token: String,
    /// What each node granted to `token` in its last handshake.
    pub token_scopes: RwLock<HashMap<NodeIndex, Scopes>>,
    /// The oldest block that each node has last stated, unless its log begins at height 1.
    pub oldest_headers: parking_lot::Mutex<HashMap<NodeIndex, LogStart>>,
    verifier: FinalityVerifier,
    /// The floor height that the caller has restored. Verified proofs raise the floor height above it.
    floor_height: AtomicU64,
    /// The highest certified header verified so far. It has no descendants.
    latest_finality: watch::Sender<Option<Arc<FinalityProof>>>,
    /// Set for good once two valid proofs conflict.
    log_change: OnceLock<LogChange>,
    /// Held by the task of `start_epoch_check`.
    epoch_check_lock: Arc<tokio::sync::Mutex<()>>,
    boundary_check: replaced_epoch::BoundaryCheck,
    /// Held by the task of `start_header_check`.
    header_check_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Cluster {
    pub fn new(
        epochs: EpochChain,
        epoch_store: Option<EpochStore>,
        addresses: BTreeMap<String, String>,
        token: String,
    ) -> Self {
        let addresses = RwLock::new(addresses);
        Self {
            currencies: Default::default(),
            genesis: epochs.get_genesis().clone(),
            epochs: watch::Sender::new(epochs),
            epoch_store,
            search_times: Default::default(),
            latest_senders: Default::default(),
            addresses,
            token,
            token_scopes: Default::default(),
            oldest_headers: Default::default(),
            verifier: Default::default(),
            floor_height: AtomicU64::new(0),
            latest_finality: watch::Sender::new(None),
            log_change: OnceLock::new(),
            epoch_check_lock: Arc::default(),
            boundary_check: Default::default(),
            header_check_lock: Arc::default(),
        }
    }

    pub fn set_address(&self, name: &str, address: String) {
        self.addresses.write().insert(name.into(), address);
    }

    /// Returns the client-port address and the key of `member`.
    pub fn find_member_address(&self, member: &Member) -> Result<(String, PublicKey), NodeError> {
        let configured = self.addresses.read().get(&member.name).cloned();
        match configured.or_else(|| Some(member.addresses.as_ref()?.client.clone())) {
            Some(address) => Ok((address, member.public_key)),
            None => {
                Err(NodeError::Unreachable(format!("the addresses have no node named {:?}", member.name)))
            }
        }
    }

    fn find_node_address(&self, node: NodeIndex) -> Result<(String, PublicKey), NodeError> {
        let member = self.read_member(node, Member::clone);
        self.find_member_address(
            &member.ok_or_else(|| NodeError::Unreachable(format!("no epoch has node {node}")))?,
        )
    }

    pub async fn connect_address(
        &self,
        address: &str,
        key: PublicKey,
    ) -> Result<ClientConnection, ConnectError> {
        connect_client(address, key, self.genesis.get_cluster_id(), &self.token).await
    }

    /// A failure can mean that `node` has a new key or has left, so it starts a search for later epochs.
    pub async fn connect_node(self: &Arc<Self>, node: NodeIndex) -> Result<ClientConnection, NodeError> {
        let error = match self.find_node_address(node) {
            Ok((address, key)) => match self.connect_address(&address, key).await {
                Ok(connection) => {
                    self.token_scopes.write().insert(node, connection.scopes);
                    self.latest_senders.lock().insert(node, connection.sender.clone());
                    return Ok(connection);
                }
                Err(error @ ConnectError::WrongKey { .. }) => {
                    self.search_epochs(vec![address.clone()]).await;
                    match self.find_node_address(node) {
                        Ok((_, new_key)) if new_key != key => NodeError::Unreachable(error.to_string()),
                        _ => {
                            self.start_epoch_check();
                            NodeError::from_connect_error(&address, &error)
                        }
                    }
                }
                Err(error) => NodeError::from_connect_error(&address, &error),
            },
            Err(error) => error,
        };
        if !self.has_open_connection() {
            tokio::spawn(self.clone().search_if_isolated());
        }
        Err(error)
    }

    /// Verifies `proof` without trusting retired keys, and does not raise the floor height.
    pub fn check_finality(self: &Arc<Self>, proof: &mut FinalityProof) -> Result<(), VerifyError> {
        let epochs = self.get_epochs();
        let result =
            self.verifier.verify_proof(&epochs, proof, |header| epochs.check_certifying_keys(header));
        // A proof from before the boundary fails whenever it needs a link, and says nothing about a restore.
        let is_recent =
            proof.get_certified_header().timestamp_us > epochs.get_latest().get_base_header().timestamp_us;
        if result.is_err() && is_recent {
            self.start_epoch_check();
        }
        result
    }

    /// Like `check_finality`, for a certified header that a blocking set of the latest committee has confirmed.
    pub fn accept_confirmed_finality(&self, proof: &mut FinalityProof) -> Result<(), VerifyError> {
        self.verifier.verify_proof(&self.get_epochs(), proof, |_| Ok(()))
    }

    /// Verifies `proof` and raises the floor height to its certified header. Afterwards `proof` holds a valid
    /// certificate, which may be another than it arrived with.
    pub fn verify_finality(self: &Arc<Self>, proof: &mut FinalityProof) -> Result<(), NodeError> {
        self.check_finality(proof)?;
        let header = *proof.get_certified_header();
        let mut result = Ok(());
        self.latest_finality.send_if_modified(|latest| {
            if let Some(latest) = latest {
                result = self.compare_headers(&latest.header, &header);
            }
            let is_higher = latest.as_ref().is_none_or(|latest| latest.header.height < header.height);
            let is_adopted = is_higher && result.is_ok() && self.log_change.get().is_none();
            if is_adopted {
                let certificate = proof.certificate.clone();
                *latest = Some(Arc::new(FinalityProof { header, descendants: Vec::new(), certificate }));
            }
            is_adopted
        });
        self.check_log_unchanged()?;
        result
    }

    /// Records a log change if the final headers `known` and `other` cannot be in one chain. Timestamps rise
    /// with the height, which exposes the new blocks of a restored log while it is still shorter.
    ///
    /// If `other` is the older one, its node has probably missed a restore, and must not stop this process. That fails,
    /// and the verifiers are asked about `known`, which may have been dated ahead.
    fn compare_headers(self: &Arc<Self>, known: &Header, other: &Header) -> Result<(), NodeError> {
        let is_consistent = match other.height.cmp(&known.height) {
            cmp::Ordering::Equal => other == known,
            order => other.timestamp_us.cmp(&known.timestamp_us) == order,
        };
        if !is_consistent && other.timestamp_us < known.timestamp_us {
            self.start_header_check(*known);
            return Err(describe_replaced_log(other.height));
        } else if !is_consistent {
            self.record_log_change(LogChange::Replaced { height: known.height });
        }
        Ok(())
    }

    /// Records a log change if the verifiers contradict `known`. It runs in the background, unless it is running.
    fn start_header_check(self: &Arc<Self>, known: Header) {
        if let Ok(runtime) = tokio::runtime::Handle::try_current()
            && let Ok(guard) = self.header_check_lock.clone().try_lock_owned()
        {
            let connections = Connections::new(self.clone());
            runtime.spawn(async move {
                if connections.find_header_in_log(&known).await == Some(HeaderPresence::Contradicted) {
                    connections.cluster.record_log_change(LogChange::Replaced { height: known.height });
                }
                tokio::time::sleep(replaced_epoch::CHECK_INTERVAL).await;
                drop(guard);
            });
        }
    }

    fn record_log_change(&self, change: LogChange) {
        if self.log_change.set(change).is_ok() {
            tracing::error!("{change}; this process refuses reads and submissions until it is restarted");
        }
    }

    /// Checks a node's `reply` to `create_header_query(known)`. A restore closes every connection, so each new
    /// one is checked once, before its proofs can replace `known` as the latest header.
    pub fn check_header_reply(
        self: &Arc<Self>,
        known: &Header,
        reply: Result<QueryReply, NodeError>,
    ) -> Result<(), NodeError> {
        match reply.map(|reply| reply.answer) {
            Ok(Answer::Finality(proof)) if proof.header == *known => {}
            Ok(Answer::Finality(mut proof)) if proof.header.height == known.height => {
                self.check_finality(&mut proof)?;
                self.compare_headers(known, &proof.header)?;
            }
            Ok(_) => {
                return Err(NodeError::InvalidReply(format!(
                    "expected the header of height {}",
                    known.height
                )));
            }
            // The node lacks that block, or the token cannot read.
            Err(NodeError::Query(
                QueryError::Pruned(_) | QueryError::Unavailable(_) | QueryError::Forbidden,
            )) => {}
            Err(error) => return Err(error),
        }
        Ok(self.check_log_unchanged()?)
    }

    pub fn check_log_unchanged(&self) -> Result<(), LogChange> {
        self.log_change.get().map_or(Ok(()), |change| Err(*change))
    }

    pub fn get_latest_finality(&self) -> Option<Arc<FinalityProof>> {
        self.latest_finality.borrow().clone()
    }

    pub fn subscribe_to_finality(&self) -> watch::Receiver<Option<Arc<FinalityProof>>> {
        self.latest_finality.subscribe()
    }

    /// Returns the height of the latest finality proof. Unlike the floor height, callers cannot raise it.
    pub fn get_verified_height(&self) -> u64 {
        self.latest_finality.borrow().as_ref().map_or(0, |proof| proof.header.height)
    }

    pub fn get_floor_height(&self) -> u64 {
        self.floor_height.load(Ordering::SeqCst).max(self.get_verified_height())
    }

    pub fn raise_floor_height(&self, height: u64) {
        self.floor_height.fetch_max(height, Ordering::SeqCst);
    }
}

pub(crate) fn describe_replaced_log(height: u64) -> NodeError {
    NodeError::InvalidReply(format!("its block at height {height} is of a log that a restore has replaced"))
}

/// Transient, since the verifiers may still be adopting that node's blocks after a recovery.
pub(crate) fn describe_unreached_height(height: u64) -> NodeError {
    NodeError::Unreachable(format!(
        "it has a block at height {height}, which a quorum of verifiers has not reached, as after a restore that it missed"
    ))
}

/// Returns the query for `check_header_reply`. Send it with `known.height` as `min_height`.
pub(crate) fn create_header_query(known: &Header) -> Query {
    Query::Finality(BlockSelector::Height(known.height))
}

/// Cancel safe.
pub(crate) async fn read_message(reader: &mut FrameReader) -> Result<ServerMessage, NodeError> {
    let frame = reader.read_frame().await.map_err(|error| NodeError::Unreachable(error.to_string()))?;
    borsh::from_slice(&frame).map_err(|error| NodeError::InvalidReply(error.to_string()))
}
