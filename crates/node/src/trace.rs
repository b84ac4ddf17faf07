//! Keeps the traces of recent blocks and sampled envelopes, for `Query::Traces` and the metrics of a payment's stages.

mod consensus;
mod metrics;
mod table;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use attestlog_consensus::Message;
use attestlog_driver::PeerFrame;
use attestlog_replica::{EnvelopeObserver, StreamMessage};
use attestlog_types::trace::{
    BlockEvent, BlockKey, BlockTrace, EnvelopeEvent, EnvelopeTrace, NodeTraces, PaymentStage, TraceId,
    find_trace_id,
};
use attestlog_types::{Block, NodeIndex};
use parking_lot::Mutex;

pub use self::consensus::ConsensusTracer;
pub use self::metrics::TraceMetrics;
use self::table::RecentTable;

/// 2.6 s of the samples of 400,000 envelopes a second.
const MAX_ENVELOPE_TRACES: usize = 1 << 16;
/// 8 s at the shortest block spacing.
const MAX_BLOCK_TRACES: usize = 1 << 11;
/// A node executes no further above its final block.
const MAX_COVERED_BLOCKS: usize = 64;

pub struct Tracer {
    node: NodeIndex,
    start: Instant,
    metrics: TraceMetrics,
    envelopes: Mutex<RecentTable<TraceId, EnvelopeTrace>>,
    blocks: Mutex<RecentTable<BlockKey, BlockTrace>>,
    last_sync_us: AtomicU64,
}

pub fn get_block_key(block: &Block) -> BlockKey {
    (block.get_height(), block.get_hash())
}

fn iter_trace_ids(message: &StreamMessage) -> impl Iterator<Item = TraceId> {
    let envelopes = match message {
        StreamMessage::Update { batch: Some(batch), .. } => &batch[..],
        _ => &[],
    };
    envelopes.iter().filter_map(|hashed| find_trace_id(hashed.envelope.as_bytes()))
}

impl Tracer {
    pub fn new(node: NodeIndex, metrics: TraceMetrics) -> Self {
        Self {
            node,
            start: Instant::now(),
            metrics,
            envelopes: Mutex::new(RecentTable::new(MAX_ENVELOPE_TRACES)),
            blocks: Mutex::new(RecentTable::new(MAX_BLOCK_TRACES)),
            last_sync_us: AtomicU64::new(0),
        }
    }

    fn convert_time(&self, time: Instant) -> u64 {
        (time - self.start).as_micros() as u64
    }

    fn get_time_us(&self) -> u64 {
        self.convert_time(Instant::now())
    }

    /// Takes a lock for each key, so that a large query delays no other thread.
    pub fn read_traces(&self, envelopes: &[TraceId], blocks: &[BlockKey]) -> NodeTraces {
        NodeTraces {
            envelopes: envelopes
                .iter()
                .filter_map(|id| Some((*id, self.envelopes.lock().get(id)?.clone())))
                .collect(),
            blocks: blocks
                .iter()
                .filter_map(|key| Some((*key, self.blocks.lock().get(key)?.clone())))
                .collect(),
        }
    }

    pub fn record_stream_send(&self, peer: NodeIndex, message: &StreamMessage) {
        let now_us = self.get_time_us();
        for id in iter_trace_ids(message) {
            let mut envelopes = self.envelopes.lock();
            let trace = envelopes.get_or_insert(id);
            trace.batch_sends.record_time(peer, now_us);
            self.metrics.observe_stage(
                PaymentStage::OriginForwarding,
                trace.find_time_us(EnvelopeEvent::Verified),
                now_us,
            );
        }
    }

    /// `arrival_time` precedes the decoding of `frame`.
    pub fn record_frame(&self, from: NodeIndex, frame: &PeerFrame, arrival_time: Instant) {
        let arrival_us = self.convert_time(arrival_time);
        match frame {
            PeerFrame::Stream(message) => iter_trace_ids(message).for_each(|id| {
                record_batch_arrival(self.envelopes.lock().get_or_insert(id), from, arrival_us)
            }),
            PeerFrame::Consensus(Message::Proposal { block: Some(block), .. } | Message::Block(block)) => {
                let mut blocks = self.blocks.lock();
                self.set_block_time(
                    blocks.get_or_insert(get_block_key(block)),
                    BlockEvent::Received,
                    arrival_us,
                );
            }
            _ => {}
        }
    }

