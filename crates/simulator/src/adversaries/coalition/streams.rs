//! What a coalition's sequencer does to its own stream, and to those of the others.

use std::sync::Arc;

use attestlog_driver::PeerFrame;
use attestlog_replica::{HashedEnvelope, StreamMessage, StreamPosition};
use attestlog_types::{Envelope, NodeIndex};
use rand::Rng;

use super::steps::{OWN_AMOUNT, create_envelope, create_transfers, sign_envelope};
use super::{Context, Member, Parameter};
use crate::world::{Event, Task};

/// Bounds the cost of a seed. A block of the production size cannot be filled.
pub(super) const MAX_PADDING_OPERATIONS: usize = 100;
/// An invented stream closes all but this many batches, so that the recipient's window has room for more.
const OPEN_BATCH_COUNT: u64 = 16;
const REQUESTED_BATCH_COUNT: u64 = 1024;
/// A builder omits an envelope whose ids are all in an earlier one of this size.
const SUPERSET_OPERATIONS: usize = 64;

fn create_update(position: StreamPosition, envelope: Envelope) -> StreamMessage {
    StreamMessage::Update { position, batch: Some(Arc::new(vec![HashedEnvelope::new(envelope)])) }
}

fn create_padding(context: &mut Context) -> Envelope {
    let operation_count =
        (context.world.setup.core.max_block_operations / 2).clamp(1, MAX_PADDING_OPERATIONS);
    create_envelope(context, operation_count, false)
}

/// Sets `is_bulk` as `Parameter::BulkClaim` says. A recipient reads it from the first envelope of a batch.
fn apply_bulk_claim(context: &mut Context, message: &mut StreamMessage) {
    let claim = context.world.get_current_strategy().get_value(Parameter::BulkClaim);
    let StreamMessage::Update { batch: Some(batch), .. } = message else { return };
    for hashed in Arc::make_mut(batch) {
        let is_flood = hashed.envelope.get_operations()[0].amount == OWN_AMOUNT;
        let is_bulk = match claim {
            "clients" => !is_flood,
            "flood" => is_flood,
            "random" => context.world.rng.random(),
            _ => return,
        };
        *hashed = HashedEnvelope::with_class(hashed.envelope.clone(), is_bulk);
    }
}

impl Member {
    /// Delays, drops or replaces a message of the wrapped node.
    pub(super) fn alter_stream(&mut self, context: &mut Context, to: NodeIndex, mut message: StreamMessage) {
        let strategy = context.world.get_current_strategy();
        let is_honest_recipient = !context.world.checker.is_byzantine(to);
        if is_honest_recipient && let StreamMessage::Update { position, batch } = &mut message {
            if strategy.is_set(Parameter::BulkClaim) && strategy.is_set(Parameter::StreamFlood) {
                if batch.is_none() {
                    return;
                }
                *position = self.append_batch();
            }
            if batch.is_some() && strategy.is_set(Parameter::EquivocatesBatches) {
                message = create_update(*position, create_envelope(context, 1, false));
            }
        }
        apply_bulk_claim(context, &mut message);
        if let Some(delay_us) = strategy.get_duration_us(Parameter::BatchDelay) {
            context.world.send_frame(context.index, to, PeerFrame::Stream(message), delay_us);
        }
    }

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
        let mut message = match kind {
            "valid" => create_update(position, create_padding(context)),
            "forged" => create_update(position, create_envelope(context, 1, true)),
            "supersets" => {
                let Some(latest) = context.world.coalition.latest_envelope.clone() else { return };
                let padding =
                    create_transfers(context, SUPERSET_OPERATIONS, context.world.get_wall_us() / 1000);
                create_update(
                    position,
                    sign_envelope(context, [latest.get_operations(), &padding].concat(), true),
                )
            }
            "expired" => {
                let count = context.world.setup.core.max_block_operations.min(2 * MAX_PADDING_OPERATIONS);
                let operations = create_transfers(context, count, 0);
                create_update(position, sign_envelope(context, operations, false))
            }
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
        apply_bulk_claim(context, &mut message);
        context.world.send_frame(context.index, to, PeerFrame::Stream(message), 0);
    }
}
