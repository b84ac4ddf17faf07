//! The log as pages of entries, with long polling at its end.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use attestlog_types::wire::{BlockSelector, MAX_WAIT_MS, QueryError};
use attestlog_types::{Block, Currency, CurrencySource, Header, Operation};
use axum::extract::State;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use super::freshness::resolve_min_height;
use super::{ReadClass, acquire_read_slot, render_large_reply, resolve_page_limit};
use crate::access::ReadAccess;
use crate::extract::QueryParameters;
use crate::json::LogEntry;
use crate::{ApiState, Problem};

/// Bounds the work for a page that spans a long run of empty blocks.
const MAX_READS_PER_PAGE: usize = 16;
const MIN_READ_BYTES: usize = 16 << 10;

#[derive(Serialize, ToSchema)]
struct LogPage {
    /// The final height at which the server answered.
    height: u64,
    /// Consecutive entries from `from`. Empty only if the log has no entry at `from` up to `height`.
    entries: Vec<LogEntry>,
    /// The `from` of the next page.
    next: u64,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct LogParameters {
    /// The position of the first entry.
    #[serde(default)]
    from: u64,
    /// The most entries in the page: 1,000 by default, and lowered to 10,000.
    limit: Option<u64>,
    /// How long to wait if the log has no entry at `from` yet. Lowered to 5,000.
    #[serde(default)]
    wait_ms: u64,
    /// Waits up to 5 s for this final height, then answers 503.
    min_height: Option<u64>,
    /// Reflects every earlier receipt, or answers 503. The gateway's default, unless `min_height` is given.
    fresh: Option<bool>,
}

/// Final entries in order, with no gaps, rejections included.
#[utoipa::path(get, path = "/v1/log", params(LogParameters),
    responses((status = OK, description = "One page", body = LogPage)))]
pub(super) async fn get_log(
    _: ReadAccess,
    State(state): State<ApiState>,
    QueryParameters(parameters): QueryParameters<LogParameters>,
) -> Result<Response, Problem> {
    let limit = resolve_page_limit(parameters.limit)?;
    let positions = parameters.from..parameters.from.saturating_add(limit as u64);
    let min_height = resolve_min_height(&state, parameters.min_height, parameters.fresh).await?;
    let mut reader = PageReader::start(&state, min_height, positions).await?;
    let wait = Duration::from_millis(parameters.wait_ms.min(MAX_WAIT_MS.into()));
    reader.wait_for_first_entry(&state, Instant::now() + wait).await?;
    let is_feed = reader.positions.end > reader.log_length;
    let slot = acquire_read_slot(if is_feed { ReadClass::Feed } else { ReadClass::Page }).await?;
    reader.fill_page(&state).await?;
    let sources = reader.list_currency_sources();
    let currencies =
        state.get_service().read_currencies(state.get_genesis(), reader.read_height, &sources).await?;
    render_large_reply(slot, move || reader.into_page(currencies)).await
}

/// Collects the blocks that hold `positions`.
struct PageReader {
    positions: Range<u64>,
    /// The blocks read so far that overlap `positions`.
    blocks: Vec<Arc<Block>>,
    next_height: u64,
    read_height: u64,
    /// The log's length when the request arrived. The page does not wait for later entries to fill it.
    log_length: u64,
}

impl PageReader {
    async fn start(state: &ApiState, min_height: u64, positions: Range<u64>) -> Result<Self, QueryError> {
        let (read_height, head) = state.get_service().read_header(min_height, BlockSelector::Latest).await?;
        let log_length = head.get_end_position();
        let next_height = if positions.start >= log_length {
            head.height + 1
        } else if positions.start >= head.first_position {
            head.height
        } else {
            state
                .get_service()
                .read_header(read_height, BlockSelector::Position(positions.start))
                .await?
                .1
                .height
        };
        Ok(Self { positions, blocks: Vec::new(), next_height, read_height, log_length })
    }

    async fn wait_for_first_entry(&mut self, state: &ApiState, deadline: Instant) -> Result<(), QueryError> {
        while self.positions.start >= self.log_length && self.blocks.is_empty() {
            match deadline.saturating_duration_since(Instant::now()).as_millis() as u32 {
                0 => break,
                wait_ms => self.read_next_blocks(state, wait_ms).await?,
            }
        }
        Ok(())
    }

    async fn fill_page(&mut self, state: &ApiState) -> Result<(), QueryError> {
        for _ in 0..MAX_READS_PER_PAGE {
            if self.get_next_position() >= self.positions.end.min(self.log_length) {
                break;
            }
            self.read_next_blocks(state, 0).await?;
        }
        Ok(())
    }

    async fn read_next_blocks(&mut self, state: &ApiState, wait_ms: u32) -> Result<(), QueryError> {
        let missing_count = (self.positions.end - self.get_next_position()) as usize;
        let max_bytes = (missing_count * Operation::MAX_PLAIN_ENCODED_BYTES).max(MIN_READ_BYTES) as u32;
        let page =
            state.get_service().read_blocks(self.read_height, self.next_height, max_bytes, wait_ms).await?;
        self.read_height = self.read_height.max(page.height);
        self.next_height += page.blocks.len() as u64;
        let overlaps_page =
            |block: &Arc<Block>| !find_overlap(block.get_header(), &self.positions).is_empty();
        self.blocks.extend(page.blocks.into_iter().filter(overlaps_page));
        Ok(())
    }

    fn get_next_position(&self) -> u64 {
        let end_position = self.blocks.last().map(|block| block.get_header().get_end_position());
        end_position.map_or(self.positions.start, |position| position.min(self.positions.end))
    }

    fn list_currency_sources(&self) -> Vec<CurrencySource> {
        let iter_indexes = |block: &Block| find_overlap(block.get_header(), &self.positions);
        self.blocks
            .iter()
            .flat_map(|block| iter_indexes(block).map(|index| block.get_currency_source(index)))
            .collect()
    }

    fn into_page(self, currencies: Vec<Option<Currency>>) -> LogPage {
        let next = self.get_next_position();
        let mut entries = Vec::with_capacity((next - self.positions.start) as usize);
        for block in &self.blocks {
            let indexes = find_overlap(block.get_header(), &self.positions);
            let to_log_entry = |(index, entry)| LogEntry::new(block.get_header(), index, entry);
            entries.extend(indexes.clone().zip(block.iter_entry_range(indexes)).map(to_log_entry));
        }
        let entries = entries
            .into_iter()
            .zip(currencies)
            .map(|(entry, currency)| entry.with_currency(currency))
            .collect();
        // The server's height may have passed a block that this page has not seen.
        let height = if self.blocks.is_empty() { self.next_height - 1 } else { self.read_height };
        LogPage { height, entries, next }
    }
}

/// Returns the indexes, within the block with `header`, of the entries at `positions`.
fn find_overlap(header: &Header, positions: &Range<u64>) -> Range<usize> {
    let to_index =
        |position: u64| position.saturating_sub(header.first_position).min(header.entry_count.into());
    to_index(positions.start) as usize..to_index(positions.end) as usize
}
