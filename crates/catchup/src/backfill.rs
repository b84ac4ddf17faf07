//! Fills the gaps of the log in the background, newest first.
//!
//! This also repairs damage: storage rewrites a damaged segment without its bad frames, which leaves a gap.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use attestlog_types::Budget;
use attestlog_types::epoch::EpochChain;
use attestlog_types::wire::CatchUpProgress;
use attestlog_types::{Certificate, Committee, NodeIndex};

use crate::RATE_BURST_US;
use crate::anchor_search::AnchorSearch;
use crate::catch_up::{CatchUpError, Resources};
use crate::history::{HistoryDownload, HistoryPlan, count_bytes};
use crate::history_guard::HistoryGuard;
use crate::progress::ProgressMeter;
use crate::requests::{HEDGE_DELAY_US, Requests};
use crate::{SyncReply, SyncRequest};

const SCAN_INTERVAL_US: u64 = 1_000_000;
const MAX_BATCHES: usize = 3;
/// About 24 MB, which keeps the link busy during one import.
const MAX_URGENT_BATCHES: usize = 16;
const MAX_PEERS: usize = 16;
/// A gap that no peer can fill is tried again after a delay that doubles, because a peer may return.
const MIN_RETRY_DELAY_US: u64 = 5_000_000;
const MAX_RETRY_DELAY_US: u64 = 3_600_000_000;
/// The delay while the backfill is urgent, and a peer states that it holds some of the gap.
const URGENT_RETRY_DELAY_US: u64 = 500_000;

#[derive(Clone, Copy)]
struct Failure {
    first_height: u64,
    time_us: u64,
    retry_delay_us: u64,
}

pub(crate) struct Backfill {
    download: Option<HistoryDownload>,
    /// Remains until a download from one of its anchors has made progress.
    anchor_search: Option<AnchorSearch>,
    /// The part of the download that is not imported yet.
    heights: RangeInclusive<u64>,
    meter: ProgressMeter,
    rate_limit: Budget,
    /// By the last height of the gap.
    failures: BTreeMap<u64, Failure>,
    is_urgent: bool,
    scan_us: u64,
}

impl Backfill {
    pub fn new(bytes_per_second: u64) -> Self {
        Self {
            download: None,
            anchor_search: None,
            heights: 0..=0,
            meter: ProgressMeter::new("backfill", 0, 0),
            rate_limit: Budget::new(bytes_per_second, RATE_BURST_US),
            failures: BTreeMap::new(),
            is_urgent: false,
            scan_us: 0,
        }
    }

    /// Abandons the download, and begins none before `resume_us` unless it is urgent.
    pub fn pause_until(&mut self, resume_us: u64) {
        (self.download, self.anchor_search, self.is_urgent, self.scan_us) = (None, None, false, resume_us);
    }

    pub fn is_active(&self) -> bool {
        self.download.is_some() || self.anchor_search.is_some()
    }

    /// Whether the gap at `height` has failed, and no download below the failure has followed.
    pub fn is_unavailable(&self, height: u64) -> bool {
        let is_in_progress = self.is_active() && self.heights.contains(&height);
        !is_in_progress
            && self.failures.range(height..).next().is_some_and(|(_, failure)| failure.first_height <= height)
    }

    /// Counts the blocks of the current gap.
    pub fn compute_progress(&self, now_us: u64) -> Option<CatchUpProgress> {
        let remaining = self.download.as_ref()?.get_next_height() + 1 - self.heights.start();
        Some(self.meter.compute_progress(remaining, now_us))
    }

    pub fn handle_reply(
        &mut self,
        epochs: &EpochChain,
        peer: NodeIndex,
        (request, reply): (SyncRequest, SyncReply),
        requests: &mut Requests,
    ) {
        match (&mut self.download, &mut self.anchor_search) {
            (Some(download), _) => download.handle_reply(peer, request, reply, requests),
            (None, Some(search)) => search.handle_reply(epochs, peer, reply, requests),
            (None, None) => {}
        }
    }

