//! One signature over one or more operations.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::body_codec::{RunDecoder, check_envelope, encode_run, take_run};
use crate::operation::check_signer_keys;
use crate::{
    DecodeError, Domain, Genesis, Hash, Operation, OperationKind, Permissions, Signature, SignerIndex,
    SigningKey,
};

pub const MAX_ENVELOPE_OPERATIONS: usize = 8192;
pub const MAX_ATTACHMENT_BYTES: usize = 512 << 10;
const ATTACHMENT_DOMAIN: Domain = Domain::new("attestlog/2/attachment");
/// Checking this many keys costs less than the envelope's signature.
const MAX_UNPERMITTED_SIGNERS: usize = 4;
pub(crate) const SIGNATURE_BYTES: usize = 64;
/// The signer index, the operation count and the signature.
pub const ENVELOPE_OVERHEAD_BYTES: usize = 4 + SIGNATURE_BYTES;
pub const MAX_ENVELOPE_BYTES: usize =
    ENVELOPE_OVERHEAD_BYTES + MAX_ENVELOPE_OPERATIONS * Operation::MAX_ENCODED_BYTES;

/// What an envelope weighs beside its operations, which weigh 1 each. Its signature and receipt cost about as much
/// processor time as this many operations.
pub const ENVELOPE_WEIGHT: usize = 15;
/// The bytes of an attachment that take the same share of a block as one operation.
const BYTES_PER_WEIGHT: usize = crate::MAX_BLOCK_BODY_BYTES / crate::MAX_BLOCK_ENTRIES;

/// A well-formed envelope, whose signature and `AddSigner` keys may not have been verified. Cloning is cheap.
#[derive(Clone)]
pub struct Envelope {
    bytes: Bytes,
    signer: SignerIndex,
    /// Envelopes that were decoded together share it, and each has its `range`.
    operations: Arc<Vec<Operation>>,
    range: Range<usize>,
}

/// The bytes determine the other fields.
impl PartialEq for Envelope {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for Envelope {}

impl std::fmt::Debug for Envelope {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (formatter.debug_struct("Envelope").field("bytes", &self.bytes).field("signer", &self.signer))
            .field("operations", &self.get_operations())
            .finish()
    }
}

impl Envelope {
    pub fn sign(
        genesis: &Genesis,
        signer: SignerIndex,
        key: &SigningKey,
        operations: Vec<Operation>,
    ) -> Result<Self, DecodeError> {
        Self::sign_parts(genesis, signer, key, operations, None)
    }

    /// Signs an operation that holds `compute_attachment_hash(attachment)`.
    pub fn sign_with_attachment(
        genesis: &Genesis,
        signer: SignerIndex,
        key: &SigningKey,
        operation: Operation,
        attachment: &[u8],
    ) -> Result<Self, DecodeError> {
        Self::sign_parts(genesis, signer, key, vec![operation], Some(attachment))
    }

