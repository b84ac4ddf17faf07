//! Carries outcomes from the targets to the collector, at the cost of one uncontended lock each.

use std::collections::VecDeque;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use attestlog_types::{ResultCode, TransferId};
use parking_lot::Mutex;
use serde::Deserialize;

use crate::stages::Sample;
use crate::workload::{ReadKind, Ticket};

const SHARD_COUNT: usize = 64;
/// Lookups ask for one of this many transfers.
const MAX_RECENT_IDS: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Status {
    Committed,
    Rejected,
    Conflict,
    Expired,
    Unknown,
    Pending,
}

impl Status {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Committed => "committed",
            Self::Rejected => "rejected",
            Self::Conflict => "conflict",
            Self::Expired => "expired",
            Self::Unknown => "unknown",
            Self::Pending => "pending",
        }
    }

    pub fn has_receipt(self) -> bool {
        matches!(self, Self::Committed | Self::Rejected | Self::Conflict)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct TransferResult {
    pub status: Status,
    pub reason: Option<ResultCode>,
    /// Meaningful only if `status` has a receipt.
    pub position: u64,
    pub height: u64,
}

impl TransferResult {
    pub const PENDING: Self = Self { status: Status::Pending, reason: None, position: 0, height: 0 };
}

#[derive(Clone, Copy)]
pub(crate) struct FinishedTransfer {
    pub client: usize,
    pub ticket: Ticket,
    pub finished_us: u64,
    pub result: TransferResult,
}

#[derive(Clone, Copy)]
pub(crate) struct FinishedRead {
    pub kind: ReadKind,
    pub scheduled_us: u64,
    pub finished_us: u64,
    pub is_answered: bool,
}

#[derive(Default)]
#[repr(align(128))]
struct Shard(Mutex<Vec<FinishedTransfer>>);

pub(crate) struct Recorder {
    start_time: Instant,
    shards: Vec<Shard>,
    reads: Mutex<Vec<FinishedRead>>,
    samples: Mutex<Vec<Sample>>,
    /// Of the latest transfers in the log, oldest first. `None` in a run without lookups.
    recent_ids: Option<Mutex<VecDeque<TransferId>>>,
    /// Transfers that were sent and whose results the collector has not taken yet.
    outstanding_count: AtomicU64,
    fatal_error: OnceLock<String>,
}

impl Recorder {
    pub fn new(start_time: Instant, has_lookups: bool) -> Self {
        Self {
            start_time,
            shards: (0..SHARD_COUNT).map(|_| Shard::default()).collect(),
            reads: Mutex::default(),
            samples: Mutex::default(),
            recent_ids: has_lookups.then(Mutex::default),
            outstanding_count: AtomicU64::new(0),
            fatal_error: OnceLock::new(),
        }
    }

    pub fn get_start_time(&self) -> Instant {
        self.start_time
    }

    /// Returns the time since the start of the run.
    pub fn get_time_us(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }

    pub fn add_outstanding(&self, count: usize) {
        self.outstanding_count.fetch_add(count as u64, Ordering::Relaxed);
    }

    pub fn get_outstanding_count(&self) -> u64 {
        self.outstanding_count.load(Ordering::Relaxed)
    }

    pub fn record_transfer(&self, client: usize, ticket: Ticket, result: TransferResult) {
        let finished = FinishedTransfer { client, ticket, finished_us: self.get_time_us(), result };
        self.shards[client % SHARD_COUNT].0.lock().push(finished);
    }

    pub fn record_read(&self, kind: ReadKind, scheduled_us: u64, is_answered: bool) {
        self.reads.lock().push(FinishedRead {
            kind,
            scheduled_us,
            finished_us: self.get_time_us(),
            is_answered,
        });
    }

    /// Moves the transfers finished since the last call to the end of `transfers`.
    pub fn take_transfers(&self, transfers: &mut Vec<FinishedTransfer>) {
        let initial_count = transfers.len();
        self.shards.iter().for_each(|shard| transfers.append(&mut shard.0.lock()));
        self.outstanding_count.fetch_sub((transfers.len() - initial_count) as u64, Ordering::Relaxed);
        if let Some(mut ids) = self.recent_ids.as_ref().map(Mutex::lock) {
            let is_logged =
                |it: &&FinishedTransfer| matches!(it.result.status, Status::Committed | Status::Rejected);
            ids.extend(transfers[initial_count..].iter().filter(is_logged).map(|it| it.ticket.id));
            let excess_count = ids.len().saturating_sub(MAX_RECENT_IDS);
            ids.drain(..excess_count);
        }
    }

    /// Returns `None` before the first receipt.
    pub fn select_recent_id(&self, random_number: usize) -> Option<TransferId> {
        let ids = self.recent_ids.as_ref()?.lock();
        random_number.checked_rem(ids.len()).map(|index| ids[index])
    }

    pub fn take_reads(&self) -> Vec<FinishedRead> {
        std::mem::take(&mut self.reads.lock())
    }

    pub fn record_sample(&self, sample: Sample) {
        self.samples.lock().push(sample);
    }

    pub fn take_samples(&self) -> Vec<Sample> {
        std::mem::take(&mut self.samples.lock())
    }

    /// Ends the run early. Only the first message is kept.
    pub fn abort_run(&self, message: String) {
        let _ = self.fatal_error.set(message);
    }

    pub fn get_fatal_error(&self) -> Option<&str> {
        self.fatal_error.get().map(String::as_str)
    }
}
