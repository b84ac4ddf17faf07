//! BLS12-381 vote signatures: signatures in G1, public keys in G2, with proofs of possession.

use blst::{BLST_ERROR, min_sig};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::codec::impl_hex_text;
use crate::{Hash, SigningKey, VerifyError};

const SIGNATURE_TAG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_TAG: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlsPublicKey(pub [u8; 96]);

/// Uncompressed, because decompression would cost the sequencer a square root for each vote.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteSignature(pub [u8; 96]);

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompressedSignature(pub [u8; 48]);

impl_hex_text!(BlsPublicKey, 96);
impl_hex_text!(VoteSignature, 96);
impl_hex_text!(CompressedSignature, 48);

/// A verifier's vote key in the genesis. The proof of possession prevents rogue-key forgeries.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VoteKey {
    pub public_key: BlsPublicKey,
    pub proof_of_possession: CompressedSignature,
}

impl VoteKey {
    pub fn derive(node_key: &SigningKey) -> Self {
        let secret_key = derive_secret_key(node_key);
        let public_key = secret_key.sk_to_pk().compress();
        let proof = secret_key.sign(&public_key, POSSESSION_TAG, &[]).compress();
        Self { public_key: BlsPublicKey(public_key), proof_of_possession: CompressedSignature(proof) }
    }

    /// Returns `None` if the key or its proof of possession is invalid.
    pub(crate) fn validate(&self) -> Option<min_sig::PublicKey> {
        let key = min_sig::PublicKey::key_validate(&self.public_key.0).ok()?;
        let proof = min_sig::Signature::uncompress(&self.proof_of_possession.0).ok()?;
        let result = proof.verify(true, &self.public_key.0, POSSESSION_TAG, &[], &key, false);
        (result == BLST_ERROR::BLST_SUCCESS).then_some(key)
    }
}

fn derive_secret_key(node_key: &SigningKey) -> min_sig::SecretKey {
    min_sig::SecretKey::key_gen(&node_key.get_seed(), b"attestlog/1/vote-key").expect("a seed has 32 bytes")
}

pub(crate) fn sign_digest(node_key: &SigningKey, digest: &Hash) -> VoteSignature {
    VoteSignature(derive_secret_key(node_key).sign(&digest.0, SIGNATURE_TAG, &[]).serialize())
}

/// Adds the signatures without subgroup checks: `verify_aggregate` checks the sum. If `signatures` is
/// empty or one is not a curve point, the result does not verify.
pub(crate) fn aggregate_signatures(signatures: &[VoteSignature]) -> CompressedSignature {
    let points: Result<Vec<_>, _> =
        signatures.iter().map(|signature| min_sig::Signature::deserialize(&signature.0)).collect();
    let sum = points
        .and_then(|points| min_sig::AggregateSignature::aggregate(&points.iter().collect::<Vec<_>>(), false));
    CompressedSignature(sum.map_or([0; 48], |sum| sum.to_signature().compress()))
}

pub(crate) fn verify_aggregate(
    keys: &[&min_sig::PublicKey],
    digest: &Hash,
    signature: &CompressedSignature,
) -> Result<(), VerifyError> {
    let point = min_sig::Signature::uncompress(&signature.0).map_err(|_| VerifyError::InvalidSignature)?;
    match point.fast_aggregate_verify(true, &digest.0, SIGNATURE_TAG, keys) {
        BLST_ERROR::BLST_SUCCESS => Ok(()),
        _ => Err(VerifyError::InvalidSignature),
    }
}