    /// Returns whether another step can run at once.
    pub fn run_step(&mut self, resources: &Resources, guard: &HistoryGuard, requests: &mut Requests) -> bool {
        let now_us = requests.get_now_us();
        let was_urgent = std::mem::replace(&mut self.is_urgent, guard.is_backfill_urgent());
        let mut run = || {
            if self.download.is_none() && self.anchor_search.is_some() {
                self.continue_from_anchor(resources, guard, requests)?;
            } else if now_us >= self.scan_us || (self.is_urgent && !was_urgent) {
                self.scan_us = now_us + SCAN_INTERVAL_US;
                self.scan_gaps(resources, guard, requests)?;
            }
            self.advance_download(resources, requests)
        };
        run().unwrap_or_else(|error| {
            self.postpone_gap(&error, resources, guard, requests);
            false
        })
    }

    fn scan_gaps(
        &mut self,
        resources: &Resources,
        guard: &HistoryGuard,
        requests: &mut Requests,
    ) -> Result<(), CatchUpError> {
        let (reader, now_us) = (resources.replica.chain.get_reader(), requests.get_now_us());
        let gaps = reader.list_backfill_ranges();
        self.failures.retain(|height, failure| {
            let gap = gaps.iter().find(|gap| gap.end() == height);
            gap.inspect(|gap| failure.first_height = *gap.start()).is_some()
        });
        // Retention can remove a gap that is being filled.
        let next_height = self.download.as_ref().map(HistoryDownload::get_next_height);
        if next_height
            .is_some_and(|height| gaps.iter().any(|gap| gap.contains(&(height + 1)) || gap.contains(&height)))
        {
            self.select_sources(&resources.replica.get_committee(), guard, requests);
            return Ok(());
        }
        (self.download, self.anchor_search) = (None, None);
        requests.cancel_requests();
        let get_due_us = |gap: &RangeInclusive<u64>| match self.failures.get(gap.end()) {
            None => 0,
            Some(failure) if guard.list_holders(gap).is_empty() => failure.time_us + failure.retry_delay_us,
            Some(failure) if self.is_urgent => failure.time_us + URGENT_RETRY_DELAY_US,
            Some(failure) => failure.time_us + MIN_RETRY_DELAY_US,
        };
        // The gap that has waited longest comes first, so that one that keeps failing delays no other.
        let gap = gaps.into_iter().min_by_key(|gap| (get_due_us(gap), Reverse(*gap.end())));
        let Some(heights) = gap.filter(|gap| get_due_us(gap) <= now_us) else { return Ok(()) };
        if !self.failures.contains_key(heights.end()) {
            tracing::info!(?heights, "backfilling the log");
        }
        self.start_download(heights, None, resources, guard, requests)
    }

    fn continue_from_anchor(
        &mut self,
        resources: &Resources,
        guard: &HistoryGuard,
        requests: &mut Requests,
    ) -> Result<(), CatchUpError> {
        let Some(search) = &mut self.anchor_search else { return Ok(()) };
        if !search.poll_completion(&resources.replica.get_membership().epochs, requests) {
            return Ok(());
        }
        requests.cancel_requests();
        match search.take_anchor() {
            Some((heights, certificate)) => {
                self.start_download(heights, Some(certificate), resources, guard, requests)?
            }
            None => self.anchor_search = None,
        }
        Ok(())
    }

    fn start_download(
        &mut self,
        heights: RangeInclusive<u64>,
        certificate: Option<Certificate>,
        resources: &Resources,
        guard: &HistoryGuard,
        requests: &Requests,
    ) -> Result<(), CatchUpError> {
        self.meter =
            ProgressMeter::new("backfill", heights.end() - heights.start() + 1, requests.get_now_us());
        self.heights = heights.clone();
        let reader = resources.replica.chain.get_reader();
        // Only a held block shows that the rest of the gap has expired, so the download ends with the first expired one.
        let expiry_us = reader.get_expiry_us().filter(|_| *heights.end() > reader.get_expired_height());
        let plan = HistoryPlan {
            heights,
            certificate,
            min_timestamp_us: expiry_us.unwrap_or(0),
            peers: Vec::new(),
            max_batches: MAX_BATCHES,
            hedge_delay_us: HEDGE_DELAY_US,
            is_backfill: true,
        };
        self.download = Some(HistoryDownload::new(plan, reader)?);
        self.select_sources(&resources.replica.get_committee(), guard, requests);
        Ok(())
    }

