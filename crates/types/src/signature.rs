//! Ed25519 under the ZIP-215 rules, with which batch and single verification always agree.

mod batch;
mod decompressed_key;

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_zebra::VerificationKey;

use crate::codec::impl_hex_text;
use crate::{Hash, VerifyError};
pub use batch::SignatureBatch;
pub use decompressed_key::DecompressedKey;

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

impl PublicKey {
    pub fn decompress(&self) -> DecompressedKey {
        DecompressedKey::new(*self)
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
        self.decompress().get_point().is_some_and(|point| !point.is_small_order())
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::Scalar;
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::Domain;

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
    fn invalid_signatures_are_found_among_those_of_plain_and_decompressed_keys() {
        let mut batch = SignatureBatch::default();
        for index in 0..200u8 {
            let (key, digest) = (SigningKey::from_seed([index; 32]), Hash([index; 32]));
            let signature = add_to_scalar(key.sign_digest(&digest), Scalar::from(u8::from(index % 7 == 3)));
            match index % 3 {
                0 => batch.add(key.get_public_key(), digest, signature),
                _ => batch.add_decompressed(&key.get_public_key().decompress(), digest, signature),
            }
        }
        assert_eq!(batch.find_invalid(), (3..200).step_by(7).collect::<Vec<_>>());
        assert_eq!(batch.verify(), Err(VerifyError::InvalidSignature));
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
