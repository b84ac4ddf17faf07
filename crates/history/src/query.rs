//! Reads a page of an account's history, or a past balance. A page is complete up to its end, or the read fails.

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};
use std::sync::atomic::Ordering;

use attestlog_types::history::{HistoryOrder, HistoryPage, HistoryQuery, MAX_PAGE_ENTRIES, PastBalance};
use attestlog_types::wire::LoggedEntry;
use attestlog_types::{Account, Header};

use crate::FinalLog;
use crate::error::{HistoryError, Result};
use crate::index::{HistoryIndex, Runs, divide_positions, intersect_ranges};
use crate::posting::{Change, Posting, compute_fingerprint};
use crate::run::{Run, RunSearch};

impl HistoryIndex {
    pub fn read_page(&self, log: &dyn FinalLog, query: &HistoryQuery) -> Result<HistoryPage> {
        let reader = AccountReader::new(self, log, query.account)?;
        let positions = reader.resolve_positions(query)?;
        match self.read_positions(&reader, query, positions.clone()) {
            // The lost blocks can hold only rejected entries of an account that was opened after them.
            Err(error @ HistoryError::Pruned { .. }) => match reader.find_lost_end_before_opening()? {
                Some(start) => self.read_positions(&reader, query, start.max(positions.start)..positions.end),
                None => Err(error),
            },
            result => result,
        }
    }

    fn read_positions(
        &self,
        reader: &AccountReader,
        query: &HistoryQuery,
        positions: Range<u64>,
    ) -> Result<HistoryPage> {
        let mut page = PageBuilder::new(query, reader.log, self.config.max_searched_entries);
        let mut start_balance = Some(0);
        if !positions.is_empty() {
            let start = if query.order == HistoryOrder::Ascending { positions.start } else { positions.end };
            match reader.visit_postings(positions, query.order, &mut |posting| page.add_posting(posting)) {
                // The page is full, and only the search for a further entry has failed.
                Err(_) if query.order == HistoryOrder::Descending && page.is_full() => {
                    page.end_before_next_entry()
                }
                result => result?,
            }
            page.read_candidates()?;
            // Only entries have balances.
            start_balance = match page.entries.is_empty() {
                true => Some(0),
                false => match reader.sum_changes_from(start) {
                    Ok(later_change) => Some(reader.get_balance() - later_change.amount),
                    Err(HistoryError::Pruned { .. }) => None,
                    Err(error) => return Err(error),
                },
            };
        }
        Ok(page.finish_page(reader.head.height, start_balance))
    }

    /// Also returns the final height at which it was read.
    pub fn read_balance(&self, log: &dyn FinalLog, account: u64, time_us: u64) -> Result<(u64, PastBalance)> {
        let reader = AccountReader::new(self, log, account)?;
        if time_us >= reader.head.timestamp_us {
            return Err(HistoryError::NotFinal { final_height: reader.head.height });
        }
        let header = log.find_header_by_time(time_us)?.ok_or(HistoryError::BeforeGenesis)?;
        let later_change = reader.sum_changes_from(header.get_end_position())?;
        let account = reader.account.filter(|_| !later_change.opens_account);
        let balance = account.map(|account| (account.balance - later_change.amount, account.currency));
        Ok((
            reader.head.height,
            PastBalance { height: header.height, timestamp_us: header.timestamp_us, balance },
        ))
    }
}

type Visitor<'a> = dyn FnMut(Posting) -> Result<ControlFlow<()>> + 'a;

/// One account's postings up to one head.
struct AccountReader<'a> {
    index: &'a HistoryIndex,
    log: &'a dyn FinalLog,
    search: RunSearch<'a>,
    runs: Runs,
    generation: u64,
    head: Header,
    account: Option<Account>,
}

impl<'a> AccountReader<'a> {
    fn new(index: &'a HistoryIndex, log: &'a dyn FinalLog, id: u64) -> Result<Self> {
        let (head, account) = log.read_account(id)?;
        let search = RunSearch { account: id, cache: &index.cache, archive: log.get_archive() };
        Ok(Self {
            index,
            log,
            search,
            runs: index.get_runs(),
            generation: log.get_generation(),
            head,
            account,
        })
    }

    fn get_balance(&self) -> i128 {
        self.account.map_or(0, |account| account.balance)
    }

    /// Returns the end position of the last lost range, if the index shows that the account was opened after it.
    fn find_lost_end_before_opening(&self) -> Result<Option<u64>> {
        let end_position = self.log.list_lost_ranges()?.iter().map(|lost| lost.positions.end).max();
        Ok(end_position.filter(|end| self.sum_changes_from(*end).is_ok_and(|change| change.opens_account)))
    }