    /// Prefers the peers that state that they hold the next block. A node that cannot vote without the
    /// blocks gets the priority and the threads of a state sync.
    fn select_sources(&mut self, committee: &Committee, guard: &HistoryGuard, requests: &Requests) {
        let Some(download) = &mut self.download else { return };
        let holders = guard.list_holders(&(download.get_next_height()..=download.get_next_height()));
        let is_source = |peer: &&NodeIndex| holders.contains(peer) && !committee.is_sequencer(**peer);
        let mut peers: Vec<_> =
            requests.get_peers().iter().filter(is_source).take(MAX_PEERS).copied().collect();
        if peers.is_empty() {
            peers = if holders.is_empty() {
                requests.list_peers_by_role(true).into_iter().take(MAX_PEERS).collect()
            } else {
                holders
            };
        }
        let max_batches = if self.is_urgent { MAX_URGENT_BATCHES } else { MAX_BATCHES };
        download.set_sources(peers, max_batches, !guard.is_checking());
    }

    fn advance_download(
        &mut self,
        resources: &Resources,
        requests: &mut Requests,
    ) -> Result<bool, CatchUpError> {
        let now_us = requests.get_now_us();
        let is_due = self.is_urgent || now_us >= self.rate_limit.get_ready_us();
        let Some(download) = self.download.as_mut().filter(|_| is_due) else { return Ok(false) };
        if download.is_complete() {
            download.import_blocks(resources)?;
            let heights = download.get_next_height() + 1..=*self.heights.end();
            tracing::info!(?heights, "backfilled the log");
            (self.download, self.scan_us) = (None, now_us);
            return Ok(true);
        }
        if download.is_import_due() {
            download.import_blocks(resources)?;
            // The next scan pauses the download if the archives have to catch up.
            (self.heights, self.scan_us) = (*self.heights.start()..=download.get_next_height(), now_us);
            return Ok(true);
        }
        let blocks = download.verify_next_batch(resources, requests);
        download.request_blocks(requests);
        if let Some(blocks) = &blocks {
            self.anchor_search = None;
            if !self.is_urgent {
                self.rate_limit.charge(count_bytes(blocks) as u64, now_us);
            }
        } else if download.is_exhausted(requests) {
            download.import_blocks(resources)?;
            self.heights = *self.heights.start()..=download.get_next_height();
            return Err(CatchUpError::BlockUnavailable { height: download.get_next_height() });
        }
        Ok(blocks.is_some())
    }

    fn postpone_gap(
        &mut self,
        error: &CatchUpError,
        resources: &Resources,
        guard: &HistoryGuard,
        requests: &mut Requests,
    ) {
        self.download = None;
        requests.cancel_requests();
        if self.anchor_search.is_some() {
            // No peer has the anchor's block. The next anchor follows.
            return;
        }
        let (first_height, last_height) = self.heights.clone().into_inner();
        let previous = self.failures.get(&last_height);
        match error {
            CatchUpError::BlockUnavailable { .. } => tracing::info!(%error, "postponed the backfill"),
            _ => tracing::error!(%error, "cannot backfill the log"),
        }
        let retry_delay_us =
            previous.map_or(MIN_RETRY_DELAY_US, |failure| MAX_RETRY_DELAY_US.min(2 * failure.retry_delay_us));
        let failure = Failure { first_height, time_us: requests.get_now_us(), retry_delay_us };
        self.failures.insert(last_height, failure);
        let lower_heights = first_height..=last_height - 1;
        let holders = guard.list_holders(&lower_heights);
        if matches!(error, CatchUpError::BlockUnavailable { .. }) && !holders.is_empty() {
            let epochs = &resources.replica.get_membership().epochs;
            let reader = resources.replica.chain.get_reader();
            self.anchor_search = Some(AnchorSearch::start(epochs, lower_heights, holders, reader, requests));
        }
    }
}
