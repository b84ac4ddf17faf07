//! What sequencers send each other about their streams.
//!
//! Batches are not signed: they travel only on the origin's own authenticated link, and blocks carry their envelopes.

use std::io;
use std::sync::Arc;

use attestlog_types::{DecodeError, Envelope};
use borsh::{BorshDeserialize, BorshSerialize};

use super::envelope::HashedEnvelope;

/// The most batches that one request asks for.
pub(super) const MAX_REQUESTED_BATCHES: usize = 1024;

/// Its envelopes agree in `is_bulk`.
pub type Batch = Arc<Vec<Arc<HashedEnvelope>>>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StreamPosition {
    /// Differs between the starts of the origin, which reuse batch numbers.
    pub session: u64,
    /// Every envelope of the earlier batches has its answer.
    pub first_open_number: u64,
    /// The recipient has been sent the batches below this number.
    pub end_number: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum StreamMessage {
    /// `batch` has the number `position.end_number - 1`. Without one, the message only exposes a loss.
    Update {
        position: StreamPosition,
        #[borsh(serialize_with = "write_batch", deserialize_with = "read_batch")]
        batch: Option<Batch>,
    },
    /// Asks the origin for batches again.
    Request { session: u64, numbers: Vec<u64> },
}

/// A batch travels as `is_bulk` and its concatenated envelopes.
fn write_batch(batch: &Option<Batch>, writer: &mut impl io::Write) -> io::Result<()> {
    let Some(batch) = batch else { return false.serialize(writer) };
    let byte_count: usize = batch.iter().map(|hashed| hashed.envelope.as_bytes().len()).sum();
    let is_bulk = batch.first().is_some_and(|hashed| hashed.is_bulk);
    (true, is_bulk, u32::try_from(byte_count).map_err(io::Error::other)?).serialize(writer)?;
    batch.iter().try_for_each(|hashed| writer.write_all(hashed.envelope.as_bytes()))
}

/// A peer's hashes would not be trusted, so this computes them.
fn read_batch(reader: &mut impl io::Read) -> io::Result<Option<Batch>> {
    let Some((is_bulk, bytes)) = Option::<(bool, Vec<u8>)>::deserialize_reader(reader)? else {
        return Ok(None);
    };
    let envelopes = Envelope::decode_concatenated(bytes.into())?;
    Ok(Some(Arc::new(envelopes.map(|envelope| HashedEnvelope::with_class(envelope, is_bulk)).collect())))
}

impl StreamMessage {
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let create_error =
            |detail: &dyn std::fmt::Display| DecodeError::new(format!("stream message: {detail}"));
        match borsh::from_slice(bytes).map_err(|error| create_error(&error))? {
            Self::Update { position, batch: Some(batch) } if batch.is_empty() || position.end_number == 0 => {
                Err(create_error(&"the batch is empty or has no number"))
            }
            Self::Request { numbers, .. } if numbers.len() > MAX_REQUESTED_BATCHES => Err(create_error(
                &format!("{} numbers, and the limit is {MAX_REQUESTED_BATCHES}", numbers.len()),
            )),
            message => Ok(message),
        }
    }
}
