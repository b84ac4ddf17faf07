//! Reads of an account's past. No proof shows that a page is complete or a past balance right, so a blocking set must agree.

mod observers;

use std::ops::Range;

pub use attestlog_types::history::{HistoryOrder, HistoryPage, HistoryQuery, PastBalance};
use attestlog_types::wire::{Answer, BlockSelector, Query, QueryReply};
use attestlog_types::{Header, Role};

use super::{Candidates, Reader, Transport, check_min_height, make_mismatch_error};
use crate::{NodeError, ReadError};

impl Reader {
    /// Runs [`Self::read_history_page`] in ascending order.
    pub async fn read_account_history(
        &self,
        account: u64,
        time_range_us: Range<u64>,
        from_position: u64,
        limit: u32,
    ) -> Result<HistoryPage, ReadError> {
        let query = HistoryQuery::new(account, HistoryOrder::Ascending, limit).with_times(time_range_us);
        self.read_history_page(HistoryQuery { from_position, ..query }).await
    }

    /// Returns a page with its balances, on which verifiers with a third of the stake agree. For a period that the
    /// verifiers have discarded, every observer that may hold it must answer, no entry is missing if one of them is
    /// honest, and the page has no balances.
    pub async fn read_history_page(&self, query: HistoryQuery) -> Result<HistoryPage, ReadError> {
        let request = self.create_page_request(query).await?;
        if self.pinned_node.is_some() {
            return self.read_observed_page(&request).await;
        }
        match self.read_agreed_page(&request).await {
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
}

impl<T: Transport> Reader<T> {
    /// Like `read_history_page`, and asks no observers.
    pub(crate) async fn read_verifiers_page(&self, query: HistoryQuery) -> Result<HistoryPage, ReadError> {
        self.read_agreed_page(&self.create_page_request(query).await?).await
    }

    async fn create_page_request(&self, query: HistoryQuery) -> Result<PageRequest, ReadError> {
        let head = self.read_finality(BlockSelector::Latest).await?.header;
        // Honest nodes are at different heights, and agree only on a period that has ended.
        Ok(PageRequest {
            head,
            query: HistoryQuery { to_us: query.to_us.min(head.timestamp_us + 1), ..query },
        })
    }

    async fn read_agreed_page(&self, request: &PageRequest) -> Result<HistoryPage, ReadError> {
        let (query, verifiers) = (Query::AccountHistory(request.query), Candidates::WithRole(Role::Verifier));
        self.query_blocking_set(request.head.height, query, verifiers, |reply| request.parse_reply(reply))
            .await
    }

    /// Returns `account` at the last block up to `time_us`, as verifiers with a third of the stake state it. Fails with
    /// `NotFound` until a later block is final.
    pub async fn read_past_balance(&self, account: u64, time_us: u64) -> Result<PastBalance, ReadError> {
        let Header { height, timestamp_us, .. } = self.read_finality(BlockSelector::Latest).await?.header;
        if time_us >= timestamp_us {
            return Err(ReadError::NotFound(format!("the time is not final; the final height is {height}")));
        }
        let parse_balance = |reply: QueryReply| match reply.answer {
            Answer::PastBalance(balance) => check_min_height(reply.height, height).map(|()| balance),
            _ => Err(make_mismatch_error()),
        };
        let query = Query::PastBalance { account, time_us };
        self.query_blocking_set(height, query, Candidates::WithRole(Role::Verifier), parse_balance).await
    }
}

struct PageRequest {
    /// The last block before `query.to_us`, or a later one.
    head: Header,
    query: HistoryQuery,
}

impl PageRequest {
    fn parse_reply(&self, reply: QueryReply) -> Result<HistoryPage, NodeError> {
        let page = HistoryPage::from_reply(reply).ok_or_else(make_mismatch_error)?;
        check_min_height(page.height, self.head.height)?;
        Ok(HistoryPage { height: self.head.height, ..page })
    }
}
