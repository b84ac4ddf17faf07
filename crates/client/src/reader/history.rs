//! Reads of an account's history. No proof shows that a page is complete, so a blocking set must return the same one.

mod observers;

use std::ops::Range;

use attestlog_types::wire::{Answer, BlockSelector, LoggedEntry, Query, QueryReply};
use attestlog_types::{Header, Role};

use super::{Candidates, Reader, check_min_height, make_mismatch_error};
use crate::ReadError;

/// Entries that name one account, in log order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryPage {
    /// The final height up to which the history was read.
    pub height: u64,
    pub entries: Vec<LoggedEntry>,
    /// The `from_position` of the next page, or `None` on the last.
    pub next_position: Option<u64>,
}

impl Reader {
    /// Returns up to `limit` entries that name `account`, on which verifiers with a third of the stake agree. For a
    /// period that the verifiers have pruned, every observer that may hold it must answer, and none is missing if one
    /// of them is honest.
    pub async fn read_account_history(
        &self,
        account: u64,
        time_range_us: Range<u64>,
        from_position: u64,
        limit: u32,
    ) -> Result<HistoryPage, ReadError> {
        let head = self.read_finality(BlockSelector::Latest).await?.header;
        // Honest nodes are at different heights, and agree only on a period that has ended.
        let (from_us, to_us) = (time_range_us.start, time_range_us.end.min(head.timestamp_us + 1));
        let request = PageRequest { head, account, from_us, to_us, from_position, limit };
        if self.pinned_node.is_some() {
            return self.read_observed_page(&request).await;
        }
        match self.read_confirmed_page(&request).await {
            Err(ReadError::Pruned { is_permanent, .. })
                if self.get_committee().get_observers().next().is_some() =>
            {
                self.read_observed_page(&request).await.map_err(|error| match error {
                    ReadError::Pruned { message, .. } => ReadError::Pruned { message, is_permanent },
                    error => error,
                })
            }
            result => result,
        }
    }

    async fn read_confirmed_page(&self, request: &PageRequest) -> Result<HistoryPage, ReadError> {
        let height = request.head.height;
        let parse_page = |reply: QueryReply| {
            let Answer::AccountHistory { entries, next_position } = reply.answer else {
                return Err(make_mismatch_error());
            };
            check_min_height(reply.height, height)?;
            Ok(HistoryPage { height, entries, next_position })
        };
        self.query_blocking_set(height, request.to_query(), Candidates::WithRole(Role::Verifier), parse_page)
            .await
    }
}

struct PageRequest {
    /// The last block before `to_us`, or a later one.
    head: Header,
    account: u64,
    from_us: u64,
    to_us: u64,
    from_position: u64,
    limit: u32,
}

impl PageRequest {
    fn to_query(&self) -> Query {
        let Self { account, from_us, to_us, from_position, limit, .. } = *self;
        Query::AccountHistory { account, from_us, to_us, from_position, limit }
    }
}
