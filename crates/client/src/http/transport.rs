//! Reads over HTTP. A URL proves no identity, so a server's word carries no stake, and its freshness rounds are signed.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use attestlog_types::holdings::LogStart;
use attestlog_types::wire::{Answer, Query, QueryError, QueryReply};
use attestlog_types::{Committee, Header, NodeIndex, TransferId};
use futures_util::future::BoxFuture;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep_until};

use super::error::ServerError;
use super::lookup::fetch_evidence;
use super::pool::ServerPool;
use super::server::Server;
use crate::peer::{self, Peer, fetch_links, run_signed_round};
use crate::reader::{Candidates, HedgeSchedule, ReadPlan, ReadRequest, Transport, Verdict};
use crate::verifier::{Evidence, ProofVerifier, check_statement_count, is_blocking_set};
use crate::{NodeError, ReadError, Reader};

/// The shortest time between two rounds. It grows by itself for each `ROUNDS_PER_INTERVAL` in progress, since HTTP/1.1
/// needs a connection for each.
const ROUND_INTERVAL: Duration = Duration::from_millis(1);
const ROUNDS_PER_INTERVAL: usize = 4;

/// The servers that a [`Client`](super::Client) reads from: its gateways, and then its nodes.
pub struct HttpTransport {
    pub(super) pool: ServerPool,
    /// The number of the latest round, and that round.
    round: Mutex<(u64, Option<Arc<SignedRound>>)>,
    /// Each round holds a reference.
    round_counter: Arc<()>,
}

/// The first caller that waits for it sends its request, and another one takes over if that caller is cancelled.
pub(crate) struct SignedRound {
    start_time: Instant,
    height: OnceCell<Result<u64, ReadError>>,
    _reference: Arc<()>,
}

impl HttpTransport {
    pub(super) fn new(pool: ServerPool) -> Self {
        Self { pool, round: Mutex::default(), round_counter: Arc::default() }
    }

    /// Waits while every server is backing off, and then fails if this one still is.
    async fn get_server(&self, peer: NodeIndex) -> Result<&Arc<Server>, NodeError> {
        self.pool.wait_for_server().await;
        let server = &self.pool.servers[usize::from(peer)];
        let is_available = server.get_health().retry_time <= Some(Instant::now());
        is_available.then_some(server).ok_or_else(|| NodeError::Unreachable("it has just failed".into()))
    }
}

impl Reader<HttpTransport> {
    /// Returns the first reply of any server as it has arrived, **unverified**.
    pub async fn query_server(&self, query: &Query) -> Result<QueryReply, ReadError> {
        self.run_exchange(|server| server.send_request(0, query.clone())).await
    }

    /// Runs `exchange` with one server after another, until it succeeds while the committee stays the same.
    async fn run_exchange<'a, V, F: Future<Output = Result<V, NodeError>>>(
        &'a self,
        exchange: impl Fn(&'a Server) -> F,
    ) -> Result<V, ReadError> {
        let exchange = &exchange;
        loop {
            let (committee, query, timeout) = (&self.get_committee(), &Query::Status, self.get_timeout());
            let request =
                ReadRequest { committee, query, min_height: 0, candidates: Candidates::All, timeout };
            let send = |peer| async move { exchange(self.get_transport().get_server(peer).await?).await };
            if let Some(value) = self.ask_peers(&request, send, |_, value| Ok(Verdict::Accept(value))).await?
            {
                return Ok(value);
            }
        }
    }
}

impl Transport for HttpTransport {
    const IS_AUTHENTICATED: bool = false;
    type Round = Arc<SignedRound>;

    fn get_peer_name(&self, peer: NodeIndex) -> String {
        self.pool.servers[usize::from(peer)].url.clone()
    }

    fn get_weight(&self, _: &Committee, _: NodeIndex) -> u64 {
        1
    }

    fn is_confirmed(&self, _: &Committee, server_count: u64) -> bool {
        2 * server_count >= self.pool.servers.len() as u64
    }

    fn is_lacked_everywhere(
        &self,
        _: &Committee,
        peers: &HashSet<NodeIndex>,
        _: impl Fn(&LogStart) -> bool,
    ) -> bool {
        peers.len() == self.pool.servers.len()
    }

    fn plan_read(&self, request: &ReadRequest, _: bool) -> ReadPlan {
        let is_candidate = |index: &usize| match request.candidates {
            Candidates::Servers { are_gateways } => self.pool.servers[*index].is_gateway == are_gateways,
            _ => true,
        };
        let peers =
            self.pool.order_servers().into_iter().filter(is_candidate).map(|index| index as NodeIndex);
        let hedges = HedgeSchedule::for_server(request.query, request.timeout);
        ReadPlan { peers: peers.collect(), reserved_peers: Default::default(), hedges }
    }

