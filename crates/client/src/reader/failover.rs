//! Sends one query to as many nodes as it takes to get an answer that can be believed.

use std::collections::{HashSet, VecDeque};
use std::hash::BuildHasher;
use std::sync::atomic::Ordering;
use std::time::Duration;

use attestlog_types::wire::{Query, QueryError, QueryReply};
use attestlog_types::{Committee, NodeIndex, Role};
use futures_util::stream::{FuturesUnordered, StreamExt};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep_until, timeout};

use super::Reader;
use super::hedging::{HEDGE_DELAY, HedgeSchedule};
use crate::reply_delays::add_tolerance;
use crate::{NodeError, ReadError};

/// A balance read asks the sequencers only after this, or once every other node has failed.
const SEQUENCER_DELAY: Duration = Duration::from_secs(1);

/// What a caller makes of a reply that it could not fault.
pub(super) enum Verdict<T> {
    Accept(T),
    /// The reply says nothing yet; ask another node.
    TryNextNode,
    /// The reply has no proof; ask verifiers with a third of the stake, and then more.
    AskVerifiers,
}

/// The nodes that a read asks, unless its reader is pinned.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Candidates {
    All,
    /// All, beginning with this one.
    StartingAt(NodeIndex),
    /// All, by the delays that freshness rounds have measured. The read hedges as soon as its reply is late by those.
    Nearest,
    WithRole(Role),
}

impl From<Option<NodeIndex>> for Candidates {
    fn from(first_choice: Option<NodeIndex>) -> Self {
        first_choice.map_or(Self::All, Self::StartingAt)
    }
}

/// The progress of one read.
struct Attempt<'a> {
    reader: &'a Reader,
    committee: &'a Committee,
    /// Nodes still to ask, best first.
    candidates: VecDeque<NodeIndex>,
    /// Nodes that are not in `candidates` yet, because they are on the write path.
    reserved_sequencers: VecDeque<NodeIndex>,
    /// Nodes asked since the last hedge that have not answered.
    awaited: Vec<NodeIndex>,
    /// The least length of `awaited` while there are candidates.
    min_awaited_count: usize,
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

impl Reader {
    /// Passes replies to `judge` until it accepts one. `judge` must keep no count of stake.
    pub(super) async fn query_nodes<T>(
        &self,
        min_height: u64,
        query: Query,
        candidates: impl Into<Candidates>,
        mut judge: impl FnMut(NodeIndex, QueryReply) -> Result<Verdict<T>, NodeError>,
    ) -> Result<T, ReadError> {
        let candidates = candidates.into();
        loop {
            let committee = self.get_committee();
            let result = self.query_committee(&committee, min_height, query.clone(), candidates, &mut judge);
            if let Some(value) = result.await? {
                return Ok(value);
            }
        }
    }

