//! Fills the gaps of the log in the background, newest first.
//!
//! This also repairs damage: storage rewrites a damaged segment without its bad frames, which leaves a gap.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use attestlog_types::wire::CatchUpProgress;

use crate::catch_up::{CatchUpError, Resources};
use crate::history::{HistoryDownload, HistoryPlan, count_bytes};
use crate::progress::ProgressMeter;
use crate::rate_limit::RateLimit;
use crate::requests::Requests;

const SCAN_INTERVAL_US: u64 = 1_000_000;
const MAX_BATCHES: usize = 3;
const MAX_PEERS: usize = 16;
/// A gap that no peer can fill is tried again after a delay that doubles, because a peer may return.
const MIN_RETRY_DELAY_US: u64 = 5_000_000;
const MAX_RETRY_DELAY_US: u64 = 3_600_000_000;

#[derive(Clone, Copy)]
struct Retry {
    time_us: u64,
    delay_us: u64,
}

pub(crate) struct Backfill {
    pub download: Option<HistoryDownload>,
    /// The gap that `download` began with.
    heights: RangeInclusive<u64>,
    meter: ProgressMeter,
    rate_limit: RateLimit,
    /// By the last height of the gap.
    retries: BTreeMap<u64, Retry>,
    scan_us: u64,
}

impl Backfill {
    pub fn new(bytes_per_second: u64) -> Self {
        Self {
            download: None,
            heights: 0..=0,
            meter: ProgressMeter::new("backfill", 0, 0),
            rate_limit: RateLimit::new(bytes_per_second),
            retries: BTreeMap::new(),
            scan_us: 0,
        }
    }

    /// Abandons the download, and begins none before `resume_us`.
    pub fn pause_until(&mut self, resume_us: u64) {
        (self.download, self.scan_us) = (None, resume_us);
    }

    /// Counts the blocks of the current gap.
    pub fn compute_progress(&self, now_us: u64) -> Option<CatchUpProgress> {
        let remaining = self.download.as_ref()?.get_next_height() + 1 - self.heights.start();
        Some(self.meter.compute_progress(remaining, now_us))
    }

    /// Returns whether another step can run at once.
    pub fn run_step(&mut self, resources: &Resources, requests: &mut Requests) -> bool {
        let now_us = requests.get_now_us();
        let mut run = || {
            if now_us >= self.scan_us {
                self.scan_us = now_us + SCAN_INTERVAL_US;
                self.scan_gaps(resources, requests)?;
            }
            self.advance_download(resources, requests)
        };
        run().unwrap_or_else(|error| {
            // The first failure can be due to connections that are not open yet.
            if let CatchUpError::BlockUnavailable { height } = error
                && self.retries.contains_key(&height)
            {
                resources.maintenance.record_unavailable_height(height);
            }
            self.postpone_gap(&error, requests);
            false
        })
    }

    fn scan_gaps(&mut self, resources: &Resources, requests: &mut Requests) -> Result<(), CatchUpError> {
        let (reader, now_us) = (resources.replica.chain.get_reader(), requests.get_now_us());
        let gaps = reader.list_missing_ranges();
        self.retries.retain(|height, _| gaps.iter().any(|gap| gap.end() == height));
        // Retention can remove a gap that is being filled.
        let next_height = self.download.as_ref().map(HistoryDownload::get_next_height);
        if next_height
            .is_some_and(|height| gaps.iter().any(|gap| gap.contains(&(height + 1)) || gap.contains(&height)))
        {
            return Ok(());
        }
        self.download = None;
        requests.cancel_requests();
        let is_due = |gap: &_| {
            self.retries.get(RangeInclusive::end(gap)).is_none_or(|retry: &Retry| retry.time_us <= now_us)
        };
        let Some(heights) = gaps.into_iter().rfind(is_due) else { return Ok(()) };
        if !self.retries.contains_key(heights.end()) {
            tracing::info!(?heights, "backfilling the log");
        }
        self.meter = ProgressMeter::new("backfill", heights.end() - heights.start() + 1, now_us);
        self.heights = heights.clone();
        let peers = requests.select_peers(MAX_PEERS, 0);
        let plan = HistoryPlan {
            heights,
            certificate: None,
            min_timestamp_us: 0,
            peers,
            max_batches: MAX_BATCHES,
            is_backfill: true,
        };
        self.download = Some(HistoryDownload::new(plan, reader)?);
        Ok(())
    }

    fn advance_download(
        &mut self,
        resources: &Resources,
        requests: &mut Requests,
    ) -> Result<bool, CatchUpError> {
        let now_us = requests.get_now_us();
        let Some(download) = self.download.as_mut().filter(|_| now_us >= self.rate_limit.get_ready_us())
        else {
            return Ok(false);
        };
        if download.is_complete() {
            download.import_blocks(resources)?;
            tracing::info!(heights = ?self.heights, "backfilled the log");
            self.download = None;
            return Ok(false);
        }
        if download.is_import_due() {
            download.import_blocks(resources)?;
            self.heights = *self.heights.start()..=download.get_next_height();
            return Ok(true);
        }
        let blocks = download.verify_next_batch(resources, requests);
        download.request_blocks(requests);
        if let Some(blocks) = &blocks {
            self.rate_limit.record_bytes(count_bytes(blocks), now_us);
        } else if download.is_exhausted(requests) {
            download.import_blocks(resources)?;
            self.heights = *self.heights.start()..=download.get_next_height();
            return Err(CatchUpError::BlockUnavailable { height: download.get_next_height() });
        }
        Ok(blocks.is_some())
    }

    fn postpone_gap(&mut self, error: &CatchUpError, requests: &mut Requests) {
        self.download = None;
        requests.cancel_requests();
        let previous = self.retries.get(self.heights.end());
        match error {
            CatchUpError::BlockUnavailable { .. } if previous.is_some() => {}
            CatchUpError::BlockUnavailable { .. } => tracing::info!(%error, "postponed the backfill"),
            _ => tracing::error!(%error, "cannot backfill the log"),
        }
        let delay_us =
            previous.map_or(MIN_RETRY_DELAY_US, |retry| MAX_RETRY_DELAY_US.min(2 * retry.delay_us));
        self.retries
            .insert(*self.heights.end(), Retry { time_us: requests.get_now_us() + delay_us, delay_us });
    }
}
