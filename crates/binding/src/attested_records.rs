//! The records of history, past balances, holds and statements.

use attestlog_client::{HistoryOrder, HistoryPage, HistoryQuery, PastBalance};
use attestlog_types::history::MAX_PAGE_ENTRIES;
use attestlog_types::statement::{Claim, Fact, Statement};
use attestlog_types::wire::encode_frame;
use attestlog_types::{Currency, Hold};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::records::{AccountRecord, EntryRecord};

#[derive(BorshDeserialize)]
pub(crate) struct HistoryQueryRecord {
    account: u64,
    is_newest_first: bool,
    limit: u64,
    from_position: Option<u64>,
    from_us: Option<u64>,
    to_us: Option<u64>,
    reference: Option<[u8; 16]>,
}

impl HistoryQueryRecord {
    pub fn into_query(self) -> HistoryQuery {
        let order = if self.is_newest_first { HistoryOrder::Descending } else { HistoryOrder::Ascending };
        let query = HistoryQuery::new(self.account, order, self.limit.min(MAX_PAGE_ENTRIES as u64) as u32);
        HistoryQuery {
            from_position: self.from_position.unwrap_or(query.from_position),
            from_us: self.from_us.unwrap_or(query.from_us),
            to_us: self.to_us.unwrap_or(query.to_us),
            reference: self.reference,
            ..query
        }
    }
}

#[derive(BorshSerialize)]
pub(crate) struct HistoryPageRecord {
    height: u64,
    /// Each with the balance after it.
    entries: Vec<(EntryRecord, Option<i128>)>,
    next_position: Option<u64>,
}

impl HistoryPageRecord {
    pub fn new(HistoryPage { height, entries, balances, next_position }: HistoryPage) -> Self {
        let mut balances = balances.into_iter().flatten();
        let entries = entries.into_iter().map(|logged| (EntryRecord::new(logged), balances.next())).collect();
        Self { height, entries, next_position }
    }
}

#[derive(BorshSerialize)]
pub(crate) struct PastBalanceRecord {
    currency: Currency,
    balance: i128,
    height: u64,
    timestamp_us: u64,
}

impl PastBalanceRecord {
    /// Returns `None` if the account did not exist.
    pub fn new(PastBalance { height, timestamp_us, balance }: PastBalance) -> Option<Self> {
        balance.map(|(balance, currency)| Self { currency, balance, height, timestamp_us })
    }
}

#[derive(BorshSerialize)]
pub(crate) struct HoldRecord {
    id: [u8; 16],
    debit: u64,
    credit: u64,
    amount: u64,
    expires_at_us: u64,
    position: u64,
    height: u64,
}

impl HoldRecord {
    pub fn new(Hold { id, debit, credit, amount, deadline_ms, position, .. }: Hold, height: u64) -> Self {
        Self { id, debit, credit, amount, expires_at_us: deadline_ms.saturating_mul(1000), position, height }
    }
}

#[derive(BorshSerialize)]
pub(crate) struct StateStatementRecord {
    height: u64,
    timestamp_us: u64,
    account: Option<AccountRecord>,
    hold: Option<HoldRecord>,
    encoded: Bytes,
}

impl StateStatementRecord {
    pub fn new(statement: &Statement) -> Self {
        let Claim { height, timestamp_us, ref fact, .. } = statement.claim;
        let (account, hold) = match *fact {
            Fact::Account { state: Some(state), .. } => {
                (Some(AccountRecord::without_proof(state.account, Some(state), height, timestamp_us)), None)
            }
            Fact::Hold { hold: Some(hold), .. } => (None, Some(HoldRecord::new(hold, height))),
            _ => (None, None),
        };
        Self { height, timestamp_us, account, hold, encoded: encode_frame(statement) }
    }
}
