//! Checks Ed25519 equations for keys that are known in advance, eight at a time with AVX-512 IFMA.
//!
//! It can only confirm a signature. A failed equation proves nothing under the ZIP-215 rules, so the caller leaves
//! that signature to the library. Every input is public, and nothing here runs in constant time.
//! See `journal/signature-verification.md`.

#[cfg(target_arch = "x86_64")]
mod ifma;

use curve25519_dalek::Scalar;

/// 16 KiB of multiples of a public key. A value exists only if the processor has the required instructions.
pub struct KeyTable(
    #[cfg(target_arch = "x86_64")] ifma::KeyMultiples,
    #[cfg(not(target_arch = "x86_64"))] std::convert::Infallible,
);

/// The claim that `commitment` is the canonical encoding of `response * B - challenge * A`, for the base point `B`
/// and the key `A`.
pub struct Equation<'a> {
    pub key: &'a KeyTable,
    pub commitment: [u8; 32],
    pub response: Scalar,
    pub challenge: Scalar,
}

/// Returns whether this processor can use a `KeyTable`.
pub fn is_supported() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the instructions are selected at run time")]
impl KeyTable {
    /// Returns `None` if `key` is not a curve point, or `is_supported` is false.
    pub fn new(key: &[u8; 32]) -> Option<Self> {
        // SAFETY: `is_supported` has detected the function's target features.
        is_supported().then(|| unsafe { ifma::KeyMultiples::new(key) })?.map(Self)
    }
}

#[cfg(not(target_arch = "x86_64"))]
impl KeyTable {
    pub fn new(_key: &[u8; 32]) -> Option<Self> {
        None
    }
}

/// Returns, for each of `equations`, whether it holds.
#[cfg_attr(target_arch = "x86_64", expect(unsafe_code, reason = "the instructions are selected at run time"))]
pub fn check_equations(equations: &[Equation]) -> Vec<bool> {
    match equations.first() {
        None => Vec::new(),
        // SAFETY: the equation refers to a `KeyTable`, which exists only if `is_supported` is true.
        #[cfg(target_arch = "x86_64")]
        Some(_) => unsafe { ifma::check_equations(equations) },
        #[cfg(not(target_arch = "x86_64"))]
        Some(equation) => match equation.key.0 {},
    }
}
