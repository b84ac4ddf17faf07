//! Follows the cluster's epochs, and finds them again after every known key or address has retired.

use std::sync::Arc;
use std::time::Duration;

use attestlog_network::{ClientConnection, ConnectError, connect_client};
use attestlog_types::epoch::{Checkpoint, EpochChain, EpochProof, Member};
use attestlog_types::token::is_version_1_token;
use attestlog_types::wire::{Answer, ClientRequest, Query, QueryReply, ServerMessage, encode_frame};
use attestlog_types::{Committee, FinalityProof, Hash, NodeIndex, PublicKey, VerifyError};
use futures_util::future::join_all;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::{Cluster, read_message};
use crate::NodeError;

const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
/// The shortest time between two searches at one address.
const SEARCH_INTERVAL: Duration = Duration::from_millis(500);
/// Gives the connections that are being opened to other nodes time to succeed.
const ISOLATION_DELAY: Duration = Duration::from_millis(200);

impl Cluster {
    pub fn get_epochs(&self) -> EpochChain {
        self.epochs.borrow().clone()
    }

    pub fn get_committee(&self) -> Arc<Committee> {
        self.epochs.borrow().get_latest().clone()
    }

    pub fn get_epoch(&self) -> u64 {
        self.epochs.borrow().get_latest().epoch
    }

    pub fn subscribe_to_epochs(&self) -> watch::Receiver<EpochChain> {
        self.epochs.subscribe()
    }

    /// Applies `read` to `node` as of its last epoch.
    pub fn read_member<T>(&self, node: NodeIndex, read: impl FnOnce(&Member) -> T) -> Option<T> {
        self.epochs.borrow().find_member(node).map(read)
    }

    pub fn require_checkpoint(&self, checkpoint: Checkpoint) -> Result<(), VerifyError> {
        let mut result = Ok(());
        self.epochs.send_modify(|epochs| result = epochs.require_checkpoint(checkpoint));
        result
    }

    /// Verifies and adopts `proofs`. An invalid one keeps those before it.
    pub async fn add_epoch_proofs(self: &Arc<Self>, proofs: Vec<Arc<EpochProof>>) -> Result<(), NodeError> {
        let mut candidate = self.get_epochs();
        let previous_epoch = candidate.get_latest().epoch;
        let result = extend_epochs(&mut candidate, &proofs, self.get_latest_finality().as_deref());
        if candidate.get_latest().epoch > previous_epoch {
            // Boxed, since it is rare and would enlarge the future of every read.
            Box::pin(self.check_new_boundary(candidate.clone())).await?;
            self.adopt_epoch_proofs(candidate.get_proofs(previous_epoch))?;
        }
        Ok(result?)
    }

    fn adopt_epoch_proofs(&self, proofs: &[Arc<EpochProof>]) -> Result<(), VerifyError> {
        let (mut result, head) = (Ok(()), self.get_latest_finality());
        let has_advanced = self.epochs.send_if_modified(|epochs| {
            let previous_epoch = epochs.get_latest().epoch;
            result = extend_epochs(epochs, proofs, head.as_deref());
            epochs.get_latest().epoch > previous_epoch
        });
        if has_advanced {
            let epochs = self.get_epochs();
            tracing::debug!(checkpoint = %epochs.get_checkpoint(), "the cluster is in a new epoch");
            // Proofs below a checkpoint may belong to a second history.
            if let Some(store) =
                self.epoch_store.clone().filter(|_| epochs.check_checkpoint_reached().is_ok())
            {
                tokio::task::spawn_blocking(move || store(&epochs));
            }
        }
        result
    }

    /// Handles `ServerMessage::Epoch` from `node`.
    pub async fn handle_epoch_notice(
        self: &Arc<Self>,
        node: NodeIndex,
        proof: Arc<EpochProof>,
    ) -> Result<(), NodeError> {
        if proof.boundary.epoch > self.get_epoch() {
            return self.fetch_epochs(&self.find_node_address(node)?.0).await;
        }
        self.add_epoch_proofs(vec![proof]).await
    }

    /// Adopts the proofs that the node at `address` holds.
    pub async fn fetch_epochs(self: &Arc<Self>, address: &str) -> Result<(), NodeError> {
        loop {
            let (epoch, keys) = (self.get_epoch(), self.find_expected_key(address));
            let fetch = fetch_epoch_proofs(address, keys, self.genesis.get_cluster_id(), &self.token, epoch);
            let proofs = fetch.await?;
            // A reply holds a limited number. The others came from this call only if it made progress.
            let is_last_page = proofs.last().is_none_or(|proof| proof.boundary.epoch < epoch);
            self.add_epoch_proofs(proofs).await?;
            if is_last_page {
                return Ok(());
            }
        }
    }

