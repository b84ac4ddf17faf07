//! Measures the time from a block's timestamp until its entries are written.
//!
//! The sequencer sets the timestamp before it proposes the block, so this includes both voting rounds
//! and is an upper bound on the lag behind finality, as far as the two clocks agree.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use attestlog_client::get_unix_time_us;
use attestlog_types::Block;
use hdrhistogram::Histogram;
use serde_json::json;

pub struct LagMonitor {
    interval: Duration,
    interval_start: Instant,
    /// One sample for each entry of the current interval.
    lags_us: Histogram<u64>,
}

impl LagMonitor {
    pub fn new(interval: Duration) -> Self {
        let lags_us = Histogram::new(3).expect("3 significant digits are supported");
        Self { interval, interval_start: Instant::now(), lags_us }
    }

    /// Records `blocks`, which were just written, and prints a report if the interval has ended.
    pub fn record_blocks(&mut self, blocks: &[Arc<Block>]) -> Result<()> {
        let now_us = get_unix_time_us();
        for header in blocks.iter().map(|block| block.get_header()).filter(|header| header.entry_count > 0) {
            self.lags_us.record_n(now_us.saturating_sub(header.timestamp_us), header.entry_count.into())?;
        }
        let elapsed = self.interval_start.elapsed();
        let Some(last_block) = blocks.last().filter(|_| elapsed >= self.interval) else { return Ok(()) };
        let get_quantile_ms = |quantile| self.lags_us.value_at_quantile(quantile) as f64 / 1000.0;
        let report = json!({
            "height": last_block.get_height(),
            "entries_per_second": (self.lags_us.len() as f64 / elapsed.as_secs_f64()) as u64,
            "lag_p50_ms": get_quantile_ms(0.5),
            "lag_p99_ms": get_quantile_ms(0.99),
            "lag_max_ms": get_quantile_ms(1.0),
        });
        writeln!(io::stderr(), "{report}")?;
        self.lags_us.reset();
        self.interval_start = Instant::now();
        Ok(())
    }
}
