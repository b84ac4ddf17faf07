//! The transport over the nodes' client ports, and the reads that name a node.

mod connection;
mod connections;
mod rounds;

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use attestlog_network::{ClientAddresses, ClientFiles, EpochStore};
use attestlog_types::epoch::EpochChain;
use attestlog_types::freshness_proof::FreshnessProof;
use attestlog_types::holdings::LogStart;
use attestlog_types::wire::{
    Answer, LookupAnswer, NodeStatus, Query, QueryError, QueryReply, RelayedAnswer, Scopes,
};
use attestlog_types::{Committee, FinalityProof, Genesis, NodeIndex, TransferId};
use rand::seq::SliceRandom;
use tokio::time::{Instant, timeout};

use super::hedging::{HedgeSchedule, RepeatBudget};
use super::lookup::count_partitions;
use super::renewal::RenewalCache;
use super::time::TimeFollower;
use super::{Candidates, ReadPlan, ReadRequest, Reader, Transport};
use crate::cluster::Cluster;
use crate::freshness::Round;
use crate::reply_delays::add_tolerance;
use crate::submitter::pool::EnginePool;
use crate::verifier::{Evidence, KnownBlockCache, KnownBlocks, ReplySource, make_mismatch_error};
use crate::{FreshnessError, FreshnessProver, FreshnessRounds, NodeError, ReadError};
pub(crate) use connections::Connections;
use rounds::ClientTransport;

/// The connections of a [`Reader`] to the nodes' client ports.
pub struct NodeTransport {
    pub(super) connections: Arc<Connections>,
    rounds: Arc<FreshnessRounds<ClientTransport>>,
    prover: Arc<FreshnessProver<ClientTransport>>,
    engines: EnginePool,
    rotation: AtomicUsize,
    /// Makes processes send the fresh balance reads of one height to different nodes.
    server_hasher: RandomState,
    repeat_budget: RepeatBudget,
    known_blocks: KnownBlockCache,
    pub(super) renewal_cache: RenewalCache,
    pub(super) time_follower: TimeFollower,
}

impl Reader {
    /// Connections open on first use. `addresses` needs the nodes of `genesis` that are still members, or at least
    /// one later member. The reader learns the others from the epoch proofs.
    pub fn new(genesis: Arc<Genesis>, addresses: &impl ClientAddresses, token: &str) -> anyhow::Result<Self> {
        Self::from_epochs(EpochChain::new(genesis), None, addresses, token)
    }

    /// Like [`new`](Self::new), starting from known `epochs`. It passes each later chain to `epoch_store`.
    pub fn from_epochs(
        epochs: EpochChain,
        epoch_store: Option<EpochStore>,
        addresses: &impl ClientAddresses,
        token: &str,
    ) -> anyhow::Result<Self> {
        let (addresses, committee): (BTreeMap<_, _>, _) =
            (addresses.list_client_addresses(), epochs.get_latest().clone());
        let cluster = Arc::new(Cluster::new(epochs, epoch_store, addresses, token.to_owned()));
        // The address of an unknown node may lead to a later epoch, which the missing nodes have left.
        if cluster.list_configured_addresses(true).is_empty() {
            committee
                .iter_members()
                .try_for_each(|(_, member)| cluster.find_member_address(member).map(drop))?;
        }
        Ok(Self::from_transport(cluster.verifier.clone(), NodeTransport::new(cluster), Arc::default()))
    }

    pub fn from_directory(directory: &impl ClientFiles) -> anyhow::Result<Self> {
        let (epochs, addresses, token) = directory.load_client_files()?;
        Self::from_epochs(epochs, Some(directory.create_epoch_store()), &addresses, &token)
    }

    /// Returns a new reader with the same floor height and its own connections, whose tasks run on the runtime that
    /// first uses them. Its large replies do not delay this reader's.
    pub fn create_isolated_reader(&self) -> Self {
        let transport = NodeTransport::new(self.get_cluster().clone());
        Self::from_transport(self.shared.verifier.clone(), transport, self.shared.currencies.clone())
    }

    /// Returns a reader that gets its answers only from `node`. It still verifies proofs, but believes that node about
    /// unknown accounts, signers and blocks.
    pub fn with_pinned_node(&self, node: NodeIndex) -> Self {
        Self { pinned_node: Some(node), ..self.with_timeout(self.timeout) }
    }

