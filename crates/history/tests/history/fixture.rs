//! An index over a generated log, and the comparison of its answers with the log's own record.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use attestlog_history::{HistoryConfig, HistoryIndex, Result};
use attestlog_types::Currency;
use attestlog_types::history::{HistoryOrder, HistoryQuery, PastBalance};
use tempfile::TempDir;

use crate::log::*;

pub const ACCOUNTS: [u64; 5] = [FEE_ACCOUNT, 1 << 56, NEW_ACCOUNT, u64::MAX, MISSING_ACCOUNT];
pub const ORDERS: [HistoryOrder; 2] = [HistoryOrder::Ascending, HistoryOrder::Descending];
pub const ALL_TIMES: Range<u64> = 0..u64::MAX;
pub const CONFIG: HistoryConfig = HistoryConfig {
    max_step_entries: 150,
    min_file_entries: 100,
    whole_run_entries: 2_500,
    max_scanned_entries: 60,
    max_searched_entries: 500,
    cache_bytes: 2_000,
};

pub struct Fixture {
    pub log: MemoryLog,
    pub directory: TempDir,
    pub index: HistoryIndex,
}

impl Fixture {
    pub fn new(archive: Option<MemoryArchive>) -> Self {
        let (log, directory) = (MemoryLog::generate(1, archive), TempDir::new().unwrap());
        let index = HistoryIndex::open(&log, directory.path(), CONFIG).unwrap();
        Self { log, directory, index }
    }

    /// Returns a fixture whose whole log is indexed, and not merged.
    pub fn new_indexed(archive: Option<MemoryArchive>) -> Self {
        let fixture = Self::new(archive);
        fixture.log.head_height.set(BLOCK_COUNT);
        fixture.index_all_entries();
        fixture
    }

    pub fn reopen_index(&mut self) {
        self.index = HistoryIndex::open(&self.log, self.directory.path(), CONFIG).unwrap();
    }

    pub fn index_all_entries(&self) {
        while self.index.index_entries(&self.log).unwrap() {}
    }

    pub fn merge_all_runs(&self) {
        while self.index.maintain_runs(&self.log).unwrap() {}
    }

    pub fn finish_all_work(&self) {
        loop {
            // The first call removes damaged runs.
            self.merge_all_runs();
            self.index_all_entries();
            self.merge_all_runs();
            if !self.index.follow_archive(&self.log).unwrap() {
                return;
            }
        }
    }

    pub fn list_files(&self, suffix: &str) -> Vec<PathBuf> {
        let mut paths =
            Vec::from_iter(fs::read_dir(&self.directory).unwrap().map(|entry| entry.unwrap().path()));
        paths.retain(|path| path.to_str().unwrap().ends_with(suffix));
        paths.sort();
        paths
    }

    /// Reads every page. Panics if the pages succeed and differ from the log's record.
    pub fn check_history(&self, query: HistoryQuery) -> Result<()> {
        let is_ascending = query.order == HistoryOrder::Ascending;
        let mut expected = self.log.histories.get(&query.account).cloned().unwrap_or_default();
        expected.retain(|(logged, _)| {
            logged.height <= self.log.head_height.get()
                && (query.from_us..query.to_us).contains(&logged.timestamp_us)
                && if is_ascending {
                    logged.position >= query.from_position
                } else {
                    logged.position <= query.from_position
                }
                && query.reference.is_none_or(|reference| reference == logged.entry.operation.reference)
        });
        if !is_ascending {
            expected.reverse();
        }
        let (mut remaining, mut next_position) = (&expected[..], Some(query.from_position));
        while let Some(from_position) = next_position {
            let page = self.index.read_page(&self.log, &HistoryQuery { from_position, ..query })?;
            let (is_full, count) = (page.entries.len() == query.limit as usize, page.entries.len());
            assert!(count <= query.limit as usize, "{query:?}");
            assert!(is_full || page.next_position.is_none() || query.reference.is_some(), "{query:?}");
            let rows = page.entries.into_iter().zip(page.balances.unwrap());
            assert_eq!(
                Some(&Vec::from_iter(rows)[..]),
                remaining.split_off(..count),
                "{query:?} from {from_position}"
            );
            next_position = page.next_position;
        }
        assert!(remaining.is_empty(), "{query:?}");
        Ok(())
    }

    /// Panics if the read succeeds and differs from the log's record.
    pub fn check_balance(&self, account: u64, height: u64) -> Result<()> {
        let timestamp_us = get_timestamp_us(height);
        let balance = self.log.get_balance(account, height).map(|balance| (balance, Currency::TEST));
        for time_us in [timestamp_us, timestamp_us + 999] {
            let actual = self.index.read_balance(&self.log, account, time_us)?.1;
            assert_eq!(actual, PastBalance { height, timestamp_us, balance }, "account {account}");
        }
        Ok(())
    }

    pub fn check_accounts(&self, times_us: Range<u64>) -> Result<()> {
        let mut queries =
            ORDERS.iter().flat_map(|order| ACCOUNTS.map(|account| HistoryQuery::new(account, *order, 50)));
        queries.try_for_each(|query| self.check_history(query.with_times(times_us.clone())))
    }
}
