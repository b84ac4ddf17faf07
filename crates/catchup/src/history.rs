//! Downloads a range of final blocks from many peers, and imports it from the highest block down.
//!
//! The hash of the highest block is known, and each block names its parent. So every reply is checked by
//! hashes alone, and whatever has been imported stays useful after an interruption.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use attestlog_storage::{LogReader, StorageError};
use attestlog_types::epoch::EpochChain;
use attestlog_types::{Block, Certificate, EncodedBlock, Hash, MAX_BLOCK_BYTES, NodeIndex, SignatureBatch};
use bytes::Bytes;
use rayon::ThreadPool;
use rayon::prelude::*;

use crate::catch_up::Resources;
use crate::message::{MAX_REPLY_BLOCKS, MAX_REPLY_BYTES};
use crate::requests::{Requests, divide_requests};
use crate::{SyncReply, SyncRequest};

/// An import writes at least one segment file. The blocks wait encoded, which takes less than half of the memory.
const IMPORT_BYTES: usize = 24 << 20;
/// Expired blocks only pass through the disk on their way to an archive, at least two segments at a time.
const EXPIRED_IMPORT_BYTES: usize = 6 << 20;
const INITIAL_RANGE_LENGTH: u64 = 64;

/// A reply that waits for the blocks above it.
struct Batch {
    peer: NodeIndex,
    first_height: u64,
    blocks: Vec<Bytes>,
    certificates: Vec<Certificate>,
}

pub(crate) struct HistoryPlan {
    pub heights: RangeInclusive<u64>,
    /// The certificate of the last height. Without one, the log must hold that header or its child.
    pub certificate: Option<Certificate>,
    /// The download ends early with the first block whose timestamp is at most this.
    pub min_timestamp_us: u64,
    /// Other peers are asked only for blocks that none of these has.
    pub peers: Vec<NodeIndex>,
    /// How many replies may be in flight or waiting.
    pub max_batches: usize,
    /// After this long, the request for the next block also goes to another peer.
    pub hedge_delay_us: u64,
    pub is_backfill: bool,
}

pub(crate) struct HistoryDownload {
    plan: HistoryPlan,
    is_expired: bool,
    /// The highest block that is not verified yet.
    next_height: u64,
    next_hash: Hash,
    /// The peers that lack the block at `next_height`, or were suspended while it was needed.
    failed_peers: BTreeSet<NodeIndex>,
    /// Those that lack the block. The others are asked again when their suspension ends.
    lacking_peers: BTreeSet<NodeIndex>,
    /// By last height.
    batches: BTreeMap<u64, Batch>,
    /// The range length that fills one reply, judged from the last verified blocks.
    range_length: u64,
    /// Verified and not imported yet, in descending order.
    blocks: Vec<EncodedBlock>,
    block_bytes: usize,
    certificates: Vec<Certificate>,
}

impl HistoryDownload {
    pub fn new(mut plan: HistoryPlan, reader: &LogReader) -> Result<Self, StorageError> {
        let next_height = *plan.heights.end();
        let next_hash = match &plan.certificate {
            Some(certificate) => certificate.vote.block_hash,
            None => reader.read_block_hash(next_height)?,
        };
        Ok(Self {
            is_expired: next_height <= reader.get_expired_height(),
            next_height,
            next_hash,
            failed_peers: BTreeSet::new(),
            lacking_peers: BTreeSet::new(),
            batches: BTreeMap::new(),
            range_length: INITIAL_RANGE_LENGTH,
            blocks: Vec::new(),
            block_bytes: 0,
            certificates: Vec::from_iter(plan.certificate.take()),
            plan,
        })
    }

    /// Replaces these fields of the plan for the requests that follow.
    pub fn set_sources(&mut self, peers: Vec<NodeIndex>, max_batches: usize, is_backfill: bool) {
        (self.plan.peers, self.plan.max_batches, self.plan.is_backfill) = (peers, max_batches, is_backfill);
    }

    pub fn get_next_height(&self) -> u64 {
        self.next_height
    }

    pub fn is_complete(&self) -> bool {
        self.next_height < *self.plan.heights.start()
    }

    /// Whether the range has an unverified block, and no reply holds the highest of those.
    pub fn is_range_needed(&self, first_height: u64, last_height: u64) -> bool {
        let height = last_height.min(self.next_height);
        first_height <= height && self.batches.range(height..).all(|(_, batch)| batch.first_height > height)
    }

