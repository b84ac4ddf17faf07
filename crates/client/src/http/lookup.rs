//! Outcomes by id.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use attestlog_types::wire::{Answer, MAX_LOOKUP_IDS, Query, RelayedAnswer};
use attestlog_types::{Operation, TransferId};
use tokio::time::{Instant, timeout_at};

use super::batcher::{Batcher, SharedRequest, send_shared};
use super::collector::Collector;
use super::error::{ServerError, quote_text};
use super::server::Server;
use super::{Client, ClientError, HttpReader, OutcomeReport};
use crate::outcome::LookupLimits;
use crate::peer::{Peer, anchor_proofs, verify_statements};
use crate::reader::Candidates;
use crate::verifier::{Evidence, ReplySource, make_mismatch_error};
use crate::{NodeError, ReadError};

/// It leaves time for a second server.
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a lookup waits for a silent server.
pub(super) const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);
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

/// The height that a lookup needs. No call waits for another's, unless that is final.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum LookupRequest {
    AnyHeight,
    FloorHeight,
    /// Above the floor height, so it may not be final yet.
    Height(u64),
}

impl SharedRequest for LookupRequest {
    type Item = TransferId;
    type Reply = Evidence;
    const MAX_ITEMS: usize = MAX_LOOKUP_IDS;

    fn get_batcher(self, server: &Server) -> &Batcher<Self> {
        &server.lookups[match self {
            Self::AnyHeight => 0,
            Self::FloorHeight => 1,
            Self::Height(_) => 2,
        }]
    }

    fn can_share(self, other: Self) -> bool {
        self == other
    }

    async fn send_items(self, server: &Server, ids: Vec<TransferId>) -> Result<Evidence, ServerError> {
        let min_height = match self {
            Self::AnyHeight => 0,
            Self::FloorHeight => server.get_verifier().get_floor_height(),
            Self::Height(height) => height,
        };
        server.look_up_ids(min_height, ids).await
    }
}

impl Server {
    async fn look_up_ids(&self, min_height: u64, ids: Vec<TransferId>) -> Result<Evidence, ServerError> {
        let id_count = ids.len();
        let answer = match self
            .send_query(min_height, Query::Lookup { ids })
            .await?
            .map_err(NodeError::from)?
            .answer
        {
            Answer::Lookup(answer) => RelayedAnswer { answer, ..RelayedAnswer::default() },
            Answer::RelayedLookup(answer) => *answer,
            _ => return Err(make_mismatch_error().into()),
        };
        Ok(self.verify_answer(answer, id_count).await?)
    }

    /// Fails unless every proof in this server's reply about `id_count` ids is valid.
    pub(super) async fn verify_answer(
        &self,
        mut relayed: RelayedAnswer,
        id_count: usize,
    ) -> Result<Evidence, NodeError> {
        Evidence::check_size(&relayed, id_count)?;
        anchor_proofs(self, relayed.answer.receipts.iter_mut().map(|it| &mut it.finality).collect()).await?;
        if let Some(statement) = relayed.answer.absence.as_ref().or(relayed.expiry_proof.first()) {
            verify_statements(self, || statement.verify(&self.get_verifier().get_committee())).await?;
        }
        relayed.detail = quote_text(&relayed.detail);
        self.get_verifier().verify_evidence(relayed, id_count, ReplySource::HttpServer)
    }
}

