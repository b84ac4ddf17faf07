//! Sends one query to as many peers as it takes to get an answer that can be believed.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use attestlog_types::holdings::LogStart;
use attestlog_types::wire::{Query, QueryError, QueryReply};
use attestlog_types::{Committee, NodeIndex};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep_until};

use super::hedging::HedgeSchedule;
use super::{Candidates, ReadPlan, ReadRequest, Reader, Transport};
use crate::verifier::is_same_committee;
use crate::{NodeError, ReadError};

/// A budgeted read asks the sequencers only after this, or once every other node has failed, but not for their load.
const SEQUENCER_DELAY: Duration = Duration::from_secs(1);

/// What a caller makes of a reply that it could not fault.
pub(crate) enum Verdict<T> {
    Accept(T),
    /// The reply says nothing yet; ask another node.
    TryNextNode,
    /// The reply has no proof; ask verifiers with a third of the stake, and then more.
    AskVerifiers,
}

/// The progress of one read. Over HTTP, a node is a server and its stake is its weight.
struct Attempt<'a, T> {
    reader: &'a Reader<T>,
    committee: &'a Committee,
    /// Nodes still to ask, best first.
    candidates: VecDeque<NodeIndex>,
    /// Nodes asked since the last hedge that have not answered.
    awaited: Vec<NodeIndex>,
    /// The least length of `awaited` while there are candidates.
    min_awaited_count: usize,
    /// Whether a node has shed the query while the budget allowed no repeat. A later hedge ends that.
    is_paused: bool,
    /// Nodes to ask again. Once some node has given a definite answer, only `overloaded_nodes` are.
    transient_failures: Vec<NodeIndex>,
    /// The nodes whose latest reply shed the query. They are running, and may hold what the others lack.
    overloaded_nodes: HashSet<NodeIndex>,
    has_definite_answer: bool,
    /// The stake that has given unproven answers, once there is one.
    claim_stake: Option<u64>,
    not_found_stake: u64,
    invalid_query_stake: u64,
    pruned_stake: u64,
    /// The candidates that have not said that they lack the data.
    possible_holder_count: usize,
    /// The message of the node with which `pruned_stake` became a blocking set.
    pruned_message: Option<String>,
    error: Option<ReadError>,
}

impl<T: Transport> Reader<T> {
    /// Passes replies to `judge` until it accepts one. `judge` must keep no count of stake.
    pub(crate) async fn query_nodes<V>(
        &self,
        min_height: u64,
        query: Query,
        candidates: impl Into<Candidates>,
        mut judge: impl FnMut(NodeIndex, QueryReply) -> Result<Verdict<V>, NodeError>,
    ) -> Result<V, ReadError> {
        let candidates = candidates.into();
        loop {
            let committee = self.get_committee();
            let result = self.query_committee(&committee, min_height, &query, candidates, &mut judge);
            if let Some(value) = result.await? {
                return Ok(value);
            }
        }
    }

    /// Returns the value that `parse` makes of the replies of a blocking set, or of the pinned node.
    pub(super) async fn query_blocking_set<V: PartialEq>(
        &self,
        min_height: u64,
        query: Query,
        candidates: Candidates,
        parse: impl Fn(QueryReply) -> Result<V, NodeError>,
    ) -> Result<V, ReadError> {
        if !T::IS_AUTHENTICATED {
            return self.query_attested(min_height, &query, parse).await;
        }
        loop {
            let (committee, mut claims) = (self.get_committee(), Vec::new());
            let judge = |node, reply| {
                let value = parse(reply)?;
                let equal_claims = claims.iter().filter(|(claim, _)| *claim == value);
                let (stake, other_stake) =
                    (committee.get_stake(node), equal_claims.map(|it| it.1).sum::<u64>());
                if self.is_confirmed(&committee, stake + other_stake) {
                    return Ok(Verdict::Accept(value));
                }
                claims.push((value, stake));
                Ok(Verdict::AskVerifiers)
            };
            if let Some(value) =
                self.query_committee(&committee, min_height, &query, candidates, judge).await?
                && is_same_committee(&*self.confirm_committee().await?, &committee)
            {
                return Ok(value);
            }
        }
    }

