//! Assembles the state of a target from chunks, in memory and in a snapshot at once.

use std::collections::{BTreeMap, BTreeSet};

use attestlog_ledger::{Ledger, LedgerConfig, PreparedChunk, StateBuilder, map_in_pool};
use attestlog_replica::{attach_snapshot_runs, convert_stored_run};
use attestlog_storage::{Snapshot, SnapshotWriter};
use attestlog_types::NodeIndex;
use attestlog_types::state::{StateChunk, StateManifest};
use attestlog_types::wire::CatchUpProgress;
use bytes::Bytes;

use crate::catch_up::{CatchUpError, Resources};
use crate::progress::ProgressMeter;
use crate::requests::{Requests, divide_requests};
use crate::target::Target;
use crate::{SyncReply, SyncRequest};

/// About 10 MB, which covers a round trip of 60 ms at 150 MB/s.
const CHUNKS_IN_FLIGHT: usize = 32;

/// The memory of the state. It passes from one attempt to the next, so that two states never coexist.
pub(crate) enum StateMemory {
    Empty,
    Ledger(Box<Ledger>),
    Builder(Box<StateBuilder>),
}

impl StateMemory {
    fn into_builder(
        self,
        resources: &Resources,
        manifest: StateManifest,
    ) -> Result<StateBuilder, CatchUpError> {
        Ok(match self {
            Self::Empty => StateBuilder::new(
                resources.replica.genesis.clone(),
                resources.ledger_config.clone(),
                manifest,
            )?,
            Self::Ledger(ledger) => ledger.into_state_builder(manifest)?,
            Self::Builder(mut builder) => builder.retarget(manifest).map(|()| *builder)?,
        })
    }
}

pub(crate) struct StateAssembly {
    pub target: Box<Target>,
    builder: Box<StateBuilder>,
    writer: SnapshotWriter,
    missing_chunks: BTreeSet<u32>,
    /// Each with its sender and index, not yet checked.
    received_chunks: Vec<(NodeIndex, u32, Bytes)>,
    /// In `builder`, and not yet in `writer`.
    unwritten_chunks: Vec<(u32, Bytes)>,
    meter: ProgressMeter,
}

impl StateAssembly {
    pub fn new(
        resources: &Resources,
        target: Box<Target>,
        manifest: StateManifest,
        memory: StateMemory,
        now_us: u64,
    ) -> Result<Self, CatchUpError> {
        let chunk_count = manifest.list_chunk_indexes().len();
        let writer = resources.snapshots.begin(target.header, manifest.clone())?;
        let mut builder = Box::new(memory.into_builder(resources, manifest)?);
        // The newest snapshot may be that of an interrupted state sync. An unreadable one only saves no download.
        if let Ok(Some(snapshot)) = resources.snapshots.open_latest(u64::MAX) {
            copy_matching_chunks(&snapshot, &mut builder, &resources.ledger_config);
        }
        let missing_chunks = BTreeSet::from_iter(builder.get_missing_chunks());
        tracing::info!(
            height = target.header.height,
            source_count = target.sources.len(),
            missing_chunk_count = missing_chunks.len(),
            reused_chunk_count = chunk_count - missing_chunks.len(),
            "downloading the state"
        );
        let meter = ProgressMeter::new("state", missing_chunks.len() as u64, now_us);
        let (received_chunks, unwritten_chunks) = Default::default();
        Ok(Self { target, builder, writer, missing_chunks, received_chunks, unwritten_chunks, meter })
    }

    pub fn is_complete(&self) -> bool {
        self.missing_chunks.is_empty()
    }

    pub fn is_chunk_needed(&self, index: u32) -> bool {
        self.missing_chunks.contains(&index)
            && self.received_chunks.iter().all(|(_, received_index, _)| *received_index != index)
    }

    pub fn compute_progress(&self, now_us: u64) -> CatchUpProgress {
        self.meter.compute_progress(self.missing_chunks.len() as u64, now_us)
    }

    /// A chunk is checked by the next `add_received_chunks`.
    pub fn handle_reply(&mut self, peer: NodeIndex, index: u32, reply: SyncReply, requests: &mut Requests) {
        match reply {
            SyncReply::Chunk(bytes) if self.missing_chunks.contains(&index) => {
                self.received_chunks.push((peer, index, bytes))
            }
            SyncReply::Chunk(_) => {}
            // A correct peer releases a state when it restarts or is short of memory.
            SyncReply::Unavailable => _ = self.target.sources.remove(&peer),
            _ => self.reject_chunk(peer, index, requests),
        }
    }

    fn reject_chunk(&mut self, peer: NodeIndex, index: u32, requests: &mut Requests) {
        let height = self.target.header.height;
        requests.record_invalid_reply(peer, format_args!("chunk {index} is not that of height {height}"));
        self.target.sources.remove(&peer);
    }

