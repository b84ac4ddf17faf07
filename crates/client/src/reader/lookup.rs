//! Reads of log entries by id.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use attestlog_types::holdings::LogStart;
use attestlog_types::wire::{Answer, MAX_LOOKUP_IDS, Query, QueryReply};
use attestlog_types::{AbsenceStatement, BlockReceipt, Committee, NodeIndex, TransferId};
use futures_util::stream::{self, SelectAll, StreamExt, TryStreamExt};
use tokio::time::Instant;

use super::{Candidates, ReadRequest, Reader, Transport, Verdict, check_match, make_mismatch_error};
use crate::outcome::LookupLimits;
use crate::verifier::{IdClaim, Survey, is_same_committee, iter_outcomes};
use crate::{LookupResult, ReadError, UnknownReason};

/// Up to this many ids go to any node, in one query.
pub(super) const MAX_SMALL_LOOKUP_IDS: usize = 16;
/// In a larger lookup, the ids of one such period go to the same node. They lie in the same few blocks, so
/// each block is decoded and cached by a few nodes instead of all. See `journal/retry-floods.md`.
const PARTITION_PERIOD_MS: u64 = 256;
const MAX_CONCURRENT_QUERIES: usize = 32;
/// Twice a node's slots for old ids. It would shed a longer queue.
const MAX_QUERIES_PER_NODE: usize = 4;
/// Each period costs a node about a millisecond, and a query must end long before the client asks another node.
const MAX_QUERY_PERIODS: usize = 32;

/// An id with its index in the lookup.
type Member = (TransferId, usize);

fn get_period((id, _): &Member) -> u64 {
    id.get_time_ms() / PARTITION_PERIOD_MS
}

/// Splits the sorted `members` into queries.
fn split_members(mut members: &[Member]) -> impl Iterator<Item = &[Member]> {
    std::iter::from_fn(move || {
        let periods = members.chunk_by(|left, right| get_period(left) == get_period(right));
        let count = periods.take(MAX_QUERY_PERIODS).map(<[_]>::len).sum::<usize>().min(MAX_LOOKUP_IDS);
        members.split_off(..count).filter(|query| !query.is_empty())
    })
}

/// What a lookup has established so far.
struct Findings {
    results: Vec<LookupResult>,
    /// The nodes that may hold an `Unconfirmed` id.
    awaited_nodes: BTreeSet<NodeIndex>,
}

impl Findings {
    fn new(id_count: usize) -> Self {
        Self { results: vec![LookupResult::Unconfirmed; id_count], awaited_nodes: BTreeSet::new() }
    }
}

impl Reader {
    /// Returns what the log says about each of `ids`, in order. Fails if the nodes are too slow or too busy for any of them.
    pub async fn lookup_ids(&self, ids: &[TransferId]) -> Result<Vec<LookupResult>, ReadError> {
        Ok(self.lookup_ids_with_detail(ids).await?.0)
    }

    /// Like `lookup_ids`. If an id is `Unconfirmed` because of nodes that may hold it, it also returns a text that names them.
    pub async fn lookup_ids_with_detail(
        &self,
        ids: &[TransferId],
    ) -> Result<(Vec<LookupResult>, Option<String>), ReadError> {
        let mut findings = Findings::new(ids.len());
        self.survey_ids(ids, LookupLimits::default(), &mut findings).await?;
        let names = Vec::from_iter(findings.awaited_nodes.into_iter().map(|node| self.get_node_name(node)));
        let describe_nodes =
            || format!("these nodes may hold the outcome, and gave no answer about it: {}", names.join(", "));
        Ok((findings.results, (!names.is_empty()).then(describe_nodes)))
    }

    /// For a caller that asks again. After a failed query the open ids are `Unconfirmed`. Fails only if all are.
    pub(crate) async fn lookup_ids_within(
        &self,
        ids: &[TransferId],
        limits: LookupLimits,
    ) -> Result<Vec<LookupResult>, ReadError> {
        let mut findings = Findings::new(ids.len());
        let result = self.survey_ids(ids, limits, &mut findings).await;
        self.check_log_unchanged()?;
        if findings.results.iter().all(|it| matches!(it, LookupResult::Unconfirmed)) {
            result?;
        }
        Ok(findings.results)
    }

