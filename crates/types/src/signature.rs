//! Ed25519 under the ZIP-215 rules, with which batch and single verification always agree.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_zebra::VerificationKey;
use sha2::{Digest, Sha512};

use crate::codec::impl_hex_text;
use crate::{Domain, Hash, VerifyError};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PublicKey(pub [u8; 32]);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signature(pub [u8; 64]);

impl_hex_text!(PublicKey, 32);
impl_hex_text!(Signature, 64);

#[derive(Clone)]
pub struct SigningKey(ed25519_zebra::SigningKey);

impl SigningKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed.into())
    }

    pub fn get_seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    /// Signs a digest from `Genesis::compute_signing_digest`.
    pub fn sign_digest(&self, digest: &Hash) -> Signature {
        #[cfg(feature = "fault-injection")]
        if let Some(signature) = crate::mock_signature::sign_digest(&self.get_public_key(), digest) {
            return signature;
        }
        Signature(self.0.sign(&digest.0).to_bytes())
    }
}

impl std::fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SigningKey(public {})", self.get_public_key())
    }
}

/// A public key with its curve point, for a key that takes part in many batches.
#[derive(Clone, Debug)]
pub struct DecompressedKey {
    key: PublicKey,
    /// `None` if `key` is not a curve point.
    point: Option<EdwardsPoint>,
}

impl PublicKey {
    pub fn decompress(&self) -> DecompressedKey {
        DecompressedKey { key: *self, point: CompressedEdwardsY(self.0).decompress() }
    }

    pub fn verify_digest(&self, digest: &Hash, signature: &Signature) -> Result<(), VerifyError> {
        #[cfg(feature = "fault-injection")]
        if let Some(is_valid) = crate::mock_signature::verify_digest(self, digest, signature) {
            return is_valid.then_some(()).ok_or(VerifyError::InvalidSignature);
        }
        VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), &digest.0))
            .map_err(|_| VerifyError::InvalidSignature)
    }

    /// Returns false for bytes that are not a curve point, and for a point of small order, for which
    /// anybody can sign.
    pub fn is_valid(&self) -> bool {
        self.decompress().point.is_some_and(|point| !point.is_small_order())
    }
}

/// Verifies many signatures at about a third of the cost of verifying each.
#[derive(Default)]
pub struct SignatureBatch {
    items: Vec<(PublicKey, Hash, Signature)>,
    points: BTreeMap<PublicKey, Option<EdwardsPoint>>,
}

impl SignatureBatch {
    const COEFFICIENT_DOMAIN: Domain = Domain::new("attestlog/1/batch");

    pub fn add(&mut self, key: PublicKey, digest: Hash, signature: Signature) {
        self.items.push((key, digest, signature));
    }

    /// Like `add`, and saves decompressing the key.
    pub fn add_decompressed(&mut self, key: &DecompressedKey, digest: Hash, signature: Signature) {
        self.points.insert(key.key, key.point);
        self.add(key.key, digest, signature);
    }

    pub fn verify(&self) -> Result<(), VerifyError> {
        match self.items.as_slice() {
            [] => Ok(()),
            [(key, digest, signature)] => key.verify_digest(digest, signature),
            #[cfg(feature = "fault-injection")]
            items if crate::mock_signature::is_enabled() => {
                items.iter().try_for_each(|(key, digest, signature)| key.verify_digest(digest, signature))
            }
            _ if self.compute_residue().is_some_and(|residue| residue.is_small_order()) => Ok(()),
            _ => Err(VerifyError::InvalidSignature),
        }
    }

    /// Returns the sum of `z * (R + k * A - s * B)` over the signatures, or `None` if one does not decode.
    ///
    /// This is the ZIP-215 batch equation of `ed25519_zebra::batch`, which cannot take decompressed keys.
    fn compute_residue(&self) -> Option<EdwardsPoint> {
        // Coefficients derived from every input are unpredictable and need no random source.
        let mut transcript = Self::COEFFICIENT_DOMAIN.create_hasher();
        transcript.update(&borsh::to_vec(&self.items).expect("a vector accepts every write"));
        let mut coefficient_stream = transcript.finalize_xof();

        let (mut scalars, mut points) = (vec![Scalar::ZERO], vec![ED25519_BASEPOINT_POINT]);
        let mut key_scalars = BTreeMap::new();
        for (key, digest, signature) in &self.items {
            let (r_bytes, s_bytes) = (*signature.0.first_chunk()?, *signature.0.last_chunk()?);
            let challenge = Sha512::new().chain_update(r_bytes).chain_update(key.0).chain_update(digest.0);
            let mut coefficient = [0; 16];
            coefficient_stream.fill(&mut coefficient);
            let coefficient = Scalar::from(u128::from_le_bytes(coefficient));
            scalars[0] -= coefficient * Option::<Scalar>::from(Scalar::from_canonical_bytes(s_bytes))?;
            *key_scalars.entry(key).or_insert(Scalar::ZERO) += coefficient * Scalar::from_hash(challenge);
            scalars.push(coefficient);
            points.push(CompressedEdwardsY(r_bytes).decompress()?);
        }
        for (key, scalar) in key_scalars {
            scalars.push(scalar);
            points.push(self.points.get(key).copied().unwrap_or_else(|| key.decompress().point)?);
        }
        Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
    }

