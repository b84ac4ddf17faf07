//! Reads of a history that only observers hold. They have no stake, so the pages of all of them are merged.

use std::collections::BTreeMap;
use std::time::Duration;

use attestlog_types::wire::{Answer, LoggedEntry, QueryReply};
use attestlog_types::{NodeIndex, Role};
use futures_util::future::join_all;
use tokio::time::{Instant, timeout};

use super::{HistoryPage, PageRequest};
use crate::reader::failover::{Candidates, Verdict};
use crate::reader::{Reader, check_match, check_min_height, make_mismatch_error};
use crate::{LookupResult, NodeError, ReadError};

/// How long the other observers may take once one has answered.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(1);

impl Reader {
    /// Every committed or rejected entry is checked against its receipt.
    pub(super) async fn read_observed_page(&self, request: &PageRequest) -> Result<HistoryPage, ReadError> {
        let PageRequest { height: min_height, account, from_us, to_us, from_position, limit } = *request;
        let query = request.to_query();
        let parse_page = |reply: QueryReply| {
            let Answer::AccountHistory { entries, next_position } = reply.answer else {
                return Err(make_mismatch_error());
            };
            let is_requested = |logged: &LoggedEntry| {
                logged.entry.iter_accounts().any(|named| named == account)
                    && logged.position >= from_position
                    && (from_us..to_us).contains(&logged.timestamp_us)
            };
            check_min_height(reply.height, min_height)?;
            check_match(entries.len() <= limit as usize && entries.iter().all(is_requested))?;
            check_match(entries.is_sorted_by(|first, second| first.position < second.position))?;
            check_match(next_position.is_none_or(|position| position > from_position))?;
            Ok(HistoryPage { height: min_height, entries, next_position })
        };
        let judge = |node, reply| Ok(Verdict::Accept((node, parse_page(reply)?)));
        let (first_node, first_page) =
            self.query_nodes(min_height, query.clone(), Candidates::WithRole(Role::Observer), judge).await?;

        let read_other_page = async |node| {
            let connection = self.get_connection(node);
            let reply = timeout(
                COMPARISON_TIMEOUT,
                self.get_connections().send_query(node, min_height, query.clone()),
            )
            .await;
            let page = parse_page(reply.inspect_err(|_| connection.demote_node()).ok()?.ok()?).ok()?;
            if page.entries != first_page.entries {
                self.check_history(node, &page.entries).await.ok()?;
            }
            Some(page)
        };
        let other_nodes = self.get_committee().get_observers().filter(|node| {
            self.pinned_node.is_none()
                && *node != first_node
                && !self.get_connection(*node).is_demoted(Instant::now())
        });
        let (first_check, other_pages) = tokio::join!(
            self.check_history(first_node, &first_page.entries),
            join_all(other_nodes.map(read_other_page))
        );
        let mut pages: Vec<_> = other_pages.into_iter().flatten().collect();
        match first_check {
            Ok(()) => pages.push(first_page),
            // An equal page has not been checked.
            Err(error) => {
                pages.retain(|page| page.entries != first_page.entries);
                if pages.is_empty() {
                    return Err(error);
                }
            }
        }
        Ok(merge_pages(pages, min_height, limit as usize))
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

/// Returns the union of `pages`, up to the position that every one of them covers.
fn merge_pages(pages: Vec<HistoryPage>, height: u64, limit: usize) -> HistoryPage {
    let end_position = pages.iter().filter_map(|page| page.next_position).min();
    let mut candidates: Vec<_> = pages.into_iter().flat_map(|page| page.entries).collect();
    candidates.retain(|logged| end_position.is_none_or(|end| logged.position < end));
    // Only outcomes have receipts, so they come last and replace other claims about their positions.
    candidates.sort_by_key(|logged| logged.entry.result.is_outcome());
    let by_position = BTreeMap::from_iter(candidates.into_iter().map(|logged| (logged.position, logged)));
    let mut remaining = by_position.into_values();
    let entries = remaining.by_ref().take(limit).collect();
    let next_position = remaining.next().map(|logged| logged.position).or(end_position);
    HistoryPage { height, entries, next_position }
}