    /// Returns the final positions that the query's times and position select.
    fn resolve_positions(&self, query: &HistoryQuery) -> Result<Range<u64>> {
        if query.from_us >= query.to_us {
            return Ok(0..0);
        }
        let (start, end) = (self.find_position(query.from_us)?.start, self.find_position(query.to_us)?.end);
        Ok(match query.order {
            HistoryOrder::Ascending => start.max(query.from_position)..end,
            HistoryOrder::Descending => start..end.min(query.from_position.saturating_add(1)),
        })
    }

    /// Returns the bounds of the first position whose time is at least `time_us`. They differ only for a time in a lost
    /// range, which the query's position may exclude.
    fn find_position(&self, time_us: u64) -> Result<Range<u64>> {
        let header = match time_us.checked_sub(1) {
            None => None,
            Some(_) if time_us > self.head.timestamp_us => Some(self.head),
            Some(earlier_us) => match self.log.find_header_by_time(earlier_us) {
                Err(error @ HistoryError::Pruned { .. }) => {
                    let mut lost_ranges = self.log.list_lost_ranges()?.into_iter();
                    return lost_ranges
                        .find(|it| it.times_us.contains(&earlier_us))
                        .map(|it| it.positions)
                        .ok_or(error);
                }
                result => result?,
            },
        };
        let position = header.map_or(0, |header| header.get_end_position());
        Ok(position..position)
    }

    fn divide_positions(&self, positions: Range<u64>) -> Vec<(Range<u64>, Option<&Run>)> {
        let mut parts = divide_positions(&self.runs, positions);
        parts.iter_mut().for_each(|(_, run)| *run = run.filter(|run| run.is_valid(self.generation)));
        parts
    }

    /// Returns the account's postings at `positions`, which no run covers.
    fn scan_postings(&self, positions: Range<u64>) -> Result<Vec<Posting>> {
        if positions.end - positions.start > self.index.config.max_scanned_entries {
            let lost_ranges = self.log.list_lost_ranges()?;
            let lost =
                lost_ranges.iter().rfind(|lost| intersect_ranges(&lost.positions, &positions).is_some());
            // The entries above a lost range can still be indexed, and may be all that a retry needs.
            let start = lost.map_or(positions.start, |lost| lost.positions.end);
            self.index.requested_position.fetch_min(start, Ordering::Relaxed);
            let error = HistoryError::NotIndexed { first_position: start, last_position: positions.end - 1 };
            return Err(lost.filter(|_| start >= positions.end).map_or(error, HistoryError::from));
        }
        let (account, mut postings) = (self.search.account, Vec::new());
        self.log.visit_entries(positions, &mut |position, entry| {
            if entry.iter_accounts().any(|named| named == account) {
                postings.push(Posting::new(account, position, entry));
            }
        })?;
        Ok(postings)
    }

    /// Sums the postings from `position` to the head.
    fn sum_changes_from(&self, position: u64) -> Result<Change> {
        let (parts, search) = (self.divide_positions(position..self.head.get_end_position()), self.search);
        let mut sum = Change::default();
        for (positions, change) in iter_run_reads(&parts, |run, positions| search.sum_changes(run, positions))
        {
            sum = match change {
                Some(change) => sum + change?,
                None => {
                    self.scan_postings(positions.clone())?.iter().fold(sum, |sum, it| sum + it.get_change())
                }
            };
        }
        Ok(sum)
    }

    fn visit_postings(&self, positions: Range<u64>, order: HistoryOrder, visit: &mut Visitor) -> Result<()> {
        let (mut parts, search) = (self.divide_positions(positions), self.search);
        if order == HistoryOrder::Descending {
            parts.reverse();
        }
        let first_reads =
            iter_run_reads(&parts, |run, positions| search.read_postings(run, positions, order));
        for ((positions, first_read), (_, run)) in first_reads.zip(&parts) {
            let scan_postings = || self.scan_postings(positions.clone()).map(|postings| (postings, 0..0));
            let (mut postings, mut remaining) = first_read.unwrap_or_else(scan_postings)?;
            loop {
                if order == HistoryOrder::Descending {
                    postings.reverse();
                }
                for posting in postings {
                    if visit(posting)?.is_break() {
                        return Ok(());
                    }
                }
                let Some(run) = run.filter(|_| !remaining.is_empty()) else { break };
                (postings, remaining) = search.read_postings(run, &remaining, order)?;
            }
        }
        Ok(())
    }
}