    /// Asks `addresses` for later epochs, except those that were asked recently. Waits for a search in progress.
    pub async fn search_epochs(self: &Arc<Self>, addresses: Vec<String>) {
        let search_address = async |address: String| {
            let last_time = self.search_times.lock().entry(address.clone()).or_default().clone();
            let mut last_time = last_time.lock().await;
            if last_time.is_none_or(|time| time.elapsed() >= SEARCH_INTERVAL) {
                if let Err(error) = self.fetch_epochs(&address).await {
                    tracing::debug!(address, %error, "cannot fetch epoch proofs");
                }
                *last_time = Some(Instant::now());
            }
        };
        let (mut epochs, epoch) = (self.subscribe_to_epochs(), self.get_epoch());
        let has_advanced = |epochs: &EpochChain| {
            epochs.get_latest().epoch > epoch && epochs.check_checkpoint_reached().is_ok()
        };
        tokio::select! {
            _ = join_all(addresses.into_iter().map(search_address)) => {}
            () = async { drop(epochs.wait_for(has_advanced).await) } => {}
        }
    }

    /// A node announces each epoch on its connections, so only a client without any has to search.
    pub(super) fn has_open_connection(&self) -> bool {
        self.latest_senders.lock().values().any(|sender| !sender.is_closed())
    }

    pub(super) async fn search_if_isolated(self: Arc<Self>) {
        sleep(ISOLATION_DELAY).await;
        if !self.has_open_connection() {
            self.search_epochs(self.list_configured_addresses(false)).await;
        }
    }

    /// Returns the configured addresses. With `are_new`, only those of nodes that no known epoch has.
    pub fn list_configured_addresses(&self, are_new: bool) -> Vec<String> {
        let epochs = self.get_epochs();
        let is_known = |name| epochs.get_committees().iter().rev().any(|it| it.find_node(name).is_some());
        let addresses = self.addresses.read();
        let selected = addresses.iter().filter(|(name, _)| !(are_new && is_known(name)));
        selected.map(|(_, address)| address.clone()).collect()
    }

    fn find_expected_key(&self, address: &str) -> PublicKey {
        let mut members =
            self.get_committee().get_nodes().filter_map(|node| self.find_node_address(node).ok());
        members.find(|(other, _)| other == address).map_or(PublicKey([0; 32]), |(_, key)| key)
    }
}

/// Appends `proofs` to `epochs`, unless the verified `head` shows that a restore has dropped them.
fn extend_epochs(
    epochs: &mut EpochChain,
    proofs: &[Arc<EpochProof>],
    head: Option<&FinalityProof>,
) -> Result<(), VerifyError> {
    let previous_epoch = epochs.get_latest().epoch;
    let result = epochs.append_proofs(proofs.iter().cloned());
    // A node may have kept the proof of a boundary that a restore replaced. If the proofs retire the keys
    // that certified `head`, they count nevertheless, because those keys may have forged it.
    if let Some(head) = head
        && epochs.get_proof(previous_epoch).is_some_and(|proof| proof.contradicts_header(&head.header))
        && (epochs.check_current_keys(head.header.epoch).is_ok()
            || head.header.timestamp_us > epochs.get_latest().get_base_header().timestamp_us
                && has_current_signers(epochs, head))
    {
        epochs.truncate_epochs(previous_epoch);
        return Err(VerifyError::InvalidEpochProof { epoch: previous_epoch });
    }
    if let Err(error @ VerifyError::ConflictingBoundaries { .. }) = &result {
        tracing::error!("{error}; compare the checkpoint of `attestlog epoch status` with the published one");
    }
    result
}

/// Returns whether those signers of the verified `proof` whose keys are still current include a correct verifier.
pub(crate) fn has_current_signers(epochs: &EpochChain, proof: &FinalityProof) -> bool {
    let (latest, committee) = (epochs.get_latest(), epochs.get_committee(proof.get_certified_header().epoch));
    let has_current_key = |node: &NodeIndex| {
        let members = committee.and_then(|it| it.find_member(*node)).zip(latest.find_member(*node));
        members.is_some_and(|(earlier, current)| earlier.public_key == current.public_key)
    };
    let signers = proof.certificate.iter().flat_map(|it| it.iter_signers()).filter(has_current_key);
    latest.is_blocking(signers.map(|node| latest.get_stake(node)).sum())
}

/// Returns the **unverified** proofs from the one that ends `from_epoch`. Proofs need no trusted server, so this
/// also accepts another key than `expected_key`, unless the handshake would disclose `token` to its holder.
async fn fetch_epoch_proofs(
    address: &str,
    expected_key: PublicKey,
    cluster_id: Hash,
    token: &str,
    from_epoch: u64,
) -> Result<Vec<Arc<EpochProof>>, NodeError> {
    let fetch = async {
        let connection = match connect_client(address, expected_key, cluster_id, token).await {
            Err(ConnectError::WrongKey { actual, .. }) if !is_version_1_token(token) => {
                connect_client(address, actual, cluster_id, token).await
            }
            result => result,
        };
        let connection = connection.map_err(|error| NodeError::from_connect_error(address, &error))?;
        match send_single_query(connection, Query::EpochProofs { from_epoch }).await?.answer {
            Answer::EpochProofs(proofs) => Ok(proofs),
            _ => Err(NodeError::InvalidReply("expected epoch proofs".into())),
        }
    };
    let describe_timeout =
        |_| NodeError::Unreachable(format!("{address} sent no epoch proofs in {FETCH_TIMEOUT:?}"));
    timeout(FETCH_TIMEOUT, fetch).await.map_err(describe_timeout)?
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