    /// Changes the client-port address that later connections to `node` use, also for clones and submitters.
    /// Does nothing if no known epoch has `node`.
    pub fn set_node_address(&self, node: NodeIndex, address: String) {
        if let Some(member) = self.get_epochs().find_member(node) {
            self.set_named_address(&member.name, address);
        }
    }

    /// Like [`set_node_address`](Self::set_node_address), also for a node of an epoch that is not known yet.
    pub fn set_named_address(&self, name: &str, address: String) {
        self.get_cluster().set_address(name, address);
    }

    /// Returns the name of a member of any known epoch.
    pub fn get_node_name(&self, node: NodeIndex) -> String {
        self.get_transport().get_peer_name(node)
    }

    /// Returns the scopes that `node` granted to the token in its last handshake, if there was one.
    pub fn get_token_scopes(&self, node: NodeIndex) -> Option<Scopes> {
        self.get_cluster().token_scopes.read().get(&node).copied()
    }

    /// Asks every configured address for later epochs and recoveries, for a caller that cannot wait for a quorum.
    pub async fn search_epochs(&self) -> EpochChain {
        NodeTransport::search_links(self).await;
        self.get_epochs()
    }

    /// Returns the reply of `node`, **unverified** and without regard to the floor height.
    pub async fn query_node(&self, node: NodeIndex, query: Query) -> Result<QueryReply, ReadError> {
        timeout(self.timeout, self.get_connections().send_query(node, self.min_height.unwrap_or(0), query))
            .await
            .map_err(|_| ReadError::Timeout(self.timeout))?
            .map_err(|error| self.make_node_error(node, error))
    }

    /// Returns what `node` says about itself, **unverified**.
    pub async fn read_status(&self, node: NodeIndex) -> Result<NodeStatus, ReadError> {
        match self.query_node(node, Query::Status).await?.answer {
            Answer::Status(status) => Ok(*status),
            _ => Err(self.make_node_error(node, make_mismatch_error())),
        }
    }

    /// Like `confirm_fresh_height`, with signatures for whoever drew `nonce`. It takes at most 5 s.
    pub async fn prove_freshness(&self, nonce: [u8; 16]) -> Result<FreshnessProof, ReadError> {
        self.check_log_unchanged()?;
        let result = self.get_transport().prover.prove_freshness(nonce).await;
        self.check_log_unchanged()?;
        result.map_err(|error| self.convert_freshness_error(error))
    }

    /// Returns the highest header verified so far, with its certificate.
    pub fn get_verified_head(&self) -> FinalityProof {
        let header = *self.get_genesis().get_header();
        let genesis = FinalityProof { header, descendants: Vec::new(), certificate: None };
        self.get_verifier().get_head().map_or(genesis, Arc::unwrap_or_clone)
    }

    fn convert_freshness_error(&self, error: FreshnessError) -> ReadError {
        match error {
            FreshnessError::Rejected { node, error } => self.make_node_error(node, error),
            error => ReadError::NotFresh(error),
        }
    }

    pub(crate) fn get_engines(&self) -> &EnginePool {
        &self.get_transport().engines
    }

    pub(crate) fn get_cluster(&self) -> &Arc<Cluster> {
        &self.get_connections().cluster
    }

    pub(crate) fn get_connections(&self) -> &Arc<Connections> {
        &self.get_transport().connections
    }
}

impl NodeTransport {
    fn new(cluster: Arc<Cluster>) -> Self {
        let connections = Connections::new(cluster);
        let transport = ClientTransport::new(connections.clone());
        Self {
            connections,
            prover: FreshnessProver::new(transport.clone()),
            rounds: FreshnessRounds::new(transport),
            engines: EnginePool::default(),
            rotation: AtomicUsize::new(rand::random::<u16>().into()),
            server_hasher: RandomState::new(),
            repeat_budget: RepeatBudget::new(),
            known_blocks: KnownBlockCache::default(),
            renewal_cache: RenewalCache::default(),
            time_follower: TimeFollower::default(),
        }
    }

