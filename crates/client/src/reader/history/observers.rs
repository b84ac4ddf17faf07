//! Reads of a history that only observers hold. They have no stake, so the pages of all of them are merged.

use std::collections::BTreeMap;
use std::time::Duration;

use attestlog_types::NodeIndex;
use attestlog_types::history::MAX_SEARCHED_ENTRIES;
use attestlog_types::wire::{LoggedEntry, Query, QueryReply};
use futures_util::future::{join_all, try_join_all};
use futures_util::stream::{self, StreamExt, TryStreamExt};

use super::{HistoryPage, PageRequest};
use crate::reader::Verdict;
use crate::reader::{Reader, check_match};
use crate::{LookupResult, NodeError, ReadError};

/// A verifier's page gets this fraction of the reader's timeout.
const VERIFIER_TIMEOUT_DIVISOR: u32 = 5;
/// A silent verifier delays every page, so a long timeout must not lengthen that wait further.
const MAX_VERIFIER_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_PROOFS: usize = 32;

impl Reader {
    /// Every entry is proven. An omission cannot be, so the read fails without the page of an observer that may hold
    /// the period: it may be the only honest one.
    pub(super) async fn read_observed_page(&self, request: &PageRequest) -> Result<HistoryPage, ReadError> {
        let nodes = match self.pinned_node {
            Some(node) => vec![node],
            None => Vec::from_iter(self.get_committee().get_observers()),
        };
        let (replies, verifier_pages) = tokio::try_join!(
            try_join_all(nodes.iter().map(|node| self.query_observer(*node, request))),
            async { Ok(self.collect_verifier_pages(request).await) }
        )?;
        let (mut pages, mut proven_entries, mut last_error) = (Vec::new(), BTreeMap::new(), None);
        for (node, reply) in nodes.into_iter().zip(replies) {
            match reply {
                Ok(page) => match self.find_false_entry(&page.entries, &mut proven_entries).await? {
                    None => pages.push(page),
                    Some(position) => {
                        let message = format!("the log has another history entry at position {position}");
                        let error = self.make_node_error(node, NodeError::InvalidReply(message));
                        tracing::warn!("{error}");
                        last_error = Some(error);
                    }
                },
                // It is final only if every observer says so.
                Err(error @ ReadError::Pruned { .. }) => drop(last_error.get_or_insert(error)),
                Err(error) => last_error = Some(error),
            }
        }
        if let Some(error) = last_error.filter(|_| pages.is_empty()) {
            return Err(error);
        }
        for page in verifier_pages {
            if self.find_false_entry(&page.entries, &mut proven_entries).await?.is_none() {
                pages.push(page);
            }
        }
        // A pinned reader believes its node's balances.
        Ok(pages.pop_if(|_| self.is_pinned()).unwrap_or_else(|| merge_pages(pages, request)))
    }

    /// Less than a third of the stake may have a longer retention. Such pages only add entries, so none is required.
    async fn collect_verifier_pages(&self, request: &PageRequest) -> Vec<HistoryPage> {
        let (reader, committee) = (
            &self.with_timeout(MAX_VERIFIER_TIMEOUT.min(self.timeout / VERIFIER_TIMEOUT_DIVISOR)),
            self.get_committee(),
        );
        let verifiers = committee
            .get_verifiers()
            .filter(|node| !self.is_pinned() && !self.begins_after_page(*node, request));
        let replies = join_all(verifiers.map(|node| reader.query_observer(node, request))).await;
        replies.into_iter().flatten().flatten().collect()
    }

    /// Returns whether the log of `node` was last seen to begin too late for `request`.
    fn begins_after_page(&self, node: NodeIndex, request: &PageRequest) -> bool {
        self.get_cluster().oldest_headers.lock().get(&node).is_some_and(|oldest| {
            oldest.timestamp_us >= request.query.from_us
                && oldest.first_position > request.query.from_position
        })
    }

