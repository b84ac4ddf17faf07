//! Reads of log entries by id.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use attestlog_types::wire::{Answer, LookupAnswer, MAX_LOOKUP_IDS, Query, QueryReply};
use attestlog_types::{AbsenceStatement, BlockReceipt, Committee, NodeIndex, TransferId};
use futures_util::stream::{self, StreamExt};

use super::failover::{Candidates, Verdict};
use super::{Reader, check_match, make_mismatch_error};
use crate::{LookupResult, NodeError, ReadError, Receipt, UnknownReason};

/// Up to this many ids go to any node, in one query.
pub(super) const MAX_SMALL_LOOKUP_IDS: usize = 16;
/// In a larger lookup, the ids of one such period go to the same node. They lie in the same few blocks, so
/// each block is decoded and cached by a few nodes instead of all. See `journal/retry-floods.md`.
const PARTITION_PERIOD_MS: u64 = 256;
const MAX_CONCURRENT_QUERIES: usize = 32;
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

impl Reader {
    /// Returns what the log says about each of `ids`, in order.
    pub async fn lookup_ids(&self, ids: &[TransferId]) -> Result<Vec<LookupResult>, ReadError> {
        self.ensure_fresh().await?;
        let mut results = vec![LookupResult::Unconfirmed; ids.len()];
        let mut members: Vec<Member> = ids.iter().copied().zip(0..).collect();
        members.sort_unstable();
        if ids.len() > MAX_SMALL_LOOKUP_IDS && self.pinned_node.is_none() {
            members = self.find_receipts(members, &mut results).await?;
        }
        for members in split_members(&members) {
            let mut survey = self.collect_evidence(members.iter().map(|(id, _)| *id)).await?;
            while !self.confirm_absences(&mut survey).await {
                survey = self.collect_evidence(members.iter().map(|(id, _)| *id)).await?;
            }
            for (id, index) in members {
                results[*index] = self.evaluate_evidence(id, &survey);
            }
        }
        Ok(results)
    }

    pub async fn lookup_id(&self, id: TransferId) -> Result<LookupResult, ReadError> {
        Ok(self.lookup_ids(&[id]).await?.remove(0))
    }

    /// Returns verified statements that let a third party check that `ids`, at most `MAX_LOOKUP_IDS`, have expired.
    pub async fn collect_absence_statements(
        &self,
        ids: &[TransferId],
    ) -> Result<Vec<AbsenceStatement>, ReadError> {
        Ok(self.collect_evidence(ids.iter().copied()).await?.statements)
    }

    /// Asks one node about each of the sorted `members`, and sets the `results` of those that it has receipts for.
    /// Returns the others, sorted, except those whose query failed: asking more nodes would add to an overload.
    /// Fails if every query did.
    async fn find_receipts(
        &self,
        members: Vec<Member>,
        results: &mut [LookupResult],
    ) -> Result<Vec<Member>, ReadError> {
        let partitions = self.partition_members(members);
        let mut queries = Vec::new();
        for (node, members) in &partitions {
            for members in split_members(members) {
                queries.push(async move { (members, self.query_receipts(*node, members).await) });
            }
        }
        let mut replies = stream::iter(queries).buffer_unordered(MAX_CONCURRENT_QUERIES);
        let (mut answered, mut error) = (Vec::new(), None);
        while let Some((members, receipts)) = replies.next().await {
            let Ok(receipts) = receipts.map_err(|cause| error = Some(cause)) else { continue };
            answered.extend_from_slice(members);
            for (id, receipt) in iter_outcomes(receipts) {
                let matches = &members[members.partition_point(|(member_id, _)| *member_id < id)..];
                for (_, index) in matches.iter().take_while(|(member_id, _)| *member_id == id) {
                    results[*index] = LookupResult::Found(receipt.clone());
                }
            }
        }
        self.check_log_unchanged()?;
        if let Some(error) = error.filter(|_| answered.is_empty()) {
            return Err(error);
        }
        answered.retain(|(_, index)| !matches!(results[*index], LookupResult::Found(_)));
        answered.sort_unstable();
        Ok(answered)
    }