    /// Returns the indexes of the invalid signatures, in order of addition.
    pub fn find_invalid(&self) -> Vec<usize> {
        if self.verify().is_ok() {
            return Vec::new();
        }
        let is_invalid = |index: &usize| {
            let (key, digest, signature) = &self.items[*index];
            key.verify_digest(digest, signature).is_err()
        };
        (0..self.items.len()).filter(is_invalid).collect()
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;

    /// Returns the small-order points, non-canonical encodings of two of them, and bytes that are not a point.
    fn list_special_encodings() -> Vec<[u8; 32]> {
        let mut encodings = EIGHT_TORSION.map(|point| point.compress().0).to_vec();
        let mut signed_identity = encodings[0];
        signed_identity[31] |= 0x80;
        let mut unreduced_identity = [0xff; 32];
        (unreduced_identity[0], unreduced_identity[31]) = (0xee, 0x7f);
        let mut non_point = [0; 32];
        non_point[0] = 2;
        encodings.extend([signed_identity, unreduced_identity, non_point]);
        encodings
    }

    fn add_to_scalar(signature: Signature, addend: Scalar) -> Signature {
        let sum = Scalar::from_bytes_mod_order(*signature.0.last_chunk().unwrap()) + addend;
        Signature([&signature.0[..32], sum.as_bytes()].concat().try_into().unwrap())
    }

    /// Format 1 defines a valid key by this signature, which verifies exactly under the keys of small order.
    #[test]
    fn key_is_valid_exactly_if_it_decodes_and_refuses_the_trivial_signature() {
        let mut trivial_signature = Signature([0; 64]);
        trivial_signature.0[0] = 1;
        // These include every non-canonical encoding: y is at least 2^255 - 19.
        let extremes = (0..=255).flat_map(|low| {
            [(0, 0), (0, 0x80), (0xff, 0x7f), (0xff, 0xff)].map(|(fill, high)| {
                let mut bytes = [fill; 32];
                (bytes[0], bytes[31]) = (low, high);
                bytes
            })
        });
        let random = (0..1000u32).map(|index| Domain::BODY.hash_bytes(&index.to_le_bytes()).0);
        for key in list_special_encodings().into_iter().chain(extremes).chain(random).map(PublicKey) {
            let expected = VerificationKey::try_from(key.0).is_ok()
                && key.verify_digest(&Hash::ZERO, &trivial_signature).is_err();
            assert_eq!(key.is_valid(), expected, "key {key}");
        }
    }

    #[test]
    fn batch_verdict_equals_single_verdict() {
        let (signing_key, digest) = (SigningKey::from_seed([1; 32]), Hash([2; 32]));
        let (key, signature) = (signing_key.get_public_key(), signing_key.sign_digest(&digest));
        let mut cases = vec![(key, signature)];
        for index in 0..64 {
            let mut altered = signature;
            altered.0[index] ^= 0x80;
            cases.push((key, altered));
        }
        // Zero, and the group order, which is a non-canonical zero.
        let mut order = (-Scalar::ONE).to_bytes();
        order[0] += 1;
        for key_bytes in list_special_encodings() {
            for r_bytes in list_special_encodings() {
                let create_signature = |s_bytes| Signature([r_bytes, s_bytes].concat().try_into().unwrap());
                cases.extend(
                    [[0; 32], order].map(|s_bytes| (PublicKey(key_bytes), create_signature(s_bytes))),
                );
            }
        }
        let mut valid_count = 0;
        for (case_key, case_signature) in cases {
            let expected = case_key.verify_digest(&digest, &case_signature);
            valid_count += usize::from(expected.is_ok());
            let (mut batch, mut decompressed_batch) = (SignatureBatch::default(), SignatureBatch::default());
            for (key, signature) in [(key, signature), (case_key, case_signature)] {
                batch.add(key, digest, signature);
                decompressed_batch.add_decompressed(&key.decompress(), digest, signature);
            }
            assert_eq!(batch.verify(), expected, "key {case_key}, signature {case_signature}");
            assert_eq!(decompressed_batch.verify(), expected, "key {case_key}, signature {case_signature}");
        }
        assert_eq!(
            valid_count,
            1 + 10 * 10,
            "ZIP-215 accepts every pair of small-order encodings with s = 0"
        );
    }

    #[test]
    fn errors_that_cancel_in_a_plain_sum_fail_the_batch() {
        let (key, digest) = (SigningKey::from_seed([1; 32]), Hash([2; 32]));
        let mut batch = SignatureBatch::default();
        for error in [Scalar::ONE, -Scalar::ONE] {
            batch.add(key.get_public_key(), digest, add_to_scalar(key.sign_digest(&digest), error));
        }
        assert_eq!(batch.find_invalid(), [0, 1]);
    }
}