    /// Rotates the first choice over verifiers and observers. Sequencers, which are on the write path, come after them,
    /// and demoted nodes last.
    fn order_nodes(&self, request: &ReadRequest, now: Instant) -> Vec<NodeIndex> {
        let ReadRequest { committee, candidates, .. } = *request;
        let is_healthy = |node: &NodeIndex| !self.connections.get_connection(*node).is_demoted(now);
        let (mut nodes, mut demoted): (Vec<_>, Vec<_>) =
            committee.get_verifiers().chain(committee.get_observers()).partition(is_healthy);
        let rotation = self.rotation.fetch_add(1, Ordering::Relaxed);
        for list in [&mut nodes, &mut demoted] {
            // The successor replaces a demoted first choice, so that all clients agree on the replacement.
            let index = match candidates {
                Candidates::StartingAt(first) => list.partition_point(|node| *node < first),
                _ => rotation,
            };
            let first_index = index.checked_rem(list.len()).unwrap_or(0);
            list.rotate_left(first_index);
            // Neighbors in the genesis often share a site, and fail together.
            if let Some(alternatives) = list.get_mut(1..) {
                alternatives.shuffle(&mut rand::rng());
            }
        }
        if matches!(candidates, Candidates::Nearest | Candidates::Partition(_)) {
            self.sort_by_delay(&mut nodes, request.min_height, now);
        }
        if let Candidates::Partition(partition) = candidates {
            let all_nodes = committee.get_verifiers().chain(committee.get_observers());
            let members = Vec::from_iter(all_nodes.skip(partition).step_by(count_partitions(committee)));
            nodes.sort_by_key(|node| !members.contains(node));
        }
        for node in committee.get_sequencers() {
            if is_healthy(&node) { nodes.push(node) } else { demoted.push(node) }
        }
        nodes.append(&mut demoted);
        if let Candidates::WithRole(role) = candidates {
            nodes.retain(|node| committee.find_role(*node) == Some(role));
        }
        nodes
    }

    /// Fresh reads name a certificate that is new to most nodes. Among the nearest nodes, the order depends only on
    /// `height`, so that one of them checks it.
    fn sort_by_delay(&self, nodes: &mut [NodeIndex], height: u64, now: Instant) {
        let estimate_delay = |node: &NodeIndex| self.estimate_delay(*node, now).unwrap_or(Duration::MAX);
        let max_near_delay = add_tolerance(nodes.iter().map(estimate_delay).min().unwrap_or_default());
        nodes.sort_by_cached_key(|node| {
            (estimate_delay(node).max(max_near_delay), self.server_hasher.hash_one((node, height)))
        });
    }

    fn estimate_delay(&self, node: NodeIndex, now: Instant) -> Option<Duration> {
        self.rounds.get_reply_delays().estimate_delay(node, now)
    }

    /// Returns the unverified answer of `node`, and the blocks whose finality proofs it may have omitted.
    pub(super) async fn send_lookup(
        &self,
        node: NodeIndex,
        min_height: u64,
        ids: &[TransferId],
    ) -> Result<(LookupAnswer, Arc<KnownBlocks>), NodeError> {
        let known_blocks = self.known_blocks.get_blocks(&self.connections.cluster.verifier);
        let query = Query::CompactLookup { ids: ids.into(), known_heights: known_blocks.get_heights() };
        match self.connections.send_query(node, min_height, query).await?.answer {
            Answer::Lookup(answer) => Ok((answer, known_blocks)),
            _ => Err(make_mismatch_error()),
        }
    }
}

impl Transport for NodeTransport {
    const IS_AUTHENTICATED: bool = true;
    type Round = Arc<Round>;

    fn get_peer_name(&self, node: NodeIndex) -> String {
        let epochs = self.connections.cluster.verifier.get_epochs();
        epochs.find_member(node).map_or_else(|| format!("node {node}"), |member| member.name.clone())
    }

    fn get_weight(&self, committee: &Committee, node: NodeIndex) -> u64 {
        committee.get_stake(node)
    }

    fn is_confirmed(&self, committee: &Committee, stake: u64) -> bool {
        committee.is_blocking(stake)
    }

