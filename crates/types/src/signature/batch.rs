//! Verifies many signatures together. See `journal/signature-verification.md`.
//!
//! A key's table confirms a signature whose equation holds exactly, as that of every honest signer does. ZIP-215
//! accepts all of those and some more, so the libraries decide the rest, and every processor reaches the same verdict.

use std::collections::BTreeMap;

use attestlog_ed25519::{Equation, InstructionSet};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use crate::{DecompressedKey, Domain, Hash, PublicKey, Signature, VerifyError};

const COEFFICIENT_DOMAIN: Domain = Domain::new("attestlog/1/batch");

struct Item {
    key: PublicKey,
    decompressed_key: Option<DecompressedKey>,
    digest: Hash,
    signature: Signature,
}

impl Item {
    /// Returns `R`, `s` and `k`, or `None` if `s` is not canonical.
    fn decode_terms(&self) -> Option<([u8; 32], Scalar, Scalar)> {
        let (r_bytes, s_bytes) = (*self.signature.0.first_chunk()?, *self.signature.0.last_chunk()?);
        let challenge =
            Sha512::new().chain_update(r_bytes).chain_update(self.key.0).chain_update(self.digest.0);
        Some((r_bytes, Scalar::from_canonical_bytes(s_bytes).into_option()?, Scalar::from_hash(challenge)))
    }

    fn create_equation(&self) -> Option<Equation<'_>> {
        let key = self.decompressed_key.as_ref()?.get_table()?;
        let (commitment, response, challenge) = self.decode_terms()?;
        Some(Equation { key, commitment, response, challenge })
    }

    fn is_valid(&self) -> bool {
        self.key.verify_digest(&self.digest, &self.signature).is_ok()
    }
}

#[derive(Default)]
pub struct SignatureBatch {
    items: Vec<Item>,
}

impl SignatureBatch {
    pub fn add(&mut self, key: PublicKey, digest: Hash, signature: Signature) {
        self.items.push(Item { key, decompressed_key: None, digest, signature });
    }

    /// Like `add`, and several times cheaper to verify.
    pub fn add_decompressed(&mut self, key: &DecompressedKey, digest: Hash, signature: Signature) {
        self.items.push(Item { key: key.get_key(), decompressed_key: Some(key.clone()), digest, signature });
    }

    pub fn verify(&self) -> Result<(), VerifyError> {
        let items: Vec<_> = self.list_unconfirmed().into_iter().map(|(_, item)| item).collect();
        let is_valid = match should_batch(items.len()) {
            true => check_batch_equation(&items),
            false => items.into_iter().all(Item::is_valid),
        };
        is_valid.then_some(()).ok_or(VerifyError::InvalidSignature)
    }

    /// Returns the indexes of the invalid signatures, in order of addition.
    pub fn find_invalid(&self) -> Vec<usize> {
        let (mut indexes, items): (Vec<_>, Vec<_>) = self.list_unconfirmed().into_iter().unzip();
        let are_all_valid = should_batch(items.len()) && check_batch_equation(&items);
        indexes.retain(|index| !are_all_valid && !self.items[*index].is_valid());
        indexes
    }

    /// Returns the items that no table confirms, with their indexes.
    fn list_unconfirmed(&self) -> Vec<(usize, &Item)> {
        let mut is_confirmed = vec![false; self.items.len()];
        if let Some(instructions) = InstructionSet::detect().filter(|_| !is_mocked()) {
            let create_equation = |(index, item)| Some((index, Item::create_equation(item)?));
            let (indexes, equations): (Vec<usize>, Vec<_>) =
                self.items.iter().enumerate().filter_map(create_equation).unzip();
            for (index, does_hold) in indexes.into_iter().zip(instructions.check_equations(&equations)) {
                is_confirmed[index] = does_hold;
            }
        }
        self.items.iter().enumerate().filter(|(index, _)| !is_confirmed[*index]).collect()
    }
}

fn is_mocked() -> bool {
    #[cfg(feature = "fault-injection")]
    return crate::mock_signature::is_enabled();
    #[cfg(not(feature = "fault-injection"))]
    false
}

/// The batch equation is not faster for a single signature.
fn should_batch(count: usize) -> bool {
    count > 1 && !is_mocked()
}

fn check_batch_equation(items: &[&Item]) -> bool {
    compute_residue(items).is_some_and(|residue| residue.is_small_order())
}

/// Returns the sum of `z * (R + k * A - s * B)` over `items`, or `None` if one does not decode.
///
/// This is the ZIP-215 batch equation of `ed25519_zebra::batch`, which cannot take decompressed keys.
fn compute_residue(items: &[&Item]) -> Option<EdwardsPoint> {
    // Coefficients derived from every input are unpredictable and need no random source.
    let mut transcript = COEFFICIENT_DOMAIN.create_hasher();
    let inputs: Vec<_> = items.iter().map(|item| (item.key, item.digest, item.signature)).collect();
    transcript.update(&borsh::to_vec(&inputs).expect("a vector accepts every write"));
    let mut coefficient_stream = transcript.finalize_xof();

    let (mut scalars, mut points) = (vec![Scalar::ZERO], vec![ED25519_BASEPOINT_POINT]);
    let mut key_terms = BTreeMap::new();
    for item in items {
        let (r_bytes, response, challenge) = item.decode_terms()?;
        let mut coefficient = [0; 16];
        coefficient_stream.fill(&mut coefficient);
        let coefficient = Scalar::from(u128::from_le_bytes(coefficient));
        scalars[0] -= coefficient * response;
        key_terms.entry(item.key).or_insert((Scalar::ZERO, &item.decompressed_key)).0 +=
            coefficient * challenge;
        scalars.push(coefficient);
        points.push(CompressedEdwardsY(r_bytes).decompress()?);
    }
    for (key, (scalar, decompressed_key)) in key_terms {
        scalars.push(scalar);
        points.push(decompressed_key.clone().unwrap_or_else(|| key.decompress()).get_point()?);
    }
    Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
}