    /// Like `query_nodes`, and `judge` sees each peer at most once. Returns `None` when `committee` is no longer the
    /// latest, because the stakes of two committees must never be added.
    pub(crate) async fn query_committee<V>(
        &self,
        committee: &Committee,
        min_height: u64,
        query: &Query,
        candidates: Candidates,
        judge: impl FnMut(NodeIndex, QueryReply) -> Result<Verdict<V>, NodeError>,
    ) -> Result<Option<V>, ReadError> {
        if !matches!(query, Query::Status | Query::Reports) {
            self.ensure_started().await?;
        }
        self.check_log_unchanged()?;
        let request = ReadRequest { committee, query, min_height, candidates, timeout: self.timeout };
        self.ask_peers(&request, |peer| T::send_query(self, peer, &request), judge).await
    }

    /// Like `query_committee`, for any exchange with a peer.
    pub(crate) async fn ask_peers<R, V, F: Future<Output = Result<R, NodeError>>>(
        &self,
        request: &ReadRequest<'_>,
        send: impl Fn(NodeIndex) -> F,
        mut judge: impl FnMut(NodeIndex, R) -> Result<Verdict<V>, NodeError>,
    ) -> Result<Option<V>, ReadError> {
        let (committee, transport, start_time) = (request.committee, self.get_transport(), Instant::now());
        let mut epochs = self.get_verifier().subscribe_to_epochs();
        let is_outdated = || !self.get_verifier().is_current(committee);
        let is_budgeted = !self.is_pinned()
            && match request.query {
                Query::Accounts { .. } => true,
                Query::Lookup { .. } => !self.is_for_submitter,
                _ => false,
            };
        let ReadPlan { peers, mut reserved_peers, mut hedges } = match self.pinned_node {
            Some(node) => ReadPlan {
                peers: [node].into(),
                reserved_peers: VecDeque::new(),
                hedges: HedgeSchedule::for_node(request, None),
            },
            None => transport.plan_read(request, is_budgeted),
        };
        let mut attempt = Attempt::new(self, committee, peers, reserved_peers.len());
        let (deadline, mut replies) = (start_time + self.timeout, FuturesUnordered::new());
        while !is_outdated() {
            let has_failed =
                replies.is_empty() && attempt.candidates.is_empty() && attempt.overloaded_nodes.is_empty();
            if has_failed || (start_time.elapsed() >= SEQUENCER_DELAY && !attempt.is_overloaded()) {
                attempt.candidates.append(&mut reserved_peers);
            }
            while let Some(peer) = attempt.select_next_node() {
                let reply = send(peer);
                replies.push(async move { (peer, reply.await) });
            }
            if replies.is_empty() && !attempt.can_retry() {
                return Err(attempt.into_error());
            }
            tokio::select! {
                biased;
                Some((peer, reply)) = replies.next() => {
                    if is_outdated() {
                        break;
                    }
                    let verdict = reply.and_then(|reply| judge(peer, reply));
                    self.check_head_survived()?;
                    // A committee that began while `judge` ran can have made a valid reply fail.
                    if verdict.is_err() && is_outdated() {
                        break;
                    }
                    if let Some(result) = attempt.handle_verdict(peer, verdict) {
                        return result.map(Some);
                    }
                    attempt.is_paused = is_budgeted
                        && attempt.overloaded_nodes.contains(&peer)
                        && !attempt.candidates.is_empty()
                        && transport.take_repeats(1) == 0;
                    // A page needs a blocking set, which the verifiers that have not answered no longer are.
                    if T::IS_AUTHENTICATED
                        && matches!(request.query, Query::AccountHistory(_) | Query::PastBalance { .. } | Query::Attestation(_))
                        && !committee.is_blocking(committee.get_total_stake().saturating_sub(attempt.pruned_stake))
                    {
                        return Err(attempt.into_error());
                    }
                }
                _ = epochs.changed() => {}
                () = sleep_until(hedges.next_time.min(deadline)) => {
                    if hedges.next_time >= deadline {
                        return Err(attempt.into_error());
                    }
                    let is_overdue = start_time.elapsed() >= hedges.overdue_delay;
                    // A peer that waits for a height that is not final yet is not slow.
                    if is_overdue && request.min_height <= self.get_floor_height() {
                        attempt.awaited.iter().for_each(|peer| transport.demote_peer(*peer));
                    }
                    let mut peer_count = hedges.start_hedge(attempt.min_awaited_count, Instant::now());
                    if attempt.claim_stake.is_some() && !is_overdue {
                        // A blocking set takes longer than the nearest node.
                        peer_count = 0;
                    } else if is_budgeted {
                        peer_count = transport.take_repeats(attempt.limit_hedge(peer_count));
                    }
                    attempt.start_hedge(peer_count);
                }
            }
        }
        Ok(None)
    }

