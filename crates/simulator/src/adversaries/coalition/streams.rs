//! What a coalition's sequencer does to its own stream, and to those of the others.

use std::sync::Arc;

use attestlog_driver::PeerFrame;
use attestlog_replica::{HashedEnvelope, StreamMessage, StreamPosition};
use attestlog_types::{Envelope, NodeIndex};
use rand::Rng;

use super::steps::create_envelope;
use super::{Context, Member, Parameter};
use crate::world::{Event, Task};

/// Bounds the cost of a seed. A block of the production size cannot be filled.
const MAX_PADDING_OPERATIONS: usize = 100;
/// An invented stream closes all but this many batches, so that the recipient's window has room for more.
const OPEN_BATCH_COUNT: u64 = 16;
const REQUESTED_BATCH_COUNT: u64 = 1024;

fn create_update(position: StreamPosition, envelope: Envelope) -> StreamMessage {
    StreamMessage::Update { position, batch: Some(Arc::new(vec![HashedEnvelope::new(envelope)])) }
}

fn create_padding(context: &mut Context) -> Envelope {
    let operation_count =
        (context.world.setup.core.max_block_operations / 2).clamp(1, MAX_PADDING_OPERATIONS);
    create_envelope(context, operation_count, false)
}

/// Delays, drops or replaces a message of the wrapped node.
pub(super) fn send_stream_message(context: &mut Context, to: NodeIndex, mut message: StreamMessage) {
    let strategy = context.world.get_current_strategy();
    if let StreamMessage::Update { position, batch: Some(_) } = message
        && strategy.is_set(Parameter::EquivocatesBatches)
        && !context.world.checker.is_byzantine(to)
    {
        message = create_update(position, create_envelope(context, 1, false));
    }
    if let Some(delay_us) = strategy.get_duration_us(Parameter::BatchDelay) {
        context.world.send_frame(context.index, to, PeerFrame::Stream(message), delay_us);
    }
}

impl Member {
    fn append_batch(&mut self) -> StreamPosition {
        self.batch_count += 1;
        let first_open_number = self.batch_count.saturating_sub(OPEN_BATCH_COUNT);
        StreamPosition { session: 0, first_open_number, end_number: self.batch_count }
    }

    /// Gives the leader half a block of the coalition's own transfers.
    pub(super) fn send_padding(&mut self, context: &mut Context) {
        let message = create_update(self.append_batch(), create_padding(context));
        let (leader, index) = (context.world.get_coalition_leader(), context.index);
        if leader == context.node {
            context
                .world
                .schedule_event(0, Event::Process { index, boot: None, task: Task::Padding(message) });
        } else {
            context.world.send_frame(index, leader, PeerFrame::Stream(message), 0);
        }
    }

    /// `kind` is a value of `Parameter::StreamFlood`.
    pub(super) fn flood_sequencer(&mut self, context: &mut Context, to: NodeIndex, kind: &str) {
        let position = self.append_batch();
        let message = match kind {
            "valid" => create_update(position, create_padding(context)),
            "forged" => create_update(position, create_envelope(context, 1, true)),
            "sessions" => {
                let session = context.world.rng.random();
                create_update(StreamPosition { session, ..position }, create_padding(context))
            }
            "gaps" => {
                create_update(StreamPosition { end_number: u64::MAX, ..position }, create_padding(context))
            }
            "copies" => {
                let Some(envelope) = context.world.coalition.latest_envelope.clone() else { return };
                create_update(position, envelope)
            }
            "requests" => {
                let Some(position) = context.world.coalition.stream_positions.get(&to) else { return };
                let numbers = (0..REQUESTED_BATCH_COUNT).map(|offset| position.first_open_number + offset);
                StreamMessage::Request { session: position.session, numbers: numbers.collect() }
            }
            _ => unreachable!("stream_flood has no value {kind:?}"),
        };
        context.world.send_frame(context.index, to, PeerFrame::Stream(message), 0);
    }
}