/// Returns the verified replies about `ids`, which concurrent lookups share. It splits a request whose reply is too large.
pub(super) async fn fetch_evidence(
    server: &Arc<Server>,
    min_height: u64,
    mut ids: &[TransferId],
) -> Result<Vec<Arc<Evidence>>, ServerError> {
    let (mut replies, mut max_count) = (Vec::new(), MAX_LOOKUP_IDS);
    while !ids.is_empty() {
        let (requested, remaining) = ids.split_at(max_count.min(ids.len()));
        let request = match min_height {
            0 => LookupRequest::AnyHeight,
            _ if min_height <= server.get_verifier().get_floor_height() => LookupRequest::FloorHeight,
            _ => LookupRequest::Height(min_height),
        };
        let result = match max_count == MAX_LOOKUP_IDS {
            true => send_shared(server, request, requested.into()).await,
            false => server.look_up_ids(min_height, requested.into()).await.map(Arc::new),
        };
        if matches!(result, Err(ServerError::ReplyTooLarge)) && max_count > MIN_SPLIT_IDS {
            max_count /= 4;
        } else {
            replies.push(result?);
            ids = remaining;
        }
    }
    Ok(replies)
}

impl Collector<'_> {
    /// Asks each of `candidates` at most once about the open ids.
    pub(super) async fn ask_servers(
        &mut self,
        reader: &HttpReader,
        min_height: u64,
        candidates: Candidates,
    ) -> Result<(), ReadError> {
        let ids = Vec::from_iter(self.iter_open_items().map(LookupItem::get_id));
        let tally =
            Box::pin(reader.collect_evidence(&ids, min_height, candidates, LookupLimits::default())).await?;
        if !self.is_submission {
            Box::pin(self.adopt_logged_keys(reader, &tally.survey)).await?;
        }
        for (peer, evidence) in
            tally.survey.replies.iter().filter(|(_, evidence)| !evidence.detail.is_empty())
        {
            let url = &reader.get_transport().pool.servers[usize::from(*peer)].url;
            self.detail = Some(format!("{url}: {}", evidence.detail));
        }
        self.add_replies(tally.survey.replies, tally.is_committee_confirmed.then_some(tally.committee));
        Ok(())
    }
}

impl Client {
    /// Submits nothing. Consecutive operations are compared with the log as linked groups. It asks each server once,
    /// and after a freshness round again about the ids that are still pending.
    pub async fn look_up_outcomes(&self, items: &[LookupItem]) -> Result<Vec<OutcomeReport>, ClientError> {
        check_distinct_ids(items)?;
        let (readers, start_time, deadline) = (self.get_readers(), Instant::now(), self.create_deadline());
        let reader = self.get_reader();
        let mut reports = Vec::with_capacity(items.len());
        for (items, groups) in split_batches(items, MAX_LOOKUP_IDS) {
            let mut collector = Collector::new(&self.shared, items, groups, false);
            let look_up = async {
                readers.wait_for_server().await;
                reader.ensure_started().await?;
                if reader.is_fresh() {
                    // A recovery may have replaced the block of a receipt since the last round. Without a quorum, a
                    // receipt of the last confirmed incarnation still counts.
                    reader.with_timeout(ROUND_TIMEOUT.min(self.timeout / 4)).confirm_committee().await.ok();
                }
                let step_reader = reader.with_timeout(LOOKUP_TIMEOUT.min((deadline - Instant::now()) / 2));
                let result =
                    collector.ask_servers(&step_reader, self.min_height.unwrap_or(0), Candidates::All).await;
                if collector.is_complete() || !reader.is_fresh() {
                    return result;
                }
                reader.ensure_fresh().await?;
                let step_reader = reader.with_timeout(LOOKUP_TIMEOUT.min(deadline - Instant::now()));
                collector.ask_servers(&step_reader, reader.get_floor_height(), Candidates::All).await
            };
            let error =
                timeout_at(deadline, look_up).await.unwrap_or(Err(ReadError::Timeout(self.timeout))).err();
            collector.accept_pruned_claims();
            let detail = collector.detail.take().map(|detail| format!("; {detail}")).unwrap_or_default();
            let failures = readers.describe_failures(start_time, error);
            collector.detail = Some(format!("no server returned a proof{failures}{detail}"));
            reports.extend(collector.into_reports());
        }
        reader.check_log_unchanged().map_err(|change| ClientError::from_log_change(&change.into()))?;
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
