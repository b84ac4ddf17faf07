//! Checks Ed25519 equations for keys that are known in advance: eight at a time with AVX-512 IFMA, or four with AVX2.
//!
//! It can only confirm a signature. A failed equation proves nothing under the ZIP-215 rules, so the caller leaves
//! that signature to the library. Every input is public, and nothing here runs in constant time.
//! See `journal/signature-verification.md`.

#[cfg(target_arch = "x86_64")]
mod lanes;

use curve25519_dalek::Scalar;
#[cfg(target_arch = "x86_64")]
pub use lanes::{InstructionSet, KeyTable};
#[cfg(not(target_arch = "x86_64"))]
pub use unsupported::{InstructionSet, KeyTable};

/// The claim that `commitment` is the canonical encoding of `response * B - challenge * A`, for the base point `B`
/// and the key `A`.
pub struct Equation<'a> {
    pub key: &'a KeyTable,
    pub commitment: [u8; 32],
    pub response: Scalar,
    pub challenge: Scalar,
}

impl InstructionSet {
    /// Returns the fastest that this processor supports.
    pub fn detect() -> Option<Self> {
        Self::iter_supported().next()
    }
}

#[cfg(not(target_arch = "x86_64"))]
mod unsupported {
    #[derive(Clone, Copy, Debug)]
    pub enum InstructionSet {}

    pub enum KeyTable {}

    impl InstructionSet {
        pub fn iter_supported() -> impl Iterator<Item = Self> {
            std::iter::empty()
        }

        pub fn create_table(self, _key: &[u8; 32]) -> Option<KeyTable> {
            match self {}
        }

        pub fn check_equations(self, _equations: &[crate::Equation]) -> Vec<bool> {
            match self {}
        }
    }
}
