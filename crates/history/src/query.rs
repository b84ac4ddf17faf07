//! Reads one page of an account's history. A page is complete up to its end, or the read fails.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use attestlog_types::wire::LoggedEntry;
use attestlog_types::{Block, Header};

use crate::error::{HistoryError, Result};
use crate::index::{HistoryIndex, intersect_ranges};
use crate::run::Run;

const MAX_PAGE_ENTRIES: usize = 10_000;

#[derive(Clone, Debug)]
pub struct HistoryQuery {
    pub account: u64,
    /// Selects blocks by timestamp.
    pub times_us: Range<u64>,
    pub from_position: u64,
    pub limit: usize,
}

#[derive(Debug)]
pub struct HistoryPage {
    /// The final height at which the page was read.
    pub height: u64,
    pub entries: Vec<LoggedEntry>,
    /// `None` on the last page. A page with a next one may hold fewer than `limit` entries.
    pub next_position: Option<u64>,
}

/// What tells which blocks of a range name the account.
enum Source {
    Run(Arc<Run>),
    /// The account's heights in the tail.
    Tail(Vec<u64>),
    Unindexed,
}

impl HistoryIndex {
    pub fn read_page(&self, query: &HistoryQuery) -> Result<HistoryPage> {
        let head = self.log.get_head();
        let limit = query.limit.clamp(1, MAX_PAGE_ENTRIES);
        let mut page = HistoryPage { height: head.height, entries: Vec::new(), next_position: None };
        let (mut block_budget, mut scan_budget) =
            (self.config.max_page_blocks, self.config.max_scanned_blocks);
        for (range, source) in self.list_sources(query.account, self.resolve_heights(query, &head)?) {
            let heights: Box<dyn Iterator<Item = Result<u64>>> = match &source {
                Source::Run(run) => Box::new(run.find_heights(query.account, range)?),
                Source::Tail(heights) => Box::new(heights.iter().copied().map(Ok)),
                Source::Unindexed => {
                    let error =
                        HistoryError::NotIndexed { first_height: range.start, last_height: range.end - 1 };
                    scan_budget = scan_budget.checked_sub(range.end - range.start).ok_or(error)?;
                    Box::new(range.map(Ok))
                }
            };
            for height in heights {
                let block = self.log.read_block(height?)?;
                let mut entries = select_entries(&block, query).peekable();
                if entries.peek().is_some() && block_budget > 0 {
                    block_budget -= 1;
                    page.entries.extend(entries.by_ref().take(limit - page.entries.len()));
                }
                if let Some(first_excluded) = entries.next() {
                    return Ok(HistoryPage { next_position: Some(first_excluded.position), ..page });
                }
            }
        }
        Ok(page)
    }

    /// Returns the final heights that the query's times and position select.
    fn resolve_heights(&self, query: &HistoryQuery, head: &Header) -> Result<Range<u64>> {
        let pruned_height = self.log.get_pruned_height();
        if query.times_us.is_empty() || query.from_position >= head.get_end_position() {
            return Ok(0..0);
        }
        // Either bound may lie in the pruned period, if the other one excludes it.
        let oldest = (pruned_height > 0).then(|| self.log.read_header(pruned_height + 1)).transpose()?;
        let is_time_pruned = |time_us| oldest.is_some_and(|oldest| time_us <= oldest.timestamp_us);
        let is_position_pruned = oldest.is_some_and(|oldest| query.from_position < oldest.first_position);
        if let Some(oldest) = oldest.filter(|_| is_time_pruned(query.times_us.start) && is_position_pruned) {
            let start_time = SystemTime::UNIX_EPOCH + Duration::from_micros(oldest.timestamp_us);
            return Err(HistoryError::Pruned { start_time: humantime::format_rfc3339_micros(start_time) });
        }
        let find_height = |time_us| match time_us {
            _ if time_us > head.timestamp_us => Ok(head.height + 1),
            _ if is_time_pruned(time_us) => Ok(pruned_height + 1),
            _ => self.log.find_height_by_time(time_us),
        };
        let first_height = match query.from_position {
            position if position == 0 || is_position_pruned => pruned_height + 1,
            position => self.log.find_height_by_position(position)?,
        };
        Ok(first_height.max(find_height(query.times_us.start)?)..find_height(query.times_us.end)?)
    }

    /// Divides all of `heights` among the sources, in ascending order.
    fn list_sources(&self, account: u64, heights: Range<u64>) -> Vec<(Range<u64>, Source)> {
        let (generation, state) = (self.log.get_generation(), self.state.read());
        let runs =
            state.runs.iter().filter(|run| run.origin.generation == generation).filter_map(|run| {
                Some((intersect_ranges(&run.heights, &heights)?, Source::Run(run.clone())))
            });
        let tail = intersect_ranges(&state.tail.heights, &heights).map(|range| {
            let postings = state.tail.postings.iter().filter(|posting| posting.account == account);
            let heights =
                postings.map(|posting| posting.height).filter(|height| range.contains(height)).collect();
            (range, Source::Tail(heights))
        });
        let (mut sources, mut next_height) = (Vec::new(), heights.start);
        for (range, source) in runs.chain(tail) {
            sources.push((next_height..range.start, Source::Unindexed));
            next_height = range.end;
            sources.push((range, source));
        }
        sources.push((next_height..heights.end, Source::Unindexed));
        sources.retain(|(range, _)| !range.is_empty());
        sources
    }
}

fn select_entries<'a>(block: &'a Block, query: &'a HistoryQuery) -> impl Iterator<Item = LoggedEntry> + 'a {
    block.iter_logged_entries().filter(|logged| {
        logged.position >= query.from_position
            && logged.entry.iter_accounts().any(|account| account == query.account)
    })
}