    async fn send_query(
        reader: &Reader<Self>,
        peer: NodeIndex,
        request: &ReadRequest<'_>,
    ) -> Result<QueryReply, NodeError> {
        let server = reader.get_transport().get_server(peer).await?;
        peer::send_query(&**server, request.min_height, request.query.clone()).await
    }

    async fn fetch_evidence(
        &self,
        peer: NodeIndex,
        min_height: u64,
        ids: &[TransferId],
    ) -> Result<Vec<Arc<Evidence>>, NodeError> {
        let server = self.get_server(peer).await?;
        fetch_evidence(server, min_height, ids).await.map_err(|error| server.record_read_failure(&error))
    }

    fn demote_peer(&self, peer: NodeIndex) {
        self.pool.servers[usize::from(peer)].lower_priority();
    }

    fn record_result(&self, peer: NodeIndex, error: Option<&NodeError>) {
        let server = &self.pool.servers[usize::from(peer)];
        match error {
            None => server.record_success(),
            // `record_read_failure` has seen the cause.
            Some(NodeError::Unreachable(_) | NodeError::Query(QueryError::Overloaded)) => {
                server.lower_priority()
            }
            Some(error) => drop(server.record_failure(&error.clone().into())),
        }
    }

    async fn search_links(reader: &Reader<Self>) {
        let reach_checkpoint = |server| async move {
            fetch_links(server).await?;
            Ok(reader.get_epochs().check_checkpoint_reached()?)
        };
        // The caller reports an unreached checkpoint.
        let _ = reader.run_exchange(reach_checkpoint).await;
    }

    fn join_round(&self) -> (u64, Arc<SignedRound>) {
        let ((number, latest), now) = (&mut *self.round.lock().expect("no holder panics"), Instant::now());
        let last_start_time = latest.as_ref().map(|round| round.start_time);
        latest.take_if(|round| round.start_time <= now);
        let create_round = || {
            *number += 1;
            let interval_count = 1 + Arc::strong_count(&self.round_counter) / ROUNDS_PER_INTERVAL;
            let start_time =
                last_start_time.map_or(now, |time| now.max(time + ROUND_INTERVAL * interval_count as u32));
            Arc::new(SignedRound {
                start_time,
                height: OnceCell::new(),
                _reference: self.round_counter.clone(),
            })
        };
        let round = latest.get_or_insert_with(create_round).clone();
        (*number, round)
    }

    async fn wait_for_round(reader: &Reader<Self>, round: &Arc<SignedRound>) -> Result<u64, ReadError> {
        let run_round = || async {
            if round.start_time > Instant::now() {
                sleep_until(round.start_time).await;
            }
            // Every correct server can run a round, so no refusal decides it.
            let exchange = |server| async move {
                run_signed_round(server).await.map_err(|error| match error {
                    NodeError::Query(QueryError::NotFound(_) | QueryError::Invalid(_)) => {
                        NodeError::InvalidReply(format!("it refuses a freshness round: {error}"))
                    }
                    error => error,
                })
            };
            Box::pin(reader.run_exchange(exchange)).await
        };
        let height = tokio::time::timeout(reader.get_timeout(), round.height.get_or_init(run_round)).await;
        height.map_err(|_| ReadError::Timeout(reader.get_timeout()))?.clone()
    }
}

impl Peer for Server {
    fn get_verifier(&self) -> &ProofVerifier {
        &self.settings.verifier
    }

    async fn send_request(&self, min_height: u64, query: Query) -> Result<QueryReply, NodeError> {
        match self.send_query(min_height, query).await.map_err(|error| self.record_read_failure(&error))? {
            Err(error @ QueryError::Overloaded) => Err(self.record_read_failure(&ServerError::Overloaded {
                message: error.to_string(),
                retry_after: Duration::ZERO,
            })),
            reply => Ok(reply?),
        }
    }

    fn confirm_header<'a>(&'a self, header: &'a Header) -> BoxFuture<'a, bool> {
        Box::pin(async move {
            let (verifier, query) =
                (self.get_verifier(), Query::HeaderConfirmations { height: header.height });
            let reply = self.send_request(0, query).await.map(|reply| reply.answer);
            let Ok(Answer::HeaderConfirmations(confirmations)) = reply else { return false };
            if !verifier.is_committee_confirmed(Instant::now()) {
                peer::confirm_committee(self).await.ok();
            }
            let committee = verifier.get_committee();
            let signers =
                confirmations.iter().filter(|it| it.verify(&committee, header).is_ok()).map(|it| it.verifier);
            verifier.is_committee_confirmed(Instant::now())
                && check_statement_count(confirmations.len(), 1).is_ok()
                && is_blocking_set(&committee, signers)
        })
    }
}
