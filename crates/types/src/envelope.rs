//! One signature over one or more operations.

use std::sync::Arc;

use bytes::Bytes;

use crate::codec::take_array;
use crate::operation::check_signer_keys;
use crate::{
    DecodeError, Domain, Genesis, Hash, Operation, OperationKind, Permissions, Signature, SignerIndex,
    SigningKey,
};

pub const MAX_ENVELOPE_OPERATIONS: usize = 8192;
/// Checking this many keys costs less than the envelope's signature.
const MAX_UNPERMITTED_SIGNERS: usize = 4;
const SIGNATURE_BYTES: usize = 64;
/// The signer index, the operation count and the signature.
pub const ENVELOPE_OVERHEAD_BYTES: usize = 4 + SIGNATURE_BYTES;
pub const MAX_ENVELOPE_BYTES: usize =
    ENVELOPE_OVERHEAD_BYTES + MAX_ENVELOPE_OPERATIONS * Operation::MAX_ENCODED_BYTES;

/// A well-formed envelope, whose signature and `AddSigner` keys may not have been verified. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Envelope {
    bytes: Bytes,
    signer: SignerIndex,
    operations: Arc<Vec<Operation>>,
}

impl Envelope {
    pub fn sign(
        genesis: &Genesis,
        signer: SignerIndex,
        key: &SigningKey,
        operations: Vec<Operation>,
    ) -> Result<Self, DecodeError> {
        check_operation_count(operations.len())?;
        check_last_group(&operations)?;
        let mut bytes =
            Vec::with_capacity(ENVELOPE_OVERHEAD_BYTES + operations.len() * Operation::MAX_ENCODED_BYTES);
        bytes.extend_from_slice(&signer.to_le_bytes());
        bytes.extend_from_slice(&(operations.len() as u16).to_le_bytes());
        for operation in &operations {
            operation.check_fields()?;
            operation.encode(&mut bytes);
        }
        let signature = key.sign_digest(&genesis.compute_signing_digest(&Domain::ENVELOPE, &bytes));
        bytes.extend_from_slice(&signature.0);
        Ok(Self { bytes: bytes.into(), signer, operations: Arc::new(operations) })
    }

    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let envelope = Self::decode_without_key_checks(bytes)?;
        check_signer_keys(&envelope.operations).map(|()| envelope)
    }

    /// Leaves `check_added_signers` to the caller, for after the signature is verified. So does the borsh decoding.
    pub fn decode_without_key_checks(bytes: Bytes) -> Result<Self, DecodeError> {
        let mut input = &bytes[..];
        let mut operations = Vec::new();
        let signer = take_envelope(&mut input, &mut operations)?;
        if !input.is_empty() {
            return Err(DecodeError::new(format!("{} bytes follow the envelope", input.len())));
        }
        Ok(Self { bytes, signer, operations: Arc::new(operations) })
    }

    /// Checks the keys of the `AddSigner` operations, for a signer with `permissions`. Every node must check each
    /// key even if the operation is rejected, so a signer who may not add any is limited to a few.
    pub fn check_added_signers(&self, permissions: Permissions) -> Result<(), DecodeError> {
        let count =
            self.operations.iter().filter(|operation| operation.kind == OperationKind::AddSigner).count();
        match count {
            0 => Ok(()),
            _ if count > MAX_UNPERMITTED_SIGNERS && !permissions.contains(Permissions::ADMINISTER) => {
                Err(DecodeError::new(format!(
                    "the envelope has {count} add_signer operations, and signer {} lacks the administer permission",
                    self.signer
                )))
            }
            _ => check_signer_keys(&self.operations),
        }
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn get_signer(&self) -> SignerIndex {
        self.signer
    }

    pub fn get_operations(&self) -> &[Operation] {
        &self.operations
    }

    pub fn compute_hash(&self) -> Hash {
        compute_envelope_hash(&self.bytes)
    }

    /// Returns the signed digest and the signature over it.
    pub fn get_signed_digest(&self, genesis: &Genesis) -> (Hash, Signature) {
        get_signed_digest(genesis, &self.bytes)
    }
}

crate::codec::impl_borsh_as_bytes!(Envelope);

pub(crate) fn compute_envelope_hash(envelope_bytes: &[u8]) -> Hash {
    Domain::ENVELOPE_HASH.hash_bytes(envelope_bytes)
}

pub(crate) fn get_signed_digest(genesis: &Genesis, envelope_bytes: &[u8]) -> (Hash, Signature) {
    let (payload, signature) =
        envelope_bytes.split_last_chunk().expect("an envelope ends with its signature");
    (genesis.compute_signing_digest(&Domain::ENVELOPE, payload), Signature(*signature))
}

/// Removes one envelope from the front of `input`, appending its operations to `operations`.
pub(crate) fn take_envelope(
    input: &mut &[u8],
    operations: &mut Vec<Operation>,
) -> Result<SignerIndex, DecodeError> {
    let (signer, operation_count) = take_envelope_prefix(input)?;
    operations.reserve(usize::from(operation_count).min(input.len() / Operation::MIN_ENCODED_BYTES));
    for _ in 0..operation_count {
        operations.push(Operation::decode_without_key_check(input)?);
    }
    check_last_group(operations)?;
    take_array::<SIGNATURE_BYTES>(input)?;
    Ok(signer)
}

/// Removes an envelope's signer and operation count from the front of `input`.
#[inline]
pub(crate) fn take_envelope_prefix(input: &mut &[u8]) -> Result<(SignerIndex, u16), DecodeError> {
    let signer = SignerIndex::from_le_bytes(take_array(input)?);
    let operation_count = u16::from_le_bytes(take_array(input)?);
    check_operation_count(operation_count.into())?;
    Ok((signer, operation_count))
}

fn check_operation_count(count: usize) -> Result<(), DecodeError> {
    if (1..=MAX_ENVELOPE_OPERATIONS).contains(&count) {
        return Ok(());
    }
    Err(DecodeError::new(format!("an envelope holds 1 to {MAX_ENVELOPE_OPERATIONS} operations, not {count}")))
}

fn check_last_group(operations: &[Operation]) -> Result<(), DecodeError> {
    match operations.last() {
        Some(last) if last.linked => {
            Err(DecodeError::new(format!("operation {} is linked but is the last", last.id)))
        }
        _ => Ok(()),
    }
}