    /// Decodes the received chunks on the pool and adds them to the state, while the previous ones go to the disk.
    pub fn add_received_chunks(
        &mut self,
        config: &LedgerConfig,
        requests: &mut Requests,
    ) -> Result<(), CatchUpError> {
        let received = std::mem::take(&mut self.received_chunks);
        if received.is_empty() {
            return Ok(());
        }
        let (builder, writer, unwritten) =
            (&mut self.builder, &mut self.writer, std::mem::take(&mut self.unwritten_chunks));
        let mut add_chunks = || -> Vec<bool> {
            let prepare = |(_, index, bytes): &(NodeIndex, u32, Bytes)| {
                let chunk = StateChunk::decode(bytes).ok().filter(|chunk| chunk.index == *index)?;
                Some(PreparedChunk::new(chunk, config))
            };
            let chunks =
                map_in_pool(config.thread_pool.as_deref(), received.iter().collect(), prepare).into_iter();
            chunks.map(|chunk| chunk.is_some_and(|chunk| builder.add_prepared_chunk(chunk).is_ok())).collect()
        };
        let (written, verdicts) = match &config.thread_pool {
            Some(pool) => pool.join(|| writer.add_verified_chunks(&unwritten), add_chunks),
            None => (writer.add_verified_chunks(&unwritten), add_chunks()),
        };
        for ((peer, index, bytes), is_valid) in received.into_iter().zip(verdicts) {
            if is_valid {
                self.missing_chunks.remove(&index);
                self.unwritten_chunks.push((index, bytes));
            } else {
                self.reject_chunk(peer, index, requests);
            }
        }
        written?;
        for (index, _) in unwritten {
            self.builder.attach_run(index, || convert_stored_run(self.writer.open_chunk(index)));
        }
        Ok(())
    }

    /// Requests the chunks that nobody was asked for, and after those the overdue ones.
    pub fn request_chunks(&self, hedge_delay_us: u64, requests: &mut Requests) {
        let mut min_ages_us = BTreeMap::new();
        for (request, age_us) in requests.iter_requests() {
            let min_age_us = min_ages_us.entry(request).or_insert(age_us);
            *min_age_us = age_us.min(*min_age_us);
        }
        let (height, sources) = (self.target.header.height, &self.target.sources);
        let needed = self.missing_chunks.iter().map(|&index| SyncRequest::Chunk { height, index });
        let unrequested = needed.clone().filter(|request| !min_ages_us.contains_key(request));
        let overdue = needed.filter(|request| min_ages_us.get(request) >= Some(&hedge_delay_us));
        let max_requests = divide_requests(CHUNKS_IN_FLIGHT, sources.len());
        for request in unrequested.chain(overdue) {
            match requests.choose_peer(sources.iter().copied(), request, max_requests) {
                Some(peer) => requests.send_request(peer, request),
                None if min_ages_us.contains_key(&request) => {}
                None => return,
            }
        }
    }

    /// Commits the snapshot and returns the ledger, whose id window is empty.
    pub fn finish_state(mut self, resources: &Resources) -> Result<(Box<Target>, Box<Ledger>), CatchUpError> {
        self.writer.add_verified_chunks(&self.unwritten_chunks)?;
        let ledger = Box::new(self.builder.finish(self.target.header)?);
        // These came from this node's memory or disk.
        for indexes in self.writer.list_missing_chunks().chunks(CHUNKS_IN_FLIGHT) {
            let encode_chunk = |index| {
                ledger.read_chunk(self.target.header.height, index).map(|chunk| (index, chunk.encode()))
            };
            let chunks =
                map_in_pool(resources.ledger_config.thread_pool.as_deref(), indexes.to_vec(), encode_chunk);
            self.writer.add_verified_chunks(&chunks.into_iter().collect::<Result<Vec<_>, _>>()?)?;
        }
        self.writer.commit()?;
        attach_snapshot_runs(&ledger, &resources.snapshots, self.target.header.height);
        Ok((self.target, ledger))
    }

    pub fn into_memory(self) -> StateMemory {
        StateMemory::Builder(self.builder)
    }
}

fn copy_matching_chunks(snapshot: &Snapshot, builder: &mut StateBuilder, config: &LedgerConfig) {
    let mut indexes = builder.get_missing_chunks();
    indexes.retain(|index| {
        snapshot.get_manifest().get_chunk(*index) == builder.get_manifest().get_chunk(*index)
    });
    for batch in indexes.chunks(CHUNKS_IN_FLIGHT) {
        let read_chunk = |index| Some((index, PreparedChunk::new(snapshot.read_chunk(index).ok()?, config)));
        for (index, chunk) in
            map_in_pool(config.thread_pool.as_deref(), batch.to_vec(), read_chunk).into_iter().flatten()
        {
            // A chunk that fails the check stays missing, and is downloaded.
            if builder.add_prepared_chunk(chunk).is_err() {
                snapshot.report_damage(index);
            }
            builder.attach_run(index, || convert_stored_run(snapshot.open_chunk(index)));
        }
    }
}
