//! A verified block without its decoded operations, at about 40% of the memory.

use bytes::Bytes;
use zerocopy::TryFromBytes;

use crate::envelope::take_envelope;
use crate::{Block, DecodeError, Header, Operation, ResultCode, Signature, SignerIndex};

/// The header and the bytes of a [`Block`]. Cloning is cheap.
#[derive(Clone)]
pub struct EncodedBlock {
    header: Header,
    bytes: Bytes,
}

/// One envelope of a block, with a result for each operation.
pub struct EnvelopeEntries<'a> {
    pub signer: SignerIndex,
    pub operations: &'a [Operation],
    pub results: &'a [ResultCode],
    pub signature: &'a [u8],
}

impl From<&Block> for EncodedBlock {
    fn from(block: &Block) -> Self {
        Self { header: *block.get_header(), bytes: block.as_bytes().clone() }
    }
}

impl EncodedBlock {
    pub fn get_header(&self) -> &Header {
        &self.header
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Decodes one envelope at a time, so that `visit` finds its operations in the processor's cache.
    ///
    /// The bytes were decoded before, so an error means that memory is damaged.
    pub fn visit_envelopes(&self, mut visit: impl FnMut(EnvelopeEntries)) -> Result<(), DecodeError> {
        let (mut input, mut results) = split_contents(&self.header, &self.bytes)?;
        let mut operations = Vec::new();
        while !input.is_empty() {
            operations.clear();
            let envelope_start = input;
            let signer = take_envelope(&mut input, &mut operations)?;
            let envelope = &envelope_start[..envelope_start.len() - input.len()];
            let results = (results.split_off(..operations.len()))
                .ok_or_else(|| DecodeError::new("the body has more operations than results"))?;
            let signature = &envelope[envelope.len() - size_of::<Signature>()..];
            visit(EnvelopeEntries { signer, operations: &operations, results, signature });
        }
        results
            .is_empty()
            .then_some(())
            .ok_or_else(|| DecodeError::new("the body has fewer operations than results"))
    }
}

/// Returns the body and the results in `bytes`, the encoding of the block with `header`.
pub(crate) fn split_contents<'a>(
    header: &Header,
    bytes: &'a [u8],
) -> Result<(&'a [u8], &'a [ResultCode]), DecodeError> {
    let body_end = (bytes.len().checked_sub(header.entry_count as usize))
        .filter(|end| *end >= Header::ENCODED_BYTES)
        .ok_or_else(|| DecodeError::new("results are truncated"))?;
    let results = <[ResultCode]>::try_ref_from_bytes(&bytes[body_end..])
        .map_err(|_| DecodeError::new("a result code is unknown"))?;
    Ok((&bytes[Header::ENCODED_BYTES..body_end], results))
}
