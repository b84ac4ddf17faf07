//! Ed25519 under the ZIP-215 rules, with which batch and single verification always agree.

use std::convert::Infallible;

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_zebra::{VerificationKey, VerificationKeyBytes, batch};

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
        Signature(self.0.sign(&digest.0).to_bytes())
    }
}

impl std::fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SigningKey(public {})", self.get_public_key())
    }
}

impl PublicKey {
    pub fn verify_digest(&self, digest: &Hash, signature: &Signature) -> Result<(), VerifyError> {
        VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), &digest.0))
            .map_err(|_| VerifyError::InvalidSignature)
    }

    /// Returns false for bytes that are not a curve point, and for a point of small order, for which
    /// anybody can sign.
    pub fn is_valid(&self) -> bool {
        // R = identity and s = 0 verifies exactly under the keys of small order.
        let mut trivial_signature = Signature([0; 64]);
        trivial_signature.0[0] = 1;
        VerificationKey::try_from(self.0).is_ok()
            && self.verify_digest(&Hash::ZERO, &trivial_signature).is_err()
    }
}

/// Verifies many signatures at about a third of the cost of verifying each.
#[derive(Default)]
pub struct SignatureBatch {
    items: Vec<(PublicKey, Hash, Signature)>,
}

impl SignatureBatch {
    const COEFFICIENT_DOMAIN: Domain = Domain::new("attestlog/1/batch");

    pub fn add(&mut self, key: PublicKey, digest: Hash, signature: Signature) {
        self.items.push((key, digest, signature));
    }

    pub fn verify(&self) -> Result<(), VerifyError> {
        match self.items.as_slice() {
            [] => Ok(()),
            [(key, digest, signature)] => key.verify_digest(digest, signature),
            items => {
                let mut verifier = batch::Verifier::new();
                for (key, digest, signature) in items {
                    verifier.queue((VerificationKeyBytes::from(key.0), signature.0.into(), &digest.0));
                }
                // Coefficients derived from every input are unpredictable and need no random source.
                let mut transcript = Self::COEFFICIENT_DOMAIN.create_hasher();
                transcript.update(&borsh::to_vec(items).expect("a vector accepts every write"));
                verifier
                    .verify(CoefficientStream(transcript.finalize_xof()))
                    .map_err(|_| VerifyError::InvalidSignature)
            }
        }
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

struct CoefficientStream(blake3::OutputReader);

impl rand_core::TryRng for CoefficientStream {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        rand_core::utils::next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        rand_core::utils::next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, output: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(output);
        Ok(())
    }
}

impl rand_core::TryCryptoRng for CoefficientStream {}