    /// Ignores a block without a trace, such as one that is replayed.
    pub fn record_block_event(&self, key: BlockKey, event: BlockEvent) {
        if let Some(trace) = self.blocks.lock().get_mut(&key) {
            self.set_block_time(trace, event, self.get_time_us());
        }
    }

    /// Call it after each sync that votes wait for.
    pub fn record_sync(&self) {
        self.last_sync_us.store(self.get_time_us(), Relaxed);
    }

    /// Observes how long the sampled envelopes of `block` waited for it, if this node built it.
    pub fn observe_waits(&self, block: &Block) {
        let is_own = |trace: &&BlockTrace| trace.find_time_us(BlockEvent::Cut).is_some();
        let Some(trace) = self.blocks.lock().get(&get_block_key(block)).filter(is_own).cloned() else {
            return;
        };
        let body = block.get_body();
        for span in body.get_envelopes() {
            let arrival_us = find_trace_id(&body.as_bytes()[span.bytes.clone()])
                .and_then(|id| self.envelopes.lock().get(&id)?.find_time_us(EnvelopeEvent::BatchReceived));
            if let Some(arrival_us) = arrival_us {
                self.metrics.observe_wait(&trace, arrival_us);
            }
        }
    }

    fn set_block_time(&self, trace: &mut BlockTrace, event: BlockEvent, time_us: u64) {
        if trace.find_time_us(event).is_none() {
            trace.times_us[event as usize] = Some(time_us);
            self.metrics.observe_block_event(trace, event);
        }
    }

    /// A vote or a certificate covers the ancestors of its block. Calls `update` for the block `key`, and for the
    /// unpublished ones below it, as long as they lack `event`.
    fn update_covered_blocks(&self, key: BlockKey, event: BlockEvent, update: impl FnMut(&mut BlockTrace)) {
        let mut blocks = self.blocks.lock();
        if blocks.get(&key).is_some() {
            let is_open = |trace: &&mut BlockTrace| {
                trace.find_time_us(event).or(trace.find_time_us(BlockEvent::Published)).is_none()
            };
            blocks.iter_descending_from(key).take(MAX_COVERED_BLOCKS).take_while(is_open).for_each(update);
        }
    }
}

impl EnvelopeObserver for Tracer {
    fn record_envelope_event(&self, id: TraceId, event: EnvelopeEvent) {
        let now_us = self.get_time_us();
        let mut envelopes = self.envelopes.lock();
        let trace = envelopes.get_or_insert(id);
        if trace.find_time_us(event).is_none() {
            trace.times_us[event as usize] = Some(now_us);
            self.metrics.observe_envelope_event(trace, event);
        }
        if event == EnvelopeEvent::Verified {
            record_batch_arrival(trace, self.node, now_us);
        }
    }

    fn record_receipt(&self, id: TraceId, block: &Block) {
        self.record_envelope_event(id, EnvelopeEvent::ReceiptEncoded);
        let received_us =
            self.envelopes.lock().get(&id).and_then(|it| it.find_time_us(EnvelopeEvent::Received));
        let published_us = self
            .blocks
            .lock()
            .get(&get_block_key(block))
            .and_then(|it| it.find_time_us(BlockEvent::Published));
        // A copy can arrive after its block was published.
        let start_us = published_us.and(published_us.max(received_us));
        self.metrics.observe_stage(PaymentStage::ReceiptBuilding, start_us, self.get_time_us());
    }
}

fn record_batch_arrival(trace: &mut EnvelopeTrace, origin: NodeIndex, time_us: u64) {
    trace.origin.get_or_insert(origin);
    trace.times_us[EnvelopeEvent::BatchReceived as usize].get_or_insert(time_us);
}
