//! Writes snapshots one chunk at a time while execution continues, and scrubs the state in between.

use std::sync::Arc;

use attestlog_ledger::HeightPin;
use attestlog_storage::{SnapshotStore, SnapshotWriter, StorageError};
use attestlog_types::Header;

use crate::{Replica, attach_snapshot_runs};

/// The cost of replaying one block, in entries.
const BLOCK_COST: u64 = 50;
/// A snapshot begins at this share of the interval, and has the remainder to end in.
const START_SHARE: f64 = 2.0 / 3.0;
/// The chunks of one step behind schedule, about 4 MB. On schedule a step takes one, so that a vote waits for little.
const URGENT_STEP_CHUNK_COUNT: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotStep {
    /// No snapshot is due. The step checked one chunk of the state against the tree instead.
    Idle,
    InProgress,
    Committed {
        height: u64,
        written_bytes: u64,
    },
}

struct PartialSnapshot {
    pin: HeightPin,
    writer: SnapshotWriter,
    remaining_chunks: std::vec::IntoIter<u32>,
    /// The first length of `remaining_chunks`.
    chunk_count: usize,
}

pub struct Snapshotter {
    replica: Arc<Replica>,
    store: SnapshotStore,
    interval_entries: u64,
    /// The header of the newest snapshot, or of the genesis.
    base: Header,
    partial: Option<PartialSnapshot>,
    scrub_step_count: u64,
}

impl Snapshotter {
    /// A snapshot is to end before a restart would replay `interval_entries`, counting `BLOCK_COST` for each block. One is
    /// also due when the newest one is missing or unreadable.
    pub fn new(replica: Arc<Replica>, store: SnapshotStore, interval_entries: u64) -> Self {
        let latest = store.open_latest(replica.chain.get_head().height).ok().flatten();
        let base = latest.map_or(*replica.genesis.get_header(), |snapshot| *snapshot.get_header());
        Self { replica, store, interval_entries, base, partial: None, scrub_step_count: 0 }
    }

    /// Does about a millisecond of work, or ten behind schedule. After an error the partial snapshot is dropped and begun again.
    pub fn run_step(&mut self) -> Result<SnapshotStep, StorageError> {
        let chunk_count = if self.is_behind_schedule() { URGENT_STEP_CHUNK_COUNT } else { 1 };
        if let Some(partial) = self.partial.take() {
            return self.continue_snapshot(partial, chunk_count);
        }
        if self.is_due() {
            // State sync writes snapshots too, so the store can hold a newer one than `base`.
            let latest = self.store.open_latest(self.replica.chain.get_head().height)?;
            self.base = latest.map_or(self.base, |snapshot| *snapshot.get_header());
        }
        if self.is_due() || (self.base.height > 0 && !self.store.has_readable_snapshot(self.base.height)?) {
            self.partial = self.begin_snapshot()?;
        } else {
            self.scrub_chunk();
        }
        Ok(if self.partial.is_some() { SnapshotStep::InProgress } else { SnapshotStep::Idle })
    }

    /// Returns whether the log is approaching the end of the interval faster than the partial snapshot its last chunk.
    /// The caller then must not pause between steps.
    pub fn is_behind_schedule(&self) -> bool {
        self.partial.as_ref().is_some_and(|partial| {
            let remaining_share = partial.remaining_chunks.len() as f64 / partial.chunk_count.max(1) as f64;
            self.compute_interval_share(0) > 1.0 - (1.0 - START_SHARE) * remaining_share
        })
    }

    fn is_due(&self) -> bool {
        // Pruning keeps the id window below a snapshot. After a burst that is the larger part of the log.
        let head = self.replica.chain.get_head();
        let window_starts = self.find_window_start(&head).zip(self.find_window_start(&self.base));
        self.compute_interval_share(window_starts.map_or(0, |(new, old)| new.saturating_sub(old)))
            >= START_SHARE
    }

    /// Returns the cost of a replay from `base` as a share of the interval. It counts at least `min_entry_count` entries.
    fn compute_interval_share(&self, min_entry_count: u64) -> f64 {
        let head = self.replica.chain.get_head();
        let block_cost = head.height.saturating_sub(self.base.height) * BLOCK_COST;
        let entry_count = head.first_position.saturating_sub(self.base.first_position).max(min_entry_count);
        (entry_count + block_cost) as f64 / self.interval_entries as f64
    }

    /// Returns the log position at which the id window of `header` starts, if this node holds it.
    fn find_window_start(&self, header: &Header) -> Option<u64> {
        let reader = self.replica.chain.get_reader();
        let window_us = u64::from(self.replica.genesis.id_window_after_ms) * 1000;
        let height = reader.find_height_by_time(header.timestamp_us.saturating_sub(window_us)).ok()??;
        reader.read_header(height).ok().map(|first| first.first_position)
    }

    fn begin_snapshot(&self) -> Result<Option<PartialSnapshot>, StorageError> {
        let pinned = self.replica.read_ledger(|ledger, _| {
            let height = ledger.get_final_height();
            Ok((ledger.pin_height(height)?, ledger.read_manifest(height)?))
        });
        let Ok((_, (pin, manifest))) = pinned else { return Ok(None) };
        let writer = self.store.begin(*pin.get_header(), manifest)?;
        let remaining_chunks = writer.list_missing_chunks().into_iter();
        Ok(Some(PartialSnapshot { pin, writer, chunk_count: remaining_chunks.len(), remaining_chunks }))
    }

    fn continue_snapshot(
        &mut self,
        mut partial: PartialSnapshot,
        chunk_count: usize,
    ) -> Result<SnapshotStep, StorageError> {
        let header = *partial.pin.get_header();
        if partial.remaining_chunks.len() == 0 {
            let written_bytes = partial.writer.count_written_bytes();
            partial.writer.commit()?;
            self.base = header;
            if let Some(ledger) = self.replica.ledger.read().as_ref() {
                attach_snapshot_runs(ledger, &self.store, header.height);
            }
            return Ok(SnapshotStep::Committed { height: header.height, written_bytes });
        }
        let encode_chunk = |index| {
            let (_, chunk) =
                self.replica.read_ledger(|ledger, _| ledger.read_chunk(header.height, index)).ok()?;
            Some((index, chunk.encode()))
        };
        let chunks: Option<Vec<_>> =
            partial.remaining_chunks.by_ref().take(chunk_count).map(encode_chunk).collect();
        // A read fails if state sync has replaced the ledger, and then it wrote a newer snapshot.
        let Some(chunks) = chunks else { return Ok(SnapshotStep::Idle) };
        partial.writer.add_verified_chunks(&chunks)?;
        self.partial = Some(partial);
        Ok(SnapshotStep::InProgress)
    }

    fn scrub_chunk(&mut self) {
        self.scrub_step_count += 1;
        // `read_ledger` records damage, and no other failure matters here.
        let _ = self.replica.read_ledger(|ledger, _| ledger.verify_chunk(self.scrub_step_count));
    }
}