/// Yields each of `parts` with the result of `read` if it has a run. Archived runs are read ahead, in growing batches of
/// concurrent reads: a busy account needs only the first, and a dormant one hundreds.
fn iter_run_reads<'a, T: Send>(
    mut parts: &'a [(Range<u64>, Option<&'a Run>)],
    read: impl Fn(&Run, &Range<u64>) -> T + Sync,
) -> impl Iterator<Item = (&'a Range<u64>, Option<T>)> {
    const MAX_BATCH_RUNS: usize = 64;
    let (mut results, mut batch_size) = (VecDeque::new(), 1);
    std::iter::from_fn(move || {
        let read_part = |(positions, run): &(Range<u64>, Option<&Run>)| run.map(|run| read(run, positions));
        let count =
            parts.iter().take(batch_size).take_while(|(_, run)| run.is_some_and(Run::is_archived)).count();
        if results.is_empty() && count > 0 {
            batch_size = MAX_BATCH_RUNS.min(4 * batch_size);
            std::thread::scope(|scope| {
                let threads =
                    Vec::from_iter(parts[1..count].iter().map(|part| scope.spawn(|| read_part(part))));
                results.push_back(read_part(&parts[0]));
                results.extend(
                    threads.into_iter().map(|thread| thread.join().expect("a panic aborts the process")),
                );
            });
        }
        let part = parts.split_off_first()?;
        Some((&part.0, results.pop_front().unwrap_or_else(|| read_part(part))))
    })
}

/// Collects a page from postings in the query's order. Where it ends depends only on the log, so that nodes agree.
struct PageBuilder<'a> {
    query: &'a HistoryQuery,
    log: &'a dyn FinalLog,
    limit: usize,
    remaining_search_count: usize,
    /// The balance after the postings so far, minus that before them in the query's order.
    offset: i128,
    /// The positions whose entries are not read yet, with the `offset` of the balance after each.
    candidates: Vec<(u64, i128)>,
    entries: Vec<(LoggedEntry, i128)>,
    next_position: Option<u64>,
}

impl<'a> PageBuilder<'a> {
    fn new(query: &'a HistoryQuery, log: &'a dyn FinalLog, remaining_search_count: usize) -> Self {
        let limit = (query.limit as usize).clamp(1, MAX_PAGE_ENTRIES);
        let (candidates, entries) = Default::default();
        Self {
            query,
            log,
            limit,
            remaining_search_count,
            offset: 0,
            candidates,
            entries,
            next_position: None,
        }
    }

    fn is_full(&self) -> bool {
        self.entries.len() == self.limit
    }

    fn add_posting(&mut self, posting: Posting) -> Result<ControlFlow<()>> {
        let is_ascending = self.query.order == HistoryOrder::Ascending;
        let is_search_over = self.query.reference.is_some() && self.remaining_search_count == 0;
        let is_candidate = self
            .query
            .reference
            .is_none_or(|reference| compute_fingerprint(&reference) == posting.get_fingerprint());
        if is_search_over || (self.is_full() && is_candidate) {
            self.next_position = Some(posting.get_position());
            if self.is_full() && !is_ascending {
                self.end_before_next_entry();
            }
            return Ok(ControlFlow::Break(()));
        }
        self.remaining_search_count = self.remaining_search_count.saturating_sub(1);
        let (previous_offset, amount) = (self.offset, posting.get_change().amount);
        self.offset += if is_ascending { amount } else { -amount };
        if is_candidate {
            self.candidates
                .push((posting.get_position(), if is_ascending { self.offset } else { previous_offset }));
            if self.entries.len() + self.candidates.len() == self.limit {
                self.read_candidates()?;
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// For a full descending page, whose next entry may be in blocks that only some nodes hold.
    fn end_before_next_entry(&mut self) {
        self.next_position = self.entries.last().and_then(|(last, _)| last.position.checked_sub(1));
    }

    fn read_candidates(&mut self) -> Result<()> {
        let (mut candidates, first_index) = (std::mem::take(&mut self.candidates), self.entries.len());
        candidates.sort_unstable();
        let entries =
            self.log.read_entries(&Vec::from_iter(candidates.iter().map(|(position, _)| *position)))?;
        let entries = entries.into_iter().zip(candidates).map(|(logged, (_, offset))| (logged, offset));
        self.entries.extend(entries.filter(|(logged, _)| self.query.selects_entry(logged)));
        if self.query.order == HistoryOrder::Descending {
            self.entries[first_index..].reverse();
        }
        Ok(())
    }

    /// `start_balance` is that where the query's positions begin, in its order.
    fn finish_page(self, height: u64, start_balance: Option<i128>) -> HistoryPage {
        let balances =
            start_balance.map(|start| self.entries.iter().map(|(_, offset)| start + offset).collect());
        let entries = self.entries.into_iter().map(|(logged, _)| logged).collect();
        HistoryPage { height, entries, balances, next_position: self.next_position }
    }
}