    /// A quorum must be among `lacking_nodes`.
    fn is_lacked_everywhere(
        &self,
        committee: &Committee,
        lacking_nodes: &HashSet<NodeIndex>,
        is_after_data: impl Fn(&LogStart) -> bool,
    ) -> bool {
        let headers = self.connections.cluster.oldest_headers.lock();
        let lacks_data =
            |node| lacking_nodes.contains(&node) || headers.get(&node).is_some_and(&is_after_data);
        let stake = lacking_nodes.iter().map(|node| committee.get_stake(*node)).sum();
        committee.is_quorum(stake) && committee.get_nodes().all(lacks_data)
    }

    fn plan_read(&self, request: &ReadRequest, is_budgeted: bool) -> ReadPlan {
        let now = Instant::now();
        let nodes = self.order_nodes(request, now);
        let is_measured = request.candidates == Candidates::Nearest;
        let expected_delay = is_measured.then(|| self.estimate_delay(nodes[0], now)).flatten();
        if is_budgeted {
            self.repeat_budget.record_query();
        }
        let is_reserved = |node: &NodeIndex| is_budgeted && request.committee.is_sequencer(*node);
        let (reserved_peers, peers): (VecDeque<_>, _) = nodes.into_iter().partition(is_reserved);
        ReadPlan { peers, reserved_peers, hedges: HedgeSchedule::for_node(request, expected_delay) }
    }

    fn take_repeats(&self, count: usize) -> usize {
        self.repeat_budget.take_repeats(count)
    }

    async fn send_query(
        reader: &Reader,
        node: NodeIndex,
        request: &ReadRequest<'_>,
    ) -> Result<QueryReply, NodeError> {
        let (min_height, query, read_timeout) = (request.min_height, request.query.clone(), request.timeout);
        if request.candidates == Candidates::Nearest && !reader.is_pinned() {
            let shared = reader.shared.clone();
            // The task outlives a read that another node answers, so that this node's whole delay is measured.
            let task = tokio::spawn(async move {
                let Self { connections, rounds, .. } = &shared.transport;
                let request = connections.send_query(node, min_height, query);
                timeout(read_timeout, rounds.get_reply_delays().measure_request(node, request)).await
            });
            // Without a reply, the read ends at its own deadline.
            if let Ok(Ok(reply)) = task.await { reply } else { std::future::pending().await }
        } else if matches!(query, Query::HeaderPath { .. }) {
            // Often one node holds the path, and hedges would ask it again only every 800 ms.
            Box::pin(reader.get_connections().send_query_until_admitted(node, min_height, query)).await
        } else {
            reader.get_connections().send_query(node, min_height, query).await
        }
    }

    async fn fetch_evidence(
        &self,
        node: NodeIndex,
        min_height: u64,
        ids: &[TransferId],
    ) -> Result<Vec<Arc<Evidence>>, NodeError> {
        let (answer, known_blocks) = self.send_lookup(node, min_height, ids).await?;
        let (answer, source) =
            (RelayedAnswer { answer, ..RelayedAnswer::default() }, ReplySource::Node(&known_blocks));
        Ok(vec![self.connections.cluster.verifier.verify_evidence(answer, ids.len(), source)?.into()])
    }

    fn demote_peer(&self, node: NodeIndex) {
        self.connections.get_connection(node).demote_node();
    }

    fn record_result(&self, node: NodeIndex, error: Option<&NodeError>) {
        if let Some(error @ NodeError::InvalidReply(_)) = error {
            tracing::warn!("{}: {error}", self.get_peer_name(node));
        }
        // A node that lacks old data is still good for other reads.
        if !matches!(error, None | Some(NodeError::Query(QueryError::Unavailable(_) | QueryError::Pruned(_))))
        {
            self.demote_peer(node);
        }
    }

    async fn search_links(reader: &Reader) {
        let cluster = reader.get_cluster();
        cluster.search_links(cluster.list_configured_addresses(false)).await;
    }

    fn join_round(&self) -> (u64, Arc<Round>) {
        let round = self.rounds.join_round();
        (round.number, round)
    }

    async fn wait_for_round(reader: &Reader, round: &Arc<Round>) -> Result<u64, ReadError> {
        let result = reader.get_transport().rounds.wait_for_round(round, reader.timeout).await;
        if matches!(result, Err(FreshnessError::NoQuorum { .. })) {
            // A recovery may have dropped the change that made them verifiers.
            reader.get_cluster().start_search(reader.get_cluster().list_configured_addresses(false));
        }
        result.map_err(|error| reader.convert_freshness_error(error))
    }
}
