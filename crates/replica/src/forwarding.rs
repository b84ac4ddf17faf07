//! What sequencers send each other so that a standby can take submissions. See `journal/forwarding.md`.
//!
//! A standby sends the receipt from its own copy of the block. It passes an envelope that missed the end of a term to
//! the next leader, and relays any other refusal. All other retries are the client's, so a lost frame costs only a timeout.

use std::collections::BTreeMap;
use std::task::{Context, Poll, Waker};

use attestlog_types::wire::Refusal;
use attestlog_types::{DecodeError, Hash, MAX_ENVELOPE_BYTES, NodeIndex};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::pool::{ClientId, PooledEnvelope};

/// The most envelopes in one batch, and the most refusals.
const MAX_BATCH_LENGTH: usize = 8192;
/// A batch takes no further envelope once it holds this many envelope bytes.
const MAX_BATCH_ENVELOPE_BYTES: usize = 1 << 20;
/// Bounds the work of decoding. The second term covers the refusals and every length prefix.
const MAX_FRAME_BYTES: usize = MAX_BATCH_ENVELOPE_BYTES + (1 << 20) + MAX_ENVELOPE_BYTES;

/// One frame from a sequencer to another.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ForwardedBatch {
    /// Each with the sender's id of the connection that submitted it.
    pub envelopes: Vec<(ClientId, PooledEnvelope)>,
    /// By hash: envelopes that the recipient forwarded to the sender.
    pub refusals: Vec<(Hash, Refusal)>,
}

impl ForwardedBatch {
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let check_limit = |field: &str, length: usize, limit: usize| match length <= limit {
            true => Ok(()),
            false => {
                Err(DecodeError::new(format!("forwarded batch: {length} {field}, and the limit is {limit}")))
            }
        };
        check_limit("bytes", bytes.len(), MAX_FRAME_BYTES)?;
        let batch: Self = borsh::from_slice(bytes)
            .map_err(|error| DecodeError::new(format!("forwarded batch: {error}")))?;
        check_limit("envelopes", batch.envelopes.len(), MAX_BATCH_LENGTH)?;
        check_limit("refusals", batch.refusals.len(), MAX_BATCH_LENGTH)?;
        Ok(batch)
    }
}

/// The next batch for each other sequencer.
#[derive(Default)]
pub(crate) struct Outbox {
    batches: BTreeMap<NodeIndex, ForwardedBatch>,
    envelope_bytes: usize,
    consumer: Option<Waker>,
}

impl Outbox {
    /// Returns false if the batch is full.
    pub fn push_envelope(&mut self, to: NodeIndex, client: ClientId, pooled: PooledEnvelope) -> bool {
        let has_capacity = self.envelope_bytes < MAX_BATCH_ENVELOPE_BYTES
            && self.open_batch(to).envelopes.len() < MAX_BATCH_LENGTH;
        if has_capacity {
            self.envelope_bytes += pooled.envelope.as_bytes().len();
            self.open_batch(to).envelopes.push((client, pooled));
        }
        has_capacity
    }

    /// A full batch drops the refusal, and the client then times out.
    pub fn push_refusal(&mut self, to: NodeIndex, hash: Hash, refusal: Refusal) {
        // Its flags could overfill the frame. The client then resends the envelope, and a second copy is included.
        let refusal =
            if matches!(refusal, Refusal::PartlyLogged { .. }) { Refusal::NotSequencer } else { refusal };
        let refusals = &mut self.open_batch(to).refusals;
        if refusals.len() < MAX_BATCH_LENGTH {
            refusals.push((hash, refusal));
        }
    }

    pub fn poll_batches(&mut self, context: &Context) -> Poll<BTreeMap<NodeIndex, ForwardedBatch>> {
        if self.batches.is_empty() {
            self.consumer = Some(context.waker().clone());
            return Poll::Pending;
        }
        self.envelope_bytes = 0;
        Poll::Ready(std::mem::take(&mut self.batches))
    }

    pub fn wake_consumer(&mut self) {
        if let Some(consumer) = self.consumer.take() {
            consumer.wake();
        }
    }

    fn open_batch(&mut self, to: NodeIndex) -> &mut ForwardedBatch {
        self.wake_consumer();
        self.batches.entry(to).or_default()
    }
}