    /// Returns whether peers with `weight` make an unproven answer believable. A pinned reader believes its node.
    pub(super) fn is_confirmed(&self, committee: &Committee, weight: u64) -> bool {
        self.is_pinned() || self.get_transport().is_confirmed(committee, weight)
    }

    pub(super) fn is_lacked_everywhere(
        &self,
        committee: &Committee,
        lacking_peers: &HashSet<NodeIndex>,
        is_after_data: impl Fn(&LogStart) -> bool,
    ) -> bool {
        self.is_pinned() || self.get_transport().is_lacked_everywhere(committee, lacking_peers, is_after_data)
    }

    pub(super) fn make_node_error(&self, peer: NodeIndex, error: NodeError) -> ReadError {
        ReadError::Node { node: self.get_transport().get_peer_name(peer), error }
    }
}

impl<'a, T: Transport> Attempt<'a, T> {
    fn new(
        reader: &'a Reader<T>,
        committee: &'a Committee,
        candidates: VecDeque<NodeIndex>,
        reserved_count: usize,
    ) -> Self {
        Self {
            reader,
            committee,
            possible_holder_count: candidates.len() + reserved_count,
            candidates,
            awaited: Vec::new(),
            min_awaited_count: 1,
            is_paused: false,
            transient_failures: Vec::new(),
            overloaded_nodes: HashSet::new(),
            has_definite_answer: false,
            claim_stake: None,
            not_found_stake: 0,
            invalid_query_stake: 0,
            pruned_stake: 0,
            pruned_message: None,
            error: None,
        }
    }

    fn get_weight(&self, peer: &NodeIndex) -> u64 {
        self.reader.get_transport().get_weight(self.committee, *peer)
    }

    fn select_next_node(&mut self) -> Option<NodeIndex> {
        if self.is_paused {
            return None;
        }
        let awaited_stake: u64 = self.awaited.iter().map(|node| self.get_weight(node)).sum();
        let needs_stake = self
            .claim_stake
            .is_some_and(|stake| !self.reader.is_confirmed(self.committee, stake + awaited_stake));
        let verifier_index = || self.candidates.iter().position(|node| self.get_weight(node) > 0);
        let needs_node = self.awaited.len() < self.min_awaited_count;
        let index = needs_stake.then(verifier_index).flatten().or(needs_node.then_some(0))?;
        self.candidates.remove(index).inspect(|node| self.awaited.push(*node))
    }

    /// Returns `node_count`, or the number of nodes that a hedge can ask if that is lower.
    fn limit_hedge(&self, node_count: usize) -> usize {
        node_count.min(self.candidates.len() + self.transient_failures.len())
    }

    /// Has `node_count` further nodes asked, and stops counting on the awaited ones unless it is 0. Their replies are
    /// still used if they arrive.
    fn start_hedge(&mut self, node_count: usize) {
        if node_count == 0 {
            return;
        }
        self.awaited.clear();
        (self.min_awaited_count, self.is_paused) = (node_count, false);
        if self.candidates.is_empty() && self.can_retry() {
            let failed_nodes = std::mem::take(&mut self.transient_failures);
            self.candidates = failed_nodes.into_iter().filter(|node| self.is_retried(node)).collect();
        }
    }

