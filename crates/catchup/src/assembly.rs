//! Assembles the state of a target from chunks, in memory and in a snapshot at once.

use std::collections::{BTreeMap, BTreeSet};

use attestlog_ledger::{Ledger, StateBuilder};
use attestlog_storage::{Snapshot, SnapshotWriter};
use attestlog_types::NodeIndex;
use attestlog_types::state::{StateChunk, StateManifest};
use attestlog_types::wire::CatchUpProgress;

use crate::catch_up::{CatchUpError, Resources};
use crate::progress::ProgressMeter;
use crate::requests::{HEDGE_DELAY_US, Requests, divide_requests};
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
    /// The chunks that came from this node's memory or disk. `writer` gets them last.
    reused_chunks: Vec<u32>,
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
        let chunk_indexes = manifest.list_chunk_indexes();
        let writer = resources.snapshots.begin(target.header, manifest.clone())?;
        let mut builder = Box::new(memory.into_builder(resources, manifest)?);
        // The newest snapshot may be that of an interrupted state sync.
        if let Some(snapshot) = resources.snapshots.open_latest(u64::MAX)? {
            copy_matching_chunks(&snapshot, &mut builder);
        }
        let missing_chunks = BTreeSet::from_iter(builder.get_missing_chunks());
        let reused_chunks: Vec<_> =
            chunk_indexes.into_iter().filter(|index| !missing_chunks.contains(index)).collect();
        tracing::info!(
            height = target.header.height,
            source_count = target.sources.len(),
            missing_chunk_count = missing_chunks.len(),
            reused_chunk_count = reused_chunks.len(),
            "downloading the state"
        );
        let meter = ProgressMeter::new("state", missing_chunks.len() as u64, now_us);
        Ok(Self { target, builder, writer, missing_chunks, reused_chunks, meter })
    }

    pub fn is_complete(&self) -> bool {
        self.missing_chunks.is_empty()
    }

    pub fn compute_progress(&self, now_us: u64) -> CatchUpProgress {
        self.meter.compute_progress(self.missing_chunks.len() as u64, now_us)
    }

    pub fn handle_reply(
        &mut self,
        peer: NodeIndex,
        index: u32,
        reply: SyncReply,
        requests: &mut Requests,
    ) -> Result<(), CatchUpError> {
        let chunk = match reply {
            SyncReply::Chunk(bytes) if self.missing_chunks.contains(&index) => {
                StateChunk::decode(&bytes).ok().filter(|chunk| chunk.index == index)
            }
            SyncReply::Chunk(_) => return Ok(()),
            // A correct peer releases a state when it restarts or is short of memory.
            SyncReply::Unavailable => {
                self.target.sources.remove(&peer);
                return Ok(());
            }
            _ => None,
        };
        match chunk.filter(|chunk| self.builder.add_chunk(chunk).is_ok()) {
            Some(chunk) => {
                self.writer.add_chunk(&chunk)?;
                self.missing_chunks.remove(&index);
            }
            None => {
                let height = self.target.header.height;
                requests
                    .record_invalid_reply(peer, format_args!("chunk {index} is not that of height {height}"));
                self.target.sources.remove(&peer);
            }
        }
        Ok(())
    }

    /// Requests the chunks that nobody was asked for, and after those the overdue ones.
    pub fn request_chunks(&self, requests: &mut Requests) {
        let mut min_ages_us = BTreeMap::new();
        for (request, age_us) in requests.iter_requests() {
            let min_age_us = min_ages_us.entry(request).or_insert(age_us);
            *min_age_us = age_us.min(*min_age_us);
        }
        let (height, sources) = (self.target.header.height, &self.target.sources);
        let needed = self.missing_chunks.iter().map(|&index| SyncRequest::Chunk { height, index });
        let unrequested = needed.clone().filter(|request| !min_ages_us.contains_key(request));
        let overdue = needed.filter(|request| min_ages_us.get(request) >= Some(&HEDGE_DELAY_US));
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
    pub fn finish_state(mut self) -> Result<(Box<Target>, Box<Ledger>), CatchUpError> {
        let ledger = Box::new(self.builder.finish(self.target.header)?);
        for index in self.reused_chunks {
            self.writer.add_chunk(&ledger.read_chunk(self.target.header.height, index)?)?;
        }
        self.writer.commit()?;
        Ok((self.target, ledger))
    }

    pub fn into_memory(self) -> StateMemory {
        StateMemory::Builder(self.builder)
    }
}

fn copy_matching_chunks(snapshot: &Snapshot, builder: &mut StateBuilder) {
    for index in builder.get_missing_chunks() {
        if snapshot.get_manifest().get_chunk(index) == builder.get_manifest().get_chunk(index)
            && let Ok(chunk) = snapshot.read_chunk(index)
        {
            // A chunk that fails the check stays missing, and is downloaded.
            let _ = builder.add_chunk(&chunk);
        }
    }
}