    /// The inner error shows that `node` has nothing to add: it lacks the period, or it is faulty.
    async fn query_observer(
        &self,
        node: NodeIndex,
        request: &PageRequest,
    ) -> Result<Result<HistoryPage, ReadError>, ReadError> {
        let judge = |_, reply| Ok(Verdict::Accept(parse_page(request, reply)?));
        let reader = self.with_pinned_node(node);
        let cause = match reader
            .query_nodes(request.head.height, Query::AccountHistory(request.query), None, judge)
            .await
        {
            Ok(page) => return Ok(Ok(page)),
            Err(
                error
                @ (ReadError::Pruned { .. } | ReadError::Node { error: NodeError::InvalidReply(_), .. }),
            ) => {
                return Ok(Err(error));
            }
            Err(error @ (ReadError::LogChanged(_) | ReadError::CheckpointNotReached(_))) => {
                return Err(error);
            }
            Err(error) if self.is_pinned() => return Err(error),
            Err(ReadError::Node { error, .. }) => error,
            // A pinned reader would report the node's word as final.
            Err(error) => NodeError::Unreachable(error.to_string()),
        };
        let error = self.make_node_error(node, cause);
        if self.begins_after_page(node, request) { Ok(Err(error)) } else { Err(error) }
    }

    /// Returns the position of one of `entries` that differs from the log's. `proven_entries` gains those that it reads.
    async fn find_false_entry(
        &self,
        entries: &[LoggedEntry],
        proven_entries: &mut BTreeMap<u64, LoggedEntry>,
    ) -> Result<Option<u64>, ReadError> {
        let reader = &self.without_rounds();
        // A lookup proves many outcomes at once, but no other entries.
        let outcomes = entries.iter().filter(|logged| {
            logged.entry.result.is_outcome() && !proven_entries.contains_key(&logged.position)
        });
        let ids = Vec::from_iter(outcomes.map(|logged| logged.entry.operation.id));
        for result in reader.lookup_ids(&ids).await? {
            if let LookupResult::Found(receipt) = result {
                proven_entries.insert(receipt.get_position(), receipt.to_logged_entry());
            }
        }
        let mut unproven = Vec::new();
        for logged in entries {
            match proven_entries.get(&logged.position) {
                Some(proven) if proven != logged => return Ok(Some(logged.position)),
                Some(_) => {}
                None => unproven.push(*logged),
            }
        }
        let read_entry = |logged: LoggedEntry| async move {
            let receipts = reader.read_entries(logged.position, 1).await?;
            Ok::<_, ReadError>((logged, receipts.map(|receipts| receipts[0].to_logged_entry())))
        };
        let mut proofs = stream::iter(unproven).map(read_entry).buffer_unordered(MAX_CONCURRENT_PROOFS);
        while let Some((logged, proven)) = proofs.try_next().await? {
            if proven != Some(logged) {
                return Ok(Some(logged.position));
            }
            proven_entries.insert(logged.position, logged);
        }
        Ok(None)
    }
}

fn parse_page(request: &PageRequest, reply: QueryReply) -> Result<HistoryPage, NodeError> {
    let (PageRequest { head, query }, page) = (request, request.parse_reply(reply)?);
    let rank = |position| query.order.rank_position(position);
    let is_requested = |logged| query.selects_entry(logged) && logged.position < head.get_end_position();
    check_match(page.entries.len() <= query.limit as usize && page.entries.iter().all(is_requested))?;
    check_match(page.entries.is_sorted_by(|first, second| rank(first.position) < rank(second.position)))?;
    // So each page passes a proven entry or a whole search, and no observer can make a history endless.
    let makes_progress = |next: u64| match page.entries.last() {
        Some(last) => rank(last.position) < rank(next),
        None => {
            let (first_rank, last_rank) = (rank(0), rank(head.get_end_position().saturating_sub(1)));
            let start_rank = rank(query.from_position).max(first_rank.min(last_rank));
            query.reference.is_some()
                && next < head.get_end_position()
                && rank(next).saturating_sub(start_rank) >= MAX_SEARCHED_ENTRIES as u64
        }
    };
    check_match(page.next_position.is_none_or(makes_progress)).map(|()| page)
}

/// Returns the union of `pages`, up to the position that every one of them covers.
fn merge_pages(pages: Vec<HistoryPage>, PageRequest { head, query }: &PageRequest) -> HistoryPage {
    let rank = |position| query.order.rank_position(position);
    let end_position = pages.iter().filter_map(|page| page.next_position).min_by_key(|next| rank(*next));
    let entries =
        pages.into_iter().flat_map(|page| page.entries).map(|logged| (rank(logged.position), logged));
    let covered = entries.filter(|(entry_rank, _)| end_position.is_none_or(|end| *entry_rank < rank(end)));
    let mut remaining = BTreeMap::from_iter(covered).into_values();
    let entries = remaining.by_ref().take(query.limit as usize).collect();
    let next_position = remaining.next().map(|logged| logged.position).or(end_position);
    HistoryPage { height: head.height, entries, balances: None, next_position }
}