    fn is_retried(&self, node: &NodeIndex) -> bool {
        !self.has_definite_answer || self.overloaded_nodes.contains(node)
    }

    fn can_retry(&self) -> bool {
        self.transient_failures.iter().any(|node| self.is_retried(node))
    }

    fn handle_verdict<V>(
        &mut self,
        node: NodeIndex,
        verdict: Result<Verdict<V>, NodeError>,
    ) -> Option<Result<V, ReadError>> {
        self.awaited.retain(|awaited| *awaited != node);
        self.has_definite_answer |= !verdict.as_ref().is_err_and(NodeError::is_transient);
        match verdict {
            Err(NodeError::Query(QueryError::Overloaded)) => self.overloaded_nodes.insert(node),
            _ => self.overloaded_nodes.remove(&node),
        };
        // One of two servers decides these, so the caller's retry must start at the other.
        if !T::IS_AUTHENTICATED
            && matches!(verdict, Err(NodeError::Query(QueryError::NotFound(_) | QueryError::Invalid(_))))
        {
            self.reader.get_transport().demote_peer(node);
        }
        let stake = self.get_weight(&node);
        match verdict {
            Ok(Verdict::Accept(value)) => {
                self.reader.get_transport().record_result(node, None);
                return Some(Ok(value));
            }
            Ok(Verdict::TryNextNode) => return None,
            Ok(Verdict::AskVerifiers) => {}
            Err(NodeError::Query(QueryError::NotFound(message))) => {
                self.not_found_stake += stake;
                if self.reader.is_confirmed(self.committee, self.not_found_stake) {
                    return Some(Err(ReadError::NotFound(message)));
                }
            }
            Err(NodeError::Query(QueryError::Invalid(message))) => {
                self.invalid_query_stake += stake;
                if self.reader.is_confirmed(self.committee, self.invalid_query_stake) {
                    return Some(Err(ReadError::InvalidQuery(message)));
                }
            }
            Err(NodeError::Query(
                ref error @ (QueryError::Pruned(ref message) | QueryError::PossiblyPruned(ref message)),
            )) => {
                self.pruned_stake += stake;
                self.possible_holder_count -= usize::from(matches!(error, QueryError::Pruned(_)));
                // Other nodes may retain more, so this ends the read only once all of them have answered.
                if self.reader.is_confirmed(self.committee, self.pruned_stake) {
                    self.pruned_message.get_or_insert(message.clone());
                }
                self.record_failure(node, NodeError::Query(error.clone()));
                return None;
            }
            Err(error) => {
                self.record_failure(node, error);
                return None;
            }
        }
        *self.claim_stake.get_or_insert(0) += stake;
        None
    }

    fn record_failure(&mut self, node: NodeIndex, error: NodeError) {
        self.reader.get_transport().record_result(node, Some(&error));
        if error.is_transient() && T::IS_AUTHENTICATED {
            self.transient_failures.push(node);
        }
        if self.error.is_none() || !error.is_transient() {
            self.error = Some(self.reader.make_node_error(node, error));
        }
    }

    /// Returns whether a blocking set has shed the query. Less stake may be faulty, and must not fail a read that has
    /// partial answers.
    fn is_overloaded(&self) -> bool {
        let overloaded_stake = self.overloaded_nodes.iter().map(|node| self.get_weight(node)).sum();
        self.reader.get_transport().is_confirmed(self.committee, overloaded_stake)
    }

    fn into_error(self) -> ReadError {
        if let Some(node) = self.overloaded_nodes.iter().min().filter(|_| self.is_overloaded()) {
            return self.reader.make_node_error(*node, QueryError::Overloaded.into());
        }
        if let Some(message) = self.pruned_message {
            return ReadError::Pruned { message, is_permanent: self.possible_holder_count == 0 };
        }
        match self.claim_stake {
            Some(_) => ReadError::Unconfirmed,
            None => self.error.unwrap_or(ReadError::Timeout(self.reader.timeout)),
        }
    }
}
