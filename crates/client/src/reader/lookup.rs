//! Reads of log entries by id and by account.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use attestlog_types::wire::{Answer, LoggedEntry, LookupAnswer, MAX_LOOKUP_IDS, Query, QueryReply};
use attestlog_types::{NodeIndex, TransferId};

use super::failover::Verdict;
use super::{Reader, check_match, make_mismatch_error};
use crate::{LookupResult, NodeError, ReadError, Receipt};

/// Entries that name one account, in log order.
#[derive(Clone, Debug)]
pub struct HistoryPage {
    /// The observer's claim of its final height.
    pub height: u64,
    pub entries: Vec<LoggedEntry>,
    /// The `from_position` of the next page, or `None` on the last.
    pub next_position: Option<u64>,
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
}

impl Reader {
    /// Returns what the log says about each of `ids`, in order.
    pub async fn lookup_ids(&self, ids: &[TransferId]) -> Result<Vec<LookupResult>, ReadError> {
        let mut results = Vec::with_capacity(ids.len());
        for ids in ids.chunks(MAX_LOOKUP_IDS) {
            let evidence = self.collect_evidence(ids).await?;
            results.extend(ids.iter().map(|id| match &evidence[id] {
                Evidence { receipt: Some(receipt), .. } => LookupResult::Found(receipt.clone()),
                other if self.get_genesis().is_blocking(other.absent_stake) => LookupResult::Expired,
                other
                    if other.is_reported_absent
                        && self.is_confirmed(other.absent_stake + other.pending_stake) =>
                {
                    LookupResult::Pending
                }
                _ => LookupResult::Unconfirmed,
            }));
        }
        Ok(results)
    }

    pub async fn lookup_id(&self, id: TransferId) -> Result<LookupResult, ReadError> {
        Ok(self.lookup_ids(&[id]).await?.remove(0))
    }

    async fn collect_evidence(&self, ids: &[TransferId]) -> Result<HashMap<TransferId, Evidence>, ReadError> {
        let mut evidence: HashMap<_, _> = ids.iter().map(|id| (*id, Evidence::default())).collect();
        let query = Query::Lookup { ids: evidence.keys().copied().collect() };
        let genesis = self.get_genesis();
        let judge = |node, reply: QueryReply| {
            let Answer::Lookup(answer) = reply.answer else { return Err(make_mismatch_error()) };
            self.add_evidence(node, answer, &mut evidence)?;
            // Even `pending` needs a blocking set, or one node could hide an outcome.
            let is_complete = evidence.values().all(|evidence| {
                evidence.receipt.is_some()
                    || genesis.is_blocking(evidence.absent_stake.max(evidence.pending_stake))
            });
            Ok(if is_complete { Verdict::Accept(()) } else { Verdict::AskVerifiers })
        };
        match self.query_nodes(self.get_min_height(), query, None, judge).await {
            // One unconfirmed id does not fail the others.
            Ok(()) | Err(ReadError::Unconfirmed) => Ok(evidence),
            Err(error) => Err(error),
        }
    }

    fn add_evidence(
        &self,
        node: NodeIndex,
        answer: LookupAnswer,
        evidence: &mut HashMap<TransferId, Evidence>,
    ) -> Result<(), NodeError> {
        check_match(answer.receipts.len() <= evidence.len())?;
        for mut receipt in answer.receipts {
            receipt.check_inclusion()?;
            self.get_cluster().verify_finality(&mut receipt.finality)?;
            let receipt = Arc::new(receipt);
            for (index, entry) in
                receipt.entries.iter().enumerate().filter(|(_, entry)| entry.result.is_outcome())
            {
                if let Some(evidence) = evidence.get_mut(&entry.operation.id) {
                    evidence.receipt = Some(Receipt::new(receipt.clone(), index));
                }
            }
        }
        let mut absent_ids = HashSet::new();
        if let Some(statement) = answer.absence {
            // A node may speak only for itself, so that no stake is counted twice.
            check_match(statement.verifier == node)?;
            statement.verify(self.get_genesis())?;
            absent_ids.extend(statement.ids);
        }
        let unavailable_ids: HashSet<_> = answer.unavailable.into_iter().collect();
        let stake = self.get_genesis().get_stake(node);
        for (id, evidence) in evidence {
            evidence.is_reported_absent |= !unavailable_ids.contains(id);
            if absent_ids.contains(id) {
                evidence.absent_stake += stake;
            } else if !unavailable_ids.contains(id) {
                evidence.pending_stake += stake;
            }
        }
        Ok(())
    }

    /// Returns up to `limit` entries that name `account`, from an observer. Every committed or rejected
    /// entry is checked against its receipt. Nothing proves that the observer left none out.
    pub async fn read_account_history(
        &self,
        account: u64,
        time_range_us: Range<u64>,
        from_position: u64,
        limit: u32,
    ) -> Result<HistoryPage, ReadError> {
        let Range { start: from_us, end: to_us } = time_range_us;
        let judge = |node, reply: QueryReply| {
            let Answer::AccountHistory { entries, next_position } = reply.answer else {
                return Err(make_mismatch_error());
            };
            let is_requested = |logged: &LoggedEntry| {
                let operation = &logged.entry.operation;
                (operation.debit == account || operation.credit == account)
                    && logged.position >= from_position
                    && (from_us..to_us).contains(&logged.timestamp_us)
            };
            check_match(entries.len() <= limit as usize && entries.iter().all(is_requested))?;
            check_match(entries.is_sorted_by(|first, second| first.position < second.position))?;
            Ok(Verdict::Accept((node, HistoryPage { height: reply.height, entries, next_position })))
        };
        let query = Query::AccountHistory { account, from_us, to_us, from_position, limit };
        let (node, page) = self.query_nodes(self.get_min_height(), query, None, judge).await?;
        self.check_history(node, &page.entries).await?;
        Ok(page)
    }

    async fn check_history(&self, node: NodeIndex, entries: &[LoggedEntry]) -> Result<(), ReadError> {
        let outcomes: Vec<_> = entries.iter().filter(|logged| logged.entry.result.is_outcome()).collect();
        let Some(last) = outcomes.last() else { return Ok(()) };
        let ids: Vec<_> = outcomes.iter().map(|logged| logged.entry.operation.id).collect();
        let results = self.with_min_height(last.height).lookup_ids(&ids).await?;
        for (logged, result) in outcomes.into_iter().zip(results) {
            if !matches!(result, LookupResult::Found(receipt) if receipt.to_logged_entry() == *logged) {
                self.get_connection(node).demote_node();
                let message =
                    format!("no receipt confirms the history entry at position {}", logged.position);
                return Err(self.make_node_error(node, NodeError::InvalidReply(message)));
            }
        }
        Ok(())
    }
}
