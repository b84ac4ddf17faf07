//! The lanes, their limits and their counters.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};

/// Each lane has its own connection and queue, so a vote never waits behind a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Lane {
    /// Votes, certificates and small proposals.
    Control,
    /// Large blocks.
    Bulk,
    /// Catch-up.
    Sync,
}

impl Lane {
    pub const ALL: [Lane; 3] = [Lane::Control, Lane::Bulk, Lane::Sync];

    pub const fn get_name(self) -> &'static str {
        match self {
            Lane::Control => "control",
            Lane::Bulk => "bulk",
            Lane::Sync => "sync",
        }
    }

    /// The limit on sending. A receiver's limit depends on the sender's role, and is lower.
    pub const fn get_max_frame_bytes(self) -> usize {
        match self {
            Lane::Control => 8 << 20,
            Lane::Bulk | Lane::Sync => 64 << 20,
        }
    }

    /// The bound on the queue to one peer. An empty queue also accepts a single larger frame.
    pub const fn get_max_queued_bytes(self) -> usize {
        match self {
            Lane::Control => 8 << 20,
            Lane::Bulk | Lane::Sync => 32 << 20,
        }
    }
}

/// Totals over all peers since the start. Bytes include frame headers but not TLS overhead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LaneStatistics {
    pub sent_bytes: u64,
    pub sent_frames: u64,
    pub received_bytes: u64,
    pub received_frames: u64,
    /// Frames refused by a full queue, or discarded because a dial failed.
    pub dropped_frames: u64,
    /// Forbidden frames, replies without a request, and dissemination messages that failed a check.
    pub invalid_frames: u64,
    pub opened_connections: u64,
}

#[derive(Default)]
pub(super) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Relaxed);
    }

    fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// Aligned to a cache line, because different threads run different lanes.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct LaneCounters {
    pub sent_bytes: Counter,
    pub sent_frames: Counter,
    pub received_bytes: Counter,
    pub received_frames: Counter,
    pub dropped_frames: Counter,
    pub invalid_frames: Counter,
    pub opened_connections: Counter,
}

impl LaneCounters {
    pub fn read_statistics(&self) -> LaneStatistics {
        LaneStatistics {
            sent_bytes: self.sent_bytes.get(),
            sent_frames: self.sent_frames.get(),
            received_bytes: self.received_bytes.get(),
            received_frames: self.received_frames.get(),
            dropped_frames: self.dropped_frames.get(),
            invalid_frames: self.invalid_frames.get(),
            opened_connections: self.opened_connections.get(),
        }
    }
}
