//! The client's times of a sampled envelope. With `SubmitterConfig::traces_envelopes` off, the engine reads no clock.

use std::sync::Arc;
use std::time::Instant;

use attestlog_types::trace::{BlockKey, TraceId, find_trace_id};
use attestlog_types::{Envelope, Header, NodeIndex};

#[derive(Clone, Debug)]
pub struct SendTrace {
    pub id: TraceId,
    /// When the operations left the backlog.
    pub batch_time: Instant,
    /// The first send to each sequencer, in order.
    pub sends: Vec<(NodeIndex, Instant)>,
}

impl SendTrace {
    /// Returns `None` unless `envelope` is sampled.
    pub(super) fn start(envelope: &Envelope, batch_time: Instant) -> Option<Box<Self>> {
        find_trace_id(envelope.as_bytes()).map(|id| Box::new(Self { id, batch_time, sends: Vec::new() }))
    }

    pub(super) fn record_send(&mut self, sequencer: NodeIndex) {
        if self.find_send_time(sequencer).is_none() {
            self.sends.push((sequencer, Instant::now()));
        }
    }

    /// `header` is that of the envelope's block.
    pub(super) fn finish(&self, reply: ReplyTrace, header: &Header) -> Arc<ClientTrace> {
        Arc::new(ClientTrace { send: self.clone(), reply, block: (header.height, header.compute_hash()) })
    }

    pub fn find_send_time(&self, sequencer: NodeIndex) -> Option<Instant> {
        self.sends.iter().find(|(node, _)| *node == sequencer).map(|(_, time)| *time)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct ReplyTrace {
    pub sequencer: NodeIndex,
    /// When the finality proof before the receipt was read from the connection, and when it was verified.
    pub arrival_time: Instant,
    pub verification_time: Instant,
}

#[derive(Clone, Debug)]
pub struct ClientTrace {
    pub send: SendTrace,
    pub reply: ReplyTrace,
    pub block: BlockKey,
}
