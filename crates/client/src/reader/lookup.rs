//! Reads of log entries by id.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use attestlog_types::holdings::LogStart;
use attestlog_types::wire::{LookupAnswer, MAX_LOOKUP_IDS, Query};
use attestlog_types::{AbsenceStatement, BlockReceipt, Committee, NodeIndex, TransferId};
use futures_util::future::try_join_all;
use futures_util::stream::{self, SelectAll, StreamExt, TryStreamExt};
use tokio::time::Instant;

use super::batching::{Batch, BatchedRead, ReadQueue};
use super::{Candidates, NodeTransport, ReadRequest, Reader, Transport, Verdict, check_match};
use crate::outcome::LookupLimits;
use crate::verifier::{IdClaim, KnownBlocks, ReplySource, Survey, is_same_committee, iter_outcomes};
use crate::{LookupResult, ReadError, Receipt, UnknownReason};

/// Up to this many ids go to any node, in one query.
pub(super) const MAX_SMALL_LOOKUP_IDS: usize = 16;
/// In a larger lookup, the ids of one such period go to the same node. They lie in the same few blocks, so
/// each block is decoded and cached by a few nodes instead of all. See `journal/retry-floods.md`.
const PARTITION_PERIOD_MS: u64 = 256;
/// A batch of recent ids goes to this many nodes at most, so that its queries stay large and each node indexes only a
/// part of the blocks. It is prime, so that each partition has nodes of every site if their numbers alternate.
const MAX_RECENT_PARTITIONS: usize = 5;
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

/// Returns the number of groups into which the verifiers and observers divide the recent ids.
pub(super) fn count_partitions(committee: &Committee) -> usize {
    MAX_RECENT_PARTITIONS.min(committee.get_verifiers().len() + committee.get_observers().len())
}

/// What a lookup has established about one id.
#[derive(Clone)]
pub(super) struct Finding {
    result: LookupResult,
    /// The nodes that may hold the id, if it is `Unconfirmed`.
    awaited_nodes: Vec<NodeIndex>,
}

impl From<LookupResult> for Finding {
    fn from(result: LookupResult) -> Self {
        Self { result, awaited_nodes: Vec::new() }
    }
}

/// Small lookups share queries with others of the same age. An old id may wait for a disk or a silent node.
#[derive(Clone, Copy, PartialEq)]
enum IdAge {
    /// Its window is open at the verified head.
    Recent,
    Old,
}

impl BatchedRead<NodeTransport> for IdAge {
    type Key = TransferId;
    type Value = Finding;

    fn get_queue(self, reader: &Reader) -> &ReadQueue<TransferId, Finding> {
        &reader.queues.lookups[self as usize]
    }

    async fn answer_batch(
        self,
        reader: &Reader,
        batch: &mut Batch<TransferId, Finding>,
    ) -> Result<(), ReadError> {
        let ids = batch.list_open_keys();
        let report_finding = |index, finding| batch.answer_key(ids[index], Ok(finding));
        reader.survey_ids(&ids, self == Self::Recent, LookupLimits::default(), report_finding).await
    }
}

impl Reader {
    /// Returns what the log says about each of `ids`, in order. Fails if the nodes are too slow or too busy for any of them.
    /// Concurrent lookups of up to 16 ids share queries.
    pub async fn lookup_ids(&self, ids: &[TransferId]) -> Result<Vec<LookupResult>, ReadError> {
        Ok(self.lookup_ids_with_detail(ids).await?.0)
    }

    /// Like `lookup_ids`. If an id is `Unconfirmed` because of nodes that may hold it, it also returns a text that names them.
    pub async fn lookup_ids_with_detail(
        &self,
        ids: &[TransferId],
    ) -> Result<(Vec<LookupResult>, Option<String>), ReadError> {
        let (findings, result) = if (1..=MAX_SMALL_LOOKUP_IDS).contains(&ids.len()) {
            self.look_up_in_batches(ids).await
        } else {
            // Boxed, since it would make the future of every small lookup several times as large.
            Box::pin(self.look_up_separately(ids, LookupLimits::default())).await
        };
        self.check_log_unchanged()?;
        result?;
        let awaited_nodes = BTreeSet::from_iter(findings.iter().flat_map(|it| &it.awaited_nodes).copied());
        let names = Vec::from_iter(awaited_nodes.into_iter().map(|node| self.get_node_name(node)));
        let describe_nodes =
            || format!("these nodes may hold the outcome, and gave no answer about it: {}", names.join(", "));
        Ok((findings.into_iter().map(|it| it.result).collect(), (!names.is_empty()).then(describe_nodes)))
    }

    /// For a submitter, which asks again. After a failed query the open ids are `Unconfirmed`. Fails only if all are.
    pub(crate) async fn lookup_ids_within(
        &self,
        ids: &[TransferId],
        limits: LookupLimits,
    ) -> Result<Vec<LookupResult>, ReadError> {
        let reader = Self { is_for_submitter: true, ..self.with_timeout(self.timeout) };
        let (findings, result) = reader.look_up_separately(ids, limits).await;
        self.check_log_unchanged()?;
        if findings.iter().all(|it| matches!(it.result, LookupResult::Unconfirmed)) {
            result?;
        }
        Ok(findings.into_iter().map(|it| it.result).collect())
    }

