//! Reads of log entries by id.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use attestlog_types::wire::{Answer, LookupAnswer, MAX_LOOKUP_IDS, Query, QueryReply};
use attestlog_types::{AbsenceStatement, BlockReceipt, Committee, NodeIndex, TransferId};
use futures_util::stream::{self, SelectAll, StreamExt, TryStreamExt};
use tokio::time::Instant;

use super::failover::{Candidates, Verdict};
use super::{Reader, check_match, make_mismatch_error};
use crate::outcome::LookupLimits;
use crate::{LookupResult, NodeError, ReadError, Receipt, UnknownReason};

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

/// What the replies so far say about one id.
#[derive(Default)]
struct Evidence {
    receipt: Option<Receipt>,
    /// The stake that signed that the id has no outcome and never can.
    absent_stake: u64,
    /// The stake that says that the id has no outcome yet.
    pending_stake: u64,
    /// Whether any node, with or without stake, searched its log and found no outcome.
    is_reported_absent: bool,
    /// The stake that says that retention has removed the id's part of the log.
    pruned_stake: u64,
    /// Whether any node, with or without stake, says so.
    is_reported_pruned: bool,
    /// The nodes that could not search the id's part of the log, for a reason that may pass.
    failed_nodes: Vec<NodeIndex>,
}

/// The replies to one query.
struct Survey {
    committee: Arc<Committee>,
    evidence: HashMap<TransferId, Evidence>,
    answered_nodes: HashSet<NodeIndex>,
    statements: Vec<AbsenceStatement>,
}

impl Survey {
    fn has_absent_id(&self) -> bool {
        self.evidence.values().any(|it| it.receipt.is_none() && self.committee.is_blocking(it.absent_stake))
    }

