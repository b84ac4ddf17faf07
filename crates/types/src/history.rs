//! Queries of an account's past, and their answers.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Currency;
use crate::wire::{Answer, LoggedEntry, QueryReply};

pub const MAX_PAGE_ENTRIES: usize = 10_000;
/// A query with a higher limit takes one of a server's few slots for large reads.
pub const MAX_SMALL_PAGE_ENTRIES: u32 = 100;
/// A page that selects a reference ends after this many of the account's entries.
pub const MAX_SEARCHED_ENTRIES: usize = 1 << 17;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HistoryOrder {
    #[default]
    Ascending,
    Descending,
}

impl HistoryOrder {
    /// Returns a value that rises along a page.
    pub fn rank_position(self, position: u64) -> u64 {
        match self {
            Self::Ascending => position,
            Self::Descending => u64::MAX - position,
        }
    }
}

/// Selects one page of the entries that name `account`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryQuery {
    pub account: u64,
    /// The earliest block timestamp, inclusive.
    pub from_us: u64,
    /// The latest block timestamp, exclusive.
    pub to_us: u64,
    /// The lowest position, or in descending order the highest.
    pub from_position: u64,
    /// Lowered to [`MAX_PAGE_ENTRIES`].
    pub limit: u32,
    pub order: HistoryOrder,
    /// Selects only the entries with this reference.
    pub reference: Option<[u8; 16]>,
}

impl HistoryQuery {
    /// Selects the first page of the whole history.
    pub fn new(account: u64, order: HistoryOrder, limit: u32) -> Self {
        Self {
            account,
            from_us: 0,
            to_us: u64::MAX,
            from_position: order.rank_position(0),
            limit,
            order,
            reference: None,
        }
    }

    pub fn with_times(self, times_us: Range<u64>) -> Self {
        Self { from_us: times_us.start, to_us: times_us.end, ..self }
    }

    /// Returns whether `logged` belongs to this page or a later one.
    pub fn selects_entry(&self, logged: &LoggedEntry) -> bool {
        logged.entry.iter_accounts().any(|account| account == self.account)
            && (self.from_us..self.to_us).contains(&logged.timestamp_us)
            && self.order.rank_position(logged.position) >= self.order.rank_position(self.from_position)
            && self.reference.is_none_or(|reference| reference == logged.entry.operation.reference)
    }
}

/// Entries that name one account, in the order of their query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryPage {
    /// The final height up to which the history was read.
    pub height: u64,
    pub entries: Vec<LoggedEntry>,
    /// The account's balance after each of `entries`. `None` in a union of observers' pages, and before lost blocks.
    pub balances: Option<Vec<i128>>,
    /// The `from_position` of the next page, or `None` on the last. A search by reference may give a short or empty page
    /// that has a next one.
    pub next_position: Option<u64>,
}

impl HistoryPage {
    /// Returns `None` for another kind of answer, or for balances that do not match the entries in number.
    pub fn from_reply(QueryReply { height, answer }: QueryReply) -> Option<Self> {
        let Answer::AccountHistory { entries, balances, next_position } = answer else { return None };
        let is_valid = balances.as_ref().is_none_or(|balances| balances.len() == entries.len());
        is_valid.then_some(Self { height, entries, balances, next_position })
    }

    pub fn into_reply(self) -> QueryReply {
        let Self { height, entries, balances, next_position } = self;
        QueryReply { height, answer: Answer::AccountHistory { entries, balances, next_position } }
    }
}

/// An account at the last block up to some time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PastBalance {
    /// Of that block.
    pub height: u64,
    pub timestamp_us: u64,
    /// In minor units. `None` if the account did not exist.
    pub balance: Option<(i128, Currency)>,
}