    /// Fails if any query does. `findings` then has the results of the others.
    async fn survey_ids(
        &self,
        ids: &[TransferId],
        limits: LookupLimits,
        Findings { results, awaited_nodes }: &mut Findings,
    ) -> Result<(), ReadError> {
        self.limit_timeout(limits).ensure_fresh().await?;
        let mut members: Vec<Member> = ids.iter().copied().zip(0..).collect();
        members.sort_unstable();
        if ids.len() > MAX_SMALL_LOOKUP_IDS && self.pinned_node.is_none() {
            self.find_receipts(&members, results, limits).await?;
            members.retain(|(_, index)| !matches!(results[*index], LookupResult::Found(_)));
        }
        let reads = Vec::from_iter(split_members(&members).map(|members| async move {
            let mut ids = Vec::from_iter(members.iter().map(|(id, _)| *id));
            ids.dedup();
            (members, self.collect_evidence(&ids, self.get_min_height(), Candidates::All, limits).await)
        }));
        let (mut replies, mut result) =
            (stream::iter(reads).buffer_unordered(MAX_CONCURRENT_QUERIES), Ok(()));
        while let Some((members, reply)) = replies.next().await {
            let Ok(tally) = reply.map_err(|error| result = Err(error)) else { continue };
            for (id, index) in members {
                results[*index] = self.evaluate_evidence(id, &tally);
                if matches!(results[*index], LookupResult::Unconfirmed) {
                    awaited_nodes.extend(self.list_awaited_nodes(id, &tally));
                }
            }
        }
        self.check_log_unchanged()?;
        result
    }

    pub async fn lookup_id(&self, id: TransferId) -> Result<LookupResult, ReadError> {
        Ok(self.lookup_ids(&[id]).await?.remove(0))
    }

    /// Returns verified statements that let a third party check that `ids`, at most `MAX_LOOKUP_IDS`, have expired.
    pub async fn collect_absence_statements(
        &self,
        ids: &[TransferId],
    ) -> Result<Vec<AbsenceStatement>, ReadError> {
        let tally = self
            .collect_evidence(ids, self.get_min_height(), Candidates::All, LookupLimits::default())
            .await?;
        Ok(tally
            .survey
            .replies
            .iter()
            .flat_map(|(_, evidence)| &evidence.statements)
            .map(|it| AbsenceStatement::clone(it))
            .collect())
    }

    /// Asks one node about each of the sorted `members`, and sets the `results` of those that it has receipts for.
    /// Ends at the first failed query, because further ones would add to an overload.
    async fn find_receipts(
        &self,
        members: &[Member],
        results: &mut [LookupResult],
        limits: LookupLimits,
    ) -> Result<(), ReadError> {
        let (partitions, mut replies) = (self.partition_members(members), SelectAll::new());
        for (node, members) in &partitions {
            let mut queries = Vec::new();
            for members in split_members(members) {
                queries.push(async move {
                    self.limit_timeout(limits).query_receipts(*node, members).await.map(|it| (members, it))
                });
            }
            replies.push(stream::iter(queries).buffer_unordered(MAX_QUERIES_PER_NODE));
        }
        while let Some((members, receipts)) = replies.try_next().await? {
            for (id, receipt) in iter_outcomes(receipts) {
                let matches = &members[members.partition_point(|(member_id, _)| *member_id < id)..];
                for (_, index) in matches.iter().take_while(|(member_id, _)| *member_id == id) {
                    results[*index] = LookupResult::Found(receipt.clone());
                }
            }
        }
        Ok(())
    }

    /// Returns `members` by the verifier or observer to ask first.
    fn partition_members(&self, members: &[Member]) -> BTreeMap<NodeIndex, Vec<Member>> {
        let committee = self.get_committee();
        let nodes: Vec<_> = committee.get_verifiers().chain(committee.get_observers()).collect();
        let mut partitions = BTreeMap::<_, Vec<_>>::new();
        for &member in members {
            let node = nodes[(get_period(&member) % nodes.len() as u64) as usize];
            partitions.entry(node).or_default().push(member);
        }
        partitions
    }

    /// Returns the verified receipts of the first valid reply.
    async fn query_receipts(
        &self,
        first_choice: NodeIndex,
        members: &[Member],
    ) -> Result<Vec<BlockReceipt>, ReadError> {
        let query = Query::Lookup { ids: members.iter().map(|(id, _)| *id).collect() };
        let judge = |_, reply: QueryReply| {
            let Answer::Lookup(mut answer) = reply.answer else { return Err(make_mismatch_error()) };
            check_match(answer.receipts.len() <= members.len())?;
            self.get_verifier().verify_receipts(&mut answer.receipts)?;
            Ok(Verdict::Accept(answer.receipts))
        };
        match self.query_nodes(self.get_min_height(), query, Some(first_choice), judge).await {
            Err(ReadError::Unconfirmed) => Ok(Vec::new()),
            result => result,
        }
    }

    fn list_awaited_nodes(&self, id: &TransferId, tally: &Tally) -> Vec<NodeIndex> {
        let (oldest_headers, window_us) =
            (self.get_cluster().oldest_headers.lock(), self.get_genesis().get_id_window_us(id));
        let lacking_nodes = tally.list_lacking_peers(id);
        let is_awaited = |node: &NodeIndex| {
            !lacking_nodes.contains(node)
                && oldest_headers.get(node).is_none_or(|oldest| oldest.timestamp_us <= *window_us.end())
                && self.pinned_node.is_none_or(|pinned| pinned == *node)
        };
        tally.committee.get_nodes().filter(is_awaited).collect()
    }