    /// Whether no peer can provide the next block.
    pub fn is_exhausted(&self, requests: &Requests) -> bool {
        requests.get_peers().iter().all(|peer| self.failed_peers.contains(peer))
    }

    pub fn handle_reply(
        &mut self,
        peer: NodeIndex,
        request: SyncRequest,
        reply: SyncReply,
        requests: &mut Requests,
    ) {
        let SyncRequest::Blocks { first_height, last_height, .. } = request else { return };
        match reply {
            SyncReply::Blocks { blocks, certificates }
                if (1..=last_height - first_height + 1).contains(&(blocks.len() as u64))
                    && certificates.len() <= blocks.len()
                    && blocks[1..].iter().map(Bytes::len).sum::<usize>() < MAX_REPLY_BYTES
                    && blocks[0].len() <= MAX_BLOCK_BYTES =>
            {
                let first_height = last_height + 1 - blocks.len() as u64;
                self.batches.insert(last_height, Batch { peer, first_height, blocks, certificates });
                if self.batches.len() > 2 * self.plan.max_batches {
                    self.batches.pop_first();
                }
            }
            SyncReply::Unavailable if last_height == self.next_height => {
                self.failed_peers.insert(peer);
                self.lacking_peers.insert(peer);
            }
            SyncReply::Unavailable => {}
            _ => requests.record_invalid_reply(peer, format_args!("the reply does not answer {request:?}")),
        }
    }

    /// Verifies the reply that holds the next block, if it has arrived, and returns its blocks.
    pub fn verify_next_batch(
        &mut self,
        resources: &Resources,
        requests: &mut Requests,
    ) -> Option<Vec<Arc<Block>>> {
        loop {
            let entry = self.batches.last_entry().filter(|entry| *entry.key() >= self.next_height)?;
            let mut batch = entry.remove();
            if batch.first_height > self.next_height || self.is_complete() {
                continue;
            }
            batch.blocks.truncate((self.next_height - batch.first_height + 1) as usize);
            batch.certificates.retain(|certificate| certificate.vote.height <= self.next_height);
            match verify_batch(
                &resources.replica.get_membership().epochs,
                &batch,
                self.next_hash,
                self.get_pool(resources),
            ) {
                Ok(blocks) => {
                    self.record_blocks(&blocks, batch.certificates);
                    return Some(blocks);
                }
                Err(error) => requests.record_invalid_reply(batch.peer, error),
            }
        }
    }

    fn record_blocks(&mut self, blocks: &[Arc<Block>], certificates: Vec<Certificate>) {
        let first_header = blocks[0].get_header();
        (self.next_height, self.next_hash) = (first_header.height - 1, first_header.parent_hash);
        if first_header.timestamp_us <= self.plan.min_timestamp_us {
            self.plan.heights = first_header.height..=*self.plan.heights.end();
        }
        self.failed_peers.clear();
        self.lacking_peers.clear();
        // A range that overflows its reply leaves a short remainder, so aim below the limit.
        let range_length = MAX_REPLY_BYTES * 3 / 4 * blocks.len() / count_bytes(blocks);
        self.range_length = (range_length as u64).clamp(1, MAX_REPLY_BLOCKS);
        self.block_bytes += count_bytes(blocks);
        self.blocks.extend(blocks.iter().rev().map(|block| EncodedBlock::from(block.as_ref())));
        self.certificates.extend(certificates);
    }

    pub fn is_import_due(&self) -> bool {
        self.block_bytes >= if self.is_expired { EXPIRED_IMPORT_BYTES } else { IMPORT_BYTES }
    }

    /// Makes the verified blocks durable. After an error the download cannot continue.
    pub fn import_blocks(&mut self, resources: &Resources) -> Result<(), StorageError> {
        let mut blocks = std::mem::take(&mut self.blocks);
        if blocks.is_empty() {
            return Ok(());
        }
        blocks.reverse();
        self.block_bytes = 0;
        let certificates = std::mem::take(&mut self.certificates);
        resources.maintenance.import_history(&blocks, &certificates, self.get_pool(resources))
    }

