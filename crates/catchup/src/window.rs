//! Completes the blocks of a downloaded state's id window, without which duplicates cannot be detected.

use std::ops::RangeInclusive;

use attestlog_ledger::Ledger;
use attestlog_types::wire::CatchUpProgress;

use crate::catch_up::{CatchUpError, Resources};
use crate::history::{HistoryDownload, HistoryPlan};
use crate::progress::ProgressMeter;
use crate::requests::Requests;
use crate::target::Target;

/// About 36 MB, which keeps a link of 150 MB/s busy during one import.
const MAX_BATCHES: usize = 24;

pub(crate) struct WindowDownload {
    pub target: Box<Target>,
    pub ledger: Box<Ledger>,
    /// The gap that is being filled.
    pub download: Option<HistoryDownload>,
    /// The heights whose ids `ledger` got on arrival, so that they need not be read back.
    pub restored_ranges: Vec<RangeInclusive<u64>>,
    /// The window begins at this timestamp, and the blocks from `reached_us` on are held.
    start_us: u64,
    reached_us: u64,
    meter: ProgressMeter,
}

impl WindowDownload {
    pub fn new(target: Box<Target>, ledger: Box<Ledger>, now_us: u64) -> Self {
        let start_us = ledger.get_id_window_start_us().max(ledger.get_genesis().timestamp_us);
        let reached_us = target.header.timestamp_us;
        let meter = ProgressMeter::new("id_window", reached_us.saturating_sub(start_us) / 1000, now_us);
        Self { target, ledger, download: None, restored_ranges: Vec::new(), start_us, reached_us, meter }
    }

    /// Counts milliseconds of the window.
    pub fn compute_progress(&self, now_us: u64) -> CatchUpProgress {
        self.meter.compute_progress(self.reached_us.saturating_sub(self.start_us) / 1000, now_us)
    }

    /// Verifies one reply or does one import.
    pub fn run_step(
        &mut self,
        resources: &Resources,
        requests: &mut Requests,
    ) -> Result<StepStatus, CatchUpError> {
        let download = match &mut self.download {
            Some(download) => download,
            None => {
                let Some(plan) = self.plan_next_gap(resources) else { return Ok(StepStatus::Complete) };
                self.download.insert(HistoryDownload::new(plan, resources.replica.chain.get_reader())?)
            }
        };
        let is_exhausted = download.is_exhausted(requests);
        if download.is_import_due() || download.is_complete() || is_exhausted {
            download.import_blocks(resources)?;
            if download.is_complete() {
                requests.finish_download();
                self.download = None;
            } else if is_exhausted {
                return Err(CatchUpError::BlockUnavailable { height: download.get_next_height() });
            }
            return Ok(StepStatus::Runnable);
        }
        let blocks = download.verify_next_batch(resources, requests);
        download.request_blocks(requests);
        let Some(blocks) = blocks else { return Ok(StepStatus::Waiting) };
        blocks.iter().for_each(|block| self.ledger.restore_ids(block));
        let first_header = blocks[0].get_header();
        self.restored_ranges.push(first_header.height..=first_header.height + blocks.len() as u64 - 1);
        self.reached_us = first_header.timestamp_us;
        Ok(StepStatus::Runnable)
    }

    /// Plans the highest gap in the window. An interrupted state sync leaves blocks that are skipped here.
    fn plan_next_gap(&self, resources: &Resources) -> Option<HistoryPlan> {
        let ranges = resources.replica.chain.get_reader().get_ranges_up_to(&self.target.header);
        let mut ranges = ranges.iter().rev().peekable();
        let (last_height, certificate) =
            match ranges.next_if(|range| range.last_height == self.target.header.height) {
                Some(range) if range.first_height == 1 || range.first_timestamp_us <= self.start_us => {
                    return None;
                }
                Some(range) => (range.first_height - 1, None),
                None => (self.target.header.height, Some(self.target.certificate.clone())),
            };
        let committee = &resources.replica.get_committee();
        // A few sources may all be faulty, and serve one block just before each hedge.
        let peers = match self.target.has_few_sources(committee) {
            true => self.target.candidates.clone(),
            false => self.target.sources.iter().copied().collect(),
        };
        Some(HistoryPlan {
            heights: ranges.next().map_or(1, |range| range.last_height + 1)..=last_height,
            certificate,
            min_timestamp_us: self.start_us,
            peers,
            hedge_delay_us: self.target.get_hedge_delay_us(committee),
            max_batches: MAX_BATCHES,
            is_backfill: false,
        })
    }
}

pub(crate) enum StepStatus {
    /// Only a reply or time can bring progress.
    Waiting,
    Runnable,
    Complete,
}