    fn evaluate_evidence(&self, id: &TransferId, tally: &Tally) -> LookupResult {
        let confirmed = tally.is_committee_confirmed.then_some(&*tally.committee);
        match tally.survey.find_proven_result(self.get_genesis(), confirmed, id) {
            Some(result) => result,
            None if self.is_pruned_everywhere(id, tally) => {
                LookupResult::Unknown(UnknownReason::HistoryPruned)
            }
            None if self.is_claim_confirmed(id, IdClaim::NoOutcome, tally) => LookupResult::Pending,
            None => LookupResult::Unconfirmed,
        }
    }
}

/// The replies to one query, while `committee` was the latest.
pub(crate) struct Tally {
    pub committee: Arc<Committee>,
    pub survey: Survey,
    /// Whether its statements count.
    pub is_committee_confirmed: bool,
}

impl Tally {
    /// Returns the peers that do not hold the outcome of `id`.
    fn list_lacking_peers(&self, id: &TransferId) -> HashSet<NodeIndex> {
        [IdClaim::NoOutcome, IdClaim::Pruned]
            .into_iter()
            .flat_map(|it| self.survey.iter_claimants(id, it))
            .collect()
    }

    fn sum_stake(&self, nodes: impl Iterator<Item = NodeIndex>) -> u64 {
        nodes.map(|node| self.committee.get_stake(node)).sum()
    }
}

impl<T: Transport> Reader<T> {
    /// Returns a reader for the next step of a lookup.
    fn limit_timeout(&self, limits: LookupLimits) -> Self {
        self.with_timeout(limits.deadline.map_or(self.timeout, |it| self.timeout.min(it - Instant::now())))
    }

    /// Asks `candidates` about `ids` until each is decided. An undecided id does not fail the others.
    pub(crate) async fn collect_evidence(
        &self,
        ids: &[TransferId],
        min_height: u64,
        candidates: Candidates,
        limits: LookupLimits,
    ) -> Result<Tally, ReadError> {
        let query = &Query::Lookup { ids: ids.into() };
        loop {
            let reader = self.limit_timeout(limits);
            reader.ensure_started().await?;
            reader.check_log_unchanged()?;
            let committee = &self.get_committee();
            let mut tally = Tally {
                committee: committee.clone(),
                survey: Survey::default(),
                is_committee_confirmed: false,
            };
            let judge = |peer, replies: Vec<_>| {
                tally.survey.replies.extend(replies.into_iter().map(|evidence| (peer, evidence)));
                let has_quorum =
                    || committee.is_quorum(tally.sum_stake(tally.survey.replies.iter().map(|it| it.0)));
                let is_complete = (limits.ends_at_quorum && has_quorum())
                    || ids.iter().all(|id| self.is_decided(id, &tally));
                Ok(if is_complete { Verdict::Accept(()) } else { Verdict::AskVerifiers })
            };
            let request = ReadRequest { committee, query, min_height, candidates, timeout: reader.timeout };
            let send = |peer| self.get_transport().fetch_evidence(peer, min_height, ids);
            match reader.ask_peers(&request, send, judge).await {
                Ok(None) => continue,
                Ok(Some(())) | Err(ReadError::Unconfirmed) => {}
                Err(error) => return Err(error),
            }
            if tally.survey.replies.iter().any(|(_, evidence)| !evidence.statements.is_empty()) {
                match self.limit_timeout(limits).confirm_committee().await {
                    Ok(confirmed) if !is_same_committee(&confirmed, committee) => continue,
                    result => tally.is_committee_confirmed = result.is_ok(),
                }
            }
            return Ok(tally);
        }
    }

    /// Even `pending` needs a blocking set, or one node could hide an outcome.
    fn is_decided(&self, id: &TransferId, tally: &Tally) -> bool {
        let is_pending = || {
            let signers = Vec::from_iter(
                tally.survey.list_statements(&tally.committee, id).iter().map(|it| it.verifier),
            );
            let claimants = tally.survey.iter_claimants(id, IdClaim::NoOutcome);
            tally.committee.is_blocking(tally.sum_stake(claimants.filter(|node| !signers.contains(node))))
        };
        tally.survey.find_proven_result(self.get_genesis(), Some(&tally.committee), id).is_some()
            || (T::IS_AUTHENTICATED && (is_pending() || self.is_pruned_everywhere(id, tally)))
    }

    fn is_claim_confirmed(&self, id: &TransferId, claim: IdClaim, tally: &Tally) -> bool {
        let mut claimants = tally.survey.iter_claimants(id, claim).peekable();
        claimants.peek().is_some() && self.is_confirmed(&tally.committee, tally.sum_stake(claimants))
    }

    fn is_pruned_everywhere(&self, id: &TransferId, tally: &Tally) -> bool {
        let window_end_us = *self.get_genesis().get_id_window_us(id).end();
        let is_after_id = |oldest: &LogStart| oldest.timestamp_us > window_end_us;
        self.is_claim_confirmed(id, IdClaim::Pruned, tally)
            && self.is_lacked_everywhere(&tally.committee, &tally.list_lacking_peers(id), is_after_id)
    }
}
