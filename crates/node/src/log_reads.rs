//! Answers the queries that may need pruned blocks.
//!
//! A query first runs in its usual slot, without the archives. Only one that has asked for them runs again, in a slot of
//! its own. A slow archive therefore holds no slot that another read needs.

use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_api::scheduling::{FairSemaphore, get_read_runtime, run_blocking};
use attestlog_history::HistoryIndex;
use attestlog_replica::Requester;
use attestlog_types::history::MAX_SMALL_PAGE_ENTRIES;
use attestlog_types::wire::{Query, QueryError, QueryReply};

use crate::archive_access::{AccessLimit, ArchiveAccess};
use crate::history::{PublishedLog, read_history, read_past_balance};
use crate::shared::Shared;

/// These reads mostly wait for the network.
const MAX_SMALL_READS: u32 = 32;
/// Fewer than the HTTP server's slots for large reads, of which each may hold one.
const MAX_LARGE_READS: u32 = 3;
/// Short, because a waiting read holds a slot of the HTTP server.
const MAX_SLOT_WAIT: Duration = Duration::from_millis(100);
/// The caller then gets what the node's own blocks show. A running request to an archive goes on, and keeps its slot.
const READ_TIMEOUT: Duration = Duration::from_secs(4);

type QueryResult = Result<QueryReply, QueryError>;

/// The result of a query without the archives.
pub struct LocalReply {
    result: QueryResult,
    /// Set if the archives could add to `result`.
    unfinished_query: Option<Query>,
}

impl From<QueryResult> for LocalReply {
    fn from(result: QueryResult) -> Self {
        Self { result, unfinished_query: None }
    }
}

pub struct LogReads {
    shared: Arc<Shared>,
    /// A sequencer has none.
    history: Option<Arc<HistoryIndex>>,
    small_reads: Arc<FairSemaphore>,
    large_reads: Arc<FairSemaphore>,
}

impl LogReads {
    pub fn new(shared: Arc<Shared>, history: Option<Arc<HistoryIndex>>) -> Arc<Self> {
        let [small_reads, large_reads] = [MAX_SMALL_READS, MAX_LARGE_READS]
            .map(|slot_count| FairSemaphore::without_estimate(slot_count, MAX_SLOT_WAIT));
        Arc::new(Self { shared, history, small_reads, large_reads })
    }

    /// Reads the disk, and no archive.
    pub fn answer_locally(&self, query: Query) -> LocalReply {
        let access = ArchiveAccess::new(&self.shared, AccessLimit::Denied);
        LocalReply {
            result: self.answer_query(&access, &query),
            unfinished_query: access.was_requested().then_some(query),
        }
    }

    pub async fn finish_reply(
        self: &Arc<Self>,
        LocalReply { result, unfinished_query }: LocalReply,
    ) -> QueryResult {
        let Some(query) = unfinished_query else { return result };
        let slots = if count_entries(&query) <= MAX_SMALL_PAGE_ENTRIES as usize {
            &self.small_reads
        } else {
            &self.large_reads
        };
        let permit = match slots.acquire(0).await {
            Ok(permit) => permit,
            Err(error) => return result.or(Err(error)),
        };
        let (reads, limit) = (self.clone(), AccessLimit::Deadline(Instant::now() + READ_TIMEOUT));
        let read = move || reads.answer_query(&ArchiveAccess::new(&reads.shared, limit), &query);
        tokio::time::timeout(READ_TIMEOUT, run_blocking(get_read_runtime(), permit, read))
            .await
            .unwrap_or(Ok(result))?
    }

    fn answer_query(&self, access: &ArchiveAccess, query: &Query) -> QueryResult {
        match (query, &self.history) {
            (Query::AccountHistory(query), Some(history)) => {
                read_history(history, &PublishedLog::new(access), query)
            }
            (&Query::PastBalance { account, time_us }, Some(history)) => {
                read_past_balance(history, &PublishedLog::new(access), account, time_us)
            }
            _ => self.shared.replica.answer_query_with(
                access.get_log(),
                Requester::Client,
                query,
                self.shared.get_monotonic_us(),
            ),
        }
    }
}

/// Returns how many entries `query` may return.
fn count_entries(query: &Query) -> usize {
    match query {
        Query::Lookup { ids } | Query::CompactLookup { ids, .. } => ids.len(),
        Query::AccountHistory(query) => query.limit as usize,
        Query::Blocks { .. } => usize::MAX,
        _ => 1,
    }
}