    async fn look_up_in_batches(&self, ids: &[TransferId]) -> (Vec<Finding>, Result<(), ReadError>) {
        let head_time_us = self.get_verifier().get_head().map(|head| head.header.timestamp_us);
        let start_read = |id: &TransferId| {
            let is_old = Some(*self.get_genesis().get_id_window_us(id).end()) < head_time_us;
            self.start_batched_read(if is_old { IdAge::Old } else { IdAge::Recent }, *id)
        };
        match try_join_all(ids.iter().map(start_read)).await {
            Ok(findings) => (findings, Ok(())),
            Err(error) => (Vec::new(), Err(error)),
        }
    }

    /// Also returns the error of any query. Its ids are `Unconfirmed`.
    async fn look_up_separately(
        &self,
        ids: &[TransferId],
        limits: LookupLimits,
    ) -> (Vec<Finding>, Result<(), ReadError>) {
        let mut findings = vec![Finding::from(LookupResult::Unconfirmed); ids.len()];
        let mut result = self.limit_timeout(limits).ensure_fresh().await;
        if result.is_ok() {
            result = self.survey_ids(ids, false, limits, |index, finding| findings[index] = finding).await;
        }
        (findings, result)
    }

    /// Reports each finding with its index in `ids` as soon as it is known. Fails if any query does. It runs no round.
    async fn survey_ids(
        &self,
        ids: &[TransferId],
        is_recent_batch: bool,
        limits: LookupLimits,
        mut report_finding: impl FnMut(usize, Finding),
    ) -> Result<(), ReadError> {
        let mut members: Vec<Member> = ids.iter().copied().zip(0..).collect();
        members.sort_unstable();
        if ids.len() > MAX_SMALL_LOOKUP_IDS && self.pinned_node.is_none() {
            let (partitions, mut is_found) =
                (self.partition_members(&members, is_recent_batch), vec![false; ids.len()]);
            let report_receipt = |index, receipt| {
                is_found[index] = true;
                report_finding(index, LookupResult::Found(receipt).into());
            };
            self.find_receipts(&partitions, limits, report_receipt).await?;
            members.retain(|(_, index)| !is_found[*index]);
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
                let mut finding = Finding::from(self.evaluate_evidence(id, &tally));
                if matches!(finding.result, LookupResult::Unconfirmed) {
                    finding.awaited_nodes = self.list_awaited_nodes(id, &tally);
                }
                report_finding(*index, finding);
            }
        }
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

    /// Asks one node about each member of `partitions`, and reports its receipts. Ends at the first failed query, because
    /// further ones would add to an overload.
    async fn find_receipts(
        &self,
        partitions: &[(Candidates, Vec<Member>)],
        limits: LookupLimits,
        mut report_receipt: impl FnMut(usize, Receipt),
    ) -> Result<(), ReadError> {
        let mut replies = SelectAll::new();
        for (candidates, members) in partitions {
            let mut queries = Vec::new();
            for members in split_members(members) {
                queries.push(async move {
                    self.query_receipts(*candidates, members, limits).await.map(|it| (members, it))
                });
            }
            replies.push(stream::iter(queries).buffer_unordered(MAX_QUERIES_PER_NODE));
        }
        while let Some((members, receipts)) = replies.try_next().await? {
            for (id, receipt) in iter_outcomes(receipts) {
                let matches = &members[members.partition_point(|(member_id, _)| *member_id < id)..];
                for (_, index) in matches.iter().take_while(|(member_id, _)| *member_id == id) {
                    report_receipt(*index, receipt.clone());
                }
            }
        }
        Ok(())
    }

    /// Splits the sorted `members` by the verifiers and observers to ask first.
    fn partition_members(&self, members: &[Member], is_recent_batch: bool) -> Vec<(Candidates, Vec<Member>)> {
        let committee = self.get_committee();
        let nodes = committee.get_verifiers().chain(committee.get_observers());
        let candidates = match is_recent_batch {
            true => Vec::from_iter((0..count_partitions(&committee)).map(Candidates::Partition)),
            false => nodes.map(Candidates::StartingAt).collect(),
        };
        let mut partitions = Vec::from_iter(candidates.into_iter().map(|it| (it, Vec::new())));
        for member in members {
            let index = get_period(member) % partitions.len() as u64;
            partitions[index as usize].1.push(*member);
        }
        partitions.retain(|(_, members)| !members.is_empty());
        partitions
    }

    /// Returns the verified receipts of the first valid reply. There are none if the committee changes meanwhile.
    async fn query_receipts(
        &self,
        candidates: Candidates,
        members: &[Member],
        limits: LookupLimits,
    ) -> Result<Vec<BlockReceipt>, ReadError> {
        let (reader, ids) = (self.limit_timeout(limits), Vec::from_iter(members.iter().map(|(id, _)| *id)));
        reader.ensure_started().await?;
        reader.check_log_unchanged()?;
        let (committee, min_height) = (&self.get_committee(), self.get_min_height());
        let query = &Query::Lookup { ids: ids.clone() };
        let request = ReadRequest { committee, query, min_height, candidates, timeout: reader.timeout };
        let send = |node| self.get_transport().send_lookup(node, min_height, &ids);
        let judge = |_, (mut answer, known_blocks): (LookupAnswer, Arc<KnownBlocks>)| {
            check_match(answer.receipts.len() <= members.len())?;
            self.get_verifier().verify_receipts(&mut answer.receipts, ReplySource::Node(&known_blocks))?;
            Ok(Verdict::Accept(answer.receipts))
        };
        match reader.ask_peers(&request, send, judge).await {
            Err(ReadError::Unconfirmed) => Ok(Vec::new()),
            result => result.map(Option::unwrap_or_default),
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