    fn sign_parts(
        genesis: &Genesis,
        signer: SignerIndex,
        key: &SigningKey,
        operations: Vec<Operation>,
        attachment: Option<&[u8]>,
    ) -> Result<Self, DecodeError> {
        check_operation_count(operations.len())?;
        check_envelope(&operations, attachment)?;
        operations.iter().try_for_each(Operation::check_fields)?;
        let mut bytes = Vec::with_capacity(
            ENVELOPE_OVERHEAD_BYTES + operations.len() * Operation::MAX_PLAIN_ENCODED_BYTES,
        );
        encode_run(signer, operations.iter(), attachment, &mut bytes);
        let signature = key.sign_digest(&genesis.compute_signing_digest(&Domain::ENVELOPE, &bytes));
        bytes.extend_from_slice(&signature.0);
        Ok(Self { bytes: bytes.into(), signer, range: 0..operations.len(), operations: Arc::new(operations) })
    }

    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let envelope = Self::decode_without_key_checks(bytes)?;
        check_signer_keys(envelope.get_operations()).map(|()| envelope)
    }

    /// Leaves `check_added_signers` to the caller, for after the signature is verified. So does the borsh decoding.
    pub fn decode_without_key_checks(bytes: Bytes) -> Result<Self, DecodeError> {
        let mut input = &bytes[..];
        let mut operations = Vec::new();
        let signer = take_run(&mut input, false, &mut operations)?.0.signer;
        if !input.is_empty() {
            return Err(DecodeError::new(format!("{} bytes follow the envelope", input.len())));
        }
        Ok(Self { bytes, signer, range: 0..operations.len(), operations: Arc::new(operations) })
    }

    /// Decodes consecutive envelopes, like `decode_without_key_checks`. They share two allocations.
    pub fn decode_concatenated(bytes: Bytes) -> Result<impl ExactSizeIterator<Item = Self>, DecodeError> {
        let (mut input, mut operations, mut spans) = (&bytes[..], Vec::new(), Vec::new());
        while !input.is_empty() {
            let (first_byte, first_operation) = (bytes.len() - input.len(), operations.len());
            let signer = take_run(&mut input, false, &mut operations)?.0.signer;
            spans.push((signer, first_byte..bytes.len() - input.len(), first_operation..operations.len()));
        }
        let operations = Arc::new(operations);
        Ok(spans.into_iter().map(move |(signer, byte_range, range)| Self {
            bytes: bytes.slice(byte_range),
            signer,
            operations: operations.clone(),
            range,
        }))
    }

    /// Checks the keys of the `AddSigner` operations, for a signer with `permissions`. Every node must check each
    /// key even if the operation is rejected, so a signer who may not add any is limited to a few.
    pub fn check_added_signers(&self, permissions: Permissions) -> Result<(), DecodeError> {
        let count = self
            .get_operations()
            .iter()
            .filter(|operation| operation.kind == OperationKind::AddSigner)
            .count();
        match count {
            0 => Ok(()),
            _ if count > MAX_UNPERMITTED_SIGNERS && !permissions.contains(Permissions::ADMINISTER) => {
                Err(DecodeError::new(format!(
                    "the envelope has {count} add_signer operations, and signer {} lacks the administer permission",
                    self.signer
                )))
            }
            _ => check_signer_keys(self.get_operations()),
        }
    }

    #[inline]
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    #[inline]
    pub fn get_signer(&self) -> SignerIndex {
        self.signer
    }

    #[inline]
    pub fn get_operations(&self) -> &[Operation] {
        &self.operations[self.range.clone()]
    }

    pub fn get_attachment(&self) -> Option<&[u8]> {
        find_attachment(&self.bytes, &self.get_operations()[0])
    }

    /// Returns what the envelope counts for in credits, queues and windows.
    pub fn get_weight(&self) -> usize {
        ENVELOPE_WEIGHT + self.range.len() + self.get_attachment().map_or(0, <[u8]>::len) / BYTES_PER_WEIGHT
    }

    pub fn compute_hash(&self) -> Hash {
        compute_envelope_hash(&self.bytes)
    }

    /// Returns the signed digest and the signature over it.
    pub fn get_signed_digest(&self, genesis: &Genesis) -> (Hash, Signature) {
        get_signed_digest(genesis, &self.bytes)
    }
}

crate::codec::impl_borsh_as_bytes!(Envelope, MAX_ENVELOPE_BYTES);

pub(crate) fn compute_envelope_hash(envelope_bytes: &[u8]) -> Hash {
    Domain::ENVELOPE_HASH.hash_bytes(envelope_bytes)
}

pub(crate) fn get_signed_digest(genesis: &Genesis, envelope_bytes: &[u8]) -> (Hash, Signature) {
    let (payload, signature) =
        envelope_bytes.split_last_chunk().expect("an envelope ends with its signature");
    (genesis.compute_signing_digest(&Domain::ENVELOPE, payload), Signature(*signature))
}

pub fn compute_attachment_hash(attachment: &[u8]) -> Hash {
    ATTACHMENT_DOMAIN.hash_bytes(attachment)
}

/// `envelope_bytes` is a valid envelope that holds `operation`.
pub(crate) fn find_attachment<'a>(envelope_bytes: &'a [u8], operation: &Operation) -> Option<&'a [u8]> {
    let mut input = operation.kind.has_attachment().then_some(envelope_bytes)?;
    let mut decoder = RunDecoder::start_run(&mut input, false).ok()?;
    decoder.take_operation(&mut input).ok()?;
    decoder.take_suffix(&mut input, operation.kind).ok()?.attachment
}

#[inline]
pub(crate) fn check_operation_count(count: usize) -> Result<(), DecodeError> {
    if (1..=MAX_ENVELOPE_OPERATIONS).contains(&count) {
        return Ok(());
    }
    Err(DecodeError::new(format!("an envelope holds 1 to {MAX_ENVELOPE_OPERATIONS} operations, not {count}")))
}