    fn has_quorum(&self) -> bool {
        self.committee.is_quorum(self.answered_nodes.iter().map(|node| self.committee.get_stake(*node)).sum())
    }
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
        let (mut queries, mut error) = (Vec::from_iter(split_members(&members)), None);
        while !queries.is_empty() {
            let reads = Vec::from_iter(queries.drain(..).map(|members| async move {
                Ok((members, self.collect_evidence(members.iter().map(|(id, _)| *id), limits).await?))
            }));
            let replies: Vec<_> =
                stream::iter(reads).buffer_unordered(MAX_CONCURRENT_QUERIES).collect().await;
            let mut surveys = Vec::from_iter(
                replies.into_iter().filter_map(|reply| reply.map_err(|cause| error = Some(cause)).ok()),
            );
            queries = self.limit_timeout(limits).confirm_absences(&mut surveys).await;
            for (members, survey) in surveys {
                for (id, index) in members {
                    results[*index] = self.evaluate_evidence(id, &survey);
                    if matches!(results[*index], LookupResult::Unconfirmed) {
                        awaited_nodes.extend(self.list_awaited_nodes(id, &survey));
                    }
                }
            }
        }
        self.check_log_unchanged()?;
        error.map_or(Ok(()), Err)
    }

    /// Returns a reader for the next step of a lookup.
    fn limit_timeout(&self, limits: LookupLimits) -> Self {
        self.with_timeout(limits.deadline.map_or(self.timeout, |it| self.timeout.min(it - Instant::now())))
    }

    pub async fn lookup_id(&self, id: TransferId) -> Result<LookupResult, ReadError> {
        Ok(self.lookup_ids(&[id]).await?.remove(0))
    }

    /// Returns verified statements that let a third party check that `ids`, at most `MAX_LOOKUP_IDS`, have expired.
    pub async fn collect_absence_statements(
        &self,
        ids: &[TransferId],
    ) -> Result<Vec<AbsenceStatement>, ReadError> {
        Ok(self.collect_evidence(ids.iter().copied(), LookupLimits::default()).await?.statements)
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
            self.verify_receipts(&mut answer.receipts, members.len())?;
            Ok(Verdict::Accept(answer.receipts))
        };
        match self.query_nodes(self.get_min_height(), query, Some(first_choice), judge).await {
            Err(ReadError::Unconfirmed) => Ok(Vec::new()),
            result => result,
        }
    }

    fn verify_receipts(&self, receipts: &mut [BlockReceipt], id_count: usize) -> Result<(), NodeError> {
        check_match(receipts.len() <= id_count)?;
        for receipt in receipts {
            receipt.check_inclusion()?;
            self.get_cluster().verify_finality(&mut receipt.finality)?;
        }
        Ok(())
    }

    fn is_pruned_everywhere(&self, id: &TransferId, survey: &Survey) -> bool {
        let (committee, evidence) = (&survey.committee, &survey.evidence[id]);
        if !evidence.is_reported_pruned || !self.is_confirmed(committee, evidence.pruned_stake) {
            return false;
        }
        let mut lacking_nodes = survey.answered_nodes.clone();
        lacking_nodes.retain(|node| !evidence.failed_nodes.contains(node));
        let window_end_us = *self.get_genesis().get_id_window_us(id).end();
        self.is_lacked_everywhere(committee, &lacking_nodes, |oldest| oldest.timestamp_us > window_end_us)
    }

    fn list_awaited_nodes(&self, id: &TransferId, survey: &Survey) -> Vec<NodeIndex> {
        let (oldest_headers, window_us) =
            (self.get_cluster().oldest_headers.lock(), self.get_genesis().get_id_window_us(id));
        let is_awaited = |node: &NodeIndex| {
            (!survey.answered_nodes.contains(node) || survey.evidence[id].failed_nodes.contains(node))
                && oldest_headers.get(node).is_none_or(|oldest| oldest.timestamp_us <= *window_us.end())
                && self.pinned_node.is_none_or(|pinned| pinned == *node)
        };
        survey.committee.get_nodes().filter(is_awaited).collect()
    }

    fn evaluate_evidence(&self, id: &TransferId, survey: &Survey) -> LookupResult {
        let (committee, evidence) = (&survey.committee, &survey.evidence[id]);
        match &evidence.receipt {
            Some(receipt) => LookupResult::Found(receipt.clone()),
            None if committee.is_blocking(evidence.absent_stake) => {
                UnknownReason::for_absent_id(self.get_genesis(), id)
                    .map_or(LookupResult::Expired, LookupResult::Unknown)
            }
            None if self.is_pruned_everywhere(id, survey) => {
                LookupResult::Unknown(UnknownReason::HistoryPruned)
            }
            None if evidence.is_reported_absent
                && self.is_confirmed(committee, evidence.absent_stake + evidence.pending_stake) =>
            {
                LookupResult::Pending
            }
            None => LookupResult::Unconfirmed,
        }
    }

    /// An absence is final, and a third of a past epoch's keys can sign one for a reader that knows no later epoch. So
    /// it counts only after a quorum has answered a freshness round, and is otherwise pending. If that round led to a
    /// later epoch, removes the surveys with an absence and returns their members.
    async fn confirm_absences<'a>(&self, surveys: &mut Vec<(&'a [Member], Survey)>) -> Vec<&'a [Member]> {
        if self.is_fresh() || !surveys.iter().any(|(_, survey)| survey.has_absent_id()) {
            return Vec::new();
        }
        if self.confirm_fresh_height().await.is_ok() {
            let epoch = self.get_committee().epoch;
            let outdated =
                surveys.extract_if(.., |(_, it)| it.committee.epoch != epoch && it.has_absent_id());
            return outdated.map(|(members, _)| members).collect();
        }
        for evidence in surveys.iter_mut().flat_map(|(_, survey)| survey.evidence.values_mut()) {
            evidence.pending_stake += std::mem::take(&mut evidence.absent_stake);
        }
        Vec::new()
    }

    async fn collect_evidence(
        &self,
        ids: impl Iterator<Item = TransferId>,
        limits: LookupLimits,
    ) -> Result<Survey, ReadError> {
        let ids = Vec::from_iter(ids);
        loop {
            let reader = self.limit_timeout(limits);
            if let Some(survey) = reader.survey_committee(self.get_committee(), &ids, limits).await? {
                return Ok(survey);
            }
        }
    }

    /// Returns `None` if a later epoch has become known.
    async fn survey_committee(
        &self,
        committee: Arc<Committee>,
        ids: &[TransferId],
        limits: LookupLimits,
    ) -> Result<Option<Survey>, ReadError> {
        let mut survey = Survey {
            committee: committee.clone(),
            evidence: ids.iter().map(|id| (*id, Evidence::default())).collect(),
            answered_nodes: HashSet::new(),
            statements: Vec::new(),
        };
        let query = Query::Lookup { ids: survey.evidence.keys().copied().collect() };
        let judge = |node, reply: QueryReply| {
            let Answer::Lookup(answer) = reply.answer else { return Err(make_mismatch_error()) };
            let statement = answer.absence.clone();
            self.add_evidence(&committee, node, answer, &mut survey.evidence)?;
            survey.statements.extend(statement);
            survey.answered_nodes.insert(node);
            // Even `pending` needs a blocking set, or one node could hide an outcome.
            let is_decided = |(id, evidence): (&TransferId, &Evidence)| {
                evidence.receipt.is_some()
                    || committee.is_blocking(evidence.absent_stake.max(evidence.pending_stake))
                    || self.is_pruned_everywhere(id, &survey)
            };
            let is_complete =
                (limits.ends_at_quorum && survey.has_quorum()) || survey.evidence.iter().all(is_decided);
            Ok(if is_complete { Verdict::Accept(()) } else { Verdict::AskVerifiers })
        };
        match self.query_committee(&committee, self.get_min_height(), query, Candidates::All, judge).await {
            Ok(None) => Ok(None),
            // One unconfirmed id does not fail the others.
            Ok(Some(())) | Err(ReadError::Unconfirmed) => Ok(Some(survey)),
            Err(error) => Err(error),
        }
    }

    fn add_evidence(
        &self,
        committee: &Committee,
        node: NodeIndex,
        mut answer: LookupAnswer,
        evidence: &mut HashMap<TransferId, Evidence>,
    ) -> Result<(), NodeError> {
        self.verify_receipts(&mut answer.receipts, evidence.len())?;
        for (id, receipt) in iter_outcomes(answer.receipts) {
            if let Some(evidence) = evidence.get_mut(&id) {
                evidence.receipt = Some(receipt);
            }
        }
        let mut absent_ids = HashSet::new();
        if let Some(statement) = answer.absence {
            // A node may speak only for itself, so that no stake is counted twice.
            check_match(statement.verifier == node)?;
            statement.verify(committee)?;
            absent_ids.extend(statement.ids);
        }
        let unavailable_ids: HashSet<_> = answer.unavailable.into_iter().collect();
        let pruned_ids: HashSet<_> = answer.pruned.into_iter().collect();
        let stake = committee.get_stake(node);
        for (id, evidence) in evidence {
            evidence.is_reported_absent |= !unavailable_ids.contains(id);
            if absent_ids.contains(id) {
                evidence.absent_stake += stake;
            } else if !unavailable_ids.contains(id) {
                evidence.pending_stake += stake;
            } else if pruned_ids.contains(id) {
                evidence.pruned_stake += stake;
                evidence.is_reported_pruned = true;
            } else {
                evidence.failed_nodes.push(node);
            }
        }
        Ok(())
    }
}

/// Returns the outcomes in the verified `receipts`, with their ids. One without its adjacent entries is left out,
/// or a faulty node could hide that a linked group differs.
pub fn iter_outcomes(receipts: Vec<BlockReceipt>) -> impl Iterator<Item = (TransferId, Receipt)> {
    let receipts = receipts.into_iter().map(Arc::new).flat_map(|receipt| {
        let indexes: Vec<_> =
            (0..receipt.entries.len()).filter(|index| receipt.proves_links(*index)).collect();
        indexes.into_iter().map(move |index| Receipt::new(receipt.clone(), index))
    });
    let outcomes = receipts.filter(|receipt| receipt.get_entry().result.is_outcome());
    outcomes.map(|receipt| (receipt.get_entry().operation.id, receipt))
}
