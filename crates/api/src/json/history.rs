//! A page of an account's history.

use attestlog_types::history;
use serde::Serialize;
use utoipa::ToSchema;

use super::LogEntry;

#[derive(Serialize, ToSchema)]
struct HistoryEntry {
    #[serde(flatten)]
    entry: LogEntry,
    /// The account's balance after the entry: minor units in decimal. Null in a gateway's union of observers' pages, and
    /// before blocks whose loss was accepted.
    #[schema(required)]
    balance_after: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct HistoryPage {
    height: u64,
    entries: Vec<HistoryEntry>,
    /// The `from` of the next page, or null on the last page. With `reference`, a short or empty page may have a next one.
    #[schema(required)]
    next: Option<u64>,
}

impl From<history::HistoryPage> for HistoryPage {
    fn from(page: history::HistoryPage) -> Self {
        let mut balances = page.balances.into_iter().flatten().map(|balance| balance.to_string());
        let create_entry =
            |logged| HistoryEntry { entry: LogEntry::from(logged), balance_after: balances.next() };
        Self {
            height: page.height,
            entries: page.entries.into_iter().map(create_entry).collect(),
            next: page.next_position,
        }
    }
}