    /// A backfill leaves the pool to execution, which a vote waits for.
    fn get_pool<'a>(&self, resources: &'a Resources) -> Option<&'a ThreadPool> {
        resources.ledger_config.thread_pool.as_deref().filter(|_| !self.plan.is_backfill)
    }

    /// Requests the next `max_batches` ranges, except those that are in flight or have arrived.
    pub fn request_blocks(&mut self, requests: &mut Requests) {
        self.failed_peers.extend(requests.get_peers().iter().filter(|peer| requests.is_suspended(**peer)));
        let mut last_height = self.next_height;
        for _ in 0..self.plan.max_batches {
            if last_height < *self.plan.heights.start() {
                return;
            }
            let first_height = self.find_covered_start(last_height, requests);
            let Some(first_height) = first_height.or_else(|| self.request_range(last_height, requests))
            else {
                return;
            };
            last_height = first_height - 1;
        }
    }

    /// Iterates over the ranges that have arrived or are in flight. An overdue request for the next block
    /// does not count.
    fn iter_covered_ranges(&self, requests: &Requests) -> impl Iterator<Item = RangeInclusive<u64>> {
        let in_flight = requests.iter_requests().filter_map(|(request, age_us)| match request {
            SyncRequest::Blocks { first_height, last_height, .. }
                if last_height < self.next_height || age_us < self.plan.hedge_delay_us =>
            {
                Some(first_height..=last_height)
            }
            _ => None,
        });
        self.batches.iter().map(|(last_height, batch)| batch.first_height..=*last_height).chain(in_flight)
    }

    fn find_covered_start(&self, height: u64, requests: &Requests) -> Option<u64> {
        self.iter_covered_ranges(requests).find(|range| range.contains(&height)).map(|range| *range.start())
    }

    /// Returns the first height of the range, or `None` if no peer can take the request.
    fn request_range(&self, last_height: u64, requests: &mut Requests) -> Option<u64> {
        let covered_ends = self.iter_covered_ranges(requests).map(|range| *range.end());
        let first_height = (covered_ends.filter(|end| *end < last_height).max().unwrap_or(0) + 1)
            .max((last_height + 1).saturating_sub(self.range_length))
            .max(*self.plan.heights.start());
        let request = SyncRequest::Blocks { first_height, last_height, is_backfill: self.plan.is_backfill };
        let max_requests = divide_requests(self.plan.max_batches, self.plan.peers.len());
        let choose_peer = |peers: &[NodeIndex], max_requests| {
            let candidates = peers.iter().copied().filter(|peer| !self.lacking_peers.contains(peer));
            requests.choose_peer(candidates, request, max_requests)
        };
        let peer = choose_peer(&self.plan.peers, max_requests).or_else(|| {
            // Everything waits for the next block, so its request may exceed the share and go to any peer.
            let peer_lists = [&self.plan.peers[..], requests.get_peers()].into_iter();
            peer_lists
                .filter(|_| last_height == self.next_height)
                .find_map(|peers| choose_peer(peers, max_requests + 1))
        })?;
        requests.send_request(peer, request);
        Some(first_height)
    }
}

pub(crate) fn count_bytes(blocks: &[Arc<Block>]) -> usize {
    blocks.iter().map(|block| block.as_bytes().len()).sum()
}

/// Decodes the blocks, and checks that they are the chain that ends in `last_hash`, and their certificates.
fn verify_batch(
    epochs: &EpochChain,
    batch: &Batch,
    last_hash: Hash,
    pool: Option<&ThreadPool>,
) -> Result<Vec<Arc<Block>>, Box<dyn std::error::Error>> {
    let decode_block = |bytes: &Bytes| Block::decode(bytes.clone()).map(Arc::new);
    let blocks: Vec<_> = match pool {
        Some(pool) => pool.install(|| batch.blocks.par_iter().map(decode_block).collect::<Result<_, _>>()),
        None => batch.blocks.iter().map(decode_block).collect(),
    }?;
    let mut expected_hash = last_hash;
    for (index, block) in blocks.iter().enumerate().rev() {
        if block.get_hash() != expected_hash {
            return Err(
                format!("the block for height {} is not final", batch.first_height + index as u64).into()
            );
        }
        expected_hash = block.get_header().parent_hash;
    }
    let mut signatures = SignatureBatch::default();
    for certificate in &batch.certificates {
        let height = certificate.vote.height;
        let block = height.checked_sub(batch.first_height).and_then(|index| blocks.get(index as usize));
        let block = block.ok_or_else(|| format!("the certificate of height {height} has no block"))?;
        certificate.check_finalizes(block.get_header())?;
        certificate.add_to_batch(epochs.select_committee(block.get_header())?, &mut signatures)?;
    }
    signatures.verify()?;
    Ok(blocks)
}
