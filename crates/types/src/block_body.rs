//! The body of a block: the holds that expire in it, and the envelopes.

use std::ops::Range;

use bytes::Bytes;

use crate::body_codec::{check_expiries, encode_run, take_run};
use crate::entry::{EntryRef, skip_effects, take_effect};
use crate::envelope::{compute_envelope_hash, find_attachment, get_signed_digest};
use crate::{
    DecodeError, Envelope, Genesis, Hash, IndexedEffect, MAX_BLOCK_BODY_BYTES, MAX_BLOCK_ENTRIES, NO_SIGNER,
    Operation, ResultCode, Signature, SignerIndex,
};

/// Where one envelope lies in a body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EnvelopeSpan {
    pub signer: SignerIndex,
    /// Indexes into the body's operations.
    pub operations: Range<usize>,
    /// Offsets into the body's bytes.
    pub bytes: Range<usize>,
}

/// The expiries and the concatenated envelopes of a block.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct BlockBody {
    pub(crate) bytes: Bytes,
    envelopes: Vec<EnvelopeSpan>,
    /// The expiries, then the operations of the envelopes.
    operations: Vec<Operation>,
}

impl BlockBody {
    pub fn from_envelopes<'a>(
        envelopes: impl IntoIterator<Item = &'a Envelope, IntoIter: ExactSizeIterator + Clone>,
    ) -> Result<Self, DecodeError> {
        let envelopes = envelopes.into_iter();
        let byte_count = envelopes.clone().map(|envelope| envelope.as_bytes().len()).sum();
        let operation_count = envelopes.clone().map(|envelope| envelope.get_operations().len()).sum();
        check_size(byte_count, operation_count)?;
        let mut bytes = Vec::with_capacity(byte_count);
        let mut operations = Vec::with_capacity(operation_count);
        let mut spans = Vec::with_capacity(envelopes.len());
        for envelope in envelopes {
            let (first_byte, first_operation) = (bytes.len(), operations.len());
            bytes.extend_from_slice(envelope.as_bytes());
            operations.extend_from_slice(envelope.get_operations());
            spans.push(EnvelopeSpan {
                signer: envelope.get_signer(),
                operations: first_operation..operations.len(),
                bytes: first_byte..bytes.len(),
            });
        }
        Ok(Self { bytes: bytes.into(), envelopes: spans, operations })
    }

    /// Puts `expiries`, which are `ExpireHold` operations, before the envelopes of a body that has none yet.
    pub fn with_expiries(self, mut expiries: Vec<Operation>) -> Result<Self, DecodeError> {
        assert!(self.get_expiries().is_empty(), "the body has expiries already");
        if expiries.is_empty() {
            return Ok(self);
        }
        check_expiries(&expiries)?;
        check_size(self.bytes.len(), expiries.len() + self.operations.len())?;
        let mut bytes = Vec::new();
        encode_run(NO_SIGNER, expiries.iter(), None, &mut bytes);
        let shift = |range: &Range<usize>, offset| range.start + offset..range.end + offset;
        let shift_span = |span: &EnvelopeSpan| EnvelopeSpan {
            signer: span.signer,
            operations: shift(&span.operations, expiries.len()),
            bytes: shift(&span.bytes, bytes.len()),
        };
        let envelopes = self.envelopes.iter().map(shift_span).collect();
        bytes.extend_from_slice(&self.bytes);
        expiries.extend(self.operations);
        Ok(Self { bytes: bytes.into(), envelopes, operations: expiries })
    }

    /// Decodes a body that must hold exactly `entry_count` operations, without `check_signer_keys`.
    pub fn decode(bytes: Bytes, entry_count: usize) -> Result<Self, DecodeError> {
        let body = Self::decode_prefix(&bytes, entry_count)?;
        if body.bytes.len() == bytes.len() { Ok(body) } else { Err(create_count_error(entry_count)) }
    }

    /// Like [`Self::decode`], but other bytes may follow the body.
    pub(crate) fn decode_prefix(bytes: &Bytes, entry_count: usize) -> Result<Self, DecodeError> {
        check_size(0, entry_count)?;
        let mut operations = Vec::with_capacity(entry_count.min(bytes.len() / Operation::MIN_ENCODED_BYTES));
        let mut envelopes = Vec::new();
        let mut input = &bytes[..];
        while !input.is_empty() && operations.len() < entry_count {
            let (first_byte, first_operation) = (bytes.len() - input.len(), operations.len());
            let (run, _) = take_run(&mut input, first_byte == 0, &mut operations)?;
            if !run.is_expiry_run {
                envelopes.push(EnvelopeSpan {
                    signer: run.signer,
                    operations: first_operation..operations.len(),
                    bytes: first_byte..bytes.len() - input.len(),
                });
            }
        }
        if operations.len() != entry_count {
            return Err(create_count_error(entry_count));
        }
        let length = bytes.len() - input.len();
        check_size(envelopes.first().map_or(0, |first| length - first.bytes.start), entry_count)?;
        Ok(Self { bytes: bytes.slice(..length), envelopes, operations })
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    #[inline]
    pub fn get_envelopes(&self) -> &[EnvelopeSpan] {
        &self.envelopes
    }

    /// Returns one operation for each entry, so the expiries too.
    #[inline]
    pub fn get_operations(&self) -> &[Operation] {
        &self.operations
    }

    #[inline]
    pub fn get_expiries(&self) -> &[Operation] {
        &self.operations
            [..self.envelopes.first().map_or(self.operations.len(), |first| first.operations.start)]
    }

    /// Returns the attachment of the operation at `index`, if its kind has one.
    pub fn get_attachment(&self, index: usize) -> Option<&[u8]> {
        let span = self.envelopes.get(self.envelopes.partition_point(|span| span.operations.end <= index))?;
        find_attachment(&self.bytes[span.bytes.clone()], &self.operations[index])
    }

    /// Equals `Envelope::compute_hash` of the envelope at `span`.
    pub fn compute_envelope_hash(&self, span: &EnvelopeSpan) -> Hash {
        compute_envelope_hash(&self.bytes[span.bytes.clone()])
    }

    /// Equals `Envelope::get_signed_digest` of the envelope at `span`.
    pub fn get_signed_digest(&self, genesis: &Genesis, span: &EnvelopeSpan) -> (Hash, Signature) {
        get_signed_digest(genesis, &self.bytes[span.bytes.clone()])
    }

    /// Pairs the operations at the indexes `range` with their signers, results and effects.
    pub fn iter_entries<'a>(
        &'a self,
        results: &'a [ResultCode],
        effects: &'a [IndexedEffect],
        range: Range<usize>,
    ) -> impl Iterator<Item = EntryRef<'a>> {
        let mut effects = skip_effects(effects, range.start);
        let first_span = self.envelopes.partition_point(|span| span.operations.end <= range.start);
        let (mut spans, mut signer, mut run_end) =
            (self.envelopes[first_span..].iter(), NO_SIGNER, self.get_expiries().len());
        range.map(move |index| {
            if index >= run_end {
                let span = spans.next().expect("every operation after the expiries is in an envelope");
                (signer, run_end) = (span.signer, span.operations.end);
            }
            let effect = take_effect(&mut effects, index as u32);
            EntryRef { operation: &self.operations[index], signer, result: results[index], effect }
        })
    }
}

fn create_count_error(entry_count: usize) -> DecodeError {
    DecodeError::new(format!("the body does not hold exactly {entry_count} operations"))
}

/// `byte_count` is that of the envelopes.
fn check_size(byte_count: usize, operation_count: usize) -> Result<(), DecodeError> {
    if byte_count <= MAX_BLOCK_BODY_BYTES && operation_count <= MAX_BLOCK_ENTRIES {
        return Ok(());
    }
    Err(DecodeError::new(format!(
        "a body of {byte_count} bytes and {operation_count} operations exceeds the limits of \
         {MAX_BLOCK_BODY_BYTES} and {MAX_BLOCK_ENTRIES}"
    )))
}