    /// Returns the value that `parse` makes of the replies of a blocking set, or of the pinned node.
    pub(super) async fn query_blocking_set<T: PartialEq>(
        &self,
        min_height: u64,
        query: Query,
        candidates: Candidates,
        parse: impl Fn(QueryReply) -> Result<T, NodeError>,
    ) -> Result<T, ReadError> {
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
                self.query_committee(&committee, min_height, query.clone(), candidates, judge).await?
                && self.is_epoch_current(&committee, min_height).await?
            {
                return Ok(value);
            }
        }
    }

    /// Like `query_nodes`, and `judge` sees each node of `committee` at most once. Returns `None` when a later
    /// epoch becomes known, because stakes of different epochs must never be added.
    pub(super) async fn query_committee<T>(
        &self,
        committee: &Committee,
        min_height: u64,
        query: Query,
        candidates: Candidates,
        mut judge: impl FnMut(NodeIndex, QueryReply) -> Result<Verdict<T>, NodeError>,
    ) -> Result<Option<T>, ReadError> {
        let mut epochs = self.get_cluster().subscribe_to_epochs();
        let is_outdated = || self.get_cluster().get_epoch() != committee.epoch;
        if epochs.borrow().check_checkpoint_reached().is_err() {
            return Box::pin(self.reach_checkpoint()).await.map(|()| None);
        }
        let start_time = Instant::now();
        let nodes = self.order_nodes(committee, candidates, min_height);
        let is_measured = candidates == Candidates::Nearest && !self.is_pinned();
        let expected_delay = is_measured.then(|| self.estimate_delay(nodes[0], start_time)).flatten();
        let mut hedges = HedgeSchedule::new(&query, expected_delay, start_time);
        let mut attempt = Attempt::new(self, committee, nodes);
        let is_balance_read = matches!(query, Query::Accounts { .. }) && !self.is_pinned();
        if is_balance_read {
            self.shared.repeat_budget.record_query();
            attempt.reserve_sequencers();
        }
        let (deadline, mut replies) = (start_time + self.timeout, FuturesUnordered::new());
        loop {
            self.check_log_unchanged()?;
            if is_outdated() {
                return Ok(None);
            }
            let has_failed =
                replies.is_empty() && attempt.candidates.is_empty() && attempt.overloaded_nodes.is_empty();
            if has_failed || start_time.elapsed() >= SEQUENCER_DELAY {
                attempt.candidates.append(&mut attempt.reserved_sequencers);
            }
            while let Some(node) = attempt.select_next_node() {
                let reply = self.send_attempt(node, min_height, query.clone(), is_measured);
                replies.push(async move { (node, reply.await) });
            }
            if replies.is_empty() && !attempt.can_retry() {
                return Err(attempt.into_error());
            }
            tokio::select! {
                biased;
                Some((node, reply)) = replies.next() => {
                    if is_outdated() {
                        return Ok(None);
                    }
                    let verdict = reply.and_then(|reply| judge(node, reply));
                    // An epoch that began while `judge` ran can have made a valid reply fail.
                    if verdict.is_err() && is_outdated() {
                        return Ok(None);
                    }
                    if let Some(result) = attempt.handle_verdict(node, verdict) {
                        return result.map(Some);
                    }
                    // A page needs a blocking set, which the verifiers that have not answered no longer are.
                    if matches!(query, Query::AccountHistory { .. })
                        && !committee.is_blocking(committee.get_total_stake() - attempt.pruned_stake)
                    {
                        return Err(attempt.into_error());
                    }
                }
                _ = epochs.changed() => {}
                () = sleep_until(hedges.next_time.min(deadline)) => {
                    if hedges.next_time >= deadline {
                        return Err(attempt.into_error());
                    }
                    let is_overdue = start_time.elapsed() >= HEDGE_DELAY;
                    // A node that waits for a height that is not final yet is not slow.
                    if is_overdue && min_height <= self.get_floor_height() {
                        attempt.demote_awaited_nodes();
                    }
                    let mut node_count = hedges.start_hedge(attempt.min_awaited_count, Instant::now());
                    if attempt.claim_stake.is_some() && !is_overdue {
                        // A blocking set takes longer than the nearest node.
                        node_count = 0;
                    } else if is_balance_read {
                        node_count = self.shared.repeat_budget.take_repeats(attempt.limit_hedge(node_count));
                    }
                    attempt.start_hedge(node_count);
                }
            }
        }
    }

    async fn send_attempt(
        &self,
        node: NodeIndex,
        min_height: u64,
        query: Query,
        is_measured: bool,
    ) -> Result<QueryReply, NodeError> {
        if is_measured {
            let (shared, read_timeout) = (self.shared.clone(), self.timeout);
            // The task outlives a read that another node answers, so that this node's whole delay is measured.
            let task = tokio::spawn(async move {
                let request = shared.connections.send_query(node, min_height, query);
                timeout(read_timeout, shared.rounds.get_reply_delays().measure_request(node, request)).await
            });
            // Without a reply, the read ends at its own deadline.
            if let Ok(Ok(reply)) = task.await { reply } else { std::future::pending().await }
        } else if matches!(query, Query::HeaderPath { .. }) {
            // Often one node holds the path, and hedges would ask it again only every 800 ms.
            Box::pin(self.send_query_until_admitted(node, min_height, query)).await
        } else {
            self.get_connections().send_query(node, min_height, query).await
        }
    }

    fn estimate_delay(&self, node: NodeIndex, now: Instant) -> Option<Duration> {
        self.shared.rounds.get_reply_delays().estimate_delay(node, now)
    }

    /// Returns whether `stake` makes an unproven answer believable. A pinned reader believes its node.
    pub(super) fn is_confirmed(&self, committee: &Committee, stake: u64) -> bool {
        self.pinned_node.is_some() || committee.is_blocking(stake)
    }

    pub(super) fn make_node_error(&self, node: NodeIndex, error: NodeError) -> ReadError {
        ReadError::Node { node: self.get_node_name(node), error }
    }

    /// Rotates the first choice over verifiers and observers. Sequencers, which are on the write path, come after them,
    /// and demoted nodes last.
    fn order_nodes(&self, committee: &Committee, candidates: Candidates, min_height: u64) -> Vec<NodeIndex> {
        if let Some(node) = self.pinned_node {
            return vec![node];
        }
        let now = Instant::now();
        let is_healthy = |node: &NodeIndex| !self.get_connection(*node).is_demoted(now);
        let (mut nodes, mut demoted): (Vec<_>, Vec<_>) =
            committee.get_verifiers().chain(committee.get_observers()).partition(is_healthy);
        let rotation = self.shared.rotation.fetch_add(1, Ordering::Relaxed);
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
        if candidates == Candidates::Nearest {
            self.sort_by_delay(&mut nodes, min_height, now);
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
            (estimate_delay(node).max(max_near_delay), self.shared.server_hasher.hash_one((node, height)))
        });
    }
}

