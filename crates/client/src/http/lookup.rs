//! Outcomes by id.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use attestlog_types::wire::{Answer, MAX_LOOKUP_IDS, Query, RelayedAnswer};
use attestlog_types::{Operation, TransferId};
use tokio::time::Instant;

use super::batcher::{Batcher, SharedRequest, send_shared};
use super::collector::Collector;
use super::error::ServerError;
use super::evidence::Evidence;
use super::pool::ServerPool;
use super::server::Server;
use super::{Client, ClientError, OutcomeReport};

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);
/// The proof of a block can hold hundreds of headers, but the reply for this many ids is far below its limit.
const MIN_SPLIT_IDS: usize = 64;

/// Only an operation can give a conflict.
#[derive(Clone, Copy, Debug)]
pub enum LookupItem {
    Id(TransferId),
    Operation(Operation),
}

impl LookupItem {
    pub fn get_id(&self) -> TransferId {
        match self {
            Self::Id(id) | Self::Operation(Operation { id, .. }) => *id,
        }
    }

    pub fn get_operation(&self) -> Option<&Operation> {
        if let Self::Operation(operation) = self { Some(operation) } else { None }
    }

    pub(super) fn is_linked(&self) -> bool {
        self.get_operation().is_some_and(|operation| operation.linked)
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct LookupRequest {
    is_fresh: bool,
    /// Only requests with 0 are shared, so that no call waits for another's height.
    min_height: u64,
}

impl SharedRequest for LookupRequest {
    type Item = TransferId;
    type Reply = Evidence;
    const MAX_ITEMS: usize = MAX_LOOKUP_IDS;

    fn get_batcher(self, server: &Server) -> &Batcher<Self> {
        &server.lookups[usize::from(self.is_fresh)]
    }

    async fn send_items(self, server: &Server, ids: Vec<TransferId>) -> Result<Evidence, ServerError> {
        let id_count = ids.len();
        let answer = match server.send_query(self.min_height, self.is_fresh, Query::Lookup { ids }).await? {
            Answer::Lookup(answer) => RelayedAnswer { answer, ..RelayedAnswer::default() },
            Answer::RelayedLookup(answer) => *answer,
            _ => return Err(ServerError::new_mismatch()),
        };
        Evidence::verify_answer(server, answer, id_count).await
    }
}

impl LookupRequest {
    /// Returns the server's explanation of the ids without a proof.
    async fn fetch_evidence(
        self,
        server: &Arc<Server>,
        collector: &mut Collector<'_>,
    ) -> Result<Option<String>, ServerError> {
        let mut detail = None;
        let ids = Vec::from_iter(collector.iter_open_items().map(LookupItem::get_id));
        let (mut remaining_ids, mut max_count) = (&ids[..], MAX_LOOKUP_IDS);
        while !remaining_ids.is_empty() {
            let ids = remaining_ids[..max_count.min(remaining_ids.len())].to_vec();
            let id_count = ids.len();
            let result = match (self.min_height, max_count) {
                (0, MAX_LOOKUP_IDS) => send_shared(server, self, ids).await,
                _ => self.send_items(server, ids).await.map(Arc::new),
            };
            if matches!(result, Err(ServerError::ReplyTooLarge)) && max_count > MIN_SPLIT_IDS {
                max_count /= 4;
                continue;
            }
            let evidence = result?;
            remaining_ids = &remaining_ids[id_count..];
            if !collector.is_submission {
                collector.adopt_logged_keys(server, &evidence).await?;
            }
            collector.add_evidence(server, &evidence);
            detail = detail.or(Some(evidence.detail.clone()).filter(|text| !text.is_empty()));
        }
        Ok(detail)
    }

    /// Asks each server once, until no id is pending. Returns descriptions of the failed requests.
    pub async fn ask_servers(
        self,
        pool: &ServerPool,
        collector: &mut Collector<'_>,
        deadline: Instant,
    ) -> Vec<String> {
        let mut failures = Vec::new();
        for attempt in pool.iter_attempts(deadline, LOOKUP_TIMEOUT, 0) {
            if collector.is_complete() {
                break;
            }
            match attempt.run_request(self.fetch_evidence(attempt.server, collector)).await {
                Ok(detail) => {
                    attempt.server.record_success();
                    collector.detail = detail
                        .map(|text| format!("{}: {text}", attempt.server.url))
                        .or(collector.detail.take());
                }
                Err(error) => failures.push(attempt.server.record_failure(&error)),
            }
        }
        failures
    }
}

impl Client {
    /// Submits nothing. Consecutive operations are compared with the log as linked groups. It asks each server once,
    /// and then for a fresh answer about the ids that are still pending.
    pub async fn look_up_outcomes(&self, items: &[LookupItem]) -> Result<Vec<OutcomeReport>, ClientError> {
        check_distinct_ids(items)?;
        let (readers, deadline) = (&self.shared.readers, self.create_deadline());
        let mut reports = Vec::with_capacity(items.len());
        for (items, groups) in split_batches(items, MAX_LOOKUP_IDS) {
            let mut collector = Collector::new(&self.shared, items, groups, false);
            readers.wait_for_server(deadline).await;
            let request = LookupRequest { is_fresh: false, min_height: self.min_height.unwrap_or(0) };
            let mut failures = request.ask_servers(readers, &mut collector, deadline).await;
            if self.is_fresh() && failures.len() < readers.servers.len() {
                let request = LookupRequest { is_fresh: true, ..request };
                failures.extend(request.ask_servers(readers, &mut collector, deadline).await);
            }
            collector.accept_pruned_claims();
            failures.insert(0, "no server returned a proof".into());
            failures.extend(collector.detail.take());
            collector.detail = Some(failures.join("; "));
            reports.extend(collector.into_reports());
        }
        self.check_outcomes(&mut reports, deadline).await?;
        Ok(reports)
    }
}

pub(super) fn check_distinct_ids(items: &[LookupItem]) -> Result<(), ClientError> {
    let mut ids = HashSet::new();
    match items.iter().find(|item| items.len() > 1 && !ids.insert(item.get_id())) {
        Some(item) => Err(ClientError::Invalid(format!("id {} appears twice", item.get_id()))),
        None => Ok(()),
    }
}

/// Returns batches of whole groups, each with the ranges of its groups. Only a batch of one group exceeds
/// `batch_size`. A linked operation whose group `items` does not complete is a group by itself.
pub(super) fn split_batches(
    items: &[LookupItem],
    batch_size: usize,
) -> Vec<(&[LookupItem], Vec<Range<usize>>)> {
    let (mut batches, mut groups, mut start, mut length) = (Vec::new(), Vec::new(), 0, 0);
    for run in items.split_inclusive(|item| !item.is_linked()) {
        let is_whole = matches!(run.last(), Some(LookupItem::Operation(last)) if !last.linked);
        for group in run.chunks(if is_whole { run.len() } else { 1 }) {
            if length > 0 && length + group.len() > batch_size {
                batches.push((&items[start..start + length], std::mem::take(&mut groups)));
                (start, length) = (start + length, 0);
            }
            groups.push(length..length + group.len());
            length += group.len();
        }
    }
    batches.push((&items[start..], groups));
    batches
}