    /// Returns `members` by the verifier or observer to ask first.
    fn partition_members(&self, members: Vec<Member>) -> BTreeMap<NodeIndex, Vec<Member>> {
        let committee = self.get_committee();
        let nodes: Vec<_> = committee.get_verifiers().chain(committee.get_observers()).collect();
        let mut partitions = BTreeMap::<_, Vec<_>>::new();
        for member in members {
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

    fn evaluate_evidence(&self, id: &TransferId, survey: &Survey) -> LookupResult {
        let (committee, evidence) = (&survey.committee, &survey.evidence[id]);
        let is_pruned = evidence.is_reported_pruned && self.is_confirmed(committee, evidence.pruned_stake);
        let is_lacked_everywhere = || {
            let mut lacking_nodes = survey.answered_nodes.clone();
            lacking_nodes.retain(|node| !evidence.failed_nodes.contains(node));
            let window_end_us = *self.get_genesis().get_id_window_us(id).end();
            self.is_lacked_everywhere(committee, &lacking_nodes, |oldest| oldest.timestamp_us > window_end_us)
        };
        match &evidence.receipt {
            Some(receipt) => LookupResult::Found(receipt.clone()),
            None if committee.is_blocking(evidence.absent_stake) => {
                UnknownReason::for_absent_id(self.get_genesis(), id)
                    .map_or(LookupResult::Expired, LookupResult::Unknown)
            }
            None if is_pruned && is_lacked_everywhere() => {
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
    /// it counts only after a quorum has answered a freshness round, and is otherwise pending. Returns false if that
    /// round led to a later epoch.
    async fn confirm_absences(&self, survey: &mut Survey) -> bool {
        let is_absent = |it: &Evidence| it.receipt.is_none() && survey.committee.is_blocking(it.absent_stake);
        if self.is_fresh() || !survey.evidence.values().any(is_absent) {
            return true;
        }
        if self.confirm_fresh_height().await.is_ok() {
            return self.get_committee().epoch == survey.committee.epoch;
        }
        for evidence in survey.evidence.values_mut() {
            evidence.pending_stake += std::mem::take(&mut evidence.absent_stake);
        }
        true
    }

    async fn collect_evidence(&self, ids: impl Iterator<Item = TransferId>) -> Result<Survey, ReadError> {
        let ids = Vec::from_iter(ids);
        loop {
            if let Some(survey) = self.survey_committee(self.get_committee(), &ids).await? {
                return Ok(survey);
            }
        }
    }

    /// Returns `None` if a later epoch has become known.
    async fn survey_committee(
        &self,
        committee: Arc<Committee>,
        ids: &[TransferId],
    ) -> Result<Option<Survey>, ReadError> {
        let (mut answered_nodes, mut statements) = (HashSet::new(), Vec::new());
        let mut evidence: HashMap<_, _> = ids.iter().map(|id| (*id, Evidence::default())).collect();
        let query = Query::Lookup { ids: evidence.keys().copied().collect() };
        let judge = |node, reply: QueryReply| {
            let Answer::Lookup(answer) = reply.answer else { return Err(make_mismatch_error()) };
            let statement = answer.absence.clone();
            self.add_evidence(&committee, node, answer, &mut evidence)?;
            statements.extend(statement);
            answered_nodes.insert(node);
            // Even `pending` needs a blocking set, or one node could hide an outcome.
            let is_complete = evidence.values().all(|evidence| {
                evidence.receipt.is_some()
                    || committee.is_blocking(evidence.absent_stake.max(evidence.pending_stake))
            });
            Ok(if is_complete { Verdict::Accept(()) } else { Verdict::AskVerifiers })
        };
        match self.query_committee(&committee, self.get_min_height(), query, Candidates::All, judge).await {
            Ok(None) => Ok(None),
            // One unconfirmed id does not fail the others.
            Ok(Some(())) | Err(ReadError::Unconfirmed) => {
                Ok(Some(Survey { committee, evidence, answered_nodes, statements }))
            }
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
