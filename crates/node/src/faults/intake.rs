//! A sequencer that lies about its stream or its credit.

use std::sync::Arc;
use std::time::{Duration, Instant};

use attestlog_consensus::{Action, Message, Recipients};
use attestlog_replica::{ClientSink, HashedEnvelope, StreamMessage};
use attestlog_types::wire::{ServerMessage, encode_frame};
use attestlog_types::{Envelope, NodeIndex};
use parking_lot::Mutex;

use super::sequencer::SequencerFault;
use super::{get_settings, is_censored};

pub(super) const FALSE_CREDIT: u64 = u64::MAX;
const BATCHES_PER_SESSION: u64 = 4;
/// Just over the interval at which a verifier reads the reports of one origin.
const ACCUSATION_INTERVAL: Duration = Duration::from_millis(30);

type Batch = Arc<Vec<Arc<HashedEnvelope>>>;

/// The latest batch of this sequencer's stream, and the one before it.
static RECENT_BATCHES: Mutex<[Option<Batch>; 2]> = Mutex::new([None, None]);
static NEXT_ACCUSATION_TIME: Mutex<Option<Instant>> = Mutex::new(None);

/// Returns whether a client's `envelope` is dropped without an answer.
pub fn intercept_envelope(envelope: &Envelope, sink: &dyn ClientSink) -> bool {
    if get_settings().sequencer != Some(SequencerFault::FalseCredit) {
        return is_censored(envelope);
    }
    tracing::warn!("granted false credit");
    sink.send_frames(vec![encode_frame(&ServerMessage::Credit(FALSE_CREDIT))]);
    true
}

/// Alters the `messages` that an intake step sends to the other sequencers.
pub fn alter_stream_messages(
    mut messages: Vec<(NodeIndex, StreamMessage)>,
) -> Vec<(NodeIndex, StreamMessage)> {
    use SequencerFault::{AccuseLeaders, EquivocateBatches, WithholdBatches};
    let Some(fault @ (WithholdBatches | EquivocateBatches | AccuseLeaders)) = get_settings().sequencer else {
        return messages;
    };
    let (mut recent_batches, mut conflicting_updates) = (RECENT_BATCHES.lock(), Vec::new());
    for (peer, message) in &mut messages {
        let StreamMessage::Update { position, batch } = message else { continue };
        if fault == EquivocateBatches {
            position.session ^= position.end_number / BATCHES_PER_SESSION;
        }
        let Some(envelopes) = batch.take() else { continue };
        if recent_batches[0].as_ref().is_none_or(|latest| !Arc::ptr_eq(latest, &envelopes)) {
            recent_batches[1] = recent_batches[0].replace(envelopes);
        }
        if fault != EquivocateBatches {
            tracing::warn!("withheld a batch");
        } else if recent_batches[1].is_some() {
            tracing::warn!("sent two batches under one number");
            // A recipient keeps the first that arrives, so consecutive leaders keep different ones.
            let first_index = usize::from(*peer % 2);
            *batch = recent_batches[first_index].clone();
            let batch = recent_batches[1 - first_index].clone();
            conflicting_updates.push((*peer, StreamMessage::Update { position: *position, batch }));
        }
    }
    messages.extend(conflicting_updates);
    messages
}

/// Returns a report that blames the leader of `view` for the latest withheld envelope, if one is due.
pub(super) fn create_accusation(view: u64) -> Option<Action> {
    let (mut next_time, now) = (NEXT_ACCUSATION_TIME.lock(), Instant::now());
    if next_time.is_some_and(|time| now < time) {
        return None;
    }
    *next_time = Some(now + ACCUSATION_INTERVAL);
    let envelope = RECENT_BATCHES.lock()[0].as_ref()?.last()?.envelope.clone();
    tracing::warn!("accused the leader of view {view}");
    Some(Action::Send { to: Recipients::Verifiers, message: Message::Overdue { view, envelope } })
}