impl<'a> Attempt<'a> {
    fn new(reader: &'a Reader, committee: &'a Committee, candidates: Vec<NodeIndex>) -> Self {
        Self {
            reader,
            committee,
            possible_holder_count: candidates.len(),
            candidates: candidates.into(),
            reserved_sequencers: VecDeque::new(),
            awaited: Vec::new(),
            min_awaited_count: 1,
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

    fn select_next_node(&mut self) -> Option<NodeIndex> {
        let committee = self.committee;
        let awaited_stake: u64 = self.awaited.iter().map(|node| committee.get_stake(*node)).sum();
        let needs_stake = self.claim_stake.is_some_and(|stake| !committee.is_blocking(stake + awaited_stake));
        let verifier_index = || self.candidates.iter().position(|node| committee.is_verifier(*node));
        let needs_node = self.awaited.len() < self.min_awaited_count;
        let index = needs_stake.then(verifier_index).flatten().or(needs_node.then_some(0))?;
        self.candidates.remove(index).inspect(|node| self.awaited.push(*node))
    }

    fn reserve_sequencers(&mut self) {
        let is_sequencer = |node: &NodeIndex| self.committee.find_role(*node) == Some(Role::Sequencer);
        (self.reserved_sequencers, self.candidates) = self.candidates.iter().copied().partition(is_sequencer);
    }

    fn demote_awaited_nodes(&self) {
        self.awaited.iter().for_each(|node| self.reader.get_connection(*node).demote_node());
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
        self.min_awaited_count = node_count;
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

    fn handle_verdict<T>(
        &mut self,
        node: NodeIndex,
        verdict: Result<Verdict<T>, NodeError>,
    ) -> Option<Result<T, ReadError>> {
        self.awaited.retain(|awaited| *awaited != node);
        self.has_definite_answer |= !verdict.as_ref().is_err_and(NodeError::is_transient);
        match verdict {
            Err(NodeError::Query(QueryError::Overloaded)) => self.overloaded_nodes.insert(node),
            _ => self.overloaded_nodes.remove(&node),
        };
        let stake = self.committee.get_stake(node);
        match verdict {
            Ok(Verdict::Accept(value)) => return Some(Ok(value)),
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
            Err(NodeError::Query(QueryError::Pruned(message))) => {
                self.pruned_stake += stake;
                self.possible_holder_count -= 1;
                // Other nodes may retain more, so this ends the read only once all of them have answered.
                if self.reader.is_confirmed(self.committee, self.pruned_stake) {
                    self.pruned_message.get_or_insert(message.clone());
                }
                self.record_failure(node, NodeError::Query(QueryError::Unavailable(message)));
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
        if matches!(error, NodeError::InvalidReply(_)) {
            tracing::warn!("{}", self.reader.make_node_error(node, error.clone()));
        }
        // A node that lacks old data is still good for other reads.
        if !matches!(error, NodeError::Query(QueryError::Unavailable(_))) {
            self.reader.get_connection(node).demote_node();
        }
        if error.is_transient() {
            self.transient_failures.push(node);
        }
        if self.error.is_none() || !error.is_transient() {
            self.error = Some(self.reader.make_node_error(node, error));
        }
    }

    fn into_error(self) -> ReadError {
        // Less stake may be faulty, and must not fail a read that has partial answers.
        let overloaded_stake = self.overloaded_nodes.iter().map(|node| self.committee.get_stake(*node)).sum();
        if let Some(node) =
            self.overloaded_nodes.iter().min().filter(|_| self.committee.is_blocking(overloaded_stake))
        {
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
